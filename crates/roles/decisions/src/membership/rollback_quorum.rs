//! The rollback quorum, which is why a new term need not always wait a whole lease before it grants a volume.
//!
//! The term's store may have been rolled back, and so have forgotten a gateway that is cut off and still serves. Two
//! rules prevent harm from that, because the nodes that they involve must overlap:
//!
//! 1. Whatever lets a gateway serve for longer than the store says is first **recorded** by nodes in a quorum of
//!    failure domains.
//!
//! 2. A term begins with a **grace period**, in which it grants nothing. That ends early once the nodes that have not
//!    validated its store are too few to be a quorum.
//!
//! If the nodes stay silent, the grace period ends with the last lease that can have been granted before the term.
//!
//! A store that is rolled back would not wait for a node that it has never heard of. So a new node becomes a member of
//! the quorum only once the older members have recorded its registration.
//!
//! In a cell that has [recorders](crate::recording), those do both: they save the change, or note that the leader runs ahead.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{MetadataVersion, NodeId, PieceId};
use weir_host::Instant;
use weir_wire::control::Heartbeat;

use super::{Membership, Node};
use crate::cell_info::CellInfo;
use crate::context::{Context, LONGEST_LEASE, NodeCommand};
use crate::records::Key;

/// With a quorum of three, the two machines that a policy may lose do not prolong the grace period.
const LARGEST_QUORUM: usize = 3;
/// This many nodes are asked beyond a quorum, in case some have just died. The others hear with their next heartbeat.
const SPARE_MEMBERS: usize = 3;

pub struct RollbackQuorum {
    /// The members are the nodes whose identifiers are below this.
    members: u32,
    grace_period_ends: Option<Instant>,
    /// A metadata version of this term from before this revision is also from before the grace period began.
    first_revision: u64,
    /// Whether the grace period has kept anyone waiting.
    is_awaited: bool,
}

/// What one node has acknowledged of the store's history in this term.
#[derive(Default)]
pub struct RevisionAck {
    /// The node would expose a rollback to before this revision.
    knows_revision: Option<u64>,
    /// The last revision that it was asked to record.
    called_for: Option<u64>,
    has_validated: bool,
    /// It has sent back a metadata version from after the grace period began. An earlier heartbeat may be from before the last writes.
    pub(super) is_current: bool,
}

impl RollbackQuorum {
    pub fn new(members: u32, has_volumes: bool, now: Instant) -> Self {
        Self {
            members,
            grace_period_ends: has_volumes.then_some(now + LONGEST_LEASE),
            first_revision: 0,
            is_awaited: false,
        }
    }
}

fn count_domains<'a>(nodes: impl Iterator<Item = (NodeId, &'a Node)>) -> usize {
    nodes.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len()
}

impl Membership {
    fn quorum_members(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.iter().take(self.quorum.members as usize).filter(|(_, node)| !node.record.forgotten)
    }

    /// Returns how many failure domains make a quorum. There is one for as long as a third of the domains are up.
    fn quorum(&self) -> usize {
        count_domains(self.quorum_members()).div_ceil(3).min(LARGEST_QUORUM)
    }

    /// Whether a rollback to before `revision` would be exposed before the grace period ended early.
    pub fn is_recorded_by_quorum(&self, revision: u64) -> bool {
        if self.has_recorders() {
            return self.recording.is_saved_or_warned_of(revision);
        }
        let knows = |node: &Node| node.ack.knows_revision.is_some_and(|known| known >= revision);
        count_domains(self.quorum_members().filter(|(_, node)| knows(node))) >= self.quorum()
    }

    /// Returns the members that are away, if the others are too few to be a quorum.
    pub fn missing_quorum_members(&self, now: Instant) -> impl Iterator<Item = &Node> {
        let is_away = move |node: &Node| !node.is_up() && !node.answers(now);
        let (lacks_quorum, members): (_, Vec<_>) = match self.recording.roster() {
            Some(roster) => (
                !roster.may_run_ahead(|name| !self.is_named_and(name, is_away)),
                self.iter()
                    .filter(|(_, node)| roster.members().contains(&node.record.profile.name))
                    .collect(),
            ),
            None => (
                count_domains(self.quorum_members().filter(|(_, node)| !is_away(node))) < self.quorum(),
                self.quorum_members().collect(),
            ),
        };
        members.into_iter().map(|(_, node)| node).filter(move |node| lacks_quorum && is_away(node))
    }

    /// Tells a few quorum members how far the store has come, so that nobody waits for heartbeats. Returns that revision.
    pub fn ask_quorum_to_record(&mut self, cx: &mut Context, cell: &CellInfo) -> u64 {
        let (revision, mut domains) = (cx.metadata_version.revision, BTreeSet::new());
        if self.has_recorders() || !self.may_spread_versions(cx.now, cell) {
            return revision;
        }
        let at_hand =
            self.quorum_members().filter(|(_, node)| node.answers(cx.now) && domains.insert(&node.domain));
        let called: Vec<_> = at_hand.map(|(id, _)| id).take(self.quorum() + SPARE_MEMBERS).collect();
        for id in called {
            if self.node_mut(id).ack.called_for.replace(revision) != Some(revision) {
                cx.send(id, NodeCommand::RecordMetadataVersion);
            }
        }
        revision
    }

    pub fn note_recorded(&mut self, id: NodeId, revision: u64) {
        let known = &mut self.node_mut(id).ack.knows_revision;
        *known = Some(revision).max(*known);
    }

    /// Notes the metadata version that a heartbeat brings back. The store has been found to hold all that the node
    /// knows of.
    pub fn note_ack(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        id: NodeId,
        beat: &Heartbeat,
        may_hide_copy: bool,
    ) {
        // A store from before the cell had recorders must find their copies before it believes its witnesses.
        if self.validated_with.is_none() && may_hide_copy {
            return;
        }
        // Without a metadata version of this term, it may have been sent before the last term asked the node to record
        // one.
        let is_ours = |seen: &MetadataVersion| {
            seen.term_nonce == cx.metadata_version.term_nonce && seen.revision >= self.quorum.first_revision
        };
        match beat.seen.filter(is_ours) {
            Some(seen) => self.note_recorded(id, seen.revision),
            None if beat.echo.get().is_some_and(is_ours) => {}
            None => return,
        }
        self.node_mut(id).ack.is_current = true;
        // A restart may have made it forget. But then it has been told again, or any rollback is older than any lease.
        if beat.answered_for >= LONGEST_LEASE {
            self.node_mut(id).ack.has_validated = true;
            self.review_grace_period(cx, cell);
        }
    }

    /// Begins the grace period again, and forgets what nodes have acknowledged so far.
    pub fn reset_quorum(&mut self, cx: &Context) {
        self.quorum = RollbackQuorum {
            first_revision: cx.metadata_version.revision + 1,
            ..RollbackQuorum::new(self.quorum.members, true, cx.now)
        };
        self.all.iter_mut().for_each(|node| node.ack = RevisionAck::default());
        self.await_validation();
    }

    pub fn review_grace_period(&mut self, cx: &mut Context, cell: &CellInfo) {
        let Some(end) = self.quorum.grace_period_ends else { return };
        // This counts all nodes and not only members, since a node's membership may be just what has been rolled back.
        let unvalidated =
            || self.iter().filter(|(_, node)| !node.record.forgotten && !node.ack.has_validated);
        let is_validated = match self.has_recorders() {
            // A restore forgets sessions that were saved.
            true => self.recording.rules_out_unsaved_leases() && cell.kept_below() == PieceId(0),
            false => count_domains(unvalidated()) < self.quorum(),
        };
        // The recorders may be extending the leases of sessions that a restore has forgotten, until all have been recalled.
        let may_be_extended = self.has_recorders()
            && cell.kept_below() > PieceId(0)
            && !self.recording.has_recalled_since(cx.now, 0);
        if cx.now > end && !may_be_extended || is_validated {
            self.quorum.grace_period_ends = None;
            cx.wake();
        }
    }

    /// Whether a leader that ran ahead may have given a volume to a gateway that still reads it, and that the store lacks.
    pub fn may_lack_a_lease(&self) -> bool {
        self.has_recorders() && self.quorum.grace_period_ends.is_some()
    }

    /// Whether a grant must wait for the end of the grace period.
    pub fn wait_for_grace_period(&mut self) -> bool {
        self.quorum.is_awaited = self.quorum.grace_period_ends.is_some();
        self.quorum.is_awaited
    }

    /// Returns the most that is left of the grace period, if anyone is waiting for its end.
    pub fn grace_period_left(&self, now: Instant) -> Option<Duration> {
        self.quorum.grace_period_ends.filter(|_| self.quorum.is_awaited).map(|end| end - now)
    }

    pub fn watch_quorum(&mut self, cx: &mut Context, cell: &CellInfo) {
        self.review_grace_period(cx, cell);
        if self.quorum.grace_period_ends.is_some() || self.has_recorders() {
            return;
        }
        // A new node's metadata version is from after its registration, and after that of every node before it.
        let may_join = |node: &Node| {
            cell.has_never_had_volumes()
                || node.ack.knows_revision.is_some_and(|known| self.is_recorded_by_quorum(known))
        };
        let newcomers = self.iter().skip(self.quorum.members as usize);
        if let Some((last, _)) = newcomers.filter(|(_, node)| may_join(node)).last() {
            self.quorum.members = last.0 + 1;
            cx.put(Key::RollbackQuorum, &self.quorum.members);
        }
    }
}
