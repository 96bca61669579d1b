//! The options that a client can send during the handshake.

use super::contexts::Wanted;
use crate::protocol::{Fields, MAX_STRING_BYTES, info, option, option_reply};

#[derive(Debug, PartialEq, Eq)]
pub enum ClientOption<'a> {
    /// The old way to choose an export, which allows no refusal but hanging up.
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    /// Asks the server to describe an export. With `go`, the client also chooses it.
    Info {
        export: &'a str,
        wants_name: bool,
        go: bool,
    },
    StructuredReplies,
    /// Asks the server to name the matching contexts. With `select`, the client also chooses them.
    Contexts {
        export: &'a str,
        wanted: Wanted<'a>,
        select: bool,
    },
}

/// An error reply, after which the client may ask something else.
#[derive(Debug, PartialEq, Eq)]
pub struct Refusal {
    pub kind: u32,
    pub reason: String,
}

impl Refusal {
    pub fn new(kind: u32, reason: impl Into<String>) -> Self {
        Self { kind, reason: reason.into() }
    }
}

impl<'a> ClientOption<'a> {
    pub fn parse(number: u32, body: &'a [u8]) -> Result<Self, Refusal> {
        let mut fields = Fields(body);
        let parsed = match number {
            option::EXPORT_NAME => fields
                .bytes(body.len().min(MAX_STRING_BYTES))
                .and_then(|name| str::from_utf8(name).ok())
                .map(ClientOption::ExportName),
            option::ABORT => return Ok(ClientOption::Abort),
            option::LIST => Some(ClientOption::List),
            option::STARTTLS => Some(ClientOption::StartTls),
            option::INFO | option::GO => Self::info(&mut fields, number == option::GO),
            option::STRUCTURED_REPLY => Some(ClientOption::StructuredReplies),
            option::LIST_META_CONTEXT => Self::contexts(&mut fields, false),
            option::SET_META_CONTEXT => Self::contexts(&mut fields, true),
            _ => {
                let reason = format!("option {number} is not supported");
                return Err(Refusal::new(option_reply::UNSUPPORTED, reason));
            }
        };
        parsed
            .filter(|_| fields.is_empty())
            .ok_or_else(|| Refusal::new(option_reply::INVALID, format!("option {number} is malformed")))
    }

    fn info(fields: &mut Fields<'a>, go: bool) -> Option<Self> {
        let export = fields.string()?;
        let mut wants_name = false;
        for _ in 0..fields.u16()? {
            wants_name |= fields.u16()? == info::NAME;
        }
        Some(ClientOption::Info { export, wants_name, go })
    }

    fn contexts(fields: &mut Fields<'a>, select: bool) -> Option<Self> {
        let export = fields.string()?;
        let queries: Vec<_> = (0..fields.u32()?).map(|_| fields.string()).collect::<Option<_>>()?;
        Some(ClientOption::Contexts { export, wanted: Wanted::by(&queries, !select), select })
    }
}
