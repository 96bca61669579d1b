//! Says for whom a server of the API makes the calls of a connection. They then have that principal's rights, so far as a
//! platform has them too, and are logged under both names.
//!
//! The principal goes ahead of the calls, as the message of a ping. No release that would ignore it knows the API's role.

use weir_core::{Identity, Role};

use super::Forbidden;
use super::frame::{self, FrameError, Head, Kind};

pub(super) const HEAD: Head = Head { kind: Kind::Ping, method: 3, call: 0 };

pub(super) fn message(principal: &Identity) -> (&str, &str) {
    (principal.role().name(), principal.name())
}

/// Returns the principal that `caller` has named, if it may act for that one.
pub(super) fn check(caller: &Identity, message: &[u8]) -> Result<Identity, FrameError> {
    let (role, name): (String, String) = frame::decode(message)?;
    let principal = role.parse().and_then(|role| Identity::new(role, &name)).ok();
    principal
        .filter(|principal| caller.role() == Role::Api && principal.role().gives_commands())
        .ok_or_else(|| Forbidden::Principal(caller.clone()).into())
}
