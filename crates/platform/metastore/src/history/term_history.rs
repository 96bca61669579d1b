//! Tells whether a metadata version is in this store's past, or in a future that the store lost by being rolled back.
//!
//! A term commits each revision at most once, because its leader stops as soon as the head is not what it
//! left there. So a metadata version belongs to this history exactly if its term does, and had not ended yet.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_core::{MetadataVersion, TermNonce};

const MAX_TERMS: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory {
    /// Metadata versions below this revision are taken on trust: their terms are forgotten, or came before a restore.
    trusted_below: u64,
    /// Each term with its first revision, oldest first.
    terms: VecDeque<(TermNonce, u64)>,
}

impl TermHistory {
    pub fn restored_at(metadata_version: MetadataVersion) -> Self {
        Self {
            trusted_below: metadata_version.revision,
            terms: [(metadata_version.term_nonce, metadata_version.revision)].into(),
        }
    }

    pub fn begin(&mut self, first: MetadataVersion) {
        if self.terms.len() >= MAX_TERMS {
            self.terms.pop_front();
            self.trusted_below = self.terms[0].1;
        }
        self.terms.push_back((first.term_nonce, first.revision));
    }

    /// Whether the history that has come to `now` passed through `seen`.
    pub fn includes(&self, now: MetadataVersion, seen: MetadataVersion) -> bool {
        let current_then = self.terms.iter().rev().find(|(_, first)| *first <= seen.revision);
        now.follows(seen)
            && (seen.revision < self.trusted_below
                || current_then.is_some_and(|(term_nonce, _)| *term_nonce == seen.term_nonce))
    }
}
