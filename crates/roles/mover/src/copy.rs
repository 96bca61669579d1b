//! Copies what a source has and a sink lacks. Every kind of shipment that moves data goes through here.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};

use crate::job::Job;
use crate::mover::Result;
use crate::section::{Blocks, Parcel, SECTION_BYTES};

/// Changes are listed for this many sections at a time, which is 1 GiB.
pub const SECTIONS_PER_WINDOW: u64 = 64;
const SECTIONS_IN_FLIGHT: usize = 8;
/// A crash costs about this much work.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// A save that is slow is made less often, so that it takes a small part of the time.
const WORK_PER_SAVE: u32 = 10;

/// Something that never changes.
pub trait Source {
    /// Returns at least the blocks that differ from what the sink began with.
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>>;
    /// It may leave out blocks of zeros only if the sink began with nothing.
    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel>;
}

pub trait Sink {
    type Plan;

    /// Returns the blocks that it needs of a section, which are at least those that have changed.
    async fn plan(&self, section: u64, changed: Blocks) -> Result<(Blocks, Self::Plan)>;
    /// A section may be written again, also by another mover at the same time.
    async fn write(&self, section: u64, plan: Self::Plan, parcel: Parcel) -> Result<()>;
    /// Makes all the sections below this one durable. They have been written.
    async fn save(&self, section: u64) -> Result<()>;
}

/// The `range` begins with a section, or is empty. All of it is durable when this returns.
pub async fn copy(job: &Job, source: &impl Source, sink: &impl Sink, range: Range<u64>) -> Result<()> {
    let Job { mover, progress, .. } = job;
    let (first, end) = (range.start.div_ceil(SECTION_BYTES), range.end.div_ceil(SECTION_BYTES));
    let (host, next) = (&mover.host, Cell::new(first));
    let list = async |start: u64| {
        let sections = start..end.min(start + SECTIONS_PER_WINDOW);
        let mut changes = source.changes(sections.clone()).await?;
        Ok(stream::iter(
            sections.map(move |section| Ok((section, changes.remove(&section).unwrap_or_default()))),
        ))
    };
    let copy_section = async |(section, changed)| {
        let (mut _memory, first_bytes) = (job.place_for(&changed).await, job.bytes_for(&changed));
        let (wanted, plan) = sink.plan(section, changed).await?;
        if job.bytes_for(&wanted) > first_bytes {
            drop(_memory);
            _memory = job.place_for(&wanted).await;
        }
        if !wanted.is_empty() {
            let parcel = source.read(section, &wanted).await?;
            let bytes = parcel.values().map(|block| block.len() as u64).sum::<u64>();
            [&mover.copied_bytes, &progress.read_bytes].iter().for_each(|sum| sum.update(|sum| sum + bytes));
            sink.write(section, plan, parcel).await?;
        }
        Ok(section)
    };
    let copying = async {
        let sections =
            stream::iter((first..end).step_by(SECTIONS_PER_WINDOW as usize)).then(&list).try_flatten();
        let mut copied = pin!(sections.map_ok(&copy_section).try_buffered(SECTIONS_IN_FLIGHT));
        while let Some(section) = copied.try_next().await? {
            next.set(section + 1);
            progress.done_bytes.set(range.end.min(next.get() * SECTION_BYTES));
            if next.get().is_multiple_of(SECTIONS_PER_WINDOW) {
                host.yield_now().await;
            }
        }
        Ok(())
    };
    let save = async || {
        let section = next.get();
        if section > first.max(progress.saved_bytes.get().div_ceil(SECTION_BYTES)) {
            sink.save(section).await?;
            progress.saved_bytes.set(range.end.min(section * SECTION_BYTES));
        }
        Ok(())
    };
    let saving = async {
        let mut pause = SAVE_EVERY;
        loop {
            host.sleep(pause).await;
            let began = host.now();
            save().await?;
            pause = SAVE_EVERY.max((host.now() - began) * WORK_PER_SAVE);
        }
    };
    match select(pin!(copying), pin!(saving)).await {
        Either::Left((copied, _)) => copied?,
        Either::Right((failed, _)) => return Result::<Infallible>::map(failed, |never| match never {}),
    }
    save().await
}

/// A verification reads everything, and keeps nothing.
pub struct Nowhere;

impl Sink for Nowhere {
    type Plan = ();

    async fn plan(&self, _: u64, changed: Blocks) -> Result<(Blocks, ())> {
        Ok((changed, ()))
    }

    async fn write(&self, _: u64, (): (), _: Parcel) -> Result<()> {
        Ok(())
    }

    async fn save(&self, _: u64) -> Result<()> {
        Ok(())
    }
}
