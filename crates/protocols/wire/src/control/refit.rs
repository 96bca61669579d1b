//! How a gateway is asked to **refit** an extent: to rewrite it with the protections that it was written without.
//!
//! Those are signatures, a twin of its bitmap, and repeats of a checkpoint's summary. No node can add them, since none may
//! learn a key.

use std::num::NonZeroU64;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Layout, PieceId, SessionId};

use crate::control::{Extent, ExtentKey};

/// The gateway compares all pieces of the sealed extent, and writes its slots to new pieces. Every slot keeps
/// its number. It answers with [`Refitted`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refit {
    pub gate: Gate<10>,
    pub extent: Extent,
    /// The key that the extent has or is to get.
    pub key: Option<ExtentKey>,
    /// These are to be added.
    pub repeats: Option<Repeats>,
    pub new_layout: Layout,
    /// The length with the repeats, and with the twin of any bitmap.
    pub new_slots: u32,
}

/// Slots of a checkpoint's summary that a refit has stored again, under new numbers at the extent's end. They are live for
/// as long as the slots that they repeat, so no checkpoint has to name them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeats {
    /// These are in rising order.
    pub slots: Vec<u32>,
    /// They follow from this number on, so many times.
    pub from: u32,
    pub times: u8,
}

impl Repeats {
    pub fn numbers(&self) -> Range<u32> {
        self.from..self.from + self.slots.len() as u32 * u32::from(self.times)
    }

    /// Returns the numbers under which a slot is repeated.
    pub fn of(&self, slot: u32) -> impl Iterator<Item = u32> {
        let nth = self.slots.binary_search(&slot).into_iter();
        nth.flat_map(|nth| self.numbers().skip(nth).step_by(self.slots.len()))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refitted {
    pub gate: Gate<10>,
    pub session: SessionId,
    /// The first of the new pieces, which no other order has.
    pub piece: PieceId,
    /// The signature of the extent's bitmap, if it has one.
    pub outcome: Result<Option<NonZeroU64>, NotRefitted>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotRefitted {
    /// A piece could not be read or written.
    Failed,
    /// The pieces disagree, and too few of them agree to show which is false.
    Disputed,
}
