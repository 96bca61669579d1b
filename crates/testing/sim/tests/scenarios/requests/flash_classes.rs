//! Volumes that are always on flash, or never.

use std::rc::Rc;
use std::time::Duration;

use weir_admin::volumes::{Create, NewStorage};
use weir_admin::{Client, Named};
use weir_core::compat::ClusterVersion;
use weir_core::size::MIB;
use weir_core::{FlashClass, Policy};
use weir_sim::{Cluster, Machine, Shape, Volume};
use weir_wire::types::disk::DiskAction;
use weir_wire::types::writers::IN_BACKGROUND;
use weir_wire::{AdminError, ErrorCode};

use crate::{SECOND, plain_client};

const NODES: usize = 7;
const BLOCKS: u32 = 1024;
/// This is nearly twice what all nodes can cache.
const NEIGHBOURS_BLOCKS: u32 = 10_240;

struct Rig {
    cluster: Cluster,
    client: Client,
    volume: Rc<Volume>,
    neighbour: Rc<Volume>,
}

fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

impl Rig {
    /// Both volumes have been written and left, and the neighbour has taken the flash.
    fn new(seed: u64, policy: Policy) -> Self {
        Self::shaped(seed, policy, |shape| shape)
    }

    fn shaped(seed: u64, policy: Policy, change: impl FnOnce(Shape) -> Shape) -> Self {
        // A controller would choose extents of this length.
        let shape = Shape {
            encode_after: SECOND,
            max_extent_slots: 96,
            keep_deleted: Duration::ZERO,
            ..Shape::of_mebibytes(&[48; NODES])
        };
        let cluster = Cluster::new(seed, change(shape));
        let volume = cluster.create_volume("disk", BLOCKS, policy, false);
        let neighbour = cluster.create_volume("neighbour", NEIGHBOURS_BLOCKS, striped(), false);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        cluster.attach(&neighbour, 1).write(0..NEIGHBOURS_BLOCKS);
        cluster.world.run_for(10 * SECOND);
        let client = Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
        let rig = Self { cluster, client, volume, neighbour };
        rig.crowd();
        rig
    }

    /// The neighbour reads all that it has, in an order that no read-ahead follows.
    fn crowd(&self) {
        let (guest, granules) = (self.cluster.attach(&self.neighbour, 1), NEIGHBOURS_BLOCKS / 32);
        for first in (0..granules).map(|nth| nth * 77 % granules * 32) {
            (0..6).for_each(|_| guest.verify(first..first + 32));
        }
    }

    fn try_class(&self, name: &str, class: FlashClass) -> Result<(), AdminError> {
        let (named, new) = (Named::from(name), NewStorage { flash: Some(class), ..NewStorage::default() });
        self.cluster.wait("a class", self.client.change_storage(&named, new, Some(&|_| ()))).map(drop)
    }

    fn give(&self, class: FlashClass) {
        self.try_class("disk", class).unwrap();
    }

    /// Reads all of the volume, and returns how many reads have needed a spindle and how much they have promoted.
    fn read_all(&self) -> (u64, u64) {
        let guest = self.cluster.attach(&self.volume, 0);
        guest.verify(0..1);
        let counters = || {
            self.cluster.world.run_for(SECOND);
            self.cluster.status().counters
        };
        let before = counters();
        (0..BLOCKS / 8)
            .map(|nth| nth * 37 % (BLOCKS / 8) * 8)
            .for_each(|first| guest.verify(first..first + 8));
        let counted = counters().since(before);
        (counted.flash_misses + counted.decoded_reads, counted.promoted_bytes)
    }

    fn misses(&self) -> u64 {
        self.read_all().0
    }

    fn shown(&self, name: &str) -> weir_admin::volumes::Volume {
        self.cluster.world.run_for(2 * SECOND);
        self.cluster.wait("a report", self.client.volume(&name.into())).unwrap()
    }

    fn create(&self, name: &str, size_bytes: u64, flash: FlashClass) -> Result<(), AdminError> {
        let (names, policy) = (vec![name.into()], striped());
        let create = Create {
            names,
            size_bytes,
            policy,
            compresses: true,
            flash,
            shared: false,
            tenant: None,
            cell: None,
        };
        self.cluster
            .wait("a volume", self.client.create_volumes(&self.client.new_request(), create))
            .map(drop)
    }
}

fn each_policy() -> impl Iterator<Item = (u64, Policy)> {
    [(1, striped()), (2, striped()), (3, Policy::new(3, None).unwrap())].into_iter()
}

#[test]
fn a_volume_that_is_always_on_flash_stays_there_while_it_rests_and_is_rewritten_and_merged() {
    for (seed, policy) in each_policy() {
        let rig = Rig::new(seed, policy);
        rig.give(FlashClass::Always);
        rig.crowd();
        assert_eq!(rig.misses(), 0, "seed {seed}");
        assert!((4 * MIB..5 * MIB).contains(&rig.shown("disk").flash_bytes), "{:?}", rig.shown("disk"));

        let guest = rig.cluster.attach(&rig.volume, 0);
        for round in 0..12 {
            (0..64)
                .map(|nth| (nth * 16 + round * 5) % (BLOCKS - 4))
                .for_each(|first| guest.write(first..first + 4));
            rig.cluster.world.run_for(2 * SECOND);
        }
        drop(guest);
        assert_ne!(rig.cluster.status().counters.cleaned_bytes, 0);
        rig.crowd();
        assert_eq!(rig.misses(), 0, "seed {seed}");
    }
}

#[test]
fn it_is_back_on_flash_without_a_reader_after_the_loss_of_any_node_and_after_its_repair() {
    for (seed, policy) in each_policy() {
        for node in (seed as usize % 2..NODES).step_by(2) {
            let rig = Rig::new(seed, policy);
            rig.give(FlashClass::Always);
            rig.cluster.process(Machine::Node(node)).crash();
            rig.cluster.world.run_for(2 * SECOND);
            assert_eq!(rig.misses(), 0, "seed {seed}, without node {node}");
            rig.cluster.wait_until("the repair", || rig.cluster.status().degraded_bytes == 0);
            // A node that takes over as a recorder gives up a part of so small a cache, which its owner has to notice.
            rig.cluster.world.run_for(20 * SECOND);
            rig.crowd();
            assert_eq!(rig.misses(), 0, "seed {seed}, after the repair of node {node}");
        }
    }
}

#[test]
fn it_stays_on_flash_when_every_process_restarts_and_gets_an_owner_without_a_client() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    rig.cluster.world.run_for(5 * SECOND);
    let machines = (0..NODES).map(Machine::Node).chain([0, 1].map(Machine::Gateway));
    machines.chain([Machine::Controller(0)]).for_each(|machine| rig.cluster.restart(machine));
    rig.cluster.settle();
    rig.crowd();
    let shown = rig.shown("disk");
    assert_eq!((shown.owner.is_some(), shown.flash_left_bytes), (true, 0));
    assert_eq!(rig.misses(), 0);
}

#[test]
fn a_volume_that_is_no_longer_always_on_flash_gives_way_to_those_that_are_read() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    rig.give(FlashClass::Auto);
    rig.cluster.world.run_for(SECOND);
    rig.crowd();
    assert!(rig.shown("disk").flash_bytes < MIB, "{:?}", rig.shown("disk"));
}

/// Checks that the neighbour gets the flash that the volume had been promised.
fn assert_gives_way(rig: &Rig) {
    rig.cluster.world.run_for(3 * SECOND);
    rig.crowd();
    let neighbours = rig.shown("neighbour").flash_bytes;
    let cached: u64 = rig.cluster.status().nodes.iter().map(|node| node.load.cached_bytes).sum();
    assert!(cached < neighbours + MIB, "the neighbour has {neighbours} of {cached} bytes");
}

#[test]
fn a_volume_gives_way_if_it_loses_its_class_while_no_gateway_runs() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    (0..2).for_each(|gateway| rig.cluster.process(Machine::Gateway(gateway)).crash());
    rig.cluster.wait("a class", rig.client.set_flash_class(&"disk".into(), FlashClass::Auto)).unwrap();
    (0..2).for_each(|gateway| rig.cluster.ensure_running(Machine::Gateway(gateway)));
    assert_gives_way(&rig);
}

#[test]
fn a_deleted_volume_gives_way_although_its_data_is_kept() {
    let rig = Rig::shaped(1, striped(), |shape| Shape { keep_deleted: 3600 * SECOND, ..shape });
    rig.give(FlashClass::Always);
    rig.cluster.delete_volume(&rig.volume);
    assert_gives_way(&rig);
}

#[test]
fn what_a_rollback_leaves_to_a_snapshot_gives_way_and_what_it_brings_back_stays() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    let first = rig.cluster.snapshot(&rig.volume, "first");
    rig.cluster.attach(&rig.volume, 0).write(0..BLOCKS);
    rig.cluster.world.run_for(10 * SECOND);
    rig.cluster.snapshot(&rig.volume, "second");
    rig.cluster.roll_back_to(&first);
    rig.cluster.world.run_for(5 * SECOND);
    rig.crowd();
    assert_eq!(rig.misses(), 0);
    assert!(rig.shown("disk").flash_bytes < 5 * MIB, "{:?}", rig.shown("disk"));
}

#[test]
fn what_a_clone_has_overwritten_of_its_template_gives_way() {
    let rig = Rig::new(1, striped());
    let clone = rig.cluster.clone_snapshot(&rig.cluster.snapshot(&rig.volume, "golden"), "clone");
    rig.try_class("clone", FlashClass::Always).unwrap();
    rig.cluster.attach(&clone, 0).write(0..BLOCKS);
    rig.cluster.world.run_for(60 * SECOND);
    rig.crowd();
    let on_flash = rig.shown("disk").flash_bytes.max(rig.shown("clone").flash_bytes.saturating_sub(5 * MIB));
    assert!(on_flash < MIB, "overwritten blocks are still kept: {on_flash} bytes");
}

#[test]
fn what_scattered_overwrites_leave_to_snapshots_gives_way() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    let guest = plain_client(&rig.cluster, 0, "disk");
    for pass in 0..4 {
        for block in (0..u64::from(BLOCKS)).map(|nth| nth * 389 % u64::from(BLOCKS)) {
            let mut compressible = weir_sim::noise(3000).to_vec();
            compressible.resize(4096, 0);
            rig.cluster.wait("a write", guest.write(block * 4096, compressible.into())).unwrap();
        }
        rig.cluster.world.run_for(10 * SECOND);
        let (named, own) = (Named::from("disk"), format!("s{pass}"));
        rig.cluster.wait("a snapshot", rig.client.ensure_snapshot(&named, &own, 0)).unwrap();
    }
    rig.cluster.world.run_for(60 * SECOND);
    rig.crowd();
    let on_flash = rig.shown("disk").flash_bytes;
    assert!(on_flash < 6 * MIB, "blocks that only snapshots have are kept: {on_flash} bytes");
}

#[test]
fn what_one_clone_has_overwritten_stays_on_flash_for_another() {
    let rig = Rig::new(1, striped());
    rig.give(FlashClass::Always);
    let clone = rig.cluster.clone_snapshot(&rig.cluster.snapshot(&rig.volume, "golden"), "clone");
    rig.try_class("clone", FlashClass::Always).unwrap();
    rig.cluster.attach(&clone, 0).write(0..BLOCKS);
    for _ in 0..3 {
        rig.crowd();
        assert_eq!((rig.misses(), rig.shown("disk").flash_left_bytes), (0, 0));
    }
}

fn remove_flash(cluster: &Cluster, node: usize) {
    let path = "flash/journal";
    cluster.command_disk(node, path, DiskAction::Drain).unwrap();
    cluster.wait_until("the removal", || cluster.command_disk(node, path, DiskAction::Remove).is_ok());
}

#[test]
fn it_is_back_on_flash_after_a_node_s_only_flash_has_been_removed() {
    for (seed, policy) in each_policy() {
        let rig = Rig::new(seed, policy);
        rig.give(FlashClass::Always);
        assert_eq!(rig.misses(), 0);
        remove_flash(&rig.cluster, rig.cluster.first_extent_nodes()[0]);
        rig.cluster.world.run_for(180 * SECOND);
        assert_eq!(rig.misses(), 0, "reads still go to spindles, at seed {seed}");
        assert_eq!(rig.shown("disk").flash_left_bytes, 0);
    }
}

/// No node stands in for one without flash until the upgrade has been finished.
#[test]
fn status_names_a_volume_that_stays_partly_off_flash() {
    let rig =
        Rig::shaped(1, striped(), |shape| Shape { first_version: ClusterVersion::OF_LAST_RELEASE, ..shape });
    rig.give(FlashClass::Always);
    let is_named = || {
        let warnings = rig.cluster.status().warnings;
        warnings.iter().any(|it| it.to_string().contains("'disk' should be always on flash"))
    };
    assert!(!is_named());
    remove_flash(&rig.cluster, rig.cluster.first_extent_nodes()[0]);
    rig.cluster.world.run_for(180 * SECOND);
    assert!(is_named());
    rig.give(FlashClass::Auto);
    assert!(!is_named());
}

/// Returns how much is promoted by background reads through a gateway, of a snapshot that gateway 0 owns.
fn promoted_by_background_reads(gateway: usize) -> u64 {
    let rig = Rig::new(1, striped());
    let cluster = &rig.cluster;
    cluster.snapshot(&rig.volume, "night");
    cluster.delete_volume(&rig.neighbour);
    cluster.close_volumes();
    let other = plain_client(cluster, 0, "disk@night");
    cluster.wait("a read", other.read(0, 4096)).unwrap();
    let counters = || {
        cluster.world.run_for(5 * SECOND);
        cluster.status().counters
    };
    let (before, backup) =
        (counters(), plain_client(cluster, gateway, &format!("disk@night{IN_BACKGROUND}")));
    for offset in (0..64).map(|nth| nth * 37 % 64 * MIB / 16) {
        cluster.wait("a read", backup.read(offset, 64 << 10)).unwrap();
    }
    counters().since(before).promoted_bytes
}

#[test]
fn background_reads_stay_off_flash_through_any_gateway() {
    assert_eq!(promoted_by_background_reads(0), 0);
    assert_eq!(promoted_by_background_reads(1), 0, "forwarded background reads go to flash");
}

#[test]
fn a_volume_that_is_never_on_flash_leaves_it_and_nothing_brings_it_back() {
    for (seed, policy) in each_policy() {
        let rig = Rig::new(seed, policy);
        rig.cluster.delete_volume(&rig.neighbour);
        rig.cluster.world.run_for(5 * SECOND);
        rig.read_all();
        assert!(rig.shown("disk").flash_bytes >= 4 * MIB);
        rig.give(FlashClass::Never);
        assert_eq!(rig.shown("disk").flash_bytes, 0);

        rig.cluster.attach(&rig.volume, 0).write(0..BLOCKS / 2);
        rig.cluster.world.run_for(20 * SECOND);
        rig.read_all();
        rig.cluster.process(Machine::Node(rig.cluster.first_extent_nodes()[0])).crash();
        let (misses, promoted_bytes) = rig.read_all();
        assert!(misses >= u64::from(BLOCKS / 8), "seed {seed}: {misses} misses");
        rig.cluster.wait_until("the repair", || rig.cluster.status().degraded_bytes == 0);
        assert_eq!((promoted_bytes, rig.shown("disk").flash_bytes), (0, 0), "seed {seed}");
    }
}

#[test]
fn flash_is_promised_only_while_half_of_it_is_left_to_the_others() {
    let rig = Rig::new(1, striped());
    let is_refused =
        |outcome: Result<(), AdminError>| outcome.is_err_and(|why| why.code == ErrorCode::NoFlash);
    let grow = |size_bytes| {
        rig.cluster.wait("growth", rig.client.grow_volume(&"first".into(), size_bytes)).map(drop)
    };
    assert!(is_refused(rig.try_class("neighbour", FlashClass::Always)));
    assert!(is_refused(rig.create("first", 14 * MIB, FlashClass::Always)));
    rig.create("first", 8 * MIB, FlashClass::Always).unwrap();
    assert!(is_refused(rig.try_class("disk", FlashClass::Always)) && is_refused(grow(14 * MIB)));
    assert_eq!((rig.shown("disk").flash, rig.shown("first").size_bytes), (FlashClass::Auto, 8 * MIB));
    grow(9 * MIB).unwrap();
    rig.try_class("first", FlashClass::Never).unwrap();
    rig.give(FlashClass::Always);
}

#[test]
fn flash_is_promised_only_as_far_as_it_outlasts_the_loss_of_the_largest_node() {
    let shape = Shape {
        flash_bytes: 40 * MIB,
        has_proportional_disks: true,
        ..Shape::of_mebibytes(&[320, 32, 32, 32])
    };
    let cluster = Cluster::new(1, shape);
    let client = Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
    let outcomes = [("large", 12), ("small", 8)].map(|(name, mebibytes)| {
        cluster.create_volume(name, mebibytes << 8, Policy::new(2, None).unwrap(), false);
        cluster
            .wait("a class", client.set_flash_class(&name.into(), FlashClass::Always))
            .map(drop)
            .map_err(|why| why.code)
    });
    assert_eq!(outcomes, [Err(ErrorCode::NoFlash), Ok(())]);
}
