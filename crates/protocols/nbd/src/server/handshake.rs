//! The fixed newstyle handshake, from the greeting to the choice of an export.
//!
//! It is bounded in the size and number of options. The caller bounds its time.

use std::io;
use std::rc::Rc;

use bytes::{Buf, BufMut, BytesMut};
use weir_core::Identity;
use weir_host::Inbox;
use weir_host::net::Stream;
use weir_host::tls::Tls;

use super::contexts::{Context, MAX_BITMAPS, Wanted};
use super::options::{ClientOption, Refusal};
use super::{Dialect, ExportInfo};
use crate::protocol::{
    MAX_OPTION_BYTES, MAX_PAYLOAD_BYTES, allocation, clipped, dirty_bitmap, export_flag, handshake_flag,
    info, magic, option, option_reply,
};
use crate::send::send;

const MAX_OPTIONS: usize = 32;
/// A client that lists the exports goes on to ask about each.
const MAX_OPTIONS_PER_LISTED_EXPORT: usize = 8;
const OPTION_HEADER_BYTES: usize = 16;
/// Clients that predate `NO_ZEROES` expect these after the export's flags.
const PADDING_BYTES: usize = 124;
/// Any alignment works, and whole blocks work best.
const BLOCK_SIZES: [u32; 3] = [1, 4096, MAX_PAYLOAD_BYTES];

/// The exports, as each client may see them. A client is known only over TLS.
#[expect(async_fn_in_trait, reason = "servers run on one thread, so no future need be `Send`")]
pub trait Catalog {
    type Export;
    /// What the server needs to tell which of an export's bytes have changed since some time.
    type Bitmap;

    async fn names(&self, client: Option<&Identity>) -> Result<Vec<String>, Unavailable>;

    /// Returns an export, and what the client is told about it. This is also called for clients that only ask about
    /// the export.
    async fn find(
        &self,
        client: Option<&Identity>,
        name: &str,
    ) -> Result<(Self::Export, ExportInfo), Unavailable>;

    /// The client has chosen this export. It is told that it may send requests only once this has returned true.
    async fn choose(&self, _export: &mut Self::Export) -> bool {
        true
    }

    /// Returns the names of an export's dirty bitmaps. There may be others, which a client has to know by name.
    async fn bitmap_names(&self, client: Option<&Identity>, export: &str) -> Vec<String>;

    async fn find_bitmap(
        &self,
        client: Option<&Identity>,
        export: &str,
        name: &str,
    ) -> Result<Self::Bitmap, Unavailable>;
}

#[derive(Debug)]
pub enum Unavailable {
    Unknown,
    Refused(String),
}

impl Unavailable {
    fn refusal(self, name: &str) -> Refusal {
        match (self, name) {
            (Self::Refused(reason), _) => Refusal::new(option_reply::POLICY, reason),
            (Self::Unknown, "") => {
                Refusal::new(option_reply::UNKNOWN, "name a volume, as in nbd://ADDRESS/NAME")
            }
            (Self::Unknown, _) => {
                Refusal::new(option_reply::UNKNOWN, format!("there is no volume named {name:?}"))
            }
        }
    }
}

/// A connection that is ready for requests, some of which may be in the inbox already.
pub struct Negotiated<C: Catalog> {
    pub export: C::Export,
    /// The dirty bitmaps that the client has selected.
    pub bitmaps: Vec<C::Bitmap>,
    /// The stream to use from here on, in place of the one that the handshake began on.
    pub stream: Rc<dyn Stream>,
    pub inbox: Inbox,
    pub dialect: Dialect,
}

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    /// This is not a fault, since it is how a listing ends.
    #[error("the client left without choosing an export")]
    Left,
    #[error("the client does not speak fixed newstyle NBD")]
    NotNbd,
    #[error("the client sent an option of {0} bytes, and the limit is {MAX_OPTION_BYTES}")]
    OptionTooLong(usize),
    #[error("the client sent too many options")]
    TooManyOptions,
    #[error("the client went on in plaintext after asking for TLS")]
    PlaintextAfterStartTls,
    #[error("the client was refused: {0}")]
    Refused(String),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Left } else { Self::Io(error) }
    }
}

/// Greets a new client, and answers it until it has chosen an export. Every reply has been written when this
/// returns.
///
/// With `tls`, a client is told nothing until it has started TLS, so nothing is ever agreed in plaintext.
pub async fn negotiate<C: Catalog>(
    mut stream: Rc<dyn Stream>,
    tls: Option<&dyn Tls>,
    catalog: &C,
) -> Result<Negotiated<C>, HandshakeError> {
    let mut inbox = Inbox::new(stream.clone());
    let wants_padding = greet(&*stream, &mut inbox).await?;
    let mut negotiation = Negotiation {
        catalog,
        pending_tls: tls,
        client: None,
        wants_padding,
        structured_replies: false,
        selection: None,
        listed: 0,
    };
    let mut options = 0;
    while options < MAX_OPTIONS + negotiation.listed * MAX_OPTIONS_PER_LISTED_EXPORT {
        options += 1;
        let mut header = inbox.take(OPTION_HEADER_BYTES).await?;
        if header.get_u64() != magic::OPTION {
            return Err(HandshakeError::NotNbd);
        }
        let mut answer = Answer { option: header.get_u32(), bytes: BytesMut::new() };
        let length = header.get_u32() as usize;
        let mut step = if length > MAX_OPTION_BYTES {
            let error = HandshakeError::OptionTooLong(length);
            answer.put(option_reply::TOO_BIG, &[error.to_string().as_bytes()]);
            Step::End(error)
        } else {
            negotiation.handle_option(&inbox.take(length).await?, &mut answer).await
        };
        if let Step::Transmit(export, _) = &mut step
            && !catalog.choose(export).await
        {
            return Err(std::io::Error::other("the export has gone during the handshake").into());
        }
        let sent = send(&*stream, &answer.bytes).await;
        match step {
            Step::Continue => sent?,
            // Anybody on the way could have put those bytes there.
            Step::StartTls(_) if !inbox.buffer.is_empty() => {
                return Err(HandshakeError::PlaintextAfterStartTls);
            }
            Step::StartTls(tls) => {
                sent?;
                drop(inbox);
                stream = tls.answer_nbd_client(stream).await?;
                inbox = Inbox::new(stream.clone());
                (negotiation.pending_tls, negotiation.client) = (None, stream.peer().cloned());
            }
            Step::Transmit(export, dialect) => {
                sent?;
                let selection = negotiation.selection.filter(|_| dialect.bitmaps > 0);
                let bitmaps = selection.map(|selection| selection.bitmaps).unwrap_or_default();
                return Ok(Negotiated { export, bitmaps, stream, inbox, dialect });
            }
            Step::End(error) => return Err(error),
        }
    }
    Err(HandshakeError::TooManyOptions)
}

/// Sends the greeting, and returns whether the client wants padding.
async fn greet(stream: &dyn Stream, inbox: &mut Inbox) -> Result<bool, HandshakeError> {
    let offered = handshake_flag::FIXED_NEWSTYLE | handshake_flag::NO_ZEROES;
    let mut greeting = BytesMut::new();
    greeting.put_u64(magic::GREETING);
    greeting.put_u64(magic::OPTION);
    greeting.put_u16(offered);
    send(stream, &greeting).await?;
    let taken = inbox.take(size_of::<u32>()).await?.get_u32();
    if taken & !u32::from(offered) != 0 {
        return Err(HandshakeError::NotNbd);
    }
    Ok(taken & u32::from(handshake_flag::NO_ZEROES) == 0)
}

/// What to do once an answer is sent.
enum Step<'a, E> {
    Continue,
    StartTls(&'a dyn Tls),
    Transmit(E, Dialect),
    End(HandshakeError),
}

/// The replies to one option.
struct Answer {
    option: u32,
    bytes: BytesMut,
}

impl Answer {
    fn put(&mut self, kind: u32, fields: &[&[u8]]) {
        self.bytes.put_u64(magic::OPTION_REPLY);
        self.bytes.put_u32(self.option);
        self.bytes.put_u32(kind);
        self.bytes.put_u32(fields.iter().map(|field| field.len() as u32).sum());
        fields.iter().for_each(|field| self.bytes.put_slice(field));
    }

    fn put_info(&mut self, kind: u16, body: &[u8]) {
        self.put(option_reply::INFO, &[&kind.to_be_bytes(), body]);
    }

    /// A context that is only listed has no identifier. Its name is the `parts` joined.
    fn put_context(&mut self, selected: Option<Context>, parts: &[&str]) {
        let id = selected.map_or(0, Context::id);
        self.put(option_reply::META_CONTEXT, &[&id.to_be_bytes(), parts.concat().as_bytes()]);
    }
}

/// The contexts that were selected for one export. They do not carry over to another.
struct Selection<B> {
    export: String,
    allocation: bool,
    bitmaps: Vec<B>,
}

/// What has been agreed so far.
struct Negotiation<'a, C: Catalog> {
    catalog: &'a C,
    /// This is set while TLS is required and has not been started yet.
    pending_tls: Option<&'a dyn Tls>,
    client: Option<Identity>,
    wants_padding: bool,
    structured_replies: bool,
    selection: Option<Selection<C::Bitmap>>,
    listed: usize,
}

impl<'a, C: Catalog> Negotiation<'a, C> {
    async fn handle_option(&mut self, body: &[u8], answer: &mut Answer) -> Step<'a, C::Export> {
        if answer.option == option::SET_META_CONTEXT {
            // Even a selection that fails replaces the last.
            self.selection = None;
        }
        match self.apply_option(body, answer).await {
            Ok(step) => step,
            Err(refusal) if answer.option == option::EXPORT_NAME => {
                Step::End(HandshakeError::Refused(refusal.reason))
            }
            Err(refusal) => {
                answer.put(refusal.kind, &[clipped(&refusal.reason)]);
                Step::Continue
            }
        }
    }

    async fn apply_option(
        &mut self,
        body: &[u8],
        answer: &mut Answer,
    ) -> Result<Step<'a, C::Export>, Refusal> {
        if self.pending_tls.is_some() && ![option::STARTTLS, option::ABORT].contains(&answer.option) {
            return Err(Refusal::new(option_reply::TLS_REQUIRED, "this server requires TLS"));
        }
        let mut step = Step::Continue;
        match ClientOption::parse(answer.option, body)? {
            ClientOption::ExportName(name) => {
                let (export, dialect) = self.find(name).await?;
                answer.bytes.put_slice(&size_and_flags(dialect));
                answer.bytes.put_bytes(0, if self.wants_padding { PADDING_BYTES } else { 0 });
                return Ok(Step::Transmit(export, dialect));
            }
            ClientOption::Abort => step = Step::End(HandshakeError::Left),
            ClientOption::List => {
                let names = self.catalog.names(self.client.as_ref()).await.map_err(|why| why.refusal(""))?;
                self.listed = names.len();
                for name in names {
                    answer.put(option_reply::SERVER, &[&(name.len() as u32).to_be_bytes(), name.as_bytes()]);
                }
            }
            ClientOption::StartTls if self.client.is_some() => {
                return Err(Refusal::new(option_reply::INVALID, "TLS has been started already"));
            }
            ClientOption::StartTls => {
                let unoffered = || Refusal::new(option_reply::POLICY, "this server offers no TLS");
                step = Step::StartTls(self.pending_tls.ok_or_else(unoffered)?);
            }
            ClientOption::Info { export: name, wants_name, go } => {
                let (export, dialect) = self.find(name).await?;
                answer.put_info(info::EXPORT, &size_and_flags(dialect));
                answer.put_info(info::BLOCK_SIZE, BLOCK_SIZES.map(u32::to_be_bytes).as_flattened());
                if wants_name {
                    answer.put_info(info::NAME, name.as_bytes());
                }
                if go {
                    step = Step::Transmit(export, dialect);
                }
            }
            ClientOption::StructuredReplies => self.structured_replies = true,
            ClientOption::Contexts { select: true, .. } if !self.structured_replies => {
                return Err(Refusal::new(option_reply::INVALID, "ask for structured replies first"));
            }
            ClientOption::Contexts { export, wanted, select } => {
                let (names, bitmaps): (Vec<_>, _) =
                    self.find_bitmaps(export, &wanted).await?.into_iter().unzip();
                if wanted.allocation {
                    answer.put_context(select.then_some(Context::Allocation), &[allocation::NAME]);
                }
                for (place, name) in names.iter().enumerate() {
                    answer
                        .put_context(select.then_some(Context::Bitmap(place)), &[dirty_bitmap::PREFIX, name]);
                }
                if wanted.all_bitmaps {
                    let all = self.catalog.bitmap_names(self.client.as_ref(), export).await;
                    for name in all.iter().filter(|name| !names.contains(&name.as_str())) {
                        answer.put_context(None, &[dirty_bitmap::PREFIX, name]);
                    }
                }
                if select {
                    let allocation = wanted.allocation;
                    self.selection = Some(Selection { export: export.into(), allocation, bitmaps });
                }
            }
        }
        answer.put(option_reply::ACK, &[]);
        Ok(step)
    }

    async fn find(&self, name: &str) -> Result<(C::Export, Dialect), Refusal> {
        let found = self.catalog.find(self.client.as_ref(), name).await;
        let (export, info) = found.map_err(|why| why.refusal(name))?;
        let selection = self.selection.as_ref().filter(|selection| selection.export == name);
        let dialect = Dialect {
            export: info,
            structured_replies: self.structured_replies,
            allocation: selection.is_some_and(|selection| selection.allocation),
            bitmaps: selection.map_or(0, |selection| selection.bitmaps.len() as u8),
        };
        Ok((export, dialect))
    }

    /// Returns those that exist among the bitmaps that were asked for by name.
    async fn find_bitmaps<'n>(
        &self,
        export: &str,
        wanted: &Wanted<'n>,
    ) -> Result<Vec<(&'n str, C::Bitmap)>, Refusal> {
        if wanted.bitmaps.len() > MAX_BITMAPS {
            let reason = format!("a connection may ask for {MAX_BITMAPS} dirty bitmaps at most");
            return Err(Refusal::new(option_reply::TOO_BIG, reason));
        }
        let mut found = Vec::new();
        for &name in &wanted.bitmaps {
            match self.catalog.find_bitmap(self.client.as_ref(), export, name).await {
                Ok(bitmap) => found.push((name, bitmap)),
                Err(Unavailable::Unknown) => {}
                Err(refused) => return Err(refused.refusal(export)),
            }
        }
        Ok(found)
    }
}

fn size_and_flags(dialect: Dialect) -> Vec<u8> {
    use export_flag::*;
    let flag_if = |is_set, flag| if is_set { flag } else { 0 };
    let always = HAS_FLAGS | FLUSH | FUA | TRIM | WRITE_ZEROES | CACHE | FAST_ZERO;
    let flags = always
        | flag_if(dialect.structured_replies, DONT_FRAGMENT)
        | flag_if(dialect.export.is_read_only, READ_ONLY)
        | flag_if(dialect.export.offers_multi_conn, MULTI_CONN);
    [&dialect.export.size_bytes.to_be_bytes()[..], &flags.to_be_bytes()].concat()
}
