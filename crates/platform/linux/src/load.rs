//! The one measure of load: the share of this process's cores that are not idle, whoever keeps them busy.
//!
//! It decides whether loops [pause or poll](crate::pacing), and whether a full one is [relieved](crate::relief). How long
//! threads wait for a core would not do, since a guest's kernel queues them on busy cores rather than wake a halted one.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};
use weir_host::Instant;

use crate::crew::lock;
use crate::{clock, pool};

/// The kernel counts idle time in steps of 10 ms.
const TICKS_PER_SECOND: f32 = 100.0;
const BETWEEN_READINGS: Duration = Duration::from_millis(200);
/// Below this, cores may be spent to save time.
const SPARE_BELOW: f32 = 0.4;
/// A lone writer keeps about this many cores busy while its gateway and its three nodes poll. A small machine allows that too, or
/// polling would put an end to itself there.
const CORES_OF_A_LONE_WRITER: f32 = 6.0;
/// From here on, more threads would only take cores from each other.
const CROWDED_FROM: f32 = 0.6;
/// From here on, time is spent to save cores. Requests have begun to queue for them, and where a core has two threads, none is
/// wholly idle.
const SHORT_FROM: f32 = 0.65;
const FULL_FROM: f32 = 0.8;
/// From the second of these on, Linux no longer looks for an idle core for a thread that wakes up, and loops queue behind each other.
const PRESSED_FROM: f32 = 0.72;
const JAMMED_FROM: f32 = 0.85;

static LOAD: AtomicU32 = AtomicU32::new(Load::UNKNOWN.0.to_bits());
/// How many cores the process may use. It is zero while that is unknown, and under a quota.
static OWN_CORES: AtomicU32 = AtomicU32::new(0);
static NEXT_READING: AtomicU64 = AtomicU64::new(0);
/// When the cores' idle ticks were last read, and how many they were.
static LAST_READING: Mutex<Option<(Instant, u64)>> = Mutex::new(None);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Load(pub f32);

impl Load {
    /// Cores are neither spare nor short.
    pub const UNKNOWN: Self = Self(0.5);

    /// Returns the recent load. Only asking keeps it up to date, so an idle process reads nothing.
    pub fn recent(now: Instant) -> Self {
        let due = NEXT_READING.load(Relaxed);
        if now.0 >= due
            && NEXT_READING.compare_exchange(due, (now + BETWEEN_READINGS).0, Relaxed, Relaxed).is_ok()
        {
            // With hundreds of cores, the kernel takes a millisecond to answer.
            pool::run(read);
        }
        Self(f32::from_bits(LOAD.load(Relaxed)))
    }

    pub fn leaves_cores_spare(self) -> bool {
        self.0 < SPARE_BELOW
    }

    pub fn allows_polling(self, own_cores: u32) -> bool {
        let is_little = self.0 * (own_cores as f32) < CORES_OF_A_LONE_WRITER && self.0 < FULL_FROM;
        self.leaves_cores_spare() || (own_cores > 0 && is_little)
    }

    pub fn leaves_no_room_for_threads(self) -> bool {
        self.0 >= CROWDED_FROM
    }

    /// Returns how far background work should slow down, from 0 to 1.
    pub fn pressure(self) -> f32 {
        ((self.0 - PRESSED_FROM) / (JAMMED_FROM - PRESSED_FROM)).clamp(0.0, 1.0)
    }

    /// Returns how short cores are, from 0 to 1.
    pub fn shortage(self) -> f32 {
        ((self.0 - SHORT_FROM) / (FULL_FROM - SHORT_FROM)).clamp(0.0, 1.0)
    }
}

pub fn own_cores() -> u32 {
    OWN_CORES.load(Relaxed)
}

fn read() {
    let (Ok(table), Ok(cores)) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None)) else {
        return;
    };
    let (now, ticks) = (clock::now(), idle_ticks(&table, &cores));
    let Some((then, before)) = lock(&LAST_READING).replace((now, ticks)) else { return };
    let idle_cores = ticks.saturating_sub(before) as f32 / TICKS_PER_SECOND / (now - then).as_secs_f32();
    // Under a quota, cores that are idle are still not this process's to spend.
    let has_quota =
        std::thread::available_parallelism().is_ok_and(|most| most.get() < cores.count() as usize);
    OWN_CORES.store(if has_quota { 0 } else { cores.count() }, Relaxed);
    let reading = (1.0 - idle_cores / cores.count() as f32).max(if has_quota { SPARE_BELOW } else { 0.0 });
    LOAD.store(f32::midpoint(f32::from_bits(LOAD.load(Relaxed)), reading).to_bits(), Relaxed);
}

/// Adds up the ticks in which these cores were idle or waited for a disk. A sandbox that does not count them seems full.
fn idle_ticks(table: &str, cores: &CpuSet) -> u64 {
    let of_core = |line: &str| {
        let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        counts.split(' ').skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    table.lines().filter_map(of_core).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_our_own_cores_counts() {
        let table = "cpu  9 9 9 999 99 9\ncpu0 1 1 1 100 1 1\ncpu1 2 2 2 200 20 2\ncpu2 3 3 3 300 3 3\nintr 5 5 5 5 5\n";
        let mut cores = CpuSet::new();
        [1, 2].into_iter().for_each(|core| cores.set(core));
        assert_eq!([table, ""].map(|table| idle_ticks(table, &cores)), [523, 0]);
    }

    #[test]
    fn a_lone_writer_may_poll_on_a_small_machine_unless_that_is_full_or_has_a_quota() {
        let allows = |(busy, cores): (f32, u32)| Load(busy / cores as f32).allows_polling(cores);
        assert_eq!([(5.0, 8), (5.0, 12), (12.0, 32), (3.0, 4)].map(allows), [true; 4]);
        assert_eq!([(6.5, 8), (6.5, 12), (13.0, 32), (3.5, 4)].map(allows), [false; 4]);
        assert!(!Load(SPARE_BELOW).allows_polling(0));
    }

    #[test]
    fn cores_are_never_both_spare_and_short_and_an_unknown_load_is_neither() {
        assert!(
            (0..=100)
                .map(|percent| Load(percent as f32 / 100.0))
                .all(|it| !it.leaves_cores_spare() || it.shortage() == 0.0)
        );
        assert_eq!((Load::UNKNOWN.leaves_cores_spare(), Load::UNKNOWN.shortage()), (false, 0.0));
    }
}
