//! Moves the journal to another flash device, or does without one.
//!
//! Recovery ignores the old journal as soon as one device names the new. So unless an operator gives the old one up, it
//! is left only once every slot in it is on a spindle, and every record in a table.

use std::rc::Rc;
use std::time::Duration;

use weir_core::compat::Added;
use weir_device::Tier;
use weir_wire::node::Class;

use super::Store;
use super::disk::Disk;
use crate::catalog::{DeferredFrees, Segments};
use crate::format::DeviceId;

/// How often a journal that should move is looked at.
const POLL: Duration = Duration::from_millis(100);
/// A journal leaves a device that has been failing for this long, if there is another.
const MOVE_AFTER: Duration = Duration::from_secs(10);
/// The old journal keeps a membership that names it, and each start on that device alone raises its revision. A move
/// raises the true one by so much that the old never catches up.
const REVISIONS_PER_MOVE: u64 = 1 << 24;

impl Store {
    /// Whenever the journal's device is draining or has failed, empties the journal and then moves it. Slots that
    /// cannot be read leave it when their pieces have been rebuilt elsewhere, and are deleted here.
    pub(super) async fn move_journal_for_ever(self: Rc<Self>) {
        loop {
            let journal =
                self.disks_changed.until_some(|| self.journal().filter(|it| self.may_leave(it))).await;
            if self.is_move_due() && self.catalog.borrow().backlog.slots() == 0 && self.commits.is_idle() {
                self.move_journal_if_safe().await;
            }
            if journal.is_readable() {
                self.destage_older_than(Duration::ZERO);
            }
            self.host.sleep(POLL).await;
        }
    }

    /// Moves a journal that is due to move, or starts one if the node has none. It never loses anything.
    pub(super) async fn move_journal_if_safe(&self) {
        // All is decided under the lock, since another caller may have moved the journal meanwhile.
        let _no_commit = self.commits.lock.lock().await;
        if !self.is_move_due() || self.catalog.borrow().backlog.slots() > 0 {
            return;
        }
        let is_all_in_tables = self.journal().is_none() || self.save_records_to_tables().await;
        // The device may have recovered while the tables were written.
        if is_all_in_tables && self.is_move_due() {
            self.replace_journal().await;
        }
    }

    /// Gives up the journal on a device that an operator has removed or replaced, with whatever is only there.
    pub(super) async fn give_up_journal_on(&self, device: DeviceId) {
        let _no_commit = self.commits.lock.lock().await;
        if self.membership.borrow().journal != Some(device) {
            return;
        }
        self.catalog.borrow_mut().foresee_loss_of_journal();
        let is_on_record =
            self.save_records_to_tables().await && !self.catalog.borrow().has_unmarked_slots_in_journal();
        if self.catalog.borrow().backlog.slots() > 0 || self.lacks_journal() {
            tracing::warn!("the journal is given up, with the slots that had not been destaged");
            self.note_loss(is_on_record.then_some(self.incarnation));
        }
        self.replace_journal().await;
    }

    fn may_leave(&self, journal: &Disk) -> bool {
        if journal.is_working() {
            journal.is_being_left()
        } else {
            journal.is_loaded() && self.spare_flash().is_some()
        }
    }

    fn is_move_due(&self) -> bool {
        let Some(journal) = self.journal() else { return self.spare_flash().is_some() };
        if self.spare_flash().is_none() && self.metadata_versions_device().is_none() {
            // With no table either, the node could commit nothing any more, not even the addition of a disk.
            return false;
        }
        let has_failed_for_long = self.host.now() - journal.failed_at.get() >= MOVE_AFTER;
        self.may_leave(&journal) && (journal.is_working() || has_failed_for_long)
    }

    /// Checkpoints every table, and returns whether no piece needs the journal for its record. A deletion that a
    /// table lacks can only bring back an orphan, so a dead spindle holds nothing up once its pieces are rebuilt.
    async fn save_records_to_tables(&self) -> bool {
        let saved = self.checkpoint_all(Class::Client).await;
        let catalog = self.catalog.borrow();
        catalog.unsaved.all_dirty().all(|(piece, spindle)| {
            saved.contains(&spindle) || catalog.piece(piece).is_none_or(|piece| piece.spindle != spindle)
        })
    }

    /// Starts an empty journal on a spare device, if there is one. The caller must hold the commit lock.
    async fn replace_journal(&self) {
        self.refuse_staged();
        self.refuse_calls_without_receipt();
        let (spare, mut deferred_frees) = (self.spare_flash(), DeferredFrees::default());
        let segments =
            spare.as_ref().and_then(|disk| disk.flash_geometry()).map(|it| Segments::new(it, |_| false));
        self.catalog.borrow_mut().replace_journal(segments, &mut deferred_frees);
        let journal = spare.map(|disk| disk.id);
        let left = self.journal().filter(|disk| disk.is_loaded()).map(|disk| disk.id);
        self.journal().inspect(|disk| disk.landmark.set(None));
        self.membership.borrow_mut().journal = journal;
        self.membership.borrow_mut().revision += REVISIONS_PER_MOVE;
        self.unconfirmed_slots.take();
        self.commits.forget_journal();
        // The tables will be ahead of the new journal until its first frame, which must not look like a rollback.
        self.change_members(|members| {
            for member in members.iter_mut().filter(|member| Some(member.device) == journal) {
                member.covered_sequence = self.commits.durable_sequence();
            }
            for member in members.iter_mut().filter(|member| Some(member.device) == left) {
                member.left_by = Added::always(self.incarnation);
            }
        });
        self.commit_to_tables().await;
        self.catalog.borrow_mut().release(deferred_frees);
        self.commits.ask();
    }

    /// A flash device in service that could take over the journal.
    fn spare_flash(&self) -> Option<Rc<Disk>> {
        let journal = self.membership.borrow().journal;
        let is_spare = |disk: &Rc<Disk>| {
            disk.tier == Tier::Flash && disk.is_working() && !disk.is_being_left() && Some(disk.id) != journal
        };
        self.disks().into_iter().filter(is_spare).max_by_key(|disk| disk.size_bytes)
    }
}
