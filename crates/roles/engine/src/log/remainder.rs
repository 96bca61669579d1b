//! The room that is left below a [cut](super::cut), which takes the snapshot's checkpoint and nothing else.
//!
//! Its appends are apart from those of the log, so no client's write is acknowledged later for their sake. They cannot
//! move to another extent, since that would be above the cut. At any trouble the rest goes into the log instead.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{ExtentNumber, Heat};

use super::Log;
use super::open_extent::OpenExtent;
use super::queue::{Entry, Need, Submission};
use super::replicas::Replicas;
use super::state::{MAX_APPEND_SLOTS, Sent};
use crate::extents::Location;
use crate::ownership::Ownership;

/// The extents below a cut that still have room. They are sealed when this is dropped.
pub struct Remainder {
    ownership: Rc<Ownership>,
    log: Rc<Log>,
    cut: ExtentNumber,
    extents: VecDeque<OpenExtent<Replicas>>,
    has_overflowed: bool,
}

impl Remainder {
    pub(super) fn new(
        ownership: Rc<Ownership>,
        log: Rc<Log>,
        cut: ExtentNumber,
        extents: VecDeque<OpenExtent<Replicas>>,
    ) -> Self {
        Self { ownership, log, cut, extents, has_overflowed: false }
    }

    /// Returns the first location above the cut.
    pub fn start(&self) -> Location {
        Location::new(self.cut, 0)
    }

    /// Whether some slots did not fit, or could not be written.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Takes slots from the front until none is left, or there is no room, or no extent answers within `timeout`.
    /// Returns where they went.
    pub async fn append(&mut self, slots: &mut Bytes, heat: Heat, timeout: Duration) -> Vec<Location> {
        let (host, mut locations) = (&self.ownership.host, Vec::new());
        while let Some(extent) = self.extents.front_mut().filter(|_| !slots.is_empty()) {
            let wanted = slot::count(slots).min(MAX_APPEND_SLOTS);
            let count = extent.choose_lane(0, || wanted).min(wanted);
            let entry = Entry {
                slots: slot::slice(slots, 0, count),
                heat: if heat == Heat::COLD { Vec::new() } else { vec![heat; count as usize] },
                need: Need::Gc,
                submission: Submission::new(None, count),
                was_sent: true,
            };
            let (first, sent_at) = (extent.take(&entry, host.now()), host.now());
            let mut answers = extent.send(
                host,
                &[Sent { first, sent_at, entry }],
                self.ownership.info.id.into(),
                self.ownership.limits.prefers_nearest_copy(),
            );
            if let Ok(Ok(_)) = host.timeout(timeout, poll_fn(|cx| answers.poll(cx, host.now()))).await {
                extent.acknowledge(count);
                locations.extend((0..count).map(|nth| first.plus(nth)));
                *slots = slots.slice(count as usize * SLOT_BYTES..);
                self.ownership.note_progress();
            } else {
                extent.abandon_appends();
            }
            self.extents.pop_front_if(|extent| extent.is_finished()).inspect(|extent| self.log.seal(extent));
        }
        self.has_overflowed |= !slots.is_empty();
        locations
    }
}

impl Drop for Remainder {
    fn drop(&mut self) {
        self.extents.iter().for_each(|extent| self.log.seal(extent));
    }
}
