//! Which nodes the gateways find late. It is hearsay, and is neither stored nor a reason to rebuild anything.
//!
//! New pieces are kept off those nodes where that costs no room, and the other gateways are told to look for themselves.
//! So a gateway with a bad network, or a false one, can do no harm with it. Together the reports may name most of the cell,
//! and the rest could not carry its load. Placement then goes only by what each opening's own gateway asks for.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{NodeId, SessionId};
use weir_host::Instant;

use super::{Membership, Node};

/// A gateway repeats its report with every renewal.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(2);
/// Placement goes by the reports while the nodes that they name have no more than one spindle in this many.
const MOST_AVOIDED_ONE_IN: usize = 5;

/// When each gateway last found the node late.
pub(super) type LateReports = BTreeMap<SessionId, Instant>;

impl Node {
    pub fn is_reported_late(&self) -> bool {
        !self.late_reports.is_empty()
    }

    pub fn late_for(&self) -> impl Iterator<Item = SessionId> {
        self.late_reports.keys().copied()
    }
}

impl Membership {
    pub fn note_late(&mut self, now: Instant, id: NodeId, session: SessionId) {
        if let Some(node) = self.all.get_mut(id.0 as usize).filter(|node| node.is_up()) {
            self.version += u64::from(!node.is_reported_late());
            node.late_reports.insert(session, now);
        }
    }

    pub fn forget_old_late_reports(&mut self, now: Instant) {
        for node in self.all.iter_mut().filter(|node| node.is_reported_late()) {
            node.late_reports.retain(|_, &mut at| now - at < REPORT_COUNTS_FOR);
            self.version += u64::from(!node.is_reported_late());
        }
    }

    /// Returns the nodes that all new pieces should be kept off.
    pub fn late(&self) -> Vec<NodeId> {
        let up = || self.iter().filter(|(_, node)| node.is_up());
        let reported = || up().filter(|(_, node)| node.is_reported_late());
        let all_spindles: usize = up().map(|(_, node)| node.spindles()).sum();
        let spindles: usize = reported().map(|(_, node)| node.spindles()).sum();
        reported().filter(|_| spindles * MOST_AVOIDED_ONE_IN <= all_spindles).map(|(id, _)| id).collect()
    }
}
