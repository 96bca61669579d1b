//! Where things lie in NVMe's structures, for what both ends use. Numbers are little-endian.

/// A structure with fields at fixed offsets. Callers have checked its length.
pub trait Fields {
    fn array_at<const N: usize>(&self, offset: usize) -> [u8; N];
    fn set(&mut self, offset: usize, value: impl AsRef<[u8]>);

    fn u16_at(&self, offset: usize) -> u16 {
        u16::from_le_bytes(self.array_at(offset))
    }

    fn u32_at(&self, offset: usize) -> u32 {
        u32::from_le_bytes(self.array_at(offset))
    }

    fn u64_at(&self, offset: usize) -> u64 {
        u64::from_le_bytes(self.array_at(offset))
    }
}

impl Fields for [u8] {
    #[inline]
    fn array_at<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self[offset..].first_chunk().expect("the field lies within the structure")
    }

    #[inline]
    fn set(&mut self, offset: usize, value: impl AsRef<[u8]>) {
        self[offset..][..value.as_ref().len()].copy_from_slice(value.as_ref());
    }
}

pub const THE_NAMESPACE: u32 = 1;
pub const PAGE_BYTES: usize = 4096;

pub mod opcode {
    pub const GET_LOG: u8 = 0x02;
    pub const IDENTIFY: u8 = 0x06;
    pub const ABORT: u8 = 0x08;
    pub const SET_FEATURE: u8 = 0x09;
    pub const GET_FEATURE: u8 = 0x0a;
    pub const REQUEST_EVENT: u8 = 0x0c;
    pub const KEEP_ALIVE: u8 = 0x18;
    pub const FABRICS: u8 = 0x7f;

    pub const FLUSH: u8 = 0x00;
    pub const WRITE: u8 = 0x01;
    pub const READ: u8 = 0x02;
    pub const WRITE_ZEROES: u8 = 0x08;
    pub const MANAGE_DATASET: u8 = 0x09;
}

/// A fabrics command has its type where others have their namespace.
pub mod fabrics {
    pub const SET_PROPERTY: u8 = 0;
    pub const CONNECT: u8 = 1;
    pub const GET_PROPERTY: u8 = 4;
}

/// The offsets in the data of a Connect command.
pub mod connect {
    pub const BYTES: usize = 1024;
    pub const HOST_ID: usize = 0;
    pub const CONTROLLER: usize = 16;
    pub const SUBSYSTEM_NQN: usize = 256;
    pub const HOST_NQN: usize = 512;
    pub const NQN_BYTES: usize = 256;
    pub const ANY_CONTROLLER: u16 = 0xffff;
}

/// The offsets in the header of either greeting, after the part that all headers have.
pub mod greeting {
    pub const VERSION: usize = 0;
    pub const ALIGNMENT: usize = 2;
    pub const DIGESTS: usize = 3;
    pub const MAX_DATA: usize = 4;
}

pub mod property {
    pub const CAPABILITIES: u32 = 0x00;
    pub const VERSION: u32 = 0x08;
    pub const CONFIGURATION: u32 = 0x14;
    pub const STATE: u32 = 0x1c;
    /// This bit of the configuration is mirrored in the state, where it means "ready".
    pub const ENABLED: u32 = 1;
}

pub mod feature {
    pub const QUEUE_COUNT: u8 = 0x07;
    pub const EVENTS: u8 = 0x0b;
    pub const KEEP_ALIVE: u8 = 0x0f;
}

pub mod identify {
    pub const NAMESPACE: u8 = 0;
    pub const CONTROLLER: u8 = 1;
    pub const ACTIVE_NAMESPACES: u8 = 2;
    pub const NAMESPACE_IDENTIFIERS: u8 = 3;
    pub const NAMESPACE_IN_COMMAND_SET: u8 = 5;
    pub const CONTROLLER_IN_COMMAND_SET: u8 = 6;
    /// The offsets of the largest transfer and the largest capsule in a controller's page.
    pub const MDTS: usize = 77;
    pub const IOCCSZ: usize = 1792;
}

pub mod log {
    pub const ERRORS: u8 = 0x01;
    pub const HEALTH: u8 = 0x02;
    pub const FIRMWARE: u8 = 0x03;
    pub const CHANGED_NAMESPACES: u8 = 0x04;
    pub const EFFECTS: u8 = 0x05;
    pub const PATHS: u8 = 0x0c;
    /// The offset of the only group's state in the log of paths.
    pub const PATH_STATE: usize = 32;
}

/// A kind of asynchronous event.
pub struct Notice {
    /// The bit by which a controller offers it, and a host enables it.
    pub bit: u32,
    /// The result that reports it: a log to read, what has happened, and that it is a notice.
    pub result: u32,
}

pub const NAMESPACE_CHANGED: Notice = Notice { bit: 1 << 8, result: 0x04_00_02 };
pub const PATH_CHANGED: Notice = Notice { bit: 1 << 11, result: 0x0c_03_02 };

/// In the twelfth word of Write Zeroes, and the eleventh of Dataset Management.
pub const ZEROES_MAY_DEALLOCATE: u32 = 1 << 25;
pub const DATASET_DEALLOCATE: u32 = 1 << 2;
pub const DATASET_RANGE_BYTES: usize = 16;
