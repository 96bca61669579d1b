//! What a volume stores in its slots. This crate knows bytes and keys, and does no I/O.

pub mod extent;
