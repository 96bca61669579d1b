//! Lists, follows and cancels the jobs of movers.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::Serialize;
use weir_commands::shipments::{CancelShipment, Kind, ListShipments, PER_PAGE, ShipmentId, ShipmentReport};
use weir_wire::{AdminError, refusal};

use crate::client::those_up;
use crate::{Client, Progress, Result};

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const SILENT_AFTER: Duration = Duration::from_secs(1);
const LOOKS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Waiting,
    Running,
    Done,
    Failed,
}

impl State {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Done | Self::Failed)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Shipment {
    #[serde(serialize_with = "as_text")]
    pub id: ShipmentId,
    pub kind: Kind,
    /// The backup's name.
    pub name: String,
    pub target: String,
    pub volume: Option<String>,
    pub state: State,
    pub mover: Option<String>,
    /// How far into the volume it has come.
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// What holds it up, if anything does.
    pub setback: Option<String>,
    /// An instant restore or an import goes on, but cannot end until this has been mended.
    pub fault: Option<AdminError>,
    pub error: Option<AdminError>,
}

fn as_text<S: serde::Serializer>(id: &ShipmentId, to: S) -> std::result::Result<S::Ok, S::Error> {
    to.collect_str(id)
}

impl From<ShipmentReport> for Shipment {
    fn from(report: ShipmentReport) -> Self {
        let ShipmentReport {
            id,
            kind,
            backup: name,
            target,
            volume,
            mover,
            done_bytes,
            total_bytes,
            setback,
            fault,
            end,
        } = report;
        let state = match (&end, &mover) {
            (None, None) => State::Waiting,
            (None, Some(_)) => State::Running,
            (Some(Ok(())), _) => State::Done,
            (Some(Err(_)), _) => State::Failed,
        };
        let error = end.and_then(Result::err);
        let setback = setback.or(fault.as_ref().map(|why| why.message.clone()));
        Self { id, kind, name, target, volume, state, mover, done_bytes, total_bytes, setback, fault, error }
    }
}

fn unknown(id: ShipmentId) -> AdminError {
    refusal!(NoSuchShipment, "there is no shipment {id}")
}

impl Client {
    /// This and the next are for the client of one cell.
    pub(super) async fn shipment_here(&self, id: ShipmentId) -> Result<Option<Shipment>> {
        let mut page =
            self.ask(&ListShipments { gate: self.gate_of_version_11().await?, from: id, most: 1 }).await?;
        Ok(page.pop().filter(|it| it.id == id).map(Into::into))
    }

    pub(super) async fn cancel_here(&self, id: ShipmentId) -> Result<()> {
        self.order(&CancelShipment { gate: self.gate_of_version_11().await?, id }).await
    }

    /// A cell that gives no answer matters only if no other has the shipment.
    async fn find_shipment(&self, id: ShipmentId) -> Result<(&Client, Shipment)> {
        let looks =
            self.own_cells().await?.into_iter().map(async |cell| (cell, cell.shipment_here(id).await));
        let (mut looks, mut why) = (stream::FuturesUnordered::from_iter(looks), unknown(id));
        while let Some((cell, look)) = looks.next().await {
            match look {
                Ok(Some(found)) => return Ok((cell, found)),
                Ok(None) => {}
                Err(silence) => why = silence,
            }
        }
        Err(why)
    }

    /// Finds what an earlier try of a request has begun. A cell that is down holds no request up, so the second part of the
    /// answer says why there may be such a shipment all the same.
    pub(super) async fn earlier_try(&self, id: ShipmentId) -> Result<(Option<Shipment>, Option<AdminError>)> {
        let looks = self.ask_each_briefly(SILENT_AFTER, async |cell| cell.shipment_here(id).await).await?;
        let (found, silence) = those_up(looks)?;
        Ok((found.into_iter().flatten().next(), silence))
    }

    pub async fn shipment(&self, id: ShipmentId) -> Result<Shipment> {
        Ok(self.find_shipment(id).await?.1)
    }

    /// Returns it as it has ended, which may have been by itself.
    pub async fn cancel_shipment(&self, id: ShipmentId) -> Result<Shipment> {
        self.check_may::<CancelShipment>()?;
        let (cell, _) = self.find_shipment(id).await?;
        cell.cancel_here(id).await?;
        cell.shipment_here(id).await.map_err(AdminError::in_part)?.ok_or_else(|| unknown(id))
    }

    pub async fn list_shipments(&self) -> Result<Vec<Shipment>> {
        let mut all = Vec::<Shipment>::new();
        for cell in self.cells().await? {
            let (gate, mut next) = (cell.gate_of_version_11().await?, Some(ShipmentId(0)));
            while let Some(from) = next {
                let page = cell.ask(&ListShipments { gate, from, most: PER_PAGE as u32 }).await?;
                next = page.get(PER_PAGE - 1).and_then(|last| last.id.0.checked_add(1)).map(ShipmentId);
                all.extend(page.into_iter().map(Into::into));
            }
        }
        all.sort_by(|a, b| (a.state.has_ended(), &a.name).cmp(&(b.state.has_ended(), &b.name)));
        Ok(all)
    }

    /// Returns once all have ended, and fails if one has. It outlasts the death of any process. `tell` is given what holds one up.
    pub async fn await_shipments(
        &self,
        mut all: Vec<Shipment>,
        tell: &dyn Fn(Progress, Option<&str>),
    ) -> Result<Vec<Shipment>> {
        loop {
            let open = Vec::from_iter(all.iter().filter(|it| !it.state.has_ended()).map(|it| it.id));
            if open.is_empty() {
                break;
            }
            self.host().sleep(BETWEEN_LOOKS).await;
            let mut seen = match open.len() {
                ..=LOOKS_AT_ONCE => {
                    futures::future::try_join_all(open.iter().map(|&id| self.shipment(id))).await
                }
                _ => self.list_shipments().await,
            }
            .map(|seen| BTreeMap::from_iter(seen.into_iter().map(|it| (it.id, it))));
            let silence = match &mut seen {
                Ok(seen) => {
                    for it in all.iter_mut().filter(|it| !it.state.has_ended()) {
                        *it = seen.remove(&it.id).ok_or_else(|| unknown(it.id))?;
                    }
                    None
                }
                Err(why) if why.class.is_worth_retrying() => Some(&*why.message),
                Err(why) => return Err(why.clone()),
            };
            if let Some((volume, why)) = all.iter().find_map(|it| it.volume.as_ref().zip(it.fault.clone())) {
                return Err(
                    why.context(format!("volume '{volume}' lacks a part of its source until this is mended"))
                );
            }
            let sum = |bytes: fn(&Shipment) -> u64| all.iter().map(bytes).sum();
            let progress =
                Progress { done_bytes: sum(|it| it.done_bytes), total_bytes: sum(|it| it.total_bytes) };
            tell(progress, silence.or(all.iter().find_map(|it| it.setback.as_deref())));
        }
        match all.iter().find_map(|it| Some((it, it.error.clone()?))) {
            Some((Shipment { kind: Kind::Restore | Kind::Import, volume: Some(volume), .. }, why)) => {
                Err(why.context(format!("volume '{volume}' is not restored, and can only be deleted")))
            }
            Some((failed, why)) => Err(why.context(failed.name.clone())),
            None => Ok(all),
        }
    }
}
