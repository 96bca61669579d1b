//! Who waits for a request: a task, or a batch of reads that have none.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use bytes::BytesMut;
use futures::channel::oneshot;
use weir_host::Signal;

use crate::reader::{Check, Reader};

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

/// The reads that have ended, on any number of devices. Each has its caller's key.
#[derive(Default)]
pub struct Arrivals {
    ended: RefCell<VecDeque<(usize, Arrival)>>,
    added: Signal,
}

#[derive(Default)]
pub enum Arrival {
    /// The read has failed, or its check has.
    #[default]
    Failed,
    Unchecked(BytesMut),
    Checked(BytesMut),
}

/// A read's claim to a place among the arrivals, which it takes when it is dropped. So each read arrives exactly once.
pub struct Ticket {
    arrivals: Rc<Arrivals>,
    key: usize,
    arrival: Arrival,
    reader: Option<(Rc<Reader>, Check)>,
    /// Whether the read has been given to that reader, so that any bytes which it yields have passed the check.
    has_used_reader: bool,
}

impl Waiter {
    pub fn tell(self, outcome: Outcome) {
        match (self, outcome) {
            (Self::Task(task), outcome) => drop(task.send(outcome)),
            (Self::Batch(mut ticket), Outcome::Done(bytes)) => {
                ticket.arrival = match ticket.has_used_reader {
                    true if bytes.is_empty() => Arrival::Failed,
                    true => Arrival::Checked(bytes),
                    false => Arrival::Unchecked(bytes),
                }
            }
            (Self::Batch(_), _) => {}
        }
    }

    /// The caller must have this reader make the whole read.
    pub fn take_reader(&mut self) -> Option<(Rc<Reader>, Check)> {
        let Self::Batch(ticket) = self else { return None };
        let reader = ticket.reader.take().filter(|(reader, _)| !reader.has_ended())?;
        ticket.has_used_reader = true;
        Some(reader)
    }

    pub fn has_used_reader(&self) -> bool {
        matches!(self, Self::Batch(ticket) if ticket.has_used_reader)
    }
}

impl Arrivals {
    /// The `reader` makes the read and its check, unless the read is merged with others or cut into slices.
    pub fn ticket(self: &Rc<Self>, key: usize, reader: Option<(Rc<Reader>, Check)>) -> Ticket {
        Ticket { arrivals: self.clone(), key, arrival: Arrival::Failed, reader, has_used_reader: false }
    }

    pub fn pop(&self) -> Option<(usize, Arrival)> {
        self.ended.borrow_mut().pop_front()
    }

    /// Waits until there is one to [pop](Self::pop).
    pub async fn any(&self) {
        self.added.until(|| !self.ended.borrow().is_empty()).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.arrivals.ended.borrow_mut().push_back((self.key, std::mem::take(&mut self.arrival)));
        self.arrivals.added.raise();
    }
}
