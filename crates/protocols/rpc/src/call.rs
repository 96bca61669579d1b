//! What every call declares.

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_core::Role;

use crate::frame::Message;

const FIRST_RECENT_METHOD: u16 = 1300;

/// A message that has a reply. It is implemented by [`service!`](crate::service).
pub trait Call: Serialize + DeserializeOwned + 'static {
    /// The number that names the call on the wire. It is unique among all services, and is never reused.
    const METHOD: u16;
    const NAME: &str;
    const SERVER: Role;
    const CALLERS: &[Role];
    /// Whether the call has come after 0.3.0, so that even a server of this version may lack it.
    const IS_RECENT: bool = Self::METHOD >= FIRST_RECENT_METHOD;
    type Reply: Serialize + DeserializeOwned + 'static;

    /// The name that the caller gives as its own, if it gives one.
    fn acts_as(&self) -> Option<&str> {
        None
    }
}

/// A visitor is shown each call of a service, by that service's `visit`, so that tests and fuzzers miss none.
pub trait Visitor {
    fn call<C: Call>(&mut self);
}

/// A call of any type, for code that need not be compiled for each.
#[derive(Clone, Copy)]
pub struct AnyCall<'a> {
    pub method: u16,
    pub server: Role,
    pub is_recent: bool,
    pub message: &'a dyn Message,
}

impl<'a> AnyCall<'a> {
    pub fn of<C: Call>(call: &'a C) -> Self {
        Self { method: C::METHOD, server: C::SERVER, is_recent: C::IS_RECENT, message: call }
    }
}
