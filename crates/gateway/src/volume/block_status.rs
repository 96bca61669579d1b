//! Block status, which the map answers alone.

use std::ops::Range;

use weir_wire::forward::Span;

use super::Volume;
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::map::{PageKey, page};

const MAX_SPANS: usize = 4096;

impl Volume {
    /// Returns which parts of a range are holes. It may stop short.
    pub(super) async fn block_status(&self, range: Range<u64>) -> Result<Vec<Span>, IoError> {
        let (mut spans, mut at) = (Vec::<Span>::new(), range.start);
        while at < range.end && spans.len() < MAX_SPANS {
            let block = at / BLOCK;
            let allocated = self.map.locate(block).await?.is_some();
            let is_empty_leaf = self.map.borrow().page(PageKey::Leaf(block / page::FANOUT)) == Ok(None);
            let end = (block + 1).next_multiple_of(if is_empty_leaf { page::FANOUT } else { 1 }) * BLOCK;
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
