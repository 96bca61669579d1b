//! Repair keeps its share of a node that has more of any other work than it can do.

use futures::FutureExt;
use weir_core::{Heat, PieceId, Promotion, Scheme};
use weir_device::LocalDisks;
use weir_wire::node::*;

use crate::rig::*;

const SLOTS: u32 = 1024;

fn holding_a_piece() -> Rig {
    let rig = Rig::new(
        1,
        config_of(LocalDisks { capacity_bytes: 32 << 20, spindles: 1, flash_bytes: 2 << 20 }, true),
    );
    rig.put(1, SLOTS).unwrap();
    rig
}

fn read(at: u32, count: u32, class: Class) -> Read {
    Read { piece: PieceId(1), at, count, class, flow: Default::default(), promotion: None }
}

fn assert_repairs_at_once(rig: &Rig) {
    let address = rig.config.advertise.clone();
    let (scheme, pieces) = (Scheme::Copies(2), vec![(PieceId(1), Some(address.clone())), (PieceId(2), None)]);
    let targets = vec![Target { index: 1, piece: PieceId(3), address, node: Default::default() }];
    let build = Build {
        cross_check: Default::default(),
        salvage: Default::default(),
        selection: None,
        source: Source { scheme, slots: 64, pieces, nodes: Default::default(), relays: Vec::new() },
        scheme,
        targets,
        class: Class::Repair,
    };
    assert_eq!(rig.world.try_block_on(SECOND, rig.link.call(&build)), Some(Ok(Ok(()))));
}

#[test]
fn a_repair_does_not_wait_for_a_promotion_that_is_queued_behind_other_clients() {
    let rig = holding_a_piece();
    let _backlog: Vec<_> = (0..1000).map(|_| rig.link.call(&read(500, 1, Class::Client))).collect();
    let promotion = Some(Promotion { after: u32::MAX.into(), ..Promotion::alone(Heat::of_reads(5)) });
    let _promoting = rig.link.call(&Read { promotion, ..read(0, 1, Class::Client) });
    assert_repairs_at_once(&rig);
}

#[test]
fn a_repair_is_not_refused_because_the_node_holds_as_many_other_reads_as_it_will() {
    for class in [Class::Client, Class::Background] {
        let rig = holding_a_piece();
        let _backlog: Vec<_> = (0..200).map(|_| rig.link.call(&read(500, 256, class))).collect();
        let [other, repair] = [class, Class::Repair].map(|class| rig.link.call(&read(0, 1, class)));
        assert_eq!(rig.world.block_on(other), Ok(Err(NodeError::Busy)));
        assert!(matches!(rig.world.block_on(repair), Ok(Ok(_))));
        assert_repairs_at_once(&rig);
    }
}

#[test]
fn a_repair_does_not_queue_behind_other_jobs() {
    let rig = holding_a_piece();
    let scrub = Scrub { after: None, budget_bytes: u64::MAX };
    let mut scrubs: Vec<_> = (0..100).map(|_| rig.link.call(&scrub)).collect();
    assert_repairs_at_once(&rig);
    assert!(scrubs.remove(50).now_or_never().is_none(), "the queue is too short to show anything");
}
