//! A thread's routes, one for each volume that it has dealt with lately.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Epoch, StoreId, VolumeId};
use weir_engine::cell::CellClient;
use weir_engine::ownership::Phase;
use weir_engine::volume::{Resources, Volume};
use weir_host::Host;
use weir_rpc::{Addressee, Link};
use weir_wire::control::Release;
use weir_wire::types::VolumeInfo;

use super::Route;

/// An idle snapshot is kept for this long, which outlasts the pauses between the connections of one backup.
const SNAPSHOT_KEPT_FOR: Duration = Duration::from_secs(10);

pub struct Routes {
    pub host: Host,
    pub resources: Resources,
    routes: RefCell<BTreeMap<VolumeId, Rc<Route>>>,
    /// The links to other gateways, by address.
    peers: RefCell<BTreeMap<(StoreId, String), Rc<Link>>>,
}

impl Routes {
    pub fn new(host: &Host, resources: Resources) -> Self {
        Self { host: host.clone(), resources, routes: RefCell::default(), peers: RefCell::default() }
    }

    /// Returns a volume's route, which is made if need be. The route also learns from `info`, if that is newer than
    /// what it knows.
    pub fn to(self: &Rc<Self>, cell: &Rc<CellClient>, info: VolumeInfo) -> Rc<Route> {
        let mut routes = self.routes.borrow_mut();
        let route =
            routes.entry(info.id).or_insert_with(|| Rc::new(Route::new(self, cell.clone(), info.clone())));
        route.limits.learn(self.host.now(), &info);
        route.was_unused.set(false);
        route.clone()
    }

    pub fn get(&self, id: VolumeId) -> Option<Rc<Route>> {
        self.routes.borrow().get(&id).cloned()
    }

    pub fn all(&self) -> Vec<Rc<Route>> {
        self.routes.borrow().values().cloned().collect()
    }

    pub fn volumes(&self) -> Vec<VolumeId> {
        self.routes.borrow().keys().copied().collect()
    }

    pub fn owned(&self) -> Vec<Rc<Volume>> {
        self.routes.borrow().values().filter_map(|route| route.owned()).collect()
    }

    pub fn within(&self, cell: &Rc<CellClient>) -> Vec<Rc<Route>> {
        self.routes.borrow().values().filter(|route| Rc::ptr_eq(&route.cell, cell)).cloned().collect()
    }

    pub fn owned_within(&self, cell: &Rc<CellClient>) -> Vec<Rc<Volume>> {
        self.within(cell).iter().filter_map(|route| route.owned()).collect()
    }

    /// Returns the volumes that have had requests since the last call, each with a measure of their cost.
    pub fn take_work(&self) -> Vec<(VolumeId, u64)> {
        let routes = self.routes.borrow();
        routes.iter().map(|(&id, route)| (id, route.work.take())).filter(|&(_, work)| work > 0).collect()
    }

    pub fn owner_of(&self, id: VolumeId) -> Option<Rc<Volume>> {
        self.get(id)?.owned()
    }

    /// Removes the route of a volume that has been deleted, or has moved to another thread.
    pub fn remove(&self, id: VolumeId) {
        let route = self.routes.borrow_mut().remove(&id);
        route.inspect(|route| route.shut());
    }

    /// Releases a snapshot that nobody reads, and that has no work left. There may be many for each volume.
    pub fn give_back_if_needless(&self, volume: &Volume) {
        let ownership = &volume.ownership;
        if ownership.info.is_snapshot
            && ownership.phase() == Phase::Serving
            && volume.has_been_idle_for(SNAPSHOT_KEPT_FOR)
            && let Some(route) = self.get(ownership.info.id).filter(|route| !route.has_clients())
        {
            self.host.spawn(async move { route.give_back().await });
        }
    }

    /// Removes the routes that have been of no use since the last call. Only an owner hears of a deletion, so the
    /// others would stay for ever.
    pub fn drop_unused(&self) {
        let is_unused = |route: &Rc<Route>| Rc::strong_count(route) == 1 && route.is_needless();
        let is_kept = |route: &Rc<Route>| !(route.was_unused.replace(is_unused(route)) && is_unused(route));
        self.routes.borrow_mut().retain(|_, route| is_kept(route));
    }

    pub fn close_idle_links(&self) {
        let mut peers = self.peers.borrow_mut();
        peers.retain(|_, link| Rc::strong_count(link) > 1);
        peers.values().for_each(|link| link.close_if_idle());
    }

    pub(super) fn peer(&self, cell: &CellClient, address: String) -> Rc<Link> {
        let store = cell.shared.store().expect("a claim needs a lease, which comes with a renewal");
        let connect = |(_, address): &(StoreId, String)| {
            let link = Link::new(&self.host, address).meant_for(Addressee::in_cell_of(store));
            Rc::new(link.with_relays(cell.nodes.relays()))
        };
        self.peers.borrow_mut().entry((store, address)).or_insert_with_key(connect).clone()
    }

    /// Gives up `epoch`. If this thread has no route for the volume, then no other has, and nobody is serving it.
    pub fn hand_over(
        &self,
        cell: Rc<CellClient>,
        volume: VolumeId,
        epoch: Epoch,
    ) -> impl Future<Output = ()> + use<> {
        let route = self.get(volume);
        async move {
            match route {
                Some(route) => route.hand_over(epoch).await,
                None => cell.call_about(volume, &Release { volume, epoch }).await,
            }
        }
    }
}
