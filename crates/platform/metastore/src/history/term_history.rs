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
        }
        self.terms.push_back((first.term_nonce, first.revision));
    }

    pub fn takes_on_trust(&self, seen: MetadataVersion) -> bool {
        seen.revision < self.trusted_below
    }

    /// Whether the history that has come to `now` passed through `seen`.
    pub fn includes(&self, now: MetadataVersion, seen: MetadataVersion) -> bool {
        let current_then = self.terms.iter().rev().find(|(_, first)| *first <= seen.revision);
        now.follows(seen)
            && (self.takes_on_trust(seen)
                || current_then.is_some_and(|(term_nonce, _)| *term_nonce == seen.term_nonce))
    }
}
