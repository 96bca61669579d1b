//! Finds out whether other nodes can call a node, by calling it through them.

use std::rc::Rc;

use futures::future::join_all;
use rand::seq::{IteratorRandom, SliceRandom};
use weir_core::NodeId;
use weir_wire::rpc::Role;

use super::leader::Leader;

const MAX_RELAYS: usize = 16;
/// One node may refuse to relay out of malice, or have a dead link of its own.
const WORKING_RELAYS_NEEDED: usize = 2;

/// Whether the node takes new connections from the leader, and none through nodes of other failure domains that do
/// reach others.
pub async fn is_isolated(leader: &Rc<Leader>, node: NodeId) -> bool {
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
    let Some(((_, first), rest)) = relays.split_first() else { return false };
    if call(node, Some(first)).await
        || join_all(rest.iter().map(|(_, relay)| call(node, Some(relay)))).await.contains(&true)
    {
        return false;
    }
    let with_next = relays.iter().zip(relays.iter().cycle().skip(1));
    let worked = join_all(with_next.map(|((_, relay), &(next, _))| call(next, Some(relay)))).await;
    // A node that is flooded with handshakes fails this last call too.
    worked.into_iter().filter(|&has_worked| has_worked).count() >= WORKING_RELAYS_NEEDED
        && call(node, None).await
}
