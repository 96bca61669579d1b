//! Typed calls over a stream. Many are in flight at once, and replies come in any order.
//!
//! A call is a small message and a payload of slots, which is never copied on its way out. Calls on one link
//! arrive in the order in which they were made. Any call may be lost, and its effect is then unknown.

pub mod frame;
mod link;
mod server;

pub use link::{Link, LinkError, Pending};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::{Replier, Responder, Service, serve};

pub trait Call: Serialize + DeserializeOwned + 'static {
    /// Names the call on the wire. Unique among all services, and never reused.
    const METHOD: u16;
    type Reply: Serialize + DeserializeOwned + 'static;
}

/// Is shown each call of a service, by that service's `visit`, so that tests and fuzzers miss none.
pub trait Visitor {
    fn call<C: Call>(&mut self);
}

/// Numbers a service's calls, gives each its reply type, and defines the enum that a server matches on.
///
/// Calls that another service has numbered can be listed after its own.
#[macro_export]
macro_rules! service {
    (
        $(#[$doc:meta])* $service:ident { $($method:literal: $call:ident => $reply:ty,)* }
        $(and as a controller does { $($shared:ident,)* })?
    ) => {
        $(impl $crate::rpc::Call for $call {
            const METHOD: u16 = $method;
            type Reply = $reply;
        })*

        $(#[$doc])*
        pub enum $service {
            $($call($call, $crate::rpc::Responder<$call>),)*
            $($($shared($shared, $crate::rpc::Responder<$shared>),)*)?
        }

        impl $service {
            pub fn visit(visitor: &mut impl $crate::rpc::Visitor) {
                $(visitor.call::<$call>();)*
            }
        }

        impl $crate::rpc::Service for $service {
            fn decode(
                method: u16,
                message: &[u8],
                replier: &$crate::rpc::Replier,
            ) -> Result<Self, $crate::rpc::frame::FrameError> {
                match method {
                    $($method => Ok(Self::$call($crate::rpc::frame::decode(message)?, replier.responder())),)*
                    $($(<$shared as $crate::rpc::Call>::METHOD => {
                        Ok(Self::$shared($crate::rpc::frame::decode(message)?, replier.responder()))
                    })*)?
                    _ => Err($crate::rpc::frame::FrameError::UnknownMethod(method)),
                }
            }
        }
    };
}
