//! What a recovery reads and changes in a state that no controller runs on yet.

use weir_core::compat::{ClusterVersion, Gate};
use weir_core::{CellId, PieceId, Roster};

use super::{CellRecord, Key, MAX_NUMBER, RecordError, Records, put};
use crate::recording::RosterRecord;

/// This covers the runs of eight terms or more.
const UNSAVED_PIECES: u64 = 1 << 43;

/// The few records of a copy by which it is judged.
pub struct CopySummary {
    pub cell: Option<CellId>,
    pub roster: Option<Roster<String>>,
    /// It comes from a restore that has not been finished.
    pub is_on_trial: bool,
}

impl CopySummary {
    pub fn of(state: &weir_metastore::Records) -> Result<Self, RecordError> {
        let mut records = Records::default();
        for key in [Key::Cell, Key::Roster] {
            records.set(key, state.get(key.to_string().as_bytes()).map(Vec::as_slice))?;
        }
        records.check_release()?;
        Ok(Self {
            cell: records.cell.as_ref().map(|cell| cell.id),
            roster: records.roster.and_then(|record| record.roster),
            is_on_trial: records.cell.is_some_and(|cell| cell.has_unfinished_restore()),
        })
    }
}

/// Has a copy that holds all that was ever saved count the next piece identifiers as its own.
///
/// Jobs do not wait for a save, so the lost store may have had pieces built under identifiers that the copy lacks. Nothing
/// that was saved names those, so they are garbage. After a restore or a dismissal, such pieces may be another store's.
pub fn claim_unsaved_pieces(copy: &mut weir_metastore::Records) -> Result<(), RecordError> {
    let mut records = Records::default();
    records.set(Key::Cell, copy.get(Key::Cell.to_string().as_bytes()).map(Vec::as_slice))?;
    let prefix = Key::Issued(PieceId(0)).to_string().trim_end_matches('0').as_bytes().to_vec();
    for (key, value) in copy.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix)) {
        records.apply(key, Some(value))?;
    }
    let is_sole_store =
        |cell: &CellRecord| !cell.has_unfinished_restore() && cell.dismissed.get().is_none_or(Vec::is_empty);
    let Some(cell) = records.cell.filter(is_sole_store) else { return Ok(()) };
    let first = records.issued.values().fold(cell.piece_floor, |highest, &end| highest.max(end));
    let (key, value) =
        put(Key::Issued(first), &PieceId(first.0.saturating_add(UNSAVED_PIECES).min(MAX_NUMBER)));
    copy.extend(value.map(|value| (key.into(), value)));
    Ok(())
}

/// Has a backup that is being restored believed over every copy, and wait for none of the nodes in `without`.
pub fn supersede_copies(backup: &mut weir_metastore::Records, without: &[String]) -> Result<(), RecordError> {
    let mut roster = CopySummary::of(backup)?.roster;
    roster.iter_mut().for_each(|roster| without.iter().for_each(|name| _ = roster.give_up(name)));
    put_roster(backup, roster);
    Ok(())
}

/// Has a backup that is being restored go on as if the nodes had never kept copies.
pub fn give_up_copies(backup: &mut weir_metastore::Records) {
    put_roster(backup, None);
}

fn put_roster(backup: &mut weir_metastore::Records, roster: Option<Roster<String>>) {
    let gate = Gate::open(ClusterVersion::OF_THIS_RELEASE).expect("only a cell of version 10 has copies");
    let (key, value) = put(Key::Roster, &RosterRecord { gate, roster, supersedes_copies: true });
    backup.extend(value.map(|value| (key.into(), value)));
}
