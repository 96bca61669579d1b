//! No disk shows what a guest has written, and no data is lost to a key. Root keys go by numbers, and 0 is the authority's.

use std::rc::Rc;

use bytes::Bytes;
use weir_commands::names::UndeleteVolume;
use weir_commands::recovery::AcceptLoss;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_metastore::store::Image;
use weir_rpc::Link;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Ledger, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::node::{Class, Flow, Read};

use crate::{MILLISECOND, SECOND, copies, replicated};

const BLOCKS: u32 = 256;

fn shape() -> Shape {
    let sizes = Shape::of_mebibytes(&[128; 7]);
    Shape { controllers: 3, checks_jobs: true, has_root_key: true, throttle: false, ..sizes }
}

fn written<'a>(cluster: &'a Cluster, name: &str) -> (Rc<Volume>, Guest<'a>) {
    let volume = cluster.create_volume(name, BLOCKS, copies(3), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    (volume, guest)
}

fn give_all(cluster: &Cluster, keys: &[u32]) {
    (0..3).for_each(|controller| cluster.give_root_keys(controller, keys));
}

fn restart_controllers(cluster: &Cluster) {
    (0..3).for_each(|it| cluster.restart(Controller(it)));
}

fn await_root_key(cluster: &Cluster, number: u32) {
    cluster.wait_until("the root key to settle", || cluster.is_settled_under_root_key(number));
}

fn count_of_keys(cluster: &Cluster) -> u64 {
    cluster.status().encryption.get().unwrap().root_keys.iter().map(|key| key.volumes).sum()
}

fn clear_bytes(cluster: &Cluster) -> u64 {
    cluster.status().encryption.get().unwrap().clear_bytes
}

fn is_on_a_disk(cluster: &Cluster, bytes: &[u8]) -> bool {
    let mut drives = (0..cluster.shape.nodes()).flat_map(|node| cluster.drives_of(node, ""));
    drives.any(|drive| !drive.find(bytes).is_empty())
}

/// Writes every block, which fills several extents. No write may wait for a controller.
fn rewrite(cluster: &Cluster, guest: &Guest<'_>) {
    for first in (0..BLOCKS).step_by(8) {
        cluster.world.run_for(200 * MILLISECOND);
        let outcome = cluster.world.try_block_on(2 * SECOND, guest.begin_write(first..first + 8));
        assert_eq!(outcome, Some(Outcome::Done));
    }
}

#[test]
fn a_guests_bytes_are_on_the_disks_only_without_a_root_key() {
    for has_root_key in [false, true] {
        let cluster = Cluster::new(1, Shape { has_root_key, encode_after: SECOND, ..shape() });
        cluster.create_volume("disk", 48, Policy::with_usual_stripe(3).unwrap(), false);
        let mut disk = Ledger::new(&cluster, "disk", 48);
        disk.write(0..48);
        assert_eq!(is_on_a_disk(&cluster, &disk.contents(5)[..30]), !has_root_key);
        cluster.close_volumes();
        cluster.world.run_for(30 * SECOND);
        assert_eq!(disk.unreadable(), [0; 0]);
        assert!(!has_root_key || !is_on_a_disk(&cluster, &disk.contents(5)[..30]));
        assert_eq!(clear_bytes(&cluster) == 0, has_root_key);
    }
}

#[test]
fn what_was_encrypted_on_credit_outlasts_the_loss_of_the_store_and_of_the_gateway() {
    let cluster = Cluster::new(1, shape());
    let (volume, guest) = written(&cluster, "disk");
    cluster.world.run_for(10 * SECOND);
    (0..3).for_each(|it| cluster.process(Controller(it)).lose_power());
    rewrite(&cluster, &guest);
    guest.trim(7..20);
    guest.write_part(30, 1);
    cluster.stores[0].replace(Image::default());
    cluster.process(Gateway(0)).lose_power();
    (0..3).for_each(|it| cluster.ensure_running(Controller(it)));
    cluster.read_back(&volume, 1);
    assert!(cluster.status().counters.extents_opened_on_credit > 0);
    assert_eq!(clear_bytes(&cluster), 0);
}

#[test]
fn the_old_root_key_can_be_destroyed_as_soon_as_status_says_so_even_if_the_store_is_lost_just_then() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, shape());
        let (volume, _guest) = written(&cluster, "disk");
        give_all(&cluster, &[1, 0]);
        while !cluster.is_settled_under_root_key(1) {
            assert!(cluster.world.elapsed() < 120 * SECOND);
            cluster.world.run_for(MILLISECOND);
        }
        give_all(&cluster, &[1]);
        cluster.black_out();
        cluster.stores[0].replace(Image::default());
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_replacement_that_is_interrupted_again_and_again_is_finished_by_later_leaders() {
    let cluster = Cluster::new(1, shape());
    let volumes =
        Vec::from_iter((0..300).map(|nth| cluster.create_volume(&format!("v{nth}"), 1, copies(2), false)));
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..1));
    give_all(&cluster, &[1, 0]);
    while cluster.status().encryption.get().unwrap().root_keys.len() < 2 {
        assert!(cluster.world.elapsed() < 600 * SECOND, "the replacement was never seen half done");
        cluster.world.run_for(10 * MILLISECOND);
    }
    restart_controllers(&cluster);
    assert_eq!(cluster.status().encryption.get().unwrap().root_keys.len(), 2);
    // The operator thinks better of it.
    give_all(&cluster, &[2, 1, 0]);
    await_root_key(&cluster, 2);
    give_all(&cluster, &[2]);
    restart_controllers(&cluster);
    volumes.iter().step_by(20).for_each(|volume| cluster.read_back(volume, 1));
    assert_eq!(count_of_keys(&cluster), 300);
}

#[test]
fn a_root_key_that_one_controller_lacks_is_not_used_until_it_has_it() {
    let cluster = Cluster::new(1, shape());
    let (volume, _guest) = written(&cluster, "disk");
    let lacking = (0..3).find(|&it| Controller(it) != cluster.active_controller()).unwrap();
    (0..3).filter(|&it| it != lacking).for_each(|it| cluster.give_root_keys(it, &[1, 0]));
    cluster.world.run_for(60 * SECOND);
    let (later, _guest) = written(&cluster, "later");
    assert!(cluster.status().warning(WarningCode::RootKeysDiffer).is_some());
    (0..3).filter(|&it| it != lacking).for_each(|it| cluster.process(Controller(it)).crash());
    [&volume, &later].into_iter().for_each(|it| cluster.read_back(it, 1));
    cluster.heal();
    cluster.give_root_keys(lacking, &[1, 0]);
    await_root_key(&cluster, 1);
    assert!(cluster.status().warning(WarningCode::RootKeysDiffer).is_none());
}

#[test]
fn a_root_key_that_is_taken_away_too_early_is_warned_of_and_still_replaced() {
    let cluster = Cluster::new(1, shape());
    let (volume, _guest) = written(&cluster, "disk");
    cluster.give_root_keys(1, &[1]);
    cluster.wait_until("a warning", || cluster.status().warning(WarningCode::RootKeyMissing).is_some());
    give_all(&cluster, &[1]);
    await_root_key(&cluster, 1);
    restart_controllers(&cluster);
    cluster.read_back(&volume, 1);
}

#[test]
fn a_controller_without_the_root_key_says_so_and_does_not_lead() {
    let cluster = Cluster::new(1, shape());
    let (volume, _guest) = written(&cluster, "disk");
    cluster.give_root_keys(1, &[1]);
    let began = cluster.world.elapsed();
    let reason = cluster.restart_in_vain(Controller(1));
    assert!(reason.contains("which this controller lacks"), "{reason}");
    assert!(cluster.world.elapsed() - began <= 5 * SECOND);
    cluster.read_back(&volume, 1);
    assert_ne!(cluster.active_controller(), Controller(1));
}

#[test]
fn a_backup_from_before_a_replacement_is_restored_with_the_former_key_and_put_under_the_new_one() {
    let cluster = Cluster::new(1, shape());
    let (volume, _guest) = written(&cluster, "disk");
    cluster.close_volumes();
    let backup = cluster.stores[0].image();
    give_all(&cluster, &[1, 0]);
    await_root_key(&cluster, 1);
    cluster.stores[0].replace(cluster.restored_from(backup));
    restart_controllers(&cluster);
    await_root_key(&cluster, 1);
    let id = cluster.report_on(&volume).info.id;
    let _unless_needless = cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: id });
    cluster.read_back(&volume, 1);
}

#[test]
fn a_templates_key_outlives_its_purge_for_as_long_as_a_clone_needs_it() {
    let cluster = Cluster::new(1, Shape { keep_deleted: std::time::Duration::ZERO, ..shape() });
    let (template, guest) = written(&cluster, "template");
    let snapshot = cluster.snapshot(&template, "first");
    let clone = cluster.clone_snapshot(&snapshot, "clone");
    cluster.attach(&clone, 1).write(0..8);
    drop(guest);
    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&template);
    cluster.world.run_for(30 * SECOND);
    cluster.black_out();
    cluster.heal();
    cluster.read_back(&clone, 0);
    assert_eq!(count_of_keys(&cluster), 2);
    cluster.delete_volume(&clone);
    cluster.wait_until("both keys to be erased", || count_of_keys(&cluster) == 0);
    let host = cluster.world.host();
    let backup =
        cluster.wait("a backup", weir_metastore::backup(&host, cluster.stores[0].connect(&host, "test")));
    assert!(!backup.unwrap().unwrap().records.keys().any(|key| key.starts_with(b"key/")));
}

#[test]
fn a_deleted_volume_keeps_its_key_through_a_replacement_until_it_is_purged() {
    let cluster = Cluster::new(1, Shape { keep_deleted: 100 * SECOND, ..shape() });
    let (volume, guest) = written(&cluster, "disk");
    let id = cluster.report_on(&volume).info.id;
    drop(guest);
    cluster.delete_volume(&volume);
    give_all(&cluster, &[1, 0]);
    await_root_key(&cluster, 1);
    give_all(&cluster, &[1]);
    restart_controllers(&cluster);
    cluster.ask(&UndeleteVolume { volume: id, name: "disk".into(), request: 1 }).unwrap();
    cluster.read_back(&volume, 1);
    cluster.delete_volume(&volume);
    cluster.wait_until("the key to be erased", || count_of_keys(&cluster) == 0);
}

#[test]
fn an_owner_from_before_the_upgrade_begins_to_encrypt_and_status_counts_what_it_had_written() {
    let cluster = Cluster::before_upgrade(1, shape());
    let (volume, guest) = written(&cluster, "disk");
    assert!(cluster.status().encryption.get().is_none());
    cluster.finish_upgrade();
    let before = clear_bytes(&cluster);
    assert!(before >= u64::from(BLOCKS) * 4096);
    assert_eq!(cluster.report_on(&volume).clear_bytes.get(), Some(&before));
    (0..3).for_each(|_| rewrite(&cluster, &guest));
    (0..3).for_each(|it| cluster.process(Controller(it)).lose_power());
    rewrite(&cluster, &guest);
    cluster.heal();
    cluster.wait_until("the older data to go", || {
        rewrite(&cluster, &guest);
        clear_bytes(&cluster) == 0
    });
    cluster.read_back(&volume, 1);
}

/// Returns the start of the first slot that the node stores.
fn first_stored_bytes(cluster: &Cluster, node: usize) -> Bytes {
    let piece = cluster.pieces_on(node).unwrap().iter().map(|it| it.piece).min().unwrap();
    let read =
        Read { piece, at: 0, count: 1, class: Class::Background, flow: Flow::default(), promotion: None };
    let link = Link::new(&cluster.world.host(), &cluster.address_of(node));
    cluster.wait("a slot", link.call_with(&read, Bytes::new())).unwrap().1.slice(..32)
}

#[test]
fn false_ciphertext_is_read_around_and_a_slot_that_is_lost_everywhere_costs_one_block() {
    let cluster = Cluster::new(1, Shape { encode_after: 3600 * SECOND, ..shape() });
    replicated(&cluster, 2, 48);
    let mut disk = Ledger::new(&cluster, &cluster.volumes()[0].info.name, 48);
    disk.write(0..48);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    let nodes = cluster.first_extent_nodes();
    let start = first_stored_bytes(&cluster, nodes[0]);
    for &liar in &nodes {
        crate::redundancy::false_slots::forge_at(&cluster, liar, &start, 100);
        cluster.close_volumes();
        assert_eq!(disk.unreadable(), [0; 0]);
        crate::redundancy::false_slots::forge_at(&cluster, liar, &start, 100);
    }
    for &node in &nodes {
        for drive in cluster.drives_of(node, "") {
            drive.find(&start).into_iter().for_each(|at| drive.flip_bit(at + 100));
        }
        cluster.restart(Node(node));
    }
    cluster.close_volumes();
    cluster.scrub();
    cluster.wait_until("the loss to be named", || disk.named_by_status() == [0]);
    assert_eq!(disk.unreadable(), [0]);
    disk.write(0..1);
    assert_eq!(disk.unreadable(), [0; 0]);
}

#[test]
fn all_older_data_is_encrypted_in_the_background_though_nobody_uses_it() {
    let resting = || Shape { encode_after: SECOND, ..shape() };
    type History = (Cluster, fn(&Cluster));
    let histories: [History; 3] = [
        (Cluster::before_upgrade(1, resting()), Cluster::finish_upgrade),
        (Cluster::new(1, Shape { checks_jobs: false, ..resting() }), Cluster::begin_checking_jobs),
        (Cluster::new(1, Shape { has_root_key: false, ..resting() }), |cluster| give_all(cluster, &[0])),
    ];
    for (cluster, begin_to_encrypt) in &histories {
        let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..BLOCKS);
        let snapshot = cluster.snapshot(&volume, "first");
        guest.write(0..BLOCKS / 2);
        drop(guest);
        let clone = cluster.clone_snapshot(&snapshot, "clone");
        cluster.close_volumes();
        cluster.world.run_for(60 * SECOND);
        begin_to_encrypt(cluster);
        assert!(cluster.report_on(&clone).clear_bytes.get() > Some(&0));
        cluster.wait_until("all data to be encrypted", || clear_bytes(cluster) == 0);
        assert_eq!(cluster.report_on(&clone).clear_bytes.get(), Some(&0));
        cluster.verify_snapshot(&snapshot, 1);
        [&volume, &clone].into_iter().for_each(|it| cluster.read_back(it, 1));
    }
}

fn heirs_of_keys(cluster: &Cluster) -> Vec<String> {
    cluster.status().encryption.get().unwrap().heirs_of_keys.get().unwrap().clone()
}

#[test]
fn flattening_the_clones_of_a_purged_volume_erases_its_key() {
    for (count, is_cold) in [(1, false), (1, true), (2, false), (2, true)] {
        let encode_after = if is_cold { SECOND } else { 3600 * SECOND };
        let cluster =
            Cluster::new(1, Shape { keep_deleted: std::time::Duration::ZERO, encode_after, ..shape() });
        let (template, guest) = written(&cluster, "template");
        drop(guest);
        cluster.world.run_for(30 * SECOND);
        let snapshot = cluster.snapshot(&template, "first");
        let clones =
            Vec::from_iter((0..count).map(|nth| cluster.clone_snapshot(&snapshot, &format!("clone-{nth}"))));
        clones.iter().for_each(|clone| cluster.attach(clone, 1).write(0..8));
        assert!(heirs_of_keys(&cluster).is_empty());
        cluster.delete_snapshot(&snapshot);
        cluster.delete_volume(&template);
        cluster.world.run_for(30 * SECOND);
        assert_eq!(count_of_keys(&cluster), count + 1);

        for clone in &clones {
            assert!(matches!(&heirs_of_keys(&cluster)[..], [name] if name.starts_with("clone-")));
            cluster.flatten(clone);
        }
        assert_eq!((count_of_keys(&cluster), heirs_of_keys(&cluster)), (count, Vec::new()));
        clones.iter().for_each(|clone| cluster.read_back(clone, 0));
    }
}

#[test]
fn a_clone_that_has_merged_its_template_s_blocks_with_its_own_is_flattened_in_the_end() {
    let cluster =
        Cluster::new(1, Shape { keep_deleted: std::time::Duration::ZERO, encode_after: SECOND, ..shape() });
    let (template, guest) = written(&cluster, "template");
    drop(guest);
    cluster.world.run_for(30 * SECOND);
    let snapshot = cluster.snapshot(&template, "first");
    let clone = cluster.clone_snapshot(&snapshot, "clone");
    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&template);
    for _ in 0..12 {
        cluster.attach(&clone, 1).write(0..4);
        cluster.world.run_for(20 * SECOND);
    }
    cluster.flatten(&clone);
    assert_eq!((count_of_keys(&cluster), heirs_of_keys(&cluster)), (1, Vec::new()));
    cluster.read_back(&clone, 0);
}

#[test]
fn a_status_that_lacks_a_cell_says_nothing_of_the_cluster_s_keys() {
    let cluster =
        Cluster::new(1, Shape { cells: 2, checks_jobs: true, has_root_key: true, ..Shape::roomy(8) });
    let admin = weir_admin::Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
    let is_settled = || {
        let status = cluster.wait("status", admin.cluster_status()).unwrap().status;
        status.encryption.get().is_some_and(|it| it.is_root_key_settled)
    };
    cluster.wait_until("the root key to settle", is_settled);
    cluster.shape.controllers_of(1).for_each(|it| cluster.process(it).crash());
    assert!(!is_settled());
}
