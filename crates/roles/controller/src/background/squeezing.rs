//! Squeezing the dead slots out of extents that snapshots keep. `journal/squeezing.md` has the reasons.
//!
//! A snapshot's owner says which slots are live, and repeats that until the extent has been squeezed. So nothing here is
//! durable, and a request that cannot be carried out just now is simply dropped. References to a sealed extent only
//! shrink, so a request stays valid whatever becomes of the snapshot that made it.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{ExtentId, Policy, Scheme, SlotBitmap, VolumeId, slot};
use weir_host::Instant;
use weir_placement::Nodes;
use weir_wire::control::{Garbage, Refusal};
use weir_wire::node::Selection;
use weir_wire::versions::{Squeeze, Squeezed};

use super::jobs::Kind;
use crate::extents::{is_open, raw_bytes, slots};
use crate::state::ControllerState;

/// The bitmaps of this many of the largest extents take 35 MiB.
const MAX_QUEUED: usize = 1024;
const RETRY_PLACEMENT_AFTER: Duration = Duration::from_millis(100);
/// Each takes several searches of the space map.
const MAX_FRUITLESS_TRIALS: usize = 4;

#[derive(Default)]
pub struct Squeezing {
    queue: VecDeque<ExtentId>,
    live: FxHashMap<ExtentId, SlotBitmap>,
    not_before: Instant,
}

impl ControllerState {
    pub fn squeeze(
        &mut self,
        Squeeze { volume, epoch, extent: id, live }: Squeeze,
    ) -> Result<Squeezed, Refusal> {
        self.check_owner(volume, epoch)?;
        let Some(extent) = self.extents.all.get(&id) else { return Ok(Squeezed::Settled(None)) };
        // What a head uses of an extent changes, and is not durable until its next checkpoint.
        if self.keeper_of(id) != volume || !self.volumes[volume].record.info.is_snapshot {
            return Err(Refusal::Invalid(format!("{volume} is not a snapshot that keeps extent {id}")));
        }
        if is_open(extent) || live.original_slots() != extent.squeezed_from.unwrap_or(slots(extent)) {
            return Err(Refusal::Invalid(format!(
                "extent {id} was not sealed at {} slots",
                live.original_slots()
            )));
        }
        if self.schemes_for_squeezing(id, &live).is_empty() {
            return Ok(Squeezed::Settled(Some(extent.clone())));
        }
        let squeezing = &mut self.squeezing;
        if squeezing.queue.len() < MAX_QUEUED && squeezing.live.insert(id, live).is_none() {
            squeezing.queue.push_back(id);
            self.dispatch();
        }
        Ok(Squeezed::NotYet)
    }

    pub fn start_squeezes(&mut self) {
        let mut fruitless = 0;
        while let Some(&id) = self.squeezing.queue.front().filter(|_| self.may_start_squeeze()) {
            self.squeezing.queue.pop_front();
            let live = self.squeezing.live.remove(&id).expect("a queued extent has a bitmap");
            let is_free = !self.repairs.pending.contains_key(&id) && !self.jobs.is_busy(id);
            if !is_free
                || !self.extents.all.contains_key(&id)
                || self.schemes_for_squeezing(id, &live).is_empty()
            {
                continue;
            }
            let Err(live) = self.start_squeeze(id, live) else { continue };
            // It must not hold up smaller extents, whose squeezes may make room for it.
            self.squeezing.live.insert(id, live);
            self.squeezing.queue.push_back(id);
            fruitless += 1;
            if fruitless >= MAX_FRUITLESS_TRIALS.min(self.squeezing.queue.len()) {
                self.squeezing.not_before = self.now + RETRY_PLACEMENT_AFTER;
            }
        }
    }

    /// What a squeeze has freed must not count as garbage too, for the moment until the owner reports again.
    pub(super) fn discount_squeezed_garbage(&mut self, keeper: VolumeId, raw_bytes_before: u64) {
        let volume = &self.volumes[keeper];
        let freed_bytes = raw_bytes_before - volume.kept.raw_bytes;
        // Some is left, so that the snapshot is adopted again if its owner dies before it has finished.
        let left_bytes = volume.record.garbage.0.saturating_sub(freed_bytes).max(1);
        self.set_garbage(keeper, Garbage(left_bytes.min(volume.record.garbage.0)));
    }

    fn may_start_squeeze(&self) -> bool {
        self.now >= self.squeezing.not_before && self.may_start_optional_rewrite()
    }

    /// The schemes in which the squeezed extent would be smaller than it is now, the best first. Frozen data is cold.
    fn schemes_for_squeezing(&self, id: ExtentId, live: &SlotBitmap) -> Vec<Scheme> {
        let (extent, policy) = (&self.extents.all[&id], self.policy_of(id));
        let (present, new_slots) = (extent.layout.scheme(), live.stored_slots());
        let stripe = self.stripe_for(policy, new_slots).filter(|&stripe| stripe != present);
        let is_smaller = |&scheme: &Scheme| {
            new_slots < slots(extent) && raw_bytes(scheme, new_slots) < raw_bytes(present, slots(extent))
        };
        stripe.into_iter().chain([present]).filter(is_smaller).collect()
    }

    /// Returns the bitmap if there is no room for the new pieces, or no node is free to build them.
    fn start_squeeze(&mut self, id: ExtentId, live: SlotBitmap) -> Result<(), SlotBitmap> {
        let (policy, new_slots) = (self.policy_of(id), live.stored_slots());
        let limits = self.encoding_limits(policy);
        let anywhere = self
            .schemes_for_squeezing(id, &live)
            .into_iter()
            .find_map(|scheme| Some((scheme, self.place_rewrite(&limits, id, scheme, new_slots).ok()?)));
        let Some((scheme, nodes)) = anywhere.or_else(|| self.place_on_same_nodes(policy, id, new_slots))
        else {
            return Err(live);
        };
        let Some(worker) = self.worker_for_rewrite(id, &nodes) else { return Err(live) };
        let is_source_squeezed = self.extents.all[&id].squeezed_from.is_some();
        self.withdraw_from_encoding(id);
        let layout = self.new_layout(scheme, &nodes);
        self.charge_optional_rewrite(id, &layout);
        self.start_job(Kind::Squeeze, id, layout, worker, Some(Selection { live, is_source_squeezed }));
        self.update_admission();
        Ok(())
    }

    /// At the brim, any other nodes may be scarcer than those that the extent would leave. Shorter pieces on the same
    /// nodes give every one of them room.
    fn place_on_same_nodes(&self, policy: Policy, id: ExtentId, new_slots: u32) -> Option<(Scheme, Nodes)> {
        let layout = &self.extents.all[&id].layout;
        let (nodes, scheme): (Nodes, _) = (layout.nodes().collect(), layout.scheme());
        let piece_bytes = slot::piece_bytes(scheme.piece_slots(new_slots));
        self.space_map.admit(&nodes, piece_bytes, self.encoding_limits(policy).mode).ok()?;
        Some((scheme, nodes))
    }
}
