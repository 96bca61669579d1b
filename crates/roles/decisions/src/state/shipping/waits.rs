//! Says why a shipment is not getting on, and whether an operator should look at it.

use std::time::Duration;

use weir_commands::shipments::ShipmentId;

use super::ControllerState;
use super::queues::Progress;
use super::reports::NO_MOVER;

/// A mover gives up on what is silent for 30 s, so status warns within a minute.
const STALLED_AFTER: Duration = Duration::from_secs(25);
/// Any shipment waits this long for a mover now and then.
const QUEUED_AFTER: Duration = Duration::from_secs(5);
const STILL_AFTER: Duration = Duration::from_secs(30);
/// On a slow link, a shipment that is moving can have nothing to report for minutes.
const LONG: Duration = Duration::from_secs(300);

impl ControllerState {
    /// Returns what holds up a shipment that has not ended.
    pub(super) fn wait_of(&self, id: ShipmentId) -> Option<String> {
        let (now, Progress { lane, changed_at, setback, waits_for, fault, .. }) =
            (self.cx.now, self.shipping.under_way.get(&id)?);
        if self.shipping.movers.is_empty() {
            return Some(NO_MOVER.into());
        }
        if let Some((_, why)) = setback {
            return Some(why.clone());
        }
        let Some(mover) = self.shipping.mover_of(id) else {
            let turn = || format!("it waits for its turn, among {}", self.shipping.queues.length_of(lane));
            let need = waits_for.filter(|&(at, _)| now - at < QUEUED_AFTER).map(|(_, what)| what.into());
            return (now - *changed_at > QUEUED_AFTER).then(|| need.unwrap_or_else(turn));
        };
        let others_move = || self.shipping.moved_at(mover, lane).is_some_and(|at| now - at < STILL_AFTER);
        match now - *changed_at {
            // That is reported by itself.
            _ if fault.is_some() => None,
            time if time < STILL_AFTER || self.shipping.records[&id].total_bytes() == 0 => None,
            _ if others_move() => Some(format!("it waits for its turn at mover {mover}")),
            time => Some(format!("mover {mover} has finished no part of it for {} s", time.as_secs())),
        }
    }

    /// Returns for how long it has been getting nowhere. To wait for a turn is not that.
    fn stalled_for(&self, id: ShipmentId) -> Duration {
        let (now, record, progress) =
            (self.cx.now, &self.shipping.records[&id], &self.shipping.under_way[&id]);
        match (&progress.setback, self.shipping.mover_of(id)) {
            _ if self.deleted_volume_of(record).is_some() => Duration::ZERO,
            (Some((since, _)), _) => now - *since,
            _ if self.shipping.movers.is_empty() => now - progress.changed_at.max(self.began),
            (None, Some(mover)) if record.total_bytes() > 0 => {
                let is_lane_moving = self.shipping.moved_at(mover, &progress.lane).is_some();
                if is_lane_moving { Duration::ZERO } else { (now - progress.changed_at).saturating_sub(LONG) }
            }
            _ => Duration::ZERO,
        }
    }

    pub(super) fn stall_of(&self, id: ShipmentId) -> Option<String> {
        (self.stalled_for(id) > STALLED_AFTER).then(|| self.wait_of(id))?
    }

    pub(super) fn long_stall_of(&self, id: ShipmentId) -> Option<String> {
        (self.stalled_for(id) > LONG).then(|| self.wait_of(id))?
    }
}
