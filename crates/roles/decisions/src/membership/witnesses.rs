//! The witnesses, which are the nodes that a new term waits for before it believes its store. They serve a cell of
//! version 9, and one of version 10 until it has [recorders](crate::recording).
//!
//! A command is confirmed only once a quorum of witnesses has saved a metadata version from after it. A new term hears
//! so many witnesses that the rest could not be a quorum, so one of those that it hears exposes a store that lacks the
//! command.
//!
//! An extent, and a change of writer, are saved too before any write relies on them. Writes must go on where a command
//! may wait, so the number of witnesses for those allows for the failures that the policy survives. Further silence does
//! not lower it. Nor does a node's loss, maintenance or drain, until that **absence** has itself been saved by as many.
//!
//! A term knows only the witnesses that its store names. So a change of witnesses is itself saved by a quorum of the old
//! ones first. Until then a node that is new, or back after it was lost, counts for nothing, and no extent is
//! opened that it might get.

use weir_core::compat::Added;
use weir_core::{NodeId, Policy};
use weir_host::Instant;

use super::domain_set::DomainSet;
use super::{Membership, Node, SUSPECT_AFTER};
use crate::cell_info::CellInfo;
use crate::context::{Context, NodeCommand, SaveTicket};
use crate::records::{NodeRecord, Standing};

/// With a quorum of three, a new term need not wait for the two machines that a policy may lose.
const LARGEST_QUORUM: usize = 3;
/// This many nodes are asked at once beyond a quorum, in case some have just died. The others are asked a tick later.
const SPARE_WITNESSES: usize = 3;

/// The last ticket that writes have waited for, and the last that enough witnesses have saved for them.
#[derive(Clone, Copy, Default)]
pub struct SavesForWrites {
    wanted: SaveTicket,
    saved: SaveTicket,
}

/// How many failure domains have a witness of each kind.
struct Domains {
    /// It is not lost.
    left: usize,
    /// It is in service, or a store that has gone back may say so.
    counted: usize,
    at_hand: usize,
    prompt: usize,
}

/// One node's part in witnessing.
pub struct Seat {
    pub(super) standing: Standing,
    /// It has just become a witness, or ceased to be one. That takes effect when this ticket has been saved.
    changes_with: Option<SaveTicket>,
    /// The ticket that was taken when this term found it out of service.
    absent_with: Option<SaveTicket>,
    saved: SaveTicket,
    /// The ticket of the call that is under way, or else of the last one that succeeded.
    asked: SaveTicket,
    /// When it was first asked, if it has saved nothing since.
    owes_since: Option<Instant>,
}

impl Seat {
    /// Version 8 recorded no standing, and waited for no node that was lost.
    pub fn of(record: &NodeRecord) -> Self {
        let unrecorded = if record.lost { Standing::Excused } else { Standing::Witness };
        Self::new(record.standing.get().copied().unwrap_or(unrecorded))
    }

    /// What the node has saved is on disks that it has left.
    pub(super) fn forget_saves(&mut self) {
        (self.saved, self.asked) = Default::default();
    }

    pub fn new(standing: Standing) -> Self {
        let none = SaveTicket(0);
        Self { standing, changes_with: None, absent_with: None, saved: none, asked: none, owes_since: None }
    }
}

impl Node {
    pub fn is_witness(&self) -> bool {
        let is_named = self.seat.standing != Standing::Excused;
        is_named == self.seat.changes_with.is_none() && !self.record.forgotten
    }

    /// Whether every term that might follow would wait for it, so that it may hold the last writes.
    fn is_seated(&self) -> bool {
        self.is_witness() && self.seat.changes_with.is_none()
    }

    pub fn is_in_service(&self) -> bool {
        let is_drained = self.record.draining && self.pieces.is_empty();
        !self.record.lost && self.record.maintenance.is_none() && !is_drained
    }

    fn is_at_hand(&self, now: Instant) -> bool {
        self.answers(now) && self.trouble.is_none()
    }

    /// Whether it can save, or will soon be back or lost.
    fn is_expected(&self, now: Instant) -> bool {
        self.is_in_service() || self.is_at_hand(now)
    }

    /// Whether it is at hand, and not overdue with a save.
    fn is_prompt(&self, now: Instant) -> bool {
        self.is_at_hand(now) && self.seat.owes_since.is_none_or(|since| now - since < SUSPECT_AFTER)
    }

    pub fn is_waiting_for_seat(&self) -> bool {
        self.is_up() && !self.record.draining && !self.is_seated()
    }
}

pub(super) fn count_domains<'a>(nodes: impl Iterator<Item = &'a Node>) -> usize {
    let mut domains = DomainSet::default();
    nodes.filter(|node| domains.insert(node)).count()
}

fn quorum_of(domains: usize) -> usize {
    (domains / 2 + 1).min(domains).min(LARGEST_QUORUM)
}

/// Returns how many failure domains must save a change before writes with this many copies rely on it.
///
/// A term serves such a volume only if fewer domains are unheard than it has copies, and than a quorum, so that many
/// are the least. Twice the failures that it survives, and one more, expose a rollback even if as many again are heard
/// with disks that have gone back. A cell with too few domains in service for that needs all of them but those failures,
/// however many are silent. Within a quorum all that are at hand are waited for, but for as many that are overdue.
fn savers_for_writes(copies: u8, domains: &Domains, quorum: usize) -> usize {
    let &Domains { left, counted, at_hand, prompt } = domains;
    let failures = usize::from(copies) - 1;
    let least = prompt.max(at_hand.saturating_sub(failures)).max(left.min(copies.into())).min(quorum);
    savers_among(counted.max(at_hand), copies).max(least)
}

/// Returns how many of so many failure domains save a change for writes, however many are silent.
pub(super) fn savers_among(domains: usize, copies: u8) -> usize {
    let failures = usize::from(copies) - 1;
    domains.saturating_sub(failures).min(2 * failures + 1)
}

impl Membership {
    fn witnesses(&self) -> impl Iterator<Item = &Node> {
        self.all.iter().filter(|node| node.is_witness())
    }

    /// Returns how many failure domains must save a change. It is none in a cell that has no nodes.
    pub(super) fn witness_quorum(&self) -> usize {
        quorum_of(count_domains(self.witnesses()))
    }

    pub fn has_witnesses_at_hand(&self, now: Instant) -> bool {
        self.could_save(|node| node.answers(now)).unwrap_or_else(|| {
            count_domains(self.witnesses().filter(|node| node.answers(now))) >= self.witness_quorum()
        })
    }

    /// Returns the witnesses that are away or can store nothing, if the others are too few to be a quorum.
    pub fn missing_witnesses(&self, now: Instant) -> impl Iterator<Item = &Node> {
        let is_missing = move |node: &Node| !node.is_up() && (!node.answers(now) || node.trouble.is_some());
        let lacks_quorum =
            count_domains(self.witnesses().filter(|node| !is_missing(node))) < self.witness_quorum();
        self.witnesses().filter(move |node| lacks_quorum && is_missing(node))
    }

    /// Whether a store that lacked what the ticket stands for would be exposed, even after a blackout.
    pub fn is_saved(&self, ticket: SaveTicket) -> bool {
        ticket <= self.saved_by_quorum
    }

    /// Has witnesses save a metadata version from after all that has been decided so far.
    pub fn ask_to_save(&mut self, cx: &mut Context, cell: &CellInfo) -> SaveTicket {
        self.last_ticket.0 += 1;
        if !self.has_recorders() {
            self.call_witnesses(cx, cell, Some(self.witness_quorum() + SPARE_WITNESSES));
        }
        self.last_ticket
    }

    /// Does the same for a change that writes with this many copies will rely on.
    pub fn ask_to_save_for_writes(&mut self, cx: &mut Context, cell: &CellInfo, copies: u8) -> SaveTicket {
        if self.has_recorders() {
            return self.ask_to_save(cx, cell);
        }
        self.last_ticket.0 += 1;
        self.saves_for_writes.entry(copies).or_default().wanted = self.last_ticket;
        self.call_witnesses(cx, cell, Some(self.savers_for_writes(cx.now, copies) + SPARE_WITNESSES));
        self.last_ticket
    }

    pub fn is_saved_for_writes(&self, ticket: SaveTicket, copies: u8) -> bool {
        self.saves_for_writes.get(&copies).is_some_and(|saves| ticket <= saves.saved)
            || self.has_recorders() && self.is_saved(ticket)
    }

    fn expected_domains(&self, now: Instant) -> usize {
        count_domains(self.witnesses().filter(|node| node.is_expected(now)))
    }

    pub fn expects_quorum(&self, now: Instant) -> bool {
        self.could_save(|node| node.is_expected(now))
            .unwrap_or_else(|| self.expected_domains(now) >= self.witness_quorum())
    }

    pub fn expects_savers_for_writes(&self, now: Instant, copies: u8) -> bool {
        self.could_save(|node| node.is_expected(now))
            .unwrap_or_else(|| self.expected_domains(now) >= self.savers_for_writes(now, copies))
    }

    pub fn has_fewer_domains_in_service_than(&self, copies: u8) -> bool {
        count_domains(self.all.iter().filter(|node| node.is_in_service())) < copies.into()
    }

    /// Whether a writer can be told of its claim. If no write can be placed it must not wait here for its refusal. A cell
    /// without recorders has no answer that refuses it, so there the nodes that are left are then enough.
    pub fn is_saved_for_claim(&self, now: Instant, ticket: SaveTicket, copies: u8) -> bool {
        self.is_saved_for_writes(ticket, copies)
            || !self.has_recorders() && self.has_fewer_domains_in_service_than(copies) && {
                let domains = Domains { counted: 0, ..self.witness_domains(now, copies) };
                count_domains(self.witnesses().filter(|node| node.seat.saved >= ticket))
                    >= savers_for_writes(copies, &domains, self.witness_quorum())
            }
    }

    /// Whether writes with this many copies must still allow for a store in which the node is in service.
    fn is_counted(&self, node: &Node, copies: u8) -> bool {
        node.seat.absent_with.is_none_or(|ticket| !self.is_saved_for_writes(ticket, copies))
    }

    /// Has it saved that a witness is out of service, or counts the witness again. An earlier term's record may be one
    /// that nobody has saved.
    pub fn note_service(&mut self, cx: &mut Context, cell: &CellInfo, id: NodeId) {
        if self[id].is_in_service() || self.has_recorders() {
            self.node_mut(id).seat.absent_with = None;
        } else if self[id].is_witness() && self[id].seat.absent_with.is_none() {
            for copies in Policy::COPIES {
                self.saves_for_writes.entry(copies).or_default();
            }
            self.node_mut(id).seat.absent_with = Some(self.ask_to_save(cx, cell));
        }
    }

    fn has_unsaved_absences(&self) -> bool {
        let mut absences = self.witnesses().filter_map(|node| node.seat.absent_with);
        absences.any(|ticket| Policy::COPIES.iter().any(|&copies| !self.is_saved_for_writes(ticket, copies)))
    }

    pub fn do_writes_wait_for_saves(&self) -> bool {
        self.saves_for_writes.values().any(|saves| saves.saved < saves.wanted)
    }

    /// Returns the witnesses that are away or do not save, if writes wait because the others are too few.
    pub fn witnesses_that_writes_lack(&self, now: Instant) -> impl Iterator<Item = &Node> {
        let prompt = count_domains(self.witnesses().filter(|node| node.is_prompt(now)));
        let do_writes_wait = self.saves_for_writes.iter().any(|(&copies, saves)| {
            saves.saved < saves.wanted && prompt < self.savers_for_writes(now, copies)
        });
        self.witnesses().filter(move |node| do_writes_wait && !node.is_prompt(now))
    }

    fn savers_for_writes(&self, now: Instant, copies: u8) -> usize {
        savers_for_writes(copies, &self.witness_domains(now, copies), self.witness_quorum())
    }

    fn witness_domains(&self, now: Instant, copies: u8) -> Domains {
        Domains {
            left: count_domains(self.witnesses().filter(|node| !node.record.lost)),
            counted: count_domains(self.witnesses().filter(|node| self.is_counted(node, copies))),
            at_hand: count_domains(self.witnesses().filter(|node| node.is_at_hand(now))),
            prompt: count_domains(self.witnesses().filter(|node| node.is_prompt(now))),
        }
    }

    /// Asks one node in each of `most` failure domains. Without a limit it asks every node, since the first of a domain
    /// may be one that cannot save.
    fn call_witnesses(&mut self, cx: &mut Context, cell: &CellInfo, most: Option<usize>) {
        let is_all_saved = self.is_saved(self.last_ticket)
            && !self.do_writes_wait_for_saves()
            && !self.has_unsaved_absences();
        if is_all_saved || !self.is_store_validated(cx.now, cell) {
            return;
        }
        self.count_saves(cx);
        let (ticket, mut domains) = (self.last_ticket, DomainSet::default());
        let at_hand = self.iter().filter(|(_, node)| {
            node.is_witness()
                && node.answers(cx.now)
                && node.seat.asked < ticket
                && (most.is_none() || domains.insert(node))
        });
        for id in at_hand.map(|(id, _)| id).take(most.unwrap_or(usize::MAX)).collect::<Vec<_>>() {
            let seat = &mut self.node_mut(id).seat;
            (seat.asked, seat.owes_since) = (ticket, seat.owes_since.or(Some(cx.now)));
            cx.send(id, NodeCommand::SaveMetadataVersion(ticket));
        }
    }

    /// Notes how a call ended. A node that has failed is asked again at the next tick.
    pub fn note_save(&mut self, cx: &mut Context, id: NodeId, ticket: SaveTicket, has_saved: bool) {
        let seat = &mut self.node_mut(id).seat;
        if has_saved {
            seat.saved = seat.saved.max(ticket);
            seat.owes_since = (seat.saved < seat.asked).then_some(cx.now);
            self.count_saves(cx);
        } else if seat.asked == ticket {
            seat.asked = seat.saved;
        }
    }

    /// Returns, for each number of failure domains from none on, the last ticket that so many of these nodes have saved.
    fn saved_by<'a>(&self, nodes: impl Iterator<Item = &'a Node>) -> Vec<SaveTicket> {
        let (mut savers, mut domains) = (nodes.collect::<Vec<_>>(), DomainSet::default());
        savers.sort_by_key(|node| std::cmp::Reverse(node.seat.saved));
        let best = savers.into_iter().filter(|node| domains.insert(node));
        [self.last_ticket].into_iter().chain(best.map(|node| node.seat.saved)).collect()
    }

    fn count_saves(&mut self, cx: &mut Context) {
        if self.has_recorders() {
            return;
        }
        let now = cx.now;
        let best = self.saved_by(self.witnesses());
        let mut raise = |saved: &mut SaveTicket, domains: usize| {
            let now_saved = best.get(domains).copied().unwrap_or_default();
            cx.wake_if(now_saved > *saved);
            *saved = now_saved.max(*saved);
        };
        let quorum = self.witness_quorum();
        raise(&mut self.saved_by_quorum, quorum);
        for (copies, mut saves) in self.saves_for_writes.clone() {
            raise(&mut saves.saved, self.savers_for_writes(now, copies));
            self.saves_for_writes.insert(copies, saves);
        }
        self.finish_changes_of_seats();
    }

    /// Asks again for what is not saved, and lets nodes become witnesses.
    pub fn watch_witnesses(&mut self, cx: &mut Context, cell: &CellInfo) {
        if self.has_recorders() {
            return;
        }
        self.ids().for_each(|id| self.note_service(cx, cell, id));
        self.call_witnesses(cx, cell, None);
        self.ids().for_each(|id| self.seat_if_back(cx, cell, id));
        self.ids().for_each(|id| self.record_standing(cx, id));
    }

    fn finish_changes_of_seats(&mut self) {
        for node in &mut self.all {
            node.seat.changes_with.take_if(|ticket| *ticket <= self.saved_by_quorum);
        }
    }

    pub fn seat_if_back(&mut self, cx: &mut Context, cell: &CellInfo, id: NodeId) {
        if self[id].seat.standing == Standing::Excused && self[id].is_waiting_for_seat() {
            self.seat_node(cx, cell, id);
        }
    }

    /// Begins to make a node a witness. A cell that has never had a volume has no writes that a rollback could hide.
    pub fn seat_node(&mut self, cx: &mut Context, cell: &CellInfo, id: NodeId) {
        if self.has_recorders() {
            return;
        }
        let seat = &mut self.node_mut(id).seat;
        // One that was still leaving has to wait as well, since its leave may be in the store.
        (seat.standing, seat.changes_with) = (Standing::Witness, Some(SaveTicket(u64::MAX)));
        self.record_standing(cx, id);
        let ticket = if cell.has_never_had_volumes() { SaveTicket(0) } else { self.ask_to_save(cx, cell) };
        self.node_mut(id).seat.changes_with = Some(ticket);
        self.finish_changes_of_seats();
    }

    /// Nodes leave one at a time, and only while a quorum is at hand. If most are cut off they all stay witnesses, so
    /// that whichever return can go on.
    pub fn excuse_a_node(&mut self, cx: &mut Context, cell: &CellInfo, copies_in_use: &[u8]) {
        if self.has_recorders() {
            return;
        }
        let has_left = |node: &Node| {
            node.record.lost && (!node.answers(cx.now) || node.trouble.is_some())
                || node.record.draining && node.pieces.is_empty()
        };
        // A drained node may be wiped as soon as it is seen to be empty, so it is enough that its leave can be saved.
        let may_leave = |node: &Node, copies| {
            !self.is_counted(node, copies)
                || !node.record.lost
                    && self.witness_domains(cx.now, copies).prompt >= self.savers_for_writes(cx.now, copies)
        };
        let is_due = |node: &Node| {
            has_left(node)
                && node.is_witness()
                && !node.is_awaited
                && copies_in_use.iter().copied().all(|copies| may_leave(node, copies))
        };
        let Some((id, _)) = self.iter().find(|(_, node)| is_due(node)) else { return };
        let is_one_leaving = self.witnesses().any(|node| !node.is_seated());
        // A smaller quorum would make a new term wait for nodes whose loss the volumes survive.
        let staying = self.iter().filter(|&(other, node)| other != id && node.is_witness());
        let quorum = quorum_of(count_domains(staying.map(|(_, node)| node)));
        let can_spare = copies_in_use.iter().copied().all(|copies| quorum >= copies.into());
        if can_spare
            && !is_one_leaving
            && self.is_store_validated(cx.now, cell)
            && self.has_witnesses_at_hand(cx.now)
        {
            let ticket = self.ask_to_save(cx, cell);
            let seat = &mut self.node_mut(id).seat;
            (seat.standing, seat.changes_with) = (Standing::Excused, Some(ticket));
            self.record_standing(cx, id);
        }
    }

    pub fn record_standing(&mut self, cx: &mut Context, id: NodeId) {
        if self.has_recorders() {
            return;
        }
        let node = self.node_mut(id);
        let standing = Added::always(node.seat.standing);
        if node.record.standing != standing {
            node.record.standing = standing;
            self.save_node(cx, id);
        }
    }
}
