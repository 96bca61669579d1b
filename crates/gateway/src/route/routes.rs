//! The gateway's routes, one for each volume that it has had to do with.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_core::{Epoch, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Release, VolumeInfo};
use weir_wire::rpc::Link;
use weir_wire::writers::{OpenClient, ShutOuts};

use super::Route;
use crate::Gateway;
use crate::cell::CellClient;
use crate::volume::Volume;

#[derive(Default)]
pub struct Routes {
    routes: RefCell<BTreeMap<VolumeId, Rc<Route>>>,
    /// To other gateways, by address.
    peers: RefCell<BTreeMap<String, Rc<Link>>>,
}

impl Routes {
    /// The route also learns from `info`, if that is newer than what it knows.
    pub fn to(&self, gateway: &Rc<Gateway>, cell: &Rc<CellClient>, info: VolumeInfo) -> Rc<Route> {
        let mut routes = self.routes.borrow_mut();
        let route =
            routes.entry(info.id).or_insert_with(|| Rc::new(Route::new(gateway, cell.clone(), info.clone())));
        route.limits.learn(&info);
        route.clone()
    }

    pub fn get(&self, id: VolumeId) -> Option<Rc<Route>> {
        self.routes.borrow().get(&id).cloned()
    }

    pub fn all(&self) -> Vec<Rc<Route>> {
        self.routes.borrow().values().cloned().collect()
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

    pub fn shut_outs_within(&self, cell: &Rc<CellClient>, now: Instant) -> Vec<ShutOuts> {
        let mut reports: Vec<_> = self.within(cell).iter().filter_map(|route| route.shut_outs(now)).collect();
        reports.sort_by_key(|report| report.last_age);
        reports.truncate(ShutOuts::MAX_REPORTED);
        reports
    }

    pub fn open_clients_of(&self, volumes: &[VolumeId]) -> Vec<OpenClient> {
        volumes.iter().filter_map(|&id| self.get(id)).flat_map(|route| route.open_clients()).collect()
    }

    pub fn owner_of(&self, id: VolumeId) -> Option<Rc<Volume>> {
        self.get(id)?.owned()
    }

    /// The volume has been deleted.
    pub fn remove(&self, id: VolumeId) {
        let route = self.routes.borrow_mut().remove(&id);
        route.inspect(|route| route.shut());
    }

    pub fn close_idle_links(&self) {
        let mut peers = self.peers.borrow_mut();
        peers.retain(|_, link| Rc::strong_count(link) > 1);
        peers.values().for_each(|link| link.close_if_idle());
    }

    pub(super) fn peer(&self, gateway: &Gateway, cell: &CellClient, address: String) -> Rc<Link> {
        let connect = |address: &String| {
            Rc::new(Link::new(&gateway.shared.host, address).with_relays(cell.nodes.relays()))
        };
        self.peers.borrow_mut().entry(address).or_insert_with_key(connect).clone()
    }
}

pub async fn hand_over(gateway: Rc<Gateway>, cell: Rc<CellClient>, volume: VolumeId, epoch: Epoch) {
    match gateway.routes.get(volume) {
        Some(route) => route.hand_over(epoch).await,
        None => cell.controllers.call(&Release { volume, epoch }).await,
    }
}
