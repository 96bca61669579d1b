//! Puts the running incarnation back among those that the node vouches for, after a disk has been given up.
//!
//! Otherwise no copy that it takes from then on would be intact after a restart, however long ago the loss was.

use std::rc::Rc;

use super::{HOUSEKEEPING_INTERVAL, Store};

impl Store {
    pub(super) async fn vouch_again_after_losses(self: Rc<Self>) {
        let is_due = || !self.membership.borrow().intact_incarnations.contains(&self.incarnation);
        loop {
            self.disks_changed.until(is_due).await;
            self.host.sleep(HOUSEKEEPING_INTERVAL).await;
            let version = self.inventory_version.get();
            // What a piece has lost must be in its record, and durable. One without a record must be past asking about.
            if self.catalog.borrow().has_lost_open_pieces() || self.commit().await.is_err() {
                continue;
            }
            if self.inventory_version.get() == version && self.journal_is_writable() {
                let mut membership = self.membership.borrow_mut();
                membership.intact_incarnations.insert(0, self.incarnation);
                membership.revision += 1;
                self.commits.membership_is_unlogged.set(true);
                self.commits.ask();
            }
        }
    }
}
