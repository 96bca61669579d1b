//! Why a new term need not always wait a whole lease before it grants a volume.
//!
//! Its store may have been rolled back, and so have forgotten a gateway that is cut off and still serves. Two rules
//! rule that out, because the nodes that they involve must overlap:
//!
//! - Whatever lets a gateway serve for longer than the store says is **witnessed** first, by nodes in a quorum of failure domains.
//! - A term is on **probation**, and grants nothing, until fewer domains than that have yet to vouch for its store.
//!
//! If the nodes stay silent, probation ends with the last lease that can have been granted before the term.
//!
//! The nodes that count are the jury. A store that is rolled back would not wait for a node that it has never heard
//! of, so a newcomer is seated only once its own enrolment has been witnessed.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{MetadataVersion, NodeId};
use weir_host::Instant;
use weir_wire::control::Heartbeat;
use weir_wire::status::NodeState;

use super::Node;
use crate::cell::{Cell, Chore};
use crate::ownership::LONGEST_LEASE;
use crate::records::{self, Key};

/// So the two machines that a policy may lose do not prolong probation.
const LARGEST_QUORUM: usize = 3;
/// Beyond a quorum, in case some have just died. The others hear with their next heartbeat.
const SPARE_WITNESSES: usize = 3;

pub struct Jury {
    /// The first so many nodes.
    seats: u32,
    probation_ends: Option<Instant>,
    /// A metadata version of this term from before this revision is also from before probation began.
    first_revision: u64,
    /// Whether probation has kept anyone waiting.
    is_awaited: bool,
}

/// What one node has shown in this term.
#[derive(Default)]
pub struct Testimony {
    /// It would expose a rollback to before this revision.
    knows_revision: Option<u64>,
    /// The last one that it was called to witness.
    called_for: Option<u64>,
    vouches: bool,
    /// It has sent back a metadata version from after probation began. An earlier heartbeat may be from before the last writes.
    pub(super) is_current: bool,
}

impl Jury {
    pub fn new(seats: u32, has_volumes: bool, now: Instant) -> Self {
        Self {
            seats,
            probation_ends: has_volumes.then_some(now + LONGEST_LEASE),
            first_revision: 0,
            is_awaited: false,
        }
    }
}

fn count_domains<'a>(nodes: impl Iterator<Item = (NodeId, &'a Node)>) -> usize {
    nodes.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len()
}

impl Cell {
    fn jurors(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().take(self.jury.seats as usize).filter(|(_, node)| !node.record.forgotten)
    }

    /// It is there for as long as one domain in three is.
    fn quorum(&self) -> usize {
        count_domains(self.jurors()).div_ceil(3).min(LARGEST_QUORUM)
    }

    /// Whether a rollback to before `revision` would be exposed before probation ended early.
    pub fn is_witnessed(&self, revision: u64) -> bool {
        let knows = |node: &Node| node.testimony.knows_revision.is_some_and(|known| known >= revision);
        count_domains(self.jurors().filter(|(_, node)| knows(node))) >= self.quorum()
    }

    /// The jurors that are away, if the others are too few to witness anything.
    pub fn missed_jurors(&self) -> impl Iterator<Item = &Node> {
        let is_away = |node: &Node| !node.is_up() && !node.answers(self.now);
        let lacks_quorum = count_domains(self.jurors().filter(|(_, node)| !is_away(node))) < self.quorum();
        self.jurors().map(|(_, node)| node).filter(move |node| lacks_quorum && is_away(node))
    }

    /// Tells a few jurors how far the store has come, so that nobody waits for heartbeats. Returns that revision.
    pub fn call_witnesses(&mut self) -> u64 {
        let (revision, mut domains) = (self.metadata_version.revision, BTreeSet::new());
        let at_hand =
            self.jurors().filter(|(_, node)| node.answers(self.now) && domains.insert(&node.domain));
        let called: Vec<_> = at_hand.map(|(id, _)| id).take(self.quorum() + SPARE_WITNESSES).collect();
        for id in called {
            if self.nodes[id].testimony.called_for.replace(revision) != Some(revision) {
                self.chores.push((id, Chore::RecordMetadataVersion));
            }
        }
        revision
    }

    pub fn note_witness(&mut self, id: NodeId, revision: u64) {
        let known = &mut self.nodes[id].testimony.knows_revision;
        *known = Some(revision).max(*known);
    }

    /// The store has been found to hold all that the node knows of.
    pub(super) fn hear_testimony(&mut self, id: NodeId, beat: &Heartbeat) {
        // Without a metadata version of ours, it may have been sent before the last term called its last witnesses.
        let is_ours = |seen: &MetadataVersion| {
            seen.term_nonce == self.metadata_version.term_nonce && seen.revision >= self.jury.first_revision
        };
        let Some(seen) = beat.seen.filter(is_ours) else { return };
        self.nodes[id].testimony.is_current = true;
        self.note_witness(id, seen.revision);
        // A restart may have made it forget. But then it has been told again, or any rollback is older than any lease.
        if beat.answered_for >= LONGEST_LEASE {
            self.nodes[id].testimony.vouches = true;
            self.review_probation();
        }
    }

    /// For a term that knows no more than a new one what has happened to its store.
    pub fn begin_probation_again(&mut self) {
        self.jury = Jury {
            first_revision: self.metadata_version.revision + 1,
            ..Jury::new(self.jury.seats, true, self.now)
        };
        // So that there is such a revision.
        self.save_cell();
        for id in self.nodes.ids() {
            let node = &mut self.nodes[id];
            // A successor would have taken a suspect node to be up.
            let may_have_taken = node.state != NodeState::Lost && !node.is_cordoned();
            let still_awaited = node.awaited_since.filter(|_| !node.has_spoken());
            node.awaited_since = may_have_taken.then_some(self.now).or(still_awaited);
            node.testimony = Testimony::default();
        }
        self.sessions.values_mut().for_each(|session| session.lease.withhold(self.now));
    }

    fn review_probation(&mut self) {
        let Some(end) = self.jury.probation_ends else { return };
        // Not only jurors: a seat may be just what has been rolled back.
        let doubters =
            self.nodes.iter().filter(|(_, node)| !node.record.forgotten && !node.testimony.vouches);
        if self.now > end || count_domains(doubters) < self.quorum() {
            self.jury.probation_ends = None;
            self.stirred = true;
        }
    }

    /// Whether a grant must wait for the end of probation.
    pub fn wait_for_probation(&mut self) -> bool {
        self.jury.is_awaited = self.jury.probation_ends.is_some();
        self.jury.is_awaited
    }

    /// For how much longer at most, if anyone is waiting.
    pub fn probation_left(&self) -> Option<Duration> {
        self.jury.probation_ends.filter(|_| self.jury.is_awaited).map(|end| end - self.now)
    }

    pub fn watch_jury(&mut self) {
        self.review_probation();
        if self.jury.probation_ends.is_some() {
            return;
        }
        // A newcomer's metadata version is from after its enrolment, and after that of every node before it.
        let may_be_seated = |node: &Node| {
            self.record.next_volume == 0
                || node.testimony.knows_revision.is_some_and(|known| self.is_witnessed(known))
        };
        let newcomers = self.nodes.iter().skip(self.jury.seats as usize);
        if let Some((last, _)) = newcomers.filter(|(_, node)| may_be_seated(node)).last() {
            self.jury.seats = last.0 + 1;
            self.changes.push(records::put(Key::Jury, &self.jury.seats));
        }
    }
}
