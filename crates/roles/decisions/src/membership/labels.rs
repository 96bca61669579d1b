//! Which labels a node may join with. A wrong one would let two pieces of an extent fail together.

use std::net::IpAddr;

use weir_core::NodeId;
use weir_core::compat::Added;
use weir_wire::control::NodeProfile;

use super::{Membership, Node};
use crate::FailureDomain;
use crate::cell_info::CellInfo;
use crate::records::NodeRecord;

impl Node {
    pub fn has_address_and_no_label(&self) -> bool {
        self.record.profile.labels.machine.is_none() && host_of(&self.record.profile.address).is_some()
    }
}

impl Membership {
    /// `known` is the node of that name, if there is one. It `holds_pieces` also if it is about to get some.
    pub(super) fn check_labels(
        &self,
        level: FailureDomain,
        cell: &CellInfo,
        profile: &NodeProfile,
        known: Option<&Node>,
        holds_pieces: bool,
    ) -> Result<(), String> {
        if level.label_of(profile).is_none() && !cell.takes_unlabelled_nodes() {
            return Err(format!("failure domains are by {0} here, and it has no {0} label", level.name()));
        }
        let before = known.map(|node| &node.record.profile);
        if before.is_none_or(|before| before.labels != profile.labels) {
            self.check_spelling(profile)?;
        }
        // A first label only says where the node has been all along.
        match before.and_then(|before| level.label_of(before)) {
            Some(domain) if Some(domain) != level.label_of(profile) && holds_pieces => {
                Err(format!("it holds pieces as part of {} '{domain}': drain it first", level.name()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the machine that an unlabelled node is to be taken for from now on, if that is news. A label at its address always
    /// counts. Any other member there counts only as the node joins, so that no upgrade or new address merges domains.
    pub(super) fn newly_presumed_machine(
        &self,
        cell: &CellInfo,
        profile: &NodeProfile,
        known: Option<&NodeRecord>,
    ) -> Added<11, String> {
        if profile.labels.machine.is_some() || host_of(&profile.address).is_none() {
            return Added::default();
        }
        let members = self.all.iter().map(|node| &node.record).filter(|record| !record.forgotten);
        let mut neighbours =
            members.filter(|it| it.profile.name != profile.name && share_host(&it.profile, profile));
        let labelled = neighbours.clone().find(|it| it.profile.labels.machine.is_some());
        let machine = labelled.or_else(|| neighbours.next().filter(|_| known.is_none()));
        let machine = machine.map(|it| it.domain(FailureDomain::Machine));
        let news =
            machine.filter(|&machine| known.is_none_or(|it| it.domain(FailureDomain::Machine) != machine));
        news.map(|it| Added::if_switched_on(cell.cluster_version(), it.into())).unwrap_or_default()
    }

    /// Whether two nodes fail together, by their labels, or by their addresses where a label is missing.
    pub fn share_machine(&self, one: NodeId, other: NodeId) -> bool {
        let [one, other] = [one, other].map(|id| &self[id].record);
        let lacks_label = one.profile.labels.machine.is_none() || other.profile.labels.machine.is_none();
        one.domain(FailureDomain::Machine) == other.domain(FailureDomain::Machine)
            || lacks_label && share_host(&one.profile, &other.profile)
    }

    /// Of several spellings, that of the node which joined first is taken to be right.
    pub fn check_spelling(&self, profile: &NodeProfile) -> Result<(), String> {
        let members =
            self.iter().filter(|(_, node)| !node.record.forgotten).map(|(_, node)| &node.record.profile);
        let labels =
            members.map(|other| if other.name == profile.name { &profile.labels } else { &other.labels });
        profile.labels.check_spelling(&Vec::from_iter(labels)).map_err(|misspelled| misspelled.to_string())
    }
}

fn share_host(one: &NodeProfile, other: &NodeProfile) -> bool {
    host_of(&one.address).is_some_and(|host| Some(host) == host_of(&other.address))
}

/// Loopback and Unix sockets have none, since only a local cluster uses them, whose nodes stand in for machines.
fn host_of(address: &str) -> Option<&str> {
    let host = address.rsplit_once(':').filter(|_| !address.contains('/'))?.0.trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    (!is_loopback).then_some(host)
}
