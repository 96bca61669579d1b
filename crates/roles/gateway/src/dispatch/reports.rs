//! Gathers the shards' reports for the controller, and passes the controller's notifications on to them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_core::compat::Added;
use weir_core::{CellId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Notification, PollId, Renew};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::{OpenClient, ShutOuts, Whom};

use super::Dispatcher;

const MAX_WAITS_REPORTED: usize = 8;
/// To make a route again costs little, since it has only what its next client's lookup and claim bring.
const UNUSED_ROUTES_KEPT_FOR: Duration = Duration::from_secs(5);

impl Dispatcher {
    /// Fills in the lists of a renewal, which come empty. See [`Shard::report`](crate::shard::Shard::report).
    ///
    /// It waits for every shard. So the lease runs out if one of them hangs, and another gateway can take its volumes.
    pub async fn report(&self, cell: CellId, renew: &mut Renew, everything: bool, metered: Option<Duration>) {
        // These come first, so that a client which is on its way to a shard is not missed.
        let mut in_use = self.handshakes.found_in(cell);
        let (mut unreached_nodes, mut late_nodes) = (BTreeSet::new(), BTreeSet::new());
        let mut blank = renew.clone();
        let parts = self.call_all(async move |shard| {
            shard.report(cell, &mut blank, everything, metered);
            let hot = shard.take_hot_extents(cell);
            (blank, shard.in_use(cell), shard.unreached_nodes(cell), shard.late_nodes(cell), hot)
        });
        let mut hot_extents = Vec::new();
        for (part, used, unreached, late, hot) in parts.await {
            hot_extents.extend(hot);
            late_nodes.extend(late);
            unreached_nodes.extend(unreached);
            in_use.extend(used);
            let Renew {
                garbage,
                dying,
                waits,
                activity,
                shut_outs,
                flash,
                session: _,
                seen: _,
                cursor: _,
                counters: _,
                latencies: _,
                tallies: _,
                has_codes: _,
                in_use: _,
                unreached_nodes: _,
                late_nodes: _,
                hot_extents: _,
                takes_short_lease: _,
                dead_runs: _,
                relies_on: _,
                portal: _,
                credit: _,
            } = part;
            renew.garbage.extend(garbage);
            renew.dying.extend(dying);
            renew.activity.extend(activity);
            renew.shut_outs.extend(shut_outs);
            match (renew.flash.get_mut(), flash.get()) {
                (Some(all), more) => all.extend(more.into_iter().flatten()),
                (None, _) => renew.flash = flash,
            }
            // Several shards may complain of the same dead link.
            for wait in waits {
                if renew.waits.len() < MAX_WAITS_REPORTED && !renew.waits.contains(&wait) {
                    renew.waits.push(wait);
                }
            }
        }
        if self.cells.borrow()[&cell].settings_and_space.is_some() {
            renew.has_codes = Added::always(());
            renew.late_nodes = Added::always(Vec::from_iter(late_nodes));
            renew.hot_extents = Added::always(hot_extents);
            renew.portal = Added::always(self.config.portal());
        }
        renew.in_use = Added::always(in_use);
        renew.unreached_nodes = Added::always(Vec::from_iter(unreached_nodes));
        renew.shut_outs.sort_by_key(|report| report.last_age);
        renew.shut_outs.truncate(ShutOuts::MAX_REPORTED);
    }

    /// Lists the clients of these volumes that are left once the `evicted` have been disconnected. To an eviction, a
    /// client is left for as long as a write of its may land.
    pub async fn open_clients_of(
        &self,
        poll: PollId,
        volumes: &[VolumeInfo],
        evicted: Option<Whom>,
    ) -> Vec<OpenClient> {
        evicted.iter().for_each(|whom| self.handshakes.evict(volumes, whom));
        self.handshakes.evict_from_deleted(volumes);
        if let Some(Whom::Connections(fencing_tokens)) = &evicted {
            for info in volumes.iter().filter(|info| info.shared) {
                fencing_tokens.iter().for_each(|&token| self.remote_clients.evict(info.id, token));
            }
        }
        let describe = |volume| OpenClient {
            volume,
            name: "a client that is connecting".into(),
            is_writer: false,
            fencing_token: None,
            tenant: None,
            open_for: None,
            attachment: Added::default(),
        };
        let mut clients: Vec<OpenClient> = self.handshakes.among(volumes).into_iter().map(describe).collect();
        let ask = |info: &VolumeInfo| {
            let (info, evicted) = (info.clone(), evicted.clone());
            self.call(info.id, async move |shard| {
                let route = shard.routes.get(info.id)?;
                if info.is_deleted {
                    route.limits.learn(route.host.now(), &info);
                    route.disconnect_clients_if_deleted();
                }
                let Some(whom) = evicted else { return Some(route.open_clients()) };
                route.evict(poll, &whom);
                if let Whom::Connections(_) = whom {
                    route.release_if_closed().await;
                }
                Some([route.open_clients(), route.lingering_writers(&whom)].concat())
            })
        };
        clients.extend(join_all(volumes.iter().map(ask)).await.into_iter().flatten().flatten().flatten());
        clients
    }

    /// Shows a volume's route, if it has one, a record that a leader has read no earlier than `since`. An owner deletes data by
    /// its record, so only a grant takes that back. The leader passes an owner's lost revisions instead.
    pub fn show_record(&self, info: &VolumeInfo, since: Instant) {
        let info = info.clone();
        self.send(info.id, move |shard| {
            let route = shard.routes.get(info.id).filter(|route| route.owned().is_none());
            route.inspect(|route| route.limits.learn_as_of(route.host.now(), &info, since));
        });
    }

    /// Passes a notification about one volume to its shard.
    pub fn tell(self: &Rc<Self>, cell: CellId, volume: VolumeId, notification: Notification) {
        if matches!(
            notification,
            Notification::HandOver(..)
                | Notification::Adopt(_)
                | Notification::Altered(_)
                | Notification::Cut(_)
                | Notification::Review(_)
                | Notification::Survey(_)
        ) {
            self.place(volume);
        }
        let is_deleted = matches!(notification, Notification::Deleted(_));
        self.send(volume, move |shard| shard.handle_notification(cell, notification));
        if is_deleted {
            self.host.spawn(self.clone().forget(volume));
        }
    }

    /// Passes a notification about a shared extent to every shard, since any of their volumes may read it.
    pub fn tell_all(&self, cell: CellId, notification: &Notification) {
        for handle in self.shards.borrow().values() {
            let notification = notification.clone();
            handle.thread.send(move |shard| shard.handle_notification(cell, notification));
        }
    }

    /// Passes a notification that concerns none of the gateway's own volumes to the shard with the least to do.
    pub fn tell_any(&self, cell: CellId, notification: Notification) {
        let id = self.least_loaded();
        let (thread, errand) = (self.thread(id), self.shards.borrow()[&id].errands.clone());
        self.host.spawn(async move {
            let _ = thread.call(async move |shard| shard.run_errand(cell, notification).await).await;
            drop(errand);
        });
    }

    /// Keeps forgetting the volumes that this gateway no longer deals with.
    pub async fn forget_unused(self: Rc<Self>) {
        loop {
            self.host.sleep(UNUSED_ROUTES_KEPT_FOR).await;
            let kept = self.call_all(async |shard| {
                shard.routes.drop_unused();
                shard.routes.volumes()
            });
            let kept = BTreeSet::from_iter(kept.await.into_iter().flatten());
            let unused =
                Vec::from_iter(self.placements.borrow().keys().copied().filter(|id| !kept.contains(id)));
            join_all(unused.into_iter().map(|volume| self.clone().forget(volume))).await;
        }
    }

    /// Removes a volume from the table, once its shard has no route for it and has been sent nothing that may make one.
    async fn forget(self: Rc<Self>, volume: VolumeId) {
        let jobs_sent = || self.placements.borrow().get(&volume).map(|placement| placement.jobs_sent);
        let is_gone = self.call(volume, async move |shard| shard.routes.get(volume).is_none());
        let sent_before = jobs_sent();
        if is_gone.await == Some(true) && jobs_sent() == sent_before {
            let mut placements = self.placements.borrow_mut();
            if placements.get(&volume).is_some_and(|placement| placement.deferred.is_none())
                && let Some(placement) = placements.remove(&volume)
            {
                self.count_volumes(placement.shard, -1);
            }
        }
    }
}
