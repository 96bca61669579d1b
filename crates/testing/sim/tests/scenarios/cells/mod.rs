//! Clusters of several cells, and their directory.

mod dead_cells;
pub mod directory_stores;
mod directory_witnesses;
mod hidden_names;
mod outages;
