//! Why a call over a link has failed.

use std::io;
use std::rc::Rc;

use super::Call;
use super::frame::{self, FrameError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("cannot connect: {0}")]
    Unreachable(Rc<str>),
    /// Something listens, but it is paused or overwhelmed. As with an unreachable peer, the call was not sent.
    #[error("the peer does not answer the handshake")]
    NoHandshake,
    #[error("the connection broke: {0}")]
    Broken(Rc<str>),
    #[error("the peer rejected us: {0}")]
    Rejected(Rc<str>),
    /// One end does not accept the other's credentials.
    #[error("{0}")]
    Untrusted(Rc<str>),
    /// The peer's release, or the format of its reply, is too far from this one.
    #[error("{0}")]
    Incompatible(Rc<str>),
    #[error("the cluster refuses this release: {0}")]
    Misfit(Rc<str>),
    #[error("the peer is not reading what it is sent")]
    Congested,
    /// The next call goes by that other path.
    #[error("the peer is silent on this path, and answers on another")]
    Rerouted,
}

impl LinkError {
    pub(super) fn rejection(message: &[u8]) -> Self {
        Self::Rejected(frame::decode::<String>(message).unwrap_or_default().into())
    }

    /// Whether the peer's release lacks the call. Every release says so in the same words.
    pub fn shows_lack_of<C: Call>(&self) -> bool {
        self.shows_lack_of_method(C::METHOD)
    }

    pub fn shows_lack_of_method(&self, method: u16) -> bool {
        matches!(self, Self::Rejected(why) if **why == FrameError::UnknownMethod(method).to_string())
    }
}

impl From<FrameError> for LinkError {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                LinkError::Untrusted(error.to_string().into())
            }
            FrameError::Version(_) | FrameError::Format(_) => {
                LinkError::Incompatible(error.to_string().into())
            }
            _ => LinkError::Broken(error.to_string().into()),
        }
    }
}
