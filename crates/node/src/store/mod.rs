//! The open store: one incarnation's I/O around the [`Catalog`] and the [`Cache`].
//!
//! What a reply vouches for has been synced. After a write or a sync fails the store writes nothing more,
//! though it still serves what passes its checksum, and the node replaces it with a recovered one.

mod append;
mod commit;
mod drain;
mod fetch;
mod files;
mod gather;
mod health;
mod passes;
mod perforated;
mod promote;
mod put;
mod read;
mod recover;
mod retained;
mod scrub;
mod settle;
mod writing;

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

pub use append::Appender;
pub use files::Directories;
pub use recover::OpenError;
use weir_core::slot::{self, SLOT_BYTES, bytes_of};
use weir_core::{DiskId, Heat, Incarnation, PieceId, Stamp};
use weir_host::{Host, Signal, Task};
use weir_wire::control::{Heartbeat, Welcome};
use weir_wire::node::{Class, MAX_CALL_SLOTS, NodeError};
use weir_wire::status::Counters;

use self::commit::Commits;
use self::drain::DrainQueue;
use self::files::Files;
use self::retained::Retained;
use self::writing::Writes;
use crate::cache::Cache;
use crate::catalog::Catalog;
use crate::format::{Binding, Sizes};
use crate::stamps::Stamps;

/// How often work that nobody waits for is looked for.
const TIDY_EVERY: Duration = Duration::from_secs(3);
/// A slot is drained after about this long, even if the journal has room to spare.
const MAX_JOURNAL_AGE: Duration = Duration::from_secs(10);
/// Beyond this many slots in reads, or in puts, under way, the node says that it is busy.
const MAX_PENDING_SLOTS: u32 = 32 << 10;

pub struct Store {
    host: Host,
    sizes: Sizes,
    pub disk: DiskId,
    pub incarnation: Incarnation,
    files: Files,
    catalog: RefCell<Catalog>,
    cache: RefCell<Cache>,
    commits: Commits,
    drains: Vec<DrainQueue>,
    retained: RefCell<Retained>,
    writes: Rc<Writes>,
    cache_filled: Signal,
    pending_reads: Pending,
    pending_puts: Pending,
    stamps: Cell<Stamps>,
    reconciled: Cell<bool>,
    counters: RefCell<Counters>,
}

impl Store {
    /// Starts the background work, which lasts as long as the tasks are kept.
    pub fn start(self: &Rc<Self>) -> Vec<Task> {
        let mut tasks = vec![
            self.host.spawn_scoped(self.clone().commit_for_ever()),
            self.host.spawn_scoped(self.clone().tidy()),
        ];
        let spindles = 0..self.drains.len();
        tasks.extend(spindles.map(|spindle| self.host.spawn_scoped(self.clone().drain_for_ever(spindle))));
        tasks
    }

    pub fn trouble(&self) -> Option<String> {
        self.files.health.trouble()
    }

    /// Returns once the store has failed, has told all who waited, and has no write under way.
    pub async fn stopped(&self) {
        self.files.health.stopped().await;
        self.refuse_staged();
    }

    pub fn stamps(&self) -> Stamps {
        self.stamps.get()
    }

    pub fn witness(&self, stamp: Stamp) -> Result<(), NodeError> {
        self.change_stamps(|stamps| stamps.witness(stamp))
    }

    pub fn is_reconciled(&self) -> bool {
        self.reconciled.get()
    }

    /// Calls that have arrived since the heartbeat was sent may have brought a newer stamp, which is nothing
    /// against the answer.
    pub fn welcome(&self, welcome: Welcome, heartbeat: &Heartbeat) {
        if heartbeat.seen.is_none_or(|seen| welcome.stamp.follows(seen)) {
            // The first makes room for the stamp that is replaced.
            self.change_stamps(|stamps| stamps.forget_vouched(&heartbeat.relayed));
            let _ = self.see(welcome.stamp);
            self.change_stamps(|stamps| stamps.forget_vouched(heartbeat.seen.as_slice()));
            self.cache.borrow_mut().set_half_life(welcome.settings.heat_half_life, self.host.now());
            self.reconciled.set(self.reconciled.get() || welcome.reconciled);
        }
    }

    pub fn counters(&self) -> Counters {
        let (slow_written_bytes, flash_written_bytes) = self.files.written_bytes();
        Counters { slow_written_bytes, flash_written_bytes, ..*self.counters.borrow() }
    }

    pub fn cached_bytes(&self) -> u64 {
        bytes_of(self.cache.borrow().cached_slots())
    }

    pub fn undrained_bytes(&self) -> u64 {
        bytes_of(self.catalog.borrow().journal.undrained_slots())
    }

    pub fn damaged(&self, limit: usize) -> Vec<PieceId> {
        self.catalog.borrow().damaged().iter().copied().take(limit).collect()
    }

    fn binding(&self) -> Binding {
        Binding(self.disk)
    }

    fn check_health(&self) -> Result<(), NodeError> {
        if self.files.health.has_failed() { Err(NodeError::DiskFailed) } else { Ok(()) }
    }

    fn see(&self, stamp: Stamp) -> Result<(), NodeError> {
        if self.stamps().seen.is_none() {
            self.commits.ask_with_label();
        }
        self.change_stamps(|stamps| stamps.see(stamp))
    }

    fn change_stamps<T>(&self, change: impl FnOnce(&mut Stamps) -> T) -> T {
        let mut stamps = self.stamps();
        let outcome = change(&mut stamps);
        self.stamps.set(stamps);
        outcome
    }

    async fn tidy(self: Rc<Self>) {
        loop {
            self.catalog.borrow_mut().journal.drain_older_than(MAX_JOURNAL_AGE, self.host.now());
            self.dispatch_drains();
            if !self.stamps_are_saved() || self.catalog.borrow().has_changes() {
                self.commits.ask_with_label();
            }
            self.host.sleep(TIDY_EVERY).await;
        }
    }
}

/// A bound on the slots of calls under way. Repair has its own, or a backlog of other work would shut it out.
#[derive(Default)]
struct Pending {
    repair: Cell<u32>,
    other: Cell<u32>,
}

impl Pending {
    fn of(&self, class: Class) -> &Cell<u32> {
        if class.is_repair() { &self.repair } else { &self.other }
    }

    fn enter(&self, class: Class, slots: u32) -> Result<(), NodeError> {
        if self.of(class).get() >= MAX_PENDING_SLOTS {
            return Err(NodeError::Busy);
        }
        self.of(class).update(|pending| pending + slots + 1);
        Ok(())
    }

    fn leave(&self, class: Class, slots: u32) {
        self.of(class).update(|pending| pending - slots - 1);
    }
}

/// Checks slots that have come over the network, and counts them.
fn receive(at: u32, slots: &[u8], heat: &[Heat]) -> Result<u32, NodeError> {
    let count = slot::count(slots);
    if !slots.len().is_multiple_of(SLOT_BYTES)
        || count > MAX_CALL_SLOTS
        || at > slot::MAX_EXTENT_SLOTS
        || !heat.is_empty() && heat.len() != count as usize
    {
        return Err(NodeError::Invalid);
    }
    match slot::first_damaged(slots) {
        Some(nth) => Err(NodeError::Damaged { at: at + nth as u32 }),
        None => Ok(count),
    }
}

fn disk_failed(_: io::Error) -> NodeError {
    NodeError::DiskFailed
}
