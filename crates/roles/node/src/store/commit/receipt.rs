//! Answers the calls of a commit only once the far end of the device has evidence of it too.
//!
//! Without that, rot in the last commit before a stop would look like a write that a power cut has torn, and the copy
//! would vouch for less than was acknowledged. There are two kinds, which `weir-model`'s `commits` checks.
//!
//! - A **twin** is a second copy of a small frame, written at the same time. A start restores the frame from it.
//! - A **receipt** is written after the commit, and says that it was durable. The next commit does not wait for it, and
//!   one receipt covers all commits so far.
//!
//! Each kind has two places that take turns, so that a power cut never tears the evidence of the last answer.
//!
//! The calls also wait for a [look at the label](Device::confirm_label) that began after their commit. It goes on beside
//! their receipt, and the next commit does not wait for it either. Then the paths of the journal and of the calls' spindles
//! must still lead to those disks.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_core::compat::Added;
use weir_device::Device;
use weir_host::{Instant, Signal};
use weir_wire::node::{Appended, Class, NodeError};

use crate::format::DeviceId;
use crate::store::Store;
use crate::store::append::AppendResponder;
use crate::store::disk::Disk;

#[derive(Default)]
pub struct Receipts {
    /// The calls stay here while their receipt is being written, and the label is being read.
    awaiting: RefCell<VecDeque<Committed>>,
    /// The sequence of the last frame that has needed a receipt in this journal and this incarnation, or zero.
    sequence: Cell<u64>,
    is_due: Signal,
    pub next_places: Cell<NextPlaces>,
}

/// Which of its two places the next of each kind goes to.
#[derive(Clone, Copy, Default)]
pub struct NextPlaces {
    pub twin: u64,
    pub receipt: u64,
}

/// A call whose slots are durable.
pub struct Committed {
    pub responder: AppendResponder,
    pub arrived: Instant,
    pub gathered: Duration,
    pub sequence: u64,
    /// Where its slots are to go from the journal. A probe has none.
    pub spindle: Option<DeviceId>,
}

impl Receipts {
    pub fn beginning_at(next_places: NextPlaces) -> Self {
        Self { next_places: Cell::new(next_places), ..Self::default() }
    }

    /// While this is not so, a commit gets no twin, since its calls wait for a receipt anyway.
    pub fn are_all_written(&self) -> bool {
        self.awaiting.borrow().front().is_none_or(|call| call.sequence > self.sequence.get())
    }

    pub fn answer_after_next(&self, call: Committed, needs_receipt: bool) {
        if needs_receipt {
            self.sequence.set(call.sequence);
        }
        self.awaiting.borrow_mut().push_back(call);
        self.is_due.raise();
    }

    pub fn forget_journal(&self) {
        self.sequence.set(0);
    }
}

impl Store {
    pub(in crate::store) async fn write_receipts_for_ever(self: Rc<Self>) {
        let (receipts, mut spindles) = (&self.commits.receipts, Vec::new());
        loop {
            let last = || receipts.awaiting.borrow().back().map(|call| call.sequence);
            let sequence = receipts.is_due.until_some(last).await;
            let journal = self.journal().expect("calls are refused when their journal is given up");
            let needs_receipt = !receipts.are_all_written();
            spindles.clear();
            spindles.extend(receipts.awaiting.borrow().iter().filter_map(|call| call.spindle));
            spindles.sort_unstable();
            spindles.dedup();
            let prove = async {
                let device = journal.for_writing(journal.permit()?)?;
                let receipt =
                    async { if needs_receipt { self.write_receipt(&journal, device).await } else { Ok(()) } };
                let (receipt, look) = join(receipt, device.confirm_label(Class::Client)).await;
                receipt.and(look)
            };
            let is_proven = self.host.promptly(prove).await.is_ok() && self.confirm_path(&journal).await;
            let mut astray = Vec::new();
            for disk in spindles.iter().filter_map(|&id| self.disk_with(id)) {
                if !self.confirm_path(&disk).await {
                    astray.push(disk.id);
                }
            }
            self.answer_up_to(sequence, |call| {
                is_proven && call.spindle.is_none_or(|id| !astray.contains(&id))
            });
        }
    }

    /// Writes the latest receipt, if the disk has the journal and this incarnation has needed one there.
    pub(in crate::store) async fn write_receipt(&self, disk: &Disk, device: &Device) -> io::Result<()> {
        let Receipts { sequence, next_places, .. } = &self.commits.receipts;
        let has_receipt = sequence.get() > 0 && self.membership.borrow().journal == Some(disk.id);
        let Some(geometry) = disk.flash_geometry().filter(|_| has_receipt) else { return Ok(()) };
        let place = next_places.get().receipt;
        let receipt = self.mark_of(disk).encode(&sequence.get());
        let (bytes, began) = (receipt.len(), self.host.now());
        device.write_durably(Class::Client, geometry.receipt_offset(place), vec![receipt]).await?;
        self.commits.appends.borrow_mut().note_write(bytes, self.host.now() - began);
        next_places.update(|next| NextPlaces { receipt: 1 - place, ..next });
        Ok(())
    }

    pub(in crate::store) fn refuse_calls_without_receipt(&self) {
        self.answer_up_to(u64::MAX, |_| false);
    }

    fn answer_up_to(&self, sequence: u64, is_acknowledged: impl Fn(&Committed) -> bool) {
        let (mut awaiting, now) = (self.commits.receipts.awaiting.borrow_mut(), self.host.now());
        while let Some(call) = awaiting.pop_front_if(|call| call.sequence <= sequence) {
            match is_acknowledged(&call) {
                true => self.acknowledge(call, now),
                false => call.responder.reply(Err(NodeError::DiskFailed)),
            }
        }
    }

    fn acknowledge(&self, call: Committed, now: Instant) {
        call.responder.reply(Ok(Appended {
            room: self.catalog.borrow().journal_room(),
            took: now - call.arrived,
            gathered: Added::always(call.gathered),
        }));
    }
}
