//! Counts the volumes whose clients have been calling, by which the thread decides how to rest between its turns.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Instant, Streams};
use weir_wire::node::{Class, Flow, NodeCall};

const COUNTED_OVER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct RecentFlows {
    /// Flows share these bits, since nobody needs to know how large a crowd is.
    seen: Cell<u128>,
    since: Cell<Instant>,
}

impl RecentFlows {
    /// Returns the count whenever a new one is due.
    pub fn note(&self, call: &NodeCall, now: Instant) -> Option<Streams> {
        let read = match call {
            NodeCall::Append(append, _) => return self.note_flow(append.flow, now),
            NodeCall::Read(read, _) => read,
            NodeCall::Gather(gather, _) => gather.reads.first()?,
            _ => return None,
        };
        (read.class == Class::Client).then(|| self.note_flow(read.flow, now))?
    }

    fn note_flow(&self, flow: Flow, now: Instant) -> Option<Streams> {
        self.seen.update(|seen| seen | 1 << (flow.id % u128::BITS));
        (now - self.since.get() >= COUNTED_OVER).then(|| {
            self.since.set(now);
            Streams::equally_busy(self.seen.take().count_ones() as usize)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_volume_counts_as_one_stream_soon_after_a_crowd_has_left() {
        let flows = RecentFlows::default();
        let count = |ms: u32| {
            let flow = Flow { id: if ms <= 500 { ms % 40 } else { 7 }, ..Flow::default() };
            Some(flows.note_flow(flow, Instant(0) + Duration::from_millis(ms.into()))?.active)
        };
        assert_eq!(Vec::from_iter((0..=1000).filter_map(count)), [40, 40, 1, 1]);
    }
}
