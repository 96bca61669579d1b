//! Answers a request for block status, in each context that the client has selected.

use std::pin::pin;

use bytes::Bytes;
use weir_engine::budget::MAX_SPANS;
use weir_engine::volume::{Caller, IoError, Reply, Request};
use weir_nbd::Context;
use weir_wire::forward::Operation;

use super::connection::Connection;

pub async fn answer(
    connection: &Connection,
    cookie: u64,
    offset: u64,
    bytes: u32,
    only_one: bool,
) -> Result<(), IoError> {
    let (session, peer) = (&connection.session.volume, &*connection.session.peer);
    let (host, most_spans) = (connection.session.host(), if only_one { 1 } else { MAX_SPANS });
    let request = Request {
        operation: Operation::BlockStatus,
        offset,
        bytes,
        data: Bytes::new(),
        payment: peer.admission.payment,
    };
    let mut answers = Vec::new();
    for context in connection.dialect.contexts() {
        let spans = match context {
            Context::Allocation => match session.execute(&widened(&request)).await? {
                Reply::Spans(spans) if !spans.is_empty() => spans
                    .iter()
                    .take(most_spans)
                    .map(|span| (span.bytes.min(bytes), span.allocated))
                    .collect(),
                // Only another gateway can answer anything else.
                _ => return Err(IoError::Closed),
            },
            Context::Bitmap(place) => {
                let spans = pin!(connection.changes[place].spans(session, request.range(), most_spans));
                (peer as &dyn Caller).while_waiting(host, spans).await??
            }
        };
        answers.push((context, spans));
    }
    connection.replies.status(cookie, &answers);
    Ok(())
}

/// The status of one byte is what gateways probe an owner with, and that is not capped. So two of its block are asked for.
fn widened(request: &Request) -> Request {
    match request.bytes {
        1 => Request { offset: request.offset & !1, bytes: 2, ..request.clone() },
        _ => request.clone(),
    }
}
