//! Noticing sweeps, and reading ahead of them.
//!
//! What is read ahead is kept by location, whose bytes never change, so it cannot go stale. It is dropped as
//! soon as the sweep has passed it: this is no cache.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use weir_core::slot::SLOT_BYTES;
use weir_host::Instant;
use weir_wire::node::Class;

use super::fetch::{Failure, Want};
use crate::map::Location;
use crate::volume::Volume;

/// Streams followed at once in one volume.
const MAX_STREAMS: usize = 4;
/// A stream is a sweep once it is this long, and in at least this many requests.
const SWEEP_BLOCKS: u64 = 128;
const SWEEP_REQUESTS: u32 = 4;
/// Read ahead at a time. Requests of half this size need no help.
const WINDOW_BLOCKS: u64 = 256;
const MAX_STRETCHES: usize = 32;
const KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ReadAhead {
    /// The most recently continued is last.
    streams: RefCell<Vec<Stream>>,
    stretches: RefCell<Vec<Stretch>>,
}

struct Stream {
    blocks: Range<u64>,
    requests: u32,
    read_ahead_to: u64,
}

struct Stretch {
    slots: Range<Location>,
    asked_at: Instant,
    fetched: Shared<oneshot::Receiver<Result<Bytes, Failure>>>,
}

impl Stretch {
    fn holds(&self, first: Location, count: u32) -> bool {
        self.slots.start <= first && first.plus(count) <= self.slots.end
    }
}

impl ReadAhead {
    /// Returns whether the read is part of a sweep, and the blocks that are now worth reading ahead.
    fn follow(&self, blocks: &Range<u64>) -> (bool, Range<u64>) {
        let mut streams = self.streams.borrow_mut();
        let Some(found) = streams.iter().position(|stream| stream.blocks.end == blocks.start) else {
            if streams.len() == MAX_STREAMS {
                // Random reads come and go in one place, and leave the sweeps among them alone.
                let victim = streams.iter().position(|stream| stream.requests == 1).unwrap_or(0);
                streams.remove(victim);
            }
            streams.push(Stream { blocks: blocks.clone(), requests: 1, read_ahead_to: 0 });
            return (false, 0..0);
        };
        streams[found..].rotate_left(1);
        let stream = streams.last_mut().expect("one was found");
        (stream.blocks.end, stream.requests) = (blocks.end, stream.requests.saturating_add(1));
        let is_sweep = stream.requests >= SWEEP_REQUESTS && blocks.end - stream.blocks.start >= SWEEP_BLOCKS;
        let needs_help = blocks.end - blocks.start < WINDOW_BLOCKS / 2;
        if !is_sweep || !needs_help || stream.read_ahead_to >= blocks.end + WINDOW_BLOCKS {
            return (is_sweep, 0..0);
        }
        let from = stream.read_ahead_to.max(blocks.end);
        stream.read_ahead_to = from + WINDOW_BLOCKS;
        (true, from..stream.read_ahead_to)
    }

    pub(super) fn has(&self, first: Location, count: u32) -> bool {
        self.stretches.borrow().iter().any(|stretch| stretch.holds(first, count))
    }

    pub(super) fn take(
        &self,
        first: Location,
        count: u32,
    ) -> Option<impl Future<Output = Result<Bytes, Failure>> + use<>> {
        let mut stretches = self.stretches.borrow_mut();
        let end = first.plus(count);
        let found = stretches.iter().position(|stretch| stretch.holds(first, count))?;
        let (slots, fetched) = (stretches[found].slots.clone(), stretches[found].fetched.clone());
        if end == slots.end || fetched.peek().is_some_and(|outcome| !matches!(outcome, Ok(Ok(_)))) {
            stretches.remove(found);
        }
        let byte = move |at: Location| (at.slot() - slots.start.slot()) as usize * SLOT_BYTES;
        Some(fetched.map(move |outcome| {
            Ok(outcome.unwrap_or(Err(Failure::OutOfReach))?.slice(byte(first)..byte(end)))
        }))
    }

    pub fn expire(&self, now: Instant) {
        self.stretches.borrow_mut().retain(|stretch| now - stretch.asked_at < KEPT_FOR);
    }

    pub fn clear(&self) {
        self.stretches.take();
    }
}

impl Volume {
    /// Returns whether the read is part of a sweep.
    pub(super) fn follow_sweeps(self: &Rc<Self>, blocks: &Range<u64>) -> bool {
        let (is_sweep, ahead) = self.read_ahead.follow(blocks);
        if !ahead.is_empty() {
            self.host().spawn(self.clone().read_ahead_of(ahead.start..ahead.end.min(self.blocks())));
        }
        is_sweep
    }

    async fn read_ahead_of(self: Rc<Self>, blocks: Range<u64>) {
        for run in self.runs_of(blocks).await.unwrap_or_default() {
            let mut stretches = self.read_ahead.stretches.borrow_mut();
            if let Some(first) = run.location.filter(|_| stretches.len() < MAX_STRETCHES) {
                let (done, fetched) = oneshot::channel();
                stretches.push(Stretch {
                    slots: first..first.plus(run.count),
                    asked_at: self.host().now(),
                    fetched: fetched.shared(),
                });
                let volume = self.clone();
                self.host().spawn(async move {
                    let _ = done.send(volume.fetch(first, run.count, Want::plain(Class::Client)).await);
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_is_noticed_among_random_reads_and_each_block_is_read_ahead_once() {
        let (ahead, mut frontier) = (ReadAhead::default(), None);
        for step in 0..200 {
            let (is_sweep, window) = ahead.follow(&(step * 16..step * 16 + 16));
            assert_eq!(is_sweep, step >= 7);
            if !window.is_empty() {
                assert!(frontier.replace(window.end).is_none_or(|end| end == window.start));
            }
            assert!(!ahead.follow(&(9000 + step * 7..9001 + step * 7)).0);
        }
        assert!(frontier > Some(200 * 16));
    }
}
