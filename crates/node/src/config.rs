//! What a node is told when it starts.

use std::io;

use weir_core::Labels;

use crate::format::{FORMAT, Shape, Sizes};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub listen: String,
    /// The address at which others reach this node.
    pub advertise: String,
    pub controllers: Vec<String>,
    pub labels: Labels,
    /// The slow tier's cap.
    pub capacity_bytes: u64,
    pub flash_bytes: u64,
    pub spindles: u32,
    pub flash_iops: u64,
    /// In bytes a second.
    pub flash_bandwidth: u64,
    /// Whether the directories are as slow as the disks that they stand in for.
    pub throttle: bool,
}

impl Config {
    pub(crate) fn shape(&self) -> Result<Shape, StartError> {
        if self.controllers.is_empty() {
            return Err(StartError::Config("a node needs the address of a controller".into()));
        } else if self.flash_iops == 0 || self.flash_bandwidth == 0 {
            return Err(StartError::Config("flash needs a request rate and a bandwidth above zero".into()));
        }
        Ok(Shape {
            format: FORMAT,
            capacity_bytes: self.capacity_bytes,
            flash_bytes: self.flash_bytes,
            spindles: self.spindles,
        })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}")]
    Config(String),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error("cannot open the node's files: {0}")]
    Files(#[from] io::Error),
    #[error(
        "the directories were formatted with {capacity_bytes} bytes on {spindles} spindles and {flash_bytes} \
         bytes of flash: start the node with those sizes, or drain it and empty them"
    )]
    Resized { capacity_bytes: u64, flash_bytes: u64, spindles: u32 },
    #[error("the directories are in format {0}, which this release cannot read")]
    Format(u32),
}

/// Whether a node could be started with these sizes.
pub fn check_disks(capacity_bytes: u64, flash_bytes: u64, spindles: u32) -> Result<(), StartError> {
    Sizes::of(Shape { format: FORMAT, capacity_bytes, flash_bytes, spindles }).map(drop)
}
