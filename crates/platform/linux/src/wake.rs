//! Wakers, and the queue of tasks that they have made ready.
//!
//! A waker is only two numbers, its loop's and its task's, so copying or dropping one touches no memory and
//! waking on the loop's own thread takes no atomic instruction. One that outlives its task may wake the next task
//! to have that number, which is harmless: any future may be polled for nothing.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::task::{RawWaker, RawWakerVTable, Waker};

use crate::mailbox::{self, LoopId};
use crate::tasks::TaskId;

const _: () = assert!(usize::BITS == 64, "a waker's two numbers are packed into a pointer");

thread_local!(static READY: RefCell<Ready> = const { RefCell::new(Ready::new(None)) });

/// The queue of ready tasks, which holds each task at most once.
struct Ready {
    owner: Option<LoopId>,
    queue: VecDeque<TaskId>,
    is_queued: Vec<bool>,
}

impl Ready {
    const fn new(owner: Option<LoopId>) -> Self {
        Self { owner, queue: VecDeque::new(), is_queued: Vec::new() }
    }

    fn push(&mut self, task: TaskId) {
        if self.is_queued.len() <= task.index() {
            self.is_queued.resize(task.index() + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[task.index()], true) {
            self.queue.push_back(task);
        }
    }
}

/// From now on, this thread runs the tasks of `owner`.
pub fn adopt(owner: LoopId) {
    READY.set(Ready::new(Some(owner)));
}

pub fn make_ready(task: TaskId) {
    READY.with_borrow_mut(|ready| ready.push(task));
}

/// Takes the next ready task. Tasks come in the order in which they were woken.
pub fn next_ready() -> Option<TaskId> {
    READY.with_borrow_mut(|ready| {
        ready.queue.pop_front().inspect(|task| ready.is_queued[task.index()] = false)
    })
}

pub fn any_ready() -> bool {
    READY.with_borrow(|ready| !ready.queue.is_empty())
}

pub fn waker(owner: LoopId, task: TaskId) -> Waker {
    let numbers = (owner.0 as usize) << u32::BITS | task.index();
    // SAFETY: the functions never follow the pointer, own nothing, and may be called on any thread.
    unsafe { Waker::new(std::ptr::without_provenance(numbers), &FUNCTIONS) }
}

static FUNCTIONS: RawWakerVTable =
    RawWakerVTable::new(|numbers| RawWaker::new(numbers, &FUNCTIONS), wake, wake, |_| {});

fn wake(numbers: *const ()) {
    let (owner, task) = (LoopId((numbers.addr() >> u32::BITS) as u32), TaskId(numbers.addr() as u32));
    let is_here = READY.try_with(|ready| {
        let mut ready = ready.borrow_mut();
        (ready.owner == Some(owner)).then(|| ready.push(task)).is_some()
    });
    if is_here != Ok(true) {
        mailbox::post(owner, task);
    }
}
