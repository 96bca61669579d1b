//! Keeps a command's place in the line at a cap, however often it is [sent back](super::ledger) meanwhile.
//!
//! A **ticket** waits in that line for the command, and pays. The command's repeat then passes the cap free. A repeat is known
//! only by what it asks for, so another command may get its ticket. That costs time, and no safety rests on it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_engine::volume::{IoError, Request};
use weir_host::Instant;
use weir_nvme::{SECTOR_BYTES, Work};
use weir_wire::forward::{Operation, Payment};

use crate::front::session::Session;

/// Once a ticket has waited this long, new commands get tickets too, and leave the session's room to those that have paid.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// A host repeats a command far sooner, unless it has done so on another path.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// One discard puts no more than this much of the cap into the line at once.
const MOST_SECONDS_IN_LINE: u64 = 2;

#[derive(Default)]
pub struct Tickets {
    /// Each has the time since which its command has been waiting.
    unpaid: RefCell<Bag>,
    /// Each has the time at which it was paid.
    paid: RefCell<Bag>,
}

#[derive(Default)]
struct Bag(BTreeMap<Work, Vec<Instant>>);

impl Bag {
    fn count(&self, work: Work) -> usize {
        self.0.get(&work).map_or(0, Vec::len)
    }

    fn add(&mut self, work: Work, time: Instant) {
        self.0.entry(work).or_default().push(time);
    }

    fn take_oldest(&mut self, work: Work) {
        if let Some(times) = self.0.remove(&work).filter(|times| times.len() > 1) {
            self.0.insert(work, times[1..].into());
        }
    }

    fn times(&self) -> impl Iterator<Item = Instant> {
        self.0.values().flatten().copied()
    }
}

impl Tickets {
    pub fn total(&self) -> usize {
        self.unpaid.borrow().times().count() + self.paid.borrow().times().count()
    }

    pub fn count(&self, work: Work) -> usize {
        self.unpaid.borrow().count(work) + self.paid.borrow().count(work)
    }

    pub fn is_paid(&self, work: Work) -> bool {
        self.paid.borrow().count(work) > 0
    }

    pub fn is_in_line(&self, work: Work) -> bool {
        self.unpaid.borrow().count(work) > 0 && !self.is_paid(work)
    }

    /// Whether a command must wait for a ticket, and not begin.
    pub fn holds(&self, work: Work, now: Instant) -> bool {
        let is_line_long = || self.unpaid.borrow().times().any(|since| now - since >= LONG_WAIT);
        self.is_in_line(work) || is_line_long() && !self.is_paid(work)
    }

    pub fn add(&self, work: Work, since: Instant) {
        self.unpaid.borrow_mut().add(work, since);
    }

    pub fn end_wait(&self, work: Work, paid_at: Option<Instant>) {
        self.unpaid.borrow_mut().take_oldest(work);
        paid_at.inspect(|&now| self.paid.borrow_mut().add(work, now));
    }

    pub fn redeem(&self, work: Work) {
        self.paid.borrow_mut().take_oldest(work);
    }

    pub fn drop_unclaimed(&self, now: Instant) {
        self.paid.borrow_mut().0.retain(|_, times| {
            times.retain(|&paid_at| now - paid_at < KEPT_FOR);
            !times.is_empty()
        });
    }
}

/// Returns once the volume's caps, at whichever gateway owns it, allow this work.
pub async fn pay(session: &Session, work: Work) -> Result<(), IoError> {
    let cap = session.volume.route().limits.info().caps_in_force().ops_per_second;
    let in_line = cap.and_then(|it| usize::try_from(it.get().saturating_mul(MOST_SECONDS_IN_LINE)).ok());
    let request = Request {
        operation: Operation::BlockStatus,
        offset: 0,
        bytes: SECTOR_BYTES as u32,
        data: Bytes::new(),
        payment: Payment::Only { bytes: work.bytes },
    };
    let pay_one = async |_| session.volume.execute(&request).await.map(drop);
    stream::iter(0..work.requests).map(Ok).try_for_each_concurrent(in_line, &pay_one).await
}
