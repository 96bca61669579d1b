//! What is sent to nodes.

use std::ops::Deref;

use bytes::{Bytes, BytesMut};
use weir_core::{Geometry, Row, Stripe, slot};

/// Slots that a node may have, or their parity.
#[derive(Clone)]
pub struct Protected(pub(super) Bytes);

impl Protected {
    /// Takes what nodes have made or hold already, such as a bitmap or the mark of a lost slot, so that it is stored again
    /// unchanged.
    pub fn known_to_nodes(stored: Bytes) -> Self {
        Self(stored)
    }

    /// Returns some of the slots, which keep the buffer of all.
    pub fn slice(&self, first: u32, count: u32) -> Self {
        Self(slot::slice(&self.0, first, count))
    }

    /// Returns each piece's share of slots that begin a row of a stripe. Of a single row, no data is copied but for padding.
    pub fn cut(self, stripe: Stripe) -> Vec<Self> {
        let cut_row = |Row { extent_slots: slots, .. }| {
            weir_erasure::cut_row(stripe, slot::slice(&self.0, slots.start, slots.len() as u32))
        };
        let mut rows = Vec::from_iter(Geometry::new(stripe, slot::count(&self.0)).rows().map(cut_row));
        if rows.len() == 1 {
            return rows.remove(0).into_iter().map(Self).collect();
        }
        let part = |piece: usize| Vec::from_iter(rows.iter().map(|units| &units[piece][..])).concat().into();
        (0..stripe.width()).map(part).map(Self).collect()
    }
}

impl Deref for Protected {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Protected> for Bytes {
    #[inline]
    fn from(slots: Protected) -> Bytes {
        slots.0
    }
}

/// Gathers protected slots into one buffer.
#[derive(Default)]
pub struct ProtectedRow(pub(super) BytesMut);

impl ProtectedRow {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(BytesMut::with_capacity(bytes))
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.0.reserve(bytes);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, slots: &Protected) {
        self.0.extend_from_slice(slots);
    }

    /// Returns all that has been pushed, and leaves the row empty.
    pub fn take(&mut self) -> Protected {
        Protected(std::mem::take(&mut self.0).freeze())
    }
}
