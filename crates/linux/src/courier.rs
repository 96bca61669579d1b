//! A second thread that sends for an event loop which has little time to spare.
//!
//! Nearly half of a busy gateway's time goes into sending, because the kernel delivers a message and wakes its
//! reader on the sender's time. The courier takes that over. While it has work it naps between rounds, so that
//! handing it more wakes nobody.

use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use crate::clock;
use crate::shelter::Shelter;

const NAP: Duration = Duration::from_micros(100);
const NAPS_BEFORE_SLEEP: u32 = 20;

type Errand = Box<dyn FnOnce() + Send>;

/// Bounded by the number of sockets, each of which has one send under way at most.
static ERRANDS: LazyLock<Sender<Errand>> = LazyLock::new(|| {
    let (errands, queue) = channel();
    // If there is no thread to be had, the queue is dropped and errands are run by whoever has them.
    let _ = std::thread::Builder::new().name("courier".into()).spawn(move || serve(&queue));
    errands
});

/// `errand` must not block.
pub fn run(errand: impl FnOnce() + Send + 'static) {
    if let Err(undelivered) = ERRANDS.send(Box::new(errand)) {
        undelivered.0();
    }
}

fn serve(queue: &Receiver<Errand>) {
    let mut shelter = Shelter::default();
    while let Ok(first) = queue.recv() {
        first();
        let mut empty_rounds = 0;
        while empty_rounds < NAPS_BEFORE_SLEEP {
            empty_rounds =
                if queue.try_iter().map(|errand| errand()).count() > 0 { 0 } else { empty_rounds + 1 };
            shelter.review(clock::now());
            std::thread::sleep(NAP);
        }
    }
}
