//! Has every stored piece checked.

use std::cell::Cell;

use futures::future::join_all;
use serde::Serialize;
use weir_commands::admin::StartScrub;
use weir_commands::status::ScrubReport;

use crate::{Client, Progress, Result};

#[derive(Debug, Serialize)]
pub struct Scrubbing {
    /// The number that status will show once the pass has finished.
    pub pass: Option<u64>,
}

impl Client {
    pub async fn start_scrub(&self) -> Result<Scrubbing> {
        Ok(Scrubbing { pass: self.ask_all(&StartScrub).await?.into_iter().min() })
    }

    /// Returns once a whole pass is over.
    pub async fn scrub(&self, tell: &dyn Fn(Progress)) -> Result<ScrubReport> {
        let cells = self.cells().await?;
        let reports = vec![Cell::default(); cells.len()];
        let sum = || reports.iter().map(Cell::get).reduce(ScrubReport::plus).unwrap_or_default();
        let passes = cells.into_iter().zip(&reports).map(|(cell, last)| {
            whole_pass(cell, |report| {
                last.set(report);
                tell(Progress { done_bytes: sum().checked_bytes, total_bytes: sum().total_bytes });
            })
        });
        // A cell that is down does not keep the others from being scrubbed.
        join_all(passes).await.into_iter().collect::<Result<()>>()?;
        Ok(sum())
    }
}

async fn whole_pass(client: &Client, hear: impl Fn(ScrubReport)) -> Result<()> {
    // A pass lives in one controller's memory, so each new controller is asked for another.
    loop {
        let term = client.status().await?.term;
        let pass = client.ask(&StartScrub).await?;
        loop {
            let status = client.next_status().await?;
            // Two terms can share a number. But a controller that has begun no pass has no count of what it has left out.
            if status.term != term || status.scrub.left_out.get().is_none() {
                break;
            }
            hear(status.scrub);
            if status.scrub.finished_pass >= pass {
                return Ok(());
            }
        }
    }
}
