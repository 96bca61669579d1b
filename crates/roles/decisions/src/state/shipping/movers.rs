//! Chooses among the movers. Work goes to one that has never failed at it, or else to the one that failed longest ago.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_commands::shipments::ClaimShipments;
use weir_core::{Identity, Role};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::queues::{Class, Lane};
use super::{ControllerState, Shipping};

/// A mover calls every second. Its work goes to others once it has been silent for this long.
pub(super) const GONE_AFTER: Duration = Duration::from_secs(10);
/// No work is kept for one that has been silent for this long.
const DOUBTED_AFTER: Duration = Duration::from_millis(2500);
/// After a failure, a mover gets none of that lane's work for this long, if another can have it.
const PASSED_OVER_FOR: Duration = Duration::from_secs(60);
pub(super) const NO_GATEWAY: &str =
    "its gateway does not answer at --nbd, or is not the one that --gateway names";
const MAX_MOVERS: usize = 256;

#[derive(Default)]
pub(super) struct Mover {
    heard_at: Instant,
    lacks_gateway: bool,
    /// When it has last failed in each lane, unless it has got on there since.
    failed_at: BTreeMap<Lane, Instant>,
    /// When any of its shipments in each lane has last moved.
    moved_at: BTreeMap<Lane, Instant>,
}

/// When each mover has last failed at one piece of work.
pub(super) type Failures = BTreeMap<String, Instant>;

impl Shipping {
    pub(super) fn note_failure(&mut self, mover: &str, lane: &Lane, now: Instant) {
        self.movers.get_mut(mover).map(|it| it.failed_at.insert(lane.clone(), now));
    }

    pub(super) fn note_success(&mut self, mover: &str, lane: &Lane, now: Instant) {
        if let Some(mover) = self.movers.get_mut(mover) {
            mover.failed_at.remove(lane);
            mover.moved_at.insert(lane.clone(), now);
        }
    }

    pub(super) fn moved_at(&self, mover: &str, lane: &Lane) -> Option<Instant> {
        self.movers.get(mover)?.moved_at.get(lane).copied()
    }

    pub(super) fn calling_movers(&self, now: Instant) -> impl Iterator<Item = &String> {
        self.movers.iter().filter(move |(_, it)| now - it.heard_at < DOUBTED_AFTER).map(|(name, _)| name)
    }

    /// Whether the work is to be left to another mover. One that has no place is waited for only if this one seems broken.
    pub(super) fn is_passed_over(
        &self,
        mover: &String,
        (lane, failures): (&Lane, &Failures),
        now: Instant,
        has_place: impl Fn(&String) -> bool,
    ) -> bool {
        let needs_gateway = !matches!(lane.class, Class::Hydration | Class::Deletion | Class::Inquiry);
        let doubt = |name| {
            let it = self.movers.get(name);
            let lacks_gateway = needs_gateway && it.is_some_and(|it| it.lacks_gateway);
            (lacks_gateway, failures.get(name), it.and_then(|it| it.failed_at.get(lane)))
        };
        let own @ (lacks_gateway, failed_at_it, failed_in_lane) = doubt(mover);
        let seems_broken = lacks_gateway || failed_in_lane.is_some();
        (seems_broken || failed_at_it.is_some())
            && self.calling_movers(now).any(|it| doubt(it) < own && (seems_broken || has_place(it)))
    }
}

impl ControllerState {
    pub(super) fn note_call_of_mover(&mut self, call: &ClaimShipments) -> Result<(), AdminError> {
        Identity::new(Role::Mover, &call.name).map_err(|why| refusal!(InvalidName, "{why}"))?;
        if self.shipping.movers.len() >= MAX_MOVERS && !self.shipping.movers.contains_key(&call.name) {
            return Err(refusal!(LimitReached, "the cell has {MAX_MOVERS} movers already"));
        }
        let mover = self.shipping.movers.entry(call.name.clone()).or_default();
        (mover.heard_at, mover.lacks_gateway) = (self.cx.now, call.gateway.is_empty());
        Ok(())
    }

    pub(super) fn forget_silent_movers(&mut self) {
        let now = self.cx.now;
        self.shipping.movers.retain(|_, mover| {
            for times in [&mut mover.failed_at, &mut mover.moved_at] {
                times.retain(|_, &mut at| now - at < PASSED_OVER_FOR);
            }
            now - mover.heard_at < GONE_AFTER
        });
    }

    /// A volume that moves is closed until it has been copied.
    pub(super) fn check_has_mover_with_gateway(&self) -> Result<(), AdminError> {
        let movers = &self.shipping.movers;
        match movers.keys().next().filter(|_| movers.values().all(|it| it.lacks_gateway)) {
            Some(name) => {
                Err(refusal!(NoMover, "no mover can copy a volume. Mend mover {name}: {NO_GATEWAY}"))
            }
            None => self.check_has_mover(),
        }
    }

    pub(super) fn check_has_mover(&self) -> Result<(), AdminError> {
        if self.shipping.movers.is_empty() && self.cx.now - self.began > GONE_AFTER {
            let why = "no mover is running, and only those reach a bucket or a remote: start `weir mover`";
            return Err(refusal!(NoMover, "{why}"));
        }
        Ok(())
    }
}
