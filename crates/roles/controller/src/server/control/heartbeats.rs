//! The calls that nodes and gateways make every second, which a slow store must hold up as little as it can.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_decisions::ownership::Priority;
use weir_decisions::state::ControllerState;
use weir_wire::control::{
    HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply, LeaseGrant, Refusal, Renew, Renewal,
};
use weir_wire::types::{Answer, NotActive};

use crate::server::leader::Leader;

/// Notifications gather for this long, so a gateway renews 50 times a second at most.
const GATHER_NOTIFICATIONS: Duration = Duration::from_millis(20);
/// A node that is kept waiting for longer would miss its next heartbeat.
const HOLD_HEARTBEAT: Duration = Duration::from_millis(800);

pub fn heartbeat(
    leader: Rc<Leader>,
    beat: Heartbeat,
    is_relayed: bool,
) -> impl Future<Output = Answer<Result<HeartbeatReply, Refusal>>> {
    let name = beat.profile.name.clone();
    leader.decide(|state| state.note_caller(&beat));
    // The answer reveals only the node's own record. It must not wait for a slow store to commit anything else.
    let reply = match leader.decide(|state| (state.heartbeat(beat), state.has_changes())) {
        (reply @ Ok(_), has_changed) => leader.durable_for_node(&name, has_changed, reply).left_future(),
        (refusal, _) => leader.confirmed(refusal).right_future(),
    };
    leader.decide(|state| state.note_path_of_node(&name, is_relayed));
    async move {
        let Ok(reply) = leader.host.timeout(HOLD_HEARTBEAT, reply).await else {
            leader.decide(|state| state.expect_failover(&name));
            return Err(NotActive);
        };
        // A node command may have carried a later metadata version to the node meanwhile.
        Ok(reply?.map(|heartbeat_reply| HeartbeatReply {
            metadata_version: leader.shown_version(),
            ..heartbeat_reply
        }))
    }
}

pub fn renew(
    leader: Rc<Leader>,
    renew: Renew,
    is_relayed: bool,
) -> impl Future<Output = Answer<Result<Renewal, Refusal>>> {
    let (session, cursor, seen) = (renew.session, renew.cursor, renew.seen);
    let held_credit = renew.credit;
    // A successor counts a whole lease from no earlier than this confirmation.
    let arrival = leader.confirmed(leader.decide(|state| state.renew(renew)));
    leader.decide(|state| state.note_path_of_session(session, is_relayed));
    let arrived = leader.look(|state| state.now());
    async move {
        let priority = || leader.look(|state| state.priority(session, cursor));
        let (host, wake) = (&leader.host, &leader.wake);
        let started = host.now();
        let mut arrival = pin!(arrival);
        let (lease, early_reply) = match host.timeout(HEARTBEAT_INTERVAL, &mut arrival).await {
            Ok(lease) => (lease, None),
            // The store is slow. The notifications are taken now, so that they become durable during the same wait.
            Err(_) => {
                let reply =
                    leader.decide(|state| state.renewal(session, cursor, held_credit, LeaseGrant::default()));
                let reply = leader.durable(reply);
                (arrival.await, Some(reply))
            }
        };
        let lease = match lease? {
            Ok(lease) => leader.decide(|state| state.confirm_renewal(session, arrived, lease)),
            Err(refusal) => return Ok(Err(refusal)),
        };
        let reply = match early_reply {
            Some(reply) => reply.await?,
            None => {
                let until = |end: Duration| started + end - host.now();
                let _ = host
                    .timeout(until(GATHER_NOTIFICATIONS), wake.until(|| priority() == Priority::Now))
                    .await;
                let _ = host
                    .timeout(until(HEARTBEAT_INTERVAL), wake.until(|| priority() > Priority::Quiet))
                    .await;
                leader
                    .durable(leader.decide(|state| state.renewal(session, cursor, held_credit, lease)))
                    .await?
            }
        };
        // A gateway would hold the version of a wrong store against the right one. It takes its first from a grant.
        let kept = seen.filter(|_| !leader.look(ControllerState::may_spread_versions));
        let metadata_version = kept.unwrap_or(leader.shown_version());
        Ok(reply.map(|mut renewal| {
            leader.look(|state| renewal.notifications.retain(|it| state.may_show(it)));
            Renewal { lease, metadata_version, ..renewal }
        }))
    }
}
