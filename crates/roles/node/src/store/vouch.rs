//! Keeps the list of incarnations that the node vouches for. A takeover asks about the one in which an extent was
//! opened, and needs an operator if no node remembers it.

use std::rc::Rc;

use weir_core::Incarnation;
use weir_core::compat::Added;

use super::{HOUSEKEEPING_INTERVAL, Store};
use crate::format::Membership;

/// Each start costs an incarnation, and so does each disk that comes late.
const MAX_INTACT_INCARNATIONS: usize = 128;

impl Membership {
    /// Lists an incarnation as the latest. If the list is full, the oldest that no open extent names makes room.
    pub(super) fn vouch_for(&mut self, incarnation: Incarnation) {
        let is_spare = |it| self.open_incarnations.get().is_none_or(|open| !open.contains(it));
        if self.intact_incarnations.len() >= MAX_INTACT_INCARNATIONS
            && let Some(place) = self.intact_incarnations.iter().rposition(is_spare)
        {
            self.intact_incarnations.remove(place);
        }
        self.intact_incarnations.insert(0, incarnation);
        self.intact_incarnations.truncate(MAX_INTACT_INCARNATIONS);
        self.revision += 1;
    }
}

impl Store {
    /// Records what an inventory has said. The controller opens extents in the running incarnation from then on.
    pub(super) fn note_open_incarnations(&self, named: Added<10, Vec<Incarnation>>) {
        let mut membership = self.membership.borrow_mut();
        let open = named.map(|named| {
            let earlier = membership.intact_incarnations.iter().copied();
            let earlier = earlier.filter(|it| named.contains(it) && *it != self.incarnation);
            earlier.chain([self.incarnation]).collect()
        });
        if open.get().is_some() && open != membership.open_incarnations {
            membership.open_incarnations = open;
            membership.revision += 1;
            self.commits.membership_is_unlogged.set(true);
            self.commits.ask();
        }
    }

    /// Lists the running incarnation again after a disk has been given up. Otherwise no copy that it takes from then on
    /// would be intact after a restart, however long ago the loss was.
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
                self.membership.borrow_mut().vouch_for(self.incarnation);
                self.commits.membership_is_unlogged.set(true);
                self.commits.ask();
            }
        }
    }
}
