//! The original goes only when the copy is as good.

use weir_core::CellId;
use weir_sim::Machine::{Gateway, Mover, Node};
use weir_sim::Shape;
use weir_sim::backups::{Disk, Site};
use weir_wire::{ErrorCode, WarningCode};

use super::{FIRST, MIB, SECOND_CELL, describe, fill, move_to, set_policy, start, two_cells, write, written};
use crate::SECOND;

/// The first clone has moved, and has brought the template along with two copies.
fn with_template_in_both_cells(shape: Shape) -> (Site, Disk) {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..shape });
    let golden = site.create_in(Some(FIRST), "golden", 16 * MIB, false);
    set_policy(&site, "golden", 2, "none");
    fill(&site, &golden, 12);
    let second = site.clones_of(&golden, &["first", "second"]).remove(1);
    move_to(&site, "first", SECOND_CELL);
    (site, second)
}

/// Returns the nodes of an extent in the middle of the template.
fn nodes_under(site: &Site, cell: CellId, name: &str) -> Vec<usize> {
    let mut large = site.cluster.footings_of(cell, name);
    large.retain(|it| it.is_large);
    large.swap_remove(large.len() / 2).nodes
}

#[test]
fn a_clone_arrives_only_once_its_template_has_the_clone_s_policy() {
    for (copies, stripe) in [(3, "none"), (3, "3+2")] {
        let (site, second) = with_template_in_both_cells(Shape::of_mebibytes(&[64; 12]));
        set_policy(&site, "second", copies, stripe);
        site.cluster.world.run_for(30 * SECOND);
        // Conversions are background work, which a busy cell does slowly.
        let host = site.client.host();
        let busy = site.create_in(Some(SECOND_CELL), "busy", MIB, false);
        let load = async {
            loop {
                busy.scribble(host, &mut host.rng(), 1).await;
            }
        };
        let moving = site.move_to("second", SECOND_CELL);
        site.cluster.wait("a move", futures::future::select(Box::pin(load), Box::pin(moving)));
        assert_eq!(describe(&site, "second").converting_bytes, 0);
        let footings = site.cluster.footings_of(SECOND_CELL, "second");
        assert!(footings.iter().all(|it| it.spare_pieces >= usize::from(copies) - 1), "{footings:?}");
        site.check_holds(&second);
    }
}

#[test]
fn a_volume_stays_while_the_template_that_it_would_build_on_is_degraded() {
    let (site, second) =
        with_template_in_both_cells(Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(14) });
    let away = Node(nodes_under(&site, SECOND_CELL, "first")[0]);
    site.cluster.process(away).crash();
    site.cluster.world.run_for(10 * SECOND);
    let (started, trouble) = (start(&site, "second"), std::cell::RefCell::new(String::new()));
    let tell = |_, why: Option<&str>| _ = trouble.replace(why.unwrap_or_default().into());
    let mut end = Box::pin(site.client.await_move(&started, &tell));
    assert!(site.cluster.world.try_block_on(40 * SECOND, &mut end).is_none(), "it has moved");
    assert!(trouble.borrow().contains("degraded"), "{trouble:?}");
    site.cluster.ensure_running(away);
    site.cluster.wait("the move", end).unwrap();
    site.check_holds(&second);
}

fn destroy_a_part_of_the_template(site: &Site) {
    site.cluster.lose(&nodes_under(site, SECOND_CELL, "first"));
    site.cluster.wait_until("the loss to be known", || site.cluster.status().warns(WarningCode::BlocksLost));
}

#[test]
fn a_template_that_has_lost_blocks_is_copied_again_for_the_next_clones() {
    let (site, second) = with_template_in_both_cells(Shape::roomy(14));
    destroy_a_part_of_the_template(&site);
    write(&site, &second);
    let audit = site.take_snapshot(&second, "audit");
    move_to(&site, "second", SECOND_CELL);
    [&second, &audit].into_iter().for_each(|it| site.check_holds(it));
    assert!(describe(&site, "second").inherited_bytes > 10 * MIB);
}

#[test]
fn a_copy_that_loses_blocks_before_the_departure_is_given_up_and_the_volume_stays_as_it_was() {
    let (site, second) = with_template_in_both_cells(Shape::roomy(14));
    let audit = site.take_snapshot(&second, "audit");
    let (host, gateway) = (site.client.host(), Gateway(0).nbd_address());
    let started = start(&site, "second");
    let reader =
        site.cluster.wait("a reader", weir_nbd::Client::connect(host, &gateway, &audit.name)).unwrap();
    site.cluster.wait_until("a whole copy", || {
        matches!(site.moves_in(1)[..], [weir_commands::moves::Stage::Whole(_)])
    });
    destroy_a_part_of_the_template(&site);
    drop(reader);
    let refusal = site.cluster.wait("the end", site.client.await_move(&started, &|_, _| ())).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Failed, "{refusal}");
    write(&site, &second);
    [&second, &audit].into_iter().for_each(|it| site.check_holds(it));
}

#[test]
fn a_volume_stays_if_its_copy_s_nodes_are_destroyed_too_shortly_before_the_departure_to_be_missed() {
    let (site, second) = with_template_in_both_cells(Shape::roomy(14));
    let audit = site.take_snapshot(&second, "audit");
    let (host, gateway) = (site.client.host(), Gateway(0).nbd_address());
    let started = start(&site, "second");
    let reader =
        site.cluster.wait("a reader", weir_nbd::Client::connect(host, &gateway, &audit.name)).unwrap();
    site.cluster.wait_until("a whole copy", || {
        matches!(site.moves_in(1)[..], [weir_commands::moves::Stage::Whole(_)])
    });
    let nodes = nodes_under(&site, SECOND_CELL, "first");
    nodes.iter().for_each(|&it| site.cluster.process(Node(it)).lose_power());
    drop(reader);
    site.cluster.world.run_for(5 * SECOND);
    site.cluster.lose(&nodes);
    let end = site.cluster.wait("the end", site.client.await_move(&started, &|_, _| ()));
    assert_eq!(end.map(drop).map_err(|why| why.code), Err(ErrorCode::Failed));
    [&second, &audit].into_iter().for_each(|it| site.check_holds(it));
}

#[test]
fn what_an_unfinished_clone_has_left_stays_while_a_move_holds_it() {
    let site = two_cells();
    let (client, golden) = (&site.client, written(&site, "golden"));
    let leftover = site.take_snapshot(&golden, &format!("cloning-{:016x}-{:016x}", 1, 2));
    let clone = site.clones_of(&golden, &["clone"]).remove(0);
    site.cluster.process(Mover(0)).crash();
    start(&site, "clone");
    let is_there =
        || site.cluster.wait("a search", client.find_snapshots(&[leftover.name.as_str().into()])).is_ok();
    site.cluster.world.run_for(1000 * SECOND);
    assert!(is_there());
    site.cluster.heal();
    site.await_end_of_moves();
    site.check_holds(&clone);
    site.cluster.world.run_for(500 * SECOND);
    assert!(!is_there());
}

#[test]
fn no_volume_s_name_keeps_a_clone_from_moving() {
    let site = two_cells();
    let clone = site.clones_of(&written(&site, "golden"), &["clone"]).remove(0);
    let snapshot = site.cluster.wait("a search", site.client.snapshot(&"golden@v1".into(), 0)).unwrap();
    site.create_in(Some(FIRST), &format!("template-1-{}", snapshot.identity.unwrap()), MIB, false);
    move_to(&site, "clone", SECOND_CELL);
    site.check_holds(&clone);
}

#[test]
fn a_move_whose_copy_loses_its_map_on_the_way_fails_and_opens_the_volume() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(18) });
    let (cluster, disk) = (&site.cluster, site.create_in(Some(FIRST), "v", 16 * MIB, false));
    for nth in 0..6 {
        fill(&site, &disk, 4);
        site.take_snapshot(&disk, &format!("s{nth}"));
    }
    let started = start(&site, "v");
    let copy = || {
        let records = cluster.records_of(1)?;
        let first = *records.shipping.moves.values().next()?.made.first()?;
        Some(records.volumes[&first].info.name.split_once('@')?.0.to_owned())
    };
    cluster.wait_until("the first snapshot", || copy().is_some());
    cluster.process(Mover(0)).crash();
    cluster.world.run_for(2 * SECOND);
    let map = cluster.footings_of(SECOND_CELL, &copy().unwrap()).into_iter().find(|it| it.has_checkpoint);
    cluster.lose(&map.unwrap().nodes);
    (0..cluster.shape.gateways).for_each(|it| cluster.restart(Gateway(it)));
    cluster.ensure_running(Mover(0));
    let end = cluster.world.try_block_on(120 * SECOND, site.client.await_move(&started, &|_, _| ()));
    end.expect("the move has neither failed nor ended").unwrap_err();
    write(&site, &disk);
    site.check_holds(&disk);
}

#[test]
fn a_whole_clone_moves_although_its_template_has_lost_blocks() {
    for is_deleted in [true, false] {
        let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::of_mebibytes(&[64; 14]) });
        let (Site { cluster, client }, golden) =
            (&site, site.create_in(Some(FIRST), "golden", 16 * MIB, false));
        set_policy(&site, "golden", 2, "none");
        fill(&site, &golden, 12);
        let clone = site.clones_of(&golden, &["clone"]).remove(0);
        let footings = cluster.footings_of(FIRST, "golden");
        let has_map = |nodes: &[usize]| {
            footings.iter().any(|it| !it.is_large && it.nodes.iter().all(|node| nodes.contains(node)))
        };
        cluster.lose(&footings.iter().find(|it| it.is_large && !has_map(&it.nodes)).unwrap().nodes);
        if is_deleted {
            cluster.wait("a deletion", client.ensure_snapshot_deleted(&"golden@v1".into(), false)).unwrap();
        }
        fill(&site, &clone, 12);
        cluster.world.run_for(30 * SECOND);
        move_to(&site, "clone", SECOND_CELL);
        site.check_holds(&clone);
    }
}
