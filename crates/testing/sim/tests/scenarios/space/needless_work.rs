//! Work that keepers leave undone, since thousands of quiet volumes would multiply it.

use std::cell::Cell;
use std::rc::Rc;

use weir_core::Policy;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};

use crate::{MILLISECOND, SECOND, copies};

#[test]
fn a_short_log_that_is_being_overwritten_is_flushed_only_once_its_volume_rests() {
    let cluster = Cluster::new(1, Shape { encode_after: 2 * SECOND, ..Shape::of_mebibytes(&[64; 8]) });
    let volume = cluster.create_volume("disk", 256, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..256);
    (0..256).step_by(8).for_each(|first| guest.write(first..first + 3));
    for block in 0..30 {
        guest.write(block..block + 1);
        cluster.world.run_for(300 * MILLISECOND);
    }
    let flushed_bytes = || cluster.status().counters.flushed_bytes;
    assert_eq!(flushed_bytes(), 0);
    cluster.wait_until("the log to be flushed", || flushed_bytes() > 0);
    guest.verify(0..256);
}

#[test]
fn a_volume_in_use_costs_no_more_for_garbage_that_does_not_grow() {
    const VOLUMES: u32 = 40;
    let steps_in_four_seconds = |overwritten: u32| {
        let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&[128; 4]) });
        let attach =
            |nth| cluster.attach(&cluster.create_volume(&format!("v{nth}"), 192, copies(3), false), 0);
        let guests = Vec::from_iter((0..VOLUMES).map(attach));
        for guest in &guests {
            guest.write(0..128);
            guest.write(128 - overwritten..192 - overwritten);
        }
        cluster.world.run_for(SECOND);
        let (steps, gateway) = (Rc::new(Cell::new(0)), Gateway(0).to_string());
        let counted = steps.clone();
        cluster.world.after_each_poll(move |process| counted.update(|it| it + u32::from(process == gateway)));
        cluster.world.run_for(4 * SECOND);
        steps.get()
    };
    let (without, with) = (steps_in_four_seconds(0), steps_in_four_seconds(40));
    assert!(with < without + 6 * VOLUMES, "{with} steps with garbage, and {without} without");
}
