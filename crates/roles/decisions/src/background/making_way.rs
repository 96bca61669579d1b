//! Makes way for pieces that have found no node with room.
//!
//! The headroom proves that a loss can be rebuilt if all of its pieces are planned together. They are not: a large node
//! is planned in batches, and the nodes of a rack are lost one by one. So an early piece may take room that a late one
//! needs, though it could have gone elsewhere. It is then sent there after all.
//!
//! A piece goes only from a node that has no room for a largest piece to one that has. So a node that is relieved takes
//! what was waiting, and the moves come to an end.

use std::collections::BTreeSet;

use rand::Rng;
use weir_core::{ExtentId, NodeId, Piece, slot};
use weir_wire::types::Extent;

use super::{Move, Repairs, Resources, planned_node};
use crate::context::TICK;
use crate::extents::{is_open, piece_bytes};
use crate::membership::Membership;

/// A round makes way for at most this many extents, with as many moves.
const MAX_MOVES: usize = 4096;
/// It looks at this many pieces of each full node, from a random one on.
const MAX_PIECES_PER_NODE: usize = 2048;
const MAX_PIECES: usize = 32_768;

/// The moves of one round, and the room that they have yet to make.
struct Round {
    wanted_bytes: u64,
    moves: usize,
    pieces_left: usize,
    /// The nodes with room for a largest piece, and those without that have not been looked at.
    roomy: Vec<NodeId>,
    full: BTreeSet<NodeId>,
    /// How much free room that takes.
    needed_bytes: u64,
}

impl Repairs {
    /// Follows a plan that has left some extents without targets.
    pub(super) fn make_way(&mut self, env: &mut Resources) {
        let chosen = env.cx.rng.random_range(0..self.unplaceable.len());
        let id = *self.unplaceable.iter().nth(chosen).expect("it is within the set");
        // A piece that is good already moves only if no plan can be changed instead, since that costs a copy.
        if self.relieve_nodes_for(env, id, false) {
            self.retry_unplaceable();
            self.next_plan = env.cx.now + TICK;
            return;
        }
        self.making_way.retain(|id| self.pending.get(id).is_some_and(|repair| repair.is_optional));
        if self.making_way.is_empty() && !self.repairs_await_nodes(env.nodes) {
            self.relieve_nodes_for(env, id, true);
        }
    }

    /// Searches breadth first, from the nodes that could take a piece of `id` if they had room, along the moves that
    /// their pieces could make. It makes those that end on a node with room, and returns whether there were any.
    fn relieve_nodes_for(&mut self, env: &mut Resources, id: ExtentId, moves_good_pieces: bool) -> bool {
        let waiting = || self.unplaceable.iter().take(MAX_MOVES).map(|id| piece_bytes(&env.extents[id]));
        let largest_bytes =
            slot::piece_bytes(env.space.settings().max_piece_slots()).max(piece_bytes(&env.extents[&id]));
        let needed_bytes = largest_bytes + env.space.bytes_left_by_repair(env.volumes);
        let able = env.nodes.iter().filter(|(_, node)| node.takes_repairs()).map(|(node, _)| node);
        let (roomy, full): (Vec<_>, Vec<_>) =
            able.partition(|&node| env.space.map().has_room(node, needed_bytes));
        let mut round = Round {
            wanted_bytes: waiting().sum(),
            moves: 0,
            pieces_left: MAX_PIECES,
            roomy,
            full: full.into_iter().collect(),
            needed_bytes,
        };
        let is_leaving = |&piece: &Piece| {
            env.must_move(id, piece) && self.pending[&id].moves.iter().all(|planned| planned.piece != piece)
        };
        let Some(piece) = env.extents[&id].layout.pieces().iter().copied().find(is_leaving) else {
            return false;
        };
        let mut sources = Vec::from_iter(round.full.extract_if(.., |&to| self.is_apart(env, id, piece, to)));
        while !sources.is_empty() && !round.roomy.is_empty() && round.moves == 0 {
            let mut next = Vec::new();
            let first = env.cx.rng.random_range(0..sources.len());
            sources.rotate_left(first);
            for from in sources {
                for (id, piece) in self.movable_off(env, from, moves_good_pieces, &mut round) {
                    if round.wanted_bytes == 0 || round.moves == MAX_MOVES {
                        return true;
                    }
                    next.extend(round.full.extract_if(.., |&to| self.is_apart(env, id, piece, to)));
                    self.move_aside(env, id, piece, &mut round);
                }
            }
            sources = next;
        }
        round.moves > 0
    }

    /// Returns some of the pieces that are planned for a node and have not been begun, or else some that it holds.
    fn movable_off(
        &self,
        env: &mut Resources,
        node: NodeId,
        moves_good_pieces: bool,
        round: &mut Round,
    ) -> Vec<(ExtentId, Piece)> {
        let held = &env.nodes[node].pieces;
        let count = if moves_good_pieces { held.len() } else { self.planned_for(node).count() };
        let most = MAX_PIECES_PER_NODE.min(round.pieces_left).min(count);
        round.pieces_left -= most;
        let first = env.cx.rng.random_range(0..count.max(1));
        let mut movable: Vec<(ExtentId, Piece)> = if moves_good_pieces {
            let some = held.iter().cycle().skip(first).take(most);
            let some = some.filter(|(_, id)| !self.pending.contains_key(id) && !is_open(&env.extents[id]));
            some.map(|(&id, &extent)| (extent, Piece { id, node })).collect()
        } else {
            let some = self.planned_for(node).chain(self.planned_for(node)).skip(first).take(most);
            let is_from_elsewhere = |planned: &&Move| planned.to == node && planned.piece.node != node;
            some.filter_map(|id| Some((id, self.pending[&id].moves.iter().find(is_from_elsewhere)?.piece)))
                .collect()
        };
        let is_stale = |id| self.pending.contains_key(&id) && self.awaits_recheck(env.extents, id);
        movable.retain(|&(id, _)| !env.jobs.is_busy(id) && !is_stale(id));
        movable
    }

    /// Whether the piece could go to `to`, as far as the extent's other pieces are concerned, now and as planned.
    fn is_apart(&self, env: &Resources, id: ExtentId, piece: Piece, to: NodeId) -> bool {
        let moves = self.pending.get(&id).map_or(&[][..], |repair| &repair.moves);
        let others = env.extents[&id].layout.pieces().iter().filter(|&&other| other != piece);
        let mut taken = others.flat_map(|&other| [other.node, planned_node(other, moves)]);
        to != piece.node && taken.all(|node| env.nodes[node].domain != env.nodes[to].domain)
    }

    /// Sends a piece to the freest node that has room for it, if there is one.
    fn move_aside(&mut self, env: &mut Resources, id: ExtentId, piece: Piece, round: &mut Round) {
        let (bytes, repair) = (piece_bytes(&env.extents[&id]), self.pending.get(&id));
        let is_sheltered = repair.is_none() && is_sheltered(env.nodes, &env.extents[&id]);
        let can_take = |to: &NodeId| {
            let is_wanted =
                repair.map_or(env.nodes[*to].could_take_pieces(), |repair| !repair.avoided.contains(to));
            is_wanted
                && (is_sheltered || !Move { piece, to: *to }.is_rash(env.nodes))
                && env.space.map().has_room(*to, bytes.max(round.needed_bytes))
                && self.is_apart(env, id, piece, *to)
        };
        let free_bytes =
            |&to: &NodeId| env.nodes[to].record.profile.usable_bytes - env.space.map().used_bytes(to);
        let Some(to) = round.roomy.iter().copied().filter(can_take).max_by_key(free_bytes) else { return };
        if let Some(repair) = repair {
            let redirect = |&old: &Move| if old.piece == piece { Move { piece, to } } else { old };
            let moves = repair.moves.iter().map(redirect).collect();
            self.set_moves(env, id, moves);
            // Otherwise it could seem to await a recheck of its new target, which has been made without it.
            self.update_health(env, id);
        } else {
            self.making_way.push(id);
            self.move_good_piece(env, id, Move { piece, to });
        }
        round.wanted_bytes = round.wanted_bytes.saturating_sub(bytes);
        round.moves += 1;
    }
}

/// Whether an extent may get a piece on a node in maintenance. It is then no worse off than those that were there before.
pub(super) fn is_sheltered(nodes: &Membership, extent: &Extent) -> bool {
    extent.layout.nodes().all(|node| nodes[node].is_up() && !nodes[node].is_cordoned())
}
