//! Reads stored slots for the sake of their checksums.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use weir_core::PieceId;
use weir_core::slot::bytes_of;
use weir_wire::node::{Class, NodeError, Read, Scrub, Scrubbed};

use super::files::persist;
use super::read::CacheUse;
use super::{Store, disk_failed};
use crate::format::LABEL_BYTES;

const STEP_SLOTS: u32 = 256;
/// Without a throttle nothing else would make a scrub give up the thread.
const PAUSE: Duration = Duration::from_micros(100);
const MAX_PIECES_PER_CALL: usize = 4096;

impl Store {
    pub async fn scrub(self: &Rc<Self>, scrub: Scrub) -> Result<Scrubbed, NodeError> {
        let (pieces, resume_after) = self.next_to_scrub(scrub);
        // Consecutive pieces tend to be on different spindles.
        let checks = futures::stream::iter(&pieces).map(|&(id, length)| self.verify(id, length));
        let outcomes: Vec<_> = checks.buffer_unordered(self.drains.len()).collect().await;
        outcomes.into_iter().collect::<Result<(), _>>()?;
        let catalog = self.catalog.borrow();
        Ok(Scrubbed {
            resume_after,
            read_bytes: pieces.iter().map(|&(_, length)| bytes_of(length)).sum(),
            damaged: pieces.iter().map(|&(id, _)| id).filter(|id| catalog.damaged().contains(id)).collect(),
        })
    }

    fn next_to_scrub(&self, scrub: Scrub) -> (Vec<(PieceId, u32)>, Option<PieceId>) {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for (id, piece) in self.catalog.borrow().pieces_after(scrub.after) {
            if let Some(&(last, _)) = pieces.last()
                && (bytes >= scrub.budget_bytes || pieces.len() == MAX_PIECES_PER_CALL)
            {
                return (pieces, Some(last));
            }
            pieces.push((id, piece.length));
            bytes += bytes_of(piece.length);
        }
        (pieces, None)
    }

    async fn verify(self: &Rc<Self>, piece: PieceId, length: u32) -> Result<(), NodeError> {
        for at in (0..length).step_by(STEP_SLOTS as usize) {
            let read =
                Read { piece, at, count: STEP_SLOTS.min(length - at), class: Class::Scrub, granule: None };
            let is_intact = || async move {
                match self.read_with(read, CacheUse::None).await {
                    Err(NodeError::DiskFailed) => Err(io::Error::other(NodeError::DiskFailed)),
                    outcome => Ok(outcome.is_ok()),
                }
            };
            match persist(is_intact).await {
                Ok(true) => self.host.sleep(PAUSE).await,
                // Damage has been noted, and a piece that has been deleted or cut needs no more.
                Ok(false) => break,
                Err(_) => return self.judge_unreadable(piece, at).await,
            }
        }
        Ok(())
    }

    /// A bad sector damages its piece. A device that reads nothing at all says nothing about any piece.
    async fn judge_unreadable(&self, piece: PieceId, at: u32) -> Result<(), NodeError> {
        for spindle in 0..self.drains.len() {
            self.files.read_slow(spindle, Class::Scrub, 0, LABEL_BYTES).await.map_err(disk_failed)?;
        }
        self.catalog.borrow_mut().mark_damaged(piece, at);
        Ok(())
    }
}
