//! Backups, restores and deletions that overlap, while every process dies and the bucket fails.

mod buckets;
mod disk;
mod hydration;
mod site;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

pub use buckets::run_with_bucket_faults;
pub use disk::{Contents, Disk};
use futures::FutureExt;
use futures::future::{FusedFuture, join, join_all};
pub use hydration::run_with_hydration;
use rand::Rng;
use rand::seq::IndexedRandom;
pub use site::{Made, Site};

use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine, Shape};

const ROUNDS: usize = 4;
const SECOND: Duration = Duration::from_secs(1);

/// Every shipment must succeed, and each restored volume be its source as it was at one instant of the backup's command.
pub fn run_with_backups(seed: u64) {
    let (cells, controllers) = (1 + usize::from(seed % 4 == 3), 1 + 2 * (seed % 2) as usize);
    let site = Site::new(seed, Shape { cells, controllers, movers: 2, ..Shape::roomy(5 * cells) });
    let (cluster, mut rng) = (&site.cluster, site.cluster.world.host().rng());
    let template = site.create("golden", rng.one_of([40 << 20, (48 << 20) + 512, 1 << 31]));
    site.scribble(&template, 20);
    let mut disks = site.clones_of(&template, &["a", "b"]);
    disks.push(template);
    let mut made = Vec::<Made>::new();
    for round in 0..ROUNDS {
        disks.iter().for_each(|disk| site.scribble(disk, rng.one_of([0, 3, 10])));
        if rng.random_bool(0.3) {
            site.grow(disks.choose(&mut rng).expect("there are some"), rng.one_of([512, 20 << 20]));
        }
        // These may be bases of the backups that are being made.
        let doomed = Vec::from_iter(made.extract_if(.., |_| rng.random_bool(0.4)));
        let (wanted, name) = (made.choose(&mut rng).cloned(), format!("restored-{round}"));
        let backups = join_all(disks.iter().map(|disk| site.back_up_under_load(disk)));
        let deletions = join_all(doomed.iter().map(|it| site.delete(it)));
        let restore = join_all(wanted.iter().map(|it| site.restore(it, &name)));
        cluster.bucket.fail(rng.one_of([0.0, 0.0, 0.02]));
        made.extend(under_faults(&[cluster], join(backups, join(deletions, restore))).0);
        wanted.inspect(|it| site.check_and_delete(&name, it));
    }
    assert_eq!(site.listed(), Vec::from_iter(BTreeSet::from_iter(made.iter().map(|it| it.name.clone()))));
    made.iter().for_each(|it| site.check(it));
}

/// Strikes a few times, heals everything, and then waits for the `work`.
pub(crate) fn under_faults<T>(clusters: &[&Cluster], work: impl Future<Output = T>) -> T {
    let cluster = clusters[0];
    let (mut rng, outcome) = (cluster.world.host().rng(), Cell::new(None));
    let mut work = Box::pin(work.map(|it| outcome.set(Some(it))).fuse());
    let mut go_on = |time: Duration| _ = cluster.world.try_block_on(time, &mut work);
    for _ in 0..rng.random_range(1..6) {
        go_on(SECOND.mul_f64(rng.random::<f64>() * rng.one_of([0.1, 0.5])));
        let cluster = if let [only] = clusters { only } else { rng.one_of([clusters[0], clusters[1]]) };
        let any = *cluster.shape.machines().choose(&mut rng).expect("there are some");
        let mover = Machine::Mover(rng.random_range(0..2));
        let machine = rng.one_of([mover, mover, Machine::Gateway(0), any]);
        match rng.random_range(0..4) {
            0 => cluster.process(machine).pause(),
            1 => cluster.world.isolate(&machine.to_string()),
            _ => cluster.process(machine).crash(),
        }
        go_on(SECOND.mul_f64(rng.one_of([0.0, 0.3, 3.0, 13.0])));
        cluster.heal();
    }
    cluster.bucket.fail(0.0);
    if !work.is_terminated() {
        cluster.wait("the shipments", work);
    }
    outcome.take().expect("the work is done")
}
