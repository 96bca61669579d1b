//! Storing the map in the log, and deleting the extents that it has outgrown.
//!
//! Until the commit, the last checkpoint is the one that counts, and all that it needs is still there.

use bytes::{Bytes, BytesMut};
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{ExtentNumber, Heat};
use weir_wire::control::{Commit, Origin};

use crate::log::{Need, Record};
use crate::map::{Change, Location, Root, Snapshot, page};
use crate::volume::{IoError, Stage, Volume};

impl Volume {
    /// If this is cancelled, the volume must be closed: its map takes pages for stored that are not.
    pub async fn checkpoint(&self) -> Result<(), IoError> {
        let upkeep = &self.upkeep;
        let _alone = upkeep.checkpointing.lock().await;
        let _turn = self.cell.gangway.board(self.info.size_bytes).await;
        self.check_open()?;
        let replay_from = self.log.applied();
        let (mut snapshot, leaves) = self.map.borrow_mut().snapshot();
        let settled = self.settled_before(replay_from);
        upkeep.unsaved_records.set(0);
        upkeep.wants_checkpoint.set(false);
        self.shared.map_pressure.note_snapshot();

        self.store(&mut snapshot, leaves).await?;
        let indexes = self.map.borrow_mut().changed_indexes(&mut snapshot);
        self.store(&mut snapshot, indexes).await?;
        let slots = self.slots_of(Record::Summary, snapshot.summary.encode().chunks(BLOCK_BYTES));
        let delete = self.map.borrow_mut().unused_extents(&snapshot, settled);
        let delete = delete.map_err(|broken| self.close_as_broken(broken))?;
        let stored_bytes = snapshot.summary.stored_blocks * BLOCK_BYTES as u64;
        drop(snapshot);
        let summary = self.append_own(slots, Heat::COLD).await?;

        self.check_open()?;
        // A read that still wants one of these fails, and asks the map again.
        self.extents.remove(&delete);
        upkeep.summary_slots.set(summary.len() as u32);
        self.take_census();
        upkeep.checkpoints.set(upkeep.checkpoints.get() + 1);
        upkeep.checkpointed_at.set(self.host().now());
        self.change(&Commit {
            volume: self.info.id,
            epoch: self.epoch,
            serial: upkeep.checkpoints.get(),
            checkpoint: Root { replay_from, summary }.encode(),
            delete,
            garbage: upkeep.garbage(),
            stored_bytes,
        })
        .await
    }

    /// The extents whose usage can only fall from now on, and that a replay from `replay_from` will not read. One
    /// after it may look unused and hold nothing but trims, or the summary itself.
    fn settled_before(&self, replay_from: Location) -> Vec<ExtentNumber> {
        let extents = self.extents.all();
        let settled = extents.entries().filter(|entry| entry.stage == Stage::Settled);
        settled
            .filter(|entry| entry.origin == Origin::Cleaner || entry.number < replay_from.extent())
            .map(|entry| entry.number)
            .collect()
    }

    /// While the log takes them, only one copy of the pages is kept: they may be a good part of the map's cache.
    async fn store(&self, snapshot: &mut Snapshot, changes: Vec<Change>) -> Result<(), IoError> {
        let (blocks, homes) = page::pack(changes.iter().filter_map(|change| change.encoded.as_deref()));
        let slots = self.slots_of(Record::Pages, blocks.into_iter());
        let sizes: Vec<_> = changes.into_iter().map(|change| (change.key, change.stored_bytes())).collect();
        let locations = self.append_own(slots, self.page_heat()).await?;
        let mut homes = homes.into_iter().map(|home| locations[home]);
        for (key, bytes) in sizes {
            let location = if bytes > 0 { homes.next() } else { None };
            self.map.borrow_mut().stored(snapshot, key, bytes, location);
        }
        Ok(())
    }

    fn slots_of(&self, record: Record, blocks: impl ExactSizeIterator<Item = impl AsRef<[u8]>>) -> Bytes {
        let mut slots = BytesMut::with_capacity(blocks.len() * SLOT_BYTES);
        blocks.for_each(|block| record.push(&mut slots, self.info.id, block.as_ref()));
        slots.freeze()
    }

    async fn append_own(&self, slots: Bytes, heat: Heat) -> Result<Vec<Location>, IoError> {
        let heat = if heat == Heat::COLD { Vec::new() } else { vec![heat; slots.len() / SLOT_BYTES] };
        self.log.append(slots, heat, Need::Upkeep, None).await
    }
}
