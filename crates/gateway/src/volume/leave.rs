//! Giving a volume up, without throwing away work that the next owner would only have to do again.
//!
//! A recovery, and the checkpoint that saves it, are waited for as long as they advance. Any fixed limit would let
//! a client that keeps changing gateways restart a longer one for ever. Each step is one of finitely many, so the
//! wait ends. An owner that is stuck goes at once, since the next may reach the nodes that it cannot. One that is
//! dead is replaced when its lease ends, whatever it was doing.

use std::time::Duration;

use super::{IoError, Phase, Volume};

/// Longer than it takes to give up on a node and go around it.
const RECOVERY_STUCK_AFTER: Duration = Duration::from_secs(3);
/// For whatever the next owner can do without.
const TIDY_WITHIN: Duration = Duration::from_secs(1);

impl Volume {
    pub fn is_recovering(&self) -> bool {
        self.phase.get() == Phase::Attaching
    }

    /// Closes, after leaving as little as it can for the next owner to recover.
    pub async fn leave(&self) {
        let recovered = self.phase_changed.until(|| !self.is_recovering());
        self.while_progressing(RECOVERY_STUCK_AFTER, recovered).await;
        // So that readers are served even if every owner is asked to leave before it is ready.
        if self.phase.get() == Phase::Serving {
            self.while_progressing(TIDY_WITHIN, self.early_requests.write()).await;
        }
        if self.phase.get() == Phase::Serving {
            self.enter(Phase::Leaving);
            self.while_progressing(TIDY_WITHIN, self.tidy()).await;
        }
        self.close();
    }

    /// As `leave`, for a gateway that is stopping.
    pub async fn leave_in_haste(&self) {
        if !self.is_recovering() {
            let _ = self.host().timeout(TIDY_WITHIN, self.leave()).await;
        }
        self.close();
    }

    async fn tidy(&self) -> Result<(), IoError> {
        if self.upkeep.has_unsaved_records() {
            self.checkpoint().await?;
        }
        self.log.rest();
        // The cleaner may keep the log busy, and that is no progress.
        let _ = self.host().timeout(TIDY_WITHIN, self.log.all_sealed()).await;
        Ok(())
    }
}
