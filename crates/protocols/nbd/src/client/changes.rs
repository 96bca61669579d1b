//! Reads a dirty bitmap, as a backup program does.

use std::ops::Range;

use weir_host::Host;

use super::{Client, ClientError};
use crate::protocol::{command, dirty_bitmap};

const BYTES_PER_REQUEST: u64 = 1 << 31;

impl Client {
    /// Returns the ranges of bytes that an export's `bitmap` marks as changed, in order, over a connection of its own.
    pub async fn changed_ranges(
        host: &Host,
        address: &str,
        export: &str,
        bitmap: &str,
    ) -> Result<Vec<Range<u64>>, ClientError> {
        let client = Self::open(host, address, export, &[dirty_bitmap::PREFIX, bitmap].concat()).await?;
        let (mut changed, mut at) = (Vec::<Range<u64>>::new(), 0);
        while at < client.size_bytes() {
            let asked = (client.size_bytes() - at).min(BYTES_PER_REQUEST) as u32;
            let spans = client.send(command::BLOCK_STATUS, 0, at, asked).await?.into_spans();
            if spans.is_empty() || spans.iter().any(|&(bytes, _)| bytes == 0) {
                return Err(ClientError::Protocol("a status reply that describes nothing"));
            }
            for (bytes, flags) in spans {
                let span = at..at.saturating_add(bytes.into()).min(client.size_bytes());
                at = span.end;
                match changed.last_mut() {
                    _ if flags & dirty_bitmap::DIRTY == 0 => {}
                    Some(last) if last.end == span.start => last.end = span.end,
                    _ => changed.push(span),
                }
            }
        }
        Ok(changed)
    }
}
