//! Keeps a busy thread off the cores that are busy with a disk's interrupts.
//!
//! A disk with one queue completes all its requests on one core, and can take much of it. Unless the kernel was built
//! to account for that, the scheduler takes the core for idle. A gateway that is put there falls behind until it
//! happens to be moved.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use weir_host::Instant;

/// A core with more disk interrupts than this is avoided. A disk that takes a quarter of a core raises about 7,000.
const BUSY_ABOVE_PER_SECOND: f32 = 2000.0;
/// At most one core in this many is given up.
const CORES_PER_AVOIDED: usize = 8;

/// The affinity of one thread.
#[derive(Default)]
pub struct Affinity {
    reviewed_at: Instant,
    /// The number of disk interrupts on each core, as last read.
    interrupts: Vec<u32>,
    avoided: Vec<usize>,
}

impl Affinity {
    /// Updates the cores that this thread may use. If anything fails, they stay as they are.
    pub fn review(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let (Ok(table), Ok(mut cores)) = (std::fs::read_to_string("/proc/softirqs"), sched_getaffinity(None))
        else {
            return;
        };
        self.avoided.iter().for_each(|&core| cores.set(core));
        let before = std::mem::replace(&mut self.interrupts, disk_interrupts(&table));
        let avoided = interrupted(&before, &self.interrupts, elapsed, &cores);
        avoided.iter().for_each(|&core| cores.unset(core));
        if avoided != self.avoided && sched_setaffinity(None, &cores).is_ok() {
            self.avoided = avoided;
        }
    }
}

fn disk_interrupts(table: &str) -> Vec<u32> {
    let counts = table.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:")).unwrap_or_default();
    counts.split_whitespace().map_while(|count| count.parse().ok()).take(CpuSet::MAX_CPU).collect()
}

fn interrupted(before: &[u32], after: &[u32], elapsed: Duration, cores: &CpuSet) -> Vec<usize> {
    let least = (elapsed.as_secs_f32() * BUSY_ABOVE_PER_SECOND) as u32;
    let counts = before.iter().zip(after).map(|(before, after)| after.wrapping_sub(*before));
    let mut interrupted: Vec<_> =
        counts.zip(0..).filter(|&(count, core)| count > least && cores.is_set(core)).collect();
    interrupted.sort_unstable();
    interrupted
        .into_iter()
        .rev()
        .take(cores.count() as usize / CORES_PER_AVOIDED)
        .map(|(_, core)| core)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_a_disk_keeps_interrupting_are_avoided_and_never_many() {
        let among = |count, after: &str| {
            let mut cores = CpuSet::new();
            (0..count).for_each(|core| cores.set(core));
            let read =
                |counts| disk_interrupts(&format!("  CPU0 CPU1 CPU2\n NET_RX: 1 2 3\n  BLOCK: {counts}\n"));
            interrupted(&read("100 100 100"), &read(after), Duration::from_secs(1), &cores)
        };
        assert_eq!(among(8, "900 100 1500"), []);
        assert_eq!(among(8, "9000 100 20000"), [2]);
        assert_eq!(among(4, "9000 100 20000"), []);
    }
}
