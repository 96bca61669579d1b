//! Answers reads: from the flash cache if it has the slots, and otherwise from the store, promoting on the way.
//!
//! A call is cut into **parts**, each of which lies in one place on one device. All are started as the call arrives, one task
//! checks all that have ended, and the reply is made of the buffers that they were read into. Only what takes milliseconds
//! gets a task: a seek, a wait for another read's promotion, and a part that has failed, which the store reads again to
//! decide what that means.
//!
//! While another thread has the caller's connection, that thread reads and checks the parts, and this one never touches their bytes.
//!
//! Reads take no locks. A slot that is evicted or moved while it is being read fails its checksum, and is read again.

mod call;
mod lookup;
mod misses;
mod promotion;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use slab::Slab;
use smallvec::SmallVec;
use weir_cache::Run;
use weir_core::PieceId;
use weir_core::slot::{self, MAX_STORED_SLOTS, bytes_of};
use weir_device::{Arrival, Arrivals, Check, Device, Priority, Reader};
use weir_host::Host;
use weir_wire::node::{Class, Flow, MAX_CALL_SLOTS, NodeError, Read};

pub use self::call::Answer;
use self::call::{Call, Place};
use self::lookup::Found;
use self::promotion::Fetch;
use crate::cache::{FlashCache, Shard};
use crate::format::Mask;
use crate::store::{Admitted, Store};

pub struct Reads {
    host: Host,
    cache: Rc<FlashCache>,
    /// The store's admission bounds both of these.
    calls: RefCell<Slab<Call>>,
    parts: RefCell<Slab<Part>>,
    arrivals: Rc<Arrivals>,
}

/// Consecutive slots that a device is reading.
struct Part {
    place: Place,
    store: Rc<Store>,
    piece: PieceId,
    slots: Range<u32>,
    who: Priority,
    /// Where in the cache they are, unless they come from the store.
    cached: Option<(Rc<Shard>, Run)>,
    _admitted: Admitted,
}

fn slots_of(read: &Read) -> Range<u32> {
    read.at..read.at + read.count
}

fn priority_of(read: &Read) -> Priority {
    Priority { class: read.class, flow: read.flow }
}

/// Only a lone read may be empty.
fn are_valid(reads: &[Read], answer: &Answer) -> bool {
    let least = u32::from(matches!(answer, Answer::Gather(_)));
    let is_valid =
        |read: &Read| read.count >= least && read.at <= MAX_STORED_SLOTS && read.class == reads[0].class;
    let slots = reads.iter().map(|read| read.count).fold(0, u32::saturating_add);
    !reads.is_empty() && slots <= MAX_CALL_SLOTS && reads.iter().all(is_valid)
}

impl Reads {
    pub fn new(host: &Host, cache: &Rc<FlashCache>) -> Rc<Self> {
        let (calls, parts, arrivals) = Default::default();
        Rc::new(Self { host: host.clone(), cache: cache.clone(), calls, parts, arrivals })
    }

    pub async fn finish_for_ever(self: Rc<Self>) {
        loop {
            self.arrivals.any().await;
            self.finish_arrived();
        }
    }

    /// Returns the slots in one buffer, for a caller that looks into them.
    pub async fn read(self: Rc<Self>, store: Rc<Store>, read: Read) -> Result<Vec<u8>, NodeError> {
        let (done, slots) = oneshot::channel();
        self.serve(&store, &[read], Answer::Task(done), None);
        slots.await.unwrap_or(Err(NodeError::DiskFailed))
    }

    /// Answers with the slots of all the reads in order, or with the error of the first that fails.
    pub fn serve(
        self: &Rc<Self>,
        store: &Rc<Store>,
        reads: &[Read],
        answer: Answer,
        reader: Option<Rc<Reader>>,
    ) {
        if !are_valid(reads, &answer) {
            return answer.refuse(NodeError::Invalid);
        }
        // Every read is looked up before any is promoted, so that none waits for another's promotion.
        let found: SmallVec<[_; 1]> = reads.iter().map(|&read| Found::in_cache(&self.cache, read)).collect();
        let arrived = self.host.recently();
        if !found.iter().any(|found| found.awaits_fill(store)) {
            return self.start(store, found, Call::new(answer, reads[0].class, arrived, reader));
        }
        let (this, store) = (self.clone(), store.clone());
        let call = Call::new(answer, reads[0].class, arrived, reader);
        self.host.spawn(async move {
            let mut found = found;
            join_all(found.iter_mut().map(|found| found.wait_for_fill(&this.host, &store))).await;
            found.iter_mut().for_each(Found::look_again);
            this.start(&store, found, call);
        });
    }

    fn start(self: &Rc<Self>, store: &Rc<Store>, found: SmallVec<[Found; 1]>, call: Call) {
        let call = self.calls.borrow_mut().insert(call);
        let (reads, mut misses) = (found.len(), Vec::new());
        for Found { read, shard, runs, has_waited } in found {
            // If a read that has waited still needs the spindle, its slots are so hot that more clients ask for them the
            // longer it takes. So it gets a quiet flow's priority, and the read that it has waited for shares its seek.
            let read =
                Read { flow: Flow { is_quiet: read.flow.is_quiet || has_waited, ..read.flow }, ..read };
            let (mut rest, mut is_miss) = (slots_of(&read), has_waited);
            // A merge's reads share one seek, and what lies between two of them is read anyway.
            let usable = shard.as_ref().filter(|_| read.class != Class::Background || misses.is_empty());
            while let Some((shard, run)) = usable.zip(lookup::first_stretch(&runs, &rest)) {
                let (device, offset) = shard.locate(run.address);
                self.start_part(
                    call,
                    store,
                    &read,
                    run.indices(),
                    Some((shard.clone(), run)),
                    (device, offset),
                );
                rest.start = run.end();
            }
            // The seek is what costs, so once the store is needed, whatever the cache has further on is ignored.
            if !rest.is_empty() || read.count == 0 {
                let fetch = Fetch::plan(&self.host, &self.cache, store, read, shard, rest.clone());
                is_miss |= fetch.needs_spindle;
                let start = |slots, device: &Device, offset| {
                    self.start_part(call, store, &read, slots, None, (device, offset))
                };
                if fetch.promotes() || !store.locate_on_quick_devices(read.piece, rest, start) {
                    misses.push((self.add_place(call), fetch));
                }
            }
            self.calls.borrow_mut()[call].count(read.count, is_miss);
        }
        if !misses.is_empty() {
            self.host.spawn(self.clone().read_misses(store.clone(), misses, reads));
        }
        // What a device has read on the spot is checked while it is in the processor's cache.
        self.finish_arrived();
        self.end_wait(call);
    }

    fn start_part(
        &self,
        call: usize,
        store: &Rc<Store>,
        read: &Read,
        slots: Range<u32>,
        cached: Option<(Rc<Shard>, Run)>,
        (device, offset): (&Device, u64),
    ) {
        let (place, who, count) = (self.add_place(call), priority_of(read), slots.len() as u32);
        match store.admit_quick_read(who, count) {
            Ok(_admitted) => {
                let part =
                    Part { place, store: store.clone(), piece: read.piece, slots, who, cached, _admitted };
                let reader = self.calls.borrow()[call].reader.clone().map(|reader| (reader, part.check()));
                let ticket = self.arrivals.ticket(self.parts.borrow_mut().insert(part), reader);
                device.start_read(who, offset, bytes_of(count) as usize, ticket);
            }
            Err(busy) => self.fill_place(place, Err(busy)),
        }
    }

    fn finish_arrived(self: &Rc<Self>) {
        while let Some((key, arrival)) = self.arrivals.pop() {
            let part = self.parts.borrow_mut().remove(key);
            match arrival {
                Arrival::Failed => self.read_again(part),
                Arrival::Checked(bytes) => self.finish_part(part, Some(bytes.freeze())),
                Arrival::Unchecked(mut bytes) => {
                    let (length, check) = (bytes.len(), part.check());
                    let mut checked =
                        move || check.passes(&mut bytes).then(|| std::mem::take(&mut bytes).freeze());
                    if length <= self.host.most_inline_bytes() {
                        self.finish_part(part, checked());
                        continue;
                    }
                    let this = self.clone();
                    self.host.spawn(async move {
                        this.finish_part(part, this.host.offload_if_large(length, checked).await);
                    });
                }
            }
        }
    }

    fn finish_part(self: &Rc<Self>, part: Part, slots: Option<Bytes>) {
        match slots.filter(|slots| slots.len() as u64 == bytes_of(part.slots.len() as u32)) {
            Some(slots) => self.fill_place(part.place, Ok(slots)),
            None => self.read_again(part),
        }
    }

    fn read_again(self: &Rc<Self>, Part { place, store, piece, slots, who, cached, .. }: Part) {
        if let Some((shard, stale)) = cached {
            shard.cache.borrow_mut().forget_stale(stale);
            self.calls.borrow_mut()[place.call].count_stale_hit();
        }
        let this = self.clone();
        self.host.spawn(async move { this.fill_place(place, store.read(piece, slots, who).await) });
    }

    fn add_place(&self, call: usize) -> Place {
        Place { call, nth: self.calls.borrow_mut()[call].add_place() }
    }

    fn fill_place(&self, Place { call, nth }: Place, slots: Result<Bytes, NodeError>) {
        self.calls.borrow_mut()[call].fill_place(nth, slots);
        self.end_wait(call);
    }

    fn end_wait(&self, call: usize) {
        let mut calls = self.calls.borrow_mut();
        if calls[call].end_wait() {
            calls.remove(call).reply(&self.cache, self.host.recently());
        }
    }
}

impl Part {
    /// The check leaves plain slots, and passes if they are the ones that were wanted.
    fn check(&self) -> Check {
        let mask = match &self.cached {
            Some((shard, _)) => shard.mask_of(self.piece),
            None => self.store.salt().mask_of(self.piece),
        };
        let test = |key, slots: &mut [u8]| {
            Mask(key).toggle(0, slots);
            slot::first_damaged(slots).is_none()
        };
        Check { test, key: mask.0.wrapping_add(self.slots.start) }
    }
}
