//! The tasks that a loop has spawned.

use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::task::Context;

use futures::future::LocalBoxFuture;
use weir_core::prefetch;

/// The state of a task that is larger than this is mostly for its rare paths.
const MAX_PREFETCHED_BYTES: usize = 3 << 10;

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
pub struct Tasks {
    places: RefCell<Vec<Option<Task>>>,
    free: RefCell<Vec<TaskId>>,
}

impl Tasks {
    pub fn add(&self, task: Task) -> TaskId {
        let id = self.reserve();
        self.places.borrow_mut()[id.index()] = Some(task);
        id
    }

    /// Reserves a task number for a future that its owner polls by itself.
    pub fn reserve(&self) -> TaskId {
        self.free.borrow_mut().pop().unwrap_or_else(|| {
            let mut places = self.places.borrow_mut();
            places.push(None);
            TaskId((places.len() - 1).try_into().expect("memory runs out before numbers do"))
        })
    }

    /// Polls a task, unless it has ended.
    pub fn poll(&self, id: TaskId, cx: &mut Context<'_>) {
        let Some(mut task) = self.places.borrow_mut().get_mut(id.index()).and_then(Option::take) else {
            return;
        };
        if task.as_mut().poll(cx).is_ready() {
            self.free.borrow_mut().push(id);
        } else {
            self.places.borrow_mut()[id.index()] = Some(task);
        }
    }

    /// Begins to bring the state of the `next` task into the processor's cache, and the place of the one after it. Most tasks have
    /// slept for a turn or more, and would wait for one line of their state after another.
    pub fn prefetch(&self, [next, second]: [Option<TaskId>; 2]) {
        let places = self.places.borrow();
        let place_of = |id: Option<TaskId>| places.get(id?.index());
        place_of(second).map(std::slice::from_ref).into_iter().for_each(prefetch);
        if let Some(Some(state)) = place_of(next) {
            prefetch(start_of(state));
        }
    }

    /// Drops every task, and those that are spawned as it does so.
    pub fn clear(&self) {
        loop {
            self.free.take();
            if self.places.take().is_empty() {
                return;
            }
        }
    }
}

fn start_of(task: &Task) -> &[MaybeUninit<u8>] {
    let bytes = size_of_val(&**task).min(MAX_PREFETCHED_BYTES);
    // SAFETY: the bytes are the task's own and may hold anything. Nothing runs while they are borrowed.
    unsafe { std::slice::from_raw_parts(std::ptr::from_ref(&**task).cast(), bytes) }
}
