//! `weir volume` has the commands that act on volumes.

mod attach;
mod clients;
mod clone;
mod create;
mod delete;
mod deleted;
mod loss;
mod migration;
mod policy;
mod report;
mod size;
mod tenant;

use std::num::NonZeroU64;
use std::slice;

use anyhow::{Context, Result, ensure};
use attach::{Attach, Detach};
use clients::Evict;
use clone::{Flatten, MakeClones};
use create::Create;
use delete::Delete;
use deleted::{Purge, Undelete};
use serde_json::json;
use size::Growth;
use tenant::ChangeTenant;
use weir_core::size::Size;
use weir_wire::admin::{CapVolume, DescribeVolume, GrowVolume, VolumeReport};
use weir_wire::control::VolumeInfo;
use weir_wire::names::RenameVolume;
use weir_wire::seen::no_longer_the_same;
use weir_wire::usage::Caps;

use crate::client::{Client, Sighting};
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
    /// List the volumes
    List {
        /// List the deleted volumes that can still be brought back instead
        #[arg(long)]
        deleted: bool,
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
    /// Limit what a volume's clients may ask of it, from now on. A cap that is left out is lifted
    Cap(Cap),
    /// Rename a volume and its snapshots, while it is in use
    ///
    /// Its connections go on, and an attachment's URI stays valid. Any other client must use the new name when it next
    /// connects.
    Rename { name: String, new_name: String },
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
}

#[derive(clap::Args)]
pub struct Cap {
    #[arg(value_parser = volume_name)]
    name: String,
    /// Requests a second
    #[arg(long, value_name = "COUNT")]
    ops: Option<NonZeroU64>,
    /// Bytes a second, read and written together, like 100MB
    #[arg(long, value_name = "SIZE", value_parser = more_than_nothing)]
    bandwidth: Option<NonZeroU64>,
    /// Lift both caps
    #[arg(long, conflicts_with_all = ["ops", "bandwidth"], required_unless_present_any = ["ops", "bandwidth"])]
    none: bool,
}

pub fn volume_name(text: &str) -> Result<String> {
    ensure!(!text.contains('@'), "that is a snapshot's name, and this takes a volume's");
    Ok(text.into())
}

fn more_than_nothing(text: &str) -> Result<NonZeroU64> {
    NonZeroU64::new(text.parse::<Size>()?.0).context("a cap cannot be zero")
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, output).await,
            Self::Clone(clones) => clones.run(client, output).await,
            Self::Flatten(flatten) => flatten.run(client, output).await,
            Self::Policy(change) => change.run(client, output).await,
            Self::List { deleted: true } => deleted::list(client, output).await,
            Self::List { deleted: false } => report::list(client, output).await,
            Self::Show { name } => report::show(client, &name, output).await,
            Self::Clients { name } => clients::list(client, &name, output).await,
            Self::Evict(evict) => evict.run(client, output).await,
            Self::Attach(attach) => attach.run(client, output).await,
            Self::Detach(detach) => detach.run(client, output).await,
            Self::Grow { name, size } => {
                let (cell, volume) = describe(client, &name).await?;
                let size = size.applied_to(volume.info.size_bytes);
                let sighting = Sighting::of(cell, &volume.info);
                let call = GrowVolume { name: name.clone(), size_bytes: size.0, seen: sighting.seen() };
                // Only the directory knows the quotas, and the volume may be getting a tenant.
                client.order(&call).await?;
                output.show(&json!({ "name": name, "size_bytes": size.0 }), || {
                    format!("{name} has {size} now. Clients see that when they next connect.")
                })
            }
            Self::Cap(Cap { name, ops, bandwidth, .. }) => {
                let (cell, volume) = describe(client, &name).await?;
                let sighting = Sighting::of(cell, &volume.info);
                let caps = Caps { ops_per_second: ops, bytes_per_second: bandwidth };
                cell.order(&CapVolume { name: name.clone(), caps, seen: sighting.seen() }).await?;
                output.show(&json!({ "name": name, "caps": caps }), || {
                    format!("Caps of {name}: {}.", limits(caps))
                })
            }
            Self::Rename { name, new_name } => {
                let sighting = Sighting::in_cluster(client, slice::from_ref(&name)).await?;
                let (request, seen) = (client.host().random(), sighting.seen());
                let call = RenameVolume { request, from: name, to: new_name, seen };
                client.order(&call).await?;
                output.show(&json!({ "name": call.to, "old_name": call.from }), || {
                    format!("{} is {} now.", call.from, call.to)
                })
            }
            Self::SetTenant(change) => change.run(client, output).await,
            Self::Undelete(undelete) => undelete.run(client, output).await,
            Self::Purge(purge) => purge.run(client, output).await,
            Self::AcceptLoss(accept) => accept.run(client, output).await,
            Self::Delete(delete) => delete.run(client, output).await,
        }
    }
}

/// Returns the client of the volume's cell, and the volume's report.
pub async fn describe<'a>(client: &'a Client, name: &str) -> Result<(&'a Client, VolumeReport)> {
    let cell = client.cell_of_volume(name).await?;
    let volume = cell.ask(&DescribeVolume { name: name.into() }).await?;
    Ok((cell, volume.with_context(|| format!("there is no volume '{name}'"))?))
}

/// Returns a new report on a volume that the command has seen before.
async fn describe_again(cell: &Client, before: &VolumeInfo) -> Result<VolumeReport> {
    let volume = cell.ask(&DescribeVolume { name: before.name.clone() }).await?;
    volume.filter(|volume| volume.info.id == before.id).with_context(|| no_longer_the_same(&before.name))
}

pub fn limits(caps: Caps) -> String {
    let ops = caps.ops_per_second.map(|ops| format!("{ops} op/s"));
    let bandwidth = caps.bytes_per_second.map(|bytes| format!("{}/s", Size(bytes.get())));
    ops.into_iter()
        .chain(bandwidth)
        .reduce(|ops, bandwidth| format!("{ops}, {bandwidth}"))
        .unwrap_or("none".into())
}
