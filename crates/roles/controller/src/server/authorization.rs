//! A gateway acts only under its own name. Most of its calls give a session or an epoch instead of a name, and
//! only the records say whose those are.
//!
//! To any other gateway they look as if they had ended. That is also the right answer to an honest gateway,
//! whose numbers a store that was rolled back has given out again.

use weir_core::{Epoch, SessionId, VolumeId};
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::control::{ControlCall, Lookup, Refusal};
use weir_wire::types::Answer;

use super::Dispatcher;

enum Authority {
    Session(SessionId),
    Owner(VolumeId, Epoch),
}

/// Answers a call that is made under another gateway's authority, and returns any other.
pub fn authorize(dispatcher: &Dispatcher, call: ControlCall) -> Option<ControlCall> {
    use Authority::{Owner, Session};
    match call {
        ControlCall::Renew(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, Err(Refusal::SessionEnded));
        }
        ControlCall::Claim(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, Err(Refusal::SessionEnded));
        }
        ControlCall::ClaimAhead(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, false);
        }
        ControlCall::Lookup(call, to)
            if call.session.get().is_some_and(|&id| belongs_to_another(dispatcher, &to, Session(id))) =>
        {
            // No client is served under that session, so only the use is left out.
            return Some(ControlCall::Lookup(Lookup { session: Default::default(), ..call }, to));
        }
        ControlCall::HandIn(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, Err(Refusal::SessionEnded));
        }
        ControlCall::ReviseCredit(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, None);
        }
        ControlCall::Leave(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, ());
        }
        ControlCall::ReportClients(call, to)
            if belongs_to_another(dispatcher, &to, Session(call.session)) =>
        {
            refuse(dispatcher, to, ());
        }
        ControlCall::Refitted(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, ());
        }
        ControlCall::Examined(call, to) if belongs_to_another(dispatcher, &to, Session(call.session)) => {
            refuse(dispatcher, to, ());
        }
        ControlCall::Release(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, ());
        }
        ControlCall::ContinueGrant(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Open(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Seal(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::SealPromptly(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.seal.volume, call.seal.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Commit(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::ReportLoss(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Surveyed(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Meet(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::CommitCut(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.commit.volume, call.commit.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Review(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::FinishFlatten(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::OpenOutput(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::DropOutput(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Replace(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::DescribeRectangle(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        ControlCall::Squeeze(call, to)
            if belongs_to_another(dispatcher, &to, Owner(call.volume, call.epoch)) =>
        {
            refuse(dispatcher, to, Err(Refusal::NotOwner));
        }
        honest => return Some(honest),
    }
    None
}

fn belongs_to_another<C: Call>(dispatcher: &Dispatcher, to: &Responder<C>, authority: Authority) -> bool {
    let (Some(caller), Some(leader)) = (to.caller(), &*dispatcher.leader.borrow()) else { return false };
    leader.look(|state| holder(state, authority).is_some_and(|holder| holder != caller.name()))
}

fn holder(state: &ControllerState, authority: Authority) -> Option<&str> {
    let session = match authority {
        Authority::Session(session) => session,
        Authority::Owner(volume, epoch) => state.check_owner(volume, epoch).ok()?,
    };
    Some(&state.sessions().get(&session)?.record.name)
}

/// The refusal is confirmed, since the records of a deposed controller may be wrong about whose a session is.
fn refuse<C: Call<Reply = Answer<T>>, T: 'static>(dispatcher: &Dispatcher, to: Responder<C>, reply: T) {
    let caller = to.caller().map(ToString::to_string);
    tracing::warn!(caller, call = C::NAME, "refusing a call made under another gateway's name");
    dispatcher.answer(to, |leader| leader.confirmed(reply));
}
