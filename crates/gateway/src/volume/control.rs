//! What an owner asks of the controller. Each change is conditional on its epoch, and a refusal deposes it.

use std::pin::pin;

use futures::future::{Either, select};
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{ExtentId, ExtentNumber, NodeId, Stamp};
use weir_wire::control::{
    Answer, Describe, Extent, ExtentState, Grade, Intake, Open, Opened, Origin, Purpose, Refusal, Seal,
};
use weir_wire::rpc::Call;

use super::{IoError, Volume};

/// A new extent.
pub struct Placed {
    pub extent: Extent,
    pub grade: Grade,
    pub stamp: Stamp,
    /// The nodes that we asked not to have.
    pub avoided: Vec<NodeId>,
}

pub enum NoRoom {
    JustNow,
    /// Writes that this rules out must be refused.
    Full(Intake),
}

impl Volume {
    /// Waits as long as it takes for a controller, unless the volume closes.
    async fn ask<C: Call<Reply = Answer<T>>, T>(&self, call: &C) -> Result<T, IoError> {
        match select(pin!(self.closed()), pin!(self.cell.controllers.call(call))).await {
            Either::Left(_) => Err(IoError::Closed),
            Either::Right((reply, _)) => Ok(reply),
        }
    }

    pub async fn change<C: Call<Reply = Answer<Result<T, Refusal>>>, T>(
        &self,
        call: &C,
    ) -> Result<T, IoError> {
        self.ask(call).await?.map_err(|refusal| {
            tracing::warn!(volume = self.info.name, %refusal, "deposed");
            self.close();
            IoError::Closed
        })
    }

    pub async fn open(
        &self,
        purpose: Purpose,
        slots: u32,
        waiting_slots: u32,
        mut avoid: Vec<NodeId>,
    ) -> Result<Result<Placed, NoRoom>, IoError> {
        let _in_turn = self.extents.opening.lock().await;
        avoid.extend(self.cell.nodes.to_avoid());
        let (volume, epoch, number) = (self.info.id, self.epoch, self.extents.take_number());
        let open = Open {
            volume,
            epoch,
            number,
            purpose,
            slots,
            waiting_slots,
            avoid,
            garbage: self.upkeep.garbage(),
        };
        let opened = self.change(&open).await?;
        self.extents.was_refused.set(!matches!(opened, Opened::Extent { .. }));
        match opened {
            Opened::Extent { extent, grade, space, stamp } => {
                self.cell.hear_of(space);
                let is_sound = matches!(&extent.state, ExtentState::Open { capacity_slots, incarnations }
                    if *capacity_slots <= MAX_EXTENT_SLOTS && incarnations.len() == extent.layout.pieces().len());
                if !is_sound || extent.number != number {
                    return Ok(Err(NoRoom::JustNow));
                }
                self.extents.insert(&extent, self.host().now());
                Ok(Ok(Placed { extent, grade, stamp, avoided: open.avoid }))
            }
            Opened::Wait { space } => {
                self.cell.hear_of(space);
                self.upkeep.stir();
                Ok(Err(NoRoom::JustNow))
            }
            Opened::Full { space } => {
                self.cell.hear_of(space);
                Ok(Err(NoRoom::Full(self.intake())))
            }
        }
    }

    pub async fn seal(&self, lengths: &[(ExtentNumber, u32)]) -> Result<(), IoError> {
        let (volume, epoch, garbage) = (self.info.id, self.epoch, self.upkeep.garbage());
        self.change(&Seal { volume, epoch, lengths: lengths.to_vec(), garbage }).await?;
        lengths.iter().for_each(|&(number, slots)| self.extents.set_length(number, slots));
        Ok(())
    }

    /// Has an open extent sealed, at the controller's wish.
    pub async fn close_extent(&self, number: ExtentNumber) {
        let _no_opening_under_way = self.extents.opening.lock().await;
        let origin = self.extents.all().entry(number).map(|entry| entry.origin);
        match origin {
            Some(Origin::Log) => self.log.move_on_from(number),
            Some(Origin::Cleaner) => {}
            // A late repeat of an opening that we had given up on.
            None if number < self.extents.next_number() => drop(self.seal(&[(number, 0)]).await),
            None => {}
        }
    }

    /// Catches up with a repair or an encoding that we have had no news of.
    pub async fn refresh(&self, number: ExtentNumber) -> Result<(), IoError> {
        if let Some(extent) =
            self.ask(&Describe { extent: ExtentId { volume: self.info.id, number } }).await?
        {
            self.extents.update(&extent);
        }
        Ok(())
    }
}
