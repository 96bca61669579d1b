//! A connection that behaves as TCP does: bytes arrive late or never, but in order and intact.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use send_wrapper::SendWrapper;
use weir_host::Instant;
use weir_host::net::{Detached, Stream, sole_owner};

use super::{DATA_TIMEOUTS, Net, RETRANSMISSION, SMALL_SEGMENT_BYTES};
use crate::Conditions;
use crate::kernel::{Group, RunState};

#[derive(Clone, Copy)]
pub enum Side {
    Caller,
    Callee,
}

impl Side {
    const BOTH: [Side; 2] = [Side::Caller, Side::Callee];

    fn other(self) -> Side {
        match self {
            Side::Caller => Side::Callee,
            Side::Callee => Side::Caller,
        }
    }
}

enum Segment {
    Data(Bytes),
    Finish,
    Reset,
}

pub struct Connection {
    net: Rc<Net>,
    owners: [Rc<Group>; 2],
    ends: [RefCell<End>; 2],
}

#[derive(Default)]
struct End {
    /// The segments that are on their way to this end, in order of arrival.
    incoming: VecDeque<(Instant, Segment)>,
    is_held_up: bool,
    unread: VecDeque<Bytes>,
    /// The bytes that have been sent to this end and not yet read.
    buffered_bytes: usize,
    /// When the large read that is under way will be done.
    reading_until: Option<Instant>,
    is_closed: bool,
    has_sent_reset: bool,
    heard_finish: bool,
    heard_reset: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl End {
    fn wake(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

impl Connection {
    pub fn new(net: Rc<Net>, caller: Rc<Group>, callee: Rc<Group>) -> Rc<Self> {
        Rc::new(Self { net, owners: [caller, callee], ends: Default::default() })
    }

    pub fn socket(self: &Rc<Self>, side: Side) -> Rc<dyn Stream> {
        Rc::new(Socket { connection: self.clone(), side })
    }

    /// Returns the other machine, if this `machine` made the connection and has not closed it.
    pub fn callee_of(&self, machine: &str) -> Option<String> {
        let ([caller, callee], [calling_end, _]) = (&self.owners, &self.ends);
        (&*caller.name == machine && !calling_end.borrow().is_closed).then(|| callee.name.to_string())
    }

    pub fn reset_if_on(self: &Rc<Self>, machine: &str) {
        if self.owners.iter().any(|owner| &*owner.name == machine) {
            for side in Side::BOTH {
                self.lose_some_incoming(side);
                self.send(side, Segment::Reset);
            }
        }
    }

    /// Delivers what is on its way from one machine to another, because their link is no longer slow.
    pub fn hurry(self: &Rc<Self>, from: &str, to: &str) {
        let is_meant =
            |side: &Side| &*self.owner(side.other()).name == from && &*self.owner(*side).name == to;
        for side in Side::BOTH.into_iter().filter(is_meant) {
            let incoming = std::mem::take(&mut self.end(side).borrow_mut().incoming);
            incoming.into_iter().for_each(|(_, segment)| self.send_after(self.net.latency(), side, segment));
        }
    }

    pub fn close_ends_of(self: &Rc<Self>, dead: &Rc<Group>) {
        Side::BOTH
            .into_iter()
            .filter(|&side| Rc::ptr_eq(self.owner(side), dead))
            .for_each(|side| self.close(side));
    }

    fn end(&self, side: Side) -> &RefCell<End> {
        &self.ends[side as usize]
    }

    fn owner(&self, side: Side) -> &Rc<Group> {
        &self.owners[side as usize]
    }

    fn close(self: &Rc<Self>, side: Side) {
        let mut end = self.end(side).borrow_mut();
        if std::mem::replace(&mut end.is_closed, true) {
            return;
        }
        let had_unread = !std::mem::take(&mut end.unread).is_empty();
        end.wake();
        drop(end);
        let peer = side.other();
        match self.owner(side).run_state.get() {
            RunState::LostPower => self.lose_some_incoming(peer),
            RunState::Crashed if self.net.kernel.chance(0.5) => {
                self.lose_some_incoming(peer);
                self.send(peer, Segment::Reset);
            }
            _ => self.send(peer, Segment::Finish),
        }
        if had_unread {
            // The peer may be waiting for room. Its probe of the window is what tells it that none will come.
            self.send(side, Segment::Data(Bytes::new()));
        }
    }

    fn lose_some_incoming(&self, side: Side) {
        let incoming = &mut self.end(side).borrow_mut().incoming;
        let kept = self.net.kernel.pick(0..=incoming.len());
        let mut place = 0..;
        incoming.retain(|(_, segment)| place.next() < Some(kept) || matches!(segment, Segment::Reset));
    }

    /// What a partition has held up does not all arrive at once: a close may trail its data by a while.
    fn send_again(self: &Rc<Self>, to: Side) {
        let (kernel, mut end) = (&self.net.kernel, self.end(to).borrow_mut());
        end.is_held_up = false;
        let held_up = std::mem::take(&mut end.incoming);
        drop(end);
        for (_, segment) in held_up {
            let stalls = kernel.chance(0.3);
            self.send_after(if stalls { kernel.delay(RETRANSMISSION) } else { Duration::ZERO }, to, segment);
        }
    }

    fn send(self: &Rc<Self>, to: Side, segment: Segment) {
        let bytes = if let Segment::Data(data) = &segment { data.len() } else { 0 };
        let queued = self.net.queue_up(&self.owner(to.other()).name, &self.owner(to).name, bytes);
        self.send_after(queued + self.net.latency(), to, segment);
    }

    fn send_after(self: &Rc<Self>, delay: Duration, to: Side, segment: Segment) {
        let incoming = &mut self.end(to).borrow_mut().incoming;
        let earliest = incoming.back().map_or(Instant(0), |(at, _)| *at);
        let trickle = self.net.trickle(&self.owner(to.other()).name, &self.owner(to).name);
        let at = earliest.max(self.net.kernel.now() + delay) + trickle.unwrap_or_default();
        incoming.push_back((at, segment));
        let connection = self.clone();
        self.net.kernel.schedule(at, move || connection.deliver(to));
    }

    fn deliver(self: Rc<Self>, to: Side) {
        let mut end = self.end(to).borrow_mut();
        let (now, sender, receiver) =
            (self.net.kernel.now(), &self.owner(to.other()).name, &self.owner(to).name);
        let is_large_and_due = |(at, segment): &(Instant, Segment)| {
            *at <= now && matches!(segment, Segment::Data(data) if data.len() > SMALL_SEGMENT_BYTES)
        };
        if self.net.is_blocked(sender, receiver)
            || (self.net.has_wrong_mtu(sender, receiver) && end.incoming.iter().any(is_large_and_due))
        {
            if !std::mem::replace(&mut end.is_held_up, true) {
                let connection = self.clone();
                self.net.hold_up(DATA_TIMEOUTS, move || connection.send_again(to));
            }
            return;
        }
        while let Some((_, segment)) = end.incoming.pop_front_if(|(at, _)| *at <= now) {
            match segment {
                _ if end.heard_reset => {}
                Segment::Data(_) if end.is_closed => {
                    if !std::mem::replace(&mut end.has_sent_reset, true) {
                        self.send(to.other(), Segment::Reset);
                    }
                }
                Segment::Data(data) => end.unread.push_back(data),
                Segment::Finish => end.heard_finish = true,
                Segment::Reset => end.heard_reset = true,
            }
            end.wake();
        }
    }

    /// Usually returns `bytes`, and sometimes fewer.
    fn shortened(&self, bytes: usize) -> usize {
        let kernel = &self.net.kernel;
        let is_short = bytes > 1 && kernel.chance(kernel.conditions.borrow().short_io_rate);
        if is_short { kernel.pick(1..bytes) } else { bytes }
    }
}

struct Socket {
    connection: Rc<Connection>,
    side: Side,
}

impl Stream for Socket {
    /// Each process has a machine of its own.
    fn origin(&self) -> Option<IpAddr> {
        let mut hasher = DefaultHasher::new();
        self.connection.owners[self.side.other() as usize].name.hash(&mut hasher);
        Some(Ipv4Addr::from(hasher.finish() as u32).into())
    }

    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let mut end = self.connection.end(self.side).borrow_mut();
        if end.unread.is_empty() {
            if end.is_closed || end.heard_finish {
                return Poll::Ready(Ok(0));
            }
            if end.heard_reset {
                return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
            }
            end.reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let unread_bytes: usize = end.unread.iter().map(Bytes::len).sum();
        let room_bytes = wanted_bytes.max(into.capacity() - into.len()).max(1);
        let read_bytes = self.connection.shortened(unread_bytes.min(room_bytes));
        into.reserve(wanted_bytes);
        let mut left = read_bytes;
        while let Some(data) = end.unread.pop_front_if(|data| data.len() <= left) {
            into.extend_from_slice(&data);
            left -= data.len();
        }
        if let Some(data) = end.unread.front_mut() {
            into.extend_from_slice(&data[..left]);
            data.advance(left);
        }
        end.buffered_bytes -= read_bytes;
        if let Some(writer) = self.connection.end(self.side.other()).borrow_mut().writer.take() {
            writer.wake();
        }
        Poll::Ready(Ok(read_bytes))
    }

    fn poll_read_rest(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let (kernel, mut end) = (&self.connection.net.kernel, self.connection.end(self.side).borrow_mut());
        if !end.unread.is_empty() {
            let takes = kernel.conditions.borrow().large_read_time;
            let until = *end.reading_until.get_or_insert(kernel.now() + takes);
            if kernel.now() < until {
                let reader = cx.waker().clone();
                kernel.schedule(until, move || reader.wake());
                return Poll::Pending;
            }
        }
        end.reading_until = None;
        drop(end);
        self.poll_read(cx, into, missing_bytes)
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        let Socket { connection, side } = self;
        let (mut end, mut peer) =
            (connection.end(*side).borrow_mut(), connection.end(side.other()).borrow_mut());
        if end.is_closed || end.heard_reset {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let kernel = &connection.net.kernel;
        let Conditions { socket_buffer_bytes, sends_whole_segments, .. } = *kernel.conditions.borrow();
        let room_bytes = socket_buffer_bytes.saturating_sub(peer.buffered_bytes);
        if room_bytes == 0 || (sends_whole_segments && room_bytes < socket_buffer_bytes / 3) {
            end.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let bytes = connection.shortened(room_bytes.min(parts.iter().map(|part| part.len()).sum()));
        let mut data = Vec::with_capacity(bytes);
        for part in parts {
            data.extend_from_slice(&part[..part.len().min(bytes - data.len())]);
        }
        peer.buffered_bytes += bytes;
        drop(peer);
        if bytes > 0 {
            kernel.record(&data);
            connection.send(side.other(), Segment::Data(data.into()));
        }
        Poll::Ready(Ok(bytes))
    }

    fn peer_has_closed(&self) -> bool {
        let end = self.connection.end(self.side).borrow();
        end.heard_finish || end.heard_reset || end.is_closed
    }

    fn close(&self) {
        self.connection.close(self.side);
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        // All simulated threads are one real thread, which the wrapper checks.
        let socket = SendWrapper::new(sole_owner(self)?);
        Ok(Detached::new(move || Ok(Rc::new(socket.take()))))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.close();
    }
}
