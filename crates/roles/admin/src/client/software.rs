//! Asks every controller and directory process which release it runs. A leader does not know that of its standbys.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use weir_commands::upgrade::{GetSoftware, UpgradeReport};
use weir_rpc::Link;

use crate::{Client, Result};

/// A controller or a directory process that has not said what it runs.
#[derive(Debug, Serialize)]
pub struct Unanswered {
    pub address: String,
    pub why: String,
}

impl Client {
    /// Adds to the report those that answer within the `limit`, and returns the others.
    pub(crate) async fn add_standbys(
        &self,
        report: &mut UpgradeReport,
        limit: Duration,
    ) -> Result<Vec<Unanswered>> {
        let cells = self.cells().await?.into_iter().filter(|&cell| !std::ptr::eq(cell, self));
        let ask = async |link: &Link| {
            let answer = match self.host.timeout(limit, link.call(&GetSoftware)).await {
                Ok(answer) => answer.map_err(|broken| broken.to_string()),
                Err(_) => Err("no answer".into()),
            };
            answer.map_err(|why| Unanswered { address: link.address().into(), why })
        };
        let mut unheard = Vec::new();
        for answer in join_all(cells.chain([self]).flat_map(|client| &client.controllers).map(ask)).await {
            match answer {
                Ok(process) => report.processes.push(process),
                Err(silent) => unheard.push(silent),
            }
        }
        *report = std::mem::take(report).tidied();
        Ok(unheard)
    }
}
