//! When a takeover cannot show that it has every acknowledged write, a read may fail or wait. It must never return
//! the bytes from before those writes.

use bytes::Bytes;
use weir_commands::admin::{ForgetNode, ResumeNode};
use weir_commands::recovery::AcceptLoss;
use weir_core::Policy;
use weir_core::compat::{Added, Gate};
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::{AdminError, ErrorCode, Warning};
use weir_world::DrivesImage;

use crate::SECOND;

const OLD: u8 = 0xa1;
const NEW: u8 = 0xb2;

struct Stage {
    cluster: Cluster,
    /// The nodes of the open extent.
    homes: Vec<usize>,
    /// Their disks just before the last write.
    images: Vec<DrivesImage>,
}

fn connect(cluster: &Cluster, gateway: usize) -> Client {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nbd_address());
    cluster.wait("a handshake", Client::connect(&host, &address, "disk")).unwrap()
}

/// Block 0 is old in a sealed extent, and new in an open one, as all power fails.
fn black_out_after_a_write(seed: u64, copies: u8) -> Stage {
    let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(7) });
    cluster.create_volume("disk", 16, Policy::new(copies, None).unwrap(), false);
    write(&cluster, &connect(&cluster, 0), 0, OLD);
    black_out_after_another_write(cluster)
}

fn black_out_after_another_write(cluster: Cluster) -> Stage {
    cluster.world.run_for(30 * SECOND);
    let (known, client) = (cluster.extents(), connect(&cluster, 0));
    write(&cluster, &client, 1, OLD);
    let open = cluster.extents().into_iter().find(|extent| known.iter().all(|old| old.id != extent.id));
    let homes: Vec<usize> = open.unwrap().nodes.iter().map(|name| name[1..].parse().unwrap()).collect();
    let images = homes.iter().map(|&node| cluster.image_of(node)).collect();
    write(&cluster, &client, 0, NEW);
    cluster.black_out();
    Stage { cluster, homes, images }
}

fn write(cluster: &Cluster, client: &Client, block: u64, byte: u8) {
    let data = Bytes::from(vec![byte; BLOCK_BYTES]);
    cluster.wait("a write", client.write(block * BLOCK_BYTES as u64, data)).unwrap();
}

fn gate() -> Gate<9> {
    Gate::ALWAYS
}

impl Stage {
    /// Flips one bit of the last write on the node of that copy.
    fn flip_a_bit(&self, copy: usize) {
        self.flip_bits(copy, 1);
    }

    fn flip_bits(&self, copy: usize, count: u64) {
        let drives = self.cluster.drives_of(self.homes[copy], "");
        let found = drives.iter().find_map(|drive| Some((drive, *drive.find(&[NEW; 64]).first()?)));
        let (drive, offset) = found.expect("the write is on the node");
        (offset..offset + count).for_each(|offset| drive.flip_bit(offset));
    }

    /// Starts all but the gateways. Without the nodes' word for the metadata store, no takeover would begin.
    fn confirm_the_store(&self) {
        let machines = self.cluster.shape.machines().into_iter();
        machines
            .filter(|machine| !matches!(machine, Gateway(_)))
            .for_each(|it| self.cluster.ensure_running(it));
        self.cluster.world.run_for(10 * SECOND);
    }

    /// Empties the nodes of all copies, and returns what their disks held.
    fn destroy_all_copies(&self) -> Vec<DrivesImage> {
        self.confirm_the_store();
        let own = self.homes.iter().map(|&node| self.cluster.image_of(node)).collect();
        self.homes.iter().for_each(|&node| self.cluster.destroy(node));
        own
    }

    fn await_advice(&self) {
        let advises = |warning: &Warning| warning.message.contains("`weir volume accept-loss disk`");
        self.cluster.wait_until("status to advise", || self.cluster.status().warnings.iter().any(advises));
    }

    fn accept_loss(&self, request: u64) -> Result<(), AdminError> {
        self.cluster.ask(&AcceptLoss { gate: gate(), request, volume: self.cluster.volumes()[0].info.id })
    }

    fn power_on_all_but(&self, away: &[usize]) {
        let machines = self.cluster.shape.machines().into_iter();
        let others = machines.filter(|&machine| away.iter().all(|&node| machine != Node(node)));
        others.for_each(|machine| self.cluster.ensure_running(machine));
        self.cluster.world.run_for(SECOND / 100);
    }

    /// Returns the first byte of block 0, unless the read fails or waits.
    fn read(&self) -> Option<u8> {
        self.read_block(0)
    }

    fn read_block(&self, block: u64) -> Option<u8> {
        let (host, address) = (self.cluster.world.host(), Gateway(1).nbd_address());
        let read = async {
            let client = Client::connect(&host, &address, "disk").await?;
            client.read(block * BLOCK_BYTES as u64, BLOCK_BYTES as u32).await
        };
        Some(self.cluster.world.try_block_on(60 * SECOND, read)?.ok()?[0])
    }
}

fn check(copies: u8, faults: impl Fn(&Stage)) {
    let is_stale = |&seed: &u64| {
        let stage = black_out_after_a_write(seed, copies);
        faults(&stage);
        stage.read().is_some_and(|byte| byte != NEW)
    };
    let stale = (0..8).filter(is_stale).count();
    assert_eq!(stale, 0, "the bytes from before an acknowledged write were read in {stale} of 8 seeds");
}

#[test]
fn one_copy_wiped_and_a_bit_flipped_in_the_other_do_not_bring_back_old_bytes() {
    check(2, |stage| {
        stage.cluster.destroy(stage.homes[0]);
        stage.flip_a_bit(1);
        stage.power_on_all_but(&[]);
    });
}

/// The node has listed the slot by then, so this is the cut that the takeover itself makes.
#[test]
fn one_copy_wiped_and_a_bit_flipped_in_the_other_after_its_restart_do_not_bring_back_old_bytes() {
    check(2, |stage| {
        stage.cluster.destroy(stage.homes[0]);
        stage.power_on_all_but(&[]);
        stage.cluster.world.run_for(3 * SECOND);
        for drive in stage.cluster.drives_of(stage.homes[1], "") {
            drive.find(&[NEW; BLOCK_BYTES]).into_iter().for_each(|offset| drive.flip_bit(offset));
        }
    });
}

#[test]
fn copies_that_are_all_wiped_do_not_bring_back_old_bytes() {
    check(2, |stage| {
        stage.homes.iter().for_each(|&node| stage.cluster.destroy(node));
        stage.power_on_all_but(&[]);
    });
    check(2, |stage| {
        stage.destroy_all_copies();
        stage.power_on_all_but(&[]);
    });
}

/// The third copy is whole, and its node is only slow to boot.
#[test]
fn a_bit_flipped_in_two_copies_loses_nothing_when_the_third_node_is_slow_to_boot() {
    for seed in 0..8 {
        let stage = black_out_after_a_write(seed, 3);
        (0..2).for_each(|copy| stage.flip_a_bit(copy));
        stage.power_on_all_but(&[stage.homes[2]]);
        stage.cluster.world.run_for(30 * SECOND);
        stage.cluster.heal();
        assert_eq!(stage.read(), Some(NEW), "seed {seed}");
    }
}

#[test]
fn two_disks_that_go_back_lose_nothing_when_the_third_node_is_slow_to_boot() {
    for seed in 0..8 {
        let stage = black_out_after_a_write(seed, 3);
        (0..2).for_each(|copy| stage.cluster.roll_back(stage.homes[copy], &stage.images[copy]));
        stage.power_on_all_but(&[stage.homes[2]]);
        stage.cluster.world.run_for(30 * SECOND);
        stage.cluster.heal();
        assert_eq!(stage.read(), Some(NEW), "seed {seed}");
    }
}

/// The controller and the gateways have been back for long, so all three nodes are lost when the first two return.
#[test]
fn two_disks_that_go_back_lose_nothing_when_the_third_node_is_slow_to_boot_after_a_long_outage() {
    for seed in 0..4 {
        let stage = black_out_after_a_write(seed, 3);
        (0..2).for_each(|copy| stage.cluster.roll_back(stage.homes[copy], &stage.images[copy]));
        stage.confirm_the_store();
        stage.homes.iter().for_each(|&node| stage.cluster.process(Node(node)).lose_power());
        stage.power_on_all_but(&stage.homes);
        stage.cluster.world.run_for(stage.cluster.shape.rebuild_after);
        assert_eq!(stage.read(), None, "seed {seed}");
        stage.power_on_all_but(&[stage.homes[2]]);
        assert_eq!(stage.read(), None, "seed {seed}");
        stage.cluster.heal();
        assert_eq!(stage.read(), Some(NEW), "seed {seed}");
    }
}

/// Only the receipt tells this from a write that the power cut has torn, which must not cost the volume anything.
#[test]
fn one_copy_wiped_and_a_sector_spoiled_in_the_last_commit_of_the_other_do_not_bring_back_old_bytes() {
    check(2, |stage| {
        stage.cluster.destroy(stage.homes[0]);
        stage.flip_bits(1, 512);
        stage.power_on_all_but(&[]);
    });
}

#[test]
fn a_volume_whose_nodes_start_on_empty_disks_says_so_and_goes_on_when_their_own_return() {
    for (seed, copies) in (0..6).zip([2, 3].into_iter().cycle()) {
        let stage = black_out_after_a_write(seed, copies);
        let Stage { cluster, homes, .. } = &stage;
        let own = stage.destroy_all_copies();
        stage.power_on_all_but(&[]);
        assert_eq!(stage.read(), None, "seed {seed}");
        stage.await_advice();

        homes.iter().zip(&own).for_each(|(&node, image)| cluster.roll_back(node, image));
        cluster.heal();
        assert_eq!(stage.read(), Some(NEW), "seed {seed}");
    }
}

#[test]
fn an_accepted_loss_outlasts_a_blackout_and_covers_no_later_one() {
    let stage = black_out_after_a_write(1, 2);
    let lose_all_copies = |stage: &Stage| {
        stage.destroy_all_copies();
        stage.power_on_all_but(&[]);
        stage.await_advice();
    };
    lose_all_copies(&stage);
    stage.accept_loss(1).unwrap();
    stage.cluster.black_out();
    stage.power_on_all_but(&[]);
    assert_eq!(stage.read_block(1), Some(0));
    assert_eq!(stage.accept_loss(2).unwrap_err().code, ErrorCode::NoLossToAccept);

    let stage = black_out_after_another_write(stage.cluster);
    lose_all_copies(&stage);
    // This is a late repeat.
    stage.accept_loss(1).unwrap();
    assert_eq!(stage.read(), None);
}

/// The command comes just before or just after the disks return. Either way the volume loses nothing, and no permission
/// may be left over.
#[test]
fn an_acceptance_that_was_not_needed_covers_no_later_loss() {
    for (seed, is_in_time) in (0..8).zip([false, true].into_iter().cycle()) {
        let stage = black_out_after_a_write(seed, 2);
        let Stage { cluster, homes, .. } = &stage;
        let own = stage.destroy_all_copies();
        stage.power_on_all_but(&[]);
        stage.await_advice();
        if is_in_time {
            (0..cluster.shape.gateways).for_each(|gateway| cluster.process(Gateway(gateway)).crash());
            stage.accept_loss(1).unwrap();
        }
        homes.iter().zip(&own).for_each(|(&node, image)| cluster.roll_back(node, image));
        cluster.heal();
        assert_eq!(stage.read(), Some(NEW), "seed {seed}");
        if !is_in_time {
            assert!(
                stage.accept_loss(1).is_err_and(|why| why.code == ErrorCode::NoLossToAccept),
                "seed {seed}"
            );
        }

        cluster.black_out();
        stage.destroy_all_copies();
        stage.power_on_all_but(&[]);
        assert_eq!(stage.read(), None, "seed {seed}");
    }
}

#[test]
fn an_accepted_loss_costs_only_the_slots_that_are_gone() {
    let stage = black_out_after_a_write(1, 2);
    stage.cluster.destroy(stage.homes[0]);
    stage.power_on_all_but(&[]);
    stage.cluster.world.run_for(3 * SECOND);
    // This spoils the write of block 1, which came before the last, and whatever else is old on that node.
    for drive in stage.cluster.drives_of(stage.homes[1], "") {
        drive.find(&[OLD; BLOCK_BYTES]).into_iter().for_each(|offset| drive.flip_bit(offset));
    }
    assert_eq!(stage.read(), None);
    stage.await_advice();
    stage.accept_loss(1).unwrap();
    assert_eq!([stage.read_block(0), stage.read_block(1)], [Some(NEW), Some(0)]);
    stage.cluster.black_out();
    stage.power_on_all_but(&[]);
    assert_eq!([stage.read_block(0), stage.read_block(1)], [Some(NEW), Some(0)]);
}

#[test]
fn a_node_with_a_last_copy_is_forgotten_only_on_insistence_and_can_be_taken_back() {
    weir_sim::give_word_in_advance();
    let stage = black_out_after_a_write(1, 2);
    let Stage { cluster, homes, .. } = &stage;
    stage.power_on_all_but(homes);
    cluster.world.run_for(10 * SECOND);
    let forget = |node: usize, insists| {
        let even_with_last_copies = Added::new(gate(), insists);
        cluster.ask(&ForgetNode { name: Node(node).to_string(), even_with_last_copies })
    };
    for &node in homes {
        assert_eq!(forget(node, false).unwrap_err().code, ErrorCode::LastCopy);
        forget(node, true).unwrap();
    }
    assert_eq!(stage.read(), None);
    stage.await_advice();

    cluster.ask(&ResumeNode { name: Node(homes[1]).to_string() }).unwrap();
    cluster.ensure_running(Node(homes[1]));
    assert_eq!(stage.read(), Some(NEW));
}

again_at_a_word! {
    a_node_with_a_last_copy_is_forgotten_only_on_insistence_and_can_be_taken_back,
}
