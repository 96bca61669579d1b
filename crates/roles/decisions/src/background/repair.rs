//! When each planned repair runs.
//!
//! A repair runs on the node that receives the piece, so its data crosses the network once. Every node works
//! through its own queue, most endangered first, with enough jobs at once to keep its spindles busy. The nodes'
//! schedulers keep that work behind client reads, and [`super::pace`] limits it over the whole cell.
//!
//! The bound counts only degraded extents, so a move of a whole extent, as in a drain, must never delay a repair.
//! Repairs come first in the plan and in each queue, and they take a move's target if there are too few. Moves do not
//! count against the pace or against a node's limit of repairs, and they use the disks as background work.

use std::cmp::Reverse;
use std::time::Duration;

use weir_core::{ExtentId, Layout, NodeId, Piece, Scheme, Urgency};
use weir_host::{Backoff, Instant};
use weir_wire::control::Notification;
use weir_wire::types::latency::Latencies;
use weir_wire::types::{Counters, NodeState};

use super::jobs::{NewJob, has_good_piece_to_spare};
use super::pending::{Failure, Moves, Rank};
use super::progress::Progress;
use super::{FailureCause, Jobs, Kind, Repairs, Resources};
use crate::context::{Context, TICK};
use crate::extents::{Extents, piece_bytes};
use crate::membership::Membership;
use crate::space::{Move, SpaceAccounts};

const JOBS_PER_SPINDLE: usize = 2;
const JOBS_PER_NODE: (usize, usize) = (4, 32);
/// While there are clients, a node runs only one move of a whole extent for this many spindles.
const SPINDLES_PER_MOVE: usize = 2;
pub(super) const BACKOFF: Backoff =
    Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(5) };
/// After this many failures that were a target's fault, the piece is planned anew.
const FAILURES_PER_TARGET: u32 = 3;
/// How often pieces without a target are planned again, and owners are reminded of open extents.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// The queues may hold all the pieces of a node that has come back, none of which is wanted any more.
const MAX_DEQUEUED_AT_ONCE: usize = 4096;

/// It is probably the network when this many nodes, and more than this share of them, vanish together.
const MASS_FAILURE_NODES: usize = 3;
const MASS_FAILURE_SHARE: f64 = 0.25;
/// Repair is held off for this many times `rebuild_after`, counted from when they vanished.
const HELD_OFF_FOR: u32 = 6;

/// What a running repair has been counted as against the pace.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub urgency: Urgency,
    /// Its work would keep all of the cell's spindles busy for this long.
    pub cell_seconds: f64,
    /// It has put off the next repair by this much.
    pub gap: Duration,
}

impl Rank {
    fn kind(self) -> Kind {
        if self.is_whole { Kind::Move } else { Kind::Repair }
    }
}

impl Repairs {
    /// Adjusts the pace of repair to what clients have felt, going by the cell's running totals.
    pub fn observe_clients(
        &mut self,
        now: Instant,
        space: &SpaceAccounts,
        jobs: &Jobs,
        counters: &Counters,
        latencies: &Latencies,
    ) {
        let requests = counters.client_reads.saturating_add(counters.client_writes);
        let is_degraded = self.degraded_bytes + self.wide.degraded_bytes(space) > 0;
        self.pace.observe(now, requests, latencies, is_degraded);
        if !is_degraded {
            self.progress = Progress::default();
        } else if jobs.is_repairing() || self.pace.is_holding_back() {
            self.progress.note_running_for(TICK);
        }
    }

    pub fn watch_repairs(&mut self, env: &mut Resources) {
        self.detect_mass_failure(env.cx, env.nodes);
        self.forget_old_heat(env.cx);
        self.review_schedule(env);
        while let Some(&(_, id)) = self.backing_off.first().filter(|(at, _)| *at <= env.cx.now) {
            self.backing_off.pop_first();
            self.queue_repair(id);
        }
        if env.cx.now >= self.next_review {
            // Planning takes longer the more extents there are, and must not become all that the controller does.
            self.next_review = env.cx.now + REVIEW_EVERY * (1 + self.unplaceable.len() as u32 / 10_000);
            self.retry_unplaceable();
            self.relieve_stragglers(env);
        }
        if env.cx.now >= self.next_reminder {
            self.next_reminder = env.cx.now + REVIEW_EVERY;
            for id in self.open.keys().copied().collect::<Vec<_>>() {
                env.sessions.tell_owner(env.cx, env.volumes, id.volume, Notification::Close(id));
            }
            self.fence_overdue_extents(env);
        }
    }

    fn detect_mass_failure(&mut self, cx: &Context, nodes: &Membership) {
        let window = cx.config.rebuild_after.saturating_mul(HELD_OFF_FOR);
        let (mut present, mut ends) = (0, Vec::new());
        for (_, node) in nodes.iter().filter(|(_, node)| !node.record.forgotten && !node.is_cordoned()) {
            if node.is_up() || node.answers(cx.now) {
                present += 1;
            } else if cx.now < node.absent_since + window && !node.pieces.is_empty() {
                ends.push(node.absent_since + window);
            }
        }
        let share = ((present + ends.len()) as f64 * MASS_FAILURE_SHARE) as usize + 1;
        ends.sort_unstable();
        self.held_off_until = ends.iter().rev().nth(share.max(MASS_FAILURE_NODES) - 1).copied();
    }

    /// Whether a shortage may be no more than the absence of nodes that are expected back.
    pub(super) fn repairs_await_nodes(&self, nodes: &Membership) -> bool {
        self.held_off_until.is_some()
            || (!self.unplaceable.is_empty()
                && nodes.iter().any(|(_, node)| node.state == NodeState::Suspect))
    }

    pub fn queue_repair(&mut self, id: ExtentId) {
        let Some(repair) = self.pending.get(&id).filter(|_| !self.open.contains_key(&id)) else { return };
        if let Some(first) = repair.moves.first() {
            self.ready.entry(first.to).or_default().insert((
                repair.rank(),
                Reverse(self.hot.heat_of(id)),
                id,
            ));
        }
    }

    pub fn start_repairs(&mut self, env: &mut Resources) {
        let mut may_repair = self.start_narrowings(env);
        for _ in 0..MAX_DEQUEUED_AT_ONCE {
            let next = self.next_repair(env.cx.now, env.nodes, env.jobs, may_repair);
            let Some((worker, rank, id)) = next else { break };
            if !rank.is_whole && !self.pace.admits(env.cx.now) {
                may_repair = false;
                continue;
            }
            self.ready.entry(worker).or_default().pop_first();
            if self.can_repair(env, id, rank, worker) {
                let (kind, layout) = (rank.kind(), self.repaired_layout(env, id));
                let charge = (kind == Kind::Repair)
                    .then(|| self.charge_repair(env.cx, env.nodes, env.extents, id, &layout));
                env.start_job(NewJob {
                    kind,
                    extent: id,
                    layout,
                    worker,
                    selection: None,
                    charge,
                    open_slots: None,
                    is_disputed: self.disputed.contains(&id),
                });
            }
        }
        if may_repair {
            self.pace.note_nothing_to_start();
        }
        self.ready.retain(|_, queue| !queue.is_empty());
    }

    /// The most endangered extent for which a worker is free, and of those the hottest. Among equals, workers get jobs in
    /// proportion to what they have left to do, so that they finish together.
    fn next_repair(
        &self,
        now: Instant,
        nodes: &Membership,
        jobs: &Jobs,
        may_repair: bool,
    ) -> Option<(NodeId, Rank, ExtentId)> {
        let most_redundancy = if self.held_off_until.is_some() { 0 } else { i8::MAX };
        let candidates = self.ready.iter().filter_map(|(&worker, queue)| {
            let &(rank, heat, id) = queue.first().filter(|(rank, ..)| rank.redundancy <= most_redundancy)?;
            let running = jobs.jobs_ahead(worker, rank.kind());
            let is_free =
                (may_repair || rank.is_whole) && running < self.concurrency(now, nodes, worker, rank.kind());
            is_free.then_some((rank, heat, Reverse(1024 * queue.len() / (running + 1)), worker, id))
        });
        candidates.min().map(|(rank, .., worker, id)| (worker, rank, id))
    }

    pub(super) fn concurrency(&self, now: Instant, nodes: &Membership, worker: NodeId, kind: Kind) -> usize {
        let spindles = nodes[worker].spindles();
        if kind == Kind::Move && self.pace.has_clients(now) {
            spindles.div_ceil(SPINDLES_PER_MOVE)
        } else {
            (spindles * JOBS_PER_SPINDLE).clamp(JOBS_PER_NODE.0, JOBS_PER_NODE.1)
        }
    }

    /// Has an extent salvaged again, if a former piece of it has returned. A pending repair does that by itself.
    pub fn salvage_if_due(&mut self, env: &mut Resources, id: ExtentId) {
        let extent = &env.extents[&id];
        let has_repair = self.pending.get(&id).is_some_and(|repair| !repair.is_optional);
        let must_move = extent.layout.pieces().iter().any(|&piece| env.must_move(id, piece));
        // No change of the extent's own nodes tells when a salvage begins or ceases to be due.
        let is_at_rest = !env.jobs.is_busy(id) && env.nodes.is_sound(extent);
        if is_at_rest && has_repair != must_move {
            return self.update_health(env, id);
        }
        let is_idle = is_at_rest && !self.pending.contains_key(&id);
        let piece = extent.layout.pieces().iter().find(|piece| env.nodes[piece.node].takes_pieces());
        if let Some(&piece) = piece.filter(|_| is_idle && env.jobs.must_salvage(env.nodes, id, extent)) {
            self.move_good_piece(env, id, Move { piece, to: piece.node });
        }
    }

    /// Counts a repair that is starting against the pace.
    pub(super) fn charge_repair(
        &mut self,
        cx: &Context,
        nodes: &Membership,
        extents: &Extents,
        id: ExtentId,
        new: &Layout,
    ) -> Charge {
        let (now, extent) = (cx.now, &extents[&id]);
        let pieces = new.pieces().iter().filter(|piece| !extent.layout.pieces().contains(piece)).count();
        let seconds =
            cx.config.repair_model().job_seconds(extent.layout.scheme(), piece_bytes(extent), pieces);
        self.charge(now, nodes, seconds, Urgency::of(self.pending[&id].redundancy.into()))
    }

    /// Counts a job against the pace, which takes so many `seconds` of one spindle.
    pub(super) fn charge(
        &mut self,
        now: Instant,
        nodes: &Membership,
        seconds: f64,
        urgency: Urgency,
    ) -> Charge {
        let spindles: usize = nodes.survivors(now).map(|(_, node)| node.spindles()).sum();
        let cell_seconds = seconds / spindles.max(1) as f64;
        self.schedule.iter_mut().for_each(|schedule| schedule.note_start(now));
        Charge { urgency, cell_seconds, gap: self.pace.charge(now, cell_seconds, urgency) }
    }

    /// Whether the repair can start now. If not, either a retry is set here, or the extent is queued again when the
    /// obstacle has gone.
    fn can_repair(&mut self, env: &mut Resources, id: ExtentId, rank: Rank, worker: NodeId) -> bool {
        let Some(repair) = self.pending.get(&id) else { return false };
        let is_current =
            repair.rank() == rank && repair.moves.first().is_some_and(|first| first.to == worker);
        let has_targets = repair.moves.iter().all(|planned| env.nodes[planned.to].is_up());
        if !is_current || !has_targets || env.cx.now < repair.not_before || env.jobs.is_busy(id) {
            return false;
        }
        if self.awaits_recheck(env.extents, id) {
            return false;
        }
        let Some(description) = self.obstacle_in_sources(env, id) else { return true };
        self.repair_failed(env, id, FailureCause::Sources, description);
        false
    }

    /// Says why no job may read the extent now, in words that complete the sentence "The repair keeps failing".
    pub(super) fn obstacle_in_sources(&self, env: &Resources, id: ExtentId) -> Option<String> {
        let layout = &env.extents[&id].layout;
        let readable =
            layout.pieces().iter().filter(|&&piece| env.nodes.may_be_readable(env.cx.now, piece)).count();
        let only_moves = self.pending.get(&id).is_some_and(|it| !it.lone_moves(env.nodes, layout).is_empty());
        let is_salvage = || env.jobs.must_salvage(env.nodes, id, &env.extents[&id]);
        if readable < layout.scheme().data_pieces() && !only_moves && !is_salvage() {
            Some("because too few of its pieces are in reach".into())
        } else {
            let lacks_cross_check =
                self.disputed.contains(&id) && !has_good_piece_to_spare(env.nodes, &env.extents[&id]);
            let may_return = |piece: &&Piece| {
                let node = &env.nodes[piece.node];
                node.state == NodeState::Suspect
                    && !node.record.forgotten
                    && !node.faults.contains_key(&piece.id)
            };
            let awaited = layout.pieces().iter().filter(|_| lacks_cross_check).find(may_return);
            awaited.map(|piece| {
                format!(
                    "because its pieces do not agree, and {} is not lost yet",
                    env.nodes[piece.node].name()
                )
            })
        }
    }

    /// A stripe's pieces keep their places. A new copy goes last, so that readers stay with their warm one.
    pub(super) fn repaired_layout(&self, env: &mut Resources, id: ExtentId) -> Layout {
        let (layout, moves) = (&env.extents[&id].layout, &self.pending[&id].moves);
        let is_salvage = env.jobs.must_salvage(env.nodes, id, &env.extents[&id]);
        let lone_moves = self.pending[&id].lone_moves(env.nodes, layout);
        let moves = if is_salvage || lone_moves.is_empty() { moves } else { &lone_moves };
        let mut replace = |&old: &Piece| match moves.iter().find(|planned| planned.piece == old) {
            Some(planned) => env.space.issue_piece(planned.to),
            None if is_salvage => env.space.issue_piece(old.node),
            None => old,
        };
        let mut pieces: Vec<Piece> = layout.pieces().iter().map(&mut replace).collect();
        if let Scheme::Copies(_) = layout.scheme() {
            pieces.sort_by_key(|piece| !layout.pieces().contains(piece));
        }
        Layout::new(layout.scheme(), pieces).expect("a plan keeps pieces apart")
    }

    pub fn repair_failed(
        &mut self,
        env: &mut Resources,
        id: ExtentId,
        cause: FailureCause,
        description: String,
    ) {
        let Some(repair) = self.pending.get_mut(&id) else { return };
        repair.not_before = env.cx.now + BACKOFF.after(repair.failures);
        repair.failures = repair.failures.saturating_add(1);
        self.backing_off.insert((repair.not_before, id));
        let since = self.failing.get(&id).map_or(env.cx.now, |earlier| earlier.since);
        self.failing.insert(id, Failure { since, description });
        let culprit = match cause {
            FailureCause::IsolatedWorker(node) => node,
            FailureCause::Target(node) if repair.failures.is_multiple_of(FAILURES_PER_TARGET) => node,
            FailureCause::Target(_) | FailureCause::Sources => return,
        };
        if !repair.avoided.contains(&culprit) {
            repair.avoided.push(culprit);
        }
        self.set_moves(env, id, Moves::new());
        self.update_health(env, id);
    }
}

impl Resources<'_> {
    /// A salvage replaces every piece, so even a good one must then leave a node that can store no other.
    pub(super) fn must_move(&self, id: ExtentId, piece: Piece) -> bool {
        let extent = &self.extents[&id];
        self.nodes.must_move(extent, piece)
            || (self.nodes[piece.node].cannot_replace_its_pieces()
                && self.jobs.must_salvage(self.nodes, id, extent))
    }
}

impl Jobs {
    /// Returns how many of the worker's jobs count against one of this kind. A move waits for repairs, but no repair
    /// waits for a move.
    fn jobs_ahead(&self, worker: NodeId, kind: Kind) -> usize {
        let moves = if kind == Kind::Move { self.running_on(worker, Kind::Move) } else { 0 };
        self.running_on(worker, Kind::Repair) + moves
    }
}
