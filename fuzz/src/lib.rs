//! What the targets share.

pub mod calls;
pub mod cell;
pub mod node;

use std::future::poll_fn;
use std::io::IoSlice;
use std::rc::Rc;

use arbitrary::Arbitrary;
use weir_host::Inbox;
use weir_host::net::Stream;

/// Sends `bytes`, or as much as the peer takes before it hangs up.
pub async fn say(stream: &dyn Stream, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        let Ok(written) = poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(bytes)])).await else { return };
        bytes = &bytes[written..];
    }
}

/// Reads and forgets, until the peer hangs up.
pub async fn ignore(stream: Rc<dyn Stream>) {
    let mut inbox = Inbox::new(stream);
    while inbox.fill(1).await.is_ok() {
        inbox.buffer.clear();
    }
}

/// A change to valid bytes, which gets further into a decoder than bytes made from nothing.
#[derive(Arbitrary, Debug)]
pub struct Splice<'a> {
    at: u16,
    removed: u8,
    inserted: &'a [u8],
}

impl Splice<'_> {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let start = usize::from(self.at) % (bytes.len() + 1);
        let end = (start + usize::from(self.removed)).min(bytes.len());
        bytes.splice(start..end, self.inserted.iter().copied());
    }
}
