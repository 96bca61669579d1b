//! The reasons why a volume did not carry out a request. There is one variant for each thing that a caller does
//! about it. Only `NoSpace`, `Unreadable` and `InDoubt` are for the guest.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    /// The caller should find the volume's owner again. A read can be repeated there, but a write may already have
    /// happened.
    #[error("this gateway no longer owns the volume")]
    Closed,
    /// Nothing was done. This session may not write, but one that is opened from now on may. The write may be repeated
    /// there once the client has shown, after that opening, that it still wants it.
    #[error("the client must claim the volume again")]
    ClaimAgain,
    /// Nothing was done, and no session that is opened in the same way may write.
    #[error("the client may no longer write to the volume")]
    Fenced,
    /// No reply should be sent, because the client has hung up. A write may have happened in part.
    #[error("the client has gone")]
    Cancelled,
    /// The caller should tell the client, which may try again once there is room.
    #[error("the cell is out of space, or has lost too many nodes; see `weir status`")]
    NoSpace,
    /// The caller should tell the client that the data is lost. Trying again will not help.
    #[error("the data has been lost with more pieces than its policy survives")]
    Unreadable,
    /// The caller should tell the client. The volume is given to no gateway until an operator accepts its loss.
    #[error("the volume may have lost writes together with its metadata; see `weir status`")]
    InDoubt,
}
