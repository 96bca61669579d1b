//! Stacks of spare blocks of memory, in front of the allocator, for threads that run an event loop.
//!
//! mimalloc hands out every block of a page before it reuses one that was freed, so a request's buffers and futures
//! keep moving through memory that has left the processor's cache. From a stack, each gets what the last has just
//! used. `journal/cache-misses.md` has the figures.
//!
//! Invariant: a block that fits a class has that class's whole size, whichever thread allocated it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

const ALIGNMENT: usize = 16;
/// This holds a request of 128 KiB as slots.
const LARGEST_BYTES: usize = 160 << 10;
/// These bound each stack. All of a thread's stacks together hold less than 8 MiB.
const MAX_SPARE_BLOCKS: usize = 126;
const MAX_SPARE_BYTES: usize = 192 << 10;
const LEAST_SPARE_BLOCKS: usize = 4;
const CLASSES: usize = Class::for_bytes(LARGEST_BYTES).index + 1;

type Stacks = [Stack; CLASSES];

// The stacks themselves take 49 KiB, which every thread would have to clear and keep. So only a loop's thread has any.
thread_local!(static STACKS: Cell<Option<NonNull<Stacks>>> = const { Cell::new(None) });

#[inline]
fn with_stack<T>(class: Class, work: impl FnOnce(&Stack) -> T) -> Option<T> {
    // SAFETY: the stacks live until this thread takes them out, which no `work` does.
    STACKS.get().map(|stacks| work(&unsafe { stacks.as_ref() }[class.index]))
}

/// An allocator with the stacks in front of it. The stacks belong to the process's global allocator, so this type is
/// of use only as that.
pub struct WithSpareBlocks<A>(A);

impl<A> WithSpareBlocks<A> {
    /// # Safety
    ///
    /// The result must be the global allocator.
    pub const unsafe fn new(below: A) -> Self {
        Self(below)
    }
}

/// Frees this thread's spare blocks, and has it keep new ones from now on. A spare block keeps its whole page of the
/// allocator in memory, so this should be repeated now and then.
pub fn renew() {
    let stacks = take_emptied().unwrap_or_else(|| {
        let stacks = Box::new([const { Stack::without_room() }; CLASSES]);
        Class::all().for_each(|class| stacks[class.index].limit.set(class.most_spares()));
        stacks
    });
    STACKS.set(Some(NonNull::from(Box::leak(stacks))));
}

/// Frees this thread's spare blocks, and keeps no more.
pub fn release() {
    take_emptied();
}

fn take_emptied() -> Option<Box<Stacks>> {
    // SAFETY: `renew` has leaked the box, and the thread has just given up the only pointer to it.
    let stacks = unsafe { Box::from_raw(STACKS.take()?.as_ptr()) };
    for class in Class::all() {
        while let Some(block) = stacks[class.index].pop() {
            // SAFETY: the global allocator made the block for this class, and nothing else has it.
            unsafe { std::alloc::dealloc(block, class.layout()) };
        }
    }
    Some(stacks)
}

/// A size class. Sizes are rounded up as mimalloc would round them: to the alignment, and in four steps for each
/// doubling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::for_bytes(layout.size()))
    }

    /// Returns the class for `bytes`, which must not be zero.
    #[inline]
    const fn for_bytes(bytes: usize) -> Self {
        let last = bytes - 1;
        let doublings = ((last / ALIGNMENT) | 4).ilog2() as usize - 2;
        let steps = (last / ALIGNMENT) >> doublings;
        Self { index: 4 * doublings + steps, bytes: ((steps + 1) * ALIGNMENT) << doublings }
    }

    fn most_spares(self) -> usize {
        (MAX_SPARE_BYTES / self.bytes).clamp(LEAST_SPARE_BLOCKS, MAX_SPARE_BLOCKS)
    }

    fn all() -> impl Iterator<Item = Self> {
        let next = |class: &Self| (class.bytes < LARGEST_BYTES).then(|| Self::for_bytes(class.bytes + 1));
        std::iter::successors(Some(Self::for_bytes(1)), next)
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes, ALIGNMENT).expect("a class is small")
    }
}

/// Returns the layout that the underlying allocator is asked for.
#[inline]
fn rounded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

/// A stack of spare blocks. It never touches them, since one that has lain for a turn would have to be waited for.
#[repr(C)]
struct Stack {
    count: Cell<usize>,
    limit: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_SPARE_BLOCKS],
}

impl Stack {
    const fn without_room() -> Self {
        Self {
            count: Cell::new(0),
            limit: Cell::new(0),
            blocks: [const { Cell::new(std::ptr::null_mut()) }; _],
        }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        Some(self.blocks[self.count.get()].get())
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    ///
    /// The block must be of this stack's class, and no longer in use.
    #[inline]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let has_room = self.count.get() < self.limit.get();
        if has_room {
            self.blocks[self.count.replace(self.count.get() + 1)].set(block);
        }
        has_room
    }
}

// SAFETY: every block comes from the allocator below with its `rounded` layout, and goes back to it with the same.
// Meanwhile it is either in use or on one stack, for layouts that are rounded alike. The stacks do not allocate.
unsafe impl<A: GlobalAlloc> GlobalAlloc for WithSpareBlocks<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let spare = Class::of(layout).and_then(|class| with_stack(class, Stack::pop)?);
        // SAFETY: rounding up makes no size zero.
        spare.unwrap_or_else(|| unsafe { self.0.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding up makes no size zero.
        unsafe { self.0.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up the block, and names the layout that it was allocated for.
        unsafe {
            if Class::of(layout).and_then(|class| with_stack(class, |stack| stack.push(block))) != Some(true)
            {
                self.0.dealloc(block, rounded(layout));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the block is valid, and that `bytes` is valid with its alignment.
        unsafe {
            let resized = Layout::from_size_align_unchecked(bytes, layout.align());
            match (Class::of(layout), Class::of(resized)) {
                (None, None) => return self.0.realloc(block, layout, bytes),
                (before, after) if before == after => return block,
                _ => {}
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
    use std::alloc::System;
    use std::hint::black_box;

    use super::*;

    #[global_allocator]
    // SAFETY: it is the global allocator.
    static ALLOCATOR: WithSpareBlocks<System> = unsafe { WithSpareBlocks::new(System) };

    #[test]
    fn a_class_has_one_size_which_is_enough_and_wastes_little() {
        let all: Vec<_> = Class::all().collect();
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::for_bytes(bytes);
            assert!((bytes..bytes + ALIGNMENT.max(bytes / 4)).contains(&class.bytes), "{bytes}");
            assert_eq!(all[class.index], class);
        }
        let held = |class: &Class| class.most_spares() * class.bytes;
        assert!(all.iter().map(held).sum::<usize>() < 8 << 20);
    }

    #[test]
    fn the_block_that_was_freed_last_is_the_next_to_be_used_until_the_spares_are_released() {
        renew();
        let (one, other) = black_box((vec![1u8; 4100], vec![2u8; 4200]));
        let freed_last = other.as_ptr();
        drop((one, other));
        let next = black_box(vec![3u8; 4300]);
        assert_eq!(next.as_ptr(), freed_last);
        drop(next);
        release();
        drop(black_box(vec![4u8; 4300]));
        assert!(STACKS.get().is_none());
    }

    #[test]
    fn blocks_keep_their_contents_while_others_grow_shrink_and_cross_threads() {
        let mut blocks = std::thread::spawn(|| vec![vec![0u8]; 200]).join().unwrap();
        for round in 0..20_000usize {
            if round % 1000 == 0 {
                renew();
            }
            let nth = round * 7 % blocks.len();
            let block = &mut blocks[nth];
            assert!(block[1..].iter().all(|&byte| byte == nth as u8));
            block.resize(1 + round * round % (8 << (round % 14)), nth as u8);
            block.shrink_to_fit();
        }
        assert!(black_box(vec![0u8; 100]).iter().all(|&byte| byte == 0));
        std::thread::spawn(move || drop(blocks)).join().unwrap();
        release();
    }
}
