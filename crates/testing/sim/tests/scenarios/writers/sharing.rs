//! Shared volumes, whose requests are forwarded to the owner, and whose clients may abandon writes.

use std::pin::pin;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_wire::Warning;
use weir_world::Latency;

use crate::{MILLISECOND, SECOND};

/// Returns a shared volume and three gateways, of which the first is its owner.
fn shared_volume(seed: u64) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { gateways: 3, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), true);
    cluster.attach(&volume, 0).write(0..8);
    (cluster, volume)
}

#[test]
fn a_shared_volume_is_one_disk_through_every_gateway() {
    let (cluster, volume) = shared_volume(1);
    let guests = [0, 1, 2].map(|gateway| cluster.share(&volume, gateway));
    for turn in 0..9 {
        guests[turn % 3].write(0..8);
        guests[(turn + 1) % 3].verify(0..8);
    }
}

#[test]
fn an_owner_that_restarted_long_ago_costs_an_attachment_no_connection() {
    let (cluster, volume) = shared_volume(1);
    let forwarded = cluster.share(&volume, 1);
    forwarded.write(0..8);
    cluster.process(Gateway(0)).lose_power();
    cluster.heal();
    cluster.settle();

    forwarded.write(0..8);
}

#[test]
fn a_forwarded_write_that_the_network_holds_up_does_not_land_on_that_of_a_new_connection() {
    for gateway in [0, 2] {
        let (cluster, volume) = shared_volume(1);
        let abandoned = cluster.attach(&volume, 1);
        abandoned.write(0..8);
        cluster.partition(Gateway(0), Gateway(1));
        abandoned.leave_write(0..8);
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);

        let guest = cluster.attach(&volume, gateway);
        guest.write(0..8);
        cluster.heal();
        cluster.world.run_for(5 * SECOND);
        guest.verify(0..8);
    }
}

/// The forwarder is frozen as its client hangs up, so it cannot withdraw anything.
#[test]
fn a_forwarded_write_that_waits_at_the_owner_does_not_land_on_the_trim_of_a_new_connection() {
    for seed in 0..6 {
        let (cluster, volume) = shared_volume(seed);
        let guest = cluster.share(&volume, seed as usize % 2 * 2);
        guest.write(0..8);
        let abandoned = cluster.attach(&volume, 1);
        abandoned.write(0..8);
        guest.verify(0..8);
        // No extent can be opened, so the writes queue, and a trim goes ahead of queued writes.
        cluster.process(Controller(0)).pause();
        (0..30).for_each(|_| abandoned.leave_write(0..40));
        cluster.process(Gateway(1)).pause();
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);

        let trim = guest.begin_trim(0..40);
        cluster.world.run_for(10 * MILLISECOND);
        cluster.ensure_running(Controller(0));
        assert_eq!(cluster.wait("the trim", trim), Outcome::Done);
        cluster.world.run_for(SECOND);
        cluster.heal();
        cluster.world.run_for(5 * SECOND);
        guest.verify(0..40);
    }
}

#[test]
fn forwarded_writes_whose_client_is_still_there_outlast_the_arrival_of_other_clients() {
    let (cluster, volume) = shared_volume(1);
    let steady = cluster.share(&volume, 1);
    for turn in 0..20 {
        let writes: Vec<_> = (0..10).map(|part| steady.begin_write(part * 40..part * 40 + 40)).collect();
        cluster.share(&volume, turn % 3).write(0..8);
        writes.into_iter().for_each(|write| assert_eq!(cluster.wait("a write", write), Outcome::Done));
        steady.verify(0..400);
    }
}

/// What was held up arrives only after the `other` connection has written the same blocks, and must not land.
fn give_up_and_write_elsewhere(cluster: &Cluster, abandoned: Guest, other: &Guest) {
    drop(abandoned);
    cluster.world.run_for(200 * MILLISECOND);

    other.write(0..8);
    cluster.heal();
    cluster.world.run_for(5 * SECOND);
    other.verify(0..8);
}

/// Its write was on the way when the gateway was cut off from everyone, the client included.
#[test]
fn a_write_held_up_with_its_gateway_does_not_land_on_one_through_an_old_connection() {
    for seed in 0..12 {
        let (cluster, volume) = shared_volume(seed);
        let (abandoned, other) = (cluster.attach(&volume, 1), cluster.share(&volume, seed as usize % 2 * 2));
        abandoned.write(0..8);
        other.write(8..16);
        cluster.partition(Gateway(0), Gateway(1));
        abandoned.leave_write(0..8);
        cluster.world.partition_one_way("test", &Gateway(1).to_string());
        cluster.world.run_for(1200 * MILLISECOND);
        give_up_and_write_elsewhere(&cluster, abandoned, &other);
    }
}

#[test]
fn a_write_held_up_before_it_reaches_its_gateway_does_not_land_on_a_later_one() {
    for seed in 0..24 {
        let (cluster, volume) = shared_volume(seed);
        let gateway = seed as usize % 2;
        let (abandoned, other) = (cluster.attach(&volume, gateway), cluster.share(&volume, 2));
        abandoned.write(0..8);
        other.write(8..16);
        cluster.world.partition_one_way("test", &Gateway(gateway).to_string());
        abandoned.leave_write(0..1);
        cluster.world.run_for(2 * SECOND);
        give_up_and_write_elsewhere(&cluster, abandoned, &other);
    }
}

/// The partition heals for just long enough to let some of what it held through.
#[test]
fn a_write_held_up_on_the_way_does_not_land_however_far_behind_its_hang_up_is() {
    for seed in 0..48 {
        let (cluster, volume) = shared_volume(seed);
        let gateway = seed as usize % 2;
        let (abandoned, other) = (cluster.attach(&volume, gateway), cluster.share(&volume, 2));
        abandoned.write(0..8);
        let cut_off = || cluster.world.partition_one_way("test", &Gateway(gateway).to_string());
        cut_off();
        (0..4).for_each(|block| abandoned.leave_write(block..block + 1));
        cluster.world.run_for(2 * SECOND);
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);
        other.write(0..8);

        cluster.heal();
        cluster.world.run_for(150 * MILLISECOND);
        cut_off();
        cluster.world.partition_one_way(&Gateway(gateway).to_string(), "test");
        cluster.world.run_for(3 * SECOND);
        cluster.heal();
        cluster.world.run_for(SECOND);
        other.verify(0..8);
    }
}

/// The partition heals for a moment. The client has waited for long already, and gives up as it returns.
#[test]
fn a_write_does_not_land_if_its_client_outlasts_the_silence_and_then_gives_up_unheard() {
    for step in 0..32 {
        let (cluster, volume) = shared_volume(step.into());
        let gateway = step as usize % 2;
        let (abandoned, other) = (cluster.attach(&volume, gateway), cluster.share(&volume, 2));
        abandoned.write(0..8);
        let cut_off = || cluster.world.partition_one_way("test", &Gateway(gateway).to_string());
        cut_off();
        abandoned.leave_write(0..1);
        cluster.world.run_for(2 * SECOND);
        other.write(0..8);

        cluster.heal();
        cluster.world.run_for(20 * step * MILLISECOND);
        cut_off();
        drop(abandoned);
        cluster.world.run_for(110 * MILLISECOND);
        other.write(0..8);
        cluster.world.run_for(SECOND);
        other.verify(0..8);
    }
}

#[test]
fn the_writes_of_an_attachment_are_all_answered_however_many_silences_they_follow() {
    for gateway in 0..2 {
        let (cluster, volume) = shared_volume(1);
        let [seldom, other] = [gateway, 2].map(|gateway| cluster.share(&volume, gateway));
        for _ in 0..6 {
            cluster.world.run_for(2 * SECOND);
            other.write(0..8);
            let writes = join_all((0..8).map(|block| seldom.begin_write(block..block + 1)));
            assert_eq!(cluster.wait("the writes", writes), [Outcome::Done; 8]);
            seldom.verify(0..8);
        }
    }
}

#[test]
fn a_forwarded_write_gets_its_turn_at_blocks_that_the_owner_s_own_client_keeps_rewriting() {
    let (cluster, volume) = shared_volume(1);
    cluster.world.adjust(|world| world.network_latency = Latency::between(2 * MILLISECOND, 3 * MILLISECOND));
    let [near, far] = [0, 1].map(|gateway| cluster.share(&volume, gateway));
    let mut forwarded = pin!(far.begin_write(0..16));
    let outcome = (0..400).find_map(|turn| {
        near.leave_write(turn % 16..turn % 16 + 1);
        forwarded.as_mut().now_or_never()
    });
    assert_eq!(outcome, Some(Outcome::Done));
    far.verify(0..16);
}

#[test]
fn a_write_held_up_on_the_way_does_not_land_after_its_client_has_returned_to_the_same_gateway() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), seed % 2 == 0);
        let abandoned = cluster.attach(&volume, 0);
        abandoned.write(0..8);
        cluster.world.partition_one_way("test", &Gateway(0).to_string());
        abandoned.leave_write(0..1);
        cluster.world.run_for(2 * SECOND);
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);
        cluster.heal();

        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(SECOND);
        guest.verify(0..8);
    }
}

/// TCP sends the old connection's write again only some time after the partition's end.
#[test]
fn a_write_held_up_on_the_way_does_not_land_on_one_through_an_older_connection_to_the_same_gateway() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        cluster.world.adjust(|conditions| conditions.retransmissions_back_off = true);
        let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), true);
        let [older, abandoned] = [0, 0].map(|gateway| cluster.attach(&volume, gateway));
        older.write(8..16);
        abandoned.write(16..24);
        cluster.world.partition_one_way("test", &Gateway(0).to_string());
        abandoned.leave_write(0..1);
        cluster.world.run_for(2 * SECOND);
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);
        cluster.heal();

        // The older connection is closed if the abandoned write has come first.
        if older.try_write(0..8) != Outcome::Done {
            cluster.attach(&volume, 0).write(0..8);
        }
        cluster.world.run_for(5 * SECOND);
        cluster.attach(&volume, 0).verify(0..8);
    }
}

#[test]
fn a_client_that_writes_seldom_is_not_held_up_after_another_has_come_and_gone() {
    for gateway in 0..2 {
        let cluster = Cluster::new(1, Shape::roomy(4));
        let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), true);
        cluster.attach(&volume, 0).write(0..8);
        let seldom = cluster.attach(&volume, gateway);
        cluster.attach(&volume, 0).write(1..8);
        cluster.world.run_for(2 * SECOND);
        seldom.write(0..1);

        cluster.world.run_for(2 * SECOND);
        let write = cluster.world.try_block_on(200 * MILLISECOND, seldom.begin_write(0..1));
        assert_eq!(write, Some(Outcome::Done), "through g{gateway}");
    }
}

#[test]
fn a_connection_that_is_never_short_of_trims_does_not_shut_out_a_new_one() {
    const BLOCKS: u32 = 6000;
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = cluster.create_volume("disk", BLOCKS, Policy::new(2, None).unwrap(), true);
    let busy = cluster.attach(&volume, 0);
    busy.write(0..BLOCKS);
    let trims: Vec<_> = (0..BLOCKS).map(|block| busy.begin_trim(block..block + 1)).collect();
    cluster.world.run_for(MILLISECOND);

    cluster.attach(&volume, 0).verify(0..1);
    assert!(trims.into_iter().rev().nth(500).unwrap().now_or_never().is_none(), "it waited for them all");
}

#[test]
fn the_plain_uri_closes_a_connection_only_for_bytes_that_another_has_written_since_it_was_opened() {
    for gateway in 0..2 {
        let (cluster, volume) = shared_volume(1);
        let [one, other] = [gateway, 2].map(|gateway| cluster.attach(&volume, gateway));
        for turn in 0..5000 {
            other.write_part(8 + turn % 100, 0);
        }
        one.write(0..8);
        one.write_part(8, 1);

        assert_eq!(cluster.wait("a trim", one.begin_trim_part(8, 0)), Outcome::Disconnected);
        let advises = |warning: &Warning| warning.message.contains("weir volume attach");
        cluster.wait_until("status to explain", || cluster.status().warnings.iter().any(advises));
        cluster.attach(&volume, gateway).trim_part(8, 0);
        other.verify(0..108);
    }
}

/// The old connection never hangs up. That is what a proxy makes of an abandoned one.
#[test]
fn one_connection_at_a_time_writes_for_an_attachment() {
    for gateway in 0..2 {
        let (cluster, volume) = shared_volume(1);
        let (uri, neighbour) =
            (cluster.uri_of_lenient_sharer(&volume, gateway), cluster.share(&volume, gateway));
        let connect = || cluster.connect(&volume, &uri).unwrap();
        let old = connect();
        old.write(0..8);
        let outdated = connect();
        old.write(0..8);
        assert_eq!(outdated.try_write(8..16), Outcome::Disconnected);

        let new = connect();
        neighbour.write(0..8);
        new.write(0..8);
        assert_eq!(old.try_write(16..24), Outcome::Disconnected);
        neighbour.write(0..8);
        new.verify(0..24);
    }
}

/// The writes wait in line at the owner, and the forwarder does not cancel them, since their client has not hung up.
#[test]
fn what_an_attachment_s_older_connection_has_forwarded_is_dropped_once_a_newer_one_writes() {
    let (cluster, volume) = shared_volume(1);
    let uri = cluster.uri_of_lenient_sharer(&volume, 1);
    let old = cluster.connect(&volume, &uri).unwrap();
    old.write(0..1);
    cluster.world.adjust(|world| world.disk_latency = Latency::between(10 * MILLISECOND, 10 * MILLISECOND));
    (0..100).for_each(|_| old.leave_write(0..1));
    let last = old.begin_write(0..1);
    cluster.world.run_for(MILLISECOND);

    let new = cluster.connect(&volume, &uri).unwrap();
    new.write(1..2);
    assert_eq!(cluster.wait("the last write", last), Outcome::Disconnected);
    new.verify(0..2);
}

#[test]
fn a_detach_fences_one_attachment_though_its_gateway_cannot_be_told_and_spares_the_others() {
    for gateway in 0..2 {
        let (cluster, volume) = shared_volume(1);
        let (uri, other) = (cluster.uri_of_lenient_sharer(&volume, gateway), cluster.share(&volume, 2));
        let zombie = cluster.connect(&volume, &uri).unwrap();
        [&zombie, &other].into_iter().for_each(|guest| guest.write(0..8));
        cluster.partition(Gateway(gateway), Controller(0));
        cluster.wait("a detach", cluster.orchestrator_of(&volume).detach_one(&uri)).unwrap();

        zombie.leave_write(0..8);
        cluster.world.run_for(SECOND);
        other.verify(0..8);
        other.write(0..4);
        cluster.heal();
        assert_eq!(zombie.try_write(0..8), Outcome::Disconnected);
        assert!(cluster.connect(&volume, &uri).is_none());
        other.verify(0..8);
    }
}

#[test]
fn a_client_keeps_its_connection_when_the_owner_dies_under_its_write() {
    let (cluster, volume) = shared_volume(1);
    let guest = cluster.share(&volume, 1);
    guest.write(0..8);
    cluster.process(Gateway(0)).pause();
    let write = guest.begin_write(0..8);
    cluster.world.run_for(10 * MILLISECOND);
    cluster.process(Gateway(0)).crash();
    assert_eq!(
        cluster.wait("the write", write),
        Outcome::Done,
        "a client of a healthy gateway was disconnected"
    );
}

/// The owner's answer is lost, at any moment. Another client may then see the write and replace it, before the owner
/// dies or afterwards.
#[test]
fn a_write_whose_owner_has_died_under_it_is_repeated_only_if_that_undoes_nothing() {
    let mut outcomes = Vec::new();
    for seed in 0..96 {
        let (cluster, volume) = shared_volume(seed);
        let (first, second) = (cluster.share(&volume, 1), cluster.share(&volume, 2));
        second.write(0..8);
        first.write(0..8);
        let write = first.begin_write(0..4);
        cluster.world.run_for(seed as u32 / 3 * MILLISECOND / 20);
        cluster.world.partition(&Gateway(0).to_string(), &Gateway(1).to_string());
        cluster.world.run_for(20 * MILLISECOND);
        second.verify(0..8);
        if seed % 3 == 1 {
            second.write(2..6);
        }
        cluster.process(Gateway(0)).lose_power();
        if seed % 3 == 2 {
            cluster.world.run_for(5 * SECOND);
            cluster.process(Gateway(1)).pause();
            cluster.share(&volume, 2).write(2..6);
            cluster.process(Gateway(1)).resume();
        }
        let outcome = cluster.wait("the write", write);
        assert!(
            outcome == Outcome::Done || seed % 3 > 0,
            "seed {seed}: a client was disconnected needlessly"
        );
        outcomes.push(outcome);
        cluster.read_back(&volume, 2);
    }
    assert!(outcomes.contains(&Outcome::Disconnected), "no repeat had to be refused");
}

/// A new owner cannot tell what others have written since such a connection was made, so its write might be a late one.
#[test]
fn a_writer_that_refuses_late_writes_is_disconnected_after_the_owner_s_death_and_goes_on_once_it_is_back() {
    for (is_attached, moment) in
        [false, true].into_iter().flat_map(|it| ["long ago", "just now", "under it"].map(|at| (it, at)))
    {
        let (cluster, volume) = shared_volume(1);
        let uri = is_attached.then(|| cluster.uri_of_sharer(&volume, 1));
        let connect = || {
            uri.as_ref()
                .map_or_else(|| cluster.attach(&volume, 1), |uri| cluster.connect(&volume, uri).unwrap())
        };
        let guest = connect();
        guest.write(0..8);
        cluster.process(Gateway(0)).pause();
        let early_write = (moment == "under it").then(|| guest.begin_write(0..4));
        cluster.world.run_for(10 * MILLISECOND);
        cluster.process(Gateway(0)).lose_power();
        if moment == "long ago" {
            cluster.heal();
            cluster.settle();
        }
        let write = early_write.unwrap_or_else(|| guest.begin_write(0..4));
        assert_eq!(cluster.wait("the write", write), Outcome::Disconnected, "the owner died {moment}");

        let guest = connect();
        guest.verify(0..8);
        guest.write(0..4);
        cluster.read_back(&volume, 2);
    }
}

fn usual_sharer<'a>(cluster: &'a Cluster, volume: &Rc<Volume>, gateway: usize) -> Guest<'a> {
    cluster.connect(volume, &cluster.uri_of_sharer(volume, gateway)).unwrap()
}

/// Each write that replaces another's comes over a new connection, as it must.
#[test]
fn a_usual_attachment_s_write_whose_owner_has_died_under_it_undoes_nothing_and_can_be_sent_again() {
    for seed in 0..96 {
        let (cluster, volume) = shared_volume(seed);
        let second = usual_sharer(&cluster, &volume, 2);
        second.write(0..8);
        let first = usual_sharer(&cluster, &volume, 1);
        first.write(0..8);
        let write = first.begin_write(0..4);
        cluster.world.run_for(seed as u32 / 3 * MILLISECOND / 20);
        cluster.partition(Gateway(0), Gateway(1));
        cluster.world.run_for(20 * MILLISECOND);
        second.verify(0..8);
        if seed % 3 == 1 {
            usual_sharer(&cluster, &volume, 2).write(2..6);
        }
        cluster.process(Gateway(0)).lose_power();
        if seed % 3 == 2 {
            cluster.world.run_for(5 * SECOND);
            cluster.process(Gateway(1)).pause();
            usual_sharer(&cluster, &volume, 2).write(2..6);
            cluster.process(Gateway(1)).resume();
        }
        match cluster.wait("the write", write) {
            Outcome::Done => cluster.read_back(&volume, 2),
            Outcome::Disconnected => {
                cluster.read_back(&volume, 2);
                usual_sharer(&cluster, &volume, 1).write(0..4);
            }
            other => panic!("seed {seed}: the write has ended with {other:?}"),
        }
    }
}

/// The write never arrived, but the log cannot show that.
#[test]
fn any_attachment_connects_again_when_the_owner_dies_under_a_write_of_bytes_that_another_has_changed() {
    let (cluster, volume) = shared_volume(1);
    let (first, second) = (cluster.share(&volume, 1), cluster.share(&volume, 2));
    second.write(0..8);
    first.write(0..8);
    second.write(0..8);
    cluster.process(Gateway(0)).lose_power();
    assert_eq!(first.try_write(0..4), Outcome::Disconnected);
    second.verify(0..8);
    cluster.share(&volume, 1).write(0..4);
    second.verify(0..8);
}

#[test]
fn an_attachment_keeps_its_connection_when_the_link_to_the_owner_breaks_under_its_write() {
    let (cluster, volume) = shared_volume(1);
    let (guest, _neighbour) = (cluster.share(&volume, 1), cluster.share(&volume, 0));
    guest.write(0..8);
    cluster.partition(Gateway(0), Gateway(1));
    let write = guest.begin_write(0..4);
    cluster.world.run_for(30 * SECOND);
    cluster.heal();
    assert_eq!(cluster.wait("the write", write), Outcome::Done, "an attachment was disconnected");
}

/// The link dies at any moment, and the repeat goes through a relay. The first attempt may arrive once the link is back. Before
/// the repeat, the blocks may be seen and then replaced by another client, or by the same one.
#[test]
fn a_write_whose_link_has_broken_under_it_is_repeated_only_if_that_undoes_nothing() {
    for seed in 0..144 {
        let (cluster, volume) = shared_volume(seed);
        let other = cluster.share(&volume, 0);
        let guest = match seed % 3 {
            0 => cluster.attach(&volume, 1),
            1 => cluster.connect(&volume, &cluster.uri_of_sharer(&volume, 1)).unwrap(),
            _ => cluster.share(&volume, 1),
        };
        guest.write(0..8);
        let write = guest.begin_write(0..4);
        cluster.world.run_for(seed as u32 / 9 * MILLISECOND / 20);
        cluster.world.partition_one_way(&Gateway(0).to_string(), &Gateway(1).to_string());
        if seed % 2 == 0 {
            cluster.partition(Gateway(0), Gateway(1));
        }
        cluster.world.run_for(20 * MILLISECOND);
        other.verify(0..8);
        match seed / 3 % 3 {
            0 => {
                assert_eq!(cluster.wait("the write", write), Outcome::Done, "seed {seed}");
                guest.write(0..8);
            }
            1 => {
                other.write(2..6);
                cluster.wait("the write", write);
            }
            _ => {
                guest.leave_write(2..6);
                cluster.world.run_for(20 * MILLISECOND);
                other.verify(0..8);
                cluster.wait("the write", write);
            }
        }
        other.verify(0..8);
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        other.verify(0..8);
    }
}

#[test]
fn a_client_whose_own_writes_overlap_keeps_its_connection_when_the_link_breaks_under_them() {
    for seed in 0..16 {
        let (cluster, volume) = shared_volume(seed);
        let (guest, neighbour) = (cluster.attach(&volume, 1), cluster.share(&volume, 0));
        guest.write(0..8);
        let mut writes =
            join_all([0..4, 2..6, 3..8].map(|blocks| guest.begin_write(blocks))).boxed_local().shared();
        cluster.world.try_block_on(seed as u32 * MILLISECOND / 20, &mut writes);
        cluster.world.partition_one_way(&Gateway(0).to_string(), &Gateway(1).to_string());
        assert_eq!(cluster.wait("the writes", writes), [Outcome::Done; 3], "seed {seed}");
        cluster.heal();
        cluster.world.run_for(5 * SECOND);
        neighbour.verify(0..8);
    }
}

// K120: an owner does not tell the next who wrote what.
#[test]
#[should_panic(expected = "the writer was disconnected")]
fn a_writer_keeps_its_connection_when_the_owner_is_stopped_in_good_order() {
    let (cluster, volume) = shared_volume(1);
    let guest = usual_sharer(&cluster, &volume, 1);
    guest.write(8..16);
    cluster.stop_gateway(0);
    assert_eq!(guest.try_write(8..16), Outcome::Done, "the writer was disconnected");
}
