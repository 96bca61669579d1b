//! Keeps the list of incarnations that the node vouches for. A takeover asks about the one in which an extent was
//! opened, and needs an operator if no node remembers it.

use std::rc::Rc;

use weir_core::Incarnation;
use weir_core::compat::Added;

use super::{HOUSEKEEPING_INTERVAL, Store};
use crate::catalog::Catalog;
use crate::format::Membership;

/// Each start costs an incarnation, and so does each disk that comes late.
const MAX_INTACT_INCARNATIONS: usize = 128;
/// The membership must fit into the smallest table. If more are lost at once, the node vouches for nothing until they are sealed.
const MAX_LOST_PIECES: usize = 64;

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

    /// Tells a catalog that has just been restored which pieces are lost. One that has come back with its spindle lacks
    /// what the journal had of it, and its record does not show that, so no earlier incarnation is intact then.
    pub(super) fn recall_lost_pieces(&mut self, catalog: &mut Catalog) {
        let Some(lost) = self.lost_pieces.get_mut() else { return };
        if lost.extract_if(.., |id| catalog.piece(*id).is_some()).count() > 0 {
            self.intact_incarnations.clear();
        }
        lost.iter().for_each(|&id| catalog.recall_lost(id));
    }
}

impl Store {
    /// Lists the open pieces that have gone with their spindles, and returns whether it could. This must be saved together
    /// with the removal, so nothing may be awaited in between.
    pub(super) fn list_lost_pieces(&self) -> bool {
        let lost = Vec::from_iter(self.catalog.borrow().lost_open_pieces().iter().copied());
        if lost.is_empty() || lost.len() > MAX_LOST_PIECES {
            return lost.is_empty();
        }
        let mut membership = self.membership.borrow_mut();
        membership.lost_pieces = Added::if_switched_on(self.metadata_versions().cluster_version, lost);
        membership.lost_pieces.get().is_some()
    }

    /// Strikes off the lost pieces that the controller has sealed or deleted, since no takeover asks about those.
    pub(super) fn strike_off_lost_pieces(&self) {
        let (catalog, mut membership) = (self.catalog.borrow(), self.membership.borrow_mut());
        let Some(listed) = membership.lost_pieces.get_mut() else { return };
        if listed.extract_if(.., |id| !catalog.lost_open_pieces().contains(id)).count() > 0 {
            membership.revision += 1;
            self.commits.membership_is_unlogged.set(true);
        }
    }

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
