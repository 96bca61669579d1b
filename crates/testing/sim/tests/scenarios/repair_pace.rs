//! Repair keeps its bound however busy clients are, and leaves them most of the disks.

use std::time::Duration;

use weir_core::Policy;
use weir_sim::RebuildTrial;

/// What status adds to every bound for noticing, planning and retrying.
const SLACK: Duration = Duration::from_secs(5);

#[test]
fn saturated_spindles_leave_repair_its_bound_and_clients_nearly_half() {
    for policy in [Policy::new(2, None), Policy::with_usual_stripe(3)].map(Result::unwrap) {
        let figures =
            RebuildTrial { policy, nodes: 7, spindles: 1, user_mib: 384, readers: 48, pause: Duration::ZERO }
                .run();
        let [before, during] = figures.reads_per_second;
        assert!(figures.took + SLACK <= figures.bound && during > 0.45 * before, "{policy}: {figures:?}");
    }
}
