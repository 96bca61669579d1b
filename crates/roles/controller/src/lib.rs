//! The controller: who is in the cell, who owns each volume, and where each extent lives.
//!
//! One is active, and the others stand by. All that it decides is decided by a state machine, `cell`, which does
//! no I/O and is spread over these folders:
//!
//! - `records`: what is durable. `standby_state` keeps it ready on a standby.
//! - `membership`: nodes, their health, and their inventories.
//! - `ownership`: volumes, sessions, leases and claims.
//! - `extents`: opening, sealing and deleting, and the room that is left.
//! - `versions`: snapshots and clones, and which of them keeps each extent.
//! - `background`: repair, encoding and scrub.
//! - `status`: what operators are told.
//!
//! `server` connects it to the store and the network.

mod background;
mod config;
mod extents;
mod membership;
mod ownership;
mod records;
mod server;
mod standby_state;
mod state;
mod status;
#[cfg(test)]
mod tests;
mod upgrade;
mod versions;

pub use config::{Config, FailureDomain, UnknownFailureDomain};
pub use records::{Key, RecordError, restore};
pub use server::{StartError, run, run_monitored};
pub use versions::{Inheritance, Misfit, Outcome, Version, VersionKind, VersionTree};
