//! `weir snapshot` takes, lists and deletes snapshots, and rolls volumes back to them.

mod create;
mod list;
mod schedule;

use std::time::SystemTime;

use anyhow::Result;
use create::Create;
use weir_admin::Client;
use weir_commands::holds::{HoldAction, check_hold_name};
use weir_commands::snapshots::parse_snapshot_name;

use super::volume::volume_name;
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{Consent, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take snapshots, which every gateway then exports read-only: all of them, or none
    ///
    /// A snapshot holds every write that was acknowledged before it was asked for, and is a state that a power cut
    /// could have left. It copies nothing, and its volume may be in use.
    Create(Create),
    /// List snapshots, with their age, their holds and what deleting each would free
    List {
        /// Only those of these volumes
        #[arg(value_name = "VOLUME", value_parser = volume_name)]
        volumes: Vec<String>,
    },
    /// Delete snapshots that nobody is reading. Their clones stay as they are
    Delete {
        #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
        names: Vec<String>,
        // It saves waiting for the snapshots' clients, a gain that has not been measured. It is off because a backup
        // that reads one would be cut off. Turn it on once they are known not to matter. See
        // journal/bugs/in-use-at-a-silent-gateway.md.
        /// Delete them even if they have clients
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Keep snapshots, and so their volumes, from being deleted even by force
    Hold(Hold),
    /// End a hold. A snapshot can be deleted once it has none
    Release(Hold),
    /// Have the cluster take a volume's snapshots regularly, and delete the older ones. It takes the first at once
    Schedule(schedule::Set),
    /// List schedules, and when each takes its next snapshot
    Schedules {
        /// Only those of this volume
        #[arg(value_parser = volume_name)]
        volume: Option<String>,
    },
    /// Remove a schedule. Its snapshots stay
    Unschedule(schedule::Which),
    /// Make volumes that are not in use as they were at a snapshot. All their snapshots stay, later ones too
    Rollback {
        #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
        names: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(clap::Args)]
pub struct Hold {
    #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
    snapshots: Vec<String>,
    /// The hold's name, which a refused deletion shows
    #[arg(long, value_name = "HOLD", value_parser = |text: &str| check_hold_name(text).map(|()| text.to_owned()))]
    name: String,
}

impl Hold {
    async fn run(self, client: &Client, action: HoldAction, output: Output) -> Result<()> {
        let Self { snapshots, name } = self;
        let changed = client.change_hold(&client.find_snapshots(&snapshots).await?, &name, action).await?;
        let article = if action == HoldAction::Place { "a" } else { "no" };
        output.show(&changed, || format!("There is now {article} hold '{name}' on {}.", some_of(&snapshots)))
    }
}

pub fn snapshot_name(text: &str) -> Result<String> {
    Ok(parse_snapshot_name(text).map(|_| text.into())?)
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let only_looks = matches!(self, Self::List { .. } | Self::Schedules { .. });
        let command = self.carry_out(client, output);
        if only_looks { command.await } else { client.changing(command).await }
    }

    async fn carry_out(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, output).await,
            Self::List { volumes } => list::run(client, &volumes, output).await,
            Self::Delete { names, force, consent } => {
                let found = client.find_snapshots(&names).await?;
                consent.obtain(&format!(
                    "delete {} ({})",
                    count(names.len(), "snapshot"),
                    some_of(&names)
                ))?;
                let deleted = client.delete_snapshots(&found, force).await?;
                output.show(&deleted, || format!("Deleted {}.", some_of(&names)))
            }
            Self::Hold(hold) => hold.run(client, HoldAction::Place, output).await,
            Self::Release(hold) => hold.run(client, HoldAction::Release, output).await,
            Self::Schedule(set) => set.run(client, output).await,
            Self::Schedules { volume } => schedule::list(client, volume, output).await,
            Self::Unschedule(which) => which.remove(client, output).await,
            Self::Rollback { names, consent } => {
                let found = client.find_snapshots(&names).await?;
                consent.obtain(&format!("discard all that was written after {}", some_of(&names)))?;
                let done = client.roll_back(&client.new_request(), &found).await?;
                output.show(&done, || format!("Rolled back to {}.", some_of(&names)))
            }
        }
    }
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
