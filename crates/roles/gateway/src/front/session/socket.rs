//! What every queue that is a byte stream needs: to be read in turns, and to move with its session to another thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{Either, select};
use weir_host::net::{Detached, Stream};
use weir_host::{Inbox, Outbox};

use super::{Reservation, Session};
use crate::route::Client;

/// A connection takes this many requests at a time, and then lets the others go first.
const REQUESTS_PER_TURN: u32 = 128;
const REQUESTS_PER_TURN_WHILE_BEHIND: u32 = 16;
/// Only [`Reservation::unless_stalled`] decides whether a paused client is dropped.
const LOOK_FOR_PAUSE_EVERY: Duration = Duration::from_secs(30);

/// `Unread` is what its reader has taken from the stream, and not yet given to the session.
pub struct Socket<Unread> {
    session: Rc<Session>,
    /// The stream is taken out when the session moves to another thread.
    stream: RefCell<Option<Rc<dyn Stream>>>,
    parked: RefCell<Option<Unread>>,
}

impl<Unread> Socket<Unread> {
    pub fn attach(session: &Rc<Session>, stream: Detached) -> Option<Self> {
        let stream = stream
            .attach()
            .inspect_err(|error| tracing::warn!(%error, "dropping a client that its thread cannot take"));
        Some(Self { session: session.clone(), stream: Some(stream.ok()?).into(), parked: None.into() })
    }

    /// Sends the answers. When that ends, so does the session.
    pub async fn pump(&self, outbox: &Outbox) {
        let stream = self.stream.borrow().clone();
        if let Some(stream) = stream {
            let (host, weak) = (self.session.host().clone(), Rc::downgrade(&stream));
            let _patience = self.session.host().spawn_scoped(async move {
                while weak.upgrade().map(|stream| stream.bear_with_pause()).is_some() {
                    host.sleep(LOOK_FOR_PAUSE_EVERY).await;
                }
            });
            self.session.host().run_last();
            let _ = outbox.pump_warily(self.session.host(), &*stream).await;
        }
        self.session.peer.disconnect();
    }

    /// Returns `None` once the stream has left this thread.
    pub fn intake(&self, unread: BytesMut) -> Option<Intake<'_>> {
        let inbox = Inbox::with_buffer(self.stream.borrow().clone()?, unread);
        Some(Intake { session: &self.session, inbox, taken: 0 })
    }

    pub fn peer_has_closed(&self) -> bool {
        self.stream.borrow().as_ref().is_none_or(|stream| stream.peer_has_closed())
    }

    pub fn close(&self) {
        self.stream.borrow().iter().for_each(|stream| stream.close());
    }

    /// Stops the reader until the pause is over, and then gives it back what it had, unless the stream has left.
    pub async fn park(&self, unread: Unread) -> Option<Unread> {
        let peer = &self.session.peer;
        self.parked.replace(Some(unread));
        peer.changed.raise();
        peer.changed.until(|| !peer.is_paused() || peer.is_disconnected()).await;
        self.parked.take()
    }

    pub fn is_parked(&self) -> bool {
        self.parked.borrow().is_some()
    }

    /// Does the work of [`Queue::detach`](super::Queue::detach).
    pub fn detach(&self) -> impl Future<Output = Option<(Detached, Unread)>> {
        let leaving = self.parked.take().and_then(|unread| Some((self.stream.take()?, unread)));
        async {
            let (stream, unread) = leaving?;
            self.session.peer.changed.until(|| Rc::strong_count(&stream) == 1).await;
            Some((stream.detach().ok()?, unread))
        }
    }
}

/// Why no more is being read.
pub enum Halt {
    /// The reader should [park](Socket::park).
    Paused,
    /// The client has gone, or has been disconnected.
    Ended,
}

impl From<io::Error> for Halt {
    fn from(_: io::Error) -> Self {
        Self::Ended
    }
}

/// The reading half of a socket.
pub struct Intake<'a> {
    session: &'a Rc<Session>,
    pub inbox: Inbox,
    /// How many requests have been taken since the others last had a turn.
    pub taken: u32,
}

impl Intake<'_> {
    pub fn check_open(&self) -> Result<(), Halt> {
        if self.session.peer.is_disconnected() { Err(Halt::Ended) } else { Ok(()) }
    }

    pub fn has_had_its_turn(&self) -> bool {
        self.taken >= REQUESTS_PER_TURN_WHILE_BEHIND
            && !self.inbox.buffer.is_empty()
            && (self.taken >= REQUESTS_PER_TURN || self.session.host().is_behind())
    }

    /// Lets the others go first, until the thread has caught up if it is behind. A move to another thread does not wait
    /// for this, since the move may be what relieves this thread.
    pub async fn wait_for_turn(&mut self) -> Result<(), Halt> {
        let (host, peer) = (self.session.host(), &self.session.peer);
        self.taken = 0;
        let turn = async { if host.is_behind() { host.caught_up().await } else { host.yield_now().await } };
        match select(pin!(peer.changed.until(|| peer.is_paused())), pin!(turn)).await {
            Either::Left(_) => Err(Halt::Paused),
            Either::Right(_) => Ok(()),
        }
    }

    pub async fn fill(&mut self, bytes: usize) -> Result<(), Halt> {
        let (session, mut fill) = (self.session, pin!(self.inbox.fill(bytes)));
        poll_fn(|cx| {
            if session.peer.is_paused() {
                return Poll::Ready(Err(Halt::Paused));
            }
            let filled = fill.as_mut().poll(cx);
            if filled.is_pending() {
                session.peer.changed.register(cx);
                if !session.host().is_behind() {
                    self.taken = 0;
                }
            }
            filled.map_err(Halt::from)
        })
        .await
    }

    /// Reads a large write into the room that has been reserved for it. After a pause, that is [resumed](Reservation::resume).
    pub async fn fill_reserved(&mut self, bytes: usize, room: Reservation) -> Result<Reservation, Halt> {
        match room.unless_stalled(Duration::ZERO, self.fill(bytes)).await.unwrap_or(Err(Halt::Ended)) {
            Ok(()) => Ok(room),
            Err(Halt::Paused) => {
                room.pause();
                Err(Halt::Paused)
            }
            Err(Halt::Ended) => Err(Halt::Ended),
        }
    }
}
