//! Which states of a volume bar which actions on it. Every command that changes a volume or a snapshot asks this table.
//!
//! A volume may be in several states at once. A snapshot is in its own, and in those that say "or its snapshots".

use weir_commands::snapshots::volume_name_of;
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_wire::{AdminError, refusal};

use super::Volumes;
use crate::records::VolumeRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It or its snapshots take no client but a mover.
    Closed(ClosedFor),
    /// It or its snapshots are being given to another tenant.
    ChangingTenant,
    /// It has been deleted, or must stay unused until the directory has decided on that.
    Deleted,
    /// Its clients are being disconnected for a forced deletion. A change could call that off, and they would have gone for nothing.
    Vacated,
    /// Its holes are not zeros yet, which no snapshot could say.
    Hydrating,
    /// A snapshot would keep all that has been copied, so regular snapshots would have it copied again without end.
    Flattening,
    /// It may lack writes that came after a backup of the metadata.
    InDoubt,
    Held,
    /// Only [`ControllerState::check_allows`](crate::state::ControllerState::check_allows) knows of this and the next.
    Mirrored,
    HasBackupSchedule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Attach,
    /// Any change of attachments, also a mover's.
    ChangeAttachments,
    /// An attachment that lets its host in whoever the tenant is.
    GrantRight,
    /// A snapshot that a caller or a schedule asks for.
    Snapshot,
    /// The beginning of any snapshot, also of one that the leader takes of a closed volume.
    Cut,
    Clone,
    RollBack,
    Grow,
    Flatten,
    /// A change of its policy, caps, reservation, compression or class of flash.
    Alter,
    Rename,
    ForceRename,
    SetTenant,
    Hold,
    Release,
    /// A change of its schedules, of snapshots or of backups.
    Schedule,
    BackUp,
    Mirror,
    Move,
    /// A snapshot is offered to another cell as the template of a clone that moves.
    Lend,
    /// A demotion.
    Close,
    /// A closed volume gets the contents of a snapshot, or none.
    Reset,
    /// A mover begins to write to a closed volume.
    Fill,
    Delete,
    /// The leader deletes a snapshot that it has taken.
    Expire,
}

impl Action {
    pub fn is_barred_by(self, state: State) -> bool {
        use State::*;
        let is_closed = matches!(state, Closed(_));
        // The other cell has been given its settings, so they stay as they are.
        let is_moving = matches!(state, Closed(ClosedFor::Leaving | ClosedFor::Arriving));
        let is_going = matches!(state, Deleted | Vacated);
        match self {
            Self::Attach => is_closed || is_going,
            Self::ChangeAttachments | Self::Lend | Self::Close => is_going,
            Self::GrantRight => state == ChangingTenant,
            Self::Cut => is_going || matches!(state, Hydrating | Flattening),
            Self::Clone => matches!(state, Closed(ClosedFor::Arriving | ClosedFor::Template)),
            Self::RollBack | Self::Grow => is_closed || matches!(state, ChangingTenant | Vacated),
            Self::Flatten => is_closed || state == Vacated,
            Self::Alter | Self::ForceRename | Self::Hold => is_moving || state == Vacated,
            Self::Rename => is_moving || matches!(state, Vacated | Mirrored | HasBackupSchedule),
            Self::SetTenant => is_moving || matches!(state, ChangingTenant | Vacated | Mirrored),
            Self::Release | Self::Schedule => is_moving,
            Self::Snapshot | Self::BackUp => is_closed,
            Self::Mirror => is_closed || is_going || matches!(state, ChangingTenant | Mirrored),
            Self::Move => {
                Self::Mirror.is_barred_by(state) || matches!(state, Hydrating | Flattening | InDoubt)
            }
            Self::Reset => is_going || state == ChangingTenant,
            Self::Fill => Self::Reset.is_barred_by(state) || state == InDoubt,
            Self::Delete => state == Held,
            Self::Expire => is_moving || matches!(state, Held | Vacated),
        }
    }

    /// Fails for the first of the `states` that bars this action.
    pub fn check(
        self,
        record: &VolumeRecord,
        states: impl IntoIterator<Item = State>,
    ) -> Result<(), AdminError> {
        states.into_iter().filter(|&it| self.is_barred_by(it)).try_for_each(|it| self.refuse(record, it))
    }

    fn refuse(self, record: &VolumeRecord, state: State) -> Result<(), AdminError> {
        let (info, name) = (&record.info, volume_name_of(&record.info.name));
        let why = match state {
            State::Held => return record.holds.get().map_or(Ok(()), |holds| holds.check_none(&info.name)),
            State::Deleted | State::Vacated => {
                return Err(refusal!(Busy, "{} is being deleted", info.title()).volume(&info.name));
            }
            State::Closed(purpose) => refusal!(VolumeClosed, "volume '{name}' {}", why_closed(purpose)),
            State::ChangingTenant => {
                refusal!(Busy, "volume '{name}' is being given to another tenant: wait for that")
            }
            State::Hydrating if info.hydration.get().is_some_and(|it| it.is_given_up) => {
                refusal!(VolumeClosed, "volume '{name}' has never got all of its source")
            }
            State::Hydrating => {
                refusal!(Busy, "volume '{name}' is still hydrating: see `weir backup shipments`")
            }
            State::Flattening => {
                refusal!(Busy, "volume '{name}' is being flattened: wait for that, or cancel it")
            }
            State::InDoubt => {
                refusal!(VolumeChanged, "volume '{name}' may have lost writes: see `weir volume accept-loss`")
            }
            State::Mirrored => {
                refusal!(MirrorConflict, "volume '{name}' has a mirror{}", self.beside_mirror())
            }
            State::HasBackupSchedule => refusal!(
                VolumeInUse,
                "volume '{name}' has a backup schedule, which would stay with it and not pass to a volume that gets its \
                 name: remove the schedule first, or give --force"
            ),
        };
        Err(why.volume(name))
    }

    fn beside_mirror(self) -> &'static str {
        match self {
            Self::Rename => {
                ", whose other site would keep the old name: end the mirror first, or give --force at both sites"
            }
            Self::SetTenant => ", whose other site would keep its tenant: end the mirror first",
            Self::Move => ", which cannot move: end that first",
            _ => " already",
        }
    }
}

fn why_closed(purpose: ClosedFor) -> &'static str {
    match purpose {
        ClosedFor::Restore => "is not wholly restored: see `weir backup shipments`",
        ClosedFor::Mirror => "is not the primary of its mirror: see `weir mirror list`",
        ClosedFor::Leaving => "is moving to another cell: see `weir volume move --help`",
        ClosedFor::Arriving => "is the unfinished copy of one that is moving here",
        ClosedFor::Template => "only keeps the template of volumes that are moved or restored",
    }
}

impl Volumes {
    /// What does not exist is left for the caller to refuse.
    pub fn check_allows(&self, id: VolumeId, action: Action) -> Result<(), AdminError> {
        self.get(id).map_or(Ok(()), |it| action.check(&it.record, self.states_of(&it.record)))
    }

    fn states_of(&self, record: &VolumeRecord) -> impl Iterator<Item = State> {
        let info = &record.info;
        let head = match info.is_snapshot {
            true => self.named(volume_name_of(&info.name)).filter(|_| record.is_listed).map(|it| &it.record),
            false => Some(record),
        };
        let closed = head.and_then(|it| it.closed.get()).map(|it| State::Closed(it.purpose));
        let others = [
            (State::ChangingTenant, head.is_some_and(|it| self.next_tenant_of(it.info.id).is_some())),
            (State::Deleted, record.is_marked_for_deletion || record.purged_at.is_some()),
            (State::Vacated, self.awaits_forced_deletion(info.id)),
            (State::Hydrating, info.hydration.get().is_some()),
            (State::Flattening, info.is_flattening),
            (State::InDoubt, record.is_in_doubt()),
            (State::Held, record.holds.get().is_some_and(|it| !it.0.is_empty())),
        ];
        closed.into_iter().chain(others.into_iter().filter_map(|(state, is_in)| is_in.then_some(state)))
    }
}
