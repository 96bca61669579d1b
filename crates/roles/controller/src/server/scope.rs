//! Keeps a change to the volumes and snapshots that its caller may touch. See [`Scope`].
//!
//! A call is checked in the same turn in which it is taken, and finds its volumes then. One that waits before it acts on
//! identifiers is left only those that exist now, since the next ones can be guessed.

use weir_commands::admin::AdminCall;
use weir_commands::guarded::RemoveVolumes;
use weir_commands::scope::Scope;
use weir_commands::snapshots::{CreateSnapshots, RollBack, volume_name_of};
use weir_commands::volumes::{AttachmentChange, ChangeAttachments, GrowVolume};
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::types::writers::AttachmentId;
use weir_wire::types::{NotActive, Outcome, VolumeInfo};
use weir_wire::{AdminError, refusal};

use super::commands::Commands;

/// Answers a call that reaches beyond its caller's scope, and returns any other.
pub fn restrict(commands: &Commands, call: AdminCall) -> Option<AdminCall> {
    match call {
        AdminCall::CreateVolumes(call, to) => check(commands, to, |it| it.scope.check_creation(&call))
            .map(|to| AdminCall::CreateVolumes(call, to)),
        AdminCall::DeleteVolumes(call, to) => {
            check(commands, to, |it| it.check_names(&call.names)).map(|to| AdminCall::DeleteVolumes(call, to))
        }
        AdminCall::FindBearers(call, to) => {
            check(commands, to, |it| it.check_names(&call.names)).map(|to| AdminCall::FindBearers(call, to))
        }
        AdminCall::GrowVolume(call, to) => {
            check(commands, to, |it| it.check_growth(&call)).map(|to| AdminCall::GrowVolume(call, to))
        }
        AdminCall::GrowIfUnchanged(growth, to) => check(commands, to, |it| it.check_growth(&growth.call))
            .map(|to| AdminCall::GrowIfUnchanged(growth, to)),
        AdminCall::CloneSnapshot(call, to) => check(commands, to, |it| {
            it.scope.check_creates_for(call.tenant.as_deref().or(it.scope.tenant()))?;
            it.check_names([&call.snapshot])
        })
        .map(|to| AdminCall::CloneSnapshot(call, to)),
        AdminCall::ListSnapshots(call, to) => check(commands, to, |it| it.check_names(&call.volumes))
            .map(|to| AdminCall::ListSnapshots(call, to)),
        AdminCall::FindSnapshots(call, to) => {
            check(commands, to, |it| it.check_names(&call.names)).map(|to| AdminCall::FindSnapshots(call, to))
        }
        AdminCall::CreateSnapshots(call, to) => {
            check(commands, to, |it| it.check_taking(&call)).map(|to| AdminCall::CreateSnapshots(call, to))
        }
        AdminCall::SnapshotIfUnchanged(take, to) => check(commands, to, |it| it.check_taking(&take.call))
            .map(|to| AdminCall::SnapshotIfUnchanged(take, to)),
        AdminCall::DeleteSnapshots(mut call, to) => check(commands, to, |it| {
            call.snapshots.retain(|&id| it.visible(id).is_some());
            let mut snapshots = call.snapshots.iter().filter_map(|&id| it.visible(id));
            snapshots.try_for_each(|snapshot| it.scope.check_snapshot_name(&snapshot.name))
        })
        .map(|to| AdminCall::DeleteSnapshots(call, to)),
        AdminCall::ChangeHold(call, to) => {
            check(commands, to, |it| call.snapshots.iter().try_for_each(|&id| it.check_id(id)))
                .map(|to| AdminCall::ChangeHold(call, to))
        }
        AdminCall::SetSchedule(call, to) => {
            check(commands, to, |it| it.check_id(call.volume)).map(|to| AdminCall::SetSchedule(call, to))
        }
        AdminCall::RollBack(call, to) => {
            check(commands, to, |it| it.check_rollback(&call)).map(|to| AdminCall::RollBack(call, to))
        }
        AdminCall::RollBackIfUnchanged(call, to) => {
            check(commands, to, |it| it.check_rollback(&call.rollback))
                .map(|to| AdminCall::RollBackIfUnchanged(call, to))
        }
        AdminCall::CheckRollBack(call, to) => check(commands, to, |it| it.check_rollback(&call.rollback()))
            .map(|to| AdminCall::CheckRollBack(call, to)),
        AdminCall::RemoveVolumes(call, to) => {
            check(commands, to, |it| it.check_removal(&call)).map(|to| AdminCall::RemoveVolumes(call, to))
        }
        AdminCall::RemoveFromCell(call, to) => check(commands, to, |it| it.check_removal(&call.removal))
            .map(|to| AdminCall::RemoveFromCell(call, to)),
        AdminCall::DetachIfUnused(detach, to) => check(commands, to, |it| it.check_id(detach.call.volume))
            .map(|to| AdminCall::DetachIfUnused(detach, to)),
        AdminCall::DetachOthers(call, to) => {
            check(commands, to, |it| it.check_id(call.volume)).map(|to| AdminCall::DetachOthers(call, to))
        }
        AdminCall::AttachWithSeed(attach, to) => {
            check(commands, to, |it| it.check_attaching(&attach.call, Some(attach.seed)))
                .map(|to| AdminCall::AttachWithSeed(attach, to))
        }
        AdminCall::ChangeAttachments(call, to) => check(commands, to, |it| it.check_attaching(&call, None))
            .map(|to| AdminCall::ChangeAttachments(call, to)),
        AdminCall::AnnounceVolume(call, to) => {
            check(commands, to, |it| it.check_id(call.volume)).map(|to| AdminCall::AnnounceVolume(call, to))
        }
        other => Some(other),
    }
}

/// Returns the responder unless `rule` has refused the call.
fn check<C: Call<Reply = Outcome<T>>, T: 'static>(
    commands: &Commands,
    to: Responder<C>,
    rule: impl FnOnce(Sight) -> Result<(), AdminError>,
) -> Option<Responder<C>> {
    let (scope, leader) = (Scope::of(to.caller()), commands.0.leader.borrow().clone());
    let Some(leader) = leader.filter(|_| !matches!(scope, Scope::Everything)) else { return Some(to) };
    match leader.look(|state| state.knows_all_names().then(|| rule(Sight { scope, state }))) {
        Some(Ok(())) => return Some(to),
        Some(Err(refusal)) => commands.refuse(to, refusal),
        None => to.reply(Err(NotActive)),
    }
    None
}

/// The cell, as one caller sees it.
struct Sight<'a> {
    scope: Scope,
    state: &'a ControllerState,
}

impl Sight<'_> {
    fn visible(&self, id: VolumeId) -> Option<&VolumeInfo> {
        self.state.volumes().get(id).map(|volume| &volume.record.info).filter(|info| self.scope.sees(info))
    }

    fn check_id(&self, id: VolumeId) -> Result<(), AdminError> {
        self.visible(id)
            .map(drop)
            .ok_or_else(|| refusal!(VolumeChanged, "the volume or snapshot has been deleted"))
    }

    fn check_attaching(&self, call: &ChangeAttachments, seed: Option<u64>) -> Result<(), AdminError> {
        self.check_id(call.volume)?;
        let AttachmentChange::Attach(new, _) = &call.change else { return Ok(()) };
        let is_derived =
            seed.is_some_and(|seed| new.id == AttachmentId::derived(seed, call.volume, call.revision));
        // A cell that stands alone knows every token, and refuses one that is taken.
        match is_derived || self.state.check_stands_alone().is_ok() {
            true => Ok(()),
            false => Err(refusal!(
                Forbidden,
                "these credentials may not choose an attachment's token. Upgrade the API server or the command line"
            )),
        }
    }

    fn check_growth(&self, call: &GrowVolume) -> Result<(), AdminError> {
        self.check_names([&call.name])?;
        let volume = self.state.volumes().named(&call.name);
        volume.map_or(Ok(()), |it| self.scope.check_growth(&it.record.info, call.size_bytes))
    }

    fn check_removal(&self, call: &RemoveVolumes) -> Result<(), AdminError> {
        match call.purge {
            true => Err(refusal!(Forbidden, "these credentials may not purge a volume")),
            false => self.check_names(&call.deletion.names),
        }
    }

    fn check_rollback(&self, call: &RollBack) -> Result<(), AdminError> {
        call.targets.iter().try_for_each(|target| {
            self.check_id(target.snapshot)?;
            // After the first try, the volume has another identifier.
            let Some(volume) = self.state.volumes().get(target.volume) else { return Ok(()) };
            self.check_id(target.volume)?;
            let snapshot = self.visible(target.snapshot);
            snapshot.map_or(Ok(()), |it| self.scope.check_growth(&volume.record.info, it.size_bytes))
        })
    }

    fn check_taking(&self, call: &CreateSnapshots) -> Result<(), AdminError> {
        call.names.iter().try_for_each(|name| self.scope.check_snapshot_name(name))?;
        self.check_names(call.names.iter().map(|name| volume_name_of(name)))
    }

    /// A name that nothing has is left for the call itself to refuse, in the same words.
    fn check_names(&self, names: impl IntoIterator<Item: AsRef<str>>) -> Result<(), AdminError> {
        names.into_iter().try_for_each(|name| {
            match self.state.volumes().named(name.as_ref()).map(|it| &it.record.info) {
                Some(info) if !self.scope.sees(info) => Err(weir_commands::scope::unseen(&info.name)),
                _ => Ok(()),
            }
        })
    }
}
