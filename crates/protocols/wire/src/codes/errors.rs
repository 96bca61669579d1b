//! Why a command is refused, or has failed. A code that has been released keeps its name and its meaning.

use serde::{Deserialize, Serialize};

use super::{Coded, codes};

pub type AdminError = Coded<ErrorCode>;

impl std::error::Error for AdminError {}

/// Makes an [`AdminError`] from a code and the arguments of `format!`, as in
/// `refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name)`.
#[macro_export]
macro_rules! refusal {
    ($code:ident, $($message:tt)+) => {
        $crate::AdminError::new($crate::ErrorCode::$code, ::std::fmt::format(format_args!($($message)+)))
    };
}

/// What the caller should do about an error. Every release knows all of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorClass {
    /// The request is wrong in itself.
    Invalid,
    /// It names something that does not exist.
    NotFound,
    /// The state of the cluster forbids it, until somebody changes that.
    Conflict,
    /// It needs more room, more nodes or a higher limit.
    NoRoom,
    /// Nothing has been changed, and the same request may succeed later.
    Unavailable,
    /// The change may have been made, in whole or in part. The same request finds out, and completes it.
    Uncertain,
    /// Nothing is known beyond the message.
    Other,
}

impl ErrorClass {
    pub fn is_worth_retrying(self) -> bool {
        matches!(self, Self::Unavailable | Self::Uncertain)
    }

    pub fn may_have_changed(self) -> bool {
        matches!(self, Self::Uncertain | Self::Other)
    }
}

impl AdminError {
    /// Notes that the change may have been made all the same, because an earlier step or attempt may have made it.
    pub fn uncertain(self) -> Self {
        Self { class: ErrorClass::Uncertain, ..self }
    }
}

#[derive(Serialize)]
struct Facts {
    class: ErrorClass,
    retry: bool,
    may_have_changed: bool,
}

fn facts(class: ErrorClass) -> Facts {
    Facts { class, retry: class.is_worth_retrying(), may_have_changed: class.may_have_changed() }
}

codes! {
    ErrorCode, with ErrorClass, shown by facts;

    ErrorClass::Invalid => {
        /// An argument is out of range, or the arguments do not go together.
        InvalidRequest = "invalid_request",
    }
    ErrorClass::NotFound => {
        /// No volume has that name.
        NoSuchVolume = "no_such_volume",
        /// No node has that name.
        NoSuchNode = "no_such_node",
        /// The node has no disk at that path.
        NoSuchDisk = "no_such_disk",
    }
    ErrorClass::Conflict => {
        /// This works only after `weir upgrade finish`.
        NeedsUpgrade = "needs_upgrade",
    }
    ErrorClass::NoRoom => {
        /// There is too little free space for the change.
        NoSpace = "no_space",
    }
    ErrorClass::Unavailable => {
        /// The node is not up.
        NodeDown = "node_down",
    }
    ErrorClass::Uncertain => {
        /// The change has been made, but too few nodes have saved it for it to outlast a rollback of the metadata store.
        Unconfirmed = "unconfirmed",
    }
    ErrorClass::Other => {
        /// The refusal comes from a process of release 0.2.0, which gives no codes.
        Unknown = "unknown",
    }
}

impl From<weir_core::compat::NotSwitchedOn> for AdminError {
    fn from(why: weir_core::compat::NotSwitchedOn) -> Self {
        Self::new(ErrorCode::NeedsUpgrade, why)
    }
}
