//! Writes during a handshake, when the stream may yet be replaced and so has no outbox.

use std::future::poll_fn;
use std::io::{self, IoSlice};

use bytes::Buf;
use weir_host::net::Stream;

pub async fn send(stream: &dyn Stream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let written = poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(bytes)])).await?;
        bytes.advance(written);
    }
    Ok(())
}
