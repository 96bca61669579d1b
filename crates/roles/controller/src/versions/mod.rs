//! Snapshots and clones. `journal/snapshots.md` has the design.
//!
//! Every version, whether it is a head or a snapshot, has a volume's record and a place in the `tree`.
//!
//! - `requests` follows the snapshots that operators are waiting for, and `cuts` has owners take them.
//! - `clones` starts heads from snapshots, for clones and rollbacks, and cuts them loose again.
//! - `deletion` frees extents or passes them on, and `reviews` has the heir look at them.
//! - `policies` says how well a shared extent is protected, and changes a volume's policy.
//! - `reports` says what snapshots hold.

mod clones;
mod cuts;
mod deletion;
mod policies;
mod readers;
mod reports;
mod requests;
mod reviews;
mod tree;

use std::collections::BTreeMap;

use policies::SharedPolicies;
use requests::Requests;
pub use tree::{Inheritance, Misfit, Outcome, Version, VersionKind, VersionTree};
use weir_core::{ExtentId, Policy, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::WriteAdmission;

use crate::records::{self, Key, VolumeRecord};
use crate::state::ControllerState;

/// Only the tree is durable.
pub struct Versions {
    tree: VersionTree,
    policies: SharedPolicies,
    requests: Requests,
    /// Snapshots that were taken for a request which is gone. They never got their names, and are about to be deleted.
    unwanted: Vec<VolumeId>,
    /// The versions that may need a review, each with the time at which its owner is to be told next.
    reviews: BTreeMap<VolumeId, Instant>,
    /// For some snapshots, the sessions that own them or a descendant. It is emptied at every grant.
    readers: BTreeMap<VolumeId, Vec<SessionId>>,
}

impl Versions {
    /// Begins a term. The records must have passed [`records::Records::check`].
    pub fn new(versions: &BTreeMap<VolumeId, Version>, volumes: &BTreeMap<VolumeId, VolumeRecord>) -> Self {
        let tree = VersionTree::restore(versions).expect("the records have been checked");
        let nameless = tree
            .iter()
            .filter(|(id, version)| version.kind() == VersionKind::Snapshot && !volumes[id].is_listed);
        Self {
            unwanted: nameless.map(|(id, _)| id).collect(),
            reviews: versions.keys().map(|&id| (id, Instant::default())).collect(),
            tree,
            policies: SharedPolicies::default(),
            requests: Requests::default(),
            readers: BTreeMap::new(),
        }
    }

    /// The policies that hold for shared extents, where those are not their keepers' own.
    pub fn shared_policies(&self) -> impl Iterator<Item = Policy> {
        self.policies.all()
    }

    pub fn tree(&self) -> &VersionTree {
        &self.tree
    }
}

impl ControllerState {
    pub fn watch_versions(&mut self) {
        self.watch_snapshot_requests();
        self.delete_unwanted_snapshots();
        self.ask_for_reviews();
        self.watch_shared_policies();
    }

    /// Returns the version that decides what is live in an extent. Its creator may be gone.
    pub fn keeper_of(&self, extent: ExtentId) -> VolumeId {
        self.versions.tree.keeper_of(extent).expect("every extent has a keeper")
    }

    pub fn keeper_record(&self, extent: ExtentId) -> &VolumeRecord {
        &self.volumes[self.keeper_of(extent)].record
    }

    /// Adds a volume that begins empty.
    pub fn add_empty_volume(&mut self, record: VolumeRecord) {
        let id = record.info.id;
        self.versions.tree.create(id);
        self.add_volume(record);
        self.save_version(id);
    }

    fn save_version(&mut self, id: VolumeId) {
        self.changes.push(records::put(Key::Version(id), &self.versions.tree[id]));
        self.save_volume(id);
    }

    /// Sharing makes the next write to each block need new space. On a full cell, overwrites would begin to fail.
    fn check_has_room_to_share(&self, id: VolumeId) -> Result<(), String> {
        let info = &self.volumes[id].record.info;
        match self.room.level(info.policy.copies()).write_admission {
            WriteAdmission::Everything | WriteAdmission::Paused => Ok(()),
            WriteAdmission::Overwrites | WriteAdmission::Nothing => Err(format!(
                "the cell is full, and data shared with '{}' could not be overwritten: delete something, or add a node",
                info.name
            )),
        }
    }
}
