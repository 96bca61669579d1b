use weir_core::{Heat, SlotBitmap};
use weir_wire::node::{JobError, NodeError};

use crate::cluster::{Cluster, id};

fn every(step: usize, slots: u32) -> SlotBitmap {
    SlotBitmap::of(slots, (0..slots).step_by(step))
}

#[test]
fn a_squeeze_keeps_just_the_live_slots_in_any_scheme_and_can_be_repeated() {
    for (from, to) in [("3", "3"), ("3", "4+2"), ("4+2", "4+2"), ("4+1", "2")] {
        for (slots, step) in [(12, 2), (2046, 2), (4500, 3), (4500, 700)] {
            let (cluster, live) = (Cluster::holding(from, slots), every(step, slots));
            assert_eq!(cluster.squeeze(to, &live), Ok(()), "{live:?}, {from} to {to}");
            let cluster = Cluster::holding(from, slots).after_squeezing_to(&live);
            assert_eq!(cluster.squeeze(to, &every(2 * step, slots)), Ok(()), "{live:?}, {from} to {to}");
        }
    }
}

#[test]
fn a_bitmap_of_several_slots_may_span_the_pieces_of_a_stripe() {
    let cluster = Cluster::holding("2+1", 33_000).after_squeezing_to(&SlotBitmap::of(33_000, [5, 32_999]));
    assert_eq!(cluster.squeeze("4+2", &SlotBitmap::of(33_000, [32_999])), Ok(()));
}

#[test]
fn a_stripe_that_lacks_pieces_is_squeezed_by_decoding() {
    let mut cluster = Cluster::holding("4+2", 3000).after_squeezing_to(&every(2, 3000));
    cluster.lose(0);
    cluster.damage(2, 7);
    assert_eq!(cluster.squeeze("4+2", &every(4, 3000)), Ok(()));
}

#[test]
fn a_live_slot_that_an_earlier_squeeze_left_out_fails_the_job() {
    let cluster = Cluster::holding("3", 100).after_squeezing_to(&every(2, 100));
    assert_eq!(cluster.squeeze("3", &every(3, 100)), Err(JobError::Inconsistent));
}

#[test]
fn a_bitmap_of_another_extent_or_one_that_saves_nothing_is_refused() {
    let cluster = Cluster::holding("3", 100);
    for live in [every(2, 101), every(1, 100)] {
        assert_eq!(cluster.squeeze("3", &live), Err(JobError::Node(NodeError::Invalid)));
    }
}

#[test]
fn live_slots_keep_their_heat_and_the_bitmap_gets_the_highest() {
    let cluster = Cluster::holding("3", 100);
    let [warm, hot, hottest] = [3, 5, 9].map(Heat::of_reads);
    cluster.node(1).heat.insert(id(1), vec![(10, warm), (11, hottest), (40, hot)]);
    cluster.squeeze("3", &every(10, 100)).unwrap();
    assert_eq!(cluster.new_heat(0), [(0, hot), (2, warm), (5, hot)]);
}
