//! Serves the usual read, whose slots lie together on flash, without a task of its own.
//!
//! It is started as its call arrives, and one task answers all that have completed. Any other read gets a task, and so does
//! one of these if it fails. That task reads again, and decides what the failure means.

use std::rc::Rc;

use weir_core::slot;
use weir_device::DirectRequest;
use weir_wire::node::{Class, Read};
use weir_wire::rpc::Responder;

use super::{Found, Reader, is_valid, slots_of};
use crate::Node;
use crate::cache::Shard;
use crate::format::Salt;

pub struct DirectRead {
    read: Read,
    source: Source,
    responder: Responder<Read>,
}

enum Source {
    Cache(Rc<Shard>),
    Journal(Salt),
}

impl Node {
    pub fn serve_read(self: &Rc<Self>, read: Read, responder: Responder<Read>) {
        let reader = self.reader();
        let found = is_valid(&read).then(|| reader.find(&read));
        match found.as_ref().and_then(|found| reader.start_directly(&read, found)) {
            Some((request, source)) => {
                self.direct_reads.push(request, DirectRead { read, source, responder })
            }
            None => self.read_in_task(read, found, responder),
        }
    }

    pub async fn answer_direct_reads(self: Rc<Self>) {
        let answer =
            |DirectRead { read, source, responder }, outcome: std::io::Result<bytes::BytesMut>, took| {
                let intact = outcome.ok().and_then(|mut slots| {
                    match source {
                        Source::Cache(shard) => shard.unmask(read.piece, read.at, &mut slots),
                        Source::Journal(salt) => salt.toggle(read.piece, read.at, &mut slots),
                    }
                    slot::are_intact(&slots, read.count).then(|| slots.freeze())
                });
                let reader = self.reader();
                let Some(slots) = intact else {
                    // The cache has counted this read already.
                    let found = reader.find(&Read { promotion: None, ..read });
                    return self.read_in_task(read, Some(found), responder);
                };
                reader.count(&read, false);
                responder.reply_with(Ok(reader.served(&read, false, took)), slots);
            };
        self.direct_reads.finish_for_ever(&self.host, answer).await;
    }

    fn read_in_task(self: &Rc<Self>, read: Read, found: Option<Found>, responder: Responder<Read>) {
        let node = self.clone();
        self.host.spawn(async move {
            match node.reader().read_found(read, found).await {
                Ok((slots, served)) => responder.reply_with(Ok(served), slots),
                Err(error) => responder.reply(Err(error)),
            }
        });
    }
}

impl Reader<'_> {
    fn start_directly(&self, read: &Read, found: &Found) -> Option<(DirectRequest, Source)> {
        if read.class != Class::Client || read.count == 0 {
            return None;
        }
        if let Some(shard) = found.shard.as_ref().filter(|_| !found.runs.is_empty()) {
            return Some((shard.try_read(&found.runs, slots_of(read))?, Source::Cache(shard.clone())));
        }
        let (request, salt) = self.store.try_read_journal(read.piece, slots_of(read))?;
        if found.shard.is_some() {
            self.note_journaled(read, slots_of(read));
        }
        Some((request, Source::Journal(salt)))
    }
}
