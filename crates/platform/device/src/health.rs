//! Tracks whether a device has failed, and counts its errors.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;

use weir_host::Signal;

use crate::ErrorCounts;
use crate::known_bad::BadSectors;
use crate::label_trust::LabelGuard;

#[derive(Default)]
pub struct Health {
    pub errors: Cell<ErrorCounts>,
    /// How often the device has been tried again after a failure.
    pub retries: Cell<u64>,
    failure: RefCell<Option<String>>,
    /// The bytes of the write that has made the device fail, if one has.
    pub failed_write: RefCell<Option<Range<u64>>>,
    pub bad_sectors: RefCell<BadSectors>,
    /// The ranges that are being searched for bad sectors. They do not overlap.
    pub searches: RefCell<Vec<Range<u64>>>,
    /// Which of the pages that probes read has last answered.
    pub answering_probe: Cell<u64>,
    pub label_guard: LabelGuard,
    /// This is raised when the device fails or is tried again, and when a read fails.
    pub changed: Signal,
}

impl Health {
    pub fn failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    pub fn check(&self) -> io::Result<()> {
        if self.failure.borrow().is_some() { Err(self.error()) } else { Ok(()) }
    }

    /// Also fails if the device has failed and been tried again since it had had so many `retries`.
    pub fn check_since(&self, retries: u64) -> io::Result<()> {
        if self.retries.get() == retries { self.check() } else { Err(self.error()) }
    }

    /// Returns the error for a request that the failure has cut off.
    pub fn error(&self) -> io::Error {
        io::Error::other(self.failure().unwrap_or_else(|| "the device has failed".into()))
    }

    /// Marks the device as failed. If it already was, the first reason is kept.
    pub fn fail(&self, reason: &str) {
        self.failure.borrow_mut().get_or_insert_with(|| reason.into());
        self.changed.raise();
    }

    pub fn clear_failure(&self) {
        self.failure.take();
        self.failed_write.take();
        self.bad_sectors.borrow_mut().note_change(0..u64::MAX);
        self.retries.update(|count| count + 1);
        self.changed.raise();
    }
}
