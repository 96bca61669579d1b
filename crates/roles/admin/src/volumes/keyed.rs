//! Attachments that their maker knows by a key of its own, such as the name of a host. So it need store nothing, and can end
//! one without knowing how a migration has gone.

use weir_commands::guarded::DetachOthers;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, VolumeReport};
use weir_core::compat::Gate;
use weir_wire::types::writers::{AttachmentId, Attachments};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::attach::{change, end, until_fenced};
use super::{Attach, Attachment, MAX_TRIES};
use crate::{Client, Ensured, Named, Result};

impl Client {
    /// Makes an attachment, unless there is one under its key.
    pub async fn ensure_attachment(&self, attach: Attach) -> Result<Ensured<Attachment>> {
        self.check_may::<ChangeAttachments>()?;
        let made_for = attach.made_for.get().cloned().unwrap_or_default();
        let key = made_for.key.ok_or_else(|| refusal!(InvalidRequest, "the attachment needs a key"))?;
        let (name, mut is_new, mut outdated) = (&attach.volume.name, false, None);
        for _ in 0..MAX_TRIES {
            let (cell, volume) = self
                .describe_to_change(&attach.volume)
                .await
                .map_err(|why| if is_new { why.in_part() } else { why })?;
            if let Some(found) = volume.attachments.all().find(|it| it.key() == Some(&key)) {
                let hypervisor = made_for.hypervisor.as_ref().or(attach.gateways.first());
                if !found.gateways().eq(&attach.gateways)
                    || hypervisor.is_none_or(|it| it != found.hypervisor())
                    || (attach.nvme_tls && found.nvme_key.get().is_none())
                    || (attach.nvme_password
                        && found.serves_nvme()
                        && found.nvme_key.get().is_none()
                        && found.nvme_password.get().is_none())
                    || found.host.get().is_some_and(|it| !it.may_be(&attach.host))
                {
                    let why = refusal!(
                        AttachmentConflict,
                        "'{name}' has an attachment '{key}' with other gateways, another hypervisor, another host, no TLS or no password"
                    );
                    return Err(why.volume(name));
                }
                if !is_new {
                    match bring_about_mode(cell, volume.clone(), found.id, &attach).await {
                        Err(why)
                            if why.code == ErrorCode::AttachmentsChanged && attach.revision.is_none() =>
                        {
                            continue;
                        }
                        outcome => outcome?,
                    }
                }
                return Ok(Ensured { it: Attachment::new(self, name, found), is_new });
            }
            if let Some(why) = outdated {
                return Err(why);
            }
            if is_new {
                return Err(refusal!(
                    Overtaken,
                    "attachment '{key}' of '{name}' has been made, and ended again"
                )
                .volume(name));
            }
            let revision = attach.revision.or(Some(volume.attachments.revision));
            match self
                .attach_described(cell, volume, &self.new_request(), Attach { revision, ..attach.clone() })
                .await
            {
                Ok(_) => is_new = true,
                // Another try of this very request may have made the change.
                Err(why) if why.code == ErrorCode::AttachmentsChanged => {
                    outdated = attach.revision.and(Some(why))
                }
                Err(why) => return Err(why),
            }
        }
        Err(keeps_changing(name).in_part())
    }

    /// Ends the attachment with that key and no other, if there is one. It returns once that can write no more.
    pub async fn end_attachment(
        &self,
        volume: &Named,
        key: &str,
        revision: Option<u64>,
        if_unused: bool,
    ) -> Result<()> {
        self.check_may::<ChangeAttachments>()?;
        let gate = Gate::ALWAYS;
        for _ in 0..MAX_TRIES {
            let (cell, mut report) = self.describe(volume).await?;
            report.attachments.revision = revision.unwrap_or(report.attachments.revision);
            let has_it = |report: &VolumeReport| report.attachments.all().any(|it| it.key() == Some(key));
            match end(cell, &report, ending(&report.attachments, key, gate), if_unused).await {
                // An attach has come between the look and the change, which has therefore not called it off.
                Ok(()) if !has_it(&report) && has_it(&self.describe(volume).await?.1) => {}
                // The first write of a migration's target changes the attachments, and not their revision.
                Err(why) if why.code == ErrorCode::AttachmentConflict => {}
                Err(why) if why.code == ErrorCode::AttachmentsChanged && revision.is_none() => {}
                outcome => return outcome,
            }
        }
        Err(keeps_changing(&volume.name))
    }
}

/// Does to the other attachments what the request's mode says, given that the volume has the one that is wanted.
async fn bring_about_mode(
    cell: &Client,
    mut volume: VolumeReport,
    kept: AttachmentId,
    attach: &Attach,
) -> Result<()> {
    let (name, all) = (&volume.info.name, &volume.attachments);
    let other = all.all().find(|it| it.id != kept);
    match (attach.mode, volume.info.shared, other) {
        (AttachMode::Force | AttachMode::Migrate, true, _) => {
            Err(refusal!(AttachmentConflict, "'{name}' is shared, so no attachment ends another")
                .volume(name))
        }
        (AttachMode::Exclusive, false, Some(other)) => {
            Err(refusal!(AlreadyAttached, "'{name}' is attached for {} too", other.hypervisor()).volume(name))
        }
        (AttachMode::Force | AttachMode::Exclusive, ..) if !all.successors.is_empty() => {
            let revision = attach.revision.unwrap_or(all.revision);
            until_fenced(
                cell,
                &volume,
                DetachOthers { gate: Gate::early(), volume: volume.info.id, revision, kept },
            )
            .await
        }
        _ => {
            // At the present revision, this would call off the requests of others.
            volume.attachments.revision = 0;
            change(cell, &volume, await_fence()).await
        }
    }
}

fn keeps_changing(name: &str) -> AdminError {
    refusal!(Busy, "others keep changing the attachments of '{name}'").volume(name)
}

/// This ends nothing. It waits for the fence of an earlier try, which may have been interrupted.
fn await_fence() -> AttachmentChange {
    AttachmentChange::DetachOne(Gate::ALWAYS, AttachmentId::HIDDEN)
}

fn ending(attachments: &Attachments, key: &str, gate: Gate<10>) -> AttachmentChange {
    let Some(found) = attachments.all().find(|it| it.key() == Some(key)) else { return await_fence() };
    match (attachments.holder.as_ref() == Some(found), attachments.successors.first()) {
        (false, _) => AttachmentChange::DetachOne(Gate::ALWAYS, found.id),
        (true, Some(next)) => AttachmentChange::CompleteMigration(gate, next.id),
        (true, None) => AttachmentChange::Detach,
    }
}
