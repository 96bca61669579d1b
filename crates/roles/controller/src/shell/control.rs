//! The calls of nodes and gateways, and what each must wait for before it is answered.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::ready;
use weir_wire::control::{
    Answer, Claim, Claimed, ControlCall, HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply, LeaseGrant,
    NotActive, Open, Opened, Refusal, Renew, Renewal,
};
use weir_wire::versions::{Meet, Met};

use super::office::Office;
use super::{Desk, impostors};
use crate::cell::Cell;
use crate::ownership::Urgency;

/// News gathers for this long, so a gateway renews 50 times a second at most.
const GATHER_NOTIFICATIONS: Duration = Duration::from_millis(20);
/// A claim waits this long for a release, or for the owner's lease to run out.
const HOLD_CLAIM: Duration = Duration::from_millis(250);
/// Long enough for nodes that cannot be called to learn of a grant by their heartbeats.
const HOLD_GRANT: Duration = Duration::from_secs(1);
const HOLD_MEETING: Duration = Duration::from_millis(250);
/// A node that is kept waiting for longer would miss its next heartbeat.
const HOLD_HEARTBEAT: Duration = Duration::from_millis(800);

pub fn serve(desk: &Desk, call: ControlCall) {
    let Some(call) = impostors::screen(desk, call) else { return };
    match call {
        ControlCall::Ping(_, to) => desk.answer(to, |_| ready(Ok(()))),
        ControlCall::ReportExpiries(call, to) => desk.answer(to, |office| {
            office.decide(|cell| cell.expiries.hear(cell.now, call));
            ready(Ok(()))
        }),
        ControlCall::Hello(call, to) => {
            desk.callers.borrow_mut().note_hello(&call.name, desk.host.now());
            to.reply(());
        }
        ControlCall::Heartbeat(call, to) => {
            let is_relayed = to.is_relayed();
            if is_relayed {
                desk.callers.borrow_mut().note_relayed_heartbeat(&call.profile.name, desk.host.now());
            }
            desk.answer(to, |office| heartbeat(office, call, is_relayed));
        }
        // After a pause of ours, these may be from a gateway that has long been dead. They would start its lease
        // again, and give it volumes.
        ControlCall::Join(_, to) if to.caller_has_hung_up() => {}
        ControlCall::Renew(_, to) if to.caller_has_hung_up() => {}
        ControlCall::Claim(_, to) if to.caller_has_hung_up() => {}
        ControlCall::Join(call, to) => desk.answer(to, |office| fallible(&office, |cell| cell.join(call))),
        ControlCall::Renew(call, to) => {
            let is_relayed = to.is_relayed();
            desk.answer(to, |office| renew(office, call, is_relayed));
        }
        ControlCall::Lookup(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.lookup(&call))));
        }
        ControlCall::ListNames(_, to) => {
            desk.answer(to, |office| office.confirmed(office.look(|cell| cell.volumes.names())));
        }
        ControlCall::ListNamesOf(call, to) => {
            desk.answer(to, |office| {
                office.confirmed(office.look(|cell| cell.volumes.names_of(&call.tenant)))
            });
        }
        ControlCall::WantsGateway(call, to) => {
            desk.answer(to, |office| ready(Ok(office.look(|cell| cell.wants_gateway(call.besides)))))
        }
        ControlCall::ReportClients(call, to) => desk.answer(to, |office| {
            office.decide(|cell| cell.note_clients(call));
            ready(Ok(()))
        }),
        ControlCall::Claim(call, to) => desk.answer(to, |office| claim(office, call)),
        ControlCall::Release(call, to) => desk.answer(to, |office| {
            office.decide(|cell| cell.release(call));
            office.confirmed(())
        }),
        ControlCall::Open(call, to) => desk.answer(to, |office| open(office, call)),
        // These change nothing if they are repeats, and only a confirmation then shows that the epoch is current.
        ControlCall::Seal(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.seal(call))));
        }
        ControlCall::Commit(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.commit(call))));
        }
        ControlCall::CommitCut(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.commit_cut(call))));
        }
        ControlCall::Review(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.review(call))));
        }
        ControlCall::FinishFlatten(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.finish_flatten(call))));
        }
        ControlCall::Meet(call, to) => desk.answer(to, |office| meet(office, call)),
        ControlCall::FindAttachment(call, to) => {
            desk.answer(to, |office| {
                office.confirmed(office.look(|cell| cell.name_of_attached(call.attachment)))
            });
        }
        ControlCall::ListSnapshotNames(call, to) => {
            desk.answer(to, |office| {
                office.confirmed(office.look(|cell| cell.snapshot_names_of(&call.volume)))
            });
        }
        ControlCall::Squeeze(call, to) => {
            desk.answer(to, |office| office.confirmed(office.decide(|cell| cell.squeeze(call))));
        }
        ControlCall::Describe(call, to) => desk.answer(to, |office| {
            office.confirmed(office.look(|cell| cell.extents.all.get(&call.extent).cloned()))
        }),
    }
}

/// A controller that has been deposed would refuse callers for knowing more than it does.
fn fallible<T, F>(
    office: &Rc<Office>,
    step: F,
) -> impl Future<Output = Answer<Result<T, Refusal>>> + use<T, F>
where
    F: FnOnce(&mut Cell) -> Result<T, Refusal>,
{
    match office.decide(step) {
        reply @ Ok(_) => office.durable(reply).left_future(),
        refusal => office.confirmed(refusal).right_future(),
    }
}

fn heartbeat(
    office: Rc<Office>,
    beat: Heartbeat,
    is_relayed: bool,
) -> impl Future<Output = Answer<Result<HeartbeatReply, Refusal>>> {
    let name = beat.profile.name.clone();
    // The answer reveals only the node's own record. It must not wait for a slow store to commit anything else.
    let reply = match office.decide(|cell| (cell.heartbeat(beat), !cell.changes.is_empty())) {
        (reply @ Ok(_), has_changed) => office.durable_for_node(&name, has_changed, reply).left_future(),
        (refusal, _) => office.confirmed(refusal).right_future(),
    };
    office.decide(|cell| cell.note_path_of_node(&name, is_relayed));
    async move {
        let Ok(reply) = office.host.timeout(HOLD_HEARTBEAT, reply).await else {
            office.decide(|cell| cell.nodes.expect_detour(&name, cell.now));
            return Err(NotActive);
        };
        // A chore may have carried a later metadata version to the node meanwhile.
        Ok(reply?.map(|heartbeat_reply| HeartbeatReply {
            metadata_version: office.leadership.metadata_version(),
            ..heartbeat_reply
        }))
    }
}

fn renew(
    office: Rc<Office>,
    renew: Renew,
    is_relayed: bool,
) -> impl Future<Output = Answer<Result<Renewal, Refusal>>> {
    let (session, cursor) = (renew.session, renew.cursor);
    // A successor counts a whole lease from no earlier than this confirmation.
    let arrival = office.confirmed(office.decide(|cell| cell.renew(renew)));
    office.decide(|cell| cell.note_path_of_session(session, is_relayed));
    let arrived = office.look(|cell| cell.now);
    async move {
        let urgency = || office.look(|cell| cell.urgency(session, cursor));
        let (host, stirred) = (&office.host, &office.stirred);
        let started = host.now();
        let mut arrival = pin!(arrival);
        let (terms, early_reply) = match host.timeout(HEARTBEAT_INTERVAL, &mut arrival).await {
            Ok(terms) => (terms, None),
            // The store is slow. The news is taken now, so that it becomes durable during the same wait.
            Err(_) => {
                let reply = office.decide(|cell| cell.renewal(session, cursor, LeaseGrant::default()));
                let reply = office.durable(reply);
                (arrival.await, Some(reply))
            }
        };
        let lease = match terms? {
            Ok(terms) => office.decide(|cell| cell.confirm_renewal(session, arrived, terms)),
            Err(refusal) => return Ok(Err(refusal)),
        };
        let reply = match early_reply {
            Some(reply) => reply.await?,
            None => {
                let until = |end: Duration| started + end - host.now();
                let _ = host
                    .timeout(until(GATHER_NOTIFICATIONS), stirred.until(|| urgency() == Urgency::Now))
                    .await;
                let _ = host
                    .timeout(until(HEARTBEAT_INTERVAL), stirred.until(|| urgency() > Urgency::Quiet))
                    .await;
                office.durable(office.decide(|cell| cell.renewal(session, cursor, lease))).await?
            }
        };
        Ok(reply.map(|renewal| Renewal {
            lease,
            metadata_version: office.leadership.metadata_version(),
            ..renewal
        }))
    }
}

fn claim(office: Rc<Office>, claim: Claim) -> impl Future<Output = Answer<Result<Claimed, Refusal>>> {
    let mut reply = office.decide(|cell| cell.claim(claim));
    let waited_for = office.look(|cell| cell.live_owner_of(claim.volume));
    async move {
        let owner = || office.look(|cell| cell.live_owner_of(claim.volume));
        if let Ok(Claimed::Wait) = reply {
            let released = office.stirred.until(|| owner() != waited_for);
            // If the volume has come to this session by another call, claiming it again would end that epoch.
            if office.host.timeout(HOLD_CLAIM, released).await.is_ok() && owner().is_none() {
                reply = office.decide(|cell| cell.claim(claim));
            }
        }
        if let Ok(Claimed::Granted(_)) = reply {
            office.durable(()).await?;
            if office.host.timeout(HOLD_GRANT, office.witnessed()).await.is_err() {
                reply = Ok(Claimed::Wait);
            }
        }
        let mut reply = office.confirmed(reply).await?;
        if let Ok(Claimed::Granted(attachment)) = &mut reply {
            // The confirmation may have begun it again.
            if office.decide(Cell::wait_for_probation) {
                return Ok(Ok(Claimed::Wait));
            }
            attachment.metadata_version = office.leadership.metadata_version();
        }
        Ok(reply)
    }
}

/// Clients' writes wait for this answer, so it does not wait for the store. That all owners have reached a stage is true
/// whoever is the active controller, and a cut counts only once it is committed.
async fn meet(office: Rc<Office>, call: Meet) -> Answer<Result<Met, Refusal>> {
    if let Err(refusal) = office.decide(|cell| cell.meet(call)) {
        return office.confirmed(Err(refusal)).await;
    }
    let met = || office.look(|cell| cell.meeting(call));
    let _ = office.host.timeout(HOLD_MEETING, office.stirred.until(|| met() != Met::NotYet)).await;
    Ok(Ok(met()))
}

/// Here and in a grant, the metadata version must be from after the commit.
fn open(office: Rc<Office>, open: Open) -> impl Future<Output = Answer<Result<Opened, Refusal>>> {
    let reply = fallible(&office, |cell| cell.open(open));
    async move {
        let mut reply = reply.await?;
        if let Ok(Opened::Extent { metadata_version, .. }) = &mut reply {
            *metadata_version = office.leadership.metadata_version();
        }
        Ok(reply)
    }
}
