//! Keeps one cell in line with the records. Each cell has its own envoy, so one that is down holds up no other.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::lock::Mutex;
use weir_core::CellId;
use weir_host::{Host, Signal};
use weir_wire::Controllers;
use weir_wire::admin::Outcome;
use weir_wire::control::Answer;
use weir_wire::directory::{CheckDeletion, Declined, GetRoom, GetVolumeList, MarkForDeletion, Marking, Room};
use weir_wire::rpc::Call;

use crate::office::Office;

const WORK_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(200);
/// A volume list with no cause finds out if a cell has been restored from a backup.
const VOLUME_LIST_EVERY: Duration = Duration::from_secs(300);

pub enum NoRoom {
    Refused(String),
    Unreachable(String),
}

pub struct Envoy {
    pub cell: CellId,
    controllers: Controllers,
    /// This is held from a volume list until its permit has been used, since another volume list would void that.
    permit_in_use: Mutex<()>,
    has_work: Cell<bool>,
    stirred: Signal,
    /// Why the last attempt failed, if it did.
    trouble: RefCell<Option<String>>,
}

impl Envoy {
    pub fn new(host: &Host, cell: CellId, controllers: &[String]) -> Self {
        Self {
            cell,
            controllers: Controllers::new(host, controllers),
            permit_in_use: Mutex::default(),
            has_work: Cell::new(false),
            stirred: Signal::default(),
            trouble: RefCell::default(),
        }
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

    /// Keeps asking for as long as a failover in the cell may take.
    pub async fn call<C: Call<Reply = Answer<T>>, T>(
        &self,
        host: &Host,
        call: &C,
        patience: Duration,
    ) -> Result<T, String> {
        let answer = host.timeout(patience, self.controllers.call(call)).await;
        answer.map_err(|_| format!("cell {} does not answer", self.cell))
    }

    /// Fails if one of the volumes has a snapshot. A cell that does not answer within the `limit` has no objection.
    pub async fn check_deletion(&self, names: Vec<String>, limit: Duration) -> Result<(), String> {
        self.controllers.try_each(&CheckDeletion { names }, limit).await.unwrap_or(Ok(()))
    }

    /// Keeps trying for as long as a failover in the cell may take.
    pub async fn mark_for_deletion(
        &self,
        office: &Office,
        names: &[String],
        patience: Duration,
    ) -> Result<(), String> {
        let deadline = office.host.now() + patience;
        loop {
            let why = match self.try_to_mark(office, names).await {
                Ok(Ok(Marking::Done)) => return Ok(()),
                Ok(Err(in_use)) => return Err(in_use),
                Ok(Ok(Marking::TryAgain)) => "there has been another volume list".into(),
                Err(why) => why,
            };
            if office.host.now() >= deadline {
                return Err(format!(
                    "cannot tell what is in use in cell {} (--force deletes regardless): {why}",
                    self.cell
                ));
            }
            office.host.sleep(RETRY).await;
        }
    }

    /// The inner error says which volume is in use. As with an amendment, any later volume list voids the call or sees the marks.
    async fn try_to_mark(
        &self,
        office: &Office,
        names: &[String],
    ) -> Result<Result<Marking, String>, String> {
        let _permit_in_use = self.permit_in_use.lock().await;
        let permit = self.ask(&GetVolumeList { cell: self.cell }, WORK_WITHIN).await?.permit;
        office.read(|_| ()).await.map_err(|deposed| deposed.to_string())?;
        let call = MarkForDeletion { permit, names: names.to_vec() };
        self.controllers.try_each(&call, WORK_WITHIN).await.map_err(|unreachable| unreachable.to_string())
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
                    _ = office
                        .host
                        .timeout(VOLUME_LIST_EVERY, self.stirred.until(|| self.has_work.get()))
                        .await
                }
            }
        }
    }

    async fn bring_into_line(&self, office: &Office) -> Result<(), String> {
        loop {
            let _permit_in_use = self.permit_in_use.lock().await;
            let volume_list = self.ask(&GetVolumeList { cell: self.cell }, WORK_WITHIN).await?;
            // Confirmed after the volume list, so any successor's first volume list comes later and voids this permit.
            let change_volumes =
                office.change(|volume_index| volume_index.reconcile(self.cell, &volume_list)).await;
            let Some(change_volumes) = change_volumes.map_err(|deposed| deposed.to_string())? else {
                return Ok(());
            };
            let declined = self.ask(&change_volumes, WORK_WITHIN).await?;
            if declined != Declined::default() {
                office
                    .change(|volume_index| volume_index.withdraw(&declined))
                    .await
                    .map_err(|deposed| deposed.to_string())?;
            }
        }
    }

    async fn ask<C: Call<Reply = Outcome<T>>, T>(&self, call: &C, limit: Duration) -> Result<T, String> {
        self.controllers.try_each(call, limit).await.map_err(|unreachable| unreachable.to_string())?
    }
}
