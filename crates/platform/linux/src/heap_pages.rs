//! Moves the well-used parts of this process's heap to huge pages, and back. `journal/waiting-for-memory.md` has the figures.
//!
//! A request touches some fifty objects, each on a page of its own, and in a VM finding a page costs more than reading from it.
//! Only stretches that are resident in good part are moved, so the process grows little. The caller does the copying, and
//! no fault of another thread ever waits for a huge page to be found or cleared.
//!
//! All of this is advice, and a kernel that refuses it changes nothing but the speed.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::ptr::without_provenance_mut;
use std::time::Duration;

use crate::clock;
use crate::code_pages::{HUGE_PAGE_BYTES, MADV_COLLAPSE};

/// The allocator's arenas are larger than this, and threads' stacks are smaller.
const LEAST_ARENA_BYTES: usize = 32 << 20;
const SMALLEST_PAGE_BYTES: usize = 4 << 10;
/// A stretch is moved once this share of it is resident.
const DENSE_FROM: f32 = 0.5;
/// Other threads cannot touch a stretch while it is being copied. So each copy is followed by a rest that is this much longer.
const REST_PER_COPY: u32 = 8;
/// Huge pages save only the program's own time, and not the kernel's. So the copies may take one part in so many of that time. A
/// stream of large writes would otherwise be slowed for seconds, while buffers are moved that gain nothing by it.
const OWN_TIME_PER_COPY: u32 = 32;

#[derive(Default)]
pub struct HeapPages {
    /// The starts of the stretches that have been moved.
    huge: BTreeSet<usize>,
    /// The process's time outside the kernel, as of the last call.
    own_time: Duration,
}

impl HeapPages {
    /// It should be repeated now and then, for memory that has come into use since.
    pub fn use_huge_pages(&mut self) {
        let before = std::mem::replace(&mut self.own_time, own_time());
        self.move_for(self.own_time.saturating_sub(before) / OWN_TIME_PER_COPY);
    }

    /// Ends with the copy that uses up the `allowed` time.
    fn move_for(&mut self, allowed: Duration) {
        let mut spent = Duration::ZERO;
        for stretch in stretches() {
            let share = resident_share(stretch);
            // The allocator has returned a part of it, which splits a huge page.
            if share < 1.0 {
                self.huge.remove(&stretch);
            }
            if share < DENSE_FROM || self.huge.contains(&stretch) {
                continue;
            }
            let began = clock::now();
            match advise(stretch..stretch + HUGE_PAGE_BYTES, MADV_COLLAPSE) {
                Ok(()) => _ = self.huge.insert(stretch),
                // A device is at work on one of its pages.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // The machine has no huge page to spare, or the kernel lacks the call.
                Err(_) => return,
            }
            let took = clock::now() - began;
            spent += took;
            if spent >= allowed {
                return;
            }
            clock::sleep(took * REST_PER_COPY);
        }
    }

    /// Advice on a part of a huge page splits it, and that frees the parts which have never been written.
    pub fn give_up_huge_pages(&mut self) {
        for stretch in std::mem::take(&mut self.huge) {
            let _ = advise(stretch..stretch + 1, libc::MADV_COLD);
        }
    }
}

fn own_time() -> Duration {
    // SAFETY: zeros are a valid `rusage`, and the call only fills it in.
    let time = unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage.ru_utime
    };
    Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000)
}

fn advise(range: Range<usize>, advice: libc::c_int) -> io::Result<()> {
    // SAFETY: no advice that is given here changes what any memory holds, even if it has been mapped anew meanwhile.
    let outcome = unsafe { libc::madvise(without_provenance_mut(range.start), range.len(), advice) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns the start of each huge page that the heap could have.
fn stretches() -> Vec<usize> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let arenas = maps.lines().filter_map(arena_in);
    let numbers = arenas.flat_map(|arena| arena.start.div_ceil(HUGE_PAGE_BYTES)..arena.end / HUGE_PAGE_BYTES);
    numbers.map(|nth| nth * HUGE_PAGE_BYTES).collect()
}

fn resident_share(stretch: usize) -> f32 {
    let mut pages = [0u8; HUGE_PAGE_BYTES / SMALLEST_PAGE_BYTES];
    // SAFETY: the kernel writes one byte for each page of the stretch, or none if that is no longer mapped.
    unsafe { libc::mincore(without_provenance_mut(stretch), HUGE_PAGE_BYTES, pages.as_mut_ptr()) };
    // SAFETY: it only returns a number.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let resident_pages = pages.iter().filter(|&&page| page & 1 == 1).count();
    (resident_pages * page_bytes) as f32 / HUGE_PAGE_BYTES as f32
}

/// Parses a line of `/proc/self/maps`.
fn arena_in(line: &str) -> Option<Range<usize>> {
    let mut words = line.split_whitespace();
    let ((start, end), rights, inode) = (words.next()?.split_once('-')?, words.next()?, words.nth(2)?);
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (rights == "rw-p" && inode == "0" && range.len() >= LEAST_ARENA_BYTES).then_some(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_private_memory_is_touched() {
        assert_eq!(arena_in("40000000-80000000 rw-p 00000000 00:00 0 "), Some(0x40000000..0x80000000));
        let others = [
            "40000000-40200000 rw-p 00000000 00:00 0",
            "40000000-80000000 ---p 00000000 00:00 0",
            "40000000-80000000 rw-s 00000000 00:01 9  /dev/shm/disk",
        ];
        assert!(others.into_iter().all(|line| arena_in(line).is_none()));
    }

    #[test]
    fn memory_keeps_its_contents_while_its_pages_change_size() {
        let mut memory = vec![0u8; 2 * LEAST_ARENA_BYTES];
        let first = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let (unused, used) = memory[first..][..2 * HUGE_PAGE_BYTES].split_at_mut(HUGE_PAGE_BYTES);
        let (mut pages, is_huge) =
            (HeapPages::default(), |pages: &HeapPages, it: &[u8]| pages.huge.contains(&it.as_ptr().addr()));
        for round in 1..4 {
            used.iter_mut().step_by(4099).for_each(|byte| *byte += 1);
            assert!(
                stretches().contains(&used.as_ptr().addr()) && resident_share(used.as_ptr().addr()) >= 0.5
            );
            pages.move_for(Duration::MAX);
            assert!(!is_huge(&pages, unused));
            pages.give_up_huge_pages();
            assert!(
                used.iter().enumerate().all(|(at, &byte)| byte == if at % 4099 == 0 { round } else { 0 })
            );
        }
    }
}
