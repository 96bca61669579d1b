//! What an extent's [lost slots](weir_wire::types::lost_slots) mean for the rest of the state.

use weir_commands::recovery::SignReturned;
use weir_core::compat::{Added, Gate};
use weir_core::{ExtentId, NodeId, Piece};
use weir_wire::control::Refusal;
use weir_wire::types::Extent;
use weir_wire::types::lost_slots::{Losses, Surveyed};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::background::{
    Job, awaited_nodes, former_pieces, formers_of, harms_by_version, partners_of_absent, read_pieces,
};
use crate::extents::is_open;

impl ControllerState {
    /// Keeps the pieces of the `new` record's former layouts, and deletes those that only the `old` one had.
    pub(super) fn follow_losses(&mut self, id: ExtentId, old: Option<&Extent>, new: Option<&Extent>) {
        self.jobs.salvages.note_record(id, old, new);
        for (piece, bytes) in old.into_iter().flat_map(former_pieces) {
            self.space.recount_former_piece(piece.node, bytes, 0);
            if !self.jobs.salvages.keeps(piece.id) {
                self.space.add_pending_delete(&self.nodes, piece, bytes);
                self.space.allow_delete(piece);
            }
        }
        for (piece, bytes) in new.into_iter().flat_map(former_pieces) {
            self.space.recount_former_piece(piece.node, 0, bytes);
        }
    }

    pub(super) fn watch_losses(&mut self) {
        self.jobs.salvages.watch_disks(&self.cx, &self.nodes);
        for id in self.jobs.salvages.harmed().clone() {
            if !formers_of(&self.extents[&id]).is_empty() {
                self.jobs.salvages.rereading.watch(self.cx.now, id);
            }
        }
        if !self.nodes.may_change_disks(self.cx.now, &self.cell) {
            return;
        }
        for id in self.jobs.salvages.harmed_or_in_doubt() {
            self.verify_salvage(id);
        }
        for id in self.jobs.salvages.harmed().clone() {
            let (formers, nodes) = (formers_of(&self.extents[&id]), &self.nodes);
            let marked = formers.iter().map(|it| self.jobs.salvages.follow_giving_up(nodes, it)).collect();
            let left = self.jobs.salvages.let_go(&self.cx, nodes, id, marked);
            if left != formers {
                self.change_losses(id, |losses| losses.formers = left);
            }
            self.with_repairs(|repairs, env| repairs.salvage_if_due(env, id));
            if !self.repairs.has_moves(id) {
                self.with_repairs(|_, env| env.move_a_former_piece_if_due(id));
            }
        }
        self.jobs.salvages.note_giving_up_recorded(&self.nodes);
        if self.surveys.is_round_due(self.cx.now) {
            self.survey();
        }
    }

    /// An encrypted extent has had all its signatures from the start, and a slot that lacks one could not be decrypted.
    pub fn note_unsigned(&mut self, id: ExtentId) {
        let key = self.extents.get(&id).filter(|it| !is_open(it)).and_then(|it| it.key.get());
        if key.is_some_and(|key| key.volume_key().is_none()) {
            self.jobs.salvages.verifications.note_report(id);
        }
    }

    /// Has a gateway verify what has come back, or sign it at an operator's word.
    fn verify_salvage(&mut self, id: ExtentId) {
        let (verifications, extent) = (&mut self.jobs.salvages.verifications, &self.extents[&id]);
        if verifications.is_vouched_for(id) {
            self.rewrites.refits.want(id);
        } else if verifications.has_passed(id)
            && extent.losses.get().is_some_and(|it| it.slots.runs().is_empty())
        {
            self.change_losses(id, |losses| losses.formers.clear());
        } else if self.nodes.good_pieces(extent) == extent.layout.pieces().len()
            && verifications.take_turn(self.cx.now, id)
        {
            self.scrubbing.examinations.want(id);
        }
    }

    pub fn sign_returned(&mut self, SignReturned { volume, .. }: SignReturned) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        let volume =
            self.volumes.get(volume).ok_or(refusal!(VolumeChanged, "the volume has been deleted"))?;
        let info = &volume.record.info;
        let (lineage, salvages) = (self.versions.tree()[info.id].lineage(), &mut self.jobs.salvages);
        let own = salvages
            .harmed_or_in_doubt()
            .into_iter()
            .filter(|&id| self.extents.id_in(lineage, id.number) == Some(id));
        if own.filter(|&id| salvages.verifications.vouch_for(id)).count() == 0 {
            let title = info.title();
            return Err(refusal!(
                NoLossToAccept,
                "no blocks of {title} are waiting to be signed: see what `weir status` says"
            )
            .volume(&info.name));
        }
        tracing::warn!(volume = info.name, "blocks that have come back without signatures are to be signed");
        Ok(())
    }

    fn survey(&mut self) {
        let harms = self.with_repairs(|repairs, env| harms_by_version(env, repairs));
        self.surveys.ask(&mut self.cx, Gate::ALWAYS, &mut self.sessions, &mut self.volumes, harms);
        for id in self.jobs.salvages.harmed().clone() {
            if !self.jobs.salvages.verifications.is_awaited(id)
                && self.surveys.finds_garbage(&self.versions, &self.volumes, &self.extents, id)
            {
                self.change_losses(id, |losses| (losses.are_garbage, losses.formers) = (true, Vec::new()));
            }
        }
    }

    pub fn surveyed(&mut self, answer: Surveyed) -> Result<(), Refusal> {
        self.check_owner(answer.volume, answer.epoch)?;
        self.surveys.note_answer(&self.volumes, answer);
        Ok(())
    }

    /// Returns the nodes whose return could bring lost slots of these extents back.
    pub(super) fn nodes_with_hope(
        &self,
        ids: impl Iterator<Item = ExtentId>,
    ) -> impl Iterator<Item = NodeId> {
        let formers = ids.filter_map(|id| self.extents.get(&id)).flat_map(formers_of);
        formers.flat_map(|former| awaited_nodes(&self.nodes, former))
    }

    /// Returns the pieces that must stay where they are for that.
    pub(super) fn pieces_kept_for_hope(
        &self,
        ids: impl Iterator<Item = ExtentId>,
    ) -> impl Iterator<Item = Piece> {
        ids.filter_map(|id| self.extents.get(&id)).flat_map(formers_of).flat_map(partners_of_absent)
    }

    /// Fails if the node may have lost slots that are not known to be garbage.
    pub(super) fn check_has_no_lost_slot(&self, name: &str) -> Result<(), AdminError> {
        let harmed = || self.jobs.salvages.harmed().iter().copied();
        let read = harmed().flat_map(|id| formers_of(&self.extents[&id])).flat_map(read_pieces);
        let mut nodes = self
            .nodes_with_hope(harmed())
            .chain(read.map(|piece| piece.node).filter(|&node| !self.nodes[node].record.forgotten));
        match nodes.any(|node| self.nodes[node].name() == name) {
            true => Err(refusal!(LastCopy,
                "{name} may have the last copy of blocks that are lost: start it with all its disks, or add --lose-data to give those up"
            ).node(name)),
            false => Ok(()),
        }
    }

    pub(super) fn switch_former_piece(&mut self, job: &Job, old: Piece) {
        self.change_losses(job.extent, |losses| {
            losses.formers.iter_mut().for_each(|it| job.switch_former(it, old))
        });
        self.jobs.salvages.note_copied(job.new_pieces[0]);
        // An inventory that is under way may lack the copy, which would then count as away until the next.
        self.nodes.expect_orphan(self.cx.now, job.new_pieces[0].node);
    }

    fn change_losses(&mut self, id: ExtentId, change: impl FnOnce(&mut Losses)) {
        let old = self.take_extent(id);
        let mut losses = old.losses.clone();
        change(losses.get_mut().expect("only a harmed extent has former layouts"));
        if losses.get().is_some_and(|it| it.slots.runs().is_empty() && it.formers.is_empty()) {
            losses = Added::default();
        }
        let new = Extent { losses, ..old.clone() };
        self.follow_losses(id, Some(&old), Some(&new));
        self.put_extent(id, new);
    }
}
