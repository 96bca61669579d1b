//! A leader that runs ahead of its recorders tells an owner of a change. The store is then lost, but the owner lives on.

use std::rc::Rc;

use weir_commands::admin::ListClients;
use weir_commands::snapshots::DeleteSnapshots;
use weir_commands::volumes::{AttachMode, CapVolume, DeleteVolumes, GrowVolume};
use weir_core::Epoch;
use weir_metastore::store::Image;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::control::{Lookup, Standing};
use weir_wire::types::usage::Caps;

use crate::writers::nvme::{attach, patient};
use crate::{MILLISECOND, SECOND, cut_off, is_read_within, replicated};

/// The nodes restart too, or they would still get the changes that were on their way to them.
fn lose_the_store(cluster: &Cluster, away: &[usize]) {
    cluster.process(Controller(0)).lose_power();
    (0..cluster.shape.nodes()).for_each(|node| cluster.process(Node(node)).lose_power());
    cluster.stores[0].replace(Image::default());
    cluster.heal_but_for(away);
}

/// The guest has stopped, so the next extent is one that the cleaner fills. Narrow links keep it open until the nodes are cut off.
#[test]
fn blocks_that_were_cleaned_while_the_leader_ran_ahead_outlast_the_store() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 2, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..256);
        (0..4).for_each(|node| cluster.world.narrow(&Node(node).to_string(), 4 << 20));
        (0..4).for_each(|nth| guest.trim(nth * 64..nth * 64 + 56));
        let last = || cluster.extents().last().map(|extent| extent.id);
        let (before, end) = (last(), cluster.world.elapsed() + 120 * SECOND);
        while last() <= before {
            assert!(cluster.world.elapsed() < end, "nothing is cleaned");
            cluster.world.run_for(MILLISECOND / 4);
        }
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        cluster.world.run_for(3 * SECOND);
        lose_the_store(&cluster, &[]);
        cluster.world.run_for(30 * SECOND);
        drop(guest);
        cluster.read_back(&volume, 1);
        cluster.settle();
    }
}

#[test]
fn a_log_that_was_sealed_while_the_leader_ran_ahead_is_cut_after_the_store_is_lost() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 2, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        (0..32).for_each(|nth| guest.leave_write(nth * 8..nth * 8 + 8));
        cluster.world.run_for(3 * SECOND);
        lose_the_store(&cluster, &[]);
        cluster.world.run_for(20 * SECOND);
        cluster.verify_snapshot(&cluster.snapshot(&volume, "after"), 1);
    }
}

/// Of the two recorders that learn of the repair, one stays away and the other comes back with an older disk.
#[test]
fn an_owner_gives_up_a_repair_that_was_lost_with_the_store() {
    weir_sim::give_word_in_advance();
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..64);
        cluster.world.run_for(30 * SECOND);
        let homes = cluster.first_extent_nodes();
        let others = Vec::from_iter((0..4).filter(|node| !homes.contains(node)));
        let image = cluster.image_of(others[1]);
        [homes[0], others[0]].into_iter().for_each(|node| cut_off(&cluster, Node(node)));
        cluster.world.run_for(20 * SECOND);
        assert_ne!(cluster.first_extent_nodes(), homes);
        cluster.process(Controller(0)).lose_power();
        cluster.roll_back(others[1], &image);
        lose_the_store(&cluster, &homes[1..]);
        cluster.world.run_for(20 * SECOND);
        guest.verify(0..64);
    }
}

/// The second gateway asks for the volume and dies, so only a reader comes after the recovery.
#[test]
fn a_volume_whose_release_was_lost_with_the_store_can_be_read() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 2, 8);
        cluster.attach(&volume, 0).write(0..8);
        cluster.world.run_for(30 * SECOND);
        let next = cluster.attach(&volume, 1);
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        next.leave_write(0..8);
        cluster.world.run_for(3 * SECOND);
        cluster.process(Gateway(1)).lose_power();
        lose_the_store(&cluster, &[]);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_cap_that_was_lost_with_the_store_holds_no_longer() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    let is_capped = || {
        let began = cluster.world.elapsed();
        (0..12).for_each(|_| guest.verify(0..1));
        cluster.world.elapsed() - began > SECOND
    };
    guest.write(0..8);
    (0..4).for_each(|node| cut_off(&cluster, Node(node)));
    let caps = Caps { ops_per_second: 4.try_into().ok(), ..Caps::default() };
    assert_ne!(
        cluster.try_ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }),
        Some(Ok(()))
    );
    cluster.world.run_for(SECOND);
    lose_the_store(&cluster, &[]);
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.report_on(&volume).info.caps, Caps::default());
    cluster.wait_until("the cap to be lifted", || !is_capped());
}

fn epoch_of_disk(cluster: &Cluster) -> Epoch {
    match cluster.ask(&Lookup::of("disk")).unwrap().standing.get() {
        Some(&Standing::MayBeWrittenIn(epoch)) => epoch,
        other => panic!("it has no writer: {other:?}"),
    }
}

/// The store goes back only to what was saved, so nothing recovers it, and no controller can tell.
fn roll_back_after(cluster: &Cluster, while_ahead: impl FnOnce()) {
    cluster.world.run_for(30 * SECOND);
    (0..4).for_each(|node| cut_off(cluster, Node(node)));
    let saved = cluster.stores[0].image();
    while_ahead();
    (0..4).map(Node).chain([Controller(0)]).for_each(|machine| cluster.process(machine).lose_power());
    cluster.stores[0].replace(saved);
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
}

#[test]
fn a_volume_gives_back_what_it_inherited_from_a_deletion_that_was_lost() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 256);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..256);
    let first = cluster.snapshot(&volume, "first");
    guest.write(0..256);
    let delete = DeleteSnapshots { snapshots: vec![cluster.report_on_snapshot(&first).info.id], force: true };
    roll_back_after(&cluster, || {
        assert!(!matches!(cluster.try_ask(&delete), Some(Ok(_))));
        cluster.world.run_for(2 * SECOND);
    });
    let [earlier, later] = [(); 2].map(|()| {
        guest.write(0..256);
        cluster.world.run_for(30 * SECOND);
        guest.write(0..1);
        epoch_of_disk(&cluster)
    });
    assert_eq!(earlier, later, "the volume keeps closing");
    cluster.verify_snapshot(&first, 1);
}

/// The resting owner is left with a higher revision than that of the growth.
fn grow_after_two_lost_changes(cluster: &Cluster, volume: &Rc<Volume>, size_bytes: u64) {
    let snapshots =
        ["a", "b"].map(|name| cluster.report_on_snapshot(&cluster.snapshot(volume, name)).info.id);
    let delete = DeleteSnapshots { snapshots: snapshots.into(), force: true };
    roll_back_after(cluster, || {
        assert!(!matches!(cluster.try_ask(&delete), Some(Ok(_))));
        cluster.world.run_for(2 * SECOND);
    });
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
}

#[test]
fn sectors_beyond_the_old_end_are_kept_after_a_growth_that_has_followed_lost_changes() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    let resting = cluster.attach(&volume, 0);
    resting.write(0..8);
    grow_after_two_lost_changes(&cluster, &volume, 16 * 4096);
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let client = cluster.wait("a connection", weir_nbd::Client::connect(&host, &address, "disk")).unwrap();
    for sector in 0..8 {
        cluster.wait("a write", client.write(10 * 4096 + sector * 512, vec![7; 512].into())).unwrap();
    }
    let block = cluster.wait("a read", client.read(10 * 4096, 4096)).unwrap();
    assert!(block.iter().all(|&byte| byte == 7), "sectors have been lost");
}

#[test]
fn a_resting_host_learns_of_a_growth_that_has_followed_lost_changes() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    let paths = attach(&cluster, &volume, &[0], AttachMode::Exclusive);
    let resting = cluster.connect_over_nvme(&volume, &paths[0], patient()).unwrap();
    resting.write(0..8);
    grow_after_two_lost_changes(&cluster, &volume, 16 * 4096);
    cluster.world.run_for(5 * SECOND);
    assert_eq!(resting.controller().size_bytes(), 16 * 4096);
}

/// Two lost nodes leave too few for the volume's writes. The other two forget the claim, as they forget the repair above.
#[test]
fn a_writer_whose_claim_was_lost_with_the_store_is_not_followed_by_an_older_one() {
    let cluster = Cluster::new(0, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    let older = cluster.attach(&volume, 0);
    older.write(0..1);
    cluster.world.run_for(30 * SECOND);
    let image = cluster.image_of(2);
    (0..2).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.world.run_for(20 * SECOND);
    let newer = cluster.attach(&volume, 0);
    assert_eq!(newer.try_write(0..1), Outcome::NoSpace);
    cluster.process(Controller(0)).lose_power();
    cluster.roll_back(2, &image);
    lose_the_store(&cluster, &[3]);
    cluster.world.run_for(20 * SECOND);
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    newer.write(0..1);
    assert_ne!(older.try_write(0..1), Outcome::Done);
}

/// The nodes go back too, and the controller forgets, since they have saved the first grant here.
#[test]
fn two_terms_that_begin_with_the_same_records_give_out_different_epochs() {
    let cluster = Cluster::new(0, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.black_out();
    let (store, disks) = (cluster.stores[0].image(), [0, 1, 2, 3].map(|node| cluster.image_of(node)));
    let [first, second] = [(); 2].map(|()| {
        cluster.black_out();
        cluster.stores[0].replace(store.clone());
        disks.iter().enumerate().for_each(|(node, image)| cluster.roll_back(node, image));
        cluster.erase_controllers_disks();
        cluster.heal();
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        epoch_of_disk(&cluster)
    });
    assert_ne!(first, second);
}

/// The second term has too few recorders to save anything, so the term after the rollback gets its number.
#[test]
fn a_connection_from_a_term_that_was_lost_does_not_write_after_a_newer_one() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.world.run_for(30 * SECOND);
    let (saved, disks) = (cluster.stores[0].image(), [4, 5].map(|node| (node, cluster.image_of(node))));
    (0..4).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    let [.., older] = [(); 8].map(|()| cluster.attach(&volume, 0));

    cluster.world.reset_connections("c0");
    [Controller(0), Node(6)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    cluster.stores[0].replace(saved);
    cluster.heal_but_for(&[6]);
    cluster.world.run_for(20 * SECOND);
    cluster.attach(&volume, 0).write(0..1);
    assert_ne!(older.try_write(0..1), Outcome::Done);
}

#[test]
fn skipped_epochs_do_not_make_the_first_write_to_a_shared_volume_seem_late() {
    let cluster = Cluster::new(0, Shape::roomy(4));
    let volume = cluster.create_volume("disk", 8, crate::copies(2), true);
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    cluster.connect(&volume, &cluster.uri_of_sharer(&volume, 0)).unwrap().write(0..8);
}

/// The second gateway only forwards under the grant that is lost. The next epoch is a lower one in about half of the seeds.
#[test]
fn a_gateway_that_forwarded_under_a_lost_epoch_lets_no_late_write_land() {
    weir_sim::give_word_in_advance();
    for seed in 0..8 {
        let cluster =
            Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, gateways: 3, ..Shape::roomy(7) });
        let volume = replicated(&cluster, 2, 8);
        cluster.world.run_for(20 * SECOND);
        cluster.restart(Controller(0));
        cluster.world.run_for(20 * SECOND);
        let (saved, disks) = (cluster.stores[0].image(), [4, 5].map(|node| (node, cluster.image_of(node))));
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        let readers = [2, 1].map(|gateway| cluster.attach(&volume, gateway));
        readers.iter().for_each(|reader| reader.verify(0..1));

        cluster.world.reset_connections("c0");
        [Controller(0), Node(6)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
        disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
        cluster.stores[0].replace(saved);
        cluster.heal_but_for(&[6]);
        cluster.world.run_for(20 * SECOND);
        let writer = cluster.attach(&volume, 0);
        writer.write(0..1);
        let late = cluster.attach(&volume, 1);
        writer.write(0..1);
        assert_ne!(late.try_write(0..1), Outcome::Done, "seed {seed}");
    }
}

/// The lookup names an epoch that is then lost, and the owner in that epoch never answers. The next is lower in about half
/// of the seeds.
#[test]
fn a_handshake_that_was_to_tell_the_owner_of_a_lost_epoch_ends() {
    weir_sim::give_word_in_advance();
    for seed in 0..8 {
        let cluster =
            Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, gateways: 3, ..Shape::roomy(7) });
        let volume = replicated(&cluster, 2, 8);
        let writer = cluster.attach(&volume, 0);
        writer.write(0..8);
        cluster.process(Gateway(0)).crash();
        cluster.world.run_for(20 * SECOND);
        cluster.close_volumes();
        cluster.restart(Controller(0));
        cluster.world.run_for(20 * SECOND);
        let (saved, disks) = (cluster.stores[0].image(), [4, 5].map(|node| (node, cluster.image_of(node))));
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        let reader = cluster.attach(&volume, 2);
        reader.verify(0..1);
        reader.leave_write(7..8);
        cluster.world.run_for(100 * MILLISECOND);
        cluster.partition(Gateway(1), Gateway(2));
        let (host, address) = (cluster.world.host(), Gateway(1).nbd_address());
        let mut handshake = Box::pin(weir_nbd::Client::connect(&host, &address, "disk"));
        assert!(cluster.world.try_block_on(50 * MILLISECOND, &mut handshake).is_none());

        cluster.world.reset_connections("c0");
        [Controller(0), Node(6), Gateway(2)].into_iter().for_each(|it| cluster.process(it).lose_power());
        disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
        cluster.stores[0].replace(saved);
        cluster.heal_but_for(&[6]);
        // After 15 s the client would be let in without the right to write.
        let answer = cluster.world.try_block_on(14 * SECOND, handshake);
        assert!(matches!(answer, Some(Ok(_))), "seed {seed}");
        cluster.read_back(&volume, 1);
    }
}

/// The first gateway only forwards, and learns of the deletion from a list of clients.
fn with_a_lost_deletion() -> (Cluster, Rc<Volume>) {
    let shape = Shape { rebuild_after: 3600 * SECOND, keep_deleted: 3600 * SECOND, ..Shape::roomy(4) };
    let cluster = Cluster::new(0, shape);
    let volume = replicated(&cluster, 2, 8);
    let guests = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
    guests[1].write(0..8);
    guests[0].verify(0..8);
    let id = cluster.report_on(&volume).info.id;
    cluster.world.run_for(30 * SECOND);
    (0..4).for_each(|node| cut_off(&cluster, Node(node)));
    let delete = DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() };
    assert_ne!(cluster.try_ask(&delete), Some(Ok(())));
    cluster.tell(ListClients { volumes: vec![id] });
    cluster.world.run_for(3 * SECOND);
    lose_the_store(&cluster, &[]);
    drop(guests);
    (cluster, volume)
}

#[test]
fn a_volume_whose_deletion_was_lost_is_served_once_its_clients_have_paused() {
    let (cluster, volume) = with_a_lost_deletion();
    cluster.world.run_for(15 * SECOND);
    (0..2).for_each(|gateway| assert!(is_read_within(&cluster, &volume, gateway, 60 * SECOND)));
}

#[test]
fn a_volume_whose_deletion_was_lost_is_served_to_a_client_that_keeps_trying() {
    for gateway in 0..2 {
        let (cluster, volume) = with_a_lost_deletion();
        assert!(is_read_within(&cluster, &volume, gateway, 60 * SECOND), "g{gateway} drops its clients");
    }
}

/// The second term has too few promises to ship anything, so nothing recovers the store after it.
#[test]
fn what_a_repair_has_built_is_deleted_if_the_store_goes_back_only_to_what_was_saved() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 2000);
    cluster.attach(&volume, 0).fill(2000);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    let saved = cluster.stores[0].image();
    (0..2).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.restart(Controller(0));
    cluster.wait_until("a repair", || cluster.status().counters.pieces_rebuilt > 0);
    cluster.black_out();
    cluster.stores[0].replace(saved);
    cluster.heal();
    cluster.read_back(&volume, 0);
    cluster.world.run_for(30 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().all(|it| it.code != WarningCode::UnrecordedPieces), "pieces are kept");
}

#[test]
fn a_volume_whose_growth_is_not_saved_takes_a_new_reader() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) });
    let volume = replicated(&cluster, 2, 256);
    cluster.world.run_for(30 * SECOND);
    (0..3).for_each(|node| cut_off(&cluster, Node(node)));
    let grow = GrowVolume { name: "disk".into(), size_bytes: 2 << 20, seen: Default::default() };
    assert_eq!(cluster.try_ask(&grow), None);
    assert!(cluster.try_attach(&volume, 0, 60 * SECOND).is_some(), "the volume takes no client");
    assert!(is_read_within(&cluster, &volume, 1, 60 * SECOND));
    assert_eq!(crate::plain_client(&cluster, 0, "disk").size_bytes(), 1 << 20);
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    let grown = crate::plain_client(&cluster, 0, "disk");
    assert_eq!(grown.size_bytes(), 2 << 20);
    cluster.wait("a read of the new part", grown.read(1 << 20, 4096)).unwrap();
}

#[test]
fn a_confirmed_growth_is_never_hidden_by_a_later_one_that_is_not_saved() {
    for later_by in [20, 50, 100, 200, 400, 800].map(std::time::Duration::from_micros) {
        let cluster = Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) });
        let volume = replicated(&cluster, 2, 256);
        cluster.world.run_for(30 * SECOND);
        let grow = |size_bytes| GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() };
        let controllers =
            weir_wire::Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
        cluster.wait("a connection", controllers.call(&weir_commands::admin::ListVolumes));
        let (first, later) = (grow(2 << 20), grow(3 << 20));
        let mut first = Box::pin(controllers.call(&first));
        let answer = cluster.world.try_block_on(later_by, &mut first);
        cluster.tell(later);
        answer.unwrap_or_else(|| cluster.wait("the first growth", first)).unwrap();
        (0..3).for_each(|node| cut_off(&cluster, Node(node)));
        if cluster.try_attach(&volume, 0, 60 * SECOND).is_some() {
            assert!(crate::plain_client(&cluster, 0, "disk").size_bytes() >= 2 << 20, "{later_by:?}");
        }
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        assert_eq!(crate::plain_client(&cluster, 0, "disk").size_bytes(), 3 << 20);
    }
}

again_at_a_word! {
    a_gateway_that_forwarded_under_a_lost_epoch_lets_no_late_write_land,
    a_handshake_that_was_to_tell_the_owner_of_a_lost_epoch_ends,
    an_owner_gives_up_a_repair_that_was_lost_with_the_store,
}

#[test]
fn a_client_that_was_let_in_while_the_leader_ran_ahead_keeps_its_volume_after_the_store_is_lost() {
    for (is_cut_off, says_goodbye) in [(false, false), (true, false), (false, true)] {
        let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
        replicated(&cluster, 2, 64);
        cluster.world.run_for(10 * SECOND);
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        let mut client = Some(crate::plain_client(&cluster, 0, "disk"));
        client.take_if(|_| is_cut_off).inspect(weir_nbd::Client::close);
        cluster.world.run_for(SECOND);
        lose_the_store(&cluster, &[]);
        cluster.world.run_for(20 * SECOND);
        client.take_if(|_| says_goodbye);
        let deletion = DeleteVolumes { names: vec!["disk".into()], force: false, seen: Default::default() };
        assert_eq!(cluster.ask(&deletion).is_ok(), says_goodbye, "cut off: {is_cut_off}");
    }
}

/// Nothing but the store and the gateway could know of it.
#[test]
fn a_new_client_reads_only_once_the_leader_reaches_recorders_again() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 64);
    let owner = cluster.attach(&volume, 0);
    owner.write(1..2);
    cluster.world.run_for(10 * SECOND);
    (0..4).for_each(|node| cut_off(&cluster, Node(node)));
    let client = crate::plain_client(&cluster, 0, "disk");
    let mut read = Box::pin(client.read(0, 4096));
    assert!(cluster.world.try_block_on(20 * SECOND, &mut read).is_none());
    cluster.heal();
    cluster.wait("the read", read).unwrap();
}
