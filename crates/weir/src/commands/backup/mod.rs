//! `weir backup` makes, lists, restores, verifies and deletes backups.

mod schedule;
mod shipments;
mod target;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use weir_admin::Client;
use weir_admin::backups::{Backup, Restore};
use weir_admin::volumes::policy_of;
use weir_commands::shipments::ShipmentId;
use weir_core::CellId;
use weir_core::size::Size;

pub use self::shipments::follow;
use crate::commands::volume::volume_name;
use crate::terminal::phrase::some_of;
use crate::terminal::{Consent, Output, Table};

/// This many backups are started at once.
const STARTS_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add, list and remove the buckets and folders that backups go to
    #[command(subcommand)]
    Target(target::Command),
    /// Back volumes up, all as they are at one instant before this returns. Only what has changed since the last backup is copied
    Create {
        #[arg(required = true, value_name = "VOLUME", value_parser = volume_name)]
        volumes: Vec<String>,
        #[arg(long, value_name = "TARGET")]
        to: String,
        /// Take each volume at an instant of its own. They may then be in several cells, and more than 64
        #[arg(long)]
        apart: bool,
        /// Return only when the backups are whole. They go on if this command is interrupted
        #[arg(long)]
        wait: bool,
    },
    /// List the backups in a target, whichever cluster has made them
    List {
        /// Only those of the volume that had this name
        #[arg(value_parser = volume_name)]
        volume: Option<String>,
        #[arg(long, value_name = "TARGET")]
        from: String,
        /// Only the backups and restores that other clusters have begun. If such a cluster is gone, delete them to free their room
        #[arg(long, conflicts_with = "volume")]
        unfinished: bool,
    },
    /// Make a new volume from a backup
    Restore {
        #[command(flatten)]
        which: Which,
        #[arg(long = "as", value_name = "VOLUME", value_parser = volume_name)]
        volume: String,
        /// How many copies new data gets [default: as it was]
        #[arg(long, value_name = "2|3")]
        copies: Option<u8>,
        /// What write-cold data becomes
        #[arg(long, value_name = "4+2|4+1|10+2|none", requires = "copies")]
        stripe: Option<String>,
        /// Whether all of it is kept on flash, only what is read most, or nothing [default: as it was]
        #[arg(long, value_name = "always|auto|never")]
        flash: Option<weir_core::FlashClass>,
        /// Whose volume it is [default: as it was]
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
        /// Where it will live [default: the cell with the most room]
        #[arg(long, value_name = "NUMBER")]
        cell: Option<u16>,
        /// Let it be used at once. Until it is whole, its reads need a mover and the target
        #[arg(long)]
        instant: bool,
        /// The volume is hydrating already, and this target is where its backup is now
        #[arg(long, conflicts_with_all = ["copies", "tenant", "cell"])]
        again: bool,
        /// Return only when the volume is whole. The restore goes on if this command is interrupted
        #[arg(long)]
        wait: bool,
    },
    /// Read all of a backup, and fail if any of it is damaged or missing
    Verify(Which),
    /// Delete a backup, and the data that no other needs
    Delete {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        consent: Consent,
    },
    /// Back volumes up together at intervals, and delete their older backups
    Schedule(schedule::Set),
    /// List the schedules, with the age of each one's newest backup
    Schedules,
    /// Remove volumes' schedules, and keep their backups
    Unschedule(schedule::Which),
    /// List what movers are doing, and what they have done in the last hour
    Shipments,
    /// Stop a shipment
    Cancel { id: ShipmentId },
}

#[derive(clap::Args)]
pub struct Which {
    /// As `weir backup list` shows it
    name: String,
    #[arg(long, value_name = "TARGET")]
    from: String,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = client.new_request();
        match self {
            Self::Target(command) => command.run(client, output).await,
            Self::Create { volumes, to, apart, wait } => {
                // A mistyped name must not leave the others started.
                let find = async |name: &String| client.volume(&name.into()).await.map(|it| it.named());
                let volumes: Vec<_> =
                    stream::iter(&volumes).map(&find).buffered(STARTS_AT_ONCE).try_collect().await?;
                let start = |group| client.changing(client.back_up_together(&request, group, &to));
                let groups = stream::iter(volumes.chunks(if apart { 1 } else { volumes.len() }));
                let started = groups.map(start).buffered(STARTS_AT_ONCE).try_concat().await?;
                let all = if wait { follow(client, "Backing up", started).await? } else { started };
                let names = some_of(&Vec::from_iter(all.iter().map(|it| it.name.clone())));
                output.show(&all, || match wait {
                    true => format!("Made {names} in {to}."),
                    false => format!("Making {names} in {to}. `weir backup shipments` shows how far."),
                })
            }
            Self::List { from, unfinished: true, .. } => {
                let names = client.list_unfinished_backups(&from).await?;
                output.show(&names, || match names.is_empty() {
                    true => "No other cluster has anything unfinished there.".into(),
                    false => names.join("\n"),
                })
            }
            Self::List { volume, from, .. } => {
                let backups = client.list_backups(&from, volume).await?;
                output.show(&backups, || table(&backups))
            }
            Self::Restore {
                which: Which { name, from },
                volume,
                copies,
                stripe,
                flash,
                tenant,
                cell,
                instant,
                again,
                wait,
            } => {
                let policy = copies.map(|copies| policy_of(copies, stripe.as_deref())).transpose()?;
                let (backup, cell) = (name.clone(), cell.map(CellId));
                let restore = Restore {
                    target: from,
                    backup,
                    volume: volume.clone(),
                    policy,
                    flash,
                    tenant,
                    cell,
                    is_instant: instant,
                };
                let started = vec![match again {
                    true => {
                        client
                            .changing(client.restore_again(&(&volume).into(), &restore.target, &name))
                            .await?
                    }
                    false => client.changing(client.restore_backup(&request, restore)).await?,
                }];
                let all = if wait { follow(client, "Restoring", started).await? } else { started };
                output.show(&all[0], || match wait {
                    true => format!("Restored {name} as {volume}."),
                    false if instant || again => format!("{volume} can be used while {name} is restored into it. `weir backup shipments` shows how far."),
                    false => format!("Restoring {name} as {volume}. `weir backup shipments` shows how far."),
                })
            }
            Self::Verify(Which { name, from }) => {
                let started = client.changing(client.verify_backup(&request, &from, &name)).await?;
                output.show(&follow(client, "Verifying", vec![started]).await?[0], || {
                    format!("{name} is whole.")
                })
            }
            Self::Delete { which: Which { name, from }, consent } => {
                consent.obtain(&format!("delete the backup {name} from {from} for good"))?;
                let started = client.changing(client.delete_backup(&request, &from, &name)).await?;
                output
                    .show(&follow(client, "Deleting", vec![started]).await?[0], || format!("Deleted {name}."))
            }
            Self::Schedule(set) => set.run(client, output).await,
            Self::Schedules => schedule::list(client, output).await,
            Self::Unschedule(which) => which.remove(client, output).await,
            Self::Shipments => shipments::list(client, output).await,
            Self::Cancel { id } => {
                let ended = client.changing(client.cancel_shipment(id)).await?;
                output.show(&ended, || format!("{}: {}.", ended.name, shipments::state_of(&ended)))
            }
        }
    }
}

fn table(backups: &[Backup]) -> String {
    if backups.is_empty() {
        return "There are no backups. Make one with `weir backup create VOLUME --to TARGET`.".into();
    }
    let mut table = Table::new(["backup", ">size", "tenant"]);
    for Backup { name, facts, .. } in backups {
        let size = facts.as_ref().map_or("damaged".into(), |it| Size(it.size_bytes).to_string());
        table.row([
            name.clone(),
            size,
            facts.as_ref().and_then(|it| it.tenant.clone()).unwrap_or_else(|| "-".into()),
        ]);
    }
    table.to_string()
}
