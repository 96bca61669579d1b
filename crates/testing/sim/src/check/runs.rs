//! Each name has at most one extent, and no extent holds names of two keepers.
//!
//! This reads a copy of the store, as a backup does. Whether every live name is in its extent shows when volumes and
//! snapshots are read back, and a leak when they have been trimmed or deleted.

use weir_core::{Epoch, ExtentId, ExtentNumber, VolumeId};
use weir_decisions::records::{Records, Version};
use weir_format::runs::Rectangle;
use weir_metastore::MemoryStore;
use weir_wire::types::{Extent, ExtentState, Origin};

use crate::Cluster;

impl Cluster {
    /// Returns `None` if the cell's store is empty or damaged.
    pub fn records_of(&self, cell: usize) -> Option<Records> {
        let (host, copy) = (self.world.host(), MemoryStore::default());
        copy.replace(self.stores[cell].image());
        let backup = self.wait("a backup", weir_metastore::backup(&host, copy.connect(&host, "check")));
        let mut records = Records::default();
        for (key, value) in &backup.ok()??.records {
            records.apply(key, Some(value)).expect("the controller's records can be read");
        }
        Some(records)
    }

    /// Returns the controller's record of every extent in every cell.
    pub fn stored_extents(&self) -> Vec<(ExtentId, Extent)> {
        (0..self.shape.cells).filter_map(|cell| self.records_of(cell)).flat_map(|it| it.extents).collect()
    }

    pub fn epoch_of(&self, volume: VolumeId) -> Epoch {
        self.records_of(volume.cell.0.into()).expect("the store can be read").volumes[&volume].epoch
    }

    /// This holds at every moment, whatever has failed.
    #[track_caller]
    pub fn check_rectangles(&self) {
        for records in (0..self.shape.cells).filter_map(|cell| self.records_of(cell)) {
            records.check().expect("the records agree with each other");
            records.versions.values().for_each(|version| check_version(&records, version));
        }
    }

    /// Waits until no output is open, and nothing is left that an earlier release has cleaned, squeezed or encoded.
    /// Plain copies rest for `encode_after` first, whoever wrote them.
    #[track_caller]
    pub fn wait_until_converted(&self) {
        let may_rest = self.world.elapsed() < self.shape.encode_after;
        let is_plain = |it: &Extent| it.squeezed_from.is_none() && it.layout.scheme().data_pieces() == 1;
        self.wait_until("all extents to be log or runs", || {
            self.stored_extents().iter().all(|(_, extent)| match extent.origin {
                Origin::Log => is_plain(extent),
                Origin::Cleaner => may_rest && is_plain(extent),
                Origin::Cold(_) => matches!(extent.state, ExtentState::Sealed { .. }),
            })
        });
    }
}

pub(super) fn is_seen_by(version: &Version, id: ExtentId, extent: &Extent) -> bool {
    let is_output = id.number.is_cold() && extent.contents().is_none();
    let last_birth = ExtentNumber(extent.rectangle().births().end.0 - 1);
    !is_output && last_birth < version.cut() && version.lineage().creator_of(last_birth) == Some(id.volume)
}

fn check_version(records: &Records, version: &Version) {
    let seen = records.extents.iter().filter(|&(&id, extent)| is_seen_by(version, id, extent));
    let seen = seen.map(|(&id, extent)| (extent.rectangle(), id));
    let mut seen: Vec<(Rectangle, ExtentId)> = seen.collect();
    seen.sort_by_key(|(rectangle, _)| rectangle.births().start);
    for (nth, &(rectangle, id)) in seen.iter().enumerate() {
        let (births, cut) = (rectangle.births(), version.kept_from());
        assert!(births.end <= cut || cut <= births.start, "{id} has {rectangle:?}, across the cut at {cut}");
        for (other, other_id) in seen[nth + 1..].iter().take_while(|(it, _)| it.births().start < births.end) {
            let (keys, other_keys) = (rectangle.keys(), other.keys());
            assert!(
                keys.end <= other_keys.start || other_keys.end <= keys.start,
                "{id} has {rectangle:?}, and {other_id} has {other:?}"
            );
        }
    }
}
