//! Reading the map's pages when they are needed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use weir_core::Heat;
use weir_core::slot::BLOCK_BYTES;
use weir_wire::node::Class;

use super::{IoError, Phase, Volume};
use crate::map::{LeafPin, Location, Missing, PageKey, leaves_of, page};
use crate::read::{ReadOptions, Retry};
use crate::single_flight::SingleFlight;

const MAX_LOADS_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Loading {
    pages: SingleFlight<PageKey>,
    /// Whether pages have been evicted to make room, and so are likely to be read back.
    under_pressure: Cell<bool>,
    /// Those read while attaching or leaving. To read one back after its eviction is no progress.
    counted: RefCell<BTreeSet<PageKey>>,
}

impl Volume {
    pub async fn locate(&self, block: u64) -> Result<Option<Location>, IoError> {
        // Otherwise the index page may be evicted while the leaf is read, each time, and the leaf never installed.
        let mut hold = None;
        loop {
            let found = self.map.borrow().locate(block);
            match found {
                Ok(location) => return Ok(location),
                Err(missing) => {
                    hold.get_or_insert_with(|| self.map.borrow().hold(leaves_of(&(block..block + 1))));
                    Box::pin(self.load(missing)).await?;
                }
            }
        }
    }

    /// Loads the leaves of these blocks. While the hold lasts, the map can be changed there without waiting.
    pub async fn hold(&self, blocks: &Range<u64>) -> Result<LeafPin, IoError> {
        let leaves = leaves_of(blocks);
        let hold = self.map.borrow().hold(leaves.clone());
        if leaves.clone().any(|leaf| self.map.borrow().page(PageKey::Leaf(leaf)).is_err()) {
            let loads = stream::iter(leaves).map(|leaf| self.locate(leaf * page::FANOUT));
            Box::pin(loads.buffer_unordered(MAX_LOADS_AT_ONCE).try_for_each(async |_| Ok(()))).await?;
        }
        Ok(hold)
    }

    pub async fn hold_each(&self, ranges: impl Iterator<Item = Range<u64>>) -> Result<Vec<LeafPin>, IoError> {
        let holds = stream::iter(ranges).map(async |blocks| self.hold(&blocks).await);
        holds.buffer_unordered(MAX_LOADS_AT_ONCE).try_collect().await
    }

    /// Returns when it is worth looking at the map again.
    pub async fn load(&self, missing: Missing) -> Result<(), IoError> {
        let Some(_turn) = self.loading.pages.begin_or_await(missing.key).await else { return Ok(()) };
        let mut retry = Retry::default();
        while self.map.borrow().page(missing.key).err() == Some(missing) {
            match self
                .fetch_needed(missing.location, 1, ReadOptions::map_page(self.page_heat(), Class::Client))
                .await
            {
                Ok(slot) => {
                    if self.phase.get() != Phase::Serving
                        && self.loading.counted.borrow_mut().insert(missing.key)
                    {
                        self.note_progress();
                    }
                    let pages = page::unpack(&slot[..BLOCK_BYTES]).map_err(|_| IoError::Unreadable)?;
                    let page =
                        pages.iter().find(|page| page.key == missing.key).ok_or(IoError::Unreadable)?;
                    return self
                        .map
                        .borrow_mut()
                        .install(page, missing.location)
                        .map_err(|_| IoError::Unreadable);
                }
                Err(failure) => retry.after(self, missing.location, failure).await?,
            }
        }
        Ok(())
    }

    /// A map that does not fit in memory belongs on flash, where it takes a few thousandths of the data's size.
    pub fn page_heat(&self) -> Heat {
        if self.loading.under_pressure.get() { Heat::HOTTEST } else { Heat::COLD }
    }

    pub fn evict_unused_pages(&self) -> usize {
        let evicted = self.map.borrow_mut().evict_unused();
        self.loading.under_pressure.set(self.loading.under_pressure.get() || evicted > 0);
        evicted
    }
}
