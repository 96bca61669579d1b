//! The steps by which the controller seals an open extent itself, when its volume has no owner to do so.

use weir_core::{ExtentId, PieceId, VolumeId};
use weir_wire::node::{Fenced, NodeError};

use super::ControllerState;
use crate::background::{Job, Verdict};
use crate::extents::is_open;

impl ControllerState {
    /// `outcome` is the node's answer, if there was one.
    pub fn fenced(
        &mut self,
        id: ExtentId,
        round: u64,
        piece: PieceId,
        outcome: Option<Result<Fenced, NodeError>>,
    ) {
        let outcome = outcome.filter(|_| self.nodes.may_change_disks(self.cx.now, &self.cell));
        let verdict = self.with_repairs(|repairs, env| repairs.note_fenced(env, id, round, piece, outcome));
        match verdict {
            Verdict::Seal(slots) if self.take_from_lapsed_owner(id.volume) => {
                if slots == 0 {
                    self.delete_unused_extent(id);
                    self.volumes.save_volume(&mut self.cx, id.volume);
                } else {
                    self.seal_extent(id, slots);
                }
                self.dispatch();
            }
            Verdict::Seal(_) | Verdict::Nothing => {}
        }
    }

    /// Whether the extent may be given the layout that a job has built. If that seals it, its volume loses its owner.
    pub(super) fn clear_way_for(&mut self, job: &Job) -> bool {
        !self.would_seal(job) || self.take_from_lapsed_owner(job.extent.volume)
    }

    /// A new owner decides for itself where the volume's open extents end.
    pub(super) fn abandon_sealing_jobs(&mut self, volume: VolumeId) {
        let open = self.repairs.open().keys().filter(|id| id.volume == volume);
        let sealing = open.filter(|&&id| self.jobs.job_on(id).is_some_and(|job| self.would_seal(job)));
        sealing.copied().collect::<Vec<_>>().into_iter().for_each(|id| self.abandon_job_on(id));
    }

    fn would_seal(&self, job: &Job) -> bool {
        let extent = &self.extents[&job.extent];
        is_open(extent) && !job.adds_spares(extent)
    }

    /// Ends the last owner's session, on the same conditions as a claim would. Returns whether the volume could be
    /// granted now.
    fn take_from_lapsed_owner(&mut self, volume: VolumeId) -> bool {
        if self.volumes.get(volume).is_none()
            || self.live_owner_of(volume).is_some()
            || !self.is_validated()
            || self.wait_for_grace_period()
        {
            return false;
        }
        if let Some(owner) = self.volumes.owner_of(&self.sessions, volume) {
            self.sessions.end_session(&mut self.cx, &mut self.volumes, owner);
        }
        true
    }
}
