//! Maps this program's code with huge pages, or with small ones. `journal/turns.md` has the figures.
//!
//! A turn of a loop runs through hundreds of pages of code, and finds few of them in the processor's table of translations. In a
//! VM each such miss costs more than the memory access itself. The pages are the file's own, so all of the program's processes
//! share them. But each is resident as a whole, so an idle process has none.
//!
//! All of this is advice, and a kernel or a file system that refuses it changes nothing but the speed.

use std::ops::Range;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `libc` lacks this for some targets.
pub(crate) const MADV_COLLAPSE: libc::c_int = 25;

/// The first process to ask may take some milliseconds.
pub fn use_huge_pages() {
    advise(&[libc::MADV_HUGEPAGE, MADV_COLLAPSE]);
}

pub fn prefer_small_pages() {
    advise(&[libc::MADV_NOHUGEPAGE]);
}

/// What is needed again is still in the kernel's cache.
pub fn give_up_huge_pages() {
    advise(&[libc::MADV_NOHUGEPAGE, libc::MADV_DONTNEED]);
}

fn advise(pieces_of_advice: &[libc::c_int]) {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(code) = maps.lines().find_map(|line| code_in(line, use_huge_pages as fn() as usize)) else {
        return;
    };
    for &advice in pieces_of_advice {
        // SAFETY: no advice that is given here changes what the memory holds. Code is never written, and stays mapped from its
        // file for as long as the process lives.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(code.start), code.len(), advice) };
    }
}

/// Parses a line of `/proc/self/maps`. Returns its whole huge pages, if it is the code that has the `address`.
fn code_in(line: &str, address: usize) -> Option<Range<usize>> {
    let mut words = line.split_whitespace();
    let ((start, end), rights, inode) = (words.next()?.split_once('-')?, words.next()?, words.nth(2)?);
    let (start, end) = (usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?);
    // Code that is no file's would be lost if it were dropped.
    let is_ours = rights == "r-xp" && inode != "0" && (start..end).contains(&address);
    is_ours.then(|| start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_code_is_touched_and_only_if_its_file_has_it() {
        let of = |line| code_in(line, 0x500000);
        assert_eq!(of("301000-900000 r-xp 00101000 fe:00 77  /usr/bin/weir"), Some(0x400000..0x800000));
        let others = [
            "400000-900000 r-xp 00000000 00:00 0",
            "400000-900000 rw-p 00200000 fe:00 77  /usr/bin/weir",
            "900000-f00000 r-xp 00200000 fe:00 78  /usr/lib/libc.so.6",
        ];
        assert!(others.into_iter().all(|line| of(line).is_none()));
    }
}
