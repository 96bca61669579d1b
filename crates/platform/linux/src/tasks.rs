//! The tasks that a loop has spawned.

use std::cell::RefCell;
use std::task::Context;

use futures::future::LocalBoxFuture;
use slab::Slab;

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_BYTES: usize = 2048;

type Task = LocalBoxFuture<'static, ()>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TaskId(pub u32);

impl TaskId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A task is taken out while it runs, since it may spawn others.
#[derive(Default)]
pub struct Tasks(RefCell<Slab<Option<Task>>>);

impl Tasks {
    pub fn add(&self, task: Task) -> TaskId {
        self.insert(Some(task))
    }

    /// Reserves a task number for a future that its owner polls by itself.
    pub fn reserve(&self) -> TaskId {
        self.insert(None)
    }

    fn insert(&self, task: Option<Task>) -> TaskId {
        TaskId(self.0.borrow_mut().insert(task).try_into().expect("memory runs out before numbers do"))
    }

    /// Has the processor fetch a task's state into its cache, all at once. Polling would fetch one line after another.
    pub fn prefetch(&self, id: TaskId) {
        if let Some(Some(task)) = self.0.borrow().get(id.index()) {
            let (start, bytes) = ((&raw const **task).cast::<u8>(), size_of_val(&**task));
            for offset in (0..bytes.min(MAX_PREFETCHED_BYTES)).step_by(CACHE_LINE_BYTES) {
                prefetch_line(start.wrapping_add(offset));
            }
        }
    }

    /// Polls a task, unless it has ended.
    pub fn poll(&self, id: TaskId, cx: &mut Context<'_>) {
        let Some(mut task) = self.0.borrow_mut().get_mut(id.index()).and_then(Option::take) else { return };
        if task.as_mut().poll(cx).is_ready() {
            self.0.borrow_mut().remove(id.index());
        } else {
            self.0.borrow_mut()[id.index()] = Some(task);
        }
    }

    /// Drops every task, and those that are spawned as it does so.
    pub fn clear(&self) {
        while !self.0.take().is_empty() {}
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it is only a hint, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
