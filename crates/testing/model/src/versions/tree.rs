//! Wraps the controller's own [`VersionTree`], so that the model can use its small numbers.

use weir_core::{ExtentNumber, ExtentSpan, VolumeId};
use weir_decisions::records::{Outcome, VersionKind, VersionTree};

/// A snapshot or a head.
pub type VersionId = u8;
/// Siblings use the same numbers, so an extent is named by the head that made it and its number.
pub type ExtentId = (VersionId, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tree {
    real: VersionTree,
    /// For the planted bug `OneOfSeveralChildrenInherits`: a child, and the extents that it wrongly takes for its own.
    wrong_heir: Option<(VersionId, Vec<ExtentSpan>)>,
}

/// What the controller must do after a change of the tree.
pub struct Change {
    freed: Vec<ExtentSpan>,
    pub heir: Option<VersionId>,
}

impl Change {
    pub fn frees(&self, extent: ExtentId) -> bool {
        self.freed.iter().any(|span| span.ids().contains(&real_extent(extent)))
    }
}

impl From<Outcome> for Change {
    fn from(Outcome { freed, inheritance }: Outcome) -> Self {
        let heir = inheritance.map(|inheritance| small(inheritance.heir));
        Self { freed: freed.map(|(_, spans)| spans).unwrap_or_default(), heir }
    }
}

fn real(version: VersionId) -> VolumeId {
    VolumeId { serial: version.into(), ..VolumeId::default() }
}

fn small(version: VolumeId) -> VersionId {
    version.serial as u8
}

fn real_extent((creator, number): ExtentId) -> weir_core::ExtentId {
    weir_core::ExtentId { volume: real(creator), number: ExtentNumber(number.into()) }
}

impl Tree {
    pub fn create(&mut self, head: VersionId) {
        self.real.create(real(head));
    }

    pub fn snapshot(&mut self, head: VersionId, snapshot: VersionId, cut: u8) {
        self.real.snapshot(real(head), real(snapshot), ExtentNumber(cut.into()));
    }

    /// Starts a clone, or the head that a rollback makes.
    pub fn branch(&mut self, snapshot: VersionId, head: VersionId, extents: &[ExtentId]) {
        let has_extents = |span: ExtentSpan| extents.iter().any(|&id| span.ids().contains(&real_extent(id)));
        self.real.branch(real(snapshot), real(head), has_extents);
    }

    pub fn delete(&mut self, version: VersionId) -> Change {
        let foreseen = self.real.inheritance_on_deleting(real(version));
        let freed: Vec<_> = self.real.freed_by_deleting(real(version)).collect();
        let outcome = self.real.delete(real(version));
        assert_eq!(outcome.inheritance, foreseen);
        let mut change = Change::from(outcome);
        assert_eq!(change.freed, freed);
        change.freed.extend(
            self.wrong_heir.take_if(|(heir, _)| *heir == version).into_iter().flat_map(|wrong| wrong.1),
        );
        change
    }

    /// This is a planted bug: the extents will go with the first child, however many others there are.
    pub fn delete_in_favour_of_the_first_child(&mut self, version: VersionId) -> Change {
        if let [first, _, ..] = self.real.children(real(version)).collect::<Vec<_>>()[..] {
            self.wrong_heir = Some((small(first), self.real[real(version)].kept_spans().collect()));
        }
        self.delete(version)
    }

    /// Ends a flattening: the head no longer needs its parent.
    pub fn detach(&mut self, head: VersionId) -> Change {
        self.real.detach(real(head)).into()
    }

    pub fn contains(&self, version: VersionId) -> bool {
        self.real.get(real(version)).is_some()
    }

    pub fn is_hidden(&self, version: VersionId) -> bool {
        self.real[real(version)].kind() == VersionKind::Hidden
    }

    pub fn has_parent(&self, version: VersionId) -> bool {
        self.real[real(version)].parent().is_some()
    }

    /// The version is told that it keeps the extents from this number up.
    pub fn floor(&self, version: VersionId) -> u8 {
        self.real.keeping(real(version)).from.0 as u8
    }

    /// Returns the extent that a number in this version's map stands for.
    pub fn resolve(&self, version: VersionId, number: u8) -> Option<ExtentId> {
        let creator = self.real[real(version)].lineage().creator_of(ExtentNumber(number.into()))?;
        Some((small(creator), number))
    }

    /// Whether the version takes itself for the keeper.
    pub fn keeps(&self, version: VersionId, extent @ (_, number): ExtentId) -> bool {
        number >= self.floor(version) && self.resolve(version, number) == Some(extent)
    }

    /// Whom the controller takes for the keeper.
    pub fn keeper_of(&self, extent: ExtentId) -> Option<VersionId> {
        self.real.keeper_of(real_extent(extent)).map(small)
    }

    /// Whether a new controller would build the same tree from the records.
    pub fn survives_a_failover(&self) -> bool {
        let records = self.real.iter().map(|(id, version)| (id, version.clone())).collect();
        VersionTree::restore(&records).as_ref() == Ok(&self.real)
    }
}
