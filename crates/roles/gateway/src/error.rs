//! Why a volume did not carry out a request. There is one variant for each thing that a caller does about it.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    /// Find the volume's owner again. A read can be repeated there, but a write may already have happened.
    #[error("this gateway no longer owns the volume")]
    Closed,
    /// Answer nobody, because the request's caller has hung up. A write may have happened in part.
    #[error("the client has gone")]
    Cancelled,
    /// Tell the client, which may try again once there is room.
    #[error("the cluster is out of space; see `weir status`")]
    NoSpace,
    /// Tell the client that the data is lost. Trying again will not help.
    #[error("the data has been lost with more pieces than its policy survives")]
    Unreadable,
}
