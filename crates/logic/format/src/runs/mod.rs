//! The rules of sorted runs, which the controller, the gateways and the model share. `journal/sorted-runs.md` has the design.
//!
//! A map names each block by the slot of the log in which it was born, and moving the block changes no map. Each extent
//! answers for a [`Rectangle`] of births and keys. A *run* is the cold extents that have the same births.
//!
//! Invariants, which [`Replacement::objections`] upholds:
//! - The rectangles that a version sees do not overlap, and each has every name within it that any version refers to.
//! - All the births of a rectangle have one keeper, and lie below that keeper's replay point.
//! - A run is never split by its births.

mod merit;
mod plan;
mod rectangle;
mod replacement;
#[cfg(test)]
mod tests;
mod tiling;

pub use merit::worth;
pub use plan::{
    Cause, Kind, Limits, Order, Source, further_merge, next_flush, next_merge, packings, rewrite,
};
pub use rectangle::{FIRST_COLD_NUMBER, Rectangle};
pub use replacement::{Keeper, Objection, Replacement};
pub use tiling::Tiling;
