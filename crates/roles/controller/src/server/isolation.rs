//! Finds out whether other nodes can call a node, by calling it through them.

use std::rc::Rc;

use futures::future::join_all;
use rand::seq::{IteratorRandom, SliceRandom};
use weir_core::NodeId;
use weir_decisions::membership::Hidden;
use weir_rpc::Role;

use super::leader::Leader;

const MAX_RELAYS: usize = 16;
/// One node may refuse to relay out of malice, or have a dead link of its own.
const WORKING_RELAYS_NEEDED: usize = 2;
const RELAYS_PER_INSIDER: usize = 3;

/// Finds out whether the node takes new connections from the leader, and none through most nodes of other failure domains,
/// which do reach each other. The few that get through to it count only if the rest can call them.
pub async fn check_isolation(leader: &Rc<Leader>, node: NodeId) -> Hidden {
    let mut relays = leader.look(|state| {
        // The nodes behind one rack's firewall still reach each other.
        let domain = &state.nodes()[node].domain;
        let others = state.nodes().iter().filter(|(_, other)| other.domain != *domain && other.is_up());
        let others = others.map(|(id, other)| (id, other.record.profile.address.clone()));
        others.choose_multiple(&mut leader.host.rng(), MAX_RELAYS)
    });
    relays.shuffle(&mut leader.host.rng());
    let call = |node, relay: Option<&String>| {
        leader.with_link(node, |link| link.try_path(Role::Node, relay.cloned()))
    };
    // Most complaints are of a gateway's own network, and the first relay settles them.
    let Some((_, first)) = relays.first() else { return Hidden::No };
    if !leader.look(|state| state.nodes()[node].has_seemed_hidden()) && call(node, Some(first)).await {
        return Hidden::No;
    }
    let reached = join_all(relays.iter().map(async |it| (it, call(node, Some(&it.1)).await))).await;
    let (inside, outside): (Vec<_>, Vec<_>) = reached.into_iter().partition(|&(_, has_reached)| has_reached);
    if !inside.is_empty() && inside.len() + 1 >= outside.len() {
        return Hidden::No;
    }
    let outside = || outside.iter().map(|&(it, _)| it);
    let inwards = inside.iter().flat_map(|&(&(insider, _), _)| {
        outside().take(RELAYS_PER_INSIDER).map(move |(_, relay)| call(insider, Some(relay)))
    });
    if join_all(inwards).await.contains(&true) {
        return Hidden::No;
    }
    let with_next = outside().zip(outside().cycle().skip(1));
    let worked = join_all(with_next.map(|((_, relay), &(next, _))| call(next, Some(relay)))).await;
    // A node that is flooded with handshakes fails this last call too.
    let is_sure = worked.into_iter().filter(|&has_worked| has_worked).count() >= WORKING_RELAYS_NEEDED
        && call(node, None).await;
    match (is_sure, inside.is_empty()) {
        (false, _) => Hidden::No,
        (true, true) => Hidden::Alone,
        (true, false) => Hidden::WithOthers,
    }
}
