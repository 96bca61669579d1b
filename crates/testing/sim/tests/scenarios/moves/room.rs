//! A move takes no more room than its volume has, in either cell, and leaves nothing behind.

use weir_admin::volumes::MakeClones;
use weir_commands::admin::GetStatus;
use weir_commands::moves::Stage;
use weir_sim::Machine::Mover;
use weir_sim::Shape;
use weir_sim::backups::{Disk, Site};
use weir_sim::mirrors::{EAST, Pair, WEST};

use super::{FIRST, MIB, SECOND_CELL, describe, fill, move_to, start, two_cells, write, written};
use crate::SECOND;

fn free_bytes(site: &Site, cell: usize) -> u64 {
    site.cluster.ask_cell(cell, &GetStatus).free_bytes["3"]
}

fn used_bytes(site: &Site, cell: usize) -> u64 {
    site.cluster.ask_cell(cell, &GetStatus).nodes.iter().map(|it| it.used_bytes).sum()
}

/// It has reserved and filled over half of its cell.
fn large_and_reserved() -> (Site, Disk) {
    let site = two_cells();
    let mebibytes = free_bytes(&site, 0) * 55 / 100 / MIB;
    let disk = site.create_in(Some(FIRST), "db", mebibytes * MIB, false);
    site.cluster.wait("a reservation", site.client.reserve_space(&"db".into(), mebibytes * MIB)).unwrap();
    fill(&site, &disk, mebibytes);
    site.cluster.world.run_for(10 * SECOND);
    (site, disk)
}

#[test]
fn a_reserved_volume_takes_no_more_room_while_it_leaves() {
    let (site, _) = large_and_reserved();
    let offered_bytes = free_bytes(&site, 0);
    site.cluster.process(Mover(0)).pause();
    start(&site, "db");
    site.cluster.wait_until("the last snapshot", || site.moves_in(0) == [Stage::Offered]);
    site.cluster.world.run_for(5 * SECOND);
    let left_bytes = free_bytes(&site, 0);
    assert!(left_bytes.abs_diff(offered_bytes) < offered_bytes / 5, "{left_bytes} of {offered_bytes}");
}

#[test]
fn a_reserved_volume_needs_its_room_only_once_where_it_arrives() {
    let (site, disk) = large_and_reserved();
    move_to(&site, "db", SECOND_CELL);
    site.check_holds(&disk);
    assert_eq!(describe(&site, "db").reserved_bytes, disk.contents.borrow().size_bytes);
}

#[test]
fn snapshots_on_several_branches_share_as_much_after_a_move() {
    let site = two_cells();
    let disk = site.create_in(Some(FIRST), "vm", 2 * MIB, false);
    let mut snapshots = Vec::from(["old", "new"].map(|name| {
        fill(&site, &disk, 2);
        site.take_snapshot(&disk, name)
    }));
    for nth in 0..6 {
        site.roll_back(std::slice::from_ref(&disk), &snapshots[nth % 2]);
        write(&site, &disk);
        snapshots.push(site.take_snapshot(&disk, &format!("test-{nth}")));
    }
    let before = used_bytes(&site, 0);
    move_to(&site, "vm", SECOND_CELL);
    snapshots.iter().chain([&disk]).for_each(|it| site.check_holds(it));
    let after = used_bytes(&site, 1);
    assert!(after < before * 3 / 2, "{before} bytes have become {after}");
}

#[test]
fn clones_of_a_deleted_snapshot_still_share_it_after_their_moves() {
    let (site, names) = (two_cells(), ["a", "b", "c"]);
    let golden = written(&site, "golden");
    fill(&site, &golden, 3);
    let clones = site.clones_of(&golden, &names);
    site.cluster.wait("a deletion", site.client.ensure_snapshot_deleted(&"golden@v1".into(), false)).unwrap();
    let before = used_bytes(&site, 0);
    names.iter().for_each(|it| move_to(&site, it, SECOND_CELL));
    assert!(used_bytes(&site, 1) < 2 * before, "each clone has a copy of its own");
    clones.iter().for_each(|it| site.check_holds(it));
    let is_lent =
        || site.cluster.records_of(0).unwrap().volumes.values().any(|it| it.is_listed && it.info.is_snapshot);
    site.cluster.wait_until("the snapshot to be deleted again", || !is_lent());
}

#[test]
fn a_clone_that_has_overwritten_a_deleted_snapshot_moves_without_it() {
    let site = two_cells();
    let golden = written(&site, "golden");
    fill(&site, &golden, 5);
    site.cluster.world.run_for(10 * SECOND);
    let one_volume_bytes = used_bytes(&site, 0);
    let clones = site.clones_of(&golden, &["a", "b"]);
    site.cluster.wait("a deletion", site.client.ensure_snapshot_deleted(&"golden@v1".into(), false)).unwrap();
    fill(&site, &clones[0], 5);
    move_to(&site, "a", SECOND_CELL);
    site.cluster.world.run_for(10 * SECOND);
    let arrived_bytes = used_bytes(&site, 1);
    assert!(arrived_bytes < one_volume_bytes * 3 / 2, "{arrived_bytes} have arrived for {one_volume_bytes}");
    site.check_holds(&clones[0]);
}

#[test]
fn a_move_does_not_list_a_deleted_snapshot_of_another_tenant() {
    let site = two_cells();
    let (Site { cluster, client }, golden) = (&site, written(&site, "golden"));
    let give = |name: &str, tenant: &str| {
        cluster.wait("a tenant", client.set_tenant(&name.into(), Some(tenant.into()))).unwrap();
    };
    give("golden", "former");
    let clone = site.clones_of(&golden, &["clone"]).remove(0);
    cluster.wait("a deletion", client.ensure_snapshot_deleted(&"golden@v1".into(), false)).unwrap();
    ["golden", "clone"].into_iter().for_each(|it| give(it, "next"));
    cluster.process(Mover(0)).pause();
    start(&site, "clone");
    cluster.wait_until("the last snapshot", || site.moves_in(0) == [Stage::Offered]);
    let records = cluster.records_of(0).unwrap();
    assert!(!records.volumes.values().any(|it| it.is_listed && it.info.tenant.as_deref() == Some("former")));
    cluster.process(Mover(0)).resume();
    site.await_end_of_moves();
    site.check_holds(&clone);
}

#[test]
fn a_mirror_s_snapshot_that_a_drill_s_move_has_held_is_deleted_afterwards() {
    let shape = |cells| Shape { cells, movers: 1, ..Shape::roomy(4 * cells) };
    let sites = Pair::sites(0, [shape(1), shape(2)]);
    let disk = sites[EAST].create("db", MIB);
    let pair = Pair::new(sites, vec![disk]);
    pair.wait("a state", pair.catch_up());
    let (west, report) = (&pair.sites[WEST], pair.wait("a report", pair.report(WEST)));
    let snapshot = report.volumes[0].snapshot.as_deref().unwrap().into();
    let clones = MakeClones { snapshot, names: vec!["drill".into()], shared: false, tenant: None };
    pair.wait("a clone", west.client.clone_snapshot(&west.client.new_request(), clones)).unwrap();
    // The reader keeps the drill from departing, for several rounds.
    let kept = west.take_snapshot(&Disk::new("drill", Default::default()), "kept");
    let to = weir_core::CellId(1 - describe(west, "drill").cell.0);
    pair.wait("an order", west.client.move_volume(&"drill".into(), to)).unwrap();
    let address = weir_sim::Machine::Gateway(0).nbd_address();
    let reader =
        pair.wait("a reader", weir_nbd::Client::connect(pair.host(WEST), &address, &kept.name)).unwrap();
    west.cluster.world.run_for(3 * Pair::RPO);
    drop(reader);
    west.await_end_of_moves();
    let of_mirror =
        || pair.wait("a list", pair.snapshots(WEST)).into_iter().filter(|it| it.starts_with("db@"));
    west.cluster.wait_until("the older state to go", || of_mirror().count() == 1);
}
