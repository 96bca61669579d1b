//! One of the threads that serve volumes.
//!
//! A shard has its own routes, volumes and connections to nodes, and takes no lock for a request. The gateway's main
//! thread keeps the one session in each cell, and tells every shard of the lease.

mod cells;
mod housekeeping;
mod map_cache;
mod notifications;
mod traffic;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use cells::CellState;
use cells::KnownCell;
use futures::future::join_all;
pub use map_cache::MapCache;
use map_cache::MapCacheShare;
use weir_core::{CellId, Labels, VolumeId};
use weir_engine::floods::{FloodControl, FloodControlShare};
use weir_engine::read::AheadBudget;
use weir_engine::volume::Resources;
use weir_host::{Host, Instant};

use crate::config::Config;
use crate::route::{Routes, Transfer};

pub struct Shard {
    host: Host,
    labels: Labels,
    distrusts_nodes: bool,
    pub routes: Rc<Routes>,
    cells: RefCell<BTreeMap<CellId, KnownCell>>,
    map_cache: MapCacheShare,
    flood_control: FloodControlShare,
    /// The clocks as they were when the load was last measured.
    clocks: Cell<Clocks>,
}

#[derive(Clone, Copy)]
struct Clocks {
    now: Instant,
    busy_time: Duration,
    working_time: Duration,
}

impl Clocks {
    fn read(host: &Host) -> Self {
        Self { now: host.now(), busy_time: host.busy_time(), working_time: host.working_time() }
    }
}

/// While cores are short, a shard counts as less busy than it is, so that it is split later and merged sooner. With fewer
/// threads each turn and each send carries more requests, and a gateway takes a tenth less processor time.
const BUSY_COUNTED_WHILE_CORES_ARE_SHORT: f32 = 0.75;
const WORKING_COUNTED_WHILE_CORES_ARE_SHORT: f32 = 0.87;

/// How busy a shard counts as having been, in shares of one core.
#[derive(Clone, Debug, Default)]
pub struct Load {
    pub busy: f32,
    /// The share of the time in which it had work. It is above `busy` if the thread has to wait for a core.
    pub working: f32,
    /// Whether both count for less than they are.
    pub cores_are_short: bool,
    /// The volumes that have been used, each with its part of `busy` as estimated from its requests.
    pub volumes: Vec<(VolumeId, f32)>,
}

impl Shard {
    pub fn start(
        host: &Host,
        config: &Config,
        map_cache: &MapCache,
        flood_control: &FloodControl,
        blocks_ahead: AheadBudget,
    ) -> Rc<Self> {
        let shard = Rc::new(Self {
            host: host.clone(),
            labels: config.labels.clone(),
            distrusts_nodes: config.distrusts_nodes,
            routes: Rc::new(Routes::new(
                host,
                Resources::new(host, config.map_cache_bytes, config.read_cache_bytes, blocks_ahead),
            )),
            cells: RefCell::default(),
            map_cache: map_cache.share(),
            flood_control: flood_control.share(),
            clocks: Clocks::read(host).into(),
        });
        host.spawn(housekeeping::run_housekeeping(shard.clone()));
        shard
    }

    /// Returns the load since the last call.
    pub fn take_load(&self) -> Load {
        let clocks = Clocks::read(&self.host);
        let before = self.clocks.replace(clocks);
        let elapsed = (clocks.now - before.now).max(Duration::from_millis(1));
        let busy = (clocks.busy_time - before.busy_time).div_duration_f32(elapsed);
        let working = (clocks.working_time - before.working_time).div_duration_f32(elapsed);
        let cores_are_short = self.host.cores_are_short();
        let (busy, working) = match cores_are_short {
            true => {
                (busy * BUSY_COUNTED_WHILE_CORES_ARE_SHORT, working * WORKING_COUNTED_WHILE_CORES_ARE_SHORT)
            }
            false => (busy, working),
        };
        let work = self.routes.take_work();
        let all_work: u64 = work.iter().map(|&(_, work)| work).sum();
        let share = |(volume, work): (VolumeId, u64)| (volume, busy * work as f32 / all_work as f32);
        Load { busy, working, cores_are_short, volumes: work.into_iter().map(share).collect() }
    }

    /// Takes over a volume, with its clients, that another shard has given up.
    pub fn take_over(&self, transfer: Transfer) {
        self.routes.take_over(&self.cell(transfer.cell), transfer);
    }

    pub async fn prepare_to_leave(&self) {
        join_all(self.routes.owned().iter().map(|volume| volume.prepare_to_leave())).await;
    }

    /// Disconnects every client and hands every volume back, because the gateway is stopping.
    pub async fn leave(&self) {
        join_all(self.routes.all().iter().map(|route| route.leave())).await;
    }
}
