//! A call that waits for its parts, and its reply.

use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use smallvec::SmallVec;
use weir_core::slot;
use weir_device::Reader;
use weir_host::Instant;
use weir_rpc::Responder;
use weir_wire::node::{Class, Gather, NodeError, Read, Served};

use crate::cache::FlashCache;

/// Where a call's slots go.
pub enum Answer {
    Read(Responder<Read>),
    Gather(Responder<Gather>),
    Task(oneshot::Sender<Result<Vec<u8>, NodeError>>),
}

/// A place in the reply to a call.
#[derive(Clone, Copy)]
pub struct Place {
    pub call: usize,
    pub nth: usize,
}

pub struct Call {
    /// The thread that has the caller's connection, unless this one has.
    pub reader: Option<Rc<Reader>>,
    answer: Answer,
    class: Class,
    arrived: Instant,
    places: SmallVec<[Bytes; 2]>,
    /// The places that are still empty, and one more until all have been added.
    waits: u32,
    first_error: Option<(usize, NodeError)>,
    slots: u32,
    hits: u32,
    misses: u32,
}

impl Answer {
    pub fn refuse(self, error: NodeError) {
        self.send(Err(error), &mut []);
    }

    fn send(self, outcome: Result<Served, NodeError>, slots: &mut [Bytes]) {
        match self {
            Self::Read(responder) => responder.reply_with_parts(outcome, slots),
            Self::Gather(responder) => responder.reply_with_parts(outcome, slots),
            Self::Task(task) => drop(task.send(outcome.map(|_| slots.concat()))),
        }
    }
}

impl Call {
    pub fn new(answer: Answer, class: Class, arrived: Instant, reader: Option<Rc<Reader>>) -> Self {
        let (places, first_error, slots, hits, misses) = Default::default();
        Self { reader, answer, class, arrived, places, waits: 1, first_error, slots, hits, misses }
    }

    /// Counts one of its reads.
    pub fn count(&mut self, slots: u32, is_miss: bool) {
        self.slots += slots;
        *(if is_miss { &mut self.misses } else { &mut self.hits }) += 1;
    }

    /// The cache did not have what its index said.
    pub fn count_stale_hit(&mut self) {
        if self.hits > 0 {
            (self.hits, self.misses) = (self.hits - 1, self.misses + 1);
        }
    }

    pub fn add_place(&mut self) -> usize {
        self.waits += 1;
        self.places.push(Bytes::new());
        self.places.len() - 1
    }

    pub fn fill_place(&mut self, nth: usize, slots: Result<Bytes, NodeError>) {
        match slots {
            Ok(slots) => self.places[nth] = slots,
            Err(_) if self.first_error.is_some_and(|(earlier, _)| earlier < nth) => {}
            Err(error) => self.first_error = Some((nth, error)),
        }
    }

    /// Returns whether that was the last.
    pub fn end_wait(&mut self) -> bool {
        self.waits -= 1;
        self.waits == 0
    }

    pub fn reply(mut self, cache: &FlashCache, now: Instant) {
        if let Some((_, error)) = self.first_error {
            return self.answer.refuse(error);
        }
        let slots = self.places.iter().map(|slots| slot::count(slots)).sum::<u32>();
        assert_eq!(slots, self.slots, "a reply has all the slots that were asked for");
        let served = Served { used_spindle: self.misses > 0, took: now - self.arrived };
        if self.class == Class::Client {
            cache.hits.update(|hits| hits + u64::from(self.hits));
            cache.misses.update(|misses| misses + u64::from(self.misses));
            if !matches!(self.answer, Answer::Gather(_)) {
                cache.benefit.borrow_mut().note_read(slots, served.used_spindle, served.took);
            }
        }
        self.answer.send(Ok(served), &mut self.places);
    }
}
