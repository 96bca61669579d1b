//! Lets only one failure domain at a time use new disks that nobody has vouched for.
//!
//! A blank file on the file system that its forerunner lay on shows that that one is gone. On another file system it may
//! be a new disk, or one that the real disk will be mounted over, and nothing tells which. A node that uses such files
//! does so **on trust**. Mounts can hide all that nodes on trust hold at any moment, so those must lie in one failure
//! domain. Any other node waits, until an operator has given up its former disks or theirs, or those are back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::{DiskId, NodeId};
use weir_wire::control::Heartbeat;
use weir_wire::disk::{DiskReport, DiskState, Disks};

use super::{Membership, Node};
use crate::context::Context;
use crate::records::{KnownMounts, NodeRecord};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The node has left these disks, and its new ones take no data yet.
    asked_since: Option<DiskId>,
    /// It has left these on trust.
    left: Option<DiskId>,
    /// The identities of the single disks that it has given up on trust, by their paths.
    given_up: BTreeMap<String, u64>,
    /// It has put a file to use in the place of a missing one, and takes no data yet.
    is_asked_for_a_file: bool,
}

impl Trust {
    pub fn is_given(&self) -> bool {
        self.left.is_some() || !self.given_up.is_empty()
    }

    /// The first disk that is given up at a path is the node's own. If it has left all of those, they cover every path.
    fn give_up(&mut self, disks: &BTreeMap<String, u64>) {
        for (path, &identity) in disks.iter().filter(|_| self.left.is_none()) {
            self.given_up.entry(path.clone()).or_insert(identity);
        }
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
    /// Call this before the record names the new disks. An operator who has forgotten a node has given up its disks. A
    /// drain says nothing about them, since it also comes before a mere reboot.
    pub(super) fn ask_for_trust(&mut self, new_disks: DiskId) {
        let former = self.trust.asked_since.unwrap_or(self.record.disk);
        self.trust.asked_since = (former != new_disks).then_some(former);
        if self.record.forgotten {
            self.trust = Trust::default();
        }
    }

    /// Version 8 has no field for trust. So the store goes on naming the former disks, as if the return had not been
    /// saved yet, and the next term asks the question again.
    pub(super) fn record_naming_former_disks(&self) -> Option<NodeRecord> {
        let is_due = self.record.trust.get().is_none() && !self.record.forgotten;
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
    fn replaceable_on_trust(&self, disks: &Disks) -> BTreeMap<String, u64> {
        let Some(mounts) = disks.mounts.get() else { return BTreeMap::new() };
        let is_elsewhere = |path: &String| {
            let recorded = self.record.mounts.get().and_then(|known| known.by_path.get(path));
            let former = [recorded, mounts.of_members.get(path)];
            mounts.of_blank_files.get(path).is_some_and(|found| !former.contains(&Some(found)))
        };
        by_path(missing(&disks.each).filter(|disk| is_elsewhere(&disk.path)))
    }

    /// Returns the missing disks whose paths lead to files on other file systems that are in service already. A node takes
    /// back any disk that it has once had, and cannot tell its own from a former stand-in. Where no mounts are on record,
    /// as until version 9 is on, any disk may be such a file.
    fn replaced_unasked(&self, disks: &Disks) -> BTreeMap<String, u64> {
        let is_elsewhere = |disk: &&DiskReport| match self.record.mounts.get() {
            Some(known) => {
                let mount = disks.mounts.get().and_then(|mounts| mounts.of_members.get(&disk.path));
                known.by_path.get(&disk.path).zip(mount).is_some_and(|(was, is)| was != is)
            }
            None => !self.disks.said_to_be_gone.contains(&disk.identity),
        };
        let is_replaced =
            |disk: &&DiskReport| disks.each.iter().any(|it| it.path == disk.path && !it.state.is_lost());
        by_path(missing(&disks.each).filter(is_replaced).filter(is_elsewhere))
    }

    /// Returns the disks whose paths lead to others on other file systems since the node has started. If those are all
    /// former stand-ins, they know only of each other, and none is missing.
    fn replaced_at_start(&self, disks: &Disks) -> BTreeMap<String, u64> {
        let has_started = |known: &&KnownMounts| {
            known.disks == self.record.disk && known.incarnation != self.record.incarnation
        };
        let Some((known, mounts)) = self.record.mounts.get().filter(has_started).zip(disks.mounts.get())
        else {
            return BTreeMap::new();
        };
        let replaced_by = |disk: &DiskReport| {
            let former = *known.identities.get(&disk.path)?;
            let is_own =
                disk.identity == former || self.trust.given_up.get(&disk.path) == Some(&disk.identity);
            let is_elsewhere = known.by_path.get(&disk.path)? != mounts.of_members.get(&disk.path)?;
            (is_elsewhere && !is_own).then(|| (disk.path.clone(), former))
        };
        disks.each.iter().filter(|disk| !disk.state.is_lost()).filter_map(replaced_by).collect()
    }

    /// An operator has said that no mount will hide its present disks.
    pub(super) fn end_trust(&mut self) {
        (self.trust, self.record.trust) = Default::default();
        self.disks.said_to_be_gone = missing(&self.disks.reports).map(|disk| disk.identity).collect();
    }

    /// Whether it uses a disk on trust that the store cannot record. The missing disk is then the only record.
    pub fn keeps_replaced_disks(&self) -> bool {
        !self.trust.given_up.is_empty() && self.record.trust.get().is_none()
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

fn missing(disks: &[DiskReport]) -> impl Iterator<Item = &DiskReport> {
    disks.iter().filter(|disk| disk.state == DiskState::Missing)
}

fn by_path<'a>(disks: impl Iterator<Item = &'a DiskReport>) -> BTreeMap<String, u64> {
    disks.map(|disk| (disk.path.clone(), disk.identity)).collect()
}

impl Membership {
    /// Call this before the mounts of a heartbeat are recorded. Returns whether the doubts must be reviewed.
    pub fn review_trust(&mut self, cx: &mut Context, id: NodeId, disks: &Disks) -> bool {
        let node = &self[id];
        let mut trust = node.trust.clone();
        match trust.asked_since.and_then(|_| node.is_on_its_file_systems(disks)) {
            Some(true) => trust.asked_since = None,
            Some(false) if trust.is_given() || self.may_trust(id) => {
                trust.left = trust.left.or(trust.asked_since.take());
            }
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
            // Otherwise its own disks would seem to replace the stand-ins once it says where they lie.
            if disks.mounts.get().is_some() || node.record.mounts.get().is_none() {
                trust.given_up.retain(|_, identity| !is_back(identity));
            }
            let mut replaced = node.replaced_unasked(disks);
            replaced.extend(node.replaced_at_start(disks));
            if node.keeps_replaced_disks() {
                // Only an operator can have removed one of those.
                trust.given_up.retain(|_, identity| disks.each.iter().any(|disk| disk.identity == *identity));
            }
            if !replaced.is_empty() {
                match trust.is_given() || self.may_trust(id) {
                    true => trust.give_up(&replaced),
                    false => trust.is_asked_for_a_file = true,
                }
            }
        }
        self.node_mut(id).disks.replaceable_on_trust = node.replaceable_on_trust(disks);
        self.set_trust(cx, id, trust)
    }

    /// Returns whether the node may give up its missing disks, and records it if that is on trust.
    pub(super) fn trust_stand_ins(&mut self, cx: &mut Context, id: NodeId) -> bool {
        let (mut trust, replaceable) = (self[id].trust.clone(), &self[id].disks.replaceable_on_trust);
        if trust.is_asked_for_a_file
            || self[id].keeps_replaced_disks()
            || !replaceable.is_empty() && !self.may_trust(id)
        {
            return false;
        }
        trust.give_up(replaceable);
        self.set_trust(cx, id, trust);
        true
    }

    fn may_trust(&self, id: NodeId) -> bool {
        !self.all.iter().any(|it| it.domain != self[id].domain && !it.record.forgotten && it.trust.is_given())
    }

    fn set_trust(&mut self, cx: &mut Context, id: NodeId, trust: Trust) -> bool {
        let node = self.node_mut(id);
        let record = match trust == Trust::default() {
            true => Added::default(),
            false => Added::always(trust.clone()),
        };
        let has_changed = node.trust != trust || node.record.trust != record;
        if has_changed {
            (node.trust, node.record.trust) = (trust, record);
            self.save_node(cx, id);
        }
        has_changed
    }
}
