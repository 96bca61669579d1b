//! The commands that a controller owes its host, and when they are **sent back**: completed with a path error, so that the host
//! sends them again over whichever path it prefers by then.
//!
//! Linux tears a path down once a command has taken 30 s. With multipath it repeats a command as often as it is told to, so one
//! that is overdue is sent back in time. Without, it fails the command at the sixth time, so as few as possible are.
//!
//! A command that has begun goes on after it has been sent back, as an **orphan**. To other paths that is a write which the host
//! has given up. On this one, no write begins until it has ended.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_engine::volume::{IoError, Reply, Request};
use weir_host::{Instant, Signal};
use weir_nvme::target::Replies;
use weir_nvme::{MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status};

use super::window::Window;
use crate::front::session::Session;
use crate::route::Client;

/// A host that keeps to its queues' sizes has no more commands outstanding.
const MAX_HELD: usize = MAX_IO_QUEUES as usize * MAX_QUEUE_ENTRIES as usize;
/// The session has this much in flight while it holds commands or must be reopened, so that it does not move to another thread.
const HOLDING_BYTES: u64 = 1;
const OVERDUE_AFTER: Duration = Duration::from_secs(25);
/// A command that ends this soon widens its window. The line may then double twice before that is noticed.
const PROMPT_WITHIN: Duration = Duration::from_secs(5);

pub struct Owed {
    pub replies: Rc<Replies>,
    pub id: u16,
    /// It may have been in its socket since then.
    pub since: Instant,
}

#[derive(Clone, Copy)]
pub enum Effect {
    Reads { offset: u64 },
    Writes { room_bytes: u64 },
}

pub struct Ledger {
    session: Rc<Session>,
    /// This is known once the first I/O queue has joined.
    pub has_multipath: OnceCell<bool>,
    last_tag: Cell<u64>,
    /// The commands that have begun, by their tags. Nothing is owed for an orphan.
    begun: RefCell<BTreeMap<u64, (Option<Owed>, Effect)>>,
    /// These will not be carried out, and their data is not kept.
    held: RefCell<Vec<Owed>>,
    writes_under_way: Cell<usize>,
    orphaned_writes: Cell<usize>,
    /// A repeat of one of these is held, or the repeats of a read that waits for long would take all the room.
    offsets_of_orphaned_reads: RefCell<Vec<u64>>,
    reads: Window,
    writes: Window,
    must_reopen: Cell<bool>,
    may_reopen: Signal,
    reopened: Signal,
}

impl Ledger {
    pub fn new(session: Rc<Session>) -> Self {
        Self {
            session,
            has_multipath: OnceCell::new(),
            last_tag: Cell::default(),
            begun: RefCell::default(),
            held: RefCell::default(),
            writes_under_way: Cell::default(),
            orphaned_writes: Cell::default(),
            offsets_of_orphaned_reads: RefCell::default(),
            reads: Window::default(),
            writes: Window::default(),
            must_reopen: Cell::default(),
            may_reopen: Signal::default(),
            reopened: Signal::default(),
        }
    }

    pub fn has_multipath(&self) -> bool {
        self.has_multipath.get() == Some(&true)
    }

    /// Whether commands may be sent back for their age. Without a lease nothing is served, so the path is not worth keeping.
    pub fn may_send_back(&self) -> bool {
        self.has_multipath() && self.session.volume.route().cell.leased_session().is_some()
    }

    /// Whether writes must go through [`Self::write`]. A shared volume's session is reopened at every conflict.
    pub fn keeps_writes(&self) -> bool {
        !self.has_multipath() && self.session.volume.route().limits.info().shared
    }

    pub fn holds_writes(&self) -> bool {
        self.orphaned_writes.get() > 0
            || self.writes.turns_away()
            || self.must_reopen.get() && !self.keeps_writes()
    }

    pub fn holds_read_at(&self, offset: u64) -> bool {
        self.reads.turns_away() || self.offsets_of_orphaned_reads.borrow().contains(&offset)
    }

    fn window_of(&self, effect: Effect) -> &Window {
        match effect {
            Effect::Reads { .. } => &self.reads,
            Effect::Writes { .. } => &self.writes,
        }
    }

    fn is_capped(&self) -> bool {
        self.session.volume.route().limits.is_capped()
    }

    fn leave_window(&self, command: &Owed, window: &Window) {
        window.leave();
        if !window.is_limited() {
            return;
        }
        if !self.is_capped() {
            window.lift();
        } else if self.session.host().now() - command.since < PROMPT_WITHIN {
            window.widen();
        }
        if window.has_room_again() {
            self.send_back_held();
        }
    }

    /// Returns the command's tag.
    pub fn begin(&self, command: Owed, effect: Effect) -> u64 {
        if matches!(effect, Effect::Writes { .. }) && !self.keeps_writes() {
            self.writes_under_way.update(|count| count + 1);
        }
        self.window_of(effect).enter();
        self.last_tag.update(|tag| tag + 1);
        self.begun.borrow_mut().insert(self.last_tag.get(), (Some(command), effect));
        self.last_tag.get()
    }

    pub fn is_owed(&self, tag: u64) -> bool {
        self.begun.borrow()[&tag].0.is_some()
    }

    /// Returns the command's identifier, unless it has been sent back, or is held until the session has been reopened.
    pub fn end(&self, tag: u64, error: Option<IoError>) -> Option<u16> {
        let (mut owed, effect) = self.begun.borrow_mut().remove(&tag).expect("a command ends once");
        owed.iter().for_each(|command| self.leave_window(command, self.window_of(effect)));
        match effect {
            Effect::Reads { .. } if owed.is_some() => {}
            Effect::Reads { offset } => {
                self.offsets_of_orphaned_reads.borrow_mut().retain(|&other| other != offset);
                self.send_back_held();
            }
            Effect::Writes { room_bytes } => {
                let is_orphan = owed.is_none();
                if error.as_ref().is_some_and(needs_reopening) {
                    self.set_must_reopen(true);
                    owed.take().into_iter().for_each(|command| self.hold(command));
                }
                if !self.keeps_writes() {
                    self.end_write();
                }
                if is_orphan {
                    self.session.peer.budget.count_again(room_bytes);
                    self.orphaned_writes.update(|count| count - 1);
                    if !self.holds_writes() {
                        self.send_back_held();
                    }
                }
            }
        }
        Some(owed?.id)
    }

    fn end_write(&self) {
        self.writes_under_way.update(|count| count - 1);
        if self.must_reopen.get() {
            self.may_reopen.raise();
        }
    }

    /// Carries out a write, or a part of one, that has begun. If [writes are kept](Self::keeps_writes), one that has certainly
    /// not been applied is tried again after the reopening, as if it had lain in its socket until then.
    pub async fn write(&self, request: &Request) -> Result<Reply, IoError> {
        if !self.keeps_writes() {
            return self.session.volume.execute(request).await;
        }
        loop {
            self.reopened.until(|| !self.must_reopen.get()).await;
            if self.session.peer.is_disconnected() {
                return Err(IoError::Cancelled);
            }
            self.writes_under_way.update(|count| count + 1);
            let outcome = self.session.volume.execute(request).await;
            let is_refused = matches!(outcome, Err(IoError::ClaimAgain));
            self.set_must_reopen(is_refused || self.must_reopen.get());
            self.end_write();
            if !is_refused {
                return outcome;
            }
        }
    }

    pub fn hold(&self, command: Owed) {
        let (peer, count) = (&self.session.peer, self.held.borrow().len());
        if count >= MAX_HELD || peer.is_disconnected() {
            return peer.disconnect();
        }
        if count == 0 {
            peer.budget.take(HOLDING_BYTES);
        }
        self.held.borrow_mut().push(command);
    }

    fn take_held(&self) -> Vec<Owed> {
        let held = self.held.take();
        if !held.is_empty() {
            self.session.peer.budget.give_back(HOLDING_BYTES);
        }
        held
    }

    /// A write that comes again too early is held again.
    pub fn send_back_held(&self) {
        self.take_held().into_iter().for_each(send_back);
    }

    pub fn send_back_overdue(&self) {
        let now = self.session.host().now();
        let is_overdue = |command: &Owed| now - command.since >= OVERDUE_AFTER;
        for (owed, effect) in self.begun.borrow().values().filter(|_| self.is_capped()) {
            if owed.as_ref().is_some_and(is_overdue) {
                self.window_of(*effect).narrow();
            }
        }
        for (owed, effect) in self.begun.borrow_mut().values_mut() {
            let Some(command) = owed.take_if(|command| is_overdue(command)) else { continue };
            self.window_of(*effect).leave();
            match *effect {
                Effect::Reads { offset } => self.offsets_of_orphaned_reads.borrow_mut().push(offset),
                Effect::Writes { room_bytes } => {
                    self.orphaned_writes.update(|count| count + 1);
                    self.session.peer.budget.set_aside(room_bytes);
                }
            }
            send_back(command);
        }
        if self.held.borrow().iter().any(is_overdue) {
            self.send_back_held();
        }
    }

    fn set_must_reopen(&self, must: bool) {
        let peer = &self.session.peer;
        let must = must && !peer.is_disconnected();
        match (self.must_reopen.replace(must), must) {
            (false, true) => peer.budget.take(HOLDING_BYTES),
            (true, false) => {
                peer.budget.give_back(HOLDING_BYTES);
                self.reopened.raise();
            }
            _ => {}
        }
    }

    /// Waits until the session must be reopened and no write is under way, so that each begins and ends under one fencing token.
    pub async fn until_reopening_is_due(&self) {
        self.may_reopen.until(|| self.must_reopen.get() && self.writes_under_way.get() == 0).await;
    }

    pub fn note_reopened(&self) {
        assert!(
            self.writes_under_way.get() == 0 || self.session.peer.is_disconnected(),
            "no write begins while the session is being reopened"
        );
        self.set_must_reopen(false);
        self.send_back_held();
    }

    /// Call this when the session has been disconnected.
    pub fn close(&self) {
        self.take_held();
        self.set_must_reopen(false);
    }
}

pub fn needs_reopening(error: &IoError) -> bool {
    matches!(error, IoError::Closed | IoError::Cancelled | IoError::ClaimAgain)
}

fn send_back(command: Owed) {
    command.replies.complete(command.id, Status::PATH_ERROR);
}
