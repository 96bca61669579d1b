//! A node's devices, as its store sees them.
//!
//! It may touch the host's block devices and clock, but no network.
//!
//! ```text
//! store --> Device --> scheduler --> stand-in --> the host's block device
//! ```
//!
//! | Module | Holds |
//! |---|---|
//! | `device` | The calls that the store makes |
//! | `watchdog` | How it is noticed that the device has stopped answering |
//! | `dispatch` | The I/O around the scheduler |
//! | `scheduler` | Which request goes to the device next. Pure |
//! | `health` | Whether the device has failed |
//! | `stand_in` | A device that makes the one below it as slow as a data sheet says, or faulty on order |
//! | `reader` | Another thread that makes reads, and checks their bytes |
//!
//! Each imports only those below it, and a test keeps it so.

mod alarm;
mod bad_sectors;
mod config;
mod device;
mod dispatch;
mod health;
mod job;
mod known_bad;
mod label_guard;
mod label_trust;
mod reader;
mod scheduler;
mod stand_in;
mod waiter;
mod watchdog;

pub use alarm::Alarm;
pub use bad_sectors::{AtBadSector, Readable};
pub use config::{DeviceConfig, LocalDisks, StandInModel};
pub use device::Device;
pub use dispatch::DeviceStats;
pub use job::take_bytes;
pub use label_guard::NO_LABEL;
pub use reader::{Check, Reader, Reading};
pub use scheduler::Priority;
pub use stand_in::InjectedFaults;
pub use waiter::{Arrival, Arrivals, Ticket};
pub use weir_host::device::{PAGE_BYTES, aligned_buffer};
pub use weir_wire::types::disk::{ErrorCounts, Tier};
