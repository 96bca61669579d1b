//! What is shipped, and what a standby then holds.

use weir_admin::snapshots::Take;
use weir_commands::mirrors::MirrorChange;
use weir_commands::snapshots::{FindSnapshots, RollBack, RollbackTarget};
use weir_sim::Machine::Mover;
use weir_sim::Shape;
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_wire::{ErrorCode, WarningCode};

use super::{MIB, check_is_exact, mirrored, shipped_bytes, try_change, write};
use crate::SECOND;

fn take(pair: &Pair, site: usize, name: &str) -> Result<(), ErrorCode> {
    let (client, names) = (&pair.sites[site].client, vec![name.into()]);
    let take = Take { names, volumes: Vec::new(), together: false, unix_seconds: 0 };
    pair.wait("a snapshot", client.take_snapshots(&client.new_request(), take))
        .map(drop)
        .map_err(|why| why.code)
}

fn roll_back(pair: &Pair, site: usize, name: &str) -> Result<(), ErrorCode> {
    let cluster = &pair.sites[site].cluster;
    let found = cluster.ask(&FindSnapshots { names: vec![name.into()] }).unwrap().remove(0);
    let targets = vec![RollbackTarget { volume: found.volume, snapshot: found.info.id }];
    cluster.ask(&RollBack { request: pair.host(site).random(), targets }).map_err(|why| why.code)
}

#[test]
fn only_changes_are_shipped_and_trims_and_growth_arrive() {
    let pair = mirrored();
    let disk = &pair.disks[0];
    write(&pair, disk, 0, MIB);
    check_is_exact(&pair);
    let before = shipped_bytes(&pair);
    pair.wait("a trim", disk.write(pair.host(EAST), 4096..MIB, vec![0; MIB as usize - 4096].into(), true));
    pair.note_state();
    pair.sites[EAST].grow(disk, 20 * MIB);
    pair.note_state();
    write(&pair, disk, 60 * MIB, 512);
    check_is_exact(&pair);
    assert_eq!(shipped_bytes(&pair) - before, 4096);
}

#[test]
fn a_copy_has_its_original_s_identity() {
    let pair = mirrored();
    pair.sites[WEST].cluster.process(Mover(0)).pause();
    let name = pair.wait("a report", pair.report(WEST)).volumes.remove(0).snapshot.unwrap();
    let find = |site: usize| {
        pair.sites[site].cluster.ask(&FindSnapshots { names: vec![name.clone()] }).unwrap().remove(0)
    };
    assert_eq!(find(WEST).identity.get().unwrap(), find(EAST).identity.get().unwrap());
}

#[test]
fn a_rollback_to_a_smaller_snapshot_arrives_and_leaves_no_old_data_for_a_later_growth() {
    let pair = mirrored();
    let (disk, small) = (&pair.disks[1], pair.disks[1].contents.borrow().clone());
    take(&pair, EAST, "b@small").unwrap();
    pair.sites[EAST].grow(disk, 8 * MIB);
    pair.note_state();
    write(&pair, disk, 12 * MIB, 4096);
    check_is_exact(&pair);
    disk.disconnect();
    roll_back(&pair, EAST, "b@small").unwrap();
    disk.contents.replace(small);
    pair.note_state();
    check_is_exact(&pair);
    pair.sites[EAST].grow(disk, 8 * MIB);
    pair.note_state();
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_standby_takes_no_client_snapshot_rollback_growth_or_deletion() {
    let pair = mirrored();
    let client = &pair.sites[WEST].client;
    pair.sites[WEST].cluster.process(Mover(0)).pause();
    let snapshot = pair.wait("a report", pair.report(WEST)).volumes.remove(0).snapshot.unwrap();
    assert!(!pair.wait("a client", pair.takes_clients(WEST)));
    assert_eq!(take(&pair, WEST, "a@half"), Err(ErrorCode::VolumeClosed));
    assert_eq!(roll_back(&pair, WEST, &snapshot), Err(ErrorCode::VolumeClosed));
    assert_eq!(
        pair.wait("a growth", client.grow_volume(&"a".into(), 64 * MIB)).unwrap_err().code,
        ErrorCode::VolumeClosed
    );
    for site in &pair.sites {
        let refusal =
            pair.wait("a deletion", site.client.ensure_deleted(&"a".into(), true, true, true)).unwrap_err();
        assert!(
            refusal.code == ErrorCode::SnapshotHeld && refusal.message.contains("mirror end"),
            "{refusal}"
        );
    }
}

#[test]
fn a_failback_ships_only_what_the_new_primary_has_written() {
    let pair = mirrored();
    write(&pair, &pair.disks[0], 0, MIB);
    check_is_exact(&pair);
    pair.sites[WEST].cluster.process(Mover(0)).crash();
    write(&pair, &pair.disks[0], 0, 64 << 10);
    let unsent = pair.wait("a failover", pair.fail_over());
    write(&pair, &pair.disks[0], 512 << 10, 8192);
    pair.wait("a failback", pair.fail_back(&unsent));
    check_is_exact(&pair);
    assert_eq!(shipped_bytes(&pair), 8192);
}

#[test]
fn both_sites_warn_of_a_missed_rpo_until_the_mirror_has_caught_up() {
    let pair = mirrored();
    let warn = || pair.sites.each_ref().map(|it| it.cluster.status().warns(WarningCode::MirrorOverdue));
    for _ in 0..20 {
        pair.wait("writes", pair.scribble(5));
        pair.sites[EAST].cluster.world.run_for(SECOND);
        assert_eq!(warn(), [false; 2]);
    }
    pair.sites[WEST].cluster.process(Mover(0)).crash();
    pair.sites[EAST].cluster.world.run_for(Pair::RPO + SECOND);
    assert_eq!(warn(), [true; 2]);
    assert_eq!(pair.sites[WEST].cluster.status().mirrors.get().unwrap().overdue, 1);
    pair.sites[WEST].cluster.heal();
    check_is_exact(&pair);
    pair.sites[EAST].cluster.wait_until("the warnings to go", || warn() == [false; 2]);
}

#[test]
fn a_full_cell_gives_up_the_snapshots_of_a_stalled_mirror_which_then_compares_everything() {
    let sites = Pair::sites(
        0,
        [
            Shape { movers: 1, ..Shape::of_mebibytes(&[32; 5]) },
            Shape { movers: 1, ..Shape::of_mebibytes(&[128; 5]) },
        ],
    );
    let disks = vec![sites[EAST].create("a", 64 * MIB)];
    let pair = Pair::new(sites, disks);
    let (east, disk) = (&pair.sites[EAST].cluster, &pair.disks[0]);
    (0..32).for_each(|nth| write(&pair, disk, nth * MIB / 4, MIB / 4));
    check_is_exact(&pair);
    pair.sites[WEST].cluster.process(Mover(0)).crash();
    east.world.run_for(70 * SECOND);
    let has_snapshot = || !pair.wait("a list", pair.snapshots(EAST)).is_empty();
    assert!(has_snapshot(), "it is given up although there is room");

    let trim = |range: std::ops::Range<u64>| {
        let zeros = vec![0; (range.end - range.start) as usize].into();
        pair.wait("a trim", disk.write(pair.host(EAST), range, zeros, true));
        pair.note_state();
    };
    trim(0..MIB);
    let mut end = 8 * MIB;
    while has_snapshot() {
        write(&pair, disk, end, MIB / 4);
        east.world.run_for(SECOND / 4);
        end += MIB / 4;
    }
    (9..end.div_ceil(MIB)).for_each(|nth| trim(nth * MIB..(nth + 1) * MIB));
    pair.sites[WEST].cluster.heal();
    check_is_exact(&pair);
    assert_eq!(pair.wait("a list", pair.snapshots(WEST)).len(), 1);
    assert_eq!(try_change(&pair, WEST, MirrorChange::Force), Ok(()));
}
