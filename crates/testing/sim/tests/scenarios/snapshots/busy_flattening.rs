//! Flattening beside busy guests.

use futures::future::join_all;
use futures::{StreamExt, stream};
use weir_commands::snapshots::FlattenVolume;
use weir_sim::{Cluster, Machine, Shape, Volume};
use weir_wire::WarningCode;

use crate::{MILLISECOND, SECOND, replicated};

const SHARED: u32 = 128;
const OWN: u32 = 4400;

fn order_flattening(cluster: &Cluster, clone: &Volume) {
    cluster.tell(FlattenVolume { name: clone.name.clone(), cancel: false, seen: Default::default() });
}

#[test]
fn a_clone_is_flattened_while_its_guest_keeps_the_cleaner_busy() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[24; 5]) });
    let template = replicated(&cluster, 3, OWN + SHARED);
    cluster.attach(&template, 0).write(OWN..OWN + SHARED);
    let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
    let guest = cluster.attach(&clone, 0);
    guest.write(0..OWN);
    let mut blocks = (0..).map(|turn| turn * 388 % OWN);
    let mut overwrite = |rounds| {
        for _ in 0..rounds {
            let writes = blocks.by_ref().take(64).map(|block| guest.begin_write(block..block + 4));
            cluster.wait("the writes", join_all(writes));
        }
    };
    overwrite(24);
    order_flattening(&cluster, &clone);
    cluster.wait_until("the clone to be flat", || {
        overwrite(48);
        cluster.report_on(&clone).inherited_bytes == 0
    });
    guest.verify(0..OWN + SHARED);
}

#[test]
fn a_clone_is_flattened_although_its_cleaner_never_runs_out_of_victims() {
    const OWN: u32 = 3000;
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[24; 5]) });
    let template = replicated(&cluster, 3, OWN + SHARED);
    cluster.attach(&template, 0).write(OWN..OWN + SHARED);
    let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
    let guest = cluster.attach(&clone, 0);
    guest.write(0..OWN);
    let blocks = (0u32..).map(|turn| (turn.wrapping_mul(2_654_435_761) >> 8) % (OWN / 4) * 4);
    let mut writes = stream::iter(blocks).map(|at| guest.begin_write(at..at + 4)).buffer_unordered(32);
    cluster.world.block_on(writes.by_ref().take(3000).count());
    order_flattening(&cluster, &clone);
    cluster.world.block_on(writes.take(6000).count());
    assert_eq!(cluster.report_on(&clone).inherited_bytes, 0);
}

#[test]
fn a_clone_is_flattened_during_an_overload_that_does_not_end() {
    let cluster = Cluster::new(1, Shape { throttle: false, max_extent_slots: 32, ..Shape::roomy(8) });
    let template = replicated(&cluster, 3, 512);
    let guest = cluster.attach(&template, 0);
    guest.write(0..512);
    let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
    let owner = cluster.attach(&clone, 0);
    owner.write(0..1);
    cluster.world.narrow(&Machine::Gateway(0).to_string(), 4 << 20);
    let blocks = (0..).map(|turn| turn * 37 % 512);
    let mut reads = stream::iter(blocks).map(|at| guest.begin_read(at..at + 1)).buffer_unordered(128);
    cluster.world.block_on(reads.by_ref().take(6000).count());
    order_flattening(&cluster, &clone);
    cluster.world.block_on(reads.take(30_000).count());
    assert_eq!(cluster.report_on(&clone).inherited_bytes, 0);
}

#[test]
fn a_flattening_that_failed_nodes_hold_up_does_not_ask_for_free_space() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(8) });
    let template = replicated(&cluster, 2, 8);
    cluster.attach(&template, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
    let guest = cluster.attach(&clone, 0);
    guest.write(0..1);
    homes.iter().for_each(|&node| cluster.process(Machine::Node(node)).crash());
    order_flattening(&cluster, &clone);
    for _ in 0..150 {
        cluster.world.run_for(200 * MILLISECOND);
        assert!(!cluster.status().warns(WarningCode::FlatteningAwaitsSpace));
    }
    assert!(cluster.report_on(&clone).info.is_flattening);
    cluster.heal();
    cluster.wait_until("the clone to be flat", || !cluster.report_on(&clone).info.is_flattening);
    guest.verify(0..8);
}
