//! Gives each snapshot its identity: a new one with its cut, and an older one once version 11 has been switched on.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_commands::identities::SnapshotIdentity;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};

use crate::context::Context;
use crate::ownership::Volumes;

/// Each may have to be saved again.
const RECORDS_PER_TICK: usize = 64;

/// Every term looks at each record once.
#[derive(Default)]
pub struct Identities {
    /// This is a stream of its own, so the number of snapshots has no effect on other random choices.
    rng: Option<SmallRng>,
    looked_up_to: Option<VolumeId>,
    has_looked_at_all: bool,
}

impl Identities {
    pub fn draw(&mut self, cx: &Context, gate: Gate<11>) -> Added<11, SnapshotIdentity> {
        let rng = self.rng.get_or_insert_with(|| SmallRng::from_rng(&mut cx.rng.clone()));
        // A term's generator has a seed of 64 bits. The term's identity is 64 more, drawn apart from those.
        let number = rng.random::<u128>() ^ u128::from(cx.term_identity.0);
        Added::new(gate, SnapshotIdentity(number.to_be_bytes()))
    }

    pub fn give_to_older_snapshots(&mut self, cx: &mut Context, gate: Gate<11>, volumes: &mut Volumes) {
        if self.has_looked_at_all {
            return;
        }
        let slice = Vec::from_iter(volumes.records_after(self.looked_up_to).take(RECORDS_PER_TICK));
        self.has_looked_at_all = slice.len() < RECORDS_PER_TICK;
        self.looked_up_to = slice.last().map(|it| it.info.id);
        let lacking = slice.iter().filter(|it| it.info.is_snapshot && it.identity.get().is_none());
        for id in Vec::from_iter(lacking.map(|it| it.info.id)) {
            let identity = self.draw(cx, gate);
            volumes.set_identity(cx, id, identity);
        }
    }
}
