//! What snapshots hold, and what deleting each would free.
//!
//! A child refers to no more of an extent than its parent does. So the data that only a snapshot holds is what it
//! uses of its own extents, less what its heir uses of them. Owners report both figures, and no maps are compared.

use std::collections::BTreeMap;

use weir_commands::snapshots::{SnapshotReport, parse_snapshot_name, volume_name_of};
use weir_commands::status::SnapshotsReport;
use weir_core::compat::Added;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{StoreId, VolumeId};
use weir_wire::AdminError;

use super::Versions;
use crate::extents::share_of;
use crate::ownership::Volumes;
use crate::records::VersionKind;

#[derive(Clone, Copy, Default)]
struct Freed {
    bytes: u64,
    raw_bytes: u64,
    is_being_measured: bool,
}

impl Versions {
    pub fn find_snapshots(
        &self,
        volumes: &Volumes,
        names: &[String],
        anchored_in: Added<11, StoreId>,
    ) -> Result<Vec<SnapshotReport>, AdminError> {
        // A report walks the snapshot's clones, so a name that is repeated must not get a new one.
        let find = |name: &String| parse_snapshot_name(name).and_then(|_| volumes.find_snapshot(name));
        let ids = names.iter().map(find).collect::<Result<_, _>>()?;
        Ok(once_for_each(ids, |id| self.report_on_snapshot(volumes, id, anchored_in)))
    }

    pub fn report_on_snapshot(
        &self,
        volumes: &Volumes,
        id: VolumeId,
        anchored_in: Added<11, StoreId>,
    ) -> SnapshotReport {
        let (snapshot, freed) = (&volumes[id], self.freed_by_deleting(volumes, id));
        let volume_of = |id| volume_name_of(&volumes[id].record.info.name);
        SnapshotReport {
            info: snapshot.record.info.clone(),
            volume: volumes.find(volume_of(id)).expect("a volume outlives its snapshots"),
            unix_seconds: snapshot.record.unix_seconds,
            stored_bytes: snapshot.record.stored_bytes,
            raw_bytes: snapshot.kept.raw_bytes,
            frees_bytes: freed.bytes,
            frees_raw_bytes: freed.raw_bytes,
            is_being_measured: freed.is_being_measured,
            identity: snapshot.record.identity,
            holds: snapshot.record.holds.clone(),
            anchored_in,
            clones: self.tree.children(id).filter(|&child| volume_of(child) != volume_of(id)).count() as u64,
        }
    }

    pub fn snapshots_report(&self, volumes: &Volumes) -> SnapshotsReport {
        let mut report = SnapshotsReport::default();
        for (id, snapshot) in volumes.iter().filter(|(_, volume)| volume.record.info.is_snapshot) {
            report.raw_bytes += snapshot.kept.raw_bytes;
            if snapshot.record.is_listed {
                report.count += 1;
                report.frees_raw_bytes += self.freed_by_deleting(volumes, id).raw_bytes;
            } else if self.tree[id].kind() == VersionKind::Hidden {
                report.hidden += 1;
            }
        }
        report
    }

    fn freed_by_deleting(&self, volumes: &Volumes, id: VolumeId) -> Freed {
        let tree = &self.tree;
        let inherited =
            tree.inheritance_on_deleting(id).map(|it| self.freed_by_passing(volumes, it.from, it.heir));
        let mut freed = inherited.unwrap_or_default();
        if tree.children(id).next().is_none() {
            freed.bytes += held_bytes(volumes, id);
            freed.raw_bytes += volumes[id].kept.raw_bytes;
            freed.is_being_measured |= !self.is_measured(volumes, id);
        }
        freed
    }

    fn freed_by_passing(&self, volumes: &Volumes, from: VolumeId, heir: VolumeId) -> Freed {
        let (kept, needed_bytes) = (volumes[from].kept, volumes[heir].record.holding.parent_bytes);
        // The two figures are from different times until both have been measured.
        let bytes = held_bytes(volumes, from).saturating_sub(needed_bytes);
        let is_being_measured = !self.is_measured(volumes, from) || !self.is_measured(volumes, heir);
        let is_in_doubt = self.is_need_in_doubt(volumes, heir);
        let in_bytes = |slots| slots * BLOCK_BYTES as u64;
        let raw_bytes = match volumes[heir].record.holding.in_parent.get() {
            Some(needed)
                if kept.plain_slots() > kept.slots
                    && !is_being_measured
                    && !(needed.has_log && is_in_doubt) =>
            {
                let freed_bytes = in_bytes(volumes[from].live_slots()).saturating_sub(needed.stored_bytes);
                share_of(kept.raw_bytes, freed_bytes, in_bytes(kept.slots))
            }
            // That is right if all blocks compress alike.
            _ => share_of(kept.raw_bytes, bytes, in_bytes(kept.plain_slots())),
        };
        Freed { bytes, raw_bytes, is_being_measured: is_being_measured || is_in_doubt }
    }
}

/// An owner may count a block twice, until it has read the leaf that has the block's old location.
fn held_bytes(volumes: &Volumes, id: VolumeId) -> u64 {
    let volume = &volumes[id];
    volume.record.holding.kept_bytes.min(volume.kept.plain_slots() * BLOCK_BYTES as u64)
}

/// Maps the `keys`, and copies the value of one that is repeated.
fn once_for_each<K: Copy + Ord, V: Clone>(keys: Vec<K>, mut make: impl FnMut(K) -> V) -> Vec<V> {
    let mut made = BTreeMap::new();
    keys.into_iter().map(|key| made.entry(key).or_insert_with(|| make(key)).clone()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_repeated_name_keeps_its_place_and_costs_no_second_report() {
        let mut reports = 0..;
        assert_eq!(super::once_for_each(vec!['b', 'a', 'b', 'b'], |_| reports.next().unwrap()), [0, 1, 0, 0]);
        assert_eq!(reports.next(), Some(2));
    }
}
