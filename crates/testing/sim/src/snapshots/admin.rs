//! An operator's commands about snapshots. Each notes what has been promised, so that later reads are held to it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{DescribeVolume, EvictClients, ListClients};
use weir_commands::directory::FindCell;
use weir_commands::holds::{ChangeHold, HoldAction};
use weir_commands::names::{RenameVolume, UndeleteVolume};
use weir_commands::schedules::{Plan, SetSchedule};
use weir_commands::snapshots::{
    CloneSnapshot, CreateSnapshots, Creation, DeleteSnapshots, FindSnapshots, FlattenVolume, ListSnapshots,
    RollBack, RollbackTarget, SnapshotReport,
};
use weir_commands::volumes::{ChangePolicy, DeleteVolumes, VolumeReport};
use weir_core::compat::Gate;
use weir_core::{Policy, VolumeId};
use weir_host::{Host, Instant};
use weir_wire::types::writers::Whom;
use weir_wire::{AdminError, Controllers, ErrorCode};

use super::Snapshot;
use crate::check::cut::Cut;
use crate::timeline::Timeline;
use crate::{Cluster, Volume};

const BETWEEN_POLLS: Duration = Duration::from_millis(20);
const BETWEEN_TRIES: Duration = Duration::from_millis(300);
/// The operator waits this long for a gateway that is missing.
const GIVES_UP_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Admin {
    pub host: Host,
    pub gateways: usize,
    timeline: Rc<Timeline>,
    front: Rc<Controllers>,
    cells: Vec<Rc<Controllers>>,
}

impl Admin {
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            host: cluster.world.host(),
            gateways: cluster.shape.gateways,
            timeline: cluster.timeline.clone(),
            front: if cluster.shape.cells == 1 { &cluster.cells[0] } else { &cluster.front }.clone(),
            cells: cluster.cells.clone(),
        }
    }

    /// The name is that of a volume or of a snapshot.
    pub async fn cell_of(&self, name: &str) -> usize {
        if self.cells.len() == 1 {
            return 0;
        }
        let cell = self.front.call(&FindCell { name: name.into() }).await;
        cell.unwrap_or_else(|| panic!("the directory has lost {name}")).0.into()
    }

    async fn controllers_of(&self, name: &str) -> &Controllers {
        &self.cells[self.cell_of(name).await]
    }

    async fn find(&self, name: &str) -> Result<SnapshotReport, AdminError> {
        let find = FindSnapshots { names: vec![name.into()] };
        Ok(self.controllers_of(name).await.call(&find).await?.remove(0))
    }

    pub async fn report_on(&self, snapshot: &Snapshot) -> SnapshotReport {
        self.find(&snapshot.name).await.unwrap_or_else(|why| panic!("{} is lost: {why}", snapshot.name))
    }

    /// Takes a snapshot of each volume, under one name. They must be in one cell.
    pub async fn snapshot(
        &self,
        volumes: &[Rc<Volume>],
        name: &str,
        together: bool,
    ) -> Result<Vec<Rc<Snapshot>>, AdminError> {
        let members: Vec<_> =
            volumes.iter().map(|volume| (format!("{}@{name}", volume.name), volume.clone())).collect();
        let names = members.iter().map(|(name, _)| name.clone()).collect();
        let create = CreateSnapshots {
            request: self.host.random(),
            names,
            together,
            unix_seconds: 0,
            seen: Default::default(),
        };
        let controllers = self.controllers_of(&volumes[0].name).await;
        tracing::info!(?create);
        volumes.iter().for_each(|volume| volume.note_snapshot());
        let asked = self.timeline.now();
        let mut outcome = controllers.call(&create).await;
        while outcome == Ok(Creation::Pending) {
            self.host.sleep(BETWEEN_POLLS).await;
            outcome = controllers.call(&create).await;
        }
        let answered = self.timeline.now();
        tracing::info!(name, ?outcome, "snapshots were asked for");
        if let Err(why) = outcome {
            for name in &create.names {
                assert!(self.find(name).await.is_err(), "{name} exists, though it was refused: {why}");
            }
            return Err(why);
        }
        let snapshots_of = |members: &[(String, Rc<Volume>)]| {
            let cut = Rc::new(Cut::new(asked, answered, members));
            Vec::from_iter(members.iter().cloned().enumerate().map(|(member, (name, volume))| {
                Rc::new(Snapshot {
                    name,
                    volume,
                    cut: cut.clone(),
                    member,
                    is_being_deleted: Cell::new(false),
                })
            }))
        };
        Ok(members.chunks(if together { members.len() } else { 1 }).flat_map(snapshots_of).collect())
    }

    /// The snapshot is read afterwards, unless it has been, to learn what the clones must hold.
    pub async fn clone_snapshot(
        &self,
        snapshot: &Snapshot,
        names: &[String],
        shared: bool,
    ) -> Result<Vec<Rc<Volume>>, AdminError> {
        let (request, names) = (self.host.random(), names.to_vec());
        let clone = CloneSnapshot {
            request,
            snapshot: snapshot.name.clone(),
            names,
            shared,
            tenant: None,
            seen: Default::default(),
            are_idle: Default::default(),
        };
        tracing::info!(?clone);
        self.front.call(&clone).await.inspect_err(|why| tracing::info!(%why, "a clone was refused"))?;
        let content = snapshot.content(&self.host, self.gateways).await;
        Ok(clone.names.iter().map(|name| Rc::new(snapshot.volume.relative(name, shared, &content))).collect())
    }

    /// Asks until it is done, since a request that was refused might also be on its way a second time. The volume's
    /// workload is stopped at the first refusal.
    pub async fn roll_back_to(&self, snapshot: &Snapshot) {
        let content = snapshot.content(&self.host, self.gateways).await;
        let report = self.report_on(snapshot).await;
        let target = RollbackTarget { volume: report.volume, snapshot: report.info.id };
        let call = RollBack { request: self.host.random(), targets: vec![target] };
        let controllers = self.controllers_of(&snapshot.name).await;
        tracing::info!(snapshot.name, ?call);
        let (write, began) = (snapshot.volume.send_rollback(&content), self.host.now());
        while let Err(why) = controllers.call(&call).await {
            tracing::info!(snapshot.name, %why, "a rollback was refused");
            snapshot.volume.set_stopped(true);
            self.wait_for_clients(controllers, report.volume, began).await;
        }
        tracing::info!(snapshot.name, "rolled back");
        snapshot.volume.acknowledge_rollback(write);
        snapshot.volume.set_stopped(false);
    }

    /// Pauses before the next try. In the end it gives up the clients of missing gateways, and evicts no others.
    async fn wait_for_clients(&self, controllers: &Controllers, volume: VolumeId, since: Instant) {
        self.host.sleep(BETWEEN_TRIES).await;
        if self.host.now() - since > GIVES_UP_AFTER {
            controllers
                .call(&EvictClients { volumes: vec![volume], whom: Whom::Connections(Vec::new()) })
                .await;
        }
    }

    /// Asks until it is done. Only a reader is a reason to refuse, and if it is forced, only a silent gateway.
    pub async fn delete_snapshot(&self, snapshot: &Snapshot, force: bool) {
        let call = DeleteSnapshots { snapshots: vec![self.report_on(snapshot).await.info.id], force };
        let controllers = self.controllers_of(&snapshot.name).await;
        tracing::info!(snapshot.name, ?call);
        snapshot.is_being_deleted.set(true);
        let began = self.host.now();
        while let Err(why) = controllers.call(&call).await {
            if force {
                assert_eq!(why.code, ErrorCode::GatewaySilent, "{} was not deleted: {why}", snapshot.name);
                self.host.sleep(BETWEEN_TRIES).await;
            } else {
                self.wait_for_clients(controllers, call.snapshots[0], began).await;
            }
        }
        assert!(self.find(&snapshot.name).await.is_err(), "{} outlives its deletion", snapshot.name);
    }

    /// Returns whether it has been done. The recorders may have no room for another hold.
    pub async fn change_hold(&self, snapshot: &Snapshot, action: HoldAction) -> bool {
        let snapshots = vec![self.report_on(snapshot).await.info.id];
        let call = ChangeHold { gate: Gate::early(), snapshots, name: "audit".into(), action };
        tracing::info!(snapshot.name, ?call);
        let outcome = self.controllers_of(&snapshot.name).await.call(&call).await;
        let is_fair = |why: &AdminError| why.code == ErrorCode::NoSpace && action == HoldAction::Place;
        outcome.inspect_err(|why| assert!(is_fair(why), "{call:?} was refused: {why}")).is_ok()
    }

    pub async fn check_is_held(&self, snapshot: &Snapshot) {
        let call = DeleteSnapshots { snapshots: vec![self.report_on(snapshot).await.info.id], force: true };
        let outcome = self.controllers_of(&snapshot.name).await.call(&call).await;
        assert_eq!(outcome.map_err(|why| why.code), Err(ErrorCode::SnapshotHeld), "{}", snapshot.name);
    }

    /// Gives a volume a schedule until `meanwhile` has ended, and returns the snapshots that it has left.
    pub async fn run_schedule(
        &self,
        volume: &Rc<Volume>,
        name: &str,
        plan: Plan,
        meanwhile: impl Future<Output = ()>,
    ) -> Vec<Snapshot> {
        let controllers = self.controllers_of(&volume.name).await;
        // A rollback gives the volume another identifier.
        let set = async |plan| loop {
            let id = self.describe(volume).await.info.id;
            let call = SetSchedule {
                gate: Gate::early(),
                volume: id,
                name: name.into(),
                plan,
                may_delete: weir_core::compat::Added::new(Gate::early(), ()),
            };
            let outcome = controllers.call(&call).await;
            tracing::info!(volume.name, ?call, ?outcome);
            match outcome {
                Ok(()) => break,
                // The recorders of a seed have little room.
                Err(why) if why.code == ErrorCode::NoSpace && plan.is_some() => break,
                Err(why) => assert_eq!(why.code, ErrorCode::VolumeChanged, "{why}"),
            }
        };
        volume.note_snapshot();
        let asked = self.timeline.now();
        set(Some(plan)).await;
        meanwhile.await;
        set(None).await;
        let listed = controllers.call(&ListSnapshots { volumes: vec![volume.name.clone()] }).await;
        let names = listed.expect("the volume is there").into_iter().map(|it| it.info.name);
        let (prefix, answered) = (format!("{}@{name}-", volume.name), self.timeline.now());
        let snapshot = |name: String| {
            let cut = Rc::new(Cut::new(asked, answered, &[(name.clone(), volume.clone())]));
            Snapshot { name, volume: volume.clone(), cut, member: 0, is_being_deleted: Cell::new(false) }
        };
        names.filter(|it| it.starts_with(&prefix)).map(snapshot).collect()
    }

    /// It may be refused, since a request for a snapshot that was refused may yet have been granted.
    pub async fn delete_volume(&self, volume: &Volume) {
        let outcome = self
            .front
            .call(&DeleteVolumes { names: vec![volume.name.clone()], force: true, seen: Default::default() })
            .await;
        tracing::info!(volume.name, ?outcome, "a deletion was asked for");
    }

    pub async fn begin_flatten(&self, volume: &Volume) -> Result<(), AdminError> {
        tracing::info!(volume.name, "flattening");
        self.controllers_of(&volume.name)
            .await
            .call(&FlattenVolume { name: volume.name.clone(), cancel: false, seen: Default::default() })
            .await
    }

    pub async fn change_policy(&self, volume: &Volume, policy: Policy) -> Result<(), AdminError> {
        tracing::info!(volume.name, %policy, "changing the policy");
        self.controllers_of(&volume.name)
            .await
            .call(&ChangePolicy { name: volume.name.clone(), policy, seen: Default::default() })
            .await
    }

    pub async fn describe(&self, volume: &Volume) -> VolumeReport {
        let describe = DescribeVolume { name: volume.name.clone() };
        let report = self.controllers_of(&volume.name).await.call(&describe).await;
        report.unwrap_or_else(|| panic!("{} is lost", volume.name))
    }

    /// Asks until it is done.
    pub async fn rename(&self, volume: &Volume, to: &str) {
        let call = RenameVolume {
            request: self.host.random(),
            from: volume.name.clone(),
            to: to.into(),
            seen: Default::default(),
            force: Default::default(),
        };
        tracing::info!(?call);
        while let Err(why) = self.front.call(&call).await {
            tracing::info!(%why, "a rename was refused");
            self.host.sleep(BETWEEN_TRIES).await;
        }
    }

    /// Deletes the volume, and brings it back under another name, which a late repeat of the deletion cannot hit.
    /// Returns None if it cannot be deleted, because it has a snapshot that had been refused.
    pub async fn delete_and_undelete(&self, volume: &Volume, name: &str, pause: Duration) -> Option<()> {
        let (controllers, id) =
            (self.controllers_of(&volume.name).await, self.describe(volume).await.info.id);
        let call = UndeleteVolume { request: self.host.random(), volume: id, name: name.into() };
        loop {
            self.delete_volume(volume).await;
            self.host.sleep(pause).await;
            let Err(why) = self.front.call(&call).await else { return Some(()) };
            tracing::info!(%why, ?call, "an undelete was refused");
            let report = controllers.call(&DescribeVolume { name: volume.name.clone() }).await;
            if report.is_some_and(|report| report.snapshots > 0) {
                return None;
            }
            self.host.sleep(BETWEEN_TRIES).await;
        }
    }

    /// Disconnects all of the volume's clients once. They are free to come back.
    pub async fn evict_clients(&self, volume: &Volume) {
        let controllers = self.controllers_of(&volume.name).await;
        let volumes = vec![self.describe(volume).await.info.id];
        let listed = controllers.call(&ListClients { volumes: volumes.clone() }).await.clients;
        let whom = Whom::Connections(listed.iter().filter_map(|(_, client)| client.fencing_token).collect());
        tracing::info!(volume.name, ?whom, "evicting");
        controllers.call(&EvictClients { volumes, whom }).await;
    }
}
