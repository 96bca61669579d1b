//! Fragments, which are bytes that have been written to parts of blocks. They lie over whatever the map has for
//! those blocks. Nothing here does I/O.
//!
//! They are kept in memory, and stored with each checkpoint's summary. So no extent is ever needed for their sake,
//! and the cleaner need not know of them. A block's fragments are dropped when the block is next written whole or
//! trimmed.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Serialize, Serializer};
use weir_core::ExtentNumber;
use weir_format::protection::Plain;
use weir_host::Instant;

use super::Malformed;
use crate::blocks::{BLOCK, Parts};

/// A fragment takes about this much memory besides its data.
pub const FRAGMENT_OVERHEAD_BYTES: u64 = 96;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PartialBlocks {
    /// The key is the offset in the volume. A fragment lies within one block, and touches no other of that block.
    fragments: BTreeMap<u64, Fragment>,
    data_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
struct Fragment {
    data: Bytes,
    /// This is not stored, so a new owner takes every fragment to be old.
    touched_at: Instant,
    origin: Origin,
}

/// Where a fragment came from, which tells the volume's own from those that it shares with a snapshot. This is not stored.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    /// The extent of its last record, or of the summary that it was read from.
    stored_in: ExtentNumber,
    /// The extent of the last record that was admitted with room for the whole block.
    granted_in: ExtentNumber,
}

impl Origin {
    /// Only a volume that shares nothing keeps this extent.
    const UNKNOWN: Self = Self { stored_in: ExtentNumber(0), granted_in: ExtentNumber(0) };
}

/// The fragments within a range of bytes at one instant, in order, each with its offset in the volume.
pub struct Overlay {
    range: Range<u64>,
    fragments: Vec<(u64, Bytes)>,
}

fn bytes_of(blocks: &Range<u64>) -> Range<u64> {
    blocks.start * BLOCK..blocks.end * BLOCK
}

impl PartialBlocks {
    /// Takes what [`Serialize`] has stored.
    pub(super) fn restore(stored: Vec<(u64, &[u8])>) -> Result<Self, Malformed> {
        let mut partial = Self::default();
        for (offset, data) in stored {
            let is_within_a_block = (1..=BLOCK - offset % BLOCK).contains(&(data.len() as u64));
            if !is_within_a_block || offset >= 1 << 48 {
                return Err(Malformed);
            }
            partial.write(offset, data, Instant::default(), Origin::UNKNOWN);
        }
        Ok(partial)
    }

    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty()
    }

    pub fn data_bytes(&self) -> u64 {
        self.data_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        self.data_bytes + self.fragments.len() as u64 * FRAGMENT_OVERHEAD_BYTES
    }

    /// Returns the first of these blocks that has a fragment.
    pub fn first_among(&self, blocks: &Range<u64>) -> Option<u64> {
        self.fragments.range(bytes_of(blocks)).next().map(|(offset, _)| offset / BLOCK)
    }

    pub fn last_block(&self) -> Option<u64> {
        self.fragments.keys().next_back().map(|offset| offset / BLOCK)
    }

    pub fn note_read_from(&mut self, extent: ExtentNumber) {
        self.fragments.values_mut().for_each(|fragment| fragment.origin.stored_in = extent);
    }

    /// Whether the volume itself has been granted room for the block by a write to a part of it.
    pub fn has_granted_room(&self, block: u64, keeps: impl Fn(ExtentNumber) -> bool) -> bool {
        self.fragments.range(bytes_of(&(block..block + 1))).any(|(_, one)| keeps(one.origin.granted_in))
    }

    /// Returns the origin of the fragment that has all these bytes, if it is stored in the volume's own room.
    pub fn own_origin_of(&self, bytes: &Range<u64>, keeps: impl Fn(ExtentNumber) -> bool) -> Option<Origin> {
        let (start, one) = self.fragments.range(..=bytes.start).next_back()?;
        (start + one.data.len() as u64 >= bytes.end && keeps(one.origin.stored_in)).then_some(one.origin)
    }

    /// Returns the origin that a record in `extent` gives these bytes. Rewriting an own fragment asks for no room, and
    /// so is granted none.
    pub fn origin_after(
        &self,
        bytes: &Range<u64>,
        extent: ExtentNumber,
        keeps: impl Fn(ExtentNumber) -> bool,
    ) -> Origin {
        let granted_in = self.own_origin_of(bytes, keeps).map_or(extent, |origin| origin.granted_in);
        Origin { stored_in: extent, granted_in }
    }

    /// Lays `data` over what is there. It must lie within one block, and is copied.
    pub fn write(&mut self, offset: u64, data: &[u8], now: Instant, origin: Origin) {
        let (block_start, end) = (offset / BLOCK * BLOCK, offset + data.len() as u64);
        assert!(offset < end && end <= block_start + BLOCK, "a fragment lies within one block");
        let candidates = block_start..(end + 1).min(block_start + BLOCK);
        let touches = |&start: &u64, other: &mut Fragment| start + other.data.len() as u64 >= offset;
        let (mut first, mut before, mut after) = (offset, Bytes::new(), Bytes::new());
        for (start, Fragment { data: old, .. }) in self.fragments.extract_if(candidates, touches) {
            self.data_bytes -= old.len() as u64;
            if start < offset {
                (first, before) = (start, old.slice(..(offset - start) as usize));
            }
            if start + old.len() as u64 > end {
                after = old.slice((end - start) as usize..);
            }
        }
        let data = Bytes::from([&before, data, &after].concat());
        self.data_bytes += data.len() as u64;
        self.fragments.insert(first, Fragment { data, touched_at: now, origin });
    }

    /// Drops the fragments of blocks that have been written whole, or trimmed.
    pub fn forget(&mut self, blocks: &Range<u64>) {
        if !self.is_empty() {
            let dropped = self.fragments.extract_if(bytes_of(blocks), |_, _| true);
            self.data_bytes -= dropped.map(|(_, fragment)| fragment.data.len() as u64).sum::<u64>();
        }
    }

    /// Makes a block count as just written, so that others are filled out before it.
    pub fn touch(&mut self, block: u64, now: Instant) {
        let fragments = self.fragments.range_mut(bytes_of(&(block..block + 1)));
        fragments.for_each(|(_, fragment)| fragment.touched_at = now);
    }

    /// Returns up to `most` blocks, oldest first, that have a fragment for which `is_due` holds. That function is
    /// given when the fragment was last touched, and whether it is the whole block by now.
    pub fn oldest(&self, most: usize, is_due: impl Fn(Instant, bool) -> bool) -> Vec<u64> {
        let due =
            self.fragments.iter().filter(|(_, one)| is_due(one.touched_at, one.data.len() as u64 == BLOCK));
        let mut due: Vec<_> = due.map(|(offset, one)| (one.touched_at, offset / BLOCK)).collect();
        due.dedup_by_key(|&mut (_, block)| block);
        if due.len() > most {
            due.select_nth_unstable(most);
            due.truncate(most);
        }
        due.sort_unstable();
        due.into_iter().map(|(_, block)| block).collect()
    }

    pub fn overlay(&self, range: Range<u64>) -> Overlay {
        let clip = |(&start, Fragment { data, .. }): (&u64, &Fragment)| {
            let within = start.max(range.start)..range.end.min(start + data.len() as u64);
            let cut = || data.slice((within.start - start) as usize..(within.end - start) as usize);
            (!within.is_empty()).then(|| (within.start, cut()))
        };
        let fragments =
            self.fragments.range(range.start / BLOCK * BLOCK..range.end).filter_map(clip).collect();
        Overlay { range, fragments }
    }
}

impl Serialize for PartialBlocks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        /// This is serialized with one copy, whereas a plain slice would be serialized byte by byte.
        struct Data<'a>(&'a [u8]);
        impl Serialize for Data<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self.0)
            }
        }
        serializer.collect_seq(self.fragments.iter().map(|(offset, fragment)| (offset, Data(&fragment.data))))
    }
}

impl Overlay {
    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty()
    }

    /// Returns the bytes that must be read from the blocks underneath. It leaves out what is covered at either end.
    pub fn uncovered(&self) -> Range<u64> {
        let Range { mut start, mut end } = self.range;
        for (offset, data) in &self.fragments {
            start += if *offset == start { data.len() as u64 } else { 0 };
        }
        for (offset, data) in self.fragments.iter().rev() {
            end = if offset + data.len() as u64 == end && *offset > start { *offset } else { end };
        }
        start..end
    }

    /// Returns the bytes of the whole range, given what is underneath those that are [uncovered](Self::uncovered).
    #[expect(
        clippy::disallowed_methods,
        reason = "a fragment is from a write, or has been revealed by a replay"
    )]
    pub fn lay_over(self, underneath: Parts) -> Parts {
        let (mut parts, mut at) = (Parts::new(), self.range.start);
        let mut next_offset = self.uncovered().start;
        let mut fragments =
            self.fragments.into_iter().map(|(at, data)| (at, Plain::not_from_nodes(data))).peekable();
        for part in underneath {
            let span = next_offset..next_offset + part.len() as u64;
            next_offset = span.end;
            while at < span.end {
                let piece = match fragments.next_if(|(offset, _)| *offset == at) {
                    Some((_, data)) => data,
                    None => {
                        let until = fragments.peek().map_or(span.end, |(offset, _)| span.end.min(*offset));
                        part.slice((at - span.start) as usize..(until - span.start) as usize)
                    }
                };
                at += piece.len() as u64;
                parts.push(piece);
            }
        }
        parts.extend(fragments.map(|(_, data)| data));
        let bytes: u64 = parts.iter().map(|part| part.len() as u64).sum();
        assert_eq!(bytes, self.range.end - self.range.start, "what was read is what was uncovered");
        parts
    }

    /// Returns the bytes of the whole range, which lies within one block, given all of the `block` underneath.
    pub fn lay_over_block(self, block: &Plain) -> Parts {
        let uncovered = self.uncovered();
        let start = (uncovered.start % BLOCK) as usize;
        self.lay_over(Parts::from_iter([
            block.slice(start..start + (uncovered.end - uncovered.start) as usize)
        ]))
    }

    /// Returns the bytes of the whole range, which lies within one block that is a hole underneath.
    pub fn lay_over_hole(self) -> Parts {
        self.lay_over_block(&Plain::zeros(BLOCK as usize))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[expect(clippy::disallowed_methods, reason = "a test has no nodes")]
    fn plain(bytes: &[u8]) -> Plain {
        Plain::not_from_nodes(Bytes::copy_from_slice(bytes))
    }

    /// Offsets cluster at the ends of blocks and of each other, where the mistakes would be.
    fn offsets() -> impl Strategy<Value = u64> {
        (0..3u64, prop::sample::select(&[0, 1, 2, 511, 512, 513, 2048, 4094, 4095][..]))
            .prop_map(|(n, at)| n * BLOCK + at)
    }

    proptest! {
        #[test]
        fn fragments_read_back_over_their_blocks_as_a_plain_array_would_have_them(
            writes in prop::collection::vec((offsets(), offsets(), prop::bool::weighted(0.1)), 0..30),
            ends in (offsets(), offsets()),
            part_bytes in prop::sample::select(&[1usize, 700, 4096, 1 << 20][..]),
        ) {
            let base: Vec<u8> = (0..3 * BLOCK).map(|at| (at % 97) as u8 + 100).collect();
            let (mut partial, mut model) = (PartialBlocks::default(), base.clone());
            for (value, (start, last, forgets)) in (1..).zip(writes) {
                let (block, last) = (start / BLOCK, start / BLOCK * BLOCK + last % BLOCK);
                let (start, end) = (start.min(last) as usize, start.max(last) as usize + 1);
                partial.write(start as u64, &vec![value; end - start], Instant(0), Origin::UNKNOWN);
                model[start..end].fill(value);
                if forgets {
                    let whole = (block * BLOCK) as usize..((block + 1) * BLOCK) as usize;
                    partial.forget(&(block..block + 1));
                    model[whole.clone()].copy_from_slice(&base[whole]);
                }
            }
            let stored = postcard::to_stdvec(&partial).unwrap();
            prop_assert_eq!(&PartialBlocks::restore(postcard::from_bytes(&stored).unwrap()).unwrap(), &partial);
            let written = model.iter().filter(|&&byte| byte < 100).count();
            prop_assert_eq!(partial.data_bytes(), written as u64);

            let range = ends.0.min(ends.1)..ends.0.max(ends.1) + 1;
            let overlay = partial.overlay(range.clone());
            let underneath = &base[overlay.uncovered().start as usize..overlay.uncovered().end as usize];
            let read = overlay.lay_over(underneath.chunks(part_bytes).map(plain).collect());
            prop_assert_eq!(read.concat(), &model[range.start as usize..range.end as usize]);
        }
    }

    #[test]
    fn a_stored_fragment_that_is_empty_or_crosses_the_end_of_its_block_is_malformed() {
        for (offset, data) in [(0, &[][..]), (BLOCK - 1, &[1, 2]), (u64::MAX, &[1])] {
            assert_eq!(PartialBlocks::restore(vec![(offset, data)]), Err(Malformed));
        }
    }
}
