//! Clusters of several cells, and their directory.

mod cosigners;
mod dead_cells;
pub mod directory_stores;
mod hidden_names;
mod outages;
mod refusals;
