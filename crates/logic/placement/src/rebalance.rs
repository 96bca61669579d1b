//! Plans moves of placed pieces, where that lets more be written or gives new nodes their share.
//! `journal/rebalancing.md` has the reasons.
//!
//! Free space is set by the set Z of domains with the least slack for its size. A move changes slack(Z) like this:
//!
//! ```text
//! from outside Z into it, and the extent still lacks a domain of Z    + one piece
//! from outside Z into it, and the extent then covers Z                  nothing
//! ```
//!
//! So the slack of a single domain never changes, and the least of those is a ceiling that no move lifts. Below
//! it, only extents that lack at least two domains of Z have anything to give.

use weir_core::{NodeId, Scheme};

use crate::headroom::{Headroom, clamp};
use crate::space_map::demand::DomainSet;
use crate::{Nodes, ProtectedScheme, SpaceMap};

/// Each trial searches the space map several times, so a plan ends after this many have failed.
const MAX_FAILED_TRIALS: usize = 32;

/// An extent of the space map whose pieces may be moved.
#[derive(Clone, Debug)]
pub struct Movable {
    pub nodes: Nodes,
    pub piece_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceMove {
    /// The extent's position among the movable ones.
    pub extent: usize,
    pub from: NodeId,
    pub to: NodeId,
}

impl SpaceMap {
    /// Returns the most that any moves could add to [`Self::free_bytes`]. It is cheap to compute, and usually
    /// zero.
    pub fn rebalancing_ceiling_bytes(&self, scheme: Scheme) -> u64 {
        let (headroom, width) = (Headroom::now(self), scheme.width());
        let rise = headroom.bytes().level_of_single_domains(width) - headroom.bytes().level(width);
        clamp(rise * scheme.data_pieces() as i128)
    }

    /// The most that moves of `sample` could add, if each of those stands for `weight` extents.
    pub fn rebalancing_gain_bytes(&self, scheme: Scheme, sample: &[Movable], weight: u64) -> u64 {
        let tightest = Headroom::now(self).bytes().tightest(scheme.width());
        let gain = |extent: &Movable| self.useful_moves(&extent.nodes, &tightest) as u64 * extent.piece_bytes;
        let slack_bytes = sample.iter().map(gain).sum::<u64>().saturating_mul(weight);
        let level_bytes = slack_bytes / (scheme.width() - tightest.len() + 1) as u64;
        level_bytes.saturating_mul(scheme.data_pieces() as u64).min(self.rebalancing_ceiling_bytes(scheme))
    }

    /// Plans up to `most` moves, of distinct extents, that together raise the free bytes of `scheme`.
    /// Headroom holds while they are under way, and after. They are tried on the space map, which is then
    /// left as it was.
    pub fn plan_rebalancing(
        &mut self,
        scheme: Scheme,
        protected: &[ProtectedScheme],
        movable: &[Movable],
        most: usize,
    ) -> Vec<PieceMove> {
        let (free_before, aimed_before) = (self.free_of_each(protected), self.free_bytes(scheme));
        let (mut moves, mut worth_making) = (Vec::new(), 0);
        let (mut failures, mut moved_bytes, mut aimed) = (0, 0, aimed_before);
        let mut tightest = Headroom::now(self).bytes().tightest(scheme.width());
        for (index, extent) in movable.iter().enumerate() {
            if moves.len() == most || failures == MAX_FAILED_TRIALS {
                break;
            }
            let Some(piece_move) = self.move_into(&tightest, index, extent) else { continue };
            self.apply_move(piece_move, extent);
            moves.push(piece_move);
            let aimed_now = self.free_bytes(scheme);
            if aimed_now < aimed || !self.are_harmless(&moves, movable, protected, &free_before) {
                moves.pop();
                self.undo(piece_move, extent);
                failures += 1;
                continue;
            }
            // Where two sets tie, a move gains only together with the next. Moves after the last gain are
            // dropped.
            moved_bytes += extent.piece_bytes;
            if aimed_now > aimed
                && (aimed_now - aimed_before) as f64 * 2.0 * scheme.expansion() >= moved_bytes as f64
            {
                worth_making = moves.len();
            }
            aimed = aimed_now;
            tightest = Headroom::now(self).bytes().tightest(scheme.width());
        }
        moves.iter().for_each(|&piece_move| self.undo(piece_move, &movable[piece_move.extent]));
        moves.truncate(worth_making);
        moves
    }

    /// Returns the nodes that hold under three quarters of their share of the data, and at least `least_bytes` too little.
    pub fn underused_nodes(&self, least_bytes: u64) -> Vec<NodeId> {
        let mean = self.mean_fill();
        let underused = self.members().filter(|&(node, account)| {
            let lacking = mean - self.fill_of(node);
            lacking > mean / 4.0 && lacking * account.capacity_bytes as f64 >= least_bytes as f64
        });
        underused.map(|(node, _)| node).collect()
    }

    /// Works like [`Self::plan_rebalancing`], but the moves go to [underused](Self::underused_nodes) nodes, so that those
    /// share the load. They need not gain any room, and lose none.
    pub fn plan_evening(
        &mut self,
        least_bytes: u64,
        protected: &[ProtectedScheme],
        movable: &[Movable],
        most: usize,
    ) -> Vec<PieceMove> {
        let (underused, mean, free_before) =
            (self.underused_nodes(least_bytes), self.mean_fill(), self.free_of_each(protected));
        let (mut moves, mut failures) = (Vec::new(), 0);
        for (index, extent) in movable.iter().enumerate() {
            if moves.len() == most || failures == MAX_FAILED_TRIALS {
                break;
            }
            let by_fill = |one: &NodeId, other: &NodeId| self.fill_of(*one).total_cmp(&self.fill_of(*other));
            let from = extent.nodes.iter().copied().filter(|&node| self.fill_of(node) > mean).max_by(by_fill);
            let able = underused
                .iter()
                .copied()
                .filter(|&node| self.can_take(node, extent.piece_bytes, &extent.nodes));
            let Some((from, to)) = from.zip(able.min_by(by_fill)) else { continue };
            let piece_move = PieceMove { extent: index, from, to };
            self.apply_move(piece_move, extent);
            moves.push(piece_move);
            if !self.are_harmless(&moves, movable, protected, &free_before) {
                moves.pop();
                self.undo(piece_move, extent);
                failures += 1;
            }
        }
        moves.iter().for_each(|&piece_move| self.undo(piece_move, &movable[piece_move.extent]));
        moves
    }

    fn fill_of(&self, node: NodeId) -> f64 {
        self.account(node)
            .map_or(0.0, |account| account.piece_bytes as f64 / account.capacity_bytes.max(1) as f64)
    }

    fn mean_fill(&self) -> f64 {
        let used: f64 = self.members().map(|(_, account)| account.piece_bytes as f64).sum();
        used / self.members().map(|(_, account)| account.capacity_bytes as f64).sum::<f64>().max(1.0)
    }

    fn free_of_each(&self, protected: &[ProtectedScheme]) -> Vec<u64> {
        protected.iter().map(|kept| self.free_bytes(kept.scheme)).collect()
    }

    /// Whether the `moves`, which have been applied, cost no scheme any room, and keep its floor while they are under way.
    fn are_harmless(
        &mut self,
        moves: &[PieceMove],
        movable: &[Movable],
        protected: &[ProtectedScheme],
        free_before: &[u64],
    ) -> bool {
        let each = || protected.iter().zip(free_before);
        each().all(|(kept, &before)| self.free_bytes(kept.scheme) >= before)
            && self.while_moving(moves, movable, |space_map| {
                space_map.deficit_bytes() == 0
                    && each().all(|(kept, &before)| {
                        space_map.free_bytes(kept.scheme) >= kept.floor_bytes.min(before)
                    })
            })
    }

    /// How many pieces of an extent could each raise the slack of `set`, by moving into it.
    fn useful_moves(&self, nodes: &[NodeId], set: &DomainSet) -> usize {
        let inside = nodes.iter().filter(|&&node| set.contains(&self.domain_of(node))).count();
        set.len().saturating_sub(inside + 1).min(nodes.len() - inside)
    }

    /// Proposes a move from the extent's fullest node outside `set` to the freest node inside it.
    fn move_into(&self, set: &DomainSet, index: usize, extent: &Movable) -> Option<PieceMove> {
        if self.useful_moves(&extent.nodes, set) == 0 {
            return None;
        }
        let is_inside = |node: NodeId| set.contains(&self.domain_of(node));
        let free_bytes = |&node: &NodeId| self.account(node).map(|account| account.free_bytes());
        let from = extent.nodes.iter().copied().filter(|&node| !is_inside(node)).min_by_key(free_bytes)?;
        let able = |&node: &NodeId| is_inside(node) && self.can_take(node, extent.piece_bytes, &extent.nodes);
        let to = self.members().map(|(node, _)| node).filter(able).max_by_key(free_bytes)?;
        Some(PieceMove { extent: index, from, to })
    }

    fn apply_move(&mut self, piece_move: PieceMove, extent: &Movable) {
        self.move_extent(extent.nodes.clone(), piece_move.applied_to(&extent.nodes), extent.piece_bytes);
    }

    fn undo(&mut self, piece_move: PieceMove, extent: &Movable) {
        self.move_extent(piece_move.applied_to(&extent.nodes), extent.nodes.clone(), extent.piece_bytes);
    }

    /// Checks a condition on the space map while the old pieces of the planned `moves` are still on their
    /// nodes.
    fn while_moving(
        &mut self,
        moves: &[PieceMove],
        movable: &[Movable],
        holds: impl FnOnce(&Self) -> bool,
    ) -> bool {
        moves.iter().for_each(|piece_move| {
            self.add_transient(piece_move.from, movable[piece_move.extent].piece_bytes)
        });
        let verdict = holds(self);
        moves.iter().for_each(|piece_move| {
            self.remove_transient(piece_move.from, movable[piece_move.extent].piece_bytes)
        });
        verdict
    }
}

impl PieceMove {
    pub fn applied_to(self, nodes: &[NodeId]) -> Nodes {
        nodes.iter().map(|&node| if node == self.from { self.to } else { node }).collect()
    }
}
