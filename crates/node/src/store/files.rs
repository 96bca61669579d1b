//! The store's files, each behind its device. Nothing else touches them, so every access is charged, and
//! every failed write is remembered.

use std::cell::Cell;
use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use weir_host::Signal;
pub use weir_host::disk::Write;
use weir_host::disk::{BULK_READ_BYTES, Directory, File};
use weir_wire::node::Class;

use super::health::Health;
use super::passes::Passes;
use super::perforated::Perforated;
use crate::device::{Access, Device, Devices};
use crate::format::PAGE_BYTES;

const READ_ATTEMPTS: u32 = 8;
const TRIAL_BYTES: usize = 4 * PAGE_BYTES;

pub struct Directories {
    pub slow: Rc<dyn Directory>,
    pub flash: Rc<dyn Directory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnFlash {
    Journal,
    Cache,
}

pub struct Files {
    pub devices: Rc<Devices>,
    pub health: Health,
    journal: Rc<dyn File>,
    /// Apart from the journal, so that no sync ever has to write it.
    cache: Rc<dyn File>,
    spindles: Vec<Spindle>,
    slow_written_bytes: Cell<u64>,
    flash_written_bytes: Cell<u64>,
}

struct Spindle {
    file: Rc<dyn File>,
    passes: Passes,
    syncs_begun: Cell<u64>,
    syncs_ended: Cell<u64>,
    synced: Signal,
}

impl Files {
    pub fn open(directories: &Directories, devices: Rc<Devices>) -> io::Result<Self> {
        let spindle = |number| {
            let (passes, syncs_begun, syncs_ended, synced) = Default::default();
            Ok(Spindle {
                file: directories.slow.open(&format!("spindle-{number}"))?,
                passes,
                syncs_begun,
                syncs_ended,
                synced,
            })
        };
        Ok(Self {
            journal: directories.flash.open("journal")?,
            cache: directories.flash.open("cache")?,
            spindles: (0..devices.spindles.len()).map(spindle).collect::<io::Result<_>>()?,
            devices,
            health: Health::default(),
            slow_written_bytes: Cell::new(0),
            flash_written_bytes: Cell::new(0),
        })
    }

    /// Before any access to the spindles or the cache. A commit would fill holes in the journal.
    pub fn perforate(&mut self) {
        for file in self.spindles.iter_mut().map(|spindle| &mut spindle.file).chain([&mut self.cache]) {
            *file = Rc::new(Perforated(file.clone()));
        }
    }

    pub fn written_bytes(&self) -> (u64, u64) {
        (self.slow_written_bytes.get(), self.flash_written_bytes.get())
    }

    pub async fn read_slow(
        &self,
        spindle: usize,
        class: Class,
        offset: u64,
        bytes: usize,
    ) -> io::Result<BytesMut> {
        let Spindle { file, passes, .. } = &self.spindles[spindle];
        let read = async |Access { offset, bytes, .. }| match bytes as usize {
            bytes if bytes > BULK_READ_BYTES => file.read_each(vec![(offset, bytes)]).await,
            bytes => file.read(offset, bytes).await,
        };
        passes.read(&self.devices.spindles[spindle], class, Access::at(offset, bytes), read).await
    }

    pub async fn write_slow(
        &self,
        spindle: usize,
        class: Class,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<()> {
        let access = Access::at(offset, bytes_in(&parts));
        self.slow_written_bytes.update(|bytes| bytes + access.bytes);
        let write = self.health.guard(async { self.spindles[spindle].file.write(offset, parts).await });
        self.devices.spindles[spindle].access(class, access, write).await
    }

    /// One sync at a time serves all who asked before it began. Two at once would not be safe either: only
    /// one of them might hear of a failure that cost both their data.
    pub async fn sync_slow(&self, spindle: usize) -> io::Result<()> {
        let Spindle { file, syncs_begun: begun, syncs_ended: ended, synced, .. } = &self.spindles[spindle];
        let needed = begun.get() + 1;
        synced
            .until(|| ended.get() >= needed || ended.get() == begun.get() || self.health.has_failed())
            .await;
        if ended.get() < needed && !self.health.has_failed() {
            begun.set(needed);
            let _remembered = self.health.guard(async { file.sync().await }).await;
            ended.set(needed);
            synced.raise();
        }
        self.health.check()
    }

    /// Reads several ranges, as requests that are issued together.
    pub async fn read_flash(
        &self,
        class: Class,
        ranges: &[(OnFlash, u64, usize)],
    ) -> io::Result<SmallVec<[BytesMut; 1]>> {
        let reads = async {
            let mut buffers = SmallVec::new();
            for &(file, offset, bytes) in ranges {
                let file = if file == OnFlash::Journal { &self.journal } else { &self.cache };
                buffers.push(file.read(offset, bytes).await?);
            }
            Ok(buffers)
        };
        let access = Access::scattered(ranges.len(), ranges.iter().map(|range| range.2).sum());
        self.devices.flash.access(class, access, reads).await
    }

    /// The same for ranges of the cache, which come back in one buffer.
    pub async fn read_cache(&self, class: Class, ranges: Vec<(u64, usize)>) -> io::Result<BytesMut> {
        let access = Access::scattered(ranges.len(), ranges.iter().map(|range| range.1).sum());
        self.devices.flash.access(class, access, async { self.cache.read_each(ranges).await }).await
    }

    /// Writes to the journal's file, and syncs it once.
    pub async fn commit(&self, writes: Vec<Write>) -> io::Result<()> {
        let access = self.count_flash_writes(&writes);
        let commit = self.health.guard(async { self.journal.commit(writes).await });
        self.devices.flash.access(Class::Client, access, commit).await
    }

    /// Leaves the sync to the next [`Files::commit`].
    pub async fn write_journal(&self, writes: Vec<(u64, Bytes)>) -> io::Result<()> {
        let writes: Vec<_> = writes.into_iter().map(|(offset, data)| (offset, vec![data])).collect();
        let access = self.count_flash_writes(&writes);
        let write = self.health.guard(async { self.journal.write_each(writes).await });
        self.devices.flash.access(Class::Client, access, write).await
    }

    /// A failure here loses nothing, so it is not held against the device.
    pub async fn write_cache(&self, writes: Vec<Write>) -> io::Result<()> {
        self.health.check()?;
        let access = self.count_flash_writes(&writes);
        let write = async { self.cache.write_each(joined(writes)).await };
        self.devices.flash.access(Class::Drain, access, write).await
    }

    /// Shows that both directories can take new blocks, which rewriting old ones does not.
    pub async fn try_for_room(&self, directories: &Directories) -> io::Result<()> {
        let tiers: [(_, &Device); 2] =
            [(&directories.slow, &self.devices.spindles[0]), (&directories.flash, &self.devices.flash)];
        for (directory, device) in tiers {
            let file = directory.open("trial")?;
            let trial = async {
                let written = file.commit(vec![(0, vec![vec![0xff; TRIAL_BYTES].into()])]).await;
                // Some file systems cannot discard. The trial is small enough to stay.
                let _ = file.discard(0, TRIAL_BYTES as u64).await;
                written
            };
            device.access(Class::Client, Access::at(0, TRIAL_BYTES), trial).await?;
        }
        Ok(())
    }

    /// Flash writes whole pages, however little of one has changed.
    fn count_flash_writes(&self, writes: &[Write]) -> Access {
        let bytes = writes.iter().map(|(_, parts)| bytes_in(parts).max(PAGE_BYTES)).sum();
        self.flash_written_bytes.update(|total| total + bytes as u64);
        Access::scattered(writes.len().max(1), bytes)
    }
}

/// For a read that has nothing to fall back on.
pub async fn persist<T, F: Future<Output = io::Result<T>>>(read: impl Fn() -> F) -> io::Result<T> {
    for _ in 1..READ_ATTEMPTS {
        if let Ok(found) = read().await {
            return Ok(found);
        }
    }
    read().await
}

fn bytes_in(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

/// Makes one write of those that continue each other.
fn joined(writes: Vec<Write>) -> Vec<Write> {
    let (mut joined, mut end) = (Vec::<Write>::new(), 0);
    for (offset, parts) in writes {
        let continues = std::mem::replace(&mut end, offset + bytes_in(&parts) as u64) == offset;
        match joined.last_mut() {
            Some((_, earlier)) if continues => earlier.extend(parts),
            _ => joined.push((offset, parts)),
        }
    }
    joined
}
