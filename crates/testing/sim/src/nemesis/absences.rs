//! Counts a node that has been declared lost as a failure, for as long as other nodes have damaged disks.
//!
//! Together they may exceed the policy, and blocks then give errors until the node is back. No other error is excused, and
//! every block must be read again once the faults are over.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use weir_host::{Instant, Task};
use weir_wire::Controllers;
use weir_wire::admin::GetStatus;
use weir_wire::disk::DiskState;
use weir_wire::status::{NodeReport, NodeState};

use super::{Heal, Nemesis};

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Absences {
    /// Each lost node, with the last time at which it is known not to have been lost yet.
    names: Rc<RefCell<BTreeMap<String, Instant>>>,
    _watch: Task,
}

/// Whether the controller has stopped waiting for the node, or for one of its disks.
fn has_been_given_up(node: &NodeReport) -> bool {
    let is_draining = node.draining || node.disks.iter().any(|disk| disk.state == DiskState::Draining);
    // A lost recorder is shown as suspect until it has been replaced, but its room no longer counts.
    let is_written_off = !is_draining && node.space.values().any(|space| space.reserve_bytes == 0);
    node.state == NodeState::Lost
        || node.state == NodeState::Suspect && is_written_off
        || node.disks.iter().any(|disk| disk.state.is_lost())
}

impl Nemesis<'_> {
    /// Call this before a disk is given unreadable slots.
    pub(super) fn watch_absences(&mut self) {
        if self.absences.is_some() {
            return;
        }
        let (host, names) = (self.cluster.world.host(), Rc::<RefCell<BTreeMap<_, _>>>::default());
        let (controllers, seen) =
            (Controllers::new(&host, &self.cluster.shape.front_addresses()), names.clone());
        let _watch = host.clone().spawn_scoped(async move {
            let mut last_look = Instant(0);
            loop {
                let asked = host.now();
                let lost = controllers.call(&GetStatus).await.nodes.into_iter().filter(has_been_given_up);
                lost.for_each(|node| _ = seen.borrow_mut().entry(node.name).or_insert(last_look));
                last_look = asked;
                host.sleep(LOOK_EVERY).await;
            }
        });
        self.absences = Some(Absences { names, _watch });
        self.cluster.timeline.io_errors.replace(Some(Vec::new()));
    }

    /// A late spindle returns at once if it would be one failure too many, together with unreadable slots and the other
    /// harm. Beyond the policy a snapshot's errors would be excused, and this way they still fail the run.
    pub(super) fn keep_snapshots_within_the_policy(&mut self) {
        let cluster = self.cluster;
        let harmed = BTreeSet::from_iter(self.harmed.iter().map(|&node| cluster.shape.domain_of(node)));
        if self.snapshots.is_none() || self.absences.is_none() || harmed.len() < self.tolerance {
            return;
        }
        let is_one_too_many = |node: usize| {
            let has = |prefix| cluster.drives_of(node, prefix).into_iter().map(|drive| drive.is_present());
            // A node that has no disk at all is only silent, and is waited for.
            !harmed.contains(&cluster.shape.domain_of(node))
                && has("").any(|is_present| is_present)
                && has("slow").any(|is_present| !is_present)
        };
        for (due, heal) in &mut self.heals {
            if let Heal::LateDisks(node) = *heal
                && is_one_too_many(node)
            {
                tracing::info!("the late disks of n{node} return early");
                *due = cluster.world.elapsed();
            }
        }
        self.heals.sort_by_key(|&(due, _)| std::cmp::Reverse(due));
    }

    /// Call this once the cluster has settled, with the nodes that had been `harmed`.
    pub(super) fn judge_io_errors(&mut self, harmed: &BTreeSet<usize>) {
        let (shape, Some(Absences { names, .. })) = (&self.cluster.shape, self.absences.take()) else {
            return;
        };
        let errors = self.cluster.timeline.io_errors.take();
        let Some((time, first)) = errors.into_iter().flatten().next() else { return };
        // A node that was lost only after the error cannot have caused it.
        let was_lost =
            |node: usize| names.borrow().get(&format!("n{node}")).is_some_and(|&since| since <= time);
        let failed = (0..shape.nodes()).filter(|&node| harmed.contains(&node) || was_lost(node));
        assert!(BTreeSet::from_iter(failed.map(|it| shape.domain_of(it))).len() > self.tolerance, "{first}");
        tracing::info!("beyond the policy, {first}");
    }
}
