//! Gives a volume up, without throwing away work that the next owner would only have to do again.
//!
//! A recovery, and the checkpoint that saves it, are waited for as long as they advance. Any fixed limit would let a
//! client that keeps changing gateways restart a longer one for ever. Each step is one of finitely many, so the wait
//! ends. An owner that is stuck goes at once, since the next may reach the nodes that it cannot. One that is dead is
//! replaced when its lease ends, whatever it was doing.

use std::time::Duration;

use futures::channel::oneshot;

use super::Volume;
use crate::error::IoError;
use crate::map::WarmPages;
use crate::ownership::Phase;

/// A recovery is stuck after this long without progress, which is longer than it takes to give up on a node and go
/// around it.
const RECOVERY_STUCK_AFTER: Duration = Duration::from_secs(3);
/// This much time is spent on work that the next owner can do without.
const SAVE_WITHIN: Duration = Duration::from_secs(1);
/// A checkpoint that takes longer shows that the cell is too slow just now for a volume to leave unnoticed.
const PREPARE_WITHIN: Duration = Duration::from_millis(250);
const QUIESCE_AGAIN_AFTER: Duration = Duration::from_millis(10);

impl Volume {
    /// Takes a checkpoint while the volume still serves, so that leaving is quick. Returns whether leaving is likely
    /// to be quick.
    pub async fn prepare_to_leave(&self) -> bool {
        if self.ownership.phase() != Phase::Serving || !self.checkpointer.has_unsaved_records() {
            return self.ownership.phase() == Phase::Serving;
        }
        let (host, checkpointer, (done, saved)) =
            (&self.ownership.host, self.checkpointer.clone(), oneshot::channel());
        // It is a task of its own, since a checkpoint must not be dropped halfway unless the volume closes.
        self.ownership.spawn(async move { checkpointer.checkpoint().await.map(|()| _ = done.send(())) });
        matches!(host.timeout(PREPARE_WITHIN, saved).await, Ok(Ok(())))
    }

    /// Closes the volume, after leaving as little as it can for the next owner to recover.
    pub async fn leave(&self) {
        let recovered = self.ownership.recovery_ended();
        self.ownership.while_progressing(RECOVERY_STUCK_AFTER, recovered).await;
        // The early requests go first, so that readers are served even if every owner is asked to leave before it is ready.
        if self.ownership.phase() == Phase::Serving {
            self.ownership.while_progressing(SAVE_WITHIN, self.ownership.early_requests.write()).await;
        }
        if self.ownership.phase() == Phase::Serving {
            self.ownership.enter(Phase::Leaving);
            self.ownership.while_progressing(SAVE_WITHIN, self.save()).await;
        }
        self.ownership.close();
    }

    /// Takes the map's pages out of a volume that has left, for the next owner in this process.
    pub fn take_warm_pages(&self) -> WarmPages {
        assert!(self.ownership.is_closed(), "a volume that is open needs its map");
        if self.checkpointer.is_unfinished() {
            WarmPages::default()
        } else {
            self.map.borrow_mut().take_warm_pages()
        }
    }

    /// Leaves within a fixed time, because the gateway is stopping.
    pub async fn leave_for_shutdown(&self) {
        if !self.ownership.is_recovering() {
            let _ = self.ownership.host.timeout(SAVE_WITHIN, self.leave()).await;
        }
        self.ownership.close();
    }

    async fn save(&self) -> Result<(), IoError> {
        if self.checkpointer.has_unsaved_records() {
            self.checkpointer.checkpoint().await?;
        }
        // The cleaner may keep the log busy, and that is no progress.
        let _ = self.ownership.host.timeout(SAVE_WITHIN, self.seal_log()).await;
        Ok(())
    }

    /// Seals the log, repeatedly if need be. Background work that was under way may append once more, which opens
    /// another extent.
    async fn seal_log(&self) {
        self.log.quiesce();
        while self.ownership.host.timeout(QUIESCE_AGAIN_AFTER, self.log.all_sealed()).await.is_err() {
            self.log.quiesce();
        }
    }
}
