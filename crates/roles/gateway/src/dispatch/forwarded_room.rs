//! Bounds what an owner holds for other gateways. Each of them keeps to its own budgets, but there may be hundreds.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_core::VolumeId;
use weir_wire::forward::{Forward, Operation};

use crate::budget::{SharedBudget, room_for};

#[derive(Default)]
pub struct ForwardedRoom {
    all: SharedBudget,
    /// Only volumes with a request under way are listed.
    volumes: RefCell<BTreeMap<VolumeId, SharedBudget>>,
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
        let (mut volumes, bytes) = (self.volumes.borrow_mut(), room_for(call.operation, call.bytes));
        let has_room =
            self.all.admits_forwarded(volumes.get(&call.volume).unwrap_or(&SharedBudget::default()), bytes);
        // An opening is answered at once, and a new writer must not be kept out by the readers.
        (has_room || matches!(call.operation, Operation::Open(_))).then(|| {
            volumes.entry(call.volume).or_default().take(bytes);
            self.all.take(bytes);
            Taken { room: self.clone(), volume: call.volume, bytes }
        })
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        let mut volumes = self.room.volumes.borrow_mut();
        self.room.all.give_back(self.bytes);
        volumes[&self.volume].give_back(self.bytes);
        if volumes[&self.volume].is_empty() {
            volumes.remove(&self.volume);
        }
    }
}
