//! Nodes that come back under other names, or at each other's addresses. Their machines and disks stay what they were.

use std::collections::BTreeMap;

use super::{Cluster, Machine};

/// The names and addresses that are not the nodes' usual ones.
#[derive(Default)]
pub(super) struct Guises {
    names: BTreeMap<usize, String>,
    addresses: BTreeMap<usize, String>,
}

impl Cluster {
    pub(super) fn name_of(&self, node: usize) -> String {
        self.guises.borrow().names.get(&node).cloned().unwrap_or_else(|| Machine::Node(node).to_string())
    }

    pub fn address_of(&self, node: usize) -> String {
        self.guises.borrow().addresses.get(&node).cloned().unwrap_or_else(|| Machine::Node(node).address())
    }

    /// Kills the nodes. From its next start on, each has the address of the next one.
    pub fn rotate_addresses(&self, nodes: &[usize]) {
        let addresses = Vec::from_iter(nodes.iter().map(|&node| self.address_of(node)));
        for (&node, address) in nodes.iter().zip(addresses.into_iter().cycle().skip(1)) {
            tracing::info!("n{node} moves to {address}");
            self.process(Machine::Node(node)).crash();
            self.guises.borrow_mut().addresses.insert(node, address);
        }
    }

    /// Kills the node. It starts under `name` until its own is restored.
    pub fn misname(&self, node: usize, name: &str) {
        tracing::info!("n{node} is named {name}");
        self.process(Machine::Node(node)).crash();
        self.guises.borrow_mut().names.insert(node, name.into());
    }

    /// Gives the node its own name back. If it is running under another, it is restarted.
    pub fn restore_name(&self, node: usize) {
        let had_another = self.guises.borrow_mut().names.remove(&node).is_some();
        if had_another && self.process(Machine::Node(node)).is_alive() {
            self.restart(Machine::Node(node));
        }
    }
}
