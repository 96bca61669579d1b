//! Completes partial blocks in the background. It reads the old block, lays the fragments over it, and logs it
//! whole.
//!
//! That changes no byte that a client can see, so it does not matter whether the record survives a crash. It is put
//! off while there is room, since most partial blocks are soon completed by later writes, and then need no read.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::{StreamExt, stream};
use weir_core::slot::SLOT_BYTES;
use weir_format::protection::Plain;
use weir_format::record::Record;
use weir_host::Backoff;
use weir_wire::control::WriteAdmission;
use weir_wire::node;

use super::Volume;
use super::range_locks::RangeLock;
use crate::blocks::BLOCK;
use crate::caller::Caller;
use crate::extents::Location;
use crate::log::Need;
use crate::scheduler::{Class, Urgency};

/// The oldest blocks are filled out while more than this share of the [budget](super::partial_budget) is in use.
pub(super) const FILL_OUT_ABOVE: f64 = 0.5;
/// Above this share writes are about to wait, so the old blocks are read as if for clients.
const URGENT_ABOVE: f64 = 0.75;
const OLD_AFTER: Duration = Duration::from_secs(60);
/// All partial blocks are filled out once the volume has gone unwritten for this long, which is before it counts as
/// at rest.
const IDLE_AFTER: Duration = Duration::from_secs(3);
const BLOCKS_PER_ROUND: usize = 128;
const BLOCKS_AT_ONCE: usize = 32;
/// This is the pause after rounds in which no block could be filled out.
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(5) };
const REFRESH_WITHIN: Duration = Duration::from_millis(250);

/// A block's record gives way to any write or trim that comes before it is sent. On a full cell it may wait long.
struct YieldsToWrites(RangeLock);

impl Caller for YieldsToWrites {
    fn has_hung_up(&self) -> bool {
        self.0.is_contended()
    }
}

impl Volume {
    pub(super) async fn keep_filling_out(&self) -> ! {
        let mut failures = 0;
        loop {
            if self.fill_out_next().await {
                failures = 0;
            } else {
                self.ownership.host.sleep(BACKOFF.after(failures)).await;
                failures += 1;
            }
        }
    }

    /// Waits until some blocks are due, and tries once to fill them out. Returns whether any was.
    async fn fill_out_next(&self) -> bool {
        let host = &self.ownership.host;
        let due = self.for_filler.until_some(|| Some(self.due_blocks()).filter(|due| !due.is_empty())).await;
        let fill_out = async |block| {
            let is_done = self.fill_out(block).await.is_some();
            if !is_done {
                self.map.borrow_mut().partial_mut().touch(block, host.now());
            }
            is_done
        };
        let done: Vec<bool> =
            stream::iter(due).map(&fill_out).buffer_unordered(BLOCKS_AT_ONCE).collect().await;
        done.contains(&true)
    }

    fn due_blocks(&self) -> Vec<u64> {
        let (ownership, fullness, map) = (&self.ownership, self.partial_fullness(), self.map.borrow());
        let takes_overwrites =
            matches!(ownership.write_admission(), WriteAdmission::Everything | WriteAdmission::Overwrites);
        if map.partial().is_empty() || !takes_overwrites || !ownership.takes_requests() {
            return Vec::new();
        }
        let all_are_due =
            fullness > FILL_OUT_ABOVE || self.log.unwritten_for() >= IDLE_AFTER || ownership.host.buggify();
        let now = ownership.host.now();
        map.partial().oldest(BLOCKS_PER_ROUND, |touched_at, is_whole| {
            all_are_due || is_whole || now - touched_at >= OLD_AFTER
        })
    }

    /// Fills out one block. Returns `None` if the block could not be read or logged, or is being written. No lock is
    /// held during the read.
    async fn fill_out(&self, block: u64) -> Option<()> {
        let (blocks, bytes) = (block..block + 1, block * BLOCK..(block + 1) * BLOCK);
        let is_urgent = self.partial_fullness() > URGENT_ABOVE;
        let urgency = if is_urgent { Urgency::ClientsAreWaiting } else { Urgency::CanWait };
        let _permit = self.scheduler.admit(Class::FillOut, 1, urgency).await;
        let _pin = self.map.pin(&blocks).await.ok()?;
        let is_partial = || self.map.borrow().partial().first_among(&blocks).is_some();
        // Nobody waits for this, so a block that would take new room stays partial while the cell has none.
        let need = || {
            self.need_of(&blocks)
                .filter(|need| matches!(need, Need::Overwrite) || self.ownership.takes_new_blocks())
        };
        let mut old = None;
        if is_partial() && self.known_bytes(bytes.clone()).is_none() {
            need()?;
            let location = self.map.borrow().locate(block).ok()??;
            old = Some((location, self.read_old_block(block, location, is_urgent).await?));
        }
        if !is_partial() {
            return Some(());
        }

        let lock = self.locks.try_exclusive(blocks.clone())?;
        let data = self.known_bytes(bytes.clone()).or_else(|| {
            // If the block has been written whole during the read, its fragments now lie over other bytes.
            let map = self.map.borrow();
            let (_, old) = old.filter(|&(location, _)| map.locate(block) == Ok(Some(location)))?;
            Some(map.partial().overlay(bytes).lay_over_block(&old).concat())
        })?;
        let mut slot = BytesMut::with_capacity(SLOT_BYTES);
        Record::Block(block).push(&mut slot, self.ownership.info.id, &data);
        let need = need()?;
        let yields_to_writes: Rc<dyn Caller> = Rc::new(YieldsToWrites(lock));
        self.append(blocks, slot.freeze(), need, &yields_to_writes).await.ok()?;
        self.ownership.cell.counters.borrow_mut().filled_out_blocks += 1;
        Some(())
    }

    /// Reads the old block. It makes only one attempt, so that a block which is out of reach holds up no others.
    async fn read_old_block(&self, block: u64, location: Location, is_urgent: bool) -> Option<Plain> {
        let class = if is_urgent { node::Class::Client } else { node::Class::Background };
        let read = self.reader.try_read_block(block, location, class).await;
        if read.is_none() {
            let _ =
                self.ownership.host.timeout(REFRESH_WITHIN, self.extents.refresh(location.extent())).await;
        }
        read
    }
}
