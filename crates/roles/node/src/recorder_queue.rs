//! The calls that wait for the node's [recorder](crate::recorder), and the leases that it holds.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::BytesMut;
use weir_host::{Host, Instant, Signal};
use weir_wire::recorder::{Holder, HolderRun, RecorderCall, RecorderError};

/// A leader waits for its replies, so the queue is this long only while a device hangs.
const MAX_QUEUED_CALLS: usize = 32;

pub struct RecorderQueue {
    pub calls: RefCell<VecDeque<(RecorderCall, BytesMut)>>,
    pub more: Signal,
    pub holder: RefCell<Holder>,
}

impl RecorderQueue {
    pub fn new(host: &Host) -> Self {
        let holder = Holder::new(HolderRun(host.random()), host.now()).into();
        Self { calls: RefCell::default(), more: Signal::default(), holder }
    }

    pub fn push(&self, now: Instant, has_disks: bool, call: RecorderCall, payload: BytesMut) {
        match call {
            // A lease waits for no disk.
            RecorderCall::Extend(call, responder) => {
                responder.reply(self.holder.borrow_mut().extend(now, &call))
            }
            call if has_disks && self.calls.borrow().len() < MAX_QUEUED_CALLS => {
                self.calls.borrow_mut().push_back((call, payload));
                self.more.raise();
            }
            call => refuse(call),
        }
    }
}

pub fn refuse(call: RecorderCall) {
    match call {
        RecorderCall::Canvass(_, responder) => responder.reply(Err(RecorderError::NoDisk)),
        RecorderCall::Record(_, responder) => responder.reply(Err(RecorderError::NoDisk)),
        RecorderCall::FetchCopy(_, responder) => responder.reply(Err(RecorderError::NoDisk)),
        RecorderCall::RecallAll(_, responder) => responder.reply(Err(RecorderError::NoDisk)),
        RecorderCall::Delegate(_, responder) => responder.reply(Err(RecorderError::NoDisk)),
        RecorderCall::Extend(..) => unreachable!("it is answered at once"),
    }
}
