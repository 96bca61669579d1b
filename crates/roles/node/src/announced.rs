//! The pieces that the controller has said other nodes will write here. No other node may write any other piece, or it
//! could use up this node's room, or take the identifier of a piece that is yet to come.
//!
//! Nothing here survives a restart, and neither does an unfinished piece.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::PieceId;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::node::{Announce, NodeError, Put};

/// A controller that fails over does not withdraw what it has announced. It gives no job this long.
const KEPT_FOR: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Announced {
    pieces: BTreeMap<PieceId, (Announce, Instant)>,
}

impl Announced {
    pub fn add(&mut self, now: Instant, announce: Announce) {
        self.pieces.retain(|_, (_, at)| now - *at < KEPT_FOR);
        self.pieces.insert(announce.piece, (announce, now));
    }

    /// The piece has been finished or deleted, and may not be written again.
    pub fn withdraw(&mut self, piece: PieceId) {
        self.pieces.remove(&piece);
    }

    /// Decides on a put from the node named `worker`.
    pub fn admit(&self, now: Instant, worker: &str, put: &Put) -> Result<(), NodeError> {
        let is_announced = self.pieces.get(&put.piece).is_some_and(|(announced, at)| {
            announced.worker == worker && announced.slots == put.capacity_slots && now - *at < KEPT_FOR
        });
        if is_announced { Ok(()) } else { Err(NodeError::Unannounced(Gate::ALWAYS)) }
    }
}

#[cfg(test)]
mod tests {
    use weir_wire::node::Class;

    use super::*;

    #[test]
    fn a_piece_may_be_written_only_as_it_was_announced_and_only_once() {
        let (piece, now) = (PieceId(1), Instant(0));
        let put = Put {
            piece,
            capacity_slots: 8,
            at: 0,
            last: false,
            class: Class::Repair,
            heat: Vec::new(),
            is_urgent: Default::default(),
        };
        let mut announced = Announced::default();
        assert!(announced.admit(now, "n1", &put).is_err());

        announced.add(now, Announce { gate: Gate::ALWAYS, piece, slots: 8, worker: "n1".into() });
        assert_eq!(announced.admit(now, "n1", &put), Ok(()));
        assert!(announced.admit(now, "n2", &put).is_err());
        assert!(announced.admit(now, "n1", &Put { capacity_slots: 9, ..put.clone() }).is_err());
        assert!(announced.admit(now + KEPT_FOR, "n1", &put).is_err());

        announced.withdraw(piece);
        assert!(announced.admit(now, "n1", &put).is_err());
    }
}
