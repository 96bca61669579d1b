//! The calls that operators make to a controller about snapshots and clones.
//!
//! Calls that destroy something name it by identifier, so a repeat that arrives late cannot hit a newer volume with
//! the same name.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::{StoreId, VolumeId, is_plain_name};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::export_name_of;
use weir_wire::{AdminError, refusal};

use crate::checks::{MAX_NAME_BYTES, MAX_NAMES_PER_CALL, check_names, check_tenant};
use crate::holds::Holds;
use crate::identities::SnapshotIdentity;
use crate::seen::Seen;

/// Splits `VOLUME@NAME`.
pub fn parse_snapshot_name(name: &str) -> Result<(&str, &str), AdminError> {
    let is_plain = |part| is_plain_name(part, MAX_NAME_BYTES);
    name.split_once('@').filter(|&(volume, own)| is_plain(volume) && is_plain(own)).ok_or_else(|| {
        refusal!(
            InvalidName,
            "{name:?} is not a snapshot's name: write VOLUME@NAME, each with up to {MAX_NAME_BYTES} letters, \
             digits, '-', '_' and '.', starting with a letter or digit"
        )
    })
}

/// Returns the volume's part of a snapshot's name, or all of a volume's name.
pub fn volume_name_of(name: &str) -> &str {
    name.split_once('@').map_or(name, |(volume, _)| volume)
}

/// Takes all of the snapshots or none. The caller repeats this until they are [`Creation::Done`], since only a call that
/// has been stamped after their cuts lists them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateSnapshots {
    /// This is drawn at random, so that a repeat of the call is not mistaken for a clash of names.
    pub request: u64,
    /// Each is `VOLUME@NAME`.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
    /// Whether all are to be taken at one instant.
    pub together: bool,
    /// The caller's time, in seconds since 1970. It is kept only to show the snapshots' age.
    pub unix_seconds: u64,
    /// This has the volume of each name.
    pub seen: Seen,
}

impl CreateSnapshots {
    /// Checks the rules that do not depend on the state of the cluster.
    pub fn check(&self) -> Result<(), AdminError> {
        if !(1..=MAX_NAMES_PER_CALL).contains(&self.names.len()) {
            return Err(refusal!(InvalidRequest, "one call takes 1 to {MAX_NAMES_PER_CALL} snapshots"));
        }
        let mut seen = BTreeSet::new();
        self.names.iter().try_for_each(|name| {
            parse_snapshot_name(name)?;
            seen.insert(name)
                .then_some(())
                .ok_or_else(|| refusal!(InvalidRequest, "snapshot '{name}' is named twice").volume(name))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Creation {
    Done,
    /// The caller should ask again. A request that is not repeated, or that gets nowhere, is called off and leaves
    /// nothing behind.
    Pending,
}

/// Lists snapshots by volume, and then from oldest to newest. It is refused if one of the volumes does not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshots {
    /// If this is empty, the snapshots of all volumes are listed.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<String>,
}

/// Reports on each snapshot in turn. It is refused if one of them does not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSnapshots {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotReport {
    pub info: VolumeInfo,
    /// The volume under whose name it is listed.
    pub volume: VolumeId,
    pub unix_seconds: u64,
    /// The size of the blocks that it holds.
    pub stored_bytes: u64,
    /// The raw bytes of the extents that it keeps, which later versions may share.
    pub raw_bytes: u64,
    /// The data that deleting this snapshot alone would free. What a volume has overwritten counts from its next checkpoint.
    pub frees_bytes: u64,
    /// The size of that data together with its copies and parity.
    pub frees_raw_bytes: u64,
    /// Whether the two figures above are out of date, because a neighbouring snapshot has just been deleted.
    pub is_being_measured: bool,
    /// Every gateway serves it under its identifier.
    pub anchored_in: Added<11, StoreId>,
    /// How many other volumes were cloned from it, and have not been flattened.
    pub clones: u64,
    /// An older snapshot gets one soon after version 11 has been switched on.
    pub identity: Added<11, SnapshotIdentity>,
    pub holds: Added<11, Holds>,
}

/// Deletes all of the snapshots or none. Those that have been deleted already are skipped. It is refused if one is held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteSnapshots {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub snapshots: Vec<VolumeId>,
    /// Unless this is set, the call is refused if one of the snapshots has a client.
    pub force: bool,
}

/// Rolls back all of the volumes or none. It is refused if one of them is attached or has a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollBack {
    /// This is drawn at random, so that a repeat is recognised.
    pub request: u64,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub targets: Vec<RollbackTarget>,
}

/// Both identifiers are from one [`SnapshotReport`]. A rollback gives the volume a new identifier.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RollbackTarget {
    pub volume: VolumeId,
    pub snapshot: VolumeId,
}

/// Creates all of the clones or none, in the snapshot's cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloneSnapshot {
    /// This is drawn at random, so that a repeat of the call is not mistaken for a clash of names.
    pub request: u64,
    /// The snapshot's name, as `VOLUME@NAME`.
    pub snapshot: String,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
    pub shared: bool,
    /// By default, the clones belong to the snapshot's tenant.
    pub tenant: Option<String>,
    /// This has the snapshot.
    pub seen: Seen,
    /// The clones only keep their contents, and get no client. So a cell that is being drained takes them, and moves them on.
    pub are_idle: Added<12, ()>,
}

impl CloneSnapshot {
    /// Checks the rules that do not depend on the state of the cluster.
    pub fn check(&self) -> Result<(), AdminError> {
        parse_snapshot_name(&self.snapshot)?;
        check_names(&self.names)?;
        check_tenant(self.tenant.as_deref())
    }
}

/// Starts to copy all that the volume shares with snapshots. Its report shows the progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlattenVolume {
    pub name: String,
    /// Whether to stop flattening instead. What has been copied stays copied.
    pub cancel: bool,
    pub seen: Seen,
}

impl SnapshotReport {
    /// Returns the name under which a client opens it.
    pub fn export_name(&self) -> String {
        self.anchored_in
            .get()
            .map_or(self.info.name.clone(), |&store| export_name_of(&self.info.name, self.info.id, store))
    }
}

/// A volume is cloned by way of a passing snapshot. Its own name is this, and two numbers of 16 hexadecimal digits.
pub const PASSING_PREFIX: &str = "cloning-";

pub fn is_passing(snapshot: &str) -> bool {
    let is_number = |text: &str| text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    let numbers =
        snapshot.split_once('@').and_then(|(_, own)| own.strip_prefix(PASSING_PREFIX)?.split_once('-'));
    numbers.is_some_and(|(clone, attempt)| is_number(clone) && is_number(attempt))
}

#[test]
fn a_call_with_too_long_a_list_is_not_decoded() {
    use weir_core::compat::{decode, encode};

    use crate::bounded::MAX_ITEMS;
    let is_read = |count| {
        decode::<FindSnapshots>(&encode(&FindSnapshots { names: vec![String::new(); count] })).is_ok()
    };
    assert!(is_read(MAX_ITEMS) && !is_read(MAX_ITEMS + 1));
}
