//! When each planned repair runs.
//!
//! A repair runs on the node that receives the piece, so its data crosses the network once. Every node works
//! through its own queue, most endangered first, with enough jobs at once to keep its spindles busy. The nodes'
//! schedulers keep that work behind client reads.
//!
//! The bound counts only degraded extents. So whatever a repair can wait for, a move of a whole extent either has
//! its own or gives way: the plan, the queue, lanes, starts, homes and the share of the disks.

use std::time::Duration;

use weir_core::{ExtentId, Layout, NodeId, Piece, Scheme};
use weir_host::Backoff;
use weir_wire::control::News;
use weir_wire::status::NodeState;

use super::jobs::{Blame, Kind};
use super::pending::{Failure, Moves, Rank};
use crate::cell::{Cell, TICK};
use crate::membership::Node;

const JOBS_PER_SPINDLE: usize = 2;
const JOBS_PER_NODE: (usize, usize) = (4, 32);
/// A scheduler puts clients first at a spindle, but a rebuild at full speed also fills the network and the
/// processors. So while there are clients, extents that could lose another piece are repaired this few at a time.
///
/// A job that makes a copy keeps two spindles busy, so with any fewer jobs the stated bound would lose its slack.
const SPINDLES_PER_PACED_JOB: usize = 2;
/// Small pieces take so little of a spindle that the processors would be the limit instead. So paced jobs also start
/// no faster, over the whole cell, than if each took this long.
pub(super) const LEAST_PACED_JOB: Duration = Duration::from_millis(200);
const PACED_FOR: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(5) };
/// After this many failures that were a target's fault, the piece is planned anew.
const FAILURES_PER_TARGET: u32 = 3;
/// How often stranded pieces are planned again, and owners are reminded of open extents.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// It is probably the network when this many nodes, and more than this share of them, vanish together.
const MASS_FAILURE_NODES: usize = 3;
const MASS_FAILURE_SHARE: f64 = 0.25;
/// In multiples of `rebuild_after`, from when they vanished.
const HELD_OFF_FOR: u32 = 6;

/// How many repairs a node runs at once.
fn repair_concurrency(node: &Node, is_paced: bool) -> usize {
    if is_paced {
        node.spindles().div_ceil(SPINDLES_PER_PACED_JOB)
    } else {
        (node.spindles() * JOBS_PER_SPINDLE).clamp(JOBS_PER_NODE.0, JOBS_PER_NODE.1)
    }
}

impl Cell {
    pub fn watch_repairs(&mut self) {
        self.detect_mass_failure();
        let requests = self.counters.client_reads.saturating_add(self.counters.client_writes);
        if std::mem::replace(&mut self.repairs.client_requests, requests) != requests {
            self.repairs.paced_until = self.now + PACED_FOR;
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
                self.tell_owner(id.volume, News::Close(id));
            }
        }
    }

    fn detect_mass_failure(&mut self) {
        let window = self.config.rebuild_after.saturating_mul(HELD_OFF_FOR);
        let (mut present, mut ends) = (0, Vec::new());
        for (_, node) in self.nodes.iter().filter(|(_, node)| !node.record.forgotten && !node.stands_aside())
        {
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

    pub(super) fn paced_lanes(&self) -> usize {
        let up = self.nodes.iter().filter(|(_, node)| node.is_up() || node.answers(self.now));
        (up.map(|(_, node)| node.spindles()).sum::<usize>() / SPINDLES_PER_PACED_JOB).max(1)
    }

    pub fn start_repairs(&mut self) {
        let most_redundancy = if self.repairs.held_off_until.is_some() { 0 } else { i8::MAX };
        let workers: Vec<NodeId> = self.repairs.ready.keys().copied().collect();
        let mut gap = None;
        for worker in workers {
            loop {
                let first = self.repairs.ready.get(&worker).and_then(|queue| queue.first());
                let Some(&(rank, id)) = first.filter(|(rank, _)| rank.redundancy <= most_redundancy) else {
                    break;
                };
                let is_paced = rank.redundancy > 0 && self.now < self.repairs.paced_until;
                let is_spaced = is_paced && !rank.is_whole;
                // We may not be asked again for a tick, so what is due by then starts now.
                let is_early = is_spaced && self.repairs.next_paced_start > self.now + TICK;
                let kind = if rank.is_whole { Kind::Move } else { Kind::Repair };
                if is_early
                    || self.jobs_ahead(worker, kind) >= repair_concurrency(&self.nodes[worker], is_paced)
                {
                    break;
                }
                self.repairs.ready.entry(worker).or_default().pop_first();
                if self.can_repair(id, rank, worker) {
                    let layout = self.repaired_layout(id);
                    self.start_job(kind, id, layout, worker);
                    if is_spaced {
                        let gap = *gap.get_or_insert_with(|| LEAST_PACED_JOB / self.paced_lanes() as u32);
                        self.repairs.next_paced_start = self.repairs.next_paced_start.max(self.now) + gap;
                    }
                }
            }
        }
        self.repairs.ready.retain(|_, queue| !queue.is_empty());
    }

    /// A move waits for repairs, but no repair for a move.
    fn jobs_ahead(&self, worker: NodeId, kind: Kind) -> usize {
        let moves = if kind == Kind::Move { self.jobs.running_on(worker, Kind::Move) } else { 0 };
        self.jobs.running_on(worker, Kind::Repair) + moves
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
            self.repair_failed(id, Blame::Sources, "because too few of its pieces are in reach".into());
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

    pub(super) fn repair_failed(&mut self, id: ExtentId, blame: Blame, description: String) {
        let repairs = &mut self.repairs;
        let Some(repair) = repairs.pending.get_mut(&id) else { return };
        repair.not_before = self.now + BACKOFF.after(repair.failures);
        repair.failures = repair.failures.saturating_add(1);
        repairs.backing_off.insert((repair.not_before, id));
        let since = repairs.failing.get(&id).map_or(self.now, |earlier| earlier.since);
        repairs.failing.insert(id, Failure { since, description });
        let culprit = match blame {
            Blame::IsolatedWorker(node) => node,
            Blame::Target(node) if repair.failures.is_multiple_of(FAILURES_PER_TARGET) => node,
            Blame::Target(_) | Blame::Sources => return,
        };
        if !repair.avoided.contains(&culprit) {
            repair.avoided.push(culprit);
        }
        self.set_moves(id, Moves::new());
        self.update_health(id);
    }
}
