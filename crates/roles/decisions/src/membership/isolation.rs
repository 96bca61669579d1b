//! Whether only the leader can call a node, or a few nodes together. Its pieces then serve neither a read nor a repair, so it counts as away.
//!
//! That takes both the leader's own calls through other nodes (`server/isolation`) and a gateway's complaint. So a gateway
//! with a bad network takes no node down, nor does a false one, nor a fault between nodes that gateways do not share.

use std::time::Duration;

use weir_core::NodeId;
use weir_host::Instant;

use super::{Membership, Node, NodeChange};
use crate::context::{Context, NodeCommand};

/// No gateway complains of a node that it has no reason to call, so each is checked this often.
const CHECK_EVERY: Duration = Duration::from_secs(180);
/// The first checks of a term are spread over this many seconds.
const SPREAD_SECONDS: usize = 60;
/// This is the pace while there is a complaint, or the last check has failed.
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const CHECKS_NEEDED: u8 = 3;
/// This outlasts a gateway's short absence.
const COMPLAINT_COUNTS_FOR: Duration = Duration::from_secs(20);

/// What one check has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hidden {
    No,
    Alone,
    /// It is in the smaller part of a cell whose nodes are split. That does no harm while gateways reach both parts.
    WithOthers,
}

pub struct Isolation {
    /// There is none while a check is under way.
    no_check_before: Option<Instant>,
    routine_check: Instant,
    /// A check that passes settles the complaint.
    complained_at: Option<Instant>,
    checks_failed: u8,
    last_finding: Hidden,
    is_blamed: bool,
}

impl Isolation {
    pub(super) fn new(now: Instant, nth: usize) -> Self {
        Self {
            no_check_before: Some(now),
            routine_check: now + CHECK_EVERY + Duration::from_secs((nth % SPREAD_SECONDS) as u64),
            complained_at: None,
            checks_failed: 0,
            last_finding: Hidden::No,
            is_blamed: false,
        }
    }

    fn has_complaint(&self, now: Instant) -> bool {
        self.complained_at.is_some_and(|at| now - at < COMPLAINT_COUNTS_FOR)
    }
}

impl Node {
    pub fn is_hidden_from_nodes(&self) -> bool {
        let Isolation { checks_failed, last_finding, is_blamed, .. } = self.isolation;
        is_blamed || checks_failed >= CHECKS_NEEDED && last_finding == Hidden::Alone
    }

    pub fn has_seemed_hidden(&self) -> bool {
        self.isolation.last_finding != Hidden::No
    }

    pub fn is_isolated(&self) -> bool {
        self.isolation.is_blamed
    }
}

impl Membership {
    /// Gateways also name the nodes that are away for other reasons. One that names half of the rest is at fault itself.
    pub fn note_unreached(&mut self, now: Instant, ids: &[NodeId]) {
        let counts = |node: &Node| node.is_up() || node.is_isolated();
        let named = ids.iter().copied().filter(|id| self.all.get(id.0 as usize).is_some_and(counts));
        let named = Vec::from_iter(named);
        if 2 * named.len() < self.all.iter().filter(|node| counts(node)).count() {
            named.into_iter().for_each(|id| self.node_mut(id).isolation.complained_at = Some(now));
        }
    }

    pub fn check_isolation_if_due(&mut self, cx: &mut Context, id: NodeId) {
        let node = self.node_mut(id);
        let (may_check, isolation) = (node.answers(cx.now), &mut node.isolation);
        let is_routine = isolation.routine_check <= cx.now;
        if is_routine {
            isolation.routine_check = cx.now + CHECK_EVERY;
        }
        if may_check
            && (is_routine || isolation.has_complaint(cx.now) || isolation.checks_failed > 0)
            && isolation.no_check_before.take_if(|at| *at <= cx.now).is_some()
        {
            cx.send(id, NodeCommand::CheckIsolation);
        }
    }

    /// A check that shows nothing counts for the node, which is then up again after its next inventory.
    pub fn note_isolation(&mut self, cx: &mut Context, id: NodeId, hidden: Hidden) -> NodeChange {
        let heard = || self.iter().filter(|(_, node)| node.answers(cx.now));
        let others_blamed = heard().filter(|&(other, node)| other != id && node.is_isolated()).count();
        let may_blame = 2 * (others_blamed + 1) < heard().count();
        let node = self.node_mut(id);
        node.isolation.no_check_before = Some(cx.now + CHECK_AGAIN_AFTER);
        node.isolation.last_finding = hidden;
        match node.has_seemed_hidden() {
            true => node.isolation.checks_failed = node.isolation.checks_failed.saturating_add(1),
            false => (node.isolation.checks_failed, node.isolation.complained_at) = (0, None),
        }
        let is_blamed = may_blame
            && node.isolation.checks_failed >= CHECKS_NEEDED
            && node.isolation.has_complaint(cx.now);
        match (std::mem::replace(&mut node.isolation.is_blamed, is_blamed), is_blamed) {
            (false, true) => return self.mark_suspect(cx, id),
            (true, false) => node.inventory.retake(),
            _ => {}
        }
        NodeChange::None
    }
}
