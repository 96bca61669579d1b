//! Why a caller may not make a call.

use weir_core::Identity;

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
