//! Sends each call to where it is answered. Whatever depends on the order of calls is decided before any task
//! is spawned.

use std::rc::Rc;

use bytes::Bytes;
use weir_core::slot;
use weir_wire::node::{NodeCall, Probe, ReadTags};
use weir_wire::rpc::{Call, Responder};

use crate::store::Appender;
use crate::{Node, reads};

impl Node {
    pub fn handle(self: &Rc<Self>, call: NodeCall, payload: Bytes) {
        let (node, store) = (self.clone(), self.store());
        match call {
            NodeCall::Append(append, responder) => {
                store.append(&append, payload, Appender::Append(responder))
            }
            NodeCall::Mend(mend, responder) => store.mend(mend, payload, Appender::Mend(responder)),
            NodeCall::Probe(Probe::Append, responder) => store.probe(Appender::Probe(responder)),
            NodeCall::Probe(Probe::Read, responder) => {
                self.answer_later(responder, async move { store.probe_reading().await })
            }
            NodeCall::Read(read, responder) => self.host.spawn(async move {
                match reads::read(&store, read).await {
                    Ok(slots) => responder.reply_with(Ok(()), slots),
                    Err(error) => responder.reply(Err(error)),
                }
            }),
            NodeCall::ReadTags(ReadTags(read), responder) => {
                self.answer_later(
                    responder,
                    async move { Ok(slot::tags_of(&reads::read(&store, read).await?)) },
                );
            }
            NodeCall::Gather(gather, responder) => self.host.spawn(async move {
                match reads::gather(&store, &gather.reads).await {
                    Ok(slots) => responder.reply_with_parts(Ok(()), slots),
                    Err(error) => responder.reply(Err(error)),
                }
            }),
            NodeCall::Put(put, responder) => self.answer_later(responder, store.put(put, payload)),
            NodeCall::Fence(fence, responder) => self.answer_later(responder, store.fence(fence)),
            NodeCall::Warm(_, responder) => responder.reply(()),
            NodeCall::Cool(_, responder) => responder.reply(()),
            NodeCall::TakeHeat(_, responder) => responder.reply(Vec::new()),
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
                for device in store.disk_infos().into_iter().filter_map(|disk| disk.device) {
                    device.injected_faults().added_latency.set(limp.added_latency);
                }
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
