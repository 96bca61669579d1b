//! The commands that a controller owes its host, and when they are **sent back**: completed with a path error, so that the host
//! sends them again over whichever path it prefers by then.
//!
//! Linux tears a path down once a command has taken 30 s. With multipath it repeats a command as often as it is told to, so one
//! that is overdue is sent back in time. Without, it fails the command at the sixth time, so none is.
//!
//! A command that has begun goes on after it has been sent back, as an **orphan**. To other paths that is a write which the host
//! has given up. On this one, no write begins until it has ended.
//!
//! Under a cap, an orphan is its repeat's [ticket](super::tickets), and a command that is held gets one.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_host::Instant;
use weir_nvme::target::Replies;
use weir_nvme::{MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status, Work};

use weir_wire::forward::Payment;

use super::arrears;
use super::association::Association;
use super::tickets::{self, Tickets};
use crate::front::session::Session;
use crate::route::Client;

/// A host that keeps to its queues' sizes has no more commands outstanding.
const MAX_HELD: usize = MAX_IO_QUEUES as usize * MAX_QUEUE_ENTRIES as usize;
/// The session has this much in flight while it holds commands, so that it does not move to another thread.
const HOLDING_BYTES: u64 = 1;
const OVERDUE_AFTER: Duration = Duration::from_secs(25);
/// A host that repeats its commands needs no more.
const MAX_TICKETS: usize = 2 * MAX_HELD;

pub struct Owed {
    pub replies: Rc<Replies>,
    pub id: u16,
    pub work: Work,
    /// It may have been in its socket since then.
    pub since: Instant,
}

#[derive(Clone, Copy)]
pub enum Effect {
    Reads { offset: u64 },
    Writes { room_bytes: u64 },
}

enum Begun {
    Owed(Owed),
    Orphan { is_ticket_for: Option<Work> },
}

pub struct Ledger {
    session: Rc<Session>,
    /// This is known once the first I/O queue has joined.
    pub has_multipath: OnceCell<bool>,
    last_tag: Cell<u64>,
    /// The commands that have begun, by their tags.
    begun: RefCell<BTreeMap<u64, (Begun, Effect)>>,
    /// These will not be carried out, and their data is not kept.
    held: RefCell<Vec<Owed>>,
    orphaned_writes: Cell<usize>,
    /// A repeat of one of these is held, or the repeats of a read that waits for long would take all the room.
    offsets_of_orphaned_reads: RefCell<Vec<u64>>,
    tickets: Tickets,
}

impl Ledger {
    pub fn new(session: Rc<Session>) -> Self {
        Self {
            session,
            has_multipath: OnceCell::new(),
            last_tag: Cell::default(),
            begun: RefCell::default(),
            held: RefCell::default(),
            orphaned_writes: Cell::default(),
            offsets_of_orphaned_reads: RefCell::default(),
            tickets: Tickets::default(),
        }
    }

    pub fn has_multipath(&self) -> bool {
        self.has_multipath.get() == Some(&true)
    }

    /// Whether commands may be sent back for their age. Without a lease nothing is served, so the path is not worth keeping.
    pub fn may_send_back(&self) -> bool {
        self.has_multipath() && self.session.volume.route().cell.leased_session().is_some()
    }

    pub fn holds_write(&self, work: Work) -> bool {
        self.orphaned_writes.get() > 0 || self.tickets.holds(work, self.session.host().recently())
    }

    pub fn holds_read_at(&self, offset: u64, work: Work) -> bool {
        self.offsets_of_orphaned_reads.borrow().contains(&offset) && !self.tickets.is_paid(work)
            || self.tickets.holds(work, self.session.host().recently())
    }

    fn is_capped(&self) -> bool {
        self.session.volume.route().limits.is_capped()
    }

    pub fn payment_for(&self, work: Work) -> Payment {
        if self.tickets.is_paid(work) { Payment::Made } else { Payment::Due }
    }

    /// Returns the command's tag. It must then be either [confirmed](Self::confirm) or ended.
    pub fn begin(&self, command: Owed, effect: Effect) -> u64 {
        self.last_tag.update(|tag| tag + 1);
        self.begun.borrow_mut().insert(self.last_tag.get(), (Begun::Owed(command), effect));
        self.last_tag.get()
    }

    /// Call this once a command has been given room.
    pub fn confirm(&self, work: Work) {
        self.tickets.redeem(work);
    }

    pub fn is_owed(&self, tag: u64) -> bool {
        matches!(self.begun.borrow()[&tag].0, Begun::Owed(_))
    }

    /// Returns the command's identifier, unless it has been sent back.
    pub fn end(&self, tag: u64, has_succeeded: bool) -> Option<u16> {
        let (begun, effect) = self.begun.borrow_mut().remove(&tag).expect("a command ends once");
        let ticket = match begun {
            Begun::Owed(command) => return Some(command.id),
            Begun::Orphan { is_ticket_for } => is_ticket_for,
        };
        ticket.inspect(|&work| self.tickets.end_wait(work, has_succeeded.then(|| self.session.host().now())));
        match effect {
            Effect::Reads { offset } => {
                self.offsets_of_orphaned_reads.borrow_mut().retain(|&it| it != offset)
            }
            Effect::Writes { room_bytes } => {
                self.session.peer.budget.count_again(room_bytes);
                self.orphaned_writes.update(|count| count - 1);
            }
        }
        if matches!(effect, Effect::Reads { .. }) || self.orphaned_writes.get() == 0 {
            self.send_back_held();
        }
        None
    }

    pub fn hold(&self, command: Owed) {
        let (peer, count, work) = (&self.session.peer, self.held.borrow().len(), command.work);
        if count >= MAX_HELD || peer.is_disconnected() {
            return peer.disconnect();
        }
        if count == 0 {
            peer.budget.take(HOLDING_BYTES);
        }
        let lacks_ticket =
            || self.held.borrow().iter().filter(|it| it.work == work).count() >= self.tickets.count(work);
        if (self.is_capped() || self.tickets.total() > 0)
            && lacks_ticket()
            && self.tickets.total() < MAX_TICKETS
            && let Some(association) = self.session.queue::<Association>()
        {
            self.tickets.add(work, command.since);
            self.session.host().spawn(async move { association.ledger.pay_ticket(work).await });
        }
        self.held.borrow_mut().push(command);
    }

    async fn pay_ticket(&self, work: Work) {
        let outcome = tickets::pay(&self.session, work).await;
        self.tickets.end_wait(work, outcome.is_ok().then(|| self.session.host().now()));
        let mut is_first = true;
        self.take_held(|it| it.work == work && std::mem::take(&mut is_first)).into_iter().for_each(send_back);
    }

    fn take_held(&self, mut is_chosen: impl FnMut(&Owed) -> bool) -> Vec<Owed> {
        let taken = Vec::from_iter(self.held.borrow_mut().extract_if(.., |it| is_chosen(it)));
        if !taken.is_empty() && self.held.borrow().is_empty() {
            self.session.peer.budget.give_back(HOLDING_BYTES);
        }
        taken
    }

    /// Those whose tickets are still in line stay. A write that comes again too early is held again.
    pub fn send_back_held(&self) {
        self.take_held(|it| !self.tickets.is_in_line(it.work)).into_iter().for_each(send_back);
    }

    pub fn send_back_overdue(&self) {
        let now = self.session.host().now();
        for (begun, effect) in self.begun.borrow_mut().values_mut() {
            let Begun::Owed(command) = begun else { continue };
            if now - command.since < OVERDUE_AFTER {
                continue;
            }
            let is_ticket_for = self.is_capped().then_some(command.work);
            is_ticket_for.inspect(|&work| self.tickets.add(work, command.since));
            match *effect {
                Effect::Reads { offset } => self.offsets_of_orphaned_reads.borrow_mut().push(offset),
                Effect::Writes { room_bytes } => {
                    self.orphaned_writes.update(|count| count + 1);
                    self.session.peer.budget.set_aside(room_bytes);
                }
            }
            command.replies.complete(command.id, Status::PATH_ERROR);
            *begun = Begun::Orphan { is_ticket_for };
        }
        let held_for = if self.is_capped() { arrears::LONGEST } else { OVERDUE_AFTER };
        self.take_held(|it| now - it.since >= held_for).into_iter().for_each(send_back);
        self.tickets.drop_unclaimed(now);
    }

    /// Call this when the session has been disconnected.
    pub fn close(&self) {
        self.take_held(|_| true);
    }
}

fn send_back(command: Owed) {
    command.replies.complete(command.id, Status::PATH_ERROR);
}
