//! The calls by which operators run mirrors, and the one by which a mirror's two sites talk. `journal/mirrors.md` has the design.

mod part;

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

pub use part::{Part, Ticket, Wish};
use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy, StoreId, VolumeId};
use weir_wire::{AdminError, refusal};

use crate::copies::{Original, Remote};
use crate::settings::Settings;

/// No more can be cut at one instant.
pub const MAX_VOLUMES: usize = 64;
pub const RPO_SECONDS: RangeInclusive<u32> = 5..=7 * 86_400;
/// The own names of a mirror's snapshots begin with this.
pub const STATE_PREFIX: &str = "mirror-";
/// No list has more mirrors in one reply.
pub const PER_PAGE: usize = 100;

/// Both sites know a mirror by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MirrorId(pub u64);

impl fmt::Display for MirrorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for MirrorId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl MirrorId {
    /// Returns the number of the request that creates one of its standbys.
    pub fn request_for(self, nth: usize) -> u64 {
        self.0.wrapping_add(nth as u64)
    }
}

pub fn check_rpo(seconds: u32) -> Result<(), AdminError> {
    let why =
        || refusal!(InvalidRequest, "an RPO is at least {} seconds and at most a week", RPO_SECONDS.start());
    RPO_SECONDS.contains(&seconds).then_some(()).ok_or_else(why)
}

/// Fails unless one mirror can have these volumes.
pub fn check_group<T: Ord>(volumes: &[T]) -> Result<(), AdminError> {
    let distinct = std::collections::BTreeSet::from_iter(volumes).len();
    let why = || refusal!(InvalidRequest, "a mirror has 1 to {MAX_VOLUMES} volumes, and names none twice");
    (distinct == volumes.len() && (1..=MAX_VOLUMES).contains(&distinct)).then_some(()).ok_or_else(why)
}

/// Has a mover ask a remote about its volumes. Nothing is stored, and the caller repeats it until there is an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InquireAtRemote {
    pub gate: Gate<11>,
    /// This is drawn at random.
    pub number: u64,
    pub remote: String,
    pub call: DescribeForMirror,
}

/// Asks in the same way whether a remote answers, and takes the credentials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TryRemote {
    pub gate: Gate<11>,
    pub number: u64,
    pub remote: Remote,
}

/// It is refused if another mirror than this has one of the volumes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeForMirror {
    pub gate: Gate<11>,
    pub mirror: MirrorId,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub store: StoreId,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<Described>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Described {
    pub lasting_id: VolumeId,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
    pub compresses: bool,
    pub tenant: Option<String>,
    pub settings: Added<12, Settings>,
}

impl Described {
    pub fn settings(&self) -> Settings {
        let usual = Settings::usual(self.policy, self.shared, self.tenant.clone());
        self.settings.get().cloned().unwrap_or(Settings { compresses: self.compresses, ..usual })
    }
}

/// What the first site needs in order to take its part in a new mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub store: StoreId,
    /// Their lasting identifiers there.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<VolumeId>,
    /// Those that their standbys have been given to.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub tenants: Vec<Option<String>>,
}

/// Its standbys are the volumes that the caller creates next, each by the [request](MirrorId::request_for) of its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateMirror {
    pub gate: Gate<11>,
    pub mirror: MirrorId,
    pub remote: String,
    pub rpo_seconds: u32,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
    pub founding: Founding,
}

/// The reply is false until the change is whole, and the caller repeats the call until then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeMirror {
    pub gate: Gate<11>,
    pub mirror: MirrorId,
    /// This is drawn at random, so that a refusal reaches only the command that has caused it.
    pub request: u64,
    pub change: MirrorChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    Demote,
    /// The wish lapses soon after its caller has stopped asking.
    Wish(Wish),
    Force,
    End,
}

/// Lists a page of mirrors, in the order of their identifiers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListMirrors {
    pub gate: Gate<11>,
    pub from: MirrorId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MirrorReport {
    pub id: MirrorId,
    pub part: Part,
    /// The first site learns this only if it has a remote that leads to the second.
    pub remote: Option<String>,
    pub rpo_seconds: u32,
    /// The age of the newest state that both sites have. A standby has none while it has lost blocks, or has another name than its source.
    pub lag_seconds: Option<f64>,
    pub is_overdue: bool,
    /// What holds it up, or needs an operator.
    pub trouble: Option<String>,
    /// How far the present round is.
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub volumes: Vec<MemberReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    pub name: String,
    /// There is none if it has been deleted, or has not been created.
    pub lasting_id: Option<VolumeId>,
    /// What this site has fetched for it, since the creation or the failback.
    pub shipped_bytes: u64,
    /// The newest of the mirror's snapshots here, which at a standby is what a promotion would give.
    pub snapshot: Option<String>,
}

/// A cell's part of status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorsReport {
    pub mirrors: u64,
    pub standbys: u64,
    pub overdue: u64,
    /// The longest lag. Before a mirror's first copy is whole, its age counts.
    pub longest_lag_seconds: u64,
}

impl MirrorsReport {
    pub fn plus(self, other: Self) -> Self {
        Self {
            mirrors: self.mirrors + other.mirrors,
            standbys: self.standbys + other.standbys,
            overdue: self.overdue + other.overdue,
            longest_lag_seconds: self.longest_lag_seconds.max(other.longest_lag_seconds),
        }
    }
}

/// All that one site ever asks of the other. A mover carries it, and it may arrive late or twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter {
    pub gate: Gate<11>,
    pub mirror: MirrorId,
    /// Whether it comes from the site that had the volumes first. A site does not answer itself.
    pub is_from_first: bool,
    pub cell: CellId,
    pub part: Part,
    pub rpo_seconds: u32,
    /// This is there until the first site has answered.
    pub founding: Option<Founding>,
    /// The states that the sender has whole.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub has: Vec<Ticket>,
    /// Asks for a new state. It counts only if `after` is the last that was asked for, so a late letter displaces none.
    pub ask: Option<Ask>,
    /// It rises for as long as the sender gets anywhere.
    pub shipped_bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub ticket: Ticket,
    pub after: Ticket,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub part: Part,
    pub last_asked: Ticket,
    /// That one is still being taken.
    pub is_cutting: bool,
    /// Why it could not be taken.
    pub failure: Option<String>,
    /// The newest of the letter's states that this site has had too.
    pub common: Option<Ticket>,
    pub offer: Option<Offer>,
}

/// The newest state of a site that sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub ticket: Ticket,
    /// Nothing has been written since, and nothing will be.
    pub is_last: bool,
    /// Each volume's snapshot, and that of the common state if it is still there.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub snapshots: Vec<(Original, Option<Original>)>,
}
