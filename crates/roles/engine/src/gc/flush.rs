//! A flush reads extents of the log, compresses what is live in them, and sorts it in memory.
//!
//! Whatever it does not find is destroyed. So what it has found in each source must come to what the map counts there.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::slot::{self, BLOCK_BYTES, MAX_STORED_SLOTS};
use weir_core::{ExtentNumber, Heat, Root};
use weir_format::extent::{Compressor, Key, Name, Subject};
use weir_format::protection::Revealed;
use weir_format::record::Record;
use weir_format::runs::Rectangle;
use weir_wire::node::Class;

use super::estimates::Sizes;
use super::packing::Entry;
use super::replacing::{Gain, Job, Replacer, Stop, Survivors, step_length};
use crate::cell::SharedCell;
use crate::extents::Location;
use crate::fetch::{Failed, ReadOptions, SLICE_SLOTS};
use crate::map::{BrokenInvariant, Liveness, PassedOver, page};
use crate::scheduler;

/// A flush sorts this much. Of a source that has more, it keeps the lowest keys, and the next flush goes on from there.
pub(super) const FLUSH_BYTES: u64 = 256 << 20;
const SOURCES_AT_ONCE: usize = 16;
/// This is up to 16 MiB, or 4 MiB of each piece if the source is an old stripe.
const READS_AT_ONCE: usize = 16;

thread_local! {
    static COMPRESSOR: RefCell<Compressor> = RefCell::default();
}

struct Source {
    number: ExtentNumber,
    rectangle: Rectangle,
    slices: Vec<(Location, u32)>,
    heat: Vec<Heat>,
    /// What the map counted in it before any of it was read, and whether it had lost slots then.
    live_bytes_before: u64,
    had_lost_slots: bool,
}

struct Flush<'a> {
    replacer: &'a Replacer,
    job: Job,
    root: Root,
    /// The slots that have any part of the root's summary.
    summary_slots: BTreeSet<Location>,
    passed_over: PassedOver,
}

/// What has been found in some slices.
#[derive(Default)]
struct Found {
    entries: Vec<Entry>,
    summary: BTreeMap<Location, Bytes>,
    /// The most that the map can count in each source, as far as it has been read.
    counted_bytes: BTreeMap<ExtentNumber, u64>,
}

impl Replacer {
    /// No checkpoint may delete the sources meanwhile.
    pub(super) async fn flush(&self, job: Job) -> Result<Gain, Stop> {
        let (rectangle, births) = (job.order.rectangle, job.order.rectangle.births());
        let numbers = || {
            Vec::from_iter(
                self.extents
                    .all()
                    .entries_from(births.start)
                    .map(|it| it.number)
                    .take_while(|&it| it < births.end),
            )
        };
        let live_bytes: u64 = numbers().into_iter().map(|it| self.live_bytes(it)).sum();
        let memory = (&self.ownership.cell.shared.memory_for_flushes, SharedCell::MEBIBYTES_FOR_FLUSHES);
        let memory = self.reserve(memory, live_bytes.min(FLUSH_BYTES) * 3 / 2, live_bytes).await;

        let with_rectangle = |number| Some((number, self.extents.rectangle_of(number)?));
        let mut sources = Vec::from_iter(numbers().into_iter().filter_map(with_rectangle));
        sources.retain(|(_, it)| it.overlaps(rectangle));
        let slots_of = |&(number, _): &(_, _)| self.extents.all().entry(number).map_or(0, |it| it.slots);
        let slots: f64 = sources.iter().map(slots_of).map(f64::from).sum();
        let root = self.live_summary();
        let summary_slots = self.extents.with_repeats(root.summary.iter().copied()).into_iter().collect();
        let flush = Flush { replacer: self, job, root, summary_slots, passed_over: PassedOver::default() };
        let (entries, end) = flush.gather(&sources).await?;

        let sizes = Vec::from_iter(entries.iter().map(|it| (it.name.key, it.stored_bytes() as u32)));
        let survivors = Survivors { sources, sizes, end, asked: self.checkpointer.now() };
        let mut entries = entries.into_iter();
        let steps = std::iter::from_fn(move || {
            let count = step_length(entries.as_slice(), |it| it.name.key);
            (count > 0).then(|| Ok(entries.by_ref().take(count).collect()))
        });
        self.replace(job, &memory, survivors, stream::iter(steps)).await?;
        Ok(Gain { log_slots: slots, dead_slots: (slots - (live_bytes / BLOCK_BYTES as u64) as f64).max(0.0) })
    }

    fn live_bytes(&self, source: ExtentNumber) -> u64 {
        self.map.borrow().summary().usage.live_bytes(source)
    }
}

impl Flush<'_> {
    /// Returns the live entries in order, and the key at which they end.
    async fn gather(&self, sources: &[(ExtentNumber, Rectangle)]) -> Result<(Vec<Entry>, Key), Stop> {
        let (replacer, mut end) = (self.replacer, self.job.order.rectangle.keys().end);
        let has_summary = |number| self.summary_slots.iter().any(|at| at.extent() == number);
        let in_use =
            sources.iter().filter(|&&(number, _)| replacer.live_bytes(number) > 0 || has_summary(number));
        let in_use: Vec<Source> =
            stream::iter(in_use).map(|&it| self.open(it)).buffered(SOURCES_AT_ONCE).try_collect().await?;
        let slices = in_use.iter().flat_map(|source| source.slices.iter().map(move |&slice| (source, slice)));
        let mut reads = stream::iter(slices)
            .map(|(source, slice)| self.read(source, slice))
            .buffer_unordered(READS_AT_ONCE);
        let (mut all, mut bytes) = (Found::default(), 0);
        // The simulator has no source that is too large.
        let live_bytes: u64 = in_use.iter().map(|source| replacer.live_bytes(source.number)).sum();
        let most_bytes =
            if replacer.ownership.host.buggify() { FLUSH_BYTES.min(live_bytes / 2) } else { FLUSH_BYTES };
        while let Some(Found { mut entries, summary, counted_bytes }) = reads.try_next().await? {
            entries.retain(|entry| entry.name.key < end);
            bytes += memory_of(&entries);
            all.entries.extend(entries);
            all.summary.extend(summary);
            counted_bytes
                .into_iter()
                .for_each(|(source, bytes)| *all.counted_bytes.entry(source).or_default() += bytes);
            if bytes > most_bytes + most_bytes / 8 {
                let entries = std::mem::take(&mut all.entries);
                (all.entries, end) = replacer
                    .ownership
                    .host
                    .offload_if_large(usize::MAX, move || keep_lowest(entries, most_bytes, end))
                    .await;
                bytes = memory_of(&all.entries);
            }
        }
        for source in &in_use {
            self.check_count(source, all.counted_bytes.get(&source.number).copied().unwrap_or(0))?;
            all.entries
                .extend(self.summary_in(source, &all.summary)?.into_iter().filter(|it| it.name.key < end));
        }
        let mut entries = all.entries;
        let cost = entries.len() * size_of::<Entry>();
        let sort = move || {
            entries.sort_unstable_by_key(|entry| entry.name);
            entries
        };
        Ok((replacer.ownership.host.offload_if_large(cost, sort).await, end))
    }

    async fn open(&self, (number, rectangle): (ExtentNumber, Rectangle)) -> Result<Source, Stop> {
        let reader = &self.replacer.extent_reader;
        let failed = |failure| Failed { at: Location::new(number, 0), failure };
        let slices =
            self.replacer.read(number, async || reader.slices_of(number).await.map_err(failed)).await?;
        let heat = reader.heat_of_extent(number).await;
        let (live_bytes_before, had_lost_slots) =
            (self.replacer.live_bytes(number), self.has_lost_slots(number));
        Ok(Source { number, rectangle, slices, heat, live_bytes_before, had_lost_slots })
    }

    fn has_lost_slots(&self, source: ExtentNumber) -> bool {
        self.replacer.extents.has_lost(Location::new(source, 0), MAX_STORED_SLOTS)
    }

    async fn read(&self, source: &Source, (first, count): (Location, u32)) -> Result<Found, Stop> {
        let Replacer { ownership, extent_reader, map, scheduler, accounting, .. } = self.replacer;
        let wanted = accounting.dead_slots.borrow().others_among(first, count);
        let Some((&from, &last)) = wanted.first().zip(wanted.last()) else { return Ok(Found::default()) };
        let (at, cost) = (|slot| Location::new(source.number, slot), SLICE_SLOTS.min(wanted.len() as u32));
        let _permit = scheduler.admit(scheduler::Class::CleaningRead, cost, self.job.urgency).await;
        self.replacer.keep_to_flood_limit(slot::bytes_of(cost)).await;
        let attempt = async || {
            if let Some(read) = extent_reader.fetch_sparsely(source.number, &wanted).await {
                return Ok(wanted.iter().zip(0..).map(|(&slot, nth)| (at(slot), read.only(nth))).collect());
            }
            let (first, count) = (at(from), last + 1 - from);
            let read =
                extent_reader.fetch_remaining(first, count, ReadOptions::plain(Class::Background)).await;
            read.map_err(|failure| Failed { at: first, failure })
        };
        let slots = self.replacer.read(source.number, attempt).await?;
        let mut found = Found::default();
        let named =
            self.names_in(&slots, &mut found.summary).ok_or_else(|| self.replacer.hold(source.number))?;
        let verdicts = map.liveness_of(named.iter().map(|&(name, _)| name), &self.passed_over).await?;
        let (counted_bytes, mut entries) =
            (found.counted_bytes.entry(source.number).or_default(), Vec::new());
        for ((name, bytes), verdict) in named.into_iter().zip(verdicts) {
            *counted_bytes +=
                if verdict == Liveness::Dead { 0 } else { Sizes::of(name.key, bytes.len()).plain_bytes };
            if verdict == Liveness::Live && source.rectangle.contains(name) {
                let on_flash = source.heat.get(name.born.slot() as usize).copied().unwrap_or(Heat::COLD);
                entries.push(Entry {
                    name,
                    heat: self.replacer.heat_of(name, on_flash),
                    stored: [bytes, Bytes::new()],
                });
            }
        }
        let (compresses, read_bytes) = (ownership.limits.info().compresses(), slots.len() * BLOCK_BYTES);
        // The rest of the slice must fit in the memory that is reserved.
        let may_keep_slice = self.replacer.live_bytes(source.number) <= FLUSH_BYTES;
        let cost = entries.len() * BLOCK_BYTES * if compresses { 16 } else { 1 };
        let shrink = move || shrink(entries, compresses, may_keep_slice.then_some(read_bytes));
        found.entries = ownership.host.offload_if_large(cost, shrink).await;
        ownership.host.yield_now().await;
        Ok(found)
    }

    /// Returns the blocks and the pages in the slots, or `None` if a slot of pages is malformed. Trims and fragments are in
    /// the checkpoint.
    fn names_in(
        &self,
        slots: &[(Location, Revealed)],
        summary: &mut BTreeMap<Location, Bytes>,
    ) -> Option<Vec<(Name, Bytes)>> {
        let mut named = Vec::with_capacity(slots.len());
        let creator = slots.first().map(|&(at, _)| self.replacer.extents.creator_of(at.extent()));
        for &(born, ref slot) in slots {
            let block = slot.block(0);
            match slot.record(0, creator?) {
                Some(Record::Block(address)) => named.push((Name::block(address, born), block.into())),
                Some(Record::Pages) => {
                    for (key, bytes) in page::split(&block).ok()? {
                        named.push((Name { key: key.to_key(), born }, block.slice(bytes).into()));
                    }
                }
                Some(Record::Summary) if self.summary_slots.contains(&born) => {
                    _ = summary.insert(born, block.detached().into())
                }
                _ => {}
            }
        }
        Some(named)
    }

    /// The count can only have fallen since the source's slots were looked at. Where some could not be, each block that has died
    /// since would excuse a lost one, so the count from before must have been found.
    fn check_count(&self, source: &Source, found_bytes: u64) -> Result<(), Stop> {
        let (Replacer { ownership, map, .. }, number) = (self.replacer, source.number);
        let has_gaps = source.had_lost_slots || self.has_lost_slots(number);
        let counted_bytes =
            if has_gaps { source.live_bytes_before } else { self.replacer.live_bytes(number) };
        if counted_bytes <= found_bytes {
            return Ok(());
        }
        if !has_gaps && !map.borrow().summary().is_overcounted() {
            ownership.report_bug(BrokenInvariant::ExtentMiscounted(number));
        }
        Err(self.replacer.hold(number))
    }

    /// Returns the parts of the summary that were born in a source, from whichever of their repeats have been `read`.
    fn summary_in(&self, source: &Source, read: &BTreeMap<Location, Bytes>) -> Result<Vec<Entry>, Stop> {
        let mut entries = Vec::new();
        for places in (0..self.root.summary_slots()).map(|nth| self.root.places_of(nth)) {
            for name in places.clone().map(Name::summary).filter(|&name| source.rectangle.contains(name)) {
                let repeats = self.replacer.extents.with_repeats(places.clone());
                let part = repeats
                    .iter()
                    .find_map(|at| read.get(at))
                    .ok_or_else(|| self.replacer.hold(source.number))?;
                entries.push(Entry { name, heat: Heat::COLD, stored: [part.clone(), Bytes::new()] });
            }
        }
        Ok(shrink(entries, self.replacer.ownership.limits.info().compresses(), None))
    }
}

fn memory_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| (entry.stored_bytes() + size_of::<Entry>()) as u64).sum()
}

/// Compresses the entries of one slice. Raw ones stay in the slice's buffer, of so many bytes, if they fill most of it.
fn shrink(mut entries: Vec<Entry>, compresses: bool, slice_bytes: Option<usize>) -> Vec<Entry> {
    let mut raw = Vec::new();
    COMPRESSOR.with_borrow_mut(|compressor| {
        for Entry { name, stored: [stored, _], .. } in &mut entries {
            let is_block = matches!(name.key.subject(), Subject::Block(_) | Subject::Summary(_));
            let block = stored.first_chunk().filter(|_| is_block && compresses);
            match block.map(|block| compressor.compress(block)).filter(|it| it.len() < BLOCK_BYTES) {
                Some(frame) => *stored = Bytes::copy_from_slice(frame),
                None => raw.push(stored),
            }
        }
    });
    if slice_bytes.is_none_or(|bytes| raw.iter().map(|it| it.len()).sum::<usize>() < bytes / 4 * 3) {
        raw.into_iter().for_each(|stored| *stored = Bytes::copy_from_slice(stored));
    }
    entries
}

/// Keeps the entries with the lowest keys, up to so many bytes, and returns the key at which they then end.
fn keep_lowest(mut entries: Vec<Entry>, most_bytes: u64, end: Key) -> (Vec<Entry>, Key) {
    entries.sort_unstable_by_key(|entry| entry.name);
    let mut bytes = 0;
    let is_too_much = |entry: &&Entry| {
        bytes += memory_of(std::slice::from_ref(entry));
        bytes > most_bytes && entry.name.key > entries[0].name.key
    };
    let end = entries.iter().find(is_too_much).map_or(end, |entry| entry.name.key);
    entries.retain(|entry| entry.name.key < end);
    (entries, end)
}
