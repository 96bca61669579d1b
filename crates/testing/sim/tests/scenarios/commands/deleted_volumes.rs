//! A deleted volume that the cell keeps is as safe as any other, and comes back with all that was acknowledged.

use std::future::poll_fn;
use std::io::IoSlice;

use weir_commands::admin::{GetStatus, ListClients};
use weir_commands::names::{ListDeleted, PurgeVolumes, UndeleteVolume};
use weir_commands::volumes::AttachMode;
use weir_core::{Policy, VolumeId};
use weir_host::Inbox;
use weir_sim::Machine::{Controller, Directory, Gateway};
use weir_sim::{Cluster, Outcome, Shape, Volume};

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
fn the_time_of_a_deleted_volume_does_not_run_while_the_directory_or_another_cell_is_down() {
    for is_directory in [false, true] {
        let cluster = Cluster::new(1, Shape { keep_deleted: 60 * SECOND, cells: 2, ..Shape::roomy(8) });
        let volume = replicated(&cluster, 2, BLOCKS);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        let id = delete(&cluster, &volume);
        let cell = usize::from(id.cell.0);
        cluster.process(if is_directory { Directory(0) } else { Controller(1 - cell) }).crash();
        cluster.world.run_for(200 * SECOND);
        assert_eq!(cluster.ask_cell(cell, &ListDeleted).len(), 1, "volumes that are kept");
        assert!(
            cluster.ask_cell(cell, &GetStatus).warnings.iter().any(|it| it.message.contains("stands still"))
        );

        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        undelete(&cluster, &volume, id);
        cluster.read_back(&volume, 0);
        delete(&cluster, &volume);
        cluster.world.run_for(61 * SECOND);
        assert_eq!(cluster.ask_cell(cell, &ListDeleted).len(), 0, "volumes that have outlived their time");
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

#[test]
fn an_attachment_does_not_write_after_the_deletion_that_ended_it_has_returned() {
    for seed in 0..5 {
        let cluster = keeping(seed);
        let volume = replicated(&cluster, 3, 1024);
        let attaching = cluster.orchestrator_of(&volume);
        let uri = cluster.wait("an attachment", attaching.attach(0, AttachMode::Exclusive)).unwrap();
        let guest = cluster.connect(&volume, &uri).unwrap();
        guest.write(0..1);

        cluster.partition(Gateway(0), Controller(0));
        let id = delete(&cluster, &volume);
        cluster.world.run_for(SECOND / 10);
        undelete(&cluster, &volume, id);
        assert_eq!(cluster.volumes()[0].attachments.all().count(), 0);
        let outcome = cluster.world.try_block_on(SECOND, guest.begin_write(1..2));
        assert_ne!(outcome, Some(Outcome::Done), "seed {seed}: an attachment that has ended has written");
    }
}

#[test]
fn a_client_of_a_shared_volume_does_not_outlast_its_deletion() {
    for (seed, cells) in (0..5).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let cluster =
            Cluster::new(seed, Shape { keep_deleted: 3600 * SECOND, cells, ..Shape::roomy(5 * cells) });
        let volume = cluster.create_volume("disk", 64, Policy::new(3, None).unwrap(), true);
        let guests = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
        guests.iter().zip([0..8, 8..16]).for_each(|(guest, blocks)| guest.write(blocks));

        let id = delete(&cluster, &volume);
        cluster.world.run_for(60 * SECOND);
        undelete(&cluster, &volume, id);
        cluster.world.run_for(60 * SECOND);
        for guest in guests {
            assert_ne!(guest.try_write(0..8), Outcome::Done, "seed {seed}, {cells} cells");
        }
        cluster.read_back(&volume, 1);
    }
}

/// The client reads nothing, so the last reply of its handshake does not fit into its socket.
#[test]
fn a_client_that_draws_out_its_handshake_does_not_outlast_a_deletion_whether_or_not_its_gateway_is_away() {
    for is_away in [false, true] {
        let cluster = keeping(1);
        let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
        cluster.attach(&volume, 0).write(0..8);
        let list = ListClients { volumes: vec![cluster.report_on(&volume).info.id] };
        let stream =
            cluster.wait("a connection", cluster.world.host().connect(&Gateway(1).nbd_address())).unwrap();
        let send = |mut bytes: &[u8]| {
            while !bytes.is_empty() {
                bytes = &bytes
                    [cluster.wait("room", poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(bytes)])))?..];
            }
            std::io::Result::Ok(())
        };
        cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 128);
        send(b"\0\0\0\x01IHAVEOPT\0\0\0\x01\0\0\0\x04disk").unwrap();
        cluster.world.run_for(2 * SECOND);
        cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 256 << 10);
        assert_eq!(cluster.ask(&list).clients[0].1.name, "a client that is connecting");

        if is_away {
            cluster.partition(Gateway(1), Controller(0));
        }
        undelete(&cluster, &volume, delete(&cluster, &volume));
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        let mut inbox = Inbox::new(stream.clone());
        cluster.wait("the rest of the handshake", inbox.take(18 + 134)).unwrap();
        let _unless_closed = send(&[&[0x25, 0x60, 0x95, 0x13][..], &[0; 23], &[1]].concat());
        assert!(cluster.wait("a read of one byte", inbox.take(17)).is_err(), "away: {is_away}");
    }
}
