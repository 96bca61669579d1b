//! When a term may believe its store, and when a change is saved. The [recorders](crate::recording) decide both.
//!
//! Until its store is **validated**, a term gives out nothing, not even a metadata version that anybody would keep. So the
//! right store can take its place at any moment. No time limit ends the wait.
//!
//! A store that names no recorders saves nothing. It cannot say which nodes have copies either, so it is validated only
//! once every node that it names has been heard.

use std::collections::BTreeSet;

use weir_core::{MetadataVersion, NodeId};
use weir_host::Instant;
use weir_wire::control::Heartbeat;

use super::{Membership, Node};
use crate::cell_info::CellInfo;
use crate::context::{Context, SaveTicket};

#[derive(Default)]
pub(super) struct Saving {
    /// The ticket that was taken when the store was validated.
    validated_with: Option<SaveTicket>,
    /// Whether it has been validated at any time in this term. An absence from the store does not clear this.
    was_validated: bool,
    /// A metadata version of this term from before this revision is from before the term last had to validate its store.
    first_revision: u64,
    last_ticket: SaveTicket,
    /// The last ticket that the server has been asked to see saved.
    handed_over: SaveTicket,
    saved: SaveTicket,
}

impl Node {
    pub fn is_in_service(&self) -> bool {
        !self.record.lost && self.record.maintenance.is_none() && !self.is_drained()
    }

    pub(super) fn is_drained(&self) -> bool {
        self.record.draining && self.pieces.is_empty()
    }
}

fn count_domains<'a>(nodes: impl Iterator<Item = &'a Node>) -> usize {
    BTreeSet::from_iter(nodes.map(|node| node.domain_number)).len()
}

impl Membership {
    /// Whether the term may give anything out.
    pub fn is_store_validated(&self, now: Instant, cell: &CellInfo) -> bool {
        self.has_heard_enough_nodes() && cell.stale_store(now).is_none()
    }

    /// Whether the recorders would have exposed a store that has gone back.
    pub fn has_heard_enough_nodes(&self) -> bool {
        self.saving.validated_with.is_some()
    }

    /// Whether the term has ever given anything out.
    pub fn has_validated_store(&self) -> bool {
        self.saving.was_validated
    }

    /// Whether nodes and gateways may keep this term's versions. Once they hold one, later ones do no more harm, and
    /// leases need them after each outage of the store.
    pub fn may_spread_versions(&self, now: Instant, cell: &CellInfo) -> bool {
        self.saving.was_validated && self.recording.has_version_to_show() && cell.stale_store(now).is_none()
    }

    /// Call this when a recorder has answered or has been given up.
    pub fn review_validation(&mut self, cx: &mut Context, cell: &CellInfo) {
        if !self.has_heard_enough_nodes()
            && self.recording.is_validated()
            && cell.stale_store(cx.now).is_none()
        {
            self.saving.validated_with = Some(self.ask_to_save());
            self.saving.was_validated = true;
            cx.wake();
        }
    }

    /// Waits for the recorders again, as a new term does.
    pub fn await_validation(&mut self) {
        self.saving.validated_with = None;
        let named = self.all.iter().filter(|node| !node.record.forgotten);
        self.recording.ask_again(named.map(|node| node.name().into()));
    }

    /// Does the same, and also forgets which nodes have acknowledged the term.
    pub fn await_validation_afresh(&mut self, cx: &Context) {
        self.saving.first_revision = cx.metadata_version.revision + 1;
        self.all.iter_mut().for_each(|node| node.has_acknowledged_term = false);
        self.await_validation();
    }

    /// Notes whether a heartbeat brings back a version of this term. An earlier one may be from before the last term's
    /// last changes. The store has been found to hold all that the node knows of.
    pub fn note_ack(&mut self, cx: &Context, id: NodeId, beat: &Heartbeat) {
        if beat.seen.iter().chain(beat.echo.get()).any(|&seen| self.is_of_this_term(cx, seen)) {
            self.node_mut(id).has_acknowledged_term = true;
        }
    }

    /// Whether this term has shown the version, since it last had to validate its store.
    pub fn is_of_this_term(&self, cx: &Context, seen: MetadataVersion) -> bool {
        seen.term_nonce == cx.metadata_version.term_nonce && seen.revision >= self.saving.first_revision
    }

    /// Whether nodes may be told to seal, build or delete pieces. The first to call may be those that remember least, so
    /// this waits for all that are up.
    pub fn may_change_disks(&mut self, now: Instant, cell: &CellInfo) -> bool {
        self.all_have_called =
            self.all_have_called || self.iter().all(|(_, node)| node.heard || !node.is_up());
        self.all_have_called && self.is_store_validated(now, cell)
    }

    /// Returns a ticket for all that has been decided so far, which the recorders are then asked to save.
    pub fn ask_to_save(&mut self) -> SaveTicket {
        self.saving.last_ticket.0 += 1;
        self.saving.last_ticket
    }

    pub fn take_new_ticket(&mut self) -> Option<SaveTicket> {
        let Saving { last_ticket, handed_over, .. } = &mut self.saving;
        (self.recording.roster().is_some() && handed_over < last_ticket).then(|| {
            *handed_over = *last_ticket;
            *last_ticket
        })
    }

    pub fn note_saved(&mut self, cx: &mut Context, ticket: SaveTicket) {
        assert!(self.has_recorders() && ticket <= self.saving.handed_over, "only recorders save a change");
        cx.wake_if(ticket > self.saving.saved);
        self.saving.saved = self.saving.saved.max(ticket);
    }

    /// Whether what the ticket stands for would outlast the loss of the store.
    pub fn is_saved(&self, ticket: SaveTicket) -> bool {
        ticket <= self.saving.saved
    }

    /// Whether the recorders would expose a store that lacked this term.
    pub fn is_term_saved(&self) -> bool {
        self.saving.validated_with.is_some_and(|ticket| self.is_saved(ticket))
    }

    /// A cell lacks them only until its first nodes have taken copies.
    pub fn has_recorders(&self) -> bool {
        self.recording.roster().is_some()
    }

    pub fn is_named_and(&self, name: &str, holds: impl Fn(&Node) -> bool) -> bool {
        self.by_name.get(name).is_some_and(|&id| holds(&self[id]))
    }

    /// Whether the recorders for which this holds could save a change.
    pub(super) fn could_save(&self, holds: impl Fn(&Node) -> bool) -> bool {
        self.recording.roster().is_some_and(|roster| roster.is_saved(|name| self.is_named_and(name, &holds)))
    }

    pub fn has_quorum_at_hand(&self, now: Instant) -> bool {
        self.could_save(|node| node.answers(now))
    }

    /// Whether enough recorders can save, or will soon be chosen, back or lost.
    pub fn expects_quorum(&self, now: Instant) -> bool {
        !self.has_recorders()
            || self.could_save(|node| node.is_in_service() || node.answers(now) && node.trouble.is_none())
    }

    /// Returns the recorders that are away, if the others are too few for a leader even to run ahead.
    pub fn recorders_that_grants_lack(&self, now: Instant) -> impl Iterator<Item = &Node> {
        let is_away = move |node: &Node| !node.is_up() && !node.answers(now);
        let roster = self.recording.roster();
        let lacking = roster.filter(|it| !it.may_run_ahead(|name| !self.is_named_and(name, is_away)));
        let members = lacking.map(|roster| roster.members()).unwrap_or_default();
        self.all.iter().filter(move |node| members.contains(&node.record.profile.name) && is_away(node))
    }

    pub fn has_fewer_domains_in_service_than(&self, copies: u8) -> bool {
        count_domains(self.all.iter().filter(|node| node.is_in_service())) < copies.into()
    }

    /// Counts the domains of these recorders, and of the nodes that may have come back from maintenance to record again. A node
    /// that has been drained takes no writes.
    pub fn count_unheard_domains(&self, recorders: &[String]) -> usize {
        let was_drained =
            |node: &Node| node.is_drained() || node.has_rejoined_drained && !self.has_validated_store();
        count_domains(self.all.iter().filter(|node| match node.record.maintenance {
            Some(_) => !self.recording.reports.has_answered(node.name()),
            None => recorders.contains(&node.record.profile.name) && !was_drained(node),
        }))
    }
}
