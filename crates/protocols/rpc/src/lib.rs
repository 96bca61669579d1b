//! Typed calls over a stream. Many are in flight at once, and replies come in any order.
//!
//! It may touch streams, and names no call. Those are in `wire` and `commands`.
//!
//! A call is a small message and a payload of slots, which is never copied on its way out. Calls on one link
//! arrive in the order in which they were made. Any call may be lost, and its effect is then unknown.

mod access;
mod addressee;
mod cluster_name;
mod connect;
pub mod frame;
mod link;
mod principal;
mod relay;
mod server;
mod unsent;

pub use access::{Forbidden, admit};
pub use addressee::Addressee;
pub use connect::Relays;
pub use link::{Link, LinkError, Pending};
pub use relay::Destination;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::{Presence, Replier, Responder, Service, serve, serve_as};
pub use weir_core::Role;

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

/// Numbers a service's calls, says who may make each, gives each its reply type, and defines the enum that a
/// server matches on. There is no way to list a call without its callers.
///
/// ```text
/// ControlCall at Controller {                            // callers insist on a server of this role
///     300: Heartbeat by Node as profile.name => Reply,   // this field must be the caller's own name
///     340: Describe by Gateway | Operator => Reply,
/// }
/// ```
///
/// Calls that another service has numbered can be listed after its own, and keep their callers. A controller's
/// service may end with its rule for [callers that name no cluster](Service::takes_nameless).
#[macro_export]
macro_rules! service {
    (
        $(#[$doc:meta])* $service:ident at $server:ident {
            $($method:literal: $call:ident by $($caller:ident)|+ $(as $($name:ident).+)? => $reply:ty,)*
        }
        $(and as a controller does { $($shared:ident,)* })?
        $(nameless if $takes_nameless:path)?
    ) => {
        $(impl $crate::Call for $call {
            const METHOD: u16 = $method;
            const NAME: &str = stringify!($call);
            const SERVER: $crate::Role = $crate::Role::$server;
            const CALLERS: &[$crate::Role] = &[$($crate::Role::$caller),+];
            type Reply = $reply;

            $(fn acts_as(&self) -> Option<&str> {
                Some(&self.$($name).+)
            })?
        })*

        $(#[$doc])*
        #[allow(clippy::large_enum_variant, reason = "a call is taken apart as soon as it has been decoded")]
        pub enum $service {
            $($call($call, $crate::Responder<$call>),)*
            $($($shared($shared, $crate::Responder<$shared>),)*)?
        }

        impl $service {
            pub fn visit(visitor: &mut impl $crate::Visitor) {
                $(visitor.call::<$call>();)*
            }
        }

        impl $crate::Service for $service {
            const SERVER: $crate::Role = $crate::Role::$server;

            fn serves(role: $crate::Role) -> bool {
                $(<$call as $crate::Call>::CALLERS.contains(&role))||*
                    $($(|| <$shared as $crate::Call>::CALLERS.contains(&role))*)?
            }

            $(fn takes_nameless(method: u16, message: &[u8]) -> Result<bool, $crate::frame::FrameError> {
                $takes_nameless(method, message)
            })?

            fn decode(
                method: u16,
                message: &[u8],
                replier: &$crate::Replier,
            ) -> Result<Self, $crate::frame::FrameError> {
                match method {
                    $($method => Ok(Self::$call(replier.admit(message)?, replier.responder())),)*
                    $($(<$shared as $crate::Call>::METHOD => {
                        Ok(Self::$shared(replier.admit(message)?, replier.responder()))
                    })*)?
                    _ => Err($crate::frame::FrameError::UnknownMethod(method)),
                }
            }
        }
    };
}
