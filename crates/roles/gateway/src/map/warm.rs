//! Pages that go with a volume to another thread, so that they need not be read again there.
//!
//! They are only a cache. A page is taken in only if the new map looks for it at the very location that it was stored
//! at, and what is stored at a location never changes.

use super::{BlockMap, Missing, Page, PageKey};
use crate::extents::Location;

#[derive(Default)]
pub struct WarmPages(Vec<(PageKey, Location, Page)>);

impl BlockMap {
    /// Takes the unchanged pages out of a map that is no longer used. No checkpoint may have been left unfinished,
    /// since the map would treat that checkpoint's pages as stored.
    pub fn take_warm_pages(&mut self) -> WarmPages {
        // The placeholder for a lost index page is not among the changed pages until one of its leaves has been stored.
        let is_plain = self.broken.is_none() && !self.summary.is_overcounted();
        let unchanged = self.pages.keys().filter(|key| is_plain && !self.changed.contains(key));
        let mut stored: Vec<_> =
            unchanged.filter_map(|&key| Some((key, self.stored_at(key).ok()??))).collect();
        // A leaf can be taken in only after its index page.
        stored.sort_unstable_by_key(|&(key, _)| (matches!(key, PageKey::Leaf(_)), key));
        let take = |(key, location)| Some((key, location, self.pages.remove(&key)?));
        WarmPages(stored.into_iter().filter_map(take).collect())
    }

    pub fn warm_up(&mut self, WarmPages(pages): WarmPages) {
        for (key, location, page) in pages {
            if self.page(key).err() == Some(Missing { key, location }) {
                self.pages.insert(key, page);
                self.merge_deferred(key.blocks());
            }
        }
    }
}
