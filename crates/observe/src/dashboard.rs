//! Where the dashboard's status comes from. The page itself is in `dashboard/`.

use std::time::Duration;

use futures::future::join_all;
use weir_host::Host;
use weir_wire::Controllers;
use weir_wire::admin::GetStatus;
use weir_wire::status::Status;
use weir_wire::vitals::{Figures, Monitor};

const ANSWER_WITHIN: Duration = Duration::from_millis(900);
/// Less than the state cache waits, so that a silent cell does not make this process look stuck.
const CELL_ANSWERS_WITHIN: Duration = Duration::from_secs(2);

/// What a process's dashboard shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dashboard {
    None,
    OwnCell,
    /// All these together. Each is given by its controllers' addresses.
    Cells(Vec<Vec<String>>),
}

pub struct Source {
    host: Host,
    monitor: Monitor,
    cells: Vec<Controllers>,
}

impl Source {
    pub fn new(host: &Host, dashboard: &Dashboard, monitor: &Monitor) -> Self {
        let cells = match dashboard {
            Dashboard::Cells(cells) => cells.iter().map(|cell| Controllers::new(host, cell)).collect(),
            Dashboard::None | Dashboard::OwnCell => Vec::new(),
        };
        Self { host: host.clone(), monitor: monitor.clone(), cells }
    }

    pub async fn status(&self) -> Result<Status, String> {
        if !self.cells.is_empty() {
            return self.of_cells().await;
        }
        match self.monitor.read().figures {
            Figures::Active(status) => Ok(*status),
            // So that any controller's dashboard will do.
            Figures::Standby(Some(active)) => self.ask(&Controllers::new(&self.host, &[active])).await,
            _ => Err("no controller is known to be active".into()),
        }
    }

    /// A cell that does not answer is left out, and that is the first warning.
    async fn of_cells(&self) -> Result<Status, String> {
        let answers = join_all(self.cells.iter().map(|cell| self.ask(cell))).await;
        if answers.iter().all(Result::is_err) {
            return Err("no cell has a controller that answers".into());
        }
        let numbered = answers.iter().enumerate();
        let mut status = Status::of_cells(
            numbered.clone().filter_map(|(cell, answer)| Some((cell, answer.as_ref().ok()?))),
        );
        let silent = numbered.filter_map(|(cell, answer)| {
            Some(format!("cell {cell} is left out of every figure here: {}.", answer.as_ref().err()?))
        });
        status.warnings.splice(..0, silent);
        Ok(status)
    }

    async fn ask(&self, cell: &Controllers) -> Result<Status, String> {
        match self.host.timeout(CELL_ANSWERS_WITHIN, cell.try_each(&GetStatus, ANSWER_WITHIN)).await {
            Ok(answer) => answer.map_err(|unreachable| unreachable.to_string()),
            Err(_) => Err("no controller answers".into()),
        }
    }
}
