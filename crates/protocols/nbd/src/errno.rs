//! The errors that a reply can carry.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[repr(u32)]
pub enum Errno {
    #[error("operation not permitted")]
    NotPermitted = 1,
    #[error("input/output error")]
    Io = 5,
    #[error("out of memory")]
    NoMemory = 12,
    #[error("invalid argument")]
    Invalid = 22,
    #[error("no space left")]
    NoSpace = 28,
    #[error("value too large")]
    Overflow = 75,
    #[error("not supported")]
    NotSupported = 95,
    #[error("the server is shutting down")]
    Shutdown = 108,
}

impl Errno {
    /// The protocol tells clients to treat any number that they do not know as `Invalid`.
    pub(crate) fn from_wire(number: u32) -> Self {
        use Errno::*;
        [NotPermitted, Io, NoMemory, NoSpace, Overflow, NotSupported, Shutdown]
            .into_iter()
            .find(|&errno| errno as u32 == number)
            .unwrap_or(Invalid)
    }
}
