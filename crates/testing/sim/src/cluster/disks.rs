//! What an operator does to single disks while their node runs.

use std::time::Duration;

use futures::future::join_all;
use weir_commands::admin::{CommandDisk, GetStatus};
use weir_commands::recovery::RejoinNode;
use weir_core::AfterBlackout;
use weir_core::compat::{Added, Gate};
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};
use weir_wire::{AdminError, Controllers, ErrorCode};
use weir_world::Process;

use super::cold_starts::advised_word;
use super::{Cluster, Machine};

/// A refusal that has lasted this long will not end by itself.
const WORD_AFTER: Duration = Duration::from_secs(5);
const REJOIN_PAUSE: Duration = Duration::from_millis(200);
const REJOIN_ANSWERED_WITHIN: Duration = Duration::from_secs(2);
const ADDED_WITHIN: Duration = Duration::from_secs(10);

/// The disks that a node has been given in the place of its own.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Replacement {
    Blank,
    Older,
    /// Older ones that have become its own again. If it lacks them later, they are late, and not gone for good.
    Adopted,
}

fn command(node: usize, path: &str, action: DiskAction) -> CommandDisk {
    tracing::info!("{action:?} for {path} of n{node}");
    let command = DiskCommand { path: path.into(), action };
    CommandDisk { node: Machine::Node(node).to_string(), command, even_with_last_copies: Added::default() }
}

fn tier_of(path: &str) -> Tier {
    if path.starts_with("flash") { Tier::Flash } else { Tier::Slow }
}

fn addition_of(path: &str) -> DiskAction {
    DiskAction::Add { tier: tier_of(path), file_bytes: None, overwrite: false }
}

fn rejoining(node: usize, even_with_last_copies: bool) -> RejoinNode {
    RejoinNode {
        gate: Gate::early(),
        name: Machine::Node(node).to_string(),
        overwrite: true,
        even_with_last_copies,
    }
}

impl Cluster {
    /// Gives `weir node rejoin`.
    pub fn rejoin(&self, node: usize, even_with_last_copies: bool) -> Result<Vec<AdminError>, AdminError> {
        tracing::info!("letting n{node} rejoin");
        self.ask_cell(self.shape.cell_of(node), &rejoining(node, even_with_last_copies))
    }

    /// Gives `weir disk remove --lose-data`.
    pub fn give_up_disk(&self, node: usize, path: &str) -> Result<(), AdminError> {
        let even_with_last_copies = Added::new(Gate::early(), ());
        self.ask_cell(
            self.shape.cell_of(node),
            &CommandDisk { even_with_last_copies, ..command(node, path, DiskAction::Remove) },
        )
    }

    /// Whoever has replaced a node's disks gives the command when they start it, and repeats it until it is carried out.
    pub(super) fn rejoin_if_replaced(&self, node: usize, process: &Process) {
        let Some(&replacement) = self.replaced.borrow().get(&node) else { return };
        let are_gone = replacement == Replacement::Blank;
        let (host, controllers) = (self.world.host(), self.cells[self.shape.cell_of(node)].clone());
        let (replaced, process, is_wary) =
            (self.replaced.clone(), process.clone(), self.is_operator_wary.get());
        let call = RejoinNode { overwrite: !is_wary, ..rejoining(node, are_gone && !is_wary) };
        let advice = format!("weir node rejoin {}`", call.name);
        self.world.host().spawn(async move {
            while process.is_alive() {
                // Older disks rejoin by themselves, unless status says otherwise.
                let is_advised = async || {
                    let status = controllers.try_each(&GetStatus, REJOIN_ANSWERED_WITHIN).await;
                    status.is_ok_and(|status| status.warnings.iter().any(|it| it.message.contains(&advice)))
                };
                if (!is_wary || are_gone || is_advised().await)
                    && replaced.borrow().get(&node) != Some(&Replacement::Adopted)
                    && let Ok(Ok(_)) = controllers.try_each(&call, REJOIN_ANSWERED_WITHIN).await
                    && process.is_alive()
                {
                    replaced.borrow_mut().remove(&node);
                    return;
                }
                host.sleep(REJOIN_PAUSE).await;
            }
        });
    }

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

    /// Both nodes lose power, and each gets the other's drive at the path.
    pub fn swap_disks(&self, nodes: [usize; 2], path: &str) {
        tracing::info!("swapping {path} of {nodes:?}");
        nodes.into_iter().for_each(|node| self.process(Machine::Node(node)).lose_power());
        self.disks[nodes[0]].swap_with(&self.disks[nodes[1]], path);
    }

    /// From their next start on, all nodes' flags name the same drives by other paths.
    pub fn rename_flagged_disks(&self) {
        const PREFIX: &str = "by-id/";
        self.prefix_in_flags.set(PREFIX);
        for (node, drives) in self.disks.iter().enumerate() {
            for disk in self.shape.disks_of(node) {
                drives.link(&disk.path, &format!("{PREFIX}{}", disk.path));
            }
        }
    }

    /// Pulls a drive out of one node, and plugs it into another.
    pub fn move_disk(&self, (from, old_path): (usize, &str), (to, new_path): (usize, &str)) {
        let drive = self.disks[from].get(old_path).expect("only a drive that exists is moved");
        self.disks[to].insert(new_path, drive.size_bytes()).restore(&drive.image());
        drive.unplug();
    }

    /// Does what [`Cluster::add_disk`] does, at a time when the node may be down, or may not have missed the old drive
    /// yet.
    pub(crate) fn try_replace_disk(&self, node: usize, path: &str) {
        let old = self.disks[node].get(path).expect("only a drive that exists is replaced");
        self.disks[node].insert(path, old.size_bytes());
        self.try_command_disk(node, path, addition_of(path));
    }

    /// Gives `weir node rejoin` until every node uses the drives that it has. That must need no loss of data.
    pub fn adopt_blank_disks(&self) {
        let rejoin = async |node| {
            let controllers = &self.cells[self.shape.cell_of(node)];
            let mut call = RejoinNode { overwrite: !self.is_operator_wary.get(), ..rejoining(node, false) };
            let began = self.world.elapsed();
            while let outcome = controllers.call(&call).await
                && !outcome.as_ref().is_ok_and(Vec::is_empty)
            {
                tracing::info!("n{node} has not rejoined: {outcome:?}");
                let refusals = outcome.unwrap_or_else(|why| vec![why]);
                call.overwrite |= refusals.iter().any(|why| why.code == ErrorCode::DiskRefused);
                let has_last_copy = refusals.iter().any(|why| why.code == ErrorCode::LastCopy);
                if has_last_copy && self.world.elapsed() - began > WORD_AFTER {
                    self.give_word_for_blank_nodes(controllers).await;
                }
                self.world.host().sleep(REJOIN_PAUSE).await;
            }
            if let Some(replacement @ Replacement::Older) = self.replaced.borrow_mut().get_mut(&node) {
                *replacement = Replacement::Adopted;
            }
        };
        self.wait("the blank disks to be added", join_all((0..self.disks.len()).map(rejoin)));
    }

    /// Blank nodes that may not rejoin count as silent, so even a cell that goes on by itself then asks for the word.
    async fn give_word_for_blank_nodes(&self, controllers: &Controllers) {
        let is_blank = |name: &String| {
            let node = (0..self.disks.len()).find(|&node| Machine::Node(node).to_string() == *name);
            node.is_some_and(|node| self.replaced.borrow().get(&node) == Some(&Replacement::Blank))
        };
        if self.shape.after_blackout == AfterBlackout::GoOn
            && let Some(word) = advised_word(&controllers.call(&GetStatus).await)
            && word.without.iter().all(is_blank)
        {
            controllers.call(&word).await;
        }
    }

    /// Ends the drains of disks, and tells nodes of failed drives that have been replaced without their knowledge.
    pub(crate) fn resume_disks(&self) {
        for node in self.status().nodes {
            for DiskReport { path, state, .. } in node.disks {
                let action = match state {
                    DiskState::Active | DiskState::Missing => continue,
                    DiskState::Draining => DiskAction::Resume,
                    // A node that has started without its disks since takes longer to be given up than a call waits.
                    DiskState::Failed(_) => {
                        let add = command(Machine::number_in(&node.name), &path, addition_of(&path));
                        self.ask_within(ADDED_WITHIN, &add);
                        continue;
                    }
                };
                let _perhaps_away = self.command_disk(Machine::number_in(&node.name), &path, action);
            }
        }
    }
}
