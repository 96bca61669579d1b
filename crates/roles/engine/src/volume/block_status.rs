//! Answers requests for block status, which needs only the map.

use std::ops::Range;

use weir_wire::forward::Span;

use super::Volume;
use crate::blocks::{BLOCK, blocks_of, cut_at_multiples};
use crate::budget::MAX_SPANS;
use crate::error::IoError;
use crate::map::page::FANOUT;
use crate::map::{PageKey, leaves_of};

/// A request stops short after this many leaves that have anything in them.
const MAX_LEAVES: usize = 256;

impl Volume {
    /// Returns which parts of a range are holes. It may stop short.
    pub(super) async fn block_status(&self, range: Range<u64>) -> Result<Vec<Span>, IoError> {
        if leaves_of(&blocks_of(&range)).count() > 1 {
            self.wait_for_long_step().await;
        }
        let (mut spans, mut leaves) = (Vec::new(), 0);
        for part in cut_at_multiples(range, FANOUT * BLOCK) {
            let blocks = blocks_of(&part);
            self.map.locate(blocks.start).await?;
            let map = self.map.borrow();
            let leaf =
                map.page(PageKey::Leaf(blocks.start / FANOUT)).expect("the leaf has just been looked at");
            let mut next_partial = map.partial().first_among(&blocks);
            if leaf.is_none() && next_partial.is_none() {
                extend(&mut spans, part, false);
            } else {
                leaves += 1;
                for block in blocks.clone() {
                    let is_partial = next_partial == Some(block);
                    if is_partial {
                        next_partial = map.partial().first_among(&(block + 1..blocks.end));
                    }
                    let is_mapped = leaf.is_some_and(|leaf| leaf[(block % FANOUT) as usize].is_some());
                    let bytes = part.start.max(block * BLOCK)..part.end.min((block + 1) * BLOCK);
                    extend(&mut spans, bytes, is_mapped || is_partial);
                }
            }
            if leaves == MAX_LEAVES || spans.len() >= MAX_SPANS {
                break;
            }
        }
        spans.truncate(MAX_SPANS);
        Ok(spans)
    }
}

fn extend(spans: &mut Vec<Span>, range: Range<u64>, allocated: bool) {
    let bytes = (range.end - range.start) as u32;
    match spans.last_mut() {
        Some(span) if span.allocated == allocated => span.bytes += bytes,
        _ => spans.push(Span { bytes, allocated }),
    }
}
