//! Gives the journal's device a secret to mark its frames, before the first that this release writes.
//!
//! Recovery looks for frames also where guests' slots have lain. Version 8 knew them by the device's identity, which
//! release 0.1.0 showed in status and drew from a weak generator.

use weir_core::compat::Added;
use weir_device::PAGE_BYTES;
use weir_wire::node::Class;

use crate::catalog::Segments;
use crate::format::{DeviceId, Frames, PAGE};
use crate::store::Store;
use crate::store::disk::Disk;

impl Store {
    pub(super) fn mark_of(&self, journal: &Disk) -> Frames {
        Frames(journal.secret.get().filter(|_| self.commits.uses_secret.get()).unwrap_or(journal.id))
    }

    /// The caller must hold the commit lock. A secret that marks no frame yet is written again, since it may be readable
    /// without being durable.
    pub(super) async fn begin_using_secret(&self) {
        let Some(journal) = self.journal().filter(|_| !self.commits.uses_secret.get()) else { return };
        let Ok(permit) = journal.permit() else { return };
        let secret = journal.secret.get().unwrap_or_else(|| DeviceId(self.host.random().max(1)));
        journal.secret.set(Some(secret));
        let page = journal.label(self.disk).encode().slice(..PAGE_BYTES);
        // One page at a time, so that a power cut leaves the other.
        for offset in [PAGE, 0] {
            let Ok(device) = journal.for_writing(permit) else { return };
            if device.write_durably(Class::Client, offset, vec![page.clone()]).await.is_err() {
                return;
            }
        }
        let Ok(device) = journal.for_writing(permit) else { return };
        if !self.mark_ends(device, Frames(secret)).await {
            return;
        }
        self.commits.uses_secret.set(true);
        self.catalog.borrow_mut().segments.iter_mut().for_each(Segments::outdate_all);
        let mut membership = self.membership.borrow_mut();
        membership.has_secret = Added::always(());
        membership.revision += 1;
        self.commits.membership_is_unlogged.set(true);
    }
}
