//! Byte streams between processes.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use smallvec::SmallVec;
use weir_core::Identity;

/// An address is `HOST:PORT`, or the path of a Unix socket if it has a slash in it.
pub trait Network {
    /// Waits until a name has been found once. After that, no name server holds up a connection to it for long.
    fn look_up(&self, address: &str) -> LocalBoxFuture<'static, io::Result<()>>;
    fn connect(&self, address: &str) -> LocalBoxFuture<'static, io::Result<Rc<dyn Stream>>>;
    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

pub trait Listener {
    fn accept(&self) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;
}

/// A stream on its way from one thread to another. Dropping it closes it.
pub struct Detached(Box<dyn FnOnce() -> io::Result<Rc<dyn Stream>> + Send>);

impl Detached {
    pub fn new(attach: impl FnOnce() -> io::Result<Rc<dyn Stream>> + Send + 'static) -> Self {
        Self(Box::new(attach))
    }

    /// Attaches the stream to the calling thread. Nothing that was sent or received meanwhile is lost.
    pub fn attach(self) -> io::Result<Rc<dyn Stream>> {
        (self.0)()
    }
}

/// Takes a stream out of its only handle, for [`Stream::detach`].
pub fn sole_owner<S>(stream: Rc<S>) -> io::Result<S> {
    Rc::into_inner(stream).ok_or_else(|| io::Error::other("the stream is still in use on its thread"))
}

/// A connection, for one reading task and one writing task. Dropping it closes it.
pub trait Stream {
    /// Appends what has arrived and returns how many bytes that was, which is zero at the end of the stream. Room for
    /// at least `wanted_bytes` is reserved only once there is something to read, so an idle stream needs no buffer.
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>>;

    /// Reads as [`Stream::poll_read`] does, but is meant for the rest of a large message. A platform may go on reading
    /// between polls, and then either call returns what it has read.
    fn poll_read_rest(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        self.poll_read(cx, into, missing_bytes)
    }

    /// After `Pending`, the next call must begin with the same bytes.
    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>>;

    /// Writes as [`Stream::poll_write`] does, but a platform may go on writing between polls, even after it has
    /// reported some. So this call is repeated with what is left of the same parts, and perhaps more, until all are
    /// written.
    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        self.poll_write(cx, &slices_of(parts))
    }

    /// Whether a write that is pending waits for the peer to make room, and not just for another thread to send it.
    fn is_full(&self) -> bool {
        true
    }

    /// Returns a helper, if so much is missing and has arrived that reading it on another thread is worth a hand-off. It is for a layer
    /// above this stream, which reads nothing itself until the helper's job is done.
    fn helper_to_read(&self, _missing_bytes: usize) -> Option<&dyn Helper> {
        None
    }

    /// Does the same for writing this many bytes. All earlier writes must have been reported.
    fn helper_to_write(&self, _bytes: usize) -> Option<&dyn Helper> {
        None
    }

    /// Fails if the peer may no longer use the stream. Otherwise the writing task is woken if that comes about, even
    /// though it has nothing to write.
    fn check_permitted(&self, _: &Context<'_>) -> io::Result<()> {
        Ok(())
    }

    /// Keeps the stream open while its peer reads nothing, as long as that peer's machine answers. Once this has been called, it
    /// must be called again at least every minute.
    fn bear_with_pause(&self) {}

    /// Whether the peer is known to have hung up, even if some of what it sent is still unread.
    fn peer_has_closed(&self) -> bool;

    /// Ends both directions, and wakes the reader and the writer. What was written is still delivered.
    fn close(&self);

    /// Takes the stream off this thread, so that another can attach it. Fails if there is another handle to it.
    fn detach(self: Rc<Self>) -> io::Result<Detached>;

    /// Returns the address of the machine at the other end, if it is reached over IP.
    fn origin(&self) -> Option<IpAddr> {
        None
    }

    /// Returns the identity that the other end has proved. Without TLS there is none.
    fn peer(&self) -> Option<&Identity> {
        None
    }
}

/// Lets another thread use a stream, so that bytes are worked on and moved while they are in one processor's cache.
pub trait Helper {
    /// The job will send about this many bytes, or else it receives.
    fn run(&self, sent_bytes: Option<usize>, job: HelperJob);
}

pub type HelperJob = Box<dyn FnOnce(&dyn Transfers) + Send>;

/// A stream as a helper's job sees it. Nothing waits, and `Pending` promises no wake-up: the job is to return, and leave
/// the waiting to the stream's own thread.
pub trait Transfers {
    /// Fills some of the spare capacity of `into`, of which there must be some.
    fn try_read(&self, into: &mut BytesMut) -> Poll<io::Result<usize>>;
    fn try_write(&self, bytes: &[u8]) -> Poll<io::Result<usize>>;
}

pub fn slices_of(parts: &[Bytes]) -> SmallVec<[IoSlice<'_>; 32]> {
    parts.iter().map(|part| IoSlice::new(part)).collect()
}
