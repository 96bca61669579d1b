//! Makes a backup safe to run on, in a cell that went on without it.
//!
//! Whatever was numbered after the backup is unknown to it, and may still be on a disk or in a gateway. So
//! every counter jumps further than it can have come. The piece identifiers that are jumped over count as never
//! issued, so such pieces are left alone until an operator finishes the restore. Any volume may have been written
//! since, so each is in doubt until an operator accepts that.

use std::collections::BTreeMap;

use weir_commands::directory::Unsettled;
use weir_commands::moves::Stage;
use weir_commands::volumes::ClosedFor;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, ExtentId, ExtentNumber, PieceId, TermNonce};
use weir_metastore::Backup;

use super::{
    AcceptedLoss, CellRecord, Closed, Contents, Key, MAX_NUMBER, MoveRecord, RecordError, Records,
    RosterRecord, SingleUseRecord, Use, Writers, delete, put,
};

pub const SKIPPED_PIECES: u64 = 1 << 52;
const SKIPPED_VOLUMES: u64 = 1 << 24;
/// A restore skips up to this many more, if the cell's version has room for that. So the volumes' numbers last as long as the pieces'.
const SPREAD_OF_VOLUMES: u64 = SKIPPED_PIECES;
/// Sessions, epochs, revisions and extent numbers jump by this much. By that gap a gateway knows the backup's extents.
const SKIPPED: u64 = ExtentNumber::SKIPPED_BY_RESTORE;

/// What a backup or a store holds, as far as is needed to tell that it is the wrong one.
pub struct Summary {
    pub cell: Option<CellId>,
    pub volumes: usize,
    /// Whether a node or a gateway has seen a later state of it.
    pub is_rolled_back: bool,
    /// Whether it keeps the pieces from before a restore, so that another backup can still be tried.
    pub is_on_trial: bool,
}

impl Summary {
    pub fn of(backup: &BTreeMap<Vec<u8>, Vec<u8>>) -> Result<Self, RecordError> {
        let Records { cell, volumes, .. } = read(backup)?;
        let is_rolled_back = cell.as_ref().is_some_and(|cell| cell.rolled_back.is_some());
        let is_on_trial = cell.as_ref().is_some_and(CellRecord::has_unfinished_restore);
        Ok(Self { cell: cell.map(|cell| cell.id), volumes: volumes.len(), is_rolled_back, is_on_trial })
    }
}

fn read(backup: &BTreeMap<Vec<u8>, Vec<u8>>) -> Result<Records, RecordError> {
    let mut records = Records::default();
    backup.iter().try_for_each(|(key, value)| records.apply(key, Some(value)).map(drop))?;
    Ok(records)
}

/// Edits the records of a backup before any controller runs on them. On an error they are unchanged.
///
/// Two restores of one backup keep its store, so only the `random` number keeps their new volumes' anchors apart, and
/// their cold extents, whose indexes a gateway caches by number.
pub fn restore(
    Backup { records: backup, metadata_version, .. }: &mut Backup,
    random: u64,
) -> Result<(), RecordError> {
    let records = read(backup)?;
    records.check_release()?;
    records.check()?;
    let Some(mut cell) = records.cell else { return Ok(()) };
    if cell.has_unfinished_restore() || cell.rolled_back.is_some() {
        // Its store already lacked something, so it must not pass for the last state that the nodes have seen.
        metadata_version.term_nonce = TermNonce(0);
    }

    let issued = records.issued.values().fold(cell.piece_floor, |highest, &end| highest.max(end));
    cell.piece_floor = PieceId(skip(Key::Cell, issued.0, SKIPPED_PIECES)?);
    let spread =
        if Gate::<12>::open(cell.cluster_version).is_ok() { SPREAD_OF_VOLUMES } else { SKIPPED_VOLUMES };
    let skipped_volumes = SKIPPED_VOLUMES + random % spread;
    cell.next_volume = cell.next_volume_after(skipped_volumes).ok_or(RecordError::Exhausted(Key::Cell))?;
    cell.next_session = skip(Key::Cell, cell.next_session, SKIPPED)?;
    if let Some(next) = cell.next_cold_number.get_mut() {
        *next = next.after_restore((random >> 32) as u32);
    }
    (cell.rolled_back, cell.other_objectors, cell.dismissed, cell.given_up_below) = Default::default();
    // Any of its names may have gone to another cell since.
    if cell.directory.get().is_some() {
        let unsettled = Unsettled { is_restored: true, ..cell.unsettled.get().cloned().unwrap_or_default() };
        cell.unsettled = Added::always(unsettled);
    }

    let mut changes = vec![put(Key::Cell, &cell)];
    changes
        .extend(records.roster.map(|it| put(Key::Roster, &RosterRecord { supersedes_copies: false, ..it })));
    changes.extend(records.sessions.keys().map(|&session| delete(Key::Session(session))));
    changes.extend(records.leases.keys().map(|&session| delete(Key::Lease(session))));
    changes.extend(records.sightings.keys().map(|&(session, volume)| delete(Key::Sighting(session, volume))));
    for ((volume, id), SingleUseRecord { gate, one }) in records.single_uses {
        changes.push(match one.restored() {
            Some(one) => put(Key::Use(volume, id), &SingleUseRecord { gate, one }),
            None => delete(Key::Use(volume, id)),
        });
    }
    for (id, mut record) in records.uses {
        record.uses = record.uses.into_iter().filter_map(Use::restored).collect();
        changes.push(if record.uses.is_empty() {
            delete(Key::Uses(id))
        } else {
            put(Key::Uses(id), &record)
        });
    }
    // An unfinished backup may have ended well since, and then its failure here must not delete it.
    for (id, mut shipment) in records.shipping.shipments {
        if shipment.end.is_none() && shipment.backup_job().is_some() {
            shipment.may_be_whole = Added::if_switched_on(cell.cluster_version, ());
            changes.push(put(Key::Shipment(id), &shipment));
        }
    }
    // The other site may have been given a mirror's volumes since.
    let mut given_up = BTreeMap::new();
    for (id, mut mirror) in records.shipping.mirrors.into_iter().filter(|(_, it)| it.part.sends()) {
        mirror.set_part(mirror.part.restored());
        given_up.extend(mirror.members.iter().filter_map(|it| Some((it.volume?, mirror.gate))));
        changes.push(put(Key::Mirror(id), &mirror));
    }
    // A copy that had not arrived may hold the only bytes of a volume that has left its cell since. It becomes an ordinary one.
    let (mut strays, mut stray_snapshots) = (Vec::new(), Vec::new());
    for (id, record) in records.shipping.moves {
        match record.stage.restored() {
            Some(stage) => changes.push(put(Key::Move(id), &MoveRecord { stage, ..record })),
            None => {
                changes.push(delete(Key::Move(id)));
                changes.extend(record.shipment.map(|it| delete(Key::Shipment(it))));
                strays.extend(matches!(record.stage, Stage::Whole(_)).then_some(record.volume));
                stray_snapshots.extend(record.made);
            }
        }
    }
    for (id, mut volume) in records.volumes {
        if strays.contains(&volume.lasting_id()) {
            volume.closed = Added::default();
        } else if stray_snapshots.contains(&id) {
            volume.holds = Added::default();
        }
        if let Some(&gate) = given_up.get(&volume.lasting_id()) {
            volume.closed =
                Added::new(gate, Closed { purpose: ClosedFor::Mirror, contents: Contents::AsClosed });
        }
        let last =
            records.extents.range(..ExtentId { volume: id, number: ExtentNumber::FIRST_COLD }).next_back();
        let last = last.filter(|(extent, _)| extent.volume == id).map(|(extent, _)| extent.number);
        let skip = |number| skip(Key::Volume(id), number, SKIPPED);
        volume.next_extent.0 = skip(volume.next_extent.max(last.unwrap_or_default()).0)?;
        volume.epoch.0 = skip(volume.epoch.0)?;
        volume.info.revision = skip(volume.info.revision)?;
        if !volume.info.is_snapshot {
            volume.accepted_loss = Added::always(AcceptedLoss::AWAITED);
        }
        volume.owner = None;
        volume.must_release = None;
        // An attachment in the backup may have been ended since, and must not write again. So all of them end.
        let revision = skip(volume.writers.attachments.revision)?;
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

/// A counter that stood still instead would give out old numbers again.
fn skip(key: Key, number: u64, by: u64) -> Result<u64, RecordError> {
    number.checked_add(by).filter(|&skipped| skipped <= MAX_NUMBER).ok_or(RecordError::Exhausted(key))
}
