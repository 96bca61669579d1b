//! The controller's record of one extent, as gateways get it.

use std::num::NonZeroU64;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{Epoch, ExtentNumber, Incarnation, Layout, VolumeId};
use weir_format::extent::Shape;
use weir_format::protection::{ExtentKey, KeyId, Protection, VolumeKey};
use weir_format::runs::Rectangle;

use crate::types::lost_slots::Losses;

/// The controller's record of one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub number: ExtentNumber,
    pub origin: Origin,
    pub state: ExtentState,
    /// This rises with each change of layout.
    pub version: u32,
    pub layout: Layout,
    /// The length that it had, with any repeats, if it has been squeezed since. Its pieces then begin with a
    /// [`SlotBitmap`](weir_core::SlotBitmap), and the length in its state is what they hold now, with that bitmap.
    pub squeezed_from: Option<u32>,
    /// Gateways sign its slots with this. One that was opened without credentials, or before version 9, has none
    /// until it has been [rewritten](Refit).
    pub key: Added<9, ExtentKey>,
    /// A node writes the bitmap of a squeezed extent, so its [signature](ExtentKey::sign_bitmap) is kept here.
    pub bitmap_signature: Added<9, NonZeroU64>,
    pub losses: Added<10, Box<Losses>>,
    /// When it was sealed, in seconds of the cell's own clock.
    pub sealed_at: Added<10, u32>,
    /// This is set if it has a bitmap, and ends with that again.
    pub has_twin: Added<10, ()>,
    pub repeats: Added<10, Box<Repeats>>,
    /// A cold extent always has this, and any other once a flush has taken its first keys. See [`Self::rectangle`].
    pub rectangle: Added<11, Rectangle>,
    /// This is set if its origin is [`Origin::Cold`].
    pub cold: Added<11, Cold>,
}

impl Extent {
    pub fn protection(&self) -> Protection {
        Protection::of(self.key.get().copied())
    }

    /// Returns its creator's key, if it is encrypted.
    pub fn volume_key(&self) -> Option<VolumeKey> {
        self.key.get()?.volume_key()
    }

    /// Names that key, if this is a record as it is stored.
    pub fn lock(&self) -> Option<KeyId> {
        self.key.get()?.lock()
    }

    /// One that is not signed stays as it is, since its secret would be the salt.
    pub fn encrypt_with(&mut self, volume_key: VolumeKey) {
        self.key = self.key.map(|key| key.encrypting(volume_key));
    }

    /// Returns what it still answers for.
    pub fn rectangle(&self) -> Rectangle {
        self.rectangle.get().copied().unwrap_or_else(|| Rectangle::of_log(self.number))
    }

    /// Returns `None` unless it is a cold extent that has been committed.
    pub fn contents(&self) -> Option<Contents> {
        match self.cold.get()? {
            Cold::Writing { .. } => None,
            Cold::Committed(contents) => Some(*contents),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cold {
    /// The extent is open, and has the order's rectangle. It is no source, and is in no grant.
    Writing {
        volume: VolumeId,
        epoch: Epoch,
        worker: Worker,
        serial: u64,
    },
    Committed(Contents),
}

/// A version's owner has so many workers, each of which writes one output at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker(pub u8);

impl Worker {
    pub const MERGER: Self = Self(0);
    pub const FLUSHER: Self = Self(1);
    pub const COUNT: usize = 8;

    /// The others help the merger, but only with the room and the spindles that are to spare.
    pub fn is_helper(self) -> bool {
        self.0 > Self::FLUSHER.0
    }
}

/// What a cold extent holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub shape: Shape,
    /// What the map counts for the entries: 4,096 for a block, and a page's own length.
    pub plain_bytes: u64,
    pub lost_entries: u32,
    /// It has not been through a merge of flushes.
    pub is_fresh: bool,
}

/// Which part of a gateway wrote an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The extent is appended to, and is replayed after a crash.
    Log,
    /// The extent is written in one go, and is never replayed.
    Cleaner,
    /// The extent is the output of a flush or a merge.
    Cold(Gate<11>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentState {
    Open {
        capacity_slots: u32,
        /// The incarnation of each node of the layout, when the extent was placed.
        incarnations: Vec<Incarnation>,
    },
    Sealed {
        slots: u32,
    },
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
