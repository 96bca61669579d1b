//! Flattens a head, by appending the blocks that it has inherited to its own log.
//!
//! That includes those that it keeps since their snapshot has gone, because they are under their creator's key.
//!
//! That changes no byte that a client can see, so it does not matter whether a record survives a crash. A block is appended
//! only while its lock is held and the map still has the name that was read. Otherwise it would land on a write or a trim.
//! Nothing records the progress, since the map itself says what is left.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::{StreamExt, stream};
use weir_core::Heat;
use weir_core::slot::SLOT_BYTES;
use weir_format::protection::Plain;
use weir_format::record::Record;
use weir_host::{Backoff, Host, Instant};
use weir_wire::control::WriteAdmission;
use weir_wire::control::versions::FinishFlatten;
use weir_wire::{node, warning};

use weir_wire::forward::Operation;
use weir_wire::types::usage::Hold;

use super::Volume;
use super::admission::Charge;
use super::range_locks::RangeLock;
use crate::blocks::BLOCK;
use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::Location;
use crate::log::Need;
use crate::map::page::FANOUT;
use crate::map::{PageKey, leaves_of};
use crate::ownership::Phase;
use crate::read::Caching;
use crate::scheduler::{Class, Urgency};

/// Each leaf holds up to 1 MiB of memory.
const LEAVES_AT_ONCE: usize = 8;
const READS_AT_ONCE: usize = 16;
/// Writes to so many blocks wait for one append.
const BLOCKS_PER_LOCK: u64 = 64;
/// Blocks that are out of reach for this long are left for the next pass.
const READ_WITHIN: Duration = Duration::from_secs(10);
/// A client's request waits no longer than this for a lock that is not granted, or for records that are not sent.
const YIELD_AFTER: Duration = Duration::from_millis(100);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(250);
/// This is the pause after a pass that has left something. The next reads the whole map again.
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(10) };

/// A block and the name that the map had for it.
type Named = (u64, Location);

/// Hangs up after its deadline, unless it holds a lock that nobody else wants.
struct Impatient {
    host: Host,
    deadline: Instant,
    lock: Option<RangeLock>,
}

impl Caller for Impatient {
    fn has_hung_up(&self) -> bool {
        self.host.now() >= self.deadline && self.lock.as_ref().is_none_or(RangeLock::is_contended)
    }
}

struct Patient;

impl Caller for Patient {
    fn has_hung_up(&self) -> bool {
        false
    }
}

impl Volume {
    /// Starts the task, if the volume is to be flattened and has none.
    pub(super) fn flatten_if_wanted(self: &Rc<Self>) {
        if self.is_to_be_flattened() && !self.has_flattener.replace(true) {
            self.ownership.spawn(self.clone().flatten());
        }
    }

    fn is_to_be_flattened(&self) -> bool {
        let ownership = &self.ownership;
        ownership.limits.is_flattening() && !ownership.info.is_snapshot && ownership.phase() == Phase::Serving
    }

    async fn flatten(self: Rc<Self>) -> Result<(), IoError> {
        let (ownership, mut passes) = (&self.ownership, 0);
        while self.is_to_be_flattened() {
            self.rewrite_all_inherited().await;
            // A run has one count for all its births, so only the controller can tell whether another's key is still needed.
            let keeping = ownership.limits.keeping();
            tracing::debug!(passes, holding = ?self.map.borrow().summary().holding(keeping), "ended a pass of flattening");
            // Only this counts the pages as having moved. And the last checkpoint's summary may be the snapshot's own.
            let is_flat = || self.map.borrow().summary().holding(keeping).inherited_bytes == 0;
            if self.is_to_be_flattened() && self.map.borrow().changed_pages() > 0 {
                self.checkpointer.checkpoint().await?;
            }
            if self.is_to_be_flattened() && is_flat() {
                self.checkpointer.checkpoint().await?;
                let (volume, epoch) = (ownership.info.id, ownership.epoch);
                let info =
                    ownership.change(&FinishFlatten { volume, epoch, refers_from: keeping.from }).await?;
                ownership.limits.learn(ownership.host.now(), &info);
            }
            ownership.host.sleep(BACKOFF.after(passes)).await;
            passes += 1;
        }
        self.has_flattener.set(false);
        Ok(())
    }

    /// Goes through the map once. It passes over what cannot be read or logged just now.
    async fn rewrite_all_inherited(&self) {
        let next_from = |first| self.map.borrow().next_index_from(first, self.ownership.blocks());
        let (mut next, unsaved_blocks) = (next_from(0), Cell::new(0));
        while let Some(index) = next.filter(|_| self.is_to_be_flattened()) {
            let (key, blocks) = (PageKey::Index(index), PageKey::Index(index).blocks());
            // The pin keeps the index page in memory even if its first leaf is lost.
            let _pin = self.map.borrow().pin(index * FANOUT..index * FANOUT + 1);
            self.map.pin_in_reach(&(blocks.start..blocks.start + 1)).await;
            self.take_over_page(key);
            let exists = |&leaf: &u64| self.map.borrow().page(PageKey::Leaf(leaf)) != Ok(None);
            if self.map.borrow().page(key).is_ok() {
                let leaves = stream::iter(leaves_of(&blocks).filter(exists));
                leaves
                    .for_each_concurrent(LEAVES_AT_ONCE, async |leaf| {
                        _ = self.rewrite_leaf(leaf, &unsaved_blocks).await
                    })
                    .await;
            }
            next = next_from(index + 1);
        }
    }

    async fn rewrite_leaf(&self, leaf: u64, unsaved_blocks: &Cell<u32>) -> Option<()> {
        self.wait_for_long_step().await;
        self.wait_for_room().await?;
        let blocks = PageKey::Leaf(leaf).blocks();
        let _pin = self.map.pin_in_reach(&blocks).await?;
        let named = |block| Some((block, self.map.borrow().locate(block).ok()??));
        let inherited = Vec::from_iter(blocks.filter_map(named).filter(|&(_, at)| self.is_inherited(at)));
        self.take_over_page(PageKey::Leaf(leaf));

        let permit =
            self.scheduler.admit(Class::CleaningRead, inherited.len() as u32, Urgency::CanWait).await;
        let runs = inherited.chunk_by(|one, next| one.0 + 1 == next.0);
        let reads = stream::iter(runs).map(|run| self.read_to_rewrite(run)).buffered(READS_AT_ONCE);
        let read: Vec<(Named, Plain)> = reads.concat().await;
        drop(permit);
        for part in
            read.chunk_by(|((one, _), _), ((next, _), _)| one / BLOCKS_PER_LOCK == next / BLOCKS_PER_LOCK)
        {
            self.wait_for_room().await?;
            let charge = Charge { operation: Operation::Write, bytes: 0, capped: None };
            self.wait_in_line(Hold::Checkpoints, charge, &Patient).await.ok()?;
            self.append_again(part).await;
            unsaved_blocks.update(|blocks| blocks + part.len() as u32);
            if unsaved_blocks.get() >= self.ownership.max_extent_slots() {
                // Until it hears of the progress, the controller keeps room for these blocks a second time.
                unsaved_blocks.set(0);
                self.checkpointer.checkpoint().await.ok()?;
            }
        }
        Some(())
    }

    fn is_inherited(&self, at: Location) -> bool {
        !at.is_lost() && !self.extents.is_own(at.extent())
    }

    /// Has the next checkpoint store a page that is in memory, if it is inherited.
    fn take_over_page(&self, key: PageKey) {
        let stored_at = self.map.borrow().stored_at(key).ok().flatten();
        if let Some(at) = stored_at.filter(|&at| self.is_inherited(at))
            && self.map.borrow_mut().evacuate(key, at).is_ok()
        {
            self.checkpointer.note_records(1);
        }
    }

    /// The controller has kept room for the flattening, so it goes on where new blocks are refused. It stops only if a fault
    /// has taken that room, and overwrites need the rest. Returns `None` if it is no longer wanted.
    async fn wait_for_room(&self) -> Option<()> {
        let ownership = &self.ownership;
        while self.is_to_be_flattened() {
            let takes_overwrites = matches!(
                ownership.write_admission(),
                WriteAdmission::Everything | WriteAdmission::Overwrites
            );
            let space = ownership.cell.space();
            if takes_overwrites && !space.under_pressure && space.lacks_room_to_flatten.get().is_none() {
                return Some(());
            }
            ownership.report_wait(warning!(
                FlatteningAwaitsSpace,
                "cannot be flattened until there is more free space"
            ));
            ownership.host.sleep(LOOK_FOR_ROOM_EVERY).await;
        }
        None
    }

    /// Reads consecutive blocks, and leaves out those that are lost or out of reach.
    async fn read_to_rewrite(&self, run: &[Named]) -> Vec<(Named, Plain)> {
        let host = &self.ownership.host;
        let caller = Impatient { host: host.clone(), deadline: host.now() + READ_WITHIN, lock: None };
        match self.reader.read_range(bytes_of(span_of(run.iter())), Caching::Background, &caller).await {
            Ok(parts) => {
                let starts = |part: &Plain| (0..part.len()).step_by(BLOCK as usize);
                let blocks =
                    parts.iter().flat_map(|part| starts(part).map(|at| part.slice(at..at + BLOCK as usize)));
                run.iter().copied().zip(blocks).collect()
            }
            Err(IoError::Unreadable) => {
                let read = async |&(block, at): &Named| {
                    Some(((block, at), self.reader.try_read_block(block, at, node::Class::Background).await?))
                };
                stream::iter(run).filter_map(&read).collect().await
            }
            Err(_) => Vec::new(),
        }
    }

    /// Logs those of the blocks that the map still has under the same names. They are in order, and their leaf is pinned.
    async fn append_again(&self, blocks: &[(Named, Plain)]) {
        let host = &self.ownership.host;
        let lock = self.locks.enqueue(span_of(blocks.iter().map(|(named, _)| named)), true);
        let Ok(lock) = host.timeout(YIELD_AFTER, lock.granted()).await else { return };
        let (mut slots, mut heat) = (BytesMut::with_capacity(blocks.len() * SLOT_BYTES), Vec::new());
        for &((block, at), ref data) in blocks {
            let map = self.map.borrow();
            if map.locate(block) == Ok(Some(at)) {
                // A whole block in the log replaces its fragments.
                let data = map.partial().overlay(bytes_of(block..block + 1)).lay_over_block(data).concat();
                Record::Block(block).push(&mut slots, self.ownership.info.id, &data);
                heat.push(
                    Some(self.reader.heat_of(block)).filter(|&it| it > Heat::UNREAD).unwrap_or(Heat::COLD),
                );
            }
        }
        if self.ownership.takes_requests() && !slots.is_empty() {
            // Otherwise the volume would seem to be at rest, and its extents would be sealed as fast as they are opened.
            self.log.note_client_write();
            let caller =
                Impatient { host: host.clone(), deadline: host.now() + YIELD_AFTER, lock: Some(lock) };
            let _ = self.log.append(slots.freeze(), heat, Need::Overwrite, Some(Rc::new(caller))).await;
        }
    }
}

/// The blocks are in order, and there is at least one.
fn span_of<'a>(mut blocks: impl Iterator<Item = &'a Named>) -> Range<u64> {
    let &(first, _) = blocks.next().expect("there is at least one");
    first..blocks.last().map_or(first, |&(last, _)| last) + 1
}

fn bytes_of(blocks: Range<u64>) -> Range<u64> {
    blocks.start * BLOCK..blocks.end * BLOCK
}
