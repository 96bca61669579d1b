//! The client's half of the handshake. It sends all its options at once, to take one round trip.

use std::rc::Rc;

use bytes::{Buf, BufMut, BytesMut};
use weir_core::Role;
use weir_host::net::Stream;
use weir_host::tls::Tls;
use weir_host::{Host, Inbox};

use super::ClientError;
use crate::ExportInfo;
use crate::protocol::{
    Fields, MAX_OPTION_BYTES, export_flag, handshake_flag, info, magic, option, option_reply,
};
use crate::send::send;

const GREETING_BYTES: usize = 18;
const REPLY_HEADER_BYTES: usize = 20;

/// Connects, starts TLS if it is given credentials, and opens `export`, with structured replies and block status
/// in `context` if the server has them. Returns its size too, and whether the server has that context.
pub async fn open(
    host: &Host,
    tls: Option<&dyn Tls>,
    address: &str,
    export: &str,
    context: &str,
) -> Result<(Rc<dyn Stream>, Inbox, (ExportInfo, bool)), ClientError> {
    let mut stream = host.connect(address).await?;
    let mut inbox = Inbox::new(stream.clone());
    let mut greeting = inbox.take(GREETING_BYTES).await?;
    if (greeting.get_u64(), greeting.get_u64()) != (magic::GREETING, magic::OPTION)
        || greeting.get_u16() & handshake_flag::FIXED_NEWSTYLE == 0
    {
        return Err(ClientError::Protocol("it does not speak fixed newstyle NBD"));
    }
    let mut out = BytesMut::new();
    out.put_u32(handshake_flag::FIXED_NEWSTYLE.into());
    if let Some(tls) = tls {
        put_option(&mut out, option::STARTTLS, &[]);
        send(&*stream, &out.split()).await?;
        if !matches!(take_reply(&mut inbox).await?, (option::STARTTLS, option_reply::ACK, _)) {
            return Err(ClientError::Refused("it offers no TLS".into()));
        }
        stream = tls.call(stream, Role::Gateway).await?;
        inbox = Inbox::new(stream.clone());
    }
    let (name, one_query, no_requests) = (counted(export), 1u32.to_be_bytes(), 0u16.to_be_bytes());
    put_option(&mut out, option::STRUCTURED_REPLY, &[]);
    put_option(&mut out, option::SET_META_CONTEXT, &[&name, &one_query, &counted(context)]);
    put_option(&mut out, option::GO, &[&name, &no_requests]);
    // A server that has hung up may have said why.
    let sent = send(&*stream, &out).await;
    let info = take_info(&mut inbox, export).await?;
    sent?;
    Ok((stream, inbox, info))
}

/// Reads one reply to an option. Returns the option that it answers, the kind of reply, and its body.
async fn take_reply(inbox: &mut Inbox) -> Result<(u32, u32, BytesMut), ClientError> {
    let mut header = inbox.take(REPLY_HEADER_BYTES).await?;
    let (opening, answered) = (header.get_u64(), header.get_u32());
    let (kind, length) = (header.get_u32(), header.get_u32() as usize);
    if opening != magic::OPTION_REPLY || length > MAX_OPTION_BYTES {
        return Err(ClientError::Protocol("a malformed reply to an option"));
    }
    Ok((answered, kind, inbox.take(length).await?))
}

async fn take_info(inbox: &mut Inbox, export: &str) -> Result<(ExportInfo, bool), ClientError> {
    let (mut told, mut has_context) = (None, false);
    loop {
        let (answered, kind, body) = take_reply(inbox).await?;
        let mut fields = Fields(&body);
        match kind {
            option_reply::META_CONTEXT => has_context = true,
            option_reply::SHUTDOWN => {
                return Err(ClientError::Disconnected("the server is shutting down".into()));
            }
            // We can do without the other options, and each later reply says which form it has.
            _ if answered != option::GO => {}
            option_reply::INFO if fields.u16() == Some(info::EXPORT) => {
                told = fields.u64().zip(fields.u16()).map(|(size_bytes, flags)| ExportInfo {
                    size_bytes,
                    is_read_only: flags & export_flag::READ_ONLY != 0,
                    offers_multi_conn: flags & export_flag::MULTI_CONN != 0,
                });
            }
            option_reply::ACK => {
                return told
                    .map(|it| (it, has_context))
                    .ok_or(ClientError::Protocol("an export with no size"));
            }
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
