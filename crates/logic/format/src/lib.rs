//! What a volume stores in its slots.
//!
//! It may touch bytes and keys, and does no I/O.

pub mod extent;
