//! The label at the start of every device. It is written when the device is formatted, and again to add a secret.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use weir_core::{DiskId, checksum};
use weir_device::{PAGE_BYTES, Tier};

const MAGIC: &[u8; 8] = b"WEIRNODE";
/// The number of the on-disk format. It covers the label, the geometry and the frames' prefixes. Each frame's
/// header has a version of its own.
const FORMAT: u32 = 6;
/// This differs only in its journal's length, so a release that would read but a part of that refuses the device.
const FORMAT_WITH_LONG_JOURNAL: u32 = 7;
/// Every format has kept the magic, the format's number and the checksum at the same places in this many bytes.
const COPY_BYTES: usize = 512;
/// The label is two pages of copies, so that it survives the loss of a sector of any size.
pub const LABEL_BYTES: usize = 2 * PAGE_BYTES;

/// A device's identity, which is drawn at random when it is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The identity that all devices of one node share.
    pub node: DiskId,
    pub device: DeviceId,
    pub tier: Tier,
    /// The size from which the device's geometry follows.
    pub size_bytes: u64,
    pub has_long_journal: bool,
    /// What marks the journal's frames from version 9 on, since guests may know the identity. It never leaves the node.
    pub secret: Option<DeviceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelError {
    Missing,
    OtherFormat(u32),
}

impl Label {
    pub fn encode(&self) -> Bytes {
        let mut copy = BytesMut::with_capacity(COPY_BYTES);
        copy.put_slice(MAGIC);
        copy.put_u32_le(if self.has_long_journal { FORMAT_WITH_LONG_JOURNAL } else { FORMAT });
        copy.put_u64_le(self.node.0);
        copy.put_u64_le(self.device.0);
        copy.put_u64_le(self.size_bytes);
        copy.put_u8((self.tier == Tier::Flash).into());
        copy.put_u64_le(self.secret.map_or(0, |secret| secret.0));
        copy.resize(COPY_BYTES - 4, 0);
        copy.put_u32_le(checksum(&copy));
        copy.repeat(LABEL_BYTES / COPY_BYTES).into()
    }

    /// Decodes the first copy that is intact, or a later one that has got its secret first.
    pub fn decode(bytes: &[u8]) -> Result<Label, LabelError> {
        let mut copies = bytes.chunks_exact(COPY_BYTES).filter_map(checked_fields).map(Self::decode_copy);
        let first = copies.next().ok_or(LabelError::Missing)??;
        let mut same_device = copies.flatten().filter(|copy| copy.device == first.device);
        Ok(Label { secret: first.secret.or_else(|| same_device.find_map(|copy| copy.secret)), ..first })
    }

    fn decode_copy(mut fields: &[u8]) -> Result<Label, LabelError> {
        match fields.get_u32_le() {
            format @ (FORMAT | FORMAT_WITH_LONG_JOURNAL) => Ok(Label {
                has_long_journal: format == FORMAT_WITH_LONG_JOURNAL,
                node: DiskId(fields.get_u64_le()),
                device: DeviceId(fields.get_u64_le()),
                size_bytes: fields.get_u64_le(),
                tier: if fields.get_u8() == 1 { Tier::Flash } else { Tier::Slow },
                secret: Some(fields.get_u64_le()).filter(|&secret| secret != 0).map(DeviceId),
            }),
            other => Err(LabelError::OtherFormat(other)),
        }
    }
}

fn checked_fields(copy: &[u8]) -> Option<&[u8]> {
    let (body, mut sum) = copy.split_at(COPY_BYTES - 4);
    body.strip_prefix(MAGIC).filter(|_| sum.get_u32_le() == checksum(body))
}
