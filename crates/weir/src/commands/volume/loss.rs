//! `weir volume accept-loss` and `weir volume sign-returned`.

use anyhow::Result;
use weir_admin::Client;

use super::volume_name;
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Accept {
    #[arg(value_parser = volume_name, required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    consent: Consent,
}

impl Accept {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, consent } = self;
        let (mut volumes, mut accepted, all) = (Vec::new(), Vec::new(), names.join(", "));
        for name in &names {
            volumes.push(client.volume(&name.into()).await?);
        }
        consent.obtain(&format!(
            "give up the writes to {all} that no node can supply, so that their blocks read as they were before"
        ))?;
        for volume in &volumes {
            accepted.push(client.accept_loss(&client.new_request(), volume).await?);
        }
        let text = || {
            format!(
                "{all} will go on in a moment, without those writes. Restart each guest, and check its file systems."
            )
        };
        match &accepted[..] {
            [only] => output.show(only, text),
            _ => output.show(&accepted, text),
        }
    }
}

#[derive(clap::Args)]
pub struct SignReturned {
    /// The volume or the snapshot that status names
    name: String,
    #[command(flatten)]
    consent: Consent,
}

impl SignReturned {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, consent } = self;
        let volume = client.volume(&(&name).into()).await?;
        consent.obtain(&format!(
            "sign blocks of {name} that the node which brought them back could have falsified"
        ))?;
        let signing = client.sign_returned(&volume).await?;
        output
            .show(&signing, || format!("Those blocks of {name} can be read once a gateway has signed them."))
    }
}
