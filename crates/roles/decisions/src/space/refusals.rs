//! When a log has asked for an extent in vain for long enough that its clients are refused.
//!
//! [Admission](super::admission) predicts from the accounts which writes will find room. This goes by what has really
//! happened, so a request ends even if the prediction is wrong, and whatever the reason for which nothing can be placed.

use std::time::Duration;

use weir_core::Policy;
use weir_host::Instant;
use weir_placement::Refusal;
use weir_wire::control::{Grade, Purpose};
use weir_wire::types::NodeState;

use super::admission::TIMEOUT_WHILE_RECOVERING;
use super::{Backlog, SpaceAccounts};
use crate::extents::Extents;
use crate::membership::{Membership, Node};

/// With no room even to clean, and nothing under way, clients wait only for this long.
const TIMEOUT_WITHOUT_ROOM: Duration = Duration::from_secs(10);
/// A round of cleaning that fills several of the largest extents frees nothing until its end. So each extent counts as
/// progress, but only for this long after room last came back.
const LONGEST_ROUND: Duration = Duration::from_secs(120);
/// Where room is short after a loss, trims leave it to cleaning until that has made no progress for this long.
const TRIMS_GIVE_WAY_FOR: Duration = Duration::from_secs(1);
/// A log that waits asks many times a second, so after this long nobody is waiting.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

/// What a log lacks in order to get an extent.
#[derive(Clone, Copy, Debug)]
pub enum Lack {
    /// No new extent could be saved.
    Recorders,
    Place(Refusal),
}

impl Lack {
    /// Whether the nodes that wait for the paths of their spindles would make up for it. Their room has not gone, and their
    /// return needs no more than a mount.
    fn is_for_paths(self, nodes: &Membership) -> bool {
        let astray = nodes.iter().filter(|(_, node)| node.awaits_paths()).count();
        match self {
            Self::Place(Refusal::TooFewAvailable { needed, available }) => available + astray >= needed,
            Self::Place(Refusal::NoRoom { .. } | Refusal::NoHeadroom { .. }) => astray > 0,
            Self::Place(Refusal::TooFewDomains { .. } | Refusal::UnderFloor) | Self::Recorders => false,
        }
    }
}

/// The waits of the logs with one number of copies: for checkpoints, for trims and for writes.
#[derive(Default)]
pub(super) struct Waits([Option<Wait>; 3]);

const GRADES: [Grade; 3] = [Grade::Gc, Grade::Trims, Grade::Overwrites];

#[derive(Clone, Copy)]
struct Wait {
    /// The most free bytes, less any deficit, that there have been since it began.
    best_bytes: i128,
    improved_at: Instant,
    progressed_at: Instant,
    asked_at: Instant,
    is_refused: bool,
    why: Lack,
}

impl Wait {
    fn is_current(&self, now: Instant) -> bool {
        now - self.asked_at < if self.is_refused { TIMEOUT_WHILE_RECOVERING } else { ABANDONED_AFTER }
    }
}

impl SpaceAccounts {
    /// Notes that an extent has been placed. The levels must be those from before it.
    pub(super) fn note_placed(&mut self, now: Instant, policy: Policy, purpose: Purpose, grade: Grade) {
        if let Purpose::Cleaning { .. } | Purpose::CopyingOut = purpose {
            let waits = self.waits.iter_mut().flat_map(|waits| &mut waits.0).flatten();
            let in_time = waits.filter(|wait| now - wait.improved_at < LONGEST_ROUND);
            return in_time.for_each(|wait| wait.progressed_at = now);
        }
        // What a quiet volume gets out of the GC reserve does nothing for the others.
        let level = self.level(policy.copies());
        let grade =
            if level.free_bytes_for_writers() > level.gc_bytes { grade } else { grade.min(Grade::Trims) };
        let waits = self.waits[Self::index_of(policy.copies())].0.iter_mut().zip(GRADES);
        waits.filter(|&(_, needed)| needed <= grade).for_each(|(wait, _)| *wait = None);
    }

    /// Has every wait begin again while nodes come and go, also if nobody asks meanwhile.
    pub(super) fn forget_waits_if_unsettled(&mut self, backlog: Backlog, nodes: &Membership) {
        // A suspect will soon be back or lost, but a node in maintenance may stay away for a day.
        let is_suspect = |node: &Node| node.state == NodeState::Suspect && node.record.maintenance.is_none();
        if backlog.is_halted || backlog.is_mass_failure || nodes.iter().any(|(_, node)| is_suspect(node)) {
            self.waits = Default::default();
        }
    }

    /// A new leader cannot tell whether the nodes that it has yet to hear are the last of a mass failure, so it takes them for that.
    pub(super) fn note_awaited_nodes(&mut self, now: Instant, backlog: Backlog, nodes: &Membership) {
        if backlog.is_mass_failure {
            self.mass_failure_at = Some(now);
        }
        let is_unheard = |node: &&Node| !node.heard && !node.record.forgotten;
        self.unheard_since =
            nodes.iter().map(|(_, node)| node).filter(is_unheard).map(|it| it.absent_since).min();
    }

    /// A mass failure ends as soon as the first nodes are back, and the others are then likely to follow.
    pub(super) fn awaits_rest_of_mass_failure(&self, now: Instant) -> bool {
        self.mass_failure_at.max(self.unheard_since).is_some_and(|at| now - at < TIMEOUT_WHILE_RECOVERING)
    }

    /// Notes that an extent could not be placed. Returns whether the clients that wait for it are to be refused.
    pub fn gives_up(
        &mut self,
        now: Instant,
        (nodes, extents): (&Membership, &Extents),
        policy: Policy,
        purpose: Purpose,
        why: Lack,
    ) -> bool {
        let index = match purpose {
            Purpose::Gc => 0,
            Purpose::Trims => 1,
            Purpose::Writes => 2,
            Purpose::Growth | Purpose::Cleaning { .. } | Purpose::CopyingOut => return false,
        };
        let level = self.level(policy.copies());
        let has_no_place = self.domains < policy.copies().into()
            || (level.free_bytes <= level.checkpoint_bytes() && self.is_nothing_under_way(extents));
        let is_hopeless = has_no_place && !self.awaits_rest_of_mass_failure(now);
        let timeout = if is_hopeless { TIMEOUT_WITHOUT_ROOM } else { TIMEOUT_WHILE_RECOVERING };
        let best_bytes = i128::from(level.free_bytes) - i128::from(self.deficit_bytes);

        let wait = &mut self.waits[Self::index_of(policy.copies())].0[index];
        wait.take_if(|wait| !wait.is_current(now) || best_bytes > wait.best_bytes || why.is_for_paths(nodes));
        let new =
            Wait { best_bytes, improved_at: now, progressed_at: now, asked_at: now, is_refused: false, why };
        let wait = wait.get_or_insert(new);
        (wait.asked_at, wait.is_refused, wait.why) = (now, now - wait.progressed_at >= timeout, why);
        wait.is_refused
    }

    fn is_nothing_under_way(&self, extents: &Extents) -> bool {
        self.pending_free_bytes - self.written_off_bytes + self.building_bytes + extents.open_raw_bytes() == 0
    }

    /// Whether a log has waited for some time without any progress, and no room is about to come back.
    pub(super) fn stands_still(&self, now: Instant, extents: &Extents, copies: u8) -> bool {
        let mut waits = self.waits[Self::index_of(copies)].0.iter().flatten();
        self.is_nothing_under_way(extents)
            && waits.any(|wait| {
                wait.is_current(now) && wait.asked_at >= wait.progressed_at + TIMEOUT_WITHOUT_ROOM
            })
    }

    pub(super) fn have_trims_waited_in_vain(&self, now: Instant, policy: Policy) -> bool {
        let [_, trims, _] = self.waits[Self::index_of(policy.copies())].0;
        trims.is_some_and(|wait| wait.is_current(now) && now - wait.progressed_at >= TRIMS_GIVE_WAY_FOR)
    }

    /// Whether clients of volumes with so many copies have lately been refused for want of an extent.
    pub fn has_given_up(&self, now: Instant, copies: u8) -> bool {
        self.why_given_up(now, copies).is_some()
    }

    pub fn why_given_up(&self, now: Instant, copies: u8) -> Option<Lack> {
        let mut waits = self.waits[Self::index_of(copies)].0.iter().flatten();
        waits.find(|wait| wait.is_refused && wait.is_current(now)).map(|wait| wait.why)
    }
}
