//! An entry of a submission queue, and one of a completion queue.

use crate::SECTOR_BYTES;
use crate::Status;
use crate::layout::Fields;
use crate::layout::{ZEROES_MAY_DEALLOCATE, opcode};

pub const COMMAND_BYTES: usize = 64;
const USES_DESCRIPTORS: u8 = 0x40;
const FUSED: u8 = 0x03;
const DATA_ADDRESS: usize = 24;
const DATA_LENGTH: usize = 32;
const DATA_TYPE: usize = 39;
const IN_CAPSULE: u8 = 0x01;
const BY_TRANSPORT: u8 = 0x5a;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command(pub [u8; COMMAND_BYTES]);

impl Command {
    pub fn new(opcode: u8, namespace: u32) -> Self {
        let mut bytes = [0; COMMAND_BYTES];
        bytes.set(0, [opcode, USES_DESCRIPTORS]);
        Self(bytes).with_word(1, namespace)
    }

    pub fn with_word(mut self, number: usize, value: u32) -> Self {
        self.0.set(4 * number, value.to_le_bytes());
        self
    }

    /// Sets this word and the next.
    pub fn with_words(self, number: usize, value: u64) -> Self {
        self.with_word(number, value as u32).with_word(number + 1, (value >> 32) as u32)
    }

    pub fn with_id(mut self, id: u16) -> Self {
        self.0.set(2, id.to_le_bytes());
        self
    }

    pub fn with_data(mut self, bytes: u32, is_in_capsule: bool) -> Self {
        self.0.set(DATA_LENGTH, bytes.to_le_bytes());
        self.0[DATA_TYPE] = if is_in_capsule { IN_CAPSULE } else { BY_TRANSPORT };
        self
    }

    pub fn opcode(&self) -> u8 {
        self.0[0]
    }

    pub fn id(&self) -> u16 {
        self.0.u16_at(2)
    }

    pub fn work(&self) -> Work {
        let (opcode, sectors) = (self.opcode(), u32::from(self.word(12) as u16) + 1);
        let (sector, requests, bytes) = match opcode {
            opcode::WRITE_ZEROES if self.word(12) & ZEROES_MAY_DEALLOCATE != 0 => (self.words(10), 1, 0),
            opcode::READ | opcode::WRITE | opcode::WRITE_ZEROES => {
                (self.words(10), 1, sectors * SECTOR_BYTES as u32)
            }
            opcode::MANAGE_DATASET => (0, u16::from(self.word(10) as u8) + 1, 0),
            _ => (0, 0, 0),
        };
        Work { opcode, sector, requests, bytes }
    }

    pub(crate) fn is_fused(&self) -> bool {
        self.0[1] & FUSED != 0
    }

    pub(crate) fn namespace(&self) -> u32 {
        self.word(1)
    }

    pub(crate) fn word(&self, number: usize) -> u32 {
        self.0.u32_at(4 * number)
    }

    pub(crate) fn words(&self, number: usize) -> u64 {
        self.0.u64_at(4 * number)
    }

    pub(crate) fn data_bytes(&self) -> u32 {
        self.0.u32_at(DATA_LENGTH)
    }

    /// Checks the data pointer against the data that the capsule had, and returns whether the command's data is that.
    pub(crate) fn is_data_in_capsule(&self, capsule_bytes: usize) -> Result<bool, Status> {
        match self.0[DATA_TYPE] {
            IN_CAPSULE if self.0.u64_at(DATA_ADDRESS) != 0 => Err(Status::INVALID_DATA_POINTER),
            IN_CAPSULE if self.data_bytes() as usize == capsule_bytes => Ok(true),
            BY_TRANSPORT if capsule_bytes == 0 => Ok(false),
            IN_CAPSULE | BY_TRANSPORT => Err(Status::INVALID_DATA_LENGTH),
            _ => Err(Status::INVALID_DATA_POINTER),
        }
    }

    /// Checks that the host has asked for exactly so much to be sent to it.
    pub(crate) fn check_expects(&self, bytes: u64) -> Result<(), Status> {
        match self.0[DATA_TYPE] {
            BY_TRANSPORT if u64::from(self.data_bytes()) == bytes => Ok(()),
            BY_TRANSPORT => Err(Status::INVALID_DATA_LENGTH),
            _ => Err(Status::INVALID_DATA_POINTER),
        }
    }
}

/// What a command of an I/O queue asks for, as far as that shows without its data. Its repeat has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work {
    opcode: u8,
    sector: u64,
    /// It takes so many requests of a volume, which each move so many bytes.
    pub requests: u16,
    pub bytes: u32,
}

pub struct Completion {
    pub result: u64,
    /// How far the controller has taken commands from the queue.
    pub head: u16,
    pub queue: u16,
    pub command: u16,
    pub status: Status,
}

impl Completion {
    pub fn encode(&self) -> [u8; 16] {
        let mut bytes = [0; 16];
        bytes.set(0, self.result.to_le_bytes());
        bytes.set(
            8,
            [self.head, self.queue, self.command, self.status.0 << 1].map(u16::to_le_bytes).as_flattened(),
        );
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let [head, queue, command, status] = [8, 10, 12, 14].map(|offset| bytes.u16_at(offset));
        Self { result: bytes.u64_at(0), head, queue, command, status: Status(status >> 1) }
    }
}
