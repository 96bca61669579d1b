//! The metadata store is erased, goes back or is restored, and the controller recovers it from the nodes' copies.

use std::rc::Rc;

use weir_commands::admin::{DismissObjection, EvictClients, ListClients, ListVolumes};
use weir_commands::names::PurgeVolumes;
use weir_commands::recovery::{AcceptLoss, RecoverMetadata, Recovery};
use weir_commands::snapshots::{DeleteSnapshots, FindSnapshots, ListSnapshots};
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{ClusterVersion, Gate};
use weir_metastore::MemoryStore;
use weir_metastore::store::Image;
use weir_rpc::{Addressee, Link};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::control::{FindAttachment, ListNames};
use weir_wire::recorder::{Canvass, Label, RecorderError};
use weir_wire::types::NodeState;
use weir_wire::types::writers::{AttachmentId, Whom};

use crate::{MILLISECOND, SECOND, copies, cut_off, is_read_within, plain_client, replicated};

fn gate() -> Gate<10> {
    Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap()
}

pub fn patient(nodes: usize) -> Shape {
    Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(nodes) }
}

fn written(cluster: &Cluster, copies: u8) -> Rc<Volume> {
    let volume = replicated(cluster, copies, 8);
    cluster.attach(&volume, 0).write(0..8);
    volume
}

pub fn recover(cluster: &Cluster, without: &[usize]) -> Recovery {
    let without = without.iter().map(|&node| Node(node).to_string()).collect();
    cluster.ask(&RecoverMetadata { gate: gate(), without })
}

fn warns(cluster: &Cluster, code: WarningCode) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.code == code)
}

pub fn label_on(cluster: &Cluster, node: usize) -> Option<Label> {
    let link = Link::new(&cluster.world.host(), &Node(node).address());
    let link = link.meant_for(Addressee::node_of_any_cell(&Node(node).to_string()));
    cluster.wait("an answer", link.call(&Canvass { gate: gate(), mandate: None })).ok()?.ok()?.kept.label
}

/// Returns the nodes whose copies are up to date, in a cell that is at rest.
pub fn recorders(cluster: &Cluster) -> Vec<usize> {
    let ranks = Vec::from_iter((0..cluster.shape.nodes()).map(|node| Some(label_on(cluster, node)?.rank())));
    (0..ranks.len())
        .filter(|&node| ranks[node].is_some() && Some(&ranks[node]) == ranks.iter().max())
        .collect()
}

pub fn erase_in_a_blackout(cluster: &Cluster, away: &[usize]) {
    cluster.black_out();
    cluster.stores[0].replace(Image::default());
    cluster.heal_but_for(away);
}

#[test]
fn an_empty_older_or_restored_store_is_caught_up_unaided() {
    for seed in 0..18 {
        let cluster =
            Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy([4, 7, 10][seed as usize / 6]) });
        let volume = replicated(&cluster, 2, 400);
        cluster.attach(&volume, 0).write(0..400);
        let old = cluster.stores[0].image();
        let late = cluster.create_volume("late", 8, copies(2), false);
        cluster.attach(&late, 1).write(0..8);
        let snapshot = cluster.snapshot(&late, "one");
        (0..4).for_each(|_| cluster.attach(&volume, 0).write(0..400));
        cluster.world.run_for(20 * SECOND);
        let wrong = [Image::default(), old.clone(), cluster.restored_from(old)];
        cluster.attach(&volume, 0).write(0..50);

        match seed % 2 {
            0 => cluster.black_out(),
            _ => cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power()),
        }
        cluster.stores[0].replace(wrong[seed as usize % 3].clone());
        cluster.heal();
        assert!(is_read_within(&cluster, &late, 1, 20 * SECOND), "seed {seed}");
        cluster.read_back(&volume, 1);
        cluster.verify_snapshot(&snapshot, 0);
        cluster.attach(&volume, 0).write(0..400);
        cluster.settle();
        assert_eq!((recover(&cluster, &[]), cluster.status().warnings), (Recovery::Whole, Vec::new()));
    }
}

#[test]
fn an_old_store_is_recovered_from_nodes_whose_disks_have_been_replaced_since() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        let volume = written(&cluster, 3);
        let old = cluster.stores[0].image();
        for node in 0..5 {
            cluster.destroy(node);
            cluster.heal();
            cluster.world.run_for(20 * SECOND);
            cluster.settle();
        }
        cluster.attach(&volume, 1).write(0..8);
        cluster.black_out();
        cluster.stores[0].replace(if seed % 2 == 0 { old } else { cluster.restored_from(old) });
        cluster.heal();
        assert!(
            is_read_within(&cluster, &volume, 0, 15 * SECOND),
            "seed {seed}: {:?}",
            recover(&cluster, &[])
        );
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn an_old_store_is_recovered_from_a_node_whose_newer_disks_are_mounted_late() {
    let cluster = Cluster::new(1, patient(3));
    let volume = written(&cluster, 2);
    let old = cluster.stores[0].image();
    cluster.destroy(2);
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.heal_but_for(&[2]);
    cluster.drives_of(2, "").iter().for_each(|drive| drive.unmount());
    cluster.ensure_running(Node(2));
    cluster.world.run_for(10 * SECOND);
    cluster.heal();
    assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND), "{:?}", recover(&cluster, &[]));
}

/// The restored store has other disks on record for it, and the leader has just found it silent.
#[test]
fn a_recorder_that_restarts_as_a_recovery_begins_keeps_its_disks_open_for_that() {
    for step in 0..10 {
        let cluster = Cluster::new(step.into(), patient(3));
        let volume = written(&cluster, 2);
        let old = cluster.stores[0].image();
        cluster.destroy(2);
        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        cluster.settle();
        cluster.black_out();
        cluster.stores[0].replace(cluster.restored_from(old));
        cluster.heal_but_for(&[0, 2]);
        cluster.world.run_for(2 * SECOND);
        cluster.ensure_running(Node(2));
        cluster.world.run_for(2 * SECOND);
        cluster.process(Node(2)).crash();
        cluster.world.run_for(2 * SECOND + step * 23 * MILLISECOND);
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND), "{:?}", recover(&cluster, &[]));
    }
}

#[test]
fn a_leader_that_is_cut_off_from_its_store_does_not_hold_up_the_recovery_until_it_resigns() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..patient(5) });
    let volume = written(&cluster, 3);
    let leader = cluster.active_controller().to_string();
    cluster.stores[0].set_faults(|faults| _ = faults.cut_off.insert(leader));
    cluster.stores[0].replace(Image::default());
    assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND));
}

#[test]
fn a_guest_keeps_its_connection_while_an_erased_store_is_recovered() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(5) });
    let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
    for _ in 0..3 {
        guest.write(0..8);
        cluster.stores[0].replace(Image::default());
        cluster.world.run_for(15 * SECOND);
        guest.verify(0..8);
    }
}

#[test]
fn an_erased_store_answers_no_call_about_volumes_that_it_never_had() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let snapshot = cluster.snapshot(&written(&cluster, 3), "one");
    let find = FindSnapshots { names: vec![snapshot.name.clone()] };
    let report = cluster.ask(&find).unwrap().remove(0);
    let (volumes, delete) =
        (vec![report.volume], DeleteSnapshots { snapshots: vec![report.info.id], force: true });
    erase_in_a_blackout(&cluster, &[0, 1, 2, 3, 4]);
    cluster.world.run_for(10 * SECOND);
    let answered = [
        cluster.try_ask(&delete).is_some(),
        cluster.try_ask(&PurgeVolumes { volumes: volumes.clone() }).is_some(),
        cluster.try_ask(&ListClients { volumes: volumes.clone() }).is_some(),
        cluster.try_ask(&EvictClients { volumes, whom: Whom::Connections(Vec::new()) }).is_some(),
    ];
    assert_eq!(answered, [false; 4]);
    cluster.heal();
    assert_eq!(cluster.ask(&delete), Ok(()));
    assert!(cluster.ask(&find).is_err());
}

#[test]
fn an_erased_store_denies_no_attachment_although_the_controllers_have_forgotten_too() {
    weir_sim::give_word_in_advance();
    for blank_nodes in [0, 2] {
        let cluster = Cluster::new(1, patient(8));
        written(&cluster, 3);
        cluster.world.run_for(30 * SECOND);
        let link = Link::new(&cluster.world.host(), &Controller(0).address());
        let is_denied = || {
            let answer = cluster
                .world
                .try_block_on(SECOND, link.call(&FindAttachment { attachment: AttachmentId(1) }));
            matches!(answer, Some(Ok(Ok(None))))
        };
        assert!(is_denied());
        (0..blank_nodes).for_each(|node| cluster.destroy(node));
        cluster.erase_controllers_disks();
        erase_in_a_blackout(&cluster, &Vec::from_iter(blank_nodes..8));
        for _ in 0..10 {
            cluster.world.run_for(SECOND);
            assert!(!is_denied());
        }
        cluster.heal();
        cluster.wait_until("an answer", is_denied);
    }
}

#[test]
fn what_a_repair_has_built_while_nothing_could_be_saved_is_deleted_after_a_recovery() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape::roomy(7));
    let volume = replicated(&cluster, 2, 2000);
    // With this, the cell does not wait for two recorders after a blackout.
    let other = cluster.create_volume("other", 8, copies(3), false);
    cluster.attach(&volume, 0).fill(2000);
    cluster.close_volumes();
    cluster.world.run_for(10 * SECOND);
    (0..5).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.wait_until("a repair", || cluster.status().counters.pieces_rebuilt > 0);
    erase_in_a_blackout(&cluster, &[5, 6]);
    cluster.wait_until("the recovery", || recover(&cluster, &[]) == Recovery::Whole);
    cluster.heal();
    cluster.read_back(&volume, 0);
    [volume, other].iter().for_each(|volume| cluster.delete_volume(volume));
    cluster.check_nothing_is_left();
}

#[test]
fn what_a_repair_has_built_between_two_recoveries_is_deleted() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 2000);
    // With this, the cell does not wait for two recorders.
    let other = cluster.create_volume("other", 8, copies(3), false);
    cluster.attach(&volume, 0).fill(2000);
    cluster.close_volumes();
    cluster.world.run_for(10 * SECOND);
    // Two recorders are enough to recover the store, and too few to save that.
    (0..2).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(Image::default());
    cluster.ensure_running(Controller(0));
    cluster.wait_until("a repair", || cluster.status().counters.pieces_rebuilt > 0);
    erase_in_a_blackout(&cluster, &[]);
    cluster.read_back(&volume, 0);
    cluster.world.run_for(30 * SECOND);
    assert!(!warns(&cluster, WarningCode::UnrecordedPieces), "pieces are kept");
    [volume, other].iter().for_each(|volume| cluster.delete_volume(volume));
    cluster.check_nothing_is_left();
}

#[test]
fn a_store_from_before_the_upgrade_is_caught_up() {
    for seed in 0..4 {
        let cluster = Cluster::before_upgrade(seed, Shape::roomy(9));
        let volume = written(&cluster, 3);
        let old = cluster.stores[0].image();
        cluster.finish_upgrade();
        cluster.world.run_for(5 * SECOND);
        cluster.attach(&volume, 1).write(0..8);
        cluster.black_out();
        cluster.stores[0].replace(if seed % 2 == 0 { old } else { cluster.restored_from(old) });
        cluster.heal();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn recovery_waits_for_enough_recorders_and_names_them() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, patient(7));
    let volume = written(&cluster, 3);
    erase_in_a_blackout(&cluster, &[1, 3, 5]);
    assert!(!is_read_within(&cluster, &volume, 0, 60 * SECOND));
    assert_eq!(recover(&cluster, &[]), Recovery::WaitingFor(["n1", "n3", "n5"].map(String::from).into()));
    assert!(warns(&cluster, WarningCode::StoreRecovering));
    cluster.ensure_running(Node(3));
    cluster.wait_until("the recovery", || recover(&cluster, &[]) == Recovery::Whole);
    cluster.heal();
    cluster.read_back(&volume, 0);
}

#[test]
fn a_recovery_that_is_interrupted_at_any_moment_is_taken_up_again() {
    let cluster = Cluster::new(1, patient(4));
    let volume = written(&cluster, 2);
    cluster.stores[0].set_faults(|faults| faults.latency = 20 * MILLISECOND);
    for step in 0..60 {
        cluster.black_out();
        cluster.stores[0].replace(Image::default());
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(SECOND + step * 10 * MILLISECOND);
        cluster.restart(Controller(0));
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn recorders_that_die_one_after_another_are_replaced_and_do_not_mislead_when_they_boot_first() {
    let cluster = Cluster::new(1, Shape::roomy(15));
    let volume = written(&cluster, 3);
    cluster.world.run_for(30 * SECOND);
    let first = recorders(&cluster);
    assert_eq!(first.len(), 7);
    for &node in &first {
        cluster.process(Node(node)).lose_power();
        cluster.world.run_for(20 * SECOND);
        cluster.attach(&volume, 0).write(0..8);
    }
    erase_in_a_blackout(&cluster, &Vec::from_iter((0..15).filter(|node| !first.contains(node))));
    assert!(!is_read_within(&cluster, &volume, 0, 60 * SECOND));
    cluster.heal_but_for(&first);
    cluster.read_back(&volume, 0);
}

#[test]
fn copies_that_are_lost_with_their_flash_are_made_again() {
    let cluster = Cluster::new(1, Shape { has_spare_flash: true, ..Shape::roomy(4) });
    let volume = written(&cluster, 2);
    cluster.world.run_for(30 * SECOND);
    for node in 0..4 {
        cluster.drives_of(node, "flash").iter().for_each(|drive| drive.fail());
        cluster.world.run_for(30 * SECOND);
    }
    cluster.stores[0].replace(Image::default());
    cluster.world.run_for(10 * SECOND);
    cluster.read_back(&volume, 1);
}

#[test]
fn a_copy_stays_short_however_much_changes() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 16, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 400);
    let (guest, mut seen) = (cluster.attach(&volume, 0), Vec::new());
    while seen.len() < 3 {
        guest.write(0..400);
        let label = label_on(&cluster, 0).unwrap();
        assert!(label.bytes < 512 << 10);
        seen.push(label.copy);
        seen.dedup();
    }
    erase_in_a_blackout(&cluster, &[]);
    cluster.read_back(&volume, 1);
}

/// The owner goes on writing to the extents that it has, while the store alone learns that they are sealed.
#[test]
fn writes_that_are_acknowledged_while_the_leader_runs_ahead_outlast_the_store() {
    let mut acknowledged = 0;
    for seed in 0..12 {
        let cluster = Cluster::new(seed, patient(7));
        let volume = replicated(&cluster, 2, 64);
        let guest = cluster.attach(&volume, 0);
        (0..4).for_each(|_| guest.write(0..64));
        let open = Vec::from_iter(cluster.extents().into_iter().rev().take(2).flat_map(|it| it.nodes));
        (0..7)
            .map(Node)
            .filter(|node| !open.contains(&node.to_string()))
            .take(3)
            .for_each(|it| cut_off(&cluster, it));
        for block in 0..64 {
            let is_ahead = warns(&cluster, WarningCode::ChangesUnsaved);
            match cluster.world.try_block_on(SECOND, guest.begin_write(block..block + 1)) {
                Some(Outcome::Done) => acknowledged += u32::from(is_ahead),
                _ => break,
            }
            cluster.world.run_for(100 * MILLISECOND);
        }
        cluster.world.run_for(30 * SECOND);
        erase_in_a_blackout(&cluster, &[]);
        cluster.read_back(&volume, 1);
    }
    assert!(acknowledged > 0);
}

#[test]
fn a_reader_that_got_its_volume_while_the_leader_ran_ahead_sees_nothing_stale_after_a_rollback() {
    for seed in 0..12 {
        let cluster = Cluster::new(seed, patient(7));
        let volume = replicated(&cluster, 3, 8);
        let writer = cluster.attach(&volume, 0);
        writer.write(0..8);
        cluster.world.run_for(30 * SECOND);
        let (old, homes) = (cluster.stores[0].image(), cluster.first_extent_nodes());
        (0..7).filter(|node| !homes.contains(node)).take(3).for_each(|node| cut_off(&cluster, Node(node)));
        cut_off(&cluster, Gateway(0));
        let reader = cluster.attach(&volume, 1);
        reader.verify(0..8);

        cluster.process(Controller(0)).lose_power();
        cluster.stores[0].replace(old);
        cluster.heal();
        cut_off(&cluster, Gateway(1));
        cluster.world.try_block_on(seed as u32 * SECOND / 2, writer.begin_write(0..8));
        cluster.world.try_block_on(SECOND, reader.begin_read(0..8));
    }
}

/// The second controller has an empty store, a copy of the first, or a backup of it.
#[test]
fn of_two_live_stores_one_goes_on_and_no_write_is_lost() {
    for seed in 0..18 {
        let cluster = Cluster::new(seed, Shape { controllers: 2, ..patient([3, 5, 9][seed as usize / 6]) });
        let volume = written(&cluster, 2);
        let (first, old) = (cluster.active_controller(), cluster.stores[0].image());
        let second = cluster.shape.controllers_of(0).find(|&other| other != first).unwrap();
        cluster.process(second).crash();
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);

        let (other, store) = (cluster.world.start(&second.to_string()), MemoryStore::default());
        store.replace([Image::default(), old.clone(), cluster.restored_from(old)][seed as usize % 3].clone());
        let config = weir_controller::Config::new(other.name(), &second.address());
        let running = weir_controller::run(other.host(), config, store.connect(&other.host(), "other"));
        other.spawn(async move { drop(running.await) });
        match seed % 2 {
            0 => cluster.process(first).pause(),
            _ => (0..cluster.shape.nodes())
                .map(Node)
                .chain([second, Gateway(1)])
                .for_each(|it| cluster.partition(first, it)),
        }
        cluster.partition(Gateway(0), second);
        cluster.world.run_for(5 * SECOND);
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "seed {seed}");
        cluster.attach(&volume, 1).write(0..8);
        cluster.world.try_block_on(SECOND, guest.begin_read(0..8));

        cluster.world.heal();
        cluster.process(first).resume();
        cluster.world.try_block_on(10 * SECOND, guest.begin_write(0..4));
        for gateway in [0, 1, 0] {
            cluster.read_back(&volume, gateway);
            cluster.attach(&volume, gateway).write(0..8);
            cluster.world.run_for(10 * SECOND);
        }
        let ask = |it: weir_sim::Machine| {
            let (link, call) = (
                Link::new(&cluster.world.host(), &it.address()),
                RecoverMetadata { gate: gate(), without: Vec::new() },
            );
            cluster.wait("an answer", link.call(&call)).unwrap().unwrap()
        };
        assert_eq!([first, second].map(ask), [Recovery::LedElsewhere, Recovery::Whole], "seed {seed}");
    }
}

#[test]
fn twelve_nodes_in_four_domains_serve_after_a_blackout_without_two_that_hold_nothing() {
    weir_sim::give_word_in_advance();
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { nodes_per_machine: 3, ..patient(12) });
        let volume = written(&cluster, 3);
        cluster.stop_gateway(0);
        cluster.world.run_for(10 * SECOND);
        let homes = Vec::from_iter(cluster.extents().into_iter().flat_map(|extent| extent.nodes));
        let mut away = recorders(&cluster);
        away.retain(|&node| !homes.contains(&Node(node).to_string()));
        away.dedup_by_key(|node| *node / 3);
        away.truncate(2);
        erase_in_a_blackout(&cluster, &away);
        cluster.read_back(&volume, 0);
        cluster.attach(&volume, 0).write(0..8);
    }
}

#[test]
fn a_cell_of_three_waits_if_the_store_and_one_node_go_back_and_another_loses_its_copy() {
    let cluster = Cluster::new(1, patient(3));
    let volume = replicated(&cluster, 2, 8);
    cluster.process(Node(2)).lose_power();
    cluster.attach(&volume, 0).write(0..8);
    cluster.world.run_for(30 * SECOND);
    let (old, image) = (cluster.stores[0].image(), cluster.image_of(0));
    cluster.attach(&volume, 0).write(0..8);
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.roll_back(0, &image);
    cluster.destroy(1);
    cluster.heal();
    assert!(!is_read_within(&cluster, &volume, 1, 120 * SECOND));
    assert_eq!(recover(&cluster, &[]), Recovery::WaitingFor(vec!["n1".into()]));
}

#[test]
fn a_quorum_of_silent_recorders_is_not_left_out_of_a_whole_store_until_it_is_forgotten() {
    let cluster = Cluster::new(1, patient(7));
    written(&cluster, 2);
    let homes = Vec::from_iter(cluster.extents().into_iter().flat_map(|extent| extent.nodes));
    let mut silent = Vec::from_iter(0..7);
    silent.sort_by_key(|&node| homes.contains(&Node(node).to_string()));
    silent.truncate(5);
    silent.iter().for_each(|&node| cluster.process(Node(node)).pause());
    cluster.world.run_for(30 * SECOND);
    let answer = recover(&cluster, &silent);
    assert!(matches!(&answer, Recovery::Impossible(why) if why.contains("weir node forget")), "{answer:?}");
    silent.iter().for_each(|&node| crate::give_up(&cluster, node));
    cluster.wait_until("the recovery", || recover(&cluster, &silent) == Recovery::Whole);
}

#[test]
fn leaving_out_recorders_that_were_needed_puts_the_volumes_in_doubt_until_that_is_accepted() {
    for kind in 0..4 {
        let cluster = Cluster::new(1, patient(7));
        let volume = written(&cluster, 3);
        let old = cluster.stores[0].image();
        cluster.world.run_for(30 * SECOND);
        let homes = Vec::from_iter(cluster.extents().into_iter().flat_map(|extent| extent.nodes));
        let gone = Vec::from_iter((0..7).filter(|&node| !homes.contains(&Node(node).to_string())).take(3));
        cluster.black_out();
        let last = cluster.stores[0].image();
        let stores =
            [Image::default(), cluster.restored_from(old), cluster.restored_from(last.clone()), last];
        cluster.stores[0].replace(stores[kind].clone());
        cluster.heal_but_for(&gone);
        assert!(!is_read_within(&cluster, &volume, 0, 30 * SECOND));

        cluster.wait_until("the recovery", || recover(&cluster, &gone) == Recovery::Whole);
        assert!(warns(&cluster, WarningCode::LossAwaitsAcceptance));
        assert!(cluster.wait("a read", plain_client(&cluster, 0, "disk").read(0, 4096)).is_err());
        let id = cluster.report_on(&volume).info.id;
        cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, volume: id, request: 1 }).unwrap();
        cluster.world.run_for(15 * SECOND);
        cluster.read_back(&volume, 1);
        cluster.attach(&volume, 1).write(0..8);
    }
}

/// Its session is with the empty store, and its lookup is answered by the recovered one.
#[test]
fn a_gateway_whose_first_client_comes_before_any_node_has_called_an_erased_store_serves_the_recovered_one() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { controllers: 1, ..patient(4) });
        let volume = written(&cluster, 2);
        erase_in_a_blackout(&cluster, &[0, 1, 2, 3]);
        cluster.world.run_for(2 * SECOND);
        assert!(!is_read_within(&cluster, &volume, 0, 2 * SECOND));
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND), "seed {seed}");
    }
}

#[test]
fn an_erased_store_denies_no_snapshot_before_its_nodes_have_called() {
    for away in [&[][..], &[0, 1, 2, 3]] {
        let cluster = Cluster::new(1, patient(4));
        let find = FindSnapshots { names: vec![cluster.snapshot(&written(&cluster, 2), "one").name.clone()] };
        erase_in_a_blackout(&cluster, away);
        (0..50).for_each(|_| assert!(cluster.try_ask(&find).is_none_or(|found| found.is_ok())));
        cluster.heal();
        assert!(cluster.ask(&find).is_ok());
    }
}

/// Only the first two nodes run. They have lost their disks together with the store, and so have the controllers.
fn with_blank_nodes_on_an_erased_store() -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(1, patient(8));
    let volume = written(&cluster, 3);
    cluster.world.run_for(30 * SECOND);
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &Vec::from_iter(2..8));
    cluster.wait_until("the blank nodes to join", || cluster.status().nodes.len() == 2);
    cluster.world.run_for(10 * SECOND);
    (cluster, volume)
}

#[test]
fn an_erased_store_gives_no_empty_list_although_the_controllers_have_forgotten_too() {
    weir_sim::give_word_in_advance();
    let (cluster, _) = with_blank_nodes_on_an_erased_store();
    assert!(cluster.try_ask(&ListVolumes).is_none());
    assert!(cluster.try_ask(&ListNames).is_none() && warns(&cluster, WarningCode::CellNotBegun));
    assert!(cluster.try_ask(&ListSnapshots { volumes: Vec::new() }).is_none());
    cluster.heal();
    assert_eq!(cluster.ask(&ListNames), ["disk"]);
}

#[test]
fn an_erased_store_that_only_blank_nodes_have_joined_denies_no_volume_and_is_not_called_whole() {
    weir_sim::give_word_in_advance();
    let (cluster, volume) = with_blank_nodes_on_an_erased_store();
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let connected =
        cluster.world.try_block_on(5 * SECOND, weir_nbd::Client::connect(&host, &address, "disk"));
    assert!(connected.is_none());
    assert_eq!(recover(&cluster, &[]), Recovery::WaitingFor(Vec::new()));
    cluster.heal();
    assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND));
}

#[test]
fn blank_nodes_that_joined_an_erased_store_rejoin_the_recovered_one_as_any_blank_node_does() {
    weir_sim::give_word_in_advance();
    for restarts in [false, true] {
        let (cluster, volume) = with_blank_nodes_on_an_erased_store();
        (0..2).filter(|_| restarts).for_each(|node| cluster.restart(Node(node)));
        cluster.heal();
        cluster.world.run_for(60 * SECOND);
        assert!(!warns(&cluster, WarningCode::CallerTurnedAway), "the blank nodes are turned away");
        assert_eq!(cluster.status().nodes.iter().filter(|node| node.state == NodeState::Up).count(), 6);
        (0..2).for_each(|node| assert_eq!(cluster.rejoin(node, false), Ok(Vec::new())));
        cluster.settle();
        assert_eq!(cluster.status().nodes.iter().filter(|node| node.state == NodeState::Up).count(), 8);
        cluster.read_back(&volume, 1);
    }
}

/// The mounts of four nodes are late, and the other nodes are later still.
#[test]
fn an_erased_store_takes_no_volume_and_has_no_disk_formatted_while_a_controller_remembers_the_former_one() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..patient(8) });
        let volume = written(&cluster, 3);
        cluster.world.run_for(30 * SECOND);
        cluster.black_out();
        (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|drive| drive.unmount());
        erase_in_a_blackout(&cluster, &Vec::from_iter(0..8));
        (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|drive| drive.unmount());
        (0..4).for_each(|node| cluster.ensure_running(Node(node)));
        cluster.world.run_for(30 * SECOND);
        assert!(cluster.status().nodes.is_empty() && warns(&cluster, WarningCode::WrongStore));
        let create = CreateVolumes {
            request: 1,
            names: vec!["disk".into()],
            size_bytes: 1 << 20,
            policy: copies(2),
            shared: false,
            tenant: None,
            cell: None,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        assert_ne!(cluster.try_ask(&create), Some(Ok(())));
        cluster.heal();
        cluster.settle();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_cell_begins_anew_on_an_erased_store_once_the_former_one_is_dismissed() {
    let cluster = Cluster::new(1, patient(4));
    written(&cluster, 2);
    cluster.world.run_for(SECOND);
    (0..4).for_each(|node| cluster.destroy(node));
    erase_in_a_blackout(&cluster, &[]);
    cluster.world.run_for(10 * SECOND);
    let advice = cluster.status().warning(WarningCode::WrongStore).unwrap().message.clone();
    let name = advice.rsplit_once("dismiss ").unwrap().1.trim_end_matches(['`', '.']).into();
    assert_eq!(cluster.ask(&DismissObjection { gate: Gate::ALWAYS, name }), Ok(true));
    cluster.restart(Controller(0));
    cluster.wait_until("the nodes", || {
        cluster.status().nodes.iter().filter(|it| it.state == NodeState::Up).count() == 4
    });
    written(&cluster, 2);
}

/// The first leader keeps one recorder and a reader. The leader of a second store has the other two, and a writer.
#[test]
fn a_leader_that_is_left_with_one_of_three_recorders_lets_nobody_read_what_a_second_store_has_replaced() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape { controllers: 2, ..patient(3) });
    let volume = written(&cluster, 2);
    let first = cluster.active_controller();
    let second = cluster.shape.controllers_of(0).find(|&other| other != first).unwrap();
    cluster.process(second).crash();
    let reader = cluster.attach(&volume, 0);
    reader.verify(0..8);
    let kept = cluster.first_extent_nodes()[0];
    let others = (0..3).filter(|&node| node != kept).map(Node).chain([second, Gateway(1)]);
    for other in others {
        [first, Node(kept), Gateway(0)].into_iter().for_each(|it| cluster.partition(it, other));
    }
    let (other, store) = (cluster.world.start(&second.to_string()), MemoryStore::default());
    let mut config = weir_controller::Config::new(other.name(), &second.address());
    config.after_blackout = cluster.shape.after_blackout;
    let running = weir_controller::run(other.host(), config, store.connect(&other.host(), "other"));
    other.spawn(async move { drop(running.await) });
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.world.try_block_on(5 * SECOND, reader.begin_read(0..8)), None);
    assert!(is_read_within(&cluster, &volume, 1, 60 * SECOND));
}

#[test]
fn a_store_that_is_erased_as_soon_as_the_upgrade_is_finished_is_recovered() {
    let cluster = Cluster::before_upgrade(1, patient(5));
    let volume = written(&cluster, 3);
    cluster.finish_upgrade();
    erase_in_a_blackout(&cluster, &[]);
    assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND));
}

#[test]
fn a_gateway_whose_client_waits_through_the_recovery_does_not_keep_to_the_store_that_blank_nodes_joined() {
    weir_sim::give_word_in_advance();
    for delay in 0..8 {
        let (cluster, volume) = with_blank_nodes_on_an_erased_store();
        let host = cluster.world.host();
        cluster.world.host().spawn(async move {
            loop {
                let _ = weir_nbd::Client::connect(&host, &Gateway(0).nbd_address(), "disk").await;
                host.sleep(100 * MILLISECOND).await;
            }
        });
        cluster.world.run_for(delay * 130 * MILLISECOND);
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 0, 60 * SECOND), "after {delay} delays");
    }
}

#[test]
fn a_node_that_has_closed_its_disks_says_at_once_that_it_can_show_no_copy() {
    weir_sim::give_word_in_advance();
    let (cluster, _) = with_blank_nodes_on_an_erased_store();
    (2..8).for_each(|node| cluster.ensure_running(Node(node)));
    let link =
        Link::new(&cluster.world.host(), &Node(0).address()).meant_for(Addressee::node_of_any_cell("n0"));
    let answers = Vec::from_iter((0..100).map(|_| {
        cluster.world.run_for(100 * MILLISECOND);
        let canvass = link.call(&Canvass { gate: gate(), mandate: None });
        cluster.world.try_block_on(SECOND / 2, canvass).expect("it answers").unwrap().err()
    }));
    assert!(answers.contains(&Some(RecorderError::NoDisk)));
}

again_at_a_word! {
    a_gateway_whose_client_waits_through_the_recovery_does_not_keep_to_the_store_that_blank_nodes_joined,
    a_leader_that_is_left_with_one_of_three_recorders_lets_nobody_read_what_a_second_store_has_replaced,
    a_node_that_has_closed_its_disks_says_at_once_that_it_can_show_no_copy,
    an_erased_store_denies_no_attachment_although_the_controllers_have_forgotten_too,
    an_erased_store_gives_no_empty_list_although_the_controllers_have_forgotten_too,
    an_erased_store_that_only_blank_nodes_have_joined_denies_no_volume_and_is_not_called_whole,
    blank_nodes_that_joined_an_erased_store_rejoin_the_recovered_one_as_any_blank_node_does,
    twelve_nodes_in_four_domains_serve_after_a_blackout_without_two_that_hold_nothing,
    what_a_repair_has_built_between_two_recoveries_is_deleted,
    what_a_repair_has_built_while_nothing_could_be_saved_is_deleted_after_a_recovery,
}
