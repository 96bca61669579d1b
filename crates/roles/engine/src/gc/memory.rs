//! A job's part of the gateway's memory. One that waits far back for its turn reads nothing, and leaves the memory to others.

use std::cell::{Cell, RefCell};

use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::Signal;

pub struct Memory<'a> {
    all: &'a Semaphore,
    mebibytes: u32,
    permit: RefCell<Option<SemaphorePermit<'a>>>,
    is_in_use: Cell<bool>,
    used: Signal,
}

impl<'a> Memory<'a> {
    /// Each permit of `all` is a mebibyte.
    pub async fn reserve(all: &'a Semaphore, mebibytes: u32) -> Self {
        let (permit, is_in_use, used) = Default::default();
        let memory = Self { all, mebibytes, permit, is_in_use, used };
        memory.hold().await;
        memory
    }

    async fn hold(&self) {
        if self.permit.borrow().is_none() {
            let permit = self.all.acquire_many(self.mebibytes).await.expect("the semaphore is never closed");
            self.permit.replace(Some(permit));
        }
    }

    pub fn lend_unless_in_use(&self) {
        self.permit.borrow_mut().take_if(|_| !self.is_in_use());
    }

    /// From now on the job may read its sources.
    pub async fn put_to_use(&self) {
        self.hold().await;
        self.is_in_use.set(true);
        self.used.raise();
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use.get()
    }

    pub async fn until_in_use(&self) {
        self.used.until(|| self.is_in_use()).await;
    }
}
