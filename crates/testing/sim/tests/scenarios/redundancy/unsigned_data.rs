//! Data from before a cell signed anything is rewritten with signatures. Until then, a scrub compares its pieces.

use weir_core::Policy;
use weir_rpc as rpc;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::WarningCode::{self, ParityMismatchUnrepairable, UnsignedData};
use weir_wire::node::{Fenced, NodeCall};

use super::false_slots::{BLOCK, BLOCKS, contents, forge, forge_at, forge_stripes, verify, with_data};
use crate::snapshots::squeezed_extents::squeeze_blocks;
use crate::{MILLISECOND, SECOND, copies, plain_client};

fn warns(cluster: &Cluster, code: WarningCode) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.code == code)
}

fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

/// Nothing is rewritten before the upgrade is finished.
fn written_unsigned(nodes: usize, policy: Policy) -> Cluster {
    let shape = Shape { encode_after: SECOND, ..Shape::roomy(nodes) };
    let cluster = with_data(Cluster::with_old_data(1, shape), policy);
    cluster.world.run_for(30 * SECOND);
    cluster.begin_checking_jobs();
    cluster.world.run_for(30 * SECOND);
    assert!(warns(&cluster, UnsignedData));
    cluster
}

/// A gateway without credentials could not reach the controllers, so all have them by now.
fn finish_upgrade(cluster: &Cluster) {
    (0..cluster.shape.gateways).for_each(|gateway| cluster.restart(Gateway(gateway)));
    cluster.world.run_for(SECOND);
    cluster.finish_upgrade();
}

fn sign_everything(cluster: &Cluster) {
    finish_upgrade(cluster);
    cluster.wait_until("all data to be signed", || !warns(cluster, UnsignedData));
    cluster.world.run_for(5 * SECOND);
}

fn assert_every_liar_is_read_around(cluster: &Cluster) {
    for liar in 0..cluster.shape.nodes() {
        let forgery = forge(cluster, liar);
        verify(cluster, 0);
        forgery.undo(cluster);
    }
}

#[test]
fn a_false_piece_of_data_that_was_written_unsigned_is_read_around_once_that_has_been_rewritten() {
    for (nodes, policy) in [(4, copies(2)), (7, striped())] {
        let cluster = written_unsigned(nodes, policy);
        sign_everything(&cluster);
        assert_every_liar_is_read_around(&cluster);
    }
}

/// The gateways get their credentials too.
fn with_new_gateways(cluster: Cluster) -> Cluster {
    (0..cluster.shape.gateways).for_each(|gateway| cluster.restart(Gateway(gateway)));
    cluster.world.run_for(SECOND);
    cluster
}

#[test]
fn a_false_piece_of_data_that_was_written_unsigned_is_read_around_before_that_has_been_rewritten() {
    assert_every_liar_is_read_around(&with_new_gateways(written_unsigned(4, copies(3))));
    for place in 0..6 {
        let cluster = with_new_gateways(written_unsigned(7, striped()));
        forge_stripes(&cluster, cluster.first_extent_nodes()[place]);
        verify(&cluster, 0);
    }
}

#[test]
fn a_read_of_unsigned_pieces_that_disagree_without_a_majority_waits_until_the_liar_is_stopped() {
    for (nodes, policy) in [(4, copies(2)), (7, Policy::with_usual_stripe(2).unwrap())] {
        let cluster = with_new_gateways(written_unsigned(nodes, policy));
        let liar = cluster.first_extent_nodes()[0];
        forge(&cluster, liar);
        let client = plain_client(&cluster, 0, "disk");
        let mut read = Box::pin(client.read(0, (BLOCKS * BLOCK) as u32));
        assert!(cluster.world.try_block_on(20 * SECOND, &mut read).is_none(), "the read has been answered");
        assert!(cluster.status().warnings.iter().any(|it| it.message.contains("disagree about data")));
        assert!(!cluster.status().warnings.iter().any(|it| it.message.contains("out of reach")));
        cluster.process(Node(liar)).crash();
        assert!(cluster.wait("the read", read).unwrap() == Vec::from_iter((0..BLOCKS).flat_map(contents)));
    }
}

#[test]
fn unsigned_data_is_read_while_as_many_nodes_are_away_as_its_policy_survives() {
    for (nodes, policy) in [(4, copies(2)), (5, copies(3)), (7, striped())] {
        let cluster = with_new_gateways(written_unsigned(nodes, policy));
        verify(&cluster, 0);
        let away = &cluster.first_extent_nodes()[1..policy.copies().into()];
        away.iter().for_each(|&node| cluster.process(Node(node)).lose_power());
        cluster.restart(Gateway(0));
        verify(&cluster, 1);
    }
}

#[test]
fn an_unsigned_stripe_that_has_lost_too_many_pieces_serves_the_blocks_on_the_others() {
    for dead_for in [MILLISECOND, 60 * SECOND] {
        let cluster = with_new_gateways(written_unsigned(10, Policy::with_usual_stripe(2).unwrap()));
        let client = plain_client(&cluster, 0, "disk");
        cluster.wait("the map", client.read((BLOCKS - 1) * BLOCK, BLOCK as u32)).unwrap();
        cluster.first_extent_nodes()[3..].iter().for_each(|&node| cluster.process(Node(node)).lose_power());
        cluster.world.run_for(dead_for);
        assert!(cluster.wait("the read", client.read(0, BLOCK as u32)).unwrap() == contents(0));
    }
}

#[test]
fn a_piece_that_was_falsified_before_the_rewrite_is_outvoted() {
    for (nodes, policy, pieces) in [(4, copies(3), 3), (7, striped(), 6)] {
        for place in 0..pieces {
            let cluster = written_unsigned(nodes, policy);
            forge_stripes(&cluster, cluster.first_extent_nodes()[place]);
            sign_everything(&cluster);
            (0..2).for_each(|gateway| verify(&cluster, gateway));
        }
    }
}

/// The false answer is held up on its way. Either gateway may be the one that signs, so each is the reader in turn.
#[test]
fn a_read_that_began_unsigned_gives_no_false_bytes_once_all_is_signed() {
    let mut overtaken = 0;
    for (gateway, place) in (0..2).flat_map(|gateway| (0..3).map(move |place| (gateway, place))) {
        let cluster = written_unsigned(4, copies(3));
        cluster.close_volumes();
        forge(&cluster, cluster.first_extent_nodes()[place]);
        let client = plain_client(&cluster, gateway, "disk");
        cluster.wait("the map", client.read((BLOCKS - 1) * BLOCK, BLOCK as u32)).unwrap();
        (0..4).for_each(|node| {
            cluster.world.partition_one_way(&Node(node).to_string(), &Gateway(gateway).to_string())
        });
        let mut read = Box::pin(client.read(0, BLOCK as u32));
        assert!(cluster.world.try_block_on(MILLISECOND, &mut read).is_none());
        cluster.finish_upgrade();
        let is_signed = (0..100).any(|_| {
            cluster.world.run_for(50 * MILLISECOND);
            !warns(&cluster, UnsignedData)
        });
        if is_signed {
            overtaken += 1;
            cluster.world.run_for(50 * MILLISECOND);
            cluster.world.heal();
            assert!(cluster.wait("the read", read).unwrap() == contents(0), "false bytes were read");
        }
    }
    assert!(overtaken >= 3, "the signing has overtaken only {overtaken} reads");
}

#[test]
fn a_scrub_has_a_false_unsigned_piece_rebuilt_from_those_that_agree() {
    for (nodes, policy, pieces) in [(5, copies(3), 3), (8, striped(), 6)] {
        let cluster = written_unsigned(nodes, policy);
        for place in 0..pieces {
            forge_stripes(&cluster, cluster.first_extent_nodes()[place]);
            cluster.scrub();
            assert!(cluster.status().scrub.damaged_pieces > 0, "the scrub has found nothing");
            cluster.settle();
            verify(&cluster, 0);
            assert!(warns(&cluster, UnsignedData) && !warns(&cluster, ParityMismatchUnrepairable));
        }
        cluster.scrub();
        assert_eq!(cluster.status().scrub.damaged_pieces, 0);
    }
}

#[test]
fn a_scrub_says_that_it_has_left_out_unsigned_copies_if_no_gateway_runs() {
    let cluster = written_unsigned(4, copies(2));
    let unsigned = cluster.extents().len() as u64;
    (0..cluster.shape.gateways).for_each(|gateway| cluster.process(Gateway(gateway)).crash());
    cluster.world.run_for(30 * SECOND);
    cluster.scrub();
    assert_eq!(cluster.status().scrub.left_out.get().unwrap().stripes, unsigned);
}

#[test]
fn two_unsigned_copies_that_disagree_are_both_kept_unsigned_and_status_names_their_volume() {
    for is_found_by_scrub in [true, false] {
        let cluster = written_unsigned(4, copies(2));
        let (disputed, nodes) = (cluster.first_extent(), cluster.first_extent_nodes());
        forge(&cluster, nodes[0]);
        if is_found_by_scrub {
            cluster.scrub();
            assert!(warns(&cluster, ParityMismatchUnrepairable));
        }
        finish_upgrade(&cluster);
        cluster.world.run_for(60 * SECOND);
        cluster.restart(Controller(0));
        cluster.world.run_for(60 * SECOND);
        assert!(warns(&cluster, ParityMismatchUnrepairable) && warns(&cluster, UnsignedData));
        assert!(cluster.extents().iter().any(|it| (it.id, &it.nodes) == (disputed.id, &disputed.nodes)));
        cluster.process(Node(nodes[0])).crash();
        verify(&cluster, 0);
    }
}

#[test]
fn an_unsigned_copy_is_not_flushed_and_signed_while_the_other_is_away() {
    let shape = Shape { encode_after: SECOND, rebuild_after: 3600 * SECOND, ..Shape::roomy(8) };
    let cluster = with_data(Cluster::with_old_data(1, shape), copies(2));
    cluster.world.run_for(30 * SECOND);
    cluster.begin_checking_jobs();
    let [liar, honest] = cluster.first_extent_nodes()[..] else { panic!("there are two copies") };
    forge(&cluster, liar);
    cluster.process(Node(honest)).crash();
    finish_upgrade(&cluster);
    cluster.world.run_for(60 * SECOND);
    cluster.ensure_running(Node(honest));
    cluster.world.run_for(10 * SECOND);
    cluster.process(Node(liar)).crash();
    verify(&cluster, 0);
}

/// With one piece to spare, nothing tells which piece of an unsigned stripe is wrong.
#[test]
fn a_degraded_unsigned_stripe_whose_pieces_disagree_waits_for_its_missing_piece_and_says_why() {
    let cluster = written_unsigned(9, striped());
    let nodes = cluster.first_extent_nodes();
    forge_stripes(&cluster, nodes[4]);
    cluster.process(Node(nodes[0])).crash();
    cluster.world.run_for(300 * SECOND);
    assert!(cluster.status().no_bound_reason.is_some_and(|why| why.contains("do not agree")));

    cluster.ensure_running(Node(nodes[0]));
    cluster.settle();
    sign_everything(&cluster);
    verify(&cluster, 0);
}

#[test]
fn a_volume_with_both_plain_and_signed_slots_is_read_and_taken_over() {
    let cluster = with_data(Cluster::with_old_data(1, Shape::roomy(4)), copies(2));
    cluster.begin_checking_jobs();
    let client = plain_client(&cluster, 0, "disk");
    for block in (0..BLOCKS).step_by(2) {
        cluster.wait("a write", client.write(block * BLOCK, contents(block).into())).unwrap();
    }
    verify(&cluster, 0);
    cluster.process(Gateway(0)).crash();
    verify(&cluster, 1);
}

#[test]
fn the_squeezed_extents_of_a_snapshot_are_signed_under_their_readers() {
    for policy in [copies(2), striped()] {
        let shape = Shape { max_extent_slots: 256, encode_after: SECOND, ..Shape::roomy(8) };
        let cluster = Cluster::with_old_data(1, shape);
        let volume = cluster.create_volume("disk", 1024, policy, false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1024);
        let old = cluster.snapshot(&volume, "old");
        (0..1024).step_by(4).for_each(|first| guest.write(first..first + 2));
        let new = cluster.snapshot(&volume, "new");
        let clone = cluster.clone_snapshot(&new, "clone");
        cluster.delete_snapshot(&old);
        squeeze_blocks(&cluster, &new.name, false, 1024, |block| block % 4 >= 2);
        cluster.world.run_for(20 * SECOND);
        cluster.begin_checking_jobs();

        let reader = cluster.attach(&clone, 1);
        cluster.finish_upgrade();
        for _ in (0..1000).take_while(|_| warns(&cluster, UnsignedData)) {
            reader.verify(0..1024);
        }
        assert!(!warns(&cluster, UnsignedData));
        let start_of_bitmap_tag = [&[0; 64][..], &[15, 0, 0, 0]].concat();
        for liar in 0..cluster.shape.nodes() {
            forge_at(&cluster, liar, &start_of_bitmap_tag, 68);
            (0..2).for_each(|gateway| cluster.restart(Gateway(gateway)));
            cluster.verify_snapshot(&new, 1);
            forge_at(&cluster, liar, &start_of_bitmap_tag, 68);
        }
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn signing_outlasts_a_crash_of_any_role_and_leaves_no_piece_behind() {
    let roles = [vec![Controller(0)], vec![Gateway(0), Gateway(1)], vec![Node(0), Node(1)]];
    for (machines, delay_ms) in roles.iter().flat_map(|it| [5, 30, 60, 120, 250].map(|delay| (it, delay))) {
        let cluster = written_unsigned(4, copies(2));
        finish_upgrade(&cluster);
        cluster.world.run_for(delay_ms * MILLISECOND);
        machines.iter().for_each(|&machine| cluster.restart(machine));
        sign_everything(&cluster);
        cluster.wait_until("the room to come back", || {
            let needed = cluster.extents().into_iter().map(|it| it.piece_bytes * it.nodes.len() as u64);
            cluster.status().nodes.iter().map(|node| node.used_bytes).sum::<u64>() == needed.sum::<u64>()
        });
        assert_every_liar_is_read_around(&cluster);
    }
}

/// One node says that its copy of the log is empty, and that it has lost nothing.
#[test]
fn a_node_that_denies_the_end_of_an_unsigned_log_makes_its_volume_wait_and_costs_no_write() {
    for policy in [copies(2), copies(3)] {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = cluster.create_volume("disk", 8, policy, false);
        cluster.attach(&volume, 0).write(0..1);
        let liar = cluster.first_extent_nodes()[0];
        [Gateway(0), Gateway(1), Node(liar)].into_iter().for_each(|it| cluster.process(it).crash());
        cluster.begin_checking_jobs();
        let rogue = cluster.world.start(&Node(liar).to_string());
        let listener = rogue.host().listen(&cluster.address_of(liar)).unwrap();
        rogue.spawn(rpc::serve(rogue.host(), listener, |call, _| match call {
            NodeCall::Fence(_, to) => to.reply(Ok(Fenced {
                slots: 0,
                acknowledged_slots: 0,
                is_authoritative: true,
                intact: true,
                recalls_deletion: Default::default(),
                asked_for: Default::default(),
                is_sealed: Default::default(),
            })),
            NodeCall::Probe(_, to) => to.reply(Ok(())),
            _ => {}
        }));
        cluster.ensure_running(Gateway(1));
        cluster.world.run_for(SECOND);
        let client = plain_client(&cluster, 1, "disk");
        let read = cluster.world.try_block_on(60 * SECOND, client.read(0, BLOCK as u32));
        assert!(read.is_none(), "the log has been ended on one node's word");
        assert!(warns(&cluster, WarningCode::LossAwaitsAcceptance));

        rogue.crash();
        let _operator = cluster.keep_ending_unsigned_logs(cluster.volumes());
        cluster.read_back(&volume, 1);
    }
}
