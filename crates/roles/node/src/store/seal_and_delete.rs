//! Handles the controller's calls to list, seal and delete pieces.

use std::rc::Rc;

use weir_core::PieceId;
use weir_core::compat::Added;
use weir_wire::node::{Inventory, NodeError, PieceList, SealAndDelete};

use super::Store;
use crate::catalog::DeferredFrees;

impl Store {
    pub fn inventory(&self, inventory: Inventory) -> Result<PieceList, NodeError> {
        self.see(inventory.metadata_version)?;
        self.check_recovered()?;
        self.note_open_incarnations(inventory.open_incarnations);
        let mut intact = self.membership.borrow().intact_incarnations.clone();
        if self.lacks_journal() || self.may_lack_records() {
            intact.clear();
        }
        Ok(PieceList {
            disk: self.disk,
            incarnation: self.incarnation,
            pieces: self.catalog.borrow().piece_list(),
            intact_incarnations: Added::always(intact),
        })
    }

    /// Seals and deletes pieces, and returns those that could not be sealed whole. The metadata version is
    /// checked on arrival, before a later call can bring a newer one.
    pub fn seal_and_delete(
        self: &Rc<Self>,
        call: SealAndDelete,
    ) -> impl Future<Output = Result<Vec<PieceId>, NodeError>> + use<> {
        let (store, allowed) =
            (self.clone(), self.see(call.metadata_version).and_then(|()| self.check_recovered()));
        async move {
            allowed?;
            if !call.delete.is_empty() {
                // An older metadata store would count on these pieces, so the version that refuses it is
                // saved before they are deleted.
                store.save_metadata_versions().await?;
            }
            store.apply_seals_and_deletions(call).await
        }
    }

    /// Drops what is kept in memory for a piece that has gone.
    pub(super) fn forget_piece(&self, piece: PieceId) {
        self.puts.borrow_mut().remove(&piece);
        self.last_destaged_slots.borrow_mut().remove(&piece);
        self.observer().into_iter().for_each(|observer| observer.deleted(piece));
    }

    async fn apply_seals_and_deletions(&self, call: SealAndDelete) -> Result<Vec<PieceId>, NodeError> {
        let (mut deferred_frees, mut lacking, mut shortened) =
            (DeferredFrees::default(), Vec::new(), call.delete.clone());
        for (id, slots) in call.seal {
            let mut catalog = self.catalog.borrow_mut();
            if catalog.piece(id).is_some_and(|piece| piece.length > slots) {
                shortened.push(id);
            }
            if !catalog.seal(id, slots, &mut deferred_frees) {
                lacking.push(id);
            }
            if catalog.backlog.range_of(id).is_none() {
                self.last_destaged_slots.borrow_mut().remove(&id);
            }
        }
        for id in call.delete {
            self.catalog.borrow_mut().delete(id, &mut deferred_frees);
            self.forget_piece(id);
        }
        self.strike_off_lost_pieces();
        self.dispatch_destages();
        let committed = self.commit().await;
        for id in shortened {
            self.writes.ended(id).await;
        }
        // If the commit has failed, these records are still saved before any that could name the same pages.
        self.catalog.borrow_mut().release(deferred_frees);
        committed.map(|()| lacking)
    }
}
