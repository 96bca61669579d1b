//! Answers the calls of a commit only once a second write, the **receipt**, says that the commit was durable.
//!
//! Without it, rot in the last commit before a stop would look like a write that a power cut has torn, and the copy would
//! vouch for less than was acknowledged. The next commit does not wait for it, and one receipt covers all commits so far.

use std::io;
use std::rc::Rc;

use weir_device::Device;
use weir_host::Instant;
use weir_wire::node::{Appended, Class, NodeError};

use crate::store::Store;
use crate::store::append::AppendResponder;
use crate::store::disk::Disk;

/// A call whose slots are durable.
pub struct Committed {
    pub responder: AppendResponder,
    pub arrived: Instant,
}

impl Store {
    /// Version 8 has no receipts. They are marked by the secret, since its cache has put guests' slots in their page.
    pub(super) fn answer_after_receipt(&self, call: Committed) {
        if self.commits.uses_secret.get() {
            self.commits.receipt_sequence.set(self.commits.durable_sequence());
            self.commits.awaiting_receipt.borrow_mut().push(call);
            self.commits.receipt_is_due.raise();
        } else {
            self.answer(call, true);
        }
    }

    pub(in crate::store) async fn write_receipts_for_ever(self: Rc<Self>) {
        let commits = &self.commits;
        loop {
            commits.receipt_is_due.until(|| !commits.awaiting_receipt.borrow().is_empty()).await;
            let calls = commits.awaiting_receipt.take();
            let journal = self.journal().expect("calls are refused when their journal is given up");
            let is_written = match journal.permit().and_then(|permit| journal.for_writing(permit)) {
                Ok(device) => self.write_receipt(&journal, device).await.is_ok(),
                Err(_) => false,
            };
            calls.into_iter().for_each(|call| self.answer(call, is_written));
        }
    }

    /// Writes the latest receipt, if the disk has the journal and this incarnation has needed one there.
    pub(in crate::store) async fn write_receipt(&self, disk: &Disk, device: &Device) -> io::Result<()> {
        let sequence = self.commits.receipt_sequence.get();
        let has_receipt = sequence > 0 && self.membership.borrow().journal == Some(disk.id);
        let Some(geometry) = disk.flash_geometry().filter(|_| has_receipt) else { return Ok(()) };
        let receipt = self.mark_of(disk).encode(&sequence);
        device.write_durably(Class::Client, geometry.receipt_offset(), vec![receipt]).await
    }

    pub(in crate::store) fn refuse_calls_without_receipt(&self) {
        self.commits.awaiting_receipt.take().into_iter().for_each(|call| self.answer(call, false));
    }

    fn answer(&self, Committed { responder, arrived }: Committed, is_acknowledged: bool) {
        let appended =
            Appended { room: self.catalog.borrow().journal_room(), took: self.host.now() - arrived };
        responder.reply(if is_acknowledged { Ok(appended) } else { Err(NodeError::DiskFailed) });
    }
}
