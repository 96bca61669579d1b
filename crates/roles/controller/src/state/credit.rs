//! Decides when a session is given [credit](weir_wire::credit) and when that ends, and turns its notes into extents.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_core::log_end::Answer;
use weir_core::{
    ExtentId, ExtentNumber, Incarnation, NodeId, Panel, PieceId, Policy, Roster, SessionId, VolumeId, slot,
};
use weir_wire::control::Refusal;
use weir_wire::credit::{Credit, CreditNews, Group, HandIn, MAX_NOTES_PER_CALL, Note, ReadNotes};
use weir_wire::node::{Fenced, NodeError};
use weir_wire::{Warning, warning};

use super::ControllerState;
use crate::membership::Node;
use crate::ownership::{CreditRecord, OpenCredit, Provisions};
use crate::records::MAX_NUMBER;
use crate::space::Cover;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A step gives no more credits than this, and begins to replace no more.
const MOST_PER_STEP: usize = 16;
/// A new leader has heard from every node by then, and a gateway that is back has handed in its notes.
const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// A notebook takes a slot for each, from its first note on.
const MOST_NOTES: u64 = 1 << 17;

/// What a session's volumes need of its credit.
struct Need {
    copies: u8,
    share_bytes: u64,
    widened: Vec<VolumeId>,
}

impl ControllerState {
    /// `held` is the credit that the gateway has.
    pub(super) fn credit_news(&self, session: SessionId, held: Option<PieceId>) -> CreditNews {
        match self.credits.get(&session).filter(|open| !open.record.is_ending) {
            Some(open) if held == Some(open.record.credit.id) => CreditNews::Same,
            _ => {
                self.credit_to_show(session).map_or(CreditNews::None, |it| CreditNews::New(it.clone().into()))
            }
        }
    }

    fn credit_to_show(&self, session: SessionId) -> Option<&Credit> {
        let open = self.credits.get(&session).filter(|open| !open.record.is_ending)?;
        let is_saved = self.nodes.is_term_saved() && open.ticket.is_none_or(|it| self.nodes.is_saved(it));
        (is_saved && self.is_validated()).then_some(&open.record.credit)
    }

    pub(super) fn provisions_for(&self, session: SessionId) -> Provisions {
        let credit = self.credit_to_show(session).map(|credit| credit.id);
        Provisions { credit, roster_serial: self.recording().roster_serial() }
    }

    /// Returns how much clients could write if the controllers went away now. A gateway needs a lease for that too.
    pub(super) fn credit_bytes(&self) -> u64 {
        let would_go_on = |id: SessionId| {
            self.recording().would_extend(id)
                && self.sessions.get(&id).is_some_and(|it| it.steady_for(self.cx.now).is_some())
        };
        let credits = self.credits.iter().filter(|&(&id, _)| would_go_on(id));
        credits.map(|(_, open)| open.usable_bytes(self.cx.now, &self.nodes)).sum()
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
    /// operator must accept a loss anyway, no holder is waited for.
    pub(super) fn has_credits_of_a_backup(&self) -> bool {
        self.cell.has_been_restored() && self.credits.keys().any(|id| !self.sessions.contains_key(id))
    }

    fn credit(&self, session: SessionId, id: PieceId) -> Option<&Credit> {
        self.credits.get(&session).map(|open| &open.record.credit).filter(|credit| credit.id == id)
    }

    /// The epoch does not matter. A claim that was held up may have begun a new one, which the gateway has not heard of.
    fn take_notes(&mut self, session: SessionId, first: u32, notes: &[Note]) {
        for (Note { volume, number, .. }, extent) in
            self.credits.take_notes(&mut self.cx, session, first, notes)
        {
            let Some(record) = self.volumes.get(volume).map(|it| &it.record) else { continue };
            let id = ExtentId { volume, number };
            let (owner, least) = match self.sessions.contains_key(&session) {
                true => (Some(session), record.next_extent.0),
                false => (None, record.next_extent.0.saturating_sub(ExtentNumber::SKIPPED_BY_RESTORE)),
            };
            let is_new = (least..MAX_NUMBER).contains(&number.0) && !self.extents.contains_key(&id);
            let is_kept = !record.info.is_snapshot && self.versions.tree().keeper_of(id) == Some(volume);
            if record.owner == owner && is_new && is_kept {
                tracing::debug!(%id, "an extent has been opened on credit");
                self.put_extent(id, extent);
                self.counters.extents_opened += 1;
                self.counters.extents_opened_on_credit += 1;
            } else {
                tracing::error!(%id, "ignoring a note of an extent that its gateway had no right to open");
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
            self.nodes[id].record.forgotten || is_of_backup && !self.nodes[id].answers(self.cx.now)
        };
        for id in Vec::from_iter(self.credits[&session].silent_holders().filter(is_gone)) {
            self.credits.give_up_holder(&mut self.cx, session, id);
        }
        self.credits.ask_holders(&mut self.cx, &self.nodes, session);
        let (now, open) = (self.cx.now, &self.credits[&session]);
        // A gateway that is running hands in what the holders have lost.
        let is_in_doubt = open.may_have_lost_notes()
            && self.sessions.get(&session).is_some_and(|it| it.steady_for(now).is_none());
        if !open.has_all_notes(now, &self.nodes)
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
        let ended = self.credits.end(&mut self.cx, &self.nodes, &mut self.sessions, session);
        let credit = ended.record.credit;
        let bytes = if credit.notes > 0 { slot::piece_bytes(credit.most_notes) } else { 0 };
        for (piece, _) in credit.notebook() {
            self.space.add_pending_delete(&self.nodes, piece, bytes);
            self.space.allow_delete(piece);
        }
        for &node in credit.incarnations.keys().filter(|_| credit.notes > 0) {
            self.nodes.expect_orphan(self.cx.now, node);
        }
        self.sessions.end_if_dead(&mut self.cx, &mut self.volumes, session);
        self.credits.review_at = self.cx.now;
        // Those that end together are replaced together.
        if !self.credits.values().any(|open| open.record.is_ending)
            && let Some(holders) = self.holders_for_new_credit()
        {
            self.give_credits(&holders, self.needs());
        }
    }

    pub(super) fn end_credits_of_dying_sessions(&mut self) {
        let dying = self.credits.keys().copied().filter(|&id| self.sessions.is_about_to_end(self.cx.now, id));
        Vec::from_iter(dying).into_iter().for_each(|id| self.end_credit(id, "its gateway has gone"));
    }

    /// Returns whether other extents must wait for that.
    pub(super) fn recall_credit_unless_covered(&mut self) -> bool {
        self.space.check_cover(self.cx.now, &self.nodes, &self.volumes, self.credits.groups());
        if self.space.cover() != Cover::Ample {
            Vec::from_iter(self.credits.keys().copied())
                .into_iter()
                .for_each(|id| self.end_credit(id, "its room is needed"));
        }
        self.space.cover() == Cover::Gone
    }

    /// Whether the volume's owner could open an extent on credit with fewer copies than a new policy asks for.
    pub(super) fn has_credit_for_old_policy(&self, id: VolumeId) -> bool {
        let open = self.volumes.owner_of(&self.sessions, id).and_then(|owner| self.credits.get(&owner));
        open.is_some_and(|open| self.is_widened(id) && !open.record.credit.widened.contains(&id))
    }

    fn is_widened(&self, id: VolumeId) -> bool {
        let record = &self.volumes[id].record;
        record.has_new_policy && record.info.policy.copies() > Policy::COPIES[0]
    }

    pub(super) fn go_on_ending_credits(&mut self) {
        let ending = self.credits.iter().filter(|(_, open)| open.record.is_ending).map(|(&id, _)| id);
        Vec::from_iter(ending).into_iter().for_each(|id| self.go_on_ending_credit(id));
    }

    pub(super) fn watch_credits(&mut self) {
        self.end_credits_of_dying_sessions();
        self.recall_credit_unless_covered();
        self.go_on_ending_credits();
        if self.cx.now >= self.credits.review_at
            && let Some(holders) = self.holders_for_new_credit()
        {
            self.credits.review_at = self.cx.now + REVIEW_EVERY;
            let needs = self.needs();
            self.end_outdated_credits(&holders, &needs);
            self.give_credits(&holders, needs);
            self.make_room_for_credit();
        }
    }

    fn may_give_credit(&self) -> bool {
        let has_reported = |node: &Node| !node.is_in_service() || node.is_up() && node.answers(self.cx.now);
        self.is_validated()
            && self.recording().may_give_rolls()
            && self.space.cover() == Cover::Ample
            && (self.cx.now - self.began >= SETTLED_AFTER
                || self.nodes.iter().all(|(_, it)| has_reported(it)))
    }

    /// They are the recorders, or those that are taking their place, unless some take no appends. Then it is one of the others in
    /// each failure domain.
    fn holders_for_new_credit(&self) -> Option<Roster<NodeId>> {
        let roster = self.recording().roster().filter(|_| self.may_give_credit())?;
        let recorders = roster.next.as_ref().unwrap_or(&roster.present);
        let ids = recorders.members().filter_map(|name| self.nodes.named(name).ok());
        let mut able = Vec::from_iter(ids.filter(|&id| self.nodes[id].could_take_pieces()));
        let are_all_able = able.len() == recorders.domains() * recorders.per_domain();
        if !are_all_able {
            able.sort_by_key(|&id| &self.nodes[id].domain);
            able.dedup_by_key(|&mut id| &self.nodes[id].domain);
        }
        let per_domain = if are_all_able { recorders.per_domain() as u8 } else { 1 };
        Some(Roster { present: Panel::new(able, per_domain), next: None })
    }

    /// Sessions share the room by how many volumes they could write.
    fn needs(&self) -> BTreeMap<SessionId, Need> {
        let heads_of = |session: SessionId| {
            let infos = self.sessions[&session].volumes.iter().map(|&id| &self.volumes[id].record.info);
            infos.filter(|info| !info.is_snapshot && !info.is_deleted)
        };
        let heads = self.sessions.keys().flat_map(|&id| heads_of(id)).count() as u64;
        let bytes_per_head = self.space.bytes_for_credit(&self.volumes) / heads.max(1);
        let need_of = |&id: &SessionId| {
            let copies = heads_of(id).map(|info| info.policy.copies()).max()?;
            let widened = heads_of(id).map(|info| info.id).filter(|&id| self.is_widened(id)).collect();
            Some((id, Need { copies, share_bytes: bytes_per_head * heads_of(id).count() as u64, widened }))
        };
        self.sessions.keys().filter_map(need_of).collect()
    }

    pub fn nodes_on_credit(&self) -> Vec<String> {
        let nodes = BTreeSet::from_iter(self.credits.groups().flat_map(|group| &group.nodes));
        nodes.into_iter().map(|&node| self.nodes[node].record.profile.name.clone()).collect()
    }

    fn end_outdated_credits(&mut self, holders: &Roster<NodeId>, needs: &BTreeMap<SessionId, Need>) {
        let why = |(&id, open): (&SessionId, &OpenCredit)| {
            let CreditRecord { credit, share_bytes, is_ending, .. } = &open.record;
            let steady_for = self.sessions.get(&id)?.steady_for(self.cx.now).filter(|_| !is_ending)?;
            let has_restarted =
                |(&node, &given): (&NodeId, &Incarnation)| self.nodes[node].record.incarnation != given;
            let is_unusable =
                |group: &Group| group.nodes.iter().any(|&node| !self.nodes[node].takes_pieces());
            let shares_a_domain = |group: &Group| {
                BTreeSet::from_iter(group.nodes.iter().map(|&node| &self.nodes[node].domain)).len()
                    < group.nodes.len()
            };
            let is_met = |need: &Need| {
                (share_bytes / 4 * 3..=share_bytes / 2 * 3).contains(&need.share_bytes)
                    && credit.groups.iter().all(|group| group.nodes.len() >= need.copies.into())
                    && need.widened.iter().all(|id| credit.widened.contains(id))
            };
            Some(match () {
                _ if credit.notes > 0 && steady_for < SETTLED_AFTER => return None,
                _ if credit.notes > 0 => (id, "it has been used"),
                _ if credit.holders != *holders => (id, "the recorders have changed"),
                _ if credit.incarnations.iter().any(has_restarted) => (id, "a node has restarted"),
                _ if credit.groups.iter().any(is_unusable) => (id, "a node takes no pieces"),
                _ if credit.groups.iter().any(shares_a_domain) => (id, "the failure domains have changed"),
                _ if !needs.get(&id).is_some_and(is_met) => (id, "its volumes need another"),
                _ => return None,
            })
        };
        for (id, why) in Vec::from_iter(self.credits.iter().filter_map(why).take(MOST_PER_STEP)) {
            self.end_credit(id, why);
        }
    }

    fn give_credits(&mut self, holders: &Roster<NodeId>, needs: BTreeMap<SessionId, Need>) {
        let Some(gate) = self.recorders_gate() else { return };
        let is_due = |(id, need): &(SessionId, Need)| {
            !self.credits.contains_key(id)
                && self.sessions[id].steady_for(self.cx.now).is_some()
                && !self.sessions.is_about_to_end(self.cx.now, *id)
                && self.space.is_worth_a_credit(need.share_bytes)
                // With fewer, a note would not outlast the failures that its extent does.
                && holders.present.domains() > need.copies.into()
        };
        let due = Vec::from_iter(needs.into_iter().filter(is_due).take(MOST_PER_STEP));
        if due.is_empty() {
            self.credits.left_out = None;
            return;
        }
        let wanted = Vec::from_iter(due.iter().map(|(_, need)| (need.copies, need.share_bytes)));
        let placed =
            self.space.place_credits(&self.cx, (&self.nodes, &self.volumes), self.credits.groups(), &wanted);
        let left_out = wanted.iter().zip(&placed).find(|(_, groups)| groups.is_empty()).map(|(&it, _)| it);
        for ((id, Need { share_bytes, widened, .. }), groups) in due.into_iter().zip(placed) {
            if groups.is_empty() {
                continue;
            }
            let nodes = groups.iter().flat_map(|group| &group.nodes).chain(holders.members());
            let most_notes = self.space.entries_for(groups.iter().map(|group| group.piece_bytes).sum());
            let credit = Credit {
                gate,
                id: self.space.next_piece_id(),
                holders: holders.clone(),
                incarnations: nodes.map(|&node| (node, self.nodes[node].record.incarnation)).collect(),
                groups,
                notes: 0,
                most_notes: most_notes.min(MOST_NOTES) as u32,
                widened,
                key: self.cx.new_extent_key(self.cell.cluster_version()),
            };
            tracing::debug!(session = %id, bytes = credit.bytes(), share_bytes, "giving credit");
            self.space.issue_pieces_below(credit.pieces().end);
            let (record, ticket) = (
                CreditRecord { credit, share_bytes, is_ending: false, given_up: Vec::new() },
                self.ask_to_save(),
            );
            self.credits.give(&mut self.cx, &mut self.sessions, id, record, ticket);
        }
        self.credits.left_out = left_out;
    }

    /// Ends the largest credit, if its room would do both for its own session and for one that has been left out.
    fn make_room_for_credit(&mut self) -> Option<()> {
        let left_out = self.credits.left_out.take()?;
        self.credits.values().all(|open| !open.record.is_ending).then_some(())?;
        let (&id, largest) = self.credits.iter().max_by_key(|(_, open)| open.record.credit.bytes())?;
        self.sessions.get(&id)?.steady_for(self.cx.now)?;
        let wanted =
            [left_out, (largest.record.credit.groups.first()?.nodes.len() as u8, largest.record.share_bytes)];
        let others = self
            .credits
            .iter()
            .filter(|&(&other, _)| other != id)
            .flat_map(|(_, open)| &open.record.credit.groups);
        let trial = self.space.place_credits(&self.cx, (&self.nodes, &self.volumes), others, &wanted);
        trial.iter().all(|groups| !groups.is_empty()).then(|| self.end_credit(id, "another gateway has none"))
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
