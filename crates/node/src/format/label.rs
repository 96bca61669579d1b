//! The label at the start of the journal and of each spindle. Each sector of its page is a copy.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_core::{DiskId, ReignId, Stamp, StoreId, checksum};

use crate::StartError;
use crate::stamps::Stamps;

const MAGIC: &[u8; 8] = b"WEIRNODE";
/// For new disks. An older one keeps its own, which differs only in where things lie.
pub const FORMAT: u32 = 3;
/// The first with holes in the files of the spindles and the cache.
pub const PERFORATED_FORMAT: u32 = 3;
const SECTOR_BYTES: usize = 512;
const COPIES: usize = 8;
pub const LABEL_BYTES: usize = COPIES * SECTOR_BYTES;

/// The sizes from which every offset follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub format: u32,
    pub capacity_bytes: u64,
    pub flash_bytes: u64,
    pub spindles: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub disk: DiskId,
    pub shape: Shape,
    /// None on the journal.
    pub spindle: Option<u32>,
    /// Empty on spindles.
    pub stamps: Stamps,
}

impl Label {
    pub fn encode(&self) -> Bytes {
        let mut sector = BytesMut::with_capacity(LABEL_BYTES);
        sector.put_slice(MAGIC);
        sector.put_u32_le(self.shape.format);
        sector.put_u64_le(self.disk.0);
        sector.put_u64_le(self.shape.capacity_bytes);
        sector.put_u64_le(self.shape.flash_bytes);
        sector.put_u32_le(self.shape.spindles);
        sector.put_u32_le(self.spindle.unwrap_or(u32::MAX));
        put_stamp(&mut sector, self.stamps.seen);
        self.stamps.relayed.into_iter().for_each(|stamp| put_stamp(&mut sector, stamp));
        sector.resize(SECTOR_BYTES - 4, 0);
        sector.put_u32_le(checksum(&sector));
        sector.repeat(COPIES).into()
    }

    /// The newest of the copies that are intact.
    pub fn decode(bytes: &[u8]) -> Result<Option<Label>, StartError> {
        let copies = bytes.chunks_exact(SECTOR_BYTES).filter_map(Self::decode_copy);
        let copies: Vec<_> = copies.collect::<Result<_, _>>()?;
        Ok(copies.into_iter().max_by_key(|label| label.stamps.seen.map(|seen| seen.revision)))
    }

    fn decode_copy(sector: &[u8]) -> Option<Result<Label, StartError>> {
        let (body, mut sum) = sector.split_at(SECTOR_BYTES - 4);
        let mut fields = body.strip_prefix(MAGIC).filter(|_| sum.get_u32_le() == checksum(body))?;
        let format = fields.get_u32_le();
        if !(1..=FORMAT).contains(&format) {
            return Some(Err(StartError::Format(format)));
        }
        Some(Ok(Label {
            disk: DiskId(fields.get_u64_le()),
            shape: Shape {
                format,
                capacity_bytes: fields.get_u64_le(),
                flash_bytes: fields.get_u64_le(),
                spindles: fields.get_u32_le(),
            },
            spindle: Some(fields.get_u32_le()).filter(|&spindle| spindle != u32::MAX),
            stamps: Stamps {
                seen: get_stamp(&mut fields),
                relayed: std::array::from_fn(|_| get_stamp(&mut fields)),
            },
        }))
    }
}

fn put_stamp(sector: &mut BytesMut, stamp: Option<Stamp>) {
    sector.put_u8(stamp.is_some().into());
    if let Some(Stamp { store, revision, reign }) = stamp {
        [store.0, revision, reign.0].into_iter().for_each(|field| sector.put_u64_le(field));
    }
}

fn get_stamp(fields: &mut &[u8]) -> Option<Stamp> {
    (fields.get_u8() == 1).then(|| Stamp {
        store: StoreId(fields.get_u64_le()),
        revision: fields.get_u64_le(),
        reign: ReignId(fields.get_u64_le()),
    })
}
