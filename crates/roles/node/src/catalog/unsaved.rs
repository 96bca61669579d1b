//! Tracks the records that have changed, until they are first in the journal and then in their spindles'
//! tables.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::PieceId;

use crate::format::{Address, DeviceId};

#[derive(Default)]
pub struct Unsaved {
    /// The records for the next commit to log, with their spindles.
    pub unlogged: BTreeMap<PieceId, DeviceId>,
    /// Journal slots that an old record of a piece on this spindle still needs. They are free once it is replaced.
    pub released: Vec<(DeviceId, Address)>,
    /// The pieces whose records each table lacks, apart from those that a checkpoint is writing to it now.
    dirty: BTreeMap<DeviceId, BTreeSet<PieceId>>,
    checkpointing: BTreeMap<DeviceId, BTreeSet<PieceId>>,
}

impl Unsaved {
    pub fn note(&mut self, piece: PieceId, spindle: DeviceId) {
        self.unlogged.insert(piece, spindle);
        self.dirty.entry(spindle).or_default().insert(piece);
    }

    /// Whether the spindle's table may be behind on this piece.
    pub fn is_dirty(&self, piece: PieceId, spindle: DeviceId) -> bool {
        let has_piece =
            |sets: &BTreeMap<_, BTreeSet<_>>| sets.get(&spindle).is_some_and(|set| set.contains(&piece));
        has_piece(&self.dirty) || has_piece(&self.checkpointing)
    }

    pub fn dirty_records(&self, spindle: DeviceId) -> usize {
        self.dirty.get(&spindle).map_or(0, BTreeSet::len)
    }

    pub fn all_dirty_records(&self) -> usize {
        self.dirty.values().map(BTreeSet::len).sum()
    }

    pub fn all_dirty(&self) -> impl Iterator<Item = (PieceId, DeviceId)> {
        let sets = self.dirty.iter().chain(&self.checkpointing);
        sets.flat_map(|(&spindle, pieces)| pieces.iter().map(move |&piece| (piece, spindle)))
    }

    /// Returns the pieces whose records are to be written. They stay dirty until [`Unsaved::end_checkpoint`].
    pub fn begin_checkpoint(&mut self, spindle: DeviceId) -> Vec<PieceId> {
        let pieces = self.checkpointing.entry(spindle).or_default();
        pieces.append(self.dirty.entry(spindle).or_default());
        pieces.iter().copied().collect()
    }

    /// Call this only if the checkpoint is durable. Otherwise the next checkpoint takes its pieces too.
    pub fn end_checkpoint(&mut self, spindle: DeviceId) {
        self.checkpointing.remove(&spindle);
    }

    pub fn remove_spindle(&mut self, spindle: DeviceId) {
        self.dirty.remove(&spindle);
        self.checkpointing.remove(&spindle);
    }
}
