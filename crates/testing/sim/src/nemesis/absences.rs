//! Counts a node that has been declared lost as a failure, for as long as other nodes have damaged disks.
//!
//! Together they may exceed a volume's policy. Its blocks may then give errors, but only while status says that this
//! volume has lost some. Every block must be read again once the faults are over. A trim may be refused, but only while
//! status shows that lost nodes leave its cell fewer failure domains than its volume has copies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::GetStatus;
use weir_commands::status::{NodeReport, Status};
use weir_host::{Instant, Task};
use weir_wire::types::NodeState;
use weir_wire::types::disk::DiskState;
use weir_wire::{Controllers, Subject, Warning, WarningCode};

use super::Nemesis;
use crate::Machine;
use crate::timeline::IoError;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A gateway may meet a loss before the controller has heard of it, and hears of its end a moment late.
const NEWS_TAKE: Duration = Duration::from_secs(3);
const LOSSES: [WarningCode; 4] = [
    WarningCode::BlocksLost,
    WarningCode::BlocksMayBeLost,
    WarningCode::LossAwaitsAcceptance,
    WarningCode::TooFewPieces,
];

pub(super) struct Absences {
    looks: Rc<RefCell<Vec<Look>>>,
    _watch: Task,
}

/// What one status has said. It may have held from when the look before was asked for, until the next was answered.
struct Look {
    from: Instant,
    until: Instant,
    given_up: Vec<String>,
    losses: Vec<Warning>,
    lost: Vec<String>,
}

/// Whether the controller has stopped waiting for the node, or for one of its disks.
fn has_been_given_up(node: &NodeReport, losses: &[Warning]) -> bool {
    // A lost recorder is shown as suspect until it has been replaced.
    let is_missed = losses
        .iter()
        .any(|loss| loss.code != WarningCode::TooFewPieces && loss.is_about(Subject::Node, &node.name));
    // A warning may also name a node that is still waited for, but the room of such a node counts.
    let is_draining = node.draining || node.disks.iter().any(|disk| disk.state == DiskState::Draining);
    let is_written_off = !is_draining && node.space.values().any(|space| space.reserve_bytes == 0);
    node.state == NodeState::Lost
        || node.state == NodeState::Suspect && is_missed && is_written_off
        || node.disks.iter().any(|disk| disk.state.is_lost())
}

impl Nemesis<'_> {
    /// Call this before a disk is given unreadable slots.
    pub(super) fn watch_absences(&mut self) {
        if self.absences.is_some() {
            return;
        }
        let (host, looks) = (self.cluster.world.host(), Rc::<RefCell<Vec<Look>>>::default());
        let (controllers, seen) =
            (Controllers::new(&host, &self.cluster.shape.front_addresses()), looks.clone());
        let _watch = host.clone().spawn_scoped(async move {
            let mut from = Instant(0);
            loop {
                let asked = host.now();
                let Status { nodes, warnings: mut losses, .. } = controllers.call(&GetStatus).await;
                losses.retain(|warning| LOSSES.contains(&warning.code));
                let lost =
                    nodes.iter().filter(|it| it.state == NodeState::Lost).map(|it| it.name.clone()).collect();
                let given_up =
                    nodes.into_iter().filter(|it| has_been_given_up(it, &losses)).map(|it| it.name).collect();
                seen.borrow_mut().last_mut().into_iter().for_each(|last| last.until = host.now());
                seen.borrow_mut().push(Look { from, until: Instant(u64::MAX), given_up, losses, lost });
                from = asked;
                host.sleep(LOOK_EVERY).await;
            }
        });
        self.absences = Some(Absences { looks, _watch });
        self.cluster.timeline.io_errors.replace(Some(Vec::new()));
        self.cluster.timeline.refused_trims.replace(Some(Vec::new()));
    }

    fn judge_refused_trims(&self, looks: &[Look]) {
        let shape = &self.cluster.shape;
        let domains_left = |look: &Look, cell| {
            let is_left = |&node: &usize| {
                shape.cell_of(node) == cell && !look.lost.contains(&Machine::Node(node).to_string())
            };
            BTreeSet::from_iter((0..shape.nodes()).filter(is_left).map(|node| shape.domain_of(node))).len()
        };
        for trim in self.cluster.timeline.refused_trims.take().into_iter().flatten() {
            let then = looks.iter().filter(|look| (look.from..=look.until).contains(&trim.at));
            // A volume that is gone is excused only if every cell lacked domains.
            let report = self.cluster.volumes().into_iter().find(|it| it.info.name == trim.name);
            let cells =
                report.map(|it| usize::from(it.info.id.cell.0)).map_or(0..shape.cells, |cell| cell..cell + 1);
            let fewest =
                then.filter_map(|look| cells.clone().map(|cell| domains_left(look, cell)).max()).min();
            let what = format!("a trim of {} was refused at {:?}", trim.name, trim.at - Instant(0));
            assert!(fewest.is_some_and(|it| it < trim.copies.into()), "with {fewest:?} domains, {what}");
            tracing::info!("with too few domains, {what}");
        }
    }

    /// Call this once the cluster has settled, with the nodes that had been `harmed`.
    pub(super) fn judge_io_errors(&mut self, harmed: &BTreeSet<usize>) {
        let (shape, Some(Absences { looks, .. })) = (&self.cluster.shape, self.absences.take()) else {
            return;
        };
        let looks = looks.take();
        self.judge_refused_trims(&looks);
        for IoError { at, name, copies, what } in self.cluster.timeline.io_errors.take().into_iter().flatten()
        {
            let was_lost = |node| {
                let name = Machine::Node(node).to_string();
                looks.iter().any(|look| look.from <= at && look.given_up.contains(&name))
            };
            let failed = (0..shape.nodes()).filter(|&node| harmed.contains(&node) || was_lost(node));
            let domains = BTreeSet::from_iter(failed.map(|it| shape.domain_of(it)));
            assert!(domains.len() >= copies.into(), "within the policy, {what}");
            let near = looks
                .iter()
                .filter(|look| look.from <= at + NEWS_TAKE && at - at.min(look.until) <= NEWS_TAKE);
            let is_named =
                near.flat_map(|look| &look.losses).any(|loss| loss.is_about(Subject::Volume, &name));
            assert!(is_named, "while status told of no loss of {name}, {what}");
            tracing::info!("beyond the policy, {what}");
        }
    }
}
