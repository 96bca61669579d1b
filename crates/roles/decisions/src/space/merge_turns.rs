//! Decides which merges may have an output now. It is pure.
//!
//! Once the spindles have enough to do, a further merge would only wait for the others, and hold room meanwhile. So merges then
//! take turns, and those that free most go first. With equal turns, volumes that are seldom written would move thin garbage
//! while the busy ones filled the cell.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::control::runs::OpenOutput;

/// So many pieces of open outputs keep a spindle busy, while as many again are being read for.
const PIECES_PER_SPINDLE: usize = 2;
/// So many get a tenth more out of it, but are not worth making a writer wait.
const MOST_PIECES_PER_SPINDLE: usize = 4;

#[derive(Default)]
pub struct MergeTurns {
    /// The worth of each worker's merge, and when it last asked.
    waiting: BTreeMap<(VolumeId, u8), (f32, Instant)>,
}

/// What the spindles have to do for merges.
#[derive(Clone, Copy)]
pub struct MergeLoad {
    pub spindles: usize,
    pub open_pieces: usize,
    /// The pieces that a further output would have.
    pub width: usize,
    /// Whether writers would have room beside it.
    pub is_affordable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Now,
    /// The merge may read its sources, which takes no room.
    Next,
    Later,
}

impl MergeTurns {
    pub fn take(&mut self, now: Instant, call: &OpenOutput, load: MergeLoad) -> Turn {
        const KEPT_FOR: Duration = OpenOutput::ASK_AGAIN_AFTER.saturating_mul(2);
        let asker = (call.volume, call.worker.0);
        self.waiting.retain(|&other, (_, asked_at)| other != asker && now - *asked_at < KEPT_FOR);
        let turns_for = |pieces: usize| pieces.div_ceil(load.width);
        let usual_pieces = PIECES_PER_SPINDLE * load.spindles;
        let has_spare_turn = load.is_affordable && load.open_pieces < MOST_PIECES_PER_SPINDLE * load.spindles;
        let free_turns = turns_for(usual_pieces.saturating_sub(load.open_pieces)).max(has_spare_turn.into());
        let worths = || self.waiting.values().map(|&(worth, _)| worth);
        if worths().filter(|&worth| worth > call.worth).count() < free_turns {
            return Turn::Now;
        }
        let is_next =
            worths().filter(|&worth| worth >= call.worth).count() < free_turns + turns_for(usual_pieces);
        self.waiting.insert(asker, (call.worth, now));
        if is_next { Turn::Next } else { Turn::Later }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::compat::{ClusterVersion, Gate};
    use weir_core::{CellId, Epoch, ExtentNumber};
    use weir_format::runs::Rectangle;
    use weir_wire::control::Garbage;
    use weir_wire::types::Worker;

    use super::*;

    #[test]
    fn the_merge_that_frees_most_gets_the_next_turn_for_as_long_as_it_asks() {
        let mut turns = MergeTurns::default();
        let mut ask = |millis: u64, serial, worth, open_pieces| {
            let call = OpenOutput {
                gate: Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap(),
                volume: VolumeId { cell: CellId(0), serial },
                epoch: Epoch(1),
                worker: Worker::MERGER,
                serial: millis,
                rectangle: Rectangle::of_log(ExtentNumber(1)),
                slots: 64,
                least_slots: 30,
                worth,
                avoid: Vec::new(),
                garbage: Garbage::exactly(0),
            };
            let load = MergeLoad { spindles: 8, open_pieces, width: 6, is_affordable: false };
            turns.take(Instant(0) + Duration::from_millis(millis), &call, load)
        };
        let full = [(1, 0.5), (2, 0.3), (3, 0.2), (4, 0.1)].map(|(serial, worth)| ask(0, serial, worth, 18));
        assert_eq!(full, [Turn::Next, Turn::Next, Turn::Next, Turn::Later]);
        assert_eq!([ask(40, 2, 0.3, 12), ask(40, 1, 0.5, 12)], [Turn::Next, Turn::Now]);
        assert_eq!([ask(100, 4, 0.1, 12), ask(130, 4, 0.1, 12)], [Turn::Next, Turn::Now]);
    }
}
