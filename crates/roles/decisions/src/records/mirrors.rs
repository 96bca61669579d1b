//! The records of mirrors, and of the clusters at their other ends.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_commands::copies::Remote;
use weir_commands::identities::SnapshotIdentity;
use weir_commands::mirrors::{Founding, Part, Ticket};
use weir_commands::shipments::ShipmentId;
use weir_core::compat::Gate;
use weir_core::{CellId, VolumeId};

use super::Locked;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteRecord {
    pub gate: Gate<11>,
    pub remote: Locked<Remote>,
}

/// Each of the two sites has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorRecord {
    pub gate: Gate<11>,
    pub is_first: bool,
    pub part: Part,
    pub rpo_seconds: u32,
    pub members: Vec<Member>,
    /// The first site finds this out by asking all its remotes.
    pub remote: Option<String>,
    pub other_cell: CellId,
    pub founding: Option<Founding>,
    /// The states that this site has whole, oldest first.
    pub points: Vec<Point>,
    /// The last state that the other site has asked for. None is taken twice.
    pub last_asked: Ticket,
    pub round: Option<Round>,
    /// When the newest state that both sites have was asked for.
    pub fresh_at: Option<Moment>,
    /// Without such a state, since when there has been none.
    pub since: Moment,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// At a standby it is the name of the other site's volume. It is shown while there is no such volume here.
    pub name: String,
    /// Its lasting identifier, once it has been created.
    pub volume: Option<VolumeId>,
    pub shipped_bytes: u64,
}

/// One state of all of a mirror's volumes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub ticket: Ticket,
    /// Each member's held snapshot. There are none once they have been given up for lack of room.
    pub snapshots: Vec<VolumeId>,
    pub asked_at: Moment,
    /// It has been taken after the fence of the present demotion.
    pub is_last: bool,
    /// A failback has taken it, and its snapshots outlast the mirror.
    pub is_unsent: bool,
}

/// The fetching of one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub ticket: Ticket,
    pub asked_at: Moment,
    /// These are there once the state has been offered.
    pub copies: Option<RoundCopies>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundCopies {
    pub shipments: Vec<ShipmentId>,
    pub identities: Vec<SnapshotIdentity>,
    /// The other site has never had this site's newest state, which must therefore not be deleted.
    pub keeps_newest: bool,
}

/// The cell's clock stands still while no controller leads, and the time of day may be wrong. So an age is taken by both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub clock: Duration,
    pub unix_seconds: u64,
}

impl Moment {
    /// Returns the longer of the two ages, since one that is too short would hide a missed RPO.
    pub fn since(self, earlier: Self) -> Duration {
        let by_day = self.unix_seconds.saturating_sub(earlier.unix_seconds.saturating_add(1));
        let by_day = Duration::from_secs(if earlier.unix_seconds == 0 { 0 } else { by_day });
        self.clock.saturating_sub(earlier.clock).max(by_day)
    }
}

impl MirrorRecord {
    pub fn set_part(&mut self, part: Part) {
        self.part = part;
        self.points.iter_mut().for_each(|it| it.is_last = false);
    }

    pub fn rpo(&self) -> Duration {
        Duration::from_secs(self.rpo_seconds.into())
    }

    /// Returns the newest state of which this site has the snapshots.
    pub fn newest(&self) -> Option<&Point> {
        self.points.iter().rfind(|it| !it.snapshots.is_empty())
    }

    pub fn shipments(&self) -> &[ShipmentId] {
        self.round.as_ref().and_then(|it| it.copies.as_ref()).map_or(&[], |it| &it.shipments)
    }
}
