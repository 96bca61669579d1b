//! Tracks which sockets can be read or written, using one edge-triggered epoll.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;
use slab::Slab;

const MAX_EVENTS: usize = 1024;
const INPUT: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);
const BROKEN: EventFlags = EventFlags::HUP.union(EventFlags::ERR);
/// The epoll key of the descriptors whose only purpose is to end a wait, such as the timer.
const DOORBELL: u64 = u64::MAX;

pub struct Poller {
    epoll: OwnedFd,
    events: RefCell<Vec<Event>>,
    sockets: RefCell<Slab<Readiness>>,
    /// Tasks that have yielded to the others.
    yielded: RefCell<Vec<Waker>>,
}

#[derive(Default)]
struct Readiness {
    has_input: bool,
    /// The connection has ended. There will be no further event, so the socket is read until a read reports the end.
    has_ended: bool,
    is_full: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Poller {
    pub fn new(doorbells: [&OwnedFd; 2]) -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        for doorbell in doorbells {
            epoll::add(&epoll, doorbell, EventData::new_u64(DOORBELL), INPUT)?;
        }
        let (sockets, yielded) = Default::default();
        Ok(Self { epoll, events: Vec::with_capacity(MAX_EVENTS).into(), sockets, yielded })
    }

    pub fn watch(self: &Rc<Self>, fd: Arc<OwnedFd>) -> io::Result<Watched> {
        let key = self.sockets.borrow_mut().insert(Readiness::default());
        let watched = Watched { poller: self.clone(), fd, key, wants_room: Cell::new(false) };
        epoll::add(&self.epoll, &watched.fd, EventData::new_u64(key as u64), INPUT)?;
        Ok(watched)
    }

    /// Unlike a plain wake, this puts the task behind the next poll of the sockets.
    pub fn wake_after_next_poll(&self, task: &Waker) {
        self.yielded.borrow_mut().push(task.clone());
    }

    pub fn has_yielded_tasks(&self) -> bool {
        !self.yielded.borrow().is_empty()
    }

    /// Wakes the tasks whose sockets are ready, and returns how many sockets those were.
    pub fn look(&self, may_wait: bool) -> usize {
        let (mut events, mut sockets) = (self.events.borrow_mut(), self.sockets.borrow_mut());
        let at_once = Timespec::default();
        match epoll::wait(&self.epoll, spare_capacity(&mut events), (!may_wait).then_some(&at_once)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => panic!("the epoll and the buffer are valid: {error}"),
        }
        let mut ready = 0;
        for Event { flags, data, .. } in events.drain(..) {
            if let Some(socket) = sockets.get_mut(data.u64() as usize) {
                socket.record_events(flags);
                ready += 1;
            }
        }
        self.yielded.borrow_mut().drain(..).for_each(Waker::wake);
        ready
    }
}

impl Readiness {
    fn record_events(&mut self, flags: EventFlags) {
        self.has_ended |= flags.intersects(BROKEN | EventFlags::RDHUP);
        self.has_input |= flags.contains(EventFlags::IN) || self.has_ended;
        self.is_full &= !flags.intersects(BROKEN | EventFlags::OUT);
        let woken = [self.reader.take_if(|_| self.has_input), self.writer.take_if(|_| !self.is_full)];
        woken.into_iter().flatten().for_each(Waker::wake);
    }
}

/// A socket, for one reading task and one writing task.
pub struct Watched {
    poller: Rc<Poller>,
    pub fd: Arc<OwnedFd>,
    key: usize,
    /// Whether the poller watches for room to write, which it does only while there is none. A Unix socket announces
    /// room each time that its peer takes a buffer, and waking us for that would be expensive for the peer.
    wants_room: Cell<bool>,
}

impl Watched {
    pub fn poll_input(&self, cx: &Context<'_>) -> Poll<()> {
        let socket = &mut self.poller.sockets.borrow_mut()[self.key];
        if socket.has_input {
            return Poll::Ready(());
        }
        socket.reader = Some(cx.waker().clone());
        Poll::Pending
    }

    pub fn note_input(&self) {
        self.poller.sockets.borrow_mut()[self.key].has_input = true;
    }

    pub fn note_empty(&self) {
        self.poller.sockets.borrow_mut()[self.key].has_input = false;
    }

    /// Notes that a read returned less than it had room for, so only the end of the stream can be left.
    pub fn note_drained(&self) {
        let socket = &mut self.poller.sockets.borrow_mut()[self.key];
        socket.has_input = socket.has_ended;
    }

    pub fn yield_to_others(&self, cx: &Context<'_>) {
        self.poller.wake_after_next_poll(cx.waker());
    }

    pub fn poll_room(&self, cx: &Context<'_>) -> Poll<io::Result<()>> {
        if self.wants_room.get() {
            let socket = &mut self.poller.sockets.borrow_mut()[self.key];
            if socket.is_full {
                socket.writer = Some(cx.waker().clone());
                return Poll::Pending;
            }
            self.watch_for_room(false)?;
        }
        Poll::Ready(Ok(()))
    }

    /// Notes that the socket is full, and begins to watch for room. Room that has been made since the socket was found
    /// full is reported as soon as the watch begins.
    pub fn note_full(&self) -> io::Result<()> {
        self.poller.sockets.borrow_mut()[self.key].is_full = true;
        self.watch_for_room(true)
    }

    pub fn wants_room(&self) -> bool {
        self.wants_room.get()
    }

    fn watch_for_room(&self, wants_room: bool) -> io::Result<()> {
        let flags = if wants_room { INPUT | EventFlags::OUT } else { INPUT };
        epoll::modify(&self.poller.epoll, &self.fd, EventData::new_u64(self.key as u64), flags)?;
        self.wants_room.set(wants_room);
        Ok(())
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        // Another thread may still be sending, so closing would not end the watch. It fails only if none began.
        let _ = epoll::delete(&self.poller.epoll, &self.fd);
        let _dropped_after_the_borrow = self.poller.sockets.borrow_mut().remove(self.key);
    }
}
