//! Starting the background work that has become possible, and taking in its results.

use weir_core::compat::Gate;
use weir_core::{ExtentId, NodeId, Piece, PieceId, slot};
use weir_host::Instant;
use weir_wire::control::refit::{NotRefitted, Refitted};
use weir_wire::control::versions::{Squeeze, Squeezed};
use weir_wire::control::{Examined, Refusal};
use weir_wire::node::{Announce, JobError, Scrubbed};

use super::ControllerState;
use crate::background::{
    Evidence, Forecast, Job, Kind, Rebalancing, RepairEffect, Repairs, Resources, Rewrites,
};
use crate::context::JobId;
use crate::extents::{is_open, piece_bytes};
use crate::membership::PieceFault;
use crate::space::Backlog;

impl ControllerState {
    /// This is for the frequent steps. What they leave undone is started by a later one, or by the next tick.
    pub(super) fn dispatch_unless_just_done(&mut self) {
        if self.cx.now - self.dispatched_at >= self.cx.patience {
            self.dispatch();
        }
    }

    /// Starts whatever has become possible. When nothing has, this costs one look at each node.
    ///
    /// Every tick calls it. The steps that usually make more work possible call it too, so that it need not wait.
    pub(super) fn dispatch(&mut self) {
        self.dispatched_at = self.cx.now;
        self.with_repairs(|repairs, env| repairs.plan_repairs(env));
        self.update_admission();
        self.nodes.start_inventories(&mut self.cx, &self.cell);
        if Gate::<10>::open(self.cell.version_of_slots(&self.cx)).is_ok() {
            self.rewrites.refits.look_at_checkpoints(
                &self.cx,
                &mut self.volumes,
                &self.versions,
                &self.extents,
            );
        }
        if self.nodes.may_change_disks(self.cx.now, &self.cell) {
            self.jobs.release_replaced_pieces(self.cx.now, &self.sessions, &mut self.space);
            self.space.send_batches(&mut self.cx, &self.nodes, self.jobs.pieces_being_built());
            self.with_repairs(|repairs, env| repairs.start_repairs(env));
            let (rewrites, _, repairs, mut env) = self.background();
            rewrites.start_rewrites(&mut env, repairs);
            self.start_refits();
            self.scrubbing.examinations.ask_a_gateway(&mut self.cx, &mut self.sessions, &self.extents);
            self.scrubbing.start_scrubs(&mut self.cx, &self.nodes, &self.extents, &self.jobs, &self.repairs);
        }
    }

    pub(super) fn repair_forecast(&mut self) -> Forecast {
        let fragile = self.rewrites.refits.fragile(self.cx.now, &self.cell, &self.sessions);
        self.with_repairs(|repairs, env| repairs.repair_forecast(env, fragile))
    }

    pub(super) fn rebalance(&mut self) {
        let may_change_disks = self.nodes.may_change_disks(self.cx.now, &self.cell);
        let (_, rebalancing, repairs, mut env) = self.background();
        for (id, planned) in rebalancing.next_round(&mut env, repairs, may_change_disks) {
            self.with_repairs(|repairs, env| repairs.move_good_piece(env, id, planned));
        }
        let (_, rebalancing, repairs, mut env) = self.background();
        if let Some((id, planned)) = rebalancing.next_emergency_move(&mut env, repairs, may_change_disks) {
            self.with_repairs(|repairs, env| repairs.move_good_piece(env, id, planned));
        }
    }

    /// Takes a step that plans or starts repairs, and then applies its effects on encoding.
    pub(super) fn with_repairs<T>(&mut self, step: impl FnOnce(&mut Repairs, &mut Resources) -> T) -> T {
        let (_, _, repairs, mut env) = self.background();
        let result = step(repairs, &mut env);
        for effect in self.repairs.take_effects() {
            match effect {
                RepairEffect::RewriteAbandoned(id) => self.consider_for_encoding(id, Instant::default()),
                RepairEffect::Recovered(id) => {
                    self.rewrites.resume_encoding(&self.cx, &self.volumes, &self.versions, &self.extents, id)
                }
            }
        }
        result
    }

    /// Splits the state into the parts that start jobs, and the resources that they need.
    pub(super) fn background(&mut self) -> (&mut Rewrites, &mut Rebalancing, &mut Repairs, Resources<'_>) {
        let Self { cx, cell, nodes, volumes, versions, extents, sessions, space, jobs, .. } = self;
        let env = Resources { cx, cell, nodes, volumes, versions, extents, sessions, space, jobs };
        (&mut self.rewrites, &mut self.rebalancing, &mut self.repairs, env)
    }

    pub fn squeeze(&mut self, call: Squeeze) -> Result<Squeezed, Refusal> {
        self.check_owner(call.volume, call.epoch)?;
        if self.rewrites.flushes.is_switched_on {
            return Ok(Squeezed::NotYet);
        }
        let (answer, is_queued) = self.rewrites.queue_squeeze(
            &self.cx,
            &self.volumes,
            &self.versions,
            &self.extents,
            &self.space,
            call,
        )?;
        if is_queued {
            self.dispatch();
        }
        Ok(answer)
    }

    /// Begins a pass over all data, and returns its number.
    pub fn start_scrub(&mut self) -> u64 {
        let pass = self.scrubbing.begin_pass(&self.nodes, &self.extents, &self.space);
        self.dispatch();
        pass
    }

    /// `outcome` is the node's answer, if there was one.
    pub fn scrubbed(&mut self, id: NodeId, pass: Option<u64>, mut outcome: Option<Scrubbed>) {
        outcome.iter_mut().for_each(|it| it.damaged.retain(|&piece| !self.jobs.salvages.keeps(piece)));
        self.jobs.salvages.rereading.note_scrub(self.cx.now, pass);
        self.scrubbing.note_scrubbed(self.cx.now, (&self.nodes, &self.space), id, pass, outcome.as_ref());
        for piece in outcome.into_iter().flat_map(|scrubbed| scrubbed.damaged) {
            self.mark_faulty(id, piece, PieceFault::Damaged);
        }
        self.dispatch();
    }

    /// `outcome` is the worker's answer, if there was one.
    pub fn parity_checked(
        &mut self,
        pass: Option<u64>,
        extent: ExtentId,
        outcome: Option<Result<Vec<PieceId>, JobError>>,
    ) {
        let wrong = self.scrubbing.note_parity_checked(&mut self.cx, &self.extents, pass, extent, outcome);
        self.rebuild_wrong_pieces(extent, wrong);
    }

    pub fn examined(&mut self, Examined { session, extent: id, version, findings, .. }: Examined) {
        if !self.scrubbing.examinations.note_answer(session, id) {
            return;
        }
        match self.extents.get(&id) {
            Some(extent) if extent.version == version => {
                self.jobs.salvages.verifications.note_examined(id, &findings);
                let wrong = self.scrubbing.note_examined(&mut self.cx, id, extent, &findings);
                self.rebuild_wrong_pieces(id, wrong);
            }
            Some(_) => self.scrubbing.examinations.want(id),
            None => {}
        }
    }

    fn start_refits(&mut self) {
        let Self { cx, cell, nodes, volumes, versions, extents, sessions, space, jobs, .. } = self;
        let mut env = Resources { cx, cell, nodes, volumes, versions, extents, sessions, space, jobs };
        self.rewrites.start_refits(&mut env, &self.repairs, self.scrubbing.inconsistent());
    }

    pub fn refitted(&mut self, Refitted { session, piece, outcome, .. }: Refitted) {
        let Some(job) = self.rewrites.refits.take_answered(session, piece) else { return };
        let extent = self.jobs.note_refitted(job, outcome.ok().flatten());
        if let (Some(id), Err(NotRefitted::Disputed)) = (extent, outcome) {
            self.scrubbing.record_inconsistency(&mut self.cx, id);
        }
        self.finish_job(job, outcome.is_ok().then_some(Ok(())));
    }

    pub(super) fn give_up_unanswered_refits(&mut self) {
        for job in self.rewrites.refits.take_unanswered(self.cx.now, &self.sessions) {
            self.finish_job(job, None);
        }
    }

    fn rebuild_wrong_pieces(&mut self, extent: ExtentId, wrong: Vec<Piece>) {
        for piece in wrong {
            // A job that has begun since the check may be decoding from it.
            self.abandon_job_on(extent);
            self.repairs.end_dispute(&mut self.cx, extent);
            self.scrubbing.record_wrong_parity(&mut self.cx, piece.id);
            self.mark_faulty(piece.node, piece.id, PieceFault::Wrong);
        }
        self.dispatch();
    }

    pub fn announcements_of(&self, job_id: JobId) -> Vec<(NodeId, Announce)> {
        self.jobs.announcements(&self.nodes, job_id)
    }

    /// `outcome` is the worker's answer, if there was one.
    pub fn job_ended(&mut self, job_id: JobId, outcome: Option<Result<(), JobError>>) {
        if outcome != Some(Ok(())) || !self.jobs.start_check(&mut self.cx, job_id) {
            self.finish_job(job_id, outcome);
        }
    }

    pub fn job_checked(&mut self, job_id: JobId, evidence: Evidence) {
        if let Some(has_passed) = self.jobs.note_evidence(self.cx.now, &self.nodes, job_id, evidence) {
            self.finish_job(job_id, has_passed.then_some(Ok(())));
        }
    }

    fn finish_job(&mut self, job_id: JobId, outcome: Option<Result<(), JobError>>) {
        let (job, is_wanted) = self.jobs.finish(&mut self.space, job_id);
        let has_succeeded = outcome == Some(Ok(()));
        self.repairs.note_job_ended(&job, has_succeeded);
        let is_unchanged = self.extents.get(&job.extent).is_some_and(|extent| extent.version == job.version);
        let is_trusted = self.cell.stale_store(self.cx.now).is_none();
        if is_wanted && is_unchanged && has_succeeded && is_trusted && self.clear_way_for(&job) {
            self.failing_jobs.note_success(self.cx.now);
            self.switch(&job);
        } else {
            self.discard_new_pieces(&job, is_wanted, has_succeeded);
            if is_wanted {
                self.job_failed(&job, outcome.and_then(Result::err));
            }
        }
        self.dispatch();
    }

    fn discard_new_pieces(&mut self, job: &Job, is_wanted: bool, has_succeeded: bool) {
        for &piece in &job.new_pieces {
            // Those of an abandoned job have been pending deletes since it was abandoned.
            if is_wanted {
                self.space.add_pending_delete(&self.nodes, piece, job.piece_bytes);
            }
            self.space.allow_delete(piece);
            if !has_succeeded {
                self.nodes.expect_orphan(self.cx.now, piece.node);
            }
        }
    }

    fn job_failed(&mut self, job: &Job, error: Option<JobError>) {
        tracing::debug!(extent = %job.extent, kind = ?job.kind, ?error, "a job has failed");
        if let Some(piece) = job.former_piece {
            return self.jobs.salvages.note_copying_failed(self.cx.now, piece, error.as_ref());
        }
        let cause = job.cause_of(error.as_ref());
        self.jobs.salvages.note_failure(job.extent, error.as_ref());
        if job.has_met_disagreement(error.as_ref()) {
            self.repairs.note_dispute(&mut self.cx, job.extent);
            self.scrubbing.examinations.want(job.extent);
        } else if let Some(JobError::Unreadable { at }) = error {
            self.repairs.note_unreadable(job.extent, at);
        }
        let description = job.describe_failure(&self.nodes, error);
        self.failing_jobs.note_failure(self.cx.now, "every repair, encoding and move fails", &description);
        if job.kind.is_rewrite() {
            self.repairs.wide.note_failure(self.cx.now, job.extent, description);
            self.rewrites.rewrite_failed(&self.cx, &self.volumes, &self.versions, &self.extents, job, cause);
        } else {
            self.with_repairs(|repairs, env| repairs.repair_failed(env, job.extent, cause, description));
        }
    }

    /// Gives an extent the layout that a job has built, and tells the gateways that read it.
    fn switch(&mut self, job: &Job) {
        if let Some(old) = job.former_piece {
            return self.switch_former_piece(job, old);
        }
        let id = job.extent;
        let is_rebalancing = self.repairs.is_optional(id);
        let keeper = self.versions.keeper_of(&self.extents, id);
        let raw_bytes_before = self.volumes[keeper].kept.raw_bytes;
        self.repairs.end_dispute(&mut self.cx, id);
        let old = self.take_extent(id);
        let (new, replaced) = job.switched(&old);
        if let Some(reading) = job.reading.clone() {
            self.jobs.salvages.rereading.note_reading(self.cx.now, id, reading);
        }
        self.follow_losses(id, Some(&old), Some(&new));
        for &piece in &replaced {
            self.let_go_of(piece, piece_bytes(&old));
        }
        job.new_pieces.iter().for_each(|&piece| self.nodes.note_final_piece(piece));
        match job.kind {
            Kind::Move if is_rebalancing => self.rebalancing.note_moved(job.piece_bytes),
            Kind::Repair | Kind::Move => {
                self.counters.pieces_rebuilt += job.new_pieces.len() as u64;
                self.repairs.note_repaired(slot::bytes_of(job.slots));
            }
            Kind::Encode => {
                self.counters.extents_encoded += 1;
                self.rewrites.encoding_succeeded();
            }
            Kind::Convert | Kind::Refit | Kind::MoveFormer => {}
            Kind::Squeeze => {
                self.counters.extents_squeezed += 1;
                self.counters.squeezed_bytes += slot::bytes_of(job.slots);
            }
        }
        if is_open(&old) && !is_open(&new) {
            self.seal_pieces(id, &old, &new);
        }
        self.put_extent(id, new);
        match job.kind {
            _ if is_open(&old) => {}
            Kind::Squeeze => self.volumes.discount_squeezed_garbage(keeper, raw_bytes_before),
            _ => {
                self.volumes.shrink_unreported_garbage(&mut self.cx, &self.sessions, keeper, raw_bytes_before)
            }
        }
        let told = self.versions.tell_readers_of_move(
            &mut self.cx,
            &mut self.sessions,
            &self.volumes,
            &self.extents,
            id,
        );
        self.jobs.keep_replaced(self.cx.now, &self.sessions, told, replaced);
    }

    pub(super) fn abandon_job_on(&mut self, extent: ExtentId) {
        if self.jobs.abandon(&self.nodes, &mut self.space, extent) {
            self.consider_for_encoding(extent, Instant::default());
        }
    }

    /// A piece that was built before its node restarted may be gone, and no inventory would have checked it.
    pub(super) fn abandon_jobs_of(&mut self, node: NodeId) {
        for extent in self.jobs.involving(node) {
            self.abandon_job_on(extent);
            // If the node was only to check the job, no recheck of the node reaches the extent.
            self.repairs.queue_repair(extent);
        }
    }

    /// Abandons a rewrite that would give the extent a scheme that its policy no longer allows.
    pub(super) fn abandon_outdated_rewrite(&mut self, extent: ExtentId) {
        let scheme = self.jobs.scheme_being_built(extent);
        if scheme.is_some_and(|scheme| {
            !self.versions.policy_of(&self.volumes, &self.extents, extent).allows(scheme)
        }) {
            self.abandon_job_on(extent);
        }
    }

    pub(super) fn consider_for_encoding(&mut self, id: ExtentId, sealed_at: Instant) {
        self.rewrites.consider_for_encoding(
            &self.cx,
            &self.volumes,
            &self.versions,
            &self.extents,
            id,
            sealed_at,
        )
    }

    pub(super) fn recheck_on(&mut self, node: NodeId, ids: Vec<ExtentId>) {
        self.with_repairs(|repairs, env| repairs.recheck_on(env, node, ids))
    }

    pub(super) fn update_health(&mut self, id: ExtentId) {
        self.with_repairs(|repairs, env| repairs.update_health(env, id))
    }

    pub(super) fn backlog(&self) -> Backlog {
        self.rewrites.backlog(self.cx.now, &self.cell, &self.nodes, &self.space, &self.jobs, &self.repairs)
    }
}
