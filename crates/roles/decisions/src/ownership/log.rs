//! What a volume's record and totals say of its log: the extents that it keeps, their numbers, and its checkpoint.

use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Scheme, VolumeId};
use weir_wire::control::runs::OpenOutput;
use weir_wire::control::versions::Holding;
use weir_wire::control::{Commit, Open};
use weir_wire::types::{Extent, Keeping};

use super::Volumes;
use crate::extents::{ExtentTotals, Extents};

impl Volumes {
    pub fn add_extent(&mut self, keeper: VolumeId, id: ExtentId, extent: &Extent) {
        let volume = self.volume_mut(keeper);
        volume.kept.combine(ExtentTotals::of(extent), |total, amount| *total += amount);
        if keeper == id.volume && !id.number.is_cold() {
            self.skip_extents_below(keeper, ExtentNumber(id.number.0 + 1));
        }
    }

    pub fn remove_extent(&mut self, keeper: VolumeId, extent: &Extent) {
        self.volume_mut(keeper).kept.combine(ExtentTotals::of(extent), |total, amount| *total -= amount);
    }

    pub fn pass_totals(&mut self, passed: ExtentTotals, from: VolumeId, to: VolumeId) {
        self.volume_mut(from).kept.combine(passed, |total, amount| *total -= amount);
        self.volume_mut(to).kept.combine(passed, |total, amount| *total += amount);
    }

    /// No extent with a lower number can be opened from now on.
    pub fn skip_extents_below(&mut self, id: VolumeId, number: ExtentNumber) {
        let next = &mut self.volume_mut(id).record.next_extent;
        *next = number.max(*next);
    }

    /// Returns false if the number has been used up. It is used up even if no extent is opened, because a late repeat
    /// of the call must not open one that nobody wants.
    pub fn take_extent_number(&mut self, open: &Open) -> bool {
        if open.number < self[open.volume].record.next_extent {
            return false;
        }
        self.skip_extents_below(open.volume, ExtentNumber(open.number.0 + 1));
        self.volume_mut(open.volume).is_recovering_log |= !open.avoid.is_empty();
        self.set_garbage(open.volume, open.garbage);
        true
    }

    /// Returns false for a late call, which must not open an output that nobody wants.
    pub fn take_output_serial(&mut self, call: &OpenOutput) -> bool {
        let least = &mut self.volume_mut(call.volume).least_output_serials[usize::from(call.worker.0)];
        *least = (call.epoch, call.serial).max(*least);
        *least == (call.epoch, call.serial)
    }

    /// The call has opened its output.
    pub fn end_output_serial(&mut self, call: &OpenOutput) {
        self.volume_mut(call.volume).least_output_serials[usize::from(call.worker.0)] =
            (call.epoch, call.serial.saturating_add(1));
    }

    pub fn note_written(&mut self, id: VolumeId, raw_bytes: u64) {
        self.volume_mut(id).recently_written_bytes += raw_bytes;
    }

    /// Records a checkpoint, and the garbage that is left after it. The caller saves the record.
    pub fn set_checkpoint(&mut self, commit: Commit) {
        self.with_unexamined_summary.insert(commit.volume);
        let volume = self.volume_mut(commit.volume);
        volume.is_recovering_log = false;
        volume.record.committed = Some(commit.serial);
        volume.record.checkpoint = commit.checkpoint;
        volume.record.stored_bytes = commit.stored_bytes;
        self.set_garbage(commit.volume, commit.garbage);
    }

    /// Returns the holding that it replaces. The caller saves the record.
    pub fn set_holding(&mut self, id: VolumeId, holding: Holding) -> Holding {
        std::mem::replace(&mut self.volume_mut(id).record.holding, holding)
    }

    /// Sets the bounds of the extents that a version keeps. The caller saves the record.
    pub fn set_keeping(&mut self, id: VolumeId, keeping: Keeping) {
        let info = &mut self.volume_mut(id).record.info;
        info.keeping = keeping;
        info.revision += 1;
    }

    /// The volume shares nothing with its origin any more. The caller saves the record.
    pub fn end_flattening(&mut self, id: VolumeId) {
        let record = &mut self.volume_mut(id).record;
        record.origin = None;
        (record.holding.inherited_bytes, record.holding.parent_bytes) = (0, 0);
        record.info.is_flattening = false;
        record.info.revision += 1;
    }

    /// Moves the extents in `spans` from one keeper's totals to another's, and returns those that are copies.
    pub fn pass_extents(
        &mut self,
        extents: &Extents,
        spans: &[ExtentSpan],
        from: VolumeId,
        to: VolumeId,
    ) -> Vec<ExtentId> {
        let (mut passed, mut replicated) = (ExtentTotals::default(), Vec::new());
        for (&id, extent) in spans.iter().flat_map(|&span| extents.within(span)) {
            passed.combine(ExtentTotals::of(extent), |total, amount| *total += amount);
            replicated.extend(matches!(extent.layout.scheme(), Scheme::Copies(_)).then_some(id));
        }
        self.pass_totals(passed, from, to);
        replicated
    }
}
