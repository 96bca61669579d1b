//! What has come back from nodes and may be believed, and what a client gets of it.

use std::borrow::Borrow;
use std::ops::{Deref, Range};

use bytes::{Buf, Bytes, BytesMut};
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES, SLOT_BYTES, Tag};

use super::signer::remove_signatures;
use crate::record::Record;

/// Slots that have been [revealed](super::Protection::reveal). Its methods count them from zero.
#[derive(Clone, Default)]
pub struct Revealed {
    pub(super) slots: Bytes,
    /// The extent's creator, if the tags have signatures. Those are left in place, which spares a read a copy.
    pub(super) signed_for: Option<VolumeId>,
}

impl Revealed {
    #[inline]
    pub fn count(&self) -> u32 {
        slot::count(&self.slots)
    }

    /// Returns one of the slots, which keeps the buffer of all of them.
    #[inline]
    pub fn only(&self, nth: u32) -> Self {
        self.slice(nth, 1)
    }

    #[inline]
    pub fn slice(&self, first: u32, count: u32) -> Self {
        Self { slots: slot::slice(&self.slots, first, count), ..*self }
    }

    /// Copies slots of one extent into one row.
    pub fn join(parts: &[Self]) -> Self {
        let plain = |part: &Self, nth| {
            let mut copy = part.stored(nth).to_vec();
            copy[BLOCK_BYTES..BODY_BYTES].copy_from_slice(&part.tag(nth));
            slot::finish(&mut copy);
            copy
        };
        let slots = parts.iter().flat_map(|part| (0..part.count()).map(move |nth| plain(part, nth)));
        Self { slots: slots.collect::<Vec<_>>().concat().into(), signed_for: None }
    }

    #[inline]
    pub fn tag(&self, nth: u32) -> Tag {
        let mut tag = *slot::tag_of(self.stored(nth)).expect("slots are whole");
        self.signed_for.inspect(|&creator| remove_signatures(&mut tag, creator));
        tag
    }

    /// Returns `None` if the slot is not a record of this volume.
    #[inline]
    pub fn record(&self, nth: u32, volume: VolumeId) -> Option<Record> {
        Record::tagged(&self.tag(nth), volume)
    }

    #[inline]
    pub fn block(&self, nth: u32) -> Plain {
        let start = nth as usize * SLOT_BYTES;
        Plain(self.slots.slice(start..start + BLOCK_BYTES))
    }

    /// Returns a plain copy of a slot for an extent of `volume`, which its tag then names.
    pub fn copy_for(&self, nth: u32, volume: VolumeId) -> Bytes {
        let (mut copy, mut tag, serial) = (BytesMut::from(self.stored(nth)), self.tag(nth), volume.in_tag());
        *tag.last_chunk_mut().expect("a tag ends with its volume") = serial;
        // The old checksum is kept where it can be, since it also guards the slot in this process's memory.
        if self.signed_for.is_some() || copy[BLOCK_BYTES..BODY_BYTES] != tag {
            copy[BLOCK_BYTES..BODY_BYTES].copy_from_slice(&tag);
            slot::finish(&mut copy);
        }
        copy.freeze()
    }

    #[inline]
    fn stored(&self, nth: u32) -> &[u8] {
        &self.slots[nth as usize * SLOT_BYTES..][..SLOT_BYTES]
    }
}

/// Bytes of a volume as its client has written them.
#[derive(Clone, Default)]
pub struct Plain(Bytes);

impl Plain {
    /// The most that [`Self::zeros`] gives.
    pub const MAX_ZEROS: usize = 256 * BLOCK_BYTES;

    /// Returns what a hole reads as.
    #[inline]
    pub fn zeros(bytes: usize) -> Self {
        static ZEROS: [u8; Plain::MAX_ZEROS] = [0; _];
        Self(Bytes::from_static(&ZEROS[..bytes]))
    }

    /// Takes bytes that have not come from a node as they are, but from a client's write or from the volume's owner.
    #[inline]
    pub fn not_from_nodes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// Takes a block that has been put together or decompressed from revealed slots.
    pub(crate) fn unpacked(bytes: Bytes) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn slice(&self, range: Range<usize>) -> Self {
        Self(self.0.slice(range))
    }

    /// Drops so many bytes from the front and from the back.
    #[inline]
    pub fn trim(&mut self, front: usize, back: usize) {
        self.0.truncate(self.0.len() - back);
        self.0.advance(front);
    }

    /// Returns a copy, which does not keep the larger buffer that this was cut from.
    pub fn detached(&self) -> Self {
        Self(Bytes::copy_from_slice(self))
    }
}

impl Deref for Plain {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Plain {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl From<Plain> for Bytes {
    #[inline]
    fn from(plain: Plain) -> Bytes {
        plain.0
    }
}
