use weir_core::size::MIB;
use weir_core::{ExtentId, NodeId, Scheme};
use weir_placement::bound_bytes;
use weir_wire::control::{Garbage, Purpose, Renew};

use super::rig::*;

fn encoded(rig: &mut Rig) -> u64 {
    rig.cell.report_on(rig.cell.volumes.listed_heads().next().unwrap().record.info.id).striped_extents
}

#[test]
fn cold_extents_become_stripes_and_their_copies_go_only_after_the_switch() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 4);
    rig.hold_builds = true;
    rig.run(9.0);
    assert!(rig.builds.is_empty());
    rig.run(5.0);
    assert_eq!((rig.builds.len(), encoded(&mut rig), rig.pieces_on_disks()), (4, 0, 12));
    rig.hold_builds = false;
    rig.flush();
    assert_eq!((encoded(&mut rig), rig.pieces_on_disks()), (4, 12 + 24));
    rig.run(1.5);
    rig.assert_at_rest();
}

#[test]
fn parity_that_was_found_wrong_is_rebuilt_although_the_leader_changes() {
    for mut rig in BOTH_VERSIONS.map(|start| start(&[64; 8])) {
        let (_, owned) = rig.attach(striped(2));
        let number = rig.write_cold(owned, 1)[0].number;
        rig.run(12.0);
        let wrong = *rig.extent(owned, number).layout.pieces().last().unwrap();
        rig.wrong_parity.push(wrong.id);
        rig.hold_builds = true;
        rig.cell.start_scrub();
        rig.run(1.0);
        assert!(rig.cell.status().degraded_bytes > 0);

        rig.fail_over();
        rig.hold_builds = false;
        rig.run(600.0);
        let is_still_there = rig.extent(owned, number).layout.pieces().contains(&wrong);
        assert!(
            !is_still_there,
            "the wrong parity is still there, and degraded_bytes is {}",
            rig.cell.status().degraded_bytes
        );
    }
}

#[test]
fn a_check_of_parity_condemns_no_piece_that_it_was_not_about() {
    for mut rig in BOTH_VERSIONS.map(|start| start(&[64; 8])) {
        let (_, owned) = rig.attach(striped(3));
        let numbers = Vec::from_iter(rig.write_cold(owned, 2).iter().map(|extent| extent.number));
        rig.run(16.0);
        let [own, other] = [0, 1].map(|nth| rig.extent(owned, numbers[nth]).layout.pieces());
        let named = own[..4].iter().chain(other).map(|piece| piece.id).collect();
        rig.cell.parity_checked(None, ExtentId { volume: owned.volume, number: numbers[0] }, Some(Ok(named)));
        assert_eq!(rig.cell.status().degraded_bytes, 0);
    }
}

#[test]
fn the_worker_of_a_check_cannot_have_all_the_parity_of_a_stripe_rebuilt() {
    for start in [Rig::with_keys_before_upgrade, Rig::before_upgrade, Rig::new, Rig::without_keys] {
        let mut rig = start(&[64; 8]);
        let (_, owned) = rig.attach(striped(3));
        let number = rig.write_cold(owned, 1)[0].number;
        rig.run(16.0);
        let layout = rig.extent(owned, number).layout.clone();
        let named = layout.pieces()[4..].iter().map(|piece| piece.id).collect();
        rig.cell.parity_checked(None, ExtentId { volume: owned.volume, number }, Some(Ok(named)));
        rig.run(5.0);
        assert_eq!(rig.extent(owned, number).layout, layout);
        assert_eq!(rig.warns("parity"), !rig.cell.cx.config.checks_jobs);
    }
}

#[test]
fn a_scrub_checks_the_parity_of_a_stripe_that_is_being_moved() {
    for mut rig in [Rig::before_upgrade(&[64; 8]), Rig::without_keys(&[64; 8])] {
        let (_, owned) = rig.attach(striped(2));
        let number = rig.write_cold(owned, 1)[0].number;
        rig.run(12.0);
        let pieces = rig.extent(owned, number).layout.pieces().to_vec();
        rig.wrong_parity.push(pieces[4].id);
        rig.hold_builds = true;
        rig.cell.drain_node(&format!("n{}", pieces[0].node.0)).unwrap();
        rig.run(2.0);
        rig.cell.start_scrub();
        rig.run(1.0);
        rig.hold_builds = false;
        rig.run(10.0);
        assert!(!rig.extent(owned, number).layout.pieces().contains(&pieces[4]));
    }
}

#[test]
fn a_stripe_whose_data_disagrees_with_all_its_parity_is_left_alone_and_reported_until_it_is_gone() {
    left_alone_and_reported(Rig::before_upgrade(&[64; 8]), "disagrees with all of their parity");
    left_alone_and_reported(Rig::with_keys_before_upgrade(&[64; 8]), "disagrees with their parity");
    left_alone_and_reported(Rig::without_keys(&[64; 8]), "disagrees with all of their parity");
    left_alone_and_reported(Rig::new(&[64; 8]), "disagrees with their parity");
}

fn left_alone_and_reported(mut rig: Rig, warning: &str) {
    let (_, owned) = rig.attach(striped(3));
    let number = rig.write_cold(owned, 1)[0].number;
    rig.run(16.0);
    let layout = rig.extent(owned, number).layout.clone();
    rig.wrong_parity.extend(layout.pieces()[4..].iter().map(|piece| piece.id));

    rig.cell.start_scrub();
    rig.run(2.0);
    assert_eq!(rig.cell.status().scrub.damaged_pieces, 1);
    assert!(rig.warns(warning));
    assert_eq!(rig.extent(owned, number).layout, layout);

    rig.fail_over();
    assert!(rig.warns(warning));

    rig.cell.delete_volumes(&rig.cell.volumes.names()).unwrap();
    assert!(!rig.warns("parity"));
    rig.flush();
    rig.fail_over();
    assert!(!rig.warns("parity"));
}

#[test]
fn dying_and_tiny_extents_are_not_encoded() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (session, owned) = rig.attach(striped(3));
    let dying = vec![ExtentId { volume: owned.volume, number: rig.write(owned, 1)[0].number }];
    rig.cell.renew(Renew { dying, ..rig.renewal_call(session) }).unwrap();
    let (tiny, _) = rig.open(owned, Purpose::Writes).unwrap();
    rig.seal(owned, tiny.number, 3).unwrap();
    rig.run(20.0);
    assert_eq!(encoded(&mut rig), 0);
}

#[test]
fn encoding_that_races_with_deletion_repair_or_failover_leaks_nothing() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 9]);
    let (_, owned) = rig.attach(striped(3));
    let written = rig.write(owned, 30);
    rig.hold_builds = true;
    rig.run(11.0);
    rig.delete(owned, written[..3].iter().map(|extent| extent.number).collect());
    rig.kill(0);
    rig.run(6.0);
    rig.fail_over();
    rig.hold_builds = false;
    rig.run(15.0);
    assert_eq!(encoded(&mut rig), 27);
    rig.assert_at_rest();
}

#[test]
fn a_stripe_that_is_being_built_as_a_drain_begins_leaves_no_piece_on_the_drained_node() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 9]);
    let (_, owned) = rig.attach(striped(3));
    let written = rig.write(owned, 1).remove(0);
    rig.hold_builds = true;
    rig.run(14.0);
    let (worker, job, build) = rig.builds.remove(0);
    let mut placement = build.targets.iter().map(|target| NodeId(target.address.parse().unwrap()));
    let empty = placement
        .find(|&planned_node| written.layout.pieces().iter().all(|copy| copy.node != planned_node))
        .unwrap();

    rig.cell.drain_node(&format!("n{}", empty.0)).unwrap();
    let outcome = rig.build(worker, &build);
    rig.cell.job_ended(job, outcome);
    assert!(rig.cell.nodes[empty].pieces.is_empty());

    rig.hold_builds = false;
    rig.run(15.0);
    assert_eq!(encoded(&mut rig), 1);
    rig.assert_at_rest();
}

#[test]
fn where_stripes_gain_nothing_data_stays_replicated_and_status_says_why() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 5]);
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 4);
    rig.run(20.0);
    let (cold, _) = rig.open(owned, Purpose::Cleaning { cold: true }).unwrap();
    assert_eq!((encoded(&mut rig), cold.layout.scheme()), (0, Scheme::Copies(3)));
    assert!(rig.warns("4+2 stripes need 7 failure domains"));

    rig.add_node(64);
    rig.add_node(64);
    rig.run(1.0);
    assert_eq!(encoded(&mut rig), 4);
    assert_eq!(rig.open(owned, Purpose::Cleaning { cold: true }).unwrap().0.layout.scheme().width(), 6);
}

#[test]
fn under_pressure_age_does_not_matter_so_a_cluster_fills_as_stripes_and_keeps_its_headroom() {
    let shape = [2918, 243, 243, 243, 243, 243, 243, 243, 243, 243, 243];
    let mut rig = Rig::with_keys_before_upgrade(&shape);
    rig.cell.cx.config.encode_after *= 1000;
    let (_, owned) = rig.attach(striped(2));
    let mut stored_bytes = 0;
    while let bytes @ 1.. = rig.fill(owned) {
        stored_bytes += bytes;
        rig.run(2.0);
    }
    let bound = bound_bytes(&shape, Scheme::Stripe(striped(2).stripe().unwrap())) * MIB;
    println!("{:.3} of the bound", stored_bytes as f64 / bound as f64);
    assert!(stored_bytes as f64 > 0.88 * bound as f64);
    assert_eq!(rig.cell.space.map().deficit_bytes(), 0);
    rig.kill(0);
    rig.run(10.0);
    rig.assert_at_rest();
}

#[test]
fn under_pressure_young_extents_are_left_to_the_cleaner_while_there_is_much_garbage() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    rig.cell.cx.config.encode_after *= 1000;
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 64);
    while !rig.cell.space.is_tight() {
        rig.cell.set_garbage(owned.volume, Garbage::exactly(rig.cell.extents.raw_bytes() / 3 * 2));
        rig.write(owned, 1);
    }
    rig.run(2.0);
    assert_eq!(encoded(&mut rig), 0);
    rig.cell.set_garbage(owned.volume, Garbage::exactly(0));
    rig.run(2.0);
    assert!(encoded(&mut rig) > 0);
}

#[test]
fn the_wait_for_encoding_goes_on_from_one_controller_to_the_next_and_is_not_cut_short() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (_, owned) = rig.attach(striped(3));
    // The extents must not pass for older than they are, although the clock has not been saved for long.
    rig.run(30.0);
    rig.write(owned, 4);
    let mut encoded_after = |seconds| {
        rig.run(seconds);
        let count = encoded(&mut rig);
        rig.fail_over();
        count
    };
    assert_eq!([4.0, 4.0, 8.0].map(&mut encoded_after), [0, 0, 4]);
}
