//! Tells whether a metadata version is in this store's past, or in a future that the store lost by being rolled back.
//!
//! A term commits each revision at most once, because its leader stops as soon as the head is not what it
//! left there. So a metadata version belongs to this history exactly if its term does, and had not ended yet.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_core::{MetadataVersion, Restoration, StoreId, TermNonce};

const MAX_TERMS: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory {
    /// Metadata versions below this revision are taken on trust: their terms are forgotten, or came before a restore.
    trusted_below: u64,
    /// Each term with its first revision, oldest first. An entry below `trusted_below` is the version of the backup that
    /// was restored.
    terms: VecDeque<(TermNonce, u64)>,
}

impl TermHistory {
    pub fn after(Restoration { backup, first }: Restoration) -> Self {
        let terms = [backup, first].map(|version| (version.term_nonce, version.revision)).into();
        Self { trusted_below: first.revision, terms }
    }

    /// Returns the last restore, unless it is forgotten or was made by version 8.
    pub fn restoration(&self, store: StoreId) -> Option<Restoration> {
        let version = |&(term_nonce, revision)| MetadataVersion { store, revision, term_nonce };
        let (backup, first) = (version(self.terms.front()?), version(self.terms.get(1)?));
        (backup.revision < self.trusted_below).then_some(Restoration { backup, first })
    }

    pub fn begin(&mut self, first: MetadataVersion) {
        if self.terms.len() >= MAX_TERMS {
            self.terms.pop_front();
            self.trusted_below = self.terms[0].1;
            self.terms.retain(|&(_, first)| first >= self.trusted_below);
        }
        self.terms.push_back((first.term_nonce, first.revision));
    }

    pub fn takes_on_trust(&self, seen: MetadataVersion) -> bool {
        seen.revision < self.restoration(seen.store).map_or(self.trusted_below, |it| it.first.revision)
    }

    /// Whether the history that has come to `now` passed through `seen`.
    pub fn includes(&self, now: MetadataVersion, seen: MetadataVersion) -> bool {
        now.follows(seen) && (self.takes_on_trust(seen) || self.has_term_of(seen))
    }

    fn has_term_of(&self, seen: MetadataVersion) -> bool {
        let current_then = self.terms.iter().rev().find(|(_, first)| *first <= seen.revision);
        current_then.is_some_and(|(term_nonce, _)| *term_nonce == seen.term_nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_that_release_0_3_hid_from_its_predecessor_is_read_like_any_other() {
        let version =
            |term, revision| MetadataVersion { store: StoreId(1), revision, term_nonce: TermNonce(term) };
        let restoration = Restoration { backup: version(2, 20), first: version(7, 1000) };
        let terms = [(2, 20), (7, 1000), (7, 21)].map(|(term, first)| (TermNonce(term), first)).into();
        let mut history = TermHistory { trusted_below: 21, terms };
        history.begin(version(8, 1001));
        assert_eq!(history.restoration(StoreId(1)), Some(restoration));

        let seen = [
            version(1, 5),
            version(2, 20),
            version(2, 21),
            version(3, 30),
            version(7, 1000),
            version(8, 1002),
        ];
        for term in 2000..2010 + MAX_TERMS as u64 {
            assert!(seen.iter().all(|&it| history.includes(version(term, term), it)));
            assert!(history.restoration(StoreId(1)).is_none_or(|it| it == restoration));
            history.begin(version(term, term));
        }
    }
}
