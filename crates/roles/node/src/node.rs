//! All that a running node holds, and the name that it answers to.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use weir_core::{DiskId, StoreId};
use weir_device::Device;
use weir_host::{Host, Instant};
use weir_rpc::Addressee;
use weir_wire::control::Refusal;
use weir_wire::types::NodeLoad;

use crate::announced::Announced;
use crate::cache::FlashCache;
use crate::config::Config;
use crate::disks::Disks;
use crate::jobs::JobQueue;
use crate::reads::Reads;
use crate::recorder_queue::RecorderQueue;
use crate::search::Unneeded;
use crate::store::Store;
use crate::streams::RecentFlows;
use crate::traffic::Traffic;
use crate::worker::Worker;

pub struct Node {
    pub host: Host,
    pub config: Config,
    pub disks: Disks,
    /// The store is replaced, under a new incarnation, when a disk turns up that it has not read.
    pub store: RefCell<Rc<Store>>,
    pub cache: Rc<FlashCache>,
    pub reads: Rc<Reads>,
    pub worker: Worker,
    pub announced: RefCell<Announced>,
    pub flows: RecentFlows,
    pub traffic: Traffic,
    /// Repairs have their own queue, because other jobs get less of the disks and may run for a long time.
    pub repair_queue: JobQueue,
    pub job_queue: JobQueue,
    pub recorder_queue: RecorderQueue,
    /// How many slots the calls to rewarm are fetching now.
    pub rewarming_slots: Cell<u32>,
    pub last_heartbeat: RefCell<LastHeartbeat>,
    /// The disks with which a controller has last accepted this process under its name, and that controller's store.
    pub accepted: Cell<Option<(DiskId, StoreId)>>,
    /// The controller has said that the disks of the store are not those on record, and heartbeats have ended.
    pub is_turned_away: Cell<bool>,
    /// The disks that have been turned away, if nobody needs them.
    pub unneeded_disks: Cell<Option<Unneeded>>,
}

impl Node {
    pub fn store(&self) -> Rc<Store> {
        self.store.borrow().clone()
    }

    /// A device can be open only once, so the search needs them closed.
    pub async fn let_go_of_disks(&self) {
        let store = self.store();
        self.accepted.set(None);
        store.stop();
        store.end_writes().await;
        store.disk_infos().iter().flat_map(|disk| &disk.device).for_each(Device::close);
    }

    /// A name is only a flag, and the disks may be blank or another node's. So the node answers to its name only once a
    /// controller of the caller's cell has accepted it with these disks.
    pub fn answers_to(&self, addressee: &Addressee) -> bool {
        self.is_accepted_by(addressee.store)
            && addressee.node.as_ref().is_none_or(|name| *name == self.config.name)
            || *addressee == Addressee::node_of_any_cell(&self.config.name)
    }

    pub fn is_accepted_by(&self, store: StoreId) -> bool {
        self.accepted.get() == Some((self.store.borrow().disk, store))
    }
}

#[derive(Default)]
pub struct LastHeartbeat {
    pub load: NodeLoad,
    pub answered_at: Option<Instant>,
    pub refusal: Option<Refusal>,
    /// Why no controller has answered.
    pub error: Option<String>,
}
