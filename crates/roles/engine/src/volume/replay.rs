//! Brings the map up to date from a checkpoint and the log after it.
//!
//! Only the tags are fetched. The tails of all the volumes of a dead gateway may be gigabytes, and their clients are
//! waiting. There are two exceptions. Slots that may lack a copy are fetched whole, since they must be written again.
//! The records of partial blocks are fetched last, if nothing has replaced them.
//!
//! A tail of random writes touches more pages than can be read in a second, so a replayed block waits in the map for
//! its leaf, which is read when a request needs it, or else in the background.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_core::Heat;
use weir_format::protection::Revealed;
use weir_format::record::{MAX_TRIM_BLOCKS, Record};
use weir_wire::types::Origin;

use super::Volume;
use super::recover::RecoveryError;
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::{Failure, ReadOptions};
use crate::log::{Ended, Loss};
use crate::map::{LeafPin, OutOfReach, Root};

/// A tail lies on one spindle of each copy, so the copies take turns. Each read is short enough not to seem late.
pub(super) const READ_SLOTS: u32 = 512;
pub(super) const SLOTS_AT_ONCE: usize = 3 * READ_SLOTS as usize;
/// Small extents make small reads, so many may be needed to fill the window.
pub(super) const READS_AT_ONCE: usize = 16;
/// This is several tails' worth. It is reached only after several owners in a row have failed soon after their
/// recovery, and then replay reads the leaves.
const MAX_DEFERRED_BLOCKS: usize = 1 << 16;

/// A slice that is lost is read again after the controller has been asked about it this many times.
const ASKINGS_PER_READ: u32 = 10;

/// Records of partial blocks that are no further apart than this many slots are fetched with one read.
const MAX_GAP_SLOTS: u32 = 64;

/// The records of partial blocks that nothing later in the log has replaced so far, by block.
#[derive(Default)]
struct LivePartials(BTreeMap<u64, Vec<(Location, Range<u64>)>>);

impl LivePartials {
    fn note(&mut self, at: Location, record: &Record) {
        if let Record::Partial(bytes) = record {
            let of_block = self.0.entry(bytes.start / BLOCK).or_default();
            of_block.retain(|(_, earlier)| earlier.start < bytes.start || earlier.end > bytes.end);
            of_block.push((at, bytes.clone()));
        } else {
            self.0.extract_if(record.blocks(), |_, _| true).for_each(drop);
        }
    }

    fn in_log_order(self) -> Vec<(Location, Range<u64>)> {
        let mut records: Vec<_> = self.0.into_values().flatten().collect();
        records.sort_unstable_by_key(|&(at, _)| at);
        records
    }
}

/// Replayed slots that may lack their full count of copies.
pub type UnderReplicated = Vec<(Location, Revealed)>;

/// Records that are ready to enter the map.
struct Slice {
    first: Location,
    records: Vec<Record>,
    under_replicated: UnderReplicated,
    _pins: Vec<LeafPin>,
}

pub async fn replay(
    volume: &Volume,
    loss: &Loss,
    root: &Root,
    ended: &[Ended],
) -> Result<UnderReplicated, RecoveryError> {
    let from = root.replay_from;
    if volume.ownership.info.shared {
        volume.replayed.borrow_mut().begin(from);
    }
    let mut reads = Vec::new();
    for extent in
        volume.extents.all().entries().filter(|e| e.origin == Origin::Log && e.number >= from.extent())
    {
        let start = if extent.number == from.extent() { from.slot() } else { 0 };
        for at in (start..extent.slots).step_by(READ_SLOTS as usize) {
            reads.push((Location::new(extent.number, at), READ_SLOTS.min(extent.slots - at)));
        }
    }
    // A repeat of the summary that cannot be read must not be taken for a lost write.
    reads = without(&BTreeSet::from_iter(volume.extents.with_repeats(root.summary.iter().copied())), reads);
    if reads.iter().any(|&(first, count)| volume.extents.has_lost(first, count)) {
        reads = without(&Box::pin(volume.map.lost_slots_of_pages(from)).await?, reads);
    }
    let window = Semaphore::new(SLOTS_AT_ONCE);
    let slices = stream::iter(reads)
        .map(|(first, count)| read_what_is_left(volume, loss, &window, first, count, ended))
        .buffered(READS_AT_ONCE)
        .map_ok(|slices| stream::iter(slices).map(Ok::<_, RecoveryError>));
    let (mut slices, mut under_replicated) = (slices.try_flatten(), UnderReplicated::new());
    let (mut partials, mut trimmed_blocks) = (LivePartials::default(), 0);
    while let Some(mut slice) = slices.try_next().await? {
        for (index, record) in (0..).zip(slice.records) {
            let at = slice.first.plus(index);
            // The volume was grown after its backup. Space that it gains again, or that a clone gains, must read as zeros.
            if loss.is_from_backup(at.extent()) && record.blocks().start >= volume.ownership.blocks() {
                continue;
            }
            partials.note(at, &record);
            volume.replayed.borrow_mut().note(at, &record);
            match record {
                Record::Block(block) => drop(volume.map.borrow_mut().set_or_defer(block, at)),
                Record::Partial(_) => {}
                Record::Trim(blocks) => {
                    if loss.has_occurred() {
                        let with_leaves = volume.map.borrow_mut().defer_trim(&blocks);
                        with_leaves.iter().for_each(|blocks| volume.unmap(blocks));
                    } else {
                        volume.unmap(&blocks);
                    }
                    trimmed_blocks += blocks.end - blocks.start;
                }
                Record::Pages | Record::Summary => continue,
            }
            volume.checkpointer.note_records(1);
            // That many take tens of milliseconds, and the gateway must renew its lease and serve others meanwhile.
            if trimmed_blocks >= MAX_TRIM_BLOCKS {
                trimmed_blocks = 0;
                volume.ownership.note_progress();
                volume.ownership.host.yield_now().await;
            }
        }
        under_replicated.append(&mut slice.under_replicated);
    }
    replay_partials(volume, &window, &partials.in_log_order()).await?;
    Ok(under_replicated)
}

/// Cuts the reads, each of which is a first slot and a count, so that they leave out these slots.
fn without(slots: &BTreeSet<Location>, reads: Vec<(Location, u32)>) -> Vec<(Location, u32)> {
    let mut parts = Vec::new();
    for (mut first, count) in reads {
        let end = first.plus(count);
        for &stop in slots.range(first..end).chain([&end]) {
            parts.extend((first < stop).then(|| (first, stop.slot() - first.slot())));
            first = stop.plus(1);
        }
    }
    parts
}

async fn replay_partials(
    volume: &Volume,
    window: &Semaphore,
    records: &[(Location, Range<u64>)],
) -> Result<(), RecoveryError> {
    let slice_of = |at: Location| (at.extent(), at.slot() / READ_SLOTS);
    let groups = records.chunk_by(|(one, _), (next, _)| {
        slice_of(*one) == slice_of(*next) && next.slot() - one.slot() <= MAX_GAP_SLOTS
    });
    let reads = stream::iter(groups).map(async |group| {
        let (first, last) = (group[0].0, group[group.len() - 1].0);
        let slots = read(volume, window, first, last.slot() - first.slot() + 1, in_turn(volume, first)).await;
        slots.map(|slots| (group, first, slots))
    });
    let mut reads = reads.buffered(READS_AT_ONCE);
    while let Some((group, first, slots)) = reads.try_next().await? {
        for (at, bytes) in group {
            let nth = at.slot() - first.slot();
            if slots.record(nth, volume.ownership.info.id) != Some(Record::Partial(bytes.clone())) {
                return Err(RecoveryError::Malformed);
            }
            volume.apply_partial(bytes, &slots.block(nth), at.extent());
        }
    }
    Ok(())
}

pub(super) fn in_turn(volume: &Volume, first: Location) -> ReadOptions {
    volume.extent_reader.options_for_map(first, Heat::COLD).rotated(first.slot() / READ_SLOTS)
}

async fn read(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    options: ReadOptions,
) -> Result<Revealed, IoError> {
    let _room = window.acquire_many(count).await;
    volume.extent_reader.fetch_with_retries(first, count, options).await
}

/// Reads a slice. If no piece can supply some of it, this waits until one can, or until an operator has accepted the
/// loss, and then leaves those slots out. So it does if a leaf is lost that the slice changes. A trim is deferred
/// there, and its blocks give errors like the leaf's others unless it returns.
async fn read_what_is_left(
    volume: &Volume,
    loss: &Loss,
    window: &Semaphore,
    first: Location,
    count: u32,
    ended: &[Ended],
) -> Result<Vec<Slice>, RecoveryError> {
    let (ownership, mut is_repeat) = (&volume.ownership, false);
    let why = "cannot be attached, since it has lost writes that came after its last checkpoint";
    'accepted: loop {
        match read_slice(volume, window, first, count, ended, None).await {
            // With disks that have returned, the open extents may turn out to end elsewhere.
            Err(RecoveryError::Lost) if is_repeat && !ended.is_empty() => {
                return Err(RecoveryError::Interrupted);
            }
            Err(RecoveryError::Lost) => is_repeat = true,
            outcome => return outcome.map(|slice| vec![slice]),
        }
        for _ in 0..ASKINGS_PER_READ {
            if loss.is_accepted(ownership, first.extent(), why).await {
                break 'accepted;
            }
            ownership.host.sleep(Loss::ASK_EVERY).await;
        }
    }
    // The layout is up to date, and has just been refused many times, so one more refusal is believed.
    let is_left = async |at: Location| {
        let _room = window.acquire().await;
        let tag = volume.extent_reader.fetch_tags(at, 1, in_turn(volume, at)).await;
        !matches!(tag, Err(Failure::Gone | Failure::Damaged))
    };
    let probes = stream::iter(0..count).map(|index| is_left(first.plus(index)));
    let are_left: Vec<bool> = probes.buffered(READS_AT_ONCE).collect().await;
    let (mut slices, mut at) = (Vec::new(), first);
    for run in are_left.chunk_by(|one, next| one == next) {
        if run[0] {
            slices.push(read_slice(volume, window, at, run.len() as u32, ended, Some(loss)).await?);
        }
        at = at.plus(run.len() as u32);
    }
    ownership.note_progress();
    Ok(slices)
}

async fn read_slice(
    volume: &Volume,
    window: &Semaphore,
    first: Location,
    count: u32,
    ended: &[Ended],
    accepted: Option<&Loss>,
) -> Result<Slice, RecoveryError> {
    let end = first.slot() + count;
    let under_replicated_from = ended
        .iter()
        .find(|ended| ended.number == first.extent())
        .map_or(end, |ended| ended.under_replicated_from);
    let first_in_full = Location::new(first.extent(), under_replicated_from.clamp(first.slot(), end));
    let read_tags = async |count| match count {
        0 => Ok(Vec::new()),
        _ => {
            let _room = window.acquire_many(count).await;
            volume.extent_reader.fetch_tags_with_retries(first, count, in_turn(volume, first)).await
        }
    };
    let read_slots = async |count| match count {
        0 => Ok(Revealed::default()),
        _ => read(volume, window, first_in_full, count, in_turn(volume, first)).await,
    };
    let (tags, slots) =
        try_join(read_tags(first_in_full.slot() - first.slot()), read_slots(end - first_in_full.slot()))
            .await?;
    let tags = tags.into_iter().chain((0..slots.count()).map(|nth| slots.tag(nth)));
    let records = tags.map(|tag| Record::tagged(&tag, volume.ownership.info.id));
    let records = records.collect::<Option<Vec<Record>>>().ok_or(RecoveryError::Malformed)?;
    let under_replicated = (0..slots.count()).map(|nth| (first_in_full.plus(nth), slots.only(nth))).collect();

    let may_defer = volume.map.borrow().deferred_blocks() < MAX_DEFERRED_BLOCKS;
    let needs_leaves = |record: &&Record| match record {
        Record::Block(_) => !may_defer,
        Record::Trim(_) => true,
        Record::Partial(_) | Record::Pages | Record::Summary => false,
    };
    let ranges = records.iter().filter(needs_leaves).map(Record::blocks);
    let _pins = match accepted {
        None => volume.map.pin_each(ranges).await?,
        Some(loss) => volume.map.pin_what_is_left(ranges, &loss.pages, OutOfReach::Await).await?,
    };
    Ok(Slice { first, records, under_replicated, _pins })
}
