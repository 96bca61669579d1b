//! Slots that stay in memory while they are in the journal, so that destaging and compaction need not read them back.
//!
//! These are only second copies, and no client's read is served from them. Whatever is not here is read from the journal.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_core::slot;

/// This is about 64 MiB, which holds the pieces of a stream until their spindles have taken them. Large runs keep the
/// buffers that they arrived in, and small ones are copied.
const MAX_SLOTS: u32 = 16_384;

/// Consecutive salted slots of a piece.
struct BufferedRun {
    first: u32,
    slots: Bytes,
    /// How many slots the buffer had taken before this run, which tells its age.
    slots_before: u64,
}

#[derive(Default)]
pub struct WriteBuffer {
    /// Each piece's runs are in order, and may have gaps between them.
    pieces: FxHashMap<PieceId, VecDeque<BufferedRun>>,
    slots: u32,
    taken_slots: u64,
}

impl BufferedRun {
    fn indices(&self) -> Range<u32> {
        self.first..self.first + slot::count(&self.slots)
    }
}

impl WriteBuffer {
    /// Keeps a run that follows all others of its piece. The oldest runs make room for it.
    pub fn push(&mut self, piece: PieceId, first: u32, slots: Bytes) {
        let (count, runs) = (slot::count(&slots), self.pieces.entry(piece).or_default());
        assert!(runs.back().is_none_or(|last| last.indices().end <= first), "runs are buffered in order");
        runs.push_back(BufferedRun { first, slots, slots_before: self.taken_slots });
        self.slots += count;
        self.taken_slots += u64::from(count);
        if self.slots > MAX_SLOTS {
            self.evict();
        }
    }

    /// Returns the buffered parts of the `wanted` slots, in order, with the index at which each starts.
    pub fn find(&self, piece: PieceId, wanted: Range<u32>) -> impl Iterator<Item = (u32, Bytes)> {
        let from_first_wanted = move |runs| {
            VecDeque::range(
                runs,
                VecDeque::partition_point(runs, |run: &BufferedRun| run.indices().end <= wanted.start)..,
            )
        };
        self.pieces.get(&piece).into_iter().flat_map(from_first_wanted).map_while(move |run| {
            let (first, end) = (run.first.max(wanted.start), run.indices().end.min(wanted.end));
            (first < end).then(|| (first, slot::slice(&run.slots, first - run.first, end - first)))
        })
    }

    /// Drops the runs that have no slot in `kept` or go on beyond it. A run that only starts before it stays whole,
    /// since it takes its memory for as long as any of it is left.
    pub fn keep_only(&mut self, piece: PieceId, kept: Range<u32>) {
        let Some(runs) = self.pieces.get_mut(&piece) else { return };
        while let Some(run) = runs
            .pop_front_if(|run| run.indices().end <= kept.start)
            .or_else(|| runs.pop_back_if(|run| run.indices().end > kept.end))
        {
            self.slots -= slot::count(&run.slots);
        }
        if runs.is_empty() {
            self.pieces.remove(&piece);
        }
    }

    /// Evicts the oldest runs until an eighth of the buffer is free, so that not every new run needs a scan
    /// of all pieces.
    fn evict(&mut self) {
        let oldest_kept = self.taken_slots - u64::from(MAX_SLOTS / 8 * 7);
        self.pieces.retain(|_, runs| {
            while let Some(run) = runs.pop_front_if(|run| run.slots_before < oldest_kept) {
                self.slots -= slot::count(&run.slots);
            }
            !runs.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: PieceId = PieceId(1);

    /// Each slot is filled with the low byte of its index.
    fn slots(indices: Range<u32>) -> Bytes {
        indices.map(|index| [index as u8; slot::SLOT_BYTES]).collect::<Vec<_>>().concat().into()
    }

    fn holding(runs: impl IntoIterator<Item = Range<u32>>) -> WriteBuffer {
        let mut buffer = WriteBuffer::default();
        runs.into_iter().for_each(|indices| buffer.push(PIECE, indices.start, slots(indices)));
        buffer
    }

    fn found(buffer: &WriteBuffer, wanted: Range<u32>) -> Vec<Range<u32>> {
        let check = |(first, run): (u32, Bytes)| {
            let indices = first..first + slot::count(&run);
            assert!(run == slots(indices.clone()));
            indices
        };
        buffer.find(PIECE, wanted).map(check).collect()
    }

    #[test]
    fn runs_are_found_until_they_leave_the_journal() {
        let mut buffer = holding([0..10, 10..100, 100..101, 110..200]);
        assert_eq!(found(&buffer, 50..150), [50..100, 100..101, 110..150]);
        buffer.keep_only(PIECE, 90..180);
        assert_eq!(found(&buffer, 0..200), [10..100, 100..101]);
        buffer.keep_only(PIECE, 0..0);
        assert!(buffer.slots == 0 && buffer.pieces.is_empty());
    }

    #[test]
    fn the_oldest_runs_make_room() {
        let buffer = holding([0..4000, 4000..16_000, 16_000..16_400]);
        assert_eq!((found(&buffer, 0..20_000), buffer.slots), (vec![4000..16_000, 16_000..16_400], 12_400));
    }
}
