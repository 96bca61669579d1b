//! Decides when a loop may spend idle cores to go faster. `journal/one-busy-volume.md` has the figures.
//!
//! One volume is served by one thread, which spends half of its time sending and waking the receivers. So a gateway's loop
//! that is full has its [crew](crate::crew) do even its small sends. That pays only if a hand-off needs no wake-up, so the
//! crew must linger between jobs. Both happen only while most of the machine is idle.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use weir_host::{Instant, MAX_INLINE_BYTES};

use crate::clock;
use crate::crew::{self, Lane};

const BETWEEN_DECISIONS: Duration = Duration::from_millis(20);
/// A loop is full if it works for this share of the time. Once it sends nothing itself, a smaller share means the same.
const FULL_ABOVE: f32 = 0.8;
const STILL_FULL_ABOVE: f32 = 0.5;
/// Cores are spare while at most this share of them is wanted. Once they are being spent, our own threads count too.
const SPARE_BELOW: f32 = 0.33;
const STILL_SPARE_BELOW: f32 = 0.45;
/// The share of cores that is wanted is an average of about this many readings.
const AVERAGED_READINGS: f32 = 4.0;
/// After a hand-off the loop polls for this long, or its crew would have to wake it with the outcome.
const LOOP_LINGERS_FOR: Duration = Duration::from_micros(200);
const CREW_LINGERS_FOR: Duration = Duration::from_micros(500);
/// Most calls to nodes are no larger than this, and must not wait behind a client's answers.
const SHORT_SEND_BYTES: usize = 16 << 10;

static IS_A_GATEWAY: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_RELIEVED: Cell<bool> = const { Cell::new(false) };
    static AWAKE_UNTIL: Cell<Instant> = const { Cell::new(Instant(0)) };
    /// Each socket has at most one job in these.
    static SHORT_SENDS: Lane = Lane::default();
    static LONGER_SENDS: Lane = Lane::default();
}

/// Lets the loops of this process hand off their small sends when they are full. A node lends whole connections instead.
pub fn tune_for_a_gateway() {
    IS_A_GATEWAY.store(true, Ordering::Relaxed);
}

/// Whether the calling loop should leave a send of this size to its crew.
pub fn hands_off(bytes: usize) -> bool {
    bytes > MAX_INLINE_BYTES || IS_RELIEVED.get()
}

/// Has the crew do a `job` that sends or receives about this many `bytes`.
pub fn hand_off(bytes: usize, job: impl FnOnce() + Send + 'static) {
    if bytes > MAX_INLINE_BYTES {
        return crew::run(job);
    }
    AWAKE_UNTIL.set(clock::last_reading() + LOOP_LINGERS_FOR);
    if bytes > SHORT_SEND_BYTES { &LONGER_SENDS } else { &SHORT_SENDS }.with(|lane| lane.push(job));
}

/// Whether the calling loop should poll, and not sleep.
pub fn expects_outcome(now: Instant) -> bool {
    now < AWAKE_UNTIL.get()
}

/// Begins or ends the relief of the calling loop.
pub fn relieve(is_relieved: bool) {
    IS_RELIEVED.set(is_relieved);
    crew::linger_for(if is_relieved { CREW_LINGERS_FOR } else { Duration::ZERO });
}

/// `working` is the loop's share of the time, and `wanted` the share of the cores that threads want.
fn deserves_relief(is_relieved: bool, working: f32, wanted: f32) -> bool {
    match is_relieved {
        false => working > FULL_ABOVE && wanted < SPARE_BELOW,
        true => working > STILL_FULL_ABOVE && wanted < STILL_SPARE_BELOW,
    }
}

/// What one loop knows of its load.
#[derive(Default)]
pub struct Relief {
    decided_at: Instant,
    /// The loop's total at that time.
    working_time: Duration,
    /// This is None while the loop has no use for other cores.
    wanted: Option<f32>,
}

impl Relief {
    /// A loop with many streams is not relieved, because some of its volumes can move to another.
    pub fn end_turn(&mut self, now: Instant, working_time: Duration, has_many_streams: bool) {
        if !IS_A_GATEWAY.load(Ordering::Relaxed) || now - self.decided_at < BETWEEN_DECISIONS {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let worked = working_time - std::mem::replace(&mut self.working_time, working_time);
        let (working, was_relieved) = (worked.div_duration_f32(elapsed), IS_RELIEVED.get());
        let has_use = !has_many_streams && working > STILL_FULL_ABOVE;
        self.wanted = has_use.then(wanted_share_of_cores).flatten().map(|reading| {
            let average = self.wanted.unwrap_or(STILL_SPARE_BELOW);
            average + (reading - average) / AVERAGED_READINGS
        });
        let is_relieved = self.wanted.is_some_and(|wanted| deserves_relief(was_relieved, working, wanted));
        if is_relieved != was_relieved {
            relieve(is_relieved);
        }
    }
}

/// Compares the runnable threads of the whole machine with the cores that this process may use. So a process that is
/// confined to a few cores, or has a quota, errs on the frugal side.
fn wanted_share_of_cores() -> Option<f32> {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    Some(runnable_threads(&std::fs::read_to_string("/proc/loadavg").ok()?)? as f32 / *CORES as f32)
}

/// The caller is running, so a count of zero comes from a sandbox that does not know.
fn runnable_threads(loadavg: &str) -> Option<u32> {
    loadavg.split_whitespace().nth(3)?.split_once('/')?.0.parse().ok().filter(|&threads| threads > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_loop_on_a_mostly_idle_machine_is_relieved() {
        assert!(deserves_relief(false, 0.95, 0.2));
        assert!(!deserves_relief(false, 0.6, 0.2) && !deserves_relief(false, 0.95, 0.4));
    }

    #[test]
    fn relief_outlasts_its_own_effects_but_not_the_load_or_the_idle_cores() {
        assert!(deserves_relief(true, 0.6, 0.4));
        assert!(!deserves_relief(true, 0.3, 0.2) && !deserves_relief(true, 1.0, 0.7));
    }

    #[test]
    fn a_machine_that_does_not_count_its_threads_is_not_taken_for_idle() {
        let lines = ["0.20 0.18 0.12 7/80 11206\n", "0.00 0.00 0.00 0/0 0\n", ""];
        assert_eq!(lines.map(runnable_threads), [Some(7), None, None]);
    }
}
