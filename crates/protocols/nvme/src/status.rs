//! How a command has ended.

use std::fmt;

/// The status code and its type, and the bit that tells the host not to retry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Status(pub(crate) u16);

const DO_NOT_RETRY: u16 = 1 << 14;

macro_rules! statuses {
    ($($(#[$doc:meta])* $name:ident = $code:expr, $words:literal;)*) => {
        impl Status {
            $($(#[$doc])* pub const $name: Self = Self($code);)*
        }

        impl fmt::Display for Status {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match *self {
                    $(Self::$name => f.write_str($words),)*
                    Self(other) => write!(f, "NVMe status {other:#x}"),
                }
            }
        }
    };
}

statuses! {
    SUCCESS = 0, "success";
    INVALID_OPCODE = DO_NOT_RETRY | 0x01, "the command is unknown";
    INVALID_FIELD = DO_NOT_RETRY | 0x02, "a field of the command is invalid";
    INTERNAL_ERROR = DO_NOT_RETRY | 0x06, "the controller has failed the command";
    INVALID_NAMESPACE = DO_NOT_RETRY | 0x0b, "there is no such namespace";
    OUT_OF_SEQUENCE = DO_NOT_RETRY | 0x0c, "the command is out of sequence";
    INVALID_DATA_LENGTH = DO_NOT_RETRY | 0x0f, "the data's length does not fit the command";
    INVALID_DATA_POINTER = DO_NOT_RETRY | 0x11, "the command's data pointer is invalid";
    DAMAGED_IN_TRANSIT = 0x22, "the data does not match its digest";
    OUT_OF_RANGE = DO_NOT_RETRY | 0x80, "the command reaches past the end of the namespace";
    CAPACITY_EXCEEDED = DO_NOT_RETRY | 0x81, "there is no space";
    RESERVATION_CONFLICT = DO_NOT_RETRY | 0x83, "another host is writing";
    TOO_MANY_EVENT_REQUESTS = DO_NOT_RETRY | 0x105, "another request for an event is outstanding";
    INVALID_LOG = DO_NOT_RETRY | 0x109, "there is no such log";
    UNSUPPORTED_FORMAT = DO_NOT_RETRY | 0x180, "the format of the Connect command is unknown";
    /// The host connects again later.
    BUSY = 0x181, "the subsystem cannot take the queue now";
    /// A host that is told this when it connects again deletes the path for good.
    INVALID_CONNECTION = DO_NOT_RETRY | 0x182, "there is no such subsystem here, or the queue is invalid";
    INVALID_HOST = DO_NOT_RETRY | 0x184, "the subsystem is served only over TLS, with its own key";
    UNREADABLE = DO_NOT_RETRY | 0x281, "the data has been lost";
    /// A host with multipath sends the command again on its best path, and does not count that as a retry.
    PATH_ERROR = 0x300, "the command must be sent again";
}

impl Status {
    pub fn may_be_retried(self) -> bool {
        self.0 & DO_NOT_RETRY == 0
    }
}

impl fmt::Debug for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#x} ({self})", self.0)
    }
}
