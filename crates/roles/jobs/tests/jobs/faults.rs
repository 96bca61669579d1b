use std::collections::BTreeSet;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use weir_core::slot::SLOT_BYTES;
use weir_wire::node::{JobError, NodeError};

use crate::cluster::{Cluster, NEW, id, scheme};

#[test]
fn two_damaged_copies_make_a_whole_one() {
    let mut cluster = Cluster::holding("3", 600);
    cluster.lose(2);
    [0, 100, 300].into_iter().for_each(|at| cluster.damage(0, at));
    [1, 99, 599].into_iter().for_each(|at| cluster.damage(1, at));
    cluster.repair(&[2]).unwrap();
}

#[test]
fn a_ruined_piece_does_not_cost_a_read_for_every_slot() {
    let cluster = Cluster::holding("4+2", 1024).with_tried_network();
    (0..256).for_each(|at| cluster.damage(1, at));
    cluster.repair(&[1]).unwrap();
    assert_eq!(cluster.reads().iter().sum::<usize>(), 1 + 4);
}

#[test]
fn a_slot_that_nobody_has_is_named_and_no_piece_is_finished() {
    let cluster = Cluster::holding("2", 600);
    (0..2).for_each(|copy| cluster.damage(copy, 555));
    assert_eq!(cluster.repair(&[0]), Err(JobError::Unreadable { at: 555 }));
    assert!(cluster.node(NEW).pieces.is_empty());
}

#[test]
fn a_frozen_source_is_passed_over() {
    let cluster = Cluster::holding("4+2", 4000);
    cluster.process(0).pause();
    cluster.repair(&[0]).unwrap();
}

#[test]
fn a_source_that_stays_busy_or_gives_invalid_answers_ends_the_job() {
    for answer in [NodeError::Busy, NodeError::Damaged { at: 10 }, NodeError::Short { slots: 10 }] {
        let mut cluster = Cluster::holding("2", 10);
        cluster.lose(1);
        cluster.node(0).refusals = vec![answer; 100];
        assert_eq!(cluster.repair(&[1]), Err(JobError::Unreadable { at: 0 }));
    }
}

#[test]
fn a_busy_target_is_waited_for() {
    let cluster = Cluster::holding("3", 2000);
    cluster.node(NEW + 1).refusals = vec![NodeError::Busy; 3];
    cluster.encode("4+2").unwrap();
}

#[test]
fn a_target_that_is_full_frozen_or_hung_is_named() {
    let faults: [fn(&Cluster); 3] = [
        |cluster| cluster.node(NEW + 3).refusals = vec![NodeError::Full],
        |cluster| cluster.process(NEW + 3).pause(),
        |cluster| cluster.node(NEW + 3).hangs = true,
    ];
    for fault in faults {
        let cluster = Cluster::holding("3", 10);
        fault(&cluster);
        assert!(
            matches!(cluster.encode("4+2"), Err(JobError::Unwritable { piece, .. }) if piece == id(NEW + 3))
        );
    }
}

const PIECE_SLOTS: u32 = 12;

#[derive(Clone, Debug)]
enum Fault {
    Absent,
    Hung,
    Short(u32),
    Busy(usize),
    Damaged { slots: BTreeSet<u32>, unnoticed: bool },
}

impl Fault {
    fn any() -> impl Strategy<Value = Self> {
        prop_oneof![
            1 => Just(Fault::Absent),
            1 => Just(Fault::Hung),
            1 => (0..PIECE_SLOTS).prop_map(Fault::Short),
            2 => (0..4usize).prop_map(Fault::Busy),
            8 => (btree_set(0..PIECE_SLOTS, 0..4), any::<bool>())
                .prop_map(|(slots, unnoticed)| Fault::Damaged { slots, unnoticed }),
        ]
    }

    fn inflict(&self, cluster: &Cluster, index: usize) {
        match self {
            Fault::Absent => cluster.node(index).pieces.clear(),
            Fault::Hung => cluster.node(index).hangs = true,
            Fault::Short(slots) => cluster.piece(index).truncate(*slots as usize * SLOT_BYTES),
            Fault::Busy(times) => cluster.node(index).refusals = vec![NodeError::Busy; *times],
            Fault::Damaged { slots, unnoticed } => {
                cluster.node(index).is_careless = *unnoticed;
                slots.iter().for_each(|&at| cluster.damage(index, at));
            }
        }
    }

    fn spares(&self, at: u32) -> bool {
        match self {
            Fault::Absent | Fault::Hung => false,
            Fault::Short(slots) => at < *slots,
            Fault::Busy(_) => true,
            Fault::Damaged { slots, .. } => !slots.contains(&at),
        }
    }
}

proptest! {
    #[test]
    fn a_repair_succeeds_exactly_when_every_slot_can_be_had(
        seed: u64,
        stored_as in prop::sample::select(&["2", "3", "4+1", "4+2", "2+4"][..]),
        faults in vec(Fault::any(), 6),
        wanted in btree_set(0..6usize, 1..3),
    ) {
        let (width, needed) = (scheme(stored_as).width(), scheme(stored_as).data_pieces());
        let wanted = Vec::from_iter(wanted.iter().map(|index| index % width).collect::<BTreeSet<_>>());
        let cluster = Cluster::from_seed(seed, stored_as, PIECE_SLOTS * needed as u32);
        (0..width).for_each(|index| faults[index].inflict(&cluster, index));

        let can_be_had = |at| {
            wanted.iter().all(|&index| faults[index].spares(at))
                || faults[..width].iter().filter(|fault| fault.spares(at)).count() >= needed
        };
        let first_lost = (0..PIECE_SLOTS).find(|&at| !can_be_had(at));
        prop_assert_eq!(cluster.repair(&wanted), first_lost.map_or(Ok(()), |at| Err(JobError::Unreadable { at })));
    }
}
