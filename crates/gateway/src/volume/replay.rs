//! Bringing the map up to date from a checkpoint and the log after it.
//!
//! Only the tags are fetched. The tails of all the volumes of a dead gateway may be gigabytes, and their clients
//! are waiting.
//!
//! A tail of random writes touches more pages than can be read in a second, so a replayed block waits in the map
//! for its leaf, which is read when a request needs it, or else in the background.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES, TAG_BYTES};
use weir_wire::control::Origin;

use super::takeover::Ended;
use super::{IoError, Volume};
use crate::log::Record;
use crate::map::{LeafPin, Location, Summary};
use crate::read::ReadOptions;

/// A tail lies on one spindle of each copy, so the copies take turns, with a read that is not so long as to look late.
const READ_SLOTS: u32 = 512;
const SLOTS_AT_ONCE: usize = 3 * READ_SLOTS as usize;
/// Small extents make small reads.
const READS_AT_ONCE: usize = 16;
/// Several tails' worth. Only a run of owners that each died young gets here, and then replay reads the leaves.
const MAX_DEFERRED_BLOCKS: usize = 1 << 16;
const MERGES_AT_ONCE: usize = 16;
const RETRY_UNREADABLE_AFTER: Duration = Duration::from_secs(10);

/// Replayed slots that may lack their full count of copies.
pub type Thin = Vec<(Location, Bytes)>;

/// Records that are ready to enter the map.
struct Slice {
    first: Location,
    records: Vec<Record>,
    thin: Thin,
    _holds: Vec<LeafPin>,
}

pub async fn read_summary(volume: &Volume, slots: &[Location]) -> Result<Summary, IoError> {
    let _turn = volume.cell.gangway.board(volume.info.size_bytes).await;
    let (runs, window) = (slots.chunk_by(|one, next| one.plus(1) == *next), Semaphore::new(SLOTS_AT_ONCE));
    let reads = stream::iter(runs.flat_map(|run| run.chunks(READ_SLOTS as usize)))
        .map(|run| read(volume, &window, run[0], run.len() as u32, in_turn(run[0])));
    let slots: Vec<Bytes> = reads.buffered(READS_AT_ONCE).try_collect().await?;
    let blocks = slots.iter().flat_map(|slots| slots.chunks(SLOT_BYTES)).map(|slot| &slot[..BLOCK_BYTES]);
    Summary::decode(&blocks.collect::<Vec<_>>().concat()).map_err(|_| IoError::Unreadable)
}

pub async fn replay(volume: &Volume, from: Location, ended: &[Ended]) -> Result<Thin, IoError> {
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
    let (mut slices, mut thin) = (slices.buffered(READS_AT_ONCE), Thin::new());
    while let Some(mut slice) = slices.try_next().await? {
        for (index, record) in (0..).zip(slice.records) {
            match record {
                Record::Block(block) => volume.map.borrow_mut().set_or_defer(block, slice.first.plus(index)),
                Record::Trim(blocks) => volume.unmap(&blocks),
                Record::Pages | Record::Summary => continue,
            }
            volume.upkeep.note_record();
        }
        thin.append(&mut slice.thin);
    }
    Ok(thin)
}

fn in_turn(first: Location) -> ReadOptions {
    ReadOptions::in_turn(first.slot() / READ_SLOTS)
}

async fn read(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    want: ReadOptions,
) -> Result<Bytes, IoError> {
    let _room = window.acquire_many(count).await;
    volume.fetch_surely(first, count, want).await
}

async fn read_slice(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    ended: &[Ended],
) -> Result<Slice, IoError> {
    let end = first.slot() + count;
    let thin_from =
        ended.iter().find(|ended| ended.number == first.extent()).map_or(end, |ended| ended.thin_from);
    let first_thin = Location::new(first.extent(), thin_from.clamp(first.slot(), end));
    let read_unless_empty = async |first, count, want| match count {
        0 => Ok(Bytes::new()),
        _ => read(volume, window, first, count, want).await,
    };
    let (tags, slots) = try_join(
        read_unless_empty(first, first_thin.slot() - first.slot(), in_turn(first).only_tags()),
        read_unless_empty(first_thin, end - first_thin.slot(), in_turn(first)),
    )
    .await?;
    let records = (tags.chunks(TAG_BYTES).map(|tag| Record::tagged(tag, volume.info.id)))
        .chain(slots.chunks(SLOT_BYTES).map(|slot| Record::of(slot, volume.info.id)));
    let records = records.collect::<Option<Vec<Record>>>().ok_or(IoError::Unreadable)?;
    let each = (0..).map(|index| first_thin.plus(index)).zip(slots.chunks(SLOT_BYTES));
    let thin: Thin = each.map(|(at, slot)| (at, slots.slice_ref(slot))).collect();

    // Thin blocks are about to be looked up anyway, and here their leaves are read side by side.
    let may_defer = volume.map.borrow().deferred_blocks() < MAX_DEFERRED_BLOCKS;
    let needs_leaves = |&(index, record): &(u32, &Record)| {
        matches!(record, Record::Trim(_)) || !may_defer || first.slot() + index >= thin_from
    };
    let ranges = (0..).zip(&records).filter(needs_leaves).map(|(_, record)| record.blocks());
    let _holds = volume.hold_each(ranges).await?;
    Ok(Slice { first, records, thin, _holds })
}

/// Reads the leaves that blocks are waiting for. Until then, the blocks that they replaced do not count as garbage.
pub async fn merge_deferred(volume: Rc<Volume>) -> Result<(), IoError> {
    let merge = async |block| {
        let _turn = volume.shared.merges.acquire().await;
        // A leaf that is lost fails the requests that need it, and no others.
        if volume.takes_requests() {
            let _ = volume.locate(block).await;
        }
    };
    loop {
        let waiting = volume.map.borrow().one_deferred_block_per_leaf();
        stream::iter(waiting).for_each_concurrent(MERGES_AT_ONCE, &merge).await;
        volume.upkeep.stir();
        if volume.map.borrow().deferred_blocks() == 0 {
            return Ok(());
        }
        volume.host().sleep(RETRY_UNREADABLE_AFTER).await;
    }
}
