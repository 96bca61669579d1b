//! Finds out that a page of the map is [lost](super::lost_pages), or has returned.

use std::collections::BTreeSet;
use std::ops::Range;

use weir_core::compat::Gate;

use super::{Malformed, Missing, PageKey, PagedMap, page};
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::{Failure, Retry};

impl PagedMap {
    /// Returns when a page that could not be read is worth trying again, or has been given a placeholder.
    pub(super) async fn after_failure(
        &self,
        retry: &mut Retry,
        missing: Missing,
        failure: Failure,
    ) -> Result<(), IoError> {
        // One slot may hold hundreds of pages, and is not found lost anew for each.
        let outcome = match failure < Failure::OutOfReach && self.borrow().has_lost_page_at(missing.location)
        {
            true => Err(IoError::Unreadable),
            false => retry.after(&self.extent_reader, missing.location, failure).await,
        };
        if outcome == Err(IoError::Unreadable) && self.put_placeholder(missing) { Ok(()) } else { outcome }
    }

    fn put_placeholder(&self, missing: Missing) -> bool {
        let ownership = &self.ownership;
        // A page that has gone since a backup shows that later writes are lost, which a recovery must not pass over.
        let needs_operator = ownership.is_recovering() && self.extent_reader.is_from_backup(missing.location);
        let may_change = !ownership.info.is_snapshot && !needs_operator;
        may_change && self.borrow_mut().put_placeholder(Gate::ALWAYS, missing, ownership.blocks())
    }

    /// Returns the slots from `first` on that are marked lost, and are known to have held pages. A checkpoint's pages lie
    /// in the part of the log that is replayed, and must not be taken for lost writes.
    pub async fn lost_slots_of_pages(&self, first: Location) -> Result<BTreeSet<Location>, IoError> {
        let mut slots = BTreeSet::new();
        let indexes =
            Vec::from_iter(self.borrow().summary().directory.pages().filter(|&(_, at)| at >= first));
        for (index, at) in indexes {
            slots.insert(at);
            while !self.extent_reader.is_marked_lost(at) {
                let found =
                    self.borrow().page(PageKey::Index(index)).map(|page| page.map(|leaves| leaves.to_vec()));
                match found {
                    Ok(leaves) => {
                        slots.extend(leaves.into_iter().flatten().flatten());
                        break;
                    }
                    Err(missing) => self.load(missing).await?,
                }
            }
        }
        slots.retain(|&at| at >= first && self.extent_reader.is_marked_lost(at));
        Ok(slots)
    }

    /// Tries once to read each of the lost pages that these blocks lie under. Returns whether any has come back.
    pub async fn bring_back_pages(&self, blocks: &Range<u64>) -> Result<bool, IoError> {
        let (mut still_lost, mut has_found) = (BTreeSet::new(), false);
        loop {
            let mut pages = self.borrow().lost_pages_over(blocks).into_iter();
            let Some((key, at)) = pages.find(|(_, at)| !still_lost.contains(at)) else {
                return Ok(has_found);
            };
            match self.bring_back(key, at).await {
                Ok(()) => has_found = true,
                Err(IoError::Unreadable) => _ = still_lost.insert(at),
                Err(error) => return Err(error),
            }
        }
    }

    async fn bring_back(&self, key: PageKey, at: Option<Location>) -> Result<(), IoError> {
        let mut found = None;
        if let Some(at) = at {
            let slot = self.extent_reader.fetch_afresh(at).await.map_err(|_| IoError::Unreadable)?;
            let mut pages = page::unpack(&slot.block(0)).into_iter().flatten();
            found = Some(pages.find(|page| page.key == key).ok_or(IoError::Unreadable)?);
        }
        let _pin = if let PageKey::Leaf(_) = key { Some(self.pin(&key.blocks()).await?) } else { None };
        self.borrow_mut().bring_back(key, at.zip(found.as_ref())).map_err(|Malformed| IoError::Unreadable)
    }
}
