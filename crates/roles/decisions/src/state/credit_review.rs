//! Decides when a session is given [credit](weir_wire::types::credit), and when that must change.
//!
//! A credit is [revised](weir_wire::control::credit_revision) wherever that can be done, since its gateway has none between the end of one
//! and the next. One that has been used is first given a [sequel](Credit::sequel).

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::compat::{Added, Gate, Software};
use weir_core::{Incarnation, NodeId, Panel, PieceId, Policy, Roster, SessionId, VolumeId};
use weir_wire::control::credit_revision::{Editions, ReviseCredit};
use weir_wire::types::credit::{Credit, Group};

use super::ControllerState;
use crate::membership::Node;
use crate::ownership::{MOST_HOLDERS, OpenCredit};
use crate::records::CreditRecord;
use crate::space::{Cover, LEAST_CREDIT_BYTES};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A step gives no more credits than this, and begins to replace no more.
const MOST_PER_STEP: usize = 16;
/// A new leader has heard from every node by then, and a gateway that is back has handed in its notes.
pub(super) const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// A notebook takes a slot for each, from its first note on.
const MOST_NOTES: u64 = 1 << 17;
/// Each revision that a change of leader cuts short leaves more groups.
const MOST_GROUPS: usize = 512;
/// No revision gives a credit more notes, so one that has grown so many times over is replaced.
const MOST_GROWTH: u32 = 8;
/// A credit ends if its gateway renews for this long without accepting an offer.
const ACCEPTED_WITHIN: Duration = Duration::from_secs(15);
/// The credits that are revised together have made room for each other by then.
const ROOM_MADE_WITHIN: Duration = Duration::from_secs(2);
/// The room that one credit has made may not have been found when the other was placed.
const MAKE_ROOM_EVERY: Duration = Duration::from_secs(3);

/// What a session's volumes need of its credit.
struct Need {
    copies: u8,
    share_bytes: u64,
    widened: Vec<VolumeId>,
}

impl ControllerState {
    /// Returns whether other extents must wait for that.
    pub(super) fn recall_credit_unless_covered(&mut self) -> bool {
        self.space.check_cover(self.cx.now, &self.nodes, &self.volumes, self.credits.groups());
        let cover = self.space.cover();
        if cover != Cover::Ample {
            let may_revise = cover == Cover::Thin && self.may_give_credit();
            let recalled = self.credits.keys().copied().filter(|&id| !(may_revise && self.can_revise(id)));
            Vec::from_iter(recalled).into_iter().for_each(|id| self.end_credit(id, "its room is needed"));
        }
        cover == Cover::Gone
    }

    /// A command waits for that.
    pub(super) fn bring_credit_to_new_policy(&mut self, id: SessionId) {
        if self.may_give_credit() && self.can_revise(id) {
            self.credits.review_at = self.cx.now;
        } else if !self.is_held_up_by_store(id) {
            self.end_credit(id, "a volume has a new policy");
        }
    }

    pub(super) fn watch_credits(&mut self) {
        self.end_credits_of_dying_sessions();
        self.recall_credit_unless_covered();
        self.go_on_ending_credits();
        if self.cx.now < self.credits.review_at {
            return;
        }
        if let Some(holders) = self.holders_for_new_credit() {
            self.credits.review_at = self.cx.now + REVIEW_EVERY;
            let needs = self.needs();
            self.replace_outdated_credits(&holders, &needs);
            if !self.is_any_credit_being_revised() {
                self.give_credits(&holders, &needs);
                self.make_room_for_credit(&holders, &needs);
            }
        } else if self.is_validated() && self.cx.now - self.began >= SETTLED_AFTER {
            let is_behind = |id: &SessionId| {
                let mut volumes = self.sessions.get(id).into_iter().flat_map(|it| &it.volumes);
                volumes.any(|&volume| self.has_credit_for_old_policy(volume))
            };
            let behind = Vec::from_iter(self.credits.keys().copied().filter(is_behind));
            behind.into_iter().for_each(|id| self.bring_credit_to_new_policy(id));
        }
    }

    /// Those that change together leave their room together.
    pub(super) fn give_credits_once_all_have_changed(&mut self) {
        if !self.credits.values().any(|open| open.record.is_ending)
            && !self.is_any_credit_being_revised()
            && let Some(holders) = self.holders_for_new_credit()
        {
            self.give_credits(&holders, &self.needs());
        }
    }

    fn may_give_credit(&self) -> bool {
        let has_reported = |node: &Node| !node.is_in_service() || node.is_up() && node.answers(self.cx.now);
        self.is_validated()
            && self.recording().may_give_rolls()
            && (self.cx.now - self.began >= SETTLED_AFTER
                || self.nodes.iter().all(|(_, it)| has_reported(it)))
    }

    pub(super) fn steady_for(&self, id: SessionId) -> Option<Duration> {
        self.sessions.get(&id)?.steady_for(self.cx.now)
    }

    /// A gateway of another release may take an offer for the end of its credit.
    fn can_revise(&self, id: SessionId) -> bool {
        self.credits[&id].is_revisable()
            && self.steady_for(id).is_some()
            && self.sessions[&id].record.software == Software::default()
    }

    fn is_any_credit_being_revised(&self) -> bool {
        self.credits
            .values()
            .filter_map(OpenCredit::revision)
            .any(|it| self.cx.now - it.offered_at < ROOM_MADE_WITHIN)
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

    /// Sessions share the room by how many volumes they could write. Each gets enough for a credit, if there is ample for all.
    fn needs(&self) -> BTreeMap<SessionId, Need> {
        let is_head = |id: VolumeId| {
            !self.volumes[id].record.info.is_snapshot && !self.volumes[id].record.info.is_deleted
        };
        let mut owners = BTreeMap::from_iter(
            self.sessions.iter().map(|(&id, it)| (id, (it.volumes.len() as u64, Vec::new()))),
        );
        for (id, _) in self.volumes.unusual() {
            let owner = self
                .volumes
                .owner_of(&self.sessions, id)
                .filter(|it| self.sessions[it].volumes.contains(&id));
            let Some((heads, widened)) = owner.and_then(|it| owners.get_mut(&it)) else { continue };
            match is_head(id) {
                true => widened.extend(self.is_widened(id).then_some(id)),
                false => *heads -= 1,
            }
        }
        owners.retain(|_, (heads, _)| *heads > 0);
        let all_heads: u64 = owners.values().map(|(heads, _)| heads).sum();
        let bytes = self.space.bytes_for_credit(&self.volumes);
        let is_ample = bytes >= 2 * owners.len() as u64 * LEAST_CREDIT_BYTES;
        let least_bytes = if is_ample { LEAST_CREDIT_BYTES } else { 0 };
        let need_of = |(session, (heads, widened)): (SessionId, (u64, _))| {
            let [fewest, most] = Policy::COPIES;
            let has_most =
                |&id: &VolumeId| self.volumes[id].record.info.policy.copies() == most && is_head(id);
            let needs_most = self.volumes.copies_in_use().any(|it| it == most)
                && self.sessions[&session].volumes.iter().any(has_most);
            let share_bytes = least_bytes.max(bytes / all_heads * heads);
            (session, Need { copies: if needs_most { most } else { fewest }, share_bytes, widened })
        };
        owners.into_iter().map(need_of).collect()
    }

    fn replace_outdated_credits(&mut self, holders: &Roster<NodeId>, needs: &BTreeMap<SessionId, Need>) {
        let is_busy = self.is_any_credit_being_revised();
        let due = self.credits.keys().filter(|&&id| !(is_busy && self.can_revise(id)));
        let outdated = due.filter_map(|&id| Some((id, self.why_outdated(id, holders, needs.get(&id))?)));
        let mut revised = Vec::new();
        for (id, why) in Vec::from_iter(outdated.take(MOST_PER_STEP)) {
            let is_still_due = needs.get(&id).is_some_and(|need| self.could_meet(need, holders));
            if is_still_due && self.can_revise(id) && self.credits[&id].revision().is_none() {
                tracing::debug!(session = %id, why, "revising a credit");
                revised.push(id);
            } else if is_still_due && let Some(gate) = self.may_give_sequel(id) {
                tracing::debug!(session = %id, why, "giving a credit a sequel");
                self.give_sequel(gate, id);
            } else {
                self.end_credit(id, why);
            }
        }
        if !revised.is_empty() {
            let wanted = Vec::from_iter(revised.iter().map(|id| (needs[id].copies, needs[id].share_bytes)));
            let others = self.credits.groups_besides(&revised);
            let placed = self.space.place_credits(&self.cx, (&self.nodes, &self.volumes), others, &wanted);
            for (id, groups) in revised.into_iter().zip(placed) {
                self.begin_revision(id, holders, &needs[&id], groups);
            }
        }
    }

    /// A sequel has the same room, so it is of no use if that is needed or has been used up.
    fn may_give_sequel(&self, id: SessionId) -> Option<Gate<12>> {
        let CreditRecord { credit, sequel, .. } = &self.credits[&id].record;
        let is_of_use = credit.notes > 0
            && sequel.get().is_none()
            && credit.groups.iter().any(|group| group.data_bytes() > 0)
            && self.space.cover() == Cover::Ample
            && !self.is_crowded(credit);
        Gate::open(self.cell.cluster_version()).ok().filter(|_| is_of_use)
    }

    fn give_sequel(&mut self, gate: Gate<12>, id: SessionId) {
        let credit = &self.credits[&id].record.credit;
        let sequel = credit.sequel(self.id_of_next_credit(&credit.holders));
        self.space.issue_pieces_below(sequel.pieces().end);
        let ticket = self.ask_to_save();
        self.credits.give_sequel(&mut self.cx, id, Added::new(gate, sequel.id), ticket);
    }

    fn id_of_next_credit(&self, holders: &Roster<NodeId>) -> PieceId {
        PieceId(self.space.next_piece_id().0 + MOST_HOLDERS.saturating_sub(holders.members().len() as u64))
    }

    fn why_outdated(
        &self,
        id: SessionId,
        holders: &Roster<NodeId>,
        need: Option<&Need>,
    ) -> Option<&'static str> {
        let open = &self.credits[&id];
        let CreditRecord { credit, share_bytes, is_ending, .. } = &open.record;
        let steady_for = self.steady_for(id).filter(|_| !is_ending)?;
        let sequel_given_at =
            open.record.sequel.get().map(|_| open.sequel_given.map_or(self.began, |it| it.0));
        if let Some(offered_at) = open.revision().map(|it| it.offered_at).or(sequel_given_at) {
            let waited = steady_for.min(self.cx.now - offered_at);
            let may_wait = self.is_held_up_by_store(id) && !self.is_crowded(credit);
            return (waited >= ACCEPTED_WITHIN && !may_wait).then_some("its gateway accepts no offer");
        }
        let has_restarted =
            |(&node, &given): (&NodeId, &Incarnation)| self.nodes[node].record.incarnation != given;
        let is_unusable = |group: &Group| group.nodes.iter().any(|&node| !self.nodes[node].takes_pieces());
        let is_met = |need: &Need| {
            (share_bytes / 4 * 3..=share_bytes / 2 * 3).contains(&need.share_bytes)
                && credit.groups.iter().all(|group| group.nodes.len() >= need.copies.into())
                && need.widened.iter().all(|id| credit.widened.contains(id))
        };
        // A gateway lives on its credit while the store is slow, and the next would be long in coming.
        let is_calm =
            self.credits.prompt_since(self.cx.now).is_some_and(|it| self.cx.now - it >= SETTLED_AFTER);
        Some(match () {
            _ if credit.notes > 0 && steady_for < SETTLED_AFTER => return None,
            _ if credit.notes > 0 && is_calm => "it has been used",
            _ if credit.notes > 0 && credit.bytes() < share_bytes / 16 => "it has been used up",
            _ if self.space.cover() != Cover::Ample => "its room is needed",
            _ if self.is_crowded(credit) => "the failure domains have changed",
            _ if self.is_held_up_by_store(id) => return None,
            _ if credit.holders != *holders => "the recorders have changed",
            _ if credit.incarnations.iter().any(has_restarted) => "a node has restarted",
            _ if credit.groups.iter().any(is_unusable) => "a node takes no pieces",
            _ if !need.is_some_and(is_met) => "its volumes need another",
            _ => return None,
        })
    }

    /// With fewer holders, a note would not outlast the failures that its extent does.
    fn could_meet(&self, need: &Need, holders: &Roster<NodeId>) -> bool {
        need.share_bytes >= LEAST_CREDIT_BYTES && holders.present.domains() > need.copies.into()
    }

    /// Returns a credit whose piece identifiers have yet to be issued, and that has no key.
    fn draft_credit(
        &self,
        gate: Gate<10>,
        holders: &Roster<NodeId>,
        need: &Need,
        groups: Vec<Group>,
    ) -> Credit {
        let nodes = groups.iter().flat_map(|group| &group.nodes).chain(holders.members());
        let most_notes = self.space.entries_for(groups.iter().map(|group| group.piece_bytes).sum());
        Credit {
            gate,
            id: self.id_of_next_credit(holders),
            holders: holders.clone(),
            incarnations: nodes.map(|&node| (node, self.nodes[node].record.incarnation)).collect(),
            groups,
            notes: 0,
            most_notes: most_notes.min(MOST_NOTES) as u32,
            widened: need.widened.clone(),
            key: None,
        }
    }

    fn begin_revision(&mut self, id: SessionId, holders: &Roster<NodeId>, need: &Need, groups: Vec<Group>) {
        let OpenCredit { record: CreditRecord { credit, .. }, lowest_id, .. } = &self.credits[&id];
        let goal = self.draft_credit(credit.gate, holders, need, groups);
        tracing::debug!(session = %id, bytes = goal.bytes(), need.share_bytes, "a revision has been placed");
        let is_in_reach = self.can_revise(id)
            && !goal.groups.is_empty()
            && goal.most_notes / MOST_GROWTH <= credit.most_notes;
        match is_in_reach.then(|| credit.steps_to(goal)) {
            Some(steps) if steps[0].id >= *lowest_id && steps[0].groups.len() <= MOST_GROUPS => {
                self.credits.begin_revision(&mut self.cx, id, steps, need.share_bytes)
            }
            _ => self.end_credit(id, "it cannot be revised"),
        }
    }

    /// The reply must not go out before it has been saved.
    pub fn revise_credit(&mut self, call: ReviseCredit) -> Option<Editions> {
        let (id, is_meant) = (call.session, |open: &&OpenCredit| {
            !open.record.is_ending && open.record.credit.origin() == call.origin
        });
        call.seen.filter(|&seen| self.cell.follows(seen))?;
        let open = self.credits.get(&id).filter(is_meant)?;
        if let Some(revision) = open.revision().filter(|it| Some(it.offer.0) == call.accepted) {
            let own = [id];
            if self
                .space
                .covers(&self.volumes, self.credits.groups_besides(&own).chain(&revision.offer.1.groups))
            {
                self.credits.record_offer(&mut self.cx, id);
                self.credits.review_at = self.cx.now;
                self.space.note_change_of_credit();
                self.recall_credit_unless_covered();
                self.give_credits_once_all_have_changed();
            } else if self.cx.now - revision.offered_at >= ROOM_MADE_WITHIN {
                self.end_credit(id, "its revision has found no room");
            }
        }
        self.credits.get(&id).filter(is_meant).map(OpenCredit::editions)
    }

    fn give_credits(&mut self, holders: &Roster<NodeId>, needs: &BTreeMap<SessionId, Need>) {
        if self.space.cover() != Cover::Ample {
            return;
        }
        let gate = Gate::ALWAYS;
        let is_due = |&(&id, need): &(&SessionId, &Need)| {
            !self.credits.contains_key(&id)
                && self.steady_for(id).is_some()
                && !self.sessions.is_about_to_end(self.cx.now, id)
                && self.could_meet(need, holders)
        };
        let due = Vec::from_iter(needs.iter().filter(is_due).take(MOST_PER_STEP));
        if due.is_empty() {
            self.credits.left_out = None;
            return;
        }
        let wanted = Vec::from_iter(due.iter().map(|(_, need)| (need.copies, need.share_bytes)));
        let placed =
            self.space.place_credits(&self.cx, (&self.nodes, &self.volumes), self.credits.groups(), &wanted);
        let left_out = wanted.iter().zip(&placed).find(|(_, groups)| groups.is_empty()).map(|(&it, _)| it);
        for ((&id, need), groups) in due.into_iter().zip(placed).filter(|(_, groups)| !groups.is_empty()) {
            let (key, share_bytes) =
                (self.cx.new_extent_key(self.cell.version_of_slots(&self.cx)), need.share_bytes);
            let credit = Credit { key, ..self.draft_credit(gate, holders, need, groups) };
            tracing::debug!(session = %id, bytes = credit.bytes(), share_bytes, "giving credit");
            let lowest_id = self.space.next_piece_id();
            self.space.issue_pieces_below(credit.pieces().end);
            let record = CreditRecord {
                credit,
                share_bytes,
                is_ending: false,
                given_up: Vec::new(),
                sequel: Default::default(),
            };
            let ticket = self.ask_to_save();
            self.credits.give(&mut self.cx, &mut self.sessions, id, record, lowest_id, ticket);
        }
        self.credits.left_out = left_out;
    }

    /// Moves the largest credit, if its room would do both for its own session and for one that has been left out.
    fn make_room_for_credit(
        &mut self,
        holders: &Roster<NodeId>,
        needs: &BTreeMap<SessionId, Need>,
    ) -> Option<()> {
        let left_out = self.credits.left_out.take().filter(|_| self.cx.now >= self.credits.make_room_at)?;
        self.credits.values().all(|open| !open.record.is_ending).then_some(())?;
        let (&id, _) = self.credits.iter().max_by_key(|(_, open)| open.record.credit.bytes())?;
        let need =
            needs.get(&id).filter(|need| self.steady_for(id).is_some() && self.could_meet(need, holders))?;
        let (wanted, own) = ([left_out, (need.copies, need.share_bytes)], [id]);
        let others = self.credits.groups_besides(&own);
        let mut trial = self.space.place_credits(&self.cx, (&self.nodes, &self.volumes), others, &wanted);
        trial.iter().all(|groups| !groups.is_empty()).then_some(())?;
        self.credits.make_room_at = self.cx.now + MAKE_ROOM_EVERY;
        self.begin_revision(id, holders, need, trial.pop()?);
        Some(())
    }
}
