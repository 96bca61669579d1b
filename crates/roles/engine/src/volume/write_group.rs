//! Small writes of one client that go through the volume as one request, and into the log as one run of slots.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use smallvec::SmallVec;
use weir_cache::volume::heat_to_write;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_format::record::Record;
use weir_host::Instant;
use weir_wire::forward::Operation;

use super::admission::Charge;
use super::range_locks::RangeLock;
use super::{Request, Volume};
use crate::blocks::{BLOCK, blocks_of};
use crate::caller::Caller;
use crate::error::IoError;
use crate::log::AppendError;
use crate::stopwatch;

/// A larger append is no cheaper for each block.
const MAX_BLOCKS: usize = 32;
const MAX_WRITE_BYTES: u32 = 64 << 10;

pub struct WriteGroup {
    slots: BytesMut,
    writes: SmallVec<[Write; 1]>,
}

struct Write {
    blocks: Range<u64>,
    arrived: Instant,
    outcome: Result<(), IoError>,
}

impl Write {
    fn count(&self) -> u32 {
        (self.blocks.end - self.blocks.start) as u32
    }

    fn bytes(&self) -> u32 {
        self.count() * BLOCK_BYTES as u32
    }
}

impl WriteGroup {
    pub fn expecting(blocks: usize) -> Self {
        Self { slots: BytesMut::with_capacity(blocks * SLOT_BYTES), writes: SmallVec::with_capacity(blocks) }
    }

    pub fn blocks(&self) -> usize {
        self.slots.len() / SLOT_BYTES
    }

    pub fn has_room_for(&self, write: &Request) -> bool {
        self.blocks() + write.data.len() / BLOCK_BYTES <= MAX_BLOCKS
    }

    /// Copies a write that the volume [can group](Volume::can_group) into its slots.
    pub fn add(&mut self, volume: &Volume, write: &Request, arrived: Instant) {
        let blocks = blocks_of(&write.range());
        self.slots.reserve(write.data.len() / BLOCK_BYTES * SLOT_BYTES);
        for (block, data) in blocks.clone().zip(write.data.chunks(BLOCK_BYTES)) {
            Record::Block(block).push(&mut self.slots, volume.ownership.info.id, data);
        }
        self.writes.push(Write { blocks, arrived, outcome: Ok(()) });
    }

    pub fn offsets(&self) -> impl Iterator<Item = u64> {
        self.writes.iter().map(|write| write.blocks.start * BLOCK)
    }

    /// Says how each write has ended, unless the group has failed as a whole.
    pub fn outcomes(&self) -> impl Iterator<Item = Result<(), IoError>> {
        self.writes.iter().map(|write| write.outcome)
    }
}

impl Volume {
    /// Whether the request is a write that would neither hold up others in a group nor be held up by them.
    pub fn can_group(&self, request: &Request) -> bool {
        request.operation == Operation::Write
            && request.bytes <= MAX_WRITE_BYTES
            && (request.offset | u64::from(request.bytes)).is_multiple_of(BLOCK)
            && !self.ownership.info.shared
            && !self.admission.awaits_first_write.get()
            && self.ownership.takes_new_blocks()
    }

    /// Does for all the writes what [`Self::carry_out`] does for one.
    pub async fn write_group(&self, group: &mut WriteGroup, caller: Rc<dyn Caller>) -> Result<(), IoError> {
        let (arrived, bytes) = (group.writes[0].arrived, group.blocks() as u64 * BLOCK);
        let (slots, writes) = (std::mem::take(&mut group.slots).freeze(), &mut group.writes[..]);
        let charge =
            Charge { operation: Operation::Write, bytes, capped: Some((writes.len() as u64, bytes)) };
        let work = pin!(async {
            let passage = self.admit(charge, &*caller).await?;
            writes.iter().for_each(|write| self.note_request(write.bytes(), write.arrived));
            let mut locks: SmallVec<[_; 2]> =
                writes.iter().map(|write| self.locks.enqueue(write.blocks.clone(), false)).collect();
            let mut needs = writes.iter().map(|write| self.need_of(&write.blocks));
            let need = needs.next().flatten().filter(|&first| needs.all(|need| need == Some(first)));
            match need.filter(|_| !self.extents.is_swollen() && locks.iter().all(|lock| lock.is_granted())) {
                Some(need) => {
                    let heat_of = |write: &Write| {
                        let blocks = write.blocks.clone();
                        blocks.clone().map(move |block| heat_to_write(self.reader.heat_of(block), &blocks))
                    };
                    let mut heat = Vec::with_capacity(slots.len() / SLOT_BYTES);
                    heat.extend(writes.iter().flat_map(heat_of));
                    self.log.note_group(writes.len());
                    let appending =
                        self.log.append(slots.clone(), heat, need.unweighed(), Some(caller.clone()));
                    if let Err(error) = appending.await {
                        fail_last(writes, error);
                        if self.is_to_be_weighed(need, error.cause) {
                            let (done, rest) =
                                writes.split_at_mut(writes.partition_point(|it| it.outcome.is_ok()));
                            let slots = slots
                                .slice(done.iter().map(Write::count).sum::<u32>() as usize * SLOT_BYTES..);
                            Box::pin(self.log_each(rest, locks.drain(done.len()..), slots, &caller)).await;
                        }
                    }
                    locks.clear();
                }
                None => Box::pin(self.log_each(writes, locks.drain(..), slots, &caller)).await,
            }
            self.until_answerable().await?;
            for write in writes.iter().filter(|write| write.outcome.is_ok()) {
                self.count_write(write.bytes().into());
                self.count_answer(Operation::Write, write.bytes().into(), write.arrived, passage.capped_for);
            }
            Ok(())
        });
        self.log.note_client_write();
        stopwatch::time(arrived, work).await
    }

    /// Logs writes that may have to wait for different things.
    async fn log_each(
        &self,
        writes: &mut [Write],
        locks: impl Iterator<Item = RangeLock>,
        mut slots: Bytes,
        caller: &Rc<dyn Caller>,
    ) {
        join_all(writes.iter_mut().zip(locks).map(|(write, lock)| {
            let own = slots.split_to(write.count() as usize * SLOT_BYTES);
            async move {
                write.outcome = match self.wait_for(lock, &**caller).await {
                    Ok(_locked) => self.log_overwrite(write.blocks.clone(), own, caller).await,
                    Err(error) => Err(error),
                };
            }
        }))
        .await;
    }
}

/// Fails each write that has one of the slots that failed.
fn fail_last(writes: &mut [Write], AppendError { cause, mut failed_slots }: AppendError) {
    for write in writes.iter_mut().rev() {
        if failed_slots > 0 {
            write.outcome = Err(cause);
        }
        failed_slots = failed_slots.saturating_sub(write.count());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_the_end_of_a_group_is_refused_only_the_writes_wholly_before_it_succeed() {
        let succeeding = |failed_slots| {
            let mut writes =
                [0..2, 9..12, 5..6].map(|blocks| Write { blocks, arrived: Instant(0), outcome: Ok(()) });
            fail_last(&mut writes, AppendError { cause: IoError::NoSpace, failed_slots });
            writes.map(|write| write.outcome.is_ok())
        };
        assert_eq!(
            [1, 2, 4, 5].map(succeeding),
            [[true, true, false], [true, false, false], [true, false, false], [false; 3]]
        );
    }
}
