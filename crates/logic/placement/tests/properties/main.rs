//! The space map against a naive model, on random shapes and histories.

mod admission;
mod fill;
mod fleet;
mod model;
mod rebalance;
mod repair;
mod wide_stripes;
