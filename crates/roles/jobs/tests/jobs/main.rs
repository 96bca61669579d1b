//! Jobs against fake nodes, in the simulated world.

mod building;
mod cluster;
mod dry_runs;
mod fake_node;
mod faults;
mod heat;
mod parity;
mod salvage;
mod squeezing;
