//! Each party dies at each request that a shipment makes of the bucket, and at moments between them.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use weir_sim::Machine;
use weir_sim::backups::Site;
use weir_wire::ErrorCode;

use super::{MIB, back_up, paths_with, snapshots, start_backup, with_disk, write};
use crate::{MILLISECOND, SECOND};

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill(Machine),
    /// The other mover takes over, and this one goes on only after that has finished.
    PauseMover,
}

#[derive(Clone, Copy)]
enum Moment {
    AtRequest(u64),
    After(Duration),
}

/// Returns the outcome, and whether the moment has come before it.
fn strike<T>(site: &Site, blow: Blow, moment: Moment, work: impl Future<Output = T>) -> (T, bool) {
    let (cluster, host) = (&site.cluster, site.client.host());
    cluster.process(Machine::Mover(1)).crash();
    cluster.world.run_for(SECOND);
    let (requests, began) = (cluster.bucket.requests(), host.now());
    let comes = async {
        while match moment {
            Moment::AtRequest(nth) => cluster.bucket.requests() <= requests + nth,
            Moment::After(time) => host.now() - began < time,
        } {
            host.sleep(MILLISECOND / 4).await;
        }
    };
    let mut work = pin!(work);
    if let Either::Left((outcome, _)) = cluster.wait("the moment", select(&mut work, pin!(comes))) {
        return (outcome, false);
    }
    match blow {
        Blow::Kill(machine) => cluster.restart(machine),
        Blow::PauseMover => {
            cluster.process(Machine::Mover(0)).pause();
            cluster.ensure_running(Machine::Mover(1));
        }
    }
    let outcome = cluster.wait("the shipment", work);
    cluster.ensure_running(Machine::Mover(0));
    if let Blow::PauseMover = blow {
        cluster.process(Machine::Mover(1)).crash();
        cluster.world.run_for(11 * SECOND);
    }
    (outcome, true)
}

fn survive(blow: Blow, moment_at: impl Fn(u32) -> Moment) {
    let (site, disk) = with_disk(2);
    let mut last = back_up(&site, &disk);
    for step in 0.. {
        site.scribble(&disk, 2);
        let (moment, volume) = (moment_at(step), format!("restored-{step}"));
        let (made, in_backup) = strike(&site, blow, moment, site.back_up(&disk));
        let ((), in_deletion) = strike(&site, blow, moment, site.delete(&last));
        let ((), in_restore) = strike(&site, blow, moment, site.restore(&made, &volume));
        site.check_and_delete(&volume, &made);
        assert_eq!(site.listed(), [made.name.as_str()], "after step {step}");
        last = made;
        if !(in_backup || in_deletion || in_restore) {
            assert!(step >= 8, "there were only {step} steps");
            break;
        }
    }
    site.cluster.wait("a deletion", site.delete(&last));
    site.cluster.wait_until("the snapshots to go", || snapshots(&site).is_empty());
    let left = ["/packs/", "/tables/", "/pins/"].map(|folder| paths_with(&site, folder)).concat();
    assert!(left.is_empty(), "{left:?} are left");
}

fn survive_everywhere(blow: Blow) {
    survive(blow, |step| Moment::AtRequest(step.into()));
    survive(blow, |step| Moment::After(step * 31 * MILLISECOND));
}

#[test]
fn every_shipment_outlasts_the_death_of_its_mover_at_any_step() {
    survive_everywhere(Blow::Kill(Machine::Mover(0)));
}

#[test]
fn every_shipment_outlasts_the_death_of_its_gateway_at_any_step() {
    survive_everywhere(Blow::Kill(Machine::Gateway(0)));
}

#[test]
fn every_shipment_outlasts_the_death_of_its_controller_at_any_step() {
    survive_everywhere(Blow::Kill(Machine::Controller(0)));
}

#[test]
fn a_mover_that_is_paused_at_any_step_undoes_nothing_of_its_successor_s() {
    survive(Blow::PauseMover, |step| Moment::AtRequest(step.into()));
}

#[test]
fn a_backup_that_is_cancelled_at_any_step_is_whole_or_leaves_nothing() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    for step in 0.. {
        let (requests, started) = (cluster.bucket.requests(), start_backup(&site, &disk.name));
        let is_over = || cluster.wait("a look", client.shipment(started.id)).unwrap().state.has_ended();
        while cluster.bucket.requests() < requests + step && !is_over() {}
        cluster.process(Machine::Mover(0)).pause();
        let ended = cluster.wait("a cancellation", client.cancel_shipment(started.id)).unwrap();
        cluster.ensure_running(Machine::Mover(0));
        cluster.world.run_for(3 * SECOND);
        if ended.error.is_none() {
            assert!(step >= 8 && site.listed() == [started.name]);
            return;
        }
        assert_eq!((site.listed(), snapshots(&site), paths_with(&site, "/packs/")), Default::default());
    }
}

#[test]
fn a_backup_goes_on_from_where_its_mover_was_killed() {
    let (site, _) = with_disk(1);
    let (cluster, disk) = (&site.cluster, site.create("long", 64 * 16 * MIB));
    (0..64).for_each(|section| write(&site, &disk, section * 16 * MIB, 64 << 10));
    cluster.world.narrow("m0", 500_000);
    let mut backup = pin!(site.back_up(&disk));
    while cluster.bucket.written_bytes() < 3 * MIB {
        assert!(cluster.world.try_block_on(100 * MILLISECOND, &mut backup).is_none());
    }
    cluster.restart(Machine::Mover(0));
    let made = cluster.wait("the backup", backup);
    assert!(
        cluster.bucket.written_bytes() < 6 * MIB,
        "{} bytes were written",
        cluster.bucket.written_bytes()
    );
    cluster.heal();
    site.check(&made);
}

#[test]
fn a_backup_s_snapshot_cannot_be_deleted_until_the_backup_has_ended() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    cluster.bucket.fail(1.0);
    let started = start_backup(&site, &disk.name);
    cluster.wait_until("a snapshot", || snapshots(&site).len() == 1);
    disk.disconnect();
    let delete = || cluster.wait("a deletion", client.ensure_deleted(&"disk".into(), true, true, true));
    assert_eq!(delete().unwrap_err().code, ErrorCode::SnapshotHeld);
    assert_eq!(
        cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap_err().code,
        ErrorCode::TargetInUse
    );
    cluster.wait("a cancellation", client.cancel_shipment(started.id)).unwrap();
    delete().unwrap();
}
