//! Tells whether the controller may take this gateway for a volume's owner. Nothing here does I/O.
//!
//! While it may, the volume's route must be kept. Other gateways may be sent here, and only a route can then claim the
//! volume again.

use std::time::Duration;

use weir_core::SessionId;

/// A claim that took this long may have been sent twice, and the network may still hold the first.
const PERHAPS_REPEATED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Claims {
    #[default]
    Settled,
    /// One may have been granted under this session.
    Open(SessionId),
    /// One may yet be granted at any time, for as long as this session lasts.
    Astray(SessionId),
}

impl Claims {
    pub fn after_claim(self, session: SessionId, took: Duration) -> Self {
        match self == Self::Astray(session) || took >= PERHAPS_REPEATED_AFTER {
            true => Self::Astray(session),
            false => Self::Open(session),
        }
    }

    /// The volume has been released, or the controller has named another owner.
    pub fn after_loss(self) -> Self {
        if let Self::Astray(_) = self { self } else { Self::Settled }
    }

    pub fn are_over(self, present: SessionId) -> bool {
        self != Self::Open(present) && self != Self::Astray(present)
    }
}
