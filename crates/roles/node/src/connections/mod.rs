//! Lends a node's connections to as many other threads as their load needs.
//!
//! Sockets and TLS take more of a read's time than the store does, and they need none of its state. But a hand-over
//! costs two wake-ups, so a node that is not busy keeps its connections, and starts no thread. A thread that has a connection
//! also makes and checks the reads that it asks for, so their bytes never cross to another core.

mod pipe;
mod staffing;
mod stream;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use weir_device::Reader;
use weir_host::net::{Detached, Stream};
use weir_host::{Host, Instant, Remote};

use self::pipe::Pipe;
use self::staffing::Usage;
use self::stream::LendableStream;

const WINDOW: Duration = Duration::from_millis(100);
/// A call costs a socket about as much as this many bytes.
const CALL_BYTES: usize = 12 << 10;

pub struct Connections {
    host: Host,
    most_threads: Cell<usize>,
    threads: RefCell<Vec<(Remote<Borrower>, Rc<Reader>)>>,
    /// The thread that has the connection which was read last. Any would do, so a wrong guess only costs time.
    last_reader: RefCell<Option<Rc<Reader>>>,
    /// How many of the threads are in use. The others sleep.
    borrowers: Cell<usize>,
    next_thread: Cell<usize>,
    /// The working time of all borrowers in this window.
    borrowed_nanos: Arc<AtomicU64>,
    traffic_bytes: Cell<u64>,
    /// When the window began, and this thread's working time then.
    window: Cell<(Instant, Duration)>,
}

struct Borrower {
    host: Host,
    borrowed_nanos: Arc<AtomicU64>,
    /// When it last added to those, and its working time then.
    reported: Cell<(Instant, Duration)>,
}

impl Connections {
    pub fn new(host: &Host, most_threads: usize) -> Rc<Self> {
        let (threads, borrowers, next_thread, borrowed_nanos, traffic_bytes, window) = Default::default();
        let (host, most_threads) = (host.clone(), Cell::new(most_threads));
        Rc::new(Self {
            host,
            most_threads,
            threads,
            last_reader: RefCell::default(),
            borrowers,
            next_thread,
            borrowed_nanos,
            traffic_bytes,
            window,
        })
    }

    pub fn adopt(self: &Rc<Self>, stream: Rc<dyn Stream>) -> Rc<dyn Stream> {
        if self.most_threads.get() == 0 { stream } else { Rc::new(LendableStream::new(self.clone(), stream)) }
    }

    pub fn note_call(&self) {
        self.note_traffic(CALL_BYTES);
    }

    /// Returns the thread that should make the reads of the call which is being handled, unless this one should.
    pub fn reader(&self) -> Option<Rc<Reader>> {
        self.last_reader.borrow().clone()
    }

    fn note_traffic(&self, bytes: usize) {
        self.traffic_bytes.update(|traffic| traffic + bytes as u64);
    }

    /// Returns among how many threads the connections should be spread. Each moves anew when that changes.
    fn borrowers(&self, now: Instant) -> usize {
        let (began, busy_before) = self.window.get();
        if now - began >= WINDOW {
            let (busy, elapsed) = (self.host.working_time(), now - began);
            self.window.set((now, busy));
            let usage = Usage {
                own_share: busy.saturating_sub(busy_before).div_duration_f32(elapsed),
                borrowers_share: Duration::from_nanos(self.borrowed_nanos.swap(0, Relaxed))
                    .div_duration_f32(elapsed),
                traffic: self.traffic_bytes.take() as f32 / elapsed.as_secs_f32(),
                cores_are_short: self.host.core_pressure() > 0.0,
            };
            let most = self.most_threads.get();
            self.employ(match self.host.buggify() {
                true => self.host.random() as usize % (most + 1),
                false => usage.borrowers_after(self.borrowers.get(), most),
            });
        }
        self.borrowers.get()
    }

    fn employ(&self, wanted: usize) {
        let mut threads = self.threads.borrow_mut();
        while threads.len() < wanted.min(self.most_threads.get()) {
            let borrowed_nanos = self.borrowed_nanos.clone();
            let (reader, reading) = Reader::new(&self.host);
            let make = |host: &Host| {
                let own = host.clone();
                host.spawn(async move { reading.run(&own).await });
                Rc::new(Borrower { host: host.clone(), borrowed_nanos, reported: Cell::default() })
            };
            match self.host.start_thread("connections", make) {
                Ok(thread) => threads.push((thread, reader)),
                Err(_) => self.most_threads.set(threads.len()),
            }
        }
        self.borrowers.set(wanted.min(threads.len()));
        self.host.share_work(self.borrowers.get() > 0);
    }

    /// There must be a borrower.
    fn lend(&self, stream: Detached) -> (Pipe, Rc<Reader>) {
        self.next_thread.update(|last| (last + 1) % self.borrowers.get());
        let pipe = Pipe::default();
        let lent = pipe.clone();
        let (thread, reader) = &self.threads.borrow()[self.next_thread.get()];
        thread.send(move |borrower| {
            let borrower = borrower.clone();
            borrower
                .host
                .clone()
                .spawn(async move { lent.carry(&borrower.host, stream, || borrower.report()).await });
        });
        (pipe, reader.clone())
    }
}

impl Borrower {
    fn report(&self) {
        let (now, (then, busy_before)) = (self.host.recently(), self.reported.get());
        if now - then >= WINDOW / 20 {
            let busy = self.host.working_time();
            self.reported.set((now, busy));
            self.borrowed_nanos.fetch_add(busy.saturating_sub(busy_before).as_nanos() as u64, Relaxed);
        }
    }
}
