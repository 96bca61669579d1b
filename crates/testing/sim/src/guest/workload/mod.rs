//! Random load on one volume, from clients that give up on a slow gateway and move to another.
//!
//! Load comes in bursts, so that a long stretch of virtual time is cheap. Whoever is about to inject a fault
//! asks for a burst first, to have requests in flight when it strikes.

mod nvme_host;

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use weir_commands::volumes::AttachMode;
use weir_host::{Host, Signal, Task};

use super::registers::{self, REGISTERS_PER_BLOCK, Registers};
use super::{Change, Connection, Orchestrator, Outcome, Uri, Volume};
use crate::random_choices::RandomChoices;

/// A client that has another connection to go back to does not wait long on a new one.
const NEW_PATH_TIMEOUT: Duration = Duration::from_millis(200);
/// So many of a writer's new paths to a shared volume get an attachment of their own, which lasts to the end.
const NEW_PATH_ATTACHMENTS: u32 = 3;

#[derive(Clone, Debug)]
pub struct WorkloadProfile {
    writing_connections: usize,
    /// These go through any gateway, so their reads are often forwarded.
    reading_connections: usize,
    depth: usize,
    burst_requests: u32,
    rest: Duration,
    timeout: Duration,
    read_share: f64,
    zeros_share: f64,
    unaligned_share: f64,
    hot_blocks: u32,
    hot_share: f64,
    max_request_blocks: u32,
    /// The probability that the VM migrates after each burst.
    migration_rate: f64,
    /// The probability that a writer keeps its connection when it moves on, to go back to if the next one fails.
    fallback_rate: f64,
    /// The probability that a change is followed at once by one to a part of the same bytes.
    amendment_rate: f64,
    /// Whether the writers are NVMe hosts, if the volume needs an attachment. They deal in whole blocks.
    speaks_nvme: bool,
}

impl WorkloadProfile {
    pub fn random(rng: &mut SmallRng) -> Self {
        Self {
            writing_connections: rng.one_of([1, 1, 2, 3]),
            reading_connections: rng.one_of([0, 0, 1]),
            depth: rng.one_of([1, 4, 16, 40]),
            burst_requests: rng.one_of([4, 16, 40]),
            rest: Duration::from_millis(rng.one_of([300, 1000, 3000, 10_000])),
            timeout: Duration::from_millis(rng.one_of([200, 2000, 20_000])),
            read_share: rng.one_of([0.2, 0.5]),
            zeros_share: rng.one_of([0.0, 0.05, 0.3]),
            unaligned_share: rng.one_of([0.0, 0.1, 0.6]),
            hot_blocks: rng.one_of([2, 8, 40]),
            hot_share: rng.one_of([0.2, 0.5, 0.9]),
            max_request_blocks: rng.one_of([1, 4, 12]),
            migration_rate: rng.one_of([0.0, 0.0, 0.05, 0.3]),
            fallback_rate: rng.one_of([0.0, 0.0, 0.1, 0.5]),
            amendment_rate: rng.one_of([0.0, 0.1, 0.5]),
            speaks_nvme: false,
        }
    }

    /// Makes garbage all over the volume, and enough of it to keep a cleaner busy.
    pub fn churning(self) -> Self {
        Self {
            burst_requests: 40,
            max_request_blocks: 24,
            read_share: 0.2,
            zeros_share: 0.02,
            hot_share: 0.1,
            ..self
        }
    }

    /// Only reads, at so many places that the spindles are busy for as long as bursts are asked for.
    pub fn seeking(self) -> Self {
        Self {
            writing_connections: 0,
            reading_connections: 1,
            depth: 40,
            burst_requests: 200,
            rest: Duration::from_secs(10),
            timeout: Duration::from_secs(20),
            max_request_blocks: 1,
            hot_share: 0.0,
            migration_rate: 0.0,
            ..self
        }
    }

    pub fn over_nvme(self) -> Self {
        Self { speaks_nvme: true, unaligned_share: 0.0, amendment_rate: 0.0, ..self }
    }
}

/// Dropping it hangs up all its connections.
pub struct Workload {
    vm: Rc<Vm>,
    _connections: Vec<Task>,
}

struct Vm {
    host: Host,
    volume: Rc<Volume>,
    profile: WorkloadProfile,
    gateways: usize,
    /// Where it writes, unless the volume is shared.
    home: Cell<usize>,
    /// This is set if the volume needs an attachment.
    orchestrator: Option<Orchestrator>,
    /// Every attachment that the VM has had, oldest first.
    uris: RefCell<Vec<Uri>>,
    /// The paths of the latest attachment for NVMe, unless that is known to have ended.
    nvme_uris: RefCell<Option<Vec<Uri>>>,
    bursts_asked: Cell<u64>,
    moves_asked: Cell<u64>,
    /// While this is set, a writer opens a second connection to that gateway, and does not use it yet.
    new_path: Cell<Option<usize>>,
    asked: Signal,
}

impl Workload {
    pub fn start(
        host: &Host,
        volume: &Rc<Volume>,
        gateways: usize,
        profile: WorkloadProfile,
        orchestrator: Option<Orchestrator>,
    ) -> Self {
        let (writers, readers) = (profile.writing_connections, profile.reading_connections);
        let vm = Rc::new(Vm {
            host: host.clone(),
            volume: volume.clone(),
            profile,
            gateways,
            home: Cell::new(host.rng().random_range(0..gateways)),
            orchestrator,
            uris: RefCell::default(),
            nvme_uris: RefCell::default(),
            bursts_asked: Cell::new(0),
            moves_asked: Cell::new(0),
            new_path: Cell::new(None),
            asked: Signal::default(),
        });
        let connections = (0..writers + readers)
            .map(|place| host.spawn_scoped(vm.clone().run_unless_stopped(place < writers)));
        Self { _connections: connections.collect(), vm }
    }

    /// Has each connection replaced, after one more burst.
    pub fn migrate(&self) {
        self.vm.moves_asked.set(self.vm.moves_asked.get() + 1);
        self.burst();
    }

    /// Has each writer connect to `gateway` too, after one more burst. It keeps the older connection to go back to.
    pub fn open_new_path(&self, gateway: usize) {
        self.vm.new_path.set(Some(gateway));
        self.burst();
    }

    pub fn use_new_path(&self) {
        self.vm.new_path.set(None);
        self.burst();
    }

    pub fn only_reads(&self) -> bool {
        self.vm.profile.writing_connections == 0
    }

    pub fn burst(&self) {
        self.vm.bursts_asked.set(self.vm.bursts_asked.get() + 1);
        self.vm.asked.raise();
    }
}

impl Vm {
    async fn run_unless_stopped(self: Rc<Self>, writes: bool) {
        loop {
            self.volume.until_stopped_is(false).await;
            select(pin!(self.volume.until_stopped_is(true)), pin!(self.clone().run(writes))).await;
        }
    }

    async fn run(self: Rc<Self>, writes: bool) {
        if let Some(orchestrator) = self.orchestrator.as_ref().filter(|_| writes && self.profile.speaks_nvme)
        {
            return self.run_over_nvme(orchestrator).await;
        }
        let mut rng = self.host.rng();
        let (mut left_behind, mut older, mut own_uri) = (None, None, None);
        let (unanswered, mut spare_attachments) = (&mut Vec::new(), NEW_PATH_ATTACHMENTS);
        let stays_home = writes && !self.volume.shared;
        loop {
            let gateway = if stays_home { self.home.get() } else { rng.random_range(0..self.gateways) };
            let new_path = self.new_path.get().filter(|_| writes);
            let gateway = new_path.unwrap_or(gateway);
            let uri = match &self.orchestrator {
                Some(orchestrator) if new_path.is_some() && self.volume.shared && spare_attachments > 0 => {
                    spare_attachments -= 1;
                    let uri = orchestrator.attach(gateway, AttachMode::Exclusive).await;
                    uri.unwrap_or_else(|| self.volume.plain_uri(gateway))
                }
                Some(orchestrator) if writes && self.volume.shared => {
                    self.pick_sharer(orchestrator, &mut own_uri, gateway, &mut rng).await
                }
                Some(orchestrator) if writes => self.pick_attachment(orchestrator, gateway, &mut rng).await,
                _ => self.volume.plain_uri(gateway),
            };
            let opening = Connection::open_at(&self.host, &self.volume, &uri);
            let mut opened = self.host.timeout(self.profile.timeout, opening).await.ok().flatten();
            if let Some(unused) = opened.take_if(|_| rng.random_bool(self.profile.migration_rate)) {
                left_behind =
                    Some(self.host.spawn_scoped(self.clone().run_as_cancelled_destination(unused, writes)));
            }
            if writes && self.new_path.get().is_some() {
                self.asked.until(|| self.new_path.get().is_none()).await;
                if let Some(new) = &opened {
                    let first = self.burst(new, true, unanswered, &mut rng);
                    if !self.host.timeout(NEW_PATH_TIMEOUT, first).await.is_ok_and(|is_kept| is_kept) {
                        opened = None;
                    }
                }
            } else if older.is_some() && opened.is_some() && rng.random() {
                // A fault may strike meanwhile, so that the new connection's first write is the one that is given up on.
                self.rest(&mut rng).await;
            }
            'connections: for connection in [opened, older.take()].into_iter().flatten() {
                let moves_asked = self.moves_asked.get();
                while self.burst(&connection, writes, unanswered, &mut rng).await {
                    if writes
                        && (self.new_path.get().is_some() || rng.random_bool(self.profile.fallback_rate))
                    {
                        older = Some(connection);
                        break 'connections;
                    }
                    if self.moves_asked.get() > moves_asked || rng.random_bool(self.profile.migration_rate) {
                        let old_source =
                            self.clone().run_as_old_source(connection, writes && rng.random_bool(0.2));
                        left_behind = rng.random_bool(0.7).then(|| self.host.spawn_scoped(old_source));
                        break 'connections;
                    }
                    self.rest(&mut rng).await;
                }
            }
            if stays_home && self.home.get() == gateway {
                self.home.set(rng.random_range(0..self.gateways));
            }
            left_behind.take_if(|_| rng.random_bool(0.1));
            self.host.sleep(rng.duration_up_to(Duration::from_secs(1))).await;
        }
    }

    /// Takes an attachment that it has had, as a VM does that reconnects or was never stopped, or else makes a new one.
    async fn pick_attachment(&self, orchestrator: &Orchestrator, gateway: usize, rng: &mut SmallRng) -> Uri {
        let old = self.uris.borrow().iter().rev().nth(rng.one_of([0, 0, 0, 1, 3])).cloned();
        if let Some(old) = old.filter(|_| rng.random_bool(0.4) || self.volume.is_being_probed.get()) {
            return old;
        }
        loop {
            let mode = rng.one_of([
                AttachMode::Force,
                AttachMode::Migrate,
                AttachMode::Migrate,
                AttachMode::Exclusive,
            ]);
            if mode == AttachMode::Exclusive {
                orchestrator.detach().await;
            }
            let accepts_late_writes = rng.random_bool(if mode == AttachMode::Migrate { 0.5 } else { 0.2 });
            if let Some(uri) = orchestrator.attach_with(gateway, mode, accepts_late_writes).await {
                self.uris.borrow_mut().push(uri.clone());
                return uri;
            }
            self.host.sleep(rng.duration_up_to(Duration::from_secs(1))).await;
        }
    }

    /// Returns a URI for one writer of a shared volume. That is mostly its `own` attachment, which it now and then has
    /// replaced.
    async fn pick_sharer(
        &self,
        orchestrator: &Orchestrator,
        own: &mut Option<Uri>,
        gateway: usize,
        rng: &mut SmallRng,
    ) -> Uri {
        if !self.volume.is_being_probed.get() && (own.is_none() || rng.random_bool(0.2)) {
            let has_none = match own {
                Some(uri) => orchestrator.detach_one(uri).await.is_some(),
                None => true,
            };
            if has_none {
                *own = orchestrator.attach_with(gateway, AttachMode::Exclusive, rng.random_bool(0.3)).await;
            }
        }
        own.clone().filter(|_| rng.random_bool(0.8)).unwrap_or_else(|| self.volume.plain_uri(gateway))
    }

    /// Keeps sending requests as the source of a migration does if it has not been shut down.
    async fn run_as_old_source(self: Rc<Self>, connection: Connection, writes: bool) {
        let mut rng = self.host.rng();
        while self.burst(&connection, writes, &mut Vec::new(), &mut rng).await {
            self.rest(&mut rng).await;
        }
    }

    /// Acts as the destination of a migration that was cancelled, but which starts up all the same.
    async fn run_as_cancelled_destination(self: Rc<Self>, connection: Connection, writes: bool) {
        self.rest(&mut self.host.rng()).await;
        self.run_as_old_source(connection, writes).await;
    }

    async fn rest(&self, rng: &mut SmallRng) {
        let asked = self.bursts_asked.get();
        let rested = self.host.sleep(self.profile.rest.mul_f64(rng.random()));
        let is_asked = pin!(self.asked.until(|| self.bursts_asked.get() > asked));
        select(rested, select(is_asked, pin!(self.volume.until_burst_is_asked()))).await;
    }

    /// Returns whether the connection is worth keeping. It begins by writing again where earlier changes went
    /// `unanswered`, which is where one that lands late shows.
    async fn burst(
        &self,
        connection: &Connection,
        writes: bool,
        unanswered: &mut Vec<Registers>,
        rng: &mut SmallRng,
    ) -> bool {
        if self.volume.grown_to.get().is_some()
            && rng.random_bool(0.2)
            && !self.host.timeout(self.profile.timeout, connection.rescan()).await.unwrap_or(false)
        {
            return false;
        }
        let blocks = connection.blocks();
        let mut planned = std::mem::take(unanswered);
        planned.retain(|registers| registers.end <= blocks * REGISTERS_PER_BLOCK);
        let mut unsent = rng.random_range(1..=self.profile.burst_requests).max(planned.len() as u32);
        let mut in_flight = FuturesUnordered::new();
        loop {
            while unsent > 0 && in_flight.len() < self.profile.depth {
                unsent -= 1;
                let (change, registers) = match planned.pop() {
                    Some(registers) => (Some(Change::Write), registers),
                    None => (self.pick_change(rng).filter(|_| writes), self.pick_registers(blocks, rng)),
                };
                let Some(change) = change else {
                    in_flight.push(connection.read(registers).map(|outcome| (None, outcome)).left_future());
                    continue;
                };
                if rng.random_bool(self.profile.amendment_rate) {
                    let part = rng.random_range(registers.clone());
                    planned.push(part..part + 1);
                }
                unanswered.push(registers.clone());
                let answer = connection.change(change, registers.clone());
                in_flight.push(answer.map(|outcome| (Some(registers), outcome)).right_future());
            }
            match self.host.timeout(self.profile.timeout, in_flight.next()).await {
                Ok(None) => return true,
                Ok(Some((changed, Outcome::Done | Outcome::NoSpace))) => {
                    unanswered.retain(|registers| Some(registers) != changed.as_ref())
                }
                Ok(Some((changed, Outcome::SentBack))) => {
                    planned.extend(changed);
                    unsent += 1;
                }
                Ok(Some((_, Outcome::Disconnected | Outcome::NotPermitted))) | Err(_) => return false,
            }
        }
    }

    fn pick_change(&self, rng: &mut SmallRng) -> Option<Change> {
        if rng.random_bool(self.profile.read_share) {
            None
        } else if rng.random_bool(self.profile.zeros_share) {
            [Change::Trim, Change::Punch, Change::Zero].choose(rng).copied()
        } else {
            Some(Change::Write)
        }
    }

    fn pick_registers(&self, blocks: u32, rng: &mut SmallRng) -> Registers {
        let profile = &self.profile;
        let among = if rng.random_bool(profile.hot_share) { profile.hot_blocks } else { blocks };
        let first = rng.random_range(0..among.min(blocks));
        let most = if rng.random_bool(0.01) { 100 } else { profile.max_request_blocks };
        let mut registers = registers::of_blocks(first..blocks.min(first + rng.random_range(1..=most)));
        if rng.random_bool(profile.unaligned_share) {
            registers.start += rng.random_range(0..REGISTERS_PER_BLOCK);
            registers.end =
                (registers.end - rng.random_range(0..REGISTERS_PER_BLOCK)).max(registers.start + 1);
        }
        registers
    }
}
