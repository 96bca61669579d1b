//! A merge copies what is live in some runs into one, in order of key, and decompresses nothing.
//!
//! It first goes through the sources' indexes and asks the map. So it knows how much room it needs before it reads any data, and
//! reads only the slots that have something live.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use weir_core::slot::BLOCK_BYTES;
use weir_core::{Geometry, Heat, Scheme};
use weir_format::extent::{ColdExtent, Key, Name, Place, Subject};
use weir_format::protection::Revealed;
use weir_format::runs::Cause;
use weir_wire::node::{Class, MAX_CALL_SLOTS};
use weir_wire::types::lost_slots::Harm;

use super::counting::Cursor;
use super::packing::Entry;
use super::replacing::{ENTRIES_PER_STEP, Gain, Job, Replacer, Stop, Survivors, step_length};
use crate::cell::SharedCell;
use crate::extents::{ColdEntry, Location};
use crate::fetch::ReadOptions;
use crate::map::{Liveness, PassedOver};

/// Where outputs are small, one pass over the indexes serves as many of them as hold this much.
const PASS_BYTES: u64 = 256 << 20;
/// However well they compress, a pass takes no more entries than this, whose list takes 48 MiB.
const MOST_ENTRIES: usize = 1 << 20;
/// A spindle passes over this many dead slots in the time of a seek.
const MOST_SKIPPED_SLOTS: u32 = 256;
const READS_AT_ONCE: usize = 8;

#[derive(Clone, Copy)]
struct Survivor {
    name: Name,
    /// There is none if the entry is lost for good.
    place: Option<Place>,
    /// This is an index among the cursors.
    source: usize,
}

impl Survivor {
    fn slots(self) -> Range<u32> {
        self.place.map_or(0..0, Place::slots)
    }

    fn stored_bytes(self) -> u32 {
        self.place.map_or(0, Place::stored_bytes)
    }
}

/// Slots of one source that lie near each other in one piece, in rising order.
struct Read {
    source: usize,
    slots: Vec<u32>,
}

impl Read {
    /// Returns the slots with the dead ones between them.
    fn range(&self) -> Range<u32> {
        self.slots[0]..self.slots[self.slots.len() - 1] + 1
    }
}

struct Merge<'a> {
    replacer: &'a Replacer,
    job: Job,
    cursors: Vec<Cursor>,
}

impl Replacer {
    pub(super) async fn merge(&self, job: Job) -> Result<Gain, Stop> {
        let sources = || {
            self.extents.cold_entries().into_iter().filter(|it| it.rectangle.overlaps(job.order.rectangle))
        };
        let slots_of = |source: ColdEntry, most: u32| {
            u64::from(source.extent.shape.slots().min(most)) * BLOCK_BYTES as u64
        };
        let first_of_runs =
            sources().filter(|it| it.rectangle.keys().start <= job.order.rectangle.keys().start);
        let buffers = first_of_runs.map(|it| slots_of(it, MAX_CALL_SLOTS)).sum::<u64>();
        let all_bytes = sources().map(|it| slots_of(it, u32::MAX)).sum::<u64>();
        let ahead = (2 * READS_AT_ONCE * MAX_CALL_SLOTS as usize * BLOCK_BYTES) as u64;
        let memory = (&self.ownership.cell.shared.memory_for_merges, SharedCell::MEBIBYTES_FOR_MERGES);
        let memory = self.reserve(memory, all_bytes.min(buffers + ahead), all_bytes).await;

        let cursor = |source| Cursor::new(source, &self.accounting);
        let mut merge = Merge { replacer: self, job, cursors: sources().map(cursor).collect() };
        let (survivors, end, dead_bytes) = merge.find_survivors().await?;
        let asked = self.checkpointer.now();
        if !merge.is_worthwhile(end) && !survivors.is_empty() {
            return Ok(Gain::default());
        }
        let sources =
            Vec::from_iter(merge.cursors.iter().map(|it| (it.source.extent.id.number, it.source.rectangle)));
        let sizes = survivors.iter().map(|it| (it.name.key, it.stored_bytes())).collect();
        let heat_of = async |it: &Cursor| match it.has_found_live_entries() {
            false => Vec::new(),
            true => self.extent_reader.heat_of_extent(it.source.extent.id.number).await,
        };
        let heat = join_all(merge.cursors.iter().map(heat_of)).await;
        self.replace(
            job,
            &memory,
            Survivors { sources, sizes, end, asked },
            merge.entries(&survivors, &heat),
        )
        .await?;
        Ok(Gain { log_slots: 0.0, dead_slots: dead_bytes as f64 / BLOCK_BYTES as f64 })
    }

    /// Takes in what a survey has been told of the slots that nothing can bring back.
    pub fn note_harms(&self, harms: &[Harm]) {
        let hopeless = harms.iter().filter(|harm| !harm.has_hope && harm.extent.is_cold());
        self.hopeless.replace(hopeless.map(|harm| (harm.extent, harm.slots.clone())).collect());
    }

    fn is_hopeless(&self, extent: ColdExtent, place: Place) -> bool {
        self.hopeless.borrow().get(&extent.id.number).is_some_and(|lost| {
            place.slots().any(|slot| {
                lost.contains(slot) && extent.shape.twin_of(slot).is_none_or(|twin| lost.contains(twin))
            })
        })
    }
}

impl Merge<'_> {
    /// Returns the live entries in order, the key at which they end, and the stored bytes of the dead ones among them.
    async fn find_survivors(&mut self) -> Result<(Vec<Survivor>, Key, u64), Stop> {
        let (replacer, keys) = (self.replacer, self.job.order.rectangle.keys());
        let first_of_runs =
            self.cursors.iter_mut().filter(|it| it.source.rectangle.keys().start <= keys.start);
        try_join_all(first_of_runs.map(|cursor| cursor.peek(replacer))).await?;
        // A source is listed by its first key, and with no birth, until it has been looked into.
        let first_keys = self.cursors.iter().map(|it| it.source.rectangle.keys().start);
        let mut next =
            BinaryHeap::from_iter(first_keys.zip(0..).map(|(key, source)| Reverse((key, None, source))));
        let summary = BTreeSet::from_iter(replacer.live_summary().summary);
        let outputs =
            if replacer.ownership.host.buggify() { 1 } else { PASS_BYTES / replacer.output_bytes() };
        let most_bytes = replacer.output_bytes() * outputs.max(1);
        let (mut survivors, mut live_bytes, mut dead_bytes) = (Vec::new(), 0, 0);
        let (mut step, passed_over) = (Vec::<Survivor>::new(), PassedOver::default());
        while !next.is_empty() && live_bytes < most_bytes && survivors.len() < MOST_ENTRIES {
            while let Some(&Reverse((key, born, source))) = next.peek()
                && (step.len() < ENTRIES_PER_STEP || step[step.len() - 1].name.key == key)
            {
                next.pop();
                let cursor: &mut Cursor = &mut self.cursors[source];
                let entry = born.and_then(|_| cursor.pop());
                let unless_lost =
                    |place| Some(place).filter(|&it| !replacer.is_hopeless(cursor.source.extent, it));
                step.extend(entry.map(|(name, place)| Survivor { name, place: unless_lost(place), source }));
                next.extend(
                    cursor.peek(replacer).await?.map(|name| Reverse((name.key, Some(name.born), source))),
                );
            }
            let verdicts = replacer.map.liveness_of(step.iter().map(|it| it.name), &passed_over).await?;
            for (entry @ Survivor { name, source, .. }, verdict) in step.drain(..).zip(verdicts) {
                let is_stale_summary =
                    matches!(name.key.subject(), Subject::Summary(_)) && !summary.contains(&name.born);
                self.cursors[source].tally(name, entry.stored_bytes(), verdict);
                if verdict == Liveness::Live && !is_stale_summary {
                    live_bytes += u64::from(entry.stored_bytes());
                    survivors.push(entry);
                } else {
                    dead_bytes += u64::from(entry.stored_bytes());
                }
            }
            replacer.ownership.host.yield_now().await;
        }
        Ok((survivors, next.peek().map_or(keys.end, |&Reverse((key, ..))| key), dead_bytes))
    }

    /// Notes what has been found in the sources that lie before the `end`. Returns false if a run was to be rewritten for garbage
    /// that is not in this part of it.
    fn is_worthwhile(&self, end: Key) -> bool {
        let (accounting, order) = (&self.replacer.accounting, self.job.order);
        let (kept, mut expected_bytes, mut found_bytes) = (accounting.measure().0, 0, 0);
        let counted = Vec::from_iter(self.cursors.iter().filter(|it| it.source.rectangle.keys().end <= end));
        for cursor in &counted {
            let at = kept.binary_search_by_key(&cursor.source.rectangle, |it| it.source.rectangle);
            expected_bytes += at.map_or(0, |at| kept[at].dead_entry_bytes);
            found_bytes += cursor.dead().stored_bytes;
        }
        let is_one_run =
            self.cursors.iter().all(|it| it.source.rectangle.births() == order.rectangle.births());
        let is_futile = order.cause == Cause::Garbage && is_one_run && 2 * found_bytes < expected_bytes;
        for cursor in counted {
            if is_futile {
                let (number, now) = (cursor.source.extent.id.number, self.replacer.ownership.host.now());
                accounting.estimates.borrow_mut().trust(number, now);
            }
            cursor.note_count(accounting);
        }
        !is_futile
    }

    /// Returns the reads that the survivors take, in the order in which they are first needed.
    fn plan_reads(&self, survivors: &[Survivor]) -> Vec<Read> {
        // For each source this has its latest read, and the slot before which that must end.
        let (mut reads, mut latest) = (Vec::<Read>::new(), vec![None::<(usize, u32)>; self.cursors.len()]);
        for &survivor @ Survivor { source, .. } in survivors {
            let number = self.cursors[source].source.extent.id.number;
            let may_skip = |Range { start, end }| {
                end <= start
                    || (end - start < MOST_SKIPPED_SLOTS
                        && !self.replacer.extents.has_lost(Location::new(number, start), end - start))
            };
            for slot in survivor.slots() {
                match latest[source] {
                    Some((nth, limit)) if slot < limit && may_skip(reads[nth].range().end..slot) => {
                        let is_new = slot >= reads[nth].range().end;
                        reads[nth].slots.extend(is_new.then_some(slot));
                    }
                    _ => {
                        latest[source] = Some((reads.len(), slot + self.slots_in_a_row(source, slot)));
                        reads.push(Read { source, slots: vec![slot] });
                    }
                }
            }
        }
        reads
    }

    fn slots_in_a_row(&self, source: usize, first: u32) -> u32 {
        let extent = self.cursors[source].source.extent;
        match self.replacer.extents.all().entry(extent.id.number).map(|entry| entry.scheme) {
            Some(Scheme::Stripe(stripe)) => {
                Geometry::new(stripe, extent.shape.slots()).run_from(first).count.min(MAX_CALL_SLOTS)
            }
            _ => MAX_CALL_SLOTS,
        }
    }

    /// Returns the numbers of the slots that it has read, which may be more than are wanted.
    async fn read(&self, read: Read) -> Result<(Vec<u32>, Revealed), Stop> {
        let (range, Read { source, slots }) = (read.range(), read);
        let (extent_reader, extent) = (&self.replacer.extent_reader, self.cursors[source].source.extent);
        self.replacer.admit_read(self.job, slots.len() as u32).await;
        let attempt = async || {
            let is_right = |read: &Revealed| {
                slots.iter().zip(0..).all(|(&slot, nth)| extent.check_tags(slot, &read.only(nth)).is_ok())
            };
            if let Some(read) = extent_reader.fetch_sparsely(extent.id.number, &slots).await.filter(is_right)
            {
                return Ok((slots.clone(), read));
            }
            let read = extent_reader.fetch_cold(extent, range.clone(), ReadOptions::plain(Class::Background));
            Ok((range.clone().collect(), read.await?))
        };
        self.replacer.read(extent.id.number, attempt).await
    }

    /// Reads the survivors' bytes. The `heat` is that of each source's slots.
    fn entries(
        &self,
        survivors: &[Survivor],
        heat: &[Vec<Heat>],
    ) -> impl Stream<Item = Result<Vec<Entry>, Stop>> {
        let reads = Box::pin(
            stream::iter(self.plan_reads(survivors)).map(|read| self.read(read)).buffered(READS_AT_ONCE),
        );
        let buffers = vec![(Vec::new(), Revealed::default()); self.cursors.len()];
        stream::try_unfold((survivors, reads, buffers), move |(left, mut reads, mut buffers)| async move {
            let (step, rest) = left.split_at(step_length(left, |it| it.name.key));
            let mut entries = Vec::with_capacity(step.len());
            for &survivor @ Survivor { name, place, source } in step {
                let mut stored = [Bytes::new(), Bytes::new()];
                let bytes = place.map_or(0..0, Place::bytes);
                for (slot, stored) in survivor.slots().zip(&mut stored) {
                    if buffers[source].0.last() < Some(&slot) {
                        buffers[source] = reads.try_next().await?.expect("each slot has a read");
                    }
                    let ((slots, read), start) = (&buffers[source], slot * BLOCK_BYTES as u32);
                    let within = |offset: u32| (offset.saturating_sub(start) as usize).min(BLOCK_BYTES);
                    let nth = slots.binary_search(&slot).expect("a read has the slots that were planned");
                    *stored = read.block(nth as u32).slice(within(bytes.start)..within(bytes.end)).into();
                }
                // An entry is on flash only if all its slots are. By the hottest, heat would spread with each merge.
                let on_flash =
                    survivor.slots().map(|slot| heat[source].get(slot as usize).copied()).min().flatten();
                entries.push(Entry {
                    name,
                    heat: self.replacer.heat_of(name, on_flash.unwrap_or(Heat::COLD)),
                    stored,
                });
            }
            self.replacer.ownership.host.yield_now().await;
            Ok((!step.is_empty()).then_some((entries, (rest, reads, buffers))))
        })
    }
}
