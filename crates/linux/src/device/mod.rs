//! Real block devices, and files that serve as such.
//!
//! Requests bypass the page cache. They go through the loop's io_uring if the kernel allows that, and to a pool of
//! threads if it does not, so the loop never waits for a disk. A file in memory (tmpfs) has no disk to wait for, and
//! its small requests are done on the spot.

mod io_threads;
mod open;
mod request;
mod ring;
#[cfg(test)]
mod tests;
mod write_queue;

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::TryFutureExt;
use tokio::sync::Semaphore;
use weir_host::device::{BlockDevice, Completion, Devices, Durability, aligned_buffer, is_aligned};
use weir_host::{Host, MAX_INLINE_BYTES};

use self::io_threads::IoThreads;
use self::open::{Backing, OpenDevice};
use self::request::Request;
use self::ring::Ring;
use self::write_queue::WriteQueue;

/// How many large reads of files in memory are copied at once. Each takes a thread, and recovery asks for dozens
/// together, which on a machine with a thousand nodes is more threads than the kernel allows.
const MAX_MEMORY_READS: usize = 4;

/// How requests reach the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoEngine {
    /// The pool is used all the same if the kernel does not allow io_uring.
    Uring {
        /// How many more threads may submit requests when the loop is short of processor time.
        io_threads: usize,
    },
    ThreadPool,
}

/// This machine's devices, for the loop of the calling thread.
pub fn devices(host: &Host, engine: IoEngine) -> Rc<dyn Devices> {
    let rings = match engine {
        IoEngine::Uring { io_threads } => Ring::start()
            .inspect_err(|error| tracing::warn!(%error, "cannot use io_uring; using a pool of threads"))
            .ok()
            .map(|own| Rc::new(Rings { own, others: IoThreads::new(host, io_threads) })),
        IoEngine::ThreadPool => None,
    };
    Rc::new(RealDevices {
        rings,
        opened: Cell::new(0),
        memory_reads: Rc::new(Semaphore::new(MAX_MEMORY_READS)),
    })
}

struct Rings {
    own: Rc<Ring>,
    others: IoThreads,
}

struct RealDevices {
    rings: Option<Rc<Rings>>,
    opened: Cell<usize>,
    memory_reads: Rc<Semaphore>,
}

impl Devices for RealDevices {
    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>> {
        let (path, rings, nth) =
            (path.to_owned(), self.rings.clone(), self.opened.replace(self.opened.get() + 1));
        let memory_reads = self.memory_reads.clone();
        let opening = in_pool(move || open::open(path.as_ref(), file_bytes));
        Box::pin(opening.map_ok(move |device| {
            Rc::new(RealDevice {
                device: Arc::new(device),
                rings,
                nth,
                writes: WriteQueue::default(),
                memory_reads,
            }) as _
        }))
    }
}

struct RealDevice {
    device: Arc<OpenDevice>,
    rings: Option<Rc<Rings>>,
    nth: usize,
    writes: WriteQueue,
    memory_reads: Rc<Semaphore>,
}

impl RealDevice {
    /// Starts the request, whether or not the future is ever polled. Only a large read of a file in memory waits.
    fn start<T: 'static>(&self, request: Request, outcome: fn(Request) -> T) -> Completion<T> {
        let device = &self.device;
        let (is_write, is_small) =
            (matches!(request, Request::Write { .. }), request.remaining_bytes() < MAX_INLINE_BYTES);
        match (&self.rings, device.backing) {
            (_, Backing::Memory) if is_write && (!is_small || self.writes.is_writing()) => {
                Box::pin(self.writes.push(device, request).map_ok(outcome))
            }
            (_, Backing::Memory) if is_small => {
                Box::pin(std::future::ready(request.perform(&device.file).map(outcome)))
            }
            (_, Backing::Memory) if matches!(request, Request::Read { .. }) => {
                let (device, turns) = (device.clone(), self.memory_reads.clone());
                Box::pin(async move {
                    let _turn = turns.acquire().await.expect("the semaphore is never closed");
                    in_pool(move || request.perform(&device.file)).await.map(outcome)
                })
            }
            (Some(rings), Backing::Block | Backing::File) => match rings.others.thread_for(self.nth) {
                Some(thread) => Box::pin(thread.push(device.clone(), request).map_ok(outcome)),
                None => Box::pin(rings.own.push(device.clone(), request).map_ok(outcome)),
            },
            _ => {
                let device = device.clone();
                Box::pin(in_pool(move || request.perform(&device.file)).map_ok(outcome))
            }
        }
    }
}

impl BlockDevice for RealDevice {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        self.device.sector_bytes
    }

    fn read(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut> {
        assert!(into.is_empty() && into.capacity() >= bytes, "the buffer has no room for the read");
        self.start(
            Request::Read { offset, bytes, into, is_file: self.device.backing != Backing::Block },
            Request::into_buffer,
        )
    }

    fn write(&self, offset: u64, mut parts: Vec<Bytes>, durability: Durability) -> Completion<()> {
        parts.retain(|part| !part.is_empty());
        if self.device.backing != Backing::Memory && !parts.iter().all(|part| is_aligned(part)) {
            let mut copy = aligned_buffer(parts.iter().map(Bytes::len).sum());
            parts.drain(..).for_each(|part| copy.extend_from_slice(&part));
            parts.push(copy.freeze());
        }
        self.start(Request::Write { offset, parts: parts.into(), durability }, drop)
    }

    fn sync(&self) -> Completion<()> {
        self.start(Request::Sync, drop)
    }

    fn discard(&self, offset: u64, bytes: u64) -> Completion<()> {
        let device = self.device.clone();
        Box::pin(in_pool(move || device.discard(offset, bytes)))
    }
}

/// The pool's threads start on demand, and end when they are idle.
fn in_pool<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let running = tokio::task::spawn_blocking(work);
    async { running.await? }
}
