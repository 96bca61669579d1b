//! The rules that say which version keeps an extent, written as plainly as possible.

use std::collections::BTreeMap;

/// A snapshot or a head.
pub type VersionId = u8;
/// Siblings use the same numbers, so an extent is named by the head that made it and its number.
pub type ExtentId = (VersionId, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tree {
    versions: BTreeMap<VersionId, Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Version {
    parent: Option<VersionId>,
    /// From each of these numbers on, extents were made by that head.
    lineage: Vec<(u8, VersionId)>,
    /// It keeps the extents from `floor` up to `cut`. A head has no cut.
    floor: u8,
    cut: Option<u8>,
    is_hidden: bool,
}

impl Tree {
    pub fn create(&mut self, head: VersionId) {
        let version =
            Version { parent: None, lineage: vec![(0, head)], floor: 0, cut: None, is_hidden: false };
        self.versions.insert(head, version);
    }

    pub fn snapshot(&mut self, head: VersionId, snapshot: VersionId, cut: u8) {
        let before = self.versions[&head].clone();
        self.versions.insert(head, Version { parent: Some(snapshot), floor: cut, ..before.clone() });
        self.versions.insert(snapshot, Version { cut: Some(cut), ..before });
    }

    /// Starts a clone, or the head that a rollback makes.
    pub fn branch(&mut self, snapshot: VersionId, head: VersionId) {
        let Version { mut lineage, cut, .. } = self.versions[&snapshot].clone();
        let floor = cut.expect("only a snapshot has clones");
        lineage.push((floor, head));
        self.versions
            .insert(head, Version { parent: Some(snapshot), lineage, floor, cut: None, is_hidden: false });
    }

    pub fn delete(&mut self, version: VersionId) {
        self.versions.get_mut(&version).expect("it exists").is_hidden = true;
        self.prune(version);
    }

    /// This is the third trap: the version goes at once, however many children it has.
    pub fn delete_in_favour_of_the_first_child(&mut self, version: VersionId) {
        let others: Vec<_> = self.children(version).skip(1).collect();
        for child in others {
            self.versions.get_mut(&child).expect("it exists").parent = None;
        }
        self.delete(version);
    }

    /// Ends a flattening: the head no longer needs its parent.
    pub fn detach(&mut self, head: VersionId) {
        if let Some(parent) = self.versions.get_mut(&head).expect("it exists").parent.take() {
            self.prune(parent);
        }
    }

    /// A hidden version is removed once it has at most one child, which inherits what it kept.
    fn prune(&mut self, id: VersionId) {
        let children: Vec<_> = self.children(id).collect();
        if !self.versions[&id].is_hidden || children.len() > 1 {
            return;
        }
        let Version { parent, floor, .. } = self.versions.remove(&id).expect("it exists");
        match (children.first().and_then(|child| self.versions.get_mut(child)), parent) {
            (Some(child), _) => (child.parent, child.floor) = (parent, floor),
            (None, Some(parent)) => self.prune(parent),
            (None, None) => {}
        }
    }

    fn children(&self, id: VersionId) -> impl Iterator<Item = VersionId> {
        self.versions.iter().filter(move |(_, version)| version.parent == Some(id)).map(|(&child, _)| child)
    }

    pub fn contains(&self, version: VersionId) -> bool {
        self.versions.contains_key(&version)
    }

    pub fn is_hidden(&self, version: VersionId) -> bool {
        self.versions[&version].is_hidden
    }

    pub fn has_parent(&self, version: VersionId) -> bool {
        self.versions[&version].parent.is_some()
    }

    pub fn floor(&self, version: VersionId) -> u8 {
        self.versions[&version].floor
    }

    /// Returns the extent that a number in this version's map stands for.
    pub fn resolve(&self, version: VersionId, number: u8) -> ExtentId {
        let lineage = &self.versions[&version].lineage;
        (lineage.iter().rfind(|&&(from, _)| from <= number).expect("the first starts at zero").1, number)
    }

    pub fn keeps(&self, id: VersionId, extent: ExtentId) -> bool {
        let (_, number) = extent;
        self.versions.get(&id).is_some_and(|Version { floor, cut, .. }| {
            *floor <= number && cut.is_none_or(|cut| number < cut) && self.resolve(id, number) == extent
        })
    }

    pub fn keepers(&self, extent: ExtentId) -> impl Iterator<Item = VersionId> {
        self.versions.keys().copied().filter(move |&version| self.keeps(version, extent))
    }
}
