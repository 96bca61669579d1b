//! Moves this process's code and heap to huge pages, and back. `journal/turns.md` has the figures.
//!
//! A turn of a loop touches hundreds of pages, and finds few of them in the processor's table of translations. In a VM each such
//! miss costs more than the memory access itself. But a huge page is resident as a whole, so an idle process has none.
//!
//! All of this is advice, and a kernel that refuses it changes nothing but the speed.

use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator's arenas are larger than this, and threads' stacks are smaller.
const LEAST_ARENA_BYTES: usize = 32 << 20;
/// `libc` lacks this for some targets.
const MADV_COLLAPSE: libc::c_int = 25;
/// This is `PR_THP_DISABLE_EXCEPT_ADVISED`, which Linux has had since 6.18.
const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;

#[derive(Debug, PartialEq, Eq)]
enum Region {
    /// Its pages are the file's own, which all of the program's processes share.
    Code(Range<usize>),
    Heap(Range<usize>),
}

/// It takes some milliseconds, and should be repeated now and then for memory that is new.
pub fn use_huge_pages() {
    disable_huge_pages(false, 0);
    for Region::Code(range) | Region::Heap(range) in regions() {
        advise(range.clone(), libc::MADV_HUGEPAGE);
        // One at a time, since other threads wait while a page is copied.
        huge_pages_in(range).for_each(|page| advise(page, MADV_COLLAPSE));
    }
}

/// From now on only memory that asks for huge pages gets them, as a disk's buffers do.
pub fn prefer_small_pages() {
    disable_huge_pages(true, 0);
    disable_huge_pages(true, EXCEPT_ADVISED);
    for Region::Code(range) | Region::Heap(range) in regions() {
        advise(range, libc::MADV_NOHUGEPAGE);
    }
}

/// Undoes [`use_huge_pages`].
pub fn give_up_huge_pages() {
    prefer_small_pages();
    for region in regions() {
        match region {
            // What is needed again is still in the kernel's cache.
            Region::Code(range) => huge_pages_in(range).for_each(|page| advise(page, libc::MADV_DONTNEED)),
            // Advice on a part of a huge page splits it, and that frees the parts which were never written.
            Region::Heap(range) => {
                huge_pages_in(range).for_each(|page| advise(page.start..page.start + 1, libc::MADV_COLD))
            }
        }
    }
}

fn disable_huge_pages(are_disabled: bool, flags: libc::c_ulong) {
    const UNUSED: libc::c_ulong = 0;
    // SAFETY: the call passes no memory.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(are_disabled), flags, UNUSED, UNUSED)
    };
}

fn advise(range: Range<usize>, advice: libc::c_int) {
    // SAFETY: no advice that is given here changes what the memory holds. Only code is dropped, which is never written, and
    // stays mapped from its file for as long as the process lives.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(range.start), range.len(), advice) };
}

fn huge_pages_in(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    (range.start.div_ceil(HUGE_PAGE_BYTES)..range.end / HUGE_PAGE_BYTES)
        .map(|page| page * HUGE_PAGE_BYTES..(page + 1) * HUGE_PAGE_BYTES)
}

fn regions() -> Vec<Region> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    maps.lines().filter_map(|line| region_of(line, regions as fn() -> Vec<Region> as usize)).collect()
}

/// Parses a line of `/proc/self/maps`. The program's own code is where `in_code` lies.
fn region_of(line: &str, in_code: usize) -> Option<Region> {
    let mut words = line.split_whitespace();
    let ((start, end), rights, inode) = (words.next()?.split_once('-')?, words.next()?, words.nth(2)?);
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    match (rights, inode) {
        ("rw-p", "0") if range.len() >= LEAST_ARENA_BYTES => Some(Region::Heap(range)),
        // Code that is no file's, as under an emulator, would be lost if it were dropped.
        ("r-xp", _) if inode != "0" && range.contains(&in_code) => Some(Region::Code(range)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_code_and_large_private_memory_are_touched() {
        let of = |line| region_of(line, 0x500000);
        assert_eq!(
            of("400000-900000 r-xp 00200000 fe:00 77  /usr/bin/weir"),
            Some(Region::Code(0x400000..0x900000))
        );
        assert_eq!(
            of("40000000-80000000 rw-p 00000000 00:00 0 "),
            Some(Region::Heap(0x40000000..0x80000000))
        );
        let others = [
            "400000-900000 r-xp 00000000 00:00 0",
            "400000-900000 rw-p 00200000 fe:00 77  /usr/bin/weir",
            "900000-f00000 r-xp 00200000 fe:00 78  /usr/lib/libc.so.6",
            "40000000-40200000 rw-p 00000000 00:00 0",
            "40000000-80000000 rw-s 00000000 00:01 9  /dev/shm/disk",
        ];
        assert!(others.into_iter().all(|line| of(line).is_none()));
    }

    #[test]
    fn memory_keeps_its_contents_while_its_pages_change_size() {
        let mut memory = vec![0u8; 2 * LEAST_ARENA_BYTES];
        for round in 1..4 {
            memory.iter_mut().step_by(12_289).for_each(|byte| *byte += 1);
            use_huge_pages();
            give_up_huge_pages();
            assert!(
                memory.iter().enumerate().all(|(at, &byte)| byte == if at % 12_289 == 0 { round } else { 0 })
            );
        }
    }
}
