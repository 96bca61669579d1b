//! What a controller keeps outside its store, so that it can object to one that has been erased or has gone back.
//!
//! An erased store looks like that of a new cell, and so do blank nodes. An old store looks current to recorders whose
//! disks have gone back with it. So a controller remembers which store has had the cell's volumes, and the last version
//! that was saved. A store that contradicts either gives out nothing until it has been recovered, or an operator has
//! dismissed the objection.
//!
//! It also stands in for recorders whose disks cannot note that clients have been let in.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join, ready};
use weir_core::compat::Added;
use weir_core::{MetadataVersion, StoreId};
use weir_host::{Host, Signal};
pub use weir_wire::recorder::Remembered;

/// A state directory that is slower than this holds up no change. It then counts as one more disk that may be behind.
const KEPT_WITHIN: Duration = Duration::from_millis(250);
const USES_KEPT_WITHIN: Duration = Duration::from_secs(2);

/// Keeps what is [`Remembered`] for the controller's next start.
pub trait StateDirectory {
    /// Returns whether that has worked.
    fn keep_store(&self, store: StoreId) -> bool;

    /// Ends once the version is durable, or that has failed.
    fn keep_saved(&self, version: MetadataVersion) -> LocalBoxFuture<'_, ()>;

    /// Works in the same way. With no version, it removes the last.
    fn keep_unwritten_uses(&self, version: Option<MetadataVersion>) -> LocalBoxFuture<'_, ()>;
}

struct Nowhere;

impl StateDirectory for Nowhere {
    fn keep_store(&self, _: StoreId) -> bool {
        true
    }

    fn keep_saved(&self, _: MetadataVersion) -> LocalBoxFuture<'_, ()> {
        ready(()).boxed_local()
    }

    fn keep_unwritten_uses(&self, _: Option<MetadataVersion>) -> LocalBoxFuture<'_, ()> {
        ready(()).boxed_local()
    }
}

pub struct Memory {
    known: Cell<Remembered>,
    directory: Box<dyn StateDirectory>,
    is_store_kept: Cell<bool>,
    kept_version: Cell<Option<MetadataVersion>>,
    kept_uses: Cell<Added<12, MetadataVersion>>,
    is_overdue: Cell<bool>,
    changed: Signal,
}

impl Memory {
    pub fn new(kept: Remembered, directory: impl StateDirectory + 'static) -> Self {
        Self {
            known: kept.into(),
            directory: Box::new(directory),
            is_store_kept: true.into(),
            kept_version: kept.saved.into(),
            kept_uses: kept.unwritten_uses.into(),
            is_overdue: false.into(),
            changed: Signal::default(),
        }
    }

    /// Returns a memory that ends with the process.
    pub fn passing() -> Self {
        Self::new(Remembered::default(), Nowhere)
    }

    pub(crate) fn recall(&self) -> Remembered {
        self.known.get()
    }

    /// Notes a store that has had volumes.
    pub(crate) fn note_store(&self, store: StoreId) {
        let former = self.known.replace(Remembered { store: Some(store), ..self.recall() });
        if former.store != Some(store) || !self.is_store_kept.get() {
            self.is_store_kept.set(self.directory.keep_store(store));
        }
    }

    /// Notes a version that a quorum of recorders has. Any other could be lost with the store, and no copy would then do.
    pub(crate) fn note_saved(&self, version: MetadataVersion) {
        if self.known.replace(Remembered { saved: Some(version), ..self.recall() }).saved != Some(version) {
            self.changed.raise();
        }
    }

    /// Waits until this revision of the store that was last noted would be remembered after a power cut.
    pub(crate) async fn until_kept(&self, revision: u64) {
        let is_kept = || {
            let (kept, known) = (self.kept_version.get(), self.recall().saved);
            kept == known
                || kept.zip(known).is_some_and(|(it, known)| it.revision >= revision && known.follows(it))
        };
        self.changed.until(|| is_kept() || self.is_overdue.get()).await;
    }

    /// Waits until the version, if there is one, would be remembered after a power cut. A directory that hangs keeps no client out.
    pub(crate) async fn keep_unwritten_uses(&self, host: &Host, unwritten_uses: Added<12, MetadataVersion>) {
        if unwritten_uses.get().is_some() {
            self.known.set(Remembered { unwritten_uses, ..self.recall() });
            self.changed.raise();
            let is_kept = || self.kept_uses.get() == self.recall().unwritten_uses;
            let _unless_it_hangs = host.timeout(USES_KEPT_WITHIN, self.changed.until(is_kept)).await;
        }
    }

    pub(crate) fn forget_unwritten_uses(&self) {
        if self.recall().unwritten_uses.get().is_some() {
            self.known.set(Remembered { unwritten_uses: Added::default(), ..self.recall() });
            self.changed.raise();
        }
    }

    /// Writes each version that is noted. Those that come during a write share the next.
    pub(crate) async fn keep_writing(&self, host: &Host) {
        join(self.keep_writing_saved(host), self.keep_writing_uses()).await;
    }

    async fn keep_writing_uses(&self) {
        loop {
            let unkept = || Some(self.recall().unwritten_uses).filter(|&it| it != self.kept_uses.get());
            let uses = self.changed.until_some(unkept).await;
            self.directory.keep_unwritten_uses(uses.get().copied()).await;
            self.kept_uses.set(uses);
            self.changed.raise();
        }
    }

    async fn keep_writing_saved(&self, host: &Host) {
        loop {
            let unkept = || self.recall().saved.filter(|&it| Some(it) != self.kept_version.get());
            let version = self.changed.until_some(unkept).await;
            let mut write = self.directory.keep_saved(version);
            let is_overdue = host.timeout(KEPT_WITHIN, &mut write).await.is_err();
            self.is_overdue.set(is_overdue);
            if is_overdue {
                self.changed.raise();
                write.await;
            }
            self.kept_version.set(Some(version));
            self.changed.raise();
        }
    }
}
