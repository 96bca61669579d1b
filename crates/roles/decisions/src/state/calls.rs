//! The calls that concern one owner. Each only hands it what it needs of the others.
//!
//! The server may read an owner directly, but can change one only through a step of the state machine.

use std::collections::BTreeSet;

use weir_commands::admin::{EvictClients, ExtentReport};
use weir_commands::directory::NoteStoredElsewhere;
use weir_commands::guarded::Revisions;
use weir_commands::names::{DeletedVolume, UndeleteVolume};
use weir_commands::snapshots::{CreateSnapshots, Creation, SnapshotReport, volume_name_of};
use weir_commands::tenants::SetQuota;
use weir_commands::volumes::AttachmentChange;
use weir_commands::volumes::{CapVolume, ChangeAttachments, GrowVolume};
use weir_core::compat::ClusterVersion;
use weir_core::{Epoch, ExtentId, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::control::versions::Meet;
use weir_wire::control::{
    AskForHandOver, Cursor, Join, LookedUp, Lookup, PollId, Refusal, Release, ReportClients, ReportExpiries,
    ReportGuestGone, ReportShutdown,
};
use weir_wire::types::writers::{ClientList, HostDigest, Whom};

use super::ControllerState;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::{Action, Priority, Sessions, State, Tenants, Volumes};
use crate::records::{Key, Reach, Writers};
use crate::versions::Versions;

impl ControllerState {
    pub fn now(&self) -> Instant {
        self.cx.now
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.cell.cluster_version()
    }

    pub fn nodes(&self) -> &Membership {
        &self.nodes
    }

    pub fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    pub fn cell(&self) -> &crate::cell_info::CellInfo {
        &self.cell
    }

    pub fn volumes(&self) -> &Volumes {
        &self.volumes
    }

    pub fn versions(&self) -> &Versions {
        &self.versions
    }

    pub fn extents(&self) -> &Extents {
        &self.extents
    }

    pub fn tenants(&self) -> &Tenants {
        &self.tenants
    }

    pub fn record_reach(&mut self, reach: Reach) {
        self.cx.put(Key::Reach, &(self.cx.term, reach));
    }

    pub fn note_expiries(&mut self, report: ReportExpiries) {
        self.expiries.note_report(self.cx.now, report);
    }

    pub fn note_stored_elsewhere(&mut self, call: NoteStoredElsewhere) {
        self.tenants.note_stored_elsewhere(self.cx.now, call);
    }

    pub fn expect_failover(&mut self, node: &str) {
        self.nodes.expect_failover(node, self.cx.now);
    }

    pub fn hurry_encoding(&mut self) {
        self.rewrites.flushes.is_hurried = true;
        self.rewrites.hurry_encoding(&self.cx, &self.volumes, &self.versions, &self.extents)
    }

    pub fn check_stands_alone(&self) -> Result<(), AdminError> {
        self.cell.check_stands_alone(&self.cx)
    }

    pub fn list_extents(&self, after: Option<ExtentId>) -> Vec<ExtentReport> {
        self.extents.list_extents(after, |node| self.nodes[node].name().into())
    }

    pub fn note_path_of_node(&mut self, name: &str, is_relayed: bool) {
        self.nodes.note_path_of_node(self.cx.now, name, is_relayed)
    }

    pub fn wait_for_grace_period(&mut self) -> bool {
        self.nodes.wait_for_grace_period()
    }

    pub fn wants_gateway(&self, besides: Option<SessionId>) -> bool {
        self.sessions.wants_gateway(self.cx.now, besides)
    }

    /// Asks the [table](Action::is_barred_by), and also knows of the volume's mirror and its backup schedules.
    pub fn check_allows(&self, id: VolumeId, action: Action) -> Result<(), AdminError> {
        self.volumes.check_allows(id, action)?;
        let Some(record) = self.volumes.get(id).map(|it| &it.record) else { return Ok(()) };
        let mirrored = self.mirror_of(record.lasting_id()).map(|_| State::Mirrored);
        let scheduled = self.has_backup_schedule(record.lasting_id()).then_some(State::HasBackupSchedule);
        action.check(record, mirrored.into_iter().chain(scheduled))
    }

    pub fn change_attachments(&mut self, call: &ChangeAttachments) -> Result<(), AdminError> {
        if let AttachmentChange::Attach(..) = call.change {
            self.check_allows(call.volume, Action::Attach)?;
        }
        let has_mover = self.volumes.get(call.volume).is_some_and(|it| it.record.has_mover());
        if has_mover { Ok(()) } else { self.apply_attachment_change(call) }
    }

    pub(super) fn apply_attachment_change(&mut self, call: &ChangeAttachments) -> Result<(), AdminError> {
        let before = self.volumes.get(call.volume).map(|volume| volume.record.writers.attachments.clone());
        self.volumes.change_attachments(&mut self.cx, &self.cell, &self.sessions, call)?;
        before.inspect(|before| self.note_former_hosts(call.volume, before));
        self.fence_former_owners(call.volume);
        Ok(())
    }

    /// Returns the sessions that have been told, or `None` if there is no such volume.
    pub fn announce_volume(&mut self, id: VolumeId) -> Option<BTreeSet<SessionId>> {
        self.volumes.get(id)?;
        Some(self.volumes.announce(&mut self.cx, &mut self.sessions, id))
    }

    pub fn end_if_lapsed(&mut self, sessions: &BTreeSet<SessionId>) {
        self.sessions.end_if_lapsed(&mut self.cx, &mut self.volumes, sessions)
    }

    pub fn lookup(&mut self, call: &Lookup) -> Option<LookedUp> {
        let mut found = self.volumes.lookup(&self.cx, &self.sessions, call)?;
        self.undo_unsaved_growth(&mut found.info);
        if let Some(&session) = call.session.get() {
            self.sessions.note_lookup(&mut self.cx, session, found.info.id, call.will_report.get().is_none());
        }
        let lasting_id = self.volumes[found.info.id].record.first_id.get().copied().unwrap_or(found.info.id);
        let anchor = self.store_of_anchors().map(|store| (lasting_id, store));
        Some(LookedUp { anchor, is_name_checked: self.cell.are_names_checked(&self.cx), ..found })
    }

    pub fn has_used_up_fencing_tokens(&self) -> bool {
        self.volumes.has_used_up_fencing_tokens(&self.cx)
    }

    pub fn live_owner_of(&self, volume: VolumeId) -> Option<SessionId> {
        self.volumes.live_owner_of(self.cx.now, &self.sessions, volume)
    }

    pub fn check_owner(&self, volume: VolumeId, epoch: Epoch) -> Result<SessionId, Refusal> {
        self.volumes.check_owner(&self.sessions, volume, epoch)
    }

    pub fn ask_for_hand_over(&mut self, call: AskForHandOver) {
        self.volumes.pass_on_hand_over(&mut self.cx, &mut self.sessions, call)
    }

    pub fn release(&mut self, call: Release) {
        self.volumes.release(&mut self.cx, &mut self.sessions, call);
        self.enforce_fence(call.volume);
    }

    pub fn begin_client_poll(&mut self, volumes: Vec<VolumeId>) -> PollId {
        self.volumes.begin_client_poll(&mut self.cx, &mut self.sessions, volumes)
    }

    pub fn begin_poll_of_users(&mut self, volume: VolumeId) -> PollId {
        self.volumes.begin_poll_of_users(&mut self.cx, &mut self.sessions, volume)
    }

    pub fn note_shutdown(&mut self, call: &ReportShutdown, poll: PollId) -> bool {
        self.volumes.note_shutdown(&mut self.cx, &self.sessions, call, poll)
    }

    pub fn note_guest_gone(&mut self, call: &ReportGuestGone) {
        self.volumes.note_hosts(&mut self.cx, call.volume, |writers| {
            writers.after_guest_has_gone(
                call.attachment,
                HostDigest::of(&call.name),
                call.fencing_token,
                call.fell_silent,
            )
        })
    }

    pub fn begin_eviction(&mut self, volumes: Vec<VolumeId>, whom: Whom) -> PollId {
        self.volumes.begin_eviction(&mut self.cx, &mut self.sessions, volumes, whom)
    }

    pub fn note_clients(&mut self, call: ReportClients) {
        self.volumes.note_clients(&mut self.cx, &self.sessions, call)
    }

    pub fn end_client_poll(&mut self, id: PollId) -> ClientList {
        let mut list = self.volumes.end_client_poll(&self.sessions, id);
        self.volumes.hide_tokens_of_movers(&mut list.clients);
        list
    }

    /// Ends the poll of these `volumes`. A missing gateway that was serving one of them counts as silent.
    pub fn list_clients(&mut self, id: PollId, volumes: &[VolumeId]) -> ClientList {
        let mut list = self.end_client_poll(id);
        list.absent = self.absent_clients(volumes);
        for gateway in volumes.iter().flat_map(|&id| self.sessions.missing_gateways_of(self.cx.now, id)) {
            if !list.silent_gateways.contains(gateway) {
                list.silent_gateways.push(gateway.clone());
            }
        }
        list
    }

    /// A gateway that is not listed as silent has disconnected those clients, or can never serve them again.
    pub fn end_eviction(&mut self, id: PollId, call: &EvictClients) -> ClientList {
        self.volumes.end_lapsed_sessions(&mut self.cx, &mut self.sessions, id);
        let absent = self.absent_clients(&call.volumes);
        self.volumes.give_up_clients(&mut self.cx, &mut self.sessions, id, &call.whom);
        let mut list = self.end_client_poll(id);
        if call.whom == Whom::Connections(Vec::new()) {
            list.absent = absent;
            // Otherwise nobody is disconnected, and a host that lives would not be noted again.
            for &id in call.volumes.iter().filter(|_| list.silent_gateways.is_empty()) {
                self.volumes.note_hosts(&mut self.cx, id, Writers::with_hosts_given_up);
            }
        }
        for &volume in &call.volumes {
            self.fence_former_owners(volume);
            if !self.volumes.is_fenced(volume) || self.wait_for_grace_period() {
                list.silent_owners.push(("the volume's last gateway".into(), volume));
            }
        }
        list
    }

    pub fn grow_volume(&mut self, call: GrowVolume) -> Result<(), AdminError> {
        let former = self.volumes.find(&call.name).map(|id| &self.volumes[id].record.info);
        if let Ok(info) = former {
            self.check_flash_to_resize(info, call.size_bytes)?;
        }
        let former = former.map(|info| (info.id, (info.size_bytes, info.revision)));
        self.volumes.grow_volume(&mut self.cx, &self.cell, &mut self.sessions, &self.tenants, call)?;
        let (volume, former) = former?;
        self.hide_growth_from(volume, former);
        Ok(())
    }

    pub fn cap_volume(&mut self, call: CapVolume) -> Result<(), AdminError> {
        let changed = self.volumes.named(&call.name).map(|volume| &volume.record.info);
        let changed = changed.filter(|info| info.caps != call.caps).map(|info| info.id);
        self.volumes.cap_volume(&mut self.cx, &self.cell, &mut self.sessions, call)?;
        // A snapshot that has been taken and is not listed yet would keep the old caps.
        changed.into_iter().for_each(|id| self.versions.cancel_snapshots_of(&mut self.cx, id));
        Ok(())
    }

    pub fn stop_flattening(&mut self, name: &str) -> Result<(), AdminError> {
        self.volumes.stop_flattening(&mut self.cx, &self.cell, &mut self.sessions, name)
    }

    pub fn priority(&self, id: SessionId, cursor: Option<Cursor>) -> Priority {
        self.sessions.priority(
            &self.cx,
            &self.nodes,
            self.space.summary(),
            id,
            cursor,
            self.provisions_for(id),
        )
    }

    pub fn join(&mut self, join: Join) -> Result<SessionId, Refusal> {
        self.sessions.join(&mut self.cx, &mut self.cell, &self.volumes, join)
    }

    pub fn note_departure(&mut self, id: SessionId) {
        self.sessions.note_departure(self.cx.now, id)
    }

    pub fn note_path_of_session(&mut self, id: SessionId, is_relayed: bool) {
        self.sessions.note_path_of_session(self.cx.now, id, is_relayed)
    }

    pub fn set_quota(&mut self, call: SetQuota) -> Result<(), AdminError> {
        self.tenants.set_quota(&mut self.cx, &self.cell, call)
    }

    pub fn undelete_volume(&mut self, call: &UndeleteVolume) -> Result<(), AdminError> {
        let was_deleted = self.volumes.is_kept_as_deleted(call.volume);
        self.space.count_promises(&self.volumes);
        self.trash.undelete_volume(
            &mut self.cx,
            &self.cell,
            &mut self.sessions,
            &mut self.volumes,
            &self.tenants,
            call,
        )?;
        if was_deleted {
            self.open_if_left_behind(call.volume);
            self.readmit_reservation(call.volume);
            self.readmit_to_flash(call.volume);
            let is_own = |volumes: &Volumes, clone| self.versions.is_clone_of(volumes, clone, call.volume);
            self.volumes.disown_clones(&mut self.cx, &call.name, is_own);
        }
        Ok(())
    }

    pub fn report_on_deleted(&self, id: VolumeId) -> Option<DeletedVolume> {
        self.trash.report_on(&self.volumes, id)
    }

    #[cfg(test)]
    pub fn create_snapshots(&mut self, call: &CreateSnapshots) -> Result<Creation, AdminError> {
        self.create_snapshots_if(call, Revisions::default(), self.cx.now)
    }

    /// The caller is known to have been there at `wanted_at`.
    pub fn create_snapshots_if(
        &mut self,
        call: &CreateSnapshots,
        revisions: Revisions,
        wanted_at: weir_host::Instant,
    ) -> Result<Creation, AdminError> {
        let mut heads = call.names.iter().filter_map(|name| self.volumes.named(volume_name_of(name)));
        match heads.try_for_each(|it| self.check_allows(it.record.info.id, Action::Snapshot)) {
            Err(why) if self.volumes.were_made_by(call.request, &call.names) != Ok(true) => Err(why),
            _ => self.create_snapshots_even_if_closed(call, revisions, wanted_at),
        }
    }

    pub(super) fn create_snapshots_even_if_closed(
        &mut self,
        call: &CreateSnapshots,
        revisions: Revisions,
        wanted_at: weir_host::Instant,
    ) -> Result<Creation, AdminError> {
        let (can_record, now) = (self.check_can_record(call.names.len()), self.cx.now);
        let creation = self.versions.create_snapshots(
            &mut self.cx,
            &mut self.cell,
            &mut self.sessions,
            &mut self.volumes,
            (call, revisions, wanted_at),
            |volumes, heads| {
                if heads.iter().all(|&it| volumes[it].record.is_final()) {
                    return Ok(());
                }
                self.tenants.check_quota_for_snapshots(now, volumes, &call.names)?;
                can_record.clone()?;
                heads.iter().try_for_each(|&head| self.space.check_has_room_to_share(volumes, head))?;
                let distinct = heads.iter().copied().collect();
                self.space.check_can_spare_garbage_of(volumes, &distinct)?;
                self.space.check_can_renew_reservations(volumes, &distinct)
            },
        )?;
        // A store that lacked the listing would let a later snapshot have the name.
        if creation == Creation::Done {
            let listed = call.names.iter().filter_map(|name| self.volumes.named(name));
            self.hide_until_saved(Vec::from_iter(listed.map(|it| it.record.info.id)));
        }
        Ok(creation)
    }

    pub fn meet(&mut self, call: Meet) -> Result<(), Refusal> {
        self.versions.meet(&mut self.cx, &mut self.cell, &self.sessions, &self.volumes, call)
    }

    pub fn find_snapshots(&self, names: &[String]) -> Result<Vec<SnapshotReport>, AdminError> {
        self.versions.find_snapshots(&self.volumes, names, self.store_of_anchors())
    }

    pub fn are_all_measured(&self) -> bool {
        self.versions.are_all_measured(&self.volumes)
    }
}
