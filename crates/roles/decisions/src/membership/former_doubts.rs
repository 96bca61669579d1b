//! What release 0.2.0 has recorded of nodes that came back on other disks. It let them in, and then doubted them.

use std::collections::BTreeMap;

use weir_core::compat::Added;
use weir_wire::control::Heartbeat;
use weir_wire::types::disk::DiskReport;

use crate::records::{KnownMounts, NodeRecord, Trust};

impl NodeRecord {
    /// Has the record of a node in doubt name its own disks again, so that it is turned away like any node on others.
    pub(super) fn with_own_disks(mut self) -> Self {
        if let Some(own) = self.trust.get().and_then(|trust| trust.asked_since).filter(|_| !self.forgotten) {
            self.disk = own;
            self.draining |= self.drained_disks.get() == Some(&own);
            self.trust = self.trust.map(|trust| Trust { asked_since: None, ..trust });
            (self.swapped_up_to, self.left_disks, self.drained_disks) = Default::default();
        }
        self
    }

    /// Whether a start has put another of the node's disks to use at a path than the one that was there. Release 0.2.0
    /// does that with files beneath late mounts. This stands for the list of disks until version 10 is switched on.
    pub(super) fn has_other_file_in_use(&self, beat: &Heartbeat) -> bool {
        let Some(known) = self.mounts.get().filter(|known| known.disks == self.disk) else { return false };
        let is_in_doubt = self.trust.get().is_some_and(|trust| trust.is_asked_for_a_file);
        match compare(&known.identities, &beat.disks.each) {
            Files::Same => false,
            Files::Replaced => is_in_doubt,
            Files::Other => is_in_doubt || beat.incarnation != self.incarnation,
        }
    }

    /// Keeps those identities current until there is a list of disks. Returns whether any has changed.
    pub(super) fn note_files_in_use(&mut self, disks: &[DiskReport]) -> bool {
        // No mount hides a device, and devices may swap their names at a reboot.
        let files = Vec::from_iter(
            disks.iter().filter(|disk| !disk.state.is_lost() && !disk.path.starts_with("/dev/")),
        );
        if files.is_empty() || self.disk_list.get().is_some() {
            return false;
        }
        let mut known = self.mounts.get().cloned().unwrap_or(KnownMounts {
            disks: self.disk,
            by_path: BTreeMap::new(),
            identities: BTreeMap::new(),
            incarnation: self.incarnation,
        });
        known.identities.extend(files.iter().map(|disk| (disk.path.clone(), disk.identity)));
        let current = Added::always(known);
        std::mem::replace(&mut self.mounts, current) != self.mounts
    }

    /// An operator is adding whatever disk the path leads to. Returns whether the record may have changed.
    pub(super) fn expect_other_file_at(&mut self, path: &str) -> bool {
        self.mounts = std::mem::take(&mut self.mounts).map(|mut known| {
            known.identities.remove(path);
            known
        });
        self.mounts.get().is_some()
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
    /// A command has replaced some, which a controller of 0.2.0 does not record for a node of a later release.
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
            latency_seconds: Added::default(),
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
