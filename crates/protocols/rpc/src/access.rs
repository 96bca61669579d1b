//! Checks who may make which call. The table is in each [`service!`](crate::service), and only this module enforces
//! it.

use weir_core::Identity;

use super::frame::{self, FrameError};
use super::{Call, Forbidden};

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
