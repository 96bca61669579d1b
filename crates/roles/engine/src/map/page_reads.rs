//! Reads stored pages of the map, from the slot of their birth or from a cold extent.

use weir_format::extent::{ColdExtent, Name, Place};

use super::neighbours::stretch_of;
use super::page::{self, StoredPage};
use super::{Malformed, Missing, PagedMap};
use crate::extents::Location;
use crate::fetch::{Failed, Failure};

impl Missing {
    pub fn name(self) -> Name {
        Name { key: self.key.to_key(), born: self.location }
    }
}

impl From<Missing> for Name {
    fn from(missing: Missing) -> Self {
        missing.name()
    }
}

/// Pages that have been read together.
pub(super) struct ReadPages {
    pub wanted: Result<StoredPage, Malformed>,
    /// A neighbour that is malformed is left for whoever needs it.
    pub neighbours: Vec<(Location, StoredPage)>,
}

impl ReadPages {
    fn of(wanted: Missing, mut pages: Vec<(Location, StoredPage)>) -> Self {
        let nth = pages.iter().position(|(at, page)| (*at, page.key) == (wanted.location, wanted.key));
        Self { wanted: nth.map(|nth| pages.remove(nth).1).ok_or(Malformed), neighbours: pages }
    }
}

impl PagedMap {
    /// Makes one attempt to read a page, and if it `takes_neighbours` also the missing leaves that cost no further seek. The failure
    /// is `None` if it may be that of a neighbour's slot.
    pub(super) async fn read_page(
        &self,
        wanted: Missing,
        takes_neighbours: bool,
    ) -> Result<ReadPages, Option<Failed>> {
        match self.extent_reader.cold_home_of(wanted.name()) {
            Some(extent) => Box::pin(self.read_from_cold(extent, wanted, takes_neighbours)).await,
            None => self.read_from_log(wanted, takes_neighbours).await,
        }
    }

    async fn read_from_log(
        &self,
        wanted: Missing,
        takes_neighbours: bool,
    ) -> Result<ReadPages, Option<Failed>> {
        let mut pages = if takes_neighbours { self.borrow().neighbours_of(wanted) } else { Vec::new() };
        pages.retain(|other| stretch_of(other.location) == stretch_of(wanted.location));
        self.spare_pages.admit(&mut pages);
        pages.push(wanted);
        pages.sort_by_key(|page| page.location);
        let (first, last) = (pages[0].location, pages[pages.len() - 1].location);
        let (options, failed) = (self.extent_reader.options_for_map(first, self.page_heat()), |failure| {
            Failed { at: wanted.location, failure }
        });
        let slots = self.extent_reader.fetch_remaining(first, last.slot() - first.slot() + 1, options).await;
        let slots = slots.map_err(|failure| (first == last).then(|| failed(failure)))?;
        if slots.iter().all(|&(at, _)| at != wanted.location) {
            return Err(Some(failed(Failure::Gone)));
        }
        let mut read = Vec::new();
        for in_slot in pages.chunk_by(|one, next| one.location == next.location) {
            let location = in_slot[0].location;
            let Ok(nth) = slots.binary_search_by_key(&location, |&(at, _)| at) else { continue };
            let stored = page::unpack(&slots[nth].1.block(0)).into_iter().flatten();
            let stored = stored.filter(|page| in_slot.iter().any(|missing| missing.key == page.key));
            read.extend(stored.map(|page| (location, page)));
        }
        Ok(ReadPages::of(wanted, read))
    }

    /// A cold extent has the leaves in order, so neighbours need not have been born together.
    async fn read_from_cold(
        &self,
        extent: ColdExtent,
        wanted: Missing,
        takes_neighbours: bool,
    ) -> Result<ReadPages, Option<Failed>> {
        let (reader, options) =
            (&self.extent_reader, self.extent_reader.options_for_map(wanted.location, self.page_heat()));
        let (listing, place) = reader.look_up(extent, wanted.name(), options).await?;
        if place.is_lost() {
            return Err(Some(Failed::lost_entry()));
        }
        let stretch = |place: Place| stretch_of(Location::new(extent.id.number, place.slots().start));
        let others = if takes_neighbours { self.borrow().neighbours_of(wanted) } else { Vec::new() };
        let near = |other: Missing| {
            let found =
                listing.find(other.name()).filter(|it| !it.is_lost() && stretch(*it) == stretch(place));
            found.map(|found| (other, found))
        };
        let mut pages = Vec::from_iter(others.into_iter().filter_map(near));
        self.spare_pages.admit(&mut pages);
        pages.push((wanted, place));
        pages.sort_by_key(|(_, place)| place.bytes().start);
        let all = pages[0].1.slots().start..pages[pages.len() - 1].1.slots().end;
        let slots = reader.fetch_cold(extent, all.clone(), options).await;
        let slots = slots.map_err(|failed| (all == place.slots()).then_some(failed))?;
        let decode = |(missing, place): (Missing, Place)| {
            let page = page::decode(&extent.stored(place, all.start, &slots).ok()?).ok()?;
            (page.key == missing.key).then_some((missing.location, page))
        };
        Ok(ReadPages::of(wanted, pages.into_iter().filter_map(decode).collect()))
    }
}
