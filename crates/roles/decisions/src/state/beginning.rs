//! The start of a term, which has to count every extent before anything is decided.
//!
//! A controller that is short of processor time would be replaced before it had done that in one step, and so would the next.

use std::collections::{BTreeMap, btree_map};

use weir_core::{ExtentId, Scheme, VolumeId};

use super::ControllerState;
use crate::extents::{anchor_of, is_output};
use crate::records::VolumeRecord;

const EXTENTS_PER_STEP: usize = 8192;
const VOLUMES_PER_STEP: usize = 4096;

/// A state whose accounts are not complete, so that nothing may be asked of it yet.
pub struct Beginning {
    pub(super) state: ControllerState,
    stage: Stage,
    volumes: btree_map::IntoValues<VolumeId, VolumeRecord>,
    unsound: Vec<ExtentId>,
}

/// A pass over the extents has the last one that it has visited.
#[derive(Clone, Copy)]
enum Stage {
    Table(Option<ExtentId>),
    Volumes,
    Accounts(Option<ExtentId>),
    Done,
}

impl Beginning {
    pub(super) fn new(state: ControllerState, volumes: BTreeMap<VolumeId, VolumeRecord>) -> Self {
        Self { state, stage: Stage::Table(None), volumes: volumes.into_values(), unsound: Vec::new() }
    }

    /// Goes on until it has worked through a whole slice, and returns false if it has come to the end first.
    pub fn take_step(&mut self) -> bool {
        let state = &mut self.state;
        loop {
            match self.stage {
                Stage::Table(last) => {
                    let last =
                        state.extents.take_up(last, EXTENTS_PER_STEP, |id, it| state.keys.unlock(id, it));
                    self.stage = last.map_or(Stage::Volumes, |_| Stage::Table(last));
                    if last.is_some() {
                        return true;
                    }
                    state.nodes.ids().for_each(|id| state.describe_node(id));
                }
                Stage::Volumes => {
                    for volume in self.volumes.by_ref().take(VOLUMES_PER_STEP) {
                        state.volumes.add_volume(state.cx.now, &mut state.sessions, volume);
                    }
                    if self.volumes.len() > 0 {
                        return true;
                    }
                    state.resume_volumes();
                    self.stage = Stage::Accounts(None);
                }
                Stage::Accounts(last) => {
                    self.unsound.extend(state.inherit_extents(last));
                    let last = state.extents.after(last).nth(EXTENTS_PER_STEP - 1).map(|(&id, _)| id);
                    self.stage = last.map_or(Stage::Done, |_| Stage::Accounts(last));
                    return last.is_some();
                }
                Stage::Done => return false,
            }
        }
    }

    pub fn finish(mut self) -> ControllerState {
        while self.take_step() {}
        self.state.resume(self.unsound);
        self.state
    }
}

impl ControllerState {
    /// Works out what follows from the records of the volumes.
    fn resume_volumes(&mut self) {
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
        self.end_broken_jobs();
        self.open_all_left_behind();
        self.dispatch();
    }
}
