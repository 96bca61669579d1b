//! Finds out whether a device is still the disk that the catalog describes.
//!
//! An open device is no identity: what answers after a failure may be empty, somebody else's, or an older state of the
//! same disk. The label tells which disk it is, and its [`Landmark`] that it is no older.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_core::PieceId;
use weir_device::{Device, NO_LABEL, PAGE_BYTES, Tier};
use weir_wire::node::Class;

use super::Store;
use super::disk::Disk;
use super::recover::{read_label, read_table, read_what_is_left};
use crate::catalog::{Piece, records_in};
use crate::format::{Frames, Label, Landmark, SpindleGeometry};

/// A disk can also be exchanged or erased between two requests, with no error. Writes [look](Device::expect_label) sooner.
const LABEL_READ_EVERY: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 8;

/// How far a device that is the disk may be used.
#[derive(PartialEq, Eq)]
pub enum Recognized {
    Fully,
    /// No start would find it, and somebody else may have begun to use it. So it is only read.
    WithoutLabel,
}

impl Store {
    pub fn has_old_journal(&self) -> bool {
        self.has_old_journal.get()
    }

    /// Lets requests reach a device that has failed, if it is the disk.
    pub(super) async fn readmit(&self, disk: &Disk, device: &Device) -> io::Result<Recognized> {
        device
            .retry_if(async |device| {
                device.probe(Class::Client).await?;
                match (self.has_label(disk, device).await, has_landmark(disk, device).await?) {
                    (Ok(true), Some(false)) if disk.tier == Tier::Flash => {
                        self.has_old_journal.set(true);
                        Err(io::Error::other("it has come back without its last writes"))
                    }
                    (Ok(true), _) => Ok(Recognized::Fully),
                    (_, Some(true)) => Ok(Recognized::WithoutLabel),
                    (Ok(false), _) => Err(io::Error::other(NO_LABEL)),
                    (Err(error), _) => Err(error),
                }
            })
            .await
    }

    /// Fails the device once it lacks the disk's label. The `pages` take turns. One that has gone bad is written again,
    /// and loses its turn, since a bad sector may take seconds to fail.
    pub(super) async fn watch_label(&self, disk: &Disk, device: &Device, pages: &mut Vec<u64>) {
        loop {
            self.host.sleep(LABEL_READ_EVERY).await;
            pages.rotate_left(1);
            let page = device.read(Class::Client, pages[0], PAGE_BYTES).await;
            if page.is_ok_and(|page| Label::decode(&page).is_ok_and(|label| label.device == disk.id)) {
                continue;
            }
            match self.has_label(disk, device).await {
                Ok(true) => {}
                Ok(false) => return device.fail(NO_LABEL),
                Err(error) => return device.fail(&error.to_string()),
            }
            // A power cut could tear this page, so the other must be sound.
            let is_sound = async |at| {
                device.read(Class::Client, at, PAGE_BYTES).await.is_ok_and(|it| Label::decode(&it).is_ok())
            };
            if pages.len() > 1 && is_sound(pages[1]).await && disk.permit().is_ok() {
                let page = disk.label(self.disk).encode().slice(..PAGE_BYTES);
                let _fails_the_device =
                    device.write_durably(Class::Client, pages.remove(0), vec![page]).await;
            }
        }
    }

    /// Notices a spindle that has gone back in time with no error. Each look is for the landmark that was the latest one
    /// a turn ago, since the table may have been added to after the spindle went back.
    pub(super) async fn watch_landmark(self: Rc<Self>, disk: Rc<Disk>) {
        let mut unreadable = None;
        loop {
            let (generation, landmark) = (disk.table.lock().await.generation(), disk.landmark.get());
            self.host.sleep(LABEL_READ_EVERY).await;
            let landmark = landmark.filter(|it| Some(it.offset) != unreadable && disk.permit().is_ok());
            let Some((device, landmark)) = disk.device.as_ref().zip(landmark) else { continue };
            match has(device, landmark).await {
                // A bad sector may take seconds to fail.
                Ok(None) => unreadable = Some(landmark.offset),
                // The next generation but one takes the same area.
                Ok(Some(false)) if disk.table.lock().await.generation() < generation + 2 => {
                    self.examine_old_spindle(&disk, device).await
                }
                _ => {}
            }
        }
    }

    async fn examine_old_spindle(&self, disk: &Disk, device: &Device) {
        // Another disk is a matter for the label's watch.
        if !self.has_label(disk, device).await.is_ok_and(|it| it) {
            return;
        }
        tracing::warn!(
            disk = disk.path,
            "a spindle lacks a write that it has had, and its pieces are checked"
        );
        while self.verify_last_slots(disk, Class::Scrub, |_, _| true).await.is_err() {
            self.host.sleep(LABEL_READ_EVERY).await;
        }
        disk.table.lock().await.distrust();
        // The device remembers a failure, and the next checkpoint is a snapshot too.
        let _ = self.checkpoint(disk, Class::Destage).await;
    }

    async fn has_label(&self, disk: &Disk, device: &Device) -> io::Result<bool> {
        let label = read_label(device).await.map_err(io::Error::other)?;
        Ok(label.is_some_and(|label| (label.node, label.device) == (self.disk, disk.id)))
    }

    /// Marks the pieces as damaged whose last writes a spindle has come back without. This must come before its table
    /// is written, since nothing would show afterwards which they might be.
    pub(super) async fn find_lost_writes(
        &self,
        disk: &Disk,
        device: &Device,
        geometry: SpindleGeometry,
    ) -> io::Result<()> {
        let in_table = match has_landmark(disk, device).await? {
            Some(true) => None,
            _ => Some(records_in(read_table(device, Frames(disk.id), geometry).await.unwrap_or_default())),
        };
        let is_unproven = |id, piece: &Piece| match &in_table {
            None => self.catalog.borrow().unsaved.is_dirty(id, disk.id),
            Some(records) => records.get(&id).is_none_or(|(_, it)| *it != piece.record(id, false)),
        };
        self.verify_last_slots(disk, Class::Client, is_unproven).await
    }

    async fn verify_last_slots(
        &self,
        disk: &Disk,
        class: Class,
        is_unproven: impl Fn(PieceId, &Piece) -> bool,
    ) -> io::Result<()> {
        let last_slots: Vec<(PieceId, u32)> = {
            let catalog = self.catalog.borrow();
            catalog
                .pieces_on(disk.id)
                .filter(|&(id, piece)| is_unproven(id, piece))
                .filter(|(id, piece)| piece.has_record() && !catalog.damaged().contains(id))
                .filter_map(|(id, piece)| {
                    let on_spindle = catalog.backlog.range_of(id).map_or(piece.destaged, |tail| tail.start);
                    Some((id, on_spindle.checked_sub(1)?))
                })
                .collect()
        };
        let checks = stream::iter(last_slots).map(|(id, at)| self.verify(id, at..at + 1, class));
        let checked = checks.buffer_unordered(READS_AT_ONCE).try_for_each(async |_| Ok(())).await;
        checked.map_err(|_| io::Error::other("its pieces cannot be read"))
    }
}

/// Returns None if the disk has none, or it lies on a bad sector.
async fn has_landmark(disk: &Disk, device: &Device) -> io::Result<Option<bool>> {
    let Some(landmark) = disk.landmark.get() else { return Ok(None) };
    has(device, landmark).await
}

async fn has(device: &Device, landmark: Landmark) -> io::Result<Option<bool>> {
    let page = read_what_is_left(device, landmark.offset, PAGE_BYTES).await?;
    let is_readable = page.bad.first().is_none_or(|bad| bad.start > landmark.offset);
    Ok(is_readable.then(|| landmark.begins(&page.bytes)))
}
