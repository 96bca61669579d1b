//! What release 0.2.0 has recorded of nodes that came back on other disks. It let them in, and then doubted them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::DiskId;
use weir_core::compat::Added;
use weir_wire::control::Heartbeat;
use weir_wire::disk::DiskReport;

use crate::records::{KnownMounts, NodeRecord};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The node has left these disks, and its new ones have taken no data.
    pub asked_since: Option<DiskId>,
    pub left: Option<DiskId>,
    pub given_up: BTreeMap<String, u64>,
    /// It has put a file to use in the place of a missing one, and has taken no data since.
    pub is_asked_for_a_file: bool,
}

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
        let is_other = |disk: &DiskReport| {
            !disk.state.is_lost() && known.identities.get(&disk.path).is_some_and(|&it| it != disk.identity)
        };
        let is_in_doubt = self.trust.get().is_some_and(|trust| trust.is_asked_for_a_file);
        (beat.incarnation != self.incarnation || is_in_doubt) && beat.disks.each.iter().any(is_other)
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
