//! Turns nodes' answers to fences into what [`weir_core::log_end::decide`] takes, and times the wait for a silent copy.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::log_end::{Answer, FencedCopy, Trust};
use weir_core::{Incarnation, PieceId};
use weir_host::Instant;

use crate::node::Fenced;

/// An open extent lists this as the incarnation of a *spare*, which is a copy that was made of another while the end
/// could not be told. No node ran as that incarnation, so a spare keeps the slots but is never intact.
pub const SPARE: Incarnation = Incarnation(0);

/// Whoever has only just begun to wait for a copy gives it this long, however long others have waited.
const OWN_WAIT: Duration = Duration::from_secs(3);
/// A wait for a copy counts as unbroken across a pause of this length.
const LEAST_MEMORY: Duration = Duration::from_secs(60);

impl From<Fenced> for FencedCopy {
    fn from(fenced: Fenced) -> Self {
        let Fenced { slots, acknowledged_slots, .. } = fenced;
        let trust = match (fenced.intact, fenced.is_authoritative) {
            (false, _) => Trust::Harmed,
            (true, false) => Trust::Intact,
            (true, true) => Trust::Authoritative,
        };
        let asked_for = fenced.asked_for.get().copied().unwrap_or_default();
        Self { slots, acknowledged_slots, trust, asked_for }
    }
}

/// Returns for how long all the intact copies have been asked for their ends, by whomever. Their nodes count that, so
/// no change of owner, restart of a gateway or failover begins it again.
pub fn asked_for(answers: &[Answer]) -> Duration {
    let intact = answers.iter().filter_map(Answer::fenced).filter(|copy| copy.trust >= Trust::Intact);
    intact.map(|copy| copy.asked_for).min().unwrap_or_default()
}

/// Whether a copy has been silent for the `limit`, going by the caller's own wait and by [`asked_for`].
pub fn has_waited_out(own_wait: Duration, asked_for: Duration, limit: Duration) -> bool {
    own_wait >= limit || (own_wait >= OWN_WAIT && asked_for >= limit)
}

/// How long the ends of copies have been waited for. This outlives the takeovers that wait.
#[derive(Default)]
pub struct Awaited {
    /// When each copy was first and last waited for.
    copies: BTreeMap<PieceId, (Instant, Instant)>,
    pruned_at: Instant,
}

impl Awaited {
    /// Notes a wait, and returns how long ago it began. A pause ends it only if that is longer than both `memory`
    /// and a minute.
    pub fn note(&mut self, now: Instant, piece: PieceId, memory: Duration) -> Duration {
        let is_recent = |last: Instant| now - last <= memory.max(LEAST_MEMORY);
        if !is_recent(self.pruned_at) {
            self.copies.retain(|_, &mut (_, last)| is_recent(last));
            self.pruned_at = now;
        }
        let earlier = self.copies.get(&piece).filter(|&&(_, last)| is_recent(last));
        let first = earlier.map_or(now, |&(first, _)| first);
        self.copies.insert(piece, (first, now));
        now - first
    }
}
