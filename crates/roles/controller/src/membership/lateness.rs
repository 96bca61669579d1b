//! Which nodes the gateways find late. It is hearsay, and is neither stored nor a reason to rebuild anything.
//!
//! The other gateways are told to look for themselves, and each then names the nodes that its own extents should avoid.
//! Placement does not go by the reports: together they may name most of the cell, and the rest could not carry its load.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{NodeId, SessionId};
use weir_host::Instant;

use super::{Membership, Node};

/// A gateway repeats its report with every renewal.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(2);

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
}
