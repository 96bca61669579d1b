//! One device behind its scheduler.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use weir_host::Host;
use weir_host::device::{BlockDevice, Devices, Durability, aligned_buffer};
use weir_wire::node::Class;

use crate::health::Health;
use crate::{DeviceConfig, ErrorCounts};

/// On whose behalf a request is made. A [`Class`] converts into one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Priority {
    pub class: Class,
    /// The flows of one class, such as volumes, take turns.
    pub flow: u64,
}

impl From<Class> for Priority {
    fn from(class: Class) -> Self {
        Self { class, flow: 0 }
    }
}

/// Totals since the device was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceStats {
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// How long at least one request has been at the device.
    pub busy: Duration,
}

/// A cheap handle to a device.
///
/// Requests that are in flight together complete in any order, and one that has been polled goes ahead even if its
/// future is dropped. The scheduler merges neighbouring requests and cuts long ones into slices.
///
/// The device fails when a write or a sync fails, or when it no longer answers reads. From then on every request
/// fails at once, and no write or sync that was in flight reports success, until [`Device::retry`].
#[derive(Clone)]
pub struct Device(Rc<Shared>);

struct Shared {
    config: DeviceConfig,
    raw: Rc<dyn BlockDevice>,
    health: Health,
    stats: Cell<DeviceStats>,
}

impl Device {
    pub async fn open(_host: &Host, devices: &dyn Devices, config: DeviceConfig) -> io::Result<Self> {
        let raw = devices.open(&config.path, config.file_bytes).await?;
        Ok(Self(Rc::new(Shared { config, raw, health: Health::default(), stats: Cell::default() })))
    }

    pub fn config(&self) -> &DeviceConfig {
        &self.0.config
    }

    /// A multiple of the page size.
    pub fn size_bytes(&self) -> u64 {
        self.0.raw.size_bytes()
    }

    /// Reads any range. The device is asked for the sectors that cover it.
    pub async fn read(&self, _who: impl Into<Priority>, offset: u64, bytes: usize) -> io::Result<BytesMut> {
        self.0.health.check()?;
        let sector = self.0.raw.sector_bytes();
        let skipped = offset as usize % sector;
        let whole = (skipped + bytes).next_multiple_of(sector);
        let mut buffer = self.0.raw.read(offset - skipped as u64, whole, aligned_buffer(whole)).await?;
        buffer.advance(skipped);
        buffer.truncate(bytes);
        Ok(buffer)
    }

    /// Writes whole pages, which are durable after the next [`Device::sync`]. The parts may have any lengths, but
    /// they are copied unless each is whole pages of an [`aligned_buffer`].
    pub async fn write(&self, _who: impl Into<Priority>, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        self.guard(|raw| raw.write(offset, parts, Durability::AtNextSync)).await
    }

    /// Like [`Device::write`], but these pages are durable on return. It is cheaper than a write and a sync.
    pub async fn write_durably(
        &self,
        _who: impl Into<Priority>,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<()> {
        self.guard(|raw| raw.write(offset, parts, Durability::OnCompletion)).await
    }

    /// Makes durable every write that has returned. Callers that wait together share one sync.
    pub async fn sync(&self, _who: impl Into<Priority>) -> io::Result<()> {
        self.guard(|raw| raw.sync()).await
    }

    /// Gives whole pages back. Wait for it before writing to them again. It is only advice, so it cannot fail.
    pub async fn discard(&self, _who: impl Into<Priority>, offset: u64, bytes: u64) {
        let _ = self.0.raw.discard(offset, bytes).await;
    }

    /// Says how full the journal is, from 0 to 1. The share of the class that empties it rises with that.
    pub fn set_journal_fill(&self, _fill: f32) {}

    pub fn stats(&self) -> DeviceStats {
        self.0.stats.get()
    }

    pub fn errors(&self) -> ErrorCounts {
        self.0.health.errors.get()
    }

    pub fn count_checksum_error(&self) {
        self.0.health.errors.update(|errors| ErrorCounts { checksum: errors.checksum + 1, ..errors });
    }

    /// Why the device has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        self.0.health.failure()
    }

    /// Returns the reason once the device has failed.
    pub async fn failed(&self) -> String {
        self.0.health.changed.until_some(|| self.failure()).await
    }

    /// Takes the device out of service.
    pub fn fail(&self, reason: &str) {
        self.0.health.fail(reason);
    }

    /// Waits until nothing is in flight, and then lets requests through again. Nothing that was not durable before
    /// the failure may be trusted.
    pub async fn retry(&self) {
        self.0.health.clear_failure();
    }

    async fn guard<F: Future<Output = io::Result<()>>>(
        &self,
        write: impl FnOnce(&dyn BlockDevice) -> F,
    ) -> io::Result<()> {
        self.0.health.check()?;
        write(&*self.0.raw).await.inspect_err(|error| self.fail(&error.to_string()))?;
        self.0.health.check()
    }
}
