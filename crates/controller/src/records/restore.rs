//! Makes a backup safe to run on, in a cell that went on without it.
//!
//! Whatever was numbered after the backup is unknown to it, and may still be on a disk or in a gateway. So
//! every counter jumps further than it can have come. The piece identifiers that are jumped over count as never
//! issued, so such pieces are left alone.

use std::collections::BTreeMap;

use weir_core::{ExtentId, ExtentNumber, PieceId};

use super::{Key, RecordError, Records, delete, put};
use crate::ownership::Writers;

const SKIPPED_PIECES: u64 = 1 << 52;
const SKIPPED_VOLUMES: u32 = 1 << 24;
/// Of sessions, epochs, revisions and extent numbers.
const SKIPPED: u64 = 1 << 32;

/// Edits the records of a backup before any controller runs on them. On an error they are unchanged.
pub fn restore(backup: &mut BTreeMap<Vec<u8>, Vec<u8>>) -> Result<(), RecordError> {
    let mut records = Records::default();
    for (key, value) in &*backup {
        records.apply(key, Some(value))?;
    }
    records.check()?;
    let Some(mut cell) = records.cell else { return Ok(()) };

    let issued = records.issued.values().fold(cell.piece_floor, |highest, &end| highest.max(end));
    cell.piece_floor = PieceId(issued.0.saturating_add(SKIPPED_PIECES));
    cell.next_volume = cell.next_volume.saturating_add(SKIPPED_VOLUMES);
    cell.next_session = cell.next_session.saturating_add(SKIPPED);
    cell.rolled_back = None;

    // No node will object to this store, so their word cannot end the wait for the leases that it forgets.
    let mut changes = vec![put(Key::Cell, &cell), delete(Key::Jury)];
    changes.extend(records.sessions.keys().map(|&session| delete(Key::Session(session))));
    changes.extend(records.leases.keys().map(|&session| delete(Key::Lease(session))));
    for (id, mut volume) in records.volumes {
        let last =
            records.extents.range(..=ExtentId { volume: id, number: ExtentNumber(u64::MAX) }).next_back();
        let last = last.filter(|(extent, _)| extent.volume == id).map(|(extent, _)| extent.number);
        volume.next_extent.0 = volume.next_extent.max(last.unwrap_or_default()).0.saturating_add(SKIPPED);
        volume.epoch.0 = volume.epoch.0.saturating_add(SKIPPED);
        volume.info.revision = volume.info.revision.saturating_add(SKIPPED);
        volume.owner = None;
        volume.must_release = None;
        // An attachment in the backup may have been ended since, and must not write again. So all of them end.
        let revision = volume.writers.attachments.revision.saturating_add(SKIPPED);
        volume.writers = Writers::default();
        volume.writers.attachments.revision = revision;
        changes.push(put(Key::Volume(id), &volume));
    }
    for (key, value) in changes {
        match value {
            Some(value) => backup.insert(key.into(), value),
            None => backup.remove(key.as_bytes()),
        };
    }
    Ok(())
}
