//! Has the controller seal extents, and repeats each seal until the recorders have saved it.
//!
//! A leader that runs ahead answers a seal that only its store has. If that store is lost, the extent is open again, and the next
//! grant would delete it if it is a cleaner's output. So no checkpoint may rely on such a seal. See
//! `journal/bugs/seal-lost-with-the-store.md`.

use std::time::Duration;

use weir_core::ExtentNumber;
use weir_core::compat::Gate;
use weir_wire::control::{Seal, SealPromptly, Sealed};

use super::Extents;
use crate::error::IoError;

const REPEAT_EVERY: Duration = Duration::from_secs(1);

impl Extents {
    /// Records the final length of each extent. One whose length is zero is deleted.
    pub async fn seal(&self, lengths: &[(ExtentNumber, u32)]) -> Result<(), IoError> {
        if self.send_seal(lengths.to_vec()).await? == Sealed::InStoreOnly {
            self.unsaved_seals.borrow_mut().extend(lengths.iter().copied());
            self.unsaved_seals_changed.raise();
        }
        lengths.iter().for_each(|&(number, slots)| self.set_length(number, slots));
        Ok(())
    }

    /// Returns only once the volume has closed.
    pub async fn repeat_unsaved_seals(&self) -> Result<(), IoError> {
        loop {
            self.unsaved_seals_changed.until(|| !self.unsaved_seals.borrow().is_empty()).await;
            self.ownership.host.sleep(REPEAT_EVERY).await;
            let lengths = Vec::from_iter(self.unsaved_seals.borrow().clone());
            if Box::pin(self.send_seal(lengths.clone())).await? == Sealed::ForGood {
                lengths.iter().for_each(|(number, _)| _ = self.unsaved_seals.borrow_mut().remove(number));
                self.unsaved_seals_changed.raise();
            }
        }
    }

    /// Waits until every seal that has been answered would outlast the loss of the store.
    pub async fn seals_saved(&self) -> Result<(), IoError> {
        let saved = self.unsaved_seals_changed.until(|| self.unsaved_seals.borrow().is_empty());
        self.ownership.unless_closed(saved).await
    }

    async fn send_seal(&self, lengths: Vec<(ExtentNumber, u32)>) -> Result<Sealed, IoError> {
        let ownership = &self.ownership;
        let seal =
            Seal { volume: ownership.info.id, epoch: ownership.epoch, lengths, garbage: self.garbage() };
        ownership.change(&SealPromptly { gate: Gate::ALWAYS, seal }).await
    }
}
