//! The labels that say where a process runs: its machine and its rack.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    pub machine: Option<String>,
    pub rack: Option<String>,
}

/// How far apart two processes are. The nearest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    SameMachine,
    SameRack,
    Far,
}

impl Labels {
    pub fn distance_to(&self, other: &Labels) -> Distance {
        if self.machine.is_some() && self.machine == other.machine {
            Distance::SameMachine
        } else if self.rack.is_some() && self.rack == other.rack {
            Distance::SameRack
        } else {
            Distance::Far
        }
    }
}
