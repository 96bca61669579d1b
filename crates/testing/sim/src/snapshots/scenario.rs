//! Snapshots in tests that read as scenarios: each call runs the world until it is answered.

use std::iter::once;
use std::rc::Rc;

use weir_commands::snapshots::SnapshotReport;
use weir_wire::{AdminError, Subject, WarningCode};

use super::Snapshot;
use super::admin::Admin;
use crate::{Cluster, Volume};

impl Cluster {
    /// `name` is the part after the `@`.
    #[track_caller]
    pub fn snapshot(&self, volume: &Rc<Volume>, name: &str) -> Rc<Snapshot> {
        self.snapshot_together(std::slice::from_ref(volume), name).remove(0)
    }

    #[track_caller]
    pub fn snapshot_together(&self, volumes: &[Rc<Volume>], name: &str) -> Vec<Rc<Snapshot>> {
        let taken = self.wait("a snapshot", self.begin_snapshot(volumes, name));
        taken.unwrap_or_else(|why| panic!("snapshot {name} was refused: {why}\n{}", self.describe()))
    }

    /// Several volumes are taken together. Nothing is asked until this is polled.
    pub fn begin_snapshot(
        &self,
        volumes: &[Rc<Volume>],
        name: &str,
    ) -> impl Future<Output = Result<Vec<Rc<Snapshot>>, AdminError>> + use<> {
        let (admin, volumes, name) = (Admin::of(self), volumes.to_vec(), name.to_owned());
        async move { admin.snapshot(&volumes, &name, volumes.len() > 1).await }
    }

    /// Reads and checks all of a snapshot.
    #[track_caller]
    pub fn verify_snapshot(&self, snapshot: &Snapshot, gateway: usize) {
        let what = format!("{} to be read through g{gateway}", snapshot.name);
        self.wait(&what, snapshot.read_all(&self.world.host(), once(gateway)));
    }

    /// Checks that the changed blocks between two snapshots leave out no change.
    #[track_caller]
    pub fn verify_changes(&self, base: &Snapshot, snapshot: &Snapshot, gateway: usize) {
        let (host, what) =
            (self.world.host(), format!("the changes from {} to {}", base.name, snapshot.name));
        let compare = || snapshot.compare_with(base, &host, gateway, self.shape.gateways);
        self.wait_until(&what, || self.wait(&what, compare()));
    }

    #[track_caller]
    pub fn report_on_snapshot(&self, snapshot: &Snapshot) -> SnapshotReport {
        self.wait("a report", Admin::of(self).report_on(snapshot))
    }

    #[track_caller]
    pub fn clone_snapshot(&self, snapshot: &Snapshot, name: &str) -> Rc<Volume> {
        self.try_clone_snapshot(snapshot, name)
            .unwrap_or_else(|why| panic!("clone {name} was refused: {why}"))
    }

    #[track_caller]
    pub fn try_clone_snapshot(&self, snapshot: &Snapshot, name: &str) -> Result<Rc<Volume>, AdminError> {
        Ok(self.wait("a clone", Admin::of(self).clone_snapshot(snapshot, &[name.into()], false))?.remove(0))
    }

    /// The volume's guests must have been dropped.
    #[track_caller]
    pub fn roll_back_to(&self, snapshot: &Snapshot) {
        self.wait("a rollback", Admin::of(self).roll_back_to(snapshot));
    }

    #[track_caller]
    pub fn delete_snapshot(&self, snapshot: &Snapshot) {
        self.wait("a snapshot's deletion", Admin::of(self).delete_snapshot(snapshot, false));
    }

    /// Returns once the volume shares nothing any more.
    #[track_caller]
    pub fn flatten(&self, volume: &Volume) {
        self.wait("a flatten", Admin::of(self).begin_flatten(volume)).expect("the volume can be flattened");
        self.wait_until_flat(volume);
    }

    /// With one failure domain to spare, the smallest node bounds a cell, so even one of roomy nodes can be full. The
    /// flattening may then wait, if status offers no space and says so of this volume.
    #[track_caller]
    pub(super) fn wait_until_flat_or_full(&self, volume: &Volume) {
        self.wait_until(&format!("{} to be flat", volume.name), || {
            let (info, status) = (self.report_on(volume).info, self.status());
            let is_full = status.free_bytes[&info.policy.copies().to_string()] == 0;
            let says_so =
                status.warns_about(WarningCode::FlatteningAwaitsSpace, Subject::Volume, &volume.name);
            !info.is_flattening || (is_full && says_so)
        });
    }

    #[track_caller]
    fn wait_until_flat(&self, volume: &Volume) {
        let (admin, what) = (Admin::of(self), format!("{} to be flat", volume.name));
        self.wait_until(&what, || !self.wait("a report", admin.describe(volume)).info.is_flattening);
    }
}
