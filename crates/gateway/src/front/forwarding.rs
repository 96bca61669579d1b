//! Requests that one gateway passes to another, at both ends.

use std::rc::Rc;

use bytes::{BufMut, Bytes, BytesMut};
use weir_core::{Epoch, VolumeId, checksum};
use weir_host::net::Listener;
use weir_wire::forward::{Forward, ForwardError, GatewayCall, NextRound, Operation, Round, Span};
use weir_wire::rpc::{self, Link, LinkError, Replier};

use super::route::Route;
use crate::Gateway;
use crate::volume::{Caller, IoError, Parts, Permit, Reply, Request, Volume};

/// Why there is no answer.
pub enum Undelivered {
    /// Nothing was done.
    Certainly,
    /// Nothing was done, because this round has begun.
    Outdated(Round),
    Perhaps,
}

pub async fn forward(
    link: &Link,
    volume: VolumeId,
    epoch: Epoch,
    round: Round,
    request: &Request,
) -> Result<Result<Reply, IoError>, Undelivered> {
    let Request { operation, offset, bytes, .. } = *request;
    let call = Forward { volume, epoch, round, operation, offset, bytes };
    match link.call_with(&call, with_checksum(std::slice::from_ref(&request.data))).await {
        Ok((Ok(spans), payload)) => Ok(Ok(match operation {
            Operation::Read => {
                Reply::Data(Parts::from_iter([verified(payload, bytes).ok_or(Undelivered::Perhaps)?]))
            }
            Operation::Survey => Reply::Spans(spans),
            Operation::Write | Operation::Trim | Operation::Zero => Reply::Done,
        })),
        Ok((Err(ForwardError::NoSpace), _)) => Ok(Err(IoError::NoSpace)),
        Ok((Err(ForwardError::Unreadable), _)) => Ok(Err(IoError::Unreadable)),
        Ok((Err(ForwardError::Outdated(round)), _)) => Err(Undelivered::Outdated(round)),
        Ok((Err(ForwardError::NotOwner | ForwardError::Invalid), _)) | Err(LinkError::Unreachable(_)) => {
            Err(Undelivered::Certainly)
        }
        Ok((Err(ForwardError::Interrupted), _)) | Err(_) => Err(Undelivered::Perhaps),
    }
}

/// Tries the link with a request that changes nothing, and so can safely be repeated.
pub async fn owner_answers(link: &Link, volume: VolumeId, epoch: Epoch, round: Round, offset: u64) -> bool {
    let survey = Request { operation: Operation::Survey, offset, bytes: 1, data: Bytes::new() };
    forward(link, volume, epoch, round, &survey).await.is_ok()
}

pub async fn serve_peers(gateway: Rc<Gateway>, listener: Box<dyn Listener>) {
    let host = gateway.shared.host.clone();
    let handle = move |call, payload| {
        let owner = gateway.clone();
        gateway.shared.host.spawn(async move {
            match call {
                GatewayCall::Forward(call, responder) => {
                    match answer(&owner, call, payload, responder.replier()).await {
                        Ok((spans, payload)) => responder.reply_with(Ok(spans), payload),
                        Err(error) => responder.reply(Err(error)),
                    }
                }
                GatewayCall::NextRound(call, responder) => responder.reply(next_round(&owner, call).await),
            }
        });
    };
    rpc::serve(host, listener, handle).await;
}

/// The gateway that waits for one request.
struct Forwarder {
    replier: Replier,
    /// Of a write.
    permit: Option<Permit>,
}

impl Forwarder {
    fn is_outdated(&self) -> bool {
        self.permit.as_ref().is_some_and(Permit::has_lapsed)
    }
}

impl Caller for Forwarder {
    fn has_hung_up(&self) -> bool {
        self.replier.caller_is_gone() || self.is_outdated()
    }

    fn note_logged(&self) {
        self.permit.iter().for_each(Permit::note_used);
    }
}

fn owned(gateway: &Gateway, id: VolumeId, epoch: Epoch) -> Result<(Rc<Route>, Rc<Volume>), ForwardError> {
    let route = gateway.routes.get(id).ok_or(ForwardError::NotOwner)?;
    let volume = route.owned().filter(|volume| volume.epoch == epoch && volume.takes_requests());
    Ok((route, volume.ok_or(ForwardError::NotOwner)?))
}

async fn next_round(gateway: &Gateway, call: NextRound) -> Result<Round, ForwardError> {
    let (_, volume) = owned(gateway, call.volume, call.epoch)?;
    volume.rounds.begin_next().await;
    Ok(volume.rounds.current())
}

async fn answer(
    gateway: &Gateway,
    call: Forward,
    payload: Bytes,
    replier: Replier,
) -> Result<(Vec<Span>, Bytes), ForwardError> {
    let Forward { operation, offset, bytes, .. } = call;
    let (route, volume) = owned(gateway, call.volume, call.epoch)?;
    if !volume.info.shared && !route.has_clients() {
        // The reader has moved, so its volume follows it, and its hot set after that.
        route.hand_over(call.epoch).await;
        return Err(ForwardError::NotOwner);
    }
    let is_within =
        bytes > 0 && offset.checked_add(bytes.into()).is_some_and(|end| end <= volume.terms.size_bytes());
    if !is_within {
        // It may have grown without our hearing. A report has the controller say so, and the caller tries again.
        volume.tally.touch();
    }
    let is_allowed = match operation {
        Operation::Read => bytes <= weir_nbd::MAX_PAYLOAD_BYTES,
        Operation::Survey => true,
        Operation::Write | Operation::Trim | Operation::Zero => volume.info.shared,
    };
    let data = verified(payload, if operation == Operation::Write { bytes } else { 0 });
    let data = data.filter(|_| is_within && is_allowed).ok_or(ForwardError::Invalid)?;
    let permit = operation.writes().then(|| volume.rounds.permit(call.round));
    let caller = Rc::new(Forwarder { replier, permit });
    match volume.execute(&Request { operation, offset, bytes, data }, caller.clone()).await {
        Ok(Reply::Done) => Ok(Default::default()),
        Ok(Reply::Data(parts)) => Ok((Vec::new(), with_checksum(&parts))),
        Ok(Reply::Spans(spans)) => Ok((spans, Bytes::new())),
        Err(IoError::Closed) if caller.is_outdated() => Err(ForwardError::Outdated(volume.rounds.current())),
        Err(IoError::Closed) => Err(ForwardError::Interrupted),
        Err(IoError::NoSpace) => Err(ForwardError::NoSpace),
        Err(IoError::Unreadable) => Err(ForwardError::Unreadable),
    }
}

fn with_checksum(parts: &[Bytes]) -> Bytes {
    let mut payload = BytesMut::with_capacity(parts.iter().map(Bytes::len).sum::<usize>() + 4);
    parts.iter().for_each(|part| payload.put_slice(part));
    payload.put_u32_le(checksum(&payload));
    payload.freeze()
}

fn verified(payload: Bytes, bytes: u32) -> Option<Bytes> {
    let (data, sum) = payload.split_last_chunk()?;
    (data.len() == bytes as usize && *sum == checksum(data).to_le_bytes()).then(|| payload.slice_ref(data))
}
