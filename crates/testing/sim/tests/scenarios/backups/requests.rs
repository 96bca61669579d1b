//! A request's name stands for one request, and no creation outlives the job that was to fill its volume.

use weir_admin::RequestId;
use weir_admin::backups::{Restore, Shipment, State};
use weir_commands::volumes::{CreateVolumes, Filler};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy};
use weir_sim::backups::{Made, Site};
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_sim::{Machine, Shape};
use weir_wire::ErrorCode;

use super::{MIB, back_up, paths_with, with_disk, write};
use crate::SECOND;

fn name() -> RequestId {
    RequestId("nightly".into())
}

fn restore(site: &Site, restore: &Restore) -> weir_admin::Result<Shipment> {
    site.cluster
        .wait("a restore", site.ship(async |_| site.client.restore_backup(&name(), restore.clone()).await))
}

#[test]
fn a_name_finds_its_backup_for_an_hour_and_then_starts_another_on_the_same_base() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    let ask = || {
        let start = async |_: &_| client.back_up(&name(), &"disk".into(), Site::TARGET).await;
        cluster.wait("a backup", site.ship(start)).unwrap().name
    };
    let (first, packs) = (ask(), paths_with(&site, "/packs/"));
    cluster.world.run_for(3000 * SECOND);
    cluster.restart(Machine::Controller(0));
    assert_eq!(ask(), first);
    cluster.world.run_for(700 * SECOND);
    let second = ask();
    assert_ne!(second, first);
    assert_eq!(paths_with(&site, "/packs/"), packs);
    site.check(&Made { name: second, states: vec![disk.contents.take()] });
}

#[test]
fn a_repeat_finds_its_restore_without_the_backup_and_is_refused_after_the_hour() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    let (kept, deleted) = (back_up(&site, &disk), back_up(&site, &disk));
    let restores = [Site::restoring(&kept.name, "one"), Site::restoring(&deleted.name, "two")];
    let firsts = restores.each_ref().map(|it| restore(&site, it).unwrap().id);
    cluster.wait("a deletion", site.delete(&deleted));
    assert_eq!(restores.each_ref().map(|it| restore(&site, it).unwrap().id), firsts);

    cluster.world.run_for(3700 * SECOND);
    let late = cluster.wait("a repeat", client.restore_backup(&name(), restores[0].clone()));
    assert_eq!(late.unwrap_err().code, ErrorCode::NameTaken);
    assert!(
        cluster.wait("a list", client.list_shipments()).unwrap().iter().all(|it| it.state == State::Done)
    );
    site.check_and_delete("one", &kept);
}

#[test]
fn a_creation_whose_job_the_cell_does_not_know_makes_no_volume_and_frees_its_name() {
    for cells in [1, 2] {
        let site = Site::new(0, Shape { cells, movers: 1, ..Shape::roomy(4 * cells) });
        site.create("first", MIB);
        for (request, filler) in [(1, Filler::Shipment), (2, Filler::Mirror)] {
            let creation = CreateVolumes {
                request,
                names: vec![format!("late-{request}")],
                size_bytes: MIB,
                policy: Policy::new(3, None).unwrap(),
                shared: false,
                tenant: None,
                cell: None,
                stays_uncompressed: Added::default(),
                flash: Added::default(),
                filled_by: Added::new(Gate::early(), filler),
            };
            let refusal = site.cluster.wait("a creation", site.client.order(&creation)).unwrap_err();
            assert_eq!(refusal.code, ErrorCode::VolumeChanged);
            site.create(&creation.names[0], MIB);
        }
    }
}

#[test]
fn a_restore_whose_creation_the_directory_repeats_an_hour_later_leaves_no_open_volume() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let Site { cluster, client } = &site;
    let disk = site.create_in(Some(CellId(0)), "disk", MIB, false);
    site.scribble(&disk, 3);
    let made = back_up(&site, &disk);
    // Some of these are caught between the directory's record and the cell's.
    let restores = (0..40).map(async |nth| {
        client.host().sleep(nth * SECOND / 2000).await;
        let restore =
            Restore { cell: Some(CellId(0)), ..Site::restoring(&made.name, &format!("back-{nth}")) };
        client.restore_backup(&name(), restore).await
    });
    let restores = restores.map(Box::pin);
    cluster.wait("the first restore", futures::future::select_all(restores)).0.unwrap();
    cluster.process(Machine::Directory(0)).crash();
    cluster.restart(Machine::Controller(0));
    cluster.world.run_for(3900 * SECOND);
    cluster.restart(Machine::Directory(0));
    cluster.world.run_for(30 * SECOND);
    for volume in cluster.ask_cell(0, &weir_commands::admin::ListVolumes) {
        if volume.closed_for.get().is_none() && volume.info.name != "disk" {
            site.check_and_delete(&volume.info.name, &made);
        }
    }
}

#[test]
fn a_round_keeps_the_copy_of_a_small_disk_while_a_large_one_takes_over_an_hour() {
    let shape = || Shape { movers: 1, ..Shape::of_mebibytes(&[256; 5]) };
    let sites = Pair::sites(0, [shape(), shape()]);
    let disks = vec![sites[EAST].create("small", MIB), sites[EAST].create("large", 64 * MIB)];
    (0..48).for_each(|nth| write(&sites[EAST], &disks[1], nth * MIB, MIB));
    let pair = Pair::new(sites, disks);
    let Site { cluster, client } = &pair.sites[WEST];
    let shipments = || cluster.wait("a list", client.list_shipments()).unwrap();
    while !shipments().iter().any(|it| it.state == State::Done) {}
    cluster.process(Machine::Mover(0)).crash();
    let large = shipments().remove(0);
    assert!(!large.state.has_ended());
    cluster.world.run_for(3700 * SECOND);
    assert!(shipments().iter().any(|it| it.id == large.id), "the large disk's copy has been thrown away");
    cluster.restart(Machine::Mover(0));
    pair.wait("the first copy", pair.catch_up());
}
