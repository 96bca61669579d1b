//! Whether a backup of a cell without recorders has all that was confirmed, by the versions that others show.
//!
//! A backup names only its last term. A version of another term with a lower revision is nearly always an earlier one, but
//! a store that goes back repeats revisions. A later term needs the word of most nodes, so it is ruled out if most have
//! come further than that version in the backup's own term.

use std::collections::BTreeMap;

use weir_core::MetadataVersion;

pub struct BackupFaith {
    backup: MetadataVersion,
    /// The highest revisions that have been shown of the backup's term, and of any other.
    of_its_term: Option<u64>,
    of_other_terms: Option<u64>,
    /// How far each node has come in the backup's term.
    nodes: BTreeMap<String, u64>,
}

impl BackupFaith {
    pub fn new(backup: MetadataVersion) -> Self {
        Self { backup, of_its_term: None, of_other_terms: None, nodes: BTreeMap::new() }
    }

    pub fn note_shown(&mut self, seen: MetadataVersion) {
        let is_its_term = seen.term_nonce == self.backup.term_nonce;
        let highest = if is_its_term { &mut self.of_its_term } else { &mut self.of_other_terms };
        *highest = Some(seen.revision).max(*highest);
    }

    pub fn note_node(&mut self, name: &str, seen: MetadataVersion) {
        if seen.term_nonce == self.backup.term_nonce {
            self.nodes.insert(name.into(), seen.revision);
        }
    }

    pub fn holds_among(&self, nodes: usize) -> bool {
        let is_earlier = |other| 2 * self.nodes.values().filter(|&&it| it > other).count() > nodes;
        self.of_its_term.is_some_and(|it| it <= self.backup.revision)
            && self.of_other_terms.is_none_or(is_earlier)
    }
}

#[cfg(test)]
mod tests {
    use weir_core::{StoreId, TermNonce};

    use super::*;

    fn holds(shown: [(u64, u64); 3]) -> bool {
        let version =
            |(term, revision)| MetadataVersion { store: StoreId(1), revision, term_nonce: TermNonce(term) };
        let mut faith = BackupFaith::new(version((2, 20)));
        for (name, seen) in ["n0", "n1", "n2"].into_iter().zip(shown.map(version)) {
            faith.note_shown(seen);
            faith.note_node(name, seen);
        }
        faith.holds_among(3)
    }

    #[test]
    fn another_term_counts_as_earlier_only_if_most_nodes_have_come_further_in_that_of_the_backup() {
        assert!(holds([(2, 20), (2, 18), (1, 9)]));
        assert!(!holds([(2, 20), (2, 18), (3, 19)]));
        assert!(!holds([(2, 20), (3, 15), (3, 15)]));
        assert!(!holds([(2, 20), (2, 20), (3, 21)]));
        assert!(!holds([(2, 20), (2, 20), (2, 21)]));
    }
}
