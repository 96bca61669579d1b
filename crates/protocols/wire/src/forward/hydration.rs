//! The calls by which a mover gives a [hydrating](crate::types::Hydration) volume's owner the blocks of its source.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;

/// A source is asked for, and supplied, by chunks.
pub const CHUNK_BLOCKS: u64 = 1 << u8::BITS;
pub const CHUNK_BYTES: u64 = CHUNK_BLOCKS * BLOCK_BYTES as u64;

/// Asks which chunks guests are waiting for. It is held for up to a second while there are none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskWhatIsWanted {
    pub gate: Gate<11>,
    pub volume: VolumeId,
}

/// It changes no byte that a client can see, so it may be late or repeated. The reply says that nothing of it is needed any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Supply {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    /// The payload has these blocks of the chunk, and all its others are zeros.
    Blocks {
        chunk: u64,
        numbers: Vec<u8>,
        checksum: u32,
    },
    Zeros {
        chunks: Range<u64>,
    },
    /// The source cannot be read there, so those who are waiting get an error.
    Unreadable {
        chunk: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SupplyError {
    /// The caller should ask the controller who the owner is, and try again later. An owner that cannot log it now says this too.
    NotOwner,
    NoSpace,
    /// The volume has holes in a chunk that cannot be read, or has lost the part of its map that would say so.
    Lacking,
}
