//! Lets hyper read and write one of the host's streams.
//!
//! It may touch streams, and knows no request.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use hyper::rt::{Read, ReadBufCursor, Write};
use weir_host::net::Stream;

pub struct Transport {
    stream: Rc<dyn Stream>,
    unread: BytesMut,
    /// After `Pending` a stream must be offered the same bytes again, which hyper does not promise.
    unsent: BytesMut,
}

impl Transport {
    pub fn new(stream: Rc<dyn Stream>) -> Self {
        Self { stream, unread: BytesMut::new(), unsent: BytesMut::new() }
    }
}

impl Read for Transport {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        mut into: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, unread, .. } = self.get_mut();
        if unread.is_empty() {
            ready!(stream.poll_read(cx, unread, into.remaining()))?;
        }
        into.put_slice(&unread.split_to(unread.len().min(into.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl Write for Transport {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        self.unsent.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, unsent, .. } = self.get_mut();
        while !unsent.is_empty() {
            let sent = ready!(stream.poll_write(cx, &[IoSlice::new(unsent)]))?;
            drop(unsent.split_to(sent));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        self.stream.close();
        Poll::Ready(Ok(()))
    }
}
