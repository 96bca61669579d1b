//! The urgency of a repair, which sets how much of a busy spindle it is guaranteed. Nodes schedule by it, and
//! the controller states its bound from it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// One more loss would lose the data.
    Urgent,
    Normal,
}

impl Urgency {
    /// Returns the urgency of an extent that could lose `redundancy` further pieces.
    pub fn of(redundancy: isize) -> Self {
        if redundancy > 0 { Urgency::Normal } else { Urgency::Urgent }
    }

    /// The part of a spindle's time that a node's scheduler guarantees to repair, however busy clients keep it.
    pub fn share(self) -> f64 {
        match self {
            Urgency::Urgent => 0.45,
            Urgency::Normal => 0.3,
        }
    }

    /// The part of all spindles' time below which the controller never paces repair.
    pub fn floor(self) -> f64 {
        0.75 * self.share()
    }
}
