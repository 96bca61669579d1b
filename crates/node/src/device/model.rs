//! What an access costs on the disks that the directories stand in for. The figures are from data sheets.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

const POSITIONING_NANOS: std::ops::RangeInclusive<u64> = 2_000_000..=14_000_000;
const SPINDLE_BYTES_PER_SECOND: u64 = 180_000_000;
const FLASH_LATENCY: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug)]
pub enum Model {
    Spindle,
    Flash { iops: u64, bytes_per_second: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// Where the head must be. Flash has none.
    pub offset: u64,
    pub bytes: u64,
    pub requests: u64,
}

impl Access {
    pub fn at(offset: u64, bytes: usize) -> Self {
        Self { offset, bytes: bytes as u64, requests: 1 }
    }

    /// Flash requests that are issued together.
    pub fn scattered(requests: usize, bytes: usize) -> Self {
        Self { offset: 0, bytes: bytes as u64, requests: requests as u64 }
    }
}

fn time_for(amount: u64, per_second: u64) -> Duration {
    Duration::from_nanos((amount * 1_000_000_000).div_ceil(per_second))
}

impl Model {
    /// How long the access keeps the device from other work, once in position.
    pub fn transfer(self, access: Access) -> Duration {
        match self {
            Model::Spindle => time_for(access.bytes, SPINDLE_BYTES_PER_SECOND),
            Model::Flash { iops, bytes_per_second } => {
                time_for(access.bytes, bytes_per_second).max(time_for(access.requests, iops))
            }
        }
    }

    pub fn positioning(self, rng: &mut SmallRng) -> Duration {
        match self {
            Model::Spindle => Duration::from_nanos(rng.random_range(POSITIONING_NANOS)),
            Model::Flash { .. } => Duration::ZERO,
        }
    }

    /// Added to each access while the device goes on to others. It is also how far ahead work is booked.
    pub fn latency(self) -> Duration {
        match self {
            Model::Spindle => Duration::ZERO,
            Model::Flash { .. } => FLASH_LATENCY,
        }
    }

    /// The most transfer time that is booked at once, and so the most that a client finds ahead of it.
    pub fn slice(self) -> Duration {
        match self {
            Model::Spindle => Duration::from_micros(1500),
            Model::Flash { .. } => Duration::from_micros(150),
        }
    }

    /// How much time a class must be owed before it goes ahead of clients. More than a seek or two, so that
    /// only a lasting queue of clients ever waits for background work.
    pub fn grace(self) -> Duration {
        match self {
            Model::Spindle => Duration::from_millis(20),
            Model::Flash { .. } => Duration::from_micros(500),
        }
    }
}
