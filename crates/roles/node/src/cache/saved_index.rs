//! Keeps a shard's index on flash, and reads it back after a restart. The node serves meanwhile.
//!
//! The index is saved over and over at a gentle rate, so a crash is no different from an orderly stop. A small
//! cache loses its last second of promotions, and one of 2.4 TB its last few minutes.

use std::time::Duration;

use weir_cache::{SAVED_PAGE_BYTES, SavedPosition};
use weir_core::slot::MAX_STORED_SLOTS;
use weir_host::device::aligned_buffer;
use weir_wire::node::Class;

use super::Shard;
use crate::store::Store;

/// This many pages in each [`BETWEEN_WRITES`] come to 2 MiB/s at most, which is less than a tenth of a large
/// flash device's size in a day.
const PAGES_PER_WRITE: u32 = 8;
const BETWEEN_WRITES: Duration = Duration::from_micros(15_625);
const BETWEEN_PASSES: Duration = Duration::from_millis(500);
/// Restoring this many pages holds up the node's other work for a millisecond or two.
const PAGES_PER_READ: u32 = 32;

impl Shard {
    pub(super) async fn save_for_ever(&self) {
        loop {
            self.filled.until(|| self.is_unsaved.take()).await;
            self.host.sleep(BETWEEN_PASSES).await;
            self.save_index().await;
        }
    }

    /// Returns the index for a successor, if that can take it in at once. An empty one may be about to be restored.
    pub(super) fn index_if_small(&self) -> Option<Vec<u8>> {
        let cache = self.cache.borrow();
        (self.layout.saved_pages <= PAGES_PER_READ && cache.cached_slots() > 0).then(|| {
            let (mut pages, mut next) = (Vec::new(), Some(SavedPosition::default()));
            while let Some(position) =
                next.filter(|_| pages.len() < PAGES_PER_READ as usize * SAVED_PAGE_BYTES)
            {
                let start = pages.len();
                pages.resize(start + SAVED_PAGE_BYTES, 0);
                next = cache.save_page(position, self.layout.salt(), &mut pages[start..]);
            }
            pages
        })
    }

    async fn save_index(&self) {
        let mut next = Some(SavedPosition::default());
        for first in (0..self.layout.saved_pages).step_by(PAGES_PER_WRITE as usize) {
            let bytes = PAGES_PER_WRITE.min(self.layout.saved_pages - first) as usize * SAVED_PAGE_BYTES;
            let mut pages = aligned_buffer(bytes);
            while let Some(position) = next.filter(|_| pages.len() < bytes) {
                let start = pages.len();
                pages.resize(start + SAVED_PAGE_BYTES, 0);
                next = self.cache.borrow().save_page(position, self.layout.salt(), &mut pages[start..]);
            }
            let write = self.region.device.write(
                Class::Warming,
                self.layout.page_offset(first),
                vec![pages.freeze()],
            );
            if write.await.is_err() || next.is_none() {
                return;
            }
            self.host.sleep(BETWEEN_WRITES).await;
        }
    }

    pub(super) async fn restore_index(&self, store: &Store, inherited: Option<Vec<u8>>) {
        self.is_unsaved.set(inherited.is_some());
        match inherited {
            Some(pages) => _ = self.restore_from(store, SavedPosition::default(), &pages),
            None => _ = self.restore_pages(store).await,
        }
        self.substituted.take();
        let mut cache = self.cache.borrow_mut();
        cache.end_restoring();
        tracing::info!(slots = cache.cached_slots(), "restored the flash cache's index");
    }

    async fn restore_pages(&self, store: &Store) -> Option<()> {
        let mut position = SavedPosition::default();
        for first in (0..self.layout.saved_pages).step_by(PAGES_PER_READ as usize) {
            let bytes = PAGES_PER_READ.min(self.layout.saved_pages - first) as usize * SAVED_PAGE_BYTES;
            let pages =
                self.region.device.read(Class::Destage, self.layout.page_offset(first), bytes).await.ok()?;
            position = self.restore_from(store, position, &pages)?;
        }
        Some(())
    }

    /// Returns where the next page begins, unless the last has been restored.
    fn restore_from(&self, store: &Store, position: SavedPosition, pages: &[u8]) -> Option<SavedPosition> {
        let of_another =
            |piece| if self.substituted.borrow().contains(&piece) { MAX_STORED_SLOTS } else { 0 };
        let length_of = |piece| store.destaged_slots(piece).unwrap_or_else(|| of_another(piece));
        pages.chunks(SAVED_PAGE_BYTES).try_fold(position, |position, page| {
            self.cache.borrow_mut().restore_page(position, self.layout.salt(), page, length_of)
        })
    }
}
