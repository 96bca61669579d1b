//! Lists that lag or lack entries, stray 404s, and readers whose backups are deleted. None of them proves that a pack may go.

use weir_admin::RequestId;
use weir_admin::backups::Restore;
use weir_core::CellId;
use weir_sim::backups::{Disk, Made, Site};
use weir_sim::{Machine, Shape};
use weir_wire::ErrorCode;
use weir_world::BucketFaults;

use super::{MIB, back_up, paths_with, start_backup, with_disk, write};
use crate::{MILLISECOND, SECOND};

fn strings(all: &[&str]) -> Vec<String> {
    all.iter().map(|&it| it.into()).collect()
}

fn await_no_packs(site: &Site) {
    site.cluster.wait_until("the packs to go", || paths_with(site, "/packs/").is_empty());
}

#[test]
fn a_deletion_spares_a_backup_that_no_list_shows_and_the_last_frees_all_room() {
    let hiding =
        BucketFaults { never_listed: strings(&["/tables/", "/pins/", "backups/"]), ..Default::default() };
    for faults in [hiding, BucketFaults { list_lag: 20 * SECOND, ..Default::default() }] {
        let (site, disk) = with_disk(1);
        let older = back_up(&site, &disk);
        site.cluster.world.run_for(30 * SECOND);
        site.cluster.bucket.set_faults(faults);
        write(&site, &disk, MIB, 4096);
        let newer = back_up(&site, &disk);
        site.cluster.wait("a deletion", site.delete(&older));
        site.check(&newer);
        site.cluster.wait("a deletion", site.delete(&newer));
        assert_eq!(paths_with(&site, "/packs/"), [""; 0]);
    }
}

#[test]
fn a_deletion_frees_nothing_while_another_backup_s_table_is_not_found() {
    let (site, disk) = with_disk(1);
    let (older, newer) = (back_up(&site, &disk), back_up(&site, &disk));
    site.cluster
        .bucket
        .set_faults(BucketFaults { never_found: strings(&["/tables/"]), ..Default::default() });
    let outcome = site.cluster.wait("a deletion", site.try_delete(&older.name));
    site.cluster.bucket.set_faults(BucketFaults::default());
    site.check(&newer);
    assert!(outcome.unwrap_err().message.contains(&newer.name));
}

#[test]
fn a_backup_whose_entry_is_not_found_at_its_end_is_not_taken_for_deleted() {
    let (site, disk) = with_disk(1);
    site.cluster
        .bucket
        .set_faults(BucketFaults { never_found: strings(&["backups/"]), ..Default::default() });
    let started = start_backup(&site, "disk");
    site.cluster.world.run_for(5 * SECOND);
    site.cluster.bucket.set_faults(BucketFaults::default());
    site.cluster.wait("the end", site.client.await_shipments(vec![started.clone()], &|_, _| ())).unwrap();
    site.check(&Made { name: started.name, states: vec![disk.contents.take()] });
}

#[test]
fn a_damaged_edition_of_the_roll_stops_no_backup_and_no_deletion() {
    let (site, disk) = with_disk(1);
    let mut last = back_up(&site, &disk);
    for is_copy in [false, true] {
        let mut rolls = site.cluster.bucket.objects();
        rolls.retain(|path, _| path.starts_with("rolls/") && path.ends_with("copy") == is_copy);
        rolls.keys().for_each(|path| site.cluster.bucket.tamper(path, Some("rot".into())));
        let next = back_up(&site, &disk);
        site.cluster.wait("a deletion", site.delete(&std::mem::replace(&mut last, next)));
        site.check(&last);
    }
    site.cluster.wait("a deletion", site.delete(&last));
    await_no_packs(&site);
}

/// The backup's volume is in cell 0.
fn with_two_cells() -> (Site, Made) {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let disk = site.create_in(Some(CellId(0)), "disk", 40 * MIB, false);
    [0, 16 * MIB, 33 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
    let made = back_up(&site, &disk);
    (site, made)
}

#[test]
fn a_plain_restore_outlasts_its_backup_s_deletion_by_another_cell_even_if_no_list_shows_its_pin() {
    let (site, made) = with_two_cells();
    let Site { cluster, client } = &site;
    cluster.bucket.set_faults(BucketFaults { never_listed: strings(&["/pins/"]), ..Default::default() });
    // The restore cannot write without the mover's gateway, and a deletion needs none.
    cluster.process(Machine::Gateway(0)).crash();
    let restore = Restore { cell: Some(CellId(1)), ..Site::restoring(&made.name, "rescued") };
    let started = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    cluster.wait("a deletion", site.delete(&made));
    cluster.heal();
    cluster.wait("the restore", client.await_shipments(vec![started], &|_, _| ())).unwrap();
    site.check_and_delete("rescued", &made);
    await_no_packs(&site);
}

#[test]
fn a_verification_pins_its_backup_until_it_ends() {
    let (site, made) = with_two_cells();
    let mut verification = std::pin::pin!(site.try_verify(&made.name));
    while paths_with(&site, "/pins/").is_empty() {
        assert!(
            site.cluster.world.try_block_on(MILLISECOND, &mut verification).is_none(),
            "it has pinned nothing"
        );
    }
    site.cluster.wait("the verification", verification).unwrap();
    site.cluster.wait("a removal", site.client.remove_target(Site::TARGET)).unwrap();
    assert_eq!(paths_with(&site, "/pins/"), [""; 0]);
}

#[test]
fn a_bucket_that_takes_no_writes_can_be_added_restored_from_and_removed() {
    let (site, made) = with_two_cells();
    let Site { cluster, client } = &site;
    cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap();
    cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    cluster.wait("a target", client.add_target(Site::target())).unwrap();
    site.check(&made);
    cluster.wait("a verification", site.try_verify(&made.name)).unwrap();
    cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap();
}

#[test]
fn a_restore_that_could_not_pin_its_backup_says_so_if_that_goes() {
    let (site, made) = with_two_cells();
    let Site { cluster, client } = &site;
    cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    cluster.process(Machine::Gateway(0)).crash();
    let restore = Site::restoring(&made.name, "late");
    let started = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    cluster.bucket.tamper(&format!("deleted/{}", made.name.replace('@', "/")), Some("".into()));
    paths_with(&site, "/packs/").iter().for_each(|path| cluster.bucket.tamper(path, None));
    cluster.heal();
    let why = cluster.wait("the restore", client.await_shipments(vec![started], &|_, _| ())).unwrap_err();
    assert!(why.code == ErrorCode::NoSuchBackup && why.message.contains("has been deleted"), "{why}");
}

#[test]
fn the_same_request_in_a_second_cluster_gets_a_pin_of_its_own() {
    let (east, disk) = with_disk(1);
    let (made, west) = (back_up(&east, &disk), Site::new(1, Shape { movers: 1, ..Shape::roomy(5) }));
    let start = |site: &Site| {
        let restore = Restore { is_instant: true, ..Site::restoring(&made.name, "drill") };
        site.cluster.wait("a start", site.client.restore_backup(&RequestId("one".into()), restore)).unwrap()
    };
    start(&east);
    east.cluster.wait_until("the pin to go", || paths_with(&east, "/pins/").is_empty());
    let bucket = &west.cluster.bucket;
    east.cluster.bucket.objects().into_iter().for_each(|(path, data)| bucket.tamper(&path, Some(data)));
    let (path, pack) = bucket.objects().into_iter().find(|it| it.0.contains("/packs/")).unwrap();
    bucket.tamper(&path, Some(pack.slice(1..)));
    let started = start(&west);

    // A deletion that is given under another target's name does not wait for the restore, like another cluster's.
    let alias = weir_commands::shipments::Target { name: "alias".into(), ..Site::target() };
    west.cluster.wait("a target", west.client.add_target(alias)).unwrap();
    let deletion = west.ship(async |request| west.client.delete_backup(request, "alias", &made.name).await);
    west.cluster.wait("a deletion", deletion).unwrap();
    assert_eq!(paths_with(&west, "/packs/").len(), paths_with(&east, "/packs/").len());
    bucket.tamper(&path, Some(pack));
    let has_ended =
        || west.cluster.wait("a look", west.client.shipment(started.id)).unwrap().state.has_ended();
    west.cluster.wait_until("the volume to be whole", has_ended);
    west.check_holds(&Disk::new("drill", disk.contents.take()));
    await_no_packs(&west);
}

#[test]
fn a_backup_can_be_deleted_from_a_full_bucket() {
    let (site, disk) = with_disk(1);
    let (bucket, made) = (&site.cluster.bucket, back_up(&site, &disk));
    bucket.set_faults(BucketFaults { room_bytes: Some(bucket.used_bytes()), ..Default::default() });
    site.check(&made);
    site.cluster.wait("a deletion", site.delete(&made));
    await_no_packs(&site);
}

#[test]
fn a_backup_whose_entry_was_damaged_gives_its_room_back_with_its_family_s_next_deletion() {
    let (site, disk) = with_disk(1);
    let both = [back_up(&site, &disk), back_up(&site, &disk)];
    site.cluster.bucket.tamper(&format!("backups/{}", both[0].name.replace('@', "/")), Some("rot".into()));
    both.iter().for_each(|it| site.cluster.wait("a deletion", site.delete(it)));
    assert_eq!([paths_with(&site, "/packs/"), paths_with(&site, "/tables/")].concat(), [""; 0]);
}

#[test]
fn the_room_of_a_backup_that_a_lost_cluster_has_left_unfinished_can_be_freed() {
    let (lost, disk) = with_disk(1);
    back_up(&lost, &disk);
    let started = start_backup(&lost, "disk");
    while paths_with(&lost, "/pins/").is_empty() {
        lost.cluster.world.run_for(MILLISECOND);
    }
    let heir = Site::new(1, Shape { movers: 1, ..Shape::roomy(5) });
    lost.cluster
        .bucket
        .objects()
        .into_iter()
        .for_each(|(path, data)| heir.cluster.bucket.tamper(&path, Some(data)));
    let delete = |name: &String| drop(heir.cluster.wait("a deletion", heir.try_delete(name)).unwrap());
    heir.listed().iter().for_each(delete);
    assert!(!paths_with(&heir, "/packs/").is_empty(), "nothing shows that the other cluster is gone");
    assert_eq!(unfinished(&heir), [started.name]);
    unfinished(&heir).iter().for_each(delete);
    assert!(paths_with(&heir, "/packs/").is_empty(), "a lost cluster's pin keeps its packs");
    assert!(unfinished(&heir).is_empty());
}

fn unfinished(Site { cluster, client }: &Site) -> Vec<String> {
    cluster.wait("a list", client.list_unfinished_backups(Site::TARGET)).unwrap()
}

#[test]
fn the_pin_of_a_restore_is_deleted_only_from_another_cluster() {
    let (lost, disk) = with_disk(1);
    let made = back_up(&lost, &disk);
    lost.cluster.bucket.tamper(&paths_with(&lost, "/packs/")[0], None);
    lost.cluster.wait("a restore", lost.restore_instantly(&made.name, "new")).unwrap();
    let heir = Site::new(1, Shape { movers: 1, ..Shape::roomy(5) });
    lost.cluster
        .bucket
        .objects()
        .into_iter()
        .for_each(|(path, it)| heir.cluster.bucket.tamper(&path, Some(it)));
    let [pin] = &unfinished(&heir)[..] else { panic!("the restore is not listed") };
    assert!(unfinished(&lost).is_empty());
    assert_eq!(
        lost.cluster.wait("a deletion", lost.try_delete(pin)).unwrap_err().code,
        ErrorCode::TargetInUse
    );
    for name in [&made.name, pin] {
        heir.cluster.wait("a deletion", heir.try_delete(name)).unwrap();
    }
    await_no_packs(&heir);
}

#[test]
fn a_family_s_last_backup_gives_its_room_back_although_its_entry_is_damaged() {
    let (site, disk) = with_disk(1);
    let made = back_up(&site, &disk);
    site.cluster.bucket.tamper(&format!("backups/{}", made.name.replace('@', "/")), Some("rot".into()));
    site.cluster.wait("a deletion", site.delete(&made));
    assert_eq!([paths_with(&site, "/packs/"), paths_with(&site, "/tables/")].concat(), [""; 0]);
}

#[test]
fn a_backup_whose_target_refuses_one_pack_does_not_store_the_others_again_and_again() {
    let (site, disk) = with_disk(1);
    [0, 16, 32].into_iter().for_each(|at| write(&site, &disk, at * MIB, 8192));
    site.cluster.bucket.set_faults(BucketFaults { unwritable: strings(&["/0-"]), ..Default::default() });
    let started = start_backup(&site, "disk");
    for _ in 0..120 {
        site.cluster.world.run_for(SECOND);
        assert!(paths_with(&site, "/packs/").len() <= 4, "{:?}", paths_with(&site, "/packs/"));
    }
    site.cluster.bucket.set_faults(BucketFaults::default());
    assert!(super::is_done_within(&site, &started, 300 * SECOND));
    assert_eq!(paths_with(&site, "/packs/").len(), 3);
    site.cluster.wait("a verification", site.try_verify(&started.name)).unwrap();
}

#[test]
fn a_cell_that_goes_on_from_older_metadata_clears_away_a_backup_only_if_it_has_never_been_finished() {
    for is_finished in [true, false] {
        let (site, disk) = with_disk(1);
        let Site { cluster, client } = &site;
        let started = start_backup(&site, "disk");
        while paths_with(&site, "/packs/").is_empty() {
            cluster.world.run_for(MILLISECOND);
        }
        cluster.process(Machine::Mover(0)).crash();
        cluster.world.run_for(SECOND);
        if is_finished {
            // The cell does not hear of the end, like one whose metadata is from before that.
            cluster.ensure_running(Machine::Mover(0));
            while paths_with(&site, "backups/").is_empty() {
                cluster.world.run_for(MILLISECOND / 4);
            }
        }
        cluster.black_out();
        cluster.restore_cell_from_itself(0);
        cluster.heal();
        cluster.process(Machine::Mover(0)).crash();
        let cancellation = site.surely(async |_| client.cancel_shipment(started.id).await);
        assert!(cluster.wait("a cancellation", cancellation).unwrap().error.is_some());
        cluster.heal();
        cluster.wait_until("the clearing", || cluster.status().backups.get().unwrap().shipments == 0);
        match is_finished {
            true => site.check(&Made { name: started.name, states: vec![disk.contents.take()] }),
            false => assert_eq!([site.listed(), paths_with(&site, "/packs/")].concat(), [""; 0]),
        }
    }
}
