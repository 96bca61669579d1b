//! The calls by which a mover gives a new cell the cluster's targets and remotes. No other role is ever told their secrets.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;

use crate::copies::Remote;
use crate::shipments::Target;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Places {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub targets: Vec<Target>,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub remotes: Vec<Remote>,
}

impl Places {
    /// Returns those whose names the `other` lacks.
    pub fn beyond(&self, other: &Self) -> Self {
        let targets = self.targets.iter().filter(|it| other.targets.iter().all(|own| own.name != it.name));
        let remotes = self.remotes.iter().filter(|it| other.remotes.iter().all(|own| own.name != it.name));
        Self { targets: targets.cloned().collect(), remotes: remotes.cloned().collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.targets.is_empty() && self.remotes.is_empty()
    }
}

/// It is refused unless the cell has a directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetPlaces {
    pub gate: Gate<12>,
}

/// The cell takes those whose names it lacks, unless an operator has just removed them. It replaces none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferPlaces {
    pub gate: Gate<12>,
    pub places: Places,
}
