//! Makes a backup safe to run on, in a cell that went on without it.
//!
//! Whatever was numbered after the backup is unknown to it, and may still be on a disk or in a gateway. So
//! every counter jumps further than it can have come. The piece identifiers that are jumped over count as never
//! issued, so such pieces are left alone.

use weir_core::{ExtentId, ExtentNumber, PieceId};

use super::{Change, Key, RecordError, Records, Writer, delete, put};

const SKIPPED_PIECES: u64 = 1 << 52;
const SKIPPED_VOLUMES: u32 = 1 << 24;
/// Of sessions, epochs and extent numbers.
const SKIPPED: u64 = 1 << 32;

/// The changes to make to the records of a backup before any controller runs on them.
pub fn restore<'a>(
    backup: impl IntoIterator<Item = (&'a str, &'a [u8])>,
) -> Result<Vec<Change>, RecordError> {
    let mut records = Records::default();
    for (key, value) in backup {
        records.apply(key, Some(value))?;
    }
    records.check()?;
    let Some(mut cell) = records.cell else { return Ok(Vec::new()) };

    let issued = records.issued.values().fold(cell.piece_floor, |highest, &end| highest.max(end));
    cell.piece_floor = PieceId(issued.0.saturating_add(SKIPPED_PIECES));
    cell.next_volume = cell.next_volume.saturating_add(SKIPPED_VOLUMES);
    cell.next_session = cell.next_session.saturating_add(SKIPPED);
    cell.rolled_back = None;

    let mut changes = vec![put(Key::Cell, &cell)];
    changes.extend(records.sessions.keys().map(|&session| delete(Key::Session(session))));
    for (id, mut volume) in records.volumes {
        let last = records.extents.range(..=ExtentId { volume: id, number: ExtentNumber(u64::MAX) }).next_back();
        let last = last.filter(|(extent, _)| extent.volume == id).map(|(extent, _)| extent.number);
        volume.next_extent.0 = volume.next_extent.max(last.unwrap_or_default()).0.saturating_add(SKIPPED);
        volume.epoch.0 = volume.epoch.0.saturating_add(SKIPPED);
        volume.owner = None;
        volume.writer = Writer::default();
        changes.push(put(Key::Volume(id), &volume));
    }
    Ok(changes)
}
