//! Handles puts, which write a whole piece in order. They bypass the journal, and the piece gets a record
//! only when all of it is synced.

use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::channel::oneshot;
use futures::future::{OptionFuture, join};
use weir_core::slot;
use weir_device::Device;
use weir_wire::node::{NodeError, Put};

use super::disk::{Disk, WritePermit};
use super::pages::{LastPage, PageWrite};
use super::writes_in_flight::WriteInFlight;
use super::{Admitted, Store, receive};
use crate::catalog::DeferredFrees;
use crate::format::SaltedSlots;

/// The state of a put between its parts.
pub struct PutProgress {
    /// This is None if the spindle was not writable when the piece began.
    permit: Option<WritePermit>,
    /// The last slot so far, whose last page is written with the next part.
    last_slot: Bytes,
}

struct Part {
    disk: Rc<Disk>,
    permit: WritePermit,
    write: PageWrite,
    slots: SaltedSlots,
    in_flight: (WriteInFlight, Admitted),
}

impl Store {
    /// Writes one part of a piece, and returns the slots that it wrote. Parts are accepted in the order of the calls, even if
    /// their checks or their writes overtake each other.
    pub fn put(
        self: &Rc<Self>,
        put: Put,
        slots: BytesMut,
    ) -> impl Future<Output = Result<SaltedSlots, NodeError>> + use<> {
        let admitted = self.admit(&self.pending_puts, put.class.into(), slot::count(&slots));
        // A part that is refused is not kept while it waits for its turn.
        let slots = if admitted.is_ok() { slots } else { BytesMut::new() };
        let (store, (turn, turn_has_ended)) = (self.clone(), oneshot::channel());
        let turn_before = self.last_put.replace(Some(turn_has_ended));
        async move {
            let (salt, piece, at) = (store.salt(), put.piece, put.at);
            let checking = store.host.offload_if_large(slots.len(), move || {
                receive(at, &slots).map(|_| salt.apply(piece, at, slots))
            });
            let (slots, _) = join(checking, OptionFuture::from(turn_before)).await;
            let accepted = store.accept_put(&put, slots, admitted);
            drop::<oneshot::Sender<()>>(turn);
            let Part { disk, permit, write, slots, in_flight } = accepted?;
            let written = write.perform((&disk, permit), put.class).await;
            drop(in_flight);
            written.map_err(|_| NodeError::DiskFailed)?;
            if put.last {
                store.finish_put(&put, slots.indices().end, &disk, permit).await?;
            }
            Ok(slots)
        }
    }

    fn accept_put(
        &self,
        put: &Put,
        salted: Result<Bytes, NodeError>,
        admitted: Result<Admitted, NodeError>,
    ) -> Result<Part, NodeError> {
        self.check_recovered()?;
        // Pages that look free may hold a piece whose only record is in that journal.
        if self.lacks_journal() {
            return Err(NodeError::DiskFailed);
        }
        let (salted, admitted) = (salted?, admitted?);
        let mut catalog = self.catalog.borrow_mut();
        if put.is_urgent.get().is_some() {
            catalog.backlog.note_urgent_cleaning(self.host.now());
            self.disks.borrow().iter().flat_map(|disk| &disk.device).for_each(Device::hurry_background_work);
        }
        let piece = catalog.accept_put(put, slot::count(&salted))?;
        let disk = self.disk_with(piece.spindle).expect("a piece's spindle is known");
        let slots = SaltedSlots { salt: self.salt(), piece: put.piece, first: put.at, runs: vec![salted] };

        let fresh = || PutProgress { permit: disk.permit().ok(), last_slot: Bytes::new() };
        let PutProgress { permit, last_slot: slot_before } =
            self.puts.borrow_mut().remove(&put.piece).unwrap_or_else(fresh);
        let last_page = if put.last { LastPage::Pad } else { LastPage::Leave };
        let write = PageWrite::new(piece, &slot_before, &slots, last_page);
        if !put.last {
            let last_slot = slots.last_slot().unwrap_or(slot_before);
            self.puts.borrow_mut().insert(put.piece, PutProgress { permit, last_slot });
        }
        let permit = permit.ok_or(NodeError::DiskFailed)?;
        Ok(Part { disk, permit, write, slots, in_flight: (self.writes.begin(put.piece), admitted) })
    }

    async fn finish_put(
        &self,
        put: &Put,
        length: u32,
        disk: &Disk,
        permit: WritePermit,
    ) -> Result<(), NodeError> {
        self.writes.ended(put.piece).await;
        disk.sync(permit, put.class).await.map_err(|_| NodeError::DiskFailed)?;
        let mut unused = DeferredFrees::default();
        self.catalog.borrow_mut().finish_put(put.piece, length, &mut unused)?;
        let committed = self.commit().await;
        self.catalog.borrow_mut().release(unused);
        if let Some(journal) = self.journal().filter(|journal| journal.permit().is_ok())
            && !self.confirm_path(&journal).await
        {
            // The next start would not find the record there.
            self.checkpoint(disk, put.class).await.map_err(|_| NodeError::DiskFailed)?;
        }
        self.confirm_path(disk).await.then_some(()).ok_or(NodeError::DiskFailed)?;
        // Without the journal, the record is durable only if the spindle has not failed meanwhile.
        committed.and(disk.for_writing(permit).map(drop).map_err(|_| NodeError::DiskFailed))
    }
}
