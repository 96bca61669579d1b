//! What a cell's leader decides: who is in the cell, who owns each volume, and where each extent lives.
//!
//! It is a state machine that may touch only memory. It does no I/O and reads no clock: the crate `controller` gives it
//! calls and the time, and carries out the [`Effects`](context::Effects) that it queues. Each part of the state belongs to
//! one module, which alone can change it, and which takes what it needs of the others as arguments.
//!
//! | Folder | Holds |
//! |---|---|
//! | `state` | All the parts below, the steps that involve several of them, and status |
//! | `standby_state` | The records, which a standby keeps ready for its term |
//! | `background` | Jobs, repair, rewrites, rebalancing and scrub |
//! | `space` | What is used on each node, which writes are admitted, and where new pieces go |
//! | `versions` | Snapshots and clones, and which of them keeps each extent |
//! | `ownership` | Volumes, sessions, leases and claims |
//! | `membership` | Nodes, their health and their inventories |
//! | `recording` | The nodes that keep a copy of the metadata, and what they have saved |
//! | `keys` | The volumes' keys, and the root key under which they are stored |
//! | `extents` | The table of extents |
//! | `cell_info` | The cell's own record, and whether the store can be trusted |
//! | `clock` | The cell's own clock |
//! | `context` | What every part is given: the settings, the time, random numbers and the queue of effects |
//! | `verdict` | The choice between a store, a backup and the nodes' copy |
//! | `failure_domain` | Which failure domain holds for a term |
//! | `records` | All that is durable, and the rules that need nothing else |
//! | `counters` | Sums of what nodes and gateways report |
//! | `running_ahead` | What may leave a leader before it is saved |
//! | `config` | What a controller is told when it starts |
//!
//! Each imports only those below it, and a test keeps it so.

pub mod background;
pub mod cell_info;
mod clock;
mod config;
pub mod context;
mod counters;
mod extents;
pub mod failure_domain;
pub mod keys;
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
