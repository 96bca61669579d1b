//! The extents that lack a good piece or must give one up.
//!
//! A layout goes on naming a lost piece until its replacement is durable, so a node that returns is as good as a
//! repair. The space map, though, counts the extent at its planned targets from the moment of the loss. New writes then
//! cannot take the room that repair needs, and headroom is measured against the nodes that are left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use weir_core::compat::Gate;
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Layout, Lineage, NodeId, slot};
use weir_host::Instant;
use weir_placement::Nodes;

use super::hot_extents::HotExtents;
use super::making_way::is_sheltered;
use super::narrowing::WideExtents;
use super::obstacle::Deadline;
use super::pace::Pace;
use super::planning::Unplanned;
use super::progress::Progress;
use super::rechecks::Rechecks;
use super::rescue::Rescues;
use super::schedule::Schedule;
use super::{Job, Resources};
use crate::context::Context;
use crate::extents::{is_open, is_output, slots};
use crate::membership::Membership;
use crate::records::{Dispute, Key, anchor_of};
use crate::space::Move;

impl Move {
    /// Whether it would take a good piece to a node in maintenance, which has been told that it may stop.
    pub(super) fn is_rash(&self, nodes: &Membership) -> bool {
        self.to != self.piece.node && nodes.is_good(self.piece) && nodes[self.to].record.maintenance.is_some()
    }
}

pub type Moves = SmallVec<[Move; 2]>;

#[derive(Default)]
pub struct PendingRepair {
    /// This is zero while all pieces are good and apart, as in a drain.
    pub degraded_bytes: u64,
    /// Where it is listed as degraded.
    anchor: Option<ExtentId>,
    /// How many more good pieces the extent could lose. It is negative if the extent may be unreadable already.
    pub redundancy: i8,
    pub moves: Moves,
    pub failures: u32,
    pub not_before: Instant,
    /// The targets on which it has failed too often. A plan uses them only if there are no others.
    pub avoided: Nodes,
    /// Whether its one move is only for rebalancing, and so is given up at the first trouble.
    pub(super) is_optional: bool,
    /// How many changes of nodes there had been when it was last looked at.
    pub(super) checked_after: u64,
}

/// The failures of one extent's repair.
pub(super) struct Failure {
    /// The time of the first failure.
    pub since: Instant,
    /// This describes the latest failure. It completes the sentence "The repair keeps failing".
    pub description: String,
}

/// The lowest rank is repaired first. A whole extent of two copies has no more redundancy than a degraded one of
/// three, but only the second has been promised a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_whole: bool,
    pub redundancy: i8,
}

impl PendingRepair {
    /// Returns the moves of good pieces that go ahead alone, since the extent's other pieces may never be rebuilt. Those
    /// others stay in the layout, so no such move may lead into the failure domain of one.
    pub(super) fn lone_moves(&self, nodes: &Membership, layout: &Layout) -> Moves {
        let is_apart = |planned: &Move| {
            let mut others = layout.nodes().filter(|&node| node != planned.piece.node);
            others.all(|node| nodes[node].domain != nodes[planned.to].domain)
        };
        let moves = self.moves.iter().copied().filter(|_| self.redundancy < 0);
        moves.filter(|planned| nodes.is_good(planned.piece) && is_apart(planned)).collect()
    }

    pub(super) fn rank(&self) -> Rank {
        Rank { is_whole: self.degraded_bytes == 0, redundancy: self.redundancy }
    }
}

/// What a change among the repairs means for an extent's encoding.
pub enum RepairEffect {
    /// A repair has taken the place of a rewrite.
    RewriteAbandoned(ExtentId),
    /// The extent has become whole again without a repair.
    Recovered(ExtentId),
}

/// Every extent that is not sound has one entry here, once it has been [rechecked](super::rechecks), and the space map
/// counts it at its planned targets.
#[derive(Default)]
pub struct Repairs {
    effects: Vec<RepairEffect>,
    pub(super) rechecks: Rechecks,
    /// For each node, the extents that have a move to it.
    by_target: BTreeMap<NodeId, BTreeSet<ExtentId>>,
    pub(super) pending: FxHashMap<ExtentId, PendingRepair>,
    pub(super) degraded_bytes: u64,
    /// The extents whose pieces a job has found to disagree. Sooner or later a retry would then find the true one slow or
    /// away, so none goes on without a cross-check that may yet answer. They are on record.
    pub(super) disputed: BTreeSet<ExtentId>,
    /// Each degraded extent, behind its anchor.
    pub(super) degraded: BTreeSet<(ExtentId, ExtentId)>,
    pub(super) repaired_bytes: u64,
    /// The extents that are still open, and since when.
    pub(super) open: BTreeMap<ExtentId, Instant>,
    pub(super) rescues: Rescues,
    pub(super) failing: BTreeMap<ExtentId, Failure>,
    pub(super) deadline: Deadline,
    /// The extents with fewer good pieces than it takes to read them.
    pub(super) critical: BTreeSet<ExtentId>,
    /// The extents with two pieces in one failure domain.
    crowded: BTreeSet<ExtentId>,
    /// The extents for which the last plan found too few targets.
    pub(super) unplaceable: BTreeSet<ExtentId>,
    pub(super) unplanned: Unplanned,
    pub wide: WideExtents,
    /// Each target's queue, with the most endangered first, and among those the hottest. Entries may be out of date, and
    /// are checked when they come up.
    pub(super) ready: BTreeMap<NodeId, BTreeSet<(Rank, Reverse<u8>, ExtentId)>>,
    pub(super) hot: HotExtents,
    pub(super) backing_off: BTreeSet<(Instant, ExtentId)>,
    /// Until this time, only extents with no redundancy left are repaired.
    pub(super) held_off_until: Option<Instant>,
    pub(super) next_review: Instant,
    pub(super) next_reminder: Instant,
    pub(super) pace: Pace,
    pub(super) schedule: Option<Schedule>,
    pub(super) next_schedule_review: Instant,
    pub(super) progress: Progress,
    pub(super) next_plan: Instant,
    /// The sound extents of which a piece is being moved to make way for a repair.
    pub(super) making_way: Vec<ExtentId>,
}

impl Repairs {
    /// Whether there is a repair that other work should wait for. An extent with too few good pieces may never get one.
    pub fn is_repairing(&self) -> bool {
        self.degraded.len() > self.critical.len()
    }

    /// This is like [`Self::is_repairing`], but moves count too.
    pub(super) fn has_work(&self) -> bool {
        self.pending.len() > self.critical.len()
    }

    pub fn open(&self) -> &BTreeMap<ExtentId, Instant> {
        &self.open
    }

    pub fn critical(&self) -> &BTreeSet<ExtentId> {
        &self.critical
    }

    pub fn crowded(&self) -> &BTreeSet<ExtentId> {
        &self.crowded
    }

    #[cfg(test)]
    pub fn unplaceable(&self) -> &BTreeSet<ExtentId> {
        &self.unplaceable
    }

    pub fn held_off_until(&self) -> Option<Instant> {
        self.held_off_until
    }

    pub fn take_effects(&mut self) -> Vec<RepairEffect> {
        std::mem::take(&mut self.effects)
    }

    /// Returns the extents that are to get a new piece on the node.
    pub fn planned_for(&self, node: NodeId) -> impl Iterator<Item = ExtentId> {
        self.by_target.get(&node).into_iter().flatten().copied()
    }

    /// Whether the space map counts the extent at other nodes than its own.
    pub fn has_moves(&self, id: ExtentId) -> bool {
        self.pending.get(&id).is_some_and(|repair| !repair.moves.is_empty())
    }

    /// Whether any extent is degraded that a version with this lineage can refer to.
    pub fn has_degraded_in(&self, spans: &[ExtentSpan]) -> bool {
        spans.iter().copied().map(ExtentSpan::ids).any(|ids| {
            let first = ExtentId { number: ExtentNumber(0), ..ids.start };
            self.degraded.range((ids.start, first)..).next().is_some_and(|(anchor, _)| ids.contains(anchor))
        })
    }

    /// Returns the extents with too few good pieces that a version with this lineage can refer to.
    pub fn critical_in(&self, lineage: &Lineage) -> impl Iterator<Item = ExtentId> {
        let spans = lineage.spans().map(ExtentSpan::ids).take_while(|_| !self.critical.is_empty());
        let degraded = spans.flat_map(|ids| {
            let first = ExtentId { number: ExtentNumber(0), ..ids.start };
            self.degraded.range((ids.start, first)..).take_while(move |(anchor, _)| ids.contains(anchor))
        });
        degraded.map(|&(_, id)| id).filter(|id| self.critical.contains(id))
    }

    pub(super) fn is_degraded(&self, id: ExtentId) -> bool {
        self.pending.get(&id).is_some_and(|repair| repair.degraded_bytes > 0)
    }

    /// Whether the extent is only being moved to rebalance the cell.
    pub fn is_optional(&self, id: ExtentId) -> bool {
        self.pending.get(&id).is_some_and(|repair| repair.is_optional)
    }

    /// Returns the bytes that have been repaired since there was last nothing to repair.
    pub fn repaired_bytes(&self) -> u64 {
        if self.pending.is_empty() { 0 } else { self.repaired_bytes }
    }

    pub fn with_disputes(disputed: BTreeSet<ExtentId>) -> Self {
        Self { disputed, ..Self::default() }
    }

    pub fn note_dispute(&mut self, cx: &mut Context, id: ExtentId) {
        if (self.pending.contains_key(&id) || self.wide.contains(id)) && self.disputed.insert(id) {
            cx.put(Key::Dispute(id), &Dispute { gate: Gate::ALWAYS });
        }
    }

    /// Call this when the false piece is known, or the extent gets another layout or is deleted.
    pub fn end_dispute(&mut self, cx: &mut Context, id: ExtentId) {
        if self.disputed.remove(&id) {
            cx.delete(Key::Dispute(id));
        }
    }

    pub fn note_repaired(&mut self, bytes: u64) {
        self.repaired_bytes += bytes;
    }

    pub fn note_job_ended(&mut self, job: &Job, has_succeeded: bool) {
        match job.charge {
            Some(charge) if has_succeeded => self.progress.note_done(charge.cell_seconds),
            Some(charge) => self.pace.refund(charge.gap),
            None => {}
        }
    }

    #[cfg(test)]
    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// The extent must be sealed and sound. The move is a repair like any other, of a piece that is still good.
    pub fn move_good_piece(&mut self, env: &mut Resources, id: ExtentId, planned: Move) {
        self.pending.entry(id).or_default().is_optional = true;
        self.set_moves(env, id, Moves::from_slice(&[planned]));
        self.update_health(env, id);
    }

    /// The moves to a node that has lost some of its room are planned again.
    pub fn forget_plans_for(&mut self, env: &mut Resources, node: NodeId) {
        for id in Vec::from_iter(self.planned_for(node)) {
            self.set_moves(env, id, Moves::new());
            self.update_health(env, id);
        }
    }

    /// Updates the extents' health, and forgets their failures. After a change among their nodes, earlier failures say
    /// nothing about the next attempt.
    pub(super) fn update_health_and_retry(&mut self, env: &mut Resources, ids: Vec<ExtentId>) {
        let rank_of = |repairs: &Self, id| repairs.pending.get(&id).map(PendingRepair::rank);
        for id in ids {
            let before = rank_of(self, id);
            if let Some(repair) = self.pending.get_mut(&id) {
                (repair.failures, repair.not_before) = (0, env.cx.now);
                repair.avoided.clear();
                self.failing.remove(&id);
            }
            self.update_health(env, id);
            // A bound holds only if nothing else fails.
            if rank_of(self, id).is_some_and(|now| !now.is_whole && before.is_none_or(|before| now < before))
            {
                self.deadline = Deadline::NoneStated;
            }
        }
    }

    /// Adds, updates or removes an extent's pending repair, according to the state of its pieces.
    pub fn update_health(&mut self, env: &mut Resources, id: ExtentId) {
        self.update_pending_repair(env, id);
        self.consider_for_narrowing(env, id);
    }

    fn update_pending_repair(&mut self, env: &mut Resources, id: ExtentId) {
        let extent = &env.extents[&id];
        let (scheme, pieces) = (extent.layout.scheme(), extent.layout.pieces());
        let good = env.nodes.good_pieces(extent);
        let moving = pieces.iter().filter(|&&piece| env.must_move(id, piece)).count();
        // An output that needs a repair is deleted instead.
        let is_sound = (good == pieces.len() && moving == 0) || is_output(extent);
        if let Some(repair) = self.pending.get_mut(&id).filter(|repair| repair.is_optional) {
            let can_take = |planned: &Move| {
                let to = &env.nodes[planned.to];
                to.takes_pieces()
                    || (to.could_take_pieces()
                        && is_sheltered(env.nodes, extent)
                        && (self.making_way.contains(&id) || env.space.trims_lack_room(env.volumes)))
            };
            repair.is_optional = is_sound && repair.moves.first().is_some_and(can_take);
            if repair.is_optional {
                repair.checked_after = self.rechecks.changes;
                repair.redundancy = (good - scheme.data_pieces()) as i8;
                return self.queue_repair(id);
            }
        }
        if is_sound {
            if self.remove_pending_repair(env, id) {
                self.effects.push(RepairEffect::Recovered(id));
            }
            return;
        }
        let is_outdated = |planned: &Move| {
            let target = &env.nodes[planned.to];
            // A node in maintenance is not waited for, except to rebuild a piece of its own that may stay there.
            let is_in_place =
                planned.to == planned.piece.node && !env.nodes.must_leave_its_node(extent, planned.piece);
            let is_in_maintenance = target.record.maintenance.is_some() && !target.is_up() && !is_in_place;
            !env.must_move(id, planned.piece) || target.is_leaving() || is_in_maintenance
        };
        let plan_is_outdated =
            self.pending.get(&id).is_some_and(|repair| repair.moves.iter().any(is_outdated));
        let has_become_repair = env.jobs.is_moving(id)
            && self.pending[&id].moves.iter().any(|planned| !env.nodes.is_good(planned.piece));

        let crowded_out = || pieces.iter().filter(|&&piece| env.nodes.is_crowded_out(extent, piece));
        let is_crowded = crowded_out().next().is_some();
        if is_crowded {
            self.crowded.insert(id);
        } else {
            self.crowded.remove(&id);
        }
        let degraded_bytes =
            if good < pieces.len() || is_crowded { slot::bytes_of(slots(extent)) } else { 0 };
        if self.pending.is_empty() {
            self.repaired_bytes = 0;
        }
        let repair = self.pending.entry(id).or_default();
        repair.checked_after = self.rechecks.changes;
        self.degraded_bytes = self.degraded_bytes - repair.degraded_bytes + degraded_bytes;
        let was_whole = repair.degraded_bytes == 0;
        if let Some(anchor) =
            std::mem::replace(&mut repair.anchor, (degraded_bytes > 0).then(|| anchor_of(id, extent)))
        {
            self.degraded.remove(&(anchor, id));
        }
        self.degraded.extend(repair.anchor.map(|anchor| (anchor, id)));
        if was_whole && degraded_bytes > 0 {
            (repair.failures, repair.not_before) = (0, env.cx.now);
            self.failing.remove(&id);
        }
        repair.degraded_bytes = degraded_bytes;
        // Pieces that fail together make the repair more urgent, but do not make the extent unreadable.
        let (spare, doubled) = (
            good as i8 - scheme.data_pieces() as i8,
            crowded_out().filter(|&&piece| env.nodes.is_good(piece)).count(),
        );
        repair.redundancy = (spare - doubled as i8).max(spare.min(0));
        if repair.redundancy < 0 && !is_open(extent) {
            self.critical.insert(id);
        } else {
            self.critical.remove(&id);
        }
        if is_open(extent) {
            // The wait counts from when the extent became degraded, which a drain does not make it.
            let since = self.open.entry(id).or_insert(env.cx.now);
            if was_whole {
                *since = env.cx.now;
            }
            return;
        }
        // The whole plan is dropped, since another move may be into the domain of a piece that now stays.
        if plan_is_outdated {
            self.set_moves(env, id, Moves::new());
        } else if has_become_repair {
            self.abandon_for_repair(env, id);
        }
        if self.pending[&id].moves.len() < moving {
            self.unplanned.insert(id, self.pending[&id].rank());
        } else {
            self.unplaceable.remove(&id);
        }
        self.queue_repair(id);
    }

    /// Removes the extent's pending repair, and returns whether there was one.
    pub fn remove_pending_repair(&mut self, env: &mut Resources, id: ExtentId) -> bool {
        if !self.pending.contains_key(&id) {
            return false;
        }
        self.set_moves(env, id, Moves::new());
        let repair = self.pending.remove(&id).unwrap_or_default();
        self.degraded_bytes -= repair.degraded_bytes;
        repair.anchor.inspect(|&anchor| _ = self.degraded.remove(&(anchor, id)));
        for set in [&mut self.critical, &mut self.crowded, &mut self.unplaceable] {
            set.remove(&id);
        }
        self.unplanned.remove(id);
        self.open.remove(&id);
        self.rescues.forget(id);
        self.failing.remove(&id);
        true
    }

    /// Moves the extent in the space map. A job on it is abandoned: it was for another plan, or an encoding, and
    /// repair comes first.
    pub(super) fn set_moves(&mut self, env: &mut Resources, id: ExtentId, moves: Moves) {
        let repair = self.pending.get_mut(&id).expect("only a pending repair has moves");
        if repair.moves == moves {
            return;
        }
        let old = std::mem::replace(&mut repair.moves, moves.clone());
        env.space.replan_extent(&env.extents[&id], &old, &moves);
        old.iter().for_each(|dropped| _ = self.by_target.entry(dropped.to).or_default().remove(&id));
        moves.iter().for_each(|planned| _ = self.by_target.entry(planned.to).or_default().insert(id));
        self.abandon_for_repair(env, id);
    }

    fn abandon_for_repair(&mut self, env: &mut Resources, id: ExtentId) {
        if env.jobs.abandon(env.nodes, env.space, id) {
            self.effects.push(RepairEffect::RewriteAbandoned(id));
        }
    }
}
