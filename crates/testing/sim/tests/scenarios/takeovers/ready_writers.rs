//! A resting guest needs no controller for its next write, and nobody is disconnected for that. Times are virtual.

use weir_commands::volumes::AttachMode;
use weir_gateway::Threads;
use weir_nvme::host::Options;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};

use super::credit::{BLOCKS, kill_controllers, rewrites, shape, writer};
use crate::{MILLISECOND, SECOND, copies, replicated};

#[test]
fn a_guest_goes_on_after_another_client_has_looked_at_its_volume_and_left() {
    for (gateway, leaves_in_the_outage) in [(0, false), (1, false), (0, true), (1, true)] {
        let cluster = Cluster::new(1, shape(5));
        let volume = replicated(&cluster, 3, BLOCKS);
        let guest = writer(&cluster, &volume);
        let reader = cluster.attach(&volume, gateway);
        reader.verify(0..1);
        let reader = leaves_in_the_outage.then_some(reader);
        cluster.world.run_for(5 * SECOND);
        kill_controllers(&cluster);
        drop(reader);
        assert!(rewrites(&cluster, &guest), "a look has stopped the guest, through g{gateway}");
    }
}

#[test]
fn a_guest_goes_on_after_a_reader_has_gone_with_its_gateway() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = writer(&cluster, &volume);
    let _reader = cluster.attach(&volume, 1);
    cluster.restart(Gateway(1));
    cluster.world.run_for(20 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest));
}

#[test]
fn a_guest_that_has_only_read_so_far_can_write() {
    let cluster = Cluster::new(1, shape(5));
    let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
    guest.verify(0..1);
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest), "the first write has waited");
}

#[test]
fn so_can_each_attachment_of_a_shared_volume() {
    let cluster = Cluster::new(1, shape(5));
    let volume = cluster.create_volume("shared", BLOCKS, copies(3), true);
    let guests = [0, 1].map(|gateway| cluster.share(&volume, gateway));
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    assert!(guests.iter().all(|guest| rewrites(&cluster, guest)));
}

#[test]
fn so_can_a_host_with_two_paths() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let orchestrator = cluster.orchestrator_of(&volume);
    let uris = cluster.wait("paths", orchestrator.attach_over_nvme(&[0, 1], AttachMode::Exclusive)).unwrap();
    let paths = [0, 1].map(|nth| cluster.connect_over_nvme(&volume, &uris[nth], Options::default()).unwrap());
    paths[0].verify(0..1);
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &paths[0]));
}

#[test]
fn a_host_that_was_claimed_for_goes_on_after_its_gateway_s_lease_has_lapsed_in_the_outage() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let orchestrator = cluster.orchestrator_of(&volume);
    let uris = cluster.wait("a path", orchestrator.attach_over_nvme(&[0], AttachMode::Exclusive)).unwrap();
    let patient = Options { keep_alive: 600 * SECOND, ..Options::default() };
    let host = cluster.connect_over_nvme(&volume, &uris[0], patient).unwrap();
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    (0..5).for_each(|node| cluster.partition(Gateway(0), Node(node)));
    cluster.world.run_for(8 * SECOND);
    let mut write = Box::pin(host.begin_write(0..1));
    assert_eq!(cluster.world.try_block_on(SECOND, &mut write), None);
    cluster.world.heal();
    assert_eq!(cluster.world.try_block_on(20 * SECOND, write), Some(Outcome::Done));
}

#[test]
fn a_reader_never_takes_the_writing_from_a_client_that_rests() {
    for (gateway, reader_is_first, has_written) in
        (0..2).flat_map(|it| [(it, false, false), (it, true, false), (it, false, true)])
    {
        let cluster = Cluster::new(1, shape(5));
        let volume = replicated(&cluster, 3, BLOCKS);
        let read = || {
            let reader = cluster.attach(&volume, gateway);
            reader.verify(0..1);
            reader
        };
        let early = reader_is_first.then(read);
        let guest = if has_written { writer(&cluster, &volume) } else { cluster.attach(&volume, 0) };
        let _reader = early.unwrap_or_else(read);
        cluster.world.run_for(70 * SECOND);
        assert_eq!(guest.try_write(0..1), Outcome::Done, "with a reader at g{gateway}");
    }
}

#[test]
fn a_newer_client_takes_over_at_whatever_moment_it_comes_after_a_look() {
    for (gateway, has_written) in [(0, false), (1, false), (0, true), (1, true)] {
        let cluster = Cluster::new(1, shape(5));
        let volume = replicated(&cluster, 3, BLOCKS);
        for delay in (0..60).chain(1900..2600).step_by(9).map(|count| count * MILLISECOND) {
            let older = cluster.attach(&volume, 0);
            if has_written {
                older.write(0..1)
            } else {
                older.verify(0..1)
            }
            cluster.attach(&volume, gateway).verify(0..1);
            cluster.world.run_for(delay);
            let newer = cluster.attach(&volume, gateway);
            cluster.world.run_for(SECOND);
            assert_eq!(newer.try_write(0..1), Outcome::Done, "at g{gateway} after {delay:?}");
            assert_ne!(older.try_write(0..1), Outcome::Done, "at g{gateway} after {delay:?}");
        }
    }
}

#[test]
fn a_connection_that_moves_between_threads_takes_over_only_if_the_writer_has_rested() {
    for (gateway, rests) in [(0, true), (1, true), (0, false), (1, false)] {
        let cluster = Cluster::new(1, Shape { gateway_threads: Threads::between(1, 2).unwrap(), ..shape(5) });
        let volume = replicated(&cluster, 3, BLOCKS);
        let older = writer(&cluster, &volume);
        let newer = cluster.attach(&volume, gateway);
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        cluster.wait_until("a move", || cluster.process(Gateway(gateway)).threads() >= 3);
        cluster.world.run_for(10 * SECOND);
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.0);
        if !rests {
            older.write(0..1);
        }
        assert_eq!(newer.try_write(0..1) == Outcome::Done, rests, "at g{gateway}");
    }
}

#[test]
fn the_target_of_a_migration_ends_no_attachment_by_resting() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let orchestrator = cluster.orchestrator_of(&volume);
    let source = cluster.wait("a source", orchestrator.attach(0, AttachMode::Exclusive)).unwrap();
    let target = cluster.wait("a target", orchestrator.attach(1, AttachMode::Migrate)).unwrap();
    let _target = cluster.connect(&volume, &target).unwrap();
    cluster.world.run_for(40 * SECOND);
    cluster.connect(&volume, &source).expect("the source is attached").write(0..1);
}

#[test]
fn a_resting_guest_goes_on_beside_a_newer_connection_that_stays_open() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = writer(&cluster, &volume);
    let _reader = cluster.attach(&volume, 1);
    cluster.world.run_for(20 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest), "the write has waited");
}

#[test]
fn a_connection_that_has_given_way_reads_on_and_never_writes_even_on_another_thread() {
    for (seed, gateway) in (0..4).zip([0, 1].into_iter().cycle()) {
        let cluster =
            Cluster::new(seed, Shape { gateway_threads: Threads::between(1, 2).unwrap(), ..shape(5) });
        let volume = replicated(&cluster, 3, BLOCKS);
        let (guest, newer) = (writer(&cluster, &volume), cluster.attach(&volume, gateway));
        kill_controllers(&cluster);
        assert!(rewrites(&cluster, &guest), "seed {seed}");
        drop(guest);
        cluster.heal();
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        cluster.wait_until("a move", || cluster.process(Gateway(gateway)).threads() >= 3);
        cluster.world.run_for(10 * SECOND);
        newer.verify(0..BLOCKS);
        assert_eq!(newer.try_write(0..1), Outcome::Disconnected, "seed {seed}");
        cluster.attach(&volume, gateway).write(0..1);
    }
}

#[test]
fn a_newer_connection_takes_over_after_an_outage_in_which_the_writer_has_rested() {
    for gateway in [0, 1] {
        let cluster = Cluster::new(1, shape(5));
        let volume = replicated(&cluster, 3, BLOCKS);
        let (_older, newer) = (writer(&cluster, &volume), cluster.attach(&volume, gateway));
        kill_controllers(&cluster);
        cluster.world.run_for(10 * SECOND);
        cluster.heal();
        newer.write(0..1);
    }
}

#[test]
fn a_connection_with_a_write_under_way_does_not_give_way() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let (older, newer) = (writer(&cluster, &volume), cluster.attach(&volume, 1));
    kill_controllers(&cluster);
    let _held_up = newer.begin_write(0..1);
    cluster.world.run_for(SECOND);
    assert_eq!(cluster.world.try_block_on(10 * SECOND, older.begin_write(0..1)), None);
}

#[test]
fn the_resting_source_of_a_migration_goes_on_and_its_target_connects_again() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let orchestrator = cluster.orchestrator_of(&volume);
    let source = cluster.wait("a source", orchestrator.attach(0, AttachMode::Exclusive)).unwrap();
    let target = cluster.wait("a target", orchestrator.attach(1, AttachMode::Migrate)).unwrap();
    let source = cluster.connect(&volume, &source).unwrap();
    source.write(0..1);
    let early = cluster.connect(&volume, &target).unwrap();
    cluster.world.run_for(20 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &source));
    cluster.heal();
    drop(source);
    assert_eq!(early.try_write(0..1), Outcome::Disconnected);
    cluster.connect(&volume, &target).unwrap().write(0..1);
}

#[test]
#[should_panic(expected = "the write has waited")]
fn the_target_of_a_pending_migration_goes_on_once_its_source_has_left() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let orchestrator = cluster.orchestrator_of(&volume);
    let source = cluster.wait("a source", orchestrator.attach(0, AttachMode::Exclusive)).unwrap();
    cluster.connect(&volume, &source).unwrap().write(0..1);
    let target = cluster.wait("a target", orchestrator.attach(1, AttachMode::Migrate)).unwrap();
    let target = cluster.connect(&volume, &target).unwrap();
    cluster.world.run_for(25 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &target), "the write has waited");
}
