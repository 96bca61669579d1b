//! Squeezing and copying out, as the controller sees them.

use weir_core::compat::Gate;
use weir_core::{ExtentId, Policy, Scheme, SlotBitmap};
use weir_wire::ErrorCode;
use weir_wire::control::versions::{Squeeze, Squeezed};
use weir_wire::control::{Garbage, Purpose, Refusal};
use weir_wire::types::{Extent, ExtentState};

use super::rig::{Owned, Rig, SLOTS, copies, striped};

struct Frozen {
    rig: Rig,
    head: Owned,
    snapshot: Owned,
    extents: Vec<Extent>,
}

impl Frozen {
    fn new(node_mib: &[u64], policy: Policy, extents: usize) -> Self {
        let mut rig = Rig::with_keys_before_upgrade(node_mib);
        let (gateway, head) = rig.attach(policy);
        let extents = rig.write(head, extents);
        let snapshot = rig.snapshot(head, "v@a", &extents);
        Self { snapshot: rig.take_over(gateway, snapshot, None), rig, head, extents }
    }

    fn ask_as(&mut self, asker: Owned, nth: usize, live: SlotBitmap) -> Result<Squeezed, Refusal> {
        let extent = ExtentId { volume: self.head.volume, number: self.extents[nth].number };
        let answer =
            self.rig.cell.squeeze(Squeeze { volume: asker.volume, epoch: asker.epoch, extent, live });
        self.rig.flush();
        answer
    }

    /// Returns whether the request is settled.
    fn ask(&mut self, nth: usize, live_slots: u32) -> bool {
        let answer =
            self.ask_as(self.snapshot, nth, SlotBitmap::of(SLOTS, 0..live_slots).with_twin(Gate::ALWAYS));
        matches!(answer.unwrap(), Squeezed::Settled(_))
    }

    fn stored_slots(&self, nth: usize) -> u32 {
        crate::extents::slots(self.rig.extent(self.head, self.extents[nth].number))
    }
}

#[test]
fn a_squeezed_extent_becomes_a_shorter_stripe_and_remembers_its_first_length() {
    let mut frozen = Frozen::new(&[64; 8], striped(3), 1);
    for live_slots in [100, 50] {
        assert_eq!([frozen.ask(0, live_slots), frozen.ask(0, live_slots)], [false, true]);
        let extent = frozen.rig.extent(frozen.head, frozen.extents[0].number);
        assert_eq!(extent.state, ExtentState::Sealed { slots: live_slots + 2 });
        assert_eq!(extent.squeezed_from, Some(SLOTS));
        assert!(matches!(extent.layout.scheme(), Scheme::Stripe(_)));
    }
    // A late repeat of the first request must not undo the second.
    assert!(frozen.ask(0, 100));
    frozen.rig.run(2.0);
    frozen.rig.assert_at_rest();
}

#[test]
fn only_the_snapshot_that_keeps_an_extent_may_squeeze_it_and_only_with_a_bitmap_of_its_length() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 1);
    let own = frozen.rig.write(frozen.head, 1);
    frozen.extents.extend(own);
    let Frozen { head, snapshot, .. } = frozen;
    for (asker, nth, slots) in [(head, 0, SLOTS), (head, 1, SLOTS), (snapshot, 1, SLOTS), (snapshot, 0, 99)] {
        assert!(matches!(frozen.ask_as(asker, nth, SlotBitmap::of(slots, [1])), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_squeeze_that_is_overtaken_by_a_failover_or_a_deletion_leaves_nothing_behind() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 1);
    frozen.rig.hold_builds = true;
    frozen.ask(0, 100);
    frozen.rig.fail_over();
    frozen.rig.run(5.0);
    assert_eq!(frozen.stored_slots(0), SLOTS);

    frozen.ask(0, 100);
    assert_eq!(frozen.rig.builds.len(), 1);
    frozen.rig.delete_named("v@a");
    frozen.rig.delete_named("v");
    frozen.rig.hold_builds = false;
    frozen.rig.run(120.0);
    frozen.rig.assert_at_rest();
    assert_eq!(frozen.rig.pieces_on_disks(), 0);
}

#[test]
fn a_small_refit_that_is_never_answered_soon_gives_its_room_back() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 1);
    frozen.ask_as(frozen.snapshot, 0, SlotBitmap::of(SLOTS, 0..100)).unwrap();
    frozen.rig.run(5.0);
    frozen.rig.delete_named("v@a");
    frozen.rig.delete_named("v");
    let mut takes_room_after = |seconds| {
        frozen.rig.run(seconds);
        frozen.rig.cell.status().nodes.iter().any(|node| node.used_bytes > 0)
    };
    assert_eq!([takes_room_after(20.0), takes_room_after(60.0)], [true, false]);
}

#[test]
fn squeezes_wait_for_a_repair_and_a_squeezed_extent_is_repaired_at_its_new_length() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 12);
    frozen.ask(0, 100);
    let lost = frozen.rig.extent(frozen.head, frozen.extents[0].number).layout.pieces()[0].node;
    let whole = (1..12).find(|&nth| frozen.extents[nth].layout.nodes().all(|node| node != lost)).unwrap();
    frozen.rig.kill(lost.0 as usize);
    frozen.rig.hold_builds = true;
    frozen.rig.run(10.0);
    frozen.ask(whole, 100);
    assert!(frozen.rig.builds.iter().all(|(.., build)| build.selection.is_none()));
    frozen.rig.hold_builds = false;
    frozen.rig.run(10.0);
    assert_eq!([frozen.stored_slots(0), frozen.stored_slots(whole)], [102, 102]);
    frozen.rig.assert_at_rest();
}

#[test]
fn squeezes_are_spaced_out_only_while_there_are_clients() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 40);
    (0..10).for_each(|_| {
        frozen.rig.cell.counters.client_reads += 1000;
        frozen.rig.run(0.1);
    });
    (0..40).for_each(|nth| _ = frozen.ask(nth, 100));
    assert!((1..5).contains(&frozen.rig.cell.counters.extents_squeezed));
    frozen.rig.run(30.0);
    assert_eq!(frozen.rig.cell.counters.extents_squeezed, 40);
}

#[test]
fn squeezes_work_when_the_cell_has_no_room_even_for_overwrites_however_unequal_its_nodes() {
    for (node_mib, policy) in [(&[24; 5][..], copies(3)), (&[200, 24, 24, 16, 16, 16, 16, 16], striped(3))] {
        let mut frozen = Frozen::new(node_mib, policy, 8);
        frozen.rig.run(20.0);
        while let Some((extent, _)) = frozen.rig.open(frozen.head, Purpose::Gc) {
            frozen.rig.seal(frozen.head, extent.number, crate::extents::slots(&extent)).unwrap();
            if frozen.rig.cell.space.level(3).free_bytes <= frozen.rig.cell.space.level(3).last_bytes() {
                break;
            }
        }
        assert_eq!(frozen.rig.cell.writable_bytes(3), 0);
        frozen.rig.cell.set_garbage(frozen.snapshot.volume, Garbage::exactly(u64::MAX));
        (0..8).for_each(|nth| _ = frozen.ask(nth, 199));
        frozen.rig.run(3.0);
        assert!((0..8).all(|nth| frozen.stored_slots(nth) == 201));
        assert_eq!(frozen.rig.cell.space.deficit_bytes(), 0);
    }
}

#[test]
fn copying_out_takes_nothing_of_the_reserves_though_garbage_is_on_its_way() {
    let mut frozen = Frozen::new(&[24; 5], copies(3), 4);
    frozen.rig.cell.set_garbage(frozen.snapshot.volume, Garbage::exactly(u64::MAX));
    while let Some((extent, _)) = frozen.rig.open(frozen.head, Purpose::CopyingOut) {
        frozen.rig.seal(frozen.head, extent.number, crate::extents::slots(&extent)).unwrap();
        frozen.rig.run(0.1);
    }
    let level = frozen.rig.cell.space.level(3);
    assert!(
        level.is_tight() && level.free_bytes >= level.growth_bytes - level.growth_bytes / 64,
        "{level:?}"
    );
}

#[test]
fn a_volume_that_is_being_flattened_takes_no_snapshot() {
    let mut frozen = Frozen::new(&[64; 8], copies(3), 1);
    frozen.rig.cell.flatten_volume("v").unwrap();
    let refusal = frozen.rig.cell.create_snapshots(&super::snapshots::request(1, &["v@b"])).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Busy, "{refusal}");
}
