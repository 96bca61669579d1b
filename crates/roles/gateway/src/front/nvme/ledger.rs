//! The commands that a controller owes its host, and when they are **sent back**: completed with a path error, so that the host
//! sends them again over whichever path it prefers by then.
//!
//! Linux tears a path down once a command has taken 30 s. With multipath it repeats a command as often as it is told to, so one
//! that is overdue is sent back in time. Without, it fails the command at the sixth time, so none is.
//!
//! A command that has begun goes on after it has been sent back, as an **orphan**. To other paths that is a write which the host
//! has given up. On this one, no write begins until it has ended.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_host::Instant;
use weir_nvme::target::Replies;
use weir_nvme::{MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status};

use super::window::Window;
use crate::front::session::Session;
use crate::route::Client;

/// A host that keeps to its queues' sizes has no more commands outstanding.
const MAX_HELD: usize = MAX_IO_QUEUES as usize * MAX_QUEUE_ENTRIES as usize;
/// The session has this much in flight while it holds commands, so that it does not move to another thread.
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
    orphaned_writes: Cell<usize>,
    /// A repeat of one of these is held, or the repeats of a read that waits for long would take all the room.
    offsets_of_orphaned_reads: RefCell<Vec<u64>>,
    reads: Window,
    writes: Window,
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
            reads: Window::default(),
            writes: Window::default(),
        }
    }

    pub fn has_multipath(&self) -> bool {
        self.has_multipath.get() == Some(&true)
    }

    /// Whether commands may be sent back for their age. Without a lease nothing is served, so the path is not worth keeping.
    pub fn may_send_back(&self) -> bool {
        self.has_multipath() && self.session.volume.route().cell.leased_session().is_some()
    }

    pub fn holds_writes(&self) -> bool {
        self.orphaned_writes.get() > 0 || self.writes.turns_away()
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
        self.window_of(effect).enter();
        self.last_tag.update(|tag| tag + 1);
        self.begun.borrow_mut().insert(self.last_tag.get(), (Some(command), effect));
        self.last_tag.get()
    }

    pub fn is_owed(&self, tag: u64) -> bool {
        self.begun.borrow()[&tag].0.is_some()
    }

    /// Returns the command's identifier, unless it has been sent back.
    pub fn end(&self, tag: u64) -> Option<u16> {
        let (owed, effect) = self.begun.borrow_mut().remove(&tag).expect("a command ends once");
        owed.iter().for_each(|command| self.leave_window(command, self.window_of(effect)));
        match effect {
            _ if owed.is_some() => {}
            Effect::Reads { offset } => {
                self.offsets_of_orphaned_reads.borrow_mut().retain(|&other| other != offset);
                self.send_back_held();
            }
            Effect::Writes { room_bytes } => {
                self.session.peer.budget.count_again(room_bytes);
                self.orphaned_writes.update(|count| count - 1);
                if !self.holds_writes() {
                    self.send_back_held();
                }
            }
        }
        Some(owed?.id)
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

    /// Call this when the session has been disconnected.
    pub fn close(&self) {
        self.take_held();
    }
}

fn send_back(command: Owed) {
    command.replies.complete(command.id, Status::PATH_ERROR);
}
