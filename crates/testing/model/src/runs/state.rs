//! The whole cell, and the steps that change its tree of versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_core::{ExtentNumber, ExtentSpan, Lineage, Location, VolumeId};
use weir_decisions::records::{Outcome, VersionKind, VersionTree};
use weir_format::extent::Name;

use super::head::Head;
use super::merge::Merge;
use super::stored::{Content, Extents, Map, Root, Table, View, anchored, is_cold};
use super::{Budget, Bug, VersionId};

/// What few steps change is shared between states.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub tree: Arc<VersionTree>,
    pub versions: BTreeMap<VersionId, Arc<Version>>,
    pub extents: Extents,
    /// The outputs that are written and not committed.
    pub merges: Vec<Arc<Merge>>,
    pub read: Option<Arc<Read>>,
    pub made_versions: u32,
    pub made_outputs: u8,
    pub last_value: u8,
    pub left: Budget,
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    /// The committed checkpoint.
    pub root: Root,
    /// What a client must read.
    pub content: Content,
    pub head: Option<Head>,
}

/// A read that has its name, and goes on even if its version is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub version: VersionId,
    pub block: u8,
    pub name: Name,
    pub lineage: Lineage,
    pub table: Table,
    /// Not even a later value will do, since the reader caches it under the name and lays older fragments over it.
    pub value: u8,
}

pub fn volume(id: VersionId) -> VolumeId {
    VolumeId { serial: id.into(), ..VolumeId::default() }
}

impl State {
    pub fn new(left: Budget, bug: Option<Bug>) -> Self {
        let (mut tree, root) =
            (VersionTree::default(), Root { summary: None, replay_from: Location::ORIGIN });
        tree.create(volume(0));
        let first = Version { root, content: Content::default(), head: Some(Head::new(1, Map::default())) };
        let (tree, versions) = (Arc::new(tree), [(0, Arc::new(first))].into());
        let (extents, merges, read) = Default::default();
        Self {
            tree,
            versions,
            extents,
            merges,
            read,
            made_versions: 1,
            made_outputs: 0,
            last_value: 0,
            left,
            bug,
        }
    }

    pub fn version_mut(&mut self, id: VersionId) -> &mut Version {
        Arc::make_mut(self.versions.get_mut(&id).expect("the version exists"))
    }

    pub fn is_hidden(&self, id: VersionId) -> bool {
        self.tree[volume(id)].kind() == VersionKind::Hidden
    }

    pub fn view(&self, id: VersionId) -> View<'_> {
        let table = Table::of(self.tree[volume(id)].lineage(), &self.extents, self.bug);
        View { table, extents: &self.extents, bug: self.bug }
    }

    /// Returns the map that the version's owner has.
    pub fn map_of(&self, id: VersionId) -> Option<Map> {
        let version = self.versions.get(&id)?;
        version.head.as_ref().map(|head| head.map).or_else(|| self.view(id).load(version.root))
    }

    pub fn add(&mut self, version: Version) -> VersionId {
        self.versions.insert(self.made_versions, Arc::new(version));
        self.made_versions += 1;
        self.made_versions - 1
    }

    pub fn branch(&mut self, snapshot: VersionId) -> Option<()> {
        let Version { root, content, .. } = *self.versions[&snapshot];
        let head = Some(Head::new(root.replay_from.extent().0, self.map_of(snapshot)?));
        let id = self.add(Version { root, content, head });
        let counts_cold = self.bug != Some(Bug::LineageForgetsColdExtents);
        let has_extents = |span: ExtentSpan| {
            let mut extents = self.extents.iter().filter(|(id, _)| counts_cold || !is_cold(**id));
            extents.any(|(id, extent)| {
                span.ids().contains(&anchored(extent.rectangle, self.bug).anchor(id.volume))
            })
        };
        Arc::make_mut(&mut self.tree).branch(volume(snapshot), volume(id), has_extents);
        Some(())
    }

    /// Changes the tree, and deletes the extents whose anchors that frees.
    pub fn reshape(&mut self, id: VersionId, change: impl FnOnce(&mut VersionTree, VolumeId) -> Outcome) {
        let freed = change(Arc::make_mut(&mut self.tree), volume(id)).freed.unwrap_or_default().1;
        self.extents.retain(|id, it| {
            !freed.iter().any(|span| span.ids().contains(&anchored(it.rectangle, self.bug).anchor(id.volume)))
        });
        self.versions.retain(|&id, _| self.tree.get(volume(id)).is_some());
        self.merges.retain(|merge| self.versions.contains_key(&merge.version));
    }

    /// Whether nothing that the head has or has committed refers to its ancestors' births.
    pub fn may_detach(&self, id: VersionId) -> bool {
        let is_own = |map: Map| map.counted().all(|at| at.extent() >= self.tree[volume(id)].kept_from());
        self.tree[volume(id)].parent().is_some()
            && self.map_of(id).is_some_and(is_own)
            && self.view(id).load(self.versions[&id].root).is_some_and(is_own)
    }

    /// Returns the number below which the version's extents are complete.
    pub fn end_of_sealed(&self, id: VersionId) -> u64 {
        let ExtentNumber(cut) = self.tree[volume(id)].cut();
        self.versions[&id].head.as_ref().map_or(cut, |head| head.open.unwrap_or(head.next_number))
    }

    pub fn begin_read(&mut self, version: VersionId, block: u8) -> Option<()> {
        let name = Name::block(block.into(), self.map_of(version)?.locate(block)?);
        let (lineage, table) = (self.tree[volume(version)].lineage().clone(), self.view(version).table);
        let value = self.versions[&version].content[usize::from(block)];
        self.read = Some(Arc::new(Read { version, block, name, lineage, table, value }));
        Some(())
    }

    pub fn squeeze(&mut self, snapshot: VersionId) -> Option<()> {
        let map = self.map_of(snapshot)?;
        for (_, extent) in
            self.extents.iter_mut().filter(|(id, _)| self.tree.keeper_of(**id) == Some(volume(snapshot)))
        {
            Arc::make_mut(extent).records.retain(|(born, _)| map.counted().any(|at| at == *born));
        }
        Some(())
    }
}
