//! Serves the usual read, whose slots lie together on flash, without a task of its own.
//!
//! It is started as its call arrives, and one task answers all that have completed. Any other read gets a task, and so does
//! one of these if it fails. That task reads again, and decides what the failure means.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_core::slot;
use weir_device::DirectRequest;
use weir_rpc::Responder;
use weir_wire::node::{Class, NodeError, Read, Served};

use crate::node::Node;
use crate::reads::{DirectRead, Found, Source, is_valid, slots_of};

impl Node {
    pub fn serve_read(self: &Rc<Self>, read: Read, responder: Responder<Read>) {
        if !is_valid(&read) {
            return responder.reply(Err(NodeError::Invalid));
        }
        let reader = self.reader();
        let found = reader.find(&read);
        if read.class != Class::Client || read.count == 0 {
            self.read_in_task(read, found, responder);
        } else if let Some(shard) = found.shard.as_ref().filter(|_| !found.runs.is_empty()) {
            let Some(request) = shard.try_read(&found.runs, slots_of(&read)) else {
                return self.read_in_task(read, found, responder);
            };
            self.wait_for(request, DirectRead { read, source: Source::Cache(shard.clone()), responder });
        } else {
            let plan = reader.plan(read, found);
            let promotes = !plan.promoted.is_empty() || !plan.prefetched.is_empty();
            if !promotes && let Some((request, salt)) = reader.store.try_read(read.piece, slots_of(&read)) {
                let source = Source::Store { salt, is_miss: plan.is_miss };
                return self.wait_for(request, DirectRead { read, source, responder });
            }
            let node = self.clone();
            self.host.spawn(async move {
                reply(responder, node.reader().read_planned(&plan, node.host.now()).await)
            });
        }
    }

    fn wait_for(self: &Rc<Self>, mut request: DirectRequest, read: DirectRead) {
        match request.outcome_on_the_spot() {
            Some((outcome, took)) => self.answer(read, outcome, took),
            None => self.direct_reads.push(request, read),
        }
    }

    pub async fn answer_direct_reads(self: Rc<Self>) {
        self.direct_reads
            .finish_for_ever(&self.host, |read, outcome, took| self.answer(read, outcome, took))
            .await;
    }

    fn answer(
        self: &Rc<Self>,
        DirectRead { read, source, responder }: DirectRead,
        outcome: io::Result<BytesMut>,
        took: Duration,
    ) {
        let intact = outcome.ok().and_then(|mut slots| {
            match &source {
                Source::Cache(shard) => shard.unmask(read.piece, read.at, &mut slots),
                Source::Store { salt, .. } => salt.toggle(read.piece, read.at, &mut slots),
            }
            slot::are_intact(&slots, read.count).then(|| slots.freeze())
        });
        let reader = self.reader();
        let Some(slots) = intact else {
            // The cache has counted this read already.
            let found = reader.find(&Read { promotion: None, ..read });
            return self.read_in_task(read, found, responder);
        };
        let is_miss = matches!(source, Source::Store { is_miss: true, .. });
        reader.count(&read, is_miss);
        responder.reply_with(Ok(reader.served(&read, is_miss, took)), slots);
    }

    fn read_in_task(self: &Rc<Self>, read: Read, found: Found, responder: Responder<Read>) {
        let node = self.clone();
        self.host.spawn(async move { reply(responder, node.reader().read_found(read, found).await) });
    }
}

fn reply(responder: Responder<Read>, outcome: Result<(Bytes, Served), NodeError>) {
    match outcome {
        Ok((slots, served)) => responder.reply_with(Ok(served), slots),
        Err(error) => responder.reply(Err(error)),
    }
}
