//! `weir volume attach` and `weir volume detach` give a volume to a VM, and take it back.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use weir_core::compat::{Added, Gate};
use weir_wire::admin::{
    AttachMode, AttachmentChange, ChangeAttachments, Fence, FindGateway, GetStatus, VolumeReport,
};
use weir_wire::writers::{Attachment, AttachmentId};

use super::{describe, describe_again, migration, volume_name};
use crate::client::Client;
use crate::terminal::{Output, print_error};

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
    // This is the default. The guide of release 0.2.0 told scripts to give it.
    #[arg(long, hide = true, conflicts_with = "accept_late_writes")]
    refuse_late_writes: bool,
    // With it two clients wrote the same blocks 1,000 times in 1.5 to 1.7 s instead of about 10 s. It is off because
    // a write that was given up on can then replace an acknowledged one. Turn it on only for a client that cannot
    // connect again. See journal/bug-late-write-on-shared-volume.md.
    /// Never make the target of a migration, or a VM of a shared volume, connect again because another has written. A write that it gives up on may then replace that one's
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
    /// The latest migration has failed: end its target's attachment. Refused unless its source is connected
    #[arg(long, conflicts_with = "complete_migration")]
    abort_migration: bool,
    /// The latest migration has succeeded: end its source's attachment. Refused unless its target is connected
    #[arg(long)]
    complete_migration: bool,
    /// The migration that is meant. By itself, end only this attachment of a shared volume or a migration, whoever uses
    /// it. Give its URI, or what follows the last slash in that
    #[arg(long, value_name = "URI", value_parser = attachment_id)]
    attachment: Option<AttachmentId>,
}

fn attachment_id(uri: &str) -> Result<AttachmentId, &'static str> {
    let path = uri.split_once('?').map_or(uri, |(path, _)| path);
    let id = path.rsplit_once('/').map_or(path, |(_, id)| id);
    id.parse().ok().filter(|_| id.len() == 16).ok_or("it names no attachment. `weir volume show` lists them")
}

impl Attach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (cell, mut volume) = describe(client, &self.name).await?;
        let address = match self.address {
            Some(address) => address,
            None => address_of(client, cell, &self.gateway).await?,
        };
        if self.migrate
            && let Some(old) = migration::in_the_way(cell, &volume).await?
        {
            change(cell, &volume, AttachmentChange::DetachOne(Gate::ALWAYS, old)).await?;
            volume = describe_again(cell, &volume.info).await?;
        }
        let accepts_late_writes = Added::always(self.accept_late_writes);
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
        if self.migrate && !self.accept_late_writes && !output.json {
            print_error("the target connects again at its first write, so give QEMU a `reconnect-delay`");
        }
        output.show(&json!({ "uri": uri, "export": export, "gateway": attachment.gateway }), || uri.clone())
    }
}

impl Detach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (cell, volume) = describe(client, &self.name).await?;
        let all = || volume.attachments.all();
        let one = match self.abort_migration {
            true => migration::to_abort(cell, &volume, self.attachment).await?,
            false => self.attachment,
        };
        // Even with nothing to end, an earlier command may have been interrupted before its fence was complete.
        let ending: Vec<_> = if self.complete_migration {
            let id = migration::to_complete(cell, &volume, self.attachment).await?;
            let gate = Gate::open(cell.ask(&GetStatus).await?.upgrade.cluster_version)?;
            change(cell, &volume, AttachmentChange::CompleteMigration(gate, id)).await?;
            all().take_while(|older| older.id != id).collect()
        } else if let Some(id) = one {
            change(cell, &volume, AttachmentChange::DetachOne(Gate::ALWAYS, id)).await?;
            all().filter(|one| one.id == id).collect()
        } else if self.abort_migration {
            Vec::new()
        } else {
            change(cell, &volume, AttachmentChange::Detach).await?;
            all().collect()
        };
        let gateways: Vec<&str> = ending.iter().map(|attachment| attachment.gateway.as_str()).collect();
        output.show(&json!({ "name": self.name, "detached_from": gateways }), || match gateways[..] {
            [] if self.complete_migration => format!("The migration of {} is complete.", self.name),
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
