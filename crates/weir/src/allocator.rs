//! mimalloc, behind stacks of spare blocks for the thread that runs a role.
//!
//! mimalloc hands out every block of a page before it reuses one that was freed, so a request's buffers and futures
//! keep moving through memory that has left the processor's cache. From a stack, each gets what the last has just
//! used. `journal/small-requests.md` has the figures.
//!
//! Invariant: a block that fits a class has that class's whole size, whichever thread allocated it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

// Built without transparent huge pages, which would count 2 MiB for each arena that an idle node has touched.
use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 32 << 10;
/// A stack's bounds. All of them together hold 1.75 MiB at most.
const MAX_SPARE_BLOCKS: usize = 64;
const MAX_SPARE_BYTES: usize = 64 << 10;
const BETWEEN_PURGES: Duration = Duration::from_secs(2);
const CLASSES: usize = Class::for_bytes(LARGEST_BYTES).index + 1;

thread_local!(static STACKS: [Stack; CLASSES] = const { [const { Stack::without_room() }; CLASSES] });

pub struct Allocator;

/// The spares are never given back, so this is for a thread that lasts as long as the process.
pub fn keep_spares_on_this_thread() {
    for class in (ALIGNMENT..=LARGEST_BYTES).step_by(ALIGNMENT).map(Class::for_bytes) {
        let room = MAX_SPARE_BLOCKS.min(MAX_SPARE_BYTES / class.bytes);
        STACKS.with(|stacks| stacks[class.index].room.set(room));
    }
}

/// mimalloc returns memory that has been free for a second, but looks for it only when more is freed. So a process that
/// falls idle would keep what its last burst took.
pub fn keep_returning_free_memory() {
    let purge = || loop {
        std::thread::sleep(BETWEEN_PURGES);
        // SAFETY: any thread may call it at any time. This one has next to no heap of its own to go through.
        unsafe { libmimalloc_sys::mi_collect(false) };
    };
    // Without the thread, the memory is only kept for longer.
    let _ = std::thread::Builder::new().name("purger".into()).spawn(purge);
}

/// Sizes are rounded up as mimalloc would: to the alignment, and in four steps for each doubling.
#[derive(Clone, Copy)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::for_bytes(layout.size()))
    }

    /// Nobody may allocate zero `bytes`.
    const fn for_bytes(bytes: usize) -> Self {
        let last = bytes - 1;
        let doublings = ((last / ALIGNMENT) | 4).ilog2() as usize - 2;
        let steps = (last / ALIGNMENT) >> doublings;
        Self { index: 4 * doublings + steps, bytes: ((steps + 1) * ALIGNMENT) << doublings }
    }
}

/// What mimalloc is asked for.
fn rounded(layout: Layout) -> Layout {
    Class::of(layout).and_then(|class| Layout::from_size_align(class.bytes, ALIGNMENT).ok()).unwrap_or(layout)
}

/// Each block begins with the address of the one below it.
struct Stack {
    top: Cell<*mut u8>,
    room: Cell<usize>,
}

impl Stack {
    const fn without_room() -> Self {
        Self { top: Cell::new(std::ptr::null_mut()), room: Cell::new(0) }
    }

    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` wrote an address there, and the block has been ours since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.update(|room| room + 1);
        Some(block)
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// The block is of this stack's class, and nobody uses it any more.
    unsafe fn push(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else { return false };
        // SAFETY: the smallest class is large enough for an address, and aligned for one.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        self.room.set(room);
        true
    }
}

// SAFETY: every block comes from mimalloc with its `rounded` layout, and goes back to it with the same. Meanwhile it
// is either in use or on one stack, for layouts that are rounded alike. The stacks neither allocate nor unwind.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let spare = Class::of(layout).and_then(|class| STACKS.with(|stacks| stacks[class.index].pop()));
        // SAFETY: rounding up makes no size zero.
        spare.unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for `alloc`.
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up the block, and names the layout that it was allocated for.
        unsafe {
            if !Class::of(layout).is_some_and(|class| STACKS.with(|stacks| stacks[class.index].push(block))) {
                MiMalloc.dealloc(block, rounded(layout));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block, and for `bytes` with its alignment.
        unsafe {
            let resized = Layout::from_size_align_unchecked(bytes, layout.align());
            if Class::of(layout).is_none() && Class::of(resized).is_none() {
                return MiMalloc.realloc(block, layout, bytes);
            } else if rounded(layout) == rounded(resized) {
                return block;
            }
            let moved = self.alloc(resized);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn a_class_has_one_size_which_is_enough_and_wastes_little() {
        let mut sizes = [None; CLASSES];
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::for_bytes(bytes);
            assert!((bytes..bytes + ALIGNMENT.max(bytes / 4)).contains(&class.bytes), "{bytes}");
            assert_eq!(*sizes[class.index].get_or_insert(class.bytes), class.bytes);
        }
        let held = |bytes: Option<usize>| MAX_SPARE_BYTES.min(MAX_SPARE_BLOCKS * bytes.unwrap());
        assert!(sizes.map(held).iter().sum::<usize>() <= 7 << 18);
    }

    #[test]
    fn the_block_that_was_freed_last_is_the_next_to_be_used() {
        keep_spares_on_this_thread();
        let (one, other) = black_box((vec![1u8; 4100], vec![2u8; 4200]));
        let freed_last = other.as_ptr();
        drop((one, other));
        let next = black_box(vec![3u8; 4300]);
        assert_eq!(next.as_ptr(), freed_last);
    }

    #[test]
    fn blocks_keep_their_contents_while_others_grow_shrink_and_cross_threads() {
        keep_spares_on_this_thread();
        let mut blocks = std::thread::spawn(|| vec![vec![0u8]; 200]).join().unwrap();
        for round in 1..=20_000usize {
            let nth = round * 7 % blocks.len();
            let block = &mut blocks[nth];
            assert!(block[1..].iter().all(|&byte| byte == nth as u8));
            block.resize(1 + round * round % (8 << (round % 14)), nth as u8);
            block.shrink_to_fit();
        }
        assert!(black_box(vec![0u8; 100]).iter().all(|&byte| byte == 0));
        std::thread::spawn(move || drop(blocks)).join().unwrap();
    }
}
