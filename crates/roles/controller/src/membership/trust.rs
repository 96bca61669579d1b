//! Lets only one failure domain at a time use new disks that nobody has vouched for.
//!
//! A blank file on the file system that its forerunner lay on shows that that one is gone. On another file system it may
//! be a new disk, or one that the real disk will be mounted over, and nothing tells which. A node that uses such files
//! does so **on trust**. Mounts can hide all that nodes on trust hold at any moment, so those must lie in one failure
//! domain. Any other node waits, until an operator has given up its former disks or theirs, or those are back.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{DiskId, NodeId};
use weir_wire::control::Heartbeat;
use weir_wire::disk::{DiskReport, DiskState, Disks};

use super::{Membership, Node};
use crate::context::Context;
use crate::records::NodeRecord;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The node has left these disks, and its new ones take no data yet.
    asked_since: Option<DiskId>,
    /// It has left these on trust.
    left: Option<DiskId>,
    /// The identities of the single disks that it has given up on trust.
    given_up: Vec<u64>,
    /// It has put a file to use in the place of a missing one, and takes no data yet.
    is_asked_for_a_file: bool,
}

impl Trust {
    pub fn is_given(&self) -> bool {
        self.left.is_some() || !self.given_up.is_empty()
    }

    /// Whether these are the disks that the node has left, and that it was not known to have lost.
    pub(super) fn awaits(&self, disks: DiskId) -> bool {
        [self.asked_since, self.left].contains(&Some(disks))
    }

    pub(super) fn is_asked_for(&self) -> bool {
        self.asked_since.is_some() || self.is_asked_for_a_file
    }

    /// Returns the disks that the node has left, if it has been in doubt ever since.
    pub(super) fn asked_since(&self) -> Option<DiskId> {
        self.asked_since
    }
}

impl Node {
    /// Call this before the record names the new disks. An operator who has emptied a node expects it to get others.
    pub(super) fn ask_for_trust(&mut self, new_disks: DiskId) {
        let former = self.trust.asked_since.unwrap_or(self.record.disk);
        self.trust.asked_since = (former != new_disks).then_some(former);
        if self.record.forgotten || self.record.draining && self.pieces.is_empty() {
            self.trust = Trust::default();
        }
    }

    /// Version 8 has no field for trust. So the store goes on naming the former disks, as if the return had not been
    /// saved yet, and the next term asks the question again.
    pub(super) fn record_naming_former_disks(&self) -> Option<NodeRecord> {
        let is_due = self.record.trust.get().is_none() && !self.record.draining && !self.record.forgotten;
        let disk = self.trust.left.or(self.trust.asked_since).filter(|_| is_due)?;
        Some(NodeRecord { disk, ..self.record.clone() })
    }

    /// An incarnation never changes its disks, so a record that says otherwise names the former ones.
    pub(super) fn recall_unsaved_disks(&mut self, beat: &Heartbeat) {
        if beat.incarnation == self.record.incarnation && beat.disk != self.record.disk && !self.heard {
            self.ask_for_trust(beat.disk);
            self.record.disk = beat.disk;
        }
    }

    /// Whether it would use its new disks, or a stand-in, if it were trusted.
    pub fn lacks_trust(&self) -> bool {
        self.trust.is_asked_for() || !self.trust.is_given() && !self.disks.replaceable_on_trust.is_empty()
    }

    /// Returns the missing disks whose paths lead to blank files on other file systems.
    fn replaceable_on_trust(&self, disks: &Disks) -> Vec<u64> {
        let Some(mounts) = disks.mounts.get() else { return Vec::new() };
        let is_elsewhere = |path: &String| {
            let recorded = self.record.mounts.get().and_then(|known| known.by_path.get(path));
            let former = [recorded, mounts.of_members.get(path)];
            mounts.of_blank_files.get(path).is_some_and(|found| !former.contains(&Some(found)))
        };
        let missing = disks.each.iter().filter(|disk| disk.state == DiskState::Missing);
        missing.filter(|disk| is_elsewhere(&disk.path)).map(|disk| disk.identity).collect()
    }

    /// Returns the missing disks whose paths lead to files on other file systems that are in service already. A node takes
    /// back any disk that it has once had, and cannot tell its own from a former stand-in.
    fn replaced_unasked(&self, disks: &Disks) -> Vec<u64> {
        let Some((known, mounts)) = self.record.mounts.get().zip(disks.mounts.get()) else {
            return Vec::new();
        };
        let is_elsewhere = |path: &String| {
            disks.each.iter().any(|disk| disk.path == *path && !disk.state.is_lost())
                && known.by_path.get(path).zip(mounts.of_members.get(path)).is_some_and(|(was, is)| was != is)
        };
        let missing = disks.each.iter().filter(|disk| disk.state == DiskState::Missing);
        missing.filter(|disk| is_elsewhere(&disk.path)).map(|disk| disk.identity).collect()
    }

    /// Whether its new files lie on the file systems of the former ones. This is None if trust would be of no use yet,
    /// since it has not said where they lie, or they are mounted in another way.
    fn is_on_its_file_systems(&self, disks: &Disks) -> Option<bool> {
        let Some(known) = self.record.mounts.get() else { return Some(false) };
        let mut is_same = true;
        for (path, former) in &known.by_path {
            match disks.mounts.get()?.of_members.get(path) {
                Some(mount) if mount.place != former.place => return None,
                Some(mount) => is_same &= mount == former,
                None => {}
            }
        }
        Some(is_same)
    }
}

impl Membership {
    /// Call this before the mounts of a heartbeat are recorded. Returns whether the doubts must be reviewed.
    pub fn review_trust(
        &mut self,
        cx: &mut Context,
        version: ClusterVersion,
        id: NodeId,
        disks: &Disks,
    ) -> bool {
        let node = &self[id];
        let mut trust = node.trust.clone();
        match trust.asked_since.and_then(|_| node.is_on_its_file_systems(disks)) {
            Some(is_proven) if is_proven || trust.is_given() => trust.asked_since = None,
            Some(_) if self.may_trust(version, id) => trust.left = trust.asked_since.take(),
            _ => {}
        }
        trust.is_asked_for_a_file = false;
        if !trust.is_asked_for() {
            let is_alone =
                |disk: &DiskReport| disks.each.iter().filter(|it| it.path == disk.path).count() == 1;
            let is_back = |&identity: &u64| {
                disks
                    .each
                    .iter()
                    .any(|disk| disk.identity == identity && !disk.state.is_lost() && is_alone(disk))
            };
            trust.left.take_if(|left| *left == node.record.disk);
            trust.given_up.retain(|identity| !is_back(identity));
            let replaced = node.replaced_unasked(disks);
            if !replaced.is_empty() && !trust.is_given() {
                match self.may_trust(version, id) {
                    true => trust.given_up = replaced,
                    false => trust.is_asked_for_a_file = true,
                }
            }
        }
        self.node_mut(id).disks.replaceable_on_trust = node.replaceable_on_trust(disks);
        self.set_trust(cx, version, id, trust)
    }

    /// Returns whether the node may give up its missing disks, and records it if that is on trust.
    pub(super) fn trust_stand_ins(&mut self, cx: &mut Context, version: ClusterVersion, id: NodeId) -> bool {
        let (mut trust, replaceable) = (self[id].trust.clone(), &self[id].disks.replaceable_on_trust);
        if trust.is_asked_for_a_file || !replaceable.is_empty() && !self.may_trust(version, id) {
            return false;
        }
        // The first that are given up are the node's own.
        if !trust.is_given() {
            trust.given_up.clone_from(replaceable);
        }
        self.set_trust(cx, version, id, trust);
        true
    }

    /// Until version 9 is switched on, any node that this term has not heard, or that asks too, may have been trusted by
    /// the last.
    fn may_trust(&self, version: ClusterVersion, id: NodeId) -> bool {
        let is_recorded = Gate::<9>::open(version).is_ok();
        let may_have_trust = |node: &Node| {
            let is_unknown = !node.heard && !node.record.lost && !node.is_overdue;
            node.trust.is_given() || !is_recorded && (is_unknown || node.trust.is_asked_for())
        };
        !self.all.iter().any(|it| it.domain != self[id].domain && !it.record.forgotten && may_have_trust(it))
    }

    fn set_trust(&mut self, cx: &mut Context, version: ClusterVersion, id: NodeId, trust: Trust) -> bool {
        let node = self.node_mut(id);
        let record = match trust == Trust::default() {
            true => Added::default(),
            false => Added::if_switched_on(version, trust.clone()),
        };
        let has_changed = node.trust != trust || node.record.trust != record;
        if has_changed {
            (node.trust, node.record.trust) = (trust, record);
            self.save_node(cx, id);
        }
        has_changed
    }
}
