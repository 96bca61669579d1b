//! The searches for a place that have just failed.
//!
//! A failure takes ten times as long as a success. In a crowded cell every owner asks again and again, and the same
//! searches would fill the leader's thread just when it must free room. So a failure stands for a moment.

use std::cell::RefCell;

use weir_core::Scheme;
use weir_host::Instant;
use weir_placement::Refusal;

use super::Limits;
use crate::context::Context;

#[derive(Default)]
pub(super) struct VainSearches(RefCell<Vec<VainSearch>>);

struct VainSearch {
    scheme: Scheme,
    piece_bytes: u64,
    limits: Limits,
    why: Refusal,
    stands_until: Instant,
}

impl VainSearches {
    /// Makes a `search` among all nodes, unless one for pieces that were no larger has just failed.
    pub fn unless_repeated<T>(
        &self,
        cx: &mut Context,
        (scheme, piece_bytes, limits): (Scheme, u64, &Limits),
        search: impl FnOnce(&mut Context) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut vain = self.0.borrow_mut();
        vain.retain(|it| cx.now < it.stands_until);
        let is_repeated =
            |it: &&VainSearch| it.scheme == scheme && it.piece_bytes <= piece_bytes && it.limits == *limits;
        if let Some(earlier) = vain.iter().find(is_repeated) {
            return Err(earlier.why);
        }
        search(cx).inspect_err(|&why| {
            vain.push(VainSearch {
                scheme,
                piece_bytes,
                limits: limits.clone(),
                why,
                stands_until: cx.now + cx.patience,
            });
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;
    use weir_core::{MetadataVersion, StoreId, Term, TermNonce};
    use weir_placement::Mode;

    use super::*;

    #[test]
    fn a_failure_stands_for_a_moment_and_not_for_smaller_pieces_or_other_limits() {
        let version = MetadataVersion { store: StoreId(1), revision: 1, term_nonce: TermNonce(1) };
        let (config, rng) = (crate::Config::new("c0", "c0:1"), SeedableRng::seed_from_u64(1));
        let mut cx = Context::new(config, Default::default(), Term(1), Instant(0), version, rng);
        cx.patience = Duration::from_millis(10);
        let vain = VainSearches::default();
        let mut searches = |millis: u64, piece_bytes, mode| {
            let (limits, mut has_searched) = (Limits::above(mode, Vec::new()), false);
            cx.now = Instant(millis * 1_000_000);
            let outcome = vain.unless_repeated(&mut cx, (Scheme::Copies(2), piece_bytes, &limits), |_| {
                has_searched = true;
                Err::<(), _>(Refusal::UnderFloor)
            });
            assert_eq!(outcome, Err(Refusal::UnderFloor));
            has_searched
        };
        let (usual, other) = (Mode::KeepHeadroom, Mode::RoomOnly);
        assert!(searches(0, 100, usual) && !searches(1, 100, usual) && !searches(9, 200, usual));
        assert!(searches(9, 100, other) && searches(10, 100, usual) && searches(10, 50, usual));
    }
}
