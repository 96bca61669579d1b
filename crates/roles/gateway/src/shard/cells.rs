//! A shard's client of each cell, which follows what the main thread hears from the controller.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use weir_core::{CellId, ExtentId, NodeId, VolumeId};
use weir_engine::cell::{CellClient, Lease, SharedCell};
use weir_engine::read::{Reader, rewarm, undo_rewarming};
use weir_engine::scheduler::Class;
use weir_host::{Instant, Task};
use weir_wire::control::{NodeView, Renew, Settings, Space};

use super::Shard;
use crate::route::Routes;

/// For this long after a node has failed, its readers need all the time that the spindles can spare.
const CLEANING_PUT_OFF_FOR: Duration = Duration::from_millis(1500);
const HOT_EXTENTS_PER_RENEWAL: usize = 256;
/// Every thread of every gateway asks a new leader for layouts, and must leave it time for claims.
const REVIEWS_AT_ONCE: usize = 2;
const BETWEEN_REVIEWS: Duration = Duration::from_millis(500);

/// The gateway's state in a cell. Every shard is sent each new one, in order.
#[derive(Clone)]
pub struct CellState {
    pub shared: Arc<SharedCell>,
    /// This is `None` once the session has ended.
    pub lease: Option<Lease>,
    pub settings_and_space: Option<(Settings, Space)>,
    /// This is `None` while the gateway is not in the cell.
    pub nodes: Option<Arc<[NodeView]>>,
    /// When the last renewal was sent whose answer has brought or confirmed them.
    pub nodes_as_of: Instant,
    /// How often notifications may have been lost, with a leader or from a full queue.
    pub gaps: u64,
}

pub(super) struct KnownCell {
    client: Rc<CellClient>,
    nodes: Option<Arc<[NodeView]>>,
    gaps: u64,
    _rewarming: Task,
    _reviewing: Task,
}

impl Shard {
    /// Returns the client of a cell. The main thread tells every shard of a cell before it mentions any of the
    /// cell's volumes.
    pub fn cell(&self, id: CellId) -> Rc<CellClient> {
        self.cells.borrow()[&id].client.clone()
    }

    pub(super) fn all_cells(&self) -> Vec<Rc<CellClient>> {
        self.cells.borrow().values().map(|cell| cell.client.clone()).collect()
    }

    pub fn update_cell(&self, state: CellState) {
        let CellState { shared, lease, settings_and_space, nodes, nodes_as_of, gaps } = state;
        let mut cells = self.cells.borrow_mut();
        let known = cells.entry(shared.id).or_insert_with(|| {
            let client =
                Rc::new(CellClient::new(&self.host, shared, self.labels.clone(), self.distrusts_nodes));
            let _rewarming = self.host.spawn_scoped(keep_warm(self.routes.clone(), client.clone()));
            let _reviewing = self.host.spawn_scoped(keep_layouts_true(self.routes.clone(), client.clone()));
            KnownCell { client, nodes: None, gaps, _rewarming, _reviewing }
        });
        let cell = &known.client;
        let has_ended = cell.session().is_some_and(|old| lease.is_none_or(|new| new.session != old));
        cell.set_lease(lease);
        if has_ended {
            self.routes.within(cell).iter().for_each(|route| route.revoke());
        }
        if std::mem::replace(&mut known.gaps, gaps) != gaps {
            self.routes.within(cell).iter().for_each(|route| route.doubt_layouts());
        }
        if let Some((settings, space)) = settings_and_space {
            cell.set_settings(settings);
            cell.set_space(space);
        }
        match (std::mem::replace(&mut known.nodes, nodes.clone()), nodes) {
            (Some(old), Some(new)) if Arc::ptr_eq(&old, &new) => {}
            (_, Some(new)) => {
                let store = cell.shared.store().expect("the nodes come with a renewal");
                cell.nodes.update(store, new.to_vec());
            }
            (Some(_), None) => cell.nodes.dismiss(),
            (None, None) => {}
        }
        cell.note_nodes_as_of(nodes_as_of);
    }

    /// Adds what this shard's volumes have to say to a renewal: what has changed, or `everything`. They report their
    /// activity if it has been `metered` for some time.
    pub fn report(&self, cell: CellId, renew: &mut Renew, everything: bool, metered: Option<Duration>) {
        let cell = self.cell(cell);
        cell.add_to_totals();
        for volume in self.routes.owned_within(&cell) {
            volume.report(renew, everything);
            renew.activity.extend(metered.and_then(|metered| volume.activity(metered)));
        }
        if metered.is_some() {
            let progress =
                self.routes.owned_within(&cell).into_iter().filter_map(|it| it.reader.flash_progress());
            renew.flash =
                weir_core::compat::Added::if_switched_on(cell.settings().cluster_version, progress.collect());
        }
        renew.waits.extend(cell.nodes.dead_link_warning());
        renew
            .shut_outs
            .extend(self.routes.within(&cell).iter().filter_map(|route| route.shut_outs(self.host.now())));
    }

    pub fn unreached_nodes(&self, cell: CellId) -> Vec<NodeId> {
        self.cell(cell).nodes.unreached()
    }

    pub fn late_nodes(&self, cell: CellId) -> Vec<NodeId> {
        self.cell(cell).nodes.late()
    }

    pub fn take_hot_extents(&self, cell: CellId) -> Vec<(ExtentId, u32)> {
        let cell = self.cell(cell);
        std::iter::from_fn(|| cell.hot_extents.borrow_mut().pop_first())
            .take(HOT_EXTENTS_PER_RENEWAL)
            .collect()
    }

    pub fn in_use(&self, cell: CellId) -> Vec<VolumeId> {
        self.routes.within(&self.cell(cell)).iter().filter_map(|route| route.in_use()).collect()
    }

    pub fn add_to_totals(&self) {
        self.all_cells().iter().for_each(|cell| cell.add_to_totals());
    }

    /// Whether nobody has used any volume that this shard owns in the cell for that long. A shared volume may have
    /// silent clients at other gateways, whose next write a new owner would refuse.
    pub fn has_been_idle_in(&self, cell: CellId, period: Duration) -> bool {
        self.routes.owned_within(&self.cell(cell)).iter().all(|volume| {
            let info = &volume.ownership.info;
            (!info.shared || info.is_snapshot) && volume.has_been_idle_for(period)
        })
    }

    /// Releases every volume that this shard owns in the cell, and returns whether it owns none afterwards.
    pub async fn give_back_all(&self, cell: CellId) -> bool {
        let cell = self.cell(cell);
        join_all(self.routes.within(&cell).iter().map(|route| route.give_back())).await;
        self.routes.owned_within(&cell).is_empty()
    }
}

/// Fetches the layouts whose news may have been missed. A read that fails would do so too, but may find no controller.
async fn keep_layouts_true(routes: Rc<Routes>, cell: Rc<CellClient>) {
    loop {
        cell.layouts_doubted.until(|| routes.within(&cell).iter().any(|route| route.doubts_layouts())).await;
        routes.host.sleep(BETWEEN_REVIEWS).await;
        stream::iter(routes.within(&cell))
            .for_each_concurrent(REVIEWS_AT_ONCE, async |route| route.review_layouts().await)
            .await;
    }
}

/// Brings the hot blocks of each node that goes away to flash elsewhere.
async fn keep_warm(routes: Rc<Routes>, cell: Rc<CellClient>) {
    loop {
        let away = cell.nodes.next_newly_away().await;
        if away
            .iter()
            .map(|&node| cell.nodes.get(node))
            .any(|node| node.is_ejected() && !node.is_in_maintenance())
        {
            routes.resources.scheduler.put_off(Class::CleaningRead, CLEANING_PUT_OFF_FOR);
        }
        let (host, readers) = (routes.host.clone(), readers_in(&routes, &cell));
        routes.host.spawn(async move {
            host.run_behind();
            rewarm(host, readers, away).await
        });
    }
}

/// Frees the flash that other nodes have given to the hot blocks of nodes that are now back.
pub(super) fn notice_returns(routes: &Routes, cell: &Rc<CellClient>) {
    let back = cell.nodes.take_returned();
    if !back.is_empty() {
        routes.host.spawn(undo_rewarming(routes.host.clone(), readers_in(routes, cell), back));
    }
}

fn readers_in(routes: &Routes, cell: &Rc<CellClient>) -> Vec<Rc<Reader>> {
    routes.owned_within(cell).into_iter().map(|volume| volume.reader.clone()).collect()
}
