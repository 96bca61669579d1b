//! The tree of versions, which alone decides who keeps each extent and what a deletion frees. It is pure.
//!
//! A head is a leaf. A snapshot's *cut* is an extent number: it can refer only to extents below that, and its children
//! create extents only from there on. So along any path from a root, the versions divide the numbers among themselves:
//!
//! ```text
//!   extent numbers   0 ........ 10 ........ 25 ........
//!   keeper           | vol@mon  | vol@tue   | vol
//!                               | a clone of vol@mon
//! ```
//!
//! A child refers to no more of an extent than its parent does. The keeper's map therefore covers all that its
//! descendants need of the extents that it keeps.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Lineage, VolumeId};
use weir_wire::types::{Extent, Keeping};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VersionKind {
    Head,
    Snapshot,
    /// A snapshot that has been deleted, but has several children. None of them could decide for the others.
    Hidden,
}

/// One version's place in the tree, as it is recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    kind: VersionKind,
    parent: Option<VolumeId>,
    /// The parent's cut, if it has a parent.
    kept_from: ExtentNumber,
    /// This is [`ExtentNumber::END`] for a head.
    cut: ExtentNumber,
    lineage: Lineage,
}

impl Version {
    pub fn kind(&self) -> VersionKind {
        self.kind
    }

    pub fn parent(&self) -> Option<VolumeId> {
        self.parent
    }

    pub fn kept_from(&self) -> ExtentNumber {
        self.kept_from
    }

    pub fn cut(&self) -> ExtentNumber {
        self.cut
    }

    /// Returns a lineage that covers every extent that the version can refer to.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn kept_spans(&self) -> impl Iterator<Item = ExtentSpan> + '_ {
        self.lineage.spans_within(self.kept_from..self.cut)
    }
}

/// Returns the extent of the log, which may be long gone, whose keeper and whose readers are this one's.
pub fn anchor_of(id: ExtentId, extent: &Extent) -> ExtentId {
    extent.rectangle.get().map_or(id, |rectangle| rectangle.anchor(id.volume))
}

/// What a step has done to the tree, besides adding a version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// This version has left the tree, and nothing can refer to the extents in these spans any more.
    pub freed: Option<(VolumeId, Vec<ExtentSpan>)>,
    pub inheritance: Option<Inheritance>,
}

/// A version has left the tree, and its only child keeps its extents now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inheritance {
    pub from: VolumeId,
    pub heir: VolumeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("version {0} does not fit into the tree")]
pub struct Misfit(pub VolumeId);

/// Its steps panic if they are given a version that does not exist or is of the wrong kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct VersionTree {
    versions: BTreeMap<VolumeId, Version>,
    /// Each parent with each of its children.
    edges: BTreeSet<(VolumeId, VolumeId)>,
    /// For the first identifier of each kept span, the end of the span and its keeper.
    keepers: BTreeMap<ExtentId, (ExtentNumber, VolumeId)>,
}

impl VersionTree {
    /// Builds the tree from its records, and checks that they fit together.
    pub fn restore(versions: &BTreeMap<VolumeId, Version>) -> Result<Self, Misfit> {
        let mut tree = Self::default();
        for (&id, version) in versions {
            if version.kept_spans().any(|span| tree.has_keeper_within(span)) {
                return Err(Misfit(id));
            }
            tree.insert(id, version.clone());
        }
        let roots = versions.iter().filter(|(_, version)| version.parent.is_none());
        let rooted: BTreeSet<VolumeId> = roots.flat_map(|(&root, _)| tree.subtree(root)).collect();
        match versions.keys().find(|&&id| !rooted.contains(&id) || !tree.fits(id)) {
            Some(&id) => Err(Misfit(id)),
            None => Ok(tree),
        }
    }

    fn has_keeper_within(&self, span: ExtentSpan) -> bool {
        self.keeper_of(span.ids().start).is_some() || self.keepers.range(span.ids()).next().is_some()
    }

    fn fits(&self, id: VolumeId) -> bool {
        let version = &self[id];
        let is_shaped_for_its_kind = match version.kind {
            VersionKind::Head => version.cut == ExtentNumber::END && self.children(id).next().is_none(),
            VersionKind::Snapshot => version.cut < ExtentNumber::END,
            VersionKind::Hidden => version.cut < ExtentNumber::END && self.children(id).nth(1).is_some(),
        };
        is_shaped_for_its_kind
            && version.kept_from <= version.cut
            && version.parent.is_none_or(|parent| self[parent].cut == version.kept_from)
    }

    pub fn get(&self, id: VolumeId) -> Option<&Version> {
        self.versions.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &Version)> {
        self.versions.iter().map(|(&id, version)| (id, version))
    }

    pub fn children(&self, id: VolumeId) -> impl Iterator<Item = VolumeId> + '_ {
        let edges = self.edges.range((id, VolumeId::default())..);
        edges.take_while(move |&&(parent, _)| parent == id).map(|&(_, child)| child)
    }

    pub fn only_child(&self, id: VolumeId) -> Option<VolumeId> {
        let mut children = self.children(id);
        children.next().filter(|_| children.next().is_none())
    }

    /// Returns the version and all its descendants, which are those that can refer to the extents that it keeps.
    pub fn subtree(&self, id: VolumeId) -> impl Iterator<Item = VolumeId> + '_ {
        let mut unvisited = vec![id];
        std::iter::from_fn(move || unvisited.pop().inspect(|&next| unvisited.extend(self.children(next))))
    }

    /// Returns one span for each creator, which covers all that any of these versions can refer to.
    pub fn spans_of(&self, versions: impl IntoIterator<Item = VolumeId>) -> Vec<ExtentSpan> {
        let mut by_creator = BTreeMap::<VolumeId, ExtentSpan>::new();
        for span in versions.into_iter().flat_map(|id| self[id].lineage.spans()) {
            let all = by_creator.entry(span.creator).or_insert(span);
            (all.from, all.until) = (all.from.min(span.from), all.until.max(span.until));
        }
        by_creator.into_values().collect()
    }

    /// Returns None if no version can refer to the extent.
    pub fn keeper_of(&self, extent: ExtentId) -> Option<VolumeId> {
        self.kept_span_of(extent).map(|(_, keeper)| keeper)
    }

    /// Returns the version that keeps all extents of this creator, if one does.
    pub fn keeper_of_all(&self, creator: VolumeId) -> Option<VolumeId> {
        let &(until, keeper) = self.keepers.get(&ExtentId { volume: creator, number: ExtentNumber(0) })?;
        (until == ExtentNumber::END).then_some(keeper)
    }

    /// This is a quicker [`Self::keeper_of`], for many extents that are asked about in order.
    pub fn keepers_in_order(&self) -> impl FnMut(ExtentId) -> Option<VolumeId> {
        let mut last = None::<(ExtentSpan, VolumeId)>;
        move |extent| {
            last =
                last.filter(|(span, _)| span.ids().contains(&extent)).or_else(|| self.kept_span_of(extent));
            last.map(|(_, keeper)| keeper)
        }
    }

    fn kept_span_of(&self, extent: ExtentId) -> Option<(ExtentSpan, VolumeId)> {
        let (first, &(until, keeper)) = self.keepers.range(..=extent).next_back()?;
        let span = ExtentSpan { creator: first.volume, from: first.number, until };
        span.ids().contains(&extent).then_some((span, keeper))
    }

    pub fn keeping(&self, id: VolumeId) -> Keeping {
        let Version { parent, kept_from: from, .. } = self[id];
        Keeping { from, parent_from: parent.map_or(from, |parent| self[parent].kept_from) }
    }

    /// Adds an empty volume.
    pub fn create(&mut self, head: VolumeId) {
        let (kept_from, cut, lineage) = (ExtentNumber(0), ExtentNumber::END, Lineage::of_new(head));
        self.insert(head, Version { kind: VersionKind::Head, parent: None, kept_from, cut, lineage });
    }

    /// Adds a root that keeps what a deleted version has kept.
    pub fn add_remains(&mut self, id: VolumeId, of: &Version) {
        let (kept_from, cut, lineage) =
            (ExtentNumber(0), ExtentNumber::END, of.lineage.limited_to(of.kept_from..of.cut));
        self.insert(id, Version { kind: VersionKind::Head, parent: None, kept_from, cut, lineage });
    }

    /// Returns the lowest number at which the head may be cut. The extents below it are not the head's own work.
    pub fn lowest_cut(&self, head: VolumeId) -> ExtentNumber {
        let version = &self[head];
        version.lineage.spans().last().map_or(version.kept_from, |own| own.from.max(version.kept_from))
    }

    /// Puts a new snapshot between a head and its parent. It takes over the head's extents below the `cut`.
    pub fn snapshot(&mut self, head: VolumeId, snapshot: VolumeId, cut: ExtentNumber) {
        assert!((self.lowest_cut(head)..ExtentNumber::END).contains(&cut), "cuts never go back");
        let version = self.remove(head);
        assert_eq!(version.kind, VersionKind::Head);
        let lineage = version.lineage.limited_to(ExtentNumber(0)..cut);
        self.insert(snapshot, Version { kind: VersionKind::Snapshot, cut, lineage, ..version });
        self.insert(head, Version { parent: Some(snapshot), kept_from: cut, ..version });
    }

    /// Adds a head that starts as the snapshot. Spans in which no extent has births are left out of its lineage, so that
    /// lineages do not grow with every rollback that leaves nothing behind.
    pub fn branch(&mut self, snapshot: VolumeId, head: VolumeId, has_births: impl FnMut(ExtentSpan) -> bool) {
        let Version { kind, cut: kept_from, ref lineage, .. } = self[snapshot];
        assert_eq!(kind, VersionKind::Snapshot);
        let lineage = lineage.filtered(has_births).continued_by(head, kept_from);
        let (kind, parent, cut) = (VersionKind::Head, Some(snapshot), ExtentNumber::END);
        self.insert(head, Version { kind, parent, kept_from, cut, lineage });
    }

    /// Returns the spans that [`Self::delete`] would free.
    pub fn freed_by_deleting(&self, id: VolumeId) -> impl Iterator<Item = ExtentSpan> + '_ {
        let is_leaf = self.children(id).next().is_none();
        self[id].kept_spans().filter(move |_| is_leaf)
    }

    /// Returns the inheritance that [`Self::delete`] would bring about.
    pub fn inheritance_on_deleting(&self, id: VolumeId) -> Option<Inheritance> {
        if self.children(id).next().is_some() {
            return self.only_child(id).map(|heir| Inheritance { from: id, heir });
        }
        let from = self[id].parent.filter(|&parent| self[parent].kind == VersionKind::Hidden)?;
        let mut siblings = self.children(from).filter(|&child| child != id);
        siblings.next().filter(|_| siblings.next().is_none()).map(|heir| Inheritance { from, heir })
    }

    /// Deletes a head or a snapshot. With no child its extents are freed, and with one they pass to that child. With
    /// more, it is hidden until only one is left.
    pub fn delete(&mut self, id: VolumeId) -> Outcome {
        let mut version = self.remove(id);
        assert_ne!(version.kind, VersionKind::Hidden, "a version is deleted once");
        if self.children(id).next().is_none() {
            let inheritance = version.parent.and_then(|parent| self.dissolve_if_needless(parent));
            return Outcome { freed: Some((id, version.kept_spans().collect())), inheritance };
        }
        version.kind = VersionKind::Hidden;
        self.insert(id, version);
        Outcome { freed: None, inheritance: self.dissolve_if_needless(id) }
    }

    /// Makes a hidden version a snapshot again. It has kept all that it held.
    pub fn reveal(&mut self, id: VolumeId) {
        let version = self.versions.get_mut(&id).expect("the version exists");
        assert_eq!(version.kind, VersionKind::Hidden);
        version.kind = VersionKind::Snapshot;
    }

    /// Makes a head the root of a tree of its own. It must refer only to extents that it keeps.
    pub fn detach(&mut self, head: VolumeId) -> Outcome {
        let version = self.remove(head);
        assert_eq!(version.kind, VersionKind::Head);
        let lineage = version.lineage.limited_to(version.kept_from..version.cut);
        self.insert(head, Version { parent: None, lineage, ..version });
        Outcome {
            freed: None,
            inheritance: version.parent.and_then(|parent| self.dissolve_if_needless(parent)),
        }
    }

    /// Passes the extents of a hidden version to its child, if it has only one.
    fn dissolve_if_needless(&mut self, id: VolumeId) -> Option<Inheritance> {
        let heir = self.only_child(id).filter(|_| self[id].kind == VersionKind::Hidden)?;
        let (Version { parent, kept_from, .. }, child) = (self.remove(id), self.remove(heir));
        self.insert(heir, Version { parent, kept_from, ..child });
        Some(Inheritance { from: id, heir })
    }

    fn insert(&mut self, id: VolumeId, version: Version) {
        self.edges.extend(version.parent.map(|parent| (parent, id)));
        self.keepers.extend(version.kept_spans().map(|span| (span.ids().start, (span.until, id))));
        assert!(self.versions.insert(id, version).is_none(), "identifiers are not reused");
    }

    /// Removes a version. Its children go on naming it as their parent.
    fn remove(&mut self, id: VolumeId) -> Version {
        let version = self.versions.remove(&id).expect("the version exists");
        version.parent.inspect(|&parent| _ = self.edges.remove(&(parent, id)));
        version.kept_spans().for_each(|span| _ = self.keepers.remove(&span.ids().start));
        version
    }
}

impl std::ops::Index<VolumeId> for VersionTree {
    type Output = Version;

    fn index(&self, id: VolumeId) -> &Version {
        &self.versions[&id]
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IteratorRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn id(serial: u64) -> VolumeId {
        VolumeId { serial, ..VolumeId::default() }
    }

    #[test]
    fn a_deletion_does_what_was_foretold_and_every_tree_comes_back_from_its_records() {
        let (mut tree, mut rng) = (VersionTree::default(), SmallRng::seed_from_u64(1));
        for new in (0..5000).map(id) {
            let visible = tree.iter().filter(|(_, version)| version.kind != VersionKind::Hidden);
            let chosen = visible.map(|(id, version)| (id, version.kind)).choose(&mut rng);
            match (chosen, rng.random_range(0..tree.versions.len() + 12)) {
                (None, _) => tree.create(new),
                (Some((head, VersionKind::Head)), 0) => drop(tree.detach(head)),
                (Some((head, VersionKind::Head)), ..12) => {
                    tree.snapshot(head, new, ExtentNumber(tree.lowest_cut(head).0 + rng.random_range(0..2)));
                }
                (Some((snapshot, _)), ..12) => tree.branch(snapshot, new, |_| true),
                (Some((deletes, _)), _) => {
                    let foretold = (
                        Vec::from_iter(tree.freed_by_deleting(deletes)),
                        tree.inheritance_on_deleting(deletes),
                    );
                    let Outcome { freed, inheritance } = tree.delete(deletes);
                    assert_eq!((freed.unwrap_or_default().1, inheritance), foretold);
                }
            }
            assert_eq!(VersionTree::restore(&tree.versions).as_ref(), Ok(&tree));
        }
    }

    #[test]
    fn records_with_a_missing_parent_a_cycle_or_two_keepers_for_one_extent_are_refused() {
        let mut tree = VersionTree::default();
        tree.create(id(0));
        tree.snapshot(id(0), id(1), ExtentNumber(5));
        let damages: [fn(&mut Version); 3] = [
            |snapshot| snapshot.parent = Some(id(9)),
            |snapshot| snapshot.parent = Some(id(1)),
            |snapshot| snapshot.lineage = Lineage::of_new(id(0)),
        ];
        for (damage, cut) in damages.into_iter().zip([5, 5, 6]) {
            let mut versions = tree.versions.clone();
            versions.entry(id(1)).and_modify(damage).and_modify(|snapshot| snapshot.cut = ExtentNumber(cut));
            assert!(VersionTree::restore(&versions).is_err());
        }
    }
}
