//! Accepts the requests that other gateways forward and that movers make, and passes each to its volume's shard.

use std::future::ready;
use std::rc::Rc;

use bytes::BytesMut;
use weir_engine::volume::Caller;
use weir_host::net::Listener;
use weir_rpc as rpc;
use weir_rpc::Addressee;
use weir_wire::forward::hydration::{Supply, SupplyError};
use weir_wire::forward::{Cancel, ForwardError, GatewayCall, Rivalry, WithdrawOpening};

use super::Dispatcher;
use super::forwarded_room::ForwardedRoom;
use crate::shard::Shard;

struct Mover(rpc::Presence);

impl Caller for Mover {
    fn has_hung_up(&self) -> bool {
        self.0.is_gone()
    }
}

pub async fn serve_peers(dispatcher: Rc<Dispatcher>, listener: Box<dyn Listener>) {
    let (host, clients) = (dispatcher.host.clone(), dispatcher.remote_clients.clone());
    // Another cluster has volumes with the same identifiers and epochs.
    let member = dispatcher.clone();
    let is_this_gateway = move |addressee: &Addressee| {
        member.cells.borrow().values().any(|cell| cell.shared.store() == Some(addressee.store))
    };
    let room = Rc::new(ForwardedRoom::default());
    let handle = move |call, payload: BytesMut| match call {
        GatewayCall::Forward(call, responder) => {
            // After this answer a gateway of any release pauses, and sends the request again.
            let Some(taken) = room.take(&call) else { return responder.reply(Err(ForwardError::NotOwner)) };
            let client = clients.get(call.volume, call.writer.fencing_token);
            let caller = client.caller(responder.caller_presence(), call.is_background.get().is_some());
            let is_known = dispatcher.placements.borrow().contains_key(&call.volume);
            let answer = dispatcher.call(call.volume, move |shard: Rc<Shard>| {
                shard.routes.clone().answer_forwarded(call, payload.freeze(), Rc::new(caller))
            });
            let (host, replier) = (dispatcher.host.clone(), responder.replier());
            dispatcher.host.spawn(async move {
                match answer.await {
                    Some(Ok((forwarded, payload))) => responder.reply_with(Ok(forwarded), payload),
                    Some(Err(error)) => responder.reply(Err(error)),
                    None if is_known => responder.reply(Err(ForwardError::Interrupted)),
                    None => responder.reply(Err(ForwardError::NotOwner)),
                }
                drop(client);
                taken.hold_until_sent(&host, replier.outbox()).await;
            });
        }
        GatewayCall::AskWhatIsWanted(call, responder) => {
            let answer = dispatcher.call(call.volume, async move |shard: Rc<Shard>| {
                Some(shard.routes.owner_of(call.volume)?.wanted_chunks().await)
            });
            dispatcher.host.spawn(async move {
                responder.reply(answer.await.flatten().flatten().ok_or(SupplyError::NotOwner))
            });
        }
        GatewayCall::Supply(Supply { volume, content, .. }, responder) => {
            let Some(taken) = room.take_for_supply(volume, payload.len()) else {
                return responder.reply(Err(SupplyError::NotOwner));
            };
            let mover = Mover(responder.caller_presence());
            let answer = dispatcher.call(volume, async move |shard: Rc<Shard>| {
                let volume = shard.routes.owner_of(volume).ok_or(SupplyError::NotOwner)?;
                volume.supply(content, payload.freeze(), Rc::new(mover)).await
            });
            dispatcher.host.spawn(async move {
                responder.reply(answer.await.unwrap_or(Err(SupplyError::NotOwner)));
                drop(taken);
            });
        }
        GatewayCall::Cancel(Cancel { volume, fencing_token }, responder) => {
            clients.cancel(volume, fencing_token);
            responder.reply(());
        }
        GatewayCall::OfferToGiveWay(call, responder) => {
            let answer = dispatcher.call(call.volume, move |shard: Rc<Shard>| {
                std::future::ready(shard.routes.get(call.volume).map(|route| route.answer_offer(call)))
            });
            dispatcher
                .host
                .spawn(async move { responder.reply(answer.await.flatten().unwrap_or(Rivalry::Over)) });
        }
        GatewayCall::HoldVolume(call, responder) => {
            let must_wait = dispatcher.call(call.volume, move |shard| {
                ready(shard.routes.get(call.volume).is_some_and(|route| route.hold_here(call)))
            });
            dispatcher.host.spawn(async move { responder.reply(must_wait.await.unwrap_or(false)) });
        }
        GatewayCall::WithdrawOpening(WithdrawOpening { volume, epoch, fencing_token, .. }, responder) => {
            dispatcher.send(volume, move |shard| {
                shard.routes.get(volume).inspect(|route| route.note_withdrawal(epoch, fencing_token));
            });
            responder.reply(());
        }
    };
    rpc::serve_as(host, listener, |stream| stream, is_this_gateway, handle).await;
}
