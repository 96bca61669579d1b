//! Keeps one log from being passed over for good in a full cell.
//!
//! Room goes to whichever log asks first, and any log's extent puts off [everybody's refusal](super::refusals). So a log
//! stands back while there is room for one that has waited much longer, until that one has asked again.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::control::{Open, Purpose};

use super::SpaceAccounts;
use crate::ownership::Volumes;

/// Logs whose waits differ by less are served in any order, so that many which have waited together all go on at once.
const MUCH_LONGER: Duration = Duration::from_secs(20);
/// A log that waits asks many times a second.
const TURN_KEPT_FOR: Duration = Duration::from_secs(1);

pub(super) struct Waiter {
    open: Open,
    since: Instant,
    asked_at: Instant,
}

impl SpaceAccounts {
    /// Notes that the level is too low for this call.
    pub(super) fn await_turn(&mut self, now: Instant, open: &Open) {
        if open.purpose == Purpose::Writes {
            let known = self.waiters.get(&open.volume).filter(|it| now - it.asked_at < TURN_KEPT_FOR);
            let since = known.map_or(now, |it| it.since);
            self.waiters.insert(open.volume, Waiter { open: open.clone(), since, asked_at: now });
        }
    }

    /// Returns whether a call that the level allows may go ahead. It then holds up no other, even if it finds no nodes.
    pub(super) fn take_turn(&mut self, now: Instant, volumes: &Volumes, open: &Open) -> bool {
        if open.purpose != Purpose::Writes {
            return true;
        }
        self.waiters.retain(|&id, it| now - it.asked_at < TURN_KEPT_FOR && volumes.get(id).is_some());
        let since = self.waiters.get(&open.volume).map_or(now, |it| it.since);
        let goes_first =
            |it: &Waiter| it.since + MUCH_LONGER <= since && self.level_allows(volumes, &it.open);
        let has_turn = !self.waiters.values().any(goes_first);
        if has_turn {
            self.waiters.remove(&open.volume);
        }
        has_turn
    }
}
