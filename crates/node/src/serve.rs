//! Sends each call to where it is answered. Whatever depends on the order of calls is decided before any task
//! is spawned.

use std::rc::Rc;

use bytes::Bytes;
use weir_core::slot;
use weir_wire::node::{NodeCall, Probe, ReadTags};
use weir_wire::rpc::{Call, Responder};

use crate::Node;
use crate::store::Appender;

impl Node {
    pub fn handle(self: &Rc<Self>, call: NodeCall, payload: Bytes) {
        let (node, store) = (self.clone(), self.store());
        match call {
            NodeCall::Append(append, responder) => store.append(append, payload, Appender::Append(responder)),
            NodeCall::Mend(mend, responder) => store.mend(mend, payload, Appender::Mend(responder)),
            NodeCall::Probe(Probe::Append, responder) => store.probe(Appender::Probe(responder)),
            NodeCall::Probe(Probe::Read, responder) => self.answer_later(responder, store.probe_reading()),
            NodeCall::Read(read, responder) => self.host.spawn(async move {
                match store.read(read).await {
                    Ok(slots) => responder.reply_with(Ok(()), slots),
                    Err(error) => responder.reply(Err(error)),
                }
            }),
            NodeCall::ReadTags(ReadTags(read), responder) => {
                self.answer_later(responder, async move { Ok(slot::tags_of(&store.read(read).await?)) });
            }
            NodeCall::Gather(gather, responder) => self.host.spawn(async move {
                match store.gather(&gather.reads).await {
                    Ok(slots) => responder.reply_with_parts(Ok(()), slots),
                    Err(error) => responder.reply(Err(error)),
                }
            }),
            NodeCall::Put(put, responder) => self.answer_later(responder, store.put(put, payload)),
            NodeCall::Fence(fence, responder) => self.answer_later(responder, store.fence(fence)),
            NodeCall::Warm(warm, responder) => {
                store.warm(warm, payload);
                responder.reply(());
            }
            NodeCall::Cool(cool, responder) => {
                store.cool(cool);
                responder.reply(());
            }
            NodeCall::TakeHeat(take, responder) => responder.reply(store.take_heat(take.piece)),
            NodeCall::Ping(_, responder) => responder.reply(()),
            NodeCall::Relay(relay, responder) => {
                self.host.spawn(async move { node.jobs.relay(relay, payload, responder).await });
            }
            NodeCall::Witness(witness, responder) => responder.reply(store.witness(witness.stamp)),
            NodeCall::Inventory(inventory, responder) => responder.reply(store.inventory(inventory)),
            NodeCall::Settle(settle, responder) => self.answer_later(responder, store.settle(settle)),
            NodeCall::Scrub(scrub, responder) => {
                self.host.spawn(async move { node.job_queue.run(responder, store.scrub(scrub)).await });
            }
            NodeCall::Build(build, responder) => self.host.spawn(async move {
                let queue = if build.class.is_repair() { &node.repair_queue } else { &node.job_queue };
                queue.run(responder, node.jobs.build(&build)).await;
            }),
            NodeCall::CheckParity(check, responder) => {
                self.host.spawn(async move {
                    node.job_queue.run(responder, node.jobs.check_parity(&check)).await
                });
            }
            NodeCall::DiskCommand(_, responder) => {
                responder.reply(Err("this node has no single disks".into()))
            }
            NodeCall::Limp(limp, responder) => {
                self.devices.dials.added_latency.set(limp.added_latency);
                responder.reply(());
            }
        }
    }

    fn answer_later<C: Call>(
        &self,
        responder: Responder<C>,
        reply: impl Future<Output = C::Reply> + 'static,
    ) {
        self.host.spawn(async move { responder.reply(reply.await) });
    }
}
