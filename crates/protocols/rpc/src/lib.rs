//! Typed calls over a stream. Many are in flight at once, and replies come in any order.
//!
//! It may touch streams, and names no call. Those are in `wire` and `commands`.
//!
//! A call is a small message and a payload of slots, which is never copied on its way out. Calls on one link
//! arrive in the order in which they were made. Any call may be lost, and its effect is then unknown.

mod access;
mod addressee;
mod call;
mod cluster_name;
mod connect;
mod forbidden;
pub mod frame;
mod link;
mod link_error;
mod principal;
mod relay;
mod searches;
mod server;
mod unsent;

pub use access::admit;
pub use addressee::Addressee;
pub use call::{AnyCall, Call, Visitor};
pub use connect::Relays;
pub use forbidden::Forbidden;
pub use link::{AnyPending, Link, Pending};
pub use link_error::LinkError;
pub use relay::Destination;
pub use server::{Presence, Replier, Responder, Service, serve, serve_as};
pub use weir_core::Role;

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
