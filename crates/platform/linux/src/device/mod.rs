//! Real block devices, and files that serve as such.
//!
//! Requests bypass the page cache. They go through the loop's io_uring if the kernel allows that, and to a pool of
//! threads if it does not, so the loop never waits for a disk. A file in memory (tmpfs) has no disk to wait for, and
//! its short reads and writes are done on the spot. A loop that is full hands the reads of any device to [`PollingThreads`].

mod huge_pages;
mod mounts;
mod open;
mod polling_threads;
mod request;
mod ring;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::TryFutureExt;
use tokio::sync::oneshot;
use weir_host::Host;
use weir_host::device::{
    BlockDevice, Completion, Devices, Durability, Transfer, aligned_buffer, covering, is_aligned,
};

use self::huge_pages::{ReadBuffers, WriteBuffers};
use self::open::{Backing, OpenDevice};
use self::polling_threads::PollingThreads;
use self::request::{Request, Wanted};
use self::ring::{Ring, Submitter};
use crate::crew::{self, Lane};
use crate::relief::most_inline_bytes;

/// How requests reach the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoEngine {
    /// Requests go through io_uring, or through the pool if the kernel does not allow io_uring.
    Uring {
        /// How many more threads may submit requests when the loop is short of processor time.
        io_threads: usize,
    },
    ThreadPool,
}

/// Returns this machine's devices, for the loop of the calling thread.
pub fn devices(host: &Host, engine: IoEngine) -> Rc<dyn Devices> {
    let read_buffers = Rc::<ReadBuffers>::default();
    let rings = match engine {
        IoEngine::Uring { io_threads } => Ring::start(Submitter::Loop, &read_buffers)
            .inspect_err(|error| tracing::warn!(%error, "cannot use io_uring; using a pool of threads"))
            .ok()
            .map(|own| Rc::new(Rings { own, others: PollingThreads::new(host, io_threads, &read_buffers) })),
        IoEngine::ThreadPool => None,
    };
    Rc::new(RealDevices { rings, opened: Cell::new(0), read_buffers, write_buffers: Rc::default() })
}

struct Rings {
    own: Rc<Ring>,
    others: PollingThreads,
}

struct RealDevices {
    rings: Option<Rc<Rings>>,
    opened: Cell<usize>,
    read_buffers: Rc<ReadBuffers>,
    write_buffers: Rc<WriteBuffers>,
}

impl Devices for RealDevices {
    fn exists(&self, path: &str) -> Completion<bool> {
        let path = path.to_owned();
        Box::pin(in_pool(move || open::device_at(path.as_ref()).try_exists()))
    }

    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>> {
        let (path, rings, nth) =
            (path.to_owned(), self.rings.clone(), self.opened.replace(self.opened.get() + 1));
        let (read_buffers, write_buffers) = (self.read_buffers.clone(), self.write_buffers.clone());
        let opening = in_pool(move || open::open(path.as_ref(), file_bytes));
        Box::pin(opening.map_ok(move |device| {
            Rc::new(RealDevice {
                device: Arc::new(device),
                rings,
                nth,
                read_buffers,
                write_buffers,
                writes: Lane::default(),
            }) as _
        }))
    }
}

struct RealDevice {
    device: Arc<OpenDevice>,
    rings: Option<Rc<Rings>>,
    nth: usize,
    read_buffers: Rc<ReadBuffers>,
    write_buffers: Rc<WriteBuffers>,
    /// The large writes to a file in memory, which the scheduler's window bounds. The kernel lets one thread at a time write
    /// to such a file, and others would spin while they wait.
    writes: Lane,
}

impl RealDevice {
    fn start_read(&self, offset: u64, bytes: usize, into: BytesMut, wanted: Wanted) -> Transfer {
        assert!(into.is_empty() && into.capacity() >= bytes, "the buffer has no room for the read");
        self.start(Request::Read {
            offset,
            bytes,
            into,
            wanted,
            is_file: self.device.backing != Backing::Block,
        })
    }

    /// Starts the request, whether or not the transfer is ever polled.
    fn start(&self, request: Request) -> Transfer {
        let device = &self.device;
        let is_write = matches!(request, Request::Write { .. });
        let is_long = || request.remaining_bytes() >= most_inline_bytes();
        let outcome = || {
            let buffers = self.read_buffers.clone();
            move |request: Request| request.into_bytes(&buffers)
        };
        match (&self.rings, device.backing) {
            (_, Backing::Memory) if is_long() || is_write && self.writes.is_busy() => {
                let ((done, performed), device) = (oneshot::channel(), device.clone());
                let job = move || _ = done.send(request.perform(&device.file));
                if is_write {
                    self.writes.push(job)
                } else {
                    crew::run(job)
                }
                let performed = async { performed.await.map_err(io::Error::other)? };
                Transfer::reading(Box::pin(performed.map_ok(outcome())))
            }
            (Some(rings), Backing::Memory)
                if matches!(request, Request::Read { .. })
                    && let Some(ring) = rings.others.ring_for(self.nth) =>
            {
                ring.push(device.clone(), request)
            }
            (_, Backing::Memory) => {
                Transfer::done(request.perform(&device.file).map(|it| it.into_bytes(&self.read_buffers)))
            }
            (Some(rings), Backing::Block | Backing::File) => {
                rings.others.ring_for(self.nth).unwrap_or(&rings.own).push(device.clone(), request)
            }
            _ => {
                let device = device.clone();
                Transfer::reading(Box::pin(in_pool(move || request.perform(&device.file)).map_ok(outcome())))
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

    fn is_superseded_at(&self, path: &str) -> Completion<bool> {
        let (device, path) = (self.device.clone(), path.to_owned());
        Box::pin(in_pool(move || device.is_superseded_at(path.as_ref())))
    }

    fn has_blank_true_end(&self, bytes: usize) -> Completion<bool> {
        let device = self.device.clone();
        Box::pin(in_pool(move || device.has_blank_true_end(bytes)))
    }

    fn take_full_size(&self) -> Completion<()> {
        let device = self.device.clone();
        Box::pin(in_pool(move || device.take_full_size()))
    }

    fn read(&self, offset: u64, bytes: usize) -> Transfer {
        if self.device.backing == Backing::Memory {
            return self.start_read(offset, bytes, BytesMut::with_capacity(bytes), Wanted::All);
        }
        let sectors = covering(offset, bytes, self.device.sector_bytes);
        let (skipped_bytes, sector_bytes) =
            ((offset - sectors.start) as usize, (sectors.end - sectors.start) as usize);
        let part = skipped_bytes..skipped_bytes + bytes;
        match self.read_buffers.take(sector_bytes) {
            Some(lent) => self.start_read(sectors.start, sector_bytes, lent, Wanted::CopyOf(part)),
            None => {
                self.start_read(sectors.start, sector_bytes, aligned_buffer(sector_bytes), Wanted::Part(part))
            }
        }
    }

    fn read_into(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut> {
        Box::pin(self.start_read(offset, bytes, into, Wanted::All))
    }

    fn write(&self, offset: u64, mut parts: Vec<Bytes>, durability: Durability) -> Transfer {
        parts.retain(|part| !part.is_empty());
        if self.device.backing != Backing::Memory && !parts.iter().all(|part| is_aligned(part)) {
            parts = vec![self.write_buffers.join(&parts)];
        }
        self.start(Request::Write { offset, parts: parts.into(), durability })
    }

    fn sync(&self) -> Completion<()> {
        Box::pin(self.start(Request::Sync).map_ok(drop))
    }

    fn discard(&self, offset: u64, bytes: u64) -> Completion<()> {
        let device = self.device.clone();
        Box::pin(in_pool(move || device.discard(offset, bytes)))
    }
}

/// Runs `work` on the pool, whose threads start on demand and end when they are idle.
fn in_pool<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let running = crate::pool::run(work);
    async { running.await? }
}
