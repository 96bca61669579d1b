//! What extents hold, and how a version finds it.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_core::{ExtentId, ExtentNumber, Lineage, Location};
use weir_format::extent::{Key, Name, Subject};
use weir_format::runs::{FIRST_COLD_NUMBER, Rectangle, Tiling};

use super::Bug;

pub const BLOCKS: usize = 2;

/// Each write has a value of its own, and zero is a hole.
pub type Content = [u8; BLOCKS];
type Locations = [Option<Location>; BLOCKS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    Block { block: u8, value: u8 },
    Trim { block: u8 },
    Leaf(Locations),
    Summary { page: Option<Location>, deferred: Locations },
}

impl Record {
    pub fn name(self, born: Location) -> Option<Name> {
        match self {
            Record::Block { block, .. } => Some(Name::block(block.into(), born)),
            Record::Trim { .. } => None,
            Record::Leaf(_) => Some(name_of_leaf(born)),
            Record::Summary { .. } => Some(Name::summary(born)),
        }
    }
}

fn name_of_leaf(born: Location) -> Name {
    Name { key: Key::of(Subject::Leaf(0)), born }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    pub rectangle: Rectangle,
    pub is_replayed: bool,
    /// Each record has the location at which it was born.
    pub records: Vec<(Location, Record)>,
}

pub type Extents = BTreeMap<ExtentId, Arc<Extent>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Root {
    pub summary: Option<Location>,
    pub replay_from: Location,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Map {
    pub leaf: Locations,
    /// Where the leaf is stored, unless it has changed since.
    pub page: Option<Location>,
    /// These override the leaf, which has not been read yet.
    pub deferred: Locations,
    /// The last summary that was stored.
    pub summary: Option<Location>,
}

impl Map {
    pub fn locate(&self, block: u8) -> Option<Location> {
        self.deferred[usize::from(block)].or(self.leaf[usize::from(block)])
    }

    pub fn has_deferred(&self) -> bool {
        self.deferred != Locations::default()
    }

    pub fn merge_deferred(&mut self) {
        if self.has_deferred() {
            *self = Self {
                leaf: [0, 1].map(|block| self.locate(block)),
                summary: self.summary,
                ..Self::default()
            };
        }
    }

    pub fn apply(&mut self, at: Location, record: Record, is_leaf_read: bool) {
        match record {
            Record::Block { block, .. } if !is_leaf_read => self.deferred[usize::from(block)] = Some(at),
            Record::Block { block, .. } | Record::Trim { block } => {
                self.merge_deferred();
                (self.leaf[usize::from(block)], self.page) = (record.name(at).map(|_| at), None);
            }
            Record::Leaf(_) | Record::Summary { .. } => {}
        }
    }

    /// Returns all that the map counts as live, which includes the old place of a deferred block.
    pub fn counted(&self) -> impl Iterator<Item = Location> {
        self.leaf.into_iter().chain(self.deferred).chain([self.page, self.summary]).flatten()
    }

    /// Whether a merge must copy this. The old place of a deferred block is never read again, so it is dropped.
    pub fn refers_to(&self, name: Name, bug: Option<Bug>) -> bool {
        Some(name.born)
            == match name.key.subject() {
                Subject::Block(block) if bug == Some(Bug::DeferredBlockLooksDead) => {
                    self.leaf[block as usize]
                }
                Subject::Block(block) => self.locate(block as u8),
                Subject::Leaf(_) | Subject::Index(_) => self.page.filter(|_| bug != Some(Bug::PageLooksDead)),
                Subject::Summary(_) => self.summary.filter(|_| bug != Some(Bug::SummaryLooksDead)),
            }
    }
}

/// A gateway's table of the extents that one version sees.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Table {
    /// These are in order of number, so the log comes first.
    pub all: Vec<(ExtentId, Rectangle)>,
    pub tiling: Tiling,
}

impl Table {
    pub fn of(lineage: &Lineage, extents: &Extents, bug: Option<Bug>) -> Self {
        let is_seen = |&(id, rectangle): &(ExtentId, Rectangle)| {
            anchored(rectangle, bug).creator_in(lineage) == Some(id.volume)
                || (is_cold(id) && bug == Some(Bug::LookupIgnoresLineage))
        };
        let mut all =
            Vec::from_iter(extents.iter().map(|(&id, extent)| (id, extent.rectangle)).filter(is_seen));
        all.sort_by_key(|(id, _)| id.number);
        let tiling = all.iter().filter(|(id, _)| is_cold(*id)).map(|&(id, it)| (id.number, it)).collect();
        Self { all, tiling }
    }

    pub fn id_of(&self, number: ExtentNumber) -> Option<ExtentId> {
        self.all.iter().map(|&(id, _)| id).find(|id| id.number == number)
    }

    pub fn extent_for(&self, name: Name) -> Option<ExtentId> {
        self.id_of(name.born.extent()).or_else(|| self.id_of(self.tiling.find(name)?))
    }
}

/// Returns the rectangle whose anchor counts, which only a planted bug changes.
pub fn anchored(rectangle: Rectangle, bug: Option<Bug>) -> Rectangle {
    if bug == Some(Bug::AnchoredAtFirstBirth) {
        Rectangle::of_log(rectangle.births().start)
    } else {
        rectangle
    }
}

pub fn is_cold(id: ExtentId) -> bool {
    id.number >= FIRST_COLD_NUMBER
}

/// Reads through a table. Each method returns `None` where a client would get an error.
pub struct View<'a> {
    pub table: Table,
    pub extents: &'a Extents,
    pub bug: Option<Bug>,
}

impl View<'_> {
    pub fn get(&self, name: Name) -> Option<Record> {
        let id = self.table.extent_for(name)?;
        let lacks_births = is_cold(id) && self.bug == Some(Bug::IndexLacksBirths);
        let is_it = |found: Name| found == name || (lacks_births && found.key == name.key);
        let mut records = self.extents.get(&id)?.records.iter();
        records.find(|(born, record)| record.name(*born).is_some_and(is_it)).map(|&(_, record)| record)
    }

    pub fn value_of(&self, name: Name) -> Option<u8> {
        match self.get(name) {
            Some(Record::Block { value, .. }) => Some(value),
            _ => (self.bug == Some(Bug::AbsentMeansZeros)).then_some(0),
        }
    }

    pub fn read(&self, map: Map) -> Option<Content> {
        let read =
            |block| map.locate(block).map_or(Some(0), |born| self.value_of(Name::block(block.into(), born)));
        Some([read(0)?, read(1)?])
    }

    /// Returns the map of a checkpoint, without the log after it.
    pub fn load(&self, Root { summary, .. }: Root) -> Option<Map> {
        let Some(born) = summary else { return Some(Map::default()) };
        let Record::Summary { page, deferred } = self.get(Name::summary(born))? else { return None };
        let Some(born) = page else { return Some(Map { deferred, summary, ..Map::default() }) };
        let Record::Leaf(leaf) = self.get(name_of_leaf(born))? else { return None };
        Some(Map { leaf, page, deferred, summary })
    }

    pub fn recover(&self, root: Root) -> Option<Map> {
        let mut map = self.load(root)?;
        let log = self.table.all.iter().map(|(id, _)| &self.extents[id]).filter(|extent| extent.is_replayed);
        let tail = log.flat_map(|extent| &extent.records).filter(|(at, _)| *at >= root.replay_from);
        tail.for_each(|&(at, record)| map.apply(at, record, false));
        Some(map)
    }
}
