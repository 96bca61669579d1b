//! A volume's absent readers, held names and clocks go with it, and a move that is refused changes nothing.

use weir_commands::moves::Stage;
use weir_commands::schedules::Plan;
use weir_core::compat::ClusterVersion;
use weir_sim::Machine::{Directory, Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::Site;
use weir_wire::ErrorCode;

use super::{FIRST, SECOND_CELL, describe, move_to, start, two_cells, write, written};
use crate::{SECOND, plain_client};

/// The first has not finished its upgrade.
fn both_versions() -> [Site; 2] {
    [ClusterVersion::OF_LAST_RELEASE, ClusterVersion::OF_THIS_RELEASE]
        .map(|first_version| Site::new(0, Shape { cells: 2, movers: 1, first_version, ..Shape::roomy(8) }))
}

/// It asks for the snapshot by its name alone, and its gateway is restarted under it.
fn leave_absent_reader(site: &Site, snapshot: &str) {
    let reader = plain_client(&site.cluster, 0, snapshot);
    site.cluster.wait("a read", reader.read(0, 512)).unwrap();
    site.cluster.stop_gateway(0);
    site.cluster.ensure_running(Gateway(0));
    site.cluster.world.run_for(5 * SECOND);
}

fn delete_snapshot(Site { cluster, client }: &Site, name: &str) {
    cluster.wait("a deletion", client.ensure_snapshot_deleted(&name.into(), false)).unwrap();
}

fn can_take(Site { cluster, client }: &Site, name: &str) -> bool {
    let (names, volumes) = (vec![name.into()], Vec::new());
    let take = weir_admin::snapshots::Take { names, volumes, together: false, unix_seconds: 0 };
    let outcome = cluster.wait("a snapshot", client.take_snapshots(&client.new_request(), take));
    outcome.inspect_err(|why| assert_eq!(why.code, ErrorCode::NameHeld, "{why}")).is_ok()
}

fn held_names(Site { cluster, client }: &Site) -> usize {
    cluster.wait("a list", client.held_names()).unwrap().len()
}

#[test]
fn a_snapshot_s_name_goes_to_no_other_under_a_reader_that_it_had_before_or_during_a_move() {
    for site in both_versions() {
        let (disk, names) = (written(&site, "v"), ["v@deleted", "v@before", "v@during"]);
        names.iter().for_each(|it| _ = site.take_snapshot(&disk, &it[2..]));
        names[..2].iter().for_each(|it| leave_absent_reader(&site, it));
        delete_snapshot(&site, names[0]);
        site.cluster.process(Mover(0)).crash();
        start(&site, "v");
        site.cluster.wait_until("the copy to begin", || site.moves_in(1) == [Stage::Copying]);
        leave_absent_reader(&site, names[2]);
        site.cluster.heal();
        site.await_end_of_moves();
        assert_eq!(describe(&site, "v").cell, SECOND_CELL);
        names[1..].iter().for_each(|it| delete_snapshot(&site, it));
        assert_eq!(names.map(|it| can_take(&site, it)), [false; 3]);
        site.cluster.wait("a release", site.client.release_name("v")).unwrap();
        assert_eq!(names.map(|it| can_take(&site, it)), [true; 3]);
    }
}

#[test]
fn a_volume_with_an_absent_reader_moves_and_comes_back() {
    let sites = both_versions();
    for site in &sites {
        let disk = written(site, "v");
        site.take_snapshot(&disk, "monday");
        leave_absent_reader(site, "v@monday");
        for to in [SECOND_CELL, FIRST, SECOND_CELL] {
            move_to(site, "v", to);
            write(site, &disk);
            site.check_holds(&disk);
        }
    }
    assert_eq!(held_names(&sites[1]), 0);
}

/// Returns the site once the volume has departed. Its directory is down then, and the volume has not arrived.
fn departed_with_backup_schedule() -> (Site, weir_sim::backups::Disk) {
    let site = two_cells();
    let (disk, plan) = (written(&site, "v"), Some(Plan { every_seconds: 86_400, keep: 2 }));
    site.cluster
        .wait("a schedule", site.client.set_backup_schedule(&"v".into(), Site::TARGET, plan))
        .unwrap();
    site.cluster.world.run_for(10 * SECOND);
    start(&site, "v");
    while !matches!(site.moves_in(0)[..], [Stage::Departed(_)]) {}
    site.cluster.process(Directory(0)).crash();
    assert!(matches!(site.moves_in(1)[..], [Stage::Whole(_)]));
    (site, disk)
}

#[test]
fn a_move_that_is_refused_at_its_last_step_leaves_the_volume_as_it_was() {
    let (site, disk) = departed_with_backup_schedule();
    let gate = weir_core::compat::Gate::early();
    site.cluster
        .ask_cell(
            1,
            &weir_commands::shipments::RemoveTarget {
                gate,
                name: Site::TARGET.into(),
                is_trial: Default::default(),
            },
        )
        .unwrap();
    site.cluster.heal();
    site.check_has_only(&["v"]);
    assert_eq!(describe(&site, "v").cell, FIRST);
    assert!(!site.cluster.status().warns(weir_wire::WarningCode::LossAwaitsAcceptance));
    write(&site, &disk);
    site.check_holds(&disk);
}

#[test]
fn schedules_keep_their_times_and_backups_their_age() {
    for site in both_versions() {
        let (Site { cluster, client }, v) = (&site, "v".into());
        written(&site, "v");
        let plan = Some(Plan { every_seconds: 300, keep: 1 });
        cluster.wait("a schedule", client.set_schedule(&v, "often", plan)).unwrap();
        cluster.wait("a schedule", client.set_backup_schedule(&v, Site::TARGET, plan)).unwrap();
        let kept = || {
            let snapshots = cluster.wait("a list", client.list_snapshots(&[], 0)).unwrap().items;
            let own = snapshots.into_iter().map(|it| it.name).filter(|it| it.starts_with("v@often"));
            (Vec::from_iter(own), site.listed())
        };
        cluster.world.run_for(100 * SECOND);
        let before = kept();
        move_to(&site, "v", SECOND_CELL);
        cluster.world.run_for(100 * SECOND);
        assert_eq!(kept(), before);
        let age_seconds = cluster.wait("a list", client.list_backup_schedules()).unwrap()[0].age_seconds;
        assert!((198..220).contains(&age_seconds), "{age_seconds}");
        cluster.world.run_for(120 * SECOND);
        let after = kept();
        assert!(after.0 != before.0 && after.1 != before.1, "{after:?}");
    }
}

#[test]
fn a_move_does_not_call_a_flattening_off() {
    let site = two_cells();
    let (Site { cluster, client }, golden) = (&site, written(&site, "golden"));
    site.clones_of(&golden, &["v"]);
    (0..2).for_each(|it| cluster.process(Gateway(it)).crash());
    cluster.wait("a flattening", client.flatten_volume(&"v".into(), None)).unwrap();
    let _unless_it_is_refused = cluster.wait("an order", client.move_volume(&"v".into(), SECOND_CELL));
    cluster.wait("a cancellation", client.cancel_move(&"v".into())).unwrap();
    cluster.heal();
    cluster.wait_until("the flattening", || describe(&site, "v").origin.is_none());
}

#[test]
fn no_revision_of_a_volume_comes_round_again_after_a_move() {
    let site = two_cells();
    let (Site { cluster, client }, v) = (&site, "v".into());
    written(&site, "v");
    for is_on in [false, true].repeat(10) {
        cluster.wait("a change", client.set_compression(&v, is_on)).unwrap();
    }
    let revisions = || [describe(&site, "v")].map(|it| (it.settings_revision, it.attachments_revision))[0];
    for to in [SECOND_CELL, FIRST] {
        let before = revisions();
        move_to(&site, "v", to);
        let after = revisions();
        assert!(after.0 > before.0 && after.1 > before.1, "{before:?}, and then {after:?}");
    }
}
