//! Warnings about single disks.

use weir_wire::disk::{DiskReport, DiskState, READ_ONLY, Tier};
use weir_wire::{Warning, warning};

use crate::membership::Node;
use crate::state::ControllerState;

/// Beyond this many, the rest are only counted.
const MAX_DISKS_NAMED: usize = 8;
/// Every disk has a bad sector now and then, and the count is never reset. Fewer errors than this are only listed.
const WORRYING_ERRORS: u64 = 10;

impl ControllerState {
    pub(super) fn disk_warnings(&self) -> Vec<Warning> {
        let members = self.nodes.iter().filter(|(_, node)| !node.record.forgotten);
        let mut unhealthy: Vec<_> = members
            .flat_map(|(_, node)| node.disk_reports().into_iter().map(move |disk| (node, disk)))
            .filter_map(|(node, disk)| Some((!disk.state.is_lost(), warning(node, &disk)?)))
            .collect();
        unhealthy.sort_by_key(|(is_working, _)| *is_working);
        let more = unhealthy.len().checked_sub(MAX_DISKS_NAMED).filter(|&more| more > 0);
        let more = more.map(|more| {
            warning!(MoreDisks, "{more} more disks need attention. `weir disk list` shows them.")
        });
        unhealthy.into_iter().map(|(_, warning)| warning).take(MAX_DISKS_NAMED).chain(more).collect()
    }

    pub(super) fn trust_warning(&self) -> Option<Warning> {
        let members = || self.nodes.iter().map(|(_, node)| node).filter(|node| !node.record.forgotten);
        let trusted = members().find(|node| node.trust.is_given() && !node.lacks_trust())?;
        let waiting = members().find(|node| node.lacks_trust() && node.domain != trusted.domain)?.name();
        let trusted = trusted.name();
        self.is_validated().then(|| {
            warning!(DisksInDoubt, "{trusted} took new disks unasked, and its former ones could still be mounted over them. So {waiting} \
                 does not do the same. If the former disks of {trusted} are gone for good, give \
                 `weir node resume {trusted} --former-disks-gone`."
            ).node(trusted)
        })
    }
}

pub(super) fn has_lost_every_slow_disk(node: &Node) -> bool {
    let slow: Vec<_> = node.disk_reports().into_iter().filter(|disk| disk.tier == Tier::Slow).collect();
    !slow.is_empty() && slow.iter().all(|disk| disk.state.is_lost())
}

fn warning(owner: &Node, disk: &DiskReport) -> Option<Warning> {
    let (node, path) = (owner.name(), &disk.path);
    let effect = match disk.tier {
        _ if disk.state.is_lost() && has_lost_every_slow_disk(owner) => {
            format!("What it held is rebuilt elsewhere, and {node} can store nothing without a slow disk")
        }
        Tier::Flash if owner.disks.refuses_new_data => {
            format!("{node} serves what is on its slow disks, but takes no new data")
        }
        _ => "What it held is rebuilt elsewhere".into(),
    };
    let remedy =
        format!("Replace it with `weir disk add`, or give it up with `weir disk remove {node} {path}`");
    match &disk.state {
        DiskState::Failed(why)
            if disk.tier == Tier::Slow && disk.used_bytes > 0 && why.starts_with(READ_ONLY) =>
        {
            Some(warning!(DiskFailed, "Disk {path} of {node} has failed: {why}. {effect}. Once it is empty, replace it with \
             `weir disk add`, or give `weir disk remove {node} {path}`. To give them up before that, unplug it first."
            ).disk(node, path))
        }
        DiskState::Failed(why) => {
            Some(warning!(DiskFailed, "Disk {path} of {node} has failed: {why}. {effect}. {remedy}.").disk(node, path))
        }
        DiskState::Missing if disk.has_stand_in() && owner.keeps_replaced_disks() => Some(warning!(DiskMissing, "Disk {path} of {node} is missing, and could still be mounted over the one that is in use at its path. \
             {effect}. If it is gone for good, give it up with `weir disk remove {node} {path}`."
        ).disk(node, path)),
        DiskState::Missing if disk.has_stand_in() => Some(warning!(DiskMissing, "Disk {path} of {node} is missing, and is used again once it is plugged in or mounted. {effect}. The disk \
             that is at its path replaces it after `rebuild_after`, if nothing depends on it and few nodes are \
             affected. {remedy}."
        ).disk(node, path)),
        DiskState::Missing => Some(warning!(DiskMissing, "Disk {path} of {node} is missing, and is used again once it is plugged in or mounted. {effect}. {remedy}."
        ).disk(node, path)),
        DiskState::Draining if owner.disks.astray.contains(path) => Some(warning!(DiskPathChanged, "The path {path} of {node} no longer leads to the disk that is in service there, so the next start would \
             not find that disk. It gets no new data, and is being drained. Bring its mount or link back. If a new \
             disk has been mounted over it, give `weir disk add {node} {path}`. Otherwise give \
             `weir disk remove {node} {path}` once it is empty."
        ).disk(node, path)),
        DiskState::Draining if disk.used_bytes == 0 => Some(warning!(DiskDrained, "Disk {path} of {node} has been drained. Finish with `weir disk remove {node} {path}`."
        ).disk(node, path)),
        DiskState::Active if disk.errors.sum() >= WORRYING_ERRORS => Some(warning!(DiskErrors, "Disk {path} of {node} has had errors ({}). `weir disk drain {node} {path}` would empty it.",
            disk.errors
        ).disk(node, path)),
        DiskState::Active | DiskState::Draining => None,
    }
}
