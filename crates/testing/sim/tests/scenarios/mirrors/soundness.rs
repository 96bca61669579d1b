//! A standby that has lost blocks, that has another name than its source, or whose record is broken.

use weir_commands::mirrors::MirrorChange::{Demote, End, Force};
use weir_commands::mirrors::Part;
use weir_commands::schedules::Plan;
use weir_core::{CellId, VolumeId};
use weir_decisions::records::{CellRecord, Change, Key, MirrorRecord, Records, put};
use weir_sim::Machine::{Controller, Gateway, Mover};
use weir_sim::backups::Site;
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_sim::{Cluster, Shape};
use weir_wire::ErrorCode::{self, MirrorConflict};
use weir_wire::WarningCode;

use super::parts::{PROMOTE, accept_losses};
use super::{MIB, check_is_exact, mirrored, shape, try_change, write};
use crate::SECOND;
use crate::metadata::restores::{back_up, put_back};

fn filled_pair() -> Pair {
    let shape = || Shape { movers: 1, ..Shape::roomy(9) };
    let sites = Pair::sites(0, [shape(), shape()]);
    let disks = vec![sites[EAST].create("a", 16 * MIB)];
    let pair = Pair::new(sites, disks);
    (0..48).for_each(|nth| write(&pair, &pair.disks[0], nth * MIB / 4, MIB / 4));
    pair.disks[0].disconnect();
    check_is_exact(&pair);
    pair.sites[EAST].cluster.world.run_for(10 * SECOND);
    pair
}

fn destroy_a_part(cluster: &Cluster) {
    let mut large = cluster.footings_of(CellId(0), "a");
    large.retain(|it| it.is_large);
    cluster.lose(&large[large.len() / 2].nodes);
    cluster.wait_until("the loss to be known", || cluster.status().warns(WarningCode::BlocksLost));
}

#[test]
fn a_standby_that_has_lost_blocks_has_no_lag_until_it_has_fetched_them_again() {
    let pair = filled_pair();
    let west = &pair.sites[WEST].cluster;
    west.process(Mover(0)).crash();
    destroy_a_part(west);
    west.world.run_for(3 * SECOND);
    assert_eq!(pair.wait("a report", pair.report(WEST)).lag_seconds, None);
    west.ensure_running(Mover(0));
    west.world.run_for(2 * SECOND);
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_standby_that_has_lost_blocks_is_opened_by_an_end_only_once_it_has_fetched_them_again() {
    let pair = filled_pair();
    let west = &pair.sites[WEST].cluster;
    west.process(Mover(0)).crash();
    destroy_a_part(west);
    west.world.run_for(3 * SECOND);
    west.ensure_running(Mover(0));
    west.wait_until("the end", || try_change(&pair, WEST, End).is_ok());
    assert!(pair.wait("a read", pair.read_volumes(WEST)) == pair.present_state());
}

fn destroy_the_newest_map(cluster: &Cluster) {
    cluster
        .lose(&cluster.footings_of(CellId(0), "a").into_iter().find(|it| it.has_checkpoint).unwrap().nodes);
    (0..cluster.shape.gateways).for_each(|it| cluster.restart(Gateway(it)));
}

#[test]
fn a_standby_that_loses_its_map_during_a_round_is_fetched_again() {
    let pair = filled_pair();
    let west = &pair.sites[WEST].cluster;
    let is_copying = || !west.records_of(0).unwrap().shipping.mirrors[&pair.id].shipments().is_empty();
    while !is_copying() {
        west.world.run_for(SECOND / 1000);
    }
    west.process(Mover(0)).crash();
    destroy_the_newest_map(west);
    west.ensure_running(Mover(0));
    write(&pair, &pair.disks[0], 0, 4096);
    check_is_exact(&pair);
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_failback_ends_although_the_old_site_has_lost_its_map() {
    let pair = filled_pair();
    let east = &pair.sites[EAST].cluster;
    pair.wait("a failover", pair.fail_over());
    destroy_the_newest_map(east);
    let failback = async {
        pair.change(EAST, super::parts::FAIL_BACK).await.expect("the failback does not end");
        pair.catch_up().await;
    };
    east.world.try_block_on(120 * SECOND, failback).expect("the failback does not end");
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_failback_keeps_the_unsent_writes_of_the_volumes_that_have_not_lost_their_maps() {
    let shape = || Shape { movers: 1, ..Shape::roomy(12) };
    // The other volume may have had a part of itself on the same nodes.
    let is_spared = |seed| {
        let sites = Pair::sites(seed, [shape(), shape()]);
        let disks = ["a", "b"].map(|name| sites[EAST].create(name, MIB)).into();
        let pair = Pair::new(sites, disks);
        pair.disks.iter().for_each(|it| write(&pair, it, 0, 4096));
        check_is_exact(&pair);
        pair.wait("a failover", pair.fail_over());
        let east = &pair.sites[EAST].cluster;
        destroy_the_newest_map(east);
        if east.footings_of(CellId(0), "b").iter().any(|it| it.lost_pieces > it.spare_pieces) {
            return false;
        }
        pair.wait("a failback", pair.change(EAST, super::parts::FAIL_BACK)).unwrap();
        let unsent =
            pair.wait("a list", pair.snapshots(EAST)).into_iter().filter(|it| it.contains("@unsent-"));
        assert_eq!(String::from_iter(unsent.map(|it| it[..1].to_owned())), "b");
        pair.wait("a switchover", pair.switch_over());
        true
    };
    assert!((0..8).any(is_spared));
}

#[test]
fn a_standby_that_takes_over_half_of_its_cell_is_mended() {
    let shapes = [[256; 9], [64; 9]].map(|it| Shape { movers: 1, ..Shape::of_mebibytes(&it) });
    let sites = Pair::sites(0, shapes);
    let disks = vec![sites[EAST].create("a", 80 * MIB)];
    let pair = Pair::new(sites, disks);
    (0..320).for_each(|nth| write(&pair, &pair.disks[0], nth * MIB / 4, MIB / 4));
    pair.wait("a round", pair.catch_up());
    let west = &pair.sites[WEST].cluster;
    destroy_a_part(west);
    west.world.run_for(3 * SECOND);
    west.world.try_block_on(120 * SECOND, pair.catch_up()).expect("the standby is not mended");
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_failback_fetches_what_the_old_site_has_lost() {
    let pair = filled_pair();
    let east = &pair.sites[EAST].cluster;
    pair.wait("a failover", pair.fail_over());
    destroy_a_part(east);
    write(&pair, &pair.disks[0], 0, 4096);
    pair.wait("a failback", pair.change(EAST, super::parts::FAIL_BACK)).unwrap();
    pair.wait("a switchover", pair.switch_over());
}

fn rename(site: &Site, from: &str, to: &str, force: bool) -> Result<(), ErrorCode> {
    let rename =
        site.surely(async |request| site.client.rename_volume(request, &from.into(), to, force).await);
    site.cluster.wait("a rename", rename).map(drop).map_err(|why| why.code)
}

#[test]
fn a_standby_does_not_pass_for_the_disk_that_has_got_its_source_s_name() {
    let pair = mirrored();
    let [east, west] = &pair.sites;
    east.create("new", 8 * MIB);
    pair.disks.iter().for_each(|it| it.disconnect());
    east.cluster.world.run_for(SECOND);
    assert_eq!([east, west].map(|it| rename(it, "b", "old", false)), [Err(MirrorConflict); 2]);
    rename(east, "b", "old", true).unwrap();
    rename(east, "new", "b", false).unwrap();
    west.cluster.wait_until("a warning", || west.cluster.status().warns(WarningCode::MirrorNeedsOperator));
    try_change(&pair, EAST, Demote).unwrap();
    assert_eq!(try_change(&pair, WEST, PROMOTE), Err(MirrorConflict));

    east.cluster.process(Controller(0)).crash();
    west.cluster.restart(Controller(0));
    let report = pair.wait("a report", pair.report(WEST));
    assert!(report.lag_seconds.is_none() && report.trouble.unwrap().contains("calls 'old'"));
    east.cluster.heal();
    rename(west, "b", "old", true).unwrap();
    pair.wait("a round", pair.catch_up());
    try_change(&pair, WEST, PROMOTE).unwrap();
}

#[test]
fn a_volume_with_a_backup_schedule_is_renamed_only_by_force() {
    for (cells, is_upgraded) in [(1, true), (2, true), (1, false), (2, false)] {
        let shape = Shape { cells, movers: 1, ..Shape::roomy(5 * cells) };
        let site = Site::without_target(if is_upgraded {
            Cluster::new(0, shape)
        } else {
            Cluster::at_last_version(0, shape)
        });
        site.cluster.wait("a target", site.client.add_target(Site::target())).unwrap();
        site.create("a", MIB);
        rename(&site, "a", "b", false).unwrap();
        let plan = Some(Plan { every_seconds: 3600, keep: 2 });
        site.cluster
            .wait("a schedule", site.client.set_backup_schedule(&"b".into(), Site::TARGET, plan))
            .unwrap();
        assert_eq!(rename(&site, "b", "c", false), Err(ErrorCode::VolumeInUse));
        if is_upgraded {
            let force = weir_core::compat::Added::new(weir_core::compat::Gate::early(), false);
            let (from, to, seen) = ("b".into(), "c".into(), Default::default());
            let call = weir_commands::names::RenameVolume { request: 1, from, to, seen, force };
            assert_eq!(site.cluster.ask_front(&call).unwrap_err().code, ErrorCode::VolumeInUse);
        }
        rename(&site, "b", "c", true).unwrap();
    }
}

fn skip_numbers(cluster: &Cluster, next: u64) {
    change_record(cluster, |it| put(Key::Cell, &CellRecord { next_volume: next, ..it.cell.take().unwrap() }));
}

/// Restores the cell's metadata with one record changed.
fn change_record(cluster: &Cluster, change: impl FnOnce(&mut Records) -> Change) {
    let (mut backup, (key, value)) = (back_up(cluster), change(&mut cluster.records_of(0).unwrap()));
    backup.records.insert(key.into(), value.unwrap());
    cluster.black_out();
    put_back(cluster, backup, |records| weir_controller::supersede_copies(records, &[]).unwrap());
    cluster.heal();
}

#[test]
fn a_mirror_with_a_broken_record_says_so_and_its_cell_goes_on() {
    let breakages: [fn(&mut MirrorRecord); 4] = [
        |it| it.members.clear(),
        |it| it.members[1].volume = None,
        |it| it.points[0].snapshots.truncate(1),
        |it| it.points[0].snapshots[1] = VolumeId::NOBODY,
    ];
    for (nth, breakage) in breakages.into_iter().enumerate() {
        let pair = mirrored();
        let west = &pair.sites[WEST].cluster;
        pair.sites[EAST].cluster.process(Controller(0)).crash();
        change_record(west, |it| {
            let record = it.shipping.mirrors.get_mut(&pair.id).unwrap();
            breakage(record);
            put(Key::Mirror(pair.id), record)
        });
        accept_losses(&pair, WEST);
        west.world.run_for(10 * SECOND);
        let listed = pair.wait("a list", pair.sites[WEST].client.list_mirrors()).unwrap().items;
        assert!(listed.iter().all(|it| it.lag_seconds.is_none() && it.trouble.is_some()), "{listed:?}");
        assert!(try_change(&pair, WEST, Force).is_err());
        if nth >= 2 {
            pair.sites[EAST].cluster.heal();
            check_is_exact(&pair);
            assert_eq!(pair.wait("a report", pair.report(WEST)).part, Part::Standby);
        }
        try_change(&pair, WEST, End).unwrap();
        pair.sites[WEST].create("other", MIB);
    }
}

#[test]
fn a_mirror_goes_on_past_the_volume_numbers_that_32_bits_hold() {
    let sites = Pair::sites(0, [shape(), shape()]);
    // The restore itself skips 2^24 numbers.
    let near_the_limit = u64::from(u32::MAX) - (1 << 24) - 6;
    for site in &sites {
        site.create("first", MIB);
    }
    for Site { cluster, .. } in &sites {
        skip_numbers(cluster, near_the_limit);
    }
    let disks = vec![sites[EAST].create("a", 8 * MIB), sites[EAST].create("b", 8 * MIB)];
    let pair = Pair::new(sites, disks);
    for _ in 0..4 {
        pair.wait("writes", pair.scribble(5));
        check_is_exact(&pair);
    }
    pair.wait("a switchover", pair.switch_over());
    pair.wait("writes", pair.scribble(5));
    check_is_exact(&pair);

    let east = &pair.sites[EAST];
    let late = east.create("late", 8 * MIB);
    east.scribble(&late, 10);
    let clone = east.clones_of(&late, &["clone"]).remove(0);
    east.scribble(&clone, 10);
    [&late, &clone].into_iter().for_each(|it| it.disconnect());
    east.cluster.black_out();
    east.cluster.heal();
    [&late, &clone].into_iter().for_each(|it| east.check_holds(it));
    let number_of = |name: &str| {
        east.cluster.volumes().into_iter().find(|it| it.info.name == name).unwrap().lasting_id().serial
    };
    assert!(number_of("a") < u32::MAX.into() && number_of("late") > u32::MAX.into());
}

#[test]
fn until_the_upgrade_is_finished_no_volume_gets_a_number_that_the_last_release_cannot_read() {
    let site = Site::without_target(Cluster::at_last_version(0, shape()));
    let last = u64::from(u32::MAX) - (1 << 24) - 1;
    skip_numbers(&site.cluster, last);
    let disk = site.create("a", MIB);
    let take = weir_commands::snapshots::CreateSnapshots {
        request: 1,
        names: vec!["a@s".into()],
        together: false,
        unix_seconds: 0,
        seen: Default::default(),
    };
    assert_eq!(site.cluster.ask(&take).unwrap_err().code, ErrorCode::LimitReached);
    site.cluster.finish_upgrade();
    site.scribble(&disk, 3);
    site.check_holds(&site.clones_of(&disk, &["b"])[0]);
}
