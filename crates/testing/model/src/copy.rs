//! One copy: what its node holds and remembers, and what the successor has heard of it.

use weir_wire::log_end::Answer;
use weir_wire::node::Fenced;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Copy {
    pub slots: u8,
    /// The appends that it has said were durable. The owner may hear of them at any later time.
    pub confirmed: u8,
    pub takes_appends: bool,
    pub is_authoritative: bool,
    /// The copy knows of no loss.
    pub intact: bool,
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
    Fenced { slots: u8, is_authoritative: bool, intact: bool },
    CaughtUp,
}

impl Copy {
    pub const NEW: Self = Self {
        slots: 0,
        confirmed: 0,
        takes_appends: true,
        is_authoritative: true,
        intact: true,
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
            Response::Fenced { slots, is_authoritative, intact } => Answer::Fenced(Fenced {
                slots: slots.into(),
                acknowledged_slots: 0,
                is_authoritative,
                intact,
                recalls_deletion: Default::default(),
                asked_for: Default::default(),
                is_sealed: Default::default(),
            }),
            _ if self.written_off => Answer::MarkedLost,
            _ => Answer::Silent,
        }
    }
}
