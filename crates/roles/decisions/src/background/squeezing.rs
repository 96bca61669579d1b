//! Squeezing the dead slots out of extents that snapshots keep. `journal/squeezing.md` has the reasons. Only gateways of
//! release 0.3 ask for it, so it ends with version 10.
//!
//! A snapshot's owner says which slots are live, and repeats that until the extent has been squeezed. So nothing here is
//! durable, and a request that cannot be carried out just now is simply dropped. References to a sealed extent only
//! shrink, so a request stays valid whatever becomes of the snapshot that made it.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{ExtentId, Scheme, SlotBitmap};
use weir_host::Instant;
use weir_wire::control::Refusal;
use weir_wire::control::versions::{Squeeze, Squeezed};
use weir_wire::node::Selection;
use weir_wire::types::{Extent, ExtentState};

use super::fragility::{root_for, sturdy};
use super::jobs::NewJob;
use super::{Kind, Repairs, Resources, Rewrites};
use crate::context::Context;
use crate::extents::{Extents, is_open, original_slots, raw_bytes, slots};
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;
use crate::versions::Versions;

/// The bitmaps of this many of the largest extents take 35 MiB.
const MAX_QUEUED: usize = 1024;
const RETRY_PLACEMENT_AFTER: Duration = Duration::from_millis(100);
/// Trials are limited, because each of them takes several searches of the space map.
const MAX_FRUITLESS_TRIALS: usize = 4;

#[derive(Default)]
pub struct Squeezing {
    queue: VecDeque<ExtentId>,
    live: FxHashMap<ExtentId, SlotBitmap>,
    not_before: Instant,
}

impl Rewrites {
    /// Returns the answer, and whether the extent has joined the queue.
    pub fn queue_squeeze(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        space: &SpaceAccounts,
        Squeeze { volume, extent: id, live, .. }: Squeeze,
    ) -> Result<(Squeezed, bool), Refusal> {
        let Some(extent) = extents.get(&id) else { return Ok((Squeezed::Settled(None), false)) };
        // What a head uses of an extent changes, and is not durable until its next checkpoint.
        if versions.keeper_of(extents, id) != volume || !volumes[volume].record.info.is_snapshot {
            return Err(Refusal::Invalid(format!("{volume} is not a snapshot that keeps extent {id}")));
        }
        let sealed_slots = extent.repeats.get().map_or(original_slots(extent), |repeats| repeats.from);
        if is_open(extent) || ![sealed_slots, original_slots(extent)].contains(&live.original_slots()) {
            return Err(Refusal::Invalid(format!(
                "extent {id} was not sealed at {} slots",
                live.original_slots()
            )));
        }
        if schemes_for_squeezing(cx, volumes, versions, extents, space, id, &live).is_empty() {
            return Ok((Squeezed::Settled(Some(extent.clone())), false));
        }
        let squeezing = &mut self.squeezing;
        let is_queued = squeezing.queue.len() < MAX_QUEUED && squeezing.live.insert(id, live).is_none();
        squeezing.queue.extend(is_queued.then_some(id));
        Ok((Squeezed::NotYet, is_queued))
    }

    pub(super) fn start_squeezes(&mut self, env: &mut Resources, repairs: &Repairs) {
        let mut fruitless = 0;
        while let Some(&id) = self.squeezing.queue.front().filter(|_| self.may_start_squeeze(env, repairs)) {
            self.squeezing.queue.pop_front();
            let live = self.squeezing.live.remove(&id).expect("a queued extent has a bitmap");
            let is_free = !repairs.pending.contains_key(&id) && !env.jobs.is_busy(id);
            if !is_free
                || !env.extents.contains_key(&id)
                || schemes_for_squeezing(env.cx, env.volumes, env.versions, env.extents, env.space, id, &live)
                    .is_empty()
            {
                continue;
            }
            let Err(live) = self.start_squeeze(env, repairs, id, live) else { continue };
            // It must not hold up smaller extents, whose squeezes may make room for it.
            self.squeezing.live.insert(id, live);
            self.squeezing.queue.push_back(id);
            fruitless += 1;
            if fruitless >= MAX_FRUITLESS_TRIALS.min(self.squeezing.queue.len()) {
                self.squeezing.not_before = env.cx.now + RETRY_PLACEMENT_AFTER;
            }
        }
    }

    fn may_start_squeeze(&self, env: &Resources, repairs: &Repairs) -> bool {
        env.cx.now >= self.squeezing.not_before && self.may_start_optional_rewrite(env, repairs)
    }

    /// Returns the bitmap if there is no room for the new pieces, or no node is free to build them.
    fn start_squeeze(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        id: ExtentId,
        live: SlotBitmap,
    ) -> Result<(), SlotBitmap> {
        let (policy, new_slots) = (env.versions.policy_of(env.volumes, env.extents, id), live.stored_slots());
        let limits = env.space.encoding_limits(env.volumes, policy);
        let anywhere =
            schemes_for_squeezing(env.cx, env.volumes, env.versions, env.extents, env.space, id, &live)
                .into_iter()
                .find_map(|scheme| {
                    Some((
                        scheme,
                        env.space.place_rewrite(env.cx, env.extents, &limits, id, scheme, new_slots).ok()?,
                    ))
                });
        let Some((scheme, targets)) = anywhere
            .or_else(|| env.space.place_on_same_nodes(env.volumes, env.extents, policy, id, new_slots))
        else {
            return Err(live);
        };
        let Some(worker) = env.jobs.worker_for_rewrite(env.nodes, env.extents, id, &targets) else {
            return Err(live);
        };
        let is_source_squeezed = env.extents[&id].squeezed_from.is_some();
        self.withdraw_from_encoding(env.extents, id);
        let layout = env.space.new_layout(scheme, &targets);
        self.charge_optional_rewrite(env, repairs, id, &layout);
        env.start_job(NewJob {
            kind: Kind::Squeeze,
            extent: id,
            layout,
            worker,
            selection: Some(Selection { live, is_source_squeezed }),
            charge: None,
            open_slots: None,
            is_disputed: false,
        });
        self.recheck_room(env, repairs);
        Ok(())
    }
}

/// Returns the schemes in which the squeezed extent would be smaller than it is now, the best first. A snapshot's data
/// counts as cold.
fn schemes_for_squeezing(
    cx: &Context,
    volumes: &Volumes,
    versions: &Versions,
    extents: &Extents,
    space: &SpaceAccounts,
    id: ExtentId,
    live: &SlotBitmap,
) -> Vec<Scheme> {
    let (extent, policy) = (&extents[&id], versions.policy_of(volumes, extents, id));
    if live.original_slots() != original_slots(extent) {
        // A refit has added slots since the owner looked.
        return Vec::new();
    }
    let (present, new_slots) = (extent.layout.scheme(), live.stored_slots());
    let stripe = space.stripe_for(cx, policy, new_slots).filter(|&stripe| stripe != present);
    let is_smaller = |&scheme: &Scheme| {
        new_slots < slots(extent) && raw_bytes(scheme, new_slots) < raw_bytes(present, slots(extent))
    };
    let squeezed = Extent {
        state: ExtentState::Sealed { slots: new_slots },
        squeezed_from: Some(live.original_slots()),
        has_twin: live.twin(),
        ..extent.clone()
    };
    let root = root_for(volumes, versions, extents, id);
    let or_copies = |scheme| sturdy(scheme, policy, &root, &squeezed);
    stripe.into_iter().chain([present]).map(or_copies).filter(is_smaller).collect()
}
