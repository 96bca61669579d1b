//! Maintenance, new nodes, and volumes that change.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_commands::admin::MaintainNode;
use weir_commands::volumes::{CapVolume, GrowVolume};
use weir_core::compat::Added;
use weir_core::size::{GIB, MIB};
use weir_core::{NodeId, Scheme};
use weir_wire::control::{Activity, Notification, Renew};
use weir_wire::types::NodeState;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, ErrorCode};

use super::rig::*;

fn maintain(rig: &mut Rig, name: &str, seconds: u64) -> Result<(), AdminError> {
    rig.cell.maintain_node(MaintainNode { name: name.into(), period: Duration::from_secs(seconds) })?;
    rig.flush();
    Ok(())
}

#[test]
fn a_node_in_maintenance_is_lost_only_when_its_time_is_up_whoever_is_in_office() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 20);
    maintain(&mut rig, "n0", 100).unwrap();
    assert!(rig.write(owned, 5).iter().all(|extent| extent.layout.nodes().all(|node| node != NodeId(0))));

    rig.kill(0);
    rig.run(65.0);
    rig.fail_over();
    rig.run(30.0);
    let status = rig.cell.status();
    assert_eq!((status.nodes[0].state, status.counters.pieces_rebuilt), (NodeState::Suspect, 0));
    assert!(status.redundancy_bound_seconds > status.nodes[0].maintenance_seconds.unwrap());
    assert!(rig.warns("n0 is in maintenance"));

    rig.run(15.0);
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Lost);
    rig.assert_at_rest();
}

#[test]
fn maintenance_does_not_hold_up_the_repair_of_extents_with_no_redundancy_left() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, thrice) = rig.attach(copies(3));
    let volume = rig.create("twice", copies(2)).unwrap();
    let twice = rig.take_over(session, volume, None);
    let (safe, exposed) = (rig.write(thrice, 20), rig.write(twice, 20));
    maintain(&mut rig, "n0", 3600).unwrap();
    rig.kill(0);
    rig.run(10.0);

    assert!(safe.iter().all(|extent| rig.extent(thrice, extent.number).layout == extent.layout));
    assert!(exposed.iter().any(|extent| extent.layout.nodes().any(|node| node == NodeId(0))));
    assert!(
        exposed.iter().all(|extent| rig
            .extent(twice, extent.number)
            .layout
            .nodes()
            .all(|node| node != NodeId(0)))
    );
    rig.restart(0);
    rig.run(2.0);
    rig.assert_at_rest();
}

#[test]
fn maintenance_is_refused_if_data_would_be_out_of_reach() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 40);
    maintain(&mut rig, "n0", 60).unwrap();
    assert_eq!(maintain(&mut rig, "n1", 60).unwrap_err().code, ErrorCode::LastCopy);
    rig.cell.resume_node("n0").unwrap();
    maintain(&mut rig, "n1", 60).unwrap();
}

#[test]
fn time_spent_in_maintenance_is_not_held_against_a_node() {
    let mut rig = Rig::new(&[64; 4]);
    maintain(&mut rig, "n0", 60).unwrap();
    rig.kill(0);
    rig.run(20.0);
    rig.restart(0);
    rig.run(0.5);
    rig.cell.resume_node("n0").unwrap();
    rig.kill(0);
    rig.run(3.0);
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Suspect);
}

#[test]
fn a_full_cell_that_gains_two_nodes_is_rebalanced_with_nothing_degraded_and_then_left_alone() {
    let mut rig = Rig::new(&[128; 4]);
    let (_, owned) = rig.attach(copies(3));
    rig.fill(owned);
    rig.run(10.0);
    assert_eq!(rig.cell.status().rebalance.moved_bytes, 0);

    (0..2).for_each(|_| rig.add_node(512));
    rig.run(0.5);
    let at_once = rig.cell.status().free_bytes["3"];
    for tick in 0..600 {
        rig.hold_builds = tick % 10 < 5;
        if tick == 33 {
            rig.fail_over();
        }
        rig.run(0.1);
        assert_eq!((rig.cell.status().degraded_bytes, rig.cell.space.map().deficit_bytes()), (0, 0));
    }
    rig.assert_at_rest();
    let status = rig.cell.status();
    assert!(at_once > 0 && status.free_bytes["3"] > at_once + 50 * MIB, "{at_once}, {status:?}");
    let stored_bytes = rig.cell.extents.raw_bytes() / 3;
    assert!(
        stored_bytes + rig.cell.space.map().free_bytes(Scheme::Copies(3)) > 248 * MIB,
        "the bound is 256"
    );

    rig.run(30.0);
    assert_eq!((rig.cell.status().rebalance, status.rebalance.gain_bytes), (status.rebalance, 0));
}

#[test]
fn a_new_node_takes_over_most_of_its_share_of_old_data_though_that_gains_no_room() {
    let mut rig = Rig::new(&[128, 512, 512, 512, 512, 512]);
    let (_, owned) = rig.attach(copies(3));
    rig.fill(owned);
    rig.run(10.0);
    assert_eq!(rig.cell.status().rebalance.moved_bytes, 0);

    rig.add_node(512);
    rig.run(0.5);
    let free_bytes = rig.cell.space.map().free_bytes(Scheme::Copies(3));
    for _ in 0..120 {
        rig.run(1.0);
        assert_eq!((rig.cell.status().degraded_bytes, rig.cell.space.map().deficit_bytes()), (0, 0));
    }
    rig.assert_at_rest();
    let (moved_bytes, share_bytes) =
        (rig.cell.status().rebalance.moved_bytes, rig.cell.extents.raw_bytes() * 512 / 3200);
    assert!((share_bytes * 2 / 3..share_bytes).contains(&moved_bytes), "{moved_bytes} of {share_bytes}");
    assert!(rig.cell.space.map().free_bytes(Scheme::Copies(3)) >= free_bytes);
    rig.run(30.0);
    assert_eq!(rig.cell.status().rebalance.moved_bytes, moved_bytes);
}

#[test]
fn rebalancing_gives_way_to_failures_and_maintenance_and_leaks_nothing() {
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut rig = Rig::new(&[128; 5]);
        let (_, owned) = rig.attach(copies(3));
        rig.fill(owned);
        (0..2).for_each(|_| rig.add_node(1024));
        for _ in 0..10 {
            rig.hold_builds = true;
            rig.run(3.5);
            let node = rng.random_range(0..7);
            match rng.random_range(0..4) {
                0 => rig.kill(node),
                1 => rig.wipe(node),
                2 => _ = maintain(&mut rig, &format!("n{node}"), 3),
                _ => rig.fail_over(),
            }
            rig.run(rng.random_range(0.1..8.0));
            rig.hold_builds = false;
            rig.restart(node);
            rig.run(0.5);
        }
        rig.run(60.0);
        rig.assert_at_rest();
        assert_eq!(rig.cell.space.map().deficit_bytes(), 0, "seed {seed}");
    }
}

#[test]
fn an_owner_that_has_missed_a_change_in_a_failover_is_told_again() {
    let mut rig = Rig::new(&[64; 3]);
    let (session, owned) = rig.attach(copies(2));
    rig.cell
        .grow_volume(GrowVolume { name: "v".into(), size_bytes: 2 * GIB, seen: Default::default() })
        .unwrap();
    rig.flush();
    rig.fail_over();

    let activity = vec![Activity { volume: owned.volume, revision: 0, usage: Default::default() }];
    rig.cell.renew(Renew { activity, ..rig.renewal_call(session) }).unwrap();
    rig.run(0.1);
    assert!(
        matches!(&rig.gateways[&session].1[..], [Notification::Altered(info)] if info.size_bytes == 2 * GIB)
    );
}

#[test]
fn a_gateway_that_only_forwards_a_volume_is_told_of_its_cap() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    let [forwarder, bystander] = ["forwarder", "bystander"].map(|name| rig.join(name));
    let in_use = Added::always(vec![owned.volume]);
    rig.cell.renew(Renew { in_use, ..rig.renewal_call(forwarder) }).unwrap();
    let caps = Caps::new(10.try_into().ok(), None);
    rig.cell.cap_volume(CapVolume { name: "v".into(), caps, seen: Default::default() }).unwrap();
    rig.run(1.0);
    assert!(matches!(&rig.gateways[&forwarder].1[..], [Notification::Altered(info)] if info.caps == caps));
    assert!(rig.gateways[&bystander].1.is_empty());
}
