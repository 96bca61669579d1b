//! Volumes that take no client but a mover. One is closed in the step that creates it, or with a fence of all its writers.

use rand::Rng;
use weir_commands::guarded::Revisions;
use weir_commands::seen::Bearer;
use weir_commands::shipments::{ClaimShipments, ShipmentId};
use weir_commands::snapshots::{CreateSnapshots, Creation};
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, ClosedFor};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::writers::{Attachment, AttachmentId, MadeFor};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::leases::BETWEEN_TRIES;
use super::movers::NO_GATEWAY;
use crate::ownership::Action;
use crate::records::{Closed, Contents, VolumeRecord};

impl ControllerState {
    /// Marks a volume that is being created, if its request belongs to a restore, an import or a mirror.
    pub(in crate::state) fn note_new_volume(&mut self, volume: &mut VolumeRecord) {
        self.note_restored_volume(volume);
        self.note_hydrating_volume(volume);
        self.note_standby(volume);
    }

    /// A client of a shared volume's plain name writes without a claim, so no fence would stop it.
    pub(super) fn check_can_close(&self, head: VolumeId) -> Result<(), AdminError> {
        self.check_allows(head, Action::Close)?;
        if self.volumes[head].record.info.shared { self.check_unused(&[head], "") } else { Ok(()) }
    }

    /// Its contents are final once it [is fenced](Self::is_fenced). Call [`Self::check_can_close`] in the same step.
    pub(super) fn close_volume(&mut self, gate: Gate<11>, head: VolumeId, purpose: ClosedFor) {
        let VolumeRecord { writers, info, .. } = self.volumes[head].record.clone();
        self.versions.cancel_snapshots_of(&mut self.cx, head);
        if info.is_flattening {
            self.volumes.revise(&mut self.cx, &mut self.sessions, head, |it| it.is_flattening = false);
        }
        self.volumes.set_closed(
            &mut self.cx,
            head,
            Added::new(gate, Closed { purpose, contents: Contents::AsClosed }),
        );
        self.volumes.end_all_writers(&mut self.cx, &self.sessions, head);
        self.note_former_hosts(head, &writers.attachments);
        self.volumes.evict_from_closed(&mut self.cx, &self.sessions, head);
        self.enforce_fence(head);
    }

    /// No mover may be able to write to it.
    pub(super) fn open_volume(&mut self, head: VolumeId) {
        self.volumes.set_closed(&mut self.cx, head, Added::default());
        // A store that lacked this would have a mover write over what a guest has written since.
        self.hide_until_saved([head]);
    }

    /// Makes a closed volume hold exactly that snapshot, or nothing, and returns its head. Unless it is known to do so already, it
    /// gets a new head, which no former mover or client can touch.
    pub(super) fn reset_closed(
        &mut self,
        head: VolumeId,
        to: Option<VolumeId>,
    ) -> Result<VolumeId, AdminError> {
        let (record, wanted) = (&self.volumes[head].record, to.map_or(Contents::Nothing, Contents::Snapshot));
        let closed = record.closed;
        let is_open =
            || refusal!(VolumeInUse, "volume '{}' takes clients, so it keeps its contents", record.info.name);
        let contents = closed.get().ok_or_else(is_open)?.contents;
        if contents == wanted && record.accepted_loss.get().is_none() {
            return Ok(head);
        }
        self.check_allows(head, Action::Reset)?;
        let id = self.cell.take_volume_ids(&mut self.cx, 1)?.next().expect("one was asked for");
        let request = self.cx.rng.random();
        self.replace_head(head, id, to, request, false);
        self.volumes.set_closed(&mut self.cx, id, closed.map(|it| Closed { contents: wanted, ..it }));
        self.tidy_after_deletions();
        Ok(id)
    }

    pub fn volume_filled_by(&self, id: ShipmentId) -> Option<VolumeId> {
        self.shipping.records.get(&id)?.filled_volume()
    }

    pub(super) fn note_contents(&mut self, head: VolumeId, contents: Contents) {
        let closed = self.volumes[head].record.closed.map(|it| Closed { contents, ..it });
        self.volumes.set_closed(&mut self.cx, head, closed);
    }

    /// Ends any earlier mover's attachment, and returns the new one's export.
    pub(super) fn attach_mover(
        &mut self,
        id: ShipmentId,
        volume: VolumeId,
        mover: &ClaimShipments,
    ) -> Option<String> {
        if mover.gateway.is_empty() {
            let why = format!("{}: {NO_GATEWAY}", mover.name);
            self.shipping.note_setback(id, self.cx.now, why, BETWEEN_TRIES);
            return None;
        }
        let token = AttachmentId(self.cx.rng.random::<u64>().max(1));
        // Every mover of one shipment writes the same bytes to each block, so a late write changes nothing.
        let mut attachment = Attachment::at(token, mover.gateway.clone(), String::new(), true);
        attachment.made_for = Added::always(MadeFor { key: None, hypervisor: Some(mover.name.clone()) });
        let export = attachment.export_name(&self.volumes[volume].record.info.name);
        let attached = self.change_for_mover(volume, AttachmentChange::Attach(attachment, AttachMode::Force));
        attached
            .map_err(|why| self.shipping.note_setback(id, self.cx.now, why.message, BETWEEN_TRIES))
            .ok()?;
        Some(export)
    }

    /// Returns whether no mover can write to the volume any more.
    pub(super) fn detach_mover(&mut self, volume: VolumeId) -> bool {
        let is_attached = |it: &Self| {
            it.volumes.get(volume).is_some_and(|it| it.record.writers.attachments.all().next().is_some())
        };
        if is_attached(self) {
            let _unless_it_is_being_deleted = self.change_for_mover(volume, AttachmentChange::Detach);
        }
        !is_attached(self) && self.is_fenced(volume)
    }

    fn change_for_mover(&mut self, volume: VolumeId, change: AttachmentChange) -> Result<(), AdminError> {
        let change = match change {
            AttachmentChange::Attach(new, _) if self.volumes[volume].record.info.shared => {
                self.change_for_mover(volume, AttachmentChange::Detach)?;
                AttachmentChange::Attach(new, AttachMode::Exclusive)
            }
            change => change,
        };
        let revision = self.volumes[volume].record.writers.attachments.revision;
        self.apply_attachment_change(&ChangeAttachments { volume, revision, change })
    }

    /// Returns the call that takes a snapshot of each of these volumes, all at one instant.
    pub(super) fn call_to_cut(
        &mut self,
        heads: &[VolumeId],
        own_name: &str,
        unix_seconds: u64,
    ) -> CreateSnapshots {
        let names =
            heads.iter().map(|&it| format!("{}@{own_name}", self.volumes[it].record.info.name)).collect();
        let seen = Added::always(heads.iter().copied().map(Bearer::Volume).collect());
        CreateSnapshots { request: self.cx.rng.random(), names, together: true, unix_seconds, seen }
    }

    /// Repeat this until it returns the snapshots, which have then been listed in this step.
    pub(super) fn go_on_cutting(
        &mut self,
        call: &CreateSnapshots,
    ) -> Result<Option<Vec<VolumeId>>, AdminError> {
        match self.create_snapshots_even_if_closed(call, Revisions::default(), self.cx.now)? {
            Creation::Pending => Ok(None),
            Creation::Done => call.names.iter().map(|it| self.volumes.find_snapshot(it).map(Some)).collect(),
        }
    }
}
