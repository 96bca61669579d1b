//! The reasons why a volume did not carry out a request. There is one variant for each thing that a caller does
//! about it.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    /// The caller should find the volume's owner again. A read can be repeated there, but a write may already have
    /// happened.
    #[error("this gateway no longer owns the volume")]
    Closed,
    /// No reply should be sent, because the client has hung up. A write may have happened in part.
    #[error("the client has gone")]
    Cancelled,
    /// The caller should tell the client, which may try again once there is room.
    #[error("the cluster is out of space; see `weir status`")]
    NoSpace,
    /// The caller should tell the client that the data is lost. Trying again will not help.
    #[error("the data has been lost with more pieces than its policy survives")]
    Unreadable,
    /// The caller should tell the client. The volume is given to no gateway until an operator accepts its loss.
    #[error("the volume may have lost writes in a restore of the metadata; see `weir status`")]
    InDoubt,
}
