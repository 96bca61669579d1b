//! Which of a mirror's two sites may write. `weir_model::mirrors` checks these rules.
//!
//! The site that gives the volumes up decides, and no site decides by a timeout. A call may be late or repeated, so it changes
//! a part only where that is safe at any time. All else rests on the reply to a site's latest call since its part last changed.

use serde::{Deserialize, Serialize};

/// Names one state of a mirror's volumes. The site that asks for it draws it at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// Only this one takes clients.
    Primary,
    /// Its volumes stay as they are, until the standby has fetched and claimed them.
    Demoted,
    /// Its metadata has been restored, so it may have given the volumes up since.
    Unsure,
    /// It keeps what it has not sent as a snapshot, and then becomes the standby.
    Rejoining,
    Standby,
    /// A standby that has this last state of a demoted site, and asks for the volumes.
    Claiming(Ticket),
    /// A standby that has granted that claim, and does not know yet whether the other site has heard.
    Yielded(Ticket),
    /// The volumes are ordinary ones again.
    Ended,
}

/// What an operator wants, if the other site agrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wish {
    Promote,
    FailBack,
}

impl Part {
    pub fn sends(self) -> bool {
        matches!(self, Self::Primary | Self::Demoted)
    }

    pub fn receives(self) -> bool {
        matches!(self, Self::Standby | Self::Claiming(_) | Self::Yielded(_))
    }

    /// Whether the other site's promotion lacks no write of this one, but those that a failback keeps as a snapshot.
    pub fn follows(self) -> bool {
        self.receives() || self == Self::Rejoining
    }

    /// Whether this site's volumes take clients, so that the other one's older state would not be the only open one.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Primary | Self::Ended)
    }

    /// A state `is_last` if it was taken after the fence of the present demotion.
    pub fn called_by(self, other: Self, is_last: impl FnOnce(Ticket) -> bool) -> Self {
        match (self, other) {
            (Self::Demoted, Self::Claiming(ticket)) if is_last(ticket) => Self::Yielded(ticket),
            (Self::Primary, Self::Ended) => Self::Ended,
            _ => self,
        }
    }

    /// `last` is the newest state here, if the reply says that it is the other site's last.
    pub fn answered_by(self, other: Self, wish: Option<Wish>, last: Option<Ticket>) -> Self {
        use Part::*;
        match (self, other, wish) {
            (Claiming(own), Yielded(granted), _) if own == granted => Primary,
            (Primary, Ended, _) => Ended,
            (Claiming(_), ..) => Standby,
            (Yielded(own), Claiming(claimed), _) if own == claimed => self,
            (Yielded(_), ..) => Standby,
            (Standby, Demoted, Some(Wish::Promote)) => last.map_or(self, Claiming),
            (Primary | Demoted | Unsure, Primary | Demoted, Some(Wish::FailBack)) => Rejoining,
            (Demoted, Standby | Yielded(_), Some(Wish::Promote)) | (Unsure, Standby | Yielded(_), _) => {
                Primary
            }
            _ => self,
        }
    }

    /// Returns the part of a site whose metadata comes from a backup.
    pub fn restored(self) -> Self {
        if self.sends() { Self::Unsure } else { self }
    }
}
