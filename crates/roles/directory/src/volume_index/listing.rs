//! What a cell's volume lists have said in this term. After the first, a list may have only what has changed.

use std::collections::{BTreeMap, BTreeSet};

use weir_commands::directory::{ListMark, VolumeList};
use weir_commands::moves::Arrival;
use weir_core::CellId;

use super::{Stage, VolumeIndex};

#[derive(Default)]
pub struct Listing {
    mark: Option<ListMark>,
    /// This has all that the cell had at its last list.
    pub names: BTreeMap<String, Listed>,
    /// Each name with a tenant that it may have been given to since then.
    pub given: BTreeSet<(String, String)>,
    moves: Option<Vec<Arrival>>,
}

pub struct Listed {
    pub request: Option<u64>,
    pub tenants: Option<Vec<String>>,
}

impl VolumeIndex {
    /// Returns the mark of the last list that has been taken in.
    pub fn list_mark(&self, cell: CellId) -> Option<ListMark> {
        self.listings.get(&cell)?.mark
    }

    pub fn cells_with_moves(&self) -> impl Iterator<Item = CellId> {
        self.listings.iter().filter(|(_, it)| it.moves.is_some()).map(|(&cell, _)| cell)
    }

    /// Returns each with the cell that it leads to.
    pub(super) fn arrivals(&self) -> impl Iterator<Item = (CellId, &Arrival)> {
        self.listings.iter().flat_map(|(&cell, it)| it.moves.iter().flatten().map(move |it| (cell, it)))
    }

    /// Returns the names for which the records and the cell may differ.
    pub(super) fn take_in(&mut self, cell: CellId, list: &VolumeList) -> BTreeSet<String> {
        let listing = self.listings.entry(cell).or_default();
        (listing.mark, listing.given) = (list.mark.get().copied(), BTreeSet::new());
        listing.moves = list.moves.get().cloned();
        match list.gone.get() {
            Some(gone) => gone.iter().for_each(|name| _ = listing.names.remove(name)),
            None => listing.names.clear(),
        }
        for (index, name) in list.names.iter().enumerate() {
            let request = list.requests.get().and_then(|all| all.get(index)).copied();
            let tenants = list.tenants.get().and_then(|all| all.get(index)).cloned();
            listing.names.insert(name.clone(), Listed { request, tenants });
        }

        let own = self.entries.iter().filter(|(_, entry)| entry.cell == cell);
        let were_in_step = self.heard.contains(&cell) && self.rivals.values().all(BTreeMap::is_empty);
        match list.gone.get().filter(|_| were_in_step) {
            Some(gone) => {
                let pending = own.filter(|(_, entry)| entry.stage != Stage::There).map(|(name, _)| name);
                pending.chain(&list.names).chain(gone).cloned().collect()
            }
            None => own.map(|(name, _)| name).chain(listing.names.keys()).cloned().collect(),
        }
    }
}
