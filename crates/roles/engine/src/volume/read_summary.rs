//! Reads the summary of a checkpoint, each part from whichever of its repeats can supply it.

use std::ops::Range;

use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_format::protection::Plain;

use super::Volume;
use super::recover::RecoveryError;
use super::replay::{READ_SLOTS, READS_AT_ONCE, SLOTS_AT_ONCE, in_turn};
use crate::error::IoError;
use crate::map::{Root, Summary};

pub async fn read_summary(volume: &Volume, root: &Root) -> Result<Summary, RecoveryError> {
    let _permit = volume.scheduler.admit_metadata(volume.ownership.info.size_bytes).await;
    let (parts, window) = (Vec::from_iter(0..root.summary_slots()), Semaphore::new(SLOTS_AT_ONCE));
    let runs = parts.chunk_by(|&one, &next| root.repeats().all(|slots| slots[one].plus(1) == slots[next]));
    let runs = runs.flat_map(|run| run.chunks(READ_SLOTS as usize)).map(|run| run[0]..run[0] + run.len());
    let reads = stream::iter(runs).map(async |run| {
        let _room = window.acquire_many(run.len() as u32).await;
        read_run(volume, root, run).await
    });
    let blocks: Vec<Plain> = reads.buffered(READS_AT_ONCE).try_concat().await?;
    Ok(Summary::decode(&blocks.concat())?)
}

/// Reads parts that lie in a row in every repeat. A run that fails is halved, and for a single slot all repeats are tried
/// until one is read or all are known to be lost.
async fn read_run(volume: &Volume, root: &Root, run: Range<usize>) -> Result<Vec<Plain>, IoError> {
    let (reader, mut unread, mut slots) = (&volume.extent_reader, vec![run], Vec::new());
    while let Some(run) = unread.pop() {
        let first = root.summary[run.start];
        match reader.fetch_summary(first, run.len() as u32, in_turn(volume, first)).await {
            Ok(read) => slots.extend(read),
            Err(_) if run.len() > 1 => {
                let middle = run.start.midpoint(run.end);
                unread.extend([middle..run.end, run.start..middle]);
                continue;
            }
            Err(_) => {
                let read = |at| Box::pin(reader.fetch_summary_with_retries(at, in_turn(volume, at)));
                let places = volume.extents.with_repeats(root.places_of(run.start));
                slots.extend(select_ok(places.into_iter().map(read)).await?.0);
            }
        }
        volume.ownership.note_progress();
    }
    Ok(slots)
}
