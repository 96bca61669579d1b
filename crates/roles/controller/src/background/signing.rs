//! Has gateways rewrite the extents that have no key, in a cell whose new extents get one.
//!
//! Which they are follows from the records alone, so a new controller simply goes on. Each gateway rewrites one at a time,
//! at the [pace](super::optional_pace) of other work that nothing waits for. An extent gets its key with its new layout.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rand::seq::IteratorRandom;
use weir_core::compat::Gate;
use weir_core::size::Size;
use weir_core::{ExtentId, PieceId, SessionId, slot};
use weir_host::Instant;
use weir_wire::control::{Extent, Notification};
use weir_wire::signing::Sign;
use weir_wire::{Warning, warning};

use super::{JobId, Repairs, Resources, Rewrites};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::{is_open, slots};
use crate::ownership::Sessions;
use crate::space::SpaceAccounts;

/// After this many extents that could not be started on, the queue pauses.
const MAX_FRUITLESS_TRIALS: usize = 16;
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(1);
/// A gateway that keeps its session and does not answer has lost the order.
const ANSWERED_WITHIN: Duration = Duration::from_secs(1200);

#[derive(Default)]
pub struct Signing {
    /// The sealed extents without a key, and the size of each one's data.
    due: BTreeMap<ExtentId, u64>,
    data_bytes: u64,
    orders: BTreeMap<SessionId, Order>,
    /// The extents take turns, so that one which cannot be signed holds up no others.
    last_tried: Option<ExtentId>,
    not_before: Instant,
}

struct Order {
    job: JobId,
    first_piece: PieceId,
    given_at: Instant,
}

/// Whether the extent is sealed, and its nodes are believed although the cell signs what it writes now.
pub fn lacks_signatures(cx: &Context, extent: &Extent) -> bool {
    cx.secrets.is_some() && extent.key.get().is_none() && !is_open(extent)
}

impl Signing {
    pub fn consider(&mut self, cx: &Context, id: ExtentId, extent: &Extent) {
        if lacks_signatures(cx, extent) {
            let bytes = slot::bytes_of(slots(extent));
            self.data_bytes += bytes - self.due.insert(id, bytes).unwrap_or(0);
        }
    }

    pub(super) fn withdraw(&mut self, id: ExtentId) {
        self.data_bytes -= self.due.remove(&id).unwrap_or(0);
    }

    pub(super) fn note_failure(&mut self, now: Instant) {
        self.not_before = now + PAUSE_AFTER_A_FAILURE;
    }

    /// Returns the job that a gateway's answer ends, if it was awaited.
    pub fn take_answered(&mut self, session: SessionId, first_piece: PieceId) -> Option<JobId> {
        self.orders.get(&session).filter(|order| order.first_piece == first_piece)?;
        self.orders.remove(&session).map(|order| order.job)
    }

    /// Returns the jobs for which no answer is expected any more.
    pub fn take_unanswered(&mut self, now: Instant, sessions: &Sessions) -> Vec<JobId> {
        let is_over = |session: &SessionId, order: &mut Order| {
            sessions.get(session).is_none_or(|it| it.steady_for(now).is_none())
                || now - order.given_at >= ANSWERED_WITHIN
        };
        self.orders.extract_if(.., is_over).map(|(_, order)| order.job).collect()
    }

    pub fn warning(&self, cell: &CellInfo, space: &SpaceAccounts) -> Option<Warning> {
        let when = match Gate::<10>::open(cell.cluster_version()) {
            Err(_) => "after `weir upgrade finish`",
            Ok(_) if space.is_tight() => "once there is more free space",
            Ok(_) => {
                "in the background, unless a repair, a restore or a disagreement of its pieces is unfinished"
            }
        };
        (!self.due.is_empty()).then(|| {
            warning!(
                UnsignedData,
                "{} has no signatures yet, so a node whose key was stolen could falsify it. Gateways rewrite it {when}.",
                Size(self.data_bytes)
            )
        })
    }

    fn take_turn(&mut self) -> Option<ExtentId> {
        let after =
            self.due.range((self.last_tried.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        self.last_tried = after.chain(&self.due).map(|(&id, _)| id).next();
        self.last_tried
    }
}

impl Rewrites {
    /// The `disputed` extents are left as they are, since a signature would vouch for a guess.
    pub fn start_signings(&mut self, env: &mut Resources, repairs: &Repairs, disputed: &BTreeSet<ExtentId>) {
        let (now, mut fruitless) = (env.cx.now, 0);
        let Ok(gate) = Gate::open(env.cell.cluster_version()) else { return };
        while !self.signing.due.is_empty()
            && now >= self.signing.not_before
            && !env.space.is_tight()
            && self.may_start_optional_rewrite(env, repairs)
        {
            let steady = env.sessions.iter().filter(|(_, session)| session.steady_for(now).is_some());
            let idle = steady.map(|(&id, _)| id).filter(|id| !self.signing.orders.contains_key(id));
            let Some(session) = idle.choose(&mut env.cx.rng) else {
                self.signing.not_before = now + PAUSE;
                return;
            };
            let id = self.signing.take_turn().expect("some are due");
            if disputed.contains(&id) || self.start_signing(env, repairs, (gate, session), id).is_none() {
                fruitless += 1;
            }
            if fruitless >= MAX_FRUITLESS_TRIALS.min(self.signing.due.len()) {
                self.signing.not_before = now + PAUSE;
            }
        }
    }

    fn start_signing(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        (gate, session): (Gate<10>, SessionId),
        id: ExtentId,
    ) -> Option<()> {
        let (extent, policy) = (&env.extents[&id], env.versions.policy_of(env.volumes, id));
        let (scheme, pieces) = (extent.layout.scheme(), extent.layout.pieces());
        // Until a restore is finished, the old pieces would give no room back.
        let is_kept = pieces.iter().any(|piece| env.space.must_keep(piece.id));
        if is_kept || !policy.allows(scheme) || repairs.pending.contains_key(&id) || env.jobs.is_busy(id) {
            return None;
        }
        let limits = env.space.conversion_limits(env.volumes, policy, true);
        let targets =
            env.space.place_rewrite(env.cx, env.extents, &limits, id, scheme, slots(extent)).ok()?;
        let key = env.cx.new_extent_key(env.cell.cluster_version())?;
        let new_layout = env.space.new_layout(scheme, &targets);
        self.charge_optional_rewrite(env, repairs, id, &new_layout);
        let job = env.jobs.enter_signing(env.space, id, extent, key, new_layout.clone());
        let order = Order { job, first_piece: new_layout.pieces()[0].id, given_at: env.cx.now };
        self.signing.orders.insert(session, order);
        let order = Sign { gate, extent: extent.clone(), key, new_layout };
        env.sessions.tell(env.cx, session, Notification::Sign(Box::new(order)));
        self.recheck_room(env, repairs);
        Some(())
    }
}
