//! Bringing the map up to date from a checkpoint and the log after it.
//!
//! Only the tags are fetched. The tails of all the volumes of a dead gateway may be gigabytes, and their clients
//! are waiting.
//!
//! A tail of random writes touches more pages than can be read in a second, so a replayed block waits in the map
//! for its leaf, which is read when a request needs it, or else in the background.

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES, TAG_BYTES};
use weir_wire::control::Origin;

use super::Volume;
use super::recover::RecoveryError;
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::ReadOptions;
use crate::log::{Ended, Record};
use crate::map::{LeafPin, Summary};

/// A tail lies on one spindle of each copy, so the copies take turns, with a read that is not so long as to look late.
const READ_SLOTS: u32 = 512;
const SLOTS_AT_ONCE: usize = 3 * READ_SLOTS as usize;
/// Small extents make small reads.
const READS_AT_ONCE: usize = 16;
/// This is several tails' worth. Only a run of owners that each died young gets here, and then replay reads the leaves.
const MAX_DEFERRED_BLOCKS: usize = 1 << 16;

/// Replayed slots that may lack their full count of copies.
pub type UnderReplicated = Vec<(Location, Bytes)>;

/// Records that are ready to enter the map.
struct Slice {
    first: Location,
    records: Vec<Record>,
    under_replicated: UnderReplicated,
    _pins: Vec<LeafPin>,
}

pub async fn read_summary(volume: &Volume, slots: &[Location]) -> Result<Summary, RecoveryError> {
    let _permit = volume.scheduler.admit_metadata(volume.ownership.info.size_bytes).await;
    let (runs, window) = (slots.chunk_by(|one, next| one.plus(1) == *next), Semaphore::new(SLOTS_AT_ONCE));
    let reads = stream::iter(runs.flat_map(|run| run.chunks(READ_SLOTS as usize)))
        .map(|run| read(volume, &window, run[0], run.len() as u32, in_turn(run[0])));
    let slots: Vec<Bytes> = reads.buffered(READS_AT_ONCE).try_collect().await?;
    let blocks = slots.iter().flat_map(|slots| slots.chunks(SLOT_BYTES)).map(|slot| &slot[..BLOCK_BYTES]);
    Ok(Summary::decode(&blocks.collect::<Vec<_>>().concat())?)
}

pub async fn replay(
    volume: &Volume,
    from: Location,
    ended: &[Ended],
) -> Result<UnderReplicated, RecoveryError> {
    let mut reads = Vec::new();
    for extent in
        volume.extents.all().entries().filter(|e| e.origin == Origin::Log && e.number >= from.extent())
    {
        let start = if extent.number == from.extent() { from.slot() } else { 0 };
        for at in (start..extent.slots).step_by(READ_SLOTS as usize) {
            reads.push((Location::new(extent.number, at), READ_SLOTS.min(extent.slots - at)));
        }
    }
    let window = Semaphore::new(SLOTS_AT_ONCE);
    let slices = stream::iter(reads).map(|(first, count)| read_slice(volume, &window, first, count, ended));
    let (mut slices, mut under_replicated) = (slices.buffered(READS_AT_ONCE), UnderReplicated::new());
    while let Some(mut slice) = slices.try_next().await? {
        for (index, record) in (0..).zip(slice.records) {
            match record {
                Record::Block(block) => volume.map.borrow_mut().set_or_defer(block, slice.first.plus(index)),
                Record::Trim(blocks) => volume.unmap(&blocks),
                Record::Pages | Record::Summary => continue,
            }
            volume.checkpointer.note_record();
        }
        under_replicated.append(&mut slice.under_replicated);
    }
    Ok(under_replicated)
}

fn in_turn(first: Location) -> ReadOptions {
    ReadOptions::rotated(first.slot() / READ_SLOTS)
}

async fn read(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    options: ReadOptions,
) -> Result<Bytes, IoError> {
    let _room = window.acquire_many(count).await;
    volume.extent_reader.fetch_with_retries(first, count, options).await
}

async fn read_slice(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    ended: &[Ended],
) -> Result<Slice, RecoveryError> {
    let end = first.slot() + count;
    let under_replicated_from = ended
        .iter()
        .find(|ended| ended.number == first.extent())
        .map_or(end, |ended| ended.under_replicated_from);
    let first_in_full = Location::new(first.extent(), under_replicated_from.clamp(first.slot(), end));
    let read_unless_empty = async |first, count, options| match count {
        0 => Ok(Bytes::new()),
        _ => read(volume, window, first, count, options).await,
    };
    let (tags, slots) = try_join(
        read_unless_empty(first, first_in_full.slot() - first.slot(), in_turn(first).only_tags()),
        read_unless_empty(first_in_full, end - first_in_full.slot(), in_turn(first)),
    )
    .await?;
    let records = (tags.chunks(TAG_BYTES).map(|tag| Record::tagged(tag, volume.ownership.info.id)))
        .chain(slots.chunks(SLOT_BYTES).map(|slot| Record::of(slot, volume.ownership.info.id)));
    let records = records.collect::<Option<Vec<Record>>>().ok_or(RecoveryError::Malformed)?;
    let each = (0..).map(|index| first_in_full.plus(index)).zip(slots.chunks(SLOT_BYTES));
    let under_replicated: UnderReplicated = each.map(|(at, slot)| (at, slots.slice_ref(slot))).collect();

    // Under-replicated blocks are about to be looked up anyway, and here their leaves are read side by side.
    let may_defer = volume.map.borrow().deferred_blocks() < MAX_DEFERRED_BLOCKS;
    let needs_leaves = |&(index, record): &(u32, &Record)| {
        matches!(record, Record::Trim(_)) || !may_defer || first.slot() + index >= under_replicated_from
    };
    let ranges = (0..).zip(&records).filter(needs_leaves).map(|(_, record)| record.blocks());
    let _pins = volume.map.pin_each(ranges).await?;
    Ok(Slice { first, records, under_replicated, _pins })
}
