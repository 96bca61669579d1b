//! What flushes and merges share: they put the live entries of some *sources* into outputs, which then replace the sources.
//!
//! Each output is opened, written and committed before the next. A crash leaves the sources with all that no committed output has,
//! and the controller deletes an output that was still open.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{Either, join, select};
use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::Semaphore;
use weir_core::compat::{Added, Gate};
use weir_core::size::MIB;
use weir_core::slot::{self, BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{ExtentId, ExtentNumber, Heat, NodeId, Root, Scheme};
use weir_format::extent::{Key, Name, Packer, Subject};
use weir_format::runs::{Order, Rectangle, Replacement};
use weir_host::{Backoff, Instant};
use weir_wire::control::Garbage;
use weir_wire::control::runs::{DropOutput, OpenOutput, Replace};
use weir_wire::node::MAX_CALL_SLOTS;
use weir_wire::types::lost_slots::LostSlots;
use weir_wire::types::{Extent, ExtentState, Worker};

use super::accounting::Kept;
use super::checkpoint::Moment;
use super::estimates::Sizes;
use super::memory::Memory;
use super::packing::{Entry, Packed, Packing};
use super::pieces::{Part, Pieces, Unwritten};
use super::{Accounting, Checkpointer};
use crate::error::IoError;
use crate::extents::{Extents, NoOutput};
use crate::fetch::{ExtentReader, Failed, Retry};
use crate::floods::Meter;
use crate::map::PagedMap;
use crate::ownership::Ownership;
use crate::read::Reader;
use crate::scheduler::{Class, Scheduler, Urgency};

/// Entries go to the pool this many at a time, and clients' requests go first after each such step.
pub(super) const ENTRIES_PER_STEP: usize = 512;
const STEPS_AHEAD: usize = 4;
/// A whole part would hold up quiet volumes for as long as the network takes to carry it.
const PIECE_SLOTS_IN_A_FLOOD: u32 = 32;
/// This is 32 MiB. Longer outputs are found only in cells where their room is no concern.
const MOST_SLOTS_ADMITTED_AHEAD: u32 = 8192;
const ATTEMPTS_PER_READ: u32 = 3;
/// What has been read is kept while room is asked for so often.
const ATTEMPTS_TO_OPEN: u32 = 10;
const ATTEMPTS_BEFORE_NARROWING: u32 = 3;
const BETWEEN_OPENINGS: Duration = Duration::from_millis(100);
/// A merge that has waited this long for its turn is planned again, since better victims may have come up.
const TURN_AWAITED_FOR: Duration = Duration::from_millis(500);
const TURN_AWAITED_ONCE_BEGUN: Duration = Duration::from_secs(3);
/// A source that cannot be read is left out for this long, so that the others have their turn.
const HOLD: Backoff = Backoff { first: Duration::from_millis(500), longest: Duration::from_secs(30) };

pub struct Replacer {
    pub(super) ownership: Rc<Ownership>,
    pub(super) extents: Rc<Extents>,
    pub(super) extent_reader: Rc<ExtentReader>,
    pub(super) map: Rc<PagedMap>,
    pub(super) reader: Rc<Reader>,
    pub(super) checkpointer: Rc<Checkpointer>,
    pub(super) accounting: Rc<Accounting>,
    pub(super) scheduler: Rc<Scheduler>,
    meter: Rc<Meter>,
    serial: Cell<u64>,
    /// So many slots may be read for merges without waiting for the scheduler again.
    admitted_slots: Cell<u32>,
    /// Whether each worker's job has been given an output, or is about to be.
    pub(super) has_begun: [Cell<bool>; Worker::COUNT],
    /// The node that has failed the last output.
    to_avoid: Cell<Option<NodeId>>,
    /// How often each of these sources has failed, and until when it is left out.
    held: RefCell<BTreeMap<ExtentNumber, (u32, Instant)>>,
    /// The slots of cold extents that are lost for good.
    pub(super) hopeless: RefCell<BTreeMap<ExtentNumber, LostSlots>>,
}

/// Why a flush or a merge has ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Stop {
    #[error("there is no room")]
    NoRoom,
    #[error("other merges have the spindles")]
    NotItsTurn,
    #[error("a node did not do its part")]
    Failed,
    /// A snapshot may have taken them, or the table was stale.
    #[error("its extents have changed meanwhile")]
    Overtaken,
    #[error("this gateway no longer owns it")]
    Closed,
}

impl From<IoError> for Stop {
    fn from(error: IoError) -> Self {
        if error == IoError::Closed { Stop::Closed } else { Stop::Failed }
    }
}

/// An order that is being carried out.
#[derive(Clone, Copy)]
pub(super) struct Job {
    pub gate: Gate<11>,
    pub order: Order,
    pub worker: Worker,
    pub urgency: Urgency,
    /// See [`OpenOutput::worth`].
    pub worth: f32,
    /// About how many it will read.
    pub live_slots: u32,
    /// It takes [turns](Class::Compaction) with those of other volumes.
    pub is_compaction: bool,
}

impl Job {
    pub fn is_flush(self) -> bool {
        self.worker == Worker::FLUSHER
    }
}

/// What a job has done away with.
#[derive(Default)]
pub(super) struct Gain {
    pub log_slots: f64,
    pub dead_slots: f64,
}

/// What the map has been found to need of some sources.
pub(super) struct Survivors {
    pub sources: Vec<(ExtentNumber, Rectangle)>,
    /// The key and the stored bytes of each entry, in order.
    pub sizes: Vec<(Key, u32)>,
    /// The keys from here on have not been looked at.
    pub end: Key,
    /// When the map was last asked.
    pub asked: Moment,
}

struct Opened {
    id: ExtentId,
    pieces: Pieces,
    packing: Packing,
}

impl Replacer {
    pub fn new(
        extent_reader: Rc<ExtentReader>,
        reader: Rc<Reader>,
        checkpointer: Rc<Checkpointer>,
        scheduler: Rc<Scheduler>,
        meter: Rc<Meter>,
    ) -> Self {
        let accounting = checkpointer.accounting.clone();
        let Accounting { ownership, extents, map, .. } = &*accounting;
        Self {
            ownership: ownership.clone(),
            extents: extents.clone(),
            map: map.clone(),
            extent_reader,
            reader,
            checkpointer,
            accounting,
            scheduler,
            meter,
            serial: Cell::new(0),
            admitted_slots: Cell::new(0),
            has_begun: Default::default(),
            to_avoid: Cell::new(None),
            held: RefCell::default(),
            hopeless: RefCell::default(),
        }
    }

    /// Returns the sources that are to be left out for now.
    pub(super) fn held(&self) -> BTreeSet<ExtentNumber> {
        let (now, mut held) = (self.ownership.host.now(), self.held.borrow_mut());
        held.retain(|&number, _| self.extents.all().entry(number).is_some());
        held.iter().filter(|(_, (_, until))| now < *until).map(|(&number, _)| number).collect()
    }

    pub(super) fn hold(&self, source: ExtentNumber) -> Stop {
        let mut held = self.held.borrow_mut();
        let (failures, until) = held.entry(source).or_default();
        (*failures, *until) = (*failures + 1, self.ownership.host.now() + HOLD.after(*failures));
        Stop::Failed
    }

    /// What is moved for a [flood](crate::floods) passes through the same network as its requests, and counts with them.
    pub(super) async fn keep_to_flood_limit(&self, bytes: u64) {
        let host = &self.ownership.host;
        if self.meter.is_limited() {
            host.sleep_until(self.meter.take_turn(bytes, host.now())).await;
        }
        self.meter.count_background(bytes);
    }

    /// Waits until a merge may read its first slots at full speed. An output that waited for them would hold room meanwhile.
    pub(super) async fn admit_ahead(&self, job: Job, is_hurried: impl Future<Output = ()>) {
        let slots = job.live_slots.min(MOST_SLOTS_ADMITTED_AHEAD).saturating_sub(self.admitted_slots.get());
        if slots > 0 {
            select(pin!(is_hurried), pin!(self.scheduler.admit(Class::CleaningRead, slots, job.urgency)))
                .await;
            self.admitted_slots.update(|it| it + slots);
        }
    }

    /// Waits until a merge may read so many more slots.
    pub(super) async fn admit_read(&self, job: Job, slots: u32) {
        let admitted_slots = self.admitted_slots.replace(self.admitted_slots.get().saturating_sub(slots));
        if slots > admitted_slots {
            drop(self.scheduler.admit(Class::CleaningRead, slots - admitted_slots, job.urgency).await);
        }
        self.keep_to_flood_limit(slot::bytes_of(slots)).await;
    }

    /// Tries a read a few times, and then holds its source.
    pub(super) async fn read<T>(
        &self,
        source: ExtentNumber,
        attempt: impl AsyncFn() -> Result<T, Failed>,
    ) -> Result<T, Stop> {
        let mut retry = Retry::default();
        for _ in 0..ATTEMPTS_PER_READ {
            let Failed { at, failure } = match attempt().await {
                Ok(read) => return Ok(read),
                Err(failed) => failed,
            };
            match retry.after(&self.extent_reader, at, failure).await {
                Err(IoError::Closed) => return Err(Stop::Closed),
                _ if self.extents.all().entry(source).is_none() => return Err(Stop::Overtaken),
                Err(_) => break,
                Ok(()) => {}
            }
        }
        Err(self.hold(source))
    }

    /// Waits for the memory that it takes to `hold` so many bytes, and to write outputs of so many `live_bytes`.
    pub(super) async fn reserve<'a>(
        &self,
        (memory, most_mebibytes): (&'a Semaphore, u32),
        held_bytes: u64,
        live_bytes: u64,
    ) -> Memory<'a> {
        let part_bytes = u64::from(Part::full_slots(self.accounting.cold_scheme())) * BLOCK_BYTES as u64;
        let mebibytes =
            (held_bytes + 3 * live_bytes.min(part_bytes)).div_ceil(MIB).clamp(4, most_mebibytes.into());
        Memory::reserve(memory, mebibytes as u32).await
    }

    pub(super) fn output_bytes(&self) -> u64 {
        let settings = self.ownership.cell.settings();
        BLOCK_BYTES as u64
            * u64::from(match self.accounting.cold_scheme() {
                Scheme::Copies(_) => settings.max_piece_slots(),
                Scheme::Stripe(_) => settings.max_output_slots(self.ownership.limits.policy()),
            })
    }

    /// Returns the heat with which to write an entry. It keeps its place on flash, and a block gets one if the rest of its
    /// granule is being read.
    pub(super) fn heat_of(&self, name: Name, on_flash: Heat) -> Heat {
        let info = self.ownership.limits.info();
        let on_flash = match info.flash_class() {
            weir_core::FlashClass::Never => Heat::COLD,
            // A snapshot moves the blocks that it shares with its volume.
            weir_core::FlashClass::Auto if !info.is_snapshot => on_flash.min(Heat::HOTTEST),
            _ => on_flash,
        };
        on_flash.max(match name.key.subject() {
            Subject::Block(block) => {
                Some(self.reader.heat_of(block)).filter(|&it| it > Heat::UNREAD).unwrap_or(Heat::COLD)
            }
            Subject::Leaf(_) | Subject::Index(_) => self.map.page_heat(),
            Subject::Summary(_) => Heat::COLD,
        })
    }

    /// Returns the places of the summary that a version will go on needing.
    pub(super) fn live_summary(&self) -> Root {
        let is_outdated = self.checkpointer.has_unsaved_records() || self.map.borrow().changed_pages() > 0;
        // The checkpoint that a head's output waits for then has a summary of its own.
        if is_outdated && !self.ownership.info.is_snapshot {
            Root::default()
        } else {
            self.checkpointer.last_root()
        }
    }

    /// Replaces the sources. The `entries` are those of the `survivors`, in steps that end between keys.
    pub(super) async fn replace(
        &self,
        job: Job,
        memory: &Memory<'_>,
        survivors: Survivors,
        entries: impl Stream<Item = Result<Vec<Entry>, Stop>>,
    ) -> Result<(), Stop> {
        // The sources are read on while an output waits.
        let (sender, steps) = mpsc::channel(STEPS_AHEAD);
        let reading = memory.until_in_use().then(|()| entries.map(Ok).forward(sender));
        match select(pin!(self.write_outputs(job, memory, survivors, steps)), pin!(reading)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((_, writing)) => writing.await,
        }
    }

    async fn write_outputs(
        &self,
        job: Job,
        memory: &Memory<'_>,
        Survivors { mut sources, sizes, end, asked }: Survivors,
        mut steps: mpsc::Receiver<Result<Vec<Entry>, Stop>>,
    ) -> Result<(), Stop> {
        let (births, keys) = (job.order.rectangle.births(), job.order.rectangle.keys());
        let (mut from, mut left, mut step) = (keys.start, &sizes[..], Vec::new());
        let rectangle_of = |keys| Rectangle::new(births.clone(), keys).expect("an output passes a key");
        if left.is_empty() {
            self.checkpointer.commit_after(asked, births.end).await?;
            return self.commit(job, rectangle_of(from..end), &mut sources, None).await;
        }
        while !left.is_empty() {
            let opened = self.open(job, memory, rectangle_of(from..keys.end), left).await?;
            let id = opened.id;
            // A checkpoint must not be dropped halfway, so it is awaited even if the output fails.
            let (checkpointed, written) = join(
                self.checkpointer.commit_after(asked, births.end),
                self.fill(job, opened, &mut step, &mut steps),
            )
            .await;
            checkpointed?;
            let (packed, count) = match written {
                Ok(written) => written,
                Err(stop) => return Err(self.drop_output(job, id).await.map_or_else(Stop::from, |()| stop)),
            };
            left = &left[count..];
            let until = left.first().map_or(end, |&(key, _)| key);
            self.commit(job, rectangle_of(from..until), &mut sources, Some((id, packed))).await?;
            from = until;
            // These will be found again, together with enough others to fill an output.
            if end < keys.end && bytes_of(left) < self.output_bytes() / 2 {
                break;
            }
        }
        Ok(())
    }

    async fn open(
        &self,
        job: Job,
        memory: &Memory<'_>,
        rectangle: Rectangle,
        sizes: &[(Key, u32)],
    ) -> Result<Opened, Stop> {
        let Ownership { host, cell, info, epoch, .. } = &*self.ownership;
        let first_key = &sizes[..sizes.partition_point(|it| it.0 == sizes[0].0)];
        let mut least_slots = capacity_for(self.accounting.cold_scheme(), first_key);
        let (began, mut attempt) = (host.now(), 0);
        while attempt < ATTEMPTS_TO_OPEN {
            self.check_kept(job)?;
            self.serial.update(|serial| serial + 1);
            let call = OpenOutput {
                gate: job.gate,
                volume: info.id,
                epoch: *epoch,
                worker: job.worker,
                serial: self.serial.get(),
                rectangle,
                slots: capacity_for(self.accounting.cold_scheme(), sizes).max(least_slots),
                least_slots,
                worth: if memory.is_in_use() { f32::MAX } else { job.worth },
                avoid: self.to_avoid.take().into_iter().collect(),
                garbage: self.extents.garbage(),
            };
            let wanted_bytes = u64::from(call.slots) * BLOCK_BYTES as u64;
            let opened = self.extents.open_output(call).await?;
            if let Err(NoOutput::NotItsTurn { is_next }) = opened {
                if is_next {
                    self.begin(job, memory).await;
                }
                memory.lend_unless_in_use();
                if host.now()
                    >= began + if memory.is_in_use() { TURN_AWAITED_ONCE_BEGUN } else { TURN_AWAITED_FOR }
                {
                    return Err(Stop::NotItsTurn);
                }
                host.sleep(OpenOutput::ASK_AGAIN_AFTER).await;
                continue;
            }
            attempt += 1;
            let Ok(extent) = opened else {
                if job.worker.is_helper() {
                    break;
                }
                // Clients are waiting, and a narrower flush can end.
                let space = cell.space();
                let is_too_long = space.merge_room_bytes.get().is_some_and(|&bytes| bytes < wanted_bytes);
                let is_wide = rectangle.births().end.0 - rectangle.births().start.0 > 1;
                if job.is_flush()
                    && is_wide
                    && is_too_long
                    && space.under_pressure
                    && attempt >= ATTEMPTS_BEFORE_NARROWING
                {
                    break;
                }
                host.sleep(BETWEEN_OPENINGS).await;
                continue;
            };
            let (Extent { number, layout, .. }, scheme) = (&extent, extent.layout.scheme());
            let id = ExtentId {
                volume: self.extents.creator_of(ExtentNumber(rectangle.births().end.0 - 1)),
                number: *number,
            };
            // The controller may know of a wider stripe than this gateway does.
            least_slots = capacity_for(scheme, first_key);
            match extent.state {
                ExtentState::Open { capacity_slots, .. }
                    if (least_slots..=MAX_EXTENT_SLOTS).contains(&capacity_slots) =>
                {
                    self.begin(job, memory).await;
                    let mut pieces = Pieces::new(layout, capacity_slots, &cell.nodes);
                    pieces.prefers_nearest = self.ownership.limits.prefers_nearest_copy();
                    pieces.lane = self.ownership.lane_for_background();
                    if cell.space().crowding() > 0.0 {
                        pieces.is_urgent = Added::always(());
                    }
                    return Ok(Opened {
                        id,
                        pieces,
                        packing: Packing::new(id, scheme, capacity_slots, extent.protection()),
                    });
                }
                _ => self.drop_output(job, id).await?,
            }
        }
        Err(Stop::NoRoom)
    }

    async fn begin(&self, job: Job, memory: &Memory<'_>) {
        memory.put_to_use().await;
        // The keeper may now want a helper.
        if !self.has_begun[usize::from(job.worker.0)].replace(true) && !job.is_flush() {
            self.checkpointer.wakeup.wake();
        }
    }

    /// Writes an output, and returns how many entries it has taken. Those of the last `step` that did not fit are left there.
    async fn fill(
        &self,
        job: Job,
        Opened { mut pieces, mut packing, .. }: Opened,
        step: &mut Vec<Entry>,
        steps: &mut mpsc::Receiver<Result<Vec<Entry>, Stop>>,
    ) -> Result<(Packed, usize), Stop> {
        let (host, mut count, mut in_flight) = (&self.ownership.host, 0, VecDeque::new());
        let unwritten = |Unwritten(node)| {
            self.to_avoid.set(Some(node));
            Stop::Failed
        };
        // The next part is sent before the last has been answered, so that no spindle has to come back for it.
        let mut send = async |parts: Vec<Part>, is_the_end: bool| {
            let most_slots = if self.meter.is_limited() { PIECE_SLOTS_IN_A_FLOOD } else { MAX_CALL_SLOTS };
            let parts = Vec::from_iter(parts.into_iter().flat_map(|part| part.split(most_slots)));
            for (parts_left, part) in (0..parts.len()).rev().zip(parts) {
                let last = is_the_end && parts_left == 0;
                self.keep_to_flood_limit(part.bytes()).await;
                in_flight.push_back((part.piece_slots(), pieces.put(part, last)));
                while in_flight.iter().map(|it| it.0).sum::<u32>() > if last { 0 } else { MAX_CALL_SLOTS } {
                    in_flight.pop_front().expect("some slots are in flight").1.await.map_err(unwritten)?;
                }
            }
            Ok::<_, Stop>(())
        };
        loop {
            if step.is_empty() {
                let Some(next) = steps.next().await else { break };
                *step = next?;
            }
            self.check_kept(job)?;
            let (mut entries, parts);
            entries = std::mem::take(step);
            count += entries.len();
            // However few the entries are, they may complete a part.
            let pack = move || (packing.take(&mut entries), packing, entries);
            (parts, packing, *step) = host.offload_if_large(usize::MAX, pack).await;
            send(parts, false).await?;
            if !step.is_empty() {
                count -= step.len();
                break;
            }
        }
        let packed = host.offload_if_large(usize::MAX, move || packing.finish(job.order.is_fresh)).await;
        let mut packed = packed.expect("an output has room for its first key");
        send(std::mem::take(&mut packed.parts), true).await?;
        Ok((packed, count))
    }

    /// A cut waits for no output, and the controller would object to the commit.
    fn check_kept(&self, job: Job) -> Result<(), Stop> {
        self.extents.keeps(job.order.rectangle.births().start).then_some(()).ok_or(Stop::Overtaken)
    }

    async fn drop_output(&self, Job { gate, .. }: Job, output: ExtentId) -> Result<(), IoError> {
        let Ownership { info, epoch, .. } = &*self.ownership;
        self.ownership.change(&DropOutput { gate, volume: info.id, epoch: *epoch, output }).await
    }

    /// Commits one output, and cuts the `sources` down to what is left of them.
    async fn commit(
        &self,
        job: Job,
        rectangle: Rectangle,
        sources: &mut Vec<(ExtentNumber, Rectangle)>,
        output: Option<(ExtentId, Packed)>,
    ) -> Result<(), Stop> {
        let Ownership { cell, info, epoch, .. } = &*self.ownership;
        let (passed, ahead): (Vec<_>, Vec<_>) = sources.iter().partition(|(_, it)| it.overlaps(rectangle));
        let rests =
            Vec::from_iter(passed.iter().filter_map(|&(number, it)| Some((number, it.left_by(rectangle)?))));
        let gone =
            |number| passed.iter().any(|&(source, it)| source == number && it.left_by(rectangle).is_none());
        let is_finished = rests.is_empty() && ahead.is_empty();
        let is_settled = |kept: &Kept| kept.is_twice_stored && job.is_flush() && is_finished;
        let left = self.accounting.garbage_among(|kept| !gone(kept.number) && !is_settled(kept));
        let slots =
            output.as_ref().filter(|_| !is_finished).map_or(0, |(_, packed)| packed.contents.shape.slots());
        let twice_stored_bytes =
            (f64::from(slots) * self.accounting.cold_scheme().expansion()) as u64 * BLOCK_BYTES as u64;
        self.map.check_sound()?;
        let call = Replace {
            gate: job.gate,
            volume: info.id,
            epoch: *epoch,
            replacement: Replacement { rectangle, sources: passed.iter().copied().collect() },
            output: output.as_ref().map(|(id, packed)| (*id, packed.contents)),
            garbage: left.plus(Garbage::exactly(twice_stored_bytes)),
        };
        let extent = match self.ownership.change(&call).await? {
            Ok(extent) => extent,
            Err(objection) => {
                tracing::debug!(volume = info.name, ?rectangle, %objection, "an output was not committed");
                self.extents.refresh_rectangle(job.order.rectangle).await?;
                return Err(Stop::Overtaken);
            }
        };
        // The log's next call would otherwise take this figure back.
        self.extents.set_garbage(call.garbage);
        let lengths = output.as_ref().map(|(_, packed)| packed.lengths).unwrap_or_default();
        let tail = output.map(|(_, packed)| packed.tail);
        self.extent_reader.take_in_commit(rectangle, extent.as_ref().zip(tail)).await;
        if let Some((id, contents)) = call.output {
            self.accounting.estimates.borrow_mut().note_count(id.number, Sizes::default(), lengths, 0);
            let counters = &mut *cell.counters.borrow_mut();

            *if job.is_flush() { &mut counters.flushed_bytes } else { &mut counters.cleaned_bytes } +=
                contents.plain_bytes;
        }
        rests.iter().for_each(|&(number, _)| self.accounting.estimates.borrow_mut().forget(number));
        *sources = [rests, ahead].concat();
        Ok(())
    }
}

/// Summaries count twice, since they are stored with the twin too.
fn bytes_of(sizes: &[(Key, u32)]) -> u64 {
    let times = |key: Key| if let Subject::Summary(_) = key.subject() { 2 } else { 1 };
    sizes.iter().map(|&(key, bytes)| times(key) * u64::from(bytes)).sum()
}

fn capacity_for(scheme: Scheme, sizes: &[(Key, u32)]) -> u32 {
    Packer::capacity_for(scheme, sizes.len() as u32, bytes_of(sizes)).min(MAX_EXTENT_SLOTS.into()) as u32
}

/// Returns how many of the `entries`, which are in order, make the next step.
pub(super) fn step_length<T>(entries: &[T], key_of: impl Fn(&T) -> Key) -> usize {
    let Some(last) = entries.get(ENTRIES_PER_STEP - 1).map(&key_of) else { return entries.len() };
    ENTRIES_PER_STEP + entries[ENTRIES_PER_STEP..].iter().take_while(|it| key_of(it) == last).count()
}
