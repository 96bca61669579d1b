//! Once failures stop, full redundancy returns within the bound that status states.

use std::time::Duration;

use crate::check::placement::Placement;
use crate::{Cluster, Machine};

/// This is long enough for a connection that broke during the faults to be found out, and a restarted node to be heard.
const SETTLING_TIME: Duration = Duration::from_secs(7);
/// The shortest bound that status ever states.
const LONGEST_WITHDRAWAL: Duration = Duration::from_secs(6);

impl Cluster {
    /// Waits until nothing is degraded, and holds status to every bound that it states on the way. Nodes that
    /// are dead stay so, and the rest of the cluster must be in health.
    #[track_caller]
    pub fn settle(&self) {
        let is_away = |&node: &usize| !self.process(Machine::Node(node)).is_alive();
        self.world.run_for(SETTLING_TIME);
        self.wait_for_nodes(&(0..self.shape.nodes()).filter(is_away).collect::<Vec<_>>());
        self.await_redundancy();
        Placement::of(&self.shape, &self.extents());
        self.check_rectangles();
    }

    /// Settles as [`Cluster::settle`] does, and also scrubs, to find and repair damage that nobody has noticed.
    #[track_caller]
    pub fn settle_and_scrub(&self) {
        self.settle();
        self.scrub();
        self.await_redundancy();
    }

    #[track_caller]
    fn await_redundancy(&self) {
        let mut earliest_promise: Option<(Duration, Duration)> = None;
        let mut withdrawn_at: Option<Duration> = None;
        self.wait_until("redundancy", || {
            let asked = self.world.elapsed();
            let status = self.status();
            let now = self.world.elapsed();
            // With every fault over, a withdrawal cancels no earlier promise, and must itself end soon.
            withdrawn_at = status.no_bound_reason.as_ref().and(withdrawn_at.or(Some(now)));
            assert!(
                withdrawn_at.is_none_or(|at| asked <= at + LONGEST_WITHDRAWAL),
                "no bound has been stated since {withdrawn_at:?}: {:?}\n{}",
                status.no_bound_reason,
                self.describe()
            );
            let promise = (now + Duration::from_secs(status.redundancy_bound_seconds), now);
            let (due, made) =
                *earliest_promise.insert(earliest_promise.map_or(promise, |earlier| earlier.min(promise)));
            assert!(
                status.degraded_bytes == 0 || asked <= due,
                "at {made:?} status promised redundancy by {due:?}, and it is {asked:?}\n{}",
                self.describe()
            );
            status.degraded_bytes == 0
        });
    }
}
