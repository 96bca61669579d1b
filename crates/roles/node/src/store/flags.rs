//! Decides which of the paths that a node remembers it may still use.
//!
//! A path is the node's while its flags name it, or if only a command has ever named it. One that has been taken out of
//! the flags is **withdrawn**: its disk is about to be pulled, or belongs to the original of which this node is a copy.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::Gate;
use weir_device::{DeviceConfig, Tier};

use super::Store;
use super::disk::Disk;
use crate::format::{DeviceId, Member};

/// The paths that the node's flags name.
#[derive(Clone)]
pub struct Flags(BTreeSet<String>);

impl Flags {
    pub fn of(configs: &[DeviceConfig]) -> Self {
        Self(configs.iter().map(|config| config.path.clone()).collect())
    }

    pub fn name(&self, path: &str) -> bool {
        self.0.contains(path)
    }

    fn checksum(&self) -> u32 {
        weir_core::checksum(&Vec::from_iter(self.0.iter().flat_map(|path| path.bytes().chain([0]))))
    }

    /// A node whose flags have changed and kept none of its paths may be a copy, so what commands have added is withdrawn too.
    pub(super) fn withdrawn(&self, members: &[Member], found: &[Disk]) -> BTreeSet<DeviceId> {
        let is_found =
            |member: &Member| found.iter().any(|disk| disk.id == member.device && self.name(&disk.path));
        let has_moved = !members.iter().any(|member| self.name(&member.path))
            && !members.iter().any(|member| member.was_used_beside(self.checksum()))
            && members.iter().any(|member| member.is_marked() || is_found(member));
        let unnamed = members.iter().filter(|member| !self.name(&member.path) && !is_found(member));
        unnamed.filter(|member| has_moved || member.was_named()).map(|member| member.device).collect()
    }

    /// Returns the added paths whose members have been found elsewhere, if an absent member may have got one of them.
    pub(super) fn vacated(
        &self,
        members: &[Member],
        found: &[Disk],
        withdrawn: &BTreeSet<DeviceId>,
    ) -> BTreeMap<DeviceId, String> {
        let place_of = |member: &Member| found.iter().find(|disk| disk.id == member.device);
        if members.iter().all(|member| place_of(member).is_some() || withdrawn.contains(&member.device)) {
            return BTreeMap::new();
        }
        let added = members.iter().filter(|member| !member.was_named() && !self.name(&member.path));
        let moved = added.filter(|member| place_of(member).is_some_and(|disk| disk.path != member.path));
        moved.map(|member| (member.device, member.path.clone())).collect()
    }
}

impl Store {
    /// Records which members have their paths from flags.
    pub(super) fn note_named_members(&self) {
        let gate = Gate::ALWAYS;
        let is_named = |member: &Member| {
            self.flags.name(&member.path) || self.disk_with(member.device).is_some_and(|it| it.is_withdrawn)
        };
        let flags = self.flags.checksum();
        let is_marked = |it: &Member| if is_named(it) { it.was_named() } else { it.was_used_beside(flags) };
        if self.membership.borrow().members.iter().all(is_marked) {
            return;
        }
        self.change_members(|members| members.iter_mut().for_each(|it| it.mark(gate, is_named(it), flags)));
        self.commits.ask();
        self.disks().iter().for_each(|disk| disk.ask_for_checkpoint());
    }

    pub fn withdrawn(&self) -> BTreeSet<DeviceId> {
        self.disks.borrow().iter().filter(|disk| disk.is_withdrawn).map(|disk| disk.id).collect()
    }

    pub fn vacated_paths(&self) -> Vec<(String, Tier)> {
        let (disks, membership) = (self.disks.borrow(), self.membership.borrow());
        let saved = membership.vacated_paths.get().into_iter().flatten();
        let saved =
            saved.map(|(path, is_flash)| (path.clone(), if *is_flash { Tier::Flash } else { Tier::Slow }));
        disks.iter().filter_map(|disk| Some((disk.vacated_path.clone()?, disk.tier))).chain(saved).collect()
    }

    /// Notes whether the path of a missing disk leads to one that is neither blank nor the node's.
    pub(super) fn note_occupant(&self, path: &str, is_somebody_elses: bool) {
        for disk in self.disks().iter().filter(|disk| disk.path == path) {
            disk.is_displaced.set(is_somebody_elses);
        }
    }
}
