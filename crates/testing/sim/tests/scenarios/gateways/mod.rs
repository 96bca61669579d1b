//! A gateway's threads, memory and fairness.

mod idleness;
mod invariants;
mod linux_hosts;
mod memory;
pub mod neighbours;
mod shared_room;
mod stopping_gateways;
mod threads;
mod wide_volumes;
