//! Chooses the nodes that will get the new pieces of the extents that await repair.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use weir_core::size::GIB;
use weir_core::{ExtentId, NodeId, Piece};
use weir_placement::{Damage, Leave, Nodes};

use super::pending::{Moves, Rank};
use super::{Move, Repairs, Resources, planned_node};
use crate::extents::{Extents, piece_bytes};
use crate::membership::{Membership, PieceFault};
use crate::space::SpaceAccounts;

/// Planning all of a 48 TB node in one step would keep the controller silent for so long that it would be replaced.
/// Each extent takes up to 13 µs.
const MAX_PLANNED_AT_ONCE: usize = 8192;
const BETWEEN_PLANS: Duration = Duration::from_millis(200);
/// One spindle writes this much in about half a minute while clients keep it busy.
const MAX_REBUILT_IN_PLACE_BYTES: u64 = GIB;

/// The extents that await a plan, by their ranks, so that a slice is found without looking at the rest.
#[derive(Default)]
pub(super) struct Unplanned(BTreeMap<Rank, BTreeSet<ExtentId>>);

impl Unplanned {
    pub fn insert(&mut self, id: ExtentId, rank: Rank) {
        self.remove(id);
        self.0.entry(rank).or_default().insert(id);
    }

    pub fn remove(&mut self, id: ExtentId) {
        self.0.values_mut().for_each(|ids| _ = ids.remove(&id));
    }

    pub fn contains(&self, id: ExtentId) -> bool {
        self.0.values().any(|ids| ids.contains(&id))
    }

    fn is_empty(&self) -> bool {
        self.0.values().all(BTreeSet::is_empty)
    }

    fn take_most_urgent(&mut self, most: usize) -> Vec<ExtentId> {
        self.0.values_mut().flat_map(|ids| std::iter::from_fn(|| ids.pop_first())).take(most).collect()
    }
}

impl Repairs {
    /// Has the extents that found too few targets planned again.
    pub(super) fn retry_unplaceable(&mut self) {
        self.unplaceable.iter().for_each(|&id| self.unplanned.insert(id, self.pending[&id].rank()));
    }

    /// Finds targets for all pieces that lack one, together: one at a time could leave some without on a full cluster.
    pub fn plan_repairs(&mut self, env: &mut Resources) {
        if self.unplanned.is_empty() || env.cx.now < self.next_plan {
            return;
        }
        let mut ids = self.unplanned.take_most_urgent(MAX_PLANNED_AT_ONCE);
        if !self.unplanned.is_empty() || self.has_rechecks_left() {
            self.next_plan = env.cx.now + BETWEEN_PLANS;
        }
        ids.retain(|&id| !self.awaits_recheck(env.extents, id));
        let without_other_targets = self.plan(env, ids);
        self.plan(env, without_other_targets);
        if self.unplanned.is_empty() && !self.unplaceable.is_empty() {
            self.make_way(env);
        }
    }

    /// Returns the extents that found too few targets while they avoided some, and that avoid none now.
    fn plan(&mut self, env: &mut Resources, ids: Vec<ExtentId>) -> Vec<ExtentId> {
        let mut without_other_targets = Vec::new();
        if ids.is_empty() {
            return ids;
        }
        // Rebuilding an emptied node elsewhere takes as much room as its loss would. That must not stop writes.
        let may_spread = LazyCell::new(|| env.space.map().keeps_headroom_after_largest_loss());
        let needs: Vec<(Moves, Vec<Piece>)> =
            ids.iter().map(|&id| self.plan_in_place(env, id, || *may_spread)).collect();
        let damage = ids.iter().zip(&needs).map(|(id, (moves, unplaced))| {
            let extent = &env.extents[id];
            let staying = extent.layout.pieces().iter().filter(|piece| !unplaced.contains(piece));
            let mut siblings: Nodes = staying.map(|&piece| planned_node(piece, moves)).collect();
            siblings.extend(self.pending[id].avoided.iter().copied());
            Damage { piece_bytes: piece_bytes(extent), siblings, missing: unplaced.len() }
        });
        // A good piece cannot go to a node in maintenance instead, so it would get no target at all.
        let are_all_lost = needs.iter().flat_map(|(_, unplaced)| unplaced).all(|&it| !env.nodes.is_good(it));
        let leave = Leave {
            always_bytes: env.space.bytes_left_by_repair(env.volumes),
            if_possible_bytes: if are_all_lost { env.space.bytes_spared_by_repair(env.volumes) } else { 0 },
        };
        let plan = env.space.map().plan_repair_leaving(leave, &damage.collect::<Vec<_>>());

        for ((id, (mut moves, mut unplaced)), mut targets) in ids.into_iter().zip(needs).zip(plan.targets) {
            // A target in the domain of a lost piece replaces that very piece, which may yet come back.
            let local_to = |unplaced: &[Piece], to: NodeId| {
                unplaced.iter().position(|piece| env.nodes[piece.node].domain == env.nodes[to].domain)
            };
            targets.sort_by_key(|&to| local_to(&unplaced, to).is_none());
            unplaced.sort_by_key(|&piece| env.nodes.is_good(piece));
            for to in targets {
                moves.push(Move { piece: unplaced.remove(local_to(&unplaced, to).unwrap_or(0)), to });
            }
            self.fall_back_on_own_nodes(env.nodes, env.extents, env.space, id, &mut moves, &mut unplaced);
            give_targets_to_lost_pieces(env.nodes, &mut moves, &mut unplaced);
            unplaced.extend(moves.iter().filter(|planned| planned.is_rash(env.nodes)).map(|it| it.piece));
            moves.retain(|planned| !planned.is_rash(env.nodes));
            let repair = self.pending.get_mut(&id).expect("only a pending repair is planned");
            repair.checked_after = self.rechecks.changes;
            if unplaced.is_empty() {
                self.unplaceable.remove(&id);
            } else if take(&mut repair.avoided).is_empty() {
                self.unplaceable.insert(id);
            } else {
                without_other_targets.push(id);
                continue;
            }
            self.set_moves(env, id, moves);
            self.queue_repair(id);
        }
        without_other_targets
    }

    /// A piece for which no other node was found is rebuilt on its own after all, if that node has room for it.
    fn fall_back_on_own_nodes(
        &self,
        nodes: &Membership,
        extents: &Extents,
        space: &SpaceAccounts,
        id: ExtentId,
        moves: &mut Moves,
        unplaced: &mut Vec<Piece>,
    ) {
        let (extent, repair) = (&extents[&id], &self.pending[&id]);
        let domain = |node: NodeId| &nodes[node].domain;
        unplaced.retain(|&piece| {
            let must_leave = nodes.must_leave_its_node(extent, piece)
                || repair.avoided.contains(&piece.node)
                || nodes[piece.node].cannot_replace_its_pieces()
                || space.is_overfull(nodes, piece.node)
                || moves.iter().any(|planned| domain(planned.to) == domain(piece.node));
            moves.extend((!must_leave).then_some(Move { piece, to: piece.node }));
            must_leave
        });
    }

    /// A bad piece on a member is rebuilt where it is, which takes no more room. Returns the moves so far, and the
    /// pieces that still need a target.
    fn plan_in_place(
        &self,
        env: &Resources,
        id: ExtentId,
        may_spread: impl Fn() -> bool,
    ) -> (Moves, Vec<Piece>) {
        let Resources { nodes, space, .. } = env;
        let (extent, repair) = (&env.extents[&id], &self.pending[&id]);
        let (mut moves, mut unplaced) = (repair.moves.clone(), Vec::new());
        for &piece in extent.layout.pieces() {
            if !env.must_move(id, piece) || moves.iter().any(|planned| planned.piece == piece) {
                continue;
            }
            if nodes.must_leave_its_node(extent, piece)
                || repair.avoided.contains(&piece.node)
                || prefers_another_node(nodes, space, piece)
                || (lacks_many_pieces(nodes, piece.node, piece_bytes(extent)) && may_spread())
            {
                unplaced.push(piece);
            } else {
                moves.push(Move { piece, to: piece.node });
            }
        }
        (moves, unplaced)
    }
}

/// Whether a piece that needs rebuilding should go wherever there is most room, and not simply back to its node.
/// The pieces of a dead spindle are then written by the whole cell, and not by its few neighbours.
fn prefers_another_node(nodes: &Membership, space: &SpaceAccounts, piece: Piece) -> bool {
    let node = &nodes[piece.node];
    let is_missing = node.faults.get(&piece.id) == Some(&PieceFault::Missing);
    node.disks.evacuating.contains(&piece.id)
        || is_missing && node.has_lost_a_disk()
        || node.cannot_replace_its_pieces()
        || space.is_overfull(nodes, piece.node)
}

/// Where targets are too few, a good piece stays where it is and gives its target to a lost one.
fn give_targets_to_lost_pieces(nodes: &Membership, moves: &mut [Move], unplaced: &mut [Piece]) {
    let domain = |node: NodeId| &nodes[node].domain;
    let targets: Vec<NodeId> = moves.iter().map(|planned| planned.to).collect();
    let can_stay =
        |piece: Piece| nodes.is_good(piece) && targets.iter().all(|&to| domain(to) != domain(piece.node));
    let lost = unplaced.iter_mut().filter(|piece| !nodes.is_good(**piece));
    for (lost, planned) in lost.zip(moves.iter_mut().filter(|planned| can_stay(planned.piece))) {
        std::mem::swap(lost, &mut planned.piece);
    }
}

/// Whether a node lacks so many pieces of this size, as after it was wiped, that the whole cell should write them.
fn lacks_many_pieces(nodes: &Membership, id: NodeId, piece_bytes: u64) -> bool {
    let node = &nodes[id];
    node.faults.len() as u64 * piece_bytes > MAX_REBUILT_IN_PLACE_BYTES * node.spindles() as u64
}
