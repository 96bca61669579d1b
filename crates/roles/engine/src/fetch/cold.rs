//! Finds names in [cold extents](weir_format::extent), and reads their slots.
//!
//! Every function makes one attempt. A name that an index lacks is a failure like any other, after which the reader asks its map
//! again. It is never taken for zeros.

use std::cell::RefCell;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_core::{Heat, Promotion, slot};
use weir_format::extent::{ColdExtent, Decompressor, Directory, IndexPage, Name, Place, Unreadable};
use weir_format::protection::{Plain, Protection, Revealed};
use weir_format::runs::Rectangle;
use weir_wire::node::Class;
use weir_wire::types::Extent;

use super::degraded::STUCK_AFTER;
use super::index_cache::{Interest, Listing, Load};
use super::{ExtentReader, Failure, ReadOptions};
use crate::extents::Location;

/// An index of up to this many pages is read along with its directory. Checking them holds the thread for 0.3 ms at most.
const SMALL_INDEX_PAGES: usize = 8;
/// A page of a larger index takes the others of its aligned stretch of this many slots to flash.
const PROMOTED_PAGES: u32 = 32;
/// Checking a page takes about as long as taking the checksum of this many bytes.
const BYTES_PER_PAGE_CHECKED: usize = 32 << 10;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor> = RefCell::default();
}

/// A failure, and the slot that a [`Retry`](super::Retry) is to be told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Failed {
    pub at: Location,
    pub failure: Failure,
}

impl Failed {
    /// This is for an entry that was lost before it was moved.
    pub fn lost_entry() -> Self {
        Self { at: Location::lost(0), failure: Failure::Damaged }
    }
}

/// Returns a block or a part of a summary from the `slots`, which begin with the number `first`.
pub fn unpack(extent: ColdExtent, place: Place, first: u32, slots: &Revealed) -> Result<Plain, Unreadable> {
    DECOMPRESSOR.with_borrow_mut(|decompressor| extent.read(place, first, slots, decompressor))
}

/// Decodes the directory and the pages. The `slots` begin with the first page.
fn decode_index(extent: ColdExtent, slots: &Revealed) -> Result<(Directory, Vec<IndexPage>), Unreadable> {
    let (pages, directory) = (extent.shape.index_slots(), extent.shape.directory_slots());
    let directory = Directory::decode(extent, &slots.slice(pages.len() as u32, directory.len() as u32))?;
    let pages = decode_pages(extent, &directory, pages, slots)?;
    Ok((directory, pages))
}

fn decode_pages(
    extent: ColdExtent,
    directory: &Directory,
    pages: Range<u32>,
    slots: &Revealed,
) -> Result<Vec<IndexPage>, Unreadable> {
    pages
        .zip(0..)
        .map(|(number, nth)| IndexPage::decode(extent, directory, number, &slots.only(nth)))
        .collect()
}

/// Decodes the index in the plain slots with which a packer has ended an extent.
pub(super) fn decode_tail(extent: ColdExtent, tail: Bytes) -> Option<(Directory, Vec<IndexPage>)> {
    let first = extent.shape.slots().checked_sub(slot::count(&tail))?;
    let skipped = extent.shape.index_slots().start.checked_sub(first)?;
    let slots = Protection::of(None).reveal(extent.id.volume, first.., tail).ok()?;
    decode_index(extent, &slots.slice(skipped, slots.count() - skipped)).ok()
}

impl ReadOptions {
    pub fn interest(self) -> Interest {
        if self.promotion.is_some() { Interest::Lasting } else { Interest::Once }
    }

    /// An index goes to flash if what it is asked for does. It takes a few thousandths of the data's size.
    fn for_index(self, slots: &Range<u32>, neighbours: Range<u32>) -> Self {
        let (before, after) = (slots.start - neighbours.start, neighbours.end - slots.end);
        let all = Promotion {
            before: u32::MAX,
            after: u128::MAX,
            granule_reach: (u8::MAX, u8::MAX),
            ..Promotion::alone(Heat::HOTTEST)
        };
        Self { promotion: self.promotion.map(|_| all.within(before, after)), ..Self::plain(self.class) }
    }
}

impl ExtentReader {
    /// Returns the cold extent that answers for a name. Otherwise the name is to be read where it was born.
    #[inline]
    pub fn cold_home_of(&self, name: Name) -> Option<ColdExtent> {
        self.extents.cold_home_of(name)
    }

    /// Returns what is in memory of the index page for a name. It may lack the name.
    #[inline]
    pub fn known_listing(&self, extent: ColdExtent, name: Name, interest: Interest) -> Option<Listing> {
        self.indexes.listing(extent.id, name, interest)
    }

    /// Returns the slots that have a name's bytes, if that is known without a read.
    pub fn slots_of(&self, name: Name) -> impl Iterator<Item = Location> + use<> {
        let (extent, slots) = match self.cold_home_of(name) {
            None => (name.born.extent(), name.born.slot()..name.born.slot() + 1),
            Some(extent) => (extent.id.number, self.known_place(extent, name).map_or(0..0, Place::slots)),
        };
        slots.map(move |slot| Location::new(extent, slot))
    }

    pub(super) fn known_place(&self, extent: ColdExtent, name: Name) -> Option<Place> {
        self.known_listing(extent, name, Interest::None)?.find(name)
    }

    /// Returns a listing that has the name, and its place. The `options` are those with which the entry will be read.
    pub async fn look_up(
        &self,
        extent: ColdExtent,
        name: Name,
        options: ReadOptions,
    ) -> Result<(Listing, Place), Failed> {
        let found = |listing: Listing| listing.find(name).map(|place| (listing, place));
        let known = || self.known_listing(extent, name, options.interest());
        if let Some(found) = known().and_then(found) {
            return Ok(found);
        }
        let directory = self.directory(extent, options).await?;
        let first_page = extent.shape.index_slots().start;
        let slot = directory.page_of(name).map_err(|error| self.failed(extent, first_page, error))?;
        let listing = match known() {
            Some(page @ Listing::Page(_)) => page,
            _ => self.load_page(extent, &directory, slot, options).await?,
        };
        found(listing).ok_or_else(|| self.failed(extent, slot, Unreadable::Absent))
    }

    pub async fn directory_of(&self, extent: ColdExtent, class: Class) -> Result<Rc<Directory>, Failed> {
        self.directory(extent, ReadOptions::plain(class)).await
    }

    pub(super) async fn directory(
        &self,
        extent: ColdExtent,
        options: ReadOptions,
    ) -> Result<Rc<Directory>, Failed> {
        if let Some(directory) = self.indexes.directory(extent.id) {
            return Ok(directory);
        }
        let load = self.load_of(extent, extent.shape.directory_slots().start, options);
        let read = async { Ok::<_, Infallible>(Box::pin(self.read_directory(extent, options)).await) };
        let Ok(outcome) = self.indexes.loading_directories.run(load, read).await;
        outcome
    }

    async fn read_directory(
        &self,
        extent: ColdExtent,
        options: ReadOptions,
    ) -> Result<Rc<Directory>, Failed> {
        let (pages, own) = (extent.shape.index_slots(), extent.shape.directory_slots());
        let (mut whole, all) = (None, pages.start..own.end);
        if pages.len() <= SMALL_INDEX_PAGES && options.class == Class::Client {
            let slots = self.fetch_from(extent, all.clone(), 0, options.for_index(&all, all.clone())).await;
            whole = slots.ok().and_then(|slots| decode_index(extent, &slots).ok());
        }
        let (directory, decoded) = match whole {
            Some(whole) => whole,
            None => {
                let slots =
                    self.fetch_cold(extent, own.clone(), options.for_index(&own, own.clone())).await?;
                let directory = Directory::decode(extent, &slots);
                (directory.map_err(|error| self.failed(extent, own.start, error))?, Vec::new())
            }
        };
        let directory = Rc::new(directory);
        let decoded = pages.zip(decoded.into_iter().map(Rc::new));
        self.indexes.insert(extent.id, &directory, decoded, options.interest());
        Ok(directory)
    }

    async fn load_page(
        &self,
        extent: ColdExtent,
        directory: &Rc<Directory>,
        slot: u32,
        options: ReadOptions,
    ) -> Result<Listing, Failed> {
        let read = async {
            let (all, first, own) =
                (extent.shape.index_slots(), slot - slot % PROMOTED_PAGES, slot..slot + 1);
            let for_index =
                options.for_index(&own, all.start.max(first)..all.end.min(first + PROMOTED_PAGES));
            let slots = Box::pin(self.fetch_cold(extent, own, for_index)).await?;
            let page = IndexPage::decode(extent, directory, slot, &slots);
            let page = Rc::new(page.map_err(|error| self.failed(extent, slot, error))?);
            self.indexes.insert(extent.id, directory, [(slot, page.clone())], options.interest());
            Ok(Listing::Page(page))
        };
        let read = async { Ok::<_, Infallible>(read.await) };
        let Ok(outcome) = self.indexes.loading_pages.run(self.load_of(extent, slot, options), read).await;
        outcome
    }

    /// Returns the index page of a hot name, if it is due to be [warmed](Self::warm_index).
    pub fn claim_index_warming(&self, name: Name) -> Option<(ColdExtent, u32)> {
        let (extent, period) = (self.cold_home_of(name)?, self.ownership.cell.settings().heat_half_life);
        Some((extent, self.indexes.claim_warming(extent.id, name, self.host().now(), period)?))
    }

    /// Has an index page kept on flash with its directory, for the volume's next owner. Their nodes cannot know that they are hot,
    /// since this owner has them in memory.
    pub async fn warm_index(&self, extent: ColdExtent, page: u32) -> Option<()> {
        let directory = extent.shape.directory_slots();
        let is_next = page + 1 == directory.start;
        let rows = if is_next { [page..directory.end, 0..0] } else { [page..page + 1, directory] };
        for slots in rows.into_iter().filter(|slots| !slots.is_empty()) {
            let options = ReadOptions::map_page(Heat::HOTTEST, Class::Warming);
            let read = self.fetch_from(extent, slots, 0, options);
            self.host().timeout(STUCK_AFTER, read).await.ok()?.ok()?;
        }
        Some(())
    }

    /// Readers share a failure too, or else each would wait in turn for a node that is out of reach.
    fn load_of(&self, extent: ColdExtent, slot: u32, options: ReadOptions) -> Load {
        let version = self.extents.all().entry(extent.id.number).map_or(u32::MAX, |entry| entry.version);
        (extent.id, slot, version, options.class == Class::Client)
    }

    /// Reads the index pages in these slots, unless all are in memory. None enters the cache, so a merge evicts nothing.
    pub async fn read_index_pages(
        &self,
        extent: ColdExtent,
        directory: &Directory,
        slots: Range<u32>,
        class: Class,
    ) -> Result<Vec<Rc<IndexPage>>, Failed> {
        if let Some(pages) = slots.clone().map(|slot| self.indexes.page(extent.id, slot)).collect() {
            return Ok(pages);
        }
        let read = self.fetch_cold(extent, slots.clone(), ReadOptions::plain(class)).await?;
        let (first, cost, directory) = (slots.start, slots.len() * BYTES_PER_PAGE_CHECKED, directory.clone());
        let pages =
            self.host().offload_if_large(cost, move || decode_pages(extent, &directory, slots, &read));
        Ok(pages.await.map_err(|error| self.failed(extent, first, error))?.into_iter().map(Rc::new).collect())
    }

    /// Reads slots of a cold extent. Any that cannot be read is replaced by its twin, if it has one.
    pub async fn fetch_cold(
        &self,
        extent: ColdExtent,
        slots: Range<u32>,
        options: ReadOptions,
    ) -> Result<Revealed, Failed> {
        let mut failure = match self.fetch_from(extent, slots.clone(), 0, options).await {
            Ok(read) => return Ok(read),
            Err(failure) => failure,
        };
        let distance_of = |slot| extent.shape.twin_of(slot).map(|twin| twin - slot);
        if let Some(distance) = distance_of(slots.start).and(distance_of(slots.end - 1)) {
            match Box::pin(self.fetch_from(extent, slots.clone(), distance, options)).await {
                Ok(read) => return Ok(read),
                Err(other) => failure = failure.max(other),
            }
        }
        if slots.len() == 1 || distance_of(slots.end - 1).is_none() {
            return Err(Failed { at: self.blame(extent, slots.start), failure });
        }
        let (middle, options) = (slots.start.midpoint(slots.end), options.within(0, 0));
        let halves = [slots.start..middle, middle..slots.end].map(|it| self.fetch_cold(extent, it, options));
        Ok(Revealed::join(&Box::pin(try_join_all(halves)).await?))
    }

    /// Reads the slots that lie this `distance` after the wanted ones.
    async fn fetch_from(
        &self,
        extent: ColdExtent,
        slots: Range<u32>,
        distance: u32,
        options: ReadOptions,
    ) -> Result<Revealed, Failure> {
        let first = Location::new(extent.id.number, slots.start + distance);
        let read = self.fetch_metadata(first, slots.len() as u32, options).await?;
        extent.check_tags(slots.start, &read).map_err(|_| Failure::Damaged)?;
        Ok(read)
    }

    /// A retry gives up at once on a slot that is marked as lost, which it must not do while the twin may yet be read.
    fn blame(&self, extent: ColdExtent, slot: u32) -> Location {
        let at = Location::new(extent.id.number, slot);
        let twin = extent.shape.twin_of(slot).filter(|_| self.is_marked_lost(at));
        twin.map_or(at, |twin| Location::new(at.extent(), twin))
    }

    /// Reports what was wrong with slots that have been read, from this one on.
    pub fn failed(&self, extent: ColdExtent, slot: u32, error: Unreadable) -> Failed {
        let failure = match error {
            Unreadable::Lost => return Failed::lost_entry(),
            Unreadable::Absent => Failure::Gone,
            Unreadable::BadSlot(_) | Unreadable::Malformed => {
                tracing::error!(volume = self.ownership.info.name, extent = %extent.id, slot, "{error}");
                Failure::Damaged
            }
        };
        Failed { at: self.blame(extent, slot), failure }
    }

    /// Reads the parts of a summary that were born in `count` slots in a row.
    pub async fn fetch_summary(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Vec<Plain>, Failed> {
        let (mut parts, name_of) = (Vec::new(), |nth: usize| Name::summary(first.plus(nth as u32)));
        while let left @ 1.. = count - parts.len() as u32 {
            let name = name_of(parts.len());
            let Some(extent) = self.cold_home_of(name) else {
                let slots = self.fetch_metadata(name.born, left, options).await;
                let slots = slots.map_err(|failure| Failed { at: name.born, failure })?;
                parts.extend((0..left).map(|nth| slots.block(nth)));
                break;
            };
            let (listing, _) = self.look_up(extent, name, options).await?;
            let entries = listing.entries_from(name).zip(parts.len()..count as usize);
            let in_a_row = entries.take_while(|&((name, _), nth)| name == name_of(nth));
            let places = Vec::from_iter(in_a_row.map(|((_, place), _)| place));
            if places.iter().any(|place| place.is_lost()) {
                return Err(Failed::lost_entry());
            }
            let start = places[0].slots().start;
            let slots = self.fetch_cold(extent, start..places[places.len() - 1].slots().end, options).await?;
            for place in places {
                let part = unpack(extent, place, start, &slots);
                parts.push(part.map_err(|error| self.failed(extent, start, error))?);
            }
        }
        Ok(parts)
    }

    /// Takes in a commit of this owner's. The output comes with the plain slots that [`Packer::finish`] has returned, so that no
    /// reader has to wait for its index.
    ///
    /// [`Packer::finish`]: weir_format::extent::Packer::finish
    pub async fn take_in_commit(&self, rectangle: Rectangle, output: Option<(&Extent, Bytes)>) {
        if let Some((record, tail)) = &output
            && let Some(contents) = record.contents()
            && let Some(id) = self.extents.id_of_output(record)
        {
            let (extent, tail) = (ColdExtent { id, shape: contents.shape }, tail.clone());
            let pages = extent.shape.index_slots();
            let cost = pages.len() * BYTES_PER_PAGE_CHECKED;
            let index = self.host().offload_if_large(cost, move || decode_tail(extent, tail)).await;
            let (directory, decoded) = index.expect("a packer's index can be read");
            let decoded = pages.zip(decoded.into_iter().map(Rc::new));
            self.indexes.insert(id, &Rc::new(directory), decoded, Interest::Lasting);
        }
        let gone = self.extents.take_in_replacement(rectangle, output.map(|(record, _)| record));
        gone.into_iter().for_each(|extent| _ = self.indexes.forget(extent));
    }

    /// Takes in another owner's commit. If a source has had hot blocks, the output's index is read before anybody waits for it.
    pub fn take_in_news(self: &Rc<Self>, rectangle: Rectangle, output: Option<&Extent>) {
        let gone = self.extents.take_in_replacement(rectangle, output);
        let hot_sources = gone.into_iter().filter(|&extent| self.indexes.forget(extent)).count();
        if let Some(entry) = output.and_then(|it| self.extents.cold(it.number)).filter(|_| hot_sources > 0) {
            let (reader, options) = (self.clone(), ReadOptions::map_page(Heat::HOTTEST, Class::Client));
            self.host().spawn(async move { drop(reader.directory(entry.extent, options).await) });
        }
    }
}
