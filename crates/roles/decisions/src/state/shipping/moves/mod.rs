//! The leader's part in moves between cells. [`Stage`] has the protocol, and `journal/moves.md` the design.
//!
//! [`leaving`] closes a volume and describes it, [`arriving`] copies it onto its [template](templates), and [`draining`] chooses which goes next.

mod arriving;
mod checks;
mod draining;
mod handover;
mod leaving;
pub(super) mod templates;

use std::collections::{BTreeMap, VecDeque};

use weir_commands::moves::{Arrival, MoveId, MoveReport, Moves, Stage, Step, TakeStep};
use weir_commands::snapshots::CreateSnapshots;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::reports::NO_MOVER;
use crate::records::{DepartureRecord, Key, MoveRecord};

/// No more volumes leave a cell at once, and no more arrive.
const MAX_MOVES: usize = 32;
const ENDS_REMEMBERED: usize = 64;

/// Only the first two are durable.
#[derive(Default)]
pub(super) struct Moving {
    records: BTreeMap<MoveId, MoveRecord>,
    departures: BTreeMap<VolumeId, DepartureRecord>,
    cuts: BTreeMap<MoveId, CreateSnapshots>,
    /// What each arrival that has no shipment is waiting for.
    waits: BTreeMap<MoveId, AdminError>,
    /// When this term first heard that each arrival's volume has departed.
    departed_by: BTreeMap<MoveId, Instant>,
    ended: VecDeque<(MoveId, Result<(), AdminError>)>,
    /// When and why each volume's last move has failed.
    failures: BTreeMap<VolumeId, (Instant, String)>,
    next_sweep_at: Instant,
}

impl Moving {
    pub(super) fn awaits(&self, id: weir_commands::shipments::ShipmentId) -> bool {
        self.records.values().any(|it| it.shipment == Some(id))
    }

    pub(super) fn new(
        records: BTreeMap<MoveId, MoveRecord>,
        departures: BTreeMap<VolumeId, DepartureRecord>,
    ) -> Self {
        Self { records, departures, ..Self::default() }
    }

    fn count(&self, is_leaving: bool) -> usize {
        self.records.values().filter(|it| it.stage.is_leaving() == is_leaving).count()
    }
}

impl ControllerState {
    pub(super) fn gate_of_moves(&self) -> Result<Gate<11>, AdminError> {
        let gate = self.gate_of_shipping()?;
        let alone = || refusal!(NoSuchCell, "this cluster has only one cell");
        self.cx.config.has_directory.then_some(gate).ok_or_else(alone)
    }

    /// A restored cell opens no volume until its names have been compared, and that waits for its moves to end.
    fn check_is_settled(&self) -> Result<(), AdminError> {
        match self.cell.unsettled(&self.cx).is_some_and(|it| it.is_restored) {
            true => Err(refusal!(
                Busy,
                "the cell has been restored, and the directory has yet to check its names"
            )),
            false => Ok(()),
        }
    }

    fn put_move(&mut self, id: MoveId, record: MoveRecord) {
        self.cx.put(Key::Move(id), &record);
        self.shipping.moves.records.insert(id, record);
    }

    fn change_move(&mut self, id: MoveId, change: impl FnOnce(&mut MoveRecord)) {
        let mut record = self.shipping.moves.records[&id].clone();
        change(&mut record);
        self.put_move(id, record);
    }

    fn remove_move(&mut self, id: MoveId) {
        self.shipping.moves.records.remove(&id);
        self.shipping.moves.cuts.remove(&id);
        self.shipping.moves.waits.remove(&id);
        self.shipping.moves.departed_by.remove(&id);
        self.cx.delete(Key::Move(id));
    }

    /// Returns whether the directory has anything to do here, and the moves that lead here.
    pub(in crate::state) fn moves_for_directory(&self) -> Option<Vec<Arrival>> {
        let all = &self.shipping.moves.records;
        let arrivals = all.values().filter(|it| !it.stage.is_leaving()).map(|it| Arrival {
            from: it.other_cell,
            name: it.manifest.as_ref().map(|it| it.info.name.clone()).unwrap_or_default(),
            stage: it.stage,
        });
        (!all.is_empty() || self.cell.is_draining() && self.volumes.heads() > 0).then(|| arrivals.collect())
    }

    pub fn list_moves(&self) -> Moves {
        let moves = &self.shipping.moves;
        let under_way = moves.records.iter().map(|(&id, record)| {
            let sizes = record.manifest.iter().flat_map(|it| &it.snapshots).map(|it| it.original.size_bytes);
            let shipment = record.shipment.filter(|it| self.shipping.records.contains_key(it));
            let shipment = shipment.map(|it| self.report_on_shipment(it));
            let setback = shipment.as_ref().and_then(|it| it.setback.as_deref());
            let setback = setback.or(self.shipping.movers.is_empty().then_some(NO_MOVER));
            let name = record
                .manifest
                .as_ref()
                .map(|it| it.info.name.clone())
                .or(self.volumes.name_of(record.volume));
            let obstacle = match record.stage {
                Stage::Whole(_) => self.check_can_take_over(record).err(),
                _ => record.failure.as_ref().or(moves.waits.get(&id)).cloned(),
            };
            // A whole copy needs no mover.
            let setback = setback.filter(|_| !matches!(record.stage, Stage::Whole(_)));
            MoveReport {
                id,
                name: name.unwrap_or_default(),
                other_cell: record.other_cell,
                stage: record.stage,
                done_bytes: sizes
                    .clone()
                    .take(record.made.len())
                    .chain(shipment.as_ref().map(|it| it.done_bytes))
                    .fold(0, u64::saturating_add),
                total_bytes: sizes.fold(0, u64::saturating_add),
                trouble: obstacle.or(setback.map(|why| refusal!(Busy, "{why}"))),
            }
        });
        Moves {
            under_way: under_way.collect(),
            ended: moves.ended.iter().cloned().collect(),
            drain: self.drain_report(),
        }
    }

    /// A step that does not follow from the present stage does nothing.
    pub fn take_step(&mut self, call: TakeStep) -> Result<(), AdminError> {
        let (gate, TakeStep { id, step, from, manifest, reason, .. }) = (self.gate_of_moves()?, call);
        let stage = self.shipping.moves.records.get(&id).map(|it| it.stage);
        if stage != Some(from).filter(|_| step != Step::Begin) {
            return Ok(());
        }
        // Each step changes names, or what the directory must know before it compares them.
        self.cell.outdate_volume_list(&mut self.cx)?;
        match (step, from) {
            (Step::Depart(attempt), Stage::Offered) => self.depart(id, attempt),
            (Step::Reopen | Step::TakeBack(_), _) if from.is_leaving() => {
                let unexplained =
                    || refusal!(Failed, "the metadata of one of the two cells has been restored meanwhile");
                let head = self.present_head(self.shipping.moves.records[&id].volume);
                if let (Ok(head), true) = (head, step.leaves_doubt_after(from)) {
                    self.volumes.put_in_doubt(&mut self.cx, head);
                }
                self.reopen(id, reason.unwrap_or_else(unexplained));
            }
            (Step::Delete, Stage::Departed(_) | Stage::Unsure) => self.delete_departed(id)?,
            (Step::Begin, _) => self.begin_arrival(gate, id, &manifest)?,
            (Step::Arrive, Stage::Whole(_)) => self.arrive(id, &manifest)?,
            (Step::Discard, Stage::Copying | Stage::Whole(_) | Stage::Failed | Stage::Refused(..)) => {
                self.discard_arrival(id)?
            }
            (Step::Forget, Stage::Arrived) => self.remove_move(id),
            _ => return Err(refusal!(InvalidRequest, "{step:?} does not follow from {from:?}")),
        }
        Ok(())
    }

    pub(super) fn follow_moves(&mut self) {
        for id in Vec::from_iter(self.shipping.moves.records.keys().copied()) {
            match self.shipping.moves.records[&id].stage {
                Stage::Closing => self.follow_closing(id),
                Stage::Copying => self.follow_copying(id),
                _ => {}
            }
        }
        self.sweep_templates();
    }

    /// Deletes the snapshot that has stood for the volume itself. Only a mover can be reading it, but a clone's move may hold it.
    fn drop_last_snapshot(&mut self, id: VolumeId) {
        let _unless_it_is_held = self.delete_snapshots(&[id]);
    }

    /// Deletes a volume's snapshots, whoever holds or uses them, and then the volume.
    fn delete_with_snapshots(&mut self, head: VolumeId, is_kept: bool) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        let snapshots = self.volumes.snapshots_by_age(&self.volumes[head].record.info.name);
        snapshots.iter().for_each(|&it| self.volumes.set_holds(&mut self.cx, it, Default::default()));
        self.delete_snapshots(&snapshots)?;
        self.delete_remaining(&[head])?;
        if is_kept { Ok(()) } else { self.purge_volumes(&[head]) }
    }
}
