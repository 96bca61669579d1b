//! Restores the redundancy of an open extent that no gateway has sealed in good time.
//!
//! The controller fences the copies, and applies the [rule](decide) that a new owner would. A fence harms no
//! owner, which moves on to another extent. If the rule finds the end and the volume has no owner, the copies that fall
//! short are rebuilt, and the extent is sealed in the same step that switches to them. If the end cannot be told, nothing
//! is decided and no piece is given up. The longest copy is only copied to [spares](weir_wire::node::log_end::SPARE), and the extent stays open.
//!
//! A failover loses nothing, since all of this begins again with the next fence.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::log_end::{Answer, Decision, End, decide, decide_unsigned, end_without};
use weir_core::{Epoch, ExtentId, Layout, NodeId, Piece, PieceId, Scheme};
use weir_host::Instant;
use weir_placement::{Damage, Nodes};
use weir_wire::node::log_end::{asked_for, has_waited_out};
use weir_wire::node::{Fence, Fenced, NodeError};
use weir_wire::types::{ExtentState, Origin};

use super::bound::SEALING;
use super::jobs::NewJob;
use super::pending::Moves;
use super::{Kind, Move, Repairs, Resources};
use crate::context::NodeCommand;
use crate::extents::{piece_bytes, slots, spares};
use crate::membership::PieceFault;

/// A gateway has this long to seal the extent itself.
const OVERDUE_AFTER: Duration = SEALING.saturating_sub(Duration::from_secs(2));

#[derive(Default)]
pub struct Rescues {
    all: BTreeMap<ExtentId, Rescue>,
    rounds: u64,
}

#[derive(Default)]
struct Rescue {
    round: u64,
    /// The volume's epoch when the round began, unless it had an owner then.
    ownerless_in: Option<Epoch>,
    /// The replies so far, in layout order.
    replies: Vec<Option<Reply>>,
    /// Which copies have been silent while the end could not be told, and since when just those have.
    doubt: Option<(Vec<bool>, Instant)>,
    /// The names of their nodes.
    awaited: String,
    /// Those nodes, if an operator's word on them would end the wait.
    excusable: Vec<NodeId>,
    /// The slot that the worker of the last job has said that no copy supplies.
    unreadable_at: Option<u32>,
}

#[derive(Clone, Copy)]
struct Reply {
    answer: Answer,
    /// Whether the node has said that the copy's disk has failed.
    has_failed: bool,
}

/// What the state must do about an open extent.
pub enum Verdict {
    Nothing,
    /// The extent is to be sealed at this length as it is, or deleted if that is zero.
    Seal(u32),
}

impl Rescues {
    pub(super) fn forget(&mut self, id: ExtentId) {
        self.all.remove(&id);
    }

    /// Whether the controller expects to seal the extent itself.
    pub(super) fn will_seal(&self, id: ExtentId) -> bool {
        self.all.get(&id).is_some_and(|rescue| rescue.ownerless_in.is_some() && rescue.doubt.is_none())
    }

    /// Returns the names of the nodes without which the extent's end cannot be told.
    pub(super) fn awaited_by(&self, id: ExtentId) -> Option<&str> {
        self.all.get(&id).map(|rescue| &*rescue.awaited).filter(|names| !names.is_empty())
    }
}

impl Repairs {
    /// Returns the open extents whose ends cannot be told, with the names of the nodes that could tell, if any can.
    pub fn doubted_extents(&self) -> impl Iterator<Item = (&ExtentId, Option<&str>)> {
        let doubted = self.rescues.all.iter().filter(|(_, rescue)| rescue.doubt.is_some());
        doubted.map(|(id, _)| (id, self.rescues.awaited_by(*id)))
    }

    pub fn excusable_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.rescues.all.values().flat_map(|rescue| rescue.excusable.iter().copied())
    }

    pub fn note_unreadable(&mut self, id: ExtentId, at: u32) {
        self.rescues.all.entry(id).and_modify(|rescue| rescue.unreadable_at = Some(at));
    }

    pub(super) fn fence_overdue_extents(&mut self, env: &mut Resources) {
        let now = env.cx.now;
        if !env.nodes.is_store_validated(now, env.cell) {
            return;
        }
        for (&id, _) in self.open.iter().filter(|&(_, &since)| now - since >= OVERDUE_AFTER) {
            let extent = &env.extents[&id];
            let ExtentState::Open { incarnations, .. } = &extent.state else { continue };
            // The extents of a large volume outlast its record, since they are deleted in slices.
            let Some(volume) = env.volumes.get(id.volume).filter(|it| !it.record.is_in_doubt()) else {
                continue;
            };
            let has_owner = env.volumes.live_owner_of(now, env.sessions, id.volume).is_some();
            if has_owner && (extent.origin != Origin::Log || self.pending[&id].degraded_bytes == 0) {
                self.rescues.forget(id);
                continue;
            }
            let rescue = self.rescues.all.entry(id).or_default();
            if env.jobs.is_busy(id) || rescue.replies.iter().any(Option::is_none) {
                continue;
            }
            self.rescues.rounds += 1;
            rescue.round = self.rescues.rounds;
            rescue.ownerless_in = (!has_owner).then_some(volume.record.epoch);
            let ask = |(piece, &incarnation): (&Piece, _)| {
                let node = &env.nodes[piece.node];
                if !node.answers(now) {
                    let answer = if node.record.forgotten { Answer::MarkedLost } else { Answer::Silent };
                    return Some(Reply { answer, has_failed: false });
                }
                let call = Fence { piece: piece.id, incarnation, restoration: Default::default() };
                let round = rescue.round;
                env.cx.send(piece.node, NodeCommand::Fence { extent: id, round, call });
                None
            };
            rescue.replies = extent.layout.pieces().iter().zip(incarnations).map(ask).collect();
            if rescue.replies.iter().all(Option::is_some) {
                let nodes = extent.layout.nodes().map(|node| &env.nodes[node]);
                let names = nodes.filter(|node| !node.record.forgotten).map(|node| node.name());
                (rescue.doubt, rescue.awaited) =
                    (Some((Vec::new(), now)), names.collect::<Vec<_>>().join(", "));
            }
        }
    }

    /// `outcome` is the node's answer, if there was one. The last answer of a round decides what is done.
    pub fn note_fenced(
        &mut self,
        env: &mut Resources,
        id: ExtentId,
        round: u64,
        piece: PieceId,
        outcome: Option<Result<Fenced, NodeError>>,
    ) -> Verdict {
        let Some(rescue) = self.rescues.all.get_mut(&id).filter(|rescue| rescue.round == round) else {
            return Verdict::Nothing;
        };
        let Some(volume) = env.volumes.get(id.volume) else { return Verdict::Nothing };
        let (now, extent, record) = (env.cx.now, &env.extents[&id], &volume.record);
        let pieces = extent.layout.pieces();
        let answer = match outcome {
            Some(Ok(fenced)) if fenced.slots <= slots(extent) => Answer::Fenced(fenced.into()),
            _ => Answer::Silent,
        };
        let index = pieces.iter().position(|other| other.id == piece).expect("a new layout ends the round");
        rescue.replies[index] =
            Some(Reply { answer, has_failed: outcome == Some(Err(NodeError::DiskFailed)) });
        let Some(replies) = rescue.replies.iter().copied().collect::<Option<Vec<Reply>>>() else {
            return Verdict::Nothing;
        };
        let may_seal = rescue.ownerless_in == Some(record.epoch);
        if extent.origin != Origin::Log {
            // No checkpoint can refer to a cleaner's extent before it is sealed.
            return if may_seal { Verdict::Seal(0) } else { Verdict::Nothing };
        }

        let answers: Vec<Answer> = replies.iter().map(|reply| reply.answer).collect();
        let are_silent: Vec<bool> = answers.iter().map(|&answer| answer == Answer::Silent).collect();
        let silent = || (0..pieces.len()).filter(|&index| are_silent[index]);
        let earlier = rescue.doubt.take().filter(|(were_silent, _)| *were_silent == are_silent);
        let doubted_since = earlier.map_or(now, |(_, since)| since);
        // After a power cut nodes return one by one, so the time counts from the return of those that answer.
        let has_waited =
            has_waited_out(now - doubted_since, asked_for(&answers), env.cx.config.rebuild_after);
        // The worker may be the very node that denies the last append, so each holder of the slot must own to damage.
        let is_rotten = |&at: &u32| {
            let holders =
                pieces.iter().zip(&answers).filter(|(_, it)| it.fenced().is_some_and(|it| it.slots > at));
            let mut faults = holders.map(|(piece, _)| env.nodes[piece.node].faults.get(&piece.id));
            faults.all(|fault| fault == Some(&PieceFault::Damaged))
        };
        let kept_slots = |End { slots, longest_slots, may_cut_from }| {
            let longest = if extent.key.get().is_some() { longest_slots } else { slots };
            let unacknowledged = may_cut_from.unwrap_or(slots).min(slots)..longest;
            rescue.unreadable_at.filter(|at| unacknowledged.contains(at)).filter(is_rotten).unwrap_or(longest)
        };
        let is_unvouched = env.cx.secrets.is_some() && extent.key.get().is_none();
        let rule = if is_unvouched { decide_unsigned } else { decide };
        let is_excused = |nth: usize| {
            let node = &env.nodes[pieces[nth].node];
            node.record.excused_below.get().is_some_and(|&below| pieces[nth].id < below)
                && (replies[nth].has_failed || !node.is_up())
        };
        let decision = end_without(rule, &answers, is_excused).map_or_else(|| rule(&answers), Decision::End);
        let end = match decision {
            Decision::End(end) => Some(end),
            Decision::Wait(once_lost) => {
                once_lost.filter(|_| has_waited && !env.space.settings().awaits_word_on_logs())
            }
            Decision::NeedsOperator(_) => None,
        };
        let end = end.map(|end| (end.slots, kept_slots(end)));
        let awaited = silent().filter(|_| end.is_none()).map(|index| env.nodes[pieces[index].node].name());
        rescue.awaited = awaited.collect::<Vec<_>>().join(", ");
        let would_word_do = end.is_none() && end_without(rule, &answers, |_| true).is_some();
        rescue.excusable = silent().filter(|_| would_word_do).map(|index| pieces[index].node).collect();
        rescue.doubt = (!matches!(decision, Decision::End(_))).then(|| (are_silent.clone(), doubted_since));
        let is_given_up =
            |index: usize| replies[index].has_failed || env.nodes.must_move(extent, pieces[index]);
        let may_copy = silent().all(is_given_up) && now >= self.pending[&id].not_before;

        self.set_moves(env, id, Moves::new());
        let longest = answers.iter().filter_map(Answer::fenced).map(|copy| copy.slots).max().unwrap_or(0);
        match end {
            Some(end) if may_copy && may_seal => return self.rebuild_short_copies(env, id, &answers, end),
            None if may_copy && has_waited && longest > 0 && silent().count() > 0 => {
                self.add_spares(env, id, &answers, longest)
            }
            _ => {}
        }
        Verdict::Nothing
    }

    fn rebuild_short_copies(
        &mut self,
        env: &mut Resources,
        id: ExtentId,
        answers: &[Answer],
        (needed_slots, end): (u32, u32),
    ) -> Verdict {
        let extent = &env.extents[&id];
        let mut short = short_copies(&extent.layout, answers, end);
        if end == 0 || short.len() <= spares(extent) {
            return Verdict::Seal(end);
        }
        let staying = extent.layout.pieces().iter().filter(|piece| !short.contains(piece));
        let mut targets = self.find_targets(env, id, staying.map(|piece| piece.node).collect(), short.len());
        if targets.is_empty() {
            // Slots that are kept only in case a node has lied must not become the reason why a failure loses the log.
            let is_only_in_case = needed_slots < end;
            return if is_only_in_case { Verdict::Nothing } else { Verdict::Seal(end) };
        }
        // A node that has a short copy may only get the piece that replaces it.
        targets.sort_by_key(|&to| short.iter().all(|piece| piece.node != to));
        let replace = |to| {
            let own = short.iter().position(|piece| piece.node == to);
            Move { piece: short.remove(own.unwrap_or(0)), to }
        };
        self.set_moves(env, id, targets.into_iter().map(replace).collect());
        let layout = self.repaired_layout(env, id);
        self.start_copying(env, id, layout, end);
        Verdict::Nothing
    }

    fn add_spares(&mut self, env: &mut Resources, id: ExtentId, answers: &[Answer], slots: u32) {
        let extent = &env.extents[&id];
        let short = short_copies(&extent.layout, answers, slots);
        // An extent gets no more spares than it had copies, however many of them fail.
        let copies = extent.layout.pieces().len() - spares(extent);
        let missing = short.len().min(copies).saturating_sub(spares(extent));
        if missing == 0 {
            return;
        }
        let targets = self.find_targets(env, id, extent.layout.nodes().collect(), missing);
        if !targets.is_empty() {
            let new = targets.iter().map(|&to| env.space.issue_piece(to));
            let pieces: Vec<Piece> = extent.layout.pieces().iter().copied().chain(new).collect();
            let layout =
                Layout::new(Scheme::Copies(pieces.len() as u8), pieces).expect("a plan keeps pieces apart");
            self.set_moves(
                env,
                id,
                short.into_iter().zip(targets).map(|(piece, to)| Move { piece, to }).collect(),
            );
            self.start_copying(env, id, layout, slots);
        }
    }

    fn find_targets(&mut self, env: &Resources, id: ExtentId, mut siblings: Nodes, missing: usize) -> Nodes {
        let avoided = &mut self.pending.get_mut(&id).expect("only a pending repair is planned").avoided;
        siblings.extend(avoided.iter().copied());
        let damage = Damage { piece_bytes: piece_bytes(&env.extents[&id]), siblings, missing };
        let targets = env.space.map().plan_repair(&[damage]).targets.remove(0);
        if targets.is_empty() {
            avoided.clear();
        }
        targets
    }

    /// Starts the job, unless its worker is busy. The next round then tries again.
    fn start_copying(&mut self, env: &mut Resources, id: ExtentId, layout: Layout, slots: u32) {
        let (now, kind, worker) = (env.cx.now, Kind::Repair, self.pending[&id].moves[0].to);
        if env.jobs.running_on(worker, kind) < self.concurrency(now, env.nodes, worker, kind) {
            let charge = Some(self.charge_repair(env.cx, env.nodes, env.extents, id, &layout));
            let open_slots = Some(slots);
            let is_disputed = self.disputed.contains(&id);
            env.start_job(NewJob {
                kind,
                extent: id,
                layout,
                worker,
                selection: None,
                charge,
                open_slots,
                is_disputed,
            });
        }
    }
}

/// Returns the pieces that are not known to have this many slots. Those that have answered come first.
fn short_copies(layout: &Layout, answers: &[Answer], slots: u32) -> Vec<Piece> {
    let each = layout.pieces().iter().zip(answers);
    let mut short =
        Vec::from_iter(each.filter(|(_, answer)| answer.fenced().is_none_or(|it| it.slots < slots)));
    short.sort_by_key(|(_, answer)| answer.fenced().is_none());
    short.into_iter().map(|(&piece, _)| piece).collect()
}
