//! Serves a volume whose blocks are still being fetched from its source. `weir_model::hydration` checks these rules.
//!
//! **While a volume hydrates, a hole stands for the source's block.** So a mover's [`Supply`] is logged only into holes, under
//! their lock, and changes no byte that a client can see. A trim makes no new hole, and writes zeros in its place. The map thus
//! says what is left, and nothing else is stored. A new owner knows of no chunk that its holes are zeros, and asks again.
//!
//! A fragment over a hole lies over the source's block, so a supply is logged with the fragments on it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::compat::Gate;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Heat, checksum};
use weir_format::protection::Plain;
use weir_format::record::Record;
use weir_host::{Instant, Signal};
use weir_wire::forward::hydration::{CHUNK_BLOCKS, CHUNK_BYTES, Content, SupplyError};
use weir_wire::forward::{Operation, Span};

use super::admission::Charge;
use super::{Reply, Request, Volume};
use crate::blocks::{BLOCK, blocks_of, cut_at_multiples};
use crate::caller::Caller;
use crate::error::IoError;
use crate::log::Need;
use crate::map::Overlay;

/// The volume may close, or its hydration end, without a signal.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// A mover's question is held for this long, and one that has been told of a chunk is told again after it.
const TELL_AGAIN: Duration = Duration::from_secs(1);
const MOST_TOLD_AT_ONCE: usize = 256;
/// A mover has a few dozen chunks on their way to guests, and the next reads must not wait until all of those have been logged.
const MOST_BEING_KEPT: u32 = 12;
const CHUNKS_TRIMMED_AT_ONCE: usize = 8;

/// A chunk's blocks that are not zeros, by their numbers in the volume.
type Blocks = Rc<BTreeMap<u64, Bytes>>;

#[derive(Default)]
pub(super) struct Hydration {
    /// Holes may have been made since, so a record that says otherwise again is not believed.
    has_ended: Cell<bool>,
    /// The starts and ends of the runs of chunks whose holes are zeros in the source too.
    supplied: RefCell<BTreeMap<u64, u64>>,
    wanted: RefCell<BTreeMap<u64, Weak<Want>>>,
    /// The chunks that are being logged. A read takes their blocks, whenever it has come and whatever becomes of them.
    supplying: RefCell<BTreeMap<u64, Weak<BTreeMap<u64, Bytes>>>>,
    for_guests: Signal,
    for_movers: Signal,
}

/// It lasts while a request waits for its chunk.
#[derive(Default)]
struct Want {
    tell_at: Cell<Instant>,
    /// A request cannot go on before the chunk has been logged.
    must_be_logged: Cell<bool>,
    /// A read takes these before they are logged, and even if the cell has no room for them.
    blocks: OnceCell<Blocks>,
    failure: Cell<Option<IoError>>,
}

impl Hydration {
    fn has(&self, chunk: u64) -> bool {
        self.supplied.borrow().range(..=chunk).next_back().is_some_and(|(_, &end)| chunk < end)
    }

    fn note_supplied(&self, Range { mut start, mut end }: Range<u64>) {
        let mut runs = self.supplied.borrow_mut();
        while let Some((&from, &to)) = runs.range(..=end).next_back().filter(|(_, to)| **to >= start) {
            runs.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        runs.insert(start, end);
        self.for_guests.raise();
    }

    fn note_failure(&self, chunk: u64, error: IoError) {
        let want = self.wanted.borrow_mut().remove(&chunk);
        want.and_then(|it| it.upgrade()).inspect(|it| it.failure.set(Some(error)));
        self.for_guests.raise();
    }

    fn note_supplying(&self, chunk: u64, blocks: &Blocks) {
        let mut all = self.supplying.borrow_mut();
        all.retain(|_, it| it.strong_count() > 0);
        all.insert(chunk, Rc::downgrade(blocks));
        self.want_of(chunk).inspect(|it| _ = it.blocks.set(Rc::clone(blocks)));
        self.for_guests.raise();
    }

    fn want_of(&self, chunk: u64) -> Option<Rc<Want>> {
        self.wanted.borrow().get(&chunk)?.upgrade()
    }

    fn want(&self, chunk: u64) -> Rc<Want> {
        self.want_of(chunk).unwrap_or_else(|| {
            let blocks = self.supplying.borrow().get(&chunk).and_then(Weak::upgrade);
            let want = Want { blocks: blocks.map(OnceCell::from).unwrap_or_default(), ..Want::default() };
            let (want, mut all) = (Rc::new(want), self.wanted.borrow_mut());
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(chunk, Rc::downgrade(&want));
            self.for_movers.raise();
            want
        })
    }

    fn take_untold(&self, now: Instant) -> Vec<u64> {
        let all = self.wanted.borrow();
        let live = all.iter().filter_map(|(&chunk, it)| Some((chunk, it.upgrade()?)));
        let due = live.filter(|(_, it)| it.tell_at.get() <= now);
        let told = due.take(MOST_TOLD_AT_ONCE).inspect(|(_, it)| it.tell_at.set(now + TELL_AGAIN));
        told.map(|(chunk, _)| chunk).collect()
    }
}

impl Volume {
    /// A volume hydrates from its creation on or not at all, so any other pays only for this look at a pointer.
    pub(super) fn hydration(&self) -> Option<&Hydration> {
        let hydration = self.hydration.as_deref()?;
        hydration
            .has_ended
            .update(|has_ended| has_ended || self.ownership.limits.info().hydration.get().is_none());
        (!hydration.has_ended.get()).then_some(hydration)
    }

    /// The volume may have grown since, and then has zeros from here on.
    fn source_bytes(&self) -> u64 {
        self.ownership.info.hydration.get().map_or(0, |it| it.source_bytes)
    }

    /// Carries out a request of a hydrating volume, or returns `None` once it can be carried out as any other volume's.
    pub(super) async fn intercept(
        &self,
        request: &Request,
        caller: &Rc<dyn Caller>,
    ) -> Result<Option<Reply>, IoError> {
        let range = request.range();
        // A gateway of an earlier release would take the rest of a block with a fragment for zeros.
        if request.operation.writes()
            && Gate::<12>::open(self.ownership.cell.settings().cluster_version).is_err()
        {
            let end = Some(range.end).filter(|&end| end < self.source_bytes());
            for edge in end.into_iter().chain([range.start]).filter(|it| !it.is_multiple_of(BLOCK)) {
                if !self.holes_in(bytes_of(edge / BLOCK)).await?.is_empty() {
                    self.await_chunk(edge / CHUNK_BYTES, false, &**caller).await?;
                }
            }
        }
        Ok(match request.operation {
            Operation::Read => Some(self.read_hydrating(range, &**caller).await?),
            Operation::BlockStatus => {
                Some(Reply::Spans(vec![Span { bytes: request.bytes, allocated: true }]))
            }
            Operation::Trim => {
                let parts = stream::iter(cut_at_multiples(range, CHUNK_BYTES));
                // None is dropped halfway, since it holds its lock until its records are in the map.
                let outcomes = parts.map(|part| self.trim_hydrating(part, caller));
                let all = outcomes.buffer_unordered(CHUNKS_TRIMMED_AT_ONCE);
                all.fold(Ok(()), async |first, next| first.and(next)).await?;
                Some(Reply::Done)
            }
            Operation::Write | Operation::Zero | Operation::Outline(_) | Operation::Open(_) => None,
        })
    }

    /// Returns the blocks in which some of these bytes stand for the source's, each with its fragments within the range.
    async fn holes_in(&self, range: Range<u64>) -> Result<BTreeMap<u64, Overlay>, IoError> {
        let end = range.end.min(self.source_bytes());
        let overlay = |block, end: u64| {
            self.map.borrow().partial().overlay(range.start.max(block * BLOCK)..end.min((block + 1) * BLOCK))
        };
        let is_open = |&block: &u64| self.is_hole(block) && !overlay(block, end).uncovered().is_empty();
        let look = async |part: Range<u64>| {
            let _pin = self.map.pin(&blocks_of(&part)).await?;
            let open = blocks_of(&part).filter(is_open);
            Ok::<_, IoError>(Vec::from_iter(open.map(|block| (block, overlay(block, range.end)))))
        };
        let parts = cut_at_multiples(range.start..end.max(range.start), CHUNK_BYTES);
        Ok(stream::iter(parts).then(&look).try_concat().await?.into_iter().collect())
    }

    fn is_hole(&self, block: u64) -> bool {
        self.map.borrow().locate(block).expect("the leaf is pinned").is_none()
    }

    /// Whether a hole there is not known to be zeros.
    pub(super) fn may_lack_source(&self, block: u64) -> bool {
        self.hydration()
            .is_some_and(|it| block * BLOCK < self.source_bytes() && !it.has(block / CHUNK_BLOCKS))
    }

    /// Returns these bytes of one block if they need the source's. The caller may have locked it, so no supply need be logged.
    pub(super) async fn read_over_source(
        &self,
        bytes: Range<u64>,
        caller: &dyn Caller,
    ) -> Result<Option<Vec<u8>>, IoError> {
        let Some((block, overlay)) = self.holes_in(bytes).await?.pop_first() else { return Ok(None) };
        let blocks = self.await_chunk(block / CHUNK_BLOCKS, true, caller).await?;
        Ok(blocks.and_then(|it| Some(lay_over(overlay, it.get(&block)?))))
    }

    /// Returns `None` once the chunk's holes are zeros. A read may be given the source's blocks before that.
    async fn await_chunk(
        &self,
        chunk: u64,
        is_for_read: bool,
        caller: &dyn Caller,
    ) -> Result<Option<Blocks>, IoError> {
        let (ownership, mut own) = (&self.ownership, None);
        while let Some(hydration) = self.hydration().filter(|it| !it.has(chunk)) {
            let want: &Want = own.get_or_insert_with(|| hydration.want(chunk));
            want.must_be_logged.update(|it| it || !is_for_read);
            let blocks = || want.blocks.get().filter(|_| is_for_read);
            if let Some(blocks) = blocks() {
                return Ok(Some(blocks.clone()));
            }
            let is_given_up = ownership.limits.info().hydration.get().is_some_and(|it| it.is_given_up);
            want.failure.get().or(is_given_up.then_some(IoError::Unreadable)).map_or(Ok(()), Err)?;
            ownership.takes_requests().then_some(()).ok_or(IoError::Closed)?;
            caller.check_waiting()?;
            // A report makes the controller say so, if the news of the end has been lost.
            self.stats.touch();
            let has_news = || hydration.has(chunk) || blocks().is_some() || want.failure.get().is_some();
            let _or_not = ownership.host.timeout(LOOK_AGAIN, hydration.for_guests.until(has_news)).await;
        }
        Ok(None)
    }

    /// A block that was a hole when the read began had the source's bytes then, whatever has been written since.
    #[expect(clippy::disallowed_methods, reason = "a mover has supplied them, and the others are revealed")]
    async fn read_hydrating(&self, range: Range<u64>, caller: &dyn Caller) -> Result<Reply, IoError> {
        let mut holes = self.holes_in(range.clone()).await?;
        let chunks = BTreeSet::from_iter(holes.keys().map(|block| block / CHUNK_BLOCKS));
        let unlogged = try_join_all(chunks.into_iter().map(|it| self.await_chunk(it, true, caller))).await?;
        let parts = self.read(range.clone(), caller).await?;
        if unlogged.iter().all(Option::is_none) {
            return Ok(Reply::Data(parts));
        }
        let mut data = Vec::with_capacity((range.end - range.start) as usize);
        parts.iter().for_each(|part| data.extend_from_slice(part));
        for (block, source) in unlogged.iter().flatten().flat_map(|it| it.iter()) {
            if let Some(bytes) = holes.remove(block).map(|overlay| lay_over(overlay, source)) {
                let start = (block * BLOCK).saturating_sub(range.start) as usize;
                data[start..start + bytes.len()].copy_from_slice(&bytes);
            }
        }
        Ok(Reply::Data([Plain::not_from_nodes(data.into())].into_iter().collect()))
    }

    /// Trims a part of one chunk. Only where the source is known to have zeros may that leave a hole.
    async fn trim_hydrating(&self, range: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        if self.hydration().is_none() || range.start >= self.source_bytes().next_multiple_of(BLOCK) {
            return self.trim(range, caller).await;
        }
        if !self.holes_in(range.clone()).await?.is_empty() {
            match self.await_chunk(range.start / CHUNK_BYTES, false, &**caller).await {
                Err(IoError::Unreadable) => return self.write_zeros(range, caller).await,
                outcome => outcome?,
            };
        }
        let mut at = range.start;
        while at < range.end {
            for Span { bytes, allocated } in self.block_status(at..range.end).await? {
                let span = at..at + u64::from(bytes);
                at = span.end;
                if allocated {
                    self.write_zeros(span, caller).await?
                } else {
                    self.trim(span, caller).await?
                }
            }
        }
        Ok(())
    }

    /// Returns the chunks that requests are waiting for, once there are any or a moment has passed. Returns
    /// `None` once the volume is leaving this gateway.
    pub async fn wanted_chunks(&self) -> Option<Vec<u64>> {
        let (host, hydration) = (&self.ownership.host, self.hydration());
        self.used_at.set(host.now());
        let wanted = async {
            let Some(hydration) = hydration else { return std::future::pending().await };
            let untold = || Some(hydration.take_untold(host.now())).filter(|it| !it.is_empty());
            loop {
                if let Ok(chunks) = host.timeout(LOOK_AGAIN, hydration.for_movers.until_some(untold)).await {
                    return Some(chunks);
                }
                self.ownership.takes_requests().then_some(())?;
            }
        };
        host.timeout(TELL_AGAIN, wanted).await.unwrap_or(Some(Vec::new()))
    }

    pub async fn supply(
        &self,
        content: Content,
        payload: Bytes,
        mover: Rc<dyn Caller>,
    ) -> Result<(), SupplyError> {
        let Some(hydration) = self.hydration() else { return Ok(()) };
        let chunks = self.source_bytes().div_ceil(CHUNK_BYTES);
        let outcome = match content {
            Content::Zeros { chunks } if !chunks.is_empty() => {
                hydration.note_supplied(chunks);
                Ok(())
            }
            Content::Unreadable { chunk } if chunk < chunks => self.lack(hydration, chunk, &*mover).await,
            Content::Blocks { chunk, numbers, checksum: sum }
                if chunk < chunks
                    && payload.len() == numbers.len() * BLOCK_BYTES
                    && checksum(&payload) == sum =>
            {
                let numbers = numbers.into_iter().map(|it| chunk * CHUNK_BLOCKS + u64::from(it));
                let blocks = numbers.zip(payload.chunks(BLOCK_BYTES).map(|it| payload.slice_ref(it)));
                let blocks = Rc::new(blocks.filter(|it| it.0 * BLOCK < self.source_bytes()).collect());
                hydration.note_supplying(chunk, &blocks);
                let outcome = match hydration.has(chunk) {
                    true => Ok(()),
                    false => {
                        let _place = self.place_to_log(hydration, chunk).ok_or(SupplyError::NotOwner)?;
                        self.log_into_holes(&blocks, mover).await
                    }
                };
                match outcome {
                    Ok(()) => hydration.note_supplied(chunk..chunk + 1),
                    // Another mover takes over, and will be told of the chunk.
                    Err(IoError::Cancelled) => {}
                    Err(error) => hydration.note_failure(chunk, error),
                }
                outcome
            }
            _ => Err(IoError::Cancelled),
        };
        outcome.map_err(|error| match error {
            IoError::NoSpace => SupplyError::NoSpace,
            IoError::Unreadable | IoError::InDoubt => SupplyError::Lacking,
            _ => SupplyError::NotOwner,
        })
    }

    /// Without one, a chunk is only given to the reads that wait for it. The credit of an outage is for what guests write.
    fn place_to_log(&self, hydration: &Hydration, chunk: u64) -> Option<impl Sized> {
        let (cell, must_be_logged) =
            (&self.ownership.cell, hydration.want_of(chunk).map(|it| it.must_be_logged.get()));
        let (kept, count) = (&cell.chunks_being_kept, u32::from(must_be_logged == Some(false)));
        let may_log = must_be_logged == Some(true)
            || !cell.are_controllers_away() && kept.get() + count <= MOST_BEING_KEPT;
        may_log.then(|| {
            kept.update(|all| all + count);
            scopeguard::guard((), move |()| kept.update(|all| all - count))
        })
    }

    /// Succeeds if clients have written all of the chunk, so that the source's is not needed.
    async fn lack(&self, hydration: &Hydration, chunk: u64, mover: &dyn Caller) -> Result<(), IoError> {
        hydration.note_failure(chunk, IoError::Unreadable);
        let _passage =
            self.admit(Charge { operation: Operation::BlockStatus, bytes: 0, capped: None }, mover).await?;
        let holes = self.holes_in(chunk * CHUNK_BYTES..(chunk + 1) * CHUNK_BYTES).await?;
        if holes.is_empty() || hydration.has(chunk) { Ok(()) } else { Err(IoError::Unreadable) }
    }

    async fn log_into_holes(&self, blocks: &Blocks, mover: Rc<dyn Caller>) -> Result<(), IoError> {
        let Some((first, last)) = blocks.keys().next().zip(blocks.keys().next_back()) else { return Ok(()) };
        let (span, bytes) = (*first..last + 1, blocks.len() as u64 * BLOCK);
        let _passage =
            self.admit(Charge { operation: Operation::Write, bytes, capped: None }, &*mover).await?;
        let _pin = self.map.pin(&span).await?;
        let _locked = self.lock(span, true, &mover).await?;
        let mut slots = BytesMut::with_capacity(blocks.len() * SLOT_BYTES);
        for (&block, data) in blocks.iter().filter(|it| self.hydration().is_some() && self.is_hole(*it.0)) {
            let overlay = self.map.borrow().partial().overlay(bytes_of(block));
            let data = if overlay.is_empty() { data.clone() } else { lay_over(overlay, data).into() };
            Record::Block(block).push(&mut slots, self.ownership.info.id, &data);
        }
        if !slots.is_empty() {
            let heat = vec![Heat::COLD; slots.len() / SLOT_BYTES];
            self.scheduler.note_written(heat.len() as u32);
            self.log.note_client_write();
            self.log.append(slots.freeze(), heat, Need::NewBlocks, Some(mover)).await?;
        }
        self.until_answerable().await?;
        self.ownership.check_open()
    }
}

fn bytes_of(block: u64) -> Range<u64> {
    block * BLOCK..(block + 1) * BLOCK
}

#[expect(clippy::disallowed_methods, reason = "a mover has supplied it")]
fn lay_over(overlay: Overlay, source: &Bytes) -> Vec<u8> {
    overlay.lay_over_block(&Plain::not_from_nodes(source.clone())).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_supplied_chunks_merge_where_they_touch() {
        let hydration = Hydration::default();
        [5..6, 9..12, 1..2, 6..7, 14..15, 8..14].into_iter().for_each(|it| hydration.note_supplied(it));
        assert_eq!(*hydration.supplied.borrow(), [(1, 2), (5, 7), (8, 15)].into());
        assert_eq!(
            [0, 1, 2, 6, 7, 14, 15].map(|it| hydration.has(it)),
            [false, true, false, true, false, true, false]
        );
    }
}
