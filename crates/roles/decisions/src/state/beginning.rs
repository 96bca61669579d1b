//! The start of a term, which has to count every extent before anything is decided.
//!
//! A controller that is short of processor time would be replaced before it had done that in one step, and so would the next.

use std::collections::BTreeMap;

use weir_core::{ExtentId, Scheme, VolumeId};

use super::ControllerState;
use crate::extents::{anchor_of, is_output};
use crate::records::VolumeRecord;

const EXTENTS_PER_STEP: usize = 8192;

/// A state whose accounts are not complete, so that nothing may be asked of it yet.
pub struct Beginning {
    pub(super) state: ControllerState,
    counted_up_to: Option<ExtentId>,
    unsound: Vec<ExtentId>,
}

impl Beginning {
    pub(super) fn new(mut state: ControllerState, volumes: BTreeMap<VolumeId, VolumeRecord>) -> Self {
        state.inherit_volumes(volumes);
        Self { state, counted_up_to: None, unsound: Vec::new() }
    }

    /// Counts more extents, unless so few are left that [`Self::finish`] may. Returns whether it has.
    pub fn take_step(&mut self) -> bool {
        let last = self.state.extents.after(self.counted_up_to).nth(EXTENTS_PER_STEP - 1);
        let Some((&last, _)) = last else { return false };
        self.unsound.extend(self.state.inherit_extents(self.counted_up_to.replace(last)));
        true
    }

    pub fn finish(mut self) -> ControllerState {
        while self.take_step() {}
        self.unsound.extend(self.state.inherit_extents(self.counted_up_to));
        self.state.resume(self.unsound);
        self.state
    }
}

impl ControllerState {
    /// Works out what follows from the records of the volumes.
    fn inherit_volumes(&mut self, volumes: BTreeMap<VolumeId, VolumeRecord>) {
        self.nodes.ids().for_each(|id| self.describe_node(id));
        for volume in volumes.into_values() {
            self.volumes.add_volume(self.cx.now, &mut self.sessions, volume);
        }
        self.volumes.doubt_inherited_owners(self.cx.now);
        self.volumes.resume_evictions(&mut self.cx, &mut self.sessions);
        self.volumes.resume_former_hosts(&mut self.cx, &self.sessions);
        self.versions.work_out_shared_policies(&self.volumes);
        self.space.evaluate_stripes(&self.volumes, &self.versions);
    }

    /// Counts some of the extents, and returns those that are not sound. The space map and the nodes know of them already, and most need no
    /// second look.
    fn inherit_extents(&mut self, after: Option<ExtentId>) -> Vec<ExtentId> {
        let slice = || self.extents.after(after).take(EXTENTS_PER_STEP);
        let (mut encodable, mut convertible, mut unsound) = (Vec::new(), Vec::new(), Vec::new());
        let mut harmed = Vec::new();
        let keepers =
            slice().map(|(&id, extent)| anchor_of(id, extent)).map(self.versions.tree().keepers_in_order());
        let keepers: Vec<VolumeId> =
            keepers.map(|keeper| keeper.expect("every extent has a keeper")).collect();
        for ((&id, extent), keeper) in slice().zip(keepers) {
            self.volumes.add_extent(keeper, id, extent);
            self.nodes.count_striped_bytes(extent);
            if is_output(extent) {
                self.space.note_output(extent);
                continue;
            }
            self.rewrites.refits.consider(&self.cx, id, extent);
            let is_replicated = matches!(extent.layout.scheme(), Scheme::Copies(_));
            let policy = self.versions.policy_of_keeper(&self.volumes, keeper);
            if !policy.allows(extent.layout.scheme()) {
                convertible.push(id);
            } else if is_replicated && policy.stripe().is_some() {
                encodable.push(id);
            }
            if !self.nodes.is_sound(extent) {
                unsound.push(id);
            }
            harmed.extend(extent.losses.get().map(|_| (id, extent.clone())));
        }

        harmed.iter().for_each(|(id, extent)| self.follow_losses(*id, None, Some(extent)));
        let seconds = self.clock.read_seconds(self.cx.now);
        for id in encodable {
            let waited = self.extents[&id].sealed_at.get().map_or(0, |&at| seconds.saturating_sub(at));
            let left =
                self.cx.config.encode_after.saturating_sub(std::time::Duration::from_secs(waited.into()));
            self.rewrites.queue_for_encoding(
                &self.cx,
                &self.volumes,
                &self.versions,
                &self.extents,
                id,
                self.cx.now + left,
            );
        }
        convertible.into_iter().for_each(|id| {
            self.rewrites.consider_for_conversion(
                &self.cx,
                &self.volumes,
                &self.versions,
                &self.extents,
                &self.space,
                id,
            )
        });
        unsound
    }

    /// Works out what follows from all the records together, and starts the work that is due.
    fn resume(&mut self, unsound: Vec<ExtentId>) {
        self.with_repairs(|repairs, env| repairs.recheck_extents(env, unsound));
        self.volumes.resume_fences();
        self.measure_members();
        self.space.note_fault(self.cx.now);
        self.review_validation();
        self.dispatch();
    }
}
