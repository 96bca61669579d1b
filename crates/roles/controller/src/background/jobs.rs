//! Jobs that build new pieces for an extent, and the switch to them.
//!
//! The order is: record the new pieces' identifiers, build them, commit the new layout, and only then delete
//! the pieces that it replaces. A crash at any step leaves one whole layout, and orphans that inventories find.
//!
//! A job whose extent changes, or whose node is in doubt, is abandoned. It cannot be stopped, so its pieces are
//! counted until it ends, and then deleted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{ExtentId, Layout, NodeId, Piece, SessionId, Urgency, slot};
use weir_host::Instant;
use weir_wire::control::{Extent, ExtentState};
use weir_wire::node::{Build, Class, JobError, Selection, Source, Target};

use super::repair::Charge;
use crate::extents::{piece_bytes, slots};
use crate::membership::PieceFault;
use crate::state::{ControllerState, NodeCommand};

/// Replaced pieces stay for reads under way, and for the owner to take their heat. The longer time applies if
/// the owner has not confirmed the news.
const LINGER: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
const MAX_RELAYS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Repair,
    /// A move of a piece whose extent is whole, as in a drain. It has been promised no time, so it uses nothing of repair's.
    Move,
    Encode,
    Squeeze,
    /// A rewrite for a new policy.
    Convert,
}

impl Kind {
    /// These replace all of an extent's pieces, and need room for the new ones beside the old.
    pub const REWRITES: [Kind; 3] = [Kind::Encode, Kind::Squeeze, Kind::Convert];

    fn is_rewrite(self) -> bool {
        Self::REWRITES.contains(&self)
    }
}

struct Job {
    kind: Kind,
    extent: ExtentId,
    /// The version of the layout that it read from.
    version: u32,
    worker: NodeId,
    /// The layout to switch to, and the pieces of it that are being built.
    layout: Layout,
    new_pieces: Vec<Piece>,
    piece_bytes: u64,
    /// The length of the extent in the new layout.
    slots: u32,
    /// Only a repair has one.
    charge: Option<Charge>,
}

/// Whose fault the failure of a job is taken to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FailureCause {
    Sources,
    /// It may do better next time.
    Target(NodeId),
    /// It has tried every path to a source, so only another node could do better.
    IsolatedWorker(NodeId),
}

impl Job {
    /// `error` is the worker's answer, if there was one.
    fn cause_of(&self, error: Option<&JobError>) -> FailureCause {
        match error {
            Some(JobError::Unreadable { .. } | JobError::Inconsistent) => FailureCause::Sources,
            Some(JobError::Unreachable { .. }) => FailureCause::IsolatedWorker(self.worker),
            Some(JobError::Unwritable { piece, .. }) => {
                let target = self.new_pieces.iter().find(|new| new.id == *piece);
                FailureCause::Target(target.map_or(self.worker, |new| new.node))
            }
            Some(JobError::Node(_)) | None => FailureCause::Target(self.worker),
        }
    }
}

struct Replaced {
    at: Instant,
    /// The owner, and how far it must confirm its news to know of the switch.
    readers: Vec<(SessionId, u64)>,
    pieces: Vec<Piece>,
}

#[derive(Default)]
pub struct Jobs {
    all: BTreeMap<JobId, Job>,
    /// The jobs that have not been abandoned. An extent has one at most.
    by_extent: FxHashMap<ExtentId, JobId>,
    by_worker: FxHashMap<(NodeId, Kind), usize>,
    by_kind: FxHashMap<Kind, usize>,
    serial: u64,
    replaced: VecDeque<Replaced>,
}

impl Jobs {
    pub fn is_busy(&self, extent: ExtentId) -> bool {
        self.by_extent.contains_key(&extent)
    }

    pub fn is_moving(&self, extent: ExtentId) -> bool {
        self.by_extent.get(&extent).is_some_and(|job| self.all[job].kind == Kind::Move)
    }

    pub fn running_on(&self, node: NodeId, kind: Kind) -> usize {
        self.by_worker.get(&(node, kind)).copied().unwrap_or(0)
    }

    pub fn running(&self, kind: Kind) -> usize {
        self.by_kind.get(&kind).copied().unwrap_or(0)
    }
}

impl ControllerState {
    /// Where a job may read an extent. Faulty pieces and doubtful nodes are offered only if they may be needed.
    pub(super) fn source(&self, extent: &Extent) -> Source {
        let layout = &extent.layout;
        let good = layout.pieces().iter().filter(|&&piece| self.is_good(piece)).count();
        let is_plenty = good > layout.scheme().data_pieces();
        let offer = |&piece: &Piece| {
            let is_offered = self.is_good(piece) || (!is_plenty && self.may_be_readable(piece));
            (piece.id, is_offered.then(|| self.nodes[piece.node].record.profile.address.clone()))
        };
        Source {
            scheme: layout.scheme(),
            slots: slots(extent),
            pieces: layout.pieces().iter().map(offer).collect(),
            relays: self.relays(),
        }
    }

    /// The addresses of a few nodes from all over the cell. Each job gets others, so a retry has new paths to try.
    fn relays(&self) -> Vec<String> {
        let up = || self.nodes.iter().filter(|(_, node)| node.is_up());
        let step = up().count().div_ceil(MAX_RELAYS).max(1);
        let chosen = up().skip(self.jobs.serial as usize % step).step_by(step);
        chosen.map(|(_, node)| node.record.profile.address.clone()).collect()
    }

    pub(super) fn may_be_readable(&self, piece: Piece) -> bool {
        let node = &self.nodes[piece.node];
        (node.is_up() || node.answers(self.now)) && node.faults.get(&piece.id) != Some(&PieceFault::Wrong)
    }

    /// Has `worker` build the pieces of `layout` that the extent does not have yet. Only a squeeze has a `selection`.
    pub(super) fn start_job(
        &mut self,
        kind: Kind,
        id: ExtentId,
        layout: Layout,
        worker: NodeId,
        selection: Option<Selection>,
    ) {
        let extent = &self.extents.all[&id];
        let (mut targets, mut new_pieces) = (Vec::new(), Vec::new());
        for (index, &piece) in (0..).zip(layout.pieces()) {
            if !extent.layout.pieces().contains(&piece) {
                let node = &mut self.nodes[piece.node];
                node.building.insert(piece.id);
                targets.push(Target { index, piece: piece.id, address: node.record.profile.address.clone() });
                new_pieces.push(piece);
            }
        }
        let charge = (kind == Kind::Repair).then(|| self.charge_repair(id, new_pieces.len()));
        let class = match charge.map(|charge| charge.urgency) {
            Some(Urgency::Urgent) => Class::UrgentRepair,
            Some(Urgency::Normal) => Class::Repair,
            None => Class::Background,
        };
        let extent = &self.extents.all[&id];
        let slots = selection.as_ref().map_or(slots(extent), |selection| selection.live.stored_slots());
        let build = Build { source: self.source(extent), selection, scheme: layout.scheme(), targets, class };
        let piece_bytes = slot::piece_bytes(layout.scheme().piece_slots(slots));
        let job = Job {
            kind,
            extent: id,
            version: extent.version,
            worker,
            layout,
            new_pieces,
            piece_bytes,
            slots,
            charge,
        };
        // A repair's homes are in the space map since they were planned.
        if kind.is_rewrite() {
            self.reserve_rewrite(&job.layout, piece_bytes);
        }

        let jobs = &mut self.jobs;
        jobs.serial += 1;
        let job_id = JobId(jobs.serial);
        *jobs.by_kind.entry(kind).or_default() += 1;
        *jobs.by_worker.entry((worker, kind)).or_default() += 1;
        let other = jobs.by_extent.insert(id, job_id);
        assert!(other.is_none(), "extent {id} has two jobs");
        jobs.all.insert(job_id, job);
        self.commands.push((worker, NodeCommand::Build(job_id, build)));
    }

    /// `outcome` is the worker's answer, if there was one.
    pub fn job_ended(&mut self, job_id: JobId, outcome: Option<Result<(), JobError>>) {
        let job = self.jobs.all.remove(&job_id).expect("a job ends once");
        self.jobs.by_kind.entry(job.kind).and_modify(|count| *count -= 1);
        self.jobs.by_worker.entry((job.worker, job.kind)).and_modify(|count| *count -= 1);
        match job.charge {
            Some(charge) if outcome == Some(Ok(())) => self.repairs.progress.note_done(charge.cell_seconds),
            Some(charge) => self.repairs.pace.refund(charge.gap),
            None => {}
        }
        let is_wanted = self.jobs.by_extent.get(&job.extent) == Some(&job_id);
        if is_wanted {
            self.jobs.by_extent.remove(&job.extent);
            self.stop_building(job.kind, &job.layout, &job.new_pieces, job.piece_bytes);
        }

        let is_unchanged =
            self.extents.all.get(&job.extent).is_some_and(|extent| extent.version == job.version);
        if is_wanted && is_unchanged && outcome == Some(Ok(())) && self.stale_store().is_none() {
            self.switch(job);
            return self.dispatch();
        }
        for &piece in &job.new_pieces {
            if is_wanted {
                self.add_pending_delete(piece, job.piece_bytes);
            }
            let node = &mut self.nodes[piece.node];
            node.unsettled.delete(piece.id);
            if outcome != Some(Ok(())) {
                node.inventory.expect_leak(self.now);
            }
        }
        if is_wanted {
            let error = outcome.and_then(Result::err);
            tracing::debug!(extent = %job.extent, kind = ?job.kind, ?error, "a job has failed");
            let cause = job.cause_of(error.as_ref());
            match job.kind {
                Kind::Repair | Kind::Move => {
                    let description = self.describe_failure(&job, error);
                    self.repair_failed(job.extent, cause, description);
                }
                Kind::Encode => self.encoding_failed(job.extent, cause != FailureCause::Sources),
                Kind::Convert => self.conversions.note_failure(self.now),
                // The snapshot's owner will ask again.
                Kind::Squeeze => self.consider_for_encoding(job.extent, self.now),
            }
        }
        self.dispatch();
    }

    /// Completes the sentence "The repair keeps failing".
    fn describe_failure(&self, job: &Job, error: Option<JobError>) -> String {
        let worker = self.nodes[job.worker].name();
        let holder_of = |piece| self.nodes.iter().find(|(_, node)| node.pieces.contains_key(&piece));
        match error {
            Some(JobError::Unreachable { piece }) if let Some((_, source)) = holder_of(piece) => {
                format!("because {worker} cannot reach {}, directly or through another node", source.name())
            }
            Some(error) => format!("on {worker}: {error}"),
            None => format!("because {worker} does not answer the controller"),
        }
    }

    fn switch(&mut self, job: Job) {
        let id = job.extent;
        let is_optional = self.repairs.pending.get(&id).is_some_and(|repair| repair.is_optional);
        let keeper = self.keeper_of(id);
        let raw_bytes_before = self.volumes[keeper].kept.raw_bytes;
        let old = self.take_extent(id);
        let new = Extent {
            version: old.version + 1,
            layout: job.layout,
            state: ExtentState::Sealed { slots: job.slots },
            squeezed_from: old.squeezed_from.or((job.kind == Kind::Squeeze).then_some(slots(&old))),
            ..old.clone()
        };
        let replaced = old.layout.pieces().iter().filter(|piece| !new.layout.pieces().contains(piece));
        let pieces: Vec<Piece> = replaced.copied().collect();
        assert!(
            job.kind.is_rewrite() || pieces.len() == job.new_pieces.len(),
            "a repair of extent {id} would delete a piece that it has not replaced"
        );
        pieces.iter().for_each(|&piece| self.add_pending_delete(piece, piece_bytes(&old)));
        job.new_pieces.iter().for_each(|piece| self.nodes[piece.node].inventory.note_final(piece.id));
        match job.kind {
            Kind::Move if is_optional => self.rebalancing.report.moved_bytes += job.piece_bytes,
            Kind::Repair | Kind::Move => {
                self.counters.pieces_rebuilt += job.new_pieces.len() as u64;
                self.repairs.repaired_bytes += slot::bytes_of(slots(&new));
            }
            Kind::Encode => {
                self.counters.extents_encoded += 1;
                self.encoding.is_failing = false;
            }
            Kind::Convert => {}
            Kind::Squeeze => {
                self.counters.extents_squeezed += 1;
                self.counters.squeezed_bytes += slot::bytes_of(job.slots);
            }
        }
        self.put_extent(id, new);
        match job.kind {
            Kind::Squeeze => self.discount_squeezed_garbage(keeper, raw_bytes_before),
            _ => self.shrink_unreported_garbage(keeper, raw_bytes_before),
        }
        let told = self.tell_readers_of_move(id).into_iter();
        let readers = told.map(|session| (session, self.sessions[&session].notifications.end())).collect();
        self.jobs.replaced.push_back(Replaced { at: self.now, readers, pieces });
    }

    pub fn release_replaced_pieces(&mut self) {
        while let Some(front) = self.jobs.replaced.front() {
            let is_known = front.readers.iter().all(|&(session, end)| {
                self.sessions.get(&session).is_none_or(|session| session.notifications.has_confirmed(end))
            });
            if !self.room.space.under_pressure
                && self.now - front.at < if is_known { LINGER.0 } else { LINGER.1 }
            {
                break;
            }
            front.pieces.iter().for_each(|piece| self.nodes[piece.node].unsettled.delete(piece.id));
            self.jobs.replaced.pop_front();
        }
    }

    pub fn abandon_job_on(&mut self, extent: ExtentId) {
        let Some(job) = self.jobs.by_extent.remove(&extent).map(|job| &self.jobs.all[&job]) else { return };
        let (kind, layout, pieces, bytes) =
            (job.kind, job.layout.clone(), job.new_pieces.clone(), job.piece_bytes);
        self.stop_building(kind, &layout, &pieces, bytes);
        pieces.into_iter().for_each(|piece| self.add_pending_delete(piece, bytes));
        if kind.is_rewrite() {
            self.consider_for_encoding(extent, Instant::default());
        }
    }

    /// Abandons a rewrite that would give the extent a scheme that its policy no longer allows.
    pub fn abandon_outdated_rewrite(&mut self, extent: ExtentId) {
        let job = self.jobs.by_extent.get(&extent).map(|job| &self.jobs.all[job]);
        if job.is_some_and(|job| job.kind.is_rewrite() && !self.policy_of(extent).allows(job.layout.scheme()))
        {
            self.abandon_job_on(extent);
        }
    }

    /// A piece that was built before its node restarted may be gone, and no inventory would have judged it.
    pub fn abandon_jobs_of(&mut self, node: NodeId) {
        let involves =
            |job: &Job| job.worker == node || job.new_pieces.iter().any(|piece| piece.node == node);
        let wanted = self.jobs.by_extent.iter().filter(|(_, job)| involves(&self.jobs.all[job]));
        for extent in wanted.map(|(&extent, _)| extent).collect::<Vec<_>>() {
            self.abandon_job_on(extent);
        }
    }

    fn stop_building(&mut self, kind: Kind, layout: &Layout, new_pieces: &[Piece], piece_bytes: u64) {
        new_pieces.iter().for_each(|piece| _ = self.nodes[piece.node].building.remove(&piece.id));
        if kind.is_rewrite() {
            self.unreserve_rewrite(layout, piece_bytes);
        }
    }
}
