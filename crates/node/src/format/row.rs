//! A row of the piece table: one span of one piece.
//!
//! Rows are rewritten in place. None straddles a sector, so a crash leaves each either old or new. Each is
//! two copies of the same bytes, so that one is still whole after a flipped byte or a write that fails half way.

use bytes::{Buf, BufMut};
use weir_core::{DiskId, PieceId, checksum};

const COPY_BYTES: usize = 32;
pub const ROW_BYTES: usize = 2 * COPY_BYTES;
const CHECKED_BYTES: usize = COPY_BYTES - 4;
const ENDS_SEALED_PIECE: u16 = 1;
const DAMAGED: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub piece: PieceId,
    /// The index in the piece of the span's first slot.
    pub first: u32,
    pub slots: u32,
    /// How many of them are durable on the spindle.
    pub drained_slots: u32,
    pub spindle: u16,
    /// The span's first slot on the spindle.
    pub start: u32,
    pub ends_sealed_piece: bool,
    pub damaged: bool,
}

impl Row {
    /// Not zeros, so that recovery can tell a page that was written from a hole.
    pub const FREE: [u8; ROW_BYTES] = [0xff; ROW_BYTES];

    pub fn encode(&self, disk: DiskId) -> [u8; ROW_BYTES] {
        let mut bytes = [0; COPY_BYTES];
        let mut out = &mut bytes[..];
        out.put_u64_le(self.piece.0);
        out.put_u32_le(self.first);
        out.put_u32_le(self.slots);
        out.put_u32_le(self.drained_slots);
        out.put_u32_le(self.start);
        out.put_u16_le(self.spindle);
        out.put_u16_le(
            u16::from(self.ends_sealed_piece) * ENDS_SEALED_PIECE + u16::from(self.damaged) * DAMAGED,
        );
        let sum = salted_checksum(&bytes, disk);
        bytes[CHECKED_BYTES..].copy_from_slice(&sum);
        std::array::from_fn(|at| bytes[at % COPY_BYTES])
    }

    /// The first copy that is intact. None if the row is free, lost, or from before the disk was formatted.
    pub fn decode(bytes: &[u8; ROW_BYTES], disk: DiskId) -> Option<Row> {
        bytes.as_chunks().0.iter().find_map(|copy| Self::decode_copy(copy, disk))
    }

    fn decode_copy(bytes: &[u8; COPY_BYTES], disk: DiskId) -> Option<Row> {
        let is_blank = *bytes == [0; COPY_BYTES] || *bytes == Self::FREE[..COPY_BYTES];
        if is_blank || bytes[CHECKED_BYTES..] != salted_checksum(bytes, disk) {
            return None;
        }
        let mut fields = &bytes[..];
        let (piece, first, slots) = (PieceId(fields.get_u64_le()), fields.get_u32_le(), fields.get_u32_le());
        let (drained_slots, start) = (fields.get_u32_le(), fields.get_u32_le());
        let (spindle, flags) = (fields.get_u16_le(), fields.get_u16_le());
        let (ends_sealed_piece, damaged) = (flags & ENDS_SEALED_PIECE != 0, flags & DAMAGED != 0);
        Some(Row { piece, first, slots, drained_slots, spindle, start, ends_sealed_piece, damaged })
    }
}

fn salted_checksum(row: &[u8; COPY_BYTES], disk: DiskId) -> [u8; 4] {
    let mut salted = [0; CHECKED_BYTES + 8];
    salted[..CHECKED_BYTES].copy_from_slice(&row[..CHECKED_BYTES]);
    salted[CHECKED_BYTES..].copy_from_slice(&disk.0.to_le_bytes());
    checksum(&salted).to_le_bytes()
}
