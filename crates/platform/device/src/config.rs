//! The configuration of one device.

use crate::Tier;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceConfig {
    pub path: String,
    pub tier: Tier,
    /// If this is set, the device is a file. It is created if it is missing, and this much of it is used.
    pub file_bytes: Option<u64>,
    /// If this is set, the device is made as slow as the disk that the model describes.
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
    /// The capacity, which is shared equally among the spindles.
    pub capacity_bytes: u64,
    pub spindles: u32,
    pub flash_bytes: u64,
}

impl LocalDisks {
    /// Lists the devices. If there is a model of the flash, every file is a stand-in. `directory` must be
    /// empty, or end with a slash.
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
