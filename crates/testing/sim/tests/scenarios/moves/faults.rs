//! Each party dies, and each store goes back, at each moment of a move.

use std::pin::pin;
use std::time::Duration;

use weir_admin::volumes::Undelete;
use weir_commands::admin::ListVolumes;
use weir_commands::moves::Stage;
use weir_metastore::Overwrite;
use weir_sim::Machine::{self, Controller, Directory, Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::{Contents, Site};

use super::{FIRST, SECOND_CELL, describe, start, two_cells, write, written};
use crate::SECOND;

const STEP: Duration = Duration::from_millis(83);

/// The volume is back after each step, so a controller has had both parts.
fn survive(machine: Machine) {
    let site = two_cells();
    let disk = written(&site, "v");
    let old = site.take_snapshot(&disk, "old");
    for step in 0..200 {
        let mut was_struck = false;
        for to in [SECOND_CELL, FIRST] {
            write(&site, &disk);
            let mut work = pin!(site.move_to("v", to));
            if site.cluster.world.try_block_on(step * STEP, &mut work).is_none() {
                site.cluster.restart(machine);
                site.cluster.wait("a move", work);
                was_struck = true;
            }
            [&disk, &old].into_iter().for_each(|it| site.check_holds(it));
        }
        site.check_has_only(&["v"]);
        if !was_struck {
            return assert!(step >= 10, "there were only {step} steps");
        }
    }
    panic!("a move takes ever longer");
}

#[test]
fn a_move_loses_nothing_whenever_a_mover_or_a_gateway_dies() {
    [Mover(0), Gateway(0)].into_iter().for_each(survive);
}

#[test]
fn a_move_loses_nothing_whenever_a_controller_dies() {
    survive(Controller(0));
}

#[test]
fn a_move_loses_nothing_whenever_the_directory_dies() {
    survive(Directory(0));
}

/// Which cells have a volume of that name that takes clients.
fn serving(site: &Site) -> Vec<usize> {
    let has = |&cell: &usize| {
        site.cluster
            .ask_cell(cell, &ListVolumes)
            .iter()
            .any(|it| it.info.name == "v" && it.closed_for.get().is_none())
    };
    (0..2).filter(has).collect()
}

/// It is given the stages in the two cells.
type Moment = fn(&[Stage], &[Stage]) -> bool;

fn run_until(site: &Site, wanted: Moment) {
    while let (from, to) = (site.moves_in(0), site.moves_in(1))
        && !wanted(&from, &to)
    {
        assert!(!from.is_empty() || !to.is_empty(), "a stage has been missed");
        assert!(serving(site).len() <= 1);
    }
}

const MOMENTS: [Moment; 6] = [
    |_, _| true,
    |_, to| to == [Stage::Copying],
    |_, to| matches!(to, [Stage::Whole(_)]),
    |from, _| matches!(from, [Stage::Departed(_)]),
    |_, to| to == [Stage::Arrived],
    |from, to| from.is_empty() && to.is_empty(),
];

/// The store is backed up at one moment and restored at the same or a later one. The source's may be from before the move.
fn restore_at_each_moment(cell: usize) {
    for (then, now) in
        (0..=MOMENTS.len()).flat_map(|then| (then.max(1)..=MOMENTS.len()).map(move |now| (then, now)))
    {
        let site =
            Site::new(0, Shape { cells: 2, movers: 1, keep_deleted: 3600 * SECOND, ..Shape::roomy(8) });
        let (cluster, disk) = (&site.cluster, written(&site, "v"));
        let old_id = describe(&site, "v").id;
        let (host, mut image) = (site.client.host(), cluster.stores[cell].image());
        start(&site, "v");
        for (moment, wanted) in (1..=now).zip(MOMENTS) {
            run_until(&site, wanted);
            if moment == then {
                image = cluster.stores[cell].image();
            }
        }
        let has_left = !cluster.ask_cell(0, &ListVolumes).iter().any(|it| it.info.name == "v");
        let has_departed = matches!(site.moves_in(0)[..], [Stage::Departed(_)]);
        cluster.black_out();
        cluster.stores[cell].replace(image);
        let store = cluster.stores[cell].connect(host, "test");
        let mut backup =
            cluster.wait("a backup", weir_metastore::backup(host, store.clone())).unwrap().unwrap();
        weir_controller::restore(&mut backup, 0).unwrap();
        weir_controller::supersede_copies(&mut backup.records, &[]).unwrap();
        cluster
            .wait(
                "a restore",
                weir_metastore::restore(host, store, backup, Overwrite::Anything, Duration::ZERO),
            )
            .unwrap();
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        site.await_end_of_moves();
        let context = format!("cell {cell} is restored at moment {now} to {then}");
        // Only a restore that forgets an arrival, after the other cell has deleted its volume, takes the name away.
        // The volume is then among the deleted ones of that cell.
        let is_forgotten = cell == 1 && has_left && then < 5;
        let serving = serving(&site);
        assert_eq!(serving.len(), usize::from(!is_forgotten), "{context}");
        if cell == 1 && has_departed && serving == [0] {
            // The other cell may have taken writes, which it has forgotten with the arrival.
            let (request, volume) = (site.client.new_request(), describe(&site, "v"));
            cluster.wait("an acceptance", site.client.accept_loss(&request, &volume)).expect(&context);
        } else if is_forgotten {
            let undelete =
                Undelete { name: format!("v.moved-{old_id}"), id: None, new_name: Some("v".into()) };
            let request = site.client.new_request();
            cluster.wait("an undeletion", site.client.undelete_volume(&request, undelete)).expect(&context);
        }
        if is_forgotten || serving.iter().any(|&it| it != cell) {
            site.check_holds(&disk);
            assert_eq!(usize::from(describe(&site, "v").cell.0), 1 - cell, "{context}");
        }
        assert!(cell == 1 || now < 5 || serving == [1], "{context}: the arrival is undone");
    }
}

#[test]
fn one_cell_serves_the_volume_whenever_the_one_that_it_leaves_is_restored() {
    restore_at_each_moment(0);
}

#[test]
fn no_two_cells_serve_the_volume_whenever_the_one_that_it_goes_to_is_restored() {
    restore_at_each_moment(1);
}

#[test]
fn a_drain_goes_on_in_a_cell_that_is_restored_once_its_losses_are_accepted() {
    let site = two_cells();
    let (cluster, disk) = (&site.cluster, written(&site, "v"));
    site.scribble(&disk, 1);
    cluster.wait("a drain", site.client.drain_cell(FIRST, true)).unwrap();
    cluster.black_out();
    disk.disconnect();
    cluster.restore_cell_from_itself(0);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(describe(&site, "v").cell, FIRST, "it has moved although it may have lost writes");
    cluster
        .wait("an acceptance", site.client.accept_loss(&site.client.new_request(), &describe(&site, "v")))
        .unwrap();
    cluster.world.run_for(30 * SECOND);
    // The guest that the blackout has cut off may still come back.
    let obstacle =
        cluster.wait("a report", site.client.drain_cell(FIRST, true)).unwrap().unwrap().obstacle.unwrap();
    assert!(obstacle.contains("is used by"), "{obstacle}");
    cluster.wait("an eviction", site.client.evict_all(&"v".into())).unwrap();
    cluster.wait("the end", site.client.await_drain(FIRST, &|_, _| ())).unwrap();
    site.check_holds(&disk);
}

#[test]
fn a_move_ends_whenever_the_directory_s_store_goes_back() {
    for wanted in MOMENTS {
        let site = two_cells();
        let (cluster, disk) = (&site.cluster, written(&site, "v"));
        let image = cluster.stores[2].image();
        start(&site, "v");
        run_until(&site, wanted);
        cluster.process(Directory(0)).crash();
        cluster.stores[2].replace(image);
        cluster.heal();
        site.check_has_only(&["v"]);
        site.check_holds(&disk);
        assert_eq!(describe(&site, "v").cell, SECOND_CELL);
    }
}

#[test]
fn a_volume_moves_right_after_its_client_has_left_and_from_its_departure_on_no_client_is_refused() {
    let site = two_cells();
    let (cluster, disk) = (&site.cluster, written(&site, "v"));
    for (step, to) in (0..24).zip([SECOND_CELL, FIRST].into_iter().cycle()) {
        site.scribble(&disk, 1);
        disk.disconnect();
        cluster.wait("an order", site.client.move_volume(&"v".into(), to)).unwrap();
        while matches!(site.moves_in(step as usize % 2)[..], [Stage::Closing | Stage::Offered]) {}
        cluster.world.run_for(step * STEP / 4);
        let seen = cluster.wait("a read", Contents::of(site.client.host(), "v")).unwrap();
        assert!(seen == *disk.contents.borrow());
        site.await_end_of_moves();
    }
}
