//! Changing a volume's copies and stripe while it is in use.

use std::collections::BTreeSet;
use std::rc::Rc;

use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Machine, Outcome, Shape, Volume};
use weir_wire::{AdminError, ErrorCode};

use crate::{MILLISECOND, SECOND, longest_wait};

const BLOCKS: u32 = 1024;

fn policy(copies: u8, stripe: &str) -> Policy {
    Policy::new(copies, stripe.parse().ok()).unwrap()
}

fn shape() -> Shape {
    Shape { max_extent_slots: 128, encode_after: SECOND, ..Shape::roomy(8) }
}

fn filled(cluster: &Cluster, blocks: u32, policy: Policy) -> Rc<Volume> {
    let volume = cluster.create_volume("disk", blocks, policy, false);
    cluster.attach(&volume, 0).write(0..blocks);
    cluster.world.run_for(10 * SECOND);
    volume
}

fn change(cluster: &Cluster, volume: &Volume, policy: Policy) -> Result<(), AdminError> {
    cluster.ask(&ChangePolicy { name: volume.name.clone(), policy, seen: Default::default() })
}

/// Returns the numbers of pieces that the extents have, once nothing is left to convert.
fn widths_at_last(cluster: &Cluster) -> BTreeSet<usize> {
    cluster.world.run_for(SECOND);
    cluster.wait_until("the conversion", || cluster.status().converting_bytes == 0);
    cluster.extents().iter().map(|extent| extent.nodes.len()).collect()
}

#[test]
fn any_policy_becomes_any_other_under_load_and_then_survives_what_it_promises() {
    let policies =
        [policy(2, "none"), policy(3, "none"), policy(2, "4+1"), policy(3, "4+2"), policy(3, "3+2")];
    let pairs =
        policies.iter().flat_map(|&old| policies.map(|new| (old, new))).filter(|(old, new)| old != new);
    for (seed, (old, new)) in (0..).zip(pairs) {
        let cluster = Cluster::new(seed, shape());
        let volume = filled(&cluster, BLOCKS, old);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        change(&cluster, &volume, new).unwrap();
        assert!(longest_wait(&cluster, &guest, 0..BLOCKS, 2 * SECOND) < SECOND);
        let allowed = BTreeSet::from_iter(
            new.stripe().map(|stripe| stripe.width()).into_iter().chain([new.copies().into()]),
        );
        assert!(widths_at_last(&cluster).is_subset(&allowed), "{old} to {new}");
        guest.write(0..1);
        cluster.check_headroom();
        let homes = cluster.first_extent_nodes();
        homes[1..new.copies().into()].iter().for_each(|&node| cluster.process(Machine::Node(node)).crash());
        guest.verify(0..BLOCKS);
    }
}

#[test]
fn a_conversion_goes_on_after_a_power_cut_and_the_loss_of_a_node() {
    for (seed, delay_ms) in (0..).zip([0, 30, 80, 150]) {
        let cluster = Cluster::new(seed, shape());
        let volume = filled(&cluster, 2 * BLOCKS, policy(2, "4+1"));
        change(&cluster, &volume, policy(3, "4+2")).unwrap();
        assert!(cluster.report_on(&volume).converting_bytes > 0);
        cluster.world.run_for(delay_ms * MILLISECOND);
        cluster.black_out();
        cluster.destroy(3);
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        assert!(widths_at_last(&cluster).is_subset(&[3, 6].into()));
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn shared_extents_have_the_strongest_policy_of_those_who_share_them_for_as_long_as_they_do() {
    let cluster = Cluster::new(1, shape());
    let volume = filled(&cluster, BLOCKS, policy(2, "none"));
    let old = cluster.snapshot(&volume, "old");
    let guest = cluster.attach(&volume, 0);
    (0..BLOCKS).step_by(2).for_each(|block| guest.write(block..block + 1));
    let gold = cluster.snapshot(&volume, "gold");
    cluster.delete_snapshot(&old);
    let [strong, weak] = ["strong", "weak"].map(|name| cluster.clone_snapshot(&gold, name));
    cluster.world.run_for(20 * SECOND);
    assert!(cluster.status().counters.cleaned_bytes > 0);

    change(&cluster, &strong, policy(3, "none")).unwrap();
    assert!(cluster.report_on(&strong).converting_bytes >= u64::from(BLOCKS) * BLOCK_BYTES as u64);
    let shared =
        || cluster.extents().into_iter().filter(|extent| extent.piece_bytes > 16 * BLOCK_BYTES as u64);
    widths_at_last(&cluster);
    cluster.restart(Machine::Controller(0));
    widths_at_last(&cluster);
    assert!(shared().all(|extent| extent.nodes.len() == 3));
    cluster.read_back(&strong, 1);

    cluster.delete_snapshot(&gold);
    cluster.delete_volume(&strong);
    assert_eq!(widths_at_last(&cluster), [2].into());
    cluster.read_back(&weak, 1);
}

#[test]
fn snapshots_change_with_their_volume_and_an_heir_converts_what_it_inherits() {
    let cluster = Cluster::new(2, shape());
    let volume = filled(&cluster, BLOCKS, policy(3, "none"));
    let gold = cluster.snapshot(&volume, "gold");
    let clone = cluster.clone_snapshot(&gold, "clone");
    change(&cluster, &clone, policy(2, "none")).unwrap();
    assert_eq!(widths_at_last(&cluster), [3].into());
    change(&cluster, &volume, policy(3, "4+2")).unwrap();
    assert_eq!(cluster.report_on_snapshot(&gold).info.policy, policy(3, "4+2"));
    cluster.world.run_for(10 * SECOND);
    assert!(widths_at_last(&cluster).contains(&6));

    cluster.delete_snapshot(&gold);
    cluster.delete_volume(&volume);
    assert_eq!(widths_at_last(&cluster), [2].into());
    cluster.read_back(&clone, 1);
}

#[test]
fn a_change_is_refused_without_room_and_otherwise_takes_its_room_out_of_free_space_at_once() {
    let cluster = Cluster::new(3, Shape::of_mebibytes(&[16; 5]));
    let free_blocks = |copies: &str| (cluster.status().free_bytes[copies] / BLOCK_BYTES as u64) as u32;
    let volume = filled(&cluster, free_blocks("2") * 3 / 4, policy(2, "none"));
    assert_eq!(change(&cluster, &volume, policy(3, "none")).unwrap_err().code, ErrorCode::NoSpace);
    assert_eq!(
        (cluster.report_on(&volume).info.policy, widths_at_last(&cluster)),
        (policy(2, "none"), [2].into())
    );

    cluster.attach(&volume, 0).trim(volume.blocks / 2..volume.blocks);
    cluster.world.run_for(30 * SECOND);
    let before = free_blocks("3");
    change(&cluster, &volume, policy(3, "none")).unwrap();
    let offered = free_blocks("3");
    assert!(offered + volume.blocks / 7 < before, "{offered} of {before}");
    let other = cluster.create_volume("other", 8192, policy(3, "none"), false);
    assert_eq!(cluster.attach(&other, 1).try_write(0..offered), Outcome::Done);
    assert_eq!(widths_at_last(&cluster), [3].into());
    cluster.check_headroom();
}

#[test]
fn about_as_much_fits_as_status_expects_of_stripes_on_equal_and_unequal_nodes() {
    let fleets: [&[u64]; 4] =
        [&[16; 8], &[48, 48, 32, 24, 16, 16, 12, 12, 12, 12], &[96, 12, 12, 12, 12, 12, 12, 12], &[16; 5]];
    for (node_mib, copies) in fleets.into_iter().flat_map(|fleet| [(fleet, 2), (fleet, 3)]) {
        let cluster = Cluster::new(1, Shape { encode_after: SECOND, ..Shape::of_mebibytes(node_mib) });
        let volume =
            cluster.create_volume("disk", 1 << 16, Policy::with_usual_stripe(copies).unwrap(), false);
        let guest = cluster.attach(&volume, 0);
        let expected = |taken: u32| {
            f64::from(taken)
                + (cluster.status().free_once_striped_bytes[&copies.to_string()] / BLOCK_BYTES as u64) as f64
        };
        let (at_first, mut taken) = (expected(0), 2048);
        guest.write(0..taken);
        if node_mib.len() == 5 {
            // Without stripes the figure is a promise, which does not count on the room of logs that have just been flushed.
            cluster.world.run_for(20 * SECOND);
        }
        let while_in_copies = expected(taken);
        for _ in 0..4 {
            while guest.try_write(taken..taken + 16) == Outcome::Done {
                taken += 16;
            }
            cluster.world.run_for(20 * SECOND);
        }
        let shares = [at_first, while_in_copies].map(|expected| f64::from(taken) / expected);
        assert!(
            shares.iter().all(|share| (0.95..1.1).contains(share)),
            "{node_mib:?}, {copies} copies: {shares:?}"
        );
    }
}

#[test]
fn a_conversion_that_is_taken_back_never_weakens_the_data_afterwards() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, shape());
        let volume = filled(&cluster, BLOCKS, policy(3, "none"));
        change(&cluster, &volume, policy(2, "none")).unwrap();
        cluster.world.run_for(seed as u32 * 5 * MILLISECOND);
        change(&cluster, &volume, policy(3, "none")).unwrap();
        cluster.wait_until("the conversion", || cluster.status().converting_bytes == 0);
        for _ in 0..200 {
            assert!(cluster.extents().iter().all(|extent| extent.nodes.len() == 3), "seed {seed}");
            cluster.world.run_for(5 * MILLISECOND);
        }
    }
}

#[test]
fn a_conversion_keeps_its_room_while_another_volume_is_filled_until_it_is_refused() {
    for seed in 0..3 {
        let cluster = Cluster::new(seed, Shape::of_mebibytes(&[16; 5]));
        let blocks = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
        let volume = filled(&cluster, blocks * 9 / 10, policy(2, "none"));
        let other = cluster.create_volume("other", blocks, policy(2, "none"), false);
        let guest = cluster.attach(&other, 1);
        change(&cluster, &volume, policy(3, "none")).unwrap();
        assert!(guest.fill(blocks) < blocks);
        cluster.wait_until("the conversion", || cluster.status().converting_bytes == 0);
        cluster.check_headroom();
    }
}

#[test]
fn a_volume_counts_as_converted_only_once_the_snapshots_that_it_has_left_behind_are() {
    for is_flattened in [false, true] {
        let cluster = Cluster::new(1, Shape { throttle: true, ..shape() });
        let volume = cluster.create_volume("disk", BLOCKS, policy(2, "none"), false);
        let empty = cluster.snapshot(&volume, "empty");
        cluster.attach(&volume, 0).write(0..BLOCKS);
        cluster.snapshot(&volume, "full");
        cluster.roll_back_to(&empty);
        if is_flattened {
            cluster.flatten(&volume);
        }
        cluster.world.run_for(10 * SECOND);

        change(&cluster, &volume, policy(3, "none")).unwrap();
        while cluster.report_on(&volume).converting_bytes > 0 {
            cluster.world.run_for(MILLISECOND);
        }
        assert!(cluster.extents().iter().all(|extent| extent.nodes.len() == 3));
    }
}
