//! Tells which slots are lost, and whether one has come back.

use weir_format::protection::Revealed;
use weir_wire::node::Class;
use weir_wire::types::lost_slots::Harm;

use super::retry::REFRESH_WITHIN;
use super::{ExtentReader, Failure, ReadOptions};
use crate::extents::Location;

impl ExtentReader {
    /// Whether a restore has brought back the record of the slot's extent.
    pub fn is_from_backup(&self, at: Location) -> bool {
        at.extent().precedes_restore(self.extents.next_number())
    }

    pub fn is_marked_lost(&self, at: Location) -> bool {
        self.extents.has_lost(at, 1)
    }

    /// Makes one attempt to read a slot, by the layout that its extent has now.
    pub async fn fetch_afresh(&self, at: Location) -> Result<Revealed, Failure> {
        let _ = self.host().timeout(REFRESH_WITHIN, self.extents.refresh(at.extent())).await;
        self.fetch(at, 1, ReadOptions::plain(Class::Client)).await
    }

    /// Gets what [`Self::is_harmed`] needs to know of an extent.
    pub async fn prepare_for(&self, harm: &Harm) {
        if !harm.pieces.is_empty() {
            let _ = self.load_bitmap(harm.extent).await;
        }
    }

    /// Whether the harm to a slot's extent keeps it from being read.
    pub fn is_harmed(&self, at: Location, harm: &Harm) -> bool {
        let is_on_a_piece_left = || {
            let planned = self.piece_read(at, 1, ReadOptions::plain(Class::Background));
            planned.is_ok_and(|planned| !harm.pieces.contains(&planned.read.piece))
        };
        harm.slots.contains(at.slot()) || !(harm.pieces.is_empty() || is_on_a_piece_left())
    }
}
