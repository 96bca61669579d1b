//! How long takeovers have been waiting for copies on a node. This outlives them, so that a volume which keeps changing
//! owners does not begin its wait afresh each time.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::PieceId;
use weir_host::Instant;

use super::Node;

/// A volume may be with other gateways for this long, however short the wait is.
const LEAST_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Awaited {
    /// When each copy was first and last waited for.
    copies: BTreeMap<PieceId, (Instant, Instant)>,
    pruned_at: Instant,
}

impl Node {
    /// Notes that a takeover is waiting for a copy, and returns whether that began at least `limit` ago.
    pub fn note_awaited(&self, piece: PieceId, limit: Duration) -> bool {
        let (now, awaited) = (self.host.now(), &mut *self.awaited.borrow_mut());
        if now - awaited.pruned_at > limit {
            awaited.copies.retain(|_, &mut (_, last)| now - last <= limit.max(LEAST_MEMORY));
            awaited.pruned_at = now;
        }
        let (first, last) = awaited.copies.entry(piece).or_insert((now, now));
        *last = now;
        now - *first >= limit
    }
}
