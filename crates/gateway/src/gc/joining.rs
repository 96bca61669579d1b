//! Spacing out the joining of slivers, among a gateway's volumes that are in use.
//!
//! Volumes that are written alike have enough slivers at the same moment. Joined all at once, they would take a full
//! network from clients for seconds, and make appends so late that logs moved, which leaves more slivers.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

/// The pause follows the time that a join took, so it grows with whatever is scarce.
const PAUSE_PER_JOIN: u32 = 4;
/// A join that takes longer, or never ends, holds up the others no more than one that takes this long.
const LONGEST_JOIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Joining {
    next_at: Cell<Instant>,
}

impl Joining {
    pub fn may_begin(&self, now: Instant) -> bool {
        now >= self.next_at.get()
    }

    pub fn begin(&self, now: Instant) {
        self.end(now, now + LONGEST_JOIN);
    }

    pub fn end(&self, began: Instant, now: Instant) {
        self.next_at.set(now + (now - began).min(LONGEST_JOIN) * PAUSE_PER_JOIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_holds_up_the_next_by_how_long_it_took_but_never_for_ever() {
        let (joining, start, took) = (Joining::default(), Instant(0), LONGEST_JOIN / 10);
        joining.begin(start);
        assert!(!joining.may_begin(start + LONGEST_JOIN));
        assert!(joining.may_begin(start + LONGEST_JOIN * (1 + PAUSE_PER_JOIN)));
        joining.end(start, start + took);
        assert!(!joining.may_begin(start + took * PAUSE_PER_JOIN));
        assert!(joining.may_begin(start + took * (1 + PAUSE_PER_JOIN)));
    }
}
