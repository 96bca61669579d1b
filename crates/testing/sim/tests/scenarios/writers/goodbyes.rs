//! A writer's use ends only with its own goodbye, an eviction, or a later writer's takeover.

use futures::future::join_all;
use weir_commands::admin::{DescribeVolume, EvictClients, ListClients};
use weir_commands::names::CheckNameIsUnused;
use weir_commands::snapshots::{FindSnapshots, RollBack, RollbackTarget};
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::Gate;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::types::writers::Whom;
use weir_wire::{AdminError, ErrorCode};

use super::nvme::attached;
use super::uses::detach_if_unused;
use crate::{SECOND, copies, plain_client, replicated};

fn shape() -> Shape {
    Shape { gateways: 2, ..Shape::roomy(4) }
}

fn with_snapshot(cluster: Cluster) -> Cluster {
    cluster.snapshot(&replicated(&cluster, 3, 64), "old");
    cluster
}

fn roll_back(cluster: &Cluster) -> Result<(), AdminError> {
    let call = FindSnapshots { names: vec!["disk@old".into()] };
    let snapshot = cluster.ask(&call).unwrap().remove(0);
    let targets = vec![RollbackTarget { volume: snapshot.volume, snapshot: snapshot.info.id }];
    cluster.ask(&RollBack { request: cluster.world.host().random(), targets })
}

#[track_caller]
fn assert_is_in_use(cluster: &Cluster) {
    let why = roll_back(cluster).expect_err("the disk was rolled back under its guest");
    assert_eq!(why.code, ErrorCode::VolumeInUse);
    assert!(why.message.contains("`weir volume evict disk --all`"), "{why}");
}

pub fn write(cluster: &Cluster, client: &Client) {
    cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
}

fn evict_all(cluster: &Cluster) {
    let volumes = vec![cluster.volumes()[0].info.id];
    cluster.ask(&EvictClients { volumes, whom: Whom::Connections(Vec::new()) });
}

fn restart_gateway(cluster: &Cluster) {
    cluster.stop_gateway(0);
    cluster.ensure_running(Gateway(0));
}

/// Each cuts off a guest of the first gateway.
const MISHAPS: [fn(&Cluster, &Client); 4] = [
    |cluster, _| restart_gateway(cluster),
    |cluster, _| cluster.restart(Gateway(0)),
    |cluster, _| cluster.black_out(),
    |_, guest| guest.close(),
];

fn after(mishap: fn(&Cluster, &Client), has_written: bool) -> Cluster {
    let cluster = with_snapshot(Cluster::new(1, shape()));
    let guest = plain_client(&cluster, 0, "disk");
    if has_written {
        write(&cluster, &guest);
    }
    mishap(&cluster, &guest);
    cluster.heal();
    guest.close();
    cluster
}

#[test]
fn an_idle_guest_s_disk_is_not_rolled_back_whatever_has_cut_it_off_until_it_is_evicted() {
    for (mishap, has_written) in MISHAPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let cluster = after(mishap, has_written);
        cluster.world.run_for(10 * SECOND);
        assert_is_in_use(&cluster);
        cluster.restart(Controller(0));
        cluster.world.run_for(120 * SECOND);
        assert_is_in_use(&cluster);
        evict_all(&cluster);
        roll_back(&cluster).unwrap();
    }
}

#[test]
fn a_visit_ends_no_use_although_it_is_made_the_writer_ahead_and_a_write_does() {
    for (mishap, gateway) in MISHAPS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let cluster = after(mishap, true);
        for rests_first in [false, true] {
            let visitor = plain_client(&cluster, gateway, "disk");
            cluster.wait("a read", visitor.read(0, 4096)).unwrap();
            cluster.world.run_for(u32::from(rests_first) * 20 * SECOND);
            drop(visitor);
            assert_is_in_use(&cluster);
        }
        let writer = plain_client(&cluster, gateway, "disk");
        cluster.world.run_for(gateway as u32 * 20 * SECOND);
        write(&cluster, &writer);
        drop(writer);
        roll_back(&cluster).unwrap();
    }
}

#[test]
fn a_writer_s_goodbye_does_not_end_the_use_of_a_later_client() {
    let cluster = with_snapshot(Cluster::new(1, shape()));
    let writer = plain_client(&cluster, 0, "disk");
    write(&cluster, &writer);
    plain_client(&cluster, 1, "disk").close();
    cluster.world.run_for(SECOND);
    drop(writer);
    assert_is_in_use(&cluster);
}

#[test]
fn a_visit_through_an_attachment_does_not_end_its_guest_s_use() {
    let (cluster, volume, uris) = attached(0, false);
    let connect = || plain_client(&cluster, 0, &uris[0].export);
    connect().close();
    drop(connect());
    assert_eq!(detach_if_unused(&cluster, &volume), Err(ErrorCode::VolumeInUse));
    write(&cluster, &connect());
    assert_eq!(detach_if_unused(&cluster, &volume), Ok(()));
}

#[test]
fn a_writer_of_a_shared_volume_takes_over_from_no_other() {
    let cluster = Cluster::new(1, shape());
    cluster.snapshot(&cluster.create_volume("disk", 64, copies(3), true), "old");
    plain_client(&cluster, 0, "disk").close();
    write(&cluster, &plain_client(&cluster, 0, "disk"));
    assert_is_in_use(&cluster);
}

#[test]
fn a_goodbye_that_finds_no_controller_counts_once_there_is_one() {
    let cluster = with_snapshot(Cluster::new(1, shape()));
    let guest = plain_client(&cluster, 0, "disk");
    write(&cluster, &guest);
    cluster.world.run_for(10 * SECOND);
    cluster.process(Controller(0)).crash();
    cluster.world.run_for(20 * SECOND);
    write(&cluster, &guest);
    drop(guest);
    cluster.world.run_for(20 * SECOND);
    cluster.ensure_running(Controller(0));
    cluster.world.run_for(10 * SECOND);
    roll_back(&cluster).unwrap();
}

#[test]
fn a_guest_that_is_cut_off_again_and_again_is_on_record_once() {
    let cluster = with_snapshot(Cluster::new(1, shape()));
    (0..50).for_each(|nth| plain_client(&cluster, nth % 2, "disk").close());
    cluster.world.run_for(SECOND);
    let list = cluster.ask(&ListClients { volumes: vec![cluster.volumes()[0].info.id] });
    assert_eq!(list.absent.get().map(Vec::len), Some(1));
}

#[test]
fn guests_that_connect_together_share_their_commits() {
    const GUESTS: usize = 600;
    let cluster = Cluster::new(1, shape());
    let names = Vec::from_iter((0..GUESTS).map(|nth| format!("v{nth}")));
    let (size_bytes, policy) = (1 << 20, copies(3));
    let creation = CreateVolumes {
        request: 1,
        names: names.clone(),
        size_bytes,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    cluster.ask(&creation).unwrap();
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    cluster.stores[0].set_faults(|faults| faults.delay = SECOND / 10);
    let all = join_all(names.iter().map(|name| Client::connect(&host, &address, name)));
    let guests =
        cluster.world.try_block_on(5 * SECOND, all).expect("each has waited for a commit of its own");
    assert!(guests.iter().all(Result::is_ok));
}

#[test]
fn a_guest_from_before_the_finish_of_an_upgrade_keeps_its_disk() {
    for is_cut_off_first in [false, true] {
        let cluster = with_snapshot(Cluster::before_upgrade(1, shape()));
        let guest = plain_client(&cluster, 0, "disk");
        write(&cluster, &guest);
        assert!(roll_back(&cluster).is_err());
        if is_cut_off_first {
            cluster.restart(Gateway(0));
            cluster.world.run_for(60 * SECOND);
            assert_is_in_use(&cluster);
        }
        cluster.finish_upgrade();
        cluster.world.run_for(10 * SECOND);
        guest.close();
        cluster.world.run_for(60 * SECOND);
        assert_is_in_use(&cluster);
        write(&cluster, &plain_client(&cluster, 1, "disk"));
        roll_back(&cluster).unwrap();
    }
}

#[test]
fn a_goodbye_frees_a_volume_before_the_finish_of_an_upgrade_and_across_it() {
    for finishes in [false, true] {
        let cluster = with_snapshot(Cluster::before_upgrade(1, shape()));
        let guest = plain_client(&cluster, 0, "disk");
        write(&cluster, &guest);
        if finishes {
            cluster.finish_upgrade();
        }
        drop(guest);
        roll_back(&cluster).unwrap();
    }
}

/// Two of four recorders are away, so a guest connects on the strength of the store. That is then erased or goes back, in a blackout
/// that takes the gateway too. A leader that has begun meanwhile cannot even write to the copies of the other two.
#[test]
fn a_guest_that_connects_while_nothing_can_be_saved_outlasts_its_gateway_and_the_store() {
    for case in 0..16 {
        let [is_leader_new, is_erased, has_failover, is_lost_twice] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let cluster = with_snapshot(Cluster::new(case, Shape { rebuild_after: 3600 * SECOND, ..shape() }));
        cluster.create_volume("other", 64, copies(3), false);
        cluster.world.run_for(10 * SECOND);
        (0..2).for_each(|node| cluster.process(Node(node)).lose_power());
        let restart_leader = |is_due| {
            if is_due {
                cluster.restart(Controller(0));
            }
            cluster.world.run_for(20 * SECOND);
        };
        restart_leader(is_leader_new);
        let before = cluster.stores[0].image();
        let guest = plain_client(&cluster, 0, "disk");
        cluster.wait("a read", guest.read(0, 4096)).unwrap();
        restart_leader(has_failover);
        if is_lost_twice {
            [Controller(0), Gateway(0)].into_iter().for_each(|it| cluster.process(it).lose_power());
            cluster.stores[0].replace(before.clone());
            cluster.heal_but_for(&[0, 1]);
            cluster.world.run_for(20 * SECOND);
        }
        cluster.black_out();
        cluster.stores[0].replace(if is_erased { Default::default() } else { before });
        cluster.erase_controllers_disks();
        cluster.heal();
        cluster.world.run_for(30 * SECOND);

        assert_is_in_use(&cluster);
        let is_unused = |name: &str| {
            let volume = cluster.ask(&DescribeVolume { name: name.into() }).unwrap().info.id;
            cluster.ask(&CheckNameIsUnused { gate: Gate::early(), volume }).is_ok()
        };
        assert_eq!(["disk", "other"].map(is_unused), [false, true], "in case {case}");
        evict_all(&cluster);
        restart_leader(true);
        roll_back(&cluster).unwrap();
    }
}

#[test]
fn a_guest_that_has_come_and_gone_while_nothing_could_be_saved_leaves_no_use_at_a_failover() {
    let cluster = with_snapshot(Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..shape() }));
    cluster.world.run_for(10 * SECOND);
    (0..2).for_each(|node| cluster.process(Node(node)).lose_power());
    for _ in 0..2 {
        cluster.world.run_for(20 * SECOND);
        drop(plain_client(&cluster, 0, "disk"));
        cluster.world.run_for(5 * SECOND);
        cluster.restart(Controller(0));
    }
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    roll_back(&cluster).unwrap();
}

/// The recorders can only remember the note.
#[test]
fn a_guest_that_connects_while_no_disk_takes_writes_can_read_and_outlasts_its_gateway_and_the_store() {
    for has_blackout in [false, true] {
        let cluster = with_snapshot(Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..shape() }));
        cluster.world.run_for(10 * SECOND);
        let refuse = |bytes| {
            (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|it| it.refuse_writes_to(0..bytes))
        };
        refuse(u64::MAX);
        cluster.world.run_for(20 * SECOND);
        let before = cluster.stores[0].image();
        let guest = plain_client(&cluster, 0, "disk");
        cluster.wait("a read", guest.read(0, 4096)).unwrap();
        [Controller(0), Gateway(0)].into_iter().for_each(|it| cluster.process(it).lose_power());
        cluster.stores[0].replace(before.clone());
        cluster.erase_controllers_disks();
        refuse(0);
        cluster.heal();
        cluster.world.run_for(60 * SECOND);
        if has_blackout {
            cluster.black_out();
            cluster.stores[0].replace(before);
            cluster.heal();
            cluster.world.run_for(30 * SECOND);
        }
        assert_is_in_use(&cluster);
    }
}

/// Returns the cell after a blackout that has erased its store, and before which a guest has read while no node's disk took writes.
fn after_losing_all_that_nodes_knew_of_a_guest(controllers: usize, erases_controllers: bool) -> Cluster {
    let cluster =
        with_snapshot(Cluster::new(1, Shape { controllers, rebuild_after: 3600 * SECOND, ..shape() }));
    cluster.world.run_for(10 * SECOND);
    let refuse = |bytes| {
        (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|it| it.refuse_writes_to(0..bytes))
    };
    refuse(u64::MAX);
    cluster.world.run_for(20 * SECOND);
    cluster.slow_controllers_disks(SECOND / 10);
    let guest = plain_client(&cluster, 0, "disk");
    cluster.wait("a read", guest.read(0, 4096)).unwrap();
    cluster.black_out();
    cluster.stores[0].replace(Default::default());
    if erases_controllers {
        cluster.erase_controllers_disks();
    }
    refuse(0);
    cluster.heal();
    cluster.world.run_for(60 * SECOND);
    cluster
}

#[test]
fn a_guest_that_connects_while_no_disk_takes_writes_outlasts_a_blackout_that_erases_the_store() {
    for controllers in [1, 3] {
        let cluster = after_losing_all_that_nodes_knew_of_a_guest(controllers, false);
        assert_is_in_use(&cluster);
        evict_all(&cluster);
        cluster.black_out();
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        roll_back(&cluster).unwrap();
    }
}

#[test]
#[should_panic(expected = "the disk was rolled back under its guest")]
fn such_a_guest_outlasts_the_controller_s_state_too() {
    assert_is_in_use(&after_losing_all_that_nodes_knew_of_a_guest(1, true));
}

/// The gateway repeats the use until it hears that it has been saved.
#[test]
fn an_eviction_ends_for_good_a_use_that_could_not_be_saved() {
    for step in 0..8 {
        let cluster =
            with_snapshot(Cluster::new(step.into(), Shape { rebuild_after: 3600 * SECOND, ..shape() }));
        let admin = weir_admin::Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
        cluster.world.run_for(10 * SECOND);
        (0..2).for_each(|node| cluster.process(Node(node)).pause());
        cluster.world.run_for(20 * SECOND);
        let guest = plain_client(&cluster, 0, "disk");
        cluster.wait("a read", guest.read(0, 4096)).unwrap();
        guest.close();
        cluster.world.run_for(SECOND);
        let disk = "disk".into();
        let mut eviction = std::pin::pin!(admin.evict_all(&disk));
        assert!(cluster.world.try_block_on(SECOND + step * SECOND / 16, &mut eviction).is_none());
        cluster.heal();
        cluster.wait("an eviction", eviction).unwrap();
        cluster.world.run_for(step % 2 * 5 * SECOND);
        roll_back(&cluster).unwrap();
    }
}

#[test]
fn a_client_that_gives_up_during_its_handshake_leaves_no_use() {
    let cluster = with_snapshot(Cluster::new(1, shape()));
    let (host, owner) = (cluster.world.host(), plain_client(&cluster, 1, "disk"));
    write(&cluster, &owner);
    cluster.process(Gateway(1)).pause();
    let address = Gateway(0).nbd_address();
    assert!(cluster.world.try_block_on(SECOND, Client::in_the_clear(&host, &address, "disk")).is_none());
    // A close that crosses the handshake's last reply cannot be told from one that follows it.
    cluster.world.run_for(SECOND / 10);
    cluster.heal();
    drop(owner);
    cluster.world.run_for(20 * SECOND);
    roll_back(&cluster).unwrap();
}
