//! Files as a process sees them. Each access takes a random time, so those in flight land in any order.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::channel::oneshot;
use futures::future::LocalBoxFuture;
use weir_host::disk::{Directory, File};

use super::Disk;
use crate::drive::contents::{Contents, PAGE_BYTES};
use crate::kernel::Group;

#[derive(Clone)]
pub struct Mount {
    pub disk: Disk,
    pub user: Rc<Group>,
}

impl Directory for Mount {
    fn open(&self, name: &str) -> io::Result<Rc<dyn File>> {
        let contents = self.disk.0.files.borrow_mut().entry(name.into()).or_default().clone();
        Ok(Rc::new(OpenFile { mount: self.clone(), contents }))
    }
}

#[derive(Clone)]
struct OpenFile {
    mount: Mount,
    contents: Rc<RefCell<Contents>>,
}

fn device_error() -> io::Error {
    io::Error::other("input/output error")
}

impl OpenFile {
    /// Once begun, an access goes ahead even if its future is dropped, unless the process dies.
    async fn access<T: 'static>(
        &self,
        act: impl FnOnce(&Disk, &RefCell<Contents>) -> io::Result<T> + 'static,
    ) -> io::Result<T> {
        let (kernel, file) = (&self.mount.disk.0.kernel, self.clone());
        let (done, outcome) = oneshot::channel();
        kernel.schedule(kernel.now() + kernel.delay(kernel.conditions.borrow().disk_latency), move || {
            if file.mount.user.is_alive() {
                let _ = done.send(act(&file.mount.disk, &file.contents));
            }
        });
        outcome.await.unwrap_or_else(|_| Err(io::Error::other("the process is dead")))
    }
}

impl File for OpenFile {
    fn read(&self, offset: u64, bytes: usize) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        Box::pin(self.access(move |Disk(medium), contents| {
            if medium.kernel.chance(medium.faults.get().read_failure_rate) {
                return Err(device_error());
            }
            Ok(contents.borrow().read(offset, bytes))
        }))
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(self.access(move |disk, contents| {
            let (kernel, faults, data) = (&disk.0.kernel, disk.0.faults.get(), parts.concat());
            let spare_bytes =
                faults.capacity_bytes.map_or(u64::MAX, |all| all.saturating_sub(disk.used_bytes()));
            let fails = kernel.chance(faults.write_failure_rate);
            let bytes = if fails { kernel.pick(0..=data.len()) } else { data.len() };
            if !contents.borrow_mut().write(offset, &data[..bytes], spare_bytes / PAGE_BYTES as u64) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            if fails { Err(device_error()) } else { Ok(()) }
        }))
    }

    fn sync(&self) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let mark = self.contents.borrow().mark();
            self.access(move |Disk(medium), contents| {
                let fails = medium.kernel.chance(medium.faults.get().sync_failure_rate);
                contents.borrow_mut().sync(mark, || !fails || medium.kernel.chance(0.5));
                if fails { Err(device_error()) } else { Ok(()) }
            })
            .await
        })
    }

    fn discard(&self, offset: u64, bytes: u64) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(self.access(move |_, contents| {
            contents.borrow_mut().discard(offset, bytes);
            Ok(())
        }))
    }
}
