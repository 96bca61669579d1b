//! Each of these runs looks, to all that takes part in it, like a harmless one, so the cell must wait for whoever could tell.
//! `journal/bugs/look-alikes.md` names the other run.

use std::collections::BTreeMap;

use weir_commands::admin::ListVolumes;
use weir_commands::recovery::{AcceptLoss, RecoverMetadata, Recovery};
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::Gate;
use weir_nbd::Client;
use weir_sim::Machine::{self, Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::WarningCode;
use weir_wire::recorder::Remembered;

use super::recovery::{erase_in_a_blackout, patient, recover};
use crate::{SECOND, give_up, is_read_within, plain_client, replicated};

const OLD: u8 = 1;
const NEW: u8 = 2;

fn write(cluster: &Cluster, client: &Client, byte: u8) {
    cluster.wait("a write", client.write(0, vec![byte; 4096].into())).unwrap();
}

/// Returns a cell of five nodes, and the client that has written its volume through the first gateway.
fn written(controllers: usize, copies: u8) -> (Cluster, Client) {
    written_in(1, controllers, copies)
}

fn written_in(seed: u64, controllers: usize, copies: u8) -> (Cluster, Client) {
    let cluster = Cluster::new(
        seed,
        Shape { controllers, rebuild_after: 3600 * SECOND, ..Shape::of_mebibytes(&[128; 5]) },
    );
    replicated(&cluster, copies, 256);
    let client = plain_client(&cluster, 0, "disk");
    write(&cluster, &client, OLD);
    cluster.world.run_for(30 * SECOND);
    (cluster, client)
}

/// Returns what a new client of the second gateway reads, if anything.
fn first_byte(cluster: &Cluster) -> Option<u8> {
    let (host, address) = (cluster.world.host(), Gateway(1).nbd_address());
    let read = async { Client::connect(&host, &address, "disk").await.ok()?.read(0, 4096).await.ok() };
    Some(cluster.world.try_block_on(60 * SECOND, read)??[0])
}

fn accept_loss(cluster: &Cluster) {
    let accept = AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: cluster.volumes()[0].info.id };
    cluster.ask(&accept).unwrap();
}

fn assert_reads_nothing_older(cluster: &Cluster, client: &Client) {
    let read = cluster.world.try_block_on(60 * SECOND, client.read(0, 4096)).and_then(Result::ok);
    assert!(read.is_none_or(|bytes| bytes[0] == NEW), "older bytes are served");
}

/// Three of five nodes save a write. Two of those go back with the store in a blackout, and all is left stopped.
/// Returns what the controllers remembered before the write too.
fn two_of_five_gone_back(controllers: usize, copies: u8) -> (Cluster, BTreeMap<usize, Remembered>) {
    // If every copy of the write went back, that would be beyond the tolerance.
    let third_has_the_write = |cluster: &Cluster| {
        let mut disks = cluster.drives_of(2, "").into_iter().map(|it| it.read(0, it.size_bytes() as usize));
        disks.any(|bytes| bytes.chunks(512).any(|sector| sector == [NEW; 512]))
    };
    let mut scenes = (1..10).map(|seed| go_back_after_a_write(written_in(seed, controllers, copies)));
    scenes.find(|(cluster, _)| third_has_the_write(cluster)).expect("some placement uses the third node")
}

fn go_back_after_a_write((cluster, client): (Cluster, Client)) -> (Cluster, BTreeMap<usize, Remembered>) {
    cluster.slow_controllers_disks(SECOND / 10);
    (3..5).for_each(|node| cluster.process(Node(node)).lose_power());
    let (store, disks) = (cluster.stores[0].image(), [0, 1].map(|node| (node, cluster.image_of(node))));
    let remembered = cluster.controllers_disks().clone();
    write(&cluster, &client, NEW);
    cluster.black_out();
    cluster.stores[0].replace(store);
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    (cluster, remembered)
}

fn assert_serves_nothing_older_without(cluster: &Cluster, late: &[usize]) {
    cluster.heal_but_for(late);
    cluster.world.run_for(SECOND);
    let first = first_byte(cluster);
    assert_ne!(first, Some(OLD), "older bytes are served");
    assert!(first.is_none_or(|it| it == NEW), "{first:?} is served");
}

fn assert_goes_on_with_the_newer_bytes_once_it_has(cluster: &Cluster, late: usize) {
    assert_eq!(cluster.advised_word(), Some(vec![Node(late).to_string()]), "{:?}", cluster.status().warnings);
    cluster.heal();
    assert_eq!(first_byte(cluster), Some(NEW));
}

/// Those two kept running, and know nothing of the write.
#[test]
fn no_older_bytes_are_served_if_the_two_nodes_that_missed_the_write_were_only_frozen() {
    let (cluster, client) = written(1, 2);
    (3..5).for_each(|node| cluster.process(Node(node)).pause());
    let (store, disks) = (cluster.stores[0].image(), [0, 1].map(|node| (node, cluster.image_of(node))));
    let remembered = cluster.controllers_disks().clone();
    write(&cluster, &client, NEW);
    for machine in cluster.shape.machines().into_iter().filter(|it| !matches!(it, Node(3 | 4))) {
        cluster.process(machine).lose_power();
    }
    cluster.stores[0].replace(store);
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    *cluster.controllers_disks() = remembered;
    assert_serves_nothing_older_without(&cluster, &[2]);
}

#[test]
fn no_older_bytes_are_served_if_two_of_five_nodes_go_back_with_the_store_and_a_third_is_late() {
    let (cluster, _) = two_of_five_gone_back(1, 2);
    assert_serves_nothing_older_without(&cluster, &[2]);
    cluster.heal();
    assert_eq!(first_byte(&cluster), Some(NEW));
}

/// With the store erased, the node even joins it on the disks beneath its mounts.
#[test]
fn no_older_bytes_are_served_if_the_only_node_that_has_not_gone_back_starts_before_its_mounts() {
    for is_erased in [false, true] {
        let (cluster, client) = written(1, 2);
        drop(client);
        cluster.close_volumes();
        cluster.black_out();
        let (store, remembered) = (cluster.stores[0].image(), cluster.controllers_disks().clone());
        let images = Vec::from_iter((0..5).map(|node| cluster.image_of(node)));
        cluster.heal();
        write(&cluster, &plain_client(&cluster, 0, "disk"), NEW);
        let late: usize = cluster.extents().pop().unwrap().nodes[0][1..].parse().unwrap();

        cluster.black_out();
        (0..5).filter(|&node| node != late).for_each(|node| cluster.roll_back(node, &images[node]));
        let paths = cluster.disks[late].all().into_iter().map(|(path, _)| path);
        let hidden = Vec::from_iter(paths.map(|path| (cluster.disks[late].cover(&path), path)));
        if is_erased {
            cluster.stores[0].replace(Default::default());
            cluster.erase_controllers_disks();
        } else {
            cluster.stores[0].replace(store);
            *cluster.controllers_disks() = remembered;
        }
        [Controller(0), Node(late)].into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(5 * SECOND);
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        assert_eq!(first_byte(&cluster), None, "erased: {is_erased}");

        cluster.process(Node(late)).lose_power();
        hidden.into_iter().for_each(|(drive, path)| cluster.disks[late].uncover(&path, drive));
        assert_goes_on_with_the_newer_bytes_once_it_has(&cluster, late);
    }
}

#[test]
fn a_state_directory_that_hangs_holds_up_no_write() {
    let (cluster, client) = written(1, 2);
    cluster.slow_controllers_disks(3600 * SECOND);
    write(&cluster, &client, NEW);
    assert_eq!(first_byte(&cluster), Some(NEW));
}

#[test]
fn standbys_learn_what_has_been_saved() {
    let (cluster, _client) = written(3, 2);
    let remembered = || cluster.controllers_disks().clone().into_values().map(|it| Some(it.saved?.revision));
    let newest = remembered().max().unwrap();
    cluster.world.run_for(SECOND);
    assert!(newest.is_some() && remembered().all(|revision| revision >= newest));
}

#[test]
fn any_one_controller_that_remembers_the_write_exposes_that_store() {
    for witness in 0..3 {
        let (cluster, old) = two_of_five_gone_back(3, 3);
        let newest = std::mem::replace(&mut *cluster.controllers_disks(), old).into_values();
        let newest = newest.max_by_key(|it| it.saved.unwrap().revision).unwrap();
        cluster.controllers_disks().insert(witness, newest);
        assert_serves_nothing_older_without(&cluster, &[2]);
        cluster.heal();
        assert_eq!(first_byte(&cluster), Some(NEW), "{:?}", cluster.status().warnings);
    }
}

#[test]
fn a_controller_s_objection_is_given_up_as_the_recovery_advises_and_leaves_the_volume_in_doubt() {
    let (cluster, _) = two_of_five_gone_back(3, 3);
    assert_serves_nothing_older_without(&cluster, &[2]);
    let advice = recover(&cluster, &[]).to_string();
    let without = advice.split_once("--without ").expect(&advice).1.split(',').map(String::from).collect();
    let call = RecoverMetadata { gate: Gate::early(), without };
    cluster.wait_until("the store to be used", || cluster.ask(&call) == Recovery::Whole);
    assert_eq!(first_byte(&cluster), None);
    accept_loss(&cluster);
    cluster.world.run_for(10 * SECOND);
    give_up(&cluster, 2);
    assert_eq!(first_byte(&cluster), Some(OLD));
}

#[test]
fn two_recorders_that_a_cell_of_two_copies_waits_for_can_be_given_up_and_leave_the_volume_in_doubt() {
    for is_erased in [false, true] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(6) });
        replicated(&cluster, 2, 256);
        cluster.world.run_for(30 * SECOND);
        cluster.black_out();
        if is_erased {
            cluster.stores[0].replace(Default::default());
        }
        cluster.heal_but_for(&[0, 1]);
        let recovers_without = |names: &[&str]| {
            let without = names.iter().map(|&name| name.into()).collect();
            let call = RecoverMetadata { gate: Gate::early(), without };
            (0..60).any(|_| {
                cluster.world.run_for(SECOND);
                cluster.ask(&call) == Recovery::Whole
            })
        };
        assert!(!recovers_without(&["n0"]), "a copy was given up that nobody has named");
        assert!(recovers_without(&["n0", "n1"]), "the recovery does not end");
        assert_eq!(first_byte(&cluster), None);
        accept_loss(&cluster);
        assert_eq!(first_byte(&cluster), Some(0));
    }
}

#[test]
fn no_older_bytes_are_served_if_the_controllers_state_goes_back_with_all_that() {
    let (cluster, old) = two_of_five_gone_back(1, 2);
    *cluster.controllers_disks() = old;
    assert_serves_nothing_older_without(&cluster, &[2]);
    assert_goes_on_with_the_newer_bytes_once_it_has(&cluster, 2);
}

/// This is the twin of a blackout that destroys two of five nodes.
#[test]
fn no_older_bytes_are_served_if_one_node_goes_back_with_the_controller_s_machine_and_two_are_late() {
    let cluster = Cluster::new(1, patient(5));
    replicated(&cluster, 3, 8);
    write(&cluster, &plain_client(&cluster, 0, "disk"), OLD);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    (3..5).for_each(|node| cluster.process(Node(node)).lose_power());
    let (store, disks) = (cluster.stores[0].image(), cluster.image_of(0));
    let remembered = cluster.controllers_disks().clone();
    write(&cluster, &plain_client(&cluster, 0, "disk"), NEW);
    cluster.black_out();
    cluster.stores[0].replace(store);
    cluster.roll_back(0, &disks);
    *cluster.controllers_disks() = remembered;
    assert_serves_nothing_older_without(&cluster, &[1, 2]);
}

#[test]
fn no_older_bytes_are_served_if_two_holders_of_a_dead_gateway_s_notes_go_back_and_the_third_is_late() {
    let (cluster, client) = written(1, 2);
    [Controller(0), Node(3), Node(4)].into_iter().for_each(|it| cluster.process(it).lose_power());
    let disks = [0, 1].map(|node| (node, cluster.image_of(node)));
    write(&cluster, &client, NEW);
    cluster.black_out();
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    cluster.heal_but_for(&[2]);
    cluster.world.run_for(SECOND);
    assert_eq!(first_byte(&cluster), None, "older bytes are served");
    assert_goes_on_with_the_newer_bytes_once_it_has(&cluster, 2);
}

#[test]
fn no_older_bytes_are_served_if_two_copies_of_a_write_go_back_and_the_third_is_away_until_it_is_lost() {
    let cluster = Cluster::new(1, Shape::roomy(7));
    replicated(&cluster, 3, 8);
    let client = plain_client(&cluster, 0, "disk");
    write(&cluster, &client, OLD);
    let homes = cluster.first_extent_nodes();
    let disks = [0, 1].map(|nth| (homes[nth], cluster.image_of(homes[nth])));
    write(&cluster, &client, NEW);
    cluster.black_out();
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    assert_serves_nothing_older_without(&cluster, &homes[2..]);
    assert_goes_on_with_the_newer_bytes_once_it_has(&cluster, homes[2]);
}

/// Returns a client of the first gateway, which is cut off together with five of the seven recorders that have been forgotten.
fn stranded_with_a_forgotten_quorum() -> (Cluster, Client) {
    let cluster = Cluster::new(1, patient(10));
    replicated(&cluster, 3, 8);
    let stranded = plain_client(&cluster, 0, "disk");
    cluster.wait("a read", stranded.read(0, 4096)).unwrap();
    cluster.world.run_for(30 * SECOND);
    let quorum = Vec::from_iter(super::recovery::recorders(&cluster).into_iter().take(5));
    let is_stranded = |it: &Machine| *it == Gateway(0) || matches!(it, Node(node) if quorum.contains(node));
    let (some, others): (Vec<_>, Vec<_>) = cluster.shape.machines().into_iter().partition(is_stranded);
    some.iter().for_each(|&one| others.iter().for_each(|&other| cluster.partition(one, other)));
    cluster.world.run_for(20 * SECOND);
    quorum.iter().for_each(|&node| give_up(&cluster, node));
    cluster.world.run_for(20 * SECOND);
    // The stranded gateway may have used its credit.
    accept_loss(&cluster);
    (cluster, stranded)
}

#[test]
fn no_older_bytes_are_served_beside_a_quorum_of_recorders_that_is_forgotten_while_it_runs() {
    let (cluster, stranded) = stranded_with_a_forgotten_quorum();
    cluster.process(Controller(0)).lose_power();
    cluster.ensure_running(Controller(0));
    let (host, address) = (cluster.world.host(), Gateway(1).nbd_address());
    let try_to_write = async || {
        Client::connect(&host, &address, "disk").await.ok()?.write(0, vec![NEW; 4096].into()).await.ok()
    };
    assert_eq!(cluster.world.try_block_on(60 * SECOND, try_to_write()).flatten(), None);
    assert_eq!(cluster.advised_word(), Some(vec!["g0".into()]));
    cluster.world.run_for(3900 * SECOND);
    write(&cluster, &plain_client(&cluster, 1, "disk"), NEW);
    assert_reads_nothing_older(&cluster, &stranded);
}

#[test]
fn a_gateway_that_has_died_with_a_forgotten_quorum_gives_up_its_volumes_at_an_operator_s_word() {
    let (cluster, _) = stranded_with_a_forgotten_quorum();
    cluster.process(Gateway(0)).lose_power();
    cluster.go_on();
    write(&cluster, &plain_client(&cluster, 1, "disk"), NEW);
    assert_eq!(first_byte(&cluster), Some(NEW));
}

#[test]
fn three_blank_nodes_on_an_erased_store_deny_no_volume() {
    let cluster = Cluster::new(1, patient(8));
    replicated(&cluster, 3, 8);
    (0..3).for_each(|node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &Vec::from_iter(3..8));
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.try_ask(&ListVolumes).is_none_or(|listed| listed.len() == 1), "the volume is denied");
    assert!(cluster.status().warning(WarningCode::CellNotBegun).is_some());
    cluster.heal();
    cluster.wait_until("the recovery", || recover(&cluster, &[0, 1, 2]) == Recovery::Whole);
    assert_eq!(cluster.volumes().len(), 1);
}

#[test]
fn no_creation_begins_a_cell_on_an_erased_store() {
    let cluster = Cluster::new(1, patient(8));
    replicated(&cluster, 3, 8);
    (0..3).for_each(|node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &[3, 4, 5, 6, 7]);
    cluster.world.run_for(10 * SECOND);
    let create = CreateVolumes {
        request: 1,
        names: vec!["another".into()],
        size_bytes: 1 << 20,
        policy: crate::copies(2),
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    let refusal = cluster.ask(&create).expect_err("it is created");
    assert!(refusal.to_string().contains("weir metadata begin"), "{refusal}");
    assert!(cluster.try_ask(&ListVolumes).is_none(), "the former volume is denied");

    cluster.heal();
    cluster.go_on();
    assert_eq!(cluster.volumes()[0].info.name, "disk");
}

/// Every process has just what it would have in a new cluster, so the operator's word must be taken. The new volume even gets the name
/// and the number of the former one.
#[test]
fn a_cell_that_is_begun_on_an_erased_store_neither_denies_nor_harms_a_former_volume() {
    let cluster = Cluster::new(1, patient(8));
    replicated(&cluster, 3, 8);
    write(&cluster, &plain_client(&cluster, 0, "disk"), OLD);
    let export = cluster.volumes()[0].export_name();
    cluster.close_volumes();
    let blank = Vec::from_iter((0..8).filter(|node| !cluster.first_extent_nodes().contains(node)).take(3));
    let former = Vec::from_iter((0..8).filter(|node| !blank.contains(node)));
    blank.iter().for_each(|&node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &former);
    cluster.world.run_for(10 * SECOND);
    cluster.begin_cell(0);
    cluster.create_volume("disk", 8, crate::copies(2), false);
    write(&cluster, &plain_client(&cluster, 0, "disk"), NEW);

    let (host, address) = (cluster.world.host(), Gateway(1).nbd_address());
    let connect = || cluster.wait("a handshake", Client::connect(&host, &address, &export));
    let refusal = connect().err().expect("the URI leads to another volume").to_string();
    assert!(refusal.contains("that store has been lost"), "the volume is denied: {refusal}");

    cluster.heal();
    cluster.world.run_for(600 * SECOND);
    let status = cluster.status();
    let warning = &status.warning(WarningCode::CallerTurnedAway).expect("status is silent").message;
    assert!(former.iter().any(|&node| warning.starts_with(&Node(node).to_string())), "{warning}");
    assert!(warning.contains("start the controllers on an empty store again"), "{warning}");

    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &blank);
    cluster.wait_until("the recovery", || recover(&cluster, &blank) == Recovery::Whole);
    let client = connect().unwrap();
    assert_eq!(cluster.wait("a read", client.read(0, 4096)).unwrap(), vec![OLD; 4096]);
}

#[test]
fn three_blank_nodes_on_an_erased_store_deny_no_volume_while_any_controller_remembers() {
    for witness in 0..3 {
        let cluster = Cluster::new(1, Shape { controllers: 3, ..patient(8) });
        replicated(&cluster, 3, 8);
        cluster.world.run_for(SECOND);
        (0..3).for_each(|node| cluster.destroy(node));
        cluster.controllers_disks().retain(|&controller, _| controller == witness);
        erase_in_a_blackout(&cluster, &Vec::from_iter(3..8));
        cluster.world.run_for(10 * SECOND);
        assert!(cluster.try_ask(&ListVolumes).is_none(), "the volume is denied");
    }
}

#[test]
fn five_nodes_serve_three_copies_at_an_operator_s_word_after_a_blackout_that_destroys_two() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.close_volumes();
    cluster.black_out();
    cluster.heal_but_for(&[0, 1]);
    assert!(!is_read_within(&cluster, &volume, 0, 60 * SECOND));
    cluster.go_on();
    assert!(is_read_within(&cluster, &volume, 0, 20 * SECOND), "nothing is served");
}

/// Three of five recorders are frozen, and an operator leaves out two, so that the other two save a write alone.
#[test]
fn recorders_that_were_left_out_recover_no_store_by_themselves() {
    let (cluster, client) = written(1, 2);
    (0..3).for_each(|node| cluster.process(Node(node)).pause());
    cluster.world.run_for(15 * SECOND);
    assert_eq!(recover(&cluster, &[0, 1]), Recovery::Whole);
    write(&cluster, &client, NEW);
    for machine in cluster.shape.machines().into_iter().filter(|it| !matches!(it, Node(0..3))) {
        cluster.process(machine).lose_power();
    }
    cluster.stores[0].replace(Default::default());
    cluster.erase_controllers_disks();
    assert_serves_nothing_older_without(&cluster, &[3, 4]);
    assert_eq!(recover(&cluster, &[]), Recovery::WaitingFor(vec!["n3".into(), "n4".into()]));
    cluster.heal();
    assert_eq!(first_byte(&cluster), Some(NEW));
}

/// The same, but the store and what the controller remembers go back to before the word. The three have never restarted.
#[test]
fn recorders_that_were_left_out_validate_no_older_store_by_themselves() {
    for has_wider_volume in [false, true] {
        let (cluster, client) = written(1, 2);
        if has_wider_volume {
            cluster.create_volume("wider", 16, crate::copies(3), false);
            cluster.world.run_for(5 * SECOND);
        }
        (0..3).for_each(|node| cluster.process(Node(node)).pause());
        cluster.world.run_for(15 * SECOND);
        let (store, remembered) = (cluster.stores[0].image(), cluster.controllers_disks().clone());
        assert_eq!(recover(&cluster, &[0, 1]), Recovery::Whole);
        write(&cluster, &client, NEW);
        for machine in cluster.shape.machines().into_iter().filter(|it| !matches!(it, Node(0..3))) {
            cluster.process(machine).lose_power();
        }
        cluster.stores[0].replace(store);
        *cluster.controllers_disks() = remembered;
        assert_serves_nothing_older_without(&cluster, &[3, 4]);
        assert_eq!(cluster.advised_word(), Some(vec!["n3".into(), "n4".into()]), "{has_wider_volume}");
        cluster.heal();
        assert_eq!(first_byte(&cluster), Some(NEW));
    }
}

/// The same with a command in place of the write, and with 3 copies, so that the two cannot have had all copies of a write.
fn assert_forgets_no_command_after(mishap: fn(&Cluster, Machine)) {
    let (cluster, _client) = written(1, 3);
    (0..3).for_each(|node| mishap(&cluster, Node(node)));
    cluster.world.run_for(15 * SECOND);
    let (store, remembered) = (cluster.stores[0].image(), cluster.controllers_disks().clone());
    assert_eq!(recover(&cluster, &[0, 1]), Recovery::Whole);
    cluster.create_volume("later", 16, crate::copies(2), false);
    for machine in cluster.shape.machines().into_iter().filter(|it| !matches!(it, Node(0..3))) {
        cluster.process(machine).lose_power();
    }
    cluster.stores[0].replace(store);
    *cluster.controllers_disks() = remembered;
    cluster.heal_but_for(&[3, 4]);
    cluster.world.run_for(20 * SECOND);
    assert!(cluster.try_ask(&ListVolumes).is_none(), "a volume is denied");
    assert_eq!(cluster.advised_word(), Some(vec!["n3".into(), "n4".into()]));
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.volumes().len(), 2);
}

#[test]
fn recorders_that_were_left_out_while_they_were_frozen_forget_no_command() {
    assert_forgets_no_command_after(|cluster, node| cluster.process(node).pause());
}

#[test]
#[should_panic(expected = "a volume is denied")]
fn recorders_that_were_left_out_while_they_were_cut_off_forget_no_command() {
    assert_forgets_no_command_after(crate::cut_off);
}

/// In one run every disk goes back. In the other, the node that would know better stays away, and an operator goes on without it.
#[test]
#[should_panic(expected = "older bytes are served in 2 of 2 runs")]
fn no_older_bytes_are_served_if_all_that_answers_has_gone_back() {
    let serves_older_bytes = |late: &&[usize]| {
        let (cluster, client) = written(1, 2);
        let (store, disks) = (cluster.stores[0].image(), [0, 1, 2, 3, 4].map(|node| cluster.image_of(node)));
        let remembered = cluster.controllers_disks().clone();
        write(&cluster, &client, NEW);
        cluster.black_out();
        cluster.stores[0].replace(store);
        *cluster.controllers_disks() = remembered;
        (0..5).filter(|node| !late.contains(node)).for_each(|node| cluster.roll_back(node, &disks[node]));
        cluster.heal_but_for(late);
        late.iter().for_each(|_| cluster.go_on());
        first_byte(&cluster) == Some(OLD)
    };
    let count = [&[][..], &[4]].into_iter().filter(serves_older_bytes).count();
    assert_eq!(count, 0, "older bytes are served in {count} of 2 runs");
}

#[test]
fn a_recovery_that_would_leave_out_a_quorum_is_refused_each_time_and_leaves_out_nobody() {
    let cluster = Cluster::new(1, patient(7));
    replicated(&cluster, 2, 8);
    (0..5).for_each(|node| cluster.process(Node(node)).pause());
    cluster.world.run_for(15 * SECOND);
    for _ in 0..10 {
        assert!(matches!(recover(&cluster, &[0, 1, 2, 3, 4]), Recovery::Impossible(_)));
        cluster.world.run_for(SECOND);
    }
}

again_with_the_word_in_advance! {
    any_one_controller_that_remembers_the_write_exposes_that_store,
    no_older_bytes_are_served_if_one_node_goes_back_with_the_controller_s_machine_and_two_are_late,
    no_older_bytes_are_served_if_two_of_five_nodes_go_back_with_the_store_and_a_third_is_late,
    two_recorders_that_a_cell_of_two_copies_waits_for_can_be_given_up_and_leave_the_volume_in_doubt,
    a_controller_s_objection_is_given_up_as_the_recovery_advises_and_leaves_the_volume_in_doubt,
}
