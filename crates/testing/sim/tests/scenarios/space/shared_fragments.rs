//! A snapshot's summary may hold many fragments of partial blocks, which each volume that shares it stores again.

use std::rc::Rc;

use weir_sim::{Cluster, Outcome, Shape, Volume};

use crate::{SECOND, copies};

const BLOCKS: u32 = 512;

fn clones_with_fragments(cluster: &Cluster) -> Vec<Rc<Volume>> {
    // Fragments may take only a small share of their volume.
    let template = cluster.create_volume("template", 32 * BLOCKS, copies(3), false);
    let guest = cluster.attach(&template, 0);
    guest.write(0..BLOCKS);
    (0..BLOCKS).for_each(|block| guest.write_part(block, 0));
    let snapshot = cluster.snapshot(&template, "gold");
    Vec::from_iter((0..30).map(|nth| cluster.clone_snapshot(&snapshot, &format!("clone{nth}"))))
}

#[test]
fn a_full_cell_takes_overwrites_after_its_clones_have_stored_the_fragments_that_they_inherited() {
    let shape = Shape { max_extent_slots: 256, throttle: false, ..Shape::of_mebibytes(&[64; 4]) };
    let cluster = Cluster::new(1, shape);
    let clones = clones_with_fragments(&cluster);
    cluster.world.run_for(12 * SECOND);
    let filler = cluster.attach(&cluster.create_volume("filler", 16384, copies(3), false), 0);
    let filled = (0..).step_by(16).find(|&at| filler.try_write(at..at + 16) != Outcome::Done).unwrap();
    clones.iter().for_each(|clone| cluster.attach(clone, 1).trim(0..1));
    cluster.stop_gateway(1);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    (0..filled).step_by(64).for_each(|at| filler.write(at..at + 16));
    cluster.check_headroom();
}
