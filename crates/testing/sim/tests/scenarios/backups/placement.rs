//! Restores and imports find a cell that takes them, and fit into it.

use weir_admin::Client;
use weir_admin::backups::Restore;
use weir_commands::admin::{GetStatus, ListVolumes};
use weir_commands::shipments::{ListTargets, RemoveTarget};
use weir_core::CellId;
use weir_sim::Machine::{Controller, Directory, Mover};
use weir_sim::backups::{Disk, Made, Site};
use weir_sim::{Cluster, Shape};
use weir_wire::types::NodeState;

use super::{MIB, back_up, noise, write};
use crate::SECOND;

/// The second cell has been added as the guide says, after the mover's start and the first backup. Returns that
/// backup's name.
fn with_added_cell() -> (Site, String) {
    let cluster = Cluster::unstarted(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let machines = cluster.shape.machines().into_iter().filter(|&it| it != Directory(0));
    machines.for_each(|it| cluster.ensure_running(it));
    let nodes_up = || cluster.status().nodes.iter().filter(|it| it.state == NodeState::Up).count();
    cluster.wait_until("the nodes", || nodes_up() == 8);
    (0..2).for_each(|cell| cluster.begin_cell(cell));
    let (first, address) = (cluster.world.start("d0"), Directory(0).address());
    let cells = vec![vec![Controller(0).address()]];
    let config = weir_directory::Config { listen: address.clone(), advertise: address, cells };
    let running = weir_directory::run(first.host(), config, cluster.stores[2].connect(&first.host(), "d0"));
    first.spawn(async { drop(running.await) });
    cluster.world.run_for(10 * SECOND);

    let mut site = Site::without_target(cluster);
    add_target(&site);
    let disk = site.create("disk", 4 * MIB);
    (0..4).for_each(|nth| write(&site, &disk, nth * MIB, MIB));
    let made = back_up(&site, &disk);
    site.check(&made);
    first.crash();
    site.cluster.ensure_running(Directory(0));
    site.cluster.world.run_for(60 * SECOND);
    site.client = Client::at(&site.cluster.world.host(), &site.cluster.shape.front_addresses());
    assert_eq!(site.cluster.wait("the cells", site.client.cells()).unwrap().len(), 2);
    (site, made.name)
}

fn add_target(site: &Site) {
    site.cluster.wait("a target", site.client.add_target(Site::target())).unwrap();
}

fn succeeds<T>(site: &Site, command: impl Future<Output = weir_admin::Result<T>>) -> bool {
    site.cluster.world.try_block_on(60 * SECOND, command).is_some_and(|it| it.is_ok())
}

fn restores_and_backs_up(site: &Site, backup: &str) -> bool {
    site.create_in(Some(CellId(1)), "new", MIB, false);
    succeeds(site, site.try_restore(backup, "restored")) && succeeds(site, site.try_back_up("new"))
}

#[test]
fn an_added_cell_gets_the_cluster_s_targets() {
    let (site, backup) = with_added_cell();
    site.cluster.restart(Mover(0));
    assert!(restores_and_backs_up(&site, &backup), "the added cell lacks the target");
}

#[test]
fn an_added_cell_gets_the_movers_that_are_running() {
    let (site, backup) = with_added_cell();
    add_target(&site);
    assert!(restores_and_backs_up(&site, &backup), "the added cell has no mover");
}

#[test]
fn a_target_that_has_been_removed_does_not_come_back_from_another_cell() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (gate, is_trial) = (weir_core::compat::Gate::early(), Default::default());
    site.cluster.ask_cell(0, &RemoveTarget { gate, name: Site::TARGET.into(), is_trial }).unwrap();
    site.cluster.restart(Mover(0));
    site.cluster.world.run_for(30 * SECOND);
    assert_eq!([0, 1].map(|cell| site.cluster.ask_cell(cell, &ListTargets { gate }).len()), [0, 1]);
}

#[test]
fn restores_and_imports_pass_a_drained_cell_by() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, site.create_in(Some(CellId(0)), "disk", 4 * MIB, false));
    (0..4).for_each(|nth| write(&site, &disk, nth * MIB, MIB));
    let backup = back_up(&site, &disk).name;
    cluster.bucket.tamper("disk.raw", Some(noise(&site, MIB)));
    cluster.wait("a drain", client.drain_cell(CellId(1), true)).unwrap();
    cluster.wait("its end", client.await_drain(CellId(1), &|_, _| ())).unwrap();
    let outcomes = [
        succeeds(&site, site.try_restore(&backup, "plain")),
        succeeds(&site, site.restore_instantly(&backup, "instant")),
        succeeds(&site, site.import("file:///vault/disk.raw", "imported")),
    ];
    assert!(outcomes == [true; 3], "new data is sent to the drained cell: {outcomes:?}");
}

#[test]
fn the_backups_of_a_cell_s_clones_fit_into_an_equal_cell() {
    let shape = Shape { movers: 1, ..Shape::roomy(5) };
    let lost = Site::new(0, shape.clone());
    let free_bytes = || lost.cluster.ask(&GetStatus).free_bytes["3"];
    let (at_first, golden) = (free_bytes(), lost.create("golden", 4 * MIB));
    (0..4).for_each(|nth| write(&lost, &golden, nth * MIB, MIB));
    let names = Vec::from_iter((0..16).map(|nth| format!("vm-{nth}")));
    let clones = lost.clones_of(&golden, &Vec::from_iter(names.iter().map(String::as_str)));
    let backups = Vec::from_iter(clones.iter().map(|it| back_up(&lost, it).name));
    assert!(free_bytes() > at_first / 2, "{} of {at_first} bytes are left", free_bytes());

    let heir = Site::without_target(Cluster::new(1, shape));
    let objects = lost.cluster.bucket.objects().into_iter();
    objects.for_each(|(path, data)| heir.cluster.bucket.tamper(&path, Some(data)));
    add_target(&heir);
    let is_restored =
        |(clone, backup): &(&Disk, &String)| succeeds(&heir, heir.try_restore(backup, &clone.name));
    let restored = clones.iter().zip(&backups).take_while(is_restored).count();
    assert!(restored > 0);
    clones[..restored].iter().for_each(|it| heir.check_holds(it));
    assert!(restored == clones.len(), "the restored clones do not fit: only {restored} have come back");
}

#[test]
fn restored_clones_that_share_a_template_each_hold_their_own_backup_and_the_template_goes_after_them() {
    for seed in 0..4 {
        let site = Site::new(seed, Shape { movers: 1, cells: 1 + seed as usize % 2, ..Shape::roomy(10) });
        let (Site { cluster, client }, golden) = (&site, site.create("golden", 40 * MIB + 512));
        site.scribble(&golden, 30);
        let clones = site.clones_of(&golden, &["a", "b", "c", "d"]);
        site.grow(&clones[3], 20 * MIB);
        clones.iter().for_each(|it| site.scribble(it, 10));
        let made = Vec::from_iter(clones.iter().map(|it| back_up(&site, it)));
        let names = ["w", "x", "y", "z"];
        let restores = made.iter().zip(names).map(async |(it, name)| {
            let restore = || Restore { cell: Some(CellId(0)), ..Site::restoring(&it.name, name) };
            site.ship(async |request| client.restore_backup(request, restore()).await).await.unwrap()
        });
        cluster.wait("the restores", futures::future::join_all(restores));
        let has_template =
            || cluster.ask(&ListVolumes).iter().any(|it| it.info.name.starts_with("template-"));
        assert!(has_template());
        made.iter().zip(names).for_each(|(it, name)| site.check_and_delete(name, it));
        cluster.wait_until("the template to go", || !has_template());
    }
}

fn templates(site: &Site) -> usize {
    let records = site.cluster.records_of(0).unwrap();
    records.volumes.values().filter(|it| it.is_listed && it.info.name.contains("@family-")).count()
}

fn backups_of_clones(seed: u64) -> (Site, Vec<Made>) {
    let site = Site::new(seed, Shape { movers: 1, ..Shape::roomy(5) });
    let golden = site.create("golden", 4 * MIB);
    write(&site, &golden, 0, MIB);
    let clones = site.clones_of(&golden, &["a", "b", "c", "d"]);
    clones.iter().for_each(|it| site.scribble(it, 2));
    let made = Vec::from_iter(clones.iter().map(|it| back_up(&site, it)));
    (site, made)
}

#[test]
fn restored_clones_share_a_template_although_the_backup_of_the_first_has_been_deleted() {
    for seed in 0..4 {
        let (site, made) = backups_of_clones(seed);
        site.cluster.wait("a restore", site.restore(&made[0], "w"));
        site.cluster.wait("a deletion", site.delete(&made[0]));
        let later = || made[1..].iter().zip(["x", "y", "z"]);
        let restores = later().map(|(it, name)| site.restore(it, name));
        site.cluster.wait("the restores", futures::future::join_all(restores));
        assert_eq!(templates(&site), 1);
        later().for_each(|(it, name)| site.check_and_delete(name, it));
    }
}

#[test]
fn no_restore_depends_on_a_backup_whose_own_restore_has_been_cancelled() {
    let (site, made) = backups_of_clones(0);
    let Site { cluster, client } = &site;
    cluster.bucket.slow_down(SECOND);
    let restore = Site::restoring(&made[0].name, "w");
    let started = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    cluster.wait_until("a mover to have it", || super::look_at(&site, &started).mover.is_some());
    cluster.wait("a cancellation", client.cancel_shipment(started.id)).unwrap();
    cluster.wait("a restore", site.restore(&made[1], "x"));
    assert_eq!(templates(&site), 0);
    site.check_and_delete("x", &made[1]);
}

#[test]
fn a_restore_whose_volume_loses_data_on_the_way_fails() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[128; 9]) });
    let (Site { cluster, client }, disk) = (&site, site.create("disk", 1 << 30));
    (0..64).for_each(|nth| write(&site, &disk, nth * 16 * MIB, MIB / 4));
    let restore = Site::restoring(&back_up(&site, &disk).name, "new");
    cluster.bucket.slow_down(SECOND);
    let started = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    let sealed = || cluster.footings_of(CellId(0), "new").into_iter().find(|it| it.is_large);
    cluster.wait_until("some data", || sealed().is_some());
    cluster.process(Mover(0)).pause();
    assert!(!super::look_at(&site, &started).state.has_ended());
    cluster.lose(&sealed().unwrap().nodes);
    cluster.process(Mover(0)).resume();
    cluster.wait("its end", client.await_shipments(vec![started], &|_, _| ())).unwrap_err();
}
