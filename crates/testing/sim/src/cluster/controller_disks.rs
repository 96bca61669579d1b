//! The controllers' state directories.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_controller::{Memory, Remembered, StateDirectory};
use weir_core::compat::{Added, Gate};
use weir_core::{MetadataVersion, StoreId};
use weir_host::Host;

use super::Cluster;

#[derive(Default)]
pub(super) struct ControllerDisks {
    kept: RefCell<BTreeMap<usize, Remembered>>,
    sync_time: Cell<Option<Duration>>,
}

impl Cluster {
    pub(super) fn memory_of(&self, number: usize, host: Host) -> Memory {
        let kept = *self.controllers_disks().entry(number).or_default();
        Memory::new(kept, Disk { host, all: self.memories.clone(), number })
    }

    /// Returns what each controller has in its state directory, to read or to change while it is stopped.
    pub fn controllers_disks(&self) -> RefMut<'_, BTreeMap<usize, Remembered>> {
        self.memories.kept.borrow_mut()
    }

    /// The controllers that are started from now on do not know which store the cell has had.
    pub fn erase_controllers_disks(&self) {
        self.controllers_disks().clear();
    }

    pub fn slow_controllers_disks(&self, sync_time: Duration) {
        self.memories.sync_time.set(Some(sync_time));
    }
}

struct Disk {
    host: Host,
    all: Rc<ControllerDisks>,
    number: usize,
}

impl StateDirectory for Disk {
    fn keep_store(&self, store: StoreId) -> bool {
        self.all.kept.borrow_mut().entry(self.number).or_default().store = Some(store);
        true
    }

    fn keep_saved(&self, version: MetadataVersion) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            if let Some(time) = self.all.sync_time.get() {
                self.host.sleep(time).await;
            }
            self.all.kept.borrow_mut().entry(self.number).or_default().saved = Some(version);
        })
    }

    fn keep_unwritten_uses(&self, version: Option<MetadataVersion>) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            self.host.sleep(self.all.sync_time.get().unwrap_or_default()).await;
            self.all.kept.borrow_mut().entry(self.number).or_default().unwritten_uses =
                version.map(|it| Added::new(Gate::early(), it)).unwrap_or_default();
        })
    }
}
