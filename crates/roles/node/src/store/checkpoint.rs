//! Saves changed records to their spindles' tables.
//!
//! While the journal works this is done every few seconds, with one write for each spindle. Without the journal, it is
//! how every change is committed.

use std::io;
use std::rc::Rc;

use futures::future::join_all;
use weir_core::checksum;
use weir_core::compat::Added;
use weir_device::{Device, PAGE_BYTES, Tier};
use weir_wire::node::Class;

use super::Store;
use super::disk::Disk;
use crate::format::{DeviceId, Frames, Landmark, Table, TableBatch};

/// Recovery reads all of an area, so the next generation begins once the batches take this much more than their snapshot.
const MAX_EXCESS_BYTES: u64 = 1 << 20;
const SCRUB_STEP_BYTES: u64 = 1 << 20;

/// The position of the next write to a spindle's table, and the revisions that the table has.
#[derive(Default)]
pub struct TableCursor {
    generation: u64,
    area: usize,
    /// Where the area's frames end. It is None if that is not certain, and then a snapshot must come next.
    end_bytes: Option<u64>,
    /// The [digest](digest_of) of the area up to that end.
    digest: u64,
    snapshot_bytes: u64,
    covered_sequence: u64,
    metadata_versions_revision: u64,
    membership_revision: u64,
}

impl TableCursor {
    pub fn after(table: &Table) -> Self {
        let covered_sequence = table.covered_sequence();
        Self { generation: table.generation, area: table.area, covered_sequence, ..Self::default() }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Makes the next checkpoint a snapshot.
    pub fn distrust(&mut self) {
        self.end_bytes = None;
    }
}

/// The digest of a range of pages is the sum of those of its parts.
fn digest_of(pages: &[u8]) -> u64 {
    pages.chunks(PAGE_BYTES).map(|page| u64::from(checksum(page))).sum()
}

impl Store {
    pub(super) async fn checkpoint_for_ever(self: Rc<Self>, disk: Rc<Disk>) {
        loop {
            disk.work.until(|| disk.checkpoint_is_due.take()).await;
            // The device remembers a failure, and the next checkpoint takes the same records.
            let _ = self.checkpoint(&disk, Class::Destage).await;
        }
    }

    /// Checkpoints every spindle, and returns those whose tables now have all that the catalog knew at the
    /// call.
    pub(super) async fn checkpoint_all(&self, class: Class) -> Vec<DeviceId> {
        let disks = self.disks();
        let checkpoint = async |disk: &Rc<Disk>| self.checkpoint(disk, class).await.ok().map(|()| disk.id);
        let spindles = disks.iter().filter(|disk| disk.tier == Tier::Slow);
        join_all(spindles.map(checkpoint)).await.into_iter().flatten().collect()
    }

    /// Returns the spindle whose table always gets the metadata versions. They change all the time, so other
    /// tables get them only when they are written anyway.
    pub(super) fn metadata_versions_device(&self) -> Option<DeviceId> {
        self.disks
            .borrow()
            .iter()
            .find(|disk| disk.tier == Tier::Slow && disk.permit().is_ok())
            .map(|disk| disk.id)
    }

    pub(super) async fn checkpoint(&self, disk: &Disk, class: Class) -> io::Result<()> {
        let permit = disk.permit()?;
        let keeps_metadata_versions = self.metadata_versions_device() == Some(disk.id);
        let is_current = {
            let cursor = disk.table.lock().await;
            cursor.end_bytes.is_some()
                && self.catalog.borrow().unsaved.dirty_records(disk.id) == 0
                && cursor.membership_revision == self.membership.borrow().revision
                && (!keeps_metadata_versions
                    || cursor.metadata_versions_revision == self.metadata_versions.get().revision)
        };
        if is_current {
            Ok(())
        } else {
            self.write_table(disk, disk.for_writing(permit)?, false, class).await
        }
    }

    /// Reads a spindle's table back, and writes it afresh if it is damaged. Only a start would otherwise read it, and
    /// would find pieces gone.
    pub(super) async fn scrub_table(&self, disk: &Disk) -> io::Result<()> {
        let TableCursor { generation, area, end_bytes, digest, .. } = *disk.table.lock().await;
        let (Some(end_bytes), Some(geometry)) = (end_bytes, disk.spindle_geometry()) else { return Ok(()) };
        let (device, mut found) = (disk.for_reading()?, 0);
        for at in (0..end_bytes).step_by(SCRUB_STEP_BYTES as usize) {
            let bytes = SCRUB_STEP_BYTES.min(end_bytes - at) as usize;
            let pages = device.read(Class::Scrub, geometry.table_offset(area) + at, bytes).await;
            found += pages.map_or(0, |pages| digest_of(&pages));
        }
        // Checkpoints do not wait for this, but they only add to a generation.
        if found != digest && disk.table.lock().await.generation == generation {
            tracing::warn!(disk = disk.path, "a spindle's table is damaged, and is written afresh");
            self.write_table(disk, disk.for_writing(disk.permit()?)?, true, Class::Destage).await?;
        }
        Ok(())
    }

    pub(super) async fn write_table(
        &self,
        disk: &Disk,
        device: &Device,
        wants_snapshot: bool,
        class: Class,
    ) -> io::Result<()> {
        let mut cursor = disk.table.lock().await;
        let geometry = disk.spindle_geometry().expect("only spindles have tables");
        let (frames, mut batch) = (Frames(disk.id), self.next_table_batch(disk.id, &cursor));
        let mut frame = frames.encode(&batch);
        let room_bytes = geometry.table_bytes.min(2 * cursor.snapshot_bytes + MAX_EXCESS_BYTES);
        let has_room = |end_bytes: &u64| !wants_snapshot && end_bytes + frame.len() as u64 <= room_bytes;
        let (area, start) = match cursor.end_bytes.take().filter(has_room) {
            Some(end_bytes) => (cursor.area, end_bytes),
            None => {
                cursor.generation += 1;
                (batch.generation, batch.is_snapshot) = (cursor.generation, true);
                batch.membership = Some(self.membership.borrow().clone());
                batch.changes = self.catalog.borrow().snapshot_of(disk.id);
                frame = frames.encode(&batch);
                cursor.snapshot_bytes = frame.len() as u64;
                (1 - cursor.area, 0)
            }
        };
        let end_bytes = start + frame.len() as u64;
        if end_bytes > geometry.table_bytes {
            device.fail("its table has no room for the list of the node's disks");
        } else if self.phase.get() == super::Phase::Stopped {
            return Err(io::Error::other("the store has stopped"));
        }
        let membership_revision = self.membership.borrow().revision;
        let digest = digest_of(&frame) + if start == 0 { 0 } else { cursor.digest };
        let offset = geometry.table_offset(area) + start;
        let landmark = Landmark::of(frames, offset, &frame);
        device.write_durably(class, offset, vec![frame]).await?;
        device.confirm_label(class).await?;

        disk.landmark.set(landmark);
        (cursor.area, cursor.end_bytes, cursor.digest) = (area, Some(end_bytes), digest);
        (cursor.metadata_versions_revision, cursor.membership_revision) =
            (batch.metadata_versions.revision, membership_revision);
        cursor.covered_sequence = batch.covered_sequence;
        self.catalog.borrow_mut().unsaved.end_checkpoint(disk.id);
        let mut membership = self.membership.borrow_mut();
        let member = membership.members.iter_mut().find(|member| member.device == disk.id);
        member.into_iter().for_each(|member| member.covered_sequence = batch.covered_sequence);
        Ok(())
    }

    fn next_table_batch(&self, spindle: DeviceId, cursor: &TableCursor) -> TableBatch {
        // A journal that is missing may hold records that this table lacks. They still count if it comes back.
        let lacks_journal = self.lacks_journal();
        let (mut catalog, membership) = (self.catalog.borrow_mut(), self.membership.borrow());
        let pieces = catalog.unsaved.begin_checkpoint(spindle);
        TableBatch {
            generation: cursor.generation,
            is_snapshot: false,
            covered_sequence: if lacks_journal {
                cursor.covered_sequence
            } else {
                self.commits.durable_sequence()
            },
            metadata_versions: self.metadata_versions.get(),
            membership: (cursor.membership_revision != membership.revision).then(|| membership.clone()),
            overtaken_frames: match self.commits.uncertain_frames() {
                frames if frames == 0 || lacks_journal => Added::default(),
                frames => Added::always(frames),
            },
            changes: pieces.into_iter().map(|piece| catalog.change_of(piece, spindle)).collect(),
        }
    }
}
