//! The room that a device has for a recorder's copy of the metadata. It is read and written past the journal.
//!
//! On flash it is the end of the cache's region, and grows downwards a block at a time. On a spindle it is pages that the
//! catalog has set aside.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use weir_core::size::{GIB, MIB};
use weir_device::{Device, Tier};
use weir_wire::node::Class;
use weir_wire::recorder::RecorderError;
use weir_wire::types::disk::CopyRoom;

use super::Store;
use super::disk::Disk;
use super::health::zeros;
use crate::catalog::{DeferredFrees, most_room_pages};
use crate::format::copy::BLOCK_BYTES;
use crate::format::{DeviceId, PAGE};

/// Nothing records how far copies have ever reached, and a room on flash may have terabytes. This covers both areas of a full
/// cell's copy.
const MAX_WIPED_BYTES: u64 = GIB;

#[derive(Clone)]
pub struct Room {
    store: Rc<Store>,
    disk: Rc<Disk>,
}

/// This leaves a quarter to the cache, which must lend what is written.
fn bytes_on_flash(disk: &Disk) -> Option<u64> {
    let cache_bytes = disk.flash_geometry().map(|geometry| geometry.cache_end() - geometry.cache().start)?;
    Some(cache_bytes / 4 * 3 / BLOCK_BYTES * BLOCK_BYTES)
}

/// Overwrites all copies and drafts on a flash device that has been removed, since they name tenants and volumes in the clear.
pub(super) async fn wipe_room_on_flash(disk: &Disk) -> io::Result<()> {
    let (Some(device), Some(flash), Some(bytes)) =
        (&disk.device, disk.flash_geometry(), bytes_on_flash(disk))
    else {
        return Ok(());
    };
    let end = flash.cache_end();
    write_zeros(device, Class::Client, end - bytes.min(MAX_WIPED_BYTES)..end).await?;
    device.sync(Class::Client).await
}

async fn write_zeros(device: &Device, class: Class, bytes: Range<u64>) -> io::Result<()> {
    for start in bytes.clone().step_by(MIB as usize) {
        device.write(class, start, vec![zeros(MIB.min(bytes.end - start) as usize)]).await?;
    }
    Ok(())
}

impl Store {
    /// Returns a room, which may be empty, on each device that can be read.
    pub fn rooms(self: &Rc<Self>) -> Vec<Room> {
        let readable = self.disks().into_iter().filter(|disk| disk.is_readable() && self.is_member(disk));
        readable.map(|disk| Room { store: self.clone(), disk }).collect()
    }

    pub fn copy_room(&self) -> CopyRoom {
        let disks = self.disks();
        let in_service = || disks.iter().filter(|disk| disk.is_in_service());
        let spindle_pages = in_service().filter_map(|disk| Some(disk.spindle_geometry()?.data_pages)).max();
        CopyRoom {
            flash_bytes: in_service().filter_map(|disk| bytes_on_flash(disk)).max().unwrap_or(0),
            spindle_bytes: spindle_pages.map_or(0, most_room_pages) * PAGE,
        }
    }

    pub(super) fn room_pages_on(&self, disk: &Disk) -> u64 {
        self.catalog.borrow().room_on(disk.id).map(|span| u64::from(span.pages)).sum()
    }
}

impl Room {
    pub fn device(&self) -> DeviceId {
        self.disk.id
    }

    pub fn path(&self) -> &str {
        &self.disk.path
    }

    pub fn device_bytes(&self) -> u64 {
        self.disk.size_bytes
    }

    pub fn is_on_flash(&self) -> bool {
        self.disk.tier == Tier::Flash
    }

    pub fn is_writable(&self) -> bool {
        self.disk.permit().is_ok() && !self.disk.is_astray.get()
    }

    pub fn is_draining(&self) -> bool {
        self.disk.is_draining.get()
    }

    /// Returns how much can be addressed.
    pub fn size_bytes(&self) -> u64 {
        bytes_on_flash(&self.disk).unwrap_or_else(|| self.store.room_pages_on(&self.disk) * PAGE)
    }

    /// Whether pages that hold no copy may be written. A journal that has not been read may give them to a piece.
    pub fn knows_its_free_pages(&self) -> bool {
        self.is_on_flash() || !self.store.lacks_journal() && self.store.check_recovered().is_ok()
    }

    pub async fn grow_to(&self, bytes: u64) -> Result<(), RecorderError> {
        if bytes <= self.size_bytes() {
            return Ok(());
        }
        let spindle_pages = self.disk.spindle_geometry().ok_or(RecorderError::Full)?.data_pages;
        if !self.is_writable() || !self.knows_its_free_pages() {
            return Err(RecorderError::NoDisk);
        }
        let grow = || self.store.catalog.borrow_mut().grow_room(self.disk.id, spindle_pages);
        while self.size_bytes() < bytes && grow().is_some() {}
        if self.size_bytes() < bytes { Err(RecorderError::Full) } else { Ok(()) }
    }

    /// Returns once the next start would find all of the room, even without the journal.
    pub async fn save_place(&self) -> io::Result<()> {
        if self.is_on_flash() { Ok(()) } else { self.store.checkpoint(&self.disk, Class::Client).await }
    }

    /// Gives a spindle's pages back, once they have been zeroed in the background. A drain waits for that.
    pub async fn give_up(&self) {
        if !self.is_on_flash() && self.is_writable() && self.knows_its_free_pages() {
            let (mut pages, places) = (DeferredFrees::default(), self.on_spindle(0..MAX_WIPED_BYTES));
            self.store.catalog.borrow_mut().delete_room(self.disk.id, &mut pages);
            // If this fails, the deletion is still saved before any record that could name the same pages.
            let _ = self.store.commit().await;
            let room = self.clone();
            self.store.spawn(async move {
                if let Err(error) = room.wipe(places).await {
                    tracing::warn!(disk = room.path(), %error, "the disk may still have names from the metadata");
                }
                room.store.catalog.borrow_mut().release(pages);
            });
        }
    }

    async fn wipe(&self, places: Vec<Range<u64>>) -> io::Result<()> {
        for place in places {
            write_zeros(self.for_writing()?, Class::Background, place).await?;
        }
        self.disk.sync(self.disk.permit()?, Class::Background).await
    }

    /// Reads pages of one block.
    pub async fn read(&self, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let device = self.disk.for_reading()?;
        let read =
            |place: Range<u64>| device.read(Class::Destage, place.start, (place.end - place.start) as usize);
        Ok(try_join_all(self.locate(bytes)?.into_iter().map(read)).await?.concat())
    }

    /// Writes pages of one block durably.
    pub async fn write(&self, offset: u64, mut pages: Bytes) -> io::Result<()> {
        let (device, places) = (self.for_writing()?, self.locate(offset..offset + pages.len() as u64)?);
        let write = |place: Range<u64>| {
            let part = pages.split_to((place.end - place.start) as usize);
            device.write_durably(Class::Client, place.start, vec![part])
        };
        join_all(places.into_iter().map(write)).await.into_iter().collect::<io::Result<()>>()?;
        device.confirm_label(Class::Client).await?;
        self.confirm_path().await
    }

    pub async fn sync(&self) -> io::Result<()> {
        self.disk.sync(self.disk.permit()?, Class::Client).await?;
        self.confirm_path().await
    }

    async fn confirm_path(&self) -> io::Result<()> {
        let is_found = self.store.confirm_path(&self.disk).await;
        is_found.then_some(()).ok_or_else(|| io::Error::other("its path no longer leads to the disk"))
    }

    fn for_writing(&self) -> io::Result<&Device> {
        self.disk.for_writing(self.disk.permit()?)
    }

    /// Translates bytes of one block into bytes of the device.
    fn locate(&self, bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        if bytes.end > self.size_bytes() {
            return Err(io::Error::other("the room for the metadata is not that large"));
        }
        let block = bytes.start / BLOCK_BYTES;
        assert!(bytes.end <= (block + 1) * BLOCK_BYTES, "an access keeps to one block");
        if let Some(flash) = self.disk.flash_geometry() {
            let start = flash.cache_end() - (block + 1) * BLOCK_BYTES + bytes.start % BLOCK_BYTES;
            return Ok(Vec::from_iter(Some(start..start + (bytes.end - bytes.start))));
        }
        Ok(self.on_spindle(bytes))
    }

    fn on_spindle(&self, bytes: Range<u64>) -> Vec<Range<u64>> {
        let Some(first) = self.disk.spindle_geometry().map(|it| it.page_offset(0)) else { return Vec::new() };
        let catalog = self.store.catalog.borrow();
        let places = crate::catalog::locate(catalog.room_on(self.disk.id), bytes);
        places.map(|place| first + place.start..first + place.end).collect()
    }
}
