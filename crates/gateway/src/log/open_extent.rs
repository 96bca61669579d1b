//! An extent that the log has open, and the appends on their way to it.

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use smallvec::SmallVec;
use weir_core::{ExtentNumber, NodeId, Stamp};
use weir_host::Instant;
use weir_wire::control::{ExtentState, Grade};
use weir_wire::node::{Append, Flow};

use super::OpenCopy;
use super::queue::{Entry, Need};
use crate::cell::{Appending, Lane, Node, Nodes};
use crate::extents::Location;
use crate::extents::Placed;

/// The controller may have placed an extent by newer knowledge than our view of the nodes has.
const VIEW_LAG: Duration = Duration::from_secs(1);

/// An extent is not left for a mere backlog until it holds this much.
const WORTH_SEALING_SLOTS: u32 = 64;
/// Nor while it is so small that it would be merged later, unless it has been written to for this long. A fast
/// writer would otherwise leave a small extent behind at each full journal, and its data would be moved twice.
const STAY_WITH_SMALL_EXTENT: Duration = Duration::from_secs(1);

/// This is longer than a checkpoint takes.
const IDLE_RESERVATION_AFTER: Duration = Duration::from_millis(300);

pub struct OpenExtent {
    pub number: ExtentNumber,
    pub grade: Grade,
    pub acknowledged: u32,
    sent: u32,
    capacity: u32,
    closed: bool,
    flow: Flow,
    /// It changes only while nothing is in flight, since a node needs each piece's appends in order.
    lane: Lane,
    has_taken_writes: bool,
    opened_at: Instant,
    first_sent_at: Option<Instant>,
    /// This goes with the first append, so that no store from before the extent can pass for the current one.
    stamp: Option<Stamp>,
    copies: SmallVec<[OpenCopy; 3]>,
    /// The nodes that we asked not to have. It has a copy on one only if there was no other.
    avoided: Vec<NodeId>,
}

impl OpenExtent {
    pub fn new(placed: &Placed, flow: Flow, nodes: &Nodes, now: Instant) -> Self {
        let capacity = match placed.extent.state {
            ExtentState::Open { capacity_slots, .. } => capacity_slots,
            ExtentState::Sealed { .. } => 0,
        };
        Self {
            number: placed.extent.number,
            grade: placed.grade,
            acknowledged: 0,
            sent: 0,
            capacity,
            closed: false,
            flow,
            lane: Lane::Urgent,
            has_taken_writes: false,
            opened_at: now,
            first_sent_at: None,
            stamp: Some(placed.stamp),
            copies: OpenCopy::all_of(&placed.extent, nodes).collect(),
            avoided: placed.avoided.clone(),
        }
    }

    pub fn room(&self) -> u32 {
        if self.closed { 0 } else { self.capacity - self.sent }
    }

    pub fn is_unused(&self) -> bool {
        self.sent == 0 && !self.closed
    }

    pub fn is_finished(&self) -> bool {
        self.room() == 0 && self.acknowledged == self.sent
    }

    pub fn close(&mut self) {
        self.closed = true;
    }

    /// Gives up on what is in flight, and on the extent if there was any.
    pub fn abandon_appends(&mut self) {
        self.closed |= self.sent > self.acknowledged;
        self.sent = self.acknowledged;
    }

    pub fn uses(&self, node: NodeId) -> bool {
        self.copies.iter().any(|copy| copy.node.id == node)
    }

    pub fn is_window_full(&self, now: Instant) -> bool {
        self.copies.iter().any(|copy| copy.node.is_window_full(now))
    }

    pub fn could_avoid(&self, node: NodeId) -> bool {
        self.uses(node) && !self.avoided.contains(&node)
    }

    /// Whether it keeps room that new blocks may not use, and that no overwrite has wanted.
    pub fn is_idle_reservation(&self, now: Instant) -> bool {
        self.grade < Grade::NewBlocks
            && !self.has_taken_writes
            && now - self.opened_at > IDLE_RESERVATION_AFTER
    }

    /// Whether the log would do better in another extent.
    pub fn is_unhealthy(&self, nodes: &Nodes, small_slots: u32, now: Instant) -> bool {
        let view_is_newer = now - self.opened_at > VIEW_LAG;
        let has_stayed = self.first_sent_at.is_some_and(|at| now - at >= STAY_WITH_SMALL_EXTENT);
        let is_worth_sealing = self.sent >= WORTH_SEALING_SLOTS && (self.sent > small_slots || has_stayed);
        self.copies.iter().any(|copy| {
            let is_lagging = || is_worth_sealing && copy.node.is_lagging(now) && nodes.most_keep_up();
            (!self.avoided.contains(&copy.node.id) && (copy.node.is_known_stalled(nodes) || is_lagging()))
                || (view_is_newer && !copy.node.takes_appends_as(copy.incarnation))
        })
    }

    /// How many slots may be sent now, given how many are `waiting`. A log that has outgrown the urgent lane pauses for
    /// one round trip, so that it can change lanes.
    pub fn choose_lane(&mut self, waiting: impl FnOnce() -> u32) -> u32 {
        let in_flight = self.sent - self.acknowledged;
        match self.lane {
            _ if in_flight == 0 => self.lane = Lane::for_slots(waiting()),
            Lane::Urgent if Lane::for_slots(in_flight + waiting()) == Lane::Bulk => return 0,
            Lane::Urgent | Lane::Bulk => {}
        }
        self.room()
    }

    pub fn send(&mut self, entry: Entry, now: Instant) -> InFlightAppend {
        // Only the copy that this gateway will read from is told what is hot.
        let reader =
            self.copies.iter().enumerate().min_by_key(|(_, copy)| copy.node.rank()).map(|(at, _)| at);
        let opened = self.stamp.take();
        let append = |(index, copy): (usize, &OpenCopy)| {
            let call = Append {
                piece: copy.piece,
                flow: self.flow,
                incarnation: copy.incarnation,
                capacity_slots: self.capacity,
                at: self.sent,
                acknowledged_slots: self.acknowledged,
                opened,
                heat: if Some(index) == reader { entry.heat.clone() } else { Vec::new() },
            };
            copy.node.append(self.lane, &call, entry.slots.clone())
        };
        let unanswered = self.copies.iter().enumerate().map(append).collect();
        let at = Location::new(self.number, self.sent);
        self.sent += entry.count();
        self.first_sent_at.get_or_insert(now);
        self.has_taken_writes |= matches!(entry.need, Need::Overwrite | Need::NewBlocks);
        InFlightAppend { entry, at, sent_at: now, longest_at_node: Duration::ZERO, unanswered }
    }
}

/// Removes the extents that were closed before they took anything, wherever they are. Until it is sealed such an
/// extent cannot be repaired, and the ones before it may take minutes to fill.
pub fn take_unused_preallocations(open_extents: &mut VecDeque<OpenExtent>) -> Vec<OpenExtent> {
    let mut unused = Vec::new();
    while let Some(at) =
        open_extents.iter().position(|extent| extent.is_finished() && extent.acknowledged == 0)
    {
        unused.extend(open_extents.remove(at));
    }
    unused
}

/// One append to every copy.
pub struct InFlightAppend {
    pub entry: Entry,
    pub at: Location,
    pub sent_at: Instant,
    pub longest_at_node: Duration,
    unanswered: SmallVec<[Appending; 3]>,
}

impl InFlightAppend {
    /// It is ready when every copy has it, or one has refused.
    pub fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Result<(), Rc<Node>>> {
        let mut refused = None;
        self.unanswered.retain(|Appending { node, answer, .. }| {
            match answer.poll_unpin(cx) {
                Poll::Pending => return true,
                Poll::Ready(Ok((Ok(appended), _))) => {
                    node.note_appended(appended.room, now);
                    self.longest_at_node = self.longest_at_node.max(appended.took);
                }
                Poll::Ready(Ok((Err(error), _))) => {
                    tracing::debug!(node = %node.id, at = ?self.at, %error, "an append was refused");
                    refused = Some(node.clone());
                }
                Poll::Ready(Err(_)) => {
                    node.lost_contact();
                    refused = Some(node.clone());
                }
            }
            false
        });
        match refused {
            Some(node) => Poll::Ready(Err(node)),
            None if self.unanswered.is_empty() => Poll::Ready(Ok(())),
            None => Poll::Pending,
        }
    }

    pub fn stragglers(&self) -> Vec<Rc<Node>> {
        self.unanswered.iter().map(|append| append.node.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unused_preallocation_is_given_up_even_between_two_good_extents() {
        let extent = |(number, sent, closed)| OpenExtent {
            number: ExtentNumber(number),
            grade: Grade::NewBlocks,
            acknowledged: sent,
            sent,
            capacity: 64,
            closed,
            flow: Flow::default(),
            lane: Lane::Urgent,
            has_taken_writes: false,
            opened_at: Instant::default(),
            first_sent_at: None,
            stamp: None,
            copies: SmallVec::new(),
            avoided: Vec::new(),
        };
        let mut open_extents = VecDeque::from([(1, 5, false), (2, 0, true), (3, 0, false)].map(extent));
        let unused: Vec<u64> =
            take_unused_preallocations(&mut open_extents).iter().map(|extent| extent.number.0).collect();
        assert_eq!((unused, open_extents.len()), (vec![2], 2));
    }
}
