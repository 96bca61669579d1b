//! Finds which blocks of a snapshot differ from those of another, its *base*. Incremental backups copy only those
//! blocks.
//!
//! Each of the two is read through a session of its own, so either may be on another thread or another gateway.

mod base;
mod compare;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use base::Base;
use bytes::Bytes;
use compare::{Comparison, Outlined};
use weir_engine::blocks::BLOCK;
use weir_engine::map::outline::parts_of;
use weir_engine::volume::{IoError, Reply, Request};
use weir_wire::forward::outline::{Level, Source};
use weir_wire::forward::{Operation, Payment};

use crate::route::ClientSession;

/// A comparison looks this far ahead, which is 64 GiB, so that the pages of scattered changes are read at once. It stops
/// short where much has changed.
const WINDOW_BLOCKS: u64 = 1 << 24;

/// One client's view of the changes since one base.
pub struct Changes {
    base: Base,
    /// The last comparison is kept, since QEMU asks for one run at a time. The lock allows one comparison at once.
    last: tokio::sync::Mutex<Comparison>,
}

impl Changes {
    pub fn since(base: Base) -> Self {
        Self { base, last: Default::default() }
    }

    /// Describes the start of a range of the session's snapshot: the length of each span, and whether it has changed.
    pub async fn spans(
        &self,
        session: &ClientSession,
        range: Range<u64>,
        most_spans: usize,
    ) -> Result<Vec<(u32, bool)>, IoError> {
        let (first, mut last) = (range.start / BLOCK, self.last.lock().await);
        if !last.covers(first) {
            let size_bytes = session.route().size_bytes();
            let end = (first + 1).next_multiple_of(WINDOW_BLOCKS).min(size_bytes.div_ceil(BLOCK));
            let old =
                Snapshot { size_bytes: self.base.size_bytes(), ask: async |it| self.base.ask(it).await };
            let ask = async |request| session.execute(&request).await;
            *last = Comparison::of(&old, &Snapshot { size_bytes, ask }, first..end).await?;
        }
        let spans = last.runs_from(first).scan(range.start, |at, (end, has_changed)| {
            let span = *at..range.end.min(end * BLOCK);
            *at = span.end;
            (!span.is_empty()).then(|| ((span.end - span.start) as u32, has_changed))
        });
        Ok(spans.take(most_spans).collect())
    }
}

/// A snapshot whose owner can be sent requests. A volume may have grown since it was taken, so it is empty past its end.
struct Snapshot<F> {
    size_bytes: u64,
    ask: F,
}

impl<F: AsyncFn(Request) -> Result<Reply, IoError>> Outlined for Snapshot<F> {
    async fn outline(&self, level: Level, blocks: Range<u64>) -> Result<Vec<Source>, IoError> {
        let (offset, end) = (blocks.start * BLOCK, self.size_bytes.min(blocks.end * BLOCK));
        let mut sources = Vec::new();
        if offset < end {
            let (operation, bytes) = (Operation::Outline(level), (end - offset) as u32);
            let count = parts_of(level, &(blocks.start..end.div_ceil(BLOCK))).count();
            sources = match (self.ask)(Request {
                operation,
                offset,
                bytes,
                data: Bytes::new(),
                payment: Payment::Due,
            })
            .await?
            {
                Reply::Outline(sources) if sources.len() == count => sources,
                // Only another gateway can answer anything else.
                _ => return Err(IoError::Closed),
            };
        }
        sources.resize(parts_of(level, &blocks).count(), Source::Empty);
        Ok(sources)
    }
}
