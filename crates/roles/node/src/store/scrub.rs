//! Scrubbing, which reads stored slots in order to verify their checksums.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use weir_core::PieceId;
use weir_core::slot::bytes_of;
use weir_device::AtBadSector;
use weir_wire::node::{Class, NodeError, Scrub, Scrubbed};

use super::Store;

const STEP_SLOTS: u32 = 256;
/// The pause between steps. On a fast device, nothing else would make a scrub give up the thread.
const PAUSE: Duration = Duration::from_micros(100);
const MAX_PIECES_PER_CALL: usize = 4096;
const CHECKS_AFTER_START: usize = 8;

impl Store {
    pub async fn scrub(&self, scrub: Scrub) -> Result<Scrubbed, NodeError> {
        if scrub.after.is_none() {
            // A disk that fails this is out of service, which is reported anyway.
            join_all(self.disks().iter().map(|disk| self.scrub_table(disk))).await;
        }
        let (pieces, resume_after) = self.next_to_scrub(scrub);
        // Consecutive pieces tend to be on different spindles. Each gets a second read to go on with, while the first is checked.
        let spindles = self.catalog.borrow().space.writable_spindles().max(1);
        // They also tend to be neighbours there. Small ones are read together, so that they share a seek.
        let mut together_slots = 0;
        let groups = pieces.chunk_by(|&(_, last), &(_, next)| {
            together_slots += last;
            let fits = together_slots + next <= STEP_SLOTS;
            together_slots *= u32::from(fits);
            fits
        });
        let check = |&(id, length): &(PieceId, u32)| self.scrub_slots(id, 0..length);
        let checks = futures::stream::iter(groups).map(|group| join_all(group.iter().map(check)));
        let outcomes: Vec<_> = checks.buffer_unordered(2 * spindles).concat().await;
        outcomes.into_iter().collect::<Result<(), _>>()?;
        let catalog = self.catalog.borrow();
        Ok(Scrubbed {
            resume_after,
            read_bytes: pieces.iter().map(|&(_, length)| bytes_of(length)).sum(),
            damaged: pieces.iter().map(|&(id, _)| id).filter(|id| catalog.damaged().contains(id)).collect(),
        })
    }

    /// A spindle's table cannot show that it has lost what was written since its last checkpoint, as an older copy of it
    /// or a drive that ignores syncs would have. So those few seconds of writes are read back after each start.
    pub(super) async fn verify_recently_written(self: Rc<Self>, written: Vec<(PieceId, Range<u32>)>) {
        let checks = futures::stream::iter(written).map(|(piece, slots)| self.scrub_slots(piece, slots));
        // Errors are ignored here, because a disk that cannot be read is reported anyway.
        checks.buffer_unordered(CHECKS_AFTER_START).count().await;
    }

    /// Marks the piece as damaged if these slots fail their checksums or lie on a bad sector. Returns whether
    /// they are intact. If the device cannot be read at all, that says nothing about the piece, and is an
    /// error.
    pub(super) async fn verify(
        &self,
        piece: PieceId,
        slots: Range<u32>,
        class: Class,
    ) -> Result<bool, NodeError> {
        match self.fetch(piece, slots, class.into(), AtBadSector::Stop).await {
            Err(NodeError::DiskFailed) => Err(NodeError::DiskFailed),
            outcome => Ok(outcome.is_ok_and(|fetched| fetched.damaged.is_none())),
        }
    }

    /// Chooses the pieces for one call, and where the next should resume. Slots on a failed device are left
    /// out, since the controller already knows of them.
    fn next_to_scrub(&self, scrub: Scrub) -> (Vec<(PieceId, u32)>, Option<PieceId>) {
        let (catalog, mut pieces, mut bytes) = (self.catalog.borrow(), Vec::new(), 0);
        for (id, piece) in catalog.pieces_after(scrub.after) {
            if let Some(&(last, _)) = pieces.last()
                && (bytes >= scrub.budget_bytes || pieces.len() == MAX_PIECES_PER_CALL)
            {
                return (pieces, Some(last));
            }
            pieces.push((id, catalog.available_slots(piece)));
            bytes += bytes_of(catalog.available_slots(piece));
        }
        (pieces, None)
    }

    async fn scrub_slots(&self, piece: PieceId, slots: Range<u32>) -> Result<(), NodeError> {
        for at in slots.clone().step_by(STEP_SLOTS as usize) {
            // The piece is damaged, which has been noted, or it has been deleted or shortened.
            if !self.verify(piece, at..slots.end.min(at + STEP_SLOTS), Class::Scrub).await? {
                break;
            }
            self.host.sleep(PAUSE).await;
        }
        Ok(())
    }
}
