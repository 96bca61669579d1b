//! A small cell with so many volumes that their maps and their uncleaned garbage take a good part of it.

use std::rc::Rc;

use futures::future::join_all;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Outcome, Shape, Volume};

use crate::{SECOND, copies};

fn check_offer_holds_for(make_volumes: impl Fn(&Cluster) -> Vec<Rc<Volume>>) {
    for early_overwrites in [0, 14] {
        let cluster = Cluster::new(
            0,
            Shape { max_extent_slots: 256, throttle: false, ..Shape::of_mebibytes(&[64; 5]) },
        );
        let volumes = make_volumes(&cluster);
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
        assert!(taken >= offered, "offered room was refused: took {taken} of {offered}");
        write_first(40);
    }
}

#[test]
fn many_volumes_get_all_that_was_offered_and_are_then_overwritten() {
    check_offer_holds_for(|cluster| {
        Vec::from_iter((0..200).map(|nth| cluster.create_volume(&format!("v{nth}"), 4096, copies(3), false)))
    });
}

#[test]
fn many_clones_get_all_that_was_offered_and_are_then_overwritten() {
    check_offer_holds_for(|cluster| {
        let template = cluster.create_volume("template", 4096, copies(3), false);
        cluster.attach(&template, 0).write(4095..4096);
        let snapshot = cluster.snapshot(&template, "gold");
        Vec::from_iter((0..200).map(|nth| cluster.clone_snapshot(&snapshot, &format!("v{nth}"))))
    });
}

#[test]
fn many_volumes_are_offered_nine_tenths_of_what_they_can_take() {
    let shape = Shape { max_extent_slots: 256, throttle: false, ..Shape::of_mebibytes(&[64; 5]) };
    let cluster = Cluster::new(0, shape);
    let create = |nth| cluster.create_volume(&format!("v{nth}"), 4096, copies(3), false);
    let guests = Vec::from_iter((0..200).map(|nth| cluster.attach(&create(nth), 0)));
    cluster.world.run_for(SECOND);
    let blocks = (cluster.status().free_bytes["3"] / 9 * 10 / BLOCK_BYTES as u64).div_ceil(200) as u32;
    let is_refused = guests.iter().any(|guest| guest.try_write(0..blocks) != Outcome::Done);
    assert!(is_refused, "far too little was offered");
}
