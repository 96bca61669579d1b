//! The changes of a volume's settings that come with revisions.

use std::rc::Rc;

use weir_commands::directory::{ChangeAdmitted, Marking};
use weir_commands::guarded::{IfUnchanged, VolumeChange};
use weir_wire::refusal;
use weir_wire::types::Outcome;

use crate::server::evictions::{change_tenant, set_tenant};
use crate::server::leader::Leader;
use crate::server::policies::change_policy;

/// Each of these changes is made before its first wait, and so in the same step as the check.
pub async fn change_if_unchanged(leader: Rc<Leader>, call: IfUnchanged) -> Outcome<()> {
    let IfUnchanged { volume, revisions, change, .. } = call;
    let outcome = match (change, leader.look(|state| state.check_unchanged(volume, revisions))) {
        // This takes several steps, each of which checks for itself.
        (VolumeChange::Tenant(call), _) => return set_tenant(leader, call, Some((volume, revisions))).await,
        (VolumeChange::Name(call), _) if leader.look(|state| state.has_renamed(&call)) == Ok(true) => Ok(()),
        (_, Err(refusal)) => Err(refusal),
        (VolumeChange::Policy(call), _) => return change_policy(leader, call).await,
        (VolumeChange::Caps(call), _) => leader.decide(|state| state.cap_volume(call)),
        (VolumeChange::Reservation(call), _) => leader.decide(|state| state.reserve_space(call)),
        (VolumeChange::Compression(call), _) => leader.decide(|state| state.set_compression(call)),
        (VolumeChange::Flash(call), _) => leader.decide(|state| state.set_flash_class(call)),
        (VolumeChange::Name(call), _) => {
            leader.decide(|state| state.check_stands_alone().and_then(|()| state.rename_volume(&call)))
        }
    };
    leader.confirmed(outcome).await
}

pub async fn change_admitted(leader: Rc<Leader>, call: ChangeAdmitted) -> Outcome<Marking> {
    let ChangeAdmitted { permit, checked, call: IfUnchanged { volume, revisions, change, .. }, .. } = call;
    let outcome = match change {
        VolumeChange::Tenant(call) => {
            return change_tenant(leader, call, Some((permit, checked)), Some((volume, revisions))).await;
        }
        VolumeChange::Name(call) => leader.decide(|state| {
            state
                .check_unchanged(volume, revisions)
                .and_then(|()| state.rename_admitted(permit, volume, call))
        }),
        _ => Err(refusal!(InvalidRequest, "that change needs no directory")),
    };
    leader.confirmed(outcome).await
}
