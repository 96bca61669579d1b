//! Checks who may make which call. The table is in each [`service!`](crate::service), and only this module enforces
//! it.

use weir_core::Identity;

use super::Call;
use super::frame::{self, FrameError};

#[derive(Debug, thiserror::Error)]
pub enum Forbidden {
    #[error("{0} may make no call here")]
    Stranger(Identity),
    #[error("{0} may not call {1}")]
    Call(Identity, &'static str),
    #[error("{0} may not act as {1:?}")]
    Name(Identity, String),
    #[error("{0} may not act for that principal")]
    Principal(Identity),
}

/// Decodes a call if `caller` may make it. Without TLS nobody is known, and everybody may.
pub fn admit<C: Call>(caller: Option<&Identity>, message: &[u8]) -> Result<C, FrameError> {
    let Some(caller) = caller else { return frame::decode(message) };
    if !C::CALLERS.contains(&caller.role()) {
        return Err(Forbidden::Call(caller.clone(), C::NAME).into());
    }
    let call: C = frame::decode(message)?;
    match call.acts_as() {
        Some(name) if name != caller.name() => Err(Forbidden::Name(caller.clone(), name.into()).into()),
        _ => Ok(call),
    }
}
