//! Keeps held snapshots from being deleted, and stores their identities. `journal/shipping.md` has the design.

use weir_commands::holds::{ChangeHold, HoldAction, HoldOwner, Holds, check_hold_name};
use weir_commands::identities::SnapshotIdentity;
use weir_commands::snapshots::is_passing;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::{AdminError, refusal};

use super::{Action, Volumes};
use crate::context::Context;

impl Volumes {
    /// Every deletion asks this before it disconnects a client, and again in the step that deletes.
    pub fn check_unheld(&self, ids: &[VolumeId]) -> Result<(), AdminError> {
        ids.iter().try_for_each(|&id| self.check_allows(id, Action::Delete))
    }

    pub fn change_hold(
        &mut self,
        cx: &mut Context,
        gate: Gate<11>,
        call: &ChangeHold,
        by: HoldOwner,
    ) -> Result<(), AdminError> {
        check_hold_name(&call.name)?;
        let changed = call.snapshots.iter().map(|&id| Ok((id, self.holds_after(id, call, by)?)));
        for (id, holds) in changed.collect::<Result<Vec<_>, AdminError>>()? {
            self.set_holds(cx, id, Added::new(gate, holds));
        }
        Ok(())
    }

    pub fn set_holds(&mut self, cx: &mut Context, id: VolumeId, holds: Added<11, Holds>) {
        self.volume_mut(id).record.holds = holds;
        self.save_volume(cx, id);
    }

    /// Does nothing to a snapshot that has been deleted.
    pub fn hold_for_shipment(
        &mut self,
        cx: &mut Context,
        gate: Gate<11>,
        id: VolumeId,
        hold: &str,
        is_held: bool,
    ) {
        if self.listed_snapshot(id).is_none() {
            return;
        }
        let record = &mut self.volume_mut(id).record;
        let mut holds = record.holds.get().cloned().unwrap_or_default();
        match is_held {
            true => holds.0.insert(hold.into(), HoldOwner::Shipment(gate)),
            false => holds.0.remove(hold),
        };
        record.holds = Added::new(gate, holds);
        self.save_volume(cx, id);
    }

    pub fn set_identity(&mut self, cx: &mut Context, id: VolumeId, identity: Added<11, SnapshotIdentity>) {
        let before = std::mem::replace(&mut self.volume_mut(id).record.identity, identity);
        assert!(before.get().is_none(), "snapshot {id} is given a second identity");
        self.save_volume(cx, id);
    }

    /// Call this in the step that lists the snapshot, so that nobody has seen the identity of its cut.
    pub fn mark_as_copy(&mut self, cx: &mut Context, gate: Gate<11>, id: VolumeId, of: SnapshotIdentity) {
        self.volume_mut(id).record.identity = Added::new(gate, of);
        self.save_volume(cx, id);
    }

    fn holds_after(&self, id: VolumeId, call: &ChangeHold, by: HoldOwner) -> Result<Holds, AdminError> {
        let gone = || refusal!(VolumeChanged, "a snapshot has just been deleted");
        let record = &self.listed_snapshot(id).ok_or_else(gone)?.record;
        let (snapshot, mut holds) = (&record.info.name, record.holds.get().cloned().unwrap_or_default());
        self.check_allows(id, if call.action == HoldAction::Place { Action::Hold } else { Action::Release })?;
        match call.action {
            HoldAction::Place if is_passing(snapshot) => {
                let why =
                    refusal!(InvalidRequest, "'{snapshot}' exists only to make a clone, and cannot be held");
                return Err(why.volume(snapshot));
            }
            HoldAction::Place => holds.place(snapshot, &call.name, by)?,
            HoldAction::Release => holds.release(snapshot, &call.name, by)?,
        }
        Ok(holds)
    }
}
