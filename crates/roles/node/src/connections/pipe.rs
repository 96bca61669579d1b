//! The bytes on their way between the node's thread and one that has borrowed a connection, and that thread's task.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::future::{Either, select};
use weir_host::net::{Detached, Stream};
use weir_host::{Host, MAX_INLINE_BYTES};

/// Linux accepts no more buffers than this in one system call.
const MAX_PARTS: usize = 1024;
const READ_BYTES: usize = 16 << 10;
/// Neither thread takes in more while this much waits for the other.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// What was written before a close is delivered for this long.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Pipe(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    incoming: BytesMut,
    outgoing: Vec<Bytes>,
    /// This includes what the borrower has taken from `outgoing` and not written yet.
    unwritten_bytes: usize,
    /// What is left of the first write, once there has been one. The stream may have begun on all of that before it was lent.
    begun_bytes: Option<usize>,
    is_wanted_back: bool,
    is_closed: bool,
    /// The borrower has written everything and let go of the stream, or the stream has failed.
    returned: Option<io::Result<Detached>>,
    reader: Option<Waker>,
    writer: Option<Waker>,
    borrower: Option<Waker>,
}

/// Waking another thread may take a system call, so the lock is released first.
fn wake_after<const N: usize>(state: MutexGuard<'_, State>, wakers: [Option<Waker>; N]) {
    drop(state);
    wakers.into_iter().flatten().for_each(Waker::wake);
}

impl Pipe {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing that holds the lock panics")
    }

    /// Appends what has arrived and returns its size. After the last of that, it returns the stream.
    pub fn poll_read(
        &self,
        cx: &Context<'_>,
        into: &mut BytesMut,
        wants_back: bool,
    ) -> Poll<Either<usize, io::Result<Detached>>> {
        let mut state = self.state();
        let (incoming, is_news) = (std::mem::take(&mut state.incoming), wants_back && !state.is_wanted_back);
        state.is_wanted_back |= wants_back;
        let outcome = match incoming.len() {
            0 if state.is_closed => Poll::Ready(Either::Left(0)),
            0 => state.returned.take().map_or(Poll::Pending, |stream| Poll::Ready(Either::Right(stream))),
            bytes => Poll::Ready(Either::Left(bytes)),
        };
        state.reader = outcome.is_pending().then(|| cx.waker().clone());
        let borrower = state.borrower.take_if(|_| is_news || incoming.len() >= MAX_WAITING_BYTES);
        wake_after(state, [borrower]);
        if !incoming.is_empty() {
            into.unsplit(incoming);
        }
        outcome
    }

    /// Takes all of the parts or none. It takes none while the stream is on its way back.
    pub fn poll_write(&self, cx: &Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        let mut state = self.state();
        if state.is_closed || matches!(state.returned, Some(Err(_))) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        } else if state.is_wanted_back || state.unwritten_bytes >= MAX_WAITING_BYTES {
            state.writer = Some(cx.waker().clone());
            let writer = state.returned.as_ref().map(|_| cx.waker().clone());
            wake_after(state, [writer]);
            return Poll::Pending;
        }
        let bytes = parts.iter().map(Bytes::len).sum();
        state.outgoing.extend_from_slice(parts);
        state.unwritten_bytes += bytes;
        state.begun_bytes.get_or_insert(bytes);
        let borrower = state.borrower.take();
        wake_after(state, [borrower]);
        Poll::Ready(Ok(bytes))
    }

    /// Returns a stream that has come back whole, with what has been read from it. The reader may not be reading.
    pub fn take_returned(&self) -> Option<(Detached, BytesMut)> {
        let mut state = self.state();
        let stream = state.returned.take_if(|returned| returned.is_ok())?.ok()?;
        Some((stream, std::mem::take(&mut state.incoming)))
    }

    pub fn close(&self) {
        let mut state = self.state();
        (state.is_closed, state.is_wanted_back) = (true, true);
        let wakers = [state.reader.take(), state.writer.take(), state.borrower.take()];
        wake_after(state, wakers);
    }

    /// The borrower's task, which calls `report` whenever it has work.
    pub async fn carry(self, host: &Host, stream: Detached, report: impl Fn()) {
        let returned = async {
            let (stream, mut unwritten, mut buffer) = (stream.attach()?, Vec::new(), BytesMut::new());
            {
                let moving = poll_fn(|cx| {
                    report();
                    self.poll_move(cx, &*stream, &mut unwritten, &mut buffer)
                });
                let lingered = async {
                    poll_fn(|_| if self.state().is_closed { Poll::Ready(()) } else { Poll::Pending }).await;
                    host.sleep(LINGER).await;
                    Err(io::ErrorKind::TimedOut.into())
                };
                select(pin!(moving), pin!(lingered)).await.factor_first().0?;
            }
            if self.state().is_closed { Err(io::ErrorKind::BrokenPipe.into()) } else { stream.detach() }
        };
        let returned = returned.await;
        let mut state = self.state();
        state.returned = Some(returned);
        let wakers = [state.reader.take(), state.writer.take()];
        wake_after(state, wakers);
    }

    /// Moves bytes both ways, until the stream should go back and nothing is left to write.
    fn poll_move(
        &self,
        cx: &mut Context<'_>,
        stream: &dyn Stream,
        unwritten: &mut Vec<Bytes>,
        buffer: &mut BytesMut,
    ) -> Poll<io::Result<()>> {
        stream.check_permitted(cx)?;
        let mut state = self.state();
        state.borrower = Some(cx.waker().clone());
        unwritten.append(&mut state.outgoing);
        let (room, mut has_ended) = (MAX_WAITING_BYTES.saturating_sub(state.incoming.len()), false);
        let begun_bytes = state.begun_bytes.unwrap_or(0);
        drop(state);
        while !has_ended
            && buffer.len() < room
            && let Poll::Ready(bytes) = stream.poll_read(cx, buffer, READ_BYTES)?
        {
            has_ended = bytes == 0;
        }
        if !buffer.is_empty() {
            if buffer.len() >= room {
                cx.waker().wake_by_ref();
            }
            let mut state = self.state();
            state.incoming.unsplit(buffer.split());
            let reader = state.reader.take();
            wake_after(state, [reader]);
        }
        let mut written = 0;
        while !unwritten.is_empty()
            && let Poll::Ready(bytes) =
                stream.poll_write_shared(cx, next_write(unwritten, begun_bytes.saturating_sub(written)))?
        {
            written += bytes;
            drop_first(unwritten, bytes);
        }
        let mut state = self.state();
        state.unwritten_bytes -= written;
        state.begun_bytes = state.begun_bytes.map(|bytes| bytes.saturating_sub(written));
        state.is_wanted_back |= has_ended;
        let is_done = state.is_wanted_back && state.unwritten_bytes == 0;
        let writer = state.writer.take_if(|_| written > 0);
        wake_after(state, [writer]);
        if is_done { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

/// Returns no more than this thread sends itself, unless one part is more. Another would have to fetch the bytes from this core.
/// But what a stream has begun on [must be offered again](Stream::poll_write_shared).
fn next_write(parts: &[Bytes], begun_bytes: usize) -> &[Bytes] {
    let mut bytes = 0;
    let fits = |part: &&Bytes| {
        bytes += part.len();
        bytes <= MAX_INLINE_BYTES.max(begun_bytes)
    };
    &parts[..parts.iter().take(MAX_PARTS).take_while(fits).count().max(1)]
}

fn drop_first(parts: &mut Vec<Bytes>, mut bytes: usize) {
    parts.retain_mut(|part| {
        let dropped = bytes.min(part.len());
        part.advance(dropped);
        bytes -= dropped;
        !part.is_empty()
    });
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use weir_host::Inbox;

    use super::*;

    #[test]
    fn a_stream_that_is_lent_in_the_middle_of_a_large_send_delivers_each_byte_once() {
        let scenario = async |host: Host| {
            let scratch = tempfile::tempdir().unwrap();
            let path = scratch.path().join("socket").display().to_string();
            let listener = host.listen(&path).unwrap();
            let (ours, theirs) = (host.connect(&path).await.unwrap(), listener.accept().await.unwrap());
            let parts = Vec::from_iter((0..64).map(|nth| Bytes::from(vec![nth; MAX_INLINE_BYTES / 4])));
            let (begun, pipe, cx) = (&parts[..12], Pipe::default(), &mut Context::from_waker(Waker::noop()));
            assert!(ours.poll_write_shared(cx, begun).is_pending());

            let lent = ours.detach().unwrap();
            let write_and_take_back = async {
                for parts in [begun, &parts[begun.len()..]] {
                    poll_fn(|cx| pipe.poll_write(cx, parts)).await.unwrap();
                }
                poll_fn(|cx| pipe.poll_read(cx, &mut BytesMut::new(), true)).await
            };
            let (all, mut inbox) = (parts.concat(), Inbox::new(theirs));
            let carried = join(pipe.clone().carry(&host, lent, || ()), write_and_take_back);
            let (returned, arrived) = join(carried, inbox.take(all.len())).await;
            drop(returned);
            assert!(arrived.unwrap() == all && inbox.fill(1).await.is_err());
        };
        weir_linux::run(scenario).unwrap();
    }
}
