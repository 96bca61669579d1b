//! What an operator does to single disks while their node runs.

use weir_core::checksum;
use weir_wire::AdminError;
use weir_wire::admin::CommandDisk;
use weir_wire::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};
use weir_world::Drive;

use super::{Cluster, Machine};
use crate::check::liveness::ANSWERED_WITHIN;

fn command(node: usize, path: &str, action: DiskAction) -> CommandDisk {
    tracing::info!("{action:?} for {path} of n{node}");
    CommandDisk { node: Machine::Node(node).to_string(), command: DiskCommand { path: path.into(), action } }
}

fn tier_of(path: &str) -> Tier {
    if path.starts_with("flash") { Tier::Flash } else { Tier::Slow }
}

fn addition_of(path: &str) -> DiskAction {
    DiskAction::Add { tier: tier_of(path), file_bytes: None, overwrite: false }
}

/// Returns the node's identity from the first intact copy of a drive's label.
fn node_in_label(drive: &Drive) -> Option<Vec<u8>> {
    let is_intact =
        |copy: &&[u8]| copy.starts_with(b"WEIRNODE") && checksum(&copy[..508]).to_le_bytes() == copy[508..];
    drive.read(0, 8192).chunks(512).find(is_intact).map(|copy| copy[12..20].to_vec())
}

impl Cluster {
    pub fn command_disk(&self, node: usize, path: &str, action: DiskAction) -> Result<(), AdminError> {
        self.ask_cell(self.shape.cell_of(node), &command(node, path, action))
    }

    /// Sends a command about a disk. It may be refused, or reach no controller.
    pub(crate) fn try_command_disk(&self, node: usize, path: &str, action: DiskAction) {
        self.try_ask(&command(node, path, action));
    }

    pub fn disks_of(&self, node: usize) -> Vec<DiskReport> {
        let name = Machine::Node(node).to_string();
        self.status().nodes.into_iter().filter(|node| node.name == name).flat_map(|node| node.disks).collect()
    }

    /// Plugs in a new, empty drive, in the place of any that has its path, and tells the node of it.
    pub fn add_disk(&self, node: usize, path: &str, size_bytes: u64) -> Result<(), AdminError> {
        self.disks[node].insert(path, size_bytes);
        self.command_disk(node, path, addition_of(path))
    }

    /// Mounts a new, empty drive over one that the node has open, and tells nobody.
    pub fn cover_disk(&self, node: usize, path: &str) {
        self.disks[node].cover(path);
    }

    /// Does what [`Cluster::add_disk`] does, at a time when the node may be down, or may not have missed the old drive
    /// yet.
    pub(crate) fn try_replace_disk(&self, node: usize, path: &str) {
        let old = self.disks[node].get(path).expect("only a drive that exists is replaced");
        self.disks[node].insert(path, old.size_bytes());
        self.try_command_disk(node, path, addition_of(path));
    }

    /// Waits until the nodes use the drives that have taken the places of their own. They must take a blank one by
    /// themselves, unless `rebuild_after` is longer than clients may be kept waiting. They are told of any other, such
    /// as one that has been set back to a time at which the node had another identity.
    pub fn adopt_blank_disks(&self) {
        self.wait_until("the blank disks to be added", || {
            let has_stranger = |node: usize, blank_counts: bool| {
                let drives = self.drives_of(node, "");
                let counted = drives.iter().filter(|drive| blank_counts || drive.used_bytes() > 0);
                let labels: Vec<_> = counted.map(node_in_label).collect();
                labels.iter().any(|label| label.is_none() || *label != labels[0])
            };
            let nodes: Vec<_> = (0..self.disks.len()).filter(|&node| has_stranger(node, true)).collect();
            for &node in
                nodes.iter().filter(|&&it| has_stranger(it, self.shape.rebuild_after > ANSWERED_WITHIN))
            {
                for (path, _) in self.disks[node].all() {
                    // This changes nothing for a disk in service.
                    if self
                        .command_disk(node, &path, addition_of(&path))
                        .is_err_and(|why| why.message.contains("erase it"))
                    {
                        let addition =
                            DiskAction::Add { tier: tier_of(&path), file_bytes: None, overwrite: true };
                        self.try_command_disk(node, &path, addition);
                    }
                }
            }
            nodes.is_empty()
        });
        self.wait_until("no disk to be missing", || {
            let nodes = self.status().nodes;
            let mut disks = nodes.iter().flat_map(|node| &node.disks);
            disks.all(|disk| disk.state != DiskState::Missing)
        });
    }

    /// Ends the drains of disks, and tells nodes of failed drives that have been replaced without their knowledge.
    pub(crate) fn resume_disks(&self) {
        for node in self.status().nodes {
            for DiskReport { path, state, .. } in node.disks {
                let action = match state {
                    DiskState::Active | DiskState::Missing => continue,
                    DiskState::Draining => DiskAction::Resume,
                    DiskState::Failed(_) => addition_of(&path),
                };
                let _perhaps_away = self.command_disk(Machine::number_in(&node.name), &path, action);
            }
        }
    }
}
