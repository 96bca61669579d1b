//! The names of records, as a person who looks into the store sees them.

use std::fmt;

use weir_commands::mirrors::MirrorId;
use weir_commands::moves::MoveId;
use weir_commands::shipments::ShipmentId;
use weir_core::compat::ClusterVersion;
use weir_core::{CellId, ExtentId, ExtentNumber, FencingToken, NodeId, PieceId, SessionId, VolumeId};

use super::{RecordError, UseId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    Cell,
    /// A run of piece identifiers, by its first.
    Issued(PieceId),
    Node(NodeId),
    /// This is left over from cells without recorders, and means nothing.
    RollbackQuorum,
    /// Who the recorders are.
    Roster,
    /// How many nodes reach the leader.
    Reach,
    /// The quotas of all tenants.
    Quotas,
    /// The clock by which deleted volumes are purged.
    TrashClock,
    /// The cell's own clock.
    Clock,
    /// How much data the cell has had lately.
    Growth,
    Session(SessionId),
    /// What is left of a silent session's lease.
    Lease(SessionId),
    /// The room from which a session opens extents by itself.
    Credit(SessionId),
    /// Before version 11, a volume that may have clients under a session.
    Sighting(SessionId, VolumeId),
    /// Before version 12, who uses a volume.
    Uses(VolumeId),
    Use(VolumeId, UseId),
    /// The names that a volume has lost under a client.
    HeldNames(VolumeId),
    /// A call that has given a name which is free again.
    Spent(u64),
    Volume(VolumeId),
    /// A volume's or a snapshot's place in the tree of versions.
    Version(VolumeId),
    Extent(ExtentId),
    /// An extent whose pieces disagree, while it is not known which is false.
    Inconsistent(ExtentId),
    /// A parity piece that disagrees with its stripe's data, and has not been replaced yet.
    WrongParity(PieceId),
    /// An extent whose pieces a repair or a move has found to disagree.
    Dispute(ExtentId),
    /// The key of the extents that a volume has created.
    VolumeKey(VolumeId),
    /// A place for backups.
    Target(u64),
    Shipment(ShipmentId),
    BackupSchedule(u64),
    /// Another cluster.
    Remote(u64),
    Mirror(MirrorId),
    Move(MoveId),
    /// The volume that had this lasting identifier has moved to another cell.
    Departure(VolumeId),
    /// A backup has been found damaged.
    Damage(u64),
}

impl Key {
    pub fn read(bytes: &[u8]) -> Result<Key, RecordError> {
        let name = String::from_utf8_lossy(bytes);
        Key::parse(&name).ok_or_else(|| RecordError::UnknownKey(name.into()))
    }

    /// Returns a version whose release knows this kind of record, as all later ones do.
    pub fn known_since(self) -> u8 {
        match self {
            Key::Use(..) | Key::Spent(_) | Key::Damage(_) => 12,
            Key::Uses(_)
            | Key::HeldNames(_)
            | Key::VolumeKey(_)
            | Key::Target(_)
            | Key::Shipment(_)
            | Key::BackupSchedule(_)
            | Key::Remote(_)
            | Key::Mirror(_)
            | Key::Move(_)
            | Key::Departure(_) => 11,
            _ => 10,
        }
    }

    pub fn parse(text: &str) -> Option<Key> {
        let volume = |text: &str| {
            let (cell, serial) = text.split_once('.')?;
            Some(VolumeId { cell: CellId(cell.parse().ok()?), serial: serial.parse().ok()? })
        };
        let extent = |text: &str| {
            let (owner, number) = text.rsplit_once('.')?;
            Some(ExtentId { volume: volume(owner)?, number: ExtentNumber(number.parse().ok()?) })
        };
        Some(match text.split_once('/').unwrap_or((text, "")) {
            ("cell", "") => Key::Cell,
            ("jury", "") => Key::RollbackQuorum,
            ("roster", "") => Key::Roster,
            ("reach", "") => Key::Reach,
            ("quotas", "") => Key::Quotas,
            ("trash", "") => Key::TrashClock,
            ("clock", "") => Key::Clock,
            ("growth", "") => Key::Growth,
            ("p", first) => Key::Issued(PieceId(first.parse().ok()?)),
            ("n", id) => Key::Node(NodeId(id.parse().ok()?)),
            ("s", id) => Key::Session(SessionId(id.parse().ok()?)),
            ("l", id) => Key::Lease(SessionId(id.parse().ok()?)),
            ("c", id) => Key::Credit(SessionId(id.parse().ok()?)),
            ("u", ids) => {
                let (session, id) = ids.split_once('/')?;
                Key::Sighting(SessionId(session.parse().ok()?), volume(id)?)
            }
            ("uses", id) => Key::Uses(volume(id)?),
            ("use", ids) => {
                let (id, place) = ids.split_once('/')?;
                let (token, nth) = place.split_once('.')?;
                Key::Use(
                    volume(id)?,
                    UseId { token: FencingToken(token.parse().ok()?), nth: nth.parse().ok()? },
                )
            }
            ("held", id) => Key::HeldNames(volume(id)?),
            ("spent", number) => Key::Spent(number.parse().ok()?),
            ("key", id) => Key::VolumeKey(volume(id)?),
            ("target", number) => Key::Target(number.parse().ok()?),
            ("shipment", id) => Key::Shipment(ShipmentId(id.parse().ok()?)),
            ("backups", number) => Key::BackupSchedule(number.parse().ok()?),
            ("remote", number) => Key::Remote(number.parse().ok()?),
            ("move", id) => Key::Move(MoveId(id.parse().ok()?)),
            ("damage", number) => Key::Damage(number.parse().ok()?),
            ("left", id) => Key::Departure(volume(id)?),
            ("mirror", id) => Key::Mirror(MirrorId(id.parse().ok()?)),
            ("v", id) => Key::Volume(volume(id)?),
            ("t", id) => Key::Version(volume(id)?),
            ("x", id) => Key::Extent(extent(id)?),
            ("i", id) => Key::Inconsistent(extent(id)?),
            ("d", id) => Key::Dispute(extent(id)?),
            ("w", id) => Key::WrongParity(PieceId(id.parse().ok()?)),
            _ => return None,
        })
    }
}

/// Fails if a release of that version could not read the change. With no value, the change is a deletion.
pub fn check_readable_at(
    version: ClusterVersion,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<(), RecordError> {
    if version == ClusterVersion::OF_THIS_RELEASE {
        return Ok(());
    }
    let key = Key::read(key)?;
    let format = value.and_then(|value| value.first().copied()).unwrap_or_default();
    if format.max(key.known_since()) <= version.get() { Ok(()) } else { Err(RecordError::TooEarly(key)) }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Cell => f.write_str("cell"),
            Key::RollbackQuorum => f.write_str("jury"),
            Key::Roster => f.write_str("roster"),
            Key::Reach => f.write_str("reach"),
            Key::Quotas => f.write_str("quotas"),
            Key::TrashClock => f.write_str("trash"),
            Key::Clock => f.write_str("clock"),
            Key::Growth => f.write_str("growth"),
            Key::Issued(first) => write!(f, "p/{first}"),
            Key::Node(id) => write!(f, "n/{id}"),
            Key::Session(id) => write!(f, "s/{id}"),
            Key::Lease(id) => write!(f, "l/{id}"),
            Key::Credit(id) => write!(f, "c/{id}"),
            Key::Sighting(session, id) => write!(f, "u/{session}/{id}"),
            Key::Uses(id) => write!(f, "uses/{id}"),
            Key::Use(id, UseId { token, nth }) => write!(f, "use/{id}/{}.{nth}", token.0),
            Key::HeldNames(id) => write!(f, "held/{id}"),
            Key::Spent(number) => write!(f, "spent/{number}"),
            Key::VolumeKey(id) => write!(f, "key/{id}"),
            Key::Target(number) => write!(f, "target/{number}"),
            Key::Shipment(id) => write!(f, "shipment/{}", id.0),
            Key::BackupSchedule(number) => write!(f, "backups/{number}"),
            Key::Remote(number) => write!(f, "remote/{number}"),
            Key::Move(id) => write!(f, "move/{}", id.0),
            Key::Damage(number) => write!(f, "damage/{number}"),
            Key::Departure(id) => write!(f, "left/{id}"),
            Key::Mirror(id) => write!(f, "mirror/{}", id.0),
            Key::Volume(id) => write!(f, "v/{id}"),
            Key::Version(id) => write!(f, "t/{id}"),
            Key::Extent(id) => write!(f, "x/{id}"),
            Key::Inconsistent(id) => write!(f, "i/{id}"),
            Key::Dispute(id) => write!(f, "d/{id}"),
            Key::WrongParity(id) => write!(f, "w/{id}"),
        }
    }
}
