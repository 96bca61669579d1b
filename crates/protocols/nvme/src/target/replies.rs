//! Encodes what a controller sends on one queue.

use std::cell::Cell;
use std::ops::Deref;
use std::pin::pin;

use bytes::Bytes;
use futures::future::select;
use weir_host::Outbox;
use weir_host::net::Stream;

use crate::command::Completion;
use crate::pdu::Portion;
use crate::{Digests, Kind, Status, Violation};

/// What has been agreed for one queue, and how far it has come. It can be taken to another thread.
#[derive(Clone, Copy, Debug)]
pub struct Dialect {
    pub digests: Digests,
    /// The admin queue is 0.
    pub queue: u16,
    pub entries: u16,
    pub(super) alignment: usize,
    pub(super) head: u16,
}

pub struct Replies {
    pub outbox: Outbox,
    dialect: Dialect,
    head: Cell<u16>,
}

impl Replies {
    pub fn new(dialect: Dialect) -> Self {
        Self { outbox: Outbox::default(), dialect, head: dialect.head.into() }
    }

    pub fn dialect(&self) -> Dialect {
        Dialect { head: self.head.get(), ..self.dialect }
    }

    /// Notes that a command has been taken from the queue. The next completion tells the host.
    pub fn note_command(&self) {
        self.head.update(|head| if head + 1 >= self.dialect.entries { 0 } else { head + 1 });
    }

    pub fn complete(&self, command: u16, status: Status) {
        self.complete_with(command, status, 0);
    }

    pub fn complete_with(&self, command: u16, status: Status, result: u64) {
        let completion =
            Completion { result, head: self.head.get(), queue: self.dialect.queue, command, status };
        self.dialect.digests.send(&self.outbox, Kind::Completion, &completion.encode());
    }

    /// Completes a command that reads. Together the parts are exactly the bytes that it asked for.
    pub fn data<P: Deref<Target = [u8]> + Into<Bytes>>(
        &self,
        command: u16,
        parts: impl AsRef<[P]> + IntoIterator<Item = P>,
    ) {
        let bytes = parts.as_ref().iter().map(|part| part.len()).sum::<usize>() as u32;
        let header = Portion { command, transfer: 0, offset: 0, bytes }.encode();
        let Dialect { digests, alignment, .. } = self.dialect;
        digests.send_with(&self.outbox, (Kind::ControllerData, &header), parts, alignment);
        self.complete(command, Status::SUCCESS);
    }

    pub(super) fn ask_for(&self, portion: Portion) {
        self.dialect.digests.send(&self.outbox, Kind::ReadyForData, &portion.encode());
    }

    /// Tells the host why the connection is about to be closed.
    pub fn terminate(&self, violation: Violation) {
        self.dialect.digests.send(&self.outbox, Kind::ControllerTermination, &violation.encode());
    }

    /// Writes what is queued, where no task pumps the outbox. A failure shows at the next read.
    pub async fn flush(&self, stream: &dyn Stream) {
        select(pin!(self.outbox.pump(stream)), pin!(self.outbox.flushed())).await;
    }
}
