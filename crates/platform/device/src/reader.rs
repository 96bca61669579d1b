//! Another thread that makes reads for a device's own, and checks what it has read.
//!
//! The device still admits, schedules and times each of them. But their bytes stay in the other thread's memory and processor, which
//! is where they are sent from. Orders and outcomes cross in batches.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::{FutureExt, StreamExt};
use slab::Slab;
use weir_host::device::{SharedDevice, Transfer, TransferQueue};
use weir_host::{Host, Signal};

/// The other thread reports, and turns to its sockets, after it has begun to read this much. More would leave its processor's cache.
const BYTES_PER_TURN: usize = 256 << 10;

/// Decides whether the bytes of a read are the ones that were wanted. It may change them, and runs on any thread.
#[derive(Clone, Copy)]
pub struct Check {
    pub test: fn(u32, &mut [u8]) -> bool,
    /// This is the test's first argument.
    pub key: u32,
}

/// The handle to such a thread.
pub struct Reader {
    /// The devices' windows bound these.
    reads: RefCell<Slab<Stage>>,
    unsent: RefCell<Vec<Order>>,
    ordered: Signal,
    has_ended: Cell<bool>,
}

enum Stage {
    InFlight(Option<Waker>),
    Abandoned,
    Finished(io::Result<BytesMut>),
}

struct Order {
    key: usize,
    device: Arc<dyn SharedDevice>,
    range: Range<u64>,
    check: Check,
}

type Outcomes = Vec<(usize, io::Result<BytesMut>)>;

/// The other thread's part.
pub struct Reading {
    orders: UnboundedReceiver<Vec<Order>>,
    outcomes: UnboundedSender<Outcomes>,
}

impl Check {
    pub fn passes(self, bytes: &mut [u8]) -> bool {
        (self.test)(self.key, bytes)
    }
}

impl Reader {
    /// The other thread must [run](Reading::run) the second result.
    pub fn new(host: &Host) -> (Rc<Self>, Reading) {
        let ((send, orders), (outcomes, mut receive)) = (mpsc::unbounded(), mpsc::unbounded::<Outcomes>());
        let (reads, unsent, ordered, has_ended) = Default::default();
        let reader = Rc::new(Self { reads, unsent, ordered, has_ended });
        let this = reader.clone();
        // It runs after the tasks that were ready, so that their orders leave together.
        host.spawn(poll_fn(move |cx| {
            this.ordered.register(cx);
            let unsent = this.unsent.borrow().len();
            if unsent > 0 {
                let _ = send.unbounded_send(this.unsent.replace(Vec::with_capacity(unsent)));
            }
            while let Poll::Ready(outcomes) = receive.poll_next_unpin(cx) {
                let Some(outcomes) = outcomes else {
                    this.end();
                    return Poll::Ready(());
                };
                outcomes.into_iter().for_each(|(key, outcome)| this.finish(key, outcome));
            }
            Poll::Pending
        }));
        (reader, Reading { orders, outcomes })
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.get()
    }

    /// The transfer yields bytes only if they have passed the check.
    pub(crate) fn read(
        self: &Rc<Self>,
        device: Arc<dyn SharedDevice>,
        range: Range<u64>,
        check: Check,
    ) -> Transfer {
        let key = self.reads.borrow_mut().insert(Stage::InFlight(None));
        self.unsent.borrow_mut().push(Order { key, device, range, check });
        self.ordered.raise();
        Transfer::in_queue(self.clone(), key)
    }

    fn finish(&self, key: usize, outcome: io::Result<BytesMut>) {
        let mut reads = self.reads.borrow_mut();
        match std::mem::replace(&mut reads[key], Stage::Finished(outcome)) {
            Stage::InFlight(waker) => waker.into_iter().for_each(Waker::wake),
            _ => drop(reads.remove(key)),
        }
    }

    /// That says nothing about the devices, so the reads only fail their checks.
    fn end(&self) {
        self.has_ended.set(true);
        self.unsent.take();
        let is_open = |(_, stage): &(usize, &Stage)| !matches!(stage, Stage::Finished(_));
        let open = Vec::from_iter(self.reads.borrow().iter().filter(is_open).map(|(key, _)| key));
        open.into_iter().for_each(|key| self.finish(key, Ok(BytesMut::new())));
    }
}

impl TransferQueue for Reader {
    fn poll(&self, key: usize, cx: &mut Context<'_>) -> Poll<io::Result<BytesMut>> {
        let mut reads = self.reads.borrow_mut();
        if let Stage::InFlight(waker) = &mut reads[key] {
            waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
            return Poll::Pending;
        }
        let Stage::Finished(outcome) = reads.remove(key) else {
            unreachable!("nobody polls what has been abandoned")
        };
        Poll::Ready(outcome)
    }

    fn abandon(&self, key: usize) {
        let mut reads = self.reads.borrow_mut();
        if let Stage::Finished(_) = std::mem::replace(&mut reads[key], Stage::Abandoned) {
            reads.remove(key);
        }
    }
}

impl Reading {
    pub async fn run(mut self, host: &Host) {
        let (mut orders, mut in_flight) = (Vec::new().into_iter(), Vec::new());
        poll_fn(|cx| {
            let (mut outcomes, mut bytes) = (Outcomes::with_capacity(orders.len()), 0);
            let mut is_pending = |(key, check, transfer): &mut (usize, Check, Transfer),
                                  cx: &mut Context<'_>| {
                let checked =
                    |mut bytes: BytesMut| if check.passes(&mut bytes) { bytes } else { BytesMut::new() };
                transfer
                    .poll_unpin(cx)
                    .map(|outcome| outcomes.push((*key, outcome.map(checked))))
                    .is_pending()
            };
            in_flight.retain_mut(|read| is_pending(read, cx));
            while bytes < BYTES_PER_TURN {
                if let Some(Order { key, device, range, check }) = orders.next() {
                    let length = (range.end - range.start) as usize;
                    let mut read = (key, check, device.read(range.start, length));
                    in_flight.extend(is_pending(&mut read, cx).then_some(read));
                    bytes += length;
                    continue;
                }
                match self.orders.poll_next_unpin(cx) {
                    Poll::Ready(Some(more)) => orders = more.into_iter(),
                    Poll::Ready(None) => return Poll::Ready(()),
                    Poll::Pending => break,
                }
            }
            if !outcomes.is_empty() {
                let _ = self.outcomes.unbounded_send(outcomes);
            }
            if bytes >= BYTES_PER_TURN {
                host.yield_to_io(cx.waker());
            }
            Poll::Pending
        })
        .await
    }
}
