//! Keeps clients from being forgotten that are let in while too few recorders can save.
//!
//! Before such a client is let in, the recorders that are left keep a note of its volume. They are as many as must know that a
//! leader runs ahead, so every quorum has one of them. A later leader thus reads a note before it takes any command.
//! If its store lacks what a note speaks of, it gives those volumes an absent client, which stands for all that it may lack.
//!
//! A leader writes over a note only once it has taken that into its own, and ends its own once all of that is saved.
//!
//! Recorders whose disks take no writes have their notes only in memory. The leader's controller then remembers a version that
//! has those clients, which stands for a note of all volumes.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::{Added, Gate};
use weir_core::{MetadataVersion, VolumeId};
use weir_wire::recorder::UnsavedUses;

use super::ControllerState;
use super::memories::MAX_CONTROLLERS;
use crate::context::SaveTicket;

#[derive(Default)]
pub(super) struct UseNotes {
    /// What the recorders are to keep, until the ticket is saved.
    own: Option<(UnsavedUses, SaveTicket)>,
    /// The recorders' notes that need not be taken in again.
    known: Vec<UnsavedUses>,
    /// What each controller remembers, and whether that has been taken in.
    remembered: BTreeMap<String, (MetadataVersion, bool)>,
}

impl ControllerState {
    /// The clients must have been committed. Returns a revision that has them, unless there are none.
    pub fn note_unsaved_uses(&mut self, _: Gate<11>, volumes: &[VolumeId]) -> Option<u64> {
        volumes.first()?;
        self.add_to_own_note(Some(volumes.iter().copied().collect()), false);
        Some(self.cx.metadata_version.revision)
    }

    pub fn are_uses_kept(&self, volumes: &[VolumeId], revision: u64) -> bool {
        let (recording, term) = (self.recording(), self.cx.metadata_version.term_nonce);
        let is_enough = |note: &UnsavedUses| {
            note.version.is_none_or(|it| it.term_nonce == term && it.revision >= revision)
                && volumes.iter().all(|&volume| note.has(volume))
        };
        let has_note = |name: &String| recording.reports.uses_at(name).is_some_and(is_enough);
        recording.is_saved(revision) || recording.roster().is_some_and(|it| it.may_run_ahead(has_note))
    }

    /// Returns what the controller must remember before it lets in the clients that [are kept](Self::are_uses_kept).
    pub fn unwritten_uses(&self, revision: u64) -> Added<12, MetadataVersion> {
        match !self.recording().is_saved(revision) && self.recording().reports.has_unwritten_notes() {
            true => Added::if_switched_on(self.cell.cluster_version(), self.cx.metadata_version),
            false => Added::default(),
        }
    }

    pub(super) fn note_unwritten_uses(&mut self, controller: &str, version: MetadataVersion) {
        let all = &mut self.use_notes.remembered;
        if version.store == self.cx.metadata_version.store
            && all.get(controller).map_or(all.len() < MAX_CONTROLLERS, |it| it.0 != version)
        {
            all.insert(controller.into(), (version, false));
        }
    }

    /// Whether controllers may forget the versions that they have shown.
    pub fn has_saved_all_uses(&self) -> bool {
        self.nodes.is_term_saved()
            && self.use_notes.own.is_none()
            && self.use_notes.remembered.values().all(|&(_, is_taken_in)| is_taken_in)
    }

    /// Returns what a recorder is to keep in place of the note that it has shown, if that is something else.
    pub fn uses_due_at(&self, name: &str) -> Added<11, Option<UnsavedUses>> {
        let (recording, own) = (self.recording(), self.use_notes.own.as_ref().map(|(note, _)| note));
        let shown = recording.reports.uses_at(name);
        let is_read = recording.reports.has_answered(name)
            && (self.nodes.is_term_saved() || shown.is_none_or(|it| self.use_notes.known.contains(it)));
        match shown != own
            && is_read
            && self.is_validated()
            && recording.members().iter().any(|it| *it == name)
        {
            true => Added::if_switched_on(self.cell.cluster_version(), own.cloned()),
            false => Added::default(),
        }
    }

    /// Otherwise a command could pass over a client of which only the recorders know that have yet to answer.
    pub(super) fn has_read_use_notes(&self) -> bool {
        let recording = self.recording();
        self.nodes.is_term_saved()
            || recording.roster().is_none_or(|it| it.is_saved(|name| recording.reports.has_answered(name)))
    }

    /// Call this in the step in which a recorder has answered, or the store has been validated.
    pub(super) fn review_use_notes(&mut self) {
        self.use_notes.own.take_if(|(_, ticket)| self.nodes.is_saved(*ticket));
        if self.is_validated() && Gate::<11>::open(self.cell.cluster_version()).is_ok() {
            let new = self.use_notes.remembered.values_mut().filter(|(_, is_taken_in)| !is_taken_in);
            let new = Vec::from_iter(new.map(|(version, is_taken_in)| {
                *is_taken_in = true;
                *version
            }));
            if !new.into_iter().all(|version| self.surely_has(version)) {
                self.take_in(&UnsavedUses { volumes: None, version: None });
            }
        }
        // A term that has saved anything has heard a quorum, so any further note is out of date.
        if self.nodes.is_term_saved() {
            return self.use_notes.known.clear();
        }
        if !self.is_validated() || Gate::<11>::open(self.cell.cluster_version()).is_err() {
            return;
        }
        let recording = &self.nodes.recording;
        let shown = recording.members().into_iter().filter_map(|name| recording.reports.uses_at(name));
        let shown = Vec::from_iter(shown.cloned());
        for note in &shown {
            let is_own = self.use_notes.own.as_ref().is_some_and(|(own, _)| own == note);
            if is_own || self.use_notes.known.contains(note) {
                continue;
            }
            self.take_in(note);
            self.use_notes.known.push(note.clone());
        }
        self.use_notes.known = shown;
    }

    fn take_in(&mut self, note: &UnsavedUses) {
        let is_lost = note.version.is_none_or(|version| !self.surely_has(version));
        if is_lost {
            let volumes = Vec::from_iter(self.volumes.iter().map(|(id, _)| id).filter(|&id| note.has(id)));
            tracing::warn!(
                volumes = volumes.len(),
                "the metadata store may lack clients, which count as absent"
            );
            for volume in volumes {
                self.sessions.note_unknown_client(&mut self.cx, &mut self.volumes, volume);
            }
        }
        self.add_to_own_note(note.volumes.clone(), is_lost);
    }

    fn add_to_own_note(&mut self, mut volumes: Option<BTreeSet<VolumeId>>, mut is_lost: bool) {
        if let Some((own, _)) = self.use_notes.own.take() {
            volumes = volumes.zip(own.volumes).map(|(new, old)| &new | &old);
            is_lost |= own.version.is_none();
        }
        volumes.take_if(|all| all.len() > UnsavedUses::MAX_VOLUMES);
        let version = (!is_lost).then_some(self.cx.metadata_version);
        self.use_notes.own = Some((UnsavedUses { volumes, version }, self.ask_to_save()));
    }
}
