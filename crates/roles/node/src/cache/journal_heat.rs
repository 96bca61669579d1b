//! The heat of slots that are still in the journal. The journal is on flash too, so they are offered to the cache
//! only when they leave it, and those that die before then cost the cache nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Heat, PieceId};

const CHUNK_SLOTS: u32 = 64;
/// The most chunks that are tracked, which is several times what any journal needs. Beyond it, heat is not
/// remembered.
const MAX_CHUNKS: usize = 1 << 18;

type Chunk = [Heat; CHUNK_SLOTS as usize];

#[derive(Default)]
pub struct JournaledHeat {
    pieces: FxHashMap<PieceId, BTreeMap<u32, Chunk>>,
    chunks: usize,
}

impl JournaledHeat {
    pub fn raise(&mut self, piece: PieceId, first: u32, heat: impl ExactSizeIterator<Item = Heat>) {
        if heat.len() == 0 || first > MAX_EXTENT_SLOTS || self.chunks >= MAX_CHUNKS {
            return;
        }
        let chunks = self.pieces.entry(piece).or_default();
        for (index, heat) in (first..).zip(heat) {
            let chunk = chunks.entry(index / CHUNK_SLOTS).or_insert_with(|| {
                self.chunks += 1;
                [Heat::COLD; _]
            });
            let known = &mut chunk[(index % CHUNK_SLOTS) as usize];
            *known = heat.max(*known);
        }
    }

    /// Forgets the heat of `slots`, and returns that of the hottest one.
    pub fn clear(&mut self, piece: PieceId, slots: Range<u32>) -> Heat {
        self.entries(piece, slots).map(|(_, heat)| std::mem::take(heat)).max().unwrap_or(Heat::COLD)
    }

    /// Returns the heat of each of `slots`, or an empty list if none was known. Forgets them and all earlier
    /// slots.
    pub fn take(&mut self, piece: PieceId, slots: Range<u32>) -> Vec<Heat> {
        let mut taken = Vec::new();
        for (index, heat) in self.entries(piece, slots.clone()) {
            taken.resize(slots.len(), Heat::COLD);
            taken[(index - slots.start) as usize] = std::mem::take(heat);
        }
        if let Some(chunks) = self.pieces.get_mut(&piece) {
            let is_needed =
                |number: u32, chunk: &Chunk| number >= slots.end / CHUNK_SLOTS && *chunk != [Heat::COLD; _];
            self.chunks -= chunks
                .extract_if(..=slots.end / CHUNK_SLOTS, |&number, chunk| !is_needed(number, chunk))
                .count();
            if chunks.is_empty() {
                self.pieces.remove(&piece);
            }
        }
        taken
    }

    /// Lists the slots of a piece that are not cold, in order.
    pub fn of(&self, piece: PieceId) -> impl Iterator<Item = (u32, Heat)> {
        let chunks = self.pieces.get(&piece).into_iter().flatten();
        chunks
            .flat_map(|(number, chunk)| (number * CHUNK_SLOTS..).zip(*chunk))
            .filter(|&(_, heat)| heat > Heat::COLD)
    }

    pub fn remove(&mut self, piece: PieceId) {
        self.chunks -= self.pieces.remove(&piece).map_or(0, |chunks| chunks.len());
    }

    pub fn retain(&mut self, keep: impl Fn(PieceId) -> bool) {
        self.chunks -=
            self.pieces.extract_if(|&piece, _| !keep(piece)).map(|(_, chunks)| chunks.len()).sum::<usize>();
    }

    fn entries(&mut self, piece: PieceId, slots: Range<u32>) -> impl Iterator<Item = (u32, &mut Heat)> {
        let chunks = self.pieces.get_mut(&piece).filter(|_| !slots.is_empty());
        let numbers = slots.start / CHUNK_SLOTS..slots.end.div_ceil(CHUNK_SLOTS);
        let chunks = chunks.map(|chunks| chunks.range_mut(numbers)).into_iter().flatten();
        let entries = chunks.flat_map(|(number, chunk)| (number * CHUNK_SLOTS..).zip(chunk));
        entries.filter(move |(index, _)| slots.contains(index))
    }
}
