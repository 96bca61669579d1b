//! Which directory the cell obeys, and which of its names that has yet to settle.
//!
//! The cell records how far the directory's store has come, and shows that to each directory that lists it. It obeys one
//! store at a time. Names stay unique whenever that changes, since the newcomer learns of it and lists every cell again.
//! The wait below only keeps two directories from taking turns.

use std::time::Duration;

use weir_commands::directory::{DirectoryVersion, Unsettled, WATCH_EVERY, WatchCell};
use weir_core::compat::Added;
use weir_core::{MetadataVersion, StoreId};
use weir_host::Instant;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::{CALLER_COUNTS_FOR, CellInfo};
use crate::context::Context;

/// A directory that has been silent for this long may be replaced by one with another store.
const REPLACED_AFTER: Duration = WATCH_EVERY.saturating_mul(4);

/// A directory that has been silent for this long may have died before it decided on a deletion.
const MARKS_LAPSE_AFTER: Duration = Duration::from_secs(120);

/// The directory's word that it can undelete holds for this long.
const CAN_UNDELETE_FOR: Duration = WATCH_EVERY.saturating_mul(3);

impl CellInfo {
    /// Records the version of a directory that lists the cell, and returns the one that was on record.
    pub fn admit_directory(
        &mut self,
        cx: &mut Context,
        caller: Option<DirectoryVersion>,
    ) -> Result<Option<MetadataVersion>, AdminError> {
        let recorded = self.record.directory.get().copied();
        let Some(caller) = caller else { return Ok(recorded) };
        let is_another = recorded.is_some_and(|recorded| recorded.store != caller.now.store);
        if is_another && cx.now - self.directory_called_at < REPLACED_AFTER {
            self.directory_refused_at = Some(cx.now);
            return Err(refusal!(WrongDirectory, "it obeys a directory that has another metadata store"));
        }
        if caller.replaces == recorded {
            self.directory_refused_at.take_if(|_| is_another);
            self.directory_called_at = cx.now;
            self.record.directory = Added::always(caller.now);
            self.save(cx);
        }
        Ok(recorded)
    }

    /// Whether an operator has given up whatever the cell was before this store, or a directory has already taken its word.
    pub fn is_known_to_be_new(&self) -> bool {
        self.record.dismissed.get().is_some() || self.directory_store().is_some()
    }

    /// Returns the name under which an operator dismisses what the cell may have been before this store.
    pub fn name_of_former_self(&self) -> String {
        format!("former-cell-{}", self.id())
    }

    pub fn directory_store(&self) -> Option<StoreId> {
        self.record.directory.get().map(|recorded| recorded.store)
    }

    /// Notes that a directory is there, and returns whether it should list the cell.
    pub fn note_directory(&mut self, now: Instant, call: WatchCell) -> bool {
        let is_obeyed = self.directory_store() == Some(call.store);
        if is_obeyed {
            self.directory_called_at = now;
            if call.can_undelete {
                self.could_undelete_at = now;
            }
        }
        // A cell whose names are unchecked may have stood alone, and have given volumes to other tenants.
        !is_obeyed
            || self.is_list_outdated
            || self.record.unsettled.get().is_some_and(|it| it.is_restored || it.cells_compared == 0)
    }

    /// Call this before a volume loses its name other than at the directory's word.
    pub fn outdate_volume_list(&mut self, cx: &mut Context) -> Result<(), AdminError> {
        self.is_list_outdated = true;
        self.void_permit(cx)
    }

    pub fn note_volume_list(&mut self) {
        self.is_list_outdated = false;
    }

    /// Whether the cell has a directory that may be unable to bring back a deleted volume.
    pub fn awaits_directory_to_undelete(&self, cx: &Context) -> bool {
        cx.config.has_directory && cx.now - self.could_undelete_at > CAN_UNDELETE_FOR
    }

    /// Returns true once in each long silence of the directory.
    pub fn take_lapse_of_marks(&mut self, now: Instant) -> bool {
        let is_due = now - self.directory_called_at >= MARKS_LAPSE_AFTER
            && self.marks_lapsed_at.is_none_or(|lapsed_at| lapsed_at < self.directory_called_at);
        if is_due {
            self.marks_lapsed_at = Some(now);
        }
        is_due
    }

    /// A cell that stands alone has all its names to itself.
    pub fn unsettled(&self, cx: &Context) -> Option<&Unsettled> {
        self.record.unsettled.get().filter(|_| cx.config.has_directory)
    }

    pub fn is_draining(&self) -> bool {
        self.record.is_draining.get().is_some()
    }

    pub fn set_draining(&mut self, cx: &mut Context, gate: Option<weir_core::compat::Gate<11>>) {
        self.record.is_draining = gate.map_or_else(Added::default, |gate| Added::new(gate, ()));
        self.save(cx);
    }

    pub fn set_unsettled(&mut self, cx: &mut Context, unsettled: Unsettled) {
        self.record.unsettled = Added::always(unsettled);
        self.save(cx);
    }

    pub fn quota_revision(&self) -> u64 {
        self.record.quota_revision.get().copied().unwrap_or_default()
    }

    pub fn set_quota_revision(&mut self, cx: &mut Context, revision: u64) {
        self.record.quota_revision = Added::always(revision);
        self.save(cx);
    }

    pub fn are_names_checked(&self, cx: &Context) -> Added<9, bool> {
        Added::always(self.unsettled(cx).is_some_and(|it| it.cells_compared > 0))
    }

    /// A term without a directory gives out names that nobody compares with those of other cells.
    pub(super) fn forget_check_if_alone(&mut self, cx: &mut Context) {
        if let Some(checked) =
            self.record.unsettled.get().filter(|it| it.cells_compared > 0 && !cx.config.has_directory)
        {
            self.set_unsettled(cx, Unsettled { cells_compared: 0, ..checked.clone() });
        }
    }

    /// Whether the name cannot mean a volume in another cell, if this one has it.
    pub fn is_settled(&self, cx: &Context, name: &str) -> bool {
        self.unsettled(cx).is_none_or(|unsettled| !unsettled.is_restored && !unsettled.shared.contains(name))
    }

    pub fn directory_warnings(&self, cx: &Context) -> Vec<Warning> {
        let mut warnings = Vec::new();
        if self.directory_refused_at.is_some_and(|at| cx.now - at < CALLER_COUNTS_FOR) {
            warnings.push(
                warning!(SecondDirectory, "A second directory is turned away: it has another metadata store than the one that this cell obeys. \
                 Give all directory processes the same store."),
            );
        }
        let Some(Unsettled { is_restored, shared, .. }) = self.unsettled(cx) else { return warnings };
        if *is_restored {
            warnings.push(
                warning!(NamesUnchecked, "This cell has been restored, and opens no volume until the directory has compared its names with \
                 those of every other cell. Start the directory, and any cell that is down."),
            );
        }
        if let Some(name) = shared.first() {
            warnings.push(warning!(NamesClash, "{} of this cell's names, such as '{name}', are also those of volumes in another cell, so no client can \
                 open them. `weir volume rename` renames one of the two volumes, and leaves the name to the other.",
                shared.len()
            ).volumes(shared));
        }
        warnings
    }
}
