use weir_core::Heat;

use crate::cluster::{Cluster, id};

#[test]
fn encoding_carries_the_heat_of_every_copy_to_where_its_slots_now_lie() {
    let cluster = Cluster::holding("3", 1032);
    cluster.node(0).heat.insert(id(0), vec![(257, Heat::of_reads(9)), (u32::MAX, Heat::of_reads(1))]);
    cluster.node(2).heat.insert(id(2), vec![(257, Heat::of_reads(3)), (1031, Heat::of_reads(5))]);
    cluster.encode("4+2").unwrap();
    let heat: Vec<_> = (0..6).map(|index| cluster.new_heat(index)).collect();
    assert_eq!(
        heat,
        [vec![], vec![(1, Heat::of_reads(9))], vec![], vec![(257, Heat::of_reads(5))], vec![], vec![]]
    );
}

#[test]
fn a_rebuilt_piece_gets_the_heat_of_the_nodes_that_cached_it_meanwhile() {
    let mut cluster = Cluster::holding("4+2", 100);
    cluster.lose(1);
    cluster
        .node(0)
        .heat
        .extend([(id(1), vec![(7, Heat::of_reads(4))]), (id(0), vec![(8, Heat::of_reads(9))])]);
    cluster.node(5).heat.insert(id(1), vec![(20, Heat::of_reads(6))]);
    cluster.repair(&[1]).unwrap();
    assert_eq!(cluster.new_heat(1), [(7, Heat::of_reads(4)), (20, Heat::of_reads(6))]);
    assert!(cluster.node(0).heat.contains_key(&id(0)), "a piece that stays keeps its heat");
}

#[test]
fn a_drained_copy_takes_only_its_own_heat_along() {
    let cluster = Cluster::holding("3", 100);
    (0..3).for_each(|copy| {
        drop(cluster.node(copy).heat.insert(id(copy), vec![(copy as u32, Heat::of_reads(4))]))
    });
    cluster.repair(&[2]).unwrap();
    assert_eq!(cluster.new_heat(2), [(2, Heat::of_reads(4))]);
}

#[test]
fn a_first_copy_that_is_rebuilt_gets_the_heat_of_the_copy_that_was_read_in_its_place() {
    let mut cluster = Cluster::holding("3", 100);
    cluster.lose(0);
    (1..3).for_each(|copy| {
        drop(cluster.node(copy).heat.insert(id(copy), vec![(copy as u32, Heat::of_reads(4))]))
    });
    cluster.repair(&[0]).unwrap();
    assert_eq!(cluster.new_heat(0), [(1, Heat::of_reads(4))]);
}
