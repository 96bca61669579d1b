//! The calls that go through the journal. Each is decided on arrival, which keeps a connection's order, and
//! then waits in one queue for a commit.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Buf, Bytes};
use weir_core::slot::bytes_of;
use weir_core::{Heat, PieceId};
use weir_wire::node::{Append, Fence, Fenced, JournalRoom, Mend, NodeError, Probe};
use weir_wire::rpc::Responder;

use super::{Store, receive};

/// Beyond this many slots waiting for the journal, the node says that it is busy.
const MAX_STAGED_SLOTS: u32 = 16 << 10;

pub enum Appender {
    Append(Responder<Append>),
    Mend(Responder<Mend>),
    Probe(Responder<Probe>),
}

impl Appender {
    pub(super) fn reply(self, outcome: Result<JournalRoom, NodeError>) {
        match self {
            Appender::Append(responder) => responder.reply(outcome),
            Appender::Mend(responder) => responder.reply(outcome.map(drop)),
            Appender::Probe(responder) => responder.reply(outcome.map(drop)),
        }
    }
}

/// Slots that have been accepted, and are not in a batch yet.
pub(super) struct Staged {
    /// None for a probe.
    pub piece: Option<PieceId>,
    pub indices: Range<u32>,
    pub slots: Bytes,
    pub heat: std::vec::IntoIter<Heat>,
}

impl Store {
    pub fn append(&self, append: Append, slots: Bytes, appender: Appender) {
        self.stage(appender, || {
            let count = receive(append.at, &slots, &append.heat)?;
            if append.incarnation != self.incarnation {
                return Err(NodeError::Closed);
            }
            if let Some(stamp) = append.opened {
                self.change_stamps(|stamps| stamps.relay(stamp))?;
            }
            self.catalog.borrow_mut().accept_append(&append, count)?;
            self.retained.borrow_mut().offer(append.piece, append.at, &slots);
            let indices = append.at..append.at + count;
            Ok(Staged { piece: Some(append.piece), indices, slots, heat: append.heat.into_iter() })
        });
    }

    /// Slots that are skipped may not be durable yet, so even a mend with nothing to add takes its turn.
    pub fn mend(&self, mend: Mend, mut slots: Bytes, appender: Appender) {
        self.stage(appender, || {
            let count = receive(mend.at, &slots, &[])?;
            let skipped = self.catalog.borrow_mut().accept_mend(&mend, count)?;
            slots.advance(bytes_of(skipped) as usize);
            let indices = mend.at + skipped..mend.at + count;
            Ok(Staged { piece: Some(mend.piece), indices, slots, heat: Default::default() })
        });
    }

    pub fn probe(&self, appender: Appender) {
        self.stage(appender, || {
            Ok(Staged { piece: None, indices: 0..0, slots: Bytes::new(), heat: Default::default() })
        });
    }

    /// Takes effect at once. The answer waits for the appends that had been accepted.
    pub fn fence(self: &Rc<Self>, fence: Fence) -> impl Future<Output = Result<Fenced, NodeError>> + use<> {
        self.catalog.borrow_mut().fence(fence.piece);
        let store = self.clone();
        async move {
            if !store.is_reconciled() {
                return Err(NodeError::Unknown);
            }
            store.check_recovered()?;
            Ok(store.commits.ended.until_some(|| store.fenced(fence)).await)
        }
    }

    fn fenced(&self, fence: Fence) -> Option<Fenced> {
        let (catalog, failed) = (self.catalog.borrow(), self.files.health.has_failed());
        let piece = catalog.piece(fence.piece);
        if piece.is_some_and(|piece| piece.awaits_journal()) && !failed {
            return None;
        }
        Some(Fenced {
            slots: piece.map_or(0, |piece| piece.length),
            acknowledged_slots: piece.map_or(0, |piece| piece.acknowledged),
            witness: fence.incarnation == self.incarnation
                && catalog.has_lost_nothing(fence.piece)
                && !failed,
            intact: fence.incarnation.0 >> 32 == self.incarnation.0 >> 32
                && catalog.has_lost_nothing(fence.piece)
                && !failed,
        })
    }

    fn stage(&self, appender: Appender, accept: impl FnOnce() -> Result<Staged, NodeError>) {
        let has_room =
            if self.commits.staged_slots() < MAX_STAGED_SLOTS { Ok(()) } else { Err(NodeError::Busy) };
        match self.check_health().and(has_room).and_then(|()| accept()) {
            Ok(staged) => self.commits.stage(staged, appender),
            Err(refusal) => appender.reply(Err(refusal)),
        }
    }
}
