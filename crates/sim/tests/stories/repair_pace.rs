//! Repair keeps its bound however busy clients are, leaves them most of the disks, and takes all when they are away.
//!
//! Time is exact here, and the disks are the stand-ins. Pieces are as long as a job's runs, so seeks count for as much
//! as they do at true size.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_core::Policy;
use weir_core::size::MIB;
use weir_sim::{Cluster, Guest, Outcome, Shape};
use weir_wire::admin::GetStatus;
use weir_wire::status::NodeState;
use weir_wire::{Controllers, node::MAX_CALL_SLOTS};

use crate::{MILLISECOND, SECOND};

/// What status adds to every bound for noticing, planning and retrying.
const SLACK: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
struct Trial {
    policy: Policy,
    nodes: usize,
    spindles: u32,
    user_mib: u32,
    /// Each reads at random from the whole volume, which is far larger than flash, and pauses between reads.
    readers: usize,
    pause: Duration,
}

/// Times count from when the node was declared lost.
#[derive(Debug)]
struct Figures {
    took: Duration,
    bound: Duration,
    estimate: Duration,
    reads_per_second: [f64; 2],
    mean_read: [Duration; 2],
}

#[derive(Default)]
struct Reads {
    count: Cell<u32>,
    time: Cell<Duration>,
}

impl Reads {
    /// Returns the rate and the mean latency, and starts again.
    fn take(&self, over: Duration) -> (f64, Duration) {
        let count = self.count.take();
        (f64::from(count) / over.as_secs_f64(), self.time.take() / count.max(1))
    }
}

impl Trial {
    fn run(self) -> Figures {
        let data_pieces = self.policy.stripe().map_or(1, |stripe| stripe.data() as u32);
        let shape = Shape {
            spindles: self.spindles,
            flash_bytes: 32 * MIB,
            max_extent_slots: MAX_CALL_SLOTS * data_pieces,
            encode_after: SECOND,
            map_cache_bytes: 64 * MIB,
            ..Shape::of_mebibytes(&vec![8192; self.nodes])
        };
        let (cluster, blocks) = (Cluster::new(1, shape), self.user_mib * 256);
        let volume = cluster.create_volume("disk", blocks, self.policy, false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..blocks);
        cluster.world.run_for(30 * SECOND);

        let (reads, is_over) = (Reads::default(), Cell::new(false));
        let readers = join_all((0..self.readers).map(|_| self.read(&cluster, &guest, &reads, &is_over)));
        let rebuild = async {
            let figures = watch_a_rebuild(&cluster, &reads).await;
            is_over.set(true);
            figures
        };
        cluster.wait("a rebuild", join(rebuild, readers)).0
    }

    async fn read(self, cluster: &Cluster, guest: &Guest<'_>, reads: &Reads, is_over: &Cell<bool>) {
        let host = cluster.world.host();
        while !is_over.get() {
            let (block, sent) = (host.random() as u32 % (self.user_mib * 256), host.now());
            assert_eq!(guest.begin_read(block..block + 1).await, Outcome::Done);
            reads.count.update(|count| count + 1);
            reads.time.update(|time| time + (host.now() - sent));
            host.sleep(self.pause).await;
        }
    }
}

async fn watch_a_rebuild(cluster: &Cluster, reads: &Reads) -> Figures {
    let host = cluster.world.host();
    let controllers = Controllers::new(&host, &[weir_sim::Machine::Controller(0).address()]);
    host.sleep(10 * SECOND).await;
    cluster.destroy(0);
    host.sleep(2 * SECOND).await;
    reads.take(SECOND);
    let degraded_at = host.now();
    let first = loop {
        let status = controllers.call(&GetStatus).await;
        if status.nodes.iter().any(|node| node.state == NodeState::Lost) {
            break status;
        }
        host.sleep(20 * MILLISECOND).await;
    };
    let lost_at = host.now();
    let before = reads.take(lost_at - degraded_at);
    while controllers.call(&GetStatus).await.degraded_bytes > 0 {
        host.sleep(100 * MILLISECOND).await;
    }
    let took = host.now() - lost_at;
    let during = reads.take(took);
    Figures {
        took,
        bound: Duration::from_secs(first.redundancy_bound_seconds),
        estimate: Duration::from_secs(first.redundancy_estimate_seconds.unwrap()),
        reads_per_second: [before.0, during.0],
        mean_read: [before.1, during.1],
    }
}

fn policies() -> [Policy; 4] {
    let (copies, striped) = (|count| Policy::new(count, None), Policy::with_usual_stripe);
    [copies(2), copies(3), striped(2), striped(3)].map(Result::unwrap)
}

#[test]
fn saturated_spindles_leave_repair_its_bound_and_clients_nearly_half() {
    for policy in [policies()[0], policies()[3]] {
        let figures =
            Trial { policy, nodes: 7, spindles: 1, user_mib: 384, readers: 48, pause: Duration::ZERO }.run();
        let [before, during] = figures.reads_per_second;
        assert!(figures.took + SLACK <= figures.bound && during > 0.45 * before, "{policy}: {figures:?}");
    }
}

/// Prints the table in `journal/repair-pace.md`. It takes a few minutes and 5 GiB.
#[test]
#[ignore = "a measurement"]
fn under_every_policy_and_load() {
    for policy in policies() {
        for (readers, pause) in [(0, 0), (10, 100), (10, 10), (100, 0)] {
            let trial =
                Trial { policy, nodes: 10, spindles: 1, user_mib: 1536, readers, pause: pause * MILLISECOND };
            let Figures { took, bound, estimate, reads_per_second, mean_read } = trial.run();
            println!(
                "{policy}, {readers} readers pausing {pause} ms: took {took:.1?}, bound {bound:?}, estimate \
                 {estimate:?}, reads a second {reads_per_second:.0?}, mean {mean_read:.1?}"
            );
        }
    }
}

/// A node with one spindle runs four jobs. These run two for each spindle, as large nodes do.
#[test]
#[ignore = "a measurement"]
fn with_as_few_jobs_for_each_spindle_as_a_large_node_runs() {
    for policy in policies() {
        let trial =
            Trial { policy, nodes: 8, spindles: 2, user_mib: 2048, readers: 160, pause: Duration::ZERO };
        println!("{policy}: {:.1?}", trial.run());
    }
}
