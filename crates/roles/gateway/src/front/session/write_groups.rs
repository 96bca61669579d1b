//! Gathers a session's small writes into groups. A group is one task and one append, so it costs the gateway and the nodes
//! little more than a single write does.
//!
//! A group has the writes of one turn. While the group before it is in flight it stays open for longer, for a part of the
//! time that groups have been taking. So a lone write never waits, and the slower the nodes answer, the fewer calls they get.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use smallvec::SmallVec;
use weir_engine::volume::{Reply, Request, Volume, WriteGroup};
use weir_host::{Instant, Signal};

use super::Session;
use super::batch::Unanswered;

/// Groups are spaced so that about this many are in flight.
const GROUPS_IN_FLIGHT: u32 = 2;
/// A shorter wait would not repay its timer.
const SHORTEST_GAP: Duration = Duration::from_micros(250);
const LONGEST_GAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct WriteGroups {
    /// The groups that have not left, of which only the last takes more writes. There is a task for each.
    waiting: RefCell<VecDeque<(WriteGroup, Askers)>>,
    pace: Cell<Pace>,
    changed: Signal,
}

/// Who is to be answered for each write of a group.
type Askers = SmallVec<[Unanswered; 1]>;

#[derive(Clone, Copy, Default)]
struct Pace {
    in_flight: u32,
    /// When the last group left, and how many blocks it had.
    left_at: Instant,
    blocks: usize,
    /// How long the last group to be answered had been in flight.
    took: Duration,
}

impl Pace {
    /// Returns until when the next group should stay open, if it should at all.
    fn next_due(&self) -> Option<Instant> {
        let gap = (self.took / GROUPS_IN_FLIGHT).min(LONGEST_GAP);
        (self.in_flight > 0 && gap >= SHORTEST_GAP).then(|| self.left_at + gap)
    }
}

impl Session {
    pub(super) fn group_write(
        self: &Rc<Self>,
        volume: &Volume,
        write: &Request,
        now: Instant,
        asker: Unanswered,
    ) {
        let WriteGroups { waiting, pace, changed } = &self.write_groups;
        let mut waiting = waiting.borrow_mut();
        if waiting.back().is_none_or(|(group, _)| !group.has_room_for(write)) {
            waiting.push_back((WriteGroup::expecting(pace.get().blocks), Askers::new()));
            changed.raise();
            self.host().spawn(self.clone().write_next_group());
        }
        let (group, askers) = waiting.back_mut().expect("one has room");
        group.add(volume, write, now);
        askers.push(asker);
    }

    async fn write_next_group(self: Rc<Self>) {
        let (WriteGroups { waiting, pace, changed }, host) = (&self.write_groups, self.host());
        if let Some(due) = pace.get().next_due() {
            let should_leave = || pace.get().in_flight == 0 || waiting.borrow().len() > 1;
            select(pin!(changed.until(should_leave)), host.sleep_until(due)).await;
        }
        let (mut group, askers) = waiting.borrow_mut().pop_front().expect("there is a task for each");
        let left_at = host.recently();
        pace.update(|pace| Pace { in_flight: pace.in_flight + 1, left_at, blocks: group.blocks(), ..pace });
        let outcome = self.volume.write_group(&mut group).await;
        pace.update(|pace| Pace { in_flight: pace.in_flight - 1, took: host.recently() - left_at, ..pace });
        changed.raise();
        for (asker, own) in askers.into_iter().zip(group.outcomes()) {
            asker.answer(outcome.and(own).map(|()| Reply::Done));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_waits_only_behind_one_that_is_in_flight_and_never_for_long() {
        let wait = |in_flight, micros| {
            let pace = Pace { in_flight, took: Duration::from_micros(micros), ..Pace::default() };
            pace.next_due().map(|due| (due - pace.left_at).as_micros())
        };
        assert_eq!(
            [wait(0, 3000), wait(1, 200), wait(1, 3000), wait(9, 900_000)],
            [None, None, Some(1500), Some(2000)]
        );
    }
}
