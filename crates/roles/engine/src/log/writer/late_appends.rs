//! Watches the oldest append with one timer, and moves the log off a node that holds it up.
//!
//! A busy log leaves a copy that trails the others as soon as its [patience](crate::log::patience) ends. Any other
//! late append has its nodes probed, and [`lateness`](crate::log::lateness) decides.

use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use weir_core::NodeId;
use weir_host::Instant;
use weir_wire::node::Probe;

use super::Writer;
use crate::cell::{LATE_AFTER, Node};
use crate::log::lateness::{Action, Lateness, Straggler};
use crate::log::queue::Queue;

/// Every wait doubles with each extent in a row that takes nothing, up to this many times.
const MAX_DOUBLINGS: u32 = 5;
/// A late append is looked at this often at first, and then half as often.
const LOOK_AGAIN: Duration = Duration::from_millis(5);
/// This thread may have been held up itself, so it reads its sockets once more before it blames a node.
const SECOND_LOOK_AFTER: Duration = Duration::from_micros(200);
/// A log that has this many extents with room asks for no more on account of a copy that trails.
const MAX_EXTENTS_AHEAD: usize = 3;

/// What has been done about the last copy of the oldest append.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trailing {
    No,
    SeenOnce,
    /// The log leaves it as soon as it has an extent without it.
    GivenUp,
}

impl Writer {
    /// Acts on the oldest append if it is late, and sets a timer to look again. Returns whether there may be more to do.
    pub(super) fn look_at_late_append(
        &mut self,
        cx: &mut Context<'_>,
        queue: &mut Queue,
        now: Instant,
    ) -> bool {
        let Some((_, since)) = self.state.awaited() else {
            self.timer = None;
            return false;
        };
        if self.trailing == Trailing::GivenUp && self.leave_last_copy(queue) {
            return true;
        }
        let (host, timeout_factor) =
            (self.ownership.host.clone(), 1 << self.state.failures().min(MAX_DOUBLINGS));
        let late_at = since + LATE_AFTER * timeout_factor;
        // A timer that was set for an earlier append is left alone: looking again costs less than moving it.
        if self.timer.is_none() {
            self.look_again_by(late_at, now);
        }
        let Some((fired_for, _)) = self.timer.take_if(|(_, timer)| timer.poll_unpin(cx).is_ready()) else {
            return false;
        };
        self.look_at_last_copy(queue, now);
        if fired_for < late_at {
            return true;
        }
        let (waited, grace) = (fired_for - since, host.grace_after(fired_for));
        match self.judge(waited, timeout_factor) {
            // If this thread has been held up, the answers may be waiting unread.
            Action::Leave(_) | Action::PrepareToLeave(_) if grace.is_some() => {}
            Action::Leave(failed_nodes) => {
                self.abandon_appends(queue, failed_nodes);
                return true;
            }
            Action::PrepareToLeave(nodes) if self.openings.is_empty() => {
                self.prepare_to_leave(queue, nodes, now)
            }
            Action::PrepareToLeave(_) | Action::Wait => {}
        }
        let again = grace.unwrap_or(now + if waited < 3 * LATE_AFTER { LOOK_AGAIN } else { 2 * LOOK_AGAIN });
        match grace {
            Some(_) => self.timer = Some((again, host.sleep_until(again))),
            None => self.look_again_by(again, now),
        }
        true
    }

    /// An unused extent that could not be placed without the nodes shows that the next would be no better.
    fn prepare_to_leave(&mut self, queue: &Queue, nodes: Vec<NodeId>, now: Instant) {
        let has_tried = self.state.extents().iter().any(|it| it.is_unused() && !it.could_avoid_any(&nodes));
        if !has_tried && let Some(request) = self.with_demand(queue, now, |demand| demand.replacement(nodes))
        {
            self.open(request);
        }
    }

    fn look_again_by(&mut self, latest: Instant, now: Instant) {
        let at = latest.min(match self.trailing {
            Trailing::No if self.is_impatient() => self
                .last_copy()
                .map_or(now + self.patience.margin(), |(_, patience_ends_at)| patience_ends_at),
            Trailing::SeenOnce => now + SECOND_LOOK_AFTER,
            Trailing::No | Trailing::GivenUp => latest,
        });
        self.timer = Some((at, self.ownership.host.sleep_until(at)));
    }

    fn is_impatient(&self) -> bool {
        self.log.rate.borrow().is_busy() && !self.ownership.lives_on_credit()
    }

    fn last_copy(&self) -> Option<(&Rc<Node>, Instant)> {
        self.answers.front().filter(|_| self.is_impatient())?.last_copy(&self.patience)
    }

    fn look_at_last_copy(&mut self, queue: &Queue, now: Instant) {
        let Some((node, _)) = self.last_copy().filter(|&(_, patience_ends_at)| patience_ends_at <= now)
        else {
            return;
        };
        match self.trailing {
            Trailing::No => self.trailing = Trailing::SeenOnce,
            Trailing::SeenOnce => {
                node.watch();
                node.suspect(Probe::Append);
                let ahead = self.state.extents().iter().filter(|extent| extent.room() > 0).count();
                let may_ask = self.openings.may_add() && ahead + self.openings.len() < MAX_EXTENTS_AHEAD;
                let replacement = self.with_demand(queue, now, |demand| demand.replacement(vec![node.id]));
                if let Some(request) = replacement.filter(|_| may_ask) {
                    self.open(request);
                }
                self.patience.note_move();
                self.trailing = Trailing::GivenUp;
            }
            Trailing::GivenUp => {}
        }
    }

    /// Returns whether the log had somewhere to go.
    fn leave_last_copy(&mut self, queue: &mut Queue) -> bool {
        let node =
            self.last_copy().map(|(node, _)| node.id).filter(|&node| self.state.has_way_round(&[node]));
        let Some(node) = node else { return false };
        self.abandon_appends(queue, vec![node]);
        self.state.keep_urgent_window();
        true
    }

    /// Probes the copies that owe the oldest answer, and decides by what their probes have shown so far.
    fn judge(&self, waited: Duration, timeout_factor: u32) -> Action {
        let answers = self.answers.front().filter(|answers| answers.has_left());
        let (Some((extent, _)), Some(answers)) = (self.state.awaited(), answers) else {
            return Action::Wait;
        };
        let describe = |node: &Rc<Node>| {
            node.suspect(Probe::Append);
            Straggler {
                node: node.id,
                verdict: node.verdict(Probe::Append),
                is_busy: node.is_busy() && !node.is_ejected(),
                can_be_avoided: extent.could_avoid(node.id),
            }
        };
        let stragglers: Vec<Straggler> = answers.stragglers().map(describe).collect();
        let is_every_copy_late = stragglers.len() == extent.copy_count();
        Lateness { waited, timeout_factor, is_every_copy_late, is_overloaded: self.nodes().are_overloaded() }
            .judge(&stragglers)
    }
}
