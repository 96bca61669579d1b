//! Pages that go with a volume to another thread, so that they need not be read again there.
//!
//! They are only a cache. A page is taken in only if the new map looks for it at the very location that it was stored
//! at, and what is stored at a location never changes. Excerpts are taken in on the same terms as their index page.

use std::collections::BTreeSet;
use std::mem::take;

use super::page::FANOUT;
use super::{BlockMap, Excerpts, Missing, Page, PageKey};
use crate::extents::Location;

#[derive(Default)]
pub struct WarmPages {
    pages: Vec<(PageKey, Location, Page)>,
    excerpts: Excerpts,
    /// The index pages above the excerpts. Each has its location, if it was stored and had not changed since.
    indexes: Vec<(PageKey, Option<Location>)>,
}

impl BlockMap {
    /// Takes the unchanged pages out of a map that is no longer used. No checkpoint may have been left unfinished,
    /// since the map would treat that checkpoint's pages as stored.
    pub fn take_warm_pages(&mut self) -> WarmPages {
        // The placeholder for a lost index page is not among the changed pages until one of its leaves has been stored.
        let is_plain = self.broken.is_none() && !self.summary.is_overcounted();
        let place_of = |key| self.stored_at(key).ok()?.filter(|_| is_plain && !self.changed.contains(&key));
        let indexes = BTreeSet::from_iter(self.known_leaves().into_iter().map(|leaf| leaf / FANOUT));
        let indexes = indexes.into_iter().map(PageKey::Index).map(|key| (key, place_of(key))).collect();
        let mut stored = Vec::from_iter(self.pages.keys().filter_map(|&key| Some((key, place_of(key)?))));
        // A leaf can be taken in only after its index page.
        stored.sort_unstable_by_key(|&(key, _)| (matches!(key, PageKey::Leaf(_)), key));
        let remove = |(key, location)| Some((key, location, self.remove_page(key)?));
        let pages = stored.into_iter().filter_map(remove).collect();
        WarmPages { pages, excerpts: take(&mut self.excerpts), indexes }
    }

    /// The map must be new.
    pub fn warm_up(&mut self, WarmPages { pages, mut excerpts, indexes }: WarmPages) {
        for (key, location) in indexes {
            let is_same = location.is_some_and(|location| self.page(key) == Err(Missing { key, location }));
            if !is_same || self.deferred_trims_among(&key.blocks()).next().is_some() {
                excerpts.forget(&key.blocks());
            }
        }
        self.excerpts = excerpts;
        for (key, location, page) in pages {
            if self.page(key).err() == Some(Missing { key, location }) {
                self.insert_page(key, page);
                self.merge_deferred(key.blocks());
            }
        }
    }
}
