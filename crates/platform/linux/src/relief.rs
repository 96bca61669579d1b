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

use crate::crew::{self, Lane};

const BETWEEN_DECISIONS: Duration = Duration::from_millis(20);
/// A loop is full if it works for this share of the time. Once it sends nothing itself, a smaller share means the same.
const FULL_ABOVE: f32 = 0.8;
const STILL_FULL_ABOVE: f32 = 0.5;
/// Cores are spare while at most this share of them is wanted. Once they are being spent, our own threads count too.
const SPARE_BELOW: f32 = 0.4;
const STILL_SPARE_BELOW: f32 = 0.6;
/// The share of cores that is wanted is an average of about this many readings.
const AVERAGED_READINGS: f32 = 4.0;
const LINGERING: Duration = Duration::from_micros(100);
const LINGERING_FOR_A_FULL_LOOP: Duration = Duration::from_micros(500);
/// Most calls to nodes are no larger than this, and must not wait behind a client's answers.
const SHORT_SEND_BYTES: usize = 16 << 10;

static IS_A_GATEWAY: AtomicBool = AtomicBool::new(false);

thread_local! {
    static HELP: Cell<Help> = const { Cell::new(Help::Frugal) };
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
    bytes > MAX_INLINE_BYTES || HELP.get() == Help::AllSends
}

/// Has the crew do a `job` that sends or receives about this many `bytes`.
pub fn hand_off(bytes: usize, job: impl FnOnce() + Send + 'static) {
    if bytes > MAX_INLINE_BYTES {
        return crew::run(job);
    }
    if bytes > SHORT_SEND_BYTES { &LONGER_SENDS } else { &SHORT_SENDS }.with(|lane| lane.push(job));
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Help {
    /// The crew does large jobs only, and sleeps between them.
    #[default]
    Frugal,
    Lingering,
    AllSends,
}

impl Help {
    /// Puts this into effect for the calling loop.
    pub fn apply(self) {
        HELP.set(self);
        crew::linger_for(match self {
            Self::Frugal => Duration::ZERO,
            Self::Lingering => LINGERING,
            Self::AllSends => LINGERING_FOR_A_FULL_LOOP,
        });
    }

    /// `working` is the loop's share of the time, and `wanted` the share of the cores that threads want.
    fn next(self, working: f32, wanted: f32) -> Self {
        let has_spare_cores = wanted < if self == Self::Frugal { SPARE_BELOW } else { STILL_SPARE_BELOW };
        let needs_all_sends = match self {
            Self::AllSends => working > STILL_FULL_ABOVE,
            _ => working > FULL_ABOVE && wanted < SPARE_BELOW,
        };
        match (has_spare_cores, needs_all_sends) {
            (false, _) => Self::Frugal,
            (true, false) => Self::Lingering,
            (true, true) => Self::AllSends,
        }
    }
}

/// What one loop has decided.
#[derive(Default)]
pub struct Relief {
    help: Help,
    decided_at: Instant,
    /// The loop's total at that time.
    working_time: Duration,
    /// This is None while the loop has no use for other cores.
    wanted: Option<f32>,
}

impl Relief {
    /// A loop with many streams gets no help with small sends, because some of its volumes can move to another.
    pub fn end_turn(&mut self, now: Instant, working_time: Duration, has_many_streams: bool) {
        if now - self.decided_at < BETWEEN_DECISIONS {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let worked = working_time - std::mem::replace(&mut self.working_time, working_time);
        let may_be_full = IS_A_GATEWAY.load(Ordering::Relaxed);
        let working = if may_be_full { worked.div_duration_f32(elapsed) } else { 0.0 };
        let has_use = !has_many_streams && (working > FULL_ABOVE || crew::is_in_use());
        self.wanted = has_use.then(wanted_share_of_cores).flatten().map(|reading| {
            let average = self.wanted.unwrap_or(STILL_SPARE_BELOW);
            average + (reading - average) / AVERAGED_READINGS
        });
        let help = self.wanted.map_or(Help::Frugal, |wanted| self.help.next(working, wanted));
        if std::mem::replace(&mut self.help, help) != help {
            help.apply();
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
    use super::Help::*;
    use super::*;

    #[test]
    fn only_a_full_loop_on_a_mostly_idle_machine_begins_to_hand_off_small_sends() {
        for before in [Frugal, Lingering] {
            assert_eq!(before.next(0.95, 0.2), AllSends);
            assert_eq!(before.next(0.6, 0.2), Lingering);
            assert_eq!(before.next(0.95, 0.5), before);
        }
    }

    #[test]
    fn help_outlasts_its_own_effects_but_not_the_load_or_the_idle_cores() {
        assert_eq!(AllSends.next(0.6, 0.5), AllSends);
        assert_eq!(AllSends.next(0.3, 0.2), Lingering);
        assert_eq!(AllSends.next(1.0, 0.7), Frugal);
    }

    #[test]
    fn a_machine_that_does_not_count_its_threads_is_not_taken_for_idle() {
        let lines = ["0.20 0.18 0.12 7/80 11206\n", "0.00 0.00 0.00 0/0 0\n", ""];
        assert_eq!(lines.map(runnable_threads), [Some(7), None, None]);
    }
}
