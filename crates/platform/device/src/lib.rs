//! A node's devices, as its store sees them.
//!
//! ```text
//! store --> Device --> scheduler --> stand-in --> the host's block device
//! ```
//!
//! | Module | Holds |
//! |---|---|
//! | `device` | The calls that the store makes |
//! | `scheduler` | Which request goes to the device next. Pure |
//! | `dispatch` | The I/O around the scheduler |
//! | `health`, `watchdog` | Whether the device has failed, and how that is noticed |
//! | `stand_in` | A device that makes the one below it as slow as a data sheet says, or faulty on order |

mod alarm;
mod bad_sectors;
mod config;
mod device;
mod dispatch;
mod health;
mod job;
mod label_guard;
mod scheduler;
mod stand_in;
mod watchdog;

pub use alarm::Alarm;
pub use bad_sectors::{AtBadSector, Readable};
pub use config::{DeviceConfig, LocalDisks, StandInModel};
pub use device::Device;
pub use dispatch::{DeviceStats, DirectReads, DirectRequest};
pub use job::take_bytes;
pub use label_guard::NO_LABEL;
pub use scheduler::Priority;
pub use stand_in::InjectedFaults;
pub use weir_host::device::{PAGE_BYTES, aligned_buffer};
pub use weir_wire::types::disk::{ErrorCounts, Tier};
