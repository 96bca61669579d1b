//! Keeps one cell in line with the records. Each cell has its own envoy, so one that is down holds up no other.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use weir_core::CellId;
use weir_host::{Host, Signal};
use weir_wire::Controllers;
use weir_wire::admin::Outcome;
use weir_wire::directory::{GetRoom, Room, TakeCensus};
use weir_wire::rpc::Call;

use crate::office::Office;

const WORK_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(200);
/// A census with no cause finds out if a cell has been restored from a backup.
const CENSUS_EVERY: Duration = Duration::from_secs(300);

pub enum NoRoom {
    Refused(String),
    Unreachable(String),
}

pub struct Envoy {
    pub cell: CellId,
    controllers: Controllers,
    has_work: Cell<bool>,
    stirred: Signal,
    /// Why the last attempt failed, if it did.
    trouble: RefCell<Option<String>>,
}

impl Envoy {
    pub fn new(host: &Host, cell: CellId, controllers: &[String]) -> Self {
        let (has_work, stirred, trouble) = Default::default();
        Self { cell, controllers: Controllers::new(host, controllers), has_work, stirred, trouble }
    }

    pub fn stir(&self) {
        self.has_work.set(true);
        self.stirred.raise();
    }

    pub fn excuse(&self) -> String {
        format!("cell {}: {}", self.cell, self.trouble.borrow().as_deref().unwrap_or("no answer yet"))
    }

    pub async fn room(&self, copies: u8, limit: Duration) -> Result<Room, NoRoom> {
        let answer = self.controllers.try_each(&GetRoom { cell: self.cell, copies }, limit).await;
        answer.map_err(|why| NoRoom::Unreachable(why.to_string()))?.map_err(NoRoom::Refused)
    }

    pub async fn serve(&self, office: &Office) {
        loop {
            self.has_work.set(false);
            let trouble = self.bring_into_line(office).await.err();
            if self.trouble.replace(trouble.clone()) != trouble && trouble.is_some() {
                tracing::warn!("{}", self.excuse());
            }
            match trouble {
                Some(_) => office.host.sleep(RETRY).await,
                None => {
                    _ = office.host.timeout(CENSUS_EVERY, self.stirred.until(|| self.has_work.get())).await
                }
            }
        }
    }

    async fn bring_into_line(&self, office: &Office) -> Result<(), String> {
        loop {
            let census = self.ask(&TakeCensus { cell: self.cell }, WORK_WITHIN).await?;
            // Confirmed after the census, so any successor's first census comes later and voids this permit.
            let amend = office.change(|ledger| ledger.reconcile(self.cell, &census)).await;
            match amend.map_err(|deposed| deposed.to_string())? {
                Some(amend) => self.ask(&amend, WORK_WITHIN).await?,
                None => return Ok(()),
            }
        }
    }

    async fn ask<C: Call<Reply = Outcome<T>>, T>(&self, call: &C, limit: Duration) -> Result<T, String> {
        self.controllers.try_each(call, limit).await.map_err(|unreachable| unreachable.to_string())?
    }
}
