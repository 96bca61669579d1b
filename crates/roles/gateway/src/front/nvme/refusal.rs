//! Why a queue is not let in. Its host learns only a status, so the reason goes to the log.

use weir_nvme::Status;
use weir_wire::types::nvme_hosts::OtherHost;

use crate::discovery::NotAttached;
use crate::front::exports::OpenError;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("there is no such attachment")]
    NoSuchAttachment,
    #[error("the attachment may be in a new cell, and the directory does not answer")]
    CellsUnknown,
    #[error("a cell that may have the attachment does not answer")]
    CellOutOfReach,
    #[error("the attachment was not made for NVMe/TCP at this gateway")]
    NotServedHere,
    #[error("the host has not shown the attachment's key or password, or has shown another's")]
    WrongKey,
    #[error(transparent)]
    OtherHost(#[from] OtherHost),
    /// A leader of 0.3.1 may yet let this host follow that one.
    #[error("the attachment is in use by {0}")]
    Rival(String),
    /// The controller may just have ended. The attachment has not, as far as this shows.
    #[error("no controller of that host waits for this queue")]
    NoController,
    #[error(transparent)]
    NotOpened(#[from] OpenError),
}

impl From<NotAttached> for Refusal {
    fn from(denial: NotAttached) -> Self {
        match denial {
            NotAttached::Anywhere => Self::NoSuchAttachment,
            NotAttached::InKnownCells | NotAttached::OtherStore => Self::CellsUnknown,
        }
    }
}

impl Refusal {
    /// After any other status than "busy" a host deletes its path, so that is the answer to whatever may pass.
    pub fn status(&self) -> Status {
        match self {
            Self::NoSuchAttachment | Self::NotServedHere | Self::NotOpened(OpenError::Attachment(_)) => {
                Status::INVALID_CONNECTION
            }
            Self::WrongKey
            | Self::OtherHost(_)
            | Self::NotOpened(OpenError::WrongRole(_) | OpenError::OtherHost) => Status::INVALID_HOST,
            // An unknown volume had the attachment a moment ago. The next try shows whether it was renamed or deleted.
            Self::CellsUnknown
            | Self::CellOutOfReach
            | Self::Rival(_)
            | Self::NoController
            | Self::NotOpened(
                OpenError::Unknown
                | OpenError::OtherStore
                | OpenError::Closed
                | OpenError::TooManyConnections(_),
            ) => Status::BUSY,
        }
    }
}
