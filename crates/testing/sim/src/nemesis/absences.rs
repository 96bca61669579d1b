//! Counts a node that has been declared lost as a failure, for as long as other nodes have damaged disks.
//!
//! Together they may exceed the policy, and blocks then give errors until the node is back. No other error is excused, and
//! every block must be read again once the faults are over.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir_host::Task;
use weir_wire::Controllers;
use weir_wire::admin::GetStatus;
use weir_wire::status::NodeState;

use super::Nemesis;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Absences {
    names: Rc<RefCell<BTreeSet<String>>>,
    _watch: Task,
}

impl Nemesis<'_> {
    /// Call this before a disk is given unreadable slots.
    pub(super) fn watch_absences(&mut self) {
        if self.absences.is_some() {
            return;
        }
        let (host, names) = (self.cluster.world.host(), Rc::<RefCell<BTreeSet<_>>>::default());
        let (controllers, seen) =
            (Controllers::new(&host, &self.cluster.shape.front_addresses()), names.clone());
        let _watch = host.clone().spawn_scoped(async move {
            loop {
                let nodes = controllers.call(&GetStatus).await.nodes.into_iter();
                let lost = nodes
                    .filter(|it| it.state == NodeState::Lost || it.disks.iter().any(|it| it.state.is_lost()));
                seen.borrow_mut().extend(lost.map(|node| node.name));
                host.sleep(LOOK_EVERY).await;
            }
        });
        self.absences = Some(Absences { names, _watch });
        self.cluster.timeline.io_errors.replace(Some(Vec::new()));
    }

    /// Call this once the cluster has settled, with the nodes that had been `harmed`.
    pub(super) fn judge_io_errors(&mut self, harmed: &BTreeSet<usize>) {
        let (shape, Some(Absences { names, .. })) = (&self.cluster.shape, self.absences.take()) else {
            return;
        };
        let has_failed =
            |&node: &usize| harmed.contains(&node) || names.borrow().contains(&format!("n{node}"));
        let domains =
            BTreeSet::from_iter((0..shape.nodes()).filter(has_failed).map(|it| shape.domain_of(it)));
        if let Some(first) = self.cluster.timeline.io_errors.take().into_iter().flatten().next() {
            assert!(domains.len() > self.tolerance, "{first}");
            tracing::info!("beyond the policy, {first}");
        }
    }
}
