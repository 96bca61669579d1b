//! Reed-Solomon coding over slots.
//!
//! It may touch only the bytes that it is given, and has no threads or state.
//!
//! Parity covers the body of each slot, and every slot made here gets a checksum of its own, so a node keeps
//! and scrubs parity exactly as it does data.

mod interpolate;
mod rebuild;
mod row;

pub use rebuild::{RebuildError, rebuild, rebuild_and_compare, rebuild_tags};
pub use row::{cut_row, data_units};
