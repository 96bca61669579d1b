//! The frame, in which the journal and the spindles' tables keep everything that they write.
//!
//! ```text
//! | prefix | prefix | header | header | slots ... | zeros up to a page boundary |
//! ```
//!
//! A frame is whole pages, so writing one never touches another. Its prefix and its header are stored twice, so a
//! damaged byte costs at most one slot.

use bytes::{Buf, BufMut, Bytes};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};
use weir_core::checksum;
use weir_core::compat::{self, DecodeError, UnknownFormat};
use weir_core::slot::SLOT_BYTES;
use weir_device::PAGE_BYTES;

use super::DeviceId;

const PREFIX_BYTES: usize = 24;
/// A frame's slots start at a multiple of this. So does each further slot, since it divides their size.
pub(super) const SLOT_ALIGNMENT: usize = 16;

/// Encodes and decodes the frames of one device. The device's identity, or the secret in its label, marks where
/// a frame starts. No guest may know the one that is used in a journal.
#[derive(Clone, Copy)]
pub struct Frames(pub DeviceId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    header_bytes: usize,
    header_checksum: u32,
    pub slots: u32,
}

/// The place and the prefix of a frame. No other device has it, and no copy of this one from before it was written.
#[derive(Clone, Copy)]
pub struct Landmark {
    pub offset: u64,
    frames: Frames,
    prefix: Prefix,
}

impl Landmark {
    pub fn of(frames: Frames, offset: u64, start: &[u8]) -> Option<Self> {
        Some(Self { offset, frames, prefix: frames.prefix(start)? })
    }

    pub fn begins(&self, bytes: &[u8]) -> bool {
        self.frames.prefix(bytes) == Some(self.prefix)
    }
}

impl Frames {
    /// The size of a frame before it is padded to whole pages.
    pub fn unpadded_bytes(header_bytes: usize, slots: u32) -> usize {
        (2 * PREFIX_BYTES + 2 * header_bytes).next_multiple_of(SLOT_ALIGNMENT) + slots as usize * SLOT_BYTES
    }

    /// Encodes all of a frame that comes before its slots.
    pub fn encode_start(self, header: &impl Serialize, slots: u32) -> Vec<u8> {
        let header = compat::encode(header);
        let mut bytes = Vec::with_capacity(Self::unpadded_bytes(header.len(), 0));
        bytes.put_u64_le(self.0.0);
        bytes.put_u32_le(u32::try_from(header.len()).expect("a header is smaller than 4 GiB"));
        bytes.put_u32_le(checksum(&header));
        bytes.put_u32_le(slots);
        bytes.put_u32_le(checksum(&bytes));
        bytes.extend_from_within(..);
        bytes.put_slice(&header);
        bytes.put_slice(&header);
        bytes.resize(Self::unpadded_bytes(header.len(), 0), 0);
        bytes
    }

    /// Encodes a frame that has no slots.
    pub fn encode(self, header: &impl Serialize) -> Bytes {
        let mut bytes = self.encode_start(header, 0);
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        bytes.into()
    }

    /// Returns the prefix of the frame at the start of `bytes`, if there is one.
    pub fn prefix(self, bytes: &[u8]) -> Option<Prefix> {
        bytes.chunks_exact(PREFIX_BYTES).take(2).find_map(|copy| {
            let mut fields = copy;
            (fields.get_u64_le() == self.0.0).then_some(())?;
            let (header_bytes, header_checksum) = (fields.get_u32_le() as usize, fields.get_u32_le());
            let prefix = Prefix { header_bytes, header_checksum, slots: fields.get_u32_le() };
            (fields.get_u32_le() == checksum(&copy[..PREFIX_BYTES - 4])).then_some(prefix)
        })
    }

    /// Decodes the frame at the start of `bytes`, if all of it is there and a copy of its header is intact.
    pub fn decode<H: DeserializeOwned>(self, bytes: &[u8]) -> Result<Option<(H, Prefix)>, UnknownFormat> {
        let whole = self.prefix(bytes).filter(|prefix| prefix.frame_bytes() <= bytes.len());
        let Some(prefix) = whole else { return Ok(None) };
        Ok(prefix.header(bytes)?.map(|header| (header, prefix)))
    }
}

impl Prefix {
    /// Decodes the first intact copy of the header. `bytes` must start with the frame, and reach at least to
    /// its slots.
    ///
    /// A header that a later release has written is an error. Skipping it, like a damaged one, would lose
    /// what it holds.
    pub fn header<H: DeserializeOwned>(&self, bytes: &[u8]) -> Result<Option<H>, UnknownFormat> {
        let copy = |nth| &bytes[2 * PREFIX_BYTES + nth * self.header_bytes..][..self.header_bytes];
        match (0..2).map(copy).find(|header| checksum(header) == self.header_checksum).map(compat::decode) {
            Some(Err(DecodeError::Format(later @ UnknownFormat::Later(_)))) => Err(later),
            decoded => Ok(decoded.and_then(Result::ok)),
        }
    }

    /// Where in the frame its slots start.
    pub fn slots_offset(&self) -> usize {
        Frames::unpadded_bytes(self.header_bytes, 0)
    }

    pub fn frame_bytes(&self) -> usize {
        Frames::unpadded_bytes(self.header_bytes, self.slots).next_multiple_of(PAGE_BYTES)
    }
}

/// Returns the zeros that pad this many bytes to whole pages.
pub fn padding_after(bytes: usize) -> Bytes {
    static ZEROS: [u8; PAGE_BYTES] = [0; _];
    Bytes::from_static(&ZEROS[..bytes.next_multiple_of(PAGE_BYTES) - bytes])
}

/// Decodes a number that will be counted up from. A header with one that could overflow is taken to be damaged.
pub(super) fn counter<'de, D: Deserializer<'de>>(decoder: D) -> Result<u64, D::Error> {
    let value = u64::deserialize(decoder)?;
    if value <= u64::MAX / 2 { Ok(value) } else { Err(D::Error::custom("a counter is out of range")) }
}
