//! What a volume stores in its slots.
//!
//! It may touch bytes and keys, and does no I/O.
//!
//! | Folder | Holds |
//! |---|---|
//! | `runs` | Which cold extent answers for a block, and what is flushed or merged |
//! | `extent` | How cold blocks are packed |
//! | `protection` | A slot's one way to the nodes, and its one way back |
//! | `record` | What a slot's tag says |
//!
//! Each imports only those below it, and a test keeps it so.

pub mod extent;
pub mod protection;
pub mod record;
pub mod runs;
