//! A deleted volume that the cell keeps is as safe as any other, and comes back with all that was acknowledged.

use weir_core::{Policy, VolumeId};
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::names::{PurgeVolumes, UndeleteVolume};

use crate::{SECOND, replicated};

const BLOCKS: u32 = 200;

fn keeping(seed: u64) -> Cluster {
    Cluster::new(seed, Shape { keep_deleted: 3600 * SECOND, ..Shape::roomy(6) })
}

fn delete(cluster: &Cluster, volume: &Volume) -> VolumeId {
    let id = cluster.report_on(volume).info.id;
    cluster.delete_volume(volume);
    id
}

fn undelete(cluster: &Cluster, volume: &Volume, id: VolumeId) {
    let request = cluster.world.host().random();
    cluster.ask_front(&UndeleteVolume { request, volume: id, name: volume.name.clone() }).unwrap();
}

#[test]
fn a_volume_that_is_deleted_under_its_writer_is_sealed_and_repaired_while_it_is_kept() {
    for seed in 0..5 {
        let cluster = keeping(seed);
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..BLOCKS);
        guest.leave_write(0..8);
        let id = delete(&cluster, &volume);
        for _ in 0..2 {
            cluster.destroy(*cluster.first_extent_nodes().last().unwrap());
            cluster.world.run_for(30 * SECOND);
            assert_eq!(cluster.status().degraded_bytes, 0);
        }
        assert_ne!(guest.try_write(0..1), Outcome::Done);
        undelete(&cluster, &volume, id);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn an_owner_that_never_heard_of_the_deletion_serves_nothing_stale_once_the_volume_is_back() {
    for seed in 0..5 {
        let cluster = keeping(seed);
        let volume = replicated(&cluster, 3, BLOCKS);
        let old = cluster.attach(&volume, 0);
        old.write(0..BLOCKS);
        cluster.partition(Gateway(0), Controller(0));
        let id = delete(&cluster, &volume);
        cluster.restart(Controller(0));
        undelete(&cluster, &volume, id);
        cluster.attach(&volume, 1).write(0..8);
        let stale_read = old.begin_read(0..8);
        cluster.heal();
        cluster.wait("the old connection's read", stale_read);
        assert_ne!(old.try_write(0..8), Outcome::Done);
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_deleted_clone_holds_on_to_what_it_shares_until_it_is_purged() {
    let cluster = keeping(1);
    let template = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&template, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&template, "base");
    let clone = cluster.clone_snapshot(&snapshot, "clone");
    cluster.attach(&clone, 1).write(0..BLOCKS / 2);
    let id = delete(&cluster, &clone);
    cluster.delete_snapshot(&snapshot);
    cluster.ask(&PurgeVolumes { volumes: vec![delete(&cluster, &template)] }).unwrap();
    cluster.world.run_for(60 * SECOND);
    assert!(cluster.status().space["3"].stored_bytes < 3 * u64::from(BLOCKS) * 4096 * 5 / 4);

    undelete(&cluster, &clone, id);
    cluster.read_back(&clone, 0);
    cluster.ask(&PurgeVolumes { volumes: vec![delete(&cluster, &clone)] }).unwrap();
    cluster.check_nothing_is_left();
}

#[test]
fn a_gateway_that_adopts_a_deleted_volume_serves_none_of_its_old_clients() {
    for seed in 0..8 {
        let cluster = keeping(seed);
        let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        let idle = cluster.attach(&volume, 1);
        idle.verify(0..1);
        let id = delete(&cluster, &volume);
        cluster.process(Gateway(0)).lose_power();
        cluster.world.run_for(20 * SECOND);
        assert_ne!(idle.try_write(0..1), Outcome::Done, "seed {seed}");
        undelete(&cluster, &volume, id);
        cluster.read_back(&volume, 1);
    }
}
