//! Attaching and detaching a volume. An attachment that has ended is [fenced](super::fences).

use weir_commands::volumes::{AttachmentChange, ChangeAttachments};
use weir_core::compat::Added;
use weir_wire::{AdminError, ErrorCode, refusal};

use super::{Action, Sessions, Volumes};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::records::ChangeRefusal;

impl Volumes {
    pub fn change_attachments(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &Sessions,
        call: &ChangeAttachments,
    ) -> Result<(), AdminError> {
        cell.check_store(cx.now)?;
        self.check_allows(call.volume, Action::ChangeAttachments)?;
        if let AttachmentChange::Attach(new, _) = &call.change {
            new.check()?;
            if self.get(call.volume).is_some_and(|it| !it.record.writers.attachments.has(new.id)) {
                sessions.check_tell_hosts_apart(cx.now, new)?;
            }
            // An NVMe host names only the token, so it would reach whichever of the volumes was found first.
            let mut others = self.listed_heads().map(|it| &it.record).filter(|it| it.info.id != call.volume);
            if others.any(|other| other.writers.attachments.has(new.id)) {
                return Err(refusal!(AttachmentConflict, "another volume has an attachment with that token"));
            }
            // It would outlast the change of tenant.
            if new.is_right_by_itself(cx.config.checks_jobs) {
                self.check_allows(call.volume, Action::GrantRight)?;
            }
        }
        let (id, next_fencing_token) = (call.volume, self.issue_fencing_token(cx));
        self.get(id).ok_or(refusal!(VolumeChanged, "the volume has been deleted"))?;
        let record = &mut self.volume_mut(id).record;
        let name = &record.info.name;
        if record.info.is_snapshot {
            return Err(refusal!(
                InvalidRequest,
                "snapshot '{name}' cannot be attached: any client may read it"
            )
            .volume(name));
        }
        if let AttachmentChange::Attach(new, _) = &call.change
            && let Some(key) = new.key()
            && record.writers.attachments.all().any(|old| old.key() == Some(key) && !old.was_made_as(new))
        {
            return Err(refusal!(AttachmentsChanged, "volume '{name}' has an attachment '{key}' already")
                .volume(name));
        }
        let mut change = call.change.clone();
        // This tells it from an older attachment, whose host may have connected unseen.
        if let AttachmentChange::Attach(new, _) = &mut change
            && new.serves_nvme()
        {
            new.host =
                Added::if_switched_on(cell.cluster_version(), new.host.get().cloned().unwrap_or_default());
        }
        let writers = match record.info.shared {
            true => record.writers.changed_while_shared(&change, call.revision),
            false => record.writers.changed(&change, call.revision, next_fencing_token),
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
        if std::mem::replace(&mut record.writers, writers).is_narrowed_in(&record.writers) {
            self.demand_release(cx, sessions, id);
        }
        self.save_volume(cx, id);
        Ok(())
    }
}
