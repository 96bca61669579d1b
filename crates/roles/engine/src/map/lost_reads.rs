//! Finds out that a page of the map is [lost](super::lost_pages), or has returned.

use std::collections::BTreeSet;
use std::ops::Range;

use weir_core::compat::Gate;

use super::{Malformed, Missing, PageKey, PagedMap, PassedOver};
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::{Failed, Failure, Retry};

impl PagedMap {
    /// Returns when a page that could not be read is worth trying again, or has been given a placeholder.
    pub(super) async fn after_failure(
        &self,
        retry: &mut Retry,
        missing: Missing,
        Failed { at, failure }: Failed,
    ) -> Result<(), IoError> {
        // One slot may hold hundreds of pages, and is not found lost anew for each.
        let shares_lost_slot =
            self.extent_reader.is_where_born(missing.name()) && self.borrow().has_lost_page_at(at);
        let outcome = match failure < Failure::OutOfReach && shares_lost_slot {
            true => Err(IoError::Unreadable),
            false => retry.after(&self.extent_reader, at, failure).await,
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
        let (still_lost, mut has_found) = (PassedOver::default(), false);
        loop {
            let mut pages = self.borrow().lost_pages_over(blocks).into_iter();
            let missing =
                |key, at: Option<Location>| Missing { key, location: at.unwrap_or(Location::lost(0)) };
            let Some((key, at)) = pages.find(|&(key, at)| !still_lost.contains(missing(key, at))) else {
                return Ok(has_found);
            };
            match self.bring_back(key, at).await {
                Ok(()) => has_found = true,
                Err(IoError::Unreadable) => still_lost.add(&self.extent_reader, missing(key, at)),
                Err(error) => return Err(error),
            }
        }
    }

    async fn bring_back(&self, key: PageKey, at: Option<Location>) -> Result<(), IoError> {
        let mut found = None;
        if let Some(missing) = at.map(|location| Missing { key, location }) {
            self.extent_reader.refresh_home_of(missing.name()).await;
            let read = self.read_page(missing, false).await.ok().and_then(|read| read.wanted.ok());
            found = Some(read.ok_or(IoError::Unreadable)?);
        }
        let _pin = if let PageKey::Leaf(_) = key { Some(self.pin(&key.blocks()).await?) } else { None };
        self.borrow_mut().bring_back(key, at.zip(found.as_ref())).map_err(|Malformed| IoError::Unreadable)
    }
}
