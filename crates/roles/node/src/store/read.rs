//! Reads slots from the journal and the spindles. Reads take no locks: a slot that moves or is deleted during
//! a read fails its salted checksum, and the read looks it up again.
//!
//! A bad sector reads as zeros, which no checksum passes. So a slot that cannot be read is a damaged slot for every reader.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use smallvec::SmallVec;
use weir_core::PieceId;
use weir_core::slot::{self, MAX_STORED_SLOTS, SLOT_BYTES, bytes_of};
use weir_device::{AtBadSector, Device, PAGE_BYTES, Priority, Tier};
use weir_wire::node::{Class, MAX_CALL_SLOTS, NodeError};

use super::disk::Disk;
use super::{Admitted, Store};
use crate::format::Address;

/// Slots that have been read from a device, with the salt removed.
pub(super) struct Fetched {
    pub slots: Bytes,
    /// The index of the first slot that fails its checksum.
    pub damaged: Option<u32>,
}

/// Where some of the bytes of a read lie.
#[derive(Clone)]
pub(super) struct Part {
    /// This is None for a slot that the journal has lost. It reads as zeros, which no checksum passes.
    pub disk: Option<Rc<Disk>>,
    offset: u64,
    bytes: usize,
}

impl Part {
    fn quick_device(&self) -> Option<&Device> {
        let disk = self.disk.as_ref().filter(|_| self.bytes.is_multiple_of(SLOT_BYTES))?;
        disk.for_reading().ok().filter(|device| disk.tier == Tier::Flash || device.has_quick_reads())
    }
}

pub(super) type Plan = SmallVec<[Part; 2]>;

impl Store {
    /// Returns plain slots that have passed their checksums, from the journal or the piece's spindle.
    pub async fn read(
        &self,
        piece: PieceId,
        slots: Range<u32>,
        who: impl Into<Priority>,
    ) -> Result<Bytes, NodeError> {
        let who = who.into();
        if slots.start > MAX_STORED_SLOTS
            || !(slots.start..=slots.start + MAX_CALL_SLOTS).contains(&slots.end)
        {
            return Err(NodeError::Invalid);
        }
        let _admitted = self.admit(&self.pending_reads, who, slots.len() as u32)?;
        let Fetched { slots, damaged } = self.fetch(piece, slots, who, AtBadSector::Stop).await?;
        damaged.map_or(Ok(slots), |at| Err(NodeError::Damaged { at }))
    }

    /// Offers each stretch of the slots with its device and its offset there, if they all lie whole on devices that do not
    /// seek. Otherwise it offers none, and returns false.
    pub fn locate_on_quick_devices(
        &self,
        piece: PieceId,
        slots: Range<u32>,
        mut offer: impl FnMut(Range<u32>, &Device, u64),
    ) -> bool {
        let (mut first, plan) = (slots.start, self.plan(piece, slots).unwrap_or_default());
        if plan.is_empty() || plan.iter().any(|part| part.quick_device().is_none()) {
            return false;
        }
        for (part, device) in plan.iter().filter_map(|part| Some((part, part.quick_device()?))) {
            let end = first + (part.bytes / SLOT_BYTES) as u32;
            offer(std::mem::replace(&mut first, end)..end, device, part.offset);
        }
        true
    }

    /// Reads of flash are counted apart, so that a queue at the spindles does not shut them out.
    pub fn admit_quick_read(&self, who: Priority, slots: u32) -> Result<Admitted, NodeError> {
        self.admit(&self.pending_quick_reads, who, slots)
    }

    /// Answers a probe with a real read of flash, so that it waits as a client's would. A node without flash
    /// reads a spindle.
    pub async fn probe_reading(&self) -> Result<(), NodeError> {
        let readable = self.disks().into_iter().filter(|disk| disk.is_readable());
        let disk = readable.min_by_key(|disk| disk.tier == Tier::Slow).ok_or(NodeError::DiskFailed)?;
        let probe = async {
            disk.for_reading()?.read_around_bad_sectors(Class::Client, 0, PAGE_BYTES, AtBadSector::Stop).await
        };
        probe.await.map(drop).map_err(|_| NodeError::DiskFailed)
    }

    /// Reads slots, and reports any damage beside them. A slot counts as damaged once it has failed its
    /// checksum twice in the same place. Its piece is then marked.
    pub(super) async fn fetch(
        &self,
        piece: PieceId,
        wanted: Range<u32>,
        who: Priority,
        at_bad_sector: AtBadSector,
    ) -> Result<Fetched, NodeError> {
        let (mut last_mismatch, mut has_failed) = (None, false);
        loop {
            let plan = self.plan(piece, wanted.clone())?;
            let parts = match read_parts(&plan, who, at_bad_sector).await {
                Ok(parts) => parts,
                Err(_) if std::mem::replace(&mut has_failed, true) => return Err(NodeError::DiskFailed),
                Err(error) => {
                    tracing::debug!(%piece, %error, "a read has failed");
                    continue;
                }
            };
            let (salt, first) = (self.salt(), wanted.start);
            let checking = self.host.offload_if_large(parts.iter().map(BytesMut::len).sum(), move || {
                let mut slots = joined(parts);
                salt.toggle(piece, first, &mut slots);
                (slot::first_damaged(&slots), slots.freeze())
            });
            let (damaged, slots) = checking.await;
            let Some(nth) = damaged else {
                return Ok(Fetched { slots, damaged: None });
            };
            let (index, (disk, offset)) = (wanted.start + nth as u32, place_of(&plan, nth * SLOT_BYTES));
            let mismatch = Some((index, disk.map(|disk| disk.id), offset));
            if std::mem::replace(&mut last_mismatch, mismatch) == mismatch
                && self.catalog.borrow_mut().mark_damaged(piece, index)
            {
                disk.and_then(|disk| disk.device.as_ref()).inspect(|device| device.count_checksum_error());
                return Ok(Fetched { slots, damaged: Some(index) });
            }
        }
    }

    pub(super) fn plan(&self, id: PieceId, slots: Range<u32>) -> Result<Plan, NodeError> {
        let catalog = self.catalog.borrow();
        let Some(piece) = catalog.piece(id) else { return Err(self.explain_absence()) };
        if slots.end > piece.length {
            let may_be_longer = self.lacks_journal();
            return Err(if may_be_longer {
                NodeError::DiskFailed
            } else {
                NodeError::Short { slots: piece.length }
            });
        }
        let in_journal = catalog.backlog.range_of(id).unwrap_or(piece.destaged..piece.destaged);
        if slots.end > in_journal.end {
            return Err(NodeError::DiskFailed);
        }
        let mut plan = Plan::new();
        if slots.start < in_journal.start {
            let spindle = self.disk_with(piece.spindle).ok_or(NodeError::DiskFailed)?;
            let first_page = spindle.spindle_geometry().ok_or(NodeError::DiskFailed)?.page_offset(0);
            for place in piece.locate(bytes_of(slots.start)..bytes_of(slots.end.min(in_journal.start))) {
                push(&mut plan, Some(&spindle), first_page + place.start, (place.end - place.start) as usize);
            }
        }
        if slots.end > in_journal.start {
            let journal = self.journal();
            for (_, address) in catalog.backlog.addresses(id, slots) {
                push(
                    &mut plan,
                    journal.as_ref().filter(|_| address != Address::LOST),
                    address.offset(),
                    SLOT_BYTES,
                );
            }
        }
        Ok(plan)
    }

    /// Returns the error for an unknown piece. A reader who is told that every copy is absent takes its data
    /// to be lost, so the node says so only if the piece cannot be on a missing disk.
    fn explain_absence(&self) -> NodeError {
        let has_read_all = !self.lacks_journal() && !self.catalog.borrow().space.has_unloaded_spindle();
        if self.is_reconciled() && has_read_all { NodeError::Absent } else { NodeError::Unknown }
    }
}

fn push(plan: &mut Plan, disk: Option<&Rc<Disk>>, offset: u64, bytes: usize) {
    let is_same_disk = |last: &Part| last.disk.as_ref().map(|disk| disk.id) == disk.map(|disk| disk.id);
    match plan.last_mut().filter(|last| is_same_disk(last) && last.offset + last.bytes as u64 == offset) {
        Some(last) => last.bytes += bytes,
        None => plan.push(Part { disk: disk.cloned(), offset, bytes }),
    }
}

/// Returns the disk and the offset that the byte at `position` of a read came from.
fn place_of(plan: &Plan, mut position: usize) -> (Option<&Rc<Disk>>, u64) {
    for part in plan {
        if position < part.bytes {
            return (part.disk.as_ref(), part.offset + position as u64);
        }
        position -= part.bytes;
    }
    unreachable!("the position is within the read")
}

async fn read_parts(plan: &Plan, who: Priority, at_bad_sector: AtBadSector) -> io::Result<Vec<BytesMut>> {
    let read = async |part: &Part| match &part.disk {
        Some(disk) => {
            let read =
                disk.for_reading()?.read_around_bad_sectors(who, part.offset, part.bytes, at_bad_sector);
            read.await.map(|readable| readable.bytes)
        }
        None => Ok(BytesMut::zeroed(part.bytes)),
    };
    join_all(plan.iter().map(read)).await.into_iter().collect()
}

fn joined(mut parts: Vec<BytesMut>) -> BytesMut {
    if parts.len() == 1 { parts.remove(0) } else { Bytes::from(parts.concat()).into() }
}
