//! Acts on the controller's notifications about the shard's volumes.

use weir_core::{CellId, ExtentId};
use weir_engine::fetch::examine;
use weir_engine::gc::{Asked, refit};
use weir_wire::control::refit::Refitted;
use weir_wire::control::{Examined, Notification};

use super::Shard;

impl Shard {
    /// Acts on a notification that concerns none of the gateway's volumes. Returns once the controller has any answer.
    pub async fn run_errand(&self, cell: CellId, notification: Notification) {
        let (host, cell) = (&self.host, self.cell(cell));
        let Some(session) = cell.session() else { return };
        match notification {
            Notification::Examine(gate, volume, extent) => {
                let (id, version) = (ExtentId { volume, number: extent.number }, extent.version);
                let findings = examine(host, &cell.nodes, extent, cell.settings().cluster_version).await;
                cell.controllers.call(&Examined { gate, session, extent: id, version, findings }).await
            }
            Notification::Refit(order) => {
                let (gate, piece) = (order.gate, order.new_layout.pieces()[0].id);
                let outcome = refit(host, &cell.nodes, *order).await;
                cell.controllers.call(&Refitted { gate, session, piece, outcome }).await
            }
            other => self.handle_notification(cell.shared.id, other),
        }
    }

    pub fn handle_notification(&self, cell: CellId, notification: Notification) {
        let (host, routes, cell) = (&self.host, &self.routes, self.cell(cell));
        match notification {
            Notification::Moved(id, extent) => {
                routes.get(id).into_iter().for_each(|route| route.note_move(None, &extent))
            }
            Notification::SharedMoved(creator, extent) => {
                routes.within(&cell).iter().for_each(|route| route.note_move(Some(creator), &extent))
            }
            Notification::Close(extent) => {
                if let Some(volume) = routes.owner_of(extent.volume) {
                    volume.note_request_to_seal(extent.number);
                    host.spawn(async move { volume.close_extent(extent.number).await });
                } else if let Some(route) = routes.get(extent.volume) {
                    // Only an owner is told, so a late claim of ours may have been granted. We will be told again.
                    host.spawn(async move { route.adopt().await });
                }
            }
            Notification::HandOver(id, epoch) => host.spawn(routes.hand_over(cell, id, epoch)),
            Notification::Cut(order) => {
                let route = routes.to(&cell, order.info.clone());
                host.spawn(async move {
                    route.adopted().await.into_iter().for_each(|volume| volume.cut(order.clone()))
                });
            }
            Notification::Review(info) => {
                let route = routes.to(&cell, info);
                host.spawn(
                    async move { route.adopted().await.into_iter().for_each(|volume| volume.review()) },
                );
            }
            Notification::Survey(order) => {
                let route = routes.to(&cell, order.info.clone());
                host.spawn(async move {
                    route.adopted().await.into_iter().for_each(|volume| volume.survey(order.clone()))
                });
            }
            Notification::Adopt(info) => {
                let route = routes.to(&cell, info);
                host.spawn(async move { route.adopt().await });
            }
            Notification::Replaced { creator, rectangle, output, .. } => {
                for route in routes.within(&cell) {
                    route.note_replacement(creator, rectangle, output.as_ref());
                }
            }
            Notification::Flush { volume, from, below, pressed_below, old_below, clear, .. } => {
                routes.owner_of(volume).inspect(|volume| {
                    volume.keeper.request_flush(Asked { young: from..below, pressed_below, old_below, clear })
                });
            }
            Notification::Altered(info) => drop(routes.to(&cell, info)),
            Notification::Deleted(id) => routes.remove(id),
            Notification::Examine(..) | Notification::Refit(_) => unreachable!("these are errands"),
            Notification::TryNode(_, id) => cell.nodes.get(id).suspect(weir_wire::node::Probe::Read),
            Notification::ListClients(..) => {
                unreachable!("the main thread gathers the list from every shard")
            }
        }
    }
}
