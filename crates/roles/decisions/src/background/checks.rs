//! Checks the work of a job before anything is deleted on the strength of it, since its worker's key may be stolen.
//!
//! A second node, the checker, works out the digests of the new pieces from the old ones. Each node that has got a new
//! piece reads it back, and the digests must match. No one node can get false pieces past this:
//!
//! - A worker has no say in either digest. A piece that it builds for itself is not checked, since it could spoil that
//!   at any time. So a job with no other piece, as most repairs and moves are, has no check.
//! - A checker is not the worker, and its own old piece is kept from the worker if the others are enough.
//! - The holder of an old piece is found out in a rewrite, because the checker then compares it with others.
//!   In a repair or a move the worker does that, and the checker too, if there is a piece to spare.
//!
//! A check that fails is a failure of the job, which is tried again. Nothing shows who has lied, so it counts against
//! all who may have, and later jobs go to those with the lowest count.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{NodeId, Piece};
use weir_host::Instant;
use weir_wire::node::{Announce, Build, Digest, DigestPiece, DryRun, JobError, NodeError};
use weir_wire::types::Extent;
use weir_wire::{Warning, warning};

use super::{FailureCause, Job};
use crate::context::{Context, JobId, NodeCommand};
use crate::extents::is_open;
use crate::membership::Membership;

/// A node's count is forgotten when it has not risen for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// A node's answer to a check, if there was one.
pub enum Evidence {
    Expected(Option<Result<Vec<Digest>, JobError>>),
    Held(NodeId, Option<Result<Digest, NodeError>>),
}

pub struct Check {
    pub(super) checker: NodeId,
    worker: NodeId,
    /// Its targets are the pieces to check.
    dry_run: DryRun,
    /// Those pieces again, each with the digest that its node has given.
    held: Vec<(Piece, Option<Digest>)>,
    expected: Option<Vec<Digest>>,
    pub(super) failure: Option<CheckFailure>,
    pub(super) has_met_disagreement: bool,
}

pub struct CheckFailure {
    pub cause: FailureCause,
    /// This completes the sentence "The repair keeps failing".
    pub description: String,
}

/// What went wrong with a check, before it has been decided whom to blame.
struct Doubt {
    /// The piece that is in doubt, unless the checker has failed.
    piece: Option<Piece>,
    involves_checker: bool,
    /// No outage or delay can explain it.
    is_contradiction: bool,
    description: String,
}

/// The checks that have failed lately.
#[derive(Default)]
pub struct FailedChecks {
    /// How many each node has had a part in, and when the last was.
    counts: BTreeMap<NodeId, (u32, Instant)>,
    last_contradiction: Option<(Instant, String)>,
}

impl Check {
    /// Plans the check of a job, if it needs one, and keeps the checker's own piece from the worker. `turn` differs from
    /// job to job, so that a retry has other parties.
    pub(super) fn plan(
        (job, build): (&Job, &mut Build),
        extent: &Extent,
        nodes: &Membership,
        failed: &FailedChecks,
        turn: usize,
    ) -> Option<Self> {
        let worker = job.worker;
        let held = job.new_pieces.iter().filter(|piece| piece.node != worker).map(|&piece| (piece, None));
        let held = Vec::from_iter(held);
        let &(first, _) = held.first()?;

        let (old, needed) = (extent.layout.pieces(), extent.layout.scheme().data_pieces());
        let mut offered = Vec::from_iter((0..old.len()).filter(|&at| build.source.pieces[at].1.is_some()));
        let place_on = |node| offered.iter().copied().find(|&at| old[at].node == node);
        let is_needed = |node| {
            let others = old.iter().filter(|&&piece| piece.node != node && nodes.is_good(piece));
            // The other copies of an open extent may be shorter.
            place_on(node).is_some() && (others.count() < needed || is_open(extent))
        };
        let mut candidates = Vec::from_iter(nodes.ids().filter(|&id| id != worker && nodes[id].is_up()));
        rotate(&mut candidates, turn);
        let best = candidates.into_iter().min_by_key(|&id| (is_needed(id), failed.count_of(id)));
        let checker = best.unwrap_or(first.node);

        // A repair must make do with pieces that are damaged, so it reads a cross-check only where it can.
        let is_salvage = build.salvage.get().is_some();
        let compares_sources = job.kind.is_rewrite() && !is_salvage;
        let mut dry_run = DryRun { gate: Gate::ALWAYS, build: build.clone(), compares_sources };
        dry_run.build.targets.retain(|target| held.iter().any(|(piece, _)| piece.id == target.piece));
        if let Some(own) = place_on(checker).filter(|_| !is_needed(checker) && !is_salvage) {
            build.source.pieces[own].1 = None;
        }
        if dry_run.compares_sources {
            rotate(&mut offered, turn);
            offered.sort_by_key(|&at| !nodes.is_good(old[at]));
            offered.into_iter().skip(needed + 1).for_each(|at| dry_run.build.source.pieces[at].1 = None);
        }
        Some(Self {
            checker,
            worker,
            dry_run,
            held,
            expected: None,
            failure: None,
            has_met_disagreement: false,
        })
    }

    /// Returns what the nodes of the checked pieces must be told, before they will take them from the worker.
    pub(super) fn announcements(&self, nodes: &Membership, slots: u32) -> Vec<(NodeId, Announce)> {
        let worker = nodes[self.worker].name();
        let announce =
            |piece: Piece| Announce { gate: Gate::ALWAYS, piece: piece.id, slots, worker: worker.into() };
        self.held.iter().map(|&(piece, _)| (piece.node, announce(piece))).collect()
    }

    pub(super) fn start(&self, cx: &mut Context, job: JobId, piece_slots: u32) {
        let class = self.dry_run.build.class;
        cx.send(self.checker, NodeCommand::DryRun(job, self.dry_run.clone()));
        for (piece, _) in &self.held {
            let call = DigestPiece { gate: Gate::ALWAYS, piece: piece.id, slots: piece_slots, class };
            cx.send(piece.node, NodeCommand::DigestPiece(job, call));
        }
    }

    /// Takes in an answer. Returns whether the job has passed, once that is known.
    pub(super) fn note(
        &mut self,
        now: Instant,
        nodes: &Membership,
        failed: &mut FailedChecks,
        evidence: Evidence,
    ) -> Option<bool> {
        let doubt = match self.take_in(nodes, evidence) {
            Ok(()) if self.expected.is_none() || self.held.iter().any(|(_, held)| held.is_none()) => {
                return None;
            }
            Ok(()) => self.mismatch(nodes),
            Err(doubt) => Some(doubt),
        };
        self.failure = doubt.map(|doubt| failed.note(now, self, doubt));
        Some(self.failure.is_none())
    }

    fn take_in(&mut self, nodes: &Membership, evidence: Evidence) -> Result<(), Doubt> {
        let (worker, checker) = (nodes[self.worker].name(), nodes[self.checker].name());
        match evidence {
            Evidence::Expected(Some(Ok(digests))) if digests.len() == self.held.len() => {
                self.expected = Some(digests);
            }
            Evidence::Expected(outcome) => {
                let error = outcome.and_then(Result::err);
                let is_contradiction = error == Some(JobError::Inconsistent);
                self.has_met_disagreement = is_contradiction;
                let why = error.map_or("it has given no proper answer".into(), |error| error.to_string());
                let description = format!("because {checker} could not check the work of {worker}: {why}");
                return Err(Doubt { piece: None, involves_checker: true, is_contradiction, description });
            }
            Evidence::Held(node, outcome) => {
                let asked = self.held.iter_mut().find(|(piece, _)| piece.node == node);
                let (piece, held) = asked.expect("only the nodes of new pieces are asked");
                *held = outcome.and_then(Result::ok);
                if held.is_none() {
                    let error = outcome.and_then(Result::err);
                    let why = error.map_or("it does not answer".into(), |error| error.to_string());
                    let holder = nodes[node].name();
                    return Err(Doubt {
                        piece: Some(*piece),
                        involves_checker: false,
                        is_contradiction: matches!(error, Some(NodeError::Absent | NodeError::Short { .. })),
                        description: format!("because {holder} cannot show what {worker} has built: {why}"),
                    });
                }
            }
        }
        Ok(())
    }

    fn mismatch(&self, nodes: &Membership) -> Option<Doubt> {
        let mut pairs = self.held.iter().zip(self.expected.iter().flatten());
        let (&(piece, _), _) = pairs.find(|((_, held), expected)| held.as_ref() != Some(expected))?;
        let [worker, holder, checker] = [self.worker, piece.node, self.checker].map(|id| nodes[id].name());
        let description =
            format!("because what {worker} has built on {holder} is not what {checker} expects");
        Some(Doubt { piece: Some(piece), involves_checker: true, is_contradiction: true, description })
    }
}

impl FailedChecks {
    pub(super) fn count_of(&self, node: NodeId) -> u32 {
        self.counts.get(&node).map_or(0, |&(count, _)| count)
    }

    pub(super) fn forget_old(&mut self, now: Instant) {
        self.counts.retain(|_, &mut (_, last)| now - last < REMEMBERED_FOR);
    }

    fn note(&mut self, now: Instant, check: &Check, doubt: Doubt) -> CheckFailure {
        let builders = doubt.piece.map(|piece| [check.worker, piece.node]);
        for node in builders.into_iter().flatten().chain(doubt.involves_checker.then_some(check.checker)) {
            self.counts.insert(node, (self.count_of(node).saturating_add(1), now));
        }
        if doubt.is_contradiction {
            tracing::warn!("a job has failed {}", doubt.description);
            self.last_contradiction = Some((now, doubt.description.clone()));
        }
        let cause = match builders {
            Some([worker, holder]) if self.count_of(holder) > self.count_of(worker) => {
                FailureCause::Target(holder)
            }
            Some([worker, _]) => FailureCause::Target(worker),
            None => FailureCause::Sources,
        };
        CheckFailure { cause, description: doubt.description }
    }

    pub(super) fn warning(&self, now: Instant) -> Option<Warning> {
        let (_, description) =
            self.last_contradiction.as_ref().filter(|(at, _)| now - *at < REMEMBERED_FOR)?;
        Some(warning!(
            JobFailedCheck,
            "A job has failed its check, {description}. The old pieces are kept. A node that is named again and again \
             is faulty, or its key has been stolen. `weir scrub` finds old pieces whose parity is wrong."
        ))
    }
}

fn rotate<T>(items: &mut [T], turn: usize) {
    items.rotate_left(turn.checked_rem(items.len()).unwrap_or(0));
}
