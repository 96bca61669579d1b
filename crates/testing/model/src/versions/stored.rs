//! What is on the nodes, and how a version is read from it.

use std::collections::BTreeMap;

use super::tree::{ExtentId, Tree, VersionId};

pub const BLOCKS: usize = 2;

/// Each write stores a value of its own. Zero stands for a block that was never written.
pub type Content = [u8; BLOCKS];
pub type Map = [Option<Location>; BLOCKS];
pub type Extents = BTreeMap<ExtentId, Extent>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Location {
    pub extent: u8,
    pub slot: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    Block {
        block: u8,
        value: u8,
    },
    /// The whole map fits in one page, which is shared for as long as it is unchanged.
    Page(Map),
    Summary {
        page: Location,
    },
    SqueezedOut,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    pub slots: Vec<Slot>,
    /// The others are the cleaner's, or hold a cut's checkpoint, and are not replayed.
    pub is_log: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Root {
    pub summary: Location,
    pub replay_from: Location,
}

/// A block map as a gateway has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loaded {
    pub map: Map,
    /// It is `None` if the map has changed since it was stored.
    pub page: Option<Location>,
}

impl Loaded {
    pub fn set(&mut self, block: u8, at: Location) {
        (self.map[usize::from(block)], self.page) = (Some(at), None);
    }

    pub fn locations(&self) -> impl Iterator<Item = Location> + use<> {
        self.map.into_iter().chain([self.page]).flatten()
    }

    pub fn uses(&self, extent: u8) -> bool {
        self.locations().any(|at| at.extent == extent)
    }
}

/// The extents, by the numbers that one version has for them. Whatever meets a missing slot returns `None`.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub extents: &'a Extents,
    pub tree: &'a Tree,
    pub version: VersionId,
}

impl View<'_> {
    fn slot(&self, at: Location) -> Option<Slot> {
        self.extents
            .get(&self.tree.resolve(self.version, at.extent)?)?
            .slots
            .get(usize::from(at.slot))
            .copied()
    }

    pub fn load(&self, summary: Location) -> Option<Loaded> {
        let Slot::Summary { page } = self.slot(summary)? else { return None };
        let Slot::Page(map) = self.slot(page)? else { return None };
        Some(Loaded { map, page: Some(page) })
    }

    /// Loads a head's checkpoint, and replays its log.
    pub fn recover(&self, root: Root) -> Option<Loaded> {
        let mut loaded = self.load(root.summary)?;
        for (number, extent) in self.all().filter(|(_, extent)| extent.is_log) {
            let slots = (0..).map(|slot| Location { extent: number, slot }).zip(&extent.slots);
            for (at, slot) in slots.filter(|&(at, _)| at >= root.replay_from) {
                match *slot {
                    Slot::Block { block, .. } => loaded.set(block, at),
                    Slot::SqueezedOut => return None,
                    Slot::Page(_) | Slot::Summary { .. } => {}
                }
            }
        }
        Some(loaded)
    }

    pub fn read(&self, loaded: Loaded) -> Option<Content> {
        if loaded.page.is_some_and(|page| self.slot(page) != Some(Slot::Page(loaded.map))) {
            return None;
        }
        let mut content = Content::default();
        for (index, at) in loaded.map.into_iter().enumerate() {
            match at.map(|at| self.slot(at)) {
                None => {}
                Some(Some(Slot::Block { block, value })) if usize::from(block) == index => {
                    content[index] = value
                }
                Some(_) => return None,
            }
        }
        Some(content)
    }

    /// Returns every extent that this version has a number for.
    pub fn all(&self) -> impl Iterator<Item = (u8, &Extent)> {
        let is_in_lineage = |id: ExtentId| self.tree.resolve(self.version, id.1) == Some(id);
        self.extents.iter().filter(move |&(&id, _)| is_in_lineage(id)).map(|(id, extent)| (id.1, extent))
    }

    pub fn kept(&self) -> impl Iterator<Item = (u8, &Extent)> {
        self.all().filter(|&(number, _)| number >= self.tree.floor(self.version))
    }
}
