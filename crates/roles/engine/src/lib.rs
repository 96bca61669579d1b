//! The engine: it carries out the requests of the volumes that a gateway owns. It keeps nothing durable.
//!
//! It may touch nodes and the controller of one cell, but no client's protocol and no operator's command.
//!
//! | Folder | Holds |
//! |---|---|
//! | `volume` | One owned volume, which puts the parts below together: recovery, requests and writes |
//! | `gc` | Cleaning and checkpoints |
//! | `read` | Reading blocks, and reading ahead |
//! | `map` | Where each block lives |
//! | `log` | Records, getting them onto every copy, and ending a log that was left open |
//! | `fetch` | Reading slots from the nearest piece, or around it |
//! | `extents` | A volume's extents, and opening and sealing them |
//! | `ownership` | One volume's epoch, phase and limits |
//! | `floods` | The rate to which floods are held while they delay quiet volumes |
//! | `scheduler` | When background work may run |
//! | `cell` | The client of one cell: the lease, and each node's health |
//!
//! Each imports only those below it, and a test keeps it so.

pub mod blocks;
pub mod budget;
mod caller;
pub mod cell;
pub mod error;
mod extents;
pub mod fetch;
pub mod floods;
pub mod gc;
mod log;
pub mod map;
pub mod ownership;
mod packed;
pub mod read;
pub mod scheduler;
mod single_flight;
mod stopwatch;
pub mod volume;
pub mod wait_queue;
mod wakeup;

pub use extents::{ColdEntry, Location};
pub use log::checkpointed_slots;
