//! Heads that start from a snapshot: clones and rollbacks. Neither copies any data, or needs a gateway.

use weir_commands::identities::CloneSource;
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::types::VolumeInfo;

use super::Versions;
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::{Sessions, Volumes};
use crate::records::VolumeRecord;

/// A new head that starts with the contents of a snapshot.
pub struct Branch {
    pub snapshot: VolumeId,
    pub info: VolumeInfo,
    /// The number of the call that creates it.
    pub request: u64,
    /// The number of the call that gave the name, if it takes over that of an older head.
    pub named_by: Added<9, u64>,
    /// The identifier of the first of those older heads.
    pub first_id: Added<9, VolumeId>,
    /// The name of the snapshot that it counts as a clone of.
    pub origin: Option<String>,
    pub cloned_from: Added<12, CloneSource>,
    /// It goes on from that of an older head, so that no late request to attach or detach fits it again.
    pub attachments_revision: u64,
    /// The snapshot may not be the one that last had its name.
    pub is_in_doubt: bool,
}

impl Versions {
    pub fn add_branch(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        extents: &Extents,
        Branch {
            snapshot,
            info,
            request,
            named_by,
            first_id,
            origin,
            cloned_from,
            attachments_revision,
            is_in_doubt,
        }: Branch,
    ) {
        let (id, tree) = (info.id, &mut self.tree);
        let lineage = tree[snapshot].lineage().clone();
        tree.branch(snapshot, id, |span| extents.has_births_in(&lineage, span));
        let (keeping, parent) = (tree.keeping(id), &volumes[snapshot].record);
        let info = VolumeInfo { is_snapshot: false, keeping, is_flattening: false, ..info };
        let mut record = parent.copied_as(info, request);
        record.writers.attachments.revision = attachments_revision;
        let (holding, next_extent) =
            (parent.holding.of_new_child(keeping.from), record.next_extent.max(keeping.from));
        volumes.add_volume(
            cx.now,
            sessions,
            VolumeRecord { holding, next_extent, origin, cloned_from, named_by, first_id, ..record },
        );
        if is_in_doubt {
            volumes.put_in_doubt(cx, id);
        }
        self.save_version(cx, volumes, id);
        self.consider_for_review(volumes, id);
    }

    /// Whether the tree shows that `clone` comes from a snapshot of `source`. Such a snapshot is an ancestor of both, and is
    /// younger than the source.
    pub fn is_clone_of(&self, volumes: &Volumes, clone: VolumeId, source: VolumeId) -> bool {
        let ancestry = |id| std::iter::successors(Some(id), |&id| self.tree.get(id)?.parent());
        let is_origin =
            |&id: &VolumeId| Some(&volumes[id].record.info.name) == volumes[clone].record.origin.as_ref();
        let first_id = volumes[source].record.first_id.get().copied().unwrap_or(source);
        ancestry(clone)
            .find(is_origin)
            .is_some_and(|origin| origin > first_id && ancestry(source).any(|id| id == origin))
    }

    /// Makes a flattened head the root of its own tree. Returns a version that has inherited extents of another policy.
    #[must_use]
    pub fn detach(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        id: VolumeId,
    ) -> Option<VolumeId> {
        volumes.end_flattening(id);
        let (parent, outcome) = (self.tree[id].parent(), self.tree.detach(id));
        self.update_keeping(cx, volumes, id);
        self.save_version(cx, volumes, id);
        self.follow_departure(cx, sessions, volumes, parent, outcome.inheritance)
    }
}
