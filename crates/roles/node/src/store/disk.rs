//! One of the store's devices, and how far it can be relied on.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;

use tokio::sync::Mutex;
use weir_core::{DiskId, PieceId};
use weir_device::{Device, Tier};
use weir_host::{Instant, Signal, Task};
use weir_wire::node::Class;

use super::checkpoint::TableCursor;
use crate::format::{DeviceId, FlashGeometry, Label, Landmark, SpindleGeometry};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    Working,
    ReadOnly(String),
    Failed(String),
    /// What was at its path when the store was opened could not be read, or was no member. So the catalog does not
    /// know all that is on the disk.
    Unusable(String),
    Missing,
}

pub struct Disk {
    pub id: DeviceId,
    pub path: String,
    pub tier: Tier,
    pub size_bytes: u64,
    /// This is known only of a disk that is loaded.
    pub has_long_journal: bool,
    /// This is None if the disk is missing.
    pub device: Option<Device>,
    pub condition: RefCell<Condition>,
    /// The secret in its label.
    pub secret: Cell<Option<DeviceId>>,
    /// The last frame that became durable in its table or journal. No later write goes there until another has.
    pub landmark: Cell<Option<Landmark>>,
    /// The identity in the label of an unusable device, if that is not the node's.
    pub stranger: Option<DiskId>,
    /// It is missing because its path has been [withdrawn](super::flags), and is not looked for.
    pub is_withdrawn: bool,
    /// The path that it had until this store was opened, if a missing member may be there now.
    pub vacated_path: Option<String>,
    /// It is missing, and its path, which no flag names, leads to somebody else's disk.
    pub is_displaced: Cell<bool>,
    pub is_draining: Cell<bool>,
    /// Its path led elsewhere or nowhere at the last look, so the next start would miss it.
    pub is_astray: Cell<bool>,
    /// This is set from a failure until the device has passed a check. Nothing else writes to it meanwhile.
    pub is_suspended: Cell<bool>,
    pub failures: Cell<u64>,
    /// When the latest of those failures began.
    pub failed_at: Cell<Instant>,
    /// What the device had written before this store was opened.
    pub earlier_written_bytes: u64,
    /// On a spindle, the pieces that are due to be destaged.
    pub destage_queue: RefCell<VecDeque<PieceId>>,
    pub table: Mutex<TableCursor>,
    /// This is held while the spindle's spare page is in use.
    pub spare_page: Mutex<()>,
    pub checkpoint_is_due: Cell<bool>,
    /// Wakes the disk's tasks.
    pub work: Signal,
    pub tasks: RefCell<Vec<Task>>,
}

/// The right to write to a disk until its next failure. A failure may lose whatever has not been synced, so a
/// sync makes earlier writes durable only if the same permit is still valid after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WritePermit(u64);

impl Disk {
    pub fn new(id: DeviceId, device: Device, size_bytes: u64, condition: Condition) -> Self {
        let (path, tier) = (device.config().path.clone(), device.config().tier);
        Self {
            earlier_written_bytes: device.stats().written_bytes,
            device: Some(device),
            condition: RefCell::new(condition),
            ..Self::missing(id, path, tier, size_bytes)
        }
    }

    /// A disk that has been read or formatted.
    pub fn working(device: Device, label: Label) -> Self {
        Self {
            has_long_journal: label.has_long_journal,
            secret: Cell::new(label.secret),
            ..Self::new(label.device, device, label.size_bytes, Condition::Working)
        }
    }

    /// A disk that has turned up, and that the next store will read.
    pub fn unread(id: DeviceId, device: Device, size_bytes: u64) -> Self {
        Self::new(id, device, size_bytes, Condition::Unusable("it is being read".into()))
    }

    pub fn missing(id: DeviceId, path: String, tier: Tier, size_bytes: u64) -> Self {
        Self {
            id,
            path,
            tier,
            size_bytes,
            has_long_journal: false,
            device: None,
            condition: RefCell::new(Condition::Missing),
            secret: Cell::new(None),
            landmark: Cell::new(None),
            stranger: None,
            is_withdrawn: false,
            vacated_path: None,
            is_displaced: Cell::new(false),
            is_draining: Cell::new(false),
            is_astray: Cell::new(false),
            is_suspended: Cell::new(false),
            failures: Cell::new(0),
            failed_at: Cell::new(Instant(0)),
            earlier_written_bytes: 0,
            destage_queue: RefCell::default(),
            table: Mutex::default(),
            spare_page: Mutex::default(),
            checkpoint_is_due: Cell::new(false),
            work: Signal::default(),
            tasks: RefCell::default(),
        }
    }

    pub fn label(&self, node: DiskId) -> Label {
        Label {
            node,
            device: self.id,
            tier: self.tier,
            size_bytes: self.size_bytes,
            has_long_journal: self.has_long_journal,
            secret: self.secret.get(),
        }
    }

    pub fn spindle_geometry(&self) -> Option<SpindleGeometry> {
        SpindleGeometry::of(self.size_bytes).filter(|_| self.tier == Tier::Slow)
    }

    pub fn flash_geometry(&self) -> Option<FlashGeometry> {
        FlashGeometry::of(self.size_bytes, self.has_long_journal).filter(|_| self.tier == Tier::Flash)
    }

    pub fn is_working(&self) -> bool {
        *self.condition.borrow() == Condition::Working
    }

    /// Whether it gets no new data, and what it holds is moved.
    pub fn is_being_left(&self) -> bool {
        self.is_draining.get() || self.is_astray.get()
    }

    /// The room of one that is astray still counts, so that writes wait for its path and are not refused.
    pub fn is_in_service(&self) -> bool {
        self.is_working() && !self.is_draining.get()
    }

    pub fn is_readable(&self) -> bool {
        matches!(*self.condition.borrow(), Condition::Working | Condition::ReadOnly(_))
    }

    /// Whether recovery has read the disk.
    pub fn is_loaded(&self) -> bool {
        !matches!(*self.condition.borrow(), Condition::Unusable(_) | Condition::Missing)
    }

    /// Returns the device for a read. One that has failed is still tried, since it refuses at once if it is
    /// of no use.
    pub fn for_reading(&self) -> io::Result<&Device> {
        self.device.as_ref().filter(|_| self.is_loaded()).ok_or_else(out_of_service)
    }

    pub fn permit(&self) -> io::Result<WritePermit> {
        let has_failed = self.device.as_ref().is_none_or(|device| device.failure().is_some());
        let is_writable = self.is_working() && !self.is_suspended.get() && !has_failed;
        is_writable.then(|| WritePermit(self.failures.get())).ok_or_else(out_of_service)
    }

    pub fn for_writing(&self, permit: WritePermit) -> io::Result<&Device> {
        let is_valid = self.permit()? == permit;
        self.device.as_ref().filter(|_| is_valid).ok_or_else(out_of_service)
    }

    /// Makes the writes under the permit durable, and proves that they are on this disk and no other.
    pub async fn sync(&self, permit: WritePermit, class: Class) -> io::Result<()> {
        self.for_writing(permit)?.sync(class).await?;
        self.for_writing(permit)?.confirm_label(class).await
    }

    pub fn written_bytes(&self) -> u64 {
        self.device.as_ref().map_or(0, |device| device.stats().written_bytes - self.earlier_written_bytes)
    }

    pub fn ask_for_checkpoint(&self) {
        self.checkpoint_is_due.set(true);
        self.work.raise();
    }
}

fn out_of_service() -> io::Error {
    io::Error::other("the disk is out of service")
}
