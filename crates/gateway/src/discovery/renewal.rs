//! Keeping the lease. Each renewal also carries our report to the controller, and its news to us.

use std::rc::Rc;
use std::time::Duration;

use weir_core::SessionId;
use weir_host::{Host, Instant};
use weir_wire::control::{Cursor, Join, LEASE, News, PULSE, Refusal, Renew, Renewal, ReportClients};
use weir_wire::rpc::Pending;

use crate::Gateway;
use crate::cell::CellClient;

/// Beyond the time for which a controller may hold a renewal.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
const RETRY: Duration = Duration::from_millis(30);
const RETRY_WHEN_REFUSED: Duration = Duration::from_secs(1);
const MAX_WAITS_REPORTED: usize = 8;
const REPORT_ACTIVITY_AFTER: Duration = Duration::from_secs(1);

pub async fn keep_lease(gateway: Rc<Gateway>, cell: Rc<CellClient>) {
    let config = &gateway.shared.config;
    loop {
        let join = Join {
            name: config.name.clone(),
            address: config.advertise.clone(),
            client_address: config.client_address(),
            seen: cell.seen(),
        };
        match cell.controllers.call(&join).await {
            Ok(session) => {
                renew_until_ended(&gateway, &cell, session).await;
                tracing::warn!(%session, "the session has ended, and with it the ownership of the cell's volumes");
                end_session(&gateway, &cell);
            }
            Err(refusal) => wait_after(&gateway, refusal).await,
        }
    }
}

/// Closes every volume that this gateway owns in the cell.
pub(super) fn end_session(gateway: &Gateway, cell: &Rc<CellClient>) {
    cell.end_lease();
    gateway.routes.within(cell).iter().for_each(|route| route.depose());
}

async fn renew_until_ended(gateway: &Rc<Gateway>, cell: &Rc<CellClient>, session: SessionId) {
    let host = &gateway.shared.host;
    let counted_before = *cell.counters.borrow();
    let timed_before = cell.latency.latencies();
    let (mut cursor, mut report_all) = (None::<Cursor>, true);
    let mut metered_since = host.now();
    loop {
        let counters = cell.counters.borrow().since(counted_before);
        let latencies = Box::new(cell.latency.latencies().since(&timed_before));
        let (garbage, dying, waits, activity) = Default::default();
        let mut renew = Renew {
            session,
            seen: cell.seen(),
            cursor,
            counters,
            latencies,
            garbage,
            dying,
            waits,
            activity,
            shut_outs: gateway.routes.shut_outs_within(cell, host.now()),
        };
        gateway.routes.owned_within(cell).iter().for_each(|volume| volume.report(&mut renew, report_all));
        renew.waits.extend(cell.nodes.dead_link_warning());
        renew.waits.truncate(MAX_WAITS_REPORTED);
        let metered = host.now() - metered_since;
        if metered >= REPORT_ACTIVITY_AFTER {
            renew.activity.extend(
                gateway.routes.owned_within(cell).iter().filter_map(|volume| volume.activity(metered)),
            );
            metered_since += metered;
        }

        // The controller's count starts when this arrives, which is later.
        let sent_at = host.now();
        report_all = true;
        let later =
            |pending| host.spawn(take_late_lease(host.clone(), cell.clone(), session, sent_at, pending));
        match cell.controllers.try_once_or_later(&renew, PULSE + ANSWER_WITHIN, later).await {
            Ok(Ok(renewal)) => {
                report_all = cursor.is_none_or(|old| old.term != renewal.cursor.term);
                cursor = Some(renewal.cursor);
                cell.extend_lease(session, sent_at, renewal.lease);
                cell.see(renewal.stamp, renew.seen);
                take_in(gateway, cell, session, renewal);
            }
            Ok(Err(Refusal::SessionEnded)) => return,
            Ok(Err(refusal)) => wait_after(gateway, refusal).await,
            Err(_) => host.sleep(RETRY).await,
        }
    }
}

/// A starved controller may answer every renewal late. The news is sent again, but the lease would be missed.
async fn take_late_lease(
    host: Host,
    cell: Rc<CellClient>,
    session: SessionId,
    sent_at: Instant,
    pending: Pending<Renew>,
) {
    if let Ok(Ok((Ok(Ok(renewal)), _))) = host.timeout(sent_at + LEASE - host.now(), pending).await
        && cell.session() == Some(session)
    {
        cell.extend_lease(session, sent_at, renewal.lease);
    }
}

async fn wait_after(gateway: &Gateway, refusal: Refusal) {
    tracing::warn!(%refusal, "no lease");
    gateway.shared.host.sleep(RETRY_WHEN_REFUSED).await;
}

fn take_in(gateway: &Rc<Gateway>, cell: &Rc<CellClient>, session: SessionId, renewal: Renewal) {
    let (routes, host) = (&gateway.routes, &gateway.shared.host);
    cell.set_settings(renewal.settings);
    cell.hear_of(renewal.space);
    if let Some(views) = renewal.nodes {
        cell.nodes.update(views);
    }
    for news in renewal.news {
        match news {
            News::Moved(id, extent) => {
                routes.owner_of(id).into_iter().for_each(|volume| volume.extents.update(&extent))
            }
            News::Close(extent) => {
                if let Some(volume) = routes.owner_of(extent.volume) {
                    host.spawn(async move { volume.close_extent(extent.number).await });
                } else if let Some(route) = routes.get(extent.volume) {
                    // Only an owner is told, so a late claim of ours may have been granted. We will be told again.
                    host.spawn(async move { route.adopt().await });
                }
            }
            News::HandOver(id, epoch) => {
                host.spawn(crate::route::hand_over(gateway.clone(), cell.clone(), id, epoch))
            }
            News::Adopt(info) => {
                let route = routes.to(gateway, cell, info);
                host.spawn(async move { route.adopt().await });
            }
            News::Altered(info) => drop(routes.to(gateway, cell, info)),
            News::ListClients(poll, volumes) => {
                let clients = routes.open_clients_of(&volumes);
                let (report, cell) = (ReportClients { session, poll, clients }, cell.clone());
                host.spawn(async move { drop(cell.controllers.try_each(&report, ANSWER_WITHIN).await) });
            }
            News::Deleted(id) => routes.remove(id),
        }
    }
}
