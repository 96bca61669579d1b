//! The tasks that a loop has spawned.

use std::cell::RefCell;
use std::task::Context;

use futures::future::LocalBoxFuture;
use slab::Slab;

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
