//! A gateway that does not answer may have clients. Nothing relies on their absence until it has answered, or can never
//! serve them again.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{EvictClients, ListClients};
use weir_commands::names::{PurgeVolumes, UndeleteVolume};
use weir_commands::snapshots::{DeleteSnapshots, RollBack, RollbackTarget};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{AttachMode, DeleteVolumes};
use weir_core::Policy;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Snapshot, Volume};
use weir_wire::types::writers::Whom;
use weir_wire::{ErrorCode, Subject};
use weir_world::{Conditions, Latency};

use crate::{SECOND, plain_client, replicated};

const BLOCKS: u32 = 64;

fn deletion(force: bool) -> DeleteVolumes {
    DeleteVolumes { names: vec!["disk".into()], force, seen: Default::default() }
}

/// Has g0 serve two volumes that are at rest. Returns one of them, its snapshot, and the guests of both.
fn two_quiet_guests(cluster: &Cluster) -> (Rc<Volume>, Rc<Snapshot>, [Guest<'_>; 2]) {
    let [disk, other] = ["disk", "other"]
        .map(|name| cluster.create_volume(name, BLOCKS, Policy::new(3, None).unwrap(), false));
    let guests = [cluster.attach(&disk, 0), cluster.attach(&other, 0)];
    guests.iter().for_each(|guest| guest.write(0..BLOCKS));
    let snapshot = cluster.snapshot(&disk, "good");
    cluster.verify_snapshot(&snapshot, 1);
    cluster.world.run_for(30 * SECOND);
    (disk, snapshot, guests)
}

#[test]
fn a_gateway_that_slept_through_a_rollback_and_a_failover_serves_no_stale_read_a_minute_later() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        let (disk, snapshot, [old, _neighbour]) = two_quiet_guests(&cluster);
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(8 * SECOND);
        cluster.roll_back_to(&snapshot);
        cluster.restart(Controller(0));
        cluster.process(Gateway(0)).resume();

        cluster.world.run_for(60 * SECOND);
        cluster.attach(&disk, 1).write(0..8);
        cluster.wait("a read", old.begin_read(0..8));
    }
}

#[test]
fn a_gateway_that_was_cut_off_during_a_rollback_serves_no_stale_read() {
    for seed in 0..40 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        let (disk, snapshot, [old, _neighbour]) = two_quiet_guests(&cluster);
        cluster.partition(Gateway(0), Controller(0));
        cluster.world.run_for(8 * SECOND + seed as u32 * SECOND / 10);
        cluster.roll_back_to(&snapshot);
        let new = cluster.attach(&disk, 1);
        new.write(0..8);

        let read = old.begin_read(0..8);
        cluster.world.run_for(SECOND / 2);
        cluster.heal();
        cluster.wait("a read", read);
    }
}

/// Returns a shared volume that g0 owns, and whose only client is at g1.
fn used_through_g1(cluster: &Cluster) -> (Rc<Volume>, Guest<'_>) {
    let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let guest = cluster.attach(&volume, 1);
    guest.write(0..8);
    cluster.world.run_for(SECOND);
    (volume, guest)
}

#[test]
fn a_volume_that_is_being_written_is_not_deleted_without_force() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (_volume, guest) = used_through_g1(&cluster);
    let delete = deletion(false);
    assert!(cluster.ask(&delete).is_err());

    cluster.process(Gateway(1)).pause();
    let outcome = cluster.ask(&delete);
    cluster.process(Gateway(1)).resume();
    assert!(outcome.is_err(), "the volume was deleted under its client, whose gateway stalled for a second");
    guest.verify(0..BLOCKS);
}

#[test]
fn a_volume_that_is_being_written_is_not_rolled_back() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (volume, guest) = used_through_g1(&cluster);
    let report = cluster.report_on_snapshot(&cluster.snapshot(&volume, "old"));
    let targets = vec![RollbackTarget { volume: report.volume, snapshot: report.info.id }];

    cluster.partition(Gateway(1), Controller(0));
    guest.write(0..8);
    let outcome = cluster.ask(&RollBack { request: 1, targets });
    cluster.heal();
    assert!(outcome.is_err(), "the volume was rolled back under a client that had just written to it");
    guest.verify(0..BLOCKS);
}

/// The writes wait once the lease has run out, and the deletion is refused all the same.
#[test]
fn a_volume_is_not_deleted_while_a_gateway_without_a_lease_forwards_writes_to_it() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (_volume, guest) = used_through_g1(&cluster);
    cluster.partition(Gateway(1), Controller(0));
    for _ in 0..200 {
        cluster.world.run_for(SECOND / 10);
        guest.leave_write(0..1);
    }
    let outcome = cluster.ask(&deletion(false));
    assert!(outcome.is_err(), "the volume was deleted under a client that wrote to it ten times a second");
}

#[test]
fn what_a_missing_gateway_served_is_in_use_until_it_is_given_up_although_the_gateway_is_back_or_replaced() {
    for (shared, way) in [false, true].into_iter().flat_map(|shared| (0..3).map(move |way| (shared, way))) {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), shared);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        let guest = cluster.attach(&volume, 1);
        guest.write(0..8);
        let volumes = vec![cluster.report_on(&volume).info.id];
        cluster.partition(Gateway(1), Controller(0));
        for away in [30, 700] {
            cluster.world.run_for(away * SECOND);
            assert!(is_deletion_refused_for_g1(&cluster), "after {away} s more");
        }
        assert_eq!(cluster.ask(&ListClients { volumes: volumes.clone() }).silent_gateways, ["g1"]);

        let write = guest.begin_write(0..1);
        match way {
            0 => cluster.heal(),
            1 => super::nvme::give_up_absent_hosts(&cluster, &volume),
            _ => {
                cluster.process(Gateway(1)).lose_power();
                cluster.heal()
            }
        }
        cluster.world.run_for(10 * SECOND);
        cluster.restart(Controller(0));
        cluster.world.run_for(10 * SECOND);
        if way != 1 {
            assert!(is_deletion_refused_for_g1(&cluster), "shared: {shared}, way {way}");
            super::nvme::give_up_absent_hosts(&cluster, &volume);
        }
        assert_eq!(cluster.ask(&deletion(false)), Ok(()), "shared: {shared}, way {way}");
        cluster.heal();
        assert_ne!(cluster.wait("the write", write), Outcome::Done);
    }
}

#[test]
fn neither_a_volume_nor_a_snapshot_is_deleted_under_a_reader_whose_gateway_stalls() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "old");
    let [of_snapshot, _of_volume] = ["disk@old", "disk"].map(|name| plain_client(&cluster, 1, name));
    let snapshots = vec![cluster.report_on_snapshot(&snapshot).info.id];
    let delete_snapshot = DeleteSnapshots { snapshots, force: false };

    cluster.process(Gateway(1)).pause();
    assert!(
        cluster
            .ask(&delete_snapshot)
            .is_err_and(|why| why.code == ErrorCode::VolumeInUse && why.is_about(Subject::Gateway, "g1"))
    );
    cluster.process(Gateway(1)).resume();
    drop(of_snapshot);
    cluster.delete_snapshot(&snapshot);

    cluster.process(Gateway(1)).pause();
    assert!(
        cluster
            .ask(&deletion(false))
            .is_err_and(|why| why.code == ErrorCode::VolumeInUse && why.is_about(Subject::Gateway, "g1"))
    );
}

#[test]
fn a_gateway_whose_lease_has_run_out_is_named_as_silent_and_its_evicted_client_stays_evicted() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (disk, _, [old, _neighbour]) = two_quiet_guests(&cluster);
    let volumes = vec![cluster.report_on(&disk).info.id];
    let list = ListClients { volumes: volumes.clone() };
    let tokens = cluster.ask(&list).clients.iter().filter_map(|(_, client)| client.fencing_token).collect();
    cluster.process(Gateway(0)).pause();
    cluster.world.run_for(8 * SECOND);
    assert_eq!(cluster.ask(&list).silent_gateways, ["g0"]);

    let left = cluster.ask(&EvictClients { volumes, whom: Whom::Connections(tokens) });
    assert!(left.clients.is_empty() && left.silent_gateways.is_empty());
    cluster.restart(Controller(0));
    cluster.process(Gateway(0)).resume();
    assert_ne!(old.try_write(0..1), Outcome::Done);
}

#[test]
fn an_owner_whose_news_of_a_forced_deletion_was_lost_in_a_failover_stops_serving() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    replicated(&cluster, 3, BLOCKS);
    let client = plain_client(&cluster, 0, "disk");
    cluster.wait("a read", client.read(0, 4096)).unwrap();
    cluster.world.run_for(30 * SECOND);
    cluster.partition(Gateway(0), Controller(0));
    // By then its last renewal has been answered, so the news has none to travel with.
    cluster.world.run_for(SECOND);
    cluster.ask(&deletion(true)).unwrap();
    cluster.restart(Controller(0));
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    assert!(cluster.wait("a read", client.read(0, 4096)).is_err());
}

#[test]
fn a_gateway_that_has_been_stopped_holds_up_no_deletion() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 1).write(0..8);
    cluster.stop_gateway(1);
    assert_eq!(cluster.ask(&deletion(false)), Ok(()));
}

#[test]
fn an_evicted_client_s_write_that_the_network_holds_up_never_lands() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
    let stays = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", stays.write(4096, vec![1; 4096].into())).unwrap();
    let goes = plain_client(&cluster, 1, "disk");
    cluster.wait("a write", goes.write(0, vec![2; 4096].into())).unwrap();
    let volumes = vec![cluster.volumes()[0].info.id];
    let listed = cluster.ask(&ListClients { volumes: volumes.clone() }).clients;
    let tokens = listed.iter().filter(|(at, _)| at == "g1").filter_map(|(_, client)| client.fencing_token);

    cluster.partition(Gateway(0), Gateway(1));
    assert!(cluster.world.try_block_on(SECOND / 100, goes.write(0, vec![3; 4096].into())).is_none());
    let left = cluster.ask(&EvictClients { volumes, whom: Whom::Connections(tokens.collect()) });
    assert!(left.clients.len() == 1 && left.silent_gateways.is_empty());
    cluster.heal();
    cluster.world.run_for(3 * SECOND);
    assert!(cluster.wait("a read", stays.read(0, 4096)).unwrap() == vec![2; 4096], "the write has landed");
}

/// Returns a client whose write of twos over ones is in the log of g0, which reaches no node.
fn client_with_a_write_in_the_log(cluster: &Cluster, shared: bool, gateway: usize) -> Client {
    cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), shared);
    cluster.wait("a write", plain_client(cluster, 0, "disk").write(0, vec![1; 4096].into())).unwrap();
    let client = plain_client(cluster, gateway, "disk");
    cluster.wait("a write", client.write(4096, vec![1; 4096].into())).unwrap();
    (0..cluster.shape.nodes()).for_each(|node| cluster.partition(Gateway(0), Node(node)));
    assert!(cluster.world.try_block_on(SECOND, client.write(0, vec![2; 4096].into())).is_none());
    client
}

/// Takes the `step` until it says that the writer is gone, before the network is mended and after. From then on the volume
/// must not change.
fn check_nothing_lands_after(cluster: &Cluster, mut step: impl FnMut() -> bool) {
    let mut seen = Vec::new();
    for round in 0..30 {
        if round == 20 {
            cluster.heal();
        }
        if !seen.is_empty() || step() {
            let read = plain_client(cluster, 1, "disk");
            seen.extend(cluster.world.try_block_on(SECOND, read.read(0, 1)).and_then(Result::ok));
        }
        cluster.world.run_for(SECOND / 2);
    }
    assert!(!seen.is_empty(), "the command has not ended");
    assert!(seen.iter().all(|byte| *byte == seen[0]), "the write has landed late");
}

#[test]
fn an_eviction_is_not_confirmed_while_the_client_s_write_may_still_land() {
    for (shared, gateway, hangs_up) in
        [(false, 0, false), (false, 0, true), (true, 0, false), (true, 1, false)]
    {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let client = client_with_a_write_in_the_log(&cluster, shared, gateway);
        let _kept = (!hangs_up).then_some(client);
        cluster.world.run_for(SECOND / 10);
        let volumes = vec![cluster.volumes()[0].info.id];
        let evict = |tokens| {
            let left =
                cluster.ask(&EvictClients { volumes: volumes.clone(), whom: Whom::Connections(tokens) });
            assert!(left.silent_gateways.is_empty());
            Vec::from_iter(left.clients.iter().filter_map(|(_, client)| client.fencing_token))
        };
        // This is what `weir volume evict --all` does, each time that it is given.
        check_nothing_lands_after(&cluster, || evict(evict(Vec::new())).is_empty());
    }
}

fn evict_all_while_a_write_is_on_its_way(
    delay: Duration,
    evicted_after: Duration,
    is_lenient: bool,
    meanwhile: fn(&Cluster),
) {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
    let exports = [0, 1]
        .map(|at| if is_lenient { cluster.uri_of_lenient_sharer(&volume, at).export } else { "disk".into() });
    let owners = plain_client(&cluster, 0, &exports[0]);
    cluster.wait("a write", owners.write(8192, vec![1; 4096].into())).unwrap();
    let client = plain_client(&cluster, 1, &exports[1]);
    cluster.wait("a write", client.write(4096, vec![1; 4096].into())).unwrap();
    cluster.process(Gateway(1)).pause();
    drop(client.write(0, vec![2; 512].into()));
    cluster.world.run_for(SECOND / 1000);
    cluster.world.adjust(|world| world.network_latency = Latency::between(delay, delay));
    cluster.process(Gateway(1)).resume();
    cluster.world.run_for(SECOND / 1000);
    cluster.world.adjust(|world| world.network_latency = Conditions::default().network_latency);
    cluster.world.slow_down("g1", "g0", 60 * SECOND);
    drop((owners, client));
    meanwhile(&cluster);
    cluster.world.run_for(evicted_after);

    let volumes = vec![cluster.volumes()[0].info.id];
    let evict = |tokens| {
        let left = cluster.ask(&EvictClients { volumes: volumes.clone(), whom: Whom::Connections(tokens) });
        Vec::from_iter(left.clients.iter().filter_map(|(_, client)| client.fencing_token))
    };
    assert_eq!(evict(evict(Vec::new())), []);
    cluster.world.run_for(5 * delay);
    let read = cluster.wait("a read", plain_client(&cluster, 0, &exports[0]).read(0, 1)).unwrap();
    assert_eq!(read[0], 0, "the write has landed after {delay:?}");
}

/// The longer delay outlasts the link, so the client's gateway has given the write up by the time that it arrives, or
/// has been restarted.
#[test]
fn an_eviction_is_not_confirmed_while_the_write_of_a_client_that_has_gone_is_on_its_way_to_the_owner() {
    evict_all_while_a_write_is_on_its_way(2 * SECOND, SECOND / 10, false, |_| ());
    evict_all_while_a_write_is_on_its_way(12 * SECOND, 8 * SECOND, false, |_| ());
    evict_all_while_a_write_is_on_its_way(12 * SECOND, 8 * SECOND, false, |it| it.restart(Gateway(1)));
    evict_all_while_a_write_is_on_its_way(12 * SECOND, SECOND / 10, false, |it| it.stop_gateway(1));
}

#[test]
fn an_eviction_is_not_confirmed_while_a_write_may_land_whose_client_accepts_late_writes_and_whose_gateway_has_stopped()
 {
    evict_all_while_a_write_is_on_its_way(12 * SECOND, SECOND / 10, true, |it| it.stop_gateway(1));
    evict_all_while_a_write_is_on_its_way(12 * SECOND, 8 * SECOND, true, |it| it.restart(Gateway(1)));
    evict_all_while_a_write_is_on_its_way(12 * SECOND, 3 * SECOND, true, |it| {
        it.stop_gateway(1);
        it.restart(Controller(0));
    });
}

#[test]
fn an_eviction_is_not_confirmed_while_the_owner_has_a_write_and_has_not_heard_that_its_gateway_has_stopped() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let _client = client_with_a_write_in_the_log(&cluster, true, 1);
    cluster.partition(Gateway(0), Gateway(1));
    cluster.stop_gateway(1);
    let volumes = vec![cluster.volumes()[0].info.id];
    let evict = |tokens| {
        let left = cluster.ask(&EvictClients { volumes: volumes.clone(), whom: Whom::Connections(tokens) });
        Vec::from_iter(left.clients.iter().filter_map(|(_, client)| client.fencing_token))
    };
    assert_ne!(evict(evict(Vec::new())), [], "the eviction was confirmed with a write in the log");
    cluster.heal();
    cluster.world.run_for(5 * SECOND);
    assert_eq!(evict(evict(Vec::new())), []);
}

#[test]
fn an_attachment_that_accepts_late_writes_writes_again_over_a_new_connection_after_an_eviction_of_all() {
    for gateway in 0..2 {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
        cluster.attach(&volume, 0).write(0..8);
        let export = cluster.uri_of_lenient_sharer(&volume, gateway).export;
        let volumes = vec![cluster.volumes()[0].info.id];
        for has_failover in [false, true, false] {
            let old = plain_client(&cluster, gateway, &export);
            cluster.ask(&EvictClients { volumes: volumes.clone(), whom: Whom::Connections(Vec::new()) });
            assert!(cluster.wait("a write", old.write(0, vec![1; 4096].into())).is_err());
            if has_failover {
                cluster.restart(Controller(0));
            }
            let new = plain_client(&cluster, gateway, &export);
            cluster.wait("a write", new.write(0, vec![2; 4096].into())).unwrap();
        }
    }
}

#[test]
fn no_write_on_its_way_lands_after_a_change_of_attachments_or_of_tenant_or_a_deletion() {
    for way in 0..4 {
        let cluster = Cluster::new(1, Shape { keep_deleted: 3600 * SECOND, ..Shape::roomy(5) });
        let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), false);
        let (id, orchestrator) = (cluster.report_on(&volume).info.id, cluster.orchestrator_of(&volume));
        let uri = cluster.wait("an attachment", orchestrator.attach(0, AttachMode::Force)).unwrap();
        let client = plain_client(&cluster, 0, &uri.export);
        cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
        (0..cluster.shape.nodes()).for_each(|node| cluster.partition(Gateway(0), Node(node)));
        assert!(cluster.world.try_block_on(SECOND, client.write(0, vec![2; 4096].into())).is_none());
        match way {
            0 => cluster.wait("the detachment", orchestrator.detach()).unwrap(),
            1 => drop(cluster.wait("an attachment", orchestrator.attach(1, AttachMode::Force)).unwrap()),
            2 => cluster.ask(&gift()).unwrap(),
            _ => {
                cluster.ask(&deletion(true)).unwrap();
                cluster.ask(&UndeleteVolume { request: 1, volume: id, name: "disk".into() }).unwrap();
            }
        }
        check_nothing_lands_after(&cluster, || true);
    }
}

#[test]
fn no_reader_outlasts_the_forced_deletion_of_a_snapshot_that_clones_still_need() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "old");
    cluster.clone_snapshot(&snapshot, "clone");
    let readers = [0, 1].map(|gateway| plain_client(&cluster, gateway, "disk@old"));
    readers.iter().for_each(|reader| drop(cluster.wait("a read", reader.read(0, 4096)).unwrap()));

    let snapshots = vec![cluster.report_on_snapshot(&snapshot).info.id];
    cluster.ask(&DeleteSnapshots { snapshots, force: true }).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_eq!(readers.map(|reader| cluster.wait("a read", reader.read(0, 4096)).is_ok()), [false; 2]);
}

fn gift() -> SetTenant {
    SetTenant { name: "disk".into(), tenant: Some("blue".into()), seen: Default::default() }
}

#[test]
fn a_write_that_was_forwarded_before_a_change_of_tenant_does_not_land_after_it_in_one_cell_or_several() {
    for cells in [1, 2] {
        let cluster = Cluster::new(1, Shape { cells, ..Shape::roomy(5 * cells) });
        cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
        let owners = plain_client(&cluster, 0, "disk");
        cluster.wait("a write", owners.write(4096, vec![1; 4096].into())).unwrap();
        let old = plain_client(&cluster, 1, "disk");
        cluster.wait("a write", old.write(0, vec![2; 4096].into())).unwrap();

        cluster.partition(Gateway(0), Gateway(1));
        assert!(cluster.world.try_block_on(SECOND / 100, old.write(0, vec![3; 4096].into())).is_none());
        // The simulator's clients have no tenants, so this one leaves where a tenant's would be disconnected.
        drop(old);
        assert_eq!(cluster.ask_front(&gift()), Ok(()));
        cluster.heal();
        cluster.world.run_for(3 * SECOND);
        assert!(cluster.wait("a read", owners.read(0, 4096)).unwrap() == vec![2; 4096], "{cells} cells");
    }
}

#[test]
fn a_change_of_tenant_through_the_directory_waits_out_a_dead_gateway() {
    let cluster = Cluster::new(1, Shape { cells: 2, ..Shape::roomy(10) });
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.process(Gateway(0)).pause();
    assert_eq!(cluster.ask_front(&gift()), Ok(()));
    assert_eq!(cluster.report_on(&volume).info.tenant, gift().tenant);
    cluster.process(Gateway(0)).resume();
    assert_ne!(guest.try_write(0..8), Outcome::Done);
}

#[test]
fn a_store_that_takes_a_second_for_each_commit_makes_no_gateway_seem_silent() {
    for (seed, controllers) in (0..5).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let cluster = Cluster::new(seed, Shape { controllers, ..Shape::roomy(5) });
        let volume = replicated(&cluster, 3, BLOCKS);
        cluster.attach(&volume, 0).write(0..8);
        cluster.stores[0].set_faults(|faults| faults.delay = SECOND);
        cluster.world.run_for(10 * SECOND + seed as u32 * SECOND / 5);
        assert_eq!(cluster.ask(&gift()), Ok(()), "seed {seed}");
        // A repeat finds it gone, so only the list tells whether it worked.
        let outcome = cluster.ask(&deletion(false));
        assert!(cluster.volumes().is_empty(), "seed {seed}: {outcome:?}");
    }
}

/// A restore gives the volume back to the old tenant, and replays the extents that were open in the backup.
#[test]
fn a_backup_from_before_a_change_of_tenant_brings_back_nothing_that_the_new_tenant_wrote() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    replicated(&cluster, 3, BLOCKS);
    let write = |byte| {
        let client = plain_client(&cluster, 0, "disk");
        cluster.wait("a write", client.write(0, vec![byte; 4096].into())).unwrap();
    };
    write(1);
    let backup = cluster.stores[0].image();
    assert_eq!(cluster.ask(&gift()), Ok(()));
    write(2);

    [Gateway(0), Controller(0)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    cluster.heal();
    let read = cluster.wait("a read", plain_client(&cluster, 0, "disk").read(0, 4096));
    assert_eq!(cluster.volumes()[0].info.tenant, None);
    assert!(!read.is_ok_and(|bytes| bytes == vec![2; 4096]), "the old tenant can read the new one's write");
}

fn is_deletion_refused_for_g1(cluster: &Cluster) -> bool {
    cluster
        .ask(&deletion(false))
        .is_err_and(|why| why.code == ErrorCode::VolumeInUse && why.is_about(Subject::Gateway, "g1"))
}

#[test]
fn what_a_missing_gateway_served_is_in_use_although_an_earlier_leader_had_its_claim() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (_volume, guest) = used_through_g1(&cluster);
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    guest.write(0..8);
    cluster.partition(Gateway(1), Controller(0));
    cluster.world.run_for(10 * SECOND);
    assert!(is_deletion_refused_for_g1(&cluster), "the volume was deleted under its guest");
}

#[test]
fn a_volume_is_in_use_by_a_missing_gateway_s_client_that_has_sent_nothing_or_whose_volume_has_moved() {
    let outcomes = [false, true].map(|has_written| {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = replicated(&cluster, 3, BLOCKS);
        let client = plain_client(&cluster, 1, "disk");
        if has_written {
            cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
        }
        cluster
            .wait("a write", plain_client(&cluster, 0, &volume.name).write(0, vec![2; 4096].into()))
            .unwrap();
        cluster.world.run_for(SECOND);
        cluster.partition(Gateway(1), Controller(0));
        cluster.world.run_for(10 * SECOND);
        is_deletion_refused_for_g1(&cluster)
    });
    assert_eq!(outcomes, [true; 2], "the volume was deleted under its client");
}

#[test]
fn what_a_missing_gateway_served_is_still_in_use_after_a_failover() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let (_volume, _guest) = used_through_g1(&cluster);
    cluster.partition(Gateway(1), Controller(0));
    cluster.world.run_for(10 * SECOND);
    assert!(is_deletion_refused_for_g1(&cluster));
    cluster.restart(Controller(0));
    cluster.world.run_for(10 * SECOND);
    assert!(is_deletion_refused_for_g1(&cluster), "the volume was deleted under its guest");
}

/// No leader sees the gateway fall silent, and no renewal has named the client.
#[test]
fn a_client_that_has_just_connected_keeps_its_volume_in_use_if_its_gateway_fails_with_the_leader() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    replicated(&cluster, 3, BLOCKS);
    cluster.world.run_for(5 * SECOND);
    let _client = plain_client(&cluster, 1, "disk");
    cluster.process(Gateway(1)).pause();
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    assert!(is_deletion_refused_for_g1(&cluster), "the volume was deleted under its client");
}

/// The renewals that arrive while the lookup waits for the store cannot name the client yet.
#[test]
fn a_client_whose_lookup_a_slow_store_has_held_up_keeps_its_volume_in_use_if_its_gateway_fails() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        replicated(&cluster, 3, BLOCKS);
        cluster.world.run_for(5 * SECOND + seed as u32 * SECOND / 10);
        cluster.stores[0].set_faults(|faults| faults.delay = 26 * SECOND / 10);
        let _client = plain_client(&cluster, 1, "disk");
        cluster.process(Gateway(1)).pause();
        cluster.stores[0].set_faults(|faults| faults.delay = Default::default());
        cluster.world.run_for(20 * SECOND);
        assert!(is_deletion_refused_for_g1(&cluster), "seed {seed}: the volume was deleted under its client");
    }
}

#[test]
fn a_volume_whose_clients_had_left_is_not_in_use_although_its_owner_is_missing() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 1).write(0..8);
    cluster.world.run_for(3 * SECOND);
    cluster.process(Gateway(1)).lose_power();
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.ask(&deletion(false)), Ok(()));
}

#[test]
fn no_client_outlasts_the_purge_of_a_volume_whose_owner_was_cut_off_and_a_failover() {
    for (shared, away) in [(false, SECOND), (true, SECOND), (true, 10 * SECOND)] {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let create = |name| cluster.create_volume(name, BLOCKS, Policy::new(3, None).unwrap(), shared);
        let volumes = vec![cluster.report_on(&create("disk")).info.id];
        // This keeps the owner's session from being ended for want of volumes.
        cluster.attach(&create("other"), 0).write(0..8);
        let at_owner = plain_client(&cluster, 0, "disk");
        cluster.wait("a write", at_owner.write(0, vec![1; 4096].into())).unwrap();
        let elsewhere = plain_client(&cluster, 1, "disk");
        cluster.wait("a read", elsewhere.read(0, 4096)).unwrap();
        cluster.world.run_for(30 * SECOND);

        cluster.partition(Gateway(0), Controller(0));
        cluster.world.run_for(SECOND);
        cluster.ask(&deletion(true)).unwrap();
        cluster.ask(&PurgeVolumes { volumes }).unwrap();
        cluster.world.run_for(away);
        cluster.restart(Controller(0));
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        assert_eq!(
            [elsewhere, at_owner].map(|it| cluster.wait("a read", it.read(0, 4096)).is_ok()),
            [false; 2]
        );
    }
}
