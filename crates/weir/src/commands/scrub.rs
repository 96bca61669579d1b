//! `weir scrub` has every stored piece checked.

use std::cell::Cell;

use anyhow::Result;
use futures::future::join_all;
use serde_json::json;
use weir_wire::admin::StartScrub;
use weir_wire::status::ScrubReport;

use crate::client::Client;
use crate::terminal::phrase::count;
use crate::terminal::{Output, Progress, ProgressUpdate, Unit};

#[derive(clap::Args)]
pub struct Args {
    /// Return only when the pass is over. It goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        if !self.wait {
            let passes = client.ask_all(&StartScrub).await?;
            let pass = passes.into_iter().min();
            return output
                .show(&json!({ "pass": pass }), || "Scrubbing. `weir status` shows how far.".into());
        }
        let cells = client.cells().await?;
        let (progress, reports) = (Progress::default(), vec![Cell::default(); cells.len()]);
        let sum = || reports.iter().map(Cell::get).reduce(ScrubReport::plus).unwrap_or_default();
        let passes = cells.into_iter().zip(&reports).map(|(cell, last)| {
            whole_pass(cell, |report| {
                last.set(report);
                let (done, total) = (sum().checked_bytes, sum().total_bytes);
                progress.show(ProgressUpdate { doing: "Scrubbing".into(), done, total, unit: Unit::Bytes });
            })
        });
        // A cell that is down does not keep the others from being scrubbed.
        join_all(passes).await.into_iter().collect::<Result<()>>()?;
        drop(progress);
        let report = sum();
        output.show(&report, || match report.damaged_pieces {
            0 => "Scrubbed: nothing is damaged.".into(),
            damaged => {
                format!(
                    "Scrubbed: found {}. Repair follows by itself, unless `weir status` warns of it.",
                    count(damaged, "damaged piece")
                )
            }
        })
    }
}

async fn whole_pass(client: &Client, hear: impl Fn(ScrubReport)) -> Result<()> {
    // A pass lives in one controller's memory, so each new controller is asked for another.
    loop {
        let term = client.status().await?.term;
        let pass = client.ask(&StartScrub).await?;
        loop {
            let status = client.next_status().await?;
            if status.term != term {
                break;
            }
            hear(status.scrub);
            if status.scrub.finished_pass >= pass {
                return Ok(());
            }
        }
    }
}
