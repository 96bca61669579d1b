//! Where the dashboard's figures come from. The page itself is in `dashboard/`.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_commands::admin::{GetStatus, ListVolumes};
use weir_commands::directory::GetRoom;
use weir_commands::health_report::{Monitor, RoleMetrics};
use weir_commands::status::Status;
use weir_core::CellId;
use weir_host::Host;
use weir_rpc::Call;
use weir_wire::types::Answer;
use weir_wire::{Controllers, WarningCode, warning};

use crate::volumes::Volumes;

const ANSWER_WITHIN: Duration = Duration::from_millis(900);
/// This is shorter than the state cache's timeout, so that a silent cell does not make this process look stuck.
const CELL_ANSWERS_WITHIN: Duration = Duration::from_secs(2);
const NO_CONTROLLER: &str = "no controller is known to be active";
const NO_CELL: &str = "no cell has a controller that answers";

/// What a process's dashboard shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dashboard {
    None,
    /// It shows the cell of this controller. The string is the controller's own address.
    OwnCell(String),
    /// It shows all these cells together. Each is given by its controllers' addresses.
    Cells(Vec<Vec<String>>),
}

pub struct Source {
    host: Host,
    cells: Cells,
}

enum Cells {
    Own {
        monitor: Monitor,
        address: String,
        /// The controller that was asked last, whose connection is kept.
        last: RefCell<Option<(String, Rc<Controllers>)>>,
    },
    All(Vec<Controllers>),
}

impl Source {
    pub fn new(host: &Host, dashboard: &Dashboard, monitor: &Monitor) -> Option<Self> {
        let cells = match dashboard.clone() {
            Dashboard::None => return None,
            Dashboard::OwnCell(address) => {
                Cells::Own { monitor: monitor.clone(), address, last: None.into() }
            }
            Dashboard::Cells(cells) => {
                Cells::All(cells.iter().map(|cell| Controllers::new(host, cell)).collect())
            }
        };
        Some(Self { host: host.clone(), cells })
    }

    /// A cell that does not answer is left out, and that is the first warning.
    pub async fn status(&self) -> Result<Status, String> {
        let answers = match &self.cells {
            Cells::Own { monitor, last, .. } => {
                return match monitor.read().figures {
                    RoleMetrics::Active(status) => Ok(*status),
                    // A standby asks the leader, so that any controller's dashboard shows the cell.
                    RoleMetrics::Standby(Some(active)) => {
                        self.ask(&self.reach(last, active), &GetStatus).await
                    }
                    _ => Err(NO_CONTROLLER.into()),
                };
            }
            Cells::All(cells) => self.ask_each(cells, &GetStatus).await?,
        };
        let numbered = answers.iter().enumerate();
        let mut status = Status::of_cells(answers.iter().map(|answer| answer.as_ref().ok()));
        let silent = numbered.filter_map(|(cell, answer)| {
            Some(
                warning!(
                    CellUnreachable,
                    "cell {cell} is left out of every figure here: {}.",
                    answer.as_ref().err()?
                )
                .cell(cell),
            )
        });
        status.warnings.splice(..0, silent);
        Ok(status)
    }

    /// Returns the cells that this directory process could not use. No cell can give these warnings of itself.
    pub async fn unusable_cells(&self) -> Vec<(CellId, WarningCode)> {
        let Cells::All(cells) = &self.cells else { return Vec::new() };
        let check = async |(controllers, cell): (&Controllers, CellId)| match self
            .ask(controllers, &GetRoom::as_probe(cell))
            .await
        {
            Ok(Err(why)) if GetRoom::shows_fault(&why) => Some((cell, WarningCode::CellRefusesDirectory)),
            Ok(_) => None,
            Err(_) => Some((cell, WarningCode::CellUnreachable)),
        };
        join_all(cells.iter().zip((0..=u16::MAX).map(CellId)).map(check))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    pub async fn volumes(&self) -> Result<Volumes, String> {
        let reports = match &self.cells {
            Cells::Own { monitor, address, last } => {
                let active = match monitor.read().figures {
                    RoleMetrics::Active(_) => address.clone(),
                    RoleMetrics::Standby(Some(active)) => active,
                    _ => return Err(NO_CONTROLLER.into()),
                };
                self.ask(&self.reach(last, active), &ListVolumes).await?
            }
            Cells::All(cells) => {
                self.ask_each(cells, &ListVolumes).await?.into_iter().flatten().flatten().collect()
            }
        };
        Ok(Volumes::busiest_of(reports))
    }

    fn reach(&self, last: &RefCell<Option<(String, Rc<Controllers>)>>, address: String) -> Rc<Controllers> {
        let mut last = last.borrow_mut();
        last.take_if(|(known, _)| *known != address);
        let connect = || (address.clone(), Rc::new(Controllers::new(&self.host, &[address])));
        last.get_or_insert_with(connect).1.clone()
    }

    /// Sends a call to every cell. It fails only if no cell answers.
    async fn ask_each<C: Call<Reply = Answer<T>>, T>(
        &self,
        cells: &[Controllers],
        call: &C,
    ) -> Result<Vec<Result<T, String>>, String> {
        let answers = join_all(cells.iter().map(|cell| self.ask(cell, call))).await;
        if answers.iter().all(Result::is_err) { Err(NO_CELL.into()) } else { Ok(answers) }
    }

    async fn ask<C: Call<Reply = Answer<T>>, T>(&self, cell: &Controllers, call: &C) -> Result<T, String> {
        match self.host.timeout(CELL_ANSWERS_WITHIN, cell.try_each(call, ANSWER_WITHIN)).await {
            Ok(answer) => answer.map_err(|unreachable| unreachable.to_string()),
            Err(_) => Err("no controller answers".into()),
        }
    }
}
