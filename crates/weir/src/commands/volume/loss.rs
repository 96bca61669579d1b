//! `weir volume accept-loss`.

use anyhow::Result;
use weir_admin::Client;

use super::volume_name;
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
        let volume = client.volume(&(&name).into()).await?;
        consent.obtain(&format!(
            "give up the writes to {name} that no node can supply, so that their blocks read as they were before"
        ))?;
        output.show(&client.accept_loss(&client.new_request(), &volume).await?, || {
            format!("{name} goes on in a moment, without those writes. Restart its guest, and check its file systems.")
        })
    }
}
