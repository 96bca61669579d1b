//! Gives a volume to a VM, and takes it back.

use std::time::Duration;

use serde::Serialize;
use weir_commands::admin::{Fence, GetClusterVersion};
use weir_commands::guarded::{AttachWithSeed, DetachIfUnused};
use weir_commands::scope::Scope;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, VolumeReport};
use weir_core::NvmePassword;
use weir_core::compat::{Added, Gate};
use weir_rpc::Call;
use weir_wire::types::Outcome;
use weir_wire::types::nvme_hosts::NvmeHost;
use weir_wire::types::writers::{Attachment, AttachmentId, MadeFor};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::paths::new_secret;
use super::{NvmeTarget, migration};
use crate::{Client, Named, RequestId, Result};

/// This is far longer than it takes to wait out the lease of a gateway that does not answer, with a failover on top.
const FENCED_WITHIN: Duration = Duration::from_secs(60);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);
/// A repeat finds its attachment unless there have been this many changes since.
const REVISIONS_SEARCHED: usize = 1024;

#[derive(Clone, Debug)]
pub struct Attach {
    pub volume: Named,
    /// Clients should prefer the first. Several need version 10.
    pub gateways: Vec<String>,
    /// Where NBD clients reach the first gateway. By default it is what the gateway says.
    pub address: Option<String>,
    pub mode: AttachMode,
    pub accepts_late_writes: bool,
    /// Whether it gets a key for NVMe/TCP even if its gateways would serve it without.
    pub nvme_tls: bool,
    /// Whether it gets a password for NVMe/TCP, unless it gets a key. That needs version 12.
    pub nvme_password: bool,
    /// Whatever this leaves open is taken from the first NVMe host that connects. Anything else needs version 11.
    pub host: NvmeHost,
    pub made_for: Added<10, MadeFor>,
    /// The volume's `attachments_revision`, as the caller has seen it. With it, a late repeat ends no attachment that has
    /// been made since, and does not attach again after a detach.
    pub revision: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct Attached {
    #[serde(skip)]
    pub id: AttachmentId,
    pub uri: String,
    pub export: String,
    pub gateway: String,
    pub standbys: Vec<String>,
    pub nvme: Option<NvmeTarget>,
}

#[derive(Clone, Debug)]
pub struct Detach {
    pub volume: Named,
    pub ending: Ending,
    /// This is as in [`Attach`]. An ending that names its attachment needs none.
    pub revision: Option<u64>,
}

/// A migration is named by the attachment of its target. By default the latest is meant.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    All,
    /// One attachment of a shared volume or of a migration, whoever uses it.
    One(AttachmentId),
    /// A migration's target, if its source is connected.
    AbortMigration(Option<AttachmentId>),
    /// A migration's source, if its target is connected.
    CompleteMigration(Option<AttachmentId>),
}

#[derive(Debug, Serialize)]
pub struct Detached {
    pub name: String,
    /// The gateways of the attachments that have ended. A repeat finds none.
    pub detached_from: Vec<String>,
}

impl Client {
    pub async fn attach(&self, request: &RequestId, attach: Attach) -> Result<Attached> {
        let (cell, volume) = self.describe_to_change(&attach.volume).await?;
        self.attach_described(cell, volume, request, attach).await
    }

    pub(super) async fn attach_described(
        &self,
        cell: &Client,
        mut volume: VolumeReport,
        request: &RequestId,
        attach: Attach,
    ) -> Result<Attached> {
        let Attach {
            gateways,
            address,
            mode,
            accepts_late_writes,
            nvme_tls,
            nvme_password,
            host,
            made_for,
            revision,
            ..
        } = attach;
        let gateway =
            gateways.first().ok_or_else(|| refusal!(InvalidRequest, "an attachment needs a gateway"))?;
        // An attachment's identifier comes from this and the revision at which it is made. So a repeat finds its own, and once
        // that has ended, gets another: the URI of an attachment that has ended must never write again.
        let seed = request.number(
            "attach",
            (volume.info.id, &gateways, &address, mode, accepts_late_writes, nvme_tls, &host),
        );
        let id = volume.info.id;
        let token_at = |revision| AttachmentId::derived(seed, id, revision);
        let own = (0..=volume.attachments.revision).rev().take(REVISIONS_SEARCHED).find_map(|made_at| {
            let token = token_at(made_at);
            Some((volume.attachments.all().find(|it| it.id == token)?.clone(), made_at))
        });
        let is_current = revision.is_none_or(|seen| seen == volume.attachments.revision);
        volume.attachments.revision = revision.unwrap_or(volume.attachments.revision);
        let attachment = match own {
            Some((own, made_at)) => {
                // Another's first write may end it now, and leave the revision. It must not be made again then.
                volume.attachments.revision = made_at;
                own
            }
            None => {
                let must_run = address.is_none() && self.nbd_address_of(gateway).is_none();
                let address = match address {
                    Some(address) => address,
                    None => self.address_of(cell, gateway).await?,
                };
                let mut new =
                    Attachment::at(AttachmentId::HIDDEN, gateway.clone(), address, accepts_late_writes);
                new.made_for = made_for;
                self.add_paths(cell, &mut new, &gateways[1..], nvme_tls, must_run).await?;
                let (has_host, has_password) =
                    (host != NvmeHost::default(), nvme_password && new.nvme_key.get().is_none());
                if (has_host || has_password) && new.serves_nvme() {
                    let version = cell.ask(&GetClusterVersion { gate: Gate::ALWAYS }).await?;
                    if has_host {
                        new.host = Added::new(Gate::open(version)?, host);
                    }
                    if has_password {
                        new.nvme_password = Added::new(Gate::open(version)?, NvmePassword(new_secret()));
                    }
                }
                if mode == AttachMode::Migrate
                    && is_current
                    && let Some(old) = migration::in_the_way(cell, &volume).await?
                {
                    end(cell, &volume, AttachmentChange::DetachOne(Gate::ALWAYS, old), true).await?;
                    volume.attachments.revision += 1;
                }
                Attachment { id: token_at(volume.attachments.revision), ..new }
            }
        };
        make(cell, &volume, AttachmentChange::Attach(attachment.clone(), mode), seed).await?;
        let export = attachment.export_name(&volume.info.name);
        let uri = self.nbd_uri(&attachment.address, &export);
        let (standbys, nvme) =
            (attachment.gateways().skip(1).cloned().collect(), NvmeTarget::of(&attachment));
        Ok(Attached { id: attachment.id, uri, export, gateway: attachment.gateway, standbys, nvme })
    }

    /// Returns once the attachments that have ended can write no more.
    pub async fn detach(&self, detach: Detach) -> Result<Detached> {
        self.detach_if(detach, false).await
    }

    /// With `if_unused`, it is refused if one of those has a client, or may have one.
    pub async fn detach_if(
        &self,
        Detach { volume, ending, revision }: Detach,
        if_unused: bool,
    ) -> Result<Detached> {
        let (cell, mut volume) = self.describe(&volume).await?;
        volume.attachments.revision = revision.unwrap_or(volume.attachments.revision);
        let one = |id| AttachmentChange::DetachOne(Gate::ALWAYS, id);
        let how = match ending {
            Ending::All => AttachmentChange::Detach,
            Ending::One(id) => one(id),
            Ending::AbortMigration(named) => {
                one(migration::to_abort(cell, &volume, named).await?.unwrap_or(AttachmentId::HIDDEN))
            }
            Ending::CompleteMigration(named) => {
                let id = migration::to_complete(cell, &volume, named).await?;
                AttachmentChange::CompleteMigration(Gate::ALWAYS, id)
            }
        };
        let detached_from = how.ends(&volume.attachments).iter().map(|it| it.gateway.clone()).collect();
        // Even with nothing to end, an earlier command may have been interrupted before its fence was complete.
        match ending {
            Ending::AbortMigration(named) => migration::abort(cell, &volume, how, named).await?,
            _ => end(cell, &volume, how, if_unused).await?,
        }
        Ok(Detached { name: volume.info.name, detached_from })
    }
}

/// A tenant's admin must show the token's `seed`, unless the leader is of an earlier release.
async fn make(cell: &Client, volume: &VolumeReport, change: AttachmentChange, seed: u64) -> Result<()> {
    let call = ChangeAttachments { volume: volume.info.id, revision: volume.attachments.revision, change };
    if Scope::of(cell.caller()).tenant().is_some() {
        match until_fenced(cell, volume, AttachWithSeed { gate: Gate::early(), call: call.clone(), seed })
            .await
        {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => {}
            outcome => return outcome,
        }
    }
    until_fenced(cell, volume, call).await
}

/// Returns once no attachment that has ended can write any more, and its host cannot read.
pub(super) async fn change(cell: &Client, volume: &VolumeReport, change: AttachmentChange) -> Result<()> {
    end(cell, volume, change, false).await
}

pub(super) async fn end(
    cell: &Client,
    volume: &VolumeReport,
    change: AttachmentChange,
    if_unused: bool,
) -> Result<()> {
    let call = ChangeAttachments { volume: volume.info.id, revision: volume.attachments.revision, change };
    match if_unused {
        true => until_fenced(cell, volume, DetachIfUnused { gate: Gate::early(), call }).await,
        false => until_fenced(cell, volume, call).await,
    }
}

pub(super) async fn until_fenced(
    cell: &Client,
    volume: &VolumeReport,
    call: impl Call<Reply = Outcome<Fence>>,
) -> Result<()> {
    let (name, deadline) = (&volume.info.name, cell.host().now() + FENCED_WITHIN);
    let mut fence = cell.order(&call).await?;
    while fence == Fence::Pending {
        cell.host().sleep(BETWEEN_TRIES).await;
        if cell.host().now() >= deadline || !cell.is_wanted() {
            return Err(refusal!(
                ChangePending,
                "the change is recorded, but the last writer of '{name}' may not have stopped yet: see `weir status`"
            )
            .volume(name));
        }
        fence = cell.order(&call).await.map_err(AdminError::in_part)?;
    }
    Ok(())
}
