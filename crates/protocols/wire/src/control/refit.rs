//! How a gateway is asked to **refit** an extent: to rewrite it with the protections that it was written without.
//!
//! Those are signatures, a twin of its bitmap, and repeats of a checkpoint's summary. No node can add them, since none may
//! learn a key.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{Layout, PieceId, SessionId};
use weir_format::protection::ExtentKey;

use crate::types::lost_slots::LostSlots;
use crate::types::{Extent, Repeats};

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
    /// These lack signatures although the extent has a key. They get them at an operator's word.
    pub vouched_for: Added<11, LostSlots>,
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
