//! `weir volume policy` changes a volume's number of copies or its stripe.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use weir_core::size::Size;
use weir_core::{Policy, PolicyError};
use weir_wire::admin::ChangePolicy;

use super::{describe, describe_again, volume_name};
use crate::client::{Client, Sighting};
use crate::terminal::{Output, Progress, ProgressUpdate, Unit};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Change {
    #[arg(value_parser = volume_name)]
    name: String,
    /// How many copies new data gets [default: as now]
    #[arg(long, value_name = "2|3", required_unless_present = "stripe")]
    copies: Option<u8>,
    /// What write-cold data becomes [default: as now, but 4+1 and 4+2 follow the number of copies]
    #[arg(long, value_name = "4+2|4+1|none")]
    stripe: Option<String>,
    /// Return only when all data has the new policy. The conversion goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

/// Returns the policy that `--copies` and `--stripe` ask for.
pub fn policy_of(copies: u8, stripe: Option<&str>) -> Result<Policy, PolicyError> {
    match stripe {
        None => Policy::with_usual_stripe(copies),
        Some("none") => Policy::new(copies, None),
        Some(stripe) => Policy::new(copies, Some(stripe.parse()?)),
    }
}

fn changed(present: Policy, copies: Option<u8>, stripe: Option<&str>) -> Result<Policy, PolicyError> {
    let copies = copies.unwrap_or(present.copies());
    if stripe.is_none() && present != Policy::with_usual_stripe(present.copies())? {
        return Policy::new(copies, present.stripe());
    }
    policy_of(copies, stripe)
}

impl Change {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, copies, stripe, wait } = self;
        let (cell, before) = describe(client, &name).await?;
        let policy = changed(before.info.policy, copies, stripe.as_deref())?;
        let sighting = Sighting::of(cell, &before.info);
        cell.order(&ChangePolicy { name: name.clone(), policy, seen: sighting.seen() }).await?;
        let (progress, mut total) = (Progress::default(), 0);
        let left = loop {
            let volume = describe_again(cell, &before.info).await?;
            ensure!(volume.info.policy == policy, "'{name}' has been given {} meanwhile", volume.info.policy);
            let left = volume.converting_bytes;
            if left == 0 || !wait {
                break left;
            }
            total = left.max(total);
            progress.show(ProgressUpdate {
                doing: format!("Converting {name}"),
                done: total - left,
                total,
                unit: Unit::Bytes,
            });
            client.host().sleep(POLL_INTERVAL).await;
        };
        drop(progress);
        let stripe = policy.stripe().map(|stripe| stripe.to_string());
        let state =
            json!({ "name": name, "copies": policy.copies(), "stripe": stripe, "converting_bytes": left });
        output.show(&state, || match left {
            0 => format!("{name} has {policy}."),
            _ => format!(
                "{name} has {policy}, once {} has been converted. `weir volume show {name}` shows how far that is.",
                Size(left)
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_out_stays_as_it_is_but_the_usual_stripe_follows_the_copies() {
        let change = |(copies, stripe), new_copies, new_stripe| {
            let policy = changed(policy_of(copies, Some(stripe)).unwrap(), new_copies, new_stripe);
            policy.map_or_else(|error| error.to_string(), |policy| policy.to_string())
        };
        assert_eq!(change((2, "4+1"), Some(3), None), "3 copies, then 4+2");
        assert_eq!(change((2, "none"), Some(3), None), "3 copies");
        assert_eq!(change((3, "8+2"), Some(2), None), "2 copies, then 8+2");
        assert_eq!(change((3, "4+2"), None, Some("none")), "3 copies");
        assert!(change((2, "8+1"), Some(3), None).contains("survives only 1"));
    }
}
