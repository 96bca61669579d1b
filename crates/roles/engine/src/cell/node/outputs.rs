//! Notices a node that holds up the outputs of flushes and merges.
//!
//! Probes go to flash, so they miss a slow spindle. And an output waits for a late node, since it costs much to begin again. But
//! if every output did, the cell would free room no faster than its slowest disk works. So the next ones go elsewhere.

use std::rc::Rc;
use std::time::Duration;

use super::Node;

/// A sound spindle that is busy seldom makes one call wait for so much longer than all its fellows do, and so many times as long.
const LEAST_DELAY: Duration = Duration::from_millis(400);
const TIMES_THE_OTHERS: u32 = 4;
/// The node is tried again after so many times the delay, so that trying takes a small part of the time.
const SHUNNED_PER_DELAY: u32 = 30;
const LONGEST_SHUNNED: Duration = Duration::from_secs(120);

impl Node {
    /// Takes how long each node has taken over its piece of one part.
    pub fn note_part(mut answers: Vec<(Rc<Self>, Duration)>) {
        answers.sort_by_key(|&(_, took)| took);
        let [.., (_, others), (last, took)] = &answers[..] else { return };
        let delay = *took - *others;
        if delay >= LEAST_DELAY && *took >= *others * TIMES_THE_OTHERS {
            let until = last.host.now() + (delay * SHUNNED_PER_DELAY).min(LONGEST_SHUNNED);
            last.holds_up_outputs_until.update(|earlier| earlier.max(until));
        }
    }

    pub fn holds_up_outputs(&self) -> bool {
        self.host.now() < self.holds_up_outputs_until.get()
    }
}
