//! The client's half of the handshake. It sends all its options at once, to take one round trip.

use bytes::{Buf, BufMut, BytesMut};
use weir_host::{Inbox, Outbox};

use super::ClientError;
use crate::protocol::{
    Fields, MAX_OPTION_BYTES, allocation, handshake_flag, info, magic, option, option_reply,
};

const GREETING_BYTES: usize = 18;
const REPLY_HEADER_BYTES: usize = 20;

/// Opens `export`, with structured replies and block status if the server has them. Returns its size.
pub async fn open(inbox: &mut Inbox, outbox: &Outbox, export: &str) -> Result<u64, ClientError> {
    let mut greeting = inbox.take(GREETING_BYTES).await?;
    if (greeting.get_u64(), greeting.get_u64()) != (magic::GREETING, magic::OPTION)
        || greeting.get_u16() & handshake_flag::FIXED_NEWSTYLE == 0
    {
        return Err(ClientError::Protocol("it does not speak fixed newstyle NBD"));
    }
    outbox.put(|out| {
        let (export, one_query, no_requests) = (counted(export), 1u32.to_be_bytes(), 0u16.to_be_bytes());
        out.put_u32(handshake_flag::FIXED_NEWSTYLE.into());
        put_option(out, option::STRUCTURED_REPLY, &[]);
        put_option(out, option::SET_META_CONTEXT, &[&export, &one_query, &counted(allocation::NAME)]);
        put_option(out, option::GO, &[&export, &no_requests]);
    });

    let mut size_bytes = None;
    loop {
        let mut header = inbox.take(REPLY_HEADER_BYTES).await?;
        let (opening, answered) = (header.get_u64(), header.get_u32());
        let (kind, length) = (header.get_u32(), header.get_u32() as usize);
        if opening != magic::OPTION_REPLY || length > MAX_OPTION_BYTES {
            return Err(ClientError::Protocol("a malformed reply to an option"));
        }
        let body = inbox.take(length).await?;
        let mut fields = Fields(&body);
        match kind {
            // We can do without the other options, and each later reply says which form it has.
            _ if answered != option::GO => {}
            option_reply::INFO if fields.u16() == Some(info::EXPORT) => size_bytes = fields.u64(),
            option_reply::ACK => return size_bytes.ok_or(ClientError::Protocol("an export with no size")),
            _ if kind & option_reply::ERROR == 0 => {}
            _ if body.is_empty() => return Err(ClientError::Refused(format!("cannot open {export:?}"))),
            _ => return Err(ClientError::Refused(String::from_utf8_lossy(&body).into())),
        }
    }
}

fn counted(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

fn put_option(out: &mut BytesMut, number: u32, fields: &[&[u8]]) {
    let body = fields.concat();
    out.put_u64(magic::OPTION);
    out.put_u32(number);
    out.put_u32(body.len() as u32);
    out.put_slice(&body);
}
