//! Disks stop working for a quarter of a minute, and then work again with all that they held.

use std::panic::catch_unwind;

use weir_core::size::MIB;
use weir_sim::{Cluster, Shape};
use weir_world::{DiskFaults, Drive};

use crate::{SECOND, replicated};

fn read_after_an_outage(seed: u64, flash_devices: usize, harm: fn(&Drive)) {
    let shape = Shape { flash_bytes: 16 * MIB, rebuild_after: 600 * SECOND, ..Shape::roomy(5) };
    let cluster = Cluster::new(seed, shape);
    if flash_devices == 2 {
        (0..5).for_each(|node| cluster.add_disk(node, "flash/second", 8 * MIB).unwrap());
    }
    let volume = replicated(&cluster, 2, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..16);
    (0..5).flat_map(|node| cluster.drives_of(node, "")).for_each(|drive| harm(&drive));
    guest.leave_write(32..33);
    cluster.world.run_for(15 * SECOND + SECOND * seed as u32 / 20);
    cluster.heal();
    cluster.world.run_for(60 * SECOND);
    guest.verify(0..16);
}

#[track_caller]
fn assert_nothing_is_lost(flash_devices: usize, harm: fn(&Drive)) {
    let loses = |&seed: &u64| catch_unwind(|| read_after_an_outage(seed, flash_devices, harm)).is_err();
    let seeds: Vec<u64> = (0..20).filter(loses).collect();
    assert!(seeds.is_empty(), "an acknowledged write is lost in {} of 20 seeds: {seeds:?}", seeds.len());
}

fn fill_its_file_system(drive: &Drive) {
    drive.set_faults(DiskFaults { capacity_bytes: Some(drive.used_bytes()), ..DiskFaults::default() });
}

#[test]
fn an_outage_loses_nothing_on_nodes_with_one_flash_device() {
    assert_nothing_is_lost(1, fill_its_file_system);
    assert_nothing_is_lost(1, Drive::fail);
}

#[test]
fn a_full_file_system_loses_nothing_on_nodes_with_two_flash_devices() {
    assert_nothing_is_lost(2, fill_its_file_system);
}

#[test]
fn an_outage_of_all_disks_loses_nothing_on_nodes_with_two_flash_devices() {
    assert_nothing_is_lost(2, Drive::fail);
}
