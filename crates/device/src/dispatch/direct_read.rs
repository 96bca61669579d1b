//! A client's read that goes to the device at once, because no other client waits and the device has room for it.
//!
//! The scheduler would issue it next anyway. This way it is in no queue, and the reader's own task waits for the
//! device, where a queued read passes through the dispatcher's task on its way down and again on its way back.

use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::BytesMut;
use futures::FutureExt;
use weir_host::Instant;
use weir_host::device::Completion;
use weir_wire::node::Class;

use super::Dispatcher;
use crate::scheduler::Op;

pub struct DirectRead<'a> {
    dispatcher: &'a Rc<Dispatcher>,
    issue: Issue,
    /// Absent once it has completed.
    completion: Option<Completion<BytesMut>>,
    /// Its key among the dispatcher's `direct_readers`, once it has had to wait.
    reader: Option<usize>,
}

#[derive(Clone, Copy)]
struct Issue {
    lane: usize,
    bytes: u64,
    at: Instant,
}

impl<'a> DirectRead<'a> {
    /// Returns nothing if the read must be queued.
    pub fn try_issue(
        dispatcher: &'a Rc<Dispatcher>,
        class: Class,
        offset: u64,
        bytes: usize,
    ) -> Option<Self> {
        let lane = dispatcher.lane_for(Op::Read, class);
        if !dispatcher.schedulers.borrow_mut().get_mut(lane)?.try_issue_direct(class, bytes as u64) {
            return None;
        }
        let issue = Issue { lane, bytes: bytes as u64, at: dispatcher.host.now() };
        dispatcher.count_issue(issue.at);
        let target = dispatcher.target.borrow();
        let completion = target.as_ref().expect("a closed device has no scheduler").read(offset, bytes);
        Some(Self { dispatcher, issue, completion: Some(completion), reader: None })
    }
}

impl Future for DirectRead<'_> {
    type Output = io::Result<BytesMut>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let dispatcher = self.dispatcher;
        dispatcher.health.check()?;
        let completion = self.completion.as_mut().expect("a future is not polled after its end");
        if let Poll::Ready(result) = completion.poll_unpin(cx) {
            self.completion = None;
            self.issue.complete(dispatcher, &result);
            return Poll::Ready(result);
        }
        let mut readers = dispatcher.direct_readers.borrow_mut();
        match self.reader {
            Some(key) => readers[key].clone_from(cx.waker()),
            None => self.reader = Some(readers.insert(cx.waker().clone())),
        }
        Poll::Pending
    }
}

impl Drop for DirectRead<'_> {
    /// A read that is given up is still at the device, and keeps its place in the window until it has completed.
    fn drop(&mut self) {
        if let Some(key) = self.reader {
            self.dispatcher.direct_readers.borrow_mut().remove(key);
        }
        if let Some(completion) = self.completion.take() {
            let (dispatcher, issue) = (self.dispatcher.clone(), self.issue);
            self.dispatcher.host.spawn(async move { issue.complete(&dispatcher, &completion.await) });
        }
    }
}

impl Issue {
    fn complete(self, dispatcher: &Dispatcher, result: &io::Result<BytesMut>) {
        let now = dispatcher.host.now();
        dispatcher.count_completion(Op::Read, self.bytes, result, now);
        match dispatcher.schedulers.borrow_mut().get_mut(self.lane) {
            Some(scheduler) => {
                scheduler.complete_direct(self.bytes, self.at, now);
                if scheduler.has_waiting() {
                    dispatcher.pushed.raise();
                }
            }
            // The device has failed, and a retry may be waiting for this.
            None => dispatcher.health.changed.raise(),
        }
    }
}
