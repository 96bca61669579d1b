//! Snapshots and clones.

mod busy_flattening;
mod changed_blocks;
mod cuts;
mod freeing;
mod inherited_fragments;
mod snapshot_space;
pub mod squeezed_extents;
mod templates;
