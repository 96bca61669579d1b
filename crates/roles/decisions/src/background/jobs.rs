//! Jobs that build new pieces for an extent, and the switch to them.
//!
//! The order is: record the new pieces' identifiers, build them, have them [checked](super::checks), commit the new
//! layout, and only then delete the pieces that it replaces. A crash at any step leaves one whole layout, and orphans
//! that inventories find.
//!
//! A job is abandoned if its extent changes or one of its nodes becomes suspect. It cannot be stopped, so its pieces
//! are counted until it ends, and then deleted.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::compat::Added;
use weir_core::{ExtentId, Layout, NodeId, Piece, PieceId, Scheme, SessionId, Urgency, slot};
use weir_format::protection::ExtentKey;
use weir_host::Instant;
use weir_wire::Warning;
use weir_wire::control::refit::Refit;
use weir_wire::node::log_end::SPARE;
use weir_wire::node::{Announce, Build, Class, CrossCheck, JobError, Selection, Source, Target};
use weir_wire::types::lost_slots::Losses;
use weir_wire::types::{Extent, ExtentState, Repeats};

use super::checks::{Check, CheckFailure, Evidence, FailedChecks};
use super::repair::Charge;
use super::rereading::Reading;
use super::salvage::Salvages;
use crate::context::{Context, JobId, NodeCommand};
use crate::extents::{is_open, original_slots, slots};
use crate::membership::Membership;
use crate::ownership::Sessions;
use crate::space::SpaceAccounts;

/// Replaced pieces are kept this long, for reads that are under way and for the owner to carry their heat over.
const LINGER: Duration = Duration::from_millis(200);
const MAX_RELAYS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Repair,
    /// This moves a piece whose extent is whole, as in a drain. No time has been promised for it, so it takes none of
    /// the jobs or the pace that are meant for repair.
    Move,
    Encode,
    Squeeze,
    /// This rewrites an extent for a new policy.
    Convert,
    /// This adds protections that an extent lacks. A gateway does it, and the node of the first new piece counts as its worker.
    Refit,
    /// This [copies a piece of a former layout](super::former_moves), and leaves the present one as it is.
    MoveFormer,
}

impl Kind {
    /// These replace all the pieces that they read, and need room for the new ones beside the old.
    pub const REWRITES: [Kind; 5] =
        [Kind::Encode, Kind::Squeeze, Kind::Convert, Kind::Refit, Kind::MoveFormer];

    pub fn is_rewrite(self) -> bool {
        Self::REWRITES.contains(&self)
    }
}

/// A job leaves [`Jobs`] only when it has ended.
pub struct Job {
    pub kind: Kind,
    pub extent: ExtentId,
    /// The version of the layout that it read from.
    pub version: u32,
    pub(super) worker: NodeId,
    /// The layout to switch to, and the pieces of it that are being built.
    pub layout: Layout,
    pub new_pieces: Vec<Piece>,
    /// The piece of a former layout that it copies instead.
    pub former_piece: Option<Piece>,
    pub piece_bytes: u64,
    /// The length of the extent in the new layout.
    pub slots: u32,
    key: Added<9, ExtentKey>,
    /// The signature of the bitmap that the extent will then begin with, if it has both a bitmap and a key.
    bitmap_signature: Added<9, NonZeroU64>,
    has_twin: Added<10, ()>,
    repeats: Added<10, Box<Repeats>>,
    /// What the extent will have lost, if the job is a salvage.
    losses: Option<Added<10, Box<Losses>>>,
    /// The former pieces in which it looks for them.
    pub reading: Option<Reading>,
    /// What the job was counted as against the pace. Only a repair is counted.
    pub(super) charge: Option<Charge>,
    check: Option<Check>,
}

/// What is taken to have caused the failure of a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FailureCause {
    Sources,
    /// This node could not write its piece, but may succeed next time.
    Target(NodeId),
    /// This worker has tried every path to a source, so only another node could do better.
    IsolatedWorker(NodeId),
}

impl Job {
    fn check_failure(&self) -> Option<&CheckFailure> {
        self.check.as_ref()?.failure.as_ref()
    }

    /// Returns the likely cause of the job's failure. `error` is the worker's answer, if there was one.
    pub fn cause_of(&self, error: Option<&JobError>) -> FailureCause {
        match error {
            _ if let Some(failure) = self.check_failure() => failure.cause,
            Some(JobError::Unreadable { .. } | JobError::Inconsistent | JobError::Lost(..)) => {
                FailureCause::Sources
            }
            Some(JobError::Unreachable { .. }) => FailureCause::IsolatedWorker(self.worker),
            Some(JobError::Unwritable { piece, .. }) => {
                let target = self.new_pieces.iter().find(|new| new.id == *piece);
                FailureCause::Target(target.map_or(self.worker, |new| new.node))
            }
            Some(JobError::Node(_)) | None => FailureCause::Target(self.worker),
        }
    }

    /// Whether its worker or its checker has found the old pieces to disagree.
    pub fn has_met_disagreement(&self, error: Option<&JobError>) -> bool {
        error == Some(&JobError::Inconsistent)
            || self.check.as_ref().is_some_and(|check| check.has_met_disagreement)
    }

    /// Whether the job only adds spares to an open extent, which stays open.
    pub fn adds_spares(&self, old: &Extent) -> bool {
        is_open(old) && self.layout.pieces().len() > old.layout.pieces().len()
    }

    /// Returns what the extent becomes when it is switched to the new layout, and the pieces that it gives up.
    pub fn switched(&self, old: &Extent) -> (Extent, Vec<Piece>) {
        if self.adds_spares(old) {
            let mut new = Extent { version: old.version + 1, layout: self.layout.clone(), ..old.clone() };
            if let ExtentState::Open { incarnations, .. } = &mut new.state {
                incarnations.resize(self.layout.pieces().len(), SPARE);
            }
            return (new, Vec::new());
        }
        let new = Extent {
            version: old.version + 1,
            layout: self.layout.clone(),
            key: self.key,
            state: ExtentState::Sealed { slots: self.slots },
            squeezed_from: (old.squeezed_from.is_some() || self.kind == Kind::Squeeze)
                .then(|| self.repeats.get().map_or(original_slots(old), |repeats| repeats.numbers().end)),
            has_twin: self.has_twin,
            repeats: self.repeats.clone(),
            bitmap_signature: self.bitmap_signature,
            losses: self.losses.as_ref().unwrap_or(&old.losses).clone(),
            ..old.clone()
        };
        let replaced = old.layout.pieces().iter().filter(|piece| !new.layout.pieces().contains(piece));
        let replaced: Vec<Piece> = replaced.copied().collect();
        assert!(
            self.kind.is_rewrite() || self.losses.is_some() || replaced.len() == self.new_pieces.len(),
            "a repair of extent {} would delete a piece that it has not replaced",
            self.extent
        );
        (new, replaced)
    }

    /// Completes the sentence "The repair keeps failing".
    pub fn describe_failure(&self, nodes: &Membership, error: Option<JobError>) -> String {
        let worker = nodes[self.worker].name();
        let holder_of = |piece| nodes.holder_of(piece).map(|id| &nodes[id]);
        match error {
            _ if let Some(failure) = self.check_failure() => failure.description.clone(),
            Some(JobError::Unreachable { piece }) if let Some(source) = holder_of(piece) => {
                format!("because {worker} cannot reach {}, directly or through another node", source.name())
            }
            Some(error) => format!("on {worker}: {error}"),
            None => format!("because {worker} does not answer the controller"),
        }
    }
}

/// A job that is to be started.
pub(super) struct NewJob {
    pub kind: Kind,
    pub extent: ExtentId,
    pub layout: Layout,
    pub worker: NodeId,
    /// The slots to keep, if the job is a squeeze.
    pub selection: Option<Selection>,
    /// What the job has been counted as against the pace, if it is a repair.
    pub charge: Option<Charge>,
    /// How many slots to copy, if the extent is open.
    pub open_slots: Option<u32>,
    /// Whether an earlier job has found the extent's pieces to disagree.
    pub is_disputed: bool,
}

struct Replaced {
    at: Instant,
    /// The sessions that read the extent, each with how many notifications it must confirm to know of the switch.
    readers: Vec<(SessionId, u64)>,
    pieces: Vec<Piece>,
}

#[derive(Default)]
pub struct Jobs {
    /// This decides whether a job may name its nodes.
    all: BTreeMap<JobId, Job>,
    /// The jobs that have not been abandoned. An extent has one at most.
    by_extent: FxHashMap<ExtentId, JobId>,
    by_worker: FxHashMap<(NodeId, Kind), usize>,
    by_kind: FxHashMap<Kind, usize>,
    /// The pieces that those jobs are writing.
    building: FxHashSet<(NodeId, PieceId)>,
    serial: u64,
    replaced: VecDeque<Replaced>,
    pub(super) failed_checks: FailedChecks,
    pub salvages: Salvages,
}

impl Jobs {
    pub fn is_busy(&self, extent: ExtentId) -> bool {
        self.by_extent.contains_key(&extent)
    }

    pub fn job_on(&self, extent: ExtentId) -> Option<&Job> {
        self.by_extent.get(&extent).map(|job| &self.all[job])
    }

    pub fn is_moving(&self, extent: ExtentId) -> bool {
        self.by_extent.get(&extent).is_some_and(|job| self.all[job].kind == Kind::Move)
    }

    /// Whether some job counts against the pace of repair.
    pub fn is_repairing(&self) -> bool {
        self.all.values().any(|job| job.charge.is_some())
    }

    pub fn running_on(&self, node: NodeId, kind: Kind) -> usize {
        self.by_worker.get(&(node, kind)).copied().unwrap_or(0)
    }

    pub fn running(&self, kind: Kind) -> usize {
        self.by_kind.get(&kind).copied().unwrap_or(0)
    }

    /// Whether the extent's next repair must replace all of its pieces.
    pub(super) fn must_salvage(&self, nodes: &Membership, id: ExtentId, extent: &Extent) -> bool {
        self.salvages.due(nodes, id, extent).is_some()
    }

    pub fn pieces_being_built(&self) -> &FxHashSet<(NodeId, PieceId)> {
        &self.building
    }

    /// Returns the scheme that a rewrite is giving the extent, if one is under way.
    pub fn scheme_being_built(&self, extent: ExtentId) -> Option<Scheme> {
        let job = &self.all[self.by_extent.get(&extent)?];
        job.kind.is_rewrite().then(|| job.layout.scheme())
    }

    pub fn busy_extents(&self) -> Vec<ExtentId> {
        self.by_extent.keys().copied().collect()
    }

    /// Returns the extents of the jobs that the node runs, checks or gets a piece from.
    pub fn involving(&self, node: NodeId) -> Vec<ExtentId> {
        let involves = |job: &Job| {
            job.worker == node
                || job.new_pieces.iter().any(|piece| piece.node == node)
                || job.check.as_ref().is_some_and(|check| check.checker == node)
        };
        self.by_extent.iter().filter(|(_, job)| involves(&self.all[job])).map(|(&extent, _)| extent).collect()
    }

    /// Keeps the `pieces` that a switch has replaced, until the sessions in `told` have had time to learn of it.
    pub fn keep_replaced(
        &mut self,
        now: Instant,
        sessions: &Sessions,
        told: Vec<SessionId>,
        pieces: Vec<Piece>,
    ) {
        let readers = told.into_iter().map(|id| (id, sessions[&id].notifications.end())).collect();
        self.replaced.push_back(Replaced { at: now, readers, pieces });
    }

    /// Says where a job may read an extent. Faulty pieces and suspect nodes are offered only if they may be needed.
    pub(super) fn source(&self, now: Instant, nodes: &Membership, extent: &Extent) -> Source {
        let layout = &extent.layout;
        let is_plenty = has_good_piece_to_spare(nodes, extent);
        let offer = |&piece: &Piece| {
            let is_offered = nodes.is_good(piece) || (!is_plenty && nodes.may_be_readable(now, piece));
            (piece.id, is_offered.then(|| nodes[piece.node].record.profile.address.clone()))
        };
        Source {
            scheme: layout.scheme(),
            slots: slots(extent),
            pieces: layout.pieces().iter().map(offer).collect(),
            nodes: Added::always(layout.nodes().map(|node| nodes[node].name().into()).collect()),
            relays: self.relays(nodes),
        }
    }

    /// Returns the addresses of a few nodes from all over the cell. Each job gets others, so a retry has new paths to
    /// try.
    fn relays(&self, nodes: &Membership) -> Vec<String> {
        let up = || nodes.iter().filter(|(_, node)| node.is_up());
        let step = up().count().div_ceil(MAX_RELAYS).max(1);
        let chosen = up().skip(self.serial as usize % step).step_by(step);
        chosen.map(|(_, node)| node.record.profile.address.clone()).collect()
    }

    /// Has the worker build those pieces of the layout that the extent does not have yet.
    pub(super) fn start_job(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        extent: &Extent,
        space: &mut SpaceAccounts,
        new: NewJob,
    ) {
        let NewJob { kind, extent: id, layout, worker, selection, charge, open_slots, is_disputed } = new;
        let mut source =
            Source { slots: open_slots.unwrap_or(slots(extent)), ..self.source(cx.now, nodes, extent) };
        let is_new = |piece: &Piece| !extent.layout.pieces().contains(piece);
        let may_salvage =
            kind != Kind::MoveFormer && selection.is_none() && layout.pieces().iter().all(is_new);
        let (salvage, losses) =
            self.salvages.plan(nodes, (id, extent), &source).filter(|_| may_salvage).unzip();
        let (mut targets, mut new_pieces) = (Vec::new(), Vec::new());
        for (index, &piece) in (0..).zip(layout.pieces()) {
            // No old piece fits a salvage's parity. If one has no target yet, the layout names one that is missing.
            if is_new(&piece) && (salvage.is_none() || nodes[piece.node].is_up()) {
                let node = &nodes[piece.node];
                self.building.insert((piece.node, piece.id));
                targets.push(Target {
                    index,
                    piece: piece.id,
                    address: node.record.profile.address.clone(),
                    node: Added::always(node.name().into()),
                });
                new_pieces.push(piece);
            }
        }

        let class = match charge.map(|charge| charge.urgency) {
            Some(Urgency::Urgent) => Class::UrgentRepair,
            Some(Urgency::Normal) => Class::Repair,
            None => Class::Background,
        };
        let slots = selection.as_ref().map_or(source.slots, |selection| selection.live.stored_slots());
        let bitmap_signature = match &selection {
            Some(selection) => extent.key.map(|key| key.sign_bitmap(&selection.live.to_slots())),
            None => extent.bitmap_signature,
        };
        let has_twin = selection.as_ref().map_or(extent.has_twin, |selection| selection.live.twin());
        // A rewrite is compared by its check.
        let mut cross_check = Added::default();
        if cx.config.checks_jobs && salvage.is_some() {
            cross_check = Added::always(CrossCheck::Awaited);
        } else if cx.config.checks_jobs && !kind.is_rewrite() {
            let old = extent.layout.pieces();
            let good = || old.iter().filter(|&&piece| nodes.is_good(piece));
            let gives_up_a_good_piece =
                !is_open(extent) && good().any(|piece| !layout.pieces().contains(piece));
            // A piece that is known to be faulty is offered only if there is none to spare, and is no cross-check.
            if has_good_piece_to_spare(nodes, extent) {
                let when = if gives_up_a_good_piece || is_disputed {
                    CrossCheck::Awaited
                } else {
                    CrossCheck::IfPrompt
                };
                cross_check = Added::always(when);
            } else if gives_up_a_good_piece && good().count() == extent.layout.scheme().data_pieces() {
                // Its own bytes must then be used, or a liar that called its piece damaged could have it replaced.
                let others = source.pieces.iter_mut().zip(old).filter(|&(_, &piece)| !nodes.is_good(piece));
                others.for_each(|((_, address), _)| *address = None);
            }
        }
        let reading = salvage.as_ref().map(|salvage| {
            let pieces = salvage.formers.iter().flat_map(|(source, _)| &source.pieces);
            let offered = pieces.filter(|(_, address)| address.is_some()).map(|&(id, _)| id);
            Reading { began: cx.now, pieces: offered.collect() }
        });
        let salvage = salvage.map_or_else(Added::default, |it| Added::new(it.gate, Box::new(it)));
        let mut build =
            Build { source, selection, scheme: layout.scheme(), targets, class, cross_check, salvage };
        let piece_bytes = slot::piece_bytes(layout.scheme().piece_slots(slots));
        let mut job = Job {
            kind,
            extent: id,
            version: extent.version,
            key: extent.key,
            worker,
            layout,
            new_pieces,
            former_piece: (kind == Kind::MoveFormer).then(|| extent.layout.pieces()[0]),
            piece_bytes,
            slots,
            bitmap_signature,
            has_twin,
            repeats: extent.repeats.clone(),
            losses,
            reading,
            charge,
            check: None,
        };
        self.failed_checks.forget_old(cx.now);
        if cx.config.checks_jobs {
            let turn = self.serial as usize;
            job.check = Check::plan((&job, &mut build), extent, nodes, &self.failed_checks, turn);
        }
        let job_id = self.enter(space, job);
        cx.send(worker, NodeCommand::Build(job_id, build));
    }

    /// Enters a job that the caller gives to a gateway.
    pub(super) fn enter_refit(&mut self, space: &mut SpaceAccounts, id: ExtentId, order: &Refit) -> JobId {
        let Refit { gate, extent, key, repeats, new_layout: layout, new_slots, .. } = order.clone();
        self.building.extend(layout.pieces().iter().map(|piece| (piece.node, piece.id)));
        let job = Job {
            kind: Kind::Refit,
            extent: id,
            version: extent.version,
            key: key.map(Added::always).unwrap_or_default(),
            worker: layout.pieces()[0].node,
            new_pieces: layout.pieces().to_vec(),
            former_piece: None,
            piece_bytes: slot::piece_bytes(layout.scheme().piece_slots(new_slots)),
            layout,
            slots: new_slots,
            has_twin: extent.squeezed_from.map(|_| Added::new(gate, ())).unwrap_or_default(),
            repeats: repeats.map_or(extent.repeats, |repeats| Added::new(gate, Box::new(repeats))),
            bitmap_signature: Added::default(),
            losses: None,
            reading: None,
            charge: None,
            check: None,
        };
        self.enter(space, job)
    }

    /// Takes in what a gateway has answered about such a job. Returns its extent, unless it has been abandoned.
    pub fn note_refitted(&mut self, job_id: JobId, bitmap_signature: Option<NonZeroU64>) -> Option<ExtentId> {
        let job = self.all.get_mut(&job_id)?;
        job.bitmap_signature = bitmap_signature.map(Added::always).unwrap_or_default();
        Some(job.extent).filter(|extent| self.by_extent.get(extent) == Some(&job_id))
    }

    fn enter(&mut self, space: &mut SpaceAccounts, job: Job) -> JobId {
        let Job { kind, extent: id, worker, piece_bytes, .. } = job;
        // A repair's targets have been in the space map since they were planned.
        if kind.is_rewrite() {
            space.reserve_rewrite(&job.layout, piece_bytes);
        }

        self.serial += 1;
        let job_id = JobId(self.serial);
        *self.by_kind.entry(kind).or_default() += 1;
        *self.by_worker.entry((worker, kind)).or_default() += 1;
        let other = self.by_extent.insert(id, job_id);
        assert!(other.is_none(), "extent {id} has two jobs");
        self.all.insert(job_id, job);
        job_id
    }

    /// Returns the calls that must be answered before the worker is given the job.
    pub fn announcements(&self, nodes: &Membership, job_id: JobId) -> Vec<(NodeId, Announce)> {
        let job = &self.all[&job_id];
        let piece_slots = job.layout.scheme().piece_slots(job.slots);
        job.check.as_ref().map_or(Vec::new(), |check| check.announcements(nodes, piece_slots))
    }

    /// The worker says that it has built the pieces. Returns whether that is now being checked, so that the job goes on.
    pub fn start_check(&self, cx: &mut Context, job_id: JobId) -> bool {
        let job = &self.all[&job_id];
        let check = job.check.as_ref().filter(|_| self.by_extent.get(&job.extent) == Some(&job_id));
        check.inspect(|check| check.start(cx, job_id, job.layout.scheme().piece_slots(job.slots))).is_some()
    }

    /// Returns whether the job has passed its check, if this answer decides that. The first bad answer ends a job, so
    /// others may come after it has gone.
    pub fn note_evidence(
        &mut self,
        now: Instant,
        nodes: &Membership,
        job_id: JobId,
        evidence: Evidence,
    ) -> Option<bool> {
        let job = self.all.get_mut(&job_id)?;
        if self.by_extent.get(&job.extent) != Some(&job_id) {
            return Some(false);
        }
        job.check.as_mut()?.note(now, nodes, &mut self.failed_checks, evidence)
    }

    pub fn check_warning(&self, now: Instant) -> Option<Warning> {
        self.failed_checks.warning(now)
    }

    /// Removes a job that has ended. Returns it, and whether it is still wanted, which an abandoned one is not.
    pub fn finish(&mut self, space: &mut SpaceAccounts, job_id: JobId) -> (Job, bool) {
        let job = self.all.remove(&job_id).expect("a job ends once");
        self.by_kind.entry(job.kind).and_modify(|count| *count -= 1);
        self.by_worker.entry((job.worker, job.kind)).and_modify(|count| *count -= 1);
        let is_wanted = self.by_extent.get(&job.extent) == Some(&job_id);
        if is_wanted {
            self.by_extent.remove(&job.extent);
            self.stop_building(space, job.kind, &job.layout, &job.new_pieces, job.piece_bytes);
        }
        (job, is_wanted)
    }

    /// They are kept for every reader that has a lease and may not have heard of the move, since it may find no controller to ask.
    /// A cell that is short of room does not wait.
    pub fn release_replaced_pieces(&mut self, now: Instant, sessions: &Sessions, space: &mut SpaceAccounts) {
        while let Some(front) = self.replaced.front() {
            let is_known = front.readers.iter().all(|&(session, end)| {
                sessions.is_about_to_end(now, session) || sessions[&session].notifications.has_confirmed(end)
            });
            let lingers = now - front.at < LINGER && !(space.is_tight() && front.readers.is_empty());
            if !space.summary().under_pressure && (lingers || !is_known) {
                break;
            }
            front.pieces.iter().for_each(|&piece| space.allow_delete(piece));
            self.replaced.pop_front();
        }
    }

    /// Abandons the job on an extent, if there is one. Returns whether it was a rewrite, which must be queued again.
    #[must_use]
    pub fn abandon(&mut self, nodes: &Membership, space: &mut SpaceAccounts, extent: ExtentId) -> bool {
        let Some(job) = self.by_extent.remove(&extent).map(|job| &self.all[&job]) else { return false };
        let (kind, layout, pieces, bytes) =
            (job.kind, job.layout.clone(), job.new_pieces.clone(), job.piece_bytes);
        self.stop_building(space, kind, &layout, &pieces, bytes);
        pieces.into_iter().for_each(|piece| space.add_pending_delete(nodes, piece, bytes));
        kind.is_rewrite()
    }

    fn stop_building(
        &mut self,
        space: &mut SpaceAccounts,
        kind: Kind,
        layout: &Layout,
        new_pieces: &[Piece],
        piece_bytes: u64,
    ) {
        new_pieces.iter().for_each(|piece| _ = self.building.remove(&(piece.node, piece.id)));
        if kind.is_rewrite() {
            space.unreserve_rewrite(layout, piece_bytes);
        }
    }
}

pub(super) fn has_good_piece_to_spare(nodes: &Membership, Extent { layout, .. }: &Extent) -> bool {
    layout.pieces().iter().filter(|&&piece| nodes.is_good(piece)).count() > layout.scheme().data_pieces()
}
