//! Drives as a process sees them. Each request takes a random time, so those in flight land in any order.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::channel::oneshot;
use send_wrapper::SendWrapper;
use weir_host::device::{BlockDevice, Completion, Devices, Durability, SharedDevice, Transfer};

use super::contents::{Contents, PAGE_BYTES, Page, SECTOR_BYTES, paginate};
use super::{Drive, Drives, Presence, Reads};
use crate::kernel::Group;

/// How often a request to a hung drive looks whether it has been revived.
const HUNG_POLL: Duration = Duration::from_millis(100);

pub struct Grant {
    pub drives: Drives,
    pub user: Rc<Group>,
}

impl Devices for Grant {
    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>> {
        let drive = self.drives.get(path).or_else(|| Some(self.drives.insert(path, file_bytes?)));
        let outcome = match drive.filter(|drive| !drive.is_unplugged()) {
            Some(drive) => {
                let drive = drive.at_its_path();
                Ok(Rc::new(Handle {
                    contents: drive.contents(),
                    drive,
                    drives: self.drives.clone(),
                    user: self.user.clone(),
                }) as _)
            }
            None => Err(io::Error::new(io::ErrorKind::NotFound, "no such device")),
        };
        Box::pin(std::future::ready(outcome))
    }
}

#[derive(Clone)]
struct Handle {
    drive: Drive,
    drives: Drives,
    contents: Rc<RefCell<Contents>>,
    user: Rc<Group>,
}

fn device_error() -> io::Error {
    io::Error::other("input/output error")
}

impl Handle {
    /// A request goes ahead even if its future is dropped, unless the process dies.
    fn request<T: 'static>(
        &self,
        is_read: bool,
        act: impl FnOnce(&Self) -> io::Result<T> + 'static,
    ) -> Completion<T> {
        self.slow_request(Duration::ZERO, is_read, act)
    }

    fn slow_request<T: 'static>(
        &self,
        added: Duration,
        is_read: bool,
        act: impl FnOnce(&Self) -> io::Result<T> + 'static,
    ) -> Completion<T> {
        let (done, outcome) = oneshot::channel();
        let kernel = &self.drive.0.kernel;
        let latency = kernel.delay(kernel.conditions.borrow().disk_latency);
        let added = added + if is_read { Duration::ZERO } else { self.drive.0.faults.get().added_write_time };
        self.clone().act_after(
            latency + added,
            is_read,
            Box::new(move |handle| _ = done.send(handle.check().and_then(|()| act(handle)))),
        );
        Box::pin(async { outcome.await.unwrap_or_else(|_| Err(io::Error::other("the process is dead"))) })
    }

    fn act_after(self, delay: Duration, is_read: bool, act: Box<dyn FnOnce(&Self)>) {
        let kernel = self.drive.0.kernel.clone();
        kernel.schedule(kernel.now() + delay, move || match self.drive.0.presence.get() {
            _ if !self.user.is_alive() => {}
            Presence::Hung => self.act_after(HUNG_POLL, is_read, act),
            Presence::WritesHung if !is_read => self.act_after(HUNG_POLL, is_read, act),
            _ => act(&self),
        });
    }

    fn check(&self) -> io::Result<()> {
        let answers = matches!(self.drive.0.presence.get(), Presence::Working | Presence::WritesHung);
        if answers { Ok(()) } else { Err(device_error()) }
    }

    /// A real device would refuse the request, so the caller has a bug.
    fn assert_fits(&self, offset: u64, bytes: u64, unit: usize) {
        let is_aligned = offset.is_multiple_of(unit as u64) && bytes.is_multiple_of(unit as u64);
        assert!(is_aligned, "{bytes} bytes at {offset} are not aligned to {unit}");
        assert!(offset + bytes <= self.size_bytes(), "{bytes} bytes at {offset} go past the device's end");
    }

    /// Puts the data into the drive's volatile cache.
    fn store(&self, offset: u64, pages: &[Page]) -> io::Result<()> {
        let (kernel, faults) = (&self.drive.0.kernel, self.drive.0.faults.get());
        let unwritable = self.drive.0.unwritable.borrow().clone();
        let all_bytes = pages.len() * PAGE_BYTES;
        let bad = unwritable.start.max(offset)..unwritable.end.min(offset + all_bytes as u64);
        let place = (bad.start - offset) as usize..bad.end.saturating_sub(offset) as usize;
        let meant = pages.iter().flat_map(|page| page.iter()).skip(place.start).take(place.len());
        if !bad.is_empty() && self.contents.borrow().read(bad.start, place.len()).iter().ne(meant) {
            return Err(device_error());
        }
        let used_bytes = self.drive.used_bytes();
        let spare_bytes = faults.capacity_bytes.map_or(u64::MAX, |all| all.saturating_sub(used_bytes));
        let fails = kernel.chance(faults.write_failure_rate);
        let bytes = if fails { kernel.pick(0..=all_bytes) } else { all_bytes };
        if !self.contents.borrow_mut().write_pages(offset, pages, bytes, spare_bytes / PAGE_BYTES as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if fails { Err(device_error()) } else { Ok(()) }
    }

    fn sync_fails(&self) -> bool {
        self.drive.0.kernel.chance(self.drive.0.faults.get().sync_failure_rate)
    }
}

/// All simulated threads are one real thread, which the wrapper checks.
struct SharedHandle(SendWrapper<Handle>);

impl SharedDevice for SharedHandle {
    fn read(&self, offset: u64, bytes: usize) -> Transfer {
        self.0.read(offset, bytes)
    }
}

impl BlockDevice for Handle {
    fn size_bytes(&self) -> u64 {
        self.drive.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    fn is_superseded_at(&self, path: &str) -> Completion<bool> {
        let is_other =
            self.drives.get(path).is_some_and(|drive| !Rc::ptr_eq(&drive.at_its_path().0, &self.drive.0));
        Box::pin(std::future::ready(Ok(is_other)))
    }

    fn share(&self) -> Option<Arc<dyn SharedDevice>> {
        Some(Arc::new(SharedHandle(SendWrapper::new(self.clone()))))
    }

    fn read_into(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut> {
        self.assert_fits(offset, bytes as u64, SECTOR_BYTES);
        assert!(into.is_empty() && into.capacity() >= bytes, "the buffer has no room for the read");
        assert!(into.as_ptr().addr().is_multiple_of(SECTOR_BYTES), "the buffer is not aligned");
        self.drive
            .0
            .reads
            .update(|reads| Reads { count: reads.count + 1, bytes: reads.bytes + bytes as u64 });
        let is_bad = self.contents.borrow().has_bad_sector(offset..offset + bytes as u64);
        self.slow_request(self.drive.0.bad_sector_time.get() * is_bad.into(), true, move |handle| {
            if handle.drive.0.kernel.chance(handle.drive.0.faults.get().read_failure_rate)
                || handle.contents.borrow().has_bad_sector(offset..offset + bytes as u64)
            {
                return Err(device_error());
            }
            Ok(handle.contents.borrow().read_into(offset, bytes, into))
        })
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>, durability: Durability) -> Transfer {
        let bytes = parts.iter().map(Bytes::len).sum();
        self.assert_fits(offset, bytes as u64, PAGE_BYTES);
        let pages = paginate(&parts);
        // Half of all writes reach the drive at once, so that a crash also finds writes that have not completed.
        let is_early = self.user.is_alive()
            && self.drive.0.presence.get() == Presence::Working
            && self.drive.0.kernel.chance(0.5);
        let early = is_early.then(|| self.store(offset, &pages));
        Transfer::changing(self.request(false, move |handle| {
            early.unwrap_or_else(|| handle.store(offset, &pages))?;
            if durability == Durability::OnCompletion {
                if handle.sync_fails() {
                    return Err(device_error());
                }
                handle.contents.borrow_mut().persist(offset, bytes);
            }
            Ok(())
        }))
    }

    fn sync(&self) -> Completion<()> {
        let mark = self.contents.borrow().mark();
        self.request(false, move |handle| {
            let fails = handle.sync_fails();
            handle.contents.borrow_mut().sync(mark, || !fails || handle.drive.0.kernel.chance(0.5));
            if fails { Err(device_error()) } else { Ok(()) }
        })
    }

    fn discard(&self, offset: u64, bytes: u64) -> Completion<()> {
        self.assert_fits(offset, bytes, PAGE_BYTES);
        self.request(false, move |handle| {
            handle.contents.borrow_mut().discard(offset, bytes);
            Ok(())
        })
    }
}
