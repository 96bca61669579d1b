//! A write that its client gave up on must not land on a later write, however its hang-up is held up.
//!
//! A gateway may always drop a connection instead, so a write that is sent here may be answered with a disconnection.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::Policy;
use weir_nbd::Client;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Guest, Outcome, Shape, Uri, Volume};
use weir_wire::types::writers::{Attachment, AttachmentId};
use weir_world::{Conditions, Latency};

use crate::{MILLISECOND, SECOND, plain_client, replicated};

/// Returns a shared volume and three gateways, of which the first is its owner.
fn shared_volume(seed: u64) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { gateways: 3, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 64, Policy::new(3, None).unwrap(), true);
    write_afresh(&cluster, &volume, 0, 0);
    (cluster, volume)
}

/// Whatever the client sends in `send` takes `delay` to arrive. Other traffic is as quick as ever.
fn over_a_slow_link(cluster: &Cluster, delay: Duration, send: impl FnOnce()) {
    cluster.world.adjust(|world| world.network_latency = Latency::between(delay, delay));
    send();
    cluster.world.run_for(Duration::from_nanos(1));
    cluster.world.adjust(|world| world.network_latency = Conditions::default().network_latency);
}

fn send_write(cluster: &Cluster, guest: &Guest, blocks: Range<u32>, arrives_after: Duration) {
    over_a_slow_link(cluster, arrives_after, || drop(guest.begin_write(blocks)));
}

/// The client closes its connection, and its hang-up takes 10 s.
fn give_up(cluster: &Cluster, guest: Guest) {
    over_a_slow_link(cluster, 10 * SECOND, || drop(guest));
    cluster.world.run_for(110 * MILLISECOND);
}

/// Returns the connection that the write was acknowledged on.
fn write_afresh<'a>(cluster: &'a Cluster, volume: &Rc<Volume>, gateway: usize, block: u32) -> Guest<'a> {
    let mut guests = (0..10).map(|_| cluster.attach(volume, gateway));
    guests
        .find(|guest| guest.try_write(block..block + 1) == Outcome::Done)
        .expect("a write is taken in the end")
}

fn read_after_all_has_arrived(cluster: &Cluster, volume: &Rc<Volume>) {
    cluster.world.run_for(15 * SECOND);
    cluster.read_back(volume, 2);
}

/// Its earlier requests arrive 0.8 s apart, so the gateway sees no silence.
#[test]
fn a_write_behind_requests_that_are_still_trickling_in_does_not_land_late() {
    for seed in 0..8 {
        let (cluster, volume) = shared_volume(seed);
        let client = write_afresh(&cluster, &volume, seed as usize % 2, 8);
        (1..8).for_each(|nth| send_write(&cluster, &client, 8 + nth..9 + nth, nth * 800 * MILLISECOND));
        send_write(&cluster, &client, 0..1, 8 * 800 * MILLISECOND);
        cluster.world.run_for(5 * SECOND);
        give_up(&cluster, client);
        write_afresh(&cluster, &volume, 2, 0);
        read_after_all_has_arrived(&cluster, &volume);
    }
}

/// The first write follows a silence, and the client proves that it is there. Then it gives up on the second.
#[test]
fn a_write_that_trickles_in_after_its_client_has_outlasted_a_silence_does_not_land_late() {
    for seed in 0..8 {
        let (cluster, volume) = shared_volume(seed);
        let client = write_afresh(&cluster, &volume, seed as usize % 2, 8);
        send_write(&cluster, &client, 1..2, 5 * SECOND);
        send_write(&cluster, &client, 0..1, 5900 * MILLISECOND);
        cluster.world.run_for(SECOND);
        write_afresh(&cluster, &volume, 2, 1);
        cluster.world.run_for(4400 * MILLISECOND);
        give_up(&cluster, client);
        write_afresh(&cluster, &volume, 2, 0);
        read_after_all_has_arrived(&cluster, &volume);
    }
}

#[test]
fn the_write_of_a_client_that_waits_for_less_than_a_second_does_not_land_late() {
    for seed in 0..8 {
        let (cluster, volume) = shared_volume(seed);
        let client = write_afresh(&cluster, &volume, seed as usize % 2, 8);
        send_write(&cluster, &client, 0..1, 800 * MILLISECOND);
        cluster.world.run_for(500 * MILLISECOND);
        give_up(&cluster, client);
        write_afresh(&cluster, &volume, 2, 0);
        read_after_all_has_arrived(&cluster, &volume);
    }
}

/// The write waits in a gateway that cannot reach the owner, and is then frozen. The new owner cannot say how old the
/// conflicting write is.
#[test]
fn a_write_that_waited_while_the_volume_changed_its_owner_does_not_land_late() {
    for seed in 0..8 {
        let (cluster, volume) = shared_volume(seed);
        let client = write_afresh(&cluster, &volume, 1, 8);
        cluster.world.run_for(600 * MILLISECOND);
        client.verify(8..9);
        cluster.process(Gateway(0)).pause();
        for _ in 0..2 {
            cluster.world.run_for(600 * MILLISECOND);
            drop(client.begin_read(8..9));
        }
        client.leave_write(0..1);
        cluster.process(Gateway(1)).pause();
        cluster.world.run_for(1500 * MILLISECOND);
        give_up(&cluster, client);
        cluster.stop_gateway(0);
        write_afresh(&cluster, &volume, 2, 0);
        cluster.ensure_running(Gateway(1));
        read_after_all_has_arrived(&cluster, &volume);
    }
}

#[test]
fn a_first_write_that_was_given_up_on_does_not_land_on_what_an_older_connection_wrote_later() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), false);
        let [older, newer] = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
        older.write(0..8);

        // The path to the second gateway stalls. The write gets through after 8 s, and the hang-up a second later.
        let delay_sending = |delay, send: &mut dyn FnMut()| {
            cluster.world.adjust(|world| world.network_latency = Latency::between(delay, delay));
            send();
            cluster.world.run_for(Duration::from_nanos(1));
            cluster.world.adjust(|world| world.network_latency = Conditions::default().network_latency);
        };
        delay_sending(8 * SECOND, &mut || drop(newer.begin_write(0..1)));
        cluster.world.run_for(5 * SECOND);
        let mut newer = Some(newer);
        delay_sending(4 * SECOND, &mut || drop(newer.take()));
        cluster.world.run_for(SECOND);

        if older.try_write(0..1) != Outcome::Done {
            cluster.attach(&volume, 0).write(0..1);
        }
        cluster.world.run_for(10 * SECOND);
        cluster.read_back(&volume, 0);
    }
}

/// The same happens with an ordinary partition, after which the hang-up trails the write by a retransmission at most.
#[test]
fn a_first_write_that_a_partition_held_up_does_not_land_on_what_an_older_connection_wrote_later() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), false);
        let [older, newer] = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
        older.write(0..8);
        cluster.world.partition_one_way("test", &Gateway(1).to_string());
        newer.leave_write(0..1);
        cluster.world.run_for(5 * SECOND);
        drop(newer);
        cluster.world.run_for(SECOND);

        if older.try_write(0..1) != Outcome::Done {
            cluster.attach(&volume, 0).write(0..1);
        }
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        cluster.read_back(&volume, 0);
    }
}

/// The target of a migration dies with its first write on the way, and the source is resumed.
fn resume_the_source_of_a_migration(accepts_late_writes: bool, is_aborted_first: bool) {
    for gateway in 0..2 {
        let cluster = Cluster::new(1, Shape::roomy(4));
        let volume = replicated(&cluster, 3, 8);
        let connect = |gateway, mode| {
            let orchestrator = cluster.orchestrator_of(&volume);
            let uri =
                orchestrator.attach_with(gateway, mode, accepts_late_writes && mode == AttachMode::Migrate);
            plain_client(&cluster, gateway, &cluster.wait("an attachment", uri).unwrap().export)
        };
        let (source, target) = (connect(0, AttachMode::Exclusive), connect(gateway, AttachMode::Migrate));
        cluster.wait("a write", source.write(0, vec![1; 512].into())).unwrap();
        over_a_slow_link(&cluster, 5 * SECOND, || drop(target.write(0, vec![2; 512].into())));
        over_a_slow_link(&cluster, 10 * SECOND, || drop(target));

        if is_aborted_first {
            let report = cluster.report_on(&volume);
            let (revision, change) = (report.attachments.revision, AttachmentChange::AbortMigration);
            cluster.ask(&ChangeAttachments { volume: report.info.id, revision, change }).unwrap();
        }
        cluster.wait("a write", source.write(0, vec![3; 512].into())).unwrap();
        cluster.world.run_for(15 * SECOND);
        let read = cluster.wait("a read", plain_client(&cluster, 0, &volume.name).read(0, 1)).unwrap();
        assert_eq!(read[0], 3, "the target's write has landed late");
    }
}

#[test]
fn the_first_write_of_a_migration_that_was_aborted_does_not_land_on_the_source_s() {
    resume_the_source_of_a_migration(true, true);
    resume_the_source_of_a_migration(false, true);
}

#[test]
fn the_first_write_of_a_migration_that_failed_does_not_land_on_the_source_s() {
    resume_the_source_of_a_migration(false, false);
}

/// An attachment from before version 9 says nothing about late writes.
#[test]
fn the_first_write_of_a_migration_that_was_prepared_before_an_upgrade_succeeds() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    let uri =
        cluster.wait("an attachment", cluster.orchestrator_of(&volume).attach(0, AttachMode::Exclusive));
    let (id, gateway) = (AttachmentId(7), "g1".into());
    let attachment = Attachment {
        accepts_late_writes: Default::default(),
        ..Attachment::at(id, gateway, String::new(), false)
    };
    let (export, report) = (attachment.export_name(&volume.name), cluster.report_on(&volume));
    let (revision, change) =
        (report.attachments.revision, AttachmentChange::Attach(attachment, AttachMode::Migrate));
    cluster.ask(&ChangeAttachments { volume: report.info.id, revision, change }).unwrap();

    let (source, target) =
        (plain_client(&cluster, 0, &uri.unwrap().export), plain_client(&cluster, 1, &export));
    cluster.wait("the source's write", source.write(0, vec![1; 512].into())).unwrap();
    cluster.wait("the target's write", target.write(0, vec![2; 512].into())).unwrap();
}

#[test]
fn an_attachment_s_abandoned_write_does_not_land_on_that_of_another_attachment() {
    let (cluster, volume) = shared_volume(1);
    let connect = |gateway| plain_client(&cluster, gateway, &cluster.uri_of_sharer(&volume, gateway).export);
    let (hasty, other) = (connect(0), connect(1));
    over_a_slow_link(&cluster, 5 * SECOND, || drop(hasty.write(0, vec![1; 512].into())));
    over_a_slow_link(&cluster, 10 * SECOND, || drop(hasty));

    cluster.wait("a write", other.write(0, vec![2; 512].into())).unwrap();
    cluster.world.run_for(15 * SECOND);
    let read = cluster.wait("a read", other.read(0, 1)).unwrap();
    assert_eq!(read[0], 2, "the other attachment's write has landed late");
}

/// Like QEMU, each connects again and repeats what has no answer. One takes much longer over that than the others.
#[test]
fn attachments_that_never_stop_overwriting_each_other_s_blocks_all_get_their_turns() {
    const ROUNDS: usize = 20;
    for depth in [1, 8] {
        let (cluster, volume) = shared_volume(depth);
        let (host, finished) = (cluster.world.host(), Cell::new(0));
        let write_until_all_have_finished = async |uri: Uri| {
            let (address, mut unanswered, mut rounds) = (Gateway(uri.gateway).nbd_address(), Vec::new(), 0);
            loop {
                let client = Client::connect(&host, &address, &uri.export).await.unwrap();
                if uri.gateway == 2 {
                    host.sleep(50 * MILLISECOND).await;
                }
                loop {
                    if unanswered.is_empty() {
                        rounds += 1;
                        finished.update(|finished| finished + usize::from(rounds == ROUNDS));
                        if finished.get() == 3 {
                            return;
                        }
                        unanswered.extend((0..depth).map(|nth| (nth + uri.gateway as u64) % depth * 4096));
                    }
                    let writes = unanswered.iter().map(|&offset| client.write(offset, vec![1; 6000].into()));
                    let mut answers = join_all(writes).await.into_iter();
                    unanswered.retain(|_| answers.next().unwrap().is_err());
                    if !unanswered.is_empty() {
                        break;
                    }
                }
            }
        };
        let uris = [0, 1, 2].map(|gateway| cluster.uri_of_sharer(&volume, gateway));
        let writing = join_all(uris.map(write_until_all_have_finished));
        assert!(cluster.world.try_block_on(20 * SECOND, writing).is_some(), "an attachment was kept out");
        cluster.world.run_for(5 * SECOND);
        assert!(!cluster.status().warnings.iter().any(|warning| warning.message.contains("volume disk")));
    }
}

#[test]
fn an_attachment_that_does_not_connect_again_holds_its_blocks_only_for_a_while_and_status_tells_of_it() {
    let (cluster, volume) = shared_volume(1);
    let connect = |gateway| cluster.connect(&volume, &cluster.uri_of_sharer(&volume, gateway)).unwrap();
    let (gone, other) = (connect(1), connect(2));
    other.write(0..8);
    let (accepted, refused) = (gone.begin_write(8..16), gone.begin_write(0..8));
    assert_eq!(cluster.wait("a write", refused), Outcome::Disconnected);
    assert_eq!(cluster.wait("a write", accepted), Outcome::Done);

    other.write(0..8);
    let advises =
        || cluster.status().warnings.iter().any(|warning| warning.message.contains("reconnect-delay"));
    cluster.wait_until("status to explain", advises);
    other.verify(0..16);
}
