//! Maps this program's code with huge pages, or with small ones. `journal/turns.md` has the figures.
//!
//! A turn of a loop runs through hundreds of pages of code, and finds few of them in the processor's table of translations. In a
//! VM each such miss costs more than the memory access itself. The pages are the file's own, so all of the program's processes
//! share them. But each is resident as a whole, so an idle process has none, and maps only what it goes on using.
//! `journal/idle-memory.md` has the figures for that.
//!
//! All of this is advice, and a kernel or a file system that refuses it changes nothing but the speed.

use std::ops::Range;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `libc` lacks this for some targets.
pub(crate) const MADV_COLLAPSE: libc::c_int = 25;

/// The first process to ask may take some milliseconds.
pub fn use_huge_pages() {
    let Some(Program { code, .. }) = Program::find() else { return };
    advise(&code, libc::MADV_NORMAL);
    let whole = code.start.next_multiple_of(HUGE_PAGE_BYTES)..code.end - code.end % HUGE_PAGE_BYTES;
    advise(&whole, libc::MADV_HUGEPAGE);
    advise(&whole, MADV_COLLAPSE);
}

/// Lets go of the program's code and constants. What is needed again is still in the kernel's cache, and comes back in small pages.
pub fn use_small_pages() {
    let Some(Program { code, constants }) = Program::find() else { return };
    for part in [code, constants] {
        advise(&part, libc::MADV_NOHUGEPAGE);
        // Since Linux 6.18, a fault maps all of a huge page in the kernel's cache regardless, if one mapping holds it whole.
        // Advice that differs ends a mapping, so this puts an end inside each.
        let ends = part.start.next_multiple_of(HUGE_PAGE_BYTES)..part.end;
        for start in ends.step_by(HUGE_PAGE_BYTES) {
            advise(&(start..start + 1), libc::MADV_RANDOM);
        }
        advise(&part, libc::MADV_DONTNEED);
    }
}

fn advise(range: &Range<usize>, advice: libc::c_int) {
    // SAFETY: no advice that is given here changes what the memory holds. The parts of a `Program` are never written, and stay
    // mapped from their file for as long as the process lives.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(range.start), range.len(), advice) };
}

/// The parts of the program's file that are mapped, and never written.
#[derive(Debug, PartialEq)]
struct Program {
    code: Range<usize>,
    /// This is empty unless they come before the code. Those that come after it have been relocated.
    constants: Range<usize>,
}

impl Program {
    fn find() -> Option<Self> {
        Self::in_maps(&std::fs::read_to_string("/proc/self/maps").ok()?, use_huge_pages as fn() as usize)
    }

    /// Finds the program whose code has the `address`. Advice may have split each part into several mappings.
    fn in_maps(maps: &str, address: usize) -> Option<Self> {
        let all: Vec<_> = maps.lines().filter_map(Mapping::parse).collect();
        let own = all.iter().find(|mapping| mapping.addresses.contains(&address))?;
        let first = |rights| {
            let mut of_kind = all.iter().filter(|it| it.file == own.file && it.rights == rights);
            let mut part = of_kind.next()?.addresses.clone();
            for next in of_kind {
                if next.addresses.start == part.end {
                    part.end = next.addresses.end;
                }
            }
            Some(part)
        };
        // Code that is no file's would be lost if it were dropped.
        let code = first("r-xp").filter(|code| own.file.1 != "0" && code.contains(&address))?;
        let constants = first("r--p").filter(|constants| constants.end <= code.start).unwrap_or_default();
        Some(Self { code, constants })
    }
}

/// A line of `/proc/self/maps`.
struct Mapping<'a> {
    addresses: Range<usize>,
    rights: &'a str,
    /// Its device and inode.
    file: (&'a str, &'a str),
}

impl<'a> Mapping<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let ((start, end), rights) = (words.next()?.split_once('-')?, words.next()?);
        let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        Some(Self { addresses, rights, file: (words.nth(1)?, words.next()?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_code_is_touched_and_only_if_its_file_has_it() {
        let of = |line| Program::in_maps(line, 0x500000);
        let code = "301000-900000 r-xp 00101000 fe:00 77  /usr/bin/weir";
        assert_eq!(of(code), Some(Program { code: 0x301000..0x900000, constants: 0..0 }));
        let others = [
            "400000-900000 r-xp 00000000 00:00 0",
            "400000-900000 rw-p 00200000 fe:00 77  /usr/bin/weir",
            "900000-f00000 r-xp 00200000 fe:00 78  /usr/lib/libc.so.6",
        ];
        assert!(others.into_iter().all(|line| of(line).is_none()));
    }

    #[test]
    fn split_parts_are_found_whole_and_relocated_constants_are_left_alone() {
        let maps = [
            "100000-101000 r--p 00000000 fe:00 77  /usr/bin/weir",
            "101000-200000 r--p 00001000 fe:00 77  /usr/bin/weir",
            "300000-401000 r-xp 00100000 fe:00 77  /usr/bin/weir",
            "401000-900000 r-xp 00201000 fe:00 77  /usr/bin/weir",
            "900000-a00000 r--p 00700000 fe:00 77  /usr/bin/weir",
            "a00000-b00000 r-xp 00000000 fe:00 78  /usr/lib/libc.so.6",
        ];
        let of = |lines: &[&str]| Program::in_maps(&lines.join("\n"), 0x500000);
        assert_eq!(of(&maps), Some(Program { code: 0x300000..0x900000, constants: 0x100000..0x200000 }));
        assert_eq!(of(&maps[2..]), Some(Program { code: 0x300000..0x900000, constants: 0..0 }));
    }

    #[test]
    fn the_program_runs_on_while_its_pages_change_size() {
        let before = Program::find().unwrap();
        for change in [use_small_pages, use_huge_pages, use_small_pages] {
            change();
            assert_eq!(Program::find().as_ref(), Some(&before));
        }
    }
}
