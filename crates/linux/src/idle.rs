//! What the thread does between running out of work and waiting for more.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use crate::clock::{self, Clock};
use crate::nap::Napper;

thread_local! {
    // Tokio's hook must be `Send`, so it cannot be handed these.
    static CLOCK: OnceCell<Rc<Clock>> = const { OnceCell::new() };
    static NAPPER: RefCell<Napper> = RefCell::default();
    static MESSAGES: Cell<u32> = const { Cell::new(0) };
}

pub fn adopt(clock: &Rc<Clock>) {
    CLOCK.with(|own| drop(own.set(clock.clone())));
}

/// Something has arrived on a socket.
pub fn note_message() {
    MESSAGES.set(MESSAGES.get().saturating_add(1));
}

pub fn note_streams(streams: usize) {
    NAPPER.with_borrow_mut(|napper| napper.streams = streams);
}

/// Whether the thread has little time to spare.
pub fn is_stretched() -> bool {
    NAPPER.with_borrow(|napper| napper.is_stretched)
}

pub fn before_waiting() {
    let Some(clock) = CLOCK.with(|own| own.get().cloned()) else { return };
    let nap = NAPPER.with_borrow_mut(|napper| napper.idle(clock::now(), MESSAGES.take()));
    if let Some(nap) = nap {
        std::thread::sleep(nap);
    }
    clock.prepare_to_wait(nap.is_some());
}
