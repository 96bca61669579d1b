//! Remembers which pieces more than one volume keeps on flash, as clones do with their template's.
//!
//! A kept slot does not say who has asked for it. So no volume may release the slots of such a piece, which are left to lapse.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{FlashClass, PieceId};
use weir_host::Instant;
use weir_wire::node::Keeper;

/// A volume that needs a piece asks for it twice in this time.
const REMEMBERED_FOR: Duration = FlashClass::RENEWED_WITHIN.saturating_mul(2);

#[derive(Default)]
pub struct Keepers(BTreeMap<PieceId, Asked>);

struct Asked {
    last_by: Keeper,
    last_at: Instant,
    /// When any other volume last asked.
    by_other_at: Option<Instant>,
}

impl Keepers {
    pub fn note(&mut self, now: Instant, piece: PieceId, keeper: Keeper) {
        let by_other_at = self.asked_by_other_at(piece, keeper);
        self.0.insert(piece, Asked { last_by: keeper, last_at: now, by_other_at });
    }

    pub fn is_alone(&self, now: Instant, piece: PieceId, keeper: Keeper) -> bool {
        self.asked_by_other_at(piece, keeper).is_none_or(|at| now - at >= REMEMBERED_FOR)
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, asked| now - asked.last_at < REMEMBERED_FOR);
    }

    fn asked_by_other_at(&self, piece: PieceId, keeper: Keeper) -> Option<Instant> {
        let asked = self.0.get(&piece)?;
        if asked.last_by == keeper { asked.by_other_at } else { Some(asked.last_at) }
    }
}
