//! `weir go-on` gives the operator's word after a cold start.

use std::time::Duration;

use anyhow::Result;
use weir_admin::Client;
use weir_admin::metadata::Recover;
use weir_core::CellId;

use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Args {
    /// The names that `weir status` gives. The nodes keep their data, and may come back
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME,...")]
    without: Vec<String>,
    /// Which cell, in a cluster of several
    #[arg(long, value_name = "NUMBER")]
    cell: Option<u16>,
    /// Fail after this long without progress
    #[arg(long, default_value = "20s", value_name = "DURATION", value_parser = crate::duration::parse)]
    timeout: Duration,
    #[command(flatten)]
    consent: Consent,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { without, cell, timeout, consent } = self;
        let names = without.join(", ");
        consent.obtain(&format!("give up any write that only {names} may know of"))?;
        let done = client.go_on(&Recover { cell: cell.map(CellId), without, patience: timeout }).await?;
        output.show(&done, || {
            done.doubts
                .iter()
                .fold(format!("The cell goes on without {names}."), |text, it| format!("{text}\n{it}"))
        })
    }
}
