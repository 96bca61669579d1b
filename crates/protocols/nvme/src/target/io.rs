//! Decodes and checks the commands of an I/O queue.

use std::ops::Range;

use bytes::Bytes;

use crate::layout::{
    DATASET_DEALLOCATE, DATASET_RANGE_BYTES, Fields, THE_NAMESPACE, ZEROES_MAY_DEALLOCATE, opcode,
};
use crate::{Command, MAX_TRANSFER_BYTES, Pdu, SECTOR_BYTES, Status};

const ALL_NAMESPACES: u32 = u32::MAX;

/// A command that has come, with as much as has of its data.
pub struct Io {
    pub command: Command,
    pub data: Bytes,
    pub(super) is_intact: bool,
    /// Whether the data has been asked for, and did not come in the capsule.
    pub(super) is_fetched: bool,
}

/// What a command asks for. Every range lies within the namespace, and is not empty. Forced unit access is not passed on,
/// since every write is durable before it is answered.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Read {
        offset: u64,
        bytes: u32,
    },
    /// The command's data is to be written.
    Write {
        offset: u64,
        bytes: u32,
    },
    Zero {
        offset: u64,
        bytes: u32,
        may_deallocate: bool,
    },
    Deallocate(Vec<Range<u64>>),
    /// So much data must be [asked for](super::Transfers::open) first.
    Fetch(u32),
    /// Nothing is to be done but this.
    Complete(Status),
}

impl Io {
    pub fn of(Pdu { header, data, is_intact, .. }: Pdu) -> Self {
        Self { command: Command(header), data, is_intact, is_fetched: false }
    }

    #[inline]
    pub fn decode(&self, size_bytes: u64) -> Action {
        self.try_to_decode(size_bytes).unwrap_or_else(Action::Complete)
    }

    #[inline]
    fn try_to_decode(&self, size_bytes: u64) -> Result<Action, Status> {
        let command = &self.command;
        let range = |first: u64, sectors: u64| {
            let end = first.checked_add(sectors).filter(|&end| end <= size_bytes / SECTOR_BYTES);
            end.map(|end| first * SECTOR_BYTES..end * SECTOR_BYTES).ok_or(Status::OUT_OF_RANGE)
        };
        let own_range = || {
            let range = range(command.words(10), u64::from(command.word(12) as u16) + 1)?;
            Ok((range.start, (range.end - range.start) as u32))
        };
        Ok(match command.opcode() {
            _ if !self.is_intact => return Err(Status::DAMAGED_IN_TRANSIT),
            _ if command.is_fused() => return Err(Status::INVALID_FIELD),
            opcode::FABRICS => return Err(Status::INVALID_OPCODE),
            opcode::FLUSH if matches!(command.namespace(), THE_NAMESPACE | ALL_NAMESPACES) => {
                Action::Complete(Status::SUCCESS)
            }
            _ if command.namespace() != THE_NAMESPACE => return Err(Status::INVALID_NAMESPACE),
            opcode::READ | opcode::WRITE if command.data_bytes() > MAX_TRANSFER_BYTES => {
                return Err(Status::INVALID_FIELD);
            }
            opcode::READ | opcode::WRITE_ZEROES if !self.data.is_empty() => {
                return Err(Status::INVALID_DATA_LENGTH);
            }
            opcode::READ => {
                let (offset, bytes) = own_range()?;
                command.check_expects(bytes.into())?;
                Action::Read { offset, bytes }
            }
            opcode::WRITE => {
                let (offset, bytes) = own_range()?;
                if self.has_data(bytes)? { Action::Write { offset, bytes } } else { Action::Fetch(bytes) }
            }
            opcode::WRITE_ZEROES => {
                let (offset, bytes) = own_range()?;
                Action::Zero { offset, bytes, may_deallocate: command.word(12) & ZEROES_MAY_DEALLOCATE != 0 }
            }
            opcode::MANAGE_DATASET => {
                let listed_bytes = (usize::from(command.word(10) as u8) + 1) * DATASET_RANGE_BYTES;
                // Some hosts always send the longest list, and say how much of it counts.
                let bytes = command.data_bytes().clamp(listed_bytes as u32, 256 * DATASET_RANGE_BYTES as u32);
                if !self.has_data(bytes)? {
                    return Ok(Action::Fetch(bytes));
                }
                let listed =
                    self.data[..listed_bytes].chunks(DATASET_RANGE_BYTES).filter(|it| it.u32_at(4) > 0);
                let ranges: Vec<_> =
                    listed.map(|it| range(it.u64_at(8), it.u32_at(4).into())).collect::<Result<_, _>>()?;
                match command.word(11) & DATASET_DEALLOCATE {
                    0 => Action::Complete(Status::SUCCESS),
                    _ => Action::Deallocate(ranges),
                }
            }
            _ => return Err(Status::INVALID_OPCODE),
        })
    }

    /// Whether the data is here, which must be so long.
    fn has_data(&self, bytes: u32) -> Result<bool, Status> {
        if self.command.data_bytes() != bytes {
            return Err(Status::INVALID_DATA_LENGTH);
        }
        Ok(self.is_fetched || self.command.is_data_in_capsule(self.data.len())?)
    }
}
