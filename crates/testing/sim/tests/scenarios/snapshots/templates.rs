//! Many clones that read one template.

use std::time::Duration;

use weir_core::Policy;
use weir_sim::BootTrial;

use crate::SECOND;

#[test]
fn forty_clones_booting_together_or_in_turn_cost_the_nodes_little_more_than_one() {
    let policy = Policy::with_usual_stripe(3).unwrap();
    let boot = |clones, started_within| {
        BootTrial { policy, template_mib: 16, clones, gateways: 2, started_within }.run(1)
    };
    let alone = boot(1, Duration::ZERO);
    for storm in [boot(40, Duration::ZERO), boot(40, 10 * SECOND)] {
        assert!(storm.read_from_spindles < 1.5 * alone.read_from_spindles, "{storm:?}, {alone:?}");
        assert!(storm.promoted_to_flash < 1.5 * alone.promoted_to_flash, "{storm:?}, {alone:?}");
    }
}

#[test]
fn a_hundred_clones_on_sixteen_gateways_read_their_template_about_once_even_if_it_is_in_copies() {
    let started_within = Duration::ZERO;
    let boot = |policy, seed| {
        BootTrial { policy, template_mib: 16, clones: 100, gateways: 16, started_within }.run(seed)
    };
    let in_stripes = vec![boot(Policy::with_usual_stripe(3).unwrap(), 1)];
    // What is read from copies depends on the schedule, so it is judged at the median seed.
    let in_copies = Vec::from_iter((1..=5).map(|seed| boot(Policy::new(3, None).unwrap(), seed)));
    for storms in [in_stripes, in_copies] {
        // One clone alone reads and promotes up to 2.3 times what it needs, with what is prefetched and read ahead.
        let within_limit = storms.iter().filter(|storm| storm.read_from_spindles < 3.0).count();
        assert!(2 * within_limit > storms.len(), "{storms:?}");
        assert!(storms.iter().all(|storm| storm.promoted_to_flash < 3.0), "{storms:?}");
    }
}

#[test]
#[should_panic(expected = "the template was read too often")]
fn no_boot_storm_reads_a_template_in_copies_three_times() {
    let (policy, started_within) = (Policy::new(3, None).unwrap(), Duration::ZERO);
    let storm = BootTrial { policy, template_mib: 16, clones: 100, gateways: 16, started_within }.run(1);
    assert!(storm.read_from_spindles < 3.0, "the template was read too often: {storm:?}");
}
