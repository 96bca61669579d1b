//! Looks for damage: nodes verify their pieces' checksums, and stripes are checked for parity that disagrees.
//! With credentials, copies are compared too.
//!
//! A background scrub goes round for ever at a pace that covers everything in [`BACKGROUND_PERIOD`]. Each term
//! starts it at a random place, so frequent failovers leave no part out. A pass is asked for, and runs at full speed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_commands::status::{LeftOut, ScrubReport};
use weir_core::compat::{Added, Gate};
use weir_core::size::MIB;
use weir_core::{ExtentId, NodeId, Piece, PieceId, Scheme};
use weir_host::Instant;
use weir_wire::control::Findings;
use weir_wire::node::{CheckParity, JobError, Scrub, Scrubbed};
use weir_wire::types::{Extent, NodeState};

use super::examinations::{can_be_examined, is_signed};
use super::refits::lacks_signatures;
use super::{Examinations, Jobs, Repairs};
use crate::context::{Context, NodeCommand};
use crate::extents::{Extents, is_open};
use crate::membership::{Membership, PieceFault};
use crate::records::{Key, WrongParity};
use crate::space::SpaceAccounts;

const BACKGROUND_PERIOD: Duration = Duration::from_secs(14 * 24 * 3600);
const BACKGROUND_STEP_BYTES: u64 = 4 * MIB;
const PASS_STEP_BYTES: u64 = 64 * MIB;
/// A background scrub of parity that is further behind than this many extents does not catch up.
const MAX_BACKGROUND_STEPS: u32 = 8;
const RETRY: Duration = Duration::from_millis(500);
/// A pass goes on without a node that has failed it this often, or has been away for this long.
const MAX_FAILURES: u32 = 10;
const MAX_ABSENCE: Duration = Duration::from_secs(10);
/// This limits the search for the next stripe.
const MAX_EXTENTS_PER_STEP: usize = 4096;

/// How far a scrub has come through one node's pieces.
#[derive(Default)]
struct Cursor {
    after: Option<PieceId>,
    under_way: bool,
    not_before: Instant,
    failures: u32,
}

impl Cursor {
    fn step(&mut self, now: Instant, budget_bytes: u64) -> Option<Scrub> {
        let is_due = !self.under_way && now >= self.not_before;
        self.under_way |= is_due;
        is_due.then_some(Scrub { after: self.after, budget_bytes })
    }
}

struct Pass {
    number: u64,
    /// Pieces from here on are newer than the pass, which would otherwise chase them for ever.
    horizon: PieceId,
    /// There is one for each node that has not finished.
    cursors: BTreeMap<NodeId, Cursor>,
    /// The last extent whose parity has been looked at. The outer option is None once all of them have been.
    parity_after: Option<Option<ExtentId>>,
    parity_checks: usize,
    /// The stripes that it has found to disagree, and the copies to compare. It waits for their examination, if a gateway runs.
    disputed: Vec<ExtentId>,
    /// The nodes that have not checked all of their pieces, and have been given up.
    left_out_nodes: Vec<NodeId>,
    left_out_stripes: u64,
}

#[derive(Default)]
pub struct Scrubbing {
    report: ScrubReport,
    pub examinations: Examinations,
    /// Extents whose pieces disagree, while it is not known which piece is wrong. They are
    /// recorded, since a background scrub would take up to two weeks to find them again.
    inconsistent: BTreeSet<ExtentId>,
    /// The pieces that are on record as wrong, so that no later term rebuilds anything from them.
    wrong_parity: BTreeSet<PieceId>,
    passes: u64,
    pass: Option<Pass>,
    background_cursors: BTreeMap<NodeId, Cursor>,
    parity_after: Option<ExtentId>,
    parity_not_before: Option<Instant>,
    next_background_check: Instant,
}

impl Scrubbing {
    pub fn new(inconsistent: BTreeSet<ExtentId>, wrong_parity: BTreeSet<PieceId>) -> Self {
        let mut examinations = Examinations::default();
        inconsistent.iter().for_each(|&id| examinations.want(id));
        Self { examinations, inconsistent, wrong_parity, ..Self::default() }
    }

    /// Call this at the start of a term, before it looks for extents that need repair.
    pub fn recall_wrong_parity(&mut self, cx: &mut Context, nodes: &mut Membership) {
        for piece in self.wrong_parity.clone() {
            match nodes.holder_of(piece) {
                Some(node) => _ = nodes.note_fault(node, piece, PieceFault::Wrong),
                None => self.forget_wrong_parity(cx, piece),
            }
        }
    }

    pub fn record_wrong_parity(&mut self, cx: &mut Context, piece: PieceId) {
        if self.wrong_parity.insert(piece) {
            cx.put(Key::WrongParity(piece), &WrongParity { gate: Gate::ALWAYS });
        }
    }

    /// Call this when the piece leaves its layout.
    pub fn forget_wrong_parity(&mut self, cx: &mut Context, piece: PieceId) {
        if self.wrong_parity.remove(&piece) {
            cx.delete(Key::WrongParity(piece));
        }
    }

    pub fn report(&self) -> ScrubReport {
        self.report
    }

    pub fn inconsistent(&self) -> &BTreeSet<ExtentId> {
        &self.inconsistent
    }

    /// Begins a pass, and returns its number. One that is under way starts again, since what it has checked may have
    /// been damaged since.
    pub fn begin_pass(&mut self, nodes: &Membership, extents: &Extents, space: &SpaceAccounts) -> u64 {
        self.passes += 1;
        self.pass = Some(Pass {
            number: self.passes,
            horizon: space.next_piece_id(),
            cursors: nodes.ids().map(|id| (id, Cursor::default())).collect(),
            parity_after: Some(None),
            parity_checks: 0,
            disputed: Vec::new(),
            left_out_nodes: Vec::new(),
            left_out_stripes: 0,
        });
        let (finished_pass, total_bytes) = (self.report.finished_pass, extents.raw_bytes());
        let left_out = Added::always(LeftOut::default());
        self.report = ScrubReport { finished_pass, total_bytes, left_out, ..ScrubReport::default() };

        self.passes
    }

    pub fn start_scrubs(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        extents: &Extents,
        jobs: &Jobs,
        repairs: &Repairs,
    ) {
        if let Some(pass) = self.pass.take() {
            self.pass = self.continue_pass(cx, nodes, extents, jobs, repairs, pass);
        } else if cx.now >= self.next_background_check {
            self.next_background_check = cx.now + RETRY;
            self.scrub_pieces_in_background(cx, nodes);
            self.scrub_parity_in_background(cx, nodes, extents, jobs, repairs);
        }
    }

    fn continue_pass(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        extents: &Extents,
        jobs: &Jobs,
        repairs: &Repairs,
        mut pass: Pass,
    ) -> Option<Pass> {
        let number = Some(pass.number);
        pass.cursors.retain(|&id, cursor| {
            let node = &nodes[id];
            if node.is_up() {
                let step = cursor.step(cx.now, PASS_STEP_BYTES);
                cx.send_all(step.map(|call| (id, NodeCommand::Scrub { pass: number, call })));
            }
            let is_awaited = node.state == NodeState::Suspect && cx.now - node.absent_since < MAX_ABSENCE;
            if !node.is_up() && !is_awaited {
                pass.left_out_nodes.push(id);
            }
            node.is_up() || is_awaited
        });

        for id in pass.disputed.extract_if(.., |id| !self.examinations.is_in_hand(*id)) {
            let is_left_out = self.examinations.is_wanted(id) && !self.inconsistent.contains(&id);
            pass.left_out_stripes += u64::from(is_left_out);
        }

        // Checksums come first, because a stripe with a damaged piece is repaired and not compared.
        let concurrency = 2 * nodes.iter().filter(|(_, node)| node.is_up()).count().max(1);
        for _ in 0..MAX_EXTENTS_PER_STEP {
            let Some(after) = pass.parity_after.filter(|_| {
                pass.cursors.is_empty() && pass.parity_checks + pass.disputed.len() < concurrency
            }) else {
                break;
            };
            let next = extents.after(after).next();
            pass.parity_after = next.map(|(&id, _)| Some(id));
            let old =
                next.filter(|(_, extent)| extent.layout.pieces().iter().any(|piece| piece.id < pass.horizon));
            if let Some((worker, command)) = old.and_then(|(&id, extent)| {
                self.parity_check(cx.now, nodes, jobs, repairs, (id, extent), number)
            }) {
                cx.send(worker, command);
                pass.parity_checks += 1;
            } else if old.is_some_and(|(_, extent)| self.is_compared_by_node(extent)) {
                pass.left_out_stripes += 1;
            } else if let Some((&id, _)) = old.filter(|(_, extent)| self.is_compared_by_gateway(cx, extent)) {
                self.examinations.want(id);
                pass.disputed.push(id);
            }
        }
        if pass.parity_after.is_some() || pass.parity_checks > 0 || !pass.disputed.is_empty() {
            return Some(pass);
        }
        let has_old_pieces = |&&id: &&NodeId| nodes[id].pieces.keys().any(|&piece| piece < pass.horizon);
        let nodes = pass.left_out_nodes.iter().filter(has_old_pieces).count() as u64;
        self.report.left_out =
            self.report.left_out.map(|_| LeftOut { nodes, stripes: pass.left_out_stripes });
        self.report.finished_pass = pass.number;
        None
    }

    fn scrub_pieces_in_background(&mut self, cx: &mut Context, nodes: &Membership) {
        for id in nodes.ids() {
            let node = &nodes[id];
            if !node.is_up() || node.pieces.is_empty() {
                continue;
            }
            let cursor = self.background_cursors.entry(id).or_insert_with(|| Cursor {
                after: node.pieces.keys().copied().choose(&mut cx.rng),
                not_before: cx.now
                    + background_pause(BACKGROUND_STEP_BYTES, node.record.profile.usable_bytes),
                ..Cursor::default()
            });
            let step = cursor.step(cx.now, BACKGROUND_STEP_BYTES);
            cx.send_all(step.map(|call| (id, NodeCommand::Scrub { pass: None, call })));
        }
    }

    fn scrub_parity_in_background(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        extents: &Extents,
        jobs: &Jobs,
        repairs: &Repairs,
    ) {
        let count = extents.len();
        let pause = BACKGROUND_PERIOD / u32::try_from(count).unwrap_or(u32::MAX).max(1);
        let Some(not_before) = self.parity_not_before else {
            if count > 0 {
                self.parity_after = extents.keys().nth(cx.rng.random_range(0..count)).copied();
                self.parity_not_before = Some(cx.now);
            }
            return;
        };
        // The pause is worked out anew each time, since it shrinks as the cell fills.
        for step in 1..=((cx.now - not_before).as_nanos() / pause.as_nanos().max(1))
            .min(MAX_BACKGROUND_STEPS.into()) as u32
        {
            let next = extents.after(self.parity_after).next();
            cx.send_all(next.and_then(|(&id, extent)| {
                self.parity_check(cx.now, nodes, jobs, repairs, (id, extent), None)
            }));
            if let Some((&id, _)) = next.filter(|(_, extent)| self.is_compared_by_gateway(cx, extent)) {
                self.examinations.want(id);
            }
            self.parity_after = next.map(|(&id, _)| id);
            self.parity_not_before =
                Some(if step == MAX_BACKGROUND_STEPS { cx.now } else { not_before + pause * step });
        }
    }

    /// Moves a node's cursor on. `outcome` is the node's answer, if there was one.
    pub fn note_scrubbed(
        &mut self,
        now: Instant,
        (nodes, space): (&Membership, &SpaceAccounts),
        id: NodeId,
        pass: Option<u64>,
        outcome: Option<&Scrubbed>,
    ) {
        self.report.damaged_pieces += outcome.map_or(0, |scrubbed| scrubbed.damaged.len() as u64);
        if pass.is_none() {
            let cursor = self.background_cursors.entry(id).or_default();
            let read_bytes = outcome.map_or(0, |scrubbed| scrubbed.read_bytes).max(BACKGROUND_STEP_BYTES);
            let node_bytes =
                bytes_to_cover(space.map().used_bytes(id), nodes[id].record.profile.usable_bytes);
            cursor.not_before = now + background_pause(read_bytes, node_bytes);
            cursor.after = outcome.map_or(cursor.after, |scrubbed| scrubbed.resume_after);
            cursor.under_way = false;
        } else if let Some(current) = self.pass.as_mut().filter(|current| Some(current.number) == pass)
            && let Some(cursor) = current.cursors.get_mut(&id)
        {
            cursor.under_way = false;
            let is_finished = if let Some(scrubbed) = outcome {
                let report = &mut self.report;
                report.checked_bytes =
                    report.checked_bytes.saturating_add(scrubbed.read_bytes).min(report.total_bytes);
                cursor.after = scrubbed.resume_after;
                cursor.after.is_none_or(|after| after >= current.horizon)
            } else {
                cursor.failures += 1;
                cursor.not_before = now + RETRY;
                cursor.failures >= MAX_FAILURES
            };
            if is_finished {
                current.cursors.remove(&id);
                current.left_out_nodes.extend(outcome.is_none().then_some(id));
            }
        }
    }

    /// `outcome` is the worker's answer, if there was one. Returns the pieces whose parity is wrong.
    pub fn note_parity_checked(
        &mut self,
        cx: &mut Context,
        extents: &Extents,
        pass: Option<u64>,
        extent: ExtentId,
        outcome: Option<Result<Vec<PieceId>, JobError>>,
    ) -> Vec<Piece> {
        let mut current = self.pass.as_mut().filter(|current| Some(current.number) == pass);
        current.iter_mut().for_each(|current| current.parity_checks -= 1);
        let Some(checked) = extents.get(&extent) else { return Vec::new() };
        let parity = &checked.layout.pieces()[checked.layout.scheme().data_pieces()..];
        let is_inconsistent = outcome == Some(Err(JobError::Inconsistent));
        let wrong = match outcome {
            // The worker is believed only about the parity that it was asked to check.
            Some(Ok(named)) => {
                Vec::from_iter(parity.iter().copied().filter(|piece| named.contains(&piece.id)))
            }
            Some(Err(JobError::Inconsistent)) => Vec::new(),
            _ => {
                current.into_iter().for_each(|current| current.left_out_stripes += 1);
                return Vec::new();
            }
        };
        // Parity that is rebuilt from false data no longer leads back to the true data.
        let is_signed = is_signed(checked);
        let is_in_doubt = is_inconsistent || wrong.len() >= if is_signed { 1 } else { parity.len().max(2) };
        self.report.damaged_pieces += if is_in_doubt { 1 } else { wrong.len() as u64 };
        if is_in_doubt {
            self.record_inconsistency(cx, extent);
        }
        if can_be_examined(cx, checked) && self.inconsistent.contains(&extent) {
            self.examinations.want(extent);
            let current = self.pass.as_mut().filter(|current| Some(current.number) == pass);
            current.into_iter().for_each(|current| current.disputed.push(extent));
        }
        if is_in_doubt { Vec::new() } else { wrong }
    }

    pub fn record_inconsistency(&mut self, cx: &mut Context, extent: ExtentId) {
        tracing::error!(%extent, "an extent's data disagrees with its parity or its copy");
        if self.inconsistent.insert(extent) {
            cx.put(Key::Inconsistent(extent), &());
        }
    }

    /// Returns the pieces that are to be rebuilt. None is, if too few would be left to rebuild them from.
    pub fn note_examined(
        &mut self,
        cx: &mut Context,
        id: ExtentId,
        extent: &Extent,
        findings: &Findings,
    ) -> Vec<Piece> {
        let pieces = extent.layout.pieces().iter().copied();
        let (wrong, others): (Vec<_>, Vec<_>) =
            pieces.partition(|piece| findings.false_pieces.contains(&piece.id));
        let left = others.iter().filter(|piece| !self.wrong_parity.contains(&piece.id)).count();
        if !is_signed(extent) && !wrong.is_empty() && !self.inconsistent.contains(&id) {
            self.report.damaged_pieces += 1;
        }
        if left < extent.layout.scheme().data_pieces() {
            if !is_signed(extent) && !wrong.is_empty() {
                self.record_inconsistency(cx, id);
            }
            return Vec::new();
        }
        // Unsigned pieces may have come to agree because a repair has copied the false one.
        if findings.is_complete && (is_signed(extent) || !wrong.is_empty()) {
            self.forget_inconsistency(cx, id);
        }
        wrong.into_iter().filter(|piece| !self.wrong_parity.contains(&piece.id)).collect()
    }

    /// Call this only for an extent that is deleted or has been examined. A later check of parity proves nothing: a repair
    /// may have made that from the wrong data.
    pub fn forget_inconsistency(&mut self, cx: &mut Context, extent: ExtentId) {
        if self.inconsistent.remove(&extent) {
            cx.delete(Key::Inconsistent(extent));
        }
    }

    /// A node reads all the pieces of such an extent, and a gateway is needed only if they disagree.
    fn is_compared_by_node(&self, extent: &Extent) -> bool {
        match extent.layout.scheme() {
            Scheme::Stripe(_) => !is_open(extent),
            Scheme::Copies(_) => is_signed(extent),
        }
    }

    /// Until nodes compare signed copies, gateways do so where a false bitmap would cost the whole extent.
    fn is_compared_by_gateway(&self, cx: &Context, extent: &Extent) -> bool {
        !self.is_compared_by_node(extent)
            && (lacks_signatures(cx, extent) || (extent.squeezed_from.is_some() && is_signed(extent)))
    }

    fn parity_check(
        &self,
        now: Instant,
        nodes: &Membership,
        jobs: &Jobs,
        repairs: &Repairs,
        (id, extent): (ExtentId, &Extent),
        pass: Option<u64>,
    ) -> Option<(NodeId, NodeCommand)> {
        let is_whole = repairs.pending.get(&id).is_none_or(|repair| repair.degraded_bytes == 0);
        let worker = extent.layout.nodes().last().filter(|_| self.is_compared_by_node(extent) && is_whole)?;
        Some((
            worker,
            NodeCommand::CheckParity {
                pass,
                extent: id,
                call: CheckParity { source: jobs.source(now, nodes, extent) },
            },
        ))
    }
}

/// Returns what a node's scrub covers in one period. It allows for growth, and keeps the pauses of an empty node short.
fn bytes_to_cover(used_bytes: u64, usable_bytes: u64) -> u64 {
    used_bytes.saturating_mul(2).clamp(usable_bytes / 16, usable_bytes)
}

/// Returns the pause after reading `read_bytes`, at the pace that covers `node_bytes` in one period.
fn background_pause(read_bytes: u64, node_bytes: u64) -> Duration {
    BACKGROUND_PERIOD.mul_f64((read_bytes as f64 / node_bytes.max(1) as f64).min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_scrubbed_at_least_once_in_a_period_and_a_nearly_empty_one_far_more_slowly_than_a_full_one() {
        let time_for = |used_bytes| background_pause(used_bytes, bytes_to_cover(used_bytes, 1600));
        assert!((1..=1600).all(|used_bytes| time_for(used_bytes) <= BACKGROUND_PERIOD));
        assert_eq!(time_for(1), 16 * background_pause(1, 1600));
    }
}
