//! What a move's record must [agree on](super::super::checks) with the others.

use weir_commands::moves::{MoveId, Stage};
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::AdminError;

use super::ControllerState;
use super::arriving::HOLD;
use super::leaving::hold_of;
use crate::records::MoveRecord;

impl ControllerState {
    pub(in crate::state::shipping) fn has_moves(&self) -> bool {
        !self.shipping.moves.records.is_empty()
    }

    pub(in crate::state::shipping) fn faults_of_moves(&self) -> impl Iterator<Item = (MoveId, &'static str)> {
        self.shipping.moves.records.iter().filter_map(|(&id, it)| Some((id, self.fault_of_move(id, it)?)))
    }

    /// The other stages have no step left that could fail.
    fn fault_of_move(&self, id: MoveId, record: &MoveRecord) -> Option<&'static str> {
        let is_arrival = match record.stage {
            Stage::Closing | Stage::Offered => false,
            Stage::Copying | Stage::Whole(_) => true,
            _ => return None,
        };
        if self.present_head(record.volume).is_ok() && self.head_of_move(record).is_none() {
            return Some("its volume is not closed for it");
        }
        let Some(manifest) = record.manifest.as_ref().filter(|it| !it.snapshots.is_empty()) else {
            return (record.stage != Stage::Closing).then_some("it does not describe its volume");
        };
        let is_held = match is_arrival {
            true => {
                record.made.len() <= manifest.snapshots.len()
                    && record.made.iter().all(|&it| self.has_hold(it, HOLD))
            }
            false => {
                let (own, hold) = (manifest.snapshots.iter().map(|it| it.original.id), hold_of(id));
                { own }.all(|it| self.has_hold(it, &hold))
            }
        };
        (!is_held).then_some("one of its snapshots is not held")
    }

    /// Returns the move's volume, unless that is gone or is not closed for it. A move deletes and opens no other.
    pub(super) fn head_of_move(&self, record: &MoveRecord) -> Option<VolumeId> {
        let purpose = if record.stage.is_leaving() { ClosedFor::Leaving } else { ClosedFor::Arriving };
        self.present_head(record.volume).ok().filter(|&it| self.volumes[it].record.is_closed_for(purpose))
    }

    /// The hold is on a snapshot of that volume.
    pub(in crate::state::shipping) fn is_hold_of_move(&self, hold: &str, volume: Option<VolumeId>) -> bool {
        let mut all = self.shipping.moves.records.iter();
        all.any(|(&id, it)| if hold == HOLD { Some(it.volume) == volume } else { hold == hold_of(id) })
    }

    /// The volume must not have departed, or arrived.
    pub(in crate::state::shipping) fn fail_move(&mut self, id: MoveId, why: AdminError) {
        let stage = match (self.shipping.moves.records[&id].stage, Gate::open(self.cell.cluster_version())) {
            (stage, _) if stage.is_leaving() => return self.reopen(id, why),
            (Stage::Whole(attempt), Ok(gate)) => Stage::Refused(gate, attempt),
            _ => Stage::Failed,
        };
        self.change_move(id, |it| (it.stage, it.failure) = (stage, Some(why)));
    }
}
