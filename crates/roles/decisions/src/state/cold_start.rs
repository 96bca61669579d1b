//! The operator's word that ends a wait after a [cold start](weir_core::AfterBlackout), and the warning that asks for it.
//!
//! The store, a dead gateway's credit and each open log may all wait for the same silent node. One word covers them, and gives up
//! none of the node's data. It says that the disks of the nodes that answer have not gone back, which only a restart could change.
//! So it ends when any node restarts. It also ends for a node that returns, or that lacked only a disk and now falls silent.

use std::collections::BTreeSet;

use weir_commands::recovery::{RecoverMetadata, Recovery};
use weir_core::NodeId;
use weir_core::compat::Gate;
use weir_wire::types::codes::Subject;
use weir_wire::{AdminError, Warning, WarningCode, refusal, warning};

use super::ControllerState;

impl ControllerState {
    pub fn go_on(&mut self, without: Vec<String>) -> Recovery {
        if let Err(why) = self.take_word(&without) {
            return Recovery::Impossible(why.to_string());
        }
        // No node is excused before all have had time to call, and the command ends once it is told that the cell goes on.
        if self.is_validated() && !self.have_all_nodes_called() && !without.is_empty() {
            return Recovery::WaitingFor(Vec::new());
        }
        // Those that are left may be too few to save a change.
        let absent = without
            .into_iter()
            .filter(|name| self.is_validated() && self.nodes.named(name).is_ok_and(|id| self.is_absent(id)));
        self.recover_metadata(RecoverMetadata { gate: Gate::ALWAYS, without: absent.collect() })
    }

    fn take_word(&mut self, without: &[String]) -> Result<(), AdminError> {
        let is_known = |name: &&String| {
            self.nodes.named(name).is_ok() || self.sessions.client_address_of(name).is_some()
        };
        if let Some(name) = without.iter().find(|name| !is_known(name)).filter(|_| self.is_validated()) {
            return Err(refusal!(NoSuchNode, "there is no node '{name}'").node(name));
        }
        if !self.is_validated() {
            self.excuse_recorders(without.to_vec());
            self.review_validation();
            self.dismiss_recorders_if_needed(without)?;
        }
        if self.is_validated() && self.have_all_nodes_called() {
            let nodes = without.iter().filter_map(|name| self.nodes.named(name).ok());
            Vec::from_iter(nodes.filter(|&id| self.is_absent(id))).into_iter().for_each(|id| self.excuse(id));
            let stopped =
                self.sessions.stranded_gateways(self.cx.now).filter(|(_, name)| without.contains(name));
            for id in Vec::from_iter(stopped.map(|(id, _)| id)) {
                self.sessions.end_stranding(&mut self.cx, id);
            }
            self.go_on_ending_credits();
        }
        Ok(())
    }

    /// A store is one more copy, so the word may let it go on even if the recorders that have lost theirs are a quorum.
    fn dismiss_recorders_if_needed(&mut self, without: &[String]) -> Result<(), AdminError> {
        if let Some(unheard) = self.recorders_to_dismiss(without) {
            self.give_up_copies(&unheard)?;
            self.review_validation();
        }
        Ok(())
    }

    fn recorders_to_dismiss(&self, without: &[String]) -> Option<Vec<String>> {
        let is_needed = !self.suffices(&self.roll_of_store()?, without, &[]) || self.awaits_more_recorders();
        let unheard = self.unheard_recorders();
        (is_needed && self.awaits_validation() && unheard.iter().all(|name| without.contains(name)))
            .then_some(unheard)
    }

    fn awaits_validation(&self) -> bool {
        !self.is_validated() && self.check_store().is_ok() && self.have_all_nodes_called()
    }

    /// Whether the node or one of its disks is away, if only for a gateway.
    fn is_absent(&self, id: NodeId) -> bool {
        let (now, node) = (self.cx.now, &self.nodes[id]);
        let mut waits = self.sessions.values().flat_map(|session| &session.waits);
        let is_named =
            |it: &Warning| it.code == WarningCode::LogEndUnknown && it.is_about(Subject::Node, node.name());
        node.is_absent(now) || node.answers(now) && node.is_long_back(now) && waits.any(is_named)
    }

    pub(super) fn end_word_on(&mut self, id: NodeId) {
        if self.nodes.end_excuse(&mut self.cx, id) {
            self.describe_node(id);
        }
    }

    pub(super) fn end_word_if_outdated(&mut self, id: NodeId) {
        if self.nodes.has_outlived_excuse(self.cx.now, id, || self.is_absent(id)) {
            self.end_word_on(id);
        }
    }

    fn excuse(&mut self, id: NodeId) {
        self.excuse_holder(id);
        let Ok(gate) = Gate::open(self.cell.cluster_version()) else { return };
        tracing::warn!(node = self.nodes[id].name(), "logs go on without a node, at an operator's word");
        self.nodes.excuse(&mut self.cx, gate, id, self.space.next_piece_id());
        self.describe_node(id);
    }

    /// The warnings of logs and credits are among the `others`, and name the nodes that they wait for.
    pub(super) fn go_on_warning(&self, others: &[Warning]) -> Option<Warning> {
        let is_recovering = matches!(self.cell.recovery(), Some(Recovery::WaitingFor(_)));
        let mut nodes = BTreeSet::new();
        if is_recovering && self.have_all_nodes_called() {
            nodes.extend(self.recovery.excusable.iter().cloned());
        } else if self.awaits_validation() && self.nodes.has_recorders() {
            nodes.extend(self.unheard_recorders());
            let may_hold_logs =
                |&id: &NodeId| self.is_absent(id) && !self.open_incarnations_of(id).is_empty();
            let holders =
                Vec::from_iter(self.nodes.ids().filter(|_| !nodes.is_empty()).filter(may_hold_logs));
            nodes.extend(holders.into_iter().map(|id| self.nodes[id].name().into()));
        } else if self.is_validated()
            && self.have_all_nodes_called()
            && Gate::<11>::open(self.cell.cluster_version()).is_ok()
        {
            let logs = others.iter().filter(|warning| warning.code == WarningCode::LogEndUnknown);
            let named =
                logs.flat_map(|it| it.names(Subject::Node)).filter_map(|name| self.nodes.named(name).ok());
            let absent = named.chain(self.repairs.excusable_nodes()).filter(|&id| self.is_absent(id));
            nodes.extend(absent.map(|id| self.nodes[id].name().into()));
        }
        let gateways =
            BTreeSet::from_iter(self.sessions.stranded_gateways(self.cx.now).map(|(_, name)| name));
        let (names, why) = match (nodes.is_empty(), gateways.is_empty()) {
            (false, _) => (
                Vec::from_iter(nodes.iter().map(String::as_str)),
                "may know of later writes than the nodes that answer. Bring back those nodes and their disks. To go on without what \
                 only they know",
            ),
            (true, false) => (
                Vec::from_iter(gateways.iter().map(|name| name.as_str())),
                "may still serve its volumes, if it is cut off with the nodes that have been forgotten. Let it reach the controller, \
                 or start it if its machine has not restarted since. That risk also ends 65 minutes after its last call, unless every \
                 recorder was forgotten. If you have made sure that it has stopped",
            ),
            (true, true) => return None,
        };
        let cell =
            if self.cx.config.has_directory { format!(" --cell {}", self.cell.id()) } else { String::new() };
        let dismissed = self.recorders_to_dismiss(&Vec::from_iter(nodes.iter().cloned())).unwrap_or_default();
        let first = match &self.recorders_that_may_extend_leases(&dismissed)[..] {
            [] => String::new(),
            quorum => format!(
                "stop {} for good and run `weir node forget` for each, since a quorum of the recorders is away. If volumes still wait, ",
                Vec::from_iter(quorum.iter().map(|name| name.as_str())).join(", ")
            ),
        };
        let warning = warning!(
            AwaitsGoOn,
            "Volumes wait, because {} {why}, {first}run `weir go-on --without {}{cell}`.",
            names.join(", "),
            names.join(",")
        );
        Some(if nodes.is_empty() {
            gateways.iter().fold(warning, Warning::gateway)
        } else {
            warning.nodes(&nodes)
        })
    }
}
