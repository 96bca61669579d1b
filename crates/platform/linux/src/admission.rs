//! Admission control for an event loop: tasks that would bring in new work wait while the loop is behind.
//!
//! An overloaded loop that took in all that is offered would need a whole pass over it for each step of any request.
//! Timeouts would then blame healthy peers, and nothing that relieves the loop would get done. So the queue is left in
//! the sockets, and new work is let in as fast as the old is finished.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use weir_host::Instant;

/// The loop is behind if it has not run out of ready tasks for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(2);
/// This many are let in together, so that what they send shares system calls.
const ADMITTED_AT_ONCE: usize = 16;
/// However busy the other tasks keep the loop, one is let in this often.
const ADMITTED_AT_LEAST_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Admission {
    /// The tasks that wait to be admitted. There is at most about one for each connection.
    waiting: VecDeque<Waker>,
    /// Whether the last turn left tasks ready, and when the first such turn in a row began.
    is_unfinished: bool,
    unfinished_since: Instant,
    admitted_at: Instant,
    is_late: bool,
}

impl Admission {
    /// The loop counts as behind for as long as any task waits, so that no newcomer overtakes a waiting task.
    pub fn is_behind(&self) -> bool {
        self.is_late || !self.waiting.is_empty()
    }

    pub fn enqueue(&mut self, task: Waker) {
        self.waiting.push_back(task);
    }

    /// Returns the tasks that may go on after a turn of the loop. `has_finished` says whether the turn ran all ready
    /// tasks.
    pub fn end_turn(
        &mut self,
        began: Instant,
        now: Instant,
        has_finished: bool,
    ) -> impl Iterator<Item = Waker> {
        if !self.is_unfinished {
            self.unfinished_since = began;
        }
        self.is_unfinished = !has_finished;
        self.is_late = !has_finished && now - self.unfinished_since > BEHIND_AFTER;
        let most = match has_finished {
            true => ADMITTED_AT_ONCE,
            false => usize::from(now - self.admitted_at >= ADMITTED_AT_LEAST_EVERY),
        };
        if most > 0 {
            self.admitted_at = now;
        }
        self.waiting.drain(..most.min(self.waiting.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_micros(500);

    #[test]
    fn a_loop_that_stays_behind_lets_in_a_trickle_and_one_that_has_caught_up_a_batch() {
        let (mut admission, mut now) = (Admission::default(), Instant(0) + Duration::from_secs(9));
        let mut turns = |admission: &mut Admission, count: u32, has_finished| {
            let mut turn = |_| {
                let began = now;
                now += TURN;
                admission.end_turn(began, now, has_finished).count()
            };
            (0..count).map(&mut turn).sum::<usize>()
        };
        turns(&mut admission, 4, false);
        assert!(!admission.is_behind(), "a short burst is no reason to hold anything back");
        turns(&mut admission, 1, false);
        assert!(admission.is_behind());

        (0..20).for_each(|_| admission.enqueue(Waker::noop().clone()));
        assert_eq!(turns(&mut admission, 8, false), 2);
        assert_eq!((turns(&mut admission, 1, true), admission.is_behind()), (ADMITTED_AT_ONCE, true));
        assert_eq!((turns(&mut admission, 1, true), admission.is_behind()), (2, false));
    }
}
