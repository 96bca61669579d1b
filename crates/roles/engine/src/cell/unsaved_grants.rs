//! The grants that a leader has made while too few recorders could save them.
//!
//! A store that is recovered may lack such a grant, and have another owner for the volume. So every renewal names their
//! versions, and a leader that lacks one refuses it. A grant is used only once a renewal that names it has been answered.
//! The same goes for a fencing token from a term that has saved nothing.

use weir_core::{MetadataVersion, SessionId};

#[derive(Default)]
pub struct UnsavedGrants(Vec<Reliance>);

struct Reliance {
    session: SessionId,
    version: MetadataVersion,
    is_confirmed: bool,
}

impl UnsavedGrants {
    pub fn add(&mut self, session: SessionId, version: MetadataVersion) {
        if !self.0.iter().any(|it| (it.session, it.version) == (session, version)) {
            self.0.push(Reliance { session, version, is_confirmed: false });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn awaits_renewal(&self, session: SessionId, version: MetadataVersion) -> bool {
        self.0.iter().any(|it| (it.session, it.version) == (session, version) && !it.is_confirmed)
    }

    /// Returns the versions for a renewal of the present session to name, which are the last of each term.
    pub fn named_by(&mut self, session: SessionId) -> Vec<MetadataVersion> {
        self.0.retain(|it| it.session == session);
        let mut versions = Vec::from_iter(self.0.iter().map(|it| it.version));
        versions.sort_by_key(|version| (version.term_nonce, std::cmp::Reverse(version.revision)));
        versions.dedup_by_key(|version| version.term_nonce);
        versions
    }

    /// A leader has renewed the session, and has all that the renewal `named`. It has saved all up to `shown`.
    pub fn note_renewal(&mut self, named: &[MetadataVersion], shown: MetadataVersion) {
        let covers = |later: &MetadataVersion, it: MetadataVersion| {
            later.term_nonce == it.term_nonce && later.follows(it)
        };
        self.0.retain_mut(|it| {
            let was_named = named.iter().any(|later| covers(later, it.version));
            it.is_confirmed |= was_named;
            !(was_named && shown.follows(it.version))
        });
    }
}
