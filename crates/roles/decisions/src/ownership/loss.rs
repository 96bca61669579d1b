//! An operator's acceptance that writes at the end of a volume's log are gone.
//!
//! It is given only to a volume that is waiting for it, and ends with that wait. Otherwise it would be a standing
//! permission to lose writes in silence.

use std::time::Duration;

use weir_commands::recovery::AcceptLoss;
use weir_commands::snapshots::volume_name_of;
use weir_core::compat::Added;
use weir_core::{ExtentNumber, VolumeId};
use weir_host::Instant;
use weir_wire::control::loss::ReportLoss;
use weir_wire::{AdminError, refusal};

use super::Volumes;
use crate::context::Context;
use crate::records::{AcceptedLoss, VolumeRecord};

/// An owner that waits reports twice a second. This also bridges a change of owner.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(15);

impl Volumes {
    /// The volume may have been written in extents of which no record is left.
    pub fn put_in_doubt(&mut self, cx: &mut Context, id: VolumeId) {
        if !self[id].record.info.is_snapshot {
            self.volume_mut(id).record.accepted_loss = Added::always(AcceptedLoss::AWAITED);
            self.save_volume(cx, id);
        }
    }

    /// Returns the extent number below which a loss has been accepted. The caller has checked the owner.
    pub fn note_loss(&mut self, now: Instant, report: ReportLoss) -> ExtentNumber {
        let volume = self.volume_mut(report.volume);
        let below = volume.record.accepted_loss.get().map_or(ExtentNumber(0), |accepted| accepted.below);
        volume.loss_reported_at = (report.extent >= below).then_some(now);
        below
    }

    /// Call this when the owner opens or seals an extent, which it does only after its replay. It may not have needed
    /// the acceptance, if the disks have returned.
    pub fn end_loss(&mut self, cx: &mut Context, id: VolumeId) {
        let volume = self.volume_mut(id);
        volume.loss_reported_at = None;
        if let Some(&accepted) = volume.record.accepted_loss.get().filter(|it| it.below > ExtentNumber(0))
            && !volume.record.is_in_doubt()
        {
            // The call's number stays, so that a late repeat is still known as one.
            let used_up = AcceptedLoss { below: ExtentNumber(0), ..accepted };
            volume.record.accepted_loss = Added::always(used_up);
            self.save_volume(cx, id);
        }
    }

    pub fn awaits_acceptance(&self, now: Instant, id: VolumeId) -> bool {
        self[id].record.is_in_doubt()
            || self[id].loss_reported_at.is_some_and(|reported_at| now - reported_at <= REPORT_COUNTS_FOR)
    }

    /// A snapshot shares its volume's doubt, since another may have taken its name.
    pub fn is_in_doubt(&self, id: VolumeId) -> bool {
        let Some(VolumeRecord { info, is_listed, .. }) = self.get(id).map(|it| &it.record) else {
            return false;
        };
        let head = if info.is_snapshot && *is_listed {
            self.named(volume_name_of(&info.name))
        } else {
            self.get(id)
        };
        head.is_some_and(|head| head.record.is_in_doubt())
    }

    pub fn doubted(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.unusual().map(|(_, volume)| &volume.record).filter(|record| record.is_in_doubt())
    }

    pub fn end_doubts(
        &mut self,
        cx: &mut Context,
        mark: Added<9, AcceptedLoss>,
        is_over: impl Fn(&VolumeRecord) -> bool,
    ) {
        for id in Vec::from_iter(self.doubted().filter(|it| is_over(it)).map(|it| it.info.id)) {
            self.volume_mut(id).record.accepted_loss = mark;
            self.save_volume(cx, id);
        }
    }

    pub fn accept_loss(&mut self, cx: &mut Context, call: AcceptLoss) -> Result<(), AdminError> {
        let volume = self.get(call.volume).ok_or(refusal!(VolumeChanged, "the volume has been deleted"))?;
        let record = &volume.record;
        if record.accepted_loss.get().is_some_and(|accepted| accepted.request == call.request) {
            return Ok(());
        }
        if !self.awaits_acceptance(cx.now, call.volume) {
            return Err(refusal!(
                NoLossToAccept,
                "{} is not waiting for a loss to be accepted: read from it, and see what `weir status` says",
                record.info.title()
            )
            .volume(&record.info.name));
        }
        tracing::warn!(volume = record.info.name, "the loss of writes has been accepted");
        let accepted = AcceptedLoss { request: call.request, below: record.next_extent };
        let volume = self.volume_mut(call.volume);
        volume.record.accepted_loss = Added::new(call.gate, accepted);
        volume.loss_reported_at = None;
        self.save_volume(cx, call.volume);
        Ok(())
    }
}
