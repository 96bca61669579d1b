//! When a conversion, or a flush of old extents, may start. Nothing waits for either, unless room is tight.
//!
//! An upgrade or a new policy calls for thousands of them at once. Nodes serve clients first, but a client's read
//! still waits for the seek that is under way. So while there are clients, these jobs get a small share of the spindles.

use std::time::Duration;

use weir_core::{ExtentId, Layout};
use weir_host::Instant;
use weir_placement::RepairModel;

use super::{Kind, Repairs, Resources, Rewrites};
use crate::context::TICK;
use crate::extents::piece_bytes;

/// At true size this is about twice what daily snapshots need, if a tenth of all data is rewritten each day.
const SHARE_OF_SPINDLES: f64 = 0.1;

#[derive(Default)]
pub struct OptionalPace {
    next_start: Instant,
}

impl Rewrites {
    pub(super) fn may_start_optional_rewrite(&self, env: &Resources, repairs: &Repairs) -> bool {
        (self.is_turn_of_optional_work(env, repairs)
            || env.space.is_tight()
            || env.space.has_waiting_writers(env.cx.now))
            && env
                .volumes
                .copies_in_use()
                .all(|copies| env.jobs.may_start_rewrite(env.nodes, env.space, copies))
    }

    pub(super) fn is_turn_of_optional_work(&self, env: &Resources, repairs: &Repairs) -> bool {
        let is_calm = !repairs.is_repairing() && env.jobs.running(Kind::Move) == 0;
        is_calm && (!repairs.pace.has_clients(env.cx.now) || env.cx.now >= self.optional_pace.next_start)
    }

    /// Puts off the next job by what the rewriting of this extent into a `new` layout will cost.
    pub(super) fn charge_optional_rewrite(
        &mut self,
        env: &Resources,
        repairs: &Repairs,
        id: ExtentId,
        new: &Layout,
    ) {
        let now = env.cx.now;
        if !repairs.pace.has_clients(now) || env.space.is_tight() {
            return;
        }
        let old = &env.extents[&id];
        let seconds =
            RepairModel::default().job_seconds(old.layout.scheme(), piece_bytes(old), new.pieces().len());
        let spindles: usize = env.nodes.survivors(now).map(|(_, node)| node.spindles()).sum();
        let gap = Duration::from_secs_f64(seconds / spindles.max(1) as f64 / SHARE_OF_SPINDLES);
        // Jobs may be started only once in a tick, so a tick's worth is carried over.
        let next_start = &mut self.optional_pace.next_start;
        *next_start = (*next_start).max(Instant(now.0.saturating_sub(TICK.as_nanos() as u64))) + gap;
    }
}
