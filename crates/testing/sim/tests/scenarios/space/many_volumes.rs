//! A small cell with so many volumes that their maps and their uncleaned garbage take a good part of it.

use futures::future::join_all;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Outcome, Shape};

use crate::{SECOND, copies};

#[test]
fn many_volumes_get_all_that_was_offered_and_are_then_overwritten() {
    for early_overwrites in [0, 14] {
        let cluster = Cluster::new(
            0,
            Shape { max_extent_slots: 256, throttle: false, ..Shape::of_mebibytes(&[64; 5]) },
        );
        let create = |nth| cluster.create_volume(&format!("v{nth}"), 4096, copies(3), false);
        let volumes = Vec::from_iter((0..200).map(create));
        let guests = Vec::from_iter(volumes.iter().map(|volume| cluster.attach(volume, 0)));
        cluster.world.run_for(SECOND);
        let offered = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as usize;
        let write_each = |block: u32| {
            let writes = join_all(guests.iter().map(|guest| guest.begin_write(block..block + 1)));
            cluster.wait("the writes", writes).into_iter().filter(|it| *it == Outcome::Done).count()
        };
        let write_first = |times| (0..times).for_each(|_| assert_eq!(write_each(0), guests.len()));
        write_first(1 + early_overwrites);
        let taken = guests.len() + (1..).map(write_each).take_while(|&count| count > 0).sum::<usize>();
        assert!(taken >= offered, "took {taken} of {offered}");
        write_first(40);
    }
}
