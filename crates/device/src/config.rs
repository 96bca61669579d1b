//! What a node is told about one device.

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
pub enum Tier {
    Slow,
    Flash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandInModel {
    Spindle,
    Flash { iops: u64, bytes_per_second: u64 },
}
