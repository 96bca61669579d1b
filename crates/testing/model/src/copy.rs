//! One copy: what its node holds and remembers, and what the successor has heard of it.

use std::time::Duration;

use weir_core::log_end::{Answer, FencedCopy, Trust};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Copy {
    pub slots: u8,
    /// The appends that it has said were durable. The owner may hear of them at any later time.
    pub confirmed: u8,
    pub takes_appends: bool,
    pub trust: Trust,
    /// The copy has lost slots, and does not know it.
    pub rolled_back: bool,
    pub written_off: bool,
    /// The copy has lost slots or been marked lost, and so counts against the policy's tolerance.
    pub failed: bool,
    pub heard: Response,
}

/// What the current successor knows. It may be out of date as soon as it is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Response {
    Nothing,
    Fenced { slots: u8, trust: Trust },
    CaughtUp,
}

impl Copy {
    pub const NEW: Self = Self {
        slots: 0,
        confirmed: 0,
        takes_appends: true,
        trust: Trust::Authoritative,
        rolled_back: false,
        written_off: false,
        failed: false,
        heard: Response::Nothing,
    };

    /// The owner's next append is stored only if it continues the piece.
    pub fn can_append(&self) -> bool {
        self.takes_appends && self.slots == self.confirmed
    }

    pub fn answer(&self) -> Answer {
        match self.heard {
            Response::Fenced { slots, trust } => Answer::Fenced(FencedCopy {
                slots: slots.into(),
                acknowledged_slots: 0,
                trust,
                asked_for: Duration::ZERO,
            }),
            _ if self.written_off => Answer::MarkedLost,
            _ => Answer::Silent,
        }
    }
}
