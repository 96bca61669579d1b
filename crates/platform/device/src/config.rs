//! What a node is told about one device.

use crate::Tier;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceConfig {
    pub path: String,
    pub tier: Tier,
    /// For a file: create it if it is missing, and use this much of it.
    pub file_bytes: Option<u64>,
    /// Makes the device as slow as the disk that it stands in for.
    pub stand_in: Option<StandInModel>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandInModel {
    Spindle,
    Flash { iops: u64, bytes_per_second: u64 },
}

/// The devices of a node that keeps everything in one directory, as those of a local cluster do.
#[derive(Clone, Copy, Debug)]
pub struct LocalDisks {
    /// Shared equally among the spindles.
    pub capacity_bytes: u64,
    pub spindles: u32,
    pub flash_bytes: u64,
}

impl LocalDisks {
    /// With a model of the flash, every file is a stand-in. `directory` is empty, or ends with a slash.
    pub fn files_in(self, directory: &str, flash_model: Option<StandInModel>) -> Vec<DeviceConfig> {
        let spindles = (0..self.spindles).map(|number| DeviceConfig {
            path: format!("{directory}slow/spindle-{number}"),
            tier: Tier::Slow,
            file_bytes: Some(self.capacity_bytes / u64::from(self.spindles)),
            stand_in: flash_model.map(|_| StandInModel::Spindle),
        });
        let flash = DeviceConfig {
            path: format!("{directory}flash/journal"),
            tier: Tier::Flash,
            file_bytes: Some(self.flash_bytes),
            stand_in: flash_model,
        };
        spindles.chain([flash]).collect()
    }
}
