//! Warnings about single disks.

use weir_core::NodeId;
use weir_wire::types::disk::{DiskReport, DiskState, READ_ONLY, Tier};
use weir_wire::{Warning, warning};

use crate::membership::{GivenUp, Node};
use crate::state::ControllerState;

/// Beyond this many, the rest are only counted.
const MAX_DISKS_NAMED: usize = 8;
/// Every disk has a bad sector now and then, and the count is never reset. Fewer errors than this are only listed.
const WORRYING_ERRORS: u64 = 10;
/// A node reports this much as used by a journal that has no slots.
const EMPTY_JOURNAL_BYTES: u64 = 4096;

impl ControllerState {
    pub(super) fn disk_warnings(&self) -> Vec<Warning> {
        let mut unhealthy = Vec::new();
        for (id, node) in self
            .nodes
            .iter()
            .filter(|(_, node)| !node.record.forgotten && !node.runs_without_its_disks(self.cx.now))
        {
            let has_last_copies = node.lacks_a_disk()
                && (self.lacks_last_copies(id) || self.check_has_no_unlisted_copy(node.name()).is_err());
            let warn = |disk: DiskReport| {
                Some((
                    !disk.state.is_lost(),
                    warning(node, &disk, has_last_copies)?.disk(node.name(), &disk.path),
                ))
            };
            unhealthy.extend(node.disk_reports().into_iter().filter_map(warn));
        }
        unhealthy.sort_by_key(|(is_working, _)| *is_working);
        let more = unhealthy.len().checked_sub(MAX_DISKS_NAMED).filter(|&more| more > 0);
        let more = more.map(|more| {
            warning!(MoreDisks, "{more} more disks need attention. `weir disk list` shows them.")
        });
        unhealthy.into_iter().map(|(_, warning)| warning).take(MAX_DISKS_NAMED).chain(more).collect()
    }

    /// Only an extent that is open or cannot be rebuilt can need the disks, so status looks at no others. Before the store
    /// has been validated it is not known which those are.
    fn lacks_last_copies(&self, id: NodeId) -> bool {
        let needs_them = |extent| {
            self.nodes.may_have_last_copy(self.cx.now, &self.extents[extent], id, GivenUp::LackedDisks)
        };
        match self.is_validated() {
            true => self.repairs.critical().iter().chain(self.extents.open()).any(needs_them),
            false => self.nodes[id].pieces.values().any(needs_them),
        }
    }

    pub(super) fn rejoin_warnings(&self) -> impl Iterator<Item = Warning> {
        let waiting = self.nodes.iter().filter(|(_, node)| node.runs_without_its_disks(self.cx.now));
        waiting.map(|(_, node)| {
            let name = node.name();
            warning!(
                NodeWithoutItsDisks,
                "{name} runs without its disks, and joins once they are mounted or plugged in, and named in its flags. \
                 If they are gone for good, `weir node rejoin {name}` has it use those that it has now."
            )
            .node(name)
        })
    }
}

pub(super) fn has_lost_every_slow_disk(node: &Node) -> bool {
    let slow: Vec<_> = node.disk_reports().into_iter().filter(|disk| disk.tier == Tier::Slow).collect();
    !slow.is_empty() && slow.iter().all(|disk| disk.state.is_lost())
}

/// Flash that has failed is listed, and has a warning of its own. Flash that has been removed is not.
pub(super) fn warning_of_no_flash(node: &Node) -> Option<Warning> {
    let (name, disks) = (node.name(), &node.disks);
    let has_flash = disks.reports.iter().any(|disk| disk.tier == Tier::Flash && disk.is_member());
    (disks.refuses_new_data && !has_flash && !disks.reports.is_empty() && node.trouble.is_none()).then(|| {
        warning!(
            NodeCannotStore,
            "{name} has no flash, so it takes no new data. Add some with `weir disk add {name} PATH --flash`."
        )
        .node(name)
    })
}

fn warning(owner: &Node, disk: &DiskReport, has_last_copies: bool) -> Option<Warning> {
    let (node, path) = (owner.name(), &disk.path);
    let add =
        format!("`weir disk add {node} {path}{}`", if disk.tier == Tier::Flash { " --flash" } else { "" });
    let remove = format!("`weir disk remove {node} {path}`");
    let effect = match disk.tier {
        Tier::Slow if has_lost_every_slow_disk(owner) => {
            format!(
                "What it held can be rebuilt from other nodes, and {node} can store nothing without a slow disk"
            )
        }
        Tier::Flash if owner.disks.refuses_new_data => {
            format!("{node} serves what is on its slow disks, but takes no new data")
        }
        _ => "What it held can be rebuilt from other nodes".into(),
    };
    let remedy = format!("Put a new disk at its path and give {add}, or give it up with {remove}");
    let trouble = match &disk.state {
        state if state.is_not_named() => {
            format!("Disk {path} of {node} is missing, and the node's flags do not name that path")
        }
        DiskState::Failed(why) => format!("Disk {path} of {node} has failed: {why}"),
        _ => format!("Disk {path} of {node} is missing, and is used again once it is plugged in or mounted"),
    };
    let empty_bytes = if disk.tier == Tier::Flash { EMPTY_JOURNAL_BYTES } else { 0 };
    Some(match &disk.state {
        DiskState::Failed(why) if !disk.is_member() => {
            warning!(
                DiskNotAdded,
                "{node} does not use a disk that its flags name: {why}. Give {add}, or take it out of them."
            )
        }
        DiskState::Failed(why) if disk.used_bytes > empty_bytes && why.starts_with(READ_ONLY) => {
            warning!(
                DiskFailed,
                "{trouble}. Its pieces are being moved. Once it is empty, replace it with {add}, or give {remove}. To give \
                 them up before that, unplug it first."
            )
        }
        state if state.is_not_named() && has_last_copies => warning!(
            DiskHasLastCopies,
            "{trouble}. It may have the last copy of some data, so do not erase it. Once it is at that path, {add} \
             takes it back."
        ),
        DiskState::Failed(_) | DiskState::Missing if has_last_copies => warning!(
            DiskHasLastCopies,
            "{trouble}. It may have the last copy of some data, so do not erase it. Bring it back, or the other nodes \
             and disks that are away."
        ),
        state if state.is_not_named() => warning!(
            DiskMissing,
            "{trouble}. {effect}. Give it up with {remove}, or have the node use what is there with {add}."
        ),
        DiskState::Failed(_) => warning!(DiskFailed, "{trouble}. {effect}. {remedy}."),
        DiskState::Missing => warning!(
            DiskMissing,
            "{trouble}. {effect}. If it is gone for good, `weir node rejoin {node}` gives up all that {node} lacks, and \
             adds any blank disks at those paths. For this one alone, give {add} or {remove}."
        ),
        DiskState::Draining if disk.used_bytes == 0 => {
            warning!(DiskDrained, "Disk {path} of {node} has been drained. Finish with {remove}.")
        }
        _ if owner.disks.astray.contains(path) => warning!(
            DiskPathChanged,
            "The path {path} of {node} no longer leads to the disk that is in service there, so the next start will \
             miss that disk. It gets no new data, and what it holds is being moved. Bring its mount or link back, or \
             give `weir disk drain {node} {path}` and remove it."
        ),
        DiskState::Active if disk.errors.sum() >= WORRYING_ERRORS => warning!(
            DiskErrors,
            "Disk {path} of {node} has had errors ({}). `weir disk drain {node} {path}` would empty it.",
            disk.errors
        ),
        DiskState::Active | DiskState::Draining => return None,
    })
}
