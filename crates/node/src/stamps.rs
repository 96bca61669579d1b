//! What a node remembers of how far the metadata had come, so that it can expose a store that has been rolled back.
//!
//! Any stamp may belong to either side of a rollback. So it replaces only an earlier one of its own reign. The others
//! are kept until a controller has vouched for them.

use serde::{Deserialize, Serialize};
use weir_core::Stamp;
use weir_core::compat::ClusterVersion;
use weir_wire::node::NodeError;

/// As many failovers would have to pass without one heartbeat being answered.
pub const MAX_RELAYED: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// The newest from a controller.
    pub seen: Option<Stamp>,
    /// The others, at most one for each reign.
    pub relayed: [Option<Stamp>; MAX_RELAYED],
    /// The highest that a controller has named. Every frame holds it, so an older release refuses the node's disks.
    pub cluster_version: ClusterVersion,
}

impl Stamps {
    pub fn relayed(&self) -> impl Iterator<Item = Stamp> + use<> {
        self.relayed.into_iter().flatten()
    }

    pub fn see(&mut self, stamp: Stamp) -> Result<(), NodeError> {
        if self.seen.is_some_and(|seen| !stamp.follows(seen)) {
            return Err(NodeError::StaleStore);
        }
        let former = self.seen;
        let mut next = Self { seen: Some(stamp), ..*self };
        former.map_or(Ok(()), |former| next.relay(former))?;
        *self = next;
        Ok(())
    }

    pub fn relay(&mut self, stamp: Stamp) -> Result<(), NodeError> {
        if self.seen.is_some_and(|seen| seen.store != stamp.store) {
            return Err(NodeError::StaleStore);
        }
        if self.seen.into_iter().chain(self.relayed()).any(|known| covers(known, stamp)) {
            return Ok(());
        }
        let earlier = self.relayed.iter().position(|known| known.is_some_and(|known| covers(stamp, known)));
        let place =
            earlier.or_else(|| self.relayed.iter().position(Option::is_none)).ok_or(NodeError::Busy)?;
        self.relayed[place] = Some(stamp);
        Ok(())
    }

    /// Refuses while another reign is known here, which the caller's store may have lost.
    pub fn witness(&mut self, stamp: Stamp) -> Result<(), NodeError> {
        if self.seen.into_iter().chain(self.relayed()).any(|known| known.reign != stamp.reign) {
            return Err(NodeError::StaleStore);
        }
        self.relay(stamp)
    }

    /// `seen` now stands for these, and for all of its own reign up to itself.
    pub fn forget_vouched(&mut self, vouched: &[Stamp]) {
        for relayed in &mut self.relayed {
            relayed.take_if(|stamp| vouched.iter().chain(&self.seen).any(|&known| covers(known, *stamp)));
        }
    }
}

/// Whether every history that passed through `later` also passed through `earlier`.
fn covers(later: Stamp, earlier: Stamp) -> bool {
    later.reign == earlier.reign && later.follows(earlier)
}

#[cfg(test)]
mod tests {
    use weir_core::{ReignId, StoreId};

    use super::*;

    fn stamp(reign: u64, revision: u64) -> Stamp {
        Stamp { store: StoreId(1), revision, reign: ReignId(reign) }
    }

    #[test]
    fn a_rolled_back_store_that_has_caught_up_cannot_erase_the_evidence_through_a_gateway() {
        let mut stamps = Stamps { seen: Some(stamp(1, 5)), ..Stamps::default() };
        [stamp(1, 4), stamp(1, 6), stamp(1, 7), stamp(2, 9)]
            .into_iter()
            .for_each(|s| stamps.relay(s).unwrap());
        assert_eq!(stamps.seen, Some(stamp(1, 5)));
        assert!(stamps.relayed().eq([stamp(1, 7), stamp(2, 9)]));
    }

    #[test]
    fn a_stamp_that_came_after_the_heartbeat_left_is_kept_for_the_next() {
        let mut stamps = Stamps::default();
        [stamp(1, 6), stamp(1, 7), stamp(2, 8)].into_iter().for_each(|s| stamps.relay(s).unwrap());
        stamps.see(stamp(2, 9)).unwrap();
        stamps.forget_vouched(&[stamp(1, 6)]);
        assert!(stamps.relayed().eq([stamp(1, 7)]));
    }

    #[test]
    fn a_new_reign_erases_no_other_and_gets_no_witness_until_it_has_vouched_for_that() {
        let mut stamps = Stamps { seen: Some(stamp(1, 5)), ..Stamps::default() };
        stamps.see(stamp(2, 9)).unwrap();
        assert!(stamps.relayed().eq([stamp(1, 5)]));
        assert_eq!(stamps.witness(stamp(2, 10)), Err(NodeError::StaleStore));
        stamps.forget_vouched(&[stamp(1, 5)]);
        assert_eq!(stamps.witness(stamp(2, 10)), Ok(()));
    }

    #[test]
    fn an_append_whose_stamp_cannot_be_kept_is_refused() {
        let mut stamps = Stamps { seen: Some(stamp(0, 0)), ..Stamps::default() };
        assert_eq!(stamps.relay(Stamp { store: StoreId(2), ..stamp(1, 1) }), Err(NodeError::StaleStore));
        (1..=MAX_RELAYED as u64).for_each(|reign| stamps.relay(stamp(reign, reign)).unwrap());
        assert_eq!(stamps.relay(stamp(9, 9)), Err(NodeError::Busy));
    }
}
