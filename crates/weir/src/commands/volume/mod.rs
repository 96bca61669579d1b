//! `weir volume` has the commands that act on volumes.

mod attach;
mod clients;
mod clone;
mod create;
mod delete;
mod deleted;
mod held_names;
mod import;
mod loss;
mod moving;
mod policy;
mod report;
mod size;
mod tenant;

use anyhow::{Result, ensure};
use attach::{Attach, Detach};
use clients::Evict;
use clone::{Flatten, MakeClones};
use create::Create;
use delete::Delete;
use deleted::{Purge, Undelete};
use size::Growth;
use tenant::ChangeTenant;
use weir_admin::Client;
use weir_core::size::Size;

use super::caps::{self, CapFlags};
use crate::terminal::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create thin volumes: all of them, or none
    Create(Create),
    /// Create writable volumes that start as a snapshot, with its size and policy: all of them, or none
    ///
    /// They copy nothing, and live in the snapshot's cell. The snapshot may be deleted afterwards.
    Clone(MakeClones),
    /// Give a clone its own copy of all that it shares with snapshots, in the background and while it is in use
    Flatten(Flatten),
    /// Make a volume from an NBD export or a raw image. It can be used at once
    Import(import::Args),
    /// Move a volume that has no client to another cell, with its snapshots and settings
    Move(moving::Move),
    /// List the volumes
    List {
        /// List the deleted volumes that can still be brought back instead
        #[arg(long)]
        deleted: bool,
        /// List the names that were freed under a client instead
        #[arg(long, conflicts_with = "deleted")]
        held_names: bool,
    },
    /// Show one volume, and who uses it
    Show {
        #[arg(value_parser = volume_name)]
        name: String,
    },
    /// List the connections that have a volume or a snapshot open, at every gateway
    Clients {
        /// A volume, or a snapshot as VOLUME@NAME
        name: String,
    },
    /// Disconnect clients of a volume or a snapshot: all that are named, or none
    ///
    /// A client may connect again. To keep one from writing, give the volume to another with `attach --force`.
    Evict(Evict),
    /// Give a volume to one VM, and print the only URI that may write to it
    Attach(Attach),
    /// End a volume's attachment. Its URI never writes again
    Detach(Detach),
    /// Make a volume larger. Clients see the new size when they next connect
    Grow {
        #[arg(value_parser = volume_name)]
        name: String,
        /// The new size, like 20GiB, or how much more, like +5GiB
        #[arg(long)]
        size: Growth,
    },
    /// Change a volume's copies or stripe while it is in use. Its data is converted in the background
    ///
    /// Its snapshots change with it. Data that it shares with clones keeps the strongest policy among them.
    Policy(policy::Change),
    /// Limit what a volume's clients may ask of it, from now on. A cap that is left out stays
    Cap(Cap),
    /// Keep room for a volume, so that it can still write when others have filled the cell
    ///
    /// What its snapshots keep does not count against that. So after each snapshot it can write this much again.
    Reserve {
        #[arg(value_parser = volume_name)]
        name: String,
        /// How much, up to the volume's size, like 20GiB
        #[arg(long, value_parser = size::volume_size, required_unless_present = "none")]
        size: Option<Size>,
        /// Give the reservation up
        #[arg(long, conflicts_with = "size")]
        none: bool,
    },
    /// Rename a volume and its snapshots, while it is in use
    ///
    /// Its connections go on, and every URI that Weir has printed stays valid. It is refused if a client has opened it by its
    /// name alone.
    Rename {
        name: String,
        new_name: String,
        /// Rename it under such a client too, whose name is then held, or with a mirror or a backup schedule
        #[arg(long)]
        force: bool,
    },
    /// Let a name be given out again that was freed under a client
    ///
    /// Make sure first that the client is gone, since it would take the name's next bearer for its own.
    ReleaseName {
        /// A volume's name, which stands for those of its snapshots too, or VOLUME@NAME
        name: String,
    },
    /// Give a volume and its snapshots to another tenant, and disconnect the old tenant's clients
    SetTenant(ChangeTenant),
    /// Delete volumes that are not in use: all of them, or none
    ///
    /// They can be brought back, and take their space, for as long as the controllers' --keep-deleted says.
    Delete(Delete),
    /// Bring back a deleted volume that is still kept
    Undelete(Undelete),
    /// Free the space of deleted volumes now. They cannot be brought back afterwards
    Purge(Purge),
    /// Let a volume go on without its last writes, once status says that they are gone
    ///
    /// If the disks that had them return first, the volume goes on by itself, and loses nothing.
    AcceptLoss(loss::Accept),
    /// Believe lost blocks that have come back without signatures, once status says that some have
    SignReturned(loss::SignReturned),
}

#[derive(clap::Args)]
pub struct Cap {
    #[arg(value_parser = volume_name)]
    name: String,
    #[command(flatten)]
    flags: CapFlags,
}

pub fn volume_name(text: &str) -> Result<String> {
    ensure!(!text.contains('@'), "that is a snapshot's name, and this takes a volume's");
    Ok(text.into())
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let only_looks = matches!(self, Self::List { .. } | Self::Show { .. } | Self::Clients { .. });
        let command = self.carry_out(client, output);
        if only_looks { command.await } else { client.changing(command).await }
    }

    async fn carry_out(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, output).await,
            Self::Clone(clones) => clones.run(client, output).await,
            Self::Flatten(flatten) => flatten.run(client, output).await,
            Self::Import(it) => it.run(client, output).await,
            Self::Move(it) => it.run(client, output).await,
            Self::Policy(change) => change.run(client, output).await,
            Self::List { held_names: true, .. } => held_names::list(client, output).await,
            Self::ReleaseName { name } => held_names::release(client, &name, output).await,
            Self::List { deleted: true, .. } => deleted::list(client, output).await,
            Self::List { deleted: false, .. } => report::list(client, output).await,
            Self::Show { name } => report::show(client, &name, output).await,
            Self::Clients { name } => clients::list(client, &name, output).await,
            Self::Evict(evict) => evict.run(client, output).await,
            Self::Attach(attach) => attach.run(client, output).await,
            Self::Detach(detach) => detach.run(client, output).await,
            Self::Grow { name, size } => {
                let volume = client.volume(&(&name).into()).await?;
                let size = size.applied_to(volume.size_bytes);
                let grown = client.grow_volume(&volume.named(), size.0).await?;
                output.show(&grown, || {
                    format!("{name} has {size} now. Clients see that when they next connect.")
                })
            }
            Self::Cap(Cap { name, flags }) => {
                let capped = client.cap_volume(&name.into(), flags.change()).await?;
                let caps = caps::with_defaults_in_words(capped.caps, capped.caps_in_force);
                output.show(&capped, || format!("Caps of {}: {caps}.", capped.name))
            }
            Self::Reserve { name, size, .. } => {
                let reserved = client.reserve_space(&name.into(), size.map_or(0, |size| size.0)).await?;
                let size = size.map_or("nothing".into(), |size| size.to_string());
                output.show(&reserved, || format!("Reserved for {}: {size}.", reserved.name))
            }
            Self::Rename { name, new_name, force } => {
                let renamed =
                    client.rename_volume(&client.new_request(), &name.into(), &new_name, force).await?;
                output.show(&renamed, || format!("{} is {new_name} now.", renamed.old_name))
            }
            Self::SetTenant(change) => change.run(client, output).await,
            Self::Undelete(undelete) => undelete.run(client, output).await,
            Self::Purge(purge) => purge.run(client, output).await,
            Self::AcceptLoss(accept) => accept.run(client, output).await,
            Self::SignReturned(sign) => sign.run(client, output).await,
            Self::Delete(delete) => delete.run(client, output).await,
        }
    }
}

/// Returns what to add to the news of a single new volume or snapshot: its URI, if that is known.
pub async fn line_with_uri(client: &Client, names: &[String]) -> String {
    let export = match names {
        [_] if client.nbd_addresses().is_empty() => None,
        [name] if name.contains('@') => {
            client.describe_snapshot(&name.into()).await.ok().map(|it| it.1.export_name())
        }
        [name] => client.volume(&name.into()).await.ok().map(|it| it.export),
        _ => None,
    };
    export
        .and_then(|it| client.nbd_uris(&it).into_iter().next())
        .map_or(String::new(), |uri| format!("\n{uri}"))
}
