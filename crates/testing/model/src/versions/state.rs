//! A cell with its versions and extents, and what the controller and a snapshot's owner do to them.

use std::collections::BTreeMap;

use super::head::Head;
use super::stored::{Content, Extent, Extents, Loaded, Location, Root, Slot, View};
use super::tree::{Change, ExtentId, Tree, VersionId};
use super::{Budget, Bug};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) tree: Tree,
    pub(super) versions: BTreeMap<VersionId, Version>,
    pub(super) extents: Extents,
    pub(super) review: Option<Review>,
    pub(super) left: Budget,
    next_version: VersionId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Version {
    /// What a client must read.
    pub content: Content,
    /// It has come to keep extents that it has not looked at.
    pub owes_review: bool,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Head(Head),
    Snapshot { root: Root, cut: u8 },
}

/// What a snapshot's owner has found live in the extents that it keeps. The squeezes are under way, and may end
/// after the snapshot has gone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Review {
    version: VersionId,
    floor: u8,
    /// There is a bit for each slot.
    live: Vec<(ExtentId, u16)>,
}

impl Version {
    pub fn snapshot(root: Root, cut: u8, content: Content) -> Self {
        Self { content, owes_review: true, kind: Kind::Snapshot { root, cut } }
    }
}

impl State {
    /// There is one volume. It has both blocks, a page and a summary in one sealed extent.
    pub(super) fn new(left: Budget) -> Self {
        let at = |slot| Location { extent: 0, slot };
        let loaded = Loaded { map: [Some(at(0)), Some(at(1))], page: Some(at(2)) };
        let blocks = [0, 1].map(|block| Slot::Block { block, value: u8::MAX });
        let slots = [blocks, [Slot::Page(loaded.map), Slot::Summary { page: at(2) }]].concat();
        let (tree, versions) = Default::default();
        let extents = [((0, 0), Extent { slots, is_log: true })].into();
        let mut state = Self { tree, versions, extents, review: None, left, next_version: 0 };
        let head = Head::new(Root { summary: at(3), replay_from: at(2) }, 1, loaded);
        let id = state.add(Version { content: [u8::MAX; 2], owes_review: false, kind: Kind::Head(head) });
        state.tree.create(id);
        state
    }

    pub(super) fn add(&mut self, version: Version) -> VersionId {
        self.versions.insert(self.next_version, version);
        self.next_version += 1;
        self.next_version - 1
    }

    pub(super) fn view(&self, version: VersionId) -> View<'_> {
        View { extents: &self.extents, tree: &self.tree, version }
    }

    pub(super) fn version_mut(&mut self, id: VersionId) -> &mut Version {
        self.versions.get_mut(&id).expect("steps are offered only for versions that exist")
    }

    pub(super) fn head(&self, id: VersionId) -> &Head {
        let Kind::Head(head) = &self.versions[&id].kind else { panic!("version {id} is no head") };
        head
    }

    pub(super) fn head_mut(&mut self, id: VersionId) -> &mut Head {
        let Kind::Head(head) = &mut self.version_mut(id).kind else { panic!("version {id} is no head") };
        head
    }

    pub(super) fn branch(&mut self, snapshot: VersionId) -> Option<()> {
        let Version { content, kind: Kind::Snapshot { root, cut }, .. } = self.versions[&snapshot] else {
            return None;
        };
        let head = Head::new(root, cut, self.view(snapshot).load(root.summary)?);
        let id = self.add(Version { content, owes_review: false, kind: Kind::Head(head) });
        self.tree.branch(snapshot, id, &Vec::from_iter(self.extents.keys().copied()));
        Some(())
    }

    /// Changes the tree, and does what it says.
    pub(super) fn reshape(&mut self, change: impl FnOnce(&mut Tree) -> Change) {
        let change = change(&mut self.tree);
        self.versions.retain(|&id, _| self.tree.contains(id));
        self.extents.retain(|&extent, _| !change.frees(extent));
        if let Some(heir) = change.heir {
            self.version_mut(heir).owes_review = true;
        }
    }

    /// The controller refuses this from anyone but the keeper.
    pub(super) fn delete_extent(&mut self, by: VersionId, number: u8) {
        if let Some(extent) = self.tree.resolve(by, number).filter(|&id| self.tree.keeper_of(id) == Some(by))
        {
            self.extents.remove(&extent);
        }
    }

    /// A review counts only if the version has inherited nothing since it began.
    pub(super) fn note_review(&mut self, id: VersionId, floor: u8, bug: Option<Bug>) {
        if floor == self.tree.floor(id) || bug == Some(Bug::AnyReviewCounts) {
            self.version_mut(id).owes_review = false;
        }
    }

    pub(super) fn begin_review(&mut self, version: VersionId, bug: Option<Bug>) -> Option<()> {
        let Kind::Snapshot { root, .. } = self.versions[&version].kind else { return None };
        let view = self.view(version);
        let loaded = view.load(root.summary)?;
        let summary = Some(root.summary).filter(|_| bug != Some(Bug::SummaryLooksUnused));
        let live_in = |number| {
            let slots = loaded.locations().chain(summary).filter(|at| at.extent == number);
            Some((self.tree.resolve(version, number)?, slots.fold(0, |live, at| live | 1 << at.slot)))
        };
        let live = view.kept().map(|(number, _)| live_in(number)).collect::<Option<_>>()?;
        self.review = Some(Review { version, floor: self.tree.floor(version), live });
        Some(())
    }

    pub(super) fn end_review(&mut self, bug: Option<Bug>) -> Option<()> {
        let Review { version, floor, live } = self.review.take()?;
        let exists = self.tree.contains(version);
        for (id, live) in live {
            match self.extents.get_mut(&id) {
                Some(extent) if live != 0 => {
                    let dead = extent.slots.iter_mut().enumerate().filter(|(slot, _)| live >> slot & 1 == 0);
                    dead.for_each(|(_, slot)| *slot = Slot::SqueezedOut);
                }
                _ if exists => self.delete_extent(version, id.1),
                _ => {}
            }
        }
        if exists {
            self.note_review(version, floor, bug);
        }
        Some(())
    }
}
