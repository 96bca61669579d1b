//! The calls of nodes and gateways, and what each must wait for before it is answered.

mod claims;
mod heartbeats;

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::TryFutureExt;
use futures::future::LocalBoxFuture;
use futures::future::{ready, try_join};
use weir_core::{Epoch, VolumeId};
use weir_decisions::Output;
use weir_decisions::context::SaveTicket;
use weir_decisions::state::ControllerState;
use weir_rpc::{Call, Responder};
use weir_wire::control::versions::{Meet, Met};
use weir_wire::control::{
    ControlCall, Join, LookedUp, Lookup, Open, Opened, Refusal, Renew, Seal, Sealed, UsesNoted,
};
use weir_wire::types::{Answer, NotActive};

use self::claims::{claim_ahead, claim_for_judged_host};
use self::heartbeats::{heartbeat, renew};
use super::leader::Leader;
use super::nvme_hosts::{admit_host, await_gateways, bind_host};
use super::{Dispatcher, authorization};

/// A call waits this long for the store to be validated.
const HOLD_UNTIL_READY: Duration = Duration::from_millis(500);
/// The caller has asked again by then.
const HOLD_UNTIL_SAVED: Duration = Duration::from_secs(5);
const HOLD_MEETING: Duration = Duration::from_millis(250);

pub fn serve(dispatcher: &Dispatcher, call: ControlCall, payload: &[u8]) {
    let Some(call) = authorization::authorize(dispatcher, call) else { return };
    let leader = dispatcher.leader.borrow().clone();
    match leader.filter(|_| can_wait(&call)) {
        Some(leader) => leader.patiently(|| take(dispatcher, call, payload)),
        None => take(dispatcher, call, payload),
    }
}

/// Whether it is one of the frequent calls that no client waits for. A takeover waits for its seal, but only once.
fn can_wait(call: &ControlCall) -> bool {
    match call {
        ControlCall::Open(open, _) => open.waiting_slots == 0,
        ControlCall::Renew(..)
        | ControlCall::Seal(..)
        | ControlCall::SealPromptly(..)
        | ControlCall::Commit(..)
        | ControlCall::OpenOutput(..)
        | ControlCall::DropOutput(..)
        | ControlCall::Replace(..) => true,
        _ => false,
    }
}

fn take(dispatcher: &Dispatcher, call: ControlCall, payload: &[u8]) {
    match call {
        ControlCall::Ping(_, to) => dispatcher.answer(to, |_| ready(Ok(()))),
        ControlCall::ReportExpiries(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_expiries(call));
            ready(Ok(()))
        }),
        ControlCall::Remind(call, to) => {
            dispatcher.answer(to, |leader| ready(Ok(leader.decide(|state| state.remind(call)))))
        }
        ControlCall::ShowRootKeys(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_root_keys(call));
            ready(Ok(()))
        }),
        ControlCall::RecallRefusals(call, to) => dispatcher
            .answer(to, |leader| leader.confirmed(leader.decide(|state| state.recall_refusals(&call.ages)))),
        ControlCall::GetReadiness(_, to) => to.reply(dispatcher.readiness()),
        ControlCall::ReportSpares(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_spares(call));
            ready(Ok(()))
        }),
        ControlCall::Hello(_, to) if !payload.is_empty() => to.reply(()),
        ControlCall::Hello(call, to) => {
            dispatcher.callers.borrow_mut().note_hello(&call.name, dispatcher.host.now());
            to.reply(());
        }
        ControlCall::CannotRejoin(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_failed_rejoin(call));
            ready(Ok(()))
        }),
        ControlCall::ReportBlank(_, to) => dispatcher.answer(to, |_| ready(Ok(()))),
        ControlCall::WhichDisks(call, to) => dispatcher.answer(to, |leader| {
            let name = call.name.clone();
            let tell =
                move |leader: Rc<Leader>| leader.confirmed(leader.decide(|state| state.which_disks(&call)));
            once(leader, move |state| state.can_tell_disks_of(&name), tell)
        }),
        ControlCall::Heartbeat(call, to) => {
            let is_relayed = to.is_relayed();
            dispatcher.callers.borrow_mut().note_heartbeat(&call.profile.name, dispatcher.host.now());
            dispatcher.answer(to, |leader| heartbeat(leader, call, is_relayed));
        }
        // After a pause of ours, these may be from a gateway that has long been dead. They would start its lease
        // again, and give it volumes.
        ControlCall::Join(_, to) if to.caller_has_hung_up() => {}
        ControlCall::Renew(_, to) if to.caller_has_hung_up() => {}
        ControlCall::Claim(_, to) if to.caller_has_hung_up() => {}
        // Without a version, nothing would refuse these.
        ControlCall::Join(Join { seen: None, .. }, to)
            if dispatcher.is_for_another_store(to.store_meant()) =>
        {
            to.reply(Err(NotActive))
        }
        ControlCall::Renew(Renew { seen: None, .. }, to)
            if dispatcher.is_for_another_store(to.store_meant()) =>
        {
            to.reply(Err(NotActive))
        }
        ControlCall::Join(call @ Join { seen, .. }, to) => dispatcher.answer(to, |leader| {
            let join = |leader: Rc<Leader>| {
                let joined = fallible(&leader, |state| state.join(call));
                leader.end_dead_sessions();
                joined
            };
            once(leader, move |state| state.judges_sessions(seen), join)
        }),
        ControlCall::Renew(call, to) => {
            let is_relayed = to.is_relayed();
            let Renew { session, seen, .. } = call;
            let is_ready = move |state: &ControllerState| {
                state.sessions().contains_key(&session) || state.judges_sessions(seen)
            };
            let presence = to.caller_presence();
            let take = move |leader: Rc<Leader>| {
                leader.note_renewer(session, presence);
                renew(leader, call, is_relayed)
            };
            dispatcher.answer(to, |leader| once(leader, is_ready, take));
        }
        ControlCall::Leave(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_departure(call.session));
            leader.durable(())
        }),
        ControlCall::Lookup(call, to) => dispatcher.answer(to, |leader| {
            let asked = call.clone();
            once(leader, move |state| state.answers_lookup(&asked), |leader| look_up(leader, call))
        }),
        ControlCall::ListNames(_, to) => answer_with_denials(dispatcher, to, |state| state.volumes().names()),
        ControlCall::ListNamesOf(call, to) => {
            answer_with_denials(dispatcher, to, move |state| state.volumes().names_of(&call.tenant))
        }
        ControlCall::WantsGateway(call, to) => {
            dispatcher.answer(to, |leader| ready(Ok(leader.look(|state| state.wants_gateway(call.besides)))))
        }
        ControlCall::ReportClients(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_clients(call));
            ready(Ok(()))
        }),
        ControlCall::Refitted(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.refitted(call));
            ready(Ok(()))
        }),
        ControlCall::Examined(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.examined(call));
            ready(Ok(()))
        }),
        ControlCall::ReportUnsigned(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.note_unsigned(call.extent));
            ready(Ok(()))
        }),
        ControlCall::Claim(call, to) => dispatcher.answer(to, |leader| claim_for_judged_host(leader, call)),
        ControlCall::ClaimAhead(call, to) => dispatcher.answer(to, |leader| claim_ahead(leader, call)),
        ControlCall::ContinueGrant(call, to) => dispatcher.answer(to, |leader| {
            let is_ready = move |state: &ControllerState| state.answers_owner(call.volume, call.epoch);
            once(leader, is_ready, move |leader| fallible(&leader, move |state| state.continue_grant(call)))
        }),
        // A gateway says this only until it is answered, so the right store would never hear of it.
        ControlCall::Release(call, to) => dispatcher.answer(to, |leader| {
            once(leader, ControllerState::is_validated, move |leader| {
                leader.decide(|state| state.release(call));
                leader.confirmed(())
            })
        }),
        ControlCall::AskForHandOver(call, to) => dispatcher.answer(to, |leader| {
            leader.decide(|state| state.ask_for_hand_over(call));
            ready(Ok(()))
        }),
        ControlCall::Open(call, to) => {
            let (volume, epoch) = (call.volume, call.epoch);
            let is_ready = move |state: &ControllerState| {
                state.answers_owner(volume, epoch)
                    && (state.may_open_extents() && state.is_volume_saved(volume)
                        || state.is_denied_extents(volume))
            };
            dispatcher.answer(to, |leader| once(leader, is_ready, |leader| open(leader, call)));
        }
        ControlCall::Seal(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.seal(call))
        }
        ControlCall::SealPromptly(call, to) => dispatcher.answer(to, |leader| {
            let Seal { volume, epoch, .. } = call.seal;
            once(
                leader,
                move |state| state.answers_owner(volume, epoch),
                |leader| seal_promptly(leader, call.seal),
            )
        }),
        ControlCall::HandIn(call, to) => {
            answer_when_saved(dispatcher, to, ControllerState::is_validated, |state| state.hand_in(call))
        }
        ControlCall::ReviseCredit(call, to) => {
            answer_when_saved(dispatcher, to, ControllerState::is_validated, move |state| {
                state.revise_credit(call)
            })
        }
        ControlCall::Commit(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.commit(call))
        }
        ControlCall::ReportLoss(call, to) => {
            dispatcher.answer(to, |leader| leader.confirmed(leader.decide(|state| state.report_loss(call))));
        }
        ControlCall::Surveyed(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.surveyed(call))
        }
        ControlCall::CommitCut(call, to) => {
            answer_owner(dispatcher, to, (call.commit.volume, call.commit.epoch), |state| {
                state.commit_cut(call)
            })
        }
        ControlCall::Review(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), move |state| state.review(call))
        }
        ControlCall::FinishFlatten(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), move |state| state.finish_flatten(call))
        }
        ControlCall::Meet(call, to) => dispatcher.answer(to, |leader| {
            once(
                leader,
                move |state| state.answers_owner(call.volume, call.epoch),
                move |leader| meet(leader, call),
            )
        }),
        ControlCall::BindHost(call, to) => dispatcher.answer(to, |leader| {
            once(leader, ControllerState::is_validated, |leader| bind_host(leader, call))
        }),
        ControlCall::AdmitHost(call, to) => dispatcher.answer(to, |leader| {
            once(leader, ControllerState::is_validated, |leader| admit_host(leader, call))
        }),
        ControlCall::ReportPlainClient(_, to) => dispatcher.answer(to, |_| ready(Ok(()))),
        ControlCall::ReportUses(_, to) if to.caller_has_hung_up() => {}
        ControlCall::ReportUses(call, to) => dispatcher.answer(to, |leader| {
            let is_ready = |state: &ControllerState| state.is_validated() && state.knows_all_names();
            once(leader, is_ready, |leader| {
                let waiting = call.arrivals.iter().filter(|it| !it.is_served);
                let (gate, volumes) = (call.gate, waiting.map(|it| it.volume).collect());
                let refused = leader.decide(|state| state.note_uses(call));
                let is_saved = leader.is_saved_when_confirmed();
                async move {
                    let is_saved = is_saved.await?;
                    let is_kept = is_saved || leader.keep_unsaved_uses(gate, volumes).await?;
                    Ok(UsesNoted { refused, is_saved, is_kept })
                }
            })
        }),
        ControlCall::FindName(call, to) => answer_with_denials(dispatcher, to, move |state| {
            state.name_at_anchor(call.lasting_id, call.store)
        }),
        ControlCall::ReportShutdown(call, to) => dispatcher.answer(to, |leader| {
            once(leader, ControllerState::is_validated, |leader| note_shutdown(leader, call))
        }),
        ControlCall::ReportGuestGone(call, to) => dispatcher.answer(to, |leader| {
            once(leader, ControllerState::is_validated, move |leader| {
                leader.decide(|state| state.note_guest_gone(&call));
                leader.durable(())
            })
        }),
        ControlCall::FindAttachment(call, to) => answer_with_denials(dispatcher, to, move |state| {
            state.volumes().name_of_attached(call.attachment)
        }),
        ControlCall::FindEndedAttachments(call, to) => answer_with_denials(dispatcher, to, move |state| {
            let lasts = |volume, id| {
                state.volumes().get(volume).is_some_and(|it| it.record.writers.attachments.has(id))
            };
            call.among.iter().filter(|&&(volume, id)| !lasts(volume, id)).map(|&(_, id)| id).collect()
        }),
        ControlCall::ListSnapshotNames(call, to) => {
            answer_from_records(dispatcher, to, move |state| state.volumes().snapshot_names_of(&call.volume))
        }
        ControlCall::Squeeze(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.squeeze(call))
        }
        ControlCall::OpenOutput(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.open_output(call))
        }
        ControlCall::DropOutput(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), move |state| state.drop_output(call))
        }
        ControlCall::Replace(call, to) => {
            answer_owner(dispatcher, to, (call.volume, call.epoch), |state| state.replace(call))
        }
        ControlCall::DescribeRectangle(call, to) => {
            answer_from_records(dispatcher, to, move |state| state.describe_rectangle(call))
        }
        ControlCall::Describe(call, to) => {
            answer_from_records(dispatcher, to, move |state| state.extents().get(&call.extent).cloned())
        }
    }
}

/// Takes a call at once if the state `is_ready` for it, or else as soon as it is. If that takes long, the caller is sent
/// away to try again.
fn once<T, F: Future<Output = Answer<T>>>(
    leader: Rc<Leader>,
    is_ready: impl Fn(&ControllerState) -> bool + 'static,
    take: impl FnOnce(Rc<Leader>) -> F,
) -> impl Future<Output = Answer<T>> {
    // This is a step, so that an absence from the store is noticed first.
    if leader.decide(|state| is_ready(state)) {
        return take(leader).left_future();
    }
    until_ready(leader, Box::new(is_ready)).and_then(take).right_future()
}

fn until_ready(
    leader: Rc<Leader>,
    is_ready: Box<dyn Fn(&ControllerState) -> bool>,
) -> LocalBoxFuture<'static, Answer<Rc<Leader>>> {
    Box::pin(async move {
        let _ = leader.host.timeout(HOLD_UNTIL_READY, leader.wake.until(|| leader.look(&is_ready))).await;
        leader.decide(|state| is_ready(state)).then_some(leader).ok_or(NotActive)
    })
}

/// These calls change nothing if they are repeats, and only a confirmation then shows that the epoch is current.
fn answer_owner<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Dispatcher,
    to: Responder<C>,
    (volume, epoch): (VolumeId, Epoch),
    step: impl FnOnce(&mut ControllerState) -> T + 'static,
) {
    answer_when_saved(dispatcher, to, move |state| state.answers_owner(volume, epoch), step);
}

fn answer_when_saved<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Dispatcher,
    to: Responder<C>,
    is_ready: impl Fn(&ControllerState) -> bool + 'static,
    step: impl FnOnce(&mut ControllerState) -> T + 'static,
) {
    let take = |leader: Rc<Leader>| {
        let reply = leader.decide(step);
        until_confirmed_and_saved(leader).map_ok(|()| reply)
    };
    dispatcher.answer(to, |leader| once(leader, is_ready, take));
}

fn until_confirmed_and_saved(leader: Rc<Leader>) -> LocalBoxFuture<'static, Answer<()>> {
    let both = try_join(leader.confirmed(()), leader.saved(()));
    Box::pin(async move { leader.host.timeout(HOLD_UNTIL_SAVED, both).await.or(Err(NotActive))?.map(drop) })
}

fn answer_from_records<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Dispatcher,
    to: Responder<C>,
    look: impl FnOnce(&ControllerState) -> T + 'static,
) {
    dispatcher.answer(to, |leader| {
        once(leader, ControllerState::is_validated, |leader| leader.confirmed(leader.look(look)))
    });
}

/// A host whose attachment is denied gives up its disk, so a store that may be an erased one does not answer.
fn answer_with_denials<C: Call<Reply = Answer<T>>, T: 'static>(
    dispatcher: &Dispatcher,
    to: Responder<C>,
    look: impl FnOnce(&ControllerState) -> T + 'static,
) {
    let is_ready = |state: &ControllerState| state.is_validated() && state.knows_all_names();
    dispatcher.answer(to, |leader| once(leader, is_ready, |leader| leader.confirmed(leader.look(look))));
}

/// Takes a step whose refusal is confirmed, because a deposed controller would refuse callers for knowing more than it
/// does.
fn fallible<T, F>(
    leader: &Rc<Leader>,
    step: F,
) -> impl Future<Output = Answer<Result<T, Refusal>>> + use<T, F>
where
    F: FnOnce(&mut ControllerState) -> Result<T, Refusal>,
{
    match leader.decide(step) {
        reply @ Ok(_) => leader.durable(reply).left_future(),
        refusal => leader.confirmed(refusal).right_future(),
    }
}

fn look_up(leader: Rc<Leader>, call: Lookup) -> impl Future<Output = Answer<Option<LookedUp>>> {
    let found = leader.confirmed(leader.decide(|state| state.lookup(&call)));
    async move {
        let found = found.await?;
        let unsaved_version = leader.look(ControllerState::version_of_unsaved_term);
        Ok(found.map(|found| LookedUp { unsaved_version, ..found }))
    }
}

async fn note_shutdown(leader: Rc<Leader>, call: weir_wire::control::ReportShutdown) -> Answer<bool> {
    let poll = leader.decide(|state| state.begin_poll_of_users(call.volume));
    await_gateways(&leader, poll).await;
    leader.durable(leader.decide(|state| state.note_shutdown(&call, poll))).await
}

/// Clients' writes wait for this answer, so it does not wait for the store. That all owners have reached a stage is
/// true whoever is the leader, and a cut counts only once it is committed.
async fn meet(leader: Rc<Leader>, call: Meet) -> Answer<Result<Met, Refusal>> {
    if let Err(refusal) = leader.decide(|state| state.meet(call)) {
        return leader.confirmed(Err(refusal)).await;
    }
    let met = || leader.look(|state| state.versions().meeting(call));
    let _ = leader.host.timeout(HOLD_MEETING, leader.wake.until(|| met() != Met::NotYet)).await;
    Ok(Ok(met()))
}

fn seal_promptly(leader: Rc<Leader>, seal: Seal) -> impl Future<Output = Answer<Result<Sealed, Refusal>>> {
    let reply = leader.decide(|state| state.seal(seal));
    let is_saved = leader.is_saved_when_confirmed();
    async move {
        let sealed = if is_saved.await? { Sealed::ForGood } else { Sealed::InStoreOnly };
        Ok(reply.map(|()| sealed))
    }
}

/// Here and in a grant, the metadata version must be from after the commit.
fn open(leader: Rc<Leader>, open: Open) -> impl Future<Output = Answer<Result<Opened, Refusal>>> {
    let volume = open.volume;
    let reply = fallible(&leader, |state| state.open(open));
    let ticket =
        leader.look(|state| state.ticket_for_writes(volume)).filter(|_| !Output::NewExtent.may_run_ahead());
    async move {
        let mut reply = reply.await?;
        if let Ok(Opened::Extent { metadata_version, .. }) = &mut reply {
            if !is_saved_in_time(&leader, ticket).await {
                return Err(NotActive);
            }
            *metadata_version = leader.shown_version();
        }
        Ok(reply)
    }
}

/// A caller that asks again waits for the same ticket, so recorders that are slow to save hold nothing up for ever.
async fn is_saved_in_time(leader: &Leader, ticket: Option<SaveTicket>) -> bool {
    let is_saved = || ticket.is_none_or(|ticket| leader.look(|state| state.nodes().is_saved(ticket)));
    leader.host.timeout(HOLD_UNTIL_READY, leader.wake.until(is_saved)).await.is_ok()
}
