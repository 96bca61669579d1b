//! A barrier among the owners of volumes that are cut at the same instant. The controller keeps its state.
//!
//! Each owner fixes its cut, and then sends nothing to its log until it hears that all have. So whatever a client
//! does because of a write above one cut is above all the others too. That needs no clock.

use std::time::Duration;

use weir_wire::control::versions::{CutId, CutStage, Meet, Met};

use crate::error::IoError;
use crate::ownership::Ownership;

pub struct CutBarrier<'a> {
    ownership: &'a Ownership,
    cut: CutId,
}

impl<'a> CutBarrier<'a> {
    pub fn new(ownership: &'a Ownership, cut: CutId) -> Self {
        Self { ownership, cut }
    }

    /// Says that this volume has reached `stage`, and returns whether all the others reach it in time too.
    pub async fn all_reach(&self, stage: CutStage, within: Duration) -> Result<bool, IoError> {
        let met = async {
            loop {
                match self.tell(stage).await? {
                    Met::NotYet => {}
                    met => return Ok(met == Met::All),
                }
            }
        };
        self.ownership.host.timeout(within, met).await.unwrap_or(Ok(false))
    }

    pub async fn give_up(&self) -> Result<(), IoError> {
        self.tell(CutStage::GaveUp).await.map(drop)
    }

    async fn tell(&self, stage: CutStage) -> Result<Met, IoError> {
        let Ownership { info, epoch, .. } = self.ownership;
        self.ownership.change(&Meet { cut: self.cut, volume: info.id, epoch: *epoch, stage }).await
    }
}
