//! A simulated world of processes, sockets and disks. It runs on one thread in virtual time, and one seed
//! decides all that is left to chance, so a run can be replayed.
//!
//! It may touch nothing real but memory, and knows no role.
//!
//! ```
//! use std::time::Duration;
//!
//! use weir_host::device::Durability;
//! use weir_world::World;
//!
//! let world = World::new(7);
//! let (drives, node) = (world.drives(), world.start("node"));
//! let device = world.block_on(node.attach(&drives).open("sda", Some(1 << 20))).unwrap();
//! world.block_on(device.write(0, vec![vec![7; 4096].into()], Durability::OnCompletion)).unwrap();
//! node.lose_power();
//! world.run_for(Duration::from_secs(3600));
//!
//! assert_eq!(drives.get("sda").unwrap().read(0, 2), [7, 7]);
//! ```
//!
//! Set `WEIR_LOG=debug` to see what the processes log, in virtual time. `WEIR_SEED_SHIFT=N` adds N to every world's seed,
//! which shows whether a test holds only by the luck of its own.

mod bucket;
mod clock;
mod conditions;
mod drive;
mod kernel;
mod net;
mod process;
mod trace;

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

pub use bucket::{BucketFaults, SimBucket};
pub use clock::Clock;
pub use conditions::{Conditions, Latency};
pub use drive::{DiskFaults, Drive, DriveImage, Drives, DrivesImage, Rot};
pub use process::Process;
use weir_host::{Host, Instant};

use crate::kernel::Kernel;
use crate::net::{Net, OBSERVER};

/// A test that has waited this long in virtual time is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Dropping the world ends every process in it.
pub struct World {
    kernel: Rc<Kernel>,
    net: Rc<Net>,
    observer: Process,
    /// The names and addresses of a further site have this in front.
    site: Rc<str>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let shift =
            std::env::var("WEIR_SEED_SHIFT").map_or(0, |it| it.parse().expect("WEIR_SEED_SHIFT is a number"));
        let kernel = Rc::new(Kernel::new(seed.wrapping_add(shift)));
        trace::follow(&kernel);
        let net = Rc::new(Net::new(kernel.clone()));
        let observer = Process::start(&kernel, &net, &"".into(), OBSERVER, Clock::default());
        Self { kernel, net, observer, site: "".into() }
    }

    /// Returns the same world as seen from a further site, whose machines may have the same names as others. Any process reaches
    /// them as `NAME/HOST:PORT`, and those of the first site as `/HOST:PORT`.
    pub fn further_site(&self, name: &str) -> Self {
        let (kernel, net, site) = (self.kernel.clone(), self.net.clone(), format!("{name}/").into());
        let observer = Process::start(&kernel, &net, &site, OBSERVER, Clock::default());
        Self { kernel, net, observer, site }
    }

    /// Returns the address by which every site reaches one of this site.
    pub fn shared_address(&self, address: &str) -> String {
        format!("{}/{address}", self.site.trim_end_matches('/'))
    }

    fn full(&self, name: &str) -> String {
        process::full_name(&self.site, name)
    }

    /// Returns the host of the test itself: a process named `test`, whose clock tells the true time.
    pub fn host(&self) -> Host {
        self.observer.host()
    }

    /// Starts a process on the machine of that name, with a clock that has a random offset and drift.
    pub fn start(&self, name: &str) -> Process {
        self.start_with_clock(name, Clock::random(&self.kernel))
    }

    pub fn start_with_clock(&self, name: &str, clock: Clock) -> Process {
        Process::start(&self.kernel, &self.net, &self.site, name, clock)
    }

    /// Returns an empty set of block devices for one machine. They outlive the processes that open them.
    pub fn drives(&self) -> Drives {
        Drives::new(self.kernel.clone())
    }

    pub fn adjust(&self, change: impl FnOnce(&mut Conditions)) {
        change(&mut self.kernel.conditions.borrow_mut());
    }

    /// From now on, a [bug that a role reports](weir_host::Platform::report_bug) is recorded, and is no panic.
    pub fn expect_bugs(&self) {
        self.kernel.expected_bugs.borrow_mut().get_or_insert_default();
    }

    pub fn reported_bugs(&self) -> Vec<String> {
        self.kernel.expected_bugs.borrow().clone().unwrap_or_default()
    }

    /// From now on, `watcher` is told the name of the process after each poll of one of its tasks.
    pub fn after_each_poll(&self, watcher: impl Fn(&str) + 'static) {
        self.kernel.poll_watcher.replace(Some(Box::new(watcher)));
    }

    /// Runs the world until `work` is done. Panics if it never will be.
    #[track_caller]
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.try_block_on(STUCK_AFTER, work).expect("stuck: nothing is left to happen, or a day has passed")
    }

    /// Runs the world until `work` is done, or until `limit` has passed.
    pub fn try_block_on<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.kernel.run(self.kernel.now() + limit, pin!(work))
    }

    pub fn run_for(&self, duration: Duration) {
        self.try_block_on(duration, std::future::pending::<()>());
    }

    /// Returns the true time since the world began.
    pub fn elapsed(&self) -> Duration {
        self.kernel.now() - Instant(0)
    }

    /// Returns a hash of all that has happened: each poll and its time, and each byte sent.
    pub fn digest(&self) -> u64 {
        self.kernel.digest()
    }

    /// Holds up all traffic between two machines until it is healed.
    pub fn partition(&self, one: &str, other: &str) {
        self.partition_one_way(one, other);
        self.partition_one_way(other, one);
    }

    pub fn partition_one_way(&self, from: &str, to: &str) {
        self.net.cut(Some(&self.full(from)), Some(&self.full(to)));
    }

    /// Has what one machine sends to another trickle in, with up to `gap` between the segments of each connection, until
    /// [`World::heal`]. A hang-up waits behind the rest.
    pub fn slow_down(&self, from: &str, to: &str, gap: Duration) {
        self.net.slow_down(&self.full(from), &self.full(to), gap);
    }

    /// Has a link drop large packets in one direction, as a wrong MTU does, until [`World::heal`].
    pub fn drop_large_packets(&self, from: &str, to: &str) {
        self.net.drop_large_packets(&self.full(from), &self.full(to));
    }

    /// Partitions a machine from all others.
    pub fn isolate(&self, name: &str) {
        self.net.cut(Some(&self.full(name)), None);
        self.net.cut(None, Some(&self.full(name)));
    }

    /// From now on, all that a machine sends and receives shares one queue, except its traffic with the test.
    pub fn narrow(&self, name: &str, bytes_per_second: u32) {
        self.net.narrow(&self.full(name), bytes_per_second);
    }

    /// Ends all partitions. What they held up arrives a little later.
    pub fn heal(&self) {
        self.net.heal();
    }

    /// Partitions as [`World::partition_one_way`] does, except that [`World::heal`] does not end it.
    pub fn sever(&self, from: &str, to: &str) {
        self.net.sever(&self.full(from), &self.full(to));
    }

    /// Undoes every [`World::sever`].
    pub fn restore_severed(&self) {
        self.net.restore_severed();
    }

    /// Returns the machines to which this one has connections open that it made.
    pub fn callees_of(&self, name: &str) -> BTreeSet<String> {
        self.net.callees_of(&self.full(name)).into_iter().collect()
    }

    /// Returns how many connections are open that this machine has made.
    pub fn connections_made_by(&self, name: &str) -> usize {
        self.net.callees_of(&self.full(name)).len()
    }

    /// Returns how many connections have ever been made to this machine.
    pub fn connections_made_to(&self, name: &str) -> usize {
        self.net.arrivals.borrow().get(&self.full(name)).copied().unwrap_or_default()
    }

    /// Resets every connection of a machine, losing some of what was on its way.
    pub fn reset_connections(&self, name: &str) {
        self.net.reset_connections(&self.full(name));
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if self.site.is_empty() {
            self.kernel.shut_down();
            self.net.shut_down();
        }
    }
}
