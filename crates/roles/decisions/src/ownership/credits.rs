//! The sessions' [credits](weir_wire::types::credit), and how one is ended.
//!
//! That a credit is ending is recorded before any notebook is fenced, so that no later leader takes it for a good one. The
//! holders' answers are not recorded, and a new leader asks again.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Duration;

use weir_core::compat::Added;
use weir_core::log_end::{Answer, FencedCopy, Trust};
use weir_core::{NodeId, PieceId, SessionId};
use weir_host::Instant;
use weir_wire::control::credit_revision::{Editions, OfferId};
use weir_wire::node::{Fence, Holding};
use weir_wire::types::Extent;
use weir_wire::types::credit::{
    Credit, Group, MAX_NOTES_PER_CALL, Note, ReadNotes, are_all_notes_taken, are_notes_cold,
};

use super::Sessions;
use crate::context::{Context, NodeCommand, SaveTicket};
use crate::membership::Membership;
use crate::records::{CreditRecord, Key};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(80);
/// So many piece identifiers are set aside for a credit's notebook.
pub const MOST_HOLDERS: u64 = 16;
/// A store is prompt while it confirms renewals this soon, and this often.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);

pub struct OpenCredit {
    pub record: CreditRecord,
    /// It is shown to its gateway once this has been saved. One of an earlier term has none.
    pub ticket: Option<SaveTicket>,
    /// Whether the gateway's last renewal has named it.
    pub is_held: bool,
    /// When a note was last taken from it.
    pub noted_at: Instant,
    holders: BTreeMap<NodeId, Holder>,
    /// The piece identifiers from this one on are known to be its own, which leaves room for more holders.
    pub lowest_id: PieceId,
    revision: Option<Revision>,
    pub revisions_begun: u32,
    /// When this leader has recorded a sequel, and what must be saved before that is shown.
    pub sequel_given: Option<(Instant, SaveTicket)>,
}

/// A [revision](weir_wire::control::credit_revision) that is under way. A new leader begins another.
pub struct Revision {
    pub offer: (OfferId, Credit),
    pub offered_at: Instant,
    last_step: Option<Credit>,
    share_bytes: u64,
}

/// How far a holder has been heard about a credit that is ending.
struct Holder {
    answer: Answer,
    /// There is none while a call is under way.
    ask_at: Option<Instant>,
}

/// It dereferences to the table of credits for reading.
pub struct Credits {
    all: BTreeMap<SessionId, OpenCredit>,
    pub review_at: Instant,
    /// The number of copies and the share of a session for whose credit no room has just been found.
    pub left_out: Option<(u8, u64)>,
    /// No credit makes room for another before this.
    pub make_room_at: Instant,
    offers: u64,
    /// The first and the last confirmation of the latest spell in which the store was prompt.
    prompt: Option<(Instant, Instant)>,
    has_confirmed_any: bool,
}

impl Deref for Credits {
    type Target = BTreeMap<SessionId, OpenCredit>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl OpenCredit {
    fn new(record: CreditRecord, ticket: Option<SaveTicket>) -> Self {
        let (is_held, noted_at, holders, revision, revisions_begun) = Default::default();
        Self {
            lowest_id: record.credit.id,
            record,
            ticket,
            is_held,
            noted_at,
            holders,
            revision,
            revisions_begun,
            sequel_given: None,
        }
    }

    /// Returns the sequel as of the notes that have been taken.
    pub fn sequel(&self) -> Option<Credit> {
        self.record.sequel.get().map(|&id| self.record.credit.sequel(id))
    }

    pub fn is_revisable(&self) -> bool {
        !self.record.is_ending && self.record.credit.notes == 0
    }

    pub fn revision(&self) -> Option<&Revision> {
        self.revision.as_ref().filter(|_| self.is_revisable())
    }

    /// Returns the recorded edition, and those that may yet be recorded with no new look at the cell.
    pub fn present_and_coming(&self) -> impl Iterator<Item = &Credit> {
        let coming =
            self.revision().into_iter().flat_map(|it| [&it.offer.1].into_iter().chain(&it.last_step));
        [&self.record.credit].into_iter().chain(coming)
    }

    pub fn editions(&self) -> Editions {
        Editions { recorded: self.record.credit.clone(), offer: self.revision().map(|it| it.offer.clone()) }
    }

    /// Returns how much data the gateway could write on it now. A node that has restarted takes no append under the credit.
    pub fn usable_bytes(&self, now: Instant, nodes: &Membership) -> u64 {
        let Credit { holders, groups, incarnations, .. } = &self.record.credit;
        let serves = |id: &NodeId| {
            nodes[*id].answers(now) && incarnations.get(id) == Some(&nodes[*id].record.incarnation)
        };
        if !self.is_held || self.record.is_ending || !holders.is_saved(serves) {
            return 0;
        }
        groups.iter().filter(|group| group.nodes.iter().all(serves)).map(|group| group.data_bytes()).sum()
    }

    fn answer_of(&self, node: NodeId) -> Answer {
        match self.holders.get(&node).map_or(Answer::Silent, |holder| holder.answer) {
            Answer::Silent if self.record.given_up.contains(&node) => Answer::MarkedLost,
            answer => answer,
        }
    }

    pub fn silent_holders(&self) -> impl Iterator<Item = NodeId> {
        let holders = self.record.credit.notebook().map(|(piece, _)| piece.node);
        holders.filter(|&node| self.answer_of(node) == Answer::Silent)
    }

    /// A node may lie. So none is taken at its word alone while others that are running have yet to answer.
    pub fn has_all_notes(&self, now: Instant, nodes: &Membership) -> bool {
        let awaits_any = self.holders.iter().any(|(&id, it)| it.ask_at.is_none() && nodes[id].answers(now));
        let answer_of = |node| match self.answer_of(node) {
            Answer::Fenced(copy) if copy.slots > self.record.credit.notes && !nodes[node].answers(now) => {
                Answer::Silent
            }
            Answer::Fenced(copy) if awaits_any => {
                Answer::Fenced(FencedCopy { trust: copy.trust.min(Trust::Intact), ..copy })
            }
            answer => answer,
        };
        let Credit { holders, notes, .. } = &self.record.credit;
        self.record.is_ending && are_all_notes_taken(holders, *notes, answer_of)
    }

    /// Whether a silent holder may be the only one that still has the last notes.
    pub fn is_cold(&self) -> bool {
        are_notes_cold(&self.record.credit.holders, |node| self.answer_of(node))
    }

    /// Whether a whole quorum has lost its notebooks, which is more than any policy survives.
    pub fn may_have_lost_notes(&self) -> bool {
        let has_lost =
            |answer: Answer| answer != Answer::Silent && !answer.fenced().is_some_and(|it| it.is_believed());
        self.record.credit.holders.is_saved(|&node| has_lost(self.answer_of(node)))
    }
}

impl Credits {
    pub fn new(records: BTreeMap<SessionId, CreditRecord>) -> Self {
        let open = |(id, record)| (id, OpenCredit::new(record, None));
        let (review_at, left_out, make_room_at, offers, prompt) = Default::default();
        Self {
            all: records.into_iter().map(open).collect(),
            review_at,
            left_out,
            make_room_at,
            offers,
            prompt,
            has_confirmed_any: false,
        }
    }

    /// The store has confirmed a renewal that had `arrived` then.
    pub fn note_confirmation(&mut self, now: Instant, arrived: Instant) {
        self.prompt = (now - arrived < PROMPT_WITHIN).then(|| (self.prompt_since(now).unwrap_or(now), now));
        self.has_confirmed_any = true;
    }

    /// This means something only while a gateway is renewing.
    pub fn is_store_slow(&self, now: Instant) -> bool {
        self.has_confirmed_any && self.prompt_since(now).is_none()
    }

    pub fn prompt_since(&self, now: Instant) -> Option<Instant> {
        self.prompt.filter(|&(_, last)| now - last < PROMPT_WITHIN).map(|(first, _)| first)
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> + Clone {
        self.all.values().flat_map(|open| &open.record.credit.groups)
    }

    pub fn groups_besides(&self, sessions: &[SessionId]) -> impl Iterator<Item = &Group> + Clone {
        self.all
            .iter()
            .filter(|(id, _)| !sessions.contains(id))
            .flat_map(|(_, open)| &open.record.credit.groups)
    }

    pub fn present_and_coming_groups(&self) -> impl Iterator<Item = &Group> {
        self.all.values().flat_map(OpenCredit::present_and_coming).flat_map(|credit| &credit.groups)
    }

    /// During a revision this counts each edition.
    pub fn bytes_on(&self, node: NodeId) -> u64 {
        self.present_and_coming_groups()
            .filter(|group| group.nodes.contains(&node))
            .map(|group| group.piece_bytes)
            .sum()
    }

    pub fn give(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: SessionId,
        record: CreditRecord,
        lowest_id: PieceId,
        ticket: SaveTicket,
    ) {
        cx.put(Key::Credit(id), &record);
        sessions.set_has_credit(id, true);
        let former = self.all.insert(id, OpenCredit { lowest_id, ..OpenCredit::new(record, Some(ticket)) });
        assert!(former.is_none(), "a session has one credit at a time");
    }

    pub fn give_sequel(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        sequel: Added<12, PieceId>,
        ticket: SaveTicket,
    ) {
        if let Some(open) = self.all.get_mut(&id) {
            (open.record.sequel, open.sequel_given) = (sequel, Some((cx.now, ticket)));
            cx.put(Key::Credit(id), &open.record);
        }
    }

    /// Puts the credit's sequel in its place, and returns the former. All its notes must have been taken. If it was ending, so is
    /// the sequel.
    pub fn turn_to_sequel(&mut self, cx: &mut Context, id: SessionId) -> Option<OpenCredit> {
        let open = self.all.get_mut(&id)?;
        let record = CreditRecord { credit: open.sequel()?, sequel: Added::default(), ..open.record.clone() };
        cx.put(Key::Credit(id), &record);
        cx.wake();
        let lowest_id =
            PieceId(record.credit.origin().0.saturating_sub(MOST_HOLDERS).min(record.credit.id.0));
        let next = OpenCredit { lowest_id, noted_at: open.noted_at, ..OpenCredit::new(record, None) };
        Some(std::mem::replace(open, next))
    }

    pub fn begin_revision(&mut self, cx: &mut Context, id: SessionId, steps: [Credit; 2], share_bytes: u64) {
        let [first, last] = steps;
        self.all.entry(id).and_modify(|open| open.revisions_begun += 1);
        self.offer(cx, id, first, Some(last), share_bytes);
        cx.wake();
    }

    fn offer(
        &mut self,
        cx: &Context,
        id: SessionId,
        next: Credit,
        last_step: Option<Credit>,
        share_bytes: u64,
    ) {
        self.offers += 1;
        let offer = (OfferId(cx.term_identity, self.offers), next);
        let revision = Revision { offer, offered_at: cx.now, last_step, share_bytes };
        self.all.entry(id).and_modify(|open| open.revision = Some(revision));
    }

    /// The gateway must have accepted the offer.
    pub fn record_offer(&mut self, cx: &mut Context, id: SessionId) -> Option<()> {
        let OpenCredit { record, revision, .. } = self.all.get_mut(&id).filter(|open| open.is_revisable())?;
        let Revision { offer: (_, credit), last_step, share_bytes, .. } = revision.take()?;
        // No share is met by that, so a new leader revises a credit that has been left halfway.
        (record.credit, record.share_bytes) = (credit, if last_step.is_some() { 0 } else { share_bytes });
        cx.put(Key::Credit(id), record);
        last_step.map(|last| self.offer(cx, id, last, None, share_bytes))
    }

    pub fn note_held(&mut self, id: SessionId, held: Option<PieceId>) {
        self.all.entry(id).and_modify(|open| open.is_held = held == Some(open.record.credit.id));
    }

    /// Returns whether that is news.
    pub fn begin_to_end(&mut self, cx: &mut Context, id: SessionId) -> bool {
        let Some(open) = self.all.get_mut(&id).filter(|open| !open.record.is_ending) else { return false };
        open.record.is_ending = true;
        cx.put(Key::Credit(id), &open.record);
        true
    }

    /// Fences the notebooks of the holders that have not answered, and reads those that have more notes.
    pub fn ask_holders(&mut self, cx: &mut Context, nodes: &Membership, session: SessionId) {
        let Some(OpenCredit { record, holders, .. }) = self.all.get_mut(&session) else { return };
        let Credit { gate, id: credit, notes: taken, .. } = record.credit;
        for (piece, incarnation) in record.credit.notebook().filter(|_| record.is_ending) {
            let holder =
                holders.entry(piece.node).or_insert(Holder { answer: Answer::Silent, ask_at: Some(cx.now) });
            let command = match holder.answer {
                Answer::Silent => {
                    let call = Fence { piece: piece.id, incarnation, restoration: Default::default() };
                    NodeCommand::FenceNotebook { session, credit, call }
                }
                Answer::Fenced(copy) if copy.slots > taken => {
                    let count = (copy.slots - taken).min(MAX_NOTES_PER_CALL);
                    NodeCommand::ReadNotes {
                        session,
                        credit,
                        call: ReadNotes { gate, piece: piece.id, at: taken, count },
                    }
                }
                Answer::Fenced(_) | Answer::MarkedLost => continue,
            };
            if holder.ask_at.take_if(|at| *at <= cx.now && nodes[piece.node].answers(cx.now)).is_some() {
                cx.send(piece.node, command);
            }
        }
    }

    /// Takes the end of a call to a holder, and its new answer if that has changed.
    pub fn note_reply(&mut self, now: Instant, id: SessionId, node: NodeId, answer: Option<Answer>) {
        if let Some(holder) = self.all.get_mut(&id).and_then(|open| open.holders.get_mut(&node)) {
            holder.ask_at = Some(if answer == Some(Answer::Silent) { now + ASK_AGAIN_AFTER } else { now });
            if holder.answer != Answer::MarkedLost {
                holder.answer = answer.unwrap_or(holder.answer);
            }
        }
    }

    pub fn give_up_holder(&mut self, cx: &mut Context, id: SessionId, node: NodeId) {
        if let Some(open) = self.all.get_mut(&id).filter(|open| open.silent_holders().any(|it| it == node)) {
            open.record.given_up.push(node);
            cx.put(Key::Credit(id), &open.record);
        }
    }

    /// Takes those of the notes from the `first` on that are new, and returns each with its extent, if it is valid.
    pub fn take_notes(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        first: u32,
        notes: &[Note],
    ) -> Vec<(Note, Option<Extent>)> {
        let Some(OpenCredit { record, noted_at, .. }) = self.all.get_mut(&id) else { return Vec::new() };
        let new = record.credit.notes.checked_sub(first).and_then(|known| notes.get(known as usize..));
        let Some(new) = new.filter(|new| !new.is_empty()) else { return Vec::new() };
        *noted_at = cx.now;
        let extents = new.iter().map(|&note| (note, record.credit.take(note))).collect();
        cx.put(Key::Credit(id), record);
        extents
    }

    pub fn end(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        sessions: &mut Sessions,
        id: SessionId,
    ) -> OpenCredit {
        let ended = self.all.remove(&id).filter(|open| open.has_all_notes(cx.now, nodes));
        cx.delete(Key::Credit(id));
        cx.wake();
        sessions.set_has_credit(id, false);
        ended.expect("a credit ends only once all its notes have been taken")
    }

    /// Takes out of an inventory the pieces that notes may yet claim, so that they are not deleted as orphans.
    pub fn sift_inventory(&self, held: &mut Vec<Holding>) {
        let ranges = self.all.values().map(|open| open.lowest_id..open.record.credit.pieces().end);
        let sequels = self.all.values().filter_map(OpenCredit::sequel).map(|it| it.pieces());
        let ends: BTreeMap<PieceId, PieceId> =
            ranges.chain(sequels).map(|range| (range.start, range.end)).collect();
        held.retain(|it| ends.range(..=it.piece).next_back().is_none_or(|(_, &end)| it.piece >= end));
    }
}

impl Sessions {
    pub fn set_has_credit(&mut self, id: SessionId, has_credit: bool) {
        self.all.entry(id).and_modify(|session| session.lease.has_credit = has_credit);
    }

    /// Whether the session is about to end, or would have but for its credit.
    pub fn is_about_to_end(&self, now: Instant, id: SessionId) -> bool {
        self.get(&id).is_none_or(|session| session.has_died(now) || session.lease.is_about_to_run_out(now))
    }
}
