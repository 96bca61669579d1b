//! A change of policy that is accepted must be carried out to its end.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;
use weir_wire::ErrorCode;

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
fn a_stripe_that_the_cell_cannot_hold_is_refused_before_anything_is_converted() {
    let policy = |copies, stripe: &str| Policy::new(copies, stripe.parse().ok()).unwrap();
    for (nodes, present, wanted, is_accepted) in [
        (8, policy(3, "4+2"), policy(3, "10+2"), false),
        (8, policy(3, "none"), policy(3, "10+2"), false),
        (6, policy(3, "3+2"), policy(3, "4+2"), false),
        (13, policy(3, "4+2"), policy(3, "10+2"), true),
        (6, policy(2, "4+1"), policy(3, "4+2"), true),
        (8, policy(3, "4+2"), policy(3, "none"), true),
    ] {
        let mut rig = Rig::new(&vec![256; nodes]);
        let (_, owned) = rig.attach(present);
        rig.write(owned, 4);
        let outcome = rig.cell.change_policy(ChangePolicy {
            name: "v".into(),
            policy: wanted,
            seen: Default::default(),
        });
        let expected =
            if is_accepted { (Ok(()), wanted) } else { (Err(ErrorCode::TooFewFailureDomains), present) };
        let policy = rig.cell.volumes[owned.volume].record.info.policy;
        assert_eq!(
            (outcome.map_err(|why| why.code), policy),
            expected,
            "{present} to {wanted} on {nodes} nodes"
        );
    }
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
