//! Flattening beside a busy cleaner.

use futures::future::join_all;
use weir_sim::{Cluster, Shape};
use weir_wire::snapshots::FlattenVolume;

use crate::replicated;

const SHARED: u32 = 128;
const OWN: u32 = 4400;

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
    cluster.tell(FlattenVolume { name: clone.name.clone(), cancel: false, seen: Default::default() });
    cluster.wait_until("the clone to be flat", || {
        overwrite(48);
        cluster.report_on(&clone).inherited_bytes == 0
    });
    guest.verify(0..OWN + SHARED);
}
