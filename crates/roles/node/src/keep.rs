//! Keeps the slots of volumes that are always on flash, and fetches those that are missing.

use std::ops::Range;

use futures::{StreamExt, stream};
use weir_core::slot::{self, MAX_STORED_SLOTS};
use weir_core::{Heat, PieceId};
use weir_device::Priority;
use weir_wire::node::{Keep, NodeError};

use crate::node::Node;

/// One read covers at most this many slots, with the gaps between those that are wanted.
const MAX_SPAN_SLOTS: u32 = 256;
const READS_AT_ONCE: usize = 2;

type Slots = (PieceId, Range<u32>);

impl Node {
    pub(crate) async fn keep(
        &self,
        Keep { class, flow, ranges, keeper, .. }: Keep,
    ) -> Result<Vec<Slots>, NodeError> {
        let is_valid = ranges.iter().all(|(_, slots)| !slots.is_empty() && slots.end <= MAX_STORED_SLOTS);
        if !is_valid || ranges.iter().map(|(_, slots)| slots.len()).sum::<usize>() > Keep::MAX_SLOTS as usize
        {
            return Err(NodeError::Invalid);
        }
        let (store, mut missing) = (self.store(), Vec::new());
        for (piece, Range { start, end }) in ranges {
            keeper.get().inspect(|&&keeper| self.cache.note_keeper(piece, keeper));
            let journaled = store.destaged_slots(piece).map_or(end, |destaged| destaged.clamp(start, end));
            self.cache.note_journaled(piece, journaled, (journaled..end).map(|_| Heat::KEPT));
            missing.extend(self.cache.keep(piece, start..journaled).into_iter().map(|slots| (piece, slots)));
        }
        let mut spans = Vec::<(Slots, Vec<Range<u32>>)>::new();
        for (piece, slots) in
            missing.iter().filter(|(piece, _)| store.destaged_slots(*piece).is_some()).cloned()
        {
            match spans.last_mut() {
                Some(((same, span), wanted))
                    if *same == piece
                        && span.end <= slots.start
                        && slots.end <= span.start + MAX_SPAN_SLOTS =>
                {
                    span.end = slots.end;
                    wanted.push(slots);
                }
                _ => spans.push(((piece, slots.clone()), vec![slots])),
            }
        }
        let fetch = async |((piece, span), wanted): (Slots, Vec<Range<u32>>)| {
            let Ok(read) = store.read(piece, span.clone(), Priority { class, flow }).await else { return };
            for slots in wanted {
                let part = slot::slice(&read, slots.start - span.start, slots.len() as u32);
                self.cache.count_promotion(&self.cache.offer(
                    piece,
                    slots.start,
                    &part,
                    &vec![Heat::KEPT; slots.len()],
                ));
            }
        };
        stream::iter(spans).for_each_concurrent(READS_AT_ONCE, fetch).await;
        Ok(missing)
    }
}
