//! Shows a session its [credit](weir_wire::types::credit), turns its notes into extents, and ends it.

use std::collections::BTreeSet;

use weir_commands::admin::Unready;
use weir_core::compat::{Added, Gate};
use weir_core::log_end::Answer;
use weir_core::{
    AfterBlackout, ExtentId, ExtentNumber, Incarnation, NodeId, PieceId, Policy, SessionId, VolumeId, slot,
};
use weir_wire::control::Refusal;
use weir_wire::node::{Fenced, NodeError};
use weir_wire::types::credit::{Credit, CreditNews, Group, HandIn, MAX_NOTES_PER_CALL, Note, ReadNotes};
use weir_wire::types::uses::Access;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use super::credit_review::SETTLED_AFTER;
use crate::ownership::{OpenCredit, Provisions};
use crate::records::VolumeRecord;

impl ControllerState {
    /// `held` is the credit that the gateway has.
    pub(super) fn credit_news(&self, session: SessionId, held: Option<PieceId>) -> CreditNews {
        let shown = match self.credits.get(&session).filter(|open| !open.record.is_ending) {
            Some(open)
                if held == Some(open.record.credit.id)
                    && open.revision().is_none()
                    && !self.is_crowded(&open.record.credit) =>
            {
                let sequel = self.sequel_to_show(session).zip(Gate::open(self.cell.cluster_version()).ok());
                let news = |(it, gate)| CreditNews::Sequel(gate, open.record.credit.notes, Box::new(it));
                return sequel.map_or(CreditNews::Same, news);
            }
            // The record follows once the store has been validated.
            Some(open) if held.is_some() && held.as_ref() == open.record.sequel.get() => {
                return CreditNews::Same;
            }
            // The gateway has this edition, so it need not have been saved.
            Some(open)
                if held.is_some_and(|id| (open.lowest_id..open.record.credit.origin()).contains(&id)) =>
            {
                Some(&open.record.credit)
            }
            _ => self.credit_to_show(session),
        };
        let Some(mut credit) = shown.cloned() else { return CreditNews::None };
        // The record keeps their room, since the gateway may have drawn on it already.
        let crowded = credit.groups.iter_mut().filter(|group| self.shares_a_domain(group));
        crowded.for_each(|group| group.piece_bytes = 0);
        CreditNews::New(credit.into())
    }

    fn shares_a_domain(&self, group: &Group) -> bool {
        let domain = |at: usize| &self.nodes[group.nodes[at]].domain;
        (0..group.nodes.len()).any(|one| (0..one).any(|other| domain(one) == domain(other)))
    }

    /// Whether it was given before the failure domain was raised, and could put two copies into one.
    pub(super) fn is_crowded(&self, credit: &Credit) -> bool {
        credit.groups.iter().any(|group| self.shares_a_domain(group))
    }

    pub(super) fn crowded_credit_warning(&self) -> Option<Warning> {
        let mut crowded = self.credits.iter().filter(|(_, open)| self.is_crowded(&open.record.credit));
        let gateway = &crowded.find_map(|(id, _)| self.sessions.get(id))?.record.name;
        let warning = warning!(
            FailureDomainNotRaised,
            "The new failure domain is not in force yet for {gateway}, which could put two copies into one {} if the \
             controllers were lost now. That ends within seconds, once it reaches the leader.",
            self.cx.failure_domain.name()
        );
        Some(warning.gateway(gateway))
    }

    fn credit_to_show(&self, session: SessionId) -> Option<&Credit> {
        let open = self.credits.get(&session).filter(|open| !open.record.is_ending)?;
        let is_saved = self.nodes.is_term_saved() && open.ticket.is_none_or(|it| self.nodes.is_saved(it));
        (is_saved && self.is_validated()).then_some(&open.record.credit)
    }

    fn sequel_to_show(&self, session: SessionId) -> Option<Credit> {
        self.credit_to_show(session)?;
        let open = &self.credits[&session];
        open.sequel().filter(|_| open.sequel_given.is_none_or(|(_, ticket)| self.nodes.is_saved(ticket)))
    }

    /// A gateway that names the sequel has handed in all notes of the credit before it, and makes no more. So no notebook is fenced.
    pub(super) fn note_credit_named(&mut self, session: SessionId, named: Option<PieceId>) {
        let sequel = self.credits.get(&session).and_then(|open| open.record.sequel.get().copied());
        if named.is_some()
            && named == sequel
            && self.is_validated()
            && let Some(former) = self.credits.turn_to_sequel(&mut self.cx, session)
        {
            self.delete_notebook(&former.record.credit);
            self.credits.review_at = self.cx.now;
        }
    }

    pub(super) fn provisions_for(&self, session: SessionId) -> Provisions {
        let origin =
            self.sequel_to_show(session).as_ref().or(self.credit_to_show(session)).map(Credit::origin);
        let credit = origin.map(|origin| (origin, self.credits[&session].revisions_begun));
        Provisions { credit, roster_serial: self.recording().roster_serial() }
    }

    /// Returns how much clients could write if the controllers went away now.
    pub(super) fn credit_bytes(&self) -> u64 {
        self.credits.keys().map(|&id| self.credit_bytes_of(id)).sum()
    }

    /// A gateway needs a lease too.
    fn credit_bytes_of(&self, id: SessionId) -> u64 {
        let would_go_on = self.recording().would_extend(id) && self.steady_for(id).is_some();
        let open = self.credits.get(&id).filter(|_| would_go_on);
        open.map_or(0, |open| open.usable_bytes(self.cx.now, &self.nodes))
    }

    pub fn unready(&self) -> Unready {
        let mut unready = Unready::default();
        let is_head = |it: &VolumeRecord| !it.info.is_snapshot && !it.info.is_deleted;
        for (&id, session) in self.sessions.iter().filter(|(_, it)| it.steady_for(self.cx.now).is_some()) {
            if session.volumes.iter().any(|&it| is_head(&self.volumes[it].record))
                && self.credit_bytes_of(id) == 0
            {
                unready.gateways_without_credit.push(session.record.name.clone());
            }
        }
        let records = self.volumes.unusual().map(|(_, volume)| &volume.record).filter(|it| is_head(it));
        let migrating = records.filter(|it| !it.info.shared && !it.writers.attachments.successors.is_empty());
        let owned = migrating.filter(|it| it.owner.and_then(|owner| self.steady_for(owner)).is_some());
        unready.migrating_volumes.extend(owned.map(|it| it.info.name.clone()));
        let used = self.sessions.uses.volumes().filter_map(|id| self.volumes.get(id)).map(|it| &it.record);
        let names = used.filter(|it| is_head(it) && self.lacks_writer(it)).map(|it| it.info.name.clone());
        if let names @ [_, ..] = &*Vec::from_iter(names) {
            unready.volumes_without_writer = Added::if_switched_on(self.cell.cluster_version(), names.into());
        }
        unready
    }

    /// Whether the first write of every connection that is open would have to claim. A migration is listed as such.
    fn lacks_writer(&self, record: &VolumeRecord) -> bool {
        let connected =
            self.sessions.uses.under(record.info.id, |it| it.and_then(|id| self.steady_for(id)).is_some());
        let mut writable =
            connected.map(|(_, it)| &it.user).filter(|it| it.access != Access::ReadOnly).peekable();
        !record.info.shared
            && record.writers.attachments.successors.is_empty()
            && writable.peek().is_some()
            && !writable.any(|it| record.writers.is_writer(it.id.fencing_token))
    }

    /// Returns the incarnations of a node that a fence may yet ask about.
    pub fn open_incarnations_of(&self, node: NodeId) -> Vec<Incarnation> {
        let mut all = self.extents.open_incarnations_of(node);
        all.extend(self.credits.values().filter_map(|open| open.record.credit.incarnations.get(&node)));
        all.sort_unstable();
        all.dedup();
        all
    }

    pub fn hand_in(
        &mut self,
        HandIn { session, seen, credit, first, notes, .. }: HandIn,
    ) -> Result<(), Refusal> {
        if !seen.is_some_and(|seen| self.cell.follows(seen)) {
            return Err(Refusal::StaleStore);
        }
        self.note_credit_named(session, Some(credit));
        let Some(taken) = self.credit(session, credit).map(|credit| credit.notes) else { return Ok(()) };
        if first > taken || notes.len() > MAX_NOTES_PER_CALL as usize {
            return Err(Refusal::Invalid(format!(
                "up to {MAX_NOTES_PER_CALL} notes must follow note {taken}"
            )));
        }
        self.take_notes(session, first, &notes);
        Ok(())
    }

    /// A backup keeps its credits, and not their sessions. What their notes show is taken before any volume is granted. Since an
    /// operator must accept a loss anyway, a holder is waited for only until it is suspect.
    pub(super) fn has_credits_of_a_backup(&self) -> bool {
        self.cell.has_been_restored() && self.credits.keys().any(|id| !self.sessions.contains_key(id))
    }

    fn credit(&self, session: SessionId, id: PieceId) -> Option<&Credit> {
        self.credits.get(&session).map(|open| &open.record.credit).filter(|credit| credit.id == id)
    }

    /// The epoch does not matter. A claim that was held up may have begun a new one, which the gateway has not heard of.
    fn take_notes(&mut self, session: SessionId, first: u32, notes: &[Note]) {
        for (Note { volume, number, key, .. }, extent) in
            self.credits.take_notes(&mut self.cx, session, first, notes)
        {
            let Some(record) = self.volumes.get(volume).map(|it| &it.record) else { continue };
            let id = ExtentId { volume, number };
            let (owner, least) = match self.sessions.contains_key(&session) {
                true => (Some(session), record.next_extent.0),
                false => (None, record.next_extent.0.saturating_sub(ExtentNumber::SKIPPED_BY_RESTORE)),
            };
            let is_new =
                (least..ExtentNumber::FIRST_COLD.0).contains(&number.0) && !self.extents.contains_key(&id);
            let is_kept = !record.info.is_snapshot && self.versions.tree().keeper_of(id) == Some(volume);
            // A backup may be from before the volume had a key.
            let volume_key = self.keys.of(volume).filter(|it| key.get() == Some(&it.id()));
            let is_readable = key.get().is_none() || volume_key.is_some();
            if let Some(mut extent) =
                extent.filter(|_| record.owner == owner && is_new && is_kept && is_readable)
            {
                volume_key.inspect(|&key| extent.encrypt_with(key));
                tracing::debug!(%id, "an extent has been opened on credit");
                self.put_extent(id, extent);
                self.counters.extents_opened += 1;
                self.counters.extents_opened_on_credit += 1;
            } else if owner.is_some() {
                // Writes to it may have been acknowledged. No gateway can do this to another's volume.
                if record.owner == owner {
                    self.volumes.put_in_doubt(&mut self.cx, volume);
                }
                self.cx.report_bug(format!("a gateway has noted extent {id}, which it had no right to open"));
            } else {
                tracing::warn!(%id, "ignoring a note that does not fit the backup");
            }
        }
        self.update_admission();
    }

    /// `outcome` is the node's answer, if there was one.
    pub fn notebook_fenced(
        &mut self,
        session: SessionId,
        credit: PieceId,
        node: NodeId,
        outcome: Option<Result<Fenced, NodeError>>,
    ) {
        if let Some(credit) = self.credit(session, credit) {
            let answer = match outcome {
                Some(Ok(fenced)) if fenced.slots > credit.most_notes => Answer::MarkedLost,
                Some(Ok(fenced)) => Answer::Fenced(fenced.into()),
                Some(Err(NodeError::DiskFailed)) if !self.sessions.contains_key(&session) => {
                    Answer::MarkedLost
                }
                _ => Answer::Silent,
            };
            self.credits.note_reply(self.cx.now, session, node, Some(answer));
            self.go_on_ending_credit(session);
        }
    }

    /// `outcome` is the node's answer, if there was one.
    pub fn notes_read(
        &mut self,
        (session, credit): (SessionId, PieceId),
        node: NodeId,
        ReadNotes { at, count, .. }: ReadNotes,
        outcome: Option<Result<Vec<Vec<u8>>, NodeError>>,
    ) {
        let Some(credit) = self.credit(session, credit) else { return };
        let answer = match outcome.filter(|_| self.is_validated()) {
            Some(Ok(starts)) => {
                let each = (at..at + count).zip(starts);
                let notes = Vec::from_iter(each.map_while(|(index, start)| credit.read_note(index, &start)));
                self.take_notes(session, at, &notes);
                (notes.len() < count as usize).then_some(Answer::MarkedLost)
            }
            Some(Err(NodeError::Damaged { .. })) => Some(Answer::MarkedLost),
            _ => Some(Answer::Silent),
        };
        self.credits.note_reply(self.cx.now, session, node, answer);
        self.go_on_ending_credit(session);
    }

    pub(super) fn end_credit(&mut self, session: SessionId, why: &str) {
        if self.is_validated() && self.credits.begin_to_end(&mut self.cx, session) {
            tracing::debug!(%session, why, "ending a credit");
            self.go_on_ending_credit(session);
        }
    }

    fn go_on_ending_credit(&mut self, session: SessionId) {
        if !self.is_validated() {
            return;
        }
        let is_of_backup = !self.sessions.contains_key(&session);
        let is_gone = |&id: &NodeId| {
            // A node that has yet to find this leader is still up.
            let node = &self.nodes[id];
            node.record.forgotten || is_of_backup && !node.is_up() && !node.answers(self.cx.now)
        };
        for id in Vec::from_iter(self.credits[&session].silent_holders().filter(is_gone)) {
            self.credits.give_up_holder(&mut self.cx, session, id);
        }
        self.credits.ask_holders(&mut self.cx, &self.nodes, session);
        let (now, open) = (self.cx.now, &self.credits[&session]);
        // A gateway that is running hands in what the holders have lost.
        let has_handed_in =
            self.steady_for(session).is_some_and(|it| it.min(now - open.noted_at) >= SETTLED_AFTER);
        let is_in_doubt = open.may_have_lost_notes() && !is_of_backup && !has_handed_in;
        let awaits_word =
            self.cx.config.after_blackout == AfterBlackout::Wait && open.is_cold() && !has_handed_in;
        if !open.has_all_notes(now, &self.nodes)
            || awaits_word
            || is_in_doubt && !self.sessions.is_about_to_end(now, session)
        {
            return;
        }
        if is_in_doubt {
            self.sessions[&session]
                .volumes
                .iter()
                .for_each(|&id| self.volumes.put_in_doubt(&mut self.cx, id));
        }
        if let Some(former) = self.credits.turn_to_sequel(&mut self.cx, session) {
            self.delete_notebook(&former.record.credit);
            return self.go_on_ending_credit(session);
        }
        let ended = self.credits.end(&mut self.cx, &self.nodes, &mut self.sessions, session);
        self.delete_notebook(&ended.record.credit);
        self.sessions.end_if_dead(&mut self.cx, &mut self.volumes, session);
        self.credits.review_at = self.cx.now;
        self.give_credits_once_all_have_changed();
    }

    fn delete_notebook(&mut self, credit: &Credit) {
        let bytes = if credit.notes > 0 { slot::piece_bytes(credit.most_notes) } else { 0 };
        for (piece, _) in credit.notebook() {
            self.space.add_pending_delete(&self.nodes, piece, bytes);
            self.space.allow_delete(piece);
        }
        for &node in credit.incarnations.keys().filter(|_| credit.notes > 0) {
            self.nodes.expect_orphan(self.cx.now, node);
        }
    }

    /// Takes an operator's word that no credit is to wait for this holder, unless its gateway still runs and knows the notes itself.
    pub(super) fn excuse_holder(&mut self, node: NodeId) {
        let is_held_up = |(&id, open): (&SessionId, &OpenCredit)| {
            let has_no_gateway = self.steady_for(id).is_none() && !self.nodes[node].answers(self.cx.now);
            let is_holder = open.silent_holders().any(|it| it == node);
            (is_holder && (open.record.is_ending || has_no_gateway)).then_some(id)
        };
        for id in Vec::from_iter(self.credits.iter().filter_map(is_held_up)) {
            self.credits.begin_to_end(&mut self.cx, id);
            self.credits.give_up_holder(&mut self.cx, id, node);
        }
    }

    pub(super) fn end_credits_of_dying_sessions(&mut self) {
        let dying = self.credits.keys().copied().filter(|&id| self.sessions.is_about_to_end(self.cx.now, id));
        Vec::from_iter(dying).into_iter().for_each(|id| self.end_credit(id, "its gateway has gone"));
    }

    /// Whether the volume's owner could open an extent on credit with fewer copies than a new policy asks for.
    pub(super) fn has_credit_for_old_policy(&self, id: VolumeId) -> bool {
        let open = self.volumes.owner_of(&self.sessions, id).and_then(|owner| self.credits.get(&owner));
        open.is_some_and(|open| {
            self.is_widened(id) && open.present_and_coming().any(|it| !it.widened.contains(&id))
        })
    }

    pub(super) fn is_widened(&self, id: VolumeId) -> bool {
        let record = &self.volumes[id].record;
        record.has_new_policy && record.info.policy.copies() > Policy::COPIES[0]
    }

    pub(super) fn go_on_ending_credits(&mut self) {
        let ending = self.credits.iter().filter(|(_, open)| open.record.is_ending).map(|(&id, _)| id);
        Vec::from_iter(ending).into_iter().for_each(|id| self.go_on_ending_credit(id));
    }

    /// Returns the nodes of each extent that the store may not know of, since a gateway that is not in touch may have opened it.
    fn unread_groups(&self) -> impl Iterator<Item = (&[NodeId], &Credit)> {
        let unread = self.credits.iter().filter(|&(&id, open)| {
            self.steady_for(id).is_none_or(|it| it < SETTLED_AFTER)
                && !open.has_all_notes(self.cx.now, &self.nodes)
        });
        unread.flat_map(|(&id, open)| {
            let (credit, copies) = (&open.record.credit, self.fewest_copies_of(id).map_or(0, usize::from));
            let groups = credit.groups.iter().filter(|group| group.piece_bytes > 0);
            groups.map(move |group| (&group.nodes[..copies.min(group.nodes.len())], credit))
        })
    }

    /// A backup has not kept the session, so any volume may have been its. A gateway may not have heard of a new policy.
    fn fewest_copies_of(&self, session: SessionId) -> Option<u8> {
        let Some(session) = self.sessions.get(&session) else { return self.volumes.copies_in_use().min() };
        let copies =
            |it: &VolumeRecord| if it.has_new_policy { Policy::COPIES[0] } else { it.info.policy.copies() };
        session
            .volumes
            .iter()
            .map(|&id| &self.volumes[id].record)
            .filter(|it| !it.info.is_snapshot)
            .map(copies)
            .min()
    }

    pub(super) fn may_have_unread_extent(&self, id: NodeId) -> bool {
        self.unread_groups().any(|(homes, _)| homes.contains(&id))
    }

    /// Fails if the node may have the last copy of something that no layout names.
    pub(super) fn check_has_no_unlisted_copy(&self, name: &str) -> Result<(), AdminError> {
        self.check_has_no_lost_slot(name)?;
        let id = self.nodes.named(name)?;
        let needs_it = |(homes, credit): (&[NodeId], &Credit)| {
            self.nodes.may_have_last_copy_on_credit(self.cx.now, homes, &credit.incarnations, id)
        };
        if self.nodes[id].record.forgotten || !self.unread_groups().any(needs_it) {
            return Ok(());
        }
        Err(refusal!(
            LastCopy,
            "{name} may have the last copy of writes that were made while no controller answered: bring back the nodes and \
             disks that are away, or add --lose-data to give those up"
        )
        .node(name))
    }

    pub fn nodes_on_credit(&self) -> Vec<String> {
        let nodes =
            BTreeSet::from_iter(self.credits.present_and_coming_groups().flat_map(|group| &group.nodes));
        nodes.into_iter().map(|&node| self.nodes[node].record.profile.name.clone()).collect()
    }

    pub(super) fn unread_notes_warning(&self) -> Option<Warning> {
        let awaited = |(&id, open): (&SessionId, &OpenCredit)| {
            let session =
                self.sessions.get(&id).filter(|it| open.record.is_ending && it.lease.end() < self.cx.now)?;
            Some((
                &session.record.name,
                Vec::from_iter(open.silent_holders().map(|it| self.nodes[it].name())),
            ))
        };
        let (gateway, nodes) = self.credits.iter().find_map(awaited).filter(|_| self.is_validated())?;
        let warning = warning!(
            LogEndUnknown,
            "The logs that {gateway} was writing cannot be ended without some of {}. Bring back what is missing. If a node \
             or a disk will never return, give it up with `weir node forget`, `weir node rejoin` or `weir disk remove`.",
            nodes.join(", ")
        );
        Some(warning.gateway(gateway).nodes(nodes))
    }
}
