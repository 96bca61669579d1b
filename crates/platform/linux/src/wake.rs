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

/// The queues of ready tasks, which hold each task at most once.
struct Ready {
    owner: Option<LoopId>,
    queues: [VecDeque<TaskId>; 3],
    tasks: Vec<Standing>,
}

/// Which part of a turn a task runs in.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Work,
    /// These send what the others have queued, so each connection has one send in a turn.
    Last,
    /// No client waits for these, so they run when all that has been sent.
    Behind,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    is_queued: bool,
    stage: Stage,
}

impl Ready {
    const fn new(owner: Option<LoopId>) -> Self {
        Self { owner, queues: [const { VecDeque::new() }; 3], tasks: Vec::new() }
    }

    fn standing(&mut self, task: TaskId) -> &mut Standing {
        if self.tasks.len() <= task.index() {
            self.tasks.resize(task.index() + 1, Standing::default());
        }
        &mut self.tasks[task.index()]
    }

    fn push(&mut self, task: TaskId) {
        let Standing { is_queued, stage } = self.standing(task);
        if !std::mem::replace(is_queued, true) {
            let stage = *stage as usize;
            self.queues[stage].push_back(task);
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

/// This holds from the task's next wake-up on.
pub fn set_stage(task: TaskId, stage: Stage) {
    READY.with_borrow_mut(|ready| ready.standing(task).stage = stage);
}

/// Takes the next ready task of a stage. They come in the order in which they were woken.
pub fn next_ready(stage: Stage) -> Option<TaskId> {
    READY.with_borrow_mut(|ready| {
        ready.queues[stage as usize].pop_front().inspect(|task| ready.tasks[task.index()].is_queued = false)
    })
}

/// Returns the tasks that will most likely run next, in their order.
pub fn upcoming() -> [Option<TaskId>; 2] {
    READY.with_borrow(|Ready { queues: [work, last, _], .. }| {
        std::array::from_fn(|nth| work.get(nth).or_else(|| last.get(nth - work.len())).copied())
    })
}

pub fn count_ready(stage: Stage) -> usize {
    READY.with_borrow(|ready| ready.queues[stage as usize].len())
}

pub fn any_ready() -> bool {
    READY.with_borrow(|ready| ready.queues.iter().any(|queue| !queue.is_empty()))
}

pub fn any_ready_for_clients() -> bool {
    count_ready(Stage::Work) + count_ready(Stage::Last) > 0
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
