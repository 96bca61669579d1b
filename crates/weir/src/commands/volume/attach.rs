//! `weir volume attach` and `weir volume detach` give a volume to a VM, and take it back.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use weir_core::compat::{Added, Gate};
use weir_wire::admin::{
    AttachMode, AttachmentChange, ChangeAttachments, Fence, FindGateway, GetStatus, VolumeReport,
};
use weir_wire::writers::{Attachment, AttachmentId};

use super::{describe, describe_again, volume_name};
use crate::client::Client;
use crate::terminal::Output;

/// This is far longer than it takes to wait out the lease of a gateway that does not answer, with a failover on top.
const FENCED_WITHIN: Duration = Duration::from_secs(60);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Attach {
    #[arg(value_parser = volume_name)]
    name: String,
    /// The gateway on the VM's hypervisor
    #[arg(long, value_name = "NAME")]
    gateway: String,
    // It lets a VM move with no I/O error, a gain that has not been measured. It is off because a second attachment
    // is otherwise a mistake, which would end the first. Turn it on for the target of a live migration. See
    // journal/one-writer.md.
    /// Prepare a live migration: the present attachment ends at the first write of the new one
    #[arg(long, conflicts_with = "force")]
    migrate: bool,
    // It frees a volume whose VM cannot be reached, a gain that has not been measured. It is off because that VM
    // loses its disk if it is still running. Turn it on once its hypervisor is known to be dead. See
    // journal/one-writer.md.
    /// End the present attachment now, even if its VM is still running
    #[arg(long)]
    force: bool,
    // It keeps the held-up write of a failed migration from replacing the source's, a gain that has not been
    // measured. It is off because `--migrate` promises that the first write succeeds, and a client that cannot
    // connect again would get an error. Turn it on whenever the target has a `reconnect-delay`. See
    // journal/bug-older-connection.md.
    /// Make the target of the migration connect again at its first write, which then cannot land on a resumed source's
    #[arg(long, requires = "migrate", conflicts_with = "accept_late_writes")]
    refuse_late_writes: bool,
    // With it two clients wrote the same blocks 1,000 times in 1.5 to 1.7 s instead of about 10 s. It is off because
    // a write that was given up on can then replace an acknowledged one. Turn it on only for a client that cannot
    // connect again. See journal/bug-late-write-on-shared-volume.md.
    /// Never make a VM of a shared volume connect again because another has written. A write that it gives up on may then replace that one's
    #[arg(long)]
    accept_late_writes: bool,
    /// Where clients reach that gateway, as HOST:PORT or a socket's path [default: what the gateway says]
    #[arg(long)]
    address: Option<String>,
}

#[derive(clap::Args)]
pub struct Detach {
    #[arg(value_parser = volume_name)]
    name: String,
    /// End only the attachments that were made with --migrate and have not written yet
    #[arg(long)]
    abort_migration: bool,
    /// End only this attachment of a shared volume: its URI, or what follows the last slash in that
    #[arg(long, value_name = "URI", value_parser = attachment_id, conflicts_with = "abort_migration")]
    attachment: Option<AttachmentId>,
}

fn attachment_id(uri: &str) -> Result<AttachmentId, &'static str> {
    let path = uri.split_once('?').map_or(uri, |(path, _)| path);
    let id = path.rsplit_once('/').map_or(path, |(_, id)| id);
    id.parse().ok().filter(|_| id.len() == 16).ok_or("it names no attachment. `weir volume show` lists them")
}

impl Attach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (cell, volume) = describe(client, &self.name).await?;
        let address = match self.address {
            Some(address) => address,
            None => address_of(client, cell, &self.gateway).await?,
        };
        let cluster_version = async || anyhow::Ok(cell.ask(&GetStatus).await?.upgrade.cluster_version);
        let accepts_late_writes = if self.accept_late_writes || self.refuse_late_writes {
            Added::new(Gate::open(cluster_version().await?)?, self.accept_late_writes)
        } else if self.migrate {
            // The target's first write must succeed, also for a client that cannot connect again.
            Added::if_switched_on(cluster_version().await?, true)
        } else {
            Added::default()
        };
        let id = AttachmentId(client.host().random());
        let attachment = Attachment { id, gateway: self.gateway, address, accepts_late_writes };
        let mode = match (self.migrate, self.force) {
            (true, _) => AttachMode::Migrate,
            (_, true) => AttachMode::Force,
            _ => AttachMode::Exclusive,
        };
        change(cell, &volume, AttachmentChange::Attach(attachment.clone(), mode)).await?;
        let export = attachment.export_name(&self.name);
        let uri = client.nbd_uri(&attachment.address, &export);
        output.show(&json!({ "uri": uri, "export": export, "gateway": attachment.gateway }), || uri.clone())
    }
}

impl Detach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (cell, volume) = describe(client, &self.name).await?;
        let (how, ending): (_, Vec<_>) = match (self.attachment, self.abort_migration) {
            (Some(id), _) => {
                let gate = Gate::open(cell.ask(&GetStatus).await?.upgrade.cluster_version)?;
                (
                    AttachmentChange::DetachOne(gate, id),
                    volume.attachments.all().filter(|one| one.id == id).collect(),
                )
            }
            (None, true) => {
                (AttachmentChange::AbortMigration, volume.attachments.successors.iter().collect())
            }
            (None, false) => (AttachmentChange::Detach, volume.attachments.all().collect()),
        };
        // Even with nothing to end, an earlier command may have been interrupted before its fence was complete.
        change(cell, &volume, how).await?;
        // A migration's first write takes it off the list of those that can be aborted.
        if self.abort_migration
            && let Some(holder) = describe_again(cell, &volume.info).await?.attachments.holder
        {
            ensure!(
                !ending.contains(&&holder),
                "it is too late to abort the migration of '{}': its target at {} has written, and has the volume now",
                self.name,
                holder.gateway
            );
        }
        let gateways: Vec<&str> = ending.iter().map(|attachment| attachment.gateway.as_str()).collect();
        output.show(&json!({ "name": self.name, "detached_from": gateways }), || match gateways[..] {
            [] => format!("{} had no such attachment.", self.name),
            _ => format!("Detached {} from {}.", self.name, gateways.join(", ")),
        })
    }
}

/// A gateway joins a cell only once it needs that cell, so the other cells are asked too.
async fn address_of(client: &Client, cell: &Client, gateway: &str) -> Result<String> {
    let find = FindGateway { name: gateway.into() };
    let mut address = client.nbd_address_of(gateway);
    if address.is_none() {
        address = cell.ask(&find).await?;
    }
    if address.is_none() {
        address = client.ask_each(&find).await?.into_iter().flatten().flatten().next();
    }
    address.with_context(|| {
        format!("no gateway '{gateway}' is running. If it is yet to start, give its --address")
    })
}

/// Returns once no attachment that has ended can write any more.
async fn change(cell: &Client, volume: &VolumeReport, change: AttachmentChange) -> Result<()> {
    let call = ChangeAttachments { volume: volume.info.id, revision: volume.attachments.revision, change };
    let deadline = cell.host().now() + FENCED_WITHIN;
    while cell.order(&call).await? == Fence::Pending {
        ensure!(
            cell.host().now() < deadline,
            "the change is recorded, but the last writer of '{}' may not have stopped yet: see `weir status`",
            volume.info.name
        );
        cell.host().sleep(BETWEEN_TRIES).await;
    }
    Ok(())
}
