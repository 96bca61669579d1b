//! A node's devices, as its store sees them.

mod config;
mod device;
mod health;

pub use config::{DeviceConfig, StandInModel, Tier};
pub use device::{Device, DeviceStats, Priority};
pub use health::ErrorCounts;
pub use weir_host::device::{PAGE_BYTES, aligned_buffer};
