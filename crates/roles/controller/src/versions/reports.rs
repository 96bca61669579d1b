//! What snapshots hold, and what deleting each would free.
//!
//! A child refers to no more of an extent than its parent does. So the data that only a snapshot holds is what it
//! uses of its own extents, less what its heir uses of them. Owners report both figures, and no maps are compared.

use weir_core::VolumeId;
use weir_core::slot::BLOCK_BYTES;
use weir_wire::snapshots::{SnapshotReport, parse_snapshot_name, volume_name_of};
use weir_wire::status::SnapshotsReport;

use super::VersionKind;
use crate::extents::share_of;
use crate::state::ControllerState;

#[derive(Clone, Copy, Default)]
struct Freed {
    bytes: u64,
    raw_bytes: u64,
    is_being_measured: bool,
}

impl ControllerState {
    pub fn list_snapshots(&self, volumes: &[String]) -> Result<Vec<SnapshotReport>, String> {
        volumes.iter().try_for_each(|name| self.volumes.find(name).map(drop))?;
        let all = if volumes.is_empty() { self.volumes.names() } else { Vec::new() };
        let snapshots = volumes.iter().chain(&all).flat_map(|name| self.snapshots_by_age(name));
        Ok(snapshots.map(|id| self.report_on_snapshot(id)).collect())
    }

    pub fn find_snapshots(&self, names: &[String]) -> Result<Vec<SnapshotReport>, String> {
        let report = |name: &String| {
            parse_snapshot_name(name)?;
            self.volumes.find_snapshot(name).map(|id| self.report_on_snapshot(id))
        };
        names.iter().map(report).collect()
    }

    pub fn snapshot_names_of(&self, volume: &str) -> Vec<String> {
        self.snapshots_by_age(volume)
            .into_iter()
            .map(|id| self.volumes[id].record.info.name.clone())
            .collect()
    }

    fn snapshots_by_age(&self, volume: &str) -> Vec<VolumeId> {
        let mut snapshots: Vec<VolumeId> = self.volumes.snapshots_of(volume).collect();
        snapshots.sort_unstable();
        snapshots
    }

    fn report_on_snapshot(&self, id: VolumeId) -> SnapshotReport {
        let (snapshot, freed) = (&self.volumes[id], self.freed_by_deleting(id));
        let volume_of = |id| volume_name_of(&self.volumes[id].record.info.name);
        SnapshotReport {
            info: snapshot.record.info.clone(),
            volume: self.volumes.find(volume_of(id)).expect("a volume outlives its snapshots"),
            unix_seconds: snapshot.record.unix_seconds,
            stored_bytes: snapshot.record.stored_bytes,
            raw_bytes: snapshot.kept.raw_bytes,
            frees_bytes: freed.bytes,
            frees_raw_bytes: freed.raw_bytes,
            is_being_measured: freed.is_being_measured,
            clones: self.versions.tree.children(id).filter(|&child| volume_of(child) != volume_of(id)).count()
                as u64,
        }
    }

    pub fn snapshots_report(&self) -> SnapshotsReport {
        let mut report = SnapshotsReport::default();
        for (&id, snapshot) in self.volumes.all.iter().filter(|(_, volume)| volume.record.info.is_snapshot) {
            report.raw_bytes += snapshot.kept.raw_bytes;
            if snapshot.record.is_listed {
                report.count += 1;
                report.frees_raw_bytes += self.freed_by_deleting(id).raw_bytes;
            } else if self.versions.tree[id].kind() == VersionKind::Hidden {
                report.hidden += 1;
            }
        }
        report
    }

    fn freed_by_deleting(&self, id: VolumeId) -> Freed {
        let tree = &self.versions.tree;
        let inherited = tree.inheritance_on_deleting(id).map(|it| self.freed_by_passing(it.from, it.heir));
        let mut freed = inherited.unwrap_or_default();
        if tree.children(id).next().is_none() {
            freed.bytes += self.held_bytes(id);
            freed.raw_bytes += self.volumes[id].kept.raw_bytes;
            freed.is_being_measured |= !self.is_measured(id);
        }
        freed
    }

    fn freed_by_passing(&self, from: VolumeId, heir: VolumeId) -> Freed {
        let (kept, needed_bytes) = (self.volumes[from].kept, self.volumes[heir].record.holding.parent_bytes);
        // The two figures are from different times until both have been measured.
        let bytes = self.held_bytes(from).saturating_sub(needed_bytes);
        Freed {
            bytes,
            raw_bytes: share_of(kept.raw_bytes, bytes, kept.slots * BLOCK_BYTES as u64),
            is_being_measured: !self.is_measured(from) || !self.is_measured(heir),
        }
    }

    /// An owner may count a block twice, until it has read the leaf that has the block's old location.
    fn held_bytes(&self, id: VolumeId) -> u64 {
        let volume = &self.volumes[id];
        volume.record.holding.kept_bytes.min(volume.kept.slots * BLOCK_BYTES as u64)
    }
}
