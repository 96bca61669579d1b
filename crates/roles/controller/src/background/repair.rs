//! When each planned repair runs.
//!
//! A repair runs on the node that receives the piece, so its data crosses the network once. Every node works
//! through its own queue, most endangered first, with enough jobs at once to keep its spindles busy. The nodes'
//! schedulers keep that work behind client reads, and [`super::pace`] limits it over the whole cell.
//!
//! The bound counts only degraded extents. So whatever a repair can wait for, a move of a whole extent either has
//! its own or gives way: the plan, the queue, the jobs at a node, the pace, targets and the share of the disks.

use std::cmp::Reverse;
use std::time::Duration;

use weir_core::{ExtentId, Layout, NodeId, Piece, Scheme, Urgency};
use weir_host::Backoff;
use weir_placement::RepairModel;
use weir_wire::control::Notification;
use weir_wire::status::NodeState;

use super::jobs::{FailureCause, Kind};
use super::pending::{Failure, Moves, Rank};
use super::progress::Progress;
use crate::extents::piece_bytes;
use crate::membership::Node;
use crate::state::{ControllerState, TICK};

const JOBS_PER_SPINDLE: usize = 2;
const JOBS_PER_NODE: (usize, usize) = (4, 32);
/// While there are clients, a node runs only one move of a whole extent for this many spindles.
const SPINDLES_PER_MOVE: usize = 2;
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(5) };
/// After this many failures that were a target's fault, the piece is planned anew.
const FAILURES_PER_TARGET: u32 = 3;
/// How often pieces without a target are planned again, and owners are reminded of open extents.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// It is probably the network when this many nodes, and more than this share of them, vanish together.
const MASS_FAILURE_NODES: usize = 3;
const MASS_FAILURE_SHARE: f64 = 0.25;
/// Repair is held off for this many times `rebuild_after`, counted from when they vanished.
const HELD_OFF_FOR: u32 = 6;

/// What a running repair has been counted as.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub urgency: Urgency,
    /// For how long its work would keep all of the cell's spindles busy.
    pub cell_seconds: f64,
    /// By how much it has put off the next repair.
    pub gap: Duration,
}

impl Rank {
    fn kind(self) -> Kind {
        if self.is_whole { Kind::Move } else { Kind::Repair }
    }
}

impl ControllerState {
    pub fn watch_repairs(&mut self) {
        self.detect_mass_failure();
        let requests = self.counters.client_reads.saturating_add(self.counters.client_writes);
        let repairs = &mut self.repairs;
        repairs.pace.observe(self.now, requests, &self.latencies, repairs.degraded_bytes > 0);
        if repairs.degraded_bytes == 0 {
            repairs.progress = Progress::default();
        } else if self.jobs.running(Kind::Repair) > 0 || repairs.pace.is_holding_back() {
            repairs.progress.note_running_for(TICK);
        }
        while let Some(&(_, id)) = self.repairs.backing_off.first().filter(|(at, _)| *at <= self.now) {
            self.repairs.backing_off.pop_first();
            self.queue_repair(id);
        }
        if self.now >= self.repairs.next_review {
            let repairs = &mut self.repairs;
            // Planning takes time in proportion, and must not become all that the controller does.
            repairs.next_review = self.now + REVIEW_EVERY * (1 + repairs.unplaceable.len() as u32 / 10_000);
            repairs.unplanned.extend(&repairs.unplaceable);
        }
        if self.now >= self.repairs.next_reminder {
            self.repairs.next_reminder = self.now + REVIEW_EVERY;
            for id in self.repairs.open.keys().copied().collect::<Vec<_>>() {
                self.tell_owner(id.volume, Notification::Close(id));
            }
        }
    }

    fn detect_mass_failure(&mut self) {
        let window = self.config.rebuild_after.saturating_mul(HELD_OFF_FOR);
        let (mut present, mut ends) = (0, Vec::new());
        for (_, node) in self.nodes.iter().filter(|(_, node)| !node.record.forgotten && !node.is_cordoned()) {
            if node.is_up() || node.answers(self.now) {
                present += 1;
            } else if self.now < node.absent_since + window && !node.pieces.is_empty() {
                ends.push(node.absent_since + window);
            }
        }
        let share = ((present + ends.len()) as f64 * MASS_FAILURE_SHARE) as usize + 1;
        ends.sort_unstable();
        self.repairs.held_off_until = ends.iter().rev().nth(share.max(MASS_FAILURE_NODES) - 1).copied();
    }

    /// Whether a shortage may be no more than the absence of nodes that are expected back.
    pub fn repairs_await_nodes(&self) -> bool {
        self.repairs.held_off_until.is_some()
            || (!self.repairs.unplaceable.is_empty()
                && self.nodes.iter().any(|(_, node)| node.state == NodeState::Suspect))
    }

    pub(super) fn queue_repair(&mut self, id: ExtentId) {
        let Some(repair) = self.repairs.pending.get(&id) else { return };
        if let Some(first) = repair.moves.first() {
            self.repairs.ready.entry(first.to).or_default().insert((repair.rank(), id));
        }
    }

    pub fn start_repairs(&mut self) {
        let mut may_repair = true;
        while let Some((worker, rank, id)) = self.next_repair(may_repair) {
            if !rank.is_whole && !self.repairs.pace.admits(self.now) {
                may_repair = false;
                continue;
            }
            self.repairs.ready.entry(worker).or_default().pop_first();
            if self.can_repair(id, rank, worker) {
                let (kind, layout) = (rank.kind(), self.repaired_layout(id));
                self.start_job(kind, id, layout, worker, None);
            }
        }
        if may_repair {
            self.repairs.pace.note_nothing_to_start();
        }
        self.repairs.ready.retain(|_, queue| !queue.is_empty());
    }

    /// The most endangered extent for which a worker is free. Among equals, workers get jobs in proportion to what
    /// they have left to do, so that they finish together.
    fn next_repair(&self, may_repair: bool) -> Option<(NodeId, Rank, ExtentId)> {
        let most_redundancy = if self.repairs.held_off_until.is_some() { 0 } else { i8::MAX };
        let candidates = self.repairs.ready.iter().filter_map(|(&worker, queue)| {
            let &(rank, id) = queue.first().filter(|(rank, _)| rank.redundancy <= most_redundancy)?;
            let running = self.jobs_ahead(worker, rank.kind());
            let is_free = (may_repair || rank.is_whole) && running < self.concurrency(worker, rank.kind());
            is_free.then_some((rank, Reverse(1024 * queue.len() / (running + 1)), worker, id))
        });
        candidates.min().map(|(rank, _, worker, id)| (worker, rank, id))
    }

    fn concurrency(&self, worker: NodeId, kind: Kind) -> usize {
        let spindles = self.nodes[worker].spindles();
        if kind == Kind::Move && self.repairs.pace.has_clients(self.now) {
            spindles.div_ceil(SPINDLES_PER_MOVE)
        } else {
            (spindles * JOBS_PER_SPINDLE).clamp(JOBS_PER_NODE.0, JOBS_PER_NODE.1)
        }
    }

    /// A move waits for repairs, but no repair for a move.
    fn jobs_ahead(&self, worker: NodeId, kind: Kind) -> usize {
        let moves = if kind == Kind::Move { self.jobs.running_on(worker, Kind::Move) } else { 0 };
        self.jobs.running_on(worker, Kind::Repair) + moves
    }

    /// The nodes that a rebuild can count on.
    pub(super) fn survivors(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(|(_, node)| node.is_up() || node.answers(self.now))
    }

    /// Counts a repair of `pieces` pieces that is starting against the pace.
    pub(super) fn charge_repair(&mut self, id: ExtentId, pieces: usize) -> Charge {
        let extent = &self.extents.all[&id];
        let seconds = RepairModel::default().job_seconds(extent.layout.scheme(), piece_bytes(extent), pieces);
        let spindles: usize = self.survivors().map(|(_, node)| node.spindles()).sum();
        let cell_seconds = seconds / spindles.max(1) as f64;
        let urgency = Urgency::of(self.repairs.pending[&id].redundancy.into());
        Charge { urgency, cell_seconds, gap: self.repairs.pace.charge(self.now, cell_seconds, urgency) }
    }

    /// Whatever makes this false queues the extent again when it changes, or a retry is set here.
    fn can_repair(&mut self, id: ExtentId, rank: Rank, worker: NodeId) -> bool {
        let Some(repair) = self.repairs.pending.get(&id) else { return false };
        let is_current =
            repair.rank() == rank && repair.moves.first().is_some_and(|first| first.to == worker);
        let has_targets = repair.moves.iter().all(|planned| self.nodes[planned.to].is_up());
        if !is_current || !has_targets || self.now < repair.not_before || self.jobs.is_busy(id) {
            return false;
        }
        let layout = &self.extents.all[&id].layout;
        let readable = layout.pieces().iter().filter(|&&piece| self.may_be_readable(piece)).count();
        let has_sources = readable >= layout.scheme().data_pieces();
        if !has_sources {
            self.repair_failed(
                id,
                FailureCause::Sources,
                "because too few of its pieces are in reach".into(),
            );
        }
        has_sources
    }

    /// A stripe's pieces keep their places. A new copy goes last, so that readers stay with their warm one.
    fn repaired_layout(&mut self, id: ExtentId) -> Layout {
        let (layout, moves) = (&self.extents.all[&id].layout, &self.repairs.pending[&id].moves);
        let mut replace = |&old: &Piece| match moves.iter().find(|planned| planned.piece == old) {
            Some(planned) => Piece { id: self.piece_ids.issue(), node: planned.to },
            None => old,
        };
        let mut pieces: Vec<Piece> = layout.pieces().iter().map(&mut replace).collect();
        if let Scheme::Copies(_) = layout.scheme() {
            pieces.sort_by_key(|piece| !layout.pieces().contains(piece));
        }
        Layout::new(layout.scheme(), pieces).expect("a plan keeps pieces apart")
    }

    pub(super) fn repair_failed(&mut self, id: ExtentId, cause: FailureCause, description: String) {
        let repairs = &mut self.repairs;
        let Some(repair) = repairs.pending.get_mut(&id) else { return };
        repair.not_before = self.now + BACKOFF.after(repair.failures);
        repair.failures = repair.failures.saturating_add(1);
        repairs.backing_off.insert((repair.not_before, id));
        let since = repairs.failing.get(&id).map_or(self.now, |earlier| earlier.since);
        repairs.failing.insert(id, Failure { since, description });
        let culprit = match cause {
            FailureCause::IsolatedWorker(node) => node,
            FailureCause::Target(node) if repair.failures.is_multiple_of(FAILURES_PER_TARGET) => node,
            FailureCause::Target(_) | FailureCause::Sources => return,
        };
        if !repair.avoided.contains(&culprit) {
            repair.avoided.push(culprit);
        }
        self.set_moves(id, Moves::new());
        self.update_health(id);
    }
}
