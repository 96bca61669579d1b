//! Tells a node, in batches, which of its slots are dead, so that they give up their room on flash.

use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::{Heat, PieceId};
use weir_wire::node::Invalidate;

use super::Node;

const MAX_RANGES: usize = 64;
const REPLY_AWAITED: Duration = Duration::from_secs(1);

pub trait HeatListener {
    /// Reports that the dead versions of these blocks, which are in one granule, had been read.
    fn was_read(self: Rc<Self>, blocks: Range<u64>, heat: Heat);
}

/// The listener to tell if a dead slot turns out to have been read, and which block it held.
pub type Listening = Option<(Weak<dyn HeatListener>, u64)>;

pub struct DeadRange {
    piece: PieceId,
    slots: Range<u32>,
    listening: Listening,
}

impl DeadRange {
    fn is_continued_by(&self, piece: PieceId, at: u32, listening: &Listening) -> bool {
        let blocks_continue = match (&self.listening, listening) {
            (Some((listener, first)), Some((other, block))) => {
                listener.ptr_eq(other)
                    && *block == first + self.slots.len() as u64
                    && block % GRANULE_BLOCKS != 0
            }
            (one, other) => one.is_none() && other.is_none(),
        };
        (self.piece, self.slots.end) == (piece, at) && blocks_continue
    }
}

impl Node {
    pub fn invalidate(&self, piece: PieceId, at: u32, listening: Listening) {
        let mut dead = self.dead_ranges.borrow_mut();
        match dead.last_mut() {
            Some(last) if last.is_continued_by(piece, at, &listening) => last.slots.end += 1,
            _ => dead.push(DeadRange { piece, slots: at..at + 1, listening }),
        }
        if dead.len() >= MAX_RANGES {
            drop(dead);
            self.send_invalidations();
        }
    }

    pub(in crate::cell) fn send_invalidations(&self) {
        let dead = self.dead_ranges.take();
        if dead.is_empty() || self.is_ejected() {
            return;
        }
        let ranges = dead.iter().map(|range| (range.piece, range.slots.clone())).collect();
        let reply = self.call(&Invalidate { ranges });
        let host = self.host.clone();
        self.host.spawn(async move {
            let Ok(Ok((heats, _))) = host.timeout(REPLY_AWAITED, reply).await else { return };
            for (range, heat) in dead.into_iter().zip(heats).filter(|&(_, heat)| heat > Heat::UNREAD) {
                if let Some((listener, first)) = range.listening
                    && let Some(listener) = listener.upgrade()
                {
                    listener.was_read(first..first + range.slots.len() as u64, heat);
                }
            }
        });
    }
}
