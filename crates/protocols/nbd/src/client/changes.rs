//! Reads a dirty bitmap and the map of zeros, as a backup program does.

use std::ops::Range;

use weir_host::Host;

use super::{Client, ClientError};
use crate::protocol::{allocation, command, dirty_bitmap};

const BYTES_PER_REQUEST: u64 = 1 << 31;

impl Client {
    /// Connects in order to ask what has [changed](Self::changed) by an export's `bitmap`.
    pub async fn comparing(
        host: &Host,
        address: &str,
        export: &str,
        bitmap: &str,
    ) -> Result<Self, ClientError> {
        Self::open(host, host.tls(), address, export, &[dirty_bitmap::PREFIX, bitmap].concat()).await
    }

    /// Returns the ranges of bytes that an export's `bitmap` marks as changed, in order, over a connection of its own.
    pub async fn changed_ranges(
        host: &Host,
        address: &str,
        export: &str,
        bitmap: &str,
    ) -> Result<Vec<Range<u64>>, ClientError> {
        let client = Self::comparing(host, address, export, bitmap).await?;
        client.changed(0..client.size_bytes()).await
    }

    pub async fn changed(&self, range: Range<u64>) -> Result<Vec<Range<u64>>, ClientError> {
        self.ranges_where(range, |flags| flags & dirty_bitmap::DIRTY != 0).await
    }

    /// Leaves out what the server says reads as zeros. A hole alone does not say that.
    pub async fn unless_zeros(&self, range: Range<u64>) -> Result<Vec<Range<u64>>, ClientError> {
        self.ranges_where(range, |flags| flags & allocation::ZERO == 0).await
    }

    async fn ranges_where(
        &self,
        range: Range<u64>,
        is_meant: fn(u32) -> bool,
    ) -> Result<Vec<Range<u64>>, ClientError> {
        let (mut meant, mut at) = (Vec::<Range<u64>>::new(), range.start);
        while at < range.end {
            let asked = (range.end - at).min(BYTES_PER_REQUEST) as u32;
            let spans = self.send(command::BLOCK_STATUS, 0, at, asked).await?.into_spans();
            if spans.is_empty() || spans.iter().any(|&(bytes, _)| bytes == 0) {
                return Err(ClientError::Protocol("a status reply that describes nothing"));
            }
            for (bytes, flags) in spans {
                let span = at..at.saturating_add(bytes.into()).min(range.end);
                at = span.end;
                match meant.last_mut() {
                    _ if span.is_empty() || !is_meant(flags) => {}
                    Some(last) if last.end == span.start => last.end = span.end,
                    _ => meant.push(span),
                }
            }
        }
        Ok(meant)
    }
}
