//! The main thread's table of which shard has each volume, through which it sends work to the shards.
//!
//! **A volume has a route on one shard at most.** Everything that concerns a volume reaches a shard through the
//! table here, in the order in which it was sent. While a volume [moves], what is sent for it waits in the
//! table.

mod balance;
mod forwarded_room;
mod handshakes;
mod moves;
mod peers;
mod remote_clients;
mod reports;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::join_all;
pub use handshakes::Connecting;
use handshakes::Handshakes;
pub use moves::keep_balanced;
pub use peers::serve_peers;
use remote_clients::RemoteClients;
use weir_core::{CellId, VolumeId};
use weir_engine::floods::FloodControl;
use weir_engine::read::AheadBudget;
use weir_host::{Host, Remote, Signal};
use weir_wire::types::VolumeInfo;

use crate::config::Config;
use crate::route::Route;
use crate::shard::{CellState, MapCache, Shard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ShardId(usize);

type Job = Box<dyn FnOnce(&Rc<Shard>) + Send>;

/// Starts the shards, and sends each job to the shard that has its volume.
pub struct Dispatcher {
    host: Host,
    config: Arc<Config>,
    map_cache: MapCache,
    blocks_ahead: AheadBudget,
    flood_control: FloodControl,
    shards: RefCell<BTreeMap<ShardId, ShardHandle>>,
    placements: RefCell<BTreeMap<VolumeId, Placement>>,
    /// The state of each cell that every shard has been sent, and that a new shard must be sent too.
    cells: RefCell<BTreeMap<CellId, CellState>>,
    pub handshakes: Handshakes,
    remote_clients: Rc<RemoteClients>,
    move_ended: Signal,
}

struct ShardHandle {
    thread: Remote<Shard>,
    /// The shard's load as it was last measured, in shares of one core.
    busy: f32,
    volumes: usize,
    /// The shard is being emptied, and gets no new volumes.
    is_retiring: bool,
    /// Each errand that it runs for the controller holds a clone of this.
    errands: Rc<()>,
}

struct Placement {
    shard: ShardId,
    /// The jobs that wait while the volume is moving. There cannot be too many, since the connections and forwarded
    /// calls that they are for are bounded.
    deferred: Option<Vec<Job>>,
    jobs_sent: u64,
}

impl Dispatcher {
    pub fn start(host: &Host, config: Arc<Config>) -> io::Result<Rc<Self>> {
        let dispatcher = Self {
            host: host.clone(),
            map_cache: MapCache::new(config.map_cache_bytes),
            blocks_ahead: AheadBudget::default(),
            flood_control: FloodControl::default(),
            config,
            shards: RefCell::default(),
            placements: RefCell::default(),
            cells: RefCell::default(),
            handshakes: Handshakes::default(),
            remote_clients: Rc::default(),
            move_ended: Signal::default(),
        };
        for _ in 0..*dispatcher.config.threads.range(host.cores()).start() {
            dispatcher.start_shard()?;
        }
        Ok(Rc::new(dispatcher))
    }

    fn start_shard(&self) -> io::Result<ShardId> {
        let mut shards = self.shards.borrow_mut();
        let id = (0..).map(ShardId).find(|id| !shards.contains_key(id)).expect("shards are few");
        let (config, map_cache, floods, ahead) = (
            self.config.clone(),
            self.map_cache.clone(),
            self.flood_control.clone(),
            self.blocks_ahead.clone(),
        );
        let name = format!("shard-{}", id.0);
        let thread = self
            .host
            .start_thread(&name, move |host| Shard::start(host, &config, &map_cache, &floods, ahead))?;
        for state in self.cells.borrow().values().cloned() {
            thread.send(move |shard| shard.update_cell(state));
        }
        shards.insert(
            id,
            ShardHandle { thread, busy: 0.0, volumes: 0, is_retiring: false, errands: Rc::default() },
        );
        Ok(id)
    }

    fn thread(&self, id: ShardId) -> Remote<Shard> {
        self.shards.borrow()[&id].thread.clone()
    }

    /// Returns how many threads are serving volumes.
    pub fn threads(&self) -> usize {
        self.shards.borrow().len()
    }

    pub fn update_cell(&self, state: &CellState) {
        self.cells.borrow_mut().insert(state.shared.id, state.clone());
        for handle in self.shards.borrow().values() {
            let state = state.clone();
            handle.thread.send(move |shard| shard.update_cell(state));
        }
    }

    /// Runs `job` with the volume's route, on the thread that the route is on.
    pub fn with_route(&self, cell: CellId, info: VolumeInfo, job: impl FnOnce(Rc<Route>) + Send + 'static) {
        self.place(info.id);
        self.send(info.id, move |shard| job(shard.routes.to(&shard.cell(cell), info)));
    }

    /// Gives the volume a shard, unless it has one.
    fn place(&self, volume: VolumeId) {
        self.placements.borrow_mut().entry(volume).or_insert_with(|| {
            let shard = self.least_loaded();
            self.count_volumes(shard, 1);
            Placement { shard, deferred: None, jobs_sent: 0 }
        });
    }

    /// Returns the least busy shard. Among shards that are about equally busy, it chooses the one with the fewest
    /// volumes.
    fn least_loaded(&self) -> ShardId {
        let shards = self.shards.borrow();
        let open = shards.iter().filter(|(_, handle)| !handle.is_retiring);
        let least = open.min_by_key(|(_, handle)| ((handle.busy * 10.0) as u32, handle.volumes));
        *least.expect("the last shard never retires").0
    }

    fn count_volumes(&self, shard: ShardId, change: isize) {
        let mut shards = self.shards.borrow_mut();
        let handle = shards.get_mut(&shard).expect("a shard stops only once it has no volumes");
        handle.volumes = handle.volumes.checked_add_signed(change).expect("the volume was counted");
    }

    /// Runs `job` on the volume's shard. It is dropped if the volume has none, or the gateway has stopped.
    fn send(&self, volume: VolumeId, job: impl FnOnce(&Rc<Shard>) + Send + 'static) {
        if let Some(placement) = self.placements.borrow_mut().get_mut(&volume) {
            placement.jobs_sent += 1;
            match &mut placement.deferred {
                Some(deferred) => deferred.push(Box::new(job)),
                None => self.shards.borrow()[&placement.shard].thread.send(job),
            }
        }
    }

    /// Works like [`Self::send`], for a job that gives a result. That is `None` if the job was dropped.
    fn call<J, F>(&self, volume: VolumeId, job: J) -> impl Future<Output = Option<F::Output>> + use<J, F>
    where
        J: FnOnce(Rc<Shard>) -> F + Send + 'static,
        F: Future<Output: Send> + 'static,
    {
        let (done, result) = oneshot::channel();
        self.send(volume, move |shard| {
            let work = job(shard.clone());
            shard.routes.host.spawn(async move { drop(done.send(work.await)) });
        });
        async move { result.await.ok() }
    }

    /// Runs `job` on every shard at once, and returns the results.
    pub async fn call_all<F>(
        &self,
        job: impl FnOnce(Rc<Shard>) -> F + Clone + Send + 'static,
    ) -> Vec<F::Output>
    where
        F: Future<Output: Send> + 'static,
    {
        let calls: Vec<_> =
            self.shards.borrow().values().map(|handle| handle.thread.call(job.clone())).collect();
        join_all(calls).await.into_iter().flatten().collect()
    }

    pub fn is_moving_volumes(&self) -> bool {
        self.placements.borrow().values().any(|placement| placement.deferred.is_some())
    }

    /// Takes checkpoints while clients are still served, so that they are then without a gateway only briefly.
    pub async fn prepare_to_leave(&self) {
        self.call_all(async |shard| shard.prepare_to_leave().await).await;
    }

    /// Hands every volume back. No further move may be started.
    pub async fn leave(&self) {
        self.move_ended.until(|| !self.is_moving_volumes()).await;
        self.call_all(async |shard| shard.leave().await).await;
    }

    /// Ends every shard's thread, and returns when all have ended.
    pub async fn stop(&self) {
        let stop = |handle: &ShardHandle| {
            let ended = handle.thread.call(|_| std::future::pending::<()>());
            handle.thread.stop();
            ended
        };
        let ended: Vec<_> = self.shards.borrow().values().map(stop).collect();
        join_all(ended).await;
    }
}
