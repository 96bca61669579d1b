//! Tells which slots are lost, and whether one has come back.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use weir_core::ExtentNumber;
use weir_format::extent::{ColdExtent, Key, Name};
use weir_wire::node::Class;
use weir_wire::types::lost_slots::Harm;

use super::retry::REFRESH_WITHIN;
use super::{ExtentReader, Failed, ReadOptions};
use crate::extents::Location;

type Harms<'a> = BTreeMap<ExtentNumber, &'a Harm>;

/// What has become of a name's bytes. The later a variant is in this order, the worse it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Safe,
    /// They cannot be read from this extent, unless a node or a disk returns.
    Harmed(ExtentNumber),
    Hopeless(ExtentNumber),
    /// They were lost for good before a flush or a merge, and so no extent is kept for them.
    LeftBehind,
}

impl Fate {
    /// Returns the extent whose lost slots the name needs.
    pub fn extent(self) -> Option<ExtentNumber> {
        if let Self::Harmed(extent) | Self::Hopeless(extent) = self { Some(extent) } else { None }
    }

    pub fn is_hopeless(self) -> bool {
        matches!(self, Self::Hopeless(_) | Self::LeftBehind)
    }
}

/// The pages of the map that a caller has gone on without. One that was lost where it was born stands for all in its slot.
#[derive(Default)]
pub struct PassedOver(RefCell<BTreeSet<(Location, Option<Key>)>>);

impl PassedOver {
    pub fn contains(&self, page: impl Into<Name>) -> bool {
        let Name { key, born } = page.into();
        [None, Some(key)].iter().any(|&key| self.0.borrow().contains(&(born, key)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn add(&self, reader: &ExtentReader, page: impl Into<Name>) {
        let name = page.into();
        self.0.borrow_mut().insert((name.born, (!reader.is_where_born(name)).then_some(name.key)));
    }
}

impl ExtentReader {
    /// Whether a restore has brought back the record of the slot's extent.
    pub fn is_from_backup(&self, at: Location) -> bool {
        at.extent().precedes_restore(self.extents.next_number())
    }

    pub fn is_marked_lost(&self, at: Location) -> bool {
        self.extents.has_lost(at, 1)
    }

    /// Fetches the layout of the extent that a name is in again, or learns what has replaced that extent.
    pub async fn refresh_home_of(&self, name: Name) {
        let number = self.cold_home_of(name).map_or(name.born.extent(), |extent| extent.id.number);
        let _ = self.host().timeout(REFRESH_WITHIN, self.extents.refresh(number)).await;
    }

    /// Whether a name is in the slot of its birth, if it is anywhere. It then shares that slot's fate.
    pub fn is_where_born(&self, name: Name) -> bool {
        self.cold_home_of(name).is_none() && self.extents.may_answer_for_births_in(name.born.extent())
    }

    /// Gets what [`Self::fate_of`] needs to know of an extent.
    pub async fn prepare_for(&self, harm: &Harm) {
        if !harm.pieces.is_empty() {
            let _ = self.load_bitmap(harm.extent).await;
        }
    }

    /// Returns what the `harms` mean for a name, or `None` if that takes a read of an index.
    pub fn known_fate_of(&self, name: Name, harms: &Harms) -> Option<Fate> {
        let Some(extent) = self.cold_home_of(name) else {
            return Some(self.fate_of_slot(name.born, harms));
        };
        let number = extent.id.number;
        let has_lost_entries = self.extents.cold(number).is_some_and(|it| it.contents.lost_entries > 0);
        if !harms.contains_key(&number) && !has_lost_entries {
            return Some(Fate::Safe);
        }
        // A page that is still in memory here is of no use to the next owner.
        let mut fate = self.fate_of_slots(extent, extent.shape.directory_slots(), harms);
        if fate == Fate::Safe {
            let page = self.indexes.directory(extent.id)?.page_of(name).ok()?;
            fate = self.fate_of_slots(extent, page..page + 1, harms);
        }
        if fate != Fate::Safe {
            return Some(fate);
        }
        let place = self.known_place(extent, name)?;
        Some(if place.is_lost() {
            Fate::LeftBehind
        } else {
            self.fate_of_slots(extent, place.slots(), harms)
        })
    }

    /// Makes one attempt to find that out.
    pub async fn fate_of(&self, name: Name, harms: &Harms<'_>) -> Result<Fate, Failed> {
        let options = ReadOptions::plain(Class::Client);
        loop {
            if let Some(fate) = self.known_fate_of(name, harms) {
                return Ok(fate);
            }
            let extent = self.cold_home_of(name).expect("a slot's fate is known");
            match self.indexes.directory(extent.id) {
                None => drop(self.directory(extent, options).await?),
                Some(_) => drop(self.look_up(extent, name, options).await?),
            }
        }
    }

    /// A slot is as safe as its twin, and an entry as the worst of its slots.
    fn fate_of_slots(&self, extent: ColdExtent, slots: Range<u32>, harms: &Harms) -> Fate {
        let of = |slot| self.fate_of_slot(Location::new(extent.id.number, slot), harms);
        let with_twin = |slot| extent.shape.twin_of(slot).map(of).into_iter().fold(of(slot), Fate::min);
        slots.map(with_twin).fold(Fate::Safe, Fate::max)
    }

    fn fate_of_slot(&self, at: Location, harms: &Harms) -> Fate {
        match harms.get(&at.extent()).filter(|harm| self.is_harmed(at, harm)) {
            None => Fate::Safe,
            Some(harm) if !harm.has_hope && harm.slots.contains(at.slot()) => Fate::Hopeless(harm.extent),
            Some(harm) => Fate::Harmed(harm.extent),
        }
    }

    /// Whether the harm to a slot's extent keeps it from being read.
    fn is_harmed(&self, at: Location, harm: &Harm) -> bool {
        let is_on_a_piece_left = || {
            let planned = self.piece_read(at, 1, ReadOptions::plain(Class::Background));
            planned.is_ok_and(|planned| !harm.pieces.contains(&planned.read.piece))
        };
        harm.slots.contains(at.slot()) || !(harm.pieces.is_empty() || is_on_a_piece_left())
    }
}
