//! What a cell's leader decides: who is in the cell, who owns each volume, and where each extent lives.
//!
//! One controller is the leader, and the others are standbys. All that the leader decides is decided by a state machine
//! that does no I/O. Each part of its state belongs to one module, which alone can change it:
//!
//! - `cell_info`: the cell's own record, and whether the store can be trusted.
//! - `membership`: nodes, their health and their inventories.
//! - `recording`: the nodes that keep a copy of the metadata, and what they have saved.
//! - `ownership`: volumes, sessions, leases and claims.
//! - `versions`: snapshots and clones, and which of them keeps each extent.
//! - `extents`: the table of extents.
//! - `space`: what is used on each node, which writes are admitted, and where new pieces go.
//! - `background`: jobs, repair, rewrites, rebalancing and scrub.
//!
//! A module takes what it needs of the others as arguments, and queues its effects in a `context`. `state` holds them
//! all, and has the steps that involve several. The crate `controller` connects that to the store and the network. `records` says
//! what is durable, and `standby_state` keeps it ready on a standby.

pub mod background;
pub mod cell_info;
mod clock;
mod config;
pub mod context;
mod counters;
mod extents;
pub mod failure_domain;
pub mod membership;
pub mod ownership;
pub mod recording;
pub mod records;
mod running_ahead;
pub mod space;
pub mod standby_state;
pub mod state;
pub mod verdict;
pub mod versions;

pub use config::{Config, FailureDomain, UnknownFailureDomain};
pub use running_ahead::Output;
