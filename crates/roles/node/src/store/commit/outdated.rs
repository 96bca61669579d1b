//! Keeps guests' slots from being searched for frames in the segments from before the secret, which are outdated.
//!
//! At the switch each gets an end mark behind its last frame. Compaction then empties it, and another end mark takes
//! the place of its first frame before it is used again. The caller of each function must hold the commit lock.

use std::io;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use weir_device::{Device, PAGE_BYTES};
use weir_wire::node::Class;

use crate::format::{Frames, JournalHeader};
use crate::store::Store;
use crate::store::recover::read_with_retries;

const SEGMENTS_AT_ONCE: usize = 16;

impl Store {
    /// Returns whether all the end marks are durable.
    pub(super) async fn mark_ends(&self, device: &Device, secret: Frames) -> bool {
        let offsets: Vec<u64> =
            self.catalog.borrow().segments.iter().flat_map(|it| it.ends_to_mark()).collect();
        let mark = secret.encode(&JournalHeader::end_mark());
        let write = |offset| device.write_durably(Class::Client, offset, vec![mark.clone()]);
        let outcomes: Vec<_> = stream::iter(offsets).map(write).buffered(SEGMENTS_AT_ONCE).collect().await;
        outcomes.iter().all(Result::is_ok)
    }

    /// Otherwise a torn first commit could leave the old first frame there, with a guest's slots behind it.
    pub(super) async fn erase_outdated_segments(&self) {
        let free: Vec<_> = self.catalog.borrow().segments.iter().flat_map(|it| it.to_erase()).collect();
        let Some(journal) = self.journal().filter(|_| !free.is_empty()) else { return };
        let Ok(device) = journal.permit().and_then(|permit| journal.for_writing(permit)) else { return };
        let (identity, secret) = (Frames(journal.id), self.mark_of(&journal));
        let erase = async |(segment, offset)| {
            if erase_first_frame(device, offset, identity, secret).await.is_ok() {
                self.catalog.borrow_mut().segments.iter_mut().for_each(|it| it.note_up_to_date(segment));
            }
        };
        stream::iter(free).for_each_concurrent(SEGMENTS_AT_ONCE, erase).await;
    }
}

/// Only the first sector changes, so that a power cut leaves the segment either whole or empty.
async fn erase_first_frame(device: &Device, offset: u64, identity: Frames, secret: Frames) -> io::Result<()> {
    let mark = secret.encode_start(&JournalHeader::end_mark(), 0);
    let mut page = match read_with_retries(device, offset, PAGE_BYTES).await {
        // An end mark that is there already may be readable without being durable.
        Ok(page) if identity.prefix(&page).is_some() || page.starts_with(&mark) => page,
        Ok(_) => return Ok(()),
        Err(_) => BytesMut::zeroed(PAGE_BYTES),
    };
    page[..mark.len()].copy_from_slice(&mark);
    device.write_durably(Class::Client, offset, vec![Bytes::from(page)]).await
}
