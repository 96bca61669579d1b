//! Planned changes to the fleet: drains, maintenance, and putting nodes back into service.

use std::time::Duration;

use weir_commands::admin::{DrainNode, MaintainNode, ResumeNode};
use weir_commands::status::NodeReport;

use super::{Cluster, Machine};

impl Cluster {
    /// Returns whether the drain was accepted.
    pub fn drain(&self, node: usize) -> bool {
        tracing::info!("draining n{node}");
        self.ask(&DrainNode { name: Machine::Node(node).to_string() }).is_ok()
    }

    /// Asks for a drain. It may be refused, or reach no controller.
    pub(crate) fn try_drain(&self, node: usize) {
        self.try_ask(&DrainNode { name: Machine::Node(node).to_string() });
    }

    pub(crate) fn try_maintain(&self, node: usize, period: Duration) {
        self.try_ask(&MaintainNode { name: Machine::Node(node).to_string(), period });
    }

    pub(crate) fn try_resume(&self, node: usize) {
        self.try_ask(&ResumeNode { name: Machine::Node(node).to_string() });
    }

    /// Ends every drain and all maintenance, except on nodes that have been forgotten.
    pub fn resume_all(&self) {
        let is_cordoned = |node: &NodeReport| node.draining || node.maintenance_seconds.is_some();
        for NodeReport { name, .. } in self.status().nodes.into_iter().filter(is_cordoned) {
            tracing::info!("resuming {name}");
            let _forgotten = self.ask(&ResumeNode { name });
        }
        self.resume_disks();
    }

    #[track_caller]
    pub fn wait_until_empty(&self, node: usize) {
        let name = Machine::Node(node).to_string();
        self.wait_until(&format!("{name} to be drained"), || {
            self.extents().iter().all(|extent| !extent.nodes.contains(&name))
        });
    }
}
