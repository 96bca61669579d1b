//! `weir node throttle`, `drain`, `maintain`, `resume`, `rejoin` and `forget`.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use weir_admin::Client;
use weir_admin::disks::{NodeDisk, Permissions};
use weir_admin::lookup::find_node;
use weir_commands::admin::{DrainNode, ForgetNode, MaintainNode, ResumeNode, ThrottleNode};
use weir_core::compat::Added;
use weir_core::size::Size;
use weir_wire::types::disk::{DiskAction, DiskReport};

use crate::terminal::{Consent, Output, progress_bar};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a node's disks slow, or make one of them fail, to see how the cluster copes
    #[command(group = clap::ArgGroup::new("fault").required(true))]
    Throttle {
        name: String,
        /// Added to every disk request, like 50ms. 0ms ends it
        #[arg(long, group = "fault", value_name = "DURATION", value_parser = crate::duration::parse)]
        add_latency: Option<Duration>,
        /// This disk answers every request with an I/O error: its path, the number of a slow disk from 0, or `flash`
        #[arg(long, group = "fault", value_name = "DISK")]
        fail_disk: Option<String>,
    },
    /// Move everything off a node, with no dip in redundancy
    Drain {
        name: String,
        /// Return only when the node is empty. The move goes on if this command is interrupted
        #[arg(long)]
        wait: bool,
    },
    /// Let a node be stopped for a while without starting a rebuild
    Maintain {
        name: String,
        /// If it is still away after this long, it is rebuilt. At most 24h
        #[arg(long = "for", default_value = "30m", value_name = "DURATION", value_parser = crate::duration::parse)]
        period: Duration,
    },
    /// Take a node back into service, ending its maintenance or its drain, or undoing `forget`
    Resume { name: String },
    /// Have a running node give up the disks that it lacks, and use those that it has instead
    Rejoin {
        name: String,
        /// Erase those even if they hold something else
        #[arg(long)]
        overwrite: bool,
        /// Go ahead even if some data cannot be read without the disks that it lacks
        #[arg(long)]
        lose_data: bool,
    },
    /// Give a node up for good, with everything on it
    Forget {
        name: String,
        // It ends the wait for a node that will never return, a gain that has not been measured. It is off because
        // that node may have the last copy of some data. Turn it on only when its disks are gone for good. See
        // journal/bugs/guessed-log-end.md.
        /// Go ahead even if some data cannot be read without the node
        #[arg(long)]
        lose_data: bool,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (Self::Throttle { name, .. }
        | Self::Drain { name, .. }
        | Self::Maintain { name, .. }
        | Self::Resume { name, .. }
        | Self::Rejoin { name, .. }
        | Self::Forget { name, .. }) = &self;
        let client = client.cell_of_node(name).await?;
        match self {
            Self::Throttle { name, fail_disk: Some(which), .. } => {
                let (disk, DiskReport { path, .. }) = NodeDisk::find(client, &name, &which).await?;
                disk.order(DiskAction::InjectFailure).await?;
                output.show(&json!({ "name": name, "failed_disk": path }), || {
                    format!("Every request to {path} of {name} now fails.")
                })
            }
            Self::Throttle { name, add_latency, .. } => {
                let add_latency = add_latency.unwrap_or_default();
                client.order(&ThrottleNode { name: name.clone(), added_latency: add_latency }).await?;
                let result = json!({ "name": name, "added_latency_seconds": add_latency.as_secs_f64() });
                output.show(&result, || match add_latency {
                    Duration::ZERO => format!("{name} is no longer slowed."),
                    added => format!("Each disk request of {name} now takes {added:?} more."),
                })
            }
            Self::Drain { name, wait } => {
                if wait {
                    client.drain_node(&name, &progress_bar(format!("Draining {name}"))).await?;
                } else {
                    client.order(&DrainNode { name: name.clone() }).await?;
                }
                output.show(&json!({ "name": name, "drained": wait }), || match wait {
                    true => format!("{name} holds nothing now. Stop it, and then start it on an empty disk or run `weir node forget {name}`."),
                    false => format!("Draining {name}. `weir status` shows how far."),
                })
            }
            Self::Maintain { name, period } => {
                client.order(&MaintainNode { name: name.clone(), period }).await?;
                output.show(&json!({ "name": name, "maintenance_seconds": period.as_secs_f64() }), || {
                    format!(
                        "{name} may be stopped for {}. Once it is back, run `weir node resume {name}`.\n\
                         Data that has no redundancy without it is still rebuilt after `rebuild_after`.",
                        humantime::format_duration(period)
                    )
                })
            }
            Self::Rejoin { name, overwrite, lose_data } => {
                let rejoined = client.rejoin_node(&name, Permissions { overwrite, lose_data }).await?;
                if let Some(unsaved) = rejoined.unconfirmed {
                    return Err(unsaved.into());
                }
                output.show(&rejoined, || {
                    let notes = rejoined.left_out.iter().map(|why| format!("\nA disk is left out: {why}."));
                    format!("{name} has rejoined with the disks that it has.{}", notes.collect::<String>())
                })
            }
            Self::Resume { name } => {
                client.order(&ResumeNode { name: name.clone() }).await?;
                output
                    .show(&json!({ "name": name, "resumed": true }), || format!("{name} is back in service."))
            }
            Self::Forget { name, lose_data, consent } => {
                let status = client.status().await?;
                let held = Size(find_node(&status, &name)?.used_bytes);
                consent.obtain(&format!("give up {name} for good, with the {held} on it"))?;
                let even_with_last_copies = Added::always(lose_data);
                client.order(&ForgetNode { name: name.clone(), even_with_last_copies }).await?;
                output.show(&json!({ "name": name, "forgotten": true }), || format!("Forgot {name}."))
            }
        }
    }
}
