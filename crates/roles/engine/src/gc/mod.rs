//! Keeps a version's log short, its cold data sorted and its garbage bounded. [`weir_format::runs`] has the rules.
//!
//! Each head and each snapshot has one [`keeper`]. It [measures](accounting) the extents that the version keeps, has
//! them [counted](counting) where that is in doubt, and works out what is [`due`]. A [`flush`] turns log into a run, and a [`merge`] turns runs into one. Both end in [`replacing`] their
//! sources, for which the pool does the [`packing`]. A [`checkpoint`] stores a head's map and deletes the log that is dead, and
//! the [`cutter`] passes a head's extents to a snapshot. A volume that makes garbage faster than it is freed is held to a
//! [`pace`]. A cell of version 10 has no runs, and so a [`sweeper`] instead.

mod accounting;
mod barrier;
mod checkpoint;
mod counting;
mod cut_priority;
mod cutter;
mod dead_slots;
mod due;
mod estimates;
mod flush;
mod keeper;
mod memory;
mod merge;
mod output;
mod pace;
mod packing;
mod parent;
mod pieces;
mod refit;
mod replacing;
mod sweeper;
mod tidying;

pub use accounting::Accounting;
pub use checkpoint::{Checkpointer, FREE_CHANGED_PAGES};
pub use cutter::Cutter;
pub use due::Asked;
pub use keeper::Keeper;
pub use pace::WritePace;
pub use refit::refit;
pub use replacing::Replacer;
