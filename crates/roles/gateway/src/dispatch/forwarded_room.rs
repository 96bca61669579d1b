//! Bounds what an owner holds for other gateways and for movers. Each of them keeps to its own budgets, but there may be hundreds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{CellId, VolumeId};
use weir_engine::budget::{ASSURED_BYTES_PER_CELL, SharedBudget, UNRESERVED_REPLY_BYTES, room_for};
use weir_host::{Host, Outbox};
use weir_wire::forward::{Forward, Operation};

/// A link is closed if nothing has been read from it for this long, while others were turned away for lack of room.
const TIMEOUT_WHEN_SHORT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ForwardedRoom {
    all: SharedBudget,
    /// Only volumes with a request under way are listed.
    volumes: RefCell<BTreeMap<VolumeId, SharedBudget>>,
    bytes_by_cell: RefCell<BTreeMap<CellId, u64>>,
    times_short: Cell<u64>,
}

/// One request's room, which is given back when this is dropped.
pub struct Taken {
    room: Rc<ForwardedRoom>,
    volume: VolumeId,
    bytes: u64,
}

impl ForwardedRoom {
    /// Returns `None` if there is no room. The request cannot wait here, since its link has those of other tenants too.
    pub fn take(self: &Rc<Self>, call: &Forward) -> Option<Taken> {
        let bytes = room_for(call.operation, call.bytes);
        // An opening is answered at once, and a new writer must not be kept out by the readers.
        (self.has_room(call.volume, bytes) || matches!(call.operation, Operation::Open(_)))
            .then(|| self.take_regardless(call.volume, bytes))
    }

    /// A supply is in memory twice while it is logged.
    pub fn take_for_supply(self: &Rc<Self>, volume: VolumeId, payload_bytes: usize) -> Option<Taken> {
        let bytes = room_for(Operation::Write, 2 * payload_bytes as u32);
        self.has_room(volume, bytes).then(|| self.take_regardless(volume, bytes))
    }

    fn has_room(&self, volume: VolumeId, bytes: u64) -> bool {
        let (volumes, cells) = (self.volumes.borrow(), self.bytes_by_cell.borrow());
        let has_room = cells.get(&volume.cell).is_none_or(|&held| held < ASSURED_BYTES_PER_CELL)
            || self.all.admits_forwarded(volumes.get(&volume).unwrap_or(&SharedBudget::default()), bytes);
        self.times_short.update(|times| times + u64::from(!has_room));
        has_room
    }

    fn take_regardless(self: &Rc<Self>, volume: VolumeId, bytes: u64) -> Taken {
        self.volumes.borrow_mut().entry(volume).or_default().take(bytes);
        self.all.take(bytes);
        *self.bytes_by_cell.borrow_mut().entry(volume.cell).or_default() += bytes;
        Taken { room: self.clone(), volume, bytes }
    }
}

impl Taken {
    /// Keeps the room until the reply, which has been queued in `outbox`, has left.
    pub async fn hold_until_sent(self, host: &Host, outbox: &Outbox) {
        if outbox.queued_bytes() <= UNRESERVED_REPLY_BYTES {
            return;
        }
        let mut sent = Box::pin(outbox.flushed());
        loop {
            let (times_read, times_short) = (outbox.times_unblocked(), self.room.times_short.get());
            if host.timeout(TIMEOUT_WHEN_SHORT, &mut sent).await.is_ok() {
                return;
            }
            if outbox.times_unblocked() == times_read && self.room.times_short.get() != times_short {
                tracing::warn!("dropping a gateway that reads no replies while memory is short");
                outbox.close();
            }
        }
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        let mut volumes = self.room.volumes.borrow_mut();
        self.room.all.give_back(self.bytes);
        volumes[&self.volume].give_back(self.bytes);
        let mut cells = self.room.bytes_by_cell.borrow_mut();
        cells.entry(self.volume.cell).and_modify(|held| *held -= self.bytes);
        cells.retain(|_, held| *held > 0);
        if volumes[&self.volume].is_empty() {
            volumes.remove(&self.volume);
        }
    }
}
