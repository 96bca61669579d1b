//! Lets only a few large volumes at a time do the work that grows with their size.
//!
//! Claiming a volume of 64 TiB, reading its summary or storing one each takes megabytes, and tens of milliseconds. A
//! hundred at once would take more memory than all that a gateway keeps, and hold up the controller for seconds.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::Host;

/// One of the largest volumes, with room for others to pass it.
const TEBIBYTES_AT_ONCE: u32 = 120;
/// Those ahead may be stuck, perhaps for the room that this volume would give back.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub struct Gangway {
    host: Host,
    tebibytes: Semaphore,
}

impl Gangway {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), tebibytes: Semaphore::new(TEBIBYTES_AT_ONCE as usize) }
    }

    /// The turn lasts until the result is dropped. A volume of under a tebibyte needs none.
    pub async fn board(&self, volume_bytes: u64) -> Option<SemaphorePermit<'_>> {
        match (volume_bytes >> 40).min(TEBIBYTES_AT_ONCE.into()) as u32 {
            0 => None,
            weight => self.host.timeout(LONGEST_WAIT, self.tebibytes.acquire_many(weight)).await.ok()?.ok(),
        }
    }
}
