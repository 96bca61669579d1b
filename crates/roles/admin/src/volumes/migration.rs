//! Chooses the attachments that end when a migration is prepared, aborted or completed.
//!
//! The change that is then sent names its attachment, so that a repeat of it can end no other.

use weir_commands::admin::ListClients;
use weir_commands::volumes::{AttachmentChange, VolumeReport};
use weir_wire::types::writers::{Attachment, AttachmentId, Attachments, ClientList};
use weir_wire::{ErrorCode, refusal};

use super::attach::end;
use crate::{Client, Result};

async fn clients_of(cell: &Client, volume: &VolumeReport) -> Result<ClientList> {
    cell.ask(&ListClients { volumes: vec![volume.info.id] }).await
}

/// Returns the migration that is `named`, or else the latest, unless it is over.
fn pending(volume: &VolumeReport, named: Option<AttachmentId>) -> Option<&Attachment> {
    volume.attachments.successors.iter().rfind(|target| named.is_none_or(|id| id == target.id))
}

/// Returns the old migration that must end before the volume takes another.
pub async fn in_the_way(cell: &Client, volume: &VolumeReport) -> Result<Option<AttachmentId>> {
    if volume.attachments.successors.len() < Attachments::MAX_SUCCESSORS {
        return Ok(None);
    }
    Ok(volume.attachments.oldest_deserted(&clients_of(cell, volume).await?).map(|oldest| oldest.id))
}

pub async fn to_abort(
    cell: &Client,
    volume: &VolumeReport,
    named: Option<AttachmentId>,
) -> Result<Option<AttachmentId>> {
    let name = &volume.info.name;
    let Some(target) = pending(volume, named) else {
        if named.is_some_and(|id| volume.attachments.has(id)) {
            return Err(refusal!(
                MigrationOver,
                "it is too late to abort that migration of '{name}': its target has the volume now"
            )
            .volume(name));
        }
        return Ok(None);
    };
    let clients = clients_of(cell, volume).await?;
    if !volume.attachments.is_source_connected(target, &clients) {
        return Err(refusal!(MigrationUnclear, "the migration of '{name}' to {} is not aborted: its source is not seen to be connected, so the guest may be \
         running at the target. Try again once the source has connected. If you are sure, run \
         `weir volume detach {name} --attachment {}`",
        target.gateway,
        target.id).volume(name));
    }
    // The latest migration need not be the one that is meant. It may have succeeded while its source lingers, and its guest
    // may be between connections.
    if named.is_none() {
        let (gateway, id) = (&target.gateway, target.id);
        let why = refusal!(
            MigrationUnclear,
            "the migration of '{name}' to {gateway} is not aborted: it has not been named, and the guest may \
             be running there. If it is not, run `weir volume detach {name} --abort-migration --attachment {id}`. \
             If the target has been killed, leave out `--abort-migration`"
        );
        return Err(why.volume(name));
    }
    Ok(Some(target.id))
}

/// A guest that has not written looks the same at either end, so only a target without a client is known not to have it.
pub async fn abort(
    cell: &Client,
    volume: &VolumeReport,
    change: AttachmentChange,
    named: Option<AttachmentId>,
) -> Result<()> {
    let name = &volume.info.name;
    let Err(why) = end(cell, volume, change, true).await else { return Ok(()) };
    match (why.code, pending(volume, named)) {
        (ErrorCode::VolumeInUse, Some(Attachment { gateway, id, .. })) => Err(refusal!(
            MigrationUnclear,
            "the migration of '{name}' to {gateway} is not aborted: its target has a client that has not said goodbye, so the \
             guest may be running there. Stop the VM at the target, and then run `weir volume detach {name} --attachment {id}`"
        )
        .volume(name)),
        // The target may have written meanwhile.
        (ErrorCode::AttachmentsChanged, _) => {
            to_abort(cell, &cell.describe(&name.into()).await?.1, named).await.and(Err(why))
        }
        _ => Err(why),
    }
}

pub async fn to_complete(
    cell: &Client,
    volume: &VolumeReport,
    named: Option<AttachmentId>,
) -> Result<AttachmentId> {
    let name = &volume.info.name;
    let Some(target) = pending(volume, named) else {
        // The target's first write has completed it, or a command whose fence may not be complete yet.
        let holder = volume.attachments.holder.as_ref().map(|holder| holder.id);
        return named
            .or(holder)
            .ok_or_else(|| refusal!(NoSuchMigration, "'{name}' has no migration to complete").volume(name));
    };
    if !clients_of(cell, volume).await?.is_any_on(target) {
        return Err(refusal!(MigrationUnclear, "the migration of '{name}' to {} is not completed: its target is not connected, so the guest may be running \
         at the source. Try again once the target has connected",
        target.gateway).volume(name));
    }
    Ok(target.id)
}
