//! Snapshots and clones.

mod busy_flattening;
mod changed_blocks;
mod cuts;
mod inherited_fragments;
mod snapshot_space;
mod squeezing;
mod templates;
