//! `weir scrub`.

use anyhow::Result;
use serde_json::json;
use weir_wire::admin::StartScrub;
use weir_wire::status::ScrubReport;

use crate::client::Client;
use crate::terminal::phrase::count;
use crate::terminal::{Output, Progress};

#[derive(clap::Args)]
pub struct Args {
    /// Return only when the pass is over. It goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        if !self.wait {
            let pass = client.ask(&StartScrub).await?;
            return output
                .show(&json!({ "pass": pass }), || "Scrubbing. `weir status` shows how far.".into());
        }
        let report = whole_pass(client).await?;
        output.show(&report, || match report.damaged_pieces {
            0 => "Scrubbed: nothing is damaged.".into(),
            damaged => {
                format!("Scrubbed: found {}. Repair follows by itself.", count(damaged, "damaged piece"))
            }
        })
    }
}

async fn whole_pass(client: &Client) -> Result<ScrubReport> {
    let progress = Progress::new("Scrubbing".into());
    // A pass lives in one controller's memory, so each new controller is asked for another.
    loop {
        let term = client.status().await?.term;
        let pass = client.ask(&StartScrub).await?;
        loop {
            let status = client.next_status().await?;
            if status.term != term {
                break;
            }
            if status.scrub.finished_pass >= pass {
                return Ok(status.scrub);
            }
            progress.set(status.scrub.checked_bytes, status.scrub.total_bytes);
        }
    }
}
