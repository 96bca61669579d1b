//! A stream that moves to another thread and back, unnoticed by the tasks that read and write it.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::Either;
use weir_core::Identity;
use weir_device::Reader;
use weir_host::net::{Detached, Stream};
use weir_host::{Instant, MAX_INLINE_BYTES};

use super::Connections;
use super::pipe::Pipe;

/// A large call is received on another thread anyway, and a pipe would only copy it again.
const KEPT_AFTER_LARGE_CALL: Duration = Duration::from_secs(1);

pub struct LendableStream {
    connections: Rc<Connections>,
    place: RefCell<Place>,
    /// What the borrower had read when the writer took the stream back.
    unread: RefCell<BytesMut>,
    /// A writer that waits in one place must try again in the next.
    blocked_writer: Cell<Option<Waker>>,
    kept_until: Cell<Instant>,
    /// How many borrowers there were when it was lent.
    lent_among: Cell<usize>,
    peer: Option<Identity>,
    origin: Option<IpAddr>,
}

enum Place {
    Here(Rc<dyn Stream>),
    Lent(Pipe, Rc<Reader>),
    Lost,
}

impl LendableStream {
    pub fn new(connections: Rc<Connections>, stream: Rc<dyn Stream>) -> Self {
        let (peer, origin, (unread, blocked_writer, kept_until, lent_among)) =
            (stream.peer().cloned(), stream.origin(), Default::default());
        Self {
            connections,
            place: RefCell::new(Place::Here(stream)),
            unread,
            blocked_writer,
            kept_until,
            lent_among,
            peer,
            origin,
        }
    }

    fn lend(&self) -> io::Result<()> {
        let Place::Here(stream) = self.leave_place() else {
            unreachable!("only a stream that is here is lent")
        };
        let (pipe, reader) = self.connections.lend(stream.detach()?);
        self.place.replace(Place::Lent(pipe, reader));
        Ok(())
    }

    fn take_back(&self, stream: io::Result<Detached>) -> io::Result<()> {
        self.leave_place();
        self.place.replace(Place::Here(stream?.attach()?));
        Ok(())
    }

    fn counted(&self, moved: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        moved.map_ok(|bytes| {
            self.connections.note_traffic(bytes);
            bytes
        })
    }

    fn leave_place(&self) -> Place {
        self.blocked_writer.take().into_iter().for_each(Waker::wake);
        self.place.replace(Place::Lost)
    }

    fn read_with(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        read: impl FnOnce(&dyn Stream, &mut Context<'_>, &mut BytesMut) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let unread_bytes = self.unread.borrow().len();
        if unread_bytes > 0 {
            into.unsplit(self.unread.take());
            return Poll::Ready(Ok(unread_bytes));
        }
        let now = self.connections.host.recently();
        let borrowers = self.connections.borrowers(now);
        let should_be_lent = borrowers > 0 && now >= self.kept_until.get();
        if should_be_lent && matches!(*self.place.borrow(), Place::Here(_)) {
            self.lent_among.set(borrowers);
            self.lend()?;
        }
        let wants_back = !should_be_lent || self.lent_among.get() != borrowers;
        loop {
            let reader =
                if let Place::Lent(_, reader) = &*self.place.borrow() { Some(reader.clone()) } else { None };
            self.connections.last_reader.replace(reader);
            let returned = match &*self.place.borrow() {
                Place::Here(stream) => return read(&**stream, cx, into),
                Place::Lost => return Poll::Ready(Ok(0)),
                Place::Lent(pipe, _) => match ready!(pipe.poll_read(cx, into, wants_back)) {
                    Either::Left(bytes) => return Poll::Ready(Ok(bytes)),
                    Either::Right(returned) => returned,
                },
            };
            self.take_back(returned)?;
        }
    }
}

impl Stream for LendableStream {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        self.counted(self.read_with(cx, into, |stream, cx, into| stream.poll_read(cx, into, wanted_bytes)))
    }

    fn poll_read_rest(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if missing_bytes > MAX_INLINE_BYTES {
            self.kept_until.set(self.connections.host.now() + KEPT_AFTER_LARGE_CALL);
        }
        self.counted(
            self.read_with(cx, into, |stream, cx, into| stream.poll_read_rest(cx, into, missing_bytes)),
        )
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.poll_write_shared(cx, &Vec::from_iter(parts.iter().map(|part| Bytes::copy_from_slice(part))))
    }

    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        let returned =
            if let Place::Lent(pipe, _) = &*self.place.borrow() { pipe.take_returned() } else { None };
        if let Some((stream, unread)) = returned {
            self.unread.replace(unread);
            self.take_back(Ok(stream))?;
        }
        let written = match &*self.place.borrow() {
            Place::Here(stream) => stream.poll_write_shared(cx, parts),
            Place::Lent(pipe, _) => pipe.poll_write(cx, parts),
            Place::Lost => Poll::Ready(Err(io::ErrorKind::BrokenPipe.into())),
        };
        if written.is_pending() {
            self.blocked_writer.set(Some(cx.waker().clone()));
        }
        self.counted(written)
    }

    /// A borrower checks this itself.
    fn check_permitted(&self, cx: &Context<'_>) -> io::Result<()> {
        self.blocked_writer.set(Some(cx.waker().clone()));
        if let Place::Here(stream) = &*self.place.borrow() { stream.check_permitted(cx) } else { Ok(()) }
    }

    fn peer_has_closed(&self) -> bool {
        match &*self.place.borrow() {
            Place::Here(stream) => stream.peer_has_closed(),
            Place::Lent(..) => false,
            Place::Lost => true,
        }
    }

    fn close(&self) {
        match &*self.place.borrow() {
            Place::Here(stream) => stream.close(),
            Place::Lent(pipe, _) => pipe.close(),
            Place::Lost => {}
        }
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        Err(io::Error::other("the stream belongs to the node's thread"))
    }

    fn origin(&self) -> Option<IpAddr> {
        self.origin
    }

    fn peer(&self) -> Option<&Identity> {
        self.peer.as_ref()
    }
}

impl Drop for LendableStream {
    fn drop(&mut self) {
        if let Place::Lent(pipe, _) = self.place.get_mut() {
            pipe.close();
        }
    }
}
