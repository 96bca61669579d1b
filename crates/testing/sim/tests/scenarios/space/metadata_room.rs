//! Metadata that would outgrow the room which the recorders have for their copies.

use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::size::MIB;
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::{AdminError, ErrorCode, WarningCode};

use crate::{SECOND, copies};

/// So many batches of volumes take more than any room.
const TOO_MANY_BATCHES: u64 = 100;

fn small_cell() -> Cluster {
    let shape = Shape { flash_bytes: 2 * MIB, throttle: false, ..Shape::of_mebibytes(&[8; 4]) };
    Cluster::new(1, shape)
}

fn names_of(batch: u64) -> Vec<String> {
    (0..100).map(|nth| format!("volume-{batch:04}{nth:04}-0000-0000-0000-000000000000")).collect()
}

fn create(cluster: &Cluster, request: u64, names: Vec<String>) -> Result<(), AdminError> {
    let (size_bytes, policy) = (MIB, copies(3));
    cluster.ask(&CreateVolumes {
        request,
        names,
        size_bytes,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    })
}

/// Returns how many batches were taken.
fn create_until_refused(cluster: &Cluster) -> u64 {
    let refused = |batch| Some((batch, create(cluster, batch, names_of(batch)).err()?));
    let (batches, why) = (0..TOO_MANY_BATCHES).find_map(refused).expect("no volume was refused");
    assert!(batches > 1, "only {batches} batches were taken: {why}");
    assert_names_the_cause(&why);
    batches
}

fn assert_names_the_cause(why: &AdminError) {
    assert!(why.code == ErrorCode::NoSpace && why.to_string().contains("metadata"), "{why}");
}

fn delete(cluster: &Cluster, batches: u64) {
    let names = (0..batches).flat_map(names_of).collect();
    cluster.ask(&DeleteVolumes { names, force: true, seen: Default::default() }).expect("deleting works");
}

fn warns(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|it| it.code == WarningCode::MetadataFilling)
}

#[test]
fn new_things_are_refused_before_the_recorders_are_full_and_deleting_makes_room() {
    let cluster = small_cell();
    let volume = cluster.create_volume("v", 64, copies(3), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..16);
    let first = cluster.snapshot(&volume, "first");
    let batches = create_until_refused(&cluster);

    let take = |nth| {
        cluster.wait("a snapshot", cluster.begin_snapshot(std::slice::from_ref(&volume), &format!("s{nth}")))
    };
    assert_names_the_cause(&(0..1000).find_map(|nth| take(nth).err()).expect("no snapshot was refused"));
    let clone = |nth| cluster.try_clone_snapshot(&first, &format!("c{nth}")).err();
    assert_names_the_cause(&(0..1000).find_map(clone).expect("no clone was refused"));
    assert!(warns(&cluster));
    (0..100).for_each(|_| guest.write(0..64));

    delete(&cluster, batches);
    cluster.world.run_for(2 * SECOND);
    assert!(!warns(&cluster));
    create(&cluster, TOO_MANY_BATCHES, names_of(0)).expect("there is room again");
    guest.verify(0..64);
}

#[test]
fn the_copy_of_the_metadata_leaves_a_full_cell_its_headroom() {
    let cluster = small_cell();
    let volume = cluster.create_volume("v", 4096, copies(3), false);
    let guest = cluster.attach(&volume, 0);
    let written = guest.fill(4096);
    let batches = create_until_refused(&cluster);
    cluster.check_headroom();
    guest.write(0..written);
    delete(&cluster, batches);
    cluster.world.run_for(2 * SECOND);
    cluster.check_headroom();
    guest.write(0..written);
}

#[test]
fn new_blocks_are_refused_before_their_extents_fill_the_recorders() {
    let shape = Shape { flash_bytes: MIB, max_extent_slots: 1, ..Shape::of_mebibytes(&[8; 40]) };
    let cluster = Cluster::new(1, Shape { throttle: false, ..shape });
    let volume = cluster.create_volume("v", 1 << 16, copies(2), false);
    let guest = cluster.attach(&volume, 0);
    assert_eq!(guest.try_write(0..1 << 16), Outcome::NoSpace);
    let status = cluster.status();
    assert!(
        status.warnings.iter().any(|it| it.message.contains("New blocks are refused too")),
        "{status:#?}"
    );
    assert_eq!(status.free_bytes["2"], 0);
    guest.write(0..64);
    cluster.delete_volume(&volume);
}
