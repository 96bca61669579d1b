//! Snapshots and clones.

mod changed_blocks;
mod cuts;
mod snapshot_space;
mod squeezing;
mod templates;
