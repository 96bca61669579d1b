//! Orders the writes to a shared volume, so that a write whose client has gone cannot land on what that client wrote
//! next.
//!
//! Only the gateway that has the connection sees its client hang up, and it may be frozen or cut off just after it
//! has checked. So the owner counts the writes that arrive, and each write carries a *write sequence*: the count as
//! its gateway had heard it before that check. If another connection has written any of the same bytes since then,
//! the check came too early to mean anything, and the write is refused as a conflict. Writes of the same bytes are
//! carried out in order of arrival, so one that has been accepted cannot be overtaken. No clock is involved in that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Epoch, FencingToken};
use weir_host::Host;
use weir_wire::forward::{Conflict, WriteSequence, Writer};

use super::ConflictWindow;
use super::range_locks::{RangeLock, RangeLocks};

/// A write that has a conflict keeps its place in the queue for this long. Otherwise a busy writer of the same bytes
/// would keep it out for ever.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(50);

pub struct WriteSerializer {
    conflict_window: ConflictWindow,
    locks: Rc<RangeLocks>,
    /// The places that are being kept, by connection and range.
    kept: RefCell<BTreeMap<(FencingToken, u64, u64), Rc<Kept>>>,
}

struct Kept {
    /// Only the writes that had arrived by this sequence are ahead of the place.
    sequence: WriteSequence,
    /// This is taken by the write when it is sent again, or else by a task once its time is up.
    place: Cell<Option<RangeLock>>,
}

impl WriteSerializer {
    pub fn new(epoch: Epoch) -> Self {
        let (locks, kept) = Default::default();
        Self { conflict_window: ConflictWindow::new(epoch), locks, kept }
    }

    pub fn sequence(&self) -> WriteSequence {
        self.conflict_window.sequence()
    }

    /// Queues a write. The lock must be waited for, and then held until the write is over.
    pub fn enqueue(&self, host: &Host, bytes: Range<u64>, writer: Writer) -> Result<RangeLock, Conflict> {
        let (key, mut all_kept) = ((writer.fencing_token, bytes.start, bytes.end), self.kept.borrow_mut());
        let kept = all_kept.get(&key).filter(|kept| writer.sequence >= kept.sequence);
        if let Some(place) = kept.and_then(|kept| kept.place.take()) {
            return Ok(place);
        }
        let place = self.locks.enqueue(bytes.clone(), true);
        let Err(conflict) = self.conflict_window.enter(bytes, writer, host.now()) else {
            return Ok(place);
        };
        let kept = Rc::new(Kept { sequence: conflict.sequence, place: Some(place).into() });
        all_kept.retain(|_, kept| Rc::strong_count(kept) > 1);
        all_kept.insert(key, kept.clone());
        let expiry = host.sleep(PLACE_KEPT_FOR);
        host.spawn(async move {
            expiry.await;
            kept.place.take();
        });
        Err(conflict)
    }
}
