//! Pieces that are made in one go. They bypass the journal, and enter the table only when all is synced.

use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::PieceId;
use weir_core::slot;
use weir_wire::node::{Class, NodeError, Put};

use super::writing::Writing;
use super::{Store, disk_failed, receive};
use crate::catalog::{Span, Vacated};

impl Store {
    /// Decides at once, so that parts keep their order however their writes overtake each other.
    pub fn put(
        self: &Rc<Self>,
        put: Put,
        slots: Bytes,
    ) -> impl Future<Output = Result<(), NodeError>> + use<> {
        let (store, accepted) = (self.clone(), self.accept_put(&put, &slots));
        async move {
            let (spans, writing) = accepted?;
            let written = store.write_part(&put, &slots, spans).await;
            drop(writing);
            store.pending_puts.leave(put.class, slot::count(&slots));
            written.map_err(disk_failed)?;
            if put.last { store.finish_put(put.piece, put.at + slot::count(&slots)).await } else { Ok(()) }
        }
    }

    pub(super) async fn write_span(&self, span: Span, bound: Vec<Bytes>, class: Class) -> io::Result<()> {
        self.files.write_slow(span.spindle.into(), class, self.sizes.slot_offset(span.start), bound).await
    }

    fn accept_put(self: &Rc<Self>, put: &Put, slots: &Bytes) -> Result<(Vec<Span>, Writing), NodeError> {
        self.check_health()?;
        let count = receive(put.at, slots, &put.heat)?;
        self.pending_puts.enter(put.class, count)?;
        let accepted = self.catalog.borrow_mut().accept_put(put, count);
        let spans = accepted.inspect_err(|_| self.pending_puts.leave(put.class, count))?;
        self.carry_heat(put.piece, put.at, slots, &put.heat);
        Ok((spans, self.writes.begin(put.piece)))
    }

    async fn write_part(&self, put: &Put, slots: &Bytes, spans: Vec<Span>) -> io::Result<()> {
        for span in spans {
            let slots = slot::slice(slots, span.first - put.at, span.slots);
            self.write_span(span, self.binding().bound(put.piece, span.first, &slots), put.class).await?;
        }
        Ok(())
    }

    async fn finish_put(&self, id: PieceId, length: u32) -> Result<(), NodeError> {
        self.writes.ended(id).await;
        let spindles: BTreeSet<_> = self
            .catalog
            .borrow()
            .piece(id)
            .iter()
            .flat_map(|piece| piece.spans_of(0..length))
            .map(|span| span.spindle)
            .collect();
        for spindle in spindles {
            self.files.sync_slow(spindle.into()).await.map_err(disk_failed)?;
        }
        self.check_health()?;
        let mut unused = Vacated::default();
        self.catalog.borrow_mut().finish_put(id, length, &mut unused)?;
        self.commit().await?;
        self.catalog.borrow_mut().release(unused);
        Ok(())
    }
}
