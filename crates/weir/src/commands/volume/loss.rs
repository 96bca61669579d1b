//! `weir volume accept-loss`.

use anyhow::Result;
use serde_json::json;
use weir_core::compat::Gate;
use weir_wire::loss::AcceptLoss;

use super::{describe, volume_name};
use crate::client::Client;
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Accept {
    #[arg(value_parser = volume_name)]
    name: String,
    #[command(flatten)]
    consent: Consent,
}

impl Accept {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, consent } = self;
        let (cell, volume) = describe(client, &name).await?;
        consent.obtain(&format!(
            "give up the writes to {name} that no node can supply, so that their blocks read as they were before"
        ))?;
        cell.order(&AcceptLoss {
            gate: Gate::ALWAYS,
            request: client.host().random(),
            volume: volume.info.id,
        })
        .await?;
        output.show(&json!({ "name": name, "loss_accepted": true }), || {
            format!("{name} goes on in a moment, without those writes. Restart its guest, and check its file systems.")
        })
    }
}
