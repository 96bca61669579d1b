//! A node's configuration.

use std::io;

use weir_core::Labels;
use weir_core::size::Size;
use weir_device::DeviceConfig;

use crate::format::{FlashGeometry, SpindleGeometry};
use crate::store::DiskError;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub listen: String,
    /// The address at which others reach this node.
    pub advertise: String,
    pub controllers: Vec<String>,
    pub labels: Labels,
    /// The node's disks, in any order.
    pub disks: Vec<DeviceConfig>,
    /// Whether a node that joins with none of its own disks may format those that hold something else.
    pub format_foreign: bool,
    /// The most threads that take over connections while the node's own is short of time.
    pub connection_threads: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}")]
    Config(String),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Checks that a node could be started on files of these sizes.
pub fn check_disks(capacity_bytes: u64, flash_bytes: u64, spindles: u32) -> Result<(), StartError> {
    let refuse = |why: String| Err(StartError::Config(why));
    if spindles == 0 || spindles > u16::MAX.into() {
        refuse(format!("a node cannot have {spindles} spindles"))
    } else if capacity_bytes / u64::from(spindles) < SpindleGeometry::MIN_BYTES {
        refuse(format!("a capacity of {capacity_bytes} bytes is too small for {spindles} spindles"))
    } else if flash_bytes < FlashGeometry::MIN_BYTES {
        refuse(format!("a node needs {} of flash, not {}", Size(FlashGeometry::MIN_BYTES), Size(flash_bytes)))
    } else {
        Ok(())
    }
}
