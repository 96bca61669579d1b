//! Keeps the metadata within the room that the recorders have for it. `journal/bugs/metadata-outgrows-the-recorders.md` has
//! the reasons.
//!
//! The metadata's size is taken to be the length of a recorder's copy, which is never less. A copy that nears a limit is
//! written afresh often enough for the two to be close. A room holds a copy and its draft, so no copy can have over half of it.
//!
//! | Share of the room | From there on |
//! |---|---|
//! | A quarter | The copy is shortened after each deletion and each eighth of growth |
//! | Two sevenths | Status warns, and nodes with far more flash become recorders |
//! | A third | New volumes, snapshots and clones are refused |
//! | Three eighths of the largest room | New blocks are refused |

use std::collections::{BTreeMap, VecDeque};

use weir_core::size::Size;
use weir_wire::recorder::CopyId;
use weir_wire::types::disk::CopyRoom;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::records::Change;

/// The records of a new volume, snapshot or clone take less than this, unless its names are very long.
const BYTES_PER_VERSION: u64 = 256;
/// A copy may be planned into this part of what a spindle could give it. That is a 64th of the spindle, which the reserves cover.
const SPARED_ONE_IN: u64 = 8;

#[derive(Default)]
pub struct MetadataRoom {
    rooms: BTreeMap<String, CopyRoom>,
    /// Each recorder's copy, with the length at which it was first seen.
    firsts: BTreeMap<String, (CopyId, u64)>,
    /// The bytes of the changes that no copy may have yet, by the revision that they follow.
    unsaved: VecDeque<(u64, u64)>,
}

/// Returns the room that new things may fill. A copy that took more of a spindle could take the headroom of a full cell.
fn planned_bytes(room: CopyRoom) -> u64 {
    room.flash_bytes.max(room.spindle_bytes / SPARED_ONE_IN)
}

fn largest_bytes(room: CopyRoom) -> u64 {
    room.flash_bytes.max(room.spindle_bytes)
}

/// Returns the first room that holds a fresh copy of `first_bytes`, and leaves it a good way to grow.
fn home_bytes(room: CopyRoom, first_bytes: u64) -> Option<u64> {
    [room.flash_bytes, planned_bytes(room), largest_bytes(room)]
        .into_iter()
        .find(|bytes| first_bytes <= bytes / 5 * 2)
}

impl ControllerState {
    pub(super) fn note_copy_room(&mut self, name: &str, room: Option<CopyRoom>) {
        if let Some(room) = room.filter(|room| self.metadata_room.rooms.get(name) != Some(room)) {
            self.metadata_room.rooms.insert(name.into(), room);
        }
    }

    pub(super) fn count_unsaved(&mut self, changes: &[Change]) {
        let (recording, unsaved) = (&self.nodes.recording, &mut self.metadata_room.unsaved);
        while unsaved
            .front()
            .is_some_and(|&(before, _)| recording.roster().is_none() || recording.is_saved(before + 1))
        {
            unsaved.pop_front();
        }
        let bytes = changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        let (revision, bytes) = (self.cx.metadata_version.revision, bytes.sum::<usize>() as u64);
        match unsaved.back_mut() {
            Some((last, sum)) if *last == revision => *sum += bytes,
            _ => unsaved.extend((bytes > 0).then_some((revision, bytes))),
        }
    }

    /// Returns the recorders that are in touch, each with the length of its copy and its room.
    fn copies(&self) -> impl Iterator<Item = (&String, u64, CopyRoom)> {
        let reports = &self.recording().reports;
        let in_touch =
            self.recording().members().into_iter().filter(|it| reports.is_in_touch(self.cx.now, it));
        let lengths = in_touch.map(|name| (name, reports.label_of(name).map_or(0, |label| label.bytes)));
        let with_rooms =
            lengths.filter_map(|(name, bytes)| Some((name, bytes, *self.metadata_room.rooms.get(name)?)));
        with_rooms.filter(|&(_, _, room)| largest_bytes(room) > 0)
    }

    /// Checks that every recorder has room for `count` more volumes, snapshots or clones.
    pub(super) fn check_can_record(&self, count: usize) -> Result<(), AdminError> {
        let unsaved_bytes: u64 = self.metadata_room.unsaved.iter().map(|&(_, bytes)| bytes).sum();
        let more_bytes = unsaved_bytes + count as u64 * BYTES_PER_VERSION;
        match self.copies().find(|&(_, bytes, room)| bytes + more_bytes > planned_bytes(room) / 3) {
            None => Ok(()),
            Some((name, _, room)) => Err(refusal!(
                NoSpace,
                "the cell's metadata would outgrow the {} that {name} has for its copy: delete snapshots, purge volumes, or \
                 give the recorders larger flash devices",
                Size(planned_bytes(room) / 3)
            )
            .node(name)),
        }
    }

    /// Stops new blocks before their extents take the room that overwrites and deletions need for their records. A guest cannot
    /// try again, so this goes by each copy's first length, which no burst of changes has swollen.
    pub(super) fn watch_metadata_room(&mut self) {
        let first_of = |name: &String| {
            let label = self.recording().reports.label_of(name)?;
            let known = self.metadata_room.firsts.get(name).filter(|&&(copy, _)| copy == label.copy);
            Some((name.clone(), known.copied().unwrap_or((label.copy, label.bytes))))
        };
        let firsts = BTreeMap::from_iter(self.recording().members().into_iter().filter_map(first_of));
        let is_full = self.copies().any(|(name, _, room)| {
            firsts.get(name).is_some_and(|&(_, bytes)| bytes > largest_bytes(room) / 8 * 3)
        });
        (self.space.is_metadata_full, self.metadata_room.firsts) = (is_full, firsts);
    }

    /// Returns a copy that is near its limit, although it has been shortened at a quarter of its room.
    pub(super) fn cramped_copy(&self) -> Option<(&String, u64, CopyRoom)> {
        self.copies().find(|&(_, bytes, room)| bytes > planned_bytes(room) / 7 * 2)
    }

    pub(super) fn metadata_room_warning(&self) -> Option<Warning> {
        let (name, bytes, room) = self.cramped_copy()?;
        let refused = if self.space.is_metadata_full { " New blocks are refused too." } else { "" };
        let warning = warning!(
            MetadataFilling,
            "The metadata takes {} on {name}, and new volumes, snapshots and clones are refused from {}.{refused} Delete \
             snapshots, purge volumes, or give the recorders larger flash devices.",
            Size(bytes),
            Size(planned_bytes(room) / 3)
        );
        Some(warning.node(name))
    }

    /// Returns how many volumes and snapshots have records.
    pub fn recorded_versions(&self) -> usize {
        self.volumes.count()
    }

    /// Whether a copy should be shortened although it has not doubled. It had `first_bytes` when it held `first_versions`.
    pub fn is_copy_cramped(&self, name: &str, bytes: u64, first_bytes: u64, first_versions: usize) -> bool {
        self.metadata_room.rooms.get(name).is_some_and(|&room| {
            let home_bytes = home_bytes(room, first_bytes).unwrap_or(largest_bytes(room));
            (bytes > home_bytes / 4 && bytes - first_bytes > first_bytes / 8)
                || (bytes > planned_bytes(room) / 4 && self.recorded_versions() < first_versions)
        })
    }

    /// Whether a copy of `bytes` would need a room that a fresh one does not. A burst of changes then waits for a draft.
    pub fn would_copy_leave_home(&self, name: &str, bytes: u64, first_bytes: u64) -> bool {
        let home = self.metadata_room.rooms.get(name).and_then(|&room| home_bytes(room, first_bytes));
        home.is_some_and(|home_bytes| bytes > home_bytes / 20 * 9)
    }
}
