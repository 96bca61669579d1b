//! Who waits for a request: a task, or a batch of reads that have none.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use bytes::BytesMut;
use futures::channel::oneshot;
use weir_host::Signal;

pub enum Outcome {
    /// The request succeeded. This holds the bytes of a read, and is empty for other requests.
    Done(BytesMut),
    Failed(io::Error),
    /// A read was merged with others and failed. The fault may lie outside its own range.
    MergedReadFailed,
}

/// Dropping it tells the waiter that the device has failed.
pub enum Waiter {
    Task(oneshot::Sender<Outcome>),
    Batch(Ticket),
}

/// The reads that have ended, on any number of devices. Each has its caller's key, and its bytes unless it has failed.
#[derive(Default)]
pub struct Arrivals {
    ended: RefCell<VecDeque<(usize, Option<BytesMut>)>>,
    added: Signal,
}

/// A read's claim to a place among the arrivals, which it takes when it is dropped. So each read arrives exactly once.
pub struct Ticket {
    arrivals: Rc<Arrivals>,
    key: usize,
    bytes: Option<BytesMut>,
}

impl Waiter {
    pub fn tell(self, outcome: Outcome) {
        match (self, outcome) {
            (Self::Task(task), outcome) => drop(task.send(outcome)),
            (Self::Batch(mut ticket), Outcome::Done(bytes)) => ticket.bytes = Some(bytes),
            (Self::Batch(_), _) => {}
        }
    }
}

impl Arrivals {
    pub fn ticket(self: &Rc<Self>, key: usize) -> Ticket {
        Ticket { arrivals: self.clone(), key, bytes: None }
    }

    pub fn pop(&self) -> Option<(usize, Option<BytesMut>)> {
        self.ended.borrow_mut().pop_front()
    }

    /// Waits until there is one to [pop](Self::pop).
    pub async fn any(&self) {
        self.added.until(|| !self.ended.borrow().is_empty()).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.arrivals.ended.borrow_mut().push_back((self.key, self.bytes.take()));
        self.arrivals.added.raise();
    }
}
