//! `weir scrub` has every stored piece checked.

use std::cell::Cell;

use anyhow::Result;
use futures::future::join_all;
use serde_json::json;
use weir_wire::admin::StartScrub;
use weir_wire::status::{LeftOut, ScrubReport};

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
        output.show(&report, || verdict(report))
    }
}

fn verdict(report: ScrubReport) -> String {
    let gap = match report.left_out.get() {
        Some(LeftOut { nodes: 0, stripes: 0 }) => None,
        Some(&LeftOut { nodes, stripes }) => Some(format!(
            "It left out the pieces of {} and the parity of {}. Scrub again once all nodes are up and nothing is \
             being repaired or moved.",
            count(nodes, "node"),
            count(stripes, "stripe")
        )),
        None => Some("Until the upgrade is finished, it cannot tell whether it has left out a node.".into()),
    };
    let found = match (report.damaged_pieces, &gap) {
        (0, None) => "Scrubbed: nothing is damaged.".into(),
        (0, Some(_)) => "Scrubbed: found no damage in what was checked.".into(),
        (damaged, _) => format!(
            "Scrubbed: found {}. Repair follows by itself, unless `weir status` warns of it.",
            count(damaged, "damaged piece")
        ),
    };
    gap.into_iter().fold(found, |found, gap| format!("{found}\n{gap}"))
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
