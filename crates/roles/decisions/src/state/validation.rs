//! What a term may give out before its store has been validated, and before the recorders have saved a change.

use std::collections::BTreeSet;

use weir_commands::snapshots::volume_name_of;
use weir_core::compat::{Added, Gate};
use weir_core::{Epoch, MetadataVersion, VolumeId};
use weir_wire::AdminError;
use weir_wire::control::{Claimed, Lookup, Notification, Purpose};
use weir_wire::types::VolumeInfo;

use super::ControllerState;
use crate::Output;
use crate::context::SaveTicket;
use crate::space::Lack;

/// The size that a volume had before a growth that is not saved, and the revision of its record then.
#[derive(Clone, Copy)]
pub(super) struct SavedSize {
    bytes: u64,
    revision: u64,
    /// Once this is saved, the first growth since then may have been confirmed, although a later one is not.
    until: SaveTicket,
}

impl ControllerState {
    pub fn is_validated(&self) -> bool {
        self.nodes.is_store_validated(self.cx.now, &self.cell)
    }

    pub fn may_spread_versions(&self) -> bool {
        self.nodes.may_spread_versions(self.cx.now, &self.cell)
    }

    /// Fails with the reason if the store is known to be the wrong one.
    pub fn check_store(&self) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)
    }

    /// Returns whether the process has been dismissed, now or before. Others may know what it said that it knew, so the
    /// store must be validated afresh without it.
    pub fn dismiss_objection(&mut self, name: &str) -> Result<bool, AdminError> {
        if self.cell.dismiss(&mut self.cx, name) {
            self.restart_grace_period();
        }
        Ok(self.dismiss_lost_copy(name)? || self.cell.is_dismissed(name))
    }

    /// Whether a command that was carried out now could probably be confirmed. A cell without nodes takes one too, since
    /// it can then say why it refuses.
    pub fn takes_commands(&self) -> bool {
        self.speaks_for_cell()
            && (self.nodes.has_quorum_at_hand(self.cx.now) || !self.has_nodes())
            && !self.is_choosing_first_recorders()
            && self.has_read_use_notes()
    }

    /// Whether a reply other than a confirmation may rest on this revision. A cell that can have no volume has nothing to wait for.
    pub fn may_rely_on(&self, revision: u64) -> bool {
        let is_new = !self.nodes.has_recorders() && !self.has_had_volumes();
        self.recording().is_saved(revision) || is_new || !self.has_nodes()
    }

    /// A store that names no node is validated at once, but it may be an erased one whose nodes are about to call.
    pub fn speaks_for_cell(&self) -> bool {
        self.is_validated() && (self.has_nodes() || self.have_all_nodes_called())
    }

    /// Whether the store is known to be no erased one. Blank nodes join any store, so only an operator can say that it is new.
    /// An erased store begins with this release's version, so one of the last has been the cell's for longer.
    pub fn knows_all_names(&self) -> bool {
        let domains = || BTreeSet::from_iter(self.nodes.iter().map(|(_, node)| &node.domain)).len();
        self.cell.is_begun() || Gate::<11>::open(self.cell.cluster_version()).is_err() && domains() > 2
    }

    pub fn begin_cell(&mut self) -> Result<(), AdminError> {
        if !self.knows_all_names() {
            let gate = Gate::open(self.cell.cluster_version())?;
            self.cell.begin(&mut self.cx, gate);
        }
        Ok(())
    }

    pub fn has_had_volumes(&self) -> bool {
        !self.cell.has_never_had_volumes()
    }

    pub fn has_nodes(&self) -> bool {
        self.nodes.ids().next().is_some()
    }

    /// A store that may yet be recovered from the nodes begins no session, and denies none. A gateway that has seen more than it
    /// has is refused at once.
    pub fn judges_sessions(&self, seen: Option<MetadataVersion>) -> bool {
        self.speaks_for_cell() || seen.is_some_and(|seen| !self.cell.follows(seen))
    }

    /// An owner's calls do not say what it has seen, so they wait until a renewal has. A caller that is not the owner
    /// is refused.
    pub fn answers_owner(&self, volume: VolumeId, epoch: Epoch) -> bool {
        let owner = self.check_owner(volume, epoch).ok();
        self.is_validated() && owner.is_none_or(|owner| self.sessions[&owner].has_shown_version)
    }

    /// Whichever nodes take a new extent, every store that the recorders would accept must know them.
    pub fn may_open_extents(&self) -> bool {
        self.nodes.is_term_saved()
    }

    /// A store that names no node may be an empty one in place of the right one, and must not deny a volume.
    pub fn answers_lookup(&self, call: &Lookup) -> bool {
        let volume = self.volumes.named(&call.name).map(|volume| volume.record.info.id);
        self.is_validated()
            && self.nodes.has_recorders()
            && self.knows_all_names()
            // Its session may be with the erased store that this one has replaced, and the gateway would keep to that store.
            && call.session.get().is_none_or(|it| self.sessions.contains_key(it))
            && self.cell.is_settled(&self.cx, volume_name_of(&call.name))
            && volume.is_none_or(|volume| self.may_serve(volume))
            && !self.has_departed(volume_name_of(&call.name))
            // Nobody knows yet whether a volume that is marked will be deleted.
            && volume.is_none_or(|volume| !self.volumes[volume].record.is_marked_for_deletion)
    }

    /// Clients must not act on a change to a volume before it is saved, since their writes would be lost with it.
    pub(super) fn hide_until_saved(&mut self, volumes: impl IntoIterator<Item = VolumeId>) {
        let ticket = self.ask_to_save();
        for volume in volumes {
            self.unsaved_volumes.insert(volume, ticket);
            self.sizes_before_growth.remove(&volume);
        }
    }

    /// A store that lacked an identifier would give it to another volume, and a client would then reach that. A later term
    /// does not know which are new, but its lookups carry [its version](Self::version_of_unsaved_term) until all are saved.
    pub(super) fn hide_new_ids(&mut self) {
        let ids = self.cell.take_new_ids();
        if !ids.is_empty() && !Output::NewIdentifier.may_run_ahead() {
            self.hide_until_saved(ids);
        }
    }

    /// The volume's record says so too, since a later term would otherwise show the new size.
    pub(super) fn hide_growth_until_saved(&mut self, volume: VolumeId) {
        if Output::Growth.may_run_ahead() {
            return;
        }
        self.volumes.note_unsaved_growth(&mut self.cx, Gate::ALWAYS, volume);
        self.hide_until_saved([volume]);
    }

    /// Hides a growth, and remembers how the volume can be served if that is never saved. It had the former size and revision.
    pub(super) fn hide_growth_from(&mut self, volume: VolumeId, (bytes, revision): (u64, u64)) {
        let (was_saved, earlier) = (self.is_volume_saved(volume), self.saved_size_of(volume));
        self.hide_growth_until_saved(volume);
        let first = self.unsaved_volumes.get(&volume).map(|&until| SavedSize { bytes, revision, until });
        let saved = if was_saved { first } else { earlier };
        self.sizes_before_growth.extend(saved.map(|it| (volume, it)));
    }

    /// Returns the size before the volume's unsaved growths, unless one of them may have been confirmed.
    fn saved_size_of(&self, volume: VolumeId) -> Option<SavedSize> {
        self.sizes_before_growth.get(&volume).copied().filter(|it| !self.nodes.is_saved(it.until))
    }

    /// Whether the volume may be looked up and granted, with its record [as it is saved](Self::undo_unsaved_growth). Only the term
    /// that has grown it knows that nobody has been shown the new size.
    pub fn may_serve(&self, volume: VolumeId) -> bool {
        self.is_volume_saved(volume) || self.recording().is_stalled() && self.saved_size_of(volume).is_some()
    }

    /// The revision goes back too, so that a gateway never takes this for later than the growth.
    pub fn undo_unsaved_growth(&self, info: &mut VolumeInfo) {
        if let Some(saved) = self.sizes_before_growth.get(&info.id).filter(|_| !self.is_volume_saved(info.id))
        {
            (info.size_bytes, info.revision) = (saved.bytes, saved.revision.min(info.revision));
        }
    }

    fn hide_inherited_growth(&mut self) {
        let all = self.volumes.iter().map(|(id, _)| id);
        let grown = Vec::from_iter(all.filter(|&id| self.volumes.has_unsaved_growth(id)));
        if !grown.is_empty() {
            self.hide_until_saved(grown);
        }
    }

    pub fn is_volume_saved(&self, volume: VolumeId) -> bool {
        match self.unsaved_volumes.get(&volume) {
            Some(&ticket) => self.nodes.is_saved(ticket),
            // A term answers renewals before it has taken any ticket.
            None => !self.volumes.has_unsaved_growth(volume),
        }
    }

    /// An NVMe host would write to a size that may yet be lost. Whatever is held back here is sent again if it is needed.
    pub fn may_show(&self, notification: &Notification) -> bool {
        let info = match notification {
            Notification::Altered(info) | Notification::Adopt(info) | Notification::Review(info) => info,
            Notification::Cut(order) => &order.info,
            Notification::Survey(order) => &order.info,
            _ => return true,
        };
        self.recording().progress().can_save || self.is_volume_saved(info.id)
    }

    /// Returns a version of this term, if its number could still be given to another.
    pub fn version_of_unsaved_term(&self) -> Added<10, MetadataVersion> {
        if self.recording().is_saved(1) { Added::default() } else { Added::always(self.cx.metadata_version) }
    }

    /// A store that lacked the volume's new extent or writer would lose its writes, or let an older one land on them.
    pub(super) fn hold_writes_until_saved(&mut self, volume: VolumeId) {
        let ticket = self.ask_to_save();
        self.unsaved_writes.insert(volume, ticket);
    }

    pub fn ticket_for_writes(&self, volume: VolumeId) -> Option<SaveTicket> {
        self.unsaved_writes.get(&volume).copied()
    }

    /// Returns the answer for a writer whose claim is not saved, if even a trim would be refused by now.
    pub fn refusal_of_unsaved_writer(&mut self, volume: VolumeId) -> Option<Claimed> {
        let policy = self.volumes.get(volume)?.record.info.policy;
        self.ticket_for_writes(volume).filter(|&ticket| !self.nodes.is_saved(ticket))?;
        let is_refused = self.nodes.has_fewer_domains_in_service_than(policy.copies())
            && self.space.gives_up(
                self.cx.now,
                (&self.nodes, &self.extents),
                policy,
                Purpose::Trims,
                Lack::Recorders,
            );
        is_refused.then_some(Claimed::Nowhere(Gate::ALWAYS))
    }

    /// Whether no extent of the volume can be saved without nodes that are not expected back. Its owner is then told
    /// that there is no room, so that it goes on with reads, and in the end refuses writes.
    pub fn is_denied_extents(&self, volume: VolumeId) -> bool {
        let is_unsaved = self.ticket_for_writes(volume).is_some_and(|ticket| !self.nodes.is_saved(ticket));
        (is_unsaved || !self.may_open_extents()) && !self.nodes.expects_quorum(self.cx.now)
    }

    pub fn ask_to_save(&mut self) -> SaveTicket {
        self.nodes.ask_to_save()
    }

    pub(super) fn review_validation(&mut self) {
        let was_validated = self.is_validated();
        self.review_recorders();
        self.nodes.review_validation(&mut self.cx, &self.cell);
        self.review_use_notes();
        if !was_validated && self.is_validated() {
            self.hide_inherited_growth();
            self.go_on_ending_credits();
            self.nodes.start_inventories(&mut self.cx, &self.cell);
        }
    }

    pub(super) fn watch_saves(&mut self) {
        self.review_validation();
        for (volume, _) in self.unsaved_volumes.extract_if(.., |_, ticket| self.nodes.is_saved(*ticket)) {
            self.sizes_before_growth.remove(&volume);
            self.volumes.reveal_growth(&mut self.cx, &mut self.sessions, volume);
        }
        self.unsaved_writes.retain(|_, ticket| !self.nodes.is_saved(*ticket));
    }
}
