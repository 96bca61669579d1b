//! Paces the calls that wait for a controller to become active.
//!
//! Every guest of every gateway may have such a call, and a successor must not drown in them. So a client's calls take turns to
//! ask, ever more seldom, and all go on once any has had its answer.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant, Signal};

pub(super) const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(50);
/// The gap between two turns is this part of the time for which a call has waited, so it adds little to any outage.
const GAPS_IN_A_WAIT: u32 = 16;
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Calls that a leader keeps refusing hold up no other for longer.
const LONGEST_WAIT_FOR_A_TURN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Rounds {
    last_turn: Cell<Instant>,
    answers: Cell<u64>,
    answered: Signal,
}

impl Rounds {
    pub fn note_answer(&self) {
        self.last_turn.take();
        self.answers.update(|count| count + 1);
        self.answered.raise();
    }

    /// Waits until a call that no controller has answered since it `began` may ask each of them again.
    pub async fn wait_for_turn(&self, host: &Host, began: Instant) {
        let (now, answers) = (host.now(), self.answers.get());
        let gap = ((now - began) / GAPS_IN_A_WAIT).min(LONGEST_GAP);
        let turn = (self.last_turn.get().max(now) + gap).min(now + LONGEST_WAIT_FOR_A_TURN);
        self.last_turn.set(turn);
        host.sleep(PAUSE_BETWEEN_ROUNDS).await;
        let _ = host.timeout(turn - host.now(), self.answered.until(|| self.answers.get() != answers)).await;
    }
}
