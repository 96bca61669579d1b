//! The extents that the log has asked the controller for, and has not been given yet.
//!
//! Normally it asks for one at a time. While the controller's store is slow, a write would then wait for one commit
//! after another, so the log asks for all that it will need at once. So does a busy log, whose small extents may fill
//! faster than even a prompt controller opens them.

use std::collections::VecDeque;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, MaybeDone, maybe_done};
use weir_host::{Host, Instant, Sleep};
use weir_wire::types::ExtentState;

use super::demand::Request;
use crate::extents::{Extents, OpenError, Placed};

/// An opening is slow after this long, in which a store on flash commits many times.
const SLOW_AFTER: Duration = Duration::from_millis(150);
const BUSY_LEAD: Duration = Duration::from_millis(250);
const MAX_AT_ONCE: usize = 64;

type Answer = LocalBoxFuture<'static, Result<Placed, OpenError>>;

struct Opening {
    answer: MaybeDone<Answer>,
    asked_at: Instant,
    wished_slots: u32,
    /// The room that it is expected to bring.
    slots: u32,
    /// The opening has not taken its extent's number yet, so a later opening would get a lower one.
    is_delayed: bool,
    is_set_aside: bool,
}

pub struct Answered {
    pub answer: Result<Placed, OpenError>,
    pub is_set_aside: bool,
}

#[derive(Default)]
pub struct Openings {
    /// These are in the order of their extents' numbers.
    pending: VecDeque<Opening>,
    last_took: Duration,
    /// The size of the last extent, if the controller made it smaller than it was asked for. It will do so again.
    cut_down_to: Option<u32>,
    /// This fires when the oldest opening becomes slow.
    timer: Option<Sleep>,
}

impl Openings {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn expected_slots(&self) -> u32 {
        self.pending.iter().map(|opening| opening.slots).sum()
    }

    /// Stops counting on the pending openings, because they may be placed on a node that has just failed.
    pub fn expect_nothing(&mut self) {
        self.pending.iter_mut().for_each(|opening| opening.slots = 0);
    }

    /// Whether another extent that was asked for now would get a higher number than all of these.
    pub fn may_add(&self) -> bool {
        self.len() < MAX_AT_ONCE && !self.pending.iter().any(|opening| opening.is_delayed)
    }

    pub fn any_is_set_aside(&self) -> bool {
        self.pending.iter().any(|opening| opening.is_set_aside)
    }

    /// Returns for how long ahead the log should ask for room, if that may take more openings than one and another may be
    /// asked for now. A log that `is_busy` cannot wait until it has found the controller to be slow.
    pub fn lead(&self, now: Instant, is_busy: bool) -> Option<Duration> {
        let waited = self.pending.front().map_or(Duration::ZERO, |oldest| now - oldest.asked_at);
        let time = waited.max(self.last_took);
        let lead = if is_busy { time + BUSY_LEAD } else { time };
        (lead >= SLOW_AFTER && self.may_add()).then_some(lead)
    }

    /// Adds an opening. The controller is asked after the request's delay.
    pub fn push(&mut self, host: &Host, extents: Rc<Extents>, request: Request) {
        let Request { delay, purpose, slots, waiting_slots, avoid, apart_from, is_set_aside } = request;
        let open =
            async move { extents.open_for_log(purpose, slots, waiting_slots, avoid, apart_from).await }
                .boxed_local();
        let likely_slots = self.cut_down_to.map_or(slots, |most| slots.min(most.max(waiting_slots)));
        let is_delayed = !delay.is_zero();
        let answer = if is_delayed { host.sleep(delay).then(|()| open).boxed_local() } else { open };
        let asked_at = host.now() + delay;
        self.pending.push_back(Opening {
            answer: maybe_done(answer),
            asked_at,
            wished_slots: slots,
            slots: if is_set_aside { 0 } else { likely_slots },
            is_delayed,
            is_set_aside,
        });
        self.timer.get_or_insert_with(|| host.sleep_until(asked_at + SLOW_AFTER));
    }

    /// Returns the oldest opening's answer if it has come, and has the task woken when there is more to do.
    pub fn take_next(&mut self, cx: &mut Context<'_>, now: Instant) -> Option<Answered> {
        self.timer.take_if(|timer| timer.poll_unpin(cx).is_ready());
        self.pending.iter_mut().for_each(|opening| _ = opening.answer.poll_unpin(cx));
        let answer = Pin::new(&mut self.pending.front_mut()?.answer).take_output()?;
        let Opening { asked_at, wished_slots, is_set_aside, .. } = self.pending.pop_front()?;
        if let Ok(Placed { extent, .. }) = &answer
            && let ExtentState::Open { capacity_slots, .. } = extent.state
        {
            self.cut_down_to = Some(capacity_slots).filter(|&slots| slots < wished_slots);
        }
        (self.last_took, self.timer) = (now - asked_at, None);
        Some(Answered { answer, is_set_aside })
    }
}
