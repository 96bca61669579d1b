//! Answers requests for block status, which needs only the map.

use std::ops::Range;

use weir_wire::forward::Span;

use super::Volume;
use crate::blocks::BLOCK;
use crate::budget::MAX_SPANS;
use crate::error::IoError;
use crate::map::{PageKey, page};

impl Volume {
    /// Returns which parts of a range are holes. It may stop short.
    pub(super) async fn block_status(&self, range: Range<u64>) -> Result<Vec<Span>, IoError> {
        let (mut spans, mut at) = (Vec::<Span>::new(), range.start);
        while at < range.end && spans.len() < MAX_SPANS {
            let block = at / BLOCK;
            let is_mapped = self.map.locate(block).await?.is_some();
            let (map, leaf_end) = (self.map.borrow(), (block + 1).next_multiple_of(page::FANOUT));
            let next_partial = map.partial().first_among(&(block..leaf_end));
            let allocated = is_mapped || next_partial == Some(block);
            let is_empty_leaf = map.page(PageKey::Leaf(block / page::FANOUT)) == Ok(None);
            let end = if is_empty_leaf && !allocated { next_partial.unwrap_or(leaf_end) } else { block + 1 }
                * BLOCK;
            let bytes = (end.min(range.end) - at) as u32;
            match spans.last_mut() {
                Some(span) if span.allocated == allocated => span.bytes += bytes,
                _ => spans.push(Span { bytes, allocated }),
            }
            at += u64::from(bytes);
        }
        Ok(spans)
    }
}
