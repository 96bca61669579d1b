//! The status of a whole cluster, with all that only its operator can see.

use std::time::Duration;

use futures::future::join_all;
use serde::{Serialize, Serializer};
use weir_commands::admin::{GetStatus, ListUnready, Unready};
use weir_commands::status::Status;
use weir_core::compat::{Added, Gate};
use weir_wire::{AdminError, Warning, warning};

use crate::phrase::in_counting_order;
use crate::{Client, Result};

/// A controller that is frozen must not hold status up. The status of an upgrade waits for longer.
const STANDBYS_ANSWER_WITHIN: Duration = Duration::from_millis(100);
/// Nor must a leader that answers nothing but status.
const UNREADY_LISTED_WITHIN: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize)]
pub struct ClusterStatus {
    /// The sum of the cells that have answered.
    #[serde(flatten)]
    pub status: Status,
    /// The same warnings as in the status, which in JSON has only their messages.
    pub warning_details: Vec<Warning>,
    /// Whose writes would wait in an outage. It is missing unless the leader of every cell has said that.
    #[serde(flatten)]
    pub unready: Option<Unready>,
    /// This is empty if there is only one cell.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<CellStatus>,
}

#[derive(Debug, Serialize)]
pub struct CellStatus {
    pub cell: usize,
    /// The reason why the cell's status is missing, if it is.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_message")]
    pub error: Option<AdminError>,
    #[serde(flatten)]
    pub status: Option<Status>,
}

impl CellStatus {
    pub fn new((cell, answer): (usize, Result<Status>)) -> Self {
        Self { cell, error: answer.as_ref().err().cloned(), status: answer.ok() }
    }
}

fn as_message<S: Serializer>(error: &Option<AdminError>, to: S) -> std::result::Result<S::Ok, S::Error> {
    error.as_ref().map(|error| &error.message).serialize(to)
}

impl Client {
    /// Fails only if no cell answers.
    pub async fn cluster_status(&self) -> Result<ClusterStatus> {
        let (mut status, cells) = self.gather().await?;
        let all = self.cells().await?.into_iter().enumerate();
        let answering = all.filter(|&(id, _)| cells.get(id).is_none_or(|cell| cell.error.is_none()));
        let objections = join_all(answering.map(|(_, cell)| cell.objection_to_directory())).await;
        status.warnings.splice(..0, objections.into_iter().flatten());
        self.add_unrecorded(&mut status.upgrade, STANDBYS_ANSWER_WITHIN, false).await?;
        // No process reports an operator's certificate.
        let own = self.host().tls().and_then(|tls| tls.expiries().into_iter().next());
        status
            .warnings
            .extend(own.filter(|own| own.is_due).map(|own| warning!(CertificateDue, "{}", own.warning(""))));
        status.nodes.sort_by_cached_key(|node| in_counting_order(&node.name));
        status.gateways.sort_by_cached_key(|name| in_counting_order(name));
        Ok(ClusterStatus {
            warning_details: status.warnings.clone(),
            unready: self.unready().await,
            status,
            cells,
        })
    }

    async fn unready(&self) -> Option<Unready> {
        let (call, mut all, mut unwritten) =
            (ListUnready { gate: Gate::early() }, Unready::default(), Vec::new());
        for of_cell in self.host().timeout(UNREADY_LISTED_WITHIN, self.ask_each(&call)).await.ok()?.ok()? {
            let Unready { gateways_without_credit, migrating_volumes, volumes_without_writer } =
                of_cell.ok()?;
            unwritten.extend(volumes_without_writer.get().into_iter().flatten().cloned());
            all.gateways_without_credit.extend(gateways_without_credit);
            all.migrating_volumes.extend(migrating_volumes);
        }
        for names in [&mut all.gateways_without_credit, &mut all.migrating_volumes, &mut unwritten] {
            names.sort_by_cached_key(|name| in_counting_order(name));
            names.dedup();
        }
        Some(Unready { volumes_without_writer: Added::new(Gate::early(), unwritten), ..all })
    }

    async fn gather(&self) -> Result<(Status, Vec<CellStatus>)> {
        let mut answers = self.ask_each(&GetStatus).await?;
        if answers.len() == 1 || answers.iter().all(Result::is_err) {
            return Ok((answers.remove(0)?, Vec::new()));
        }
        let cells: Vec<_> = answers.into_iter().enumerate().map(CellStatus::new).collect();
        let mut status = Status::of_cells(cells.iter().map(|it| it.status.as_ref()));
        let silence =
            |it: &CellStatus| Some(warning!(CellUnreachable, "{}", it.error.as_ref()?).cell(it.cell));
        status.warnings.splice(..0, cells.iter().filter_map(silence));
        Ok((status, cells))
    }
}
