//! Checks the files of a node whose record has no list of disks yet, since it has been away ever since version 10 was
//! switched on. Release 0.2.0 could put a file to use that lay beneath a late mount.

use std::collections::BTreeMap;

use weir_wire::control::Heartbeat;
use weir_wire::types::disk::DiskReport;

use crate::records::NodeRecord;

impl NodeRecord {
    /// Whether a start has put another of the node's disks to use at a path than the one that was there.
    pub(super) fn has_other_file_in_use(&self, beat: &Heartbeat) -> bool {
        let Some(known) = self.mounts.get().filter(|known| known.disks == self.disk) else { return false };
        let is_in_doubt = self.trust.get().is_some_and(|trust| trust.is_asked_for_a_file);
        match compare(&known.identities, &beat.disks.each) {
            Files::Same => false,
            Files::Replaced => is_in_doubt,
            Files::Other => is_in_doubt || beat.incarnation != self.incarnation,
        }
    }

    pub(super) fn forget_doubts(&mut self) {
        (self.swapped_up_to, self.left_disks, self.mounts, self.trust, self.drained_disks) =
            Default::default();
    }
}

/// How a node's disks compare with the identities that are on record for their paths.
#[derive(Debug, PartialEq, Eq)]
enum Files {
    Same,
    /// A command has replaced some, which a controller of 0.2.0 did not record.
    Replaced,
    Other,
}

/// A disk's label lists the node's other disks. So beside those that are the same, a file that a mount hides is still
/// reported, as missing, and only one that has been removed is not.
fn compare(known: &BTreeMap<String, u64>, disks: &[DiskReport]) -> Files {
    let in_use = disks.iter().filter(|disk| !disk.state.is_lost());
    let (same, other): (Vec<_>, Vec<_>) = in_use
        .filter_map(|disk| Some((*known.get(&disk.path)?, disk.identity)))
        .partition(|(was, is)| was == is);
    let are_removed = other.iter().all(|&(was, _)| disks.iter().all(|disk| disk.identity != was));
    match other.len() {
        0 => Files::Same,
        _ if are_removed && !same.is_empty() => Files::Replaced,
        _ => Files::Other,
    }
}

#[cfg(test)]
mod tests {
    use weir_wire::types::disk::{DiskState, Tier};

    use super::*;

    fn disk(path: &str, identity: u64) -> DiskReport {
        DiskReport {
            path: path.into(),
            identity,
            tier: Tier::Slow,
            state: DiskState::Active,
            size_bytes: 0,
            used_bytes: 0,
            opening: 0,
            errors: Default::default(),
            read_bytes: 0,
            written_bytes: 0,
            busy_share: 0.0,
            latency_seconds: Default::default(),
        }
    }

    #[test]
    fn a_file_counts_as_replaced_only_if_the_known_disks_have_forgotten_it() {
        let known = BTreeMap::from([("a".into(), 1), ("b".into(), 2)]);
        let hidden = DiskReport { state: DiskState::Missing, ..disk("b", 2) };
        assert_eq!(compare(&known, &[disk("a", 1), hidden.clone()]), Files::Same);
        assert_eq!(compare(&known, &[disk("a", 1), disk("b", 3)]), Files::Replaced);
        assert_eq!(compare(&known, &[disk("a", 1), disk("b", 3), hidden]), Files::Other);
        assert_eq!(compare(&known, &[disk("a", 4), disk("b", 3)]), Files::Other);
        let known = BTreeMap::from([("a".into(), 1), ("b".into(), 2), ("c".into(), 5)]);
        assert_eq!(compare(&known, &[disk("a", 1), disk("b", 3), disk("c", 6)]), Files::Replaced);
    }
}
