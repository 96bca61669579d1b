//! What a recovery reads and changes in a state that no controller runs on yet.

use std::collections::BTreeMap;
use weir_core::compat::Gate;

use weir_core::{CellId, DiskId, NodeId, PieceId, Roster};

use super::{CellRecord, Key, MAX_NUMBER, RecordError, Records, RosterRecord, put};

/// This covers the runs of eight terms or more.
pub const UNSAVED_PIECES: u64 = 1 << 43;
/// A leader takes commands for only a moment after it has lost its recorders.
const UNSAVED_VOLUMES: u64 = 1 << 20;

/// The few records of a copy by which it is judged.
pub struct CopySummary {
    pub cell: Option<CellId>,
    pub roster: Option<Roster<String>>,
    /// The nodes that have not been forgotten, and the identity of each one's disks.
    pub nodes: BTreeMap<String, DiskId>,
    /// The callers whose objections do not count.
    pub dismissed: Vec<String>,
    pub has_unfinished_restore: bool,
    pub supersedes_copies: bool,
}

impl CopySummary {
    pub fn of(state: &weir_metastore::Records) -> Result<Self, RecordError> {
        let records = read_kinds(state, [Key::Cell, Key::Roster, Key::Node(NodeId(0))])?;
        records.check_release()?;
        let nodes = records.nodes.into_values().filter(|node| !node.forgotten);
        Ok(Self {
            cell: records.cell.as_ref().map(|cell| cell.id),
            supersedes_copies: records.roster.as_ref().is_some_and(|record| record.supersedes_copies),
            roster: records.roster.and_then(|record| record.roster),
            nodes: nodes.map(|node| (node.profile.name, node.disk)).collect(),
            dismissed: records
                .cell
                .as_ref()
                .and_then(|cell| cell.dismissed.get().cloned())
                .unwrap_or_default(),
            has_unfinished_restore: records.cell.is_some_and(|cell| cell.has_unfinished_restore()),
        })
    }
}

impl CellRecord {
    /// After a restore or a dismissal, pieces of which there is no record may be another store's.
    pub fn is_sole_store(&self) -> bool {
        !self.has_unfinished_restore() && self.dismissed.get().is_none_or(Vec::is_empty)
    }
}

/// Decodes only the kinds of record that begin with these keys.
fn read_kinds(
    state: &weir_metastore::Records,
    first_keys: impl IntoIterator<Item = Key>,
) -> Result<Records, RecordError> {
    let mut records = Records::default();
    for first in first_keys {
        let prefix = first.to_string().trim_end_matches('0').as_bytes().to_vec();
        for (key, value) in state.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix)) {
            records.apply(key, Some(value))?;
        }
    }
    Ok(records)
}

/// Has a copy that holds all that was ever saved skip the identifiers that the lost store may have used.
pub fn skip_unsaved_ids(copy: &mut weir_metastore::Records) -> Result<(), RecordError> {
    // A count of zero means that the cell has not begun.
    if let Some(mut cell) = read_kinds(copy, [Key::Cell])?.cell.filter(|cell| cell.next_volume > 0) {
        cell.next_volume =
            cell.next_volume_after(UNSAVED_VOLUMES).unwrap_or(cell.next_volume.max(u32::MAX.into()));
        let (key, value) = put(Key::Cell, &cell);
        copy.extend(value.map(|value| (key.into(), value)));
    }
    claim_unsaved_pieces(copy)
}

/// Has the copy count the next piece identifiers as its own.
///
/// Jobs do not wait for a save, so the lost store may have had pieces built under identifiers that the copy lacks. Nothing
/// that was saved names those, so they are garbage.
fn claim_unsaved_pieces(copy: &mut weir_metastore::Records) -> Result<(), RecordError> {
    let records = read_kinds(copy, [Key::Cell, Key::Issued(PieceId(0))])?;
    let Some(cell) = records.cell.filter(CellRecord::is_sole_store) else { return Ok(()) };
    let first = records.issued.values().fold(cell.piece_floor, |highest, &end| highest.max(end));
    let (key, value) =
        put(Key::Issued(first), &PieceId(first.0.saturating_add(UNSAVED_PIECES).min(MAX_NUMBER)));
    copy.extend(value.map(|value| (key.into(), value)));
    Ok(())
}

/// Records in a copy who has seen a later state. Its recorders could otherwise validate it before those have called again.
pub fn record_objections(copy: &mut weir_metastore::Records, names: Vec<String>) -> Result<(), RecordError> {
    let Some(cell) = read_kinds(copy, [Key::Cell])?.cell.filter(|_| !names.is_empty()) else { return Ok(()) };
    let (key, value) = put(Key::Cell, &cell.with_objections(names));
    copy.extend(value.map(|value| (key.into(), value)));
    Ok(())
}

/// Has a backup that is being restored believed over every copy, and wait for none of the nodes in `without`.
pub fn supersede_copies(backup: &mut weir_metastore::Records, without: &[String]) -> Result<(), RecordError> {
    let mut roster = CopySummary::of(backup)?.roster;
    roster.iter_mut().for_each(|roster| without.iter().for_each(|name| _ = roster.give_up(name)));
    let (key, value) =
        put(Key::Roster, &RosterRecord { gate: Gate::ALWAYS, roster, supersedes_copies: true });
    backup.extend(value.map(|value| (key.into(), value)));
    Ok(())
}
