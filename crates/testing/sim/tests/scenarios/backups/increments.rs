//! What a backup shares with others, and what it must not.

use weir_admin::backups::Restore;
use weir_commands::snapshots::{RollBack, RollbackTarget};
use weir_core::{CellId, compat::Gate};
use weir_sim::Shape;
use weir_sim::backups::{Disk, Made, Site};

use super::{MIB, back_up, paths_with, snapshots, stored_bytes, with_disk, write};

#[test]
fn two_hundred_clones_add_under_a_hundredth_to_their_template_even_if_that_has_no_backup() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[256; 5]) });
    let template = site.create("golden", 64 * MIB);
    (0..16).for_each(|nth| write(&site, &template, nth * MIB, MIB));
    let names = Vec::from_iter((0..200).map(|nth| format!("c{nth}")));
    let clones = site.clones_of(&template, &Vec::from_iter(names.iter().map(String::as_str)));
    let made =
        site.cluster.wait("the backups", futures::future::join_all(clones.iter().map(|it| site.back_up(it))));
    assert!(stored_bytes(&site) as u64 <= 16 * MIB * 101 / 100, "{} bytes are stored", stored_bytes(&site));
    site.check(&made[199]);
}

#[test]
fn a_long_series_needs_few_packs_and_each_of_its_backups_outlasts_the_others() {
    let (site, disk) = with_disk(1);
    write(&site, &disk, 4 * MIB, MIB);
    let mut made = vec![back_up(&site, &disk)];
    let first_bytes = stored_bytes(&site);
    for nth in 0..40 {
        write(&site, &disk, 8 * MIB + nth * 8192, 4096);
        made.push(back_up(&site, &disk));
    }
    assert!(stored_bytes(&site) < 2 * first_bytes, "the lowest layer has been stored again");
    site.cluster.wait_until("the older bases to go", || snapshots(&site).len() == 1);
    let kept = [made.remove(40), made.remove(17)];
    made.iter().for_each(|it| site.cluster.wait("a deletion", site.delete(it)));
    assert!(paths_with(&site, "/0-").len() <= 16);
    kept.iter().for_each(|it| site.check(it));
}

#[test]
fn what_a_rollback_has_cut_off_does_not_come_back_when_the_volume_grows_again() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    let small = disk.contents.borrow().clone();
    site.clones_of(&disk, &["unused"]);
    site.grow(&disk, 30 * MIB);
    [40 * MIB + 4096, 50 * MIB].into_iter().for_each(|offset| write(&site, &disk, offset, 8192));
    let large = back_up(&site, &disk);

    disk.disconnect();
    let snapshot = cluster.wait("a report", client.snapshot(&"disk@v1".into(), 0)).unwrap().found();
    let targets = vec![RollbackTarget { volume: snapshot.volume_id, snapshot: snapshot.id }];
    cluster.ask(&RollBack { request: 1, targets }).unwrap();
    disk.contents.replace(small);
    let shrunk = back_up(&site, &disk);
    site.grow(&disk, 30 * MIB);
    [large, shrunk, back_up(&site, &disk)].iter().for_each(|it| site.check(it));
}

#[test]
fn a_namesake_of_a_volume_inherits_none_of_its_blocks_and_a_renamed_one_keeps_its_base() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    back_up(&site, &disk);
    disk.disconnect();
    cluster.world.run_for(crate::SECOND);
    cluster
        .wait("a rename", client.rename_volume(&client.new_request(), &"disk".into(), "old", true))
        .unwrap();
    let (renamed, packs) = (Disk::new("old", disk.contents.take()), paths_with(&site, "/packs/"));
    site.check(&back_up(&site, &renamed));
    assert_eq!(paths_with(&site, "/packs/"), packs);

    let namesake = site.create("disk", 40 * MIB + 512);
    site.scribble(&namesake, 3);
    site.check(&back_up(&site, &namesake));
}

#[test]
fn a_backup_whose_base_has_lost_its_snapshot_is_whole() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    back_up(&site, &disk);
    let found = cluster.wait("a snapshot", client.find_snapshots(&snapshots(&site))).unwrap();
    cluster.wait("a deletion", client.delete_snapshots(&found, false)).unwrap();
    site.scribble(&disk, 10);
    site.check(&back_up(&site, &disk));
}

#[test]
fn the_bucket_and_its_key_restore_into_any_cell_of_another_cluster() {
    let (first, disk) = with_disk(1);
    let made: Made = back_up(&first, &disk);
    let second = Site::new(1, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let Site { cluster, client } = &second;
    first
        .cluster
        .bucket
        .objects()
        .into_iter()
        .for_each(|(path, data)| cluster.bucket.tamper(&path, Some(data)));
    assert_eq!(second.listed(), [made.name.as_str()]);
    let restore = Restore { cell: Some(CellId(1)), ..Site::restoring(&made.name, "there") };
    cluster
        .wait("a restore", second.ship(async |request| client.restore_backup(request, restore.clone()).await))
        .unwrap();
    let there = cluster.ask_cell(
        1,
        &weir_commands::shipments::ListShipments { gate: Gate::early(), from: Default::default(), most: 9 },
    );
    assert_eq!(there.len(), 1);
    second.check_and_delete("there", &made);
    second.check(&made);
}

#[test]
#[should_panic(expected = "a deletion grows with its family")]
fn deleting_a_clone_s_backup_takes_no_longer_among_many_siblings() {
    let (site, template) = with_disk(1);
    let names = Vec::from_iter((0..24).map(|nth| format!("clone-{nth}")));
    let clones = site.clones_of(&template, &Vec::from_iter(names.iter().map(|it| &**it)));
    let requests_to_delete_one_of = |clones: &[weir_sim::backups::Disk]| {
        clones.iter().for_each(|it| write(&site, it, 0, 4096));
        let made = Vec::from_iter(clones.iter().map(|it| back_up(&site, it)));
        let before = site.cluster.bucket.requests();
        site.cluster.wait("a deletion", site.delete(&made[1]));
        site.cluster.bucket.requests() - before
    };
    let [few, many] = [&clones[..2], &clones[2..]].map(requests_to_delete_one_of);
    assert!(many < few + 10, "a deletion grows with its family: {few} and then {many} requests");
}
