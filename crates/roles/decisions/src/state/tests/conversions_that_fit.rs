//! A change of policy that is accepted must be carried out to its end.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_commands::volumes::ChangePolicy;

use super::rig::*;

/// Writes `percent` of what is offered with two copies, and then asks for three copies and 4+2. Returns whether that
/// is accepted.
#[track_caller]
fn convert(node_mib: &[u64], percent: u64) -> bool {
    let mut rig = Rig::new(node_mib);
    let (_, owned) = rig.attach(copies(2));
    let extents = (rig.cell.status().free_bytes["2"] >> 20) * percent / 100;
    rig.write(owned, extents as usize);
    rig.run(1.0);
    let is_accepted = rig
        .cell
        .change_policy(ChangePolicy { name: "v".into(), policy: striped(3), seen: Default::default() })
        .is_ok();
    if is_accepted {
        rig.run(300.0);
        let status = rig.cell.status();
        assert_eq!(
            status.converting_bytes, 0,
            "the conversion is stuck: free {:?}, {:#?}",
            status.free_bytes, status.warnings
        );
    }
    is_accepted
}

#[test]
fn where_there_are_too_few_nodes_for_the_stripe() {
    convert(&[256; 6], 80);
}

#[test]
fn where_the_nodes_are_unequal() {
    convert(&[128, 128, 128, 128, 256, 256, 1536, 1536], 90);
}

#[test]
fn in_any_shape_and_it_is_accepted_while_most_of_the_room_is_free() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let sizes = Vec::from_iter(
            (0..rng.random_range(6..11)).map(|_| *[128, 128, 256, 1024].choose(&mut rng).unwrap()),
        );
        let percent = rng.random_range(20..98);
        println!("seed {seed}: {percent}% of {sizes:?}");
        assert!(convert(&sizes, percent) || percent > 40, "the change is refused");
    }
}
