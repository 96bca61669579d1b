//! Attaching and detaching a volume, and fencing the attachment that has ended.
//!
//! The volume's owner does not ask the controller about each write, so it would go on serving an attachment that has
//! ended. It is therefore made to release the volume, or its lease is waited out, before the operator is told that
//! the change is complete.

use weir_core::VolumeId;
use weir_wire::admin::{AttachmentChange, ChangeAttachments};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::writers::ChangeRefusal;
use super::{Sessions, Volumes};
use crate::cell_info::CellInfo;
use crate::context::Context;

impl Volumes {
    pub fn change_attachments(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        call: &ChangeAttachments,
    ) -> Result<(), AdminError> {
        cell.check_store(cx.now)?;
        if let AttachmentChange::Attach(new, _) = &call.change {
            new.check()?;
            // An NVMe host names only the token, so it would reach whichever of the volumes was found first.
            let mut others = self.listed_heads().map(|it| &it.record).filter(|it| it.info.id != call.volume);
            if others.any(|other| other.writers.attachments.has(new.id)) {
                return Err(refusal!(AttachmentConflict, "another volume has an attachment with that token"));
            }
            // It would outlast the change of tenant.
            if let Some(volume) =
                self.get(call.volume).filter(|_| new.is_right_by_itself(cx.config.checks_jobs))
            {
                self.check_keeps_tenant(&volume.record.info.name)?;
            }
        }
        let (id, next_fencing_token) = (call.volume, self.issue_fencing_token(cx));
        let owner = self.owner_of(sessions, id);
        let record =
            &mut self.all.get_mut(&id).ok_or(refusal!(VolumeChanged, "the volume has been deleted"))?.record;
        let name = &record.info.name;
        if record.is_marked_for_deletion || record.purged_at.is_some() {
            return Err(refusal!(Busy, "volume '{name}' is being deleted").volume(name));
        }
        if record.info.is_snapshot {
            return Err(refusal!(
                InvalidRequest,
                "snapshot '{name}' cannot be attached: any client may read it"
            )
            .volume(name));
        }
        if let AttachmentChange::Attach(new, _) = &call.change
            && let Some(key) = new.key()
            && record.writers.attachments.all().any(|old| old.key() == Some(key) && old != new)
        {
            return Err(refusal!(AttachmentsChanged, "volume '{name}' has an attachment '{key}' already")
                .volume(name));
        }
        let writers = match record.info.shared {
            true => record.writers.changed_while_shared(&call.change, call.revision),
            false => record.writers.changed(&call.change, call.revision, next_fencing_token),
        };
        let writers = writers.map_err(|refusal| {
            let code = match refusal {
                ChangeRefusal::Attached(_) => ErrorCode::AlreadyAttached,
                ChangeRefusal::ChangedMeanwhile => ErrorCode::AttachmentsChanged,
                _ => ErrorCode::AttachmentConflict,
            };
            AdminError::new(code, format!("volume '{name}' is left as it is: {refusal}")).volume(name)
        })?;
        if writers == record.writers {
            return Ok(());
        }
        if record.writers.is_narrowed_in(&writers) {
            record.must_release = owner;
            self.fencing.insert(id);
        }
        self.volume_mut(id).record.writers = writers;
        self.save_volume(cx, id);
        self.enforce_fence(cx, sessions, id);
        Ok(())
    }

    /// Whether no gateway that this store knows of can still be writing for an attachment that has ended.
    pub fn is_fenced(&self, sessions: &Sessions, id: VolumeId) -> bool {
        self.owner_of(sessions, id).is_none_or(|owner| self[id].record.must_release != Some(owner))
    }

    /// Ends the present owner's epoch: it is made to release the volume, or its lease is waited out.
    pub fn demand_release(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        let owner = self.owner_of(sessions, id);
        if self[id].record.must_release != owner {
            self.volume_mut(id).record.must_release = owner;
            self.fencing.insert(id);
            self.save_volume(cx, id);
        }
    }

    /// Notifications can be lost, so the owners that must release a volume are told until they have.
    pub fn enforce_fences(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        self.fencing.clone().into_iter().for_each(|id| self.enforce_fence(cx, sessions, id));
    }

    fn enforce_fence(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        let owner = self.owner_of(sessions, id).filter(|_| !self.is_fenced(sessions, id));
        owner.into_iter().for_each(|owner| sessions.hurry(cx, owner));
        match owner {
            // Until the session has ended, a renewal could revive its lease.
            Some(owner) if sessions[&owner].lease.has_run_out(cx.now) => {
                sessions.end_session(cx, self, owner)
            }
            Some(owner) => self.ask_for_hand_over(cx, sessions, id, owner),
            None => _ = self.fencing.remove(&id),
        }
    }
}
