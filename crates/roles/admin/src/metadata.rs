//! The commands on a cell's metadata that go through its controllers.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use weir_commands::admin::{DismissObjection, FinishRestore, GetStatus};
use weir_commands::recovery::{BeginCell, GoOn, RecoverMetadata, Recovery};
use weir_commands::tenants::ListQuotas;
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_rpc::Call;
use weir_wire::types::Answer;
use weir_wire::{ErrorCode, Warning, WarningCode, refusal};

use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Every term waits a moment for its recorders, which is not worth telling.
const WAIT_COUNTS_AFTER: Duration = Duration::from_millis(1500);
/// A node objects to an old store a moment before it shows its copy, so an obstacle counts only if it lasts this long.
const OBSTACLE_COUNTS_AFTER: Duration = Duration::from_secs(5);

pub struct Recover {
    /// With none, every cell and the directory are waited for.
    pub cell: Option<CellId>,
    /// The nodes whose copies are given up, with whatever only those have.
    pub without: Vec<String>,
    /// The command fails after this long without progress. The controllers keep trying.
    pub patience: Duration,
}

#[derive(Debug, Serialize)]
pub struct Recovered {
    pub recovered: bool,
    /// These name the volumes that may have lost writes, because the nodes could not supply everything.
    pub doubts: Vec<Warning>,
}

#[derive(Debug, Serialize)]
pub struct Begun {
    pub begun: bool,
}

#[derive(Debug, Serialize)]
pub struct RestoreFinished {
    pub finished: bool,
}

#[derive(Debug, Serialize)]
pub struct Dismissed {
    pub name: String,
    pub dismissed: bool,
}

impl Client {
    /// Returns once the stores have all that the nodes' copies have. Whenever a cell gets further, `tell` is called, with
    /// its number if there are several.
    pub async fn recover_metadata(
        &self,
        order: &Recover,
        tell: &dyn Fn(Option<CellId>, &Recovery),
    ) -> Result<Recovered> {
        // The directory cannot vouch for an empty store, so the cells are taken as they are found.
        let all = self.cells().await?;
        let numbers = (0..=u16::MAX).map(|number| (all.len() > 1).then_some(CellId(number)));
        let mut cells = Vec::from_iter(numbers.zip(all.iter().copied()));
        if order.cell.is_some() || !order.without.is_empty() {
            cells = vec![*one_of(&cells, order.cell)?];
        }
        let recoveries = cells.iter().map(async |&(number, cell)| {
            let call = RecoverMetadata { gate: Gate::ALWAYS, without: order.without.clone() };
            let outcome = cell.recover_cell(&call, order.patience, |recovery| tell(number, recovery)).await;
            outcome.map_err(|why| {
                number
                    .into_iter()
                    .fold(why, |why, it| why.reworded(|text| format!("cell {it}: {text}")).cell(it))
            })
        });
        let doubts = join_all(recoveries).await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        if cells.len() > 1 {
            // The directory answers once it has refilled its own store from the cells.
            self.ask(&ListQuotas).await?;
        }
        Ok(Recovered { recovered: true, doubts })
    }

    /// Has a cell go on without these nodes after a cold start. Returns once it has taken that word.
    pub async fn go_on(&self, order: &Recover) -> Result<Recovered> {
        let cell = *one_of(&self.cells().await?, order.cell)?;
        let call = GoOn { gate: Gate::early(), without: order.without.clone() };
        let doubts =
            cell.recover_cell(&call, order.patience, |_| ()).await.map_err(|why| match why.code {
                ErrorCode::RecoveryWaits => {
                    why.reworded(|why| format!("{why}. If that is not enough, see `weir metadata recover`"))
                }
                _ => why,
            })?;
        Ok(Recovered { recovered: true, doubts })
    }

    /// Says that a cell is new, or that all are. A cell that has had volumes is left as it is.
    pub async fn begin_cells(&self, cell: Option<CellId>) -> Result<Begun> {
        let mut cells = self.cells().await?;
        if cell.is_some() {
            cells = vec![*one_of(&cells, cell)?];
        }
        let begin = async |cell: &Client| cell.change(&BeginCell { gate: Gate::early() }).await?;
        join_all(cells.into_iter().map(begin)).await.into_iter().collect::<Result<()>>()?;
        Ok(Begun { begun: true })
    }

    async fn recover_cell<C: Call<Reply = Answer<Recovery>>>(
        &self,
        call: &C,
        patience: Duration,
        tell: impl Fn(&Recovery),
    ) -> Result<Vec<Warning>> {
        let (mut last, mut since, mut is_told) = (Recovery::Whole, self.host().now(), false);
        loop {
            let recovery = self.ask(call).await?;
            if recovery == Recovery::Whole {
                let mut warnings = self.ask(&GetStatus).await?.warnings;
                warnings.retain(|warning| warning.code == WarningCode::LossAwaitsAcceptance);
                return Ok(warnings);
            }
            if recovery != last {
                (last, since, is_told) = (recovery, self.host().now(), false);
            }
            let waited = self.host().now() - since;
            if !is_told && (waited >= WAIT_COUNTS_AFTER || !matches!(last, Recovery::WaitingFor(_))) {
                tell(&last);
                is_told = true;
            }
            match &last {
                Recovery::Impossible(why) if waited >= OBSTACLE_COUNTS_AFTER => {
                    return Err(refusal!(StoreRefused, "the metadata cannot be recovered: {why}"));
                }
                _ if waited < patience => self.host().sleep(POLL_INTERVAL).await,
                Recovery::WaitingFor(names) if !names.is_empty() => {
                    let why = refusal!(
                        RecoveryWaits,
                        "still {last}. Start those that are stopped. One that runs has lost its copy, or cannot be reached. \
                         Name those whose copies are gone for good with --without"
                    );
                    return Err(names.iter().fold(why, |why, name| why.node(name)));
                }
                _ => return Err(refusal!(RecoveryWaits, "the recovery gets no further: {last}")),
            }
        }
    }

    /// Has the pieces deleted that have been kept since a restore.
    pub async fn finish_restore(&self, cell: Option<CellId>) -> Result<RestoreFinished> {
        let client = *one_of(&self.own_cells().await?, cell)?;
        let (cell, term) = (cell.unwrap_or_default(), client.ask(&GetStatus).await?.term);
        client.order(&FinishRestore { gate: Gate::ALWAYS, cell, term, no_more_nodes: false }).await?;
        Ok(RestoreFinished { finished: true })
    }

    /// Dismisses an objection to the store, in every cell that has it. A cell that is down does not hold up the others.
    pub async fn dismiss_objection(&self, name: &str) -> Result<Dismissed> {
        let call = DismissObjection { gate: Gate::ALWAYS, name: name.into() };
        let outcomes = join_all(self.cells().await?.into_iter().map(|cell| cell.order(&call))).await;
        if outcomes.iter().any(|outcome| matches!(outcome, Ok(true))) {
            return Ok(Dismissed { name: name.into(), dismissed: true });
        }
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        Err(refusal!(
            InvalidRequest,
            "nothing named '{name}' has said that the metadata store was rolled back"
        ))
    }
}

/// A client of one cell has that cell alone, whatever its number.
fn one_of<T>(cells: &[T], number: Option<CellId>) -> Result<&T> {
    match (cells, number) {
        ([only], _) => Ok(only),
        (_, None) => Err(refusal!(Ambiguous, "this cluster has several cells: give --cell")),
        (_, Some(cell)) => cells
            .get(usize::from(cell.0))
            .ok_or_else(|| refusal!(NoSuchCell, "there is no cell {cell}").cell(cell)),
    }
}
