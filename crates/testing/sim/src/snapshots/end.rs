//! The end of a seed with snapshots: all must be readable, and what is deleted must take nothing else with it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use weir_commands::snapshots::{DeleteSnapshots, ListSnapshots};
use weir_commands::volumes::DeleteVolumes;
use weir_core::size::MIB;

use super::{Snapshot, SnapshotLoad};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Volume};

/// A cell that offers this much is not full.
const ROOM_FOR_A_SNAPSHOT: u64 = MIB;

impl SnapshotLoad {
    /// There must be no fault left. Returns the volumes that remain, one of each family. They have no snapshots.
    pub fn finish(self, cluster: &Cluster, rng: &mut SmallRng) -> Vec<Rc<Volume>> {
        cluster.wait("the commands about snapshots to end", self.stop());
        tracing::info!(tally = ?self.tally(), "the operators have stopped");
        let mut snapshots: Vec<_> =
            self.shared.snapshots.take().iter().map(|listed| listed.snapshot.clone()).collect();
        let mut heads = self.shared.heads.take();
        heads.shuffle(rng);
        let volumes: Vec<_> = heads.iter().map(|head| head.volume.clone()).collect();
        let any_gateway = |rng: &mut SmallRng| rng.random_range(0..cluster.shape.gateways);

        cluster.settle();
        for volume in &volumes {
            cluster.read_back(volume, any_gateway(rng));
            if !cluster.shape.is_tight() {
                cluster.wait_until_flat_or_full(volume);
                cluster.wait_until("a new policy to be in force", || {
                    cluster.report_on(volume).converting_bytes == 0
                });
            }
            volume.copies.set(cluster.report_on(volume).info.policy.copies());
            // Overwriting what a snapshot shares takes new space, so this is a harder test than it is without
            // snapshots.
            cluster.check_free_space(volume, any_gateway(rng));
            let free_bytes = cluster.status().free_bytes[&volume.copies.get().to_string()];
            if free_bytes >= ROOM_FOR_A_SNAPSHOT && !cluster.report_on(volume).info.is_flattening {
                snapshots.push(cluster.snapshot(volume, "last"));
            }
        }
        snapshots.iter().for_each(|snapshot| cluster.verify_snapshot(snapshot, any_gateway(rng)));
        cluster.delete_all_but(&volumes, &snapshots);

        snapshots.shuffle(rng);
        while let Some(snapshot) = snapshots.pop() {
            cluster.delete_snapshot(&snapshot);
            cluster.world.run_for(rng.duration_up_to(Duration::from_secs(20)));
            if let Some(other) = snapshots.choose(rng) {
                cluster.verify_snapshot(other, any_gateway(rng));
                let of_same_volume = snapshots.iter().filter(|base| Rc::ptr_eq(&base.volume, &other.volume));
                let base = of_same_volume.choose(rng).expect("it is one of them itself");
                cluster.verify_changes(base, other, any_gateway(rng));
            }
        }
        let (mut families, mut survivors) = (BTreeSet::new(), Vec::new());
        for head in &heads {
            if families.insert(&head.family) {
                survivors.push(head.volume.clone());
            } else {
                cluster.read_back(&head.volume, any_gateway(rng));
                cluster.delete_volume(&head.volume);
            }
        }
        cluster.purge_deleted();
        cluster.wait_until("the last volumes to keep every extent", || {
            let kept: u64 = cluster.volumes().iter().map(|report| report.extents).sum();
            kept == cluster.extents().len() as u64
        });
        survivors
    }
}

impl Cluster {
    /// A request that was refused may have been granted later, when an earlier copy of it arrived.
    fn delete_all_but(&self, volumes: &[Rc<Volume>], snapshots: &[Rc<Snapshot>]) {
        for cell in 0..self.shape.cells {
            let listed = self.ask_cell(cell, &ListSnapshots { volumes: Vec::new() }).expect("it names none");
            for report in listed {
                if snapshots.iter().all(|known| known.name != report.info.name) {
                    let delete = DeleteSnapshots { snapshots: vec![report.info.id], force: true };
                    self.ask_cell(cell, &delete).expect("a forced deletion always works");
                }
            }
        }
        let is_stray =
            |name: &String| name.starts_with('c') && volumes.iter().all(|known| known.name != *name);
        for name in self.volumes().into_iter().map(|report| report.info.name).filter(is_stray) {
            // A repeat finds it gone.
            let _ =
                self.ask_front(&DeleteVolumes { names: vec![name], force: true, seen: Default::default() });
        }
    }
}
