//! The one thing that a controller keeps outside its store: which store has had the cell's volumes.
//!
//! An erased store looks like that of a new cell, and so do blank nodes. A controller that remembers another store
//! objects to the empty one as a node would. It then gives out nothing until it has been recovered, or an operator has
//! dismissed the former store.

use std::cell::Cell;

use weir_core::StoreId;

pub struct Memory {
    store: Cell<Option<StoreId>>,
    save: Box<dyn Fn(StoreId) -> bool>,
    is_saved: Cell<bool>,
}

impl Memory {
    /// `save` keeps a store for the next start, and returns whether that has worked.
    pub fn new(kept: Option<StoreId>, save: impl Fn(StoreId) -> bool + 'static) -> Self {
        Self { store: kept.into(), save: Box::new(save), is_saved: true.into() }
    }

    /// Returns a memory that ends with the process.
    pub fn passing() -> Self {
        Self::new(None, |_| true)
    }

    pub(crate) fn former_store(&self) -> Option<StoreId> {
        self.store.get()
    }

    /// Notes a store that has had volumes.
    pub(crate) fn note(&self, store: StoreId) {
        if self.store.replace(Some(store)) != Some(store) || !self.is_saved.get() {
            self.is_saved.set((self.save)(store));
        }
    }
}
