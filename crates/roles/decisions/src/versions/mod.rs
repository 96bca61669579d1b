//! Snapshots and clones. `journal/snapshots.md` has the design.
//!
//! Every version, whether it is a head or a snapshot, has a volume's record and a place in the [`VersionTree`].
//!
//! - `requests` follows the snapshots that operators are waiting for, and `cuts` has owners take them.
//! - `clones` starts heads from snapshots, for clones and rollbacks, and detaches them when they have been flattened.
//! - `deletion` frees extents or passes them on, and `reviews` has the heir look at them.
//! - `policies` says how well a shared extent is protected, and changes a volume's policy.
//! - `identities` gives each snapshot a number that no other has, in any cluster.
//! - `reports` says what snapshots hold.

mod clones;
mod cuts;
mod deletion;
mod identities;
mod leftovers;
mod policies;
mod readers;
mod reports;
mod requests;
mod reviews;

use std::collections::{BTreeMap, VecDeque};

use identities::Identities;
use leftovers::Leftovers;
use policies::SharedPolicies;
use requests::Requests;
use weir_core::{ExtentId, Policy, SessionId, VolumeId};
use weir_host::Instant;

use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::{Sessions, Volumes};
use crate::records::{Key, Version, VersionKind, VersionTree, VolumeRecord};

pub use clones::Branch;
pub use cuts::{MAX_SNAPSHOTS, MAX_TOGETHER, TakenCut};

/// The tree of versions, and the work that is pending on it. Only the tree is durable.
pub struct Versions {
    tree: VersionTree,
    policies: SharedPolicies,
    requests: Requests,
    pub leftovers: Leftovers,
    pub identities: Identities,
    /// Snapshots that are about to be deleted. They have lost their names, or were taken for a request which is gone.
    unwanted: VecDeque<VolumeId>,
    /// The versions that may need a review, each with the time at which its owner is to be told next.
    reviews: BTreeMap<VolumeId, Instant>,
    /// For some snapshots, the sessions that own them or a descendant. It is emptied at every grant.
    readers: BTreeMap<VolumeId, Vec<SessionId>>,
}

impl Versions {
    /// Begins a term. The records must have passed [`Records::check`](crate::records::Records::check).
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
            leftovers: Leftovers::default(),
            identities: Identities::default(),
            readers: BTreeMap::new(),
        }
    }

    /// Returns the policies that hold for shared extents, where those are not their keepers' own.
    pub fn shared_policies(&self) -> impl Iterator<Item = Policy> {
        self.policies.all()
    }

    pub fn tree(&self) -> &VersionTree {
        &self.tree
    }

    /// Takes its name from a snapshot that is to be deleted in a later tick.
    pub fn give_up_snapshot(&mut self, cx: &mut Context, volumes: &mut Volumes, id: VolumeId) {
        assert_eq!(volumes.check_unheld(&[id]), Ok(()), "a held snapshot is given up");
        volumes.set_listed(id, false);
        volumes.bar_clients(cx, id);
        self.unwanted.push_back(id);
    }

    /// Returns a snapshot that nobody wants any more, if there is one. The caller deletes it.
    pub fn take_unwanted(&mut self) -> Option<VolumeId> {
        self.unwanted.pop_front()
    }

    /// Returns the version that decides what is live in an extent. Its creator may be gone.
    pub fn keeper_of(&self, extents: &Extents, id: ExtentId) -> VolumeId {
        self.keeper_of_anchor(extents.anchor_of(id))
    }

    pub fn keeper_of_anchor(&self, anchor: ExtentId) -> VolumeId {
        self.tree.keeper_of(anchor).expect("every extent has a keeper")
    }

    /// Adds a volume that begins empty.
    pub fn add_empty_volume(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        record: VolumeRecord,
    ) {
        let id = record.info.id;
        self.tree.create(id);
        volumes.add_volume(cx.now, sessions, record);
        self.save_version(cx, volumes, id);
    }

    fn save_version(&self, cx: &mut Context, volumes: &Volumes, id: VolumeId) {
        cx.put(Key::Version(id), &self.tree[id]);
        volumes.save_volume(cx, id);
    }
}
