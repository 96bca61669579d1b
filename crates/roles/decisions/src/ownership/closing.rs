//! Marks the volumes that take no client but a mover.

use weir_core::VolumeId;
use weir_core::compat::Added;

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::Closed;

impl Volumes {
    pub fn set_closed(&mut self, cx: &mut Context, id: VolumeId, closed: Added<11, Closed>) {
        self.volume_mut(id).record.closed = closed;
        self.save_volume(cx, id);
    }

    /// Ends every attachment and every connection's right to write, and demands the fence.
    pub fn end_all_writers(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        let next_fencing_token = self.issue_fencing_token(cx);
        let record = &mut self.volume_mut(id).record;
        record.writers = record.writers.all_ended(next_fencing_token);
        self.demand_release(cx, sessions, id);
        self.save_volume(cx, id);
    }
}
