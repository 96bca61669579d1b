//! Real block devices, and files that serve as such.
//!
//! Requests bypass the page cache. They go through the loop's io_uring if the kernel allows that, and to a pool of
//! threads if it does not, so the loop never waits for a disk. A file in memory (tmpfs) has no disk to wait for, and
//! its short reads and writes are done on the spot.

mod huge_pages;
mod mounts;
mod open;
mod request;
mod ring;
#[cfg(test)]
mod tests;

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::TryFutureExt;
use tokio::sync::oneshot;
use weir_host::device::{
    BlockDevice, Completion, Devices, Durability, SharedDevice, Transfer, aligned_buffer, covering,
    is_aligned,
};

use self::huge_pages::WriteBuffers;
use self::open::{Backing, OpenDevice};
use self::request::{Request, Wanted};
use self::ring::Ring;
use crate::crew::{self, Lane};
use crate::relief::most_inline_bytes;

/// How requests reach the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoEngine {
    /// Requests go through io_uring, or through the pool if the kernel does not allow io_uring.
    Uring,
    ThreadPool,
}

/// Returns this machine's devices, for the loop of the calling thread.
pub fn devices(engine: IoEngine) -> Rc<dyn Devices> {
    let warn = |error: &_| tracing::warn!(%error, "cannot use io_uring; using a pool of threads");
    let ring = (engine == IoEngine::Uring).then(|| Ring::of_this_loop().inspect_err(warn).ok()).flatten();
    Rc::new(RealDevices { ring, write_buffers: Rc::default() })
}

struct RealDevices {
    ring: Option<Rc<Ring>>,
    write_buffers: Rc<WriteBuffers>,
}

impl Devices for RealDevices {
    fn exists(&self, path: &str) -> Completion<bool> {
        let path = path.to_owned();
        Box::pin(in_pool(move || open::device_at(path.as_ref()).try_exists()))
    }

    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>> {
        let (path, ring, write_buffers) = (path.to_owned(), self.ring.clone(), self.write_buffers.clone());
        let opening = in_pool(move || open::open(path.as_ref(), file_bytes));
        Box::pin(opening.map_ok(move |device| {
            Rc::new(RealDevice { device: Arc::new(device), ring, write_buffers, writes: Lane::default() })
                as _
        }))
    }
}

struct RealDevice {
    device: Arc<OpenDevice>,
    ring: Option<Rc<Ring>>,
    write_buffers: Rc<WriteBuffers>,
    /// The large writes to a file in memory, which the scheduler's window bounds. The kernel lets one thread at a time write
    /// to such a file, and others would spin while they wait.
    writes: Lane,
}

struct SharedRealDevice {
    device: Arc<OpenDevice>,
    uses_rings: bool,
}

impl RealDevice {
    /// Starts the request, whether or not the transfer is ever polled.
    fn start(&self, request: Request) -> Transfer {
        let is_write = matches!(request, Request::Write { .. });
        let is_handed_off = self.device.backing == Backing::Memory
            && (request.remaining_bytes() >= most_inline_bytes() || is_write && self.writes.is_busy());
        if !is_handed_off {
            return start(&self.device, self.ring.as_ref(), request);
        }
        let ((done, performed), device) = (oneshot::channel(), self.device.clone());
        let job = move || _ = done.send(request.perform(&device.file));
        if is_write {
            self.writes.push(job)
        } else {
            crew::run(job)
        }
        let performed = async { performed.await.map_err(io::Error::other)? };
        Transfer::reading(Box::pin(performed.map_ok(Request::into_bytes)))
    }
}

impl SharedDevice for SharedRealDevice {
    fn read(&self, offset: u64, bytes: usize) -> Transfer {
        let needs_ring = self.uses_rings && self.device.backing != Backing::Memory;
        let ring = needs_ring.then(Ring::of_this_loop).and_then(Result::ok);
        start(&self.device, ring.as_ref(), read_of(&self.device, ring.as_ref(), offset, bytes))
    }
}

fn start(device: &Arc<OpenDevice>, ring: Option<&Rc<Ring>>, request: Request) -> Transfer {
    match (ring, device.backing) {
        (_, Backing::Memory) => Transfer::done(request.perform(&device.file).map(Request::into_bytes)),
        (Some(ring), _) => ring.push(device.clone(), request),
        (None, _) => {
            let device = device.clone();
            let performed = in_pool(move || request.perform(&device.file));
            Transfer::reading(Box::pin(performed.map_ok(Request::into_bytes)))
        }
    }
}

/// Returns the request that reads any range, into the buffer that suits the device best.
fn read_of(device: &OpenDevice, ring: Option<&Rc<Ring>>, offset: u64, bytes: usize) -> Request {
    if device.backing == Backing::Memory {
        return read_into(device, offset, bytes, BytesMut::with_capacity(bytes), Wanted::All);
    }
    let sectors = covering(offset, bytes, device.sector_bytes);
    let (skipped_bytes, sector_bytes) =
        ((offset - sectors.start) as usize, (sectors.end - sectors.start) as usize);
    let part = skipped_bytes..skipped_bytes + bytes;
    let (into, wanted) = match ring.and_then(|ring| ring.read_buffers.take(sector_bytes)) {
        Some(lent) => (lent, Wanted::CopyOf(part)),
        None => (aligned_buffer(sector_bytes), Wanted::Part(part)),
    };
    read_into(device, sectors.start, sector_bytes, into, wanted)
}

fn read_into(device: &OpenDevice, offset: u64, bytes: usize, into: BytesMut, wanted: Wanted) -> Request {
    assert!(into.is_empty() && into.capacity() >= bytes, "the buffer has no room for the read");
    Request::Read { offset, bytes, into, wanted, is_file: device.backing != Backing::Block }
}

impl BlockDevice for RealDevice {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        self.device.sector_bytes
    }

    fn is_superseded_at(&self, path: &str) -> Completion<bool> {
        // Each commit asks, and to wake another thread would cost far more than the answer.
        if self.device.has_local_path {
            return Box::pin(std::future::ready(self.device.is_superseded_at(path.as_ref())));
        }
        let (device, path) = (self.device.clone(), path.to_owned());
        // An idle node asks this of each disk in turn. The pool would keep a thread for each question, and the crew needs one.
        let (done, answer) = oneshot::channel();
        crew::run(move || _ = done.send(device.is_superseded_at(path.as_ref())));
        Box::pin(async { answer.await.map_err(io::Error::other)? })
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
        self.start(read_of(&self.device, self.ring.as_ref(), offset, bytes))
    }

    fn share(&self) -> Option<Arc<dyn SharedDevice>> {
        Some(Arc::new(SharedRealDevice { device: self.device.clone(), uses_rings: self.ring.is_some() }))
    }

    fn read_into(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut> {
        Box::pin(self.start(read_into(&self.device, offset, bytes, into, Wanted::All)))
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
