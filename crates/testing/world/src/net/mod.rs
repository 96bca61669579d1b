//! Addresses, partitions and the making of connections.

mod socket;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::LocalBoxFuture;
use weir_host::net::{Listener, Stream};
use weir_host::{Backoff, Instant, Signal};

use self::socket::{Connection, Side};
use crate::Latency;
use crate::kernel::{Group, Kernel};

/// The process from which a test acts.
pub const OBSERVER: &str = "test";

/// How long a sender takes to try again once a path has opened.
const RETRANSMISSION: Latency = Latency::between(Duration::ZERO, Duration::from_millis(200));

/// These are Linux's timeouts on a local network.
const DATA_TIMEOUTS: Backoff =
    Backoff { first: Duration::from_millis(204), longest: Duration::from_secs(120) };
const SYN_TIMEOUTS: Backoff = Backoff { first: Duration::from_secs(1), ..DATA_TIMEOUTS };

/// What a segment costs a bottleneck beyond its bytes, in headers and in handling.
const SEGMENT_OVERHEAD_BYTES: usize = 1024;

/// A link with a wrong MTU carries no larger segment.
const SMALL_SEGMENT_BYTES: usize = 1400;

/// A machine, or any machine.
type MachineFilter = Option<Rc<str>>;

pub struct Net {
    kernel: Rc<Kernel>,
    ports: RefCell<BTreeMap<String, Port>>,
    cuts: RefCell<Vec<(MachineFilter, MachineFilter)>>,
    /// These work as partitions do, but healing does not end them.
    severed: RefCell<Vec<(MachineFilter, MachineFilter)>>,
    /// Each segment between these machines follows the last on its connection by up to this long.
    slow_links: RefCell<BTreeMap<(String, String), Duration>>,
    /// A large segment between these machines never arrives, and so nothing behind it on its connection does.
    wrong_mtus: RefCell<BTreeSet<(String, String)>>,
    powered_off: RefCell<BTreeSet<String>>,
    bottlenecks: RefCell<BTreeMap<String, Bottleneck>>,
    /// Deliveries to try again when a partition heals or a machine starts.
    held_up: RefCell<Vec<HeldTraffic>>,
    connections: RefCell<Vec<Weak<Connection>>>,
    /// How many connections have ever been made to each machine.
    pub arrivals: RefCell<BTreeMap<String, usize>>,
}

/// One queue for all that a machine sends and receives.
struct Bottleneck {
    bytes_per_second: u32,
    busy_until: Instant,
}

struct HeldTraffic {
    since: Instant,
    timeouts: Backoff,
    retry: Box<dyn FnOnce()>,
}

/// A port outlasts its listener, in order to remember which machine has the address.
struct Port {
    owner: Rc<Group>,
    backlog: Weak<Backlog>,
}

#[derive(Default)]
struct Backlog {
    streams: RefCell<VecDeque<Rc<dyn Stream>>>,
    grew: Signal,
}

struct Listening(Rc<Backlog>);

impl Listener for Listening {
    fn accept(&self) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(self.0.grew.until_some(|| self.0.streams.borrow_mut().pop_front().map(Ok)))
    }
}

impl Net {
    pub fn new(kernel: Rc<Kernel>) -> Self {
        Self {
            kernel,
            ports: RefCell::default(),
            cuts: RefCell::default(),
            severed: RefCell::default(),
            slow_links: RefCell::default(),
            wrong_mtus: RefCell::default(),
            powered_off: RefCell::default(),
            bottlenecks: RefCell::default(),
            held_up: RefCell::default(),
            connections: RefCell::default(),
            arrivals: RefCell::default(),
        }
    }

    pub fn listen(&self, owner: &Rc<Group>, address: &str) -> io::Result<Box<dyn Listener>> {
        if self.listening_at(address).is_some() {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let backlog = Rc::new(Backlog::default());
        self.ports
            .borrow_mut()
            .insert(address.into(), Port { owner: owner.clone(), backlog: Rc::downgrade(&backlog) });
        Ok(Box::new(Listening(backlog)))
    }

    /// Waits for as long as the other machine cannot be reached.
    pub async fn connect(self: Rc<Self>, caller: Rc<Group>, address: String) -> io::Result<Rc<dyn Stream>> {
        let callee = match self.ports.borrow().get(&address) {
            Some(port) => port.owner.name.clone(),
            None => address.split(':').next().unwrap_or_default().into(),
        };
        self.travel(&caller.name, &callee).await;
        self.travel(&callee, &caller.name).await;
        let (owner, backlog) = self.listening_at(&address).ok_or(io::ErrorKind::ConnectionRefused)?;
        *self.arrivals.borrow_mut().entry(owner.name.to_string()).or_default() += 1;
        let connection = Connection::new(self.clone(), caller, owner);
        let mut connections = self.connections.borrow_mut();
        if connections.len() == connections.capacity() {
            connections.retain(|old| old.strong_count() > 0);
        }
        connections.push(Rc::downgrade(&connection));
        backlog.streams.borrow_mut().push_back(connection.socket(Side::Callee));
        backlog.grew.raise();
        Ok(connection.socket(Side::Caller))
    }

    pub fn cut(&self, from: Option<&str>, to: Option<&str>) {
        tracing::info!("cutting {} -> {}", from.unwrap_or("*"), to.unwrap_or("*"));
        self.cuts.borrow_mut().push((from.map(Rc::from), to.map(Rc::from)));
    }

    pub fn heal(&self) {
        tracing::info!("healing the network");
        self.cuts.take();
        self.wrong_mtus.take();
        for (from, to) in self.slow_links.take().into_keys() {
            self.open_connections().iter().for_each(|connection| connection.hurry(&from, &to));
        }
        self.retransmit();
    }

    pub fn slow_down(&self, from: &str, to: &str, gap: Duration) {
        tracing::info!("slowing {from} -> {to}");
        self.slow_links.borrow_mut().insert((from.into(), to.into()), gap);
    }

    /// Returns how long the next segment follows the last, if the link is slow.
    fn trickle(&self, from: &str, to: &str) -> Option<Duration> {
        let slow_links = self.slow_links.borrow();
        let (_, &gap) = slow_links.iter().find(|(link, _)| link.0 == from && link.1 == to)?;
        Some(self.kernel.delay(Latency::between(Duration::ZERO, gap)))
    }

    pub fn drop_large_packets(&self, from: &str, to: &str) {
        tracing::info!("dropping large packets {from} -> {to}");
        self.wrong_mtus.borrow_mut().insert((from.into(), to.into()));
    }

    fn has_wrong_mtu(&self, from: &str, to: &str) -> bool {
        self.wrong_mtus.borrow().iter().any(|link| link.0 == from && link.1 == to)
    }

    pub fn sever(&self, from: &str, to: &str) {
        tracing::info!("severing {from} -> {to}");
        self.severed.borrow_mut().push((Some(from.into()), Some(to.into())));
    }

    pub fn restore_severed(&self) {
        tracing::info!("restoring the severed links");
        self.severed.take();
        self.retransmit();
    }

    pub fn narrow(&self, machine: &str, bytes_per_second: u32) {
        let bottleneck = Bottleneck { bytes_per_second, busy_until: self.kernel.now() };
        self.bottlenecks.borrow_mut().insert(machine.into(), bottleneck);
    }

    pub fn power_off(&self, machine: &str) {
        self.powered_off.borrow_mut().insert(machine.into());
    }

    pub fn power_on(&self, machine: &str) {
        if self.powered_off.borrow_mut().remove(machine) {
            self.retransmit();
        }
    }

    pub fn reset_connections(&self, machine: &str) {
        tracing::info!("resetting the connections of {machine}");
        self.open_connections().iter().for_each(|connection| connection.reset_if_on(machine));
    }

    /// Names the far end of each open connection that the machine has made.
    pub fn callees_of(&self, machine: &str) -> Vec<String> {
        self.open_connections().iter().filter_map(|connection| connection.callee_of(machine)).collect()
    }

    /// Closes the sockets of a dead process, which a test or a cycle of references may still be holding.
    pub fn close_all_of(&self, dead: &Rc<Group>) {
        self.open_connections().iter().for_each(|connection| connection.close_ends_of(dead));
    }

    pub fn shut_down(&self) {
        drop(self.held_up.take());
    }

    fn open_connections(&self) -> Vec<Rc<Connection>> {
        self.connections.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn listening_at(&self, address: &str) -> Option<(Rc<Group>, Rc<Backlog>)> {
        let ports = self.ports.borrow();
        let port = ports.get(address).filter(|port| port.owner.is_alive())?;
        Some((port.owner.clone(), port.backlog.upgrade()?))
    }

    fn latency(&self) -> Duration {
        self.kernel.delay(self.kernel.conditions.borrow().network_latency)
    }

    /// Returns how long a segment takes to get through the bottlenecks at its two ends.
    fn queue_up(&self, from: &str, to: &str, bytes: usize) -> Duration {
        let (now, mut through) = (self.kernel.now(), self.kernel.now());
        for machine in [from, to].into_iter().filter(|_| from != OBSERVER && to != OBSERVER) {
            if let Some(neck) = self.bottlenecks.borrow_mut().get_mut(machine) {
                let takes =
                    Duration::from_secs((bytes + SEGMENT_OVERHEAD_BYTES) as u64) / neck.bytes_per_second;
                neck.busy_until = neck.busy_until.max(now) + takes;
                through = through.max(neck.busy_until);
            }
        }
        through - now
    }

    fn is_blocked(&self, from: &str, to: &str) -> bool {
        let covers =
            |among: &MachineFilter, machine: &str| among.as_deref().is_none_or(|name| name == machine);
        let (cuts, severed) = (self.cuts.borrow(), self.severed.borrow());
        let is_cut = cuts.iter().chain(&*severed).any(|cut| covers(&cut.0, from) && covers(&cut.1, to));
        (is_cut && from != to) || self.powered_off.borrow().contains(to)
    }

    /// Waits for as long as one packet takes to get through.
    async fn travel(&self, from: &str, to: &str) {
        let (arrive, arrived) = oneshot::channel::<()>();
        self.kernel.schedule(self.kernel.now() + self.latency(), move || drop(arrive));
        let _ = arrived.await;
        while self.is_blocked(from, to) {
            let (retry, retried) = oneshot::channel::<()>();
            self.hold_up(SYN_TIMEOUTS, move || drop(retry));
            let _ = retried.await;
        }
    }

    fn hold_up(&self, timeouts: Backoff, retry: impl FnOnce() + 'static) {
        self.held_up.borrow_mut().push(HeldTraffic {
            since: self.kernel.now(),
            timeouts,
            retry: Box::new(retry),
        });
    }

    fn retransmit(&self) {
        for HeldTraffic { since, timeouts, retry } in self.held_up.take() {
            let (now, mut at, mut tries) = (self.kernel.now(), since, 0);
            while self.kernel.conditions.borrow().retransmissions_back_off && at < now {
                (at, tries) = (at + timeouts.after(tries), tries + 1);
            }
            self.kernel.schedule(at.max(now) + self.kernel.delay(RETRANSMISSION), retry);
        }
    }
}
