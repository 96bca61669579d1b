//! What a change in a node means for the rest of the state.
//!
//! `Membership` decides what a node's state is, and returns what has changed. The steps here pass that on to the
//! space accounts, the jobs and the repairs.

use weir_commands::admin::MaintainNode;
use weir_core::compat::{Added, Gate};
use weir_core::{NodeId, Piece, PieceId};
use weir_wire::control::{Heartbeat, HeartbeatReply, Notification, Refusal};
use weir_wire::node::PieceList;
use weir_wire::types::disk::{DiskReport, Tier};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::context::SealDeleteBatch;
use crate::membership::{Comparison, Finding, GivenUp, Hidden, NodeChange, PieceFault, Registration};
use crate::space::{BeforeDrain, DrainOutcome};

/// The dry run of a drain takes about 13 µs for each.
const MAX_PIECES_TRIED_AT_ONCE: usize = 8192;

impl ControllerState {
    pub fn heartbeat(&mut self, beat: Heartbeat) -> Result<HeartbeatReply, Refusal> {
        if self.has_unneeded_disks(&beat) {
            return Err(Refusal::FalseStart(Gate::ALWAYS));
        }
        for &metadata_version in beat.seen.iter().chain(&beat.relayed) {
            self.cell.validate_store(&mut self.cx, &beat.profile.name, Some(metadata_version))?;
        }
        if self.is_led_elsewhere() {
            return Err(Refusal::StaleStore);
        }
        let is_repair_target = |id| self.repairs.planned_for(id).next().is_some();
        self.nodes.admit_node(&self.cx, &self.cell, &beat, is_repair_target).map_err(Refusal::Invalid)?;
        self.nodes.admit_disks(self.cx.now, &beat).map_err(|refusal| {
            // This refusal would make the node close its disks. As mere text, it does not.
            if self.may_need_copy_of(&beat.profile.name) {
                Refusal::Invalid(refusal.to_string())
            } else {
                refusal
            }
        })?;
        let registered = self.nodes.register(&mut self.cx, &self.cell, &beat);
        if self.has_nodes() {
            self.cell.note_node(&mut self.cx);
        }
        let Some((id, registration)) = registered else {
            return Ok(self.heartbeat_reply(false));
        };
        self.follow_registration(id, registration);
        if beat.seen.is_some() {
            self.cell.note_known_to_a_member();
        }

        self.nodes.note_ack(&self.cx, id, &beat);
        let change = self.nodes.note_heartbeat(&mut self.cx, &mut self.counters, id, &beat);
        self.follow_node_change(id, change);
        self.note_copy_room(&beat.profile.name, beat.disks.copy_room.get().copied());
        self.space.note_free_entries(id, beat.disks.free_entries.get().copied());
        beat.cached_pieces.get().inspect(|cached| self.note_cached_pieces(id, cached));
        let disks = self.nodes.update_disks(&mut self.cx, id, beat.disks);
        self.recheck_on(id, disks.extents);
        if disks.affects_node {
            self.abandon_jobs_of(id);
            self.node_has_changed(id);
        }
        self.end_word_if_outdated(id);
        for piece in beat.damaged {
            self.mark_faulty(id, piece, PieceFault::Damaged);
        }
        self.review_validation();
        self.nodes.start_inventory(&mut self.cx, &self.cell, id);
        let released = Added::if_switched_on(self.cell.cluster_version(), self.flash.take_released(id));
        let reconciled = self.nodes[id].inventory.compared == Some(beat.incarnation);
        Ok(HeartbeatReply { released, ..self.heartbeat_reply(reconciled) })
    }

    /// Whether one of the cell's nodes runs on other disks than its own, which nobody needs. It has joined another store with
    /// them and been given no piece there, or they are a retired node's.
    fn has_unneeded_disks(&self, beat: &Heartbeat) -> bool {
        let is_unused =
            |disk: &DiskReport| !disk.state.is_lost() && (disk.tier == Tier::Flash || disk.used_bytes == 0);
        let has_made_a_false_start = || {
            beat.seen.is_some_and(|seen| seen.store != self.cx.metadata_version.store)
                && self.has_had_volumes()
                && beat.disks.each.iter().all(is_unused)
        };
        // Another backup may name the pieces on them.
        let are_retired = || self.nodes.are_retired(beat.disk) && self.cell.kept_below() == PieceId(0);
        self.is_validated()
            && self.nodes.is_named_and(&beat.profile.name, |node| {
                node.record.disk != beat.disk && !node.record.forgotten && !node.answers(self.cx.now)
            })
            && (has_made_a_false_start() || are_retired())
    }

    fn heartbeat_reply(&self, reconciled: bool) -> HeartbeatReply {
        HeartbeatReply {
            restoration: Default::default(),
            confirms_blank_files: Added::default(),
            released: Added::default(),
            metadata_version: self.cx.metadata_version,
            settings: self.space.settings(),
            reconciled,
            is_provisional: match self.may_spread_versions() {
                true => Added::default(),
                false => Added::always(()),
            },
        }
    }

    fn follow_registration(&mut self, id: NodeId, registration: Registration) {
        match registration {
            Registration::Unchanged => {}
            Registration::New => {
                self.describe_node(id);
                self.measure_members();
            }
            Registration::Restarted(change) => {
                self.nodes.ids().for_each(|other| self.end_word_on(other));
                self.follow_node_change(id, change);
                self.describe_node(id);
                self.measure_members();
            }
            Registration::Resized { has_shrunk } => {
                // A job's piece may have been on the disk that is gone, and no inventory checks a piece that is
                // being built.
                self.abandon_jobs_of(id);
                if has_shrunk {
                    self.with_repairs(|repairs, env| repairs.forget_plans_for(env, id));
                }
                self.node_has_changed(id);
            }
        }
    }

    pub(super) fn watch_nodes(&mut self) {
        let elapsed = self.nodes.begin_watch(self.cx.now);
        self.nodes.forget_old_late_reports(self.cx.now);
        self.space.set_late_nodes(self.nodes.late());
        // Nodes that refuse this store have not failed, and nothing may be rebuilt from one that may yet be refused.
        let may_give_up = self.is_validated();
        for id in self.nodes.ids() {
            let change = self.nodes.count_down_maintenance(&mut self.cx, id, elapsed);
            self.follow_node_change(id, change);
            let change = self.nodes.check_silence(&mut self.cx, id, elapsed, may_give_up);
            self.follow_node_change(id, change);
            self.end_word_if_outdated(id);
            if may_give_up {
                self.nodes.ping_if_due(&mut self.cx, id);
                self.nodes.check_isolation_if_due(&mut self.cx, id);
                self.nodes.record_downtime(&mut self.cx, id);
            }
        }
    }

    pub fn note_isolation(&mut self, id: NodeId, hidden: Hidden) {
        let change = self.nodes.note_isolation(&mut self.cx, id, hidden);
        self.follow_node_change(id, change);
        if hidden != Hidden::No {
            let running = self.sessions.iter().filter(|(_, it)| it.steady_for(self.cx.now).is_some());
            for session in Vec::from_iter(running.map(|(&session, _)| session)) {
                self.sessions.tell(&mut self.cx, session, Notification::TryNode(Gate::ALWAYS, id));
            }
        }
    }

    pub fn note_call(&mut self, id: NodeId, is_answered: bool) {
        let change = self.nodes.note_call(&mut self.cx, id, is_answered);
        self.follow_node_change(id, change);
    }

    #[cfg(test)]
    pub fn inventory_taken(&mut self, id: NodeId, serial: u64, piece_list: Option<PieceList>) {
        let mut comparison = piece_list.as_ref().map(|list| self.nodes.begin_comparison(id, &list.pieces));
        while comparison.as_mut().is_some_and(|comparison| self.nodes.sift(&self.extents, id, comparison)) {}
        self.inventory_sifted(id, serial, piece_list.zip(comparison));
    }

    /// `answer` is the node's, if there was one.
    pub fn inventory_sifted(&mut self, id: NodeId, serial: u64, answer: Option<(PieceList, Comparison)>) {
        let (piece_list, comparison) = answer.unzip();
        let accepted = self.nodes.accept_inventory(self.cx.now, &self.cell, id, serial, piece_list);
        let Some(((mut held, too_new), comparison)) = accepted.zip(comparison) else {
            return;
        };
        let (mut changed, mut unsealed) = (Vec::new(), Vec::new());
        for (piece, finding) in self.nodes.compare_pieces(&self.extents, id, comparison, &too_new) {
            match finding {
                Finding::Faulty(fault) => changed.extend(self.nodes.note_fault(id, piece, fault)),
                Finding::Unsealed { slots, spare_bytes } => unsealed.push((piece, slots, spare_bytes)),
                Finding::Found(extent) => {
                    self.nodes.clear_fault(Piece { id: piece, node: id });
                    changed.push(extent);
                }
            }
        }
        self.recheck_on(id, changed);
        let change = self.nodes.finish_inventory(&mut self.cx, id);
        self.follow_node_change(id, change);
        self.jobs.salvages.sift_inventory(id, &mut held);
        self.credits.sift_inventory(&mut held);
        // Such a piece may be a successor's. Its deletion waits until this change is saved, which nothing is once there is one.
        let next = self.space.next_piece_id();
        if held.iter().any(|it| it.piece >= next && !self.space.is_foreign(&self.cell, it.piece)) {
            self.cell.save(&mut self.cx);
        }
        self.space.collect_orphans(&self.cell, &self.nodes, self.jobs.pieces_being_built(), id, &held);
        // That has counted the kept room afresh, and these may add to it.
        for (piece, slots, spare_bytes) in unsealed {
            self.space.seal_piece(id, piece, slots, spare_bytes);
        }
        if self.space.misplaced_bytes_on(id) > 0 {
            self.nodes.expect_orphan(self.cx.now, id);
        }
        self.dispatch();
    }

    /// `faulty` is the node's answer, if there was one. It lists the pieces that could not be sealed.
    pub fn batch_finished(&mut self, id: NodeId, batch: SealDeleteBatch, faulty: Option<Vec<PieceId>>) {
        let Some(faulty) = faulty else { return self.space.retry_batch(self.cx.now, id) };
        self.space.confirm_batch(id, batch);
        faulty.into_iter().for_each(|piece| self.mark_faulty(id, piece, PieceFault::Missing));
        self.dispatch_unless_just_done();
    }

    fn follow_node_change(&mut self, id: NodeId, change: NodeChange) {
        if change == NodeChange::Lost {
            self.space.write_off_deletions(id);
        }
        if change != NodeChange::None {
            self.node_has_changed(id);
        }
    }

    /// Draws the consequences of a change in the node's state or record, for everything that it holds.
    fn node_has_changed(&mut self, id: NodeId) {
        self.describe_node(id);
        self.measure_members();
        self.space.note_fault(self.cx.now);
        if !self.nodes[id].is_up() {
            self.abandon_jobs_of(id);
        }
        self.with_repairs(|repairs, env| repairs.recheck_node(env, id));
    }

    /// Tells the space map and the gateways what the node is now.
    pub(super) fn describe_node(&mut self, id: NodeId) {
        let spec = self.nodes.publish(&mut self.cx, id);
        self.space.set_node(id, spec);
    }

    /// Notes a fault in a piece, unless no layout names the piece any more.
    pub(super) fn mark_faulty(&mut self, id: NodeId, piece: PieceId, fault: PieceFault) {
        if let Some(extent) = self.nodes.note_fault(id, piece, fault) {
            self.recheck_on(id, vec![extent]);
        }
    }

    pub fn maintain_node(&mut self, call: MaintainNode) -> Result<(), AdminError> {
        let id =
            self.nodes.start_maintenance(&mut self.cx, self.volumes.copies_in_use(), &self.extents, call)?;
        self.describe_node(id);
        self.with_repairs(|repairs, env| repairs.forget_plans_for(env, id));
        self.follow_cordon(id);
        Ok(())
    }

    pub fn prepare_drain(&mut self, name: &str) -> BeforeDrain {
        let is_long = |&id: &NodeId| {
            self.nodes[id].pieces.len() > MAX_PIECES_TRIED_AT_ONCE && !self.nodes[id].is_leaving()
        };
        match self.nodes.named(name).ok().filter(is_long) {
            Some(id) => self.space.prepare_long_drain(self.cx.now, &self.volumes, id),
            None => BeforeDrain::Nothing,
        }
    }

    pub fn is_trying_a_drain(&self) -> bool {
        self.space.has_trial_running()
    }

    pub fn note_drain_outcome(&mut self, outcome: DrainOutcome) {
        self.space.note_drain_outcome(self.cx.now, outcome);
    }

    pub fn drain_node(&mut self, name: &str) -> Result<(), AdminError> {
        let now = self.cx.now;
        let check =
            |nodes: &_, withdrawal| self.space.check_can_withdraw(now, &self.volumes, nodes, withdrawal);
        if let Some(id) = self.nodes.start_drain(&mut self.cx, name, check)? {
            // Otherwise it could look empty, and be taken away just as a layout is switched to a piece on it.
            self.abandon_jobs_of(id);
            self.follow_cordon(id);
        }
        Ok(())
    }

    pub fn resume_node(&mut self, name: &str) -> Result<(), AdminError> {
        let may_hold_more = self.may_have_unread_extent(self.nodes.named(name)?);
        let id = self.nodes.uncordon(&mut self.cx, name, may_hold_more)?;
        self.follow_cordon(id);
        Ok(())
    }

    /// An operator has cordoned the node, or has ended that.
    fn follow_cordon(&mut self, id: NodeId) {
        self.node_has_changed(id);
        self.dispatch();
    }

    pub fn forget_node(&mut self, name: &str, even_with_last_copies: bool) -> Result<(), AdminError> {
        // Such a node is not up only because no inventory is taken yet.
        let id = self.nodes.named(name)?;
        let node = &self.nodes[id];
        let has_no_copy = self.awaits_lost_copy_on(id);
        if !self.is_validated() && node.answers(self.cx.now) && !has_no_copy {
            return Err(refusal!(
                NodeRunning,
                "{name} is running: stop it first, or forget the nodes that are gone"
            )
            .node(name));
        }
        // Nothing is repaired before the store is validated, so no node's return might end the refusal.
        let with_way_out = |why: AdminError| {
            match self.may_dismiss_silent_recorder(id) {
            true => why.reworded(|why| {
                format!("{why}. To keep its data and only stop waiting for its copy of the metadata, run `weir metadata dismiss {name}`")
            }),
            false => why,
        }
        };
        if !even_with_last_copies {
            self.check_has_no_unlisted_copy(name).map_err(with_way_out)?;
        }
        if !even_with_last_copies && !node.is_up() && !node.record.forgotten {
            self.nodes
                .check_can_give_up(self.cx.now, &self.extents, id, GivenUp::Node, name)
                .map_err(with_way_out)?;
        }
        let (id, change) = self.nodes.forget(&mut self.cx, name)?;
        self.give_up_copy_on(id);
        self.follow_node_change(id, change);
        self.describe_node(id);
        self.watch_saves();
        self.go_on_ending_credits();
        self.dispatch();
        Ok(())
    }

    /// This is for a term that knows no more than a new one would about what has happened to its store.
    pub fn restart_grace_period(&mut self) {
        self.nodes.begin_grace_period(self.cx.now);
        self.nodes.await_validation_afresh(&self.cx);
        // The write makes sure that there is a revision from after this moment.
        self.cell.save(&mut self.cx);
        self.sessions.withhold_leases(&self.cx, self.nodes.has_recorders());
    }
}
