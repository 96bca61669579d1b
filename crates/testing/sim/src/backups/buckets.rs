//! Backups in a bucket that has the faults of real ones, while every process dies.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all, join4};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_admin::Result;
use weir_admin::backups::Restore;
use weir_core::CellId;
use weir_wire::ErrorCode;
use weir_world::BucketFaults;

use super::{Disk, Made, SECOND, Site, under_faults};
use crate::Shape;
use crate::random_choices::RandomChoices;

const ROUNDS: usize = 4;
const LONGEST_FAULT: Duration = Duration::from_secs(60);
/// No request that has hung arrives later than this.
const LATEST_REQUEST: Duration = Duration::from_secs(30);

/// Every backup that is listed must restore exactly, unless a pack of it has rotted since. A shipment may fail only while an
/// object cannot be read. Once the bucket is sound, deletions must free all room.
pub fn run_with_bucket_faults(seed: u64) {
    let cells = 1 + usize::from(seed % 4 == 3);
    let site = Site::new(seed, Shape { cells, movers: 2, ..Shape::roomy(5 * cells) });
    let (cluster, host, mut rng) = (&site.cluster, site.client.host(), site.client.host().rng());
    let template = site.create("golden", 40 << 20);
    site.scribble(&template, 10);
    let mut disks = site.clones_of(&template, &["a"]);
    disks.push(template);
    let (mut made, mut has_had_unreadable) = (Vec::<Made>::new(), false);
    for round in 0..ROUNDS {
        disks.iter().for_each(|disk| site.scribble(disk, rng.one_of([0, 2, 5])));
        if rng.random_bool(0.15) {
            rot_a_pack(&site, &mut made, &mut rng);
        }
        let faults = random_faults(&site, &mut rng);
        has_had_unreadable |= !faults.unreadable.is_empty();
        let may_fail = |outcome: Result<_>, is_excused: bool| match outcome {
            Err(why) if why.code == ErrorCode::BackupDamaged && is_excused => None,
            outcome => Some(outcome.unwrap_or_else(|why| panic!("a shipment has failed: {why}"))),
        };
        let mut doomed = Vec::from_iter(made.extract_if(.., |_| rng.random_bool(0.5)));
        let (is_excused, volume) = (!faults.unreadable.is_empty(), format!("restored-{round}"));
        let (read, is_instant) = (doomed.pop(), !is_excused && rng.random());
        let cell = Some(CellId(rng.random_range(0..cells as u16)));

        let back_up = async |disk: &Disk| {
            let states = vec![disk.contents.borrow().clone()];
            may_fail(site.try_back_up(&disk.name).await, is_excused).map(|it| Made { name: it.name, states })
        };
        let delete = async |it: &Made| match site.try_delete(&it.name).await {
            Err(why) if why.code == ErrorCode::NoSuchBackup => {}
            outcome => drop(may_fail(outcome, has_had_unreadable)),
        };
        // An instant restore is sure of its pin, so its backup is deleted as soon as it has begun.
        let restore = async |it: &Made| {
            let restore = || Restore { is_instant, cell, ..Site::restoring(&it.name, &volume) };
            let started =
                site.surely(async |request| site.client.restore_backup(request, restore()).await).await;
            let end = async { Ok(site.client.await_shipments(vec![started?], &|_, _| ()).await?.remove(0)) };
            if is_instant {
                return may_fail(join(end, delete(it)).await.0, false);
            }
            let outcome = may_fail(end.await, is_excused);
            delete(it).await;
            outcome
        };
        let (outages, mut times) = (rng.one_of([0, 0, 1, 3]), host.rng());
        let remounts = async {
            for is_mounted in [false, true].repeat(outages) {
                host.sleep(times.duration_up_to(5 * SECOND)).await;
                cluster.bucket.set_mounted(is_mounted);
                if !is_mounted {
                    site.client.add_target(Site::target()).await.err();
                }
            }
        };
        cluster.bucket.set_faults(faults);
        let (bucket, timer) = (cluster.bucket.clone(), host.clone());
        let _mending = host.spawn_scoped(async move {
            timer.sleep(LONGEST_FAULT).await;
            bucket.set_faults(BucketFaults::default());
        });
        cluster.bucket.fail(rng.one_of([0.0, 0.0, 0.02]));
        let (backups, deletions) =
            (join_all(disks.iter().map(back_up)), join_all(doomed.iter().map(&delete)));
        let (new, _, restored, ()) =
            under_faults(&[cluster], join4(backups, deletions, join_all(read.iter().map(restore)), remounts));
        cluster.bucket.set_faults(BucketFaults::default());
        made.extend(new.into_iter().flatten());
        read.iter()
            .zip(restored)
            .filter(|it| it.1.is_some())
            .for_each(|it| site.check_and_delete(&volume, it.0));
    }
    cluster.world.run_for(LATEST_REQUEST);
    assert!(
        cluster.bucket.beneath().objects().is_empty(),
        "something has been written beneath the mount point"
    );
    assert_eq!(site.listed(), Vec::from_iter(BTreeSet::from_iter(made.iter().map(|it| it.name.clone()))));
    made.iter().for_each(|it| site.check(it));
    if !has_had_unreadable {
        check_room_is_freed(&site, &made);
    }
}

fn random_faults(site: &Site, rng: &mut SmallRng) -> BucketFaults {
    let paths = site.cluster.bucket.objects().into_keys();
    let any = paths
        .filter(|it| ["backups/", "families/", "rolls/"].iter().any(|top| it.starts_with(top)))
        .choose(rng);
    let folders = ["/tables/", "/pins/", "/packs/", "backups/"];
    BucketFaults {
        list_lag: SECOND.mul_f64(rng.one_of([0.0, 0.3, 2.0, 10.0])),
        unlisted_share: rng.one_of([0.0, 0.1, 0.6]),
        never_listed: folders.into_iter().filter(|_| rng.random_bool(0.4)).map(Into::into).collect(),
        stray_404_share: rng.one_of([0.0, 0.01, 0.05]),
        unreadable: any.into_iter().filter(|_| rng.random_bool(0.2)).collect(),
        hanging_share: rng.one_of([0.0, 0.0, 0.005]),
        lost_pack_share: rng.one_of([0.0, 0.0, 0.2]),
        ..BucketFaults::default()
    }
}

/// Every backup is then verified. Those that fail are deleted, and no later one may inherit their damage.
fn rot_a_pack(site: &Site, made: &mut Vec<Made>, rng: &mut SmallRng) {
    let packs =
        Vec::from_iter(site.cluster.bucket.objects().into_iter().filter(|it| it.0.contains("/packs/")));
    let Some((path, pack)) = packs.choose(rng) else { return };
    site.cluster.bucket.tamper(path, Some(pack.iter().map(|byte| !byte).collect()));
    let is_damaged = |it: &mut Made| site.cluster.wait("a verification", site.try_verify(&it.name)).is_err();
    for damaged in Vec::from_iter(made.extract_if(.., is_damaged)) {
        site.cluster.wait("a deletion", site.try_delete(&damaged.name)).err();
    }
}

/// A family whose last deletion has met a list that lacked packs keeps those, so only the living ones are looked at.
fn check_room_is_freed(site: &Site, made: &[Made]) {
    let families_with = |folder: &str| {
        let paths = site.cluster.bucket.objects().into_keys();
        BTreeSet::from_iter(paths.filter_map(|it| Some(it.split_once(folder)?.0.to_owned())))
    };
    let living = if made.is_empty() { BTreeSet::new() } else { families_with("/tables/") };
    made.iter().for_each(|it| site.cluster.wait("a deletion", site.delete(it)));
    site.cluster.wait_until("the packs to go", || families_with("/packs/").is_disjoint(&living));
}
