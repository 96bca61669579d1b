//! Warnings about single disks.

use weir_wire::disk::{DiskReport, DiskState, Tier};

use crate::cell::Cell;

/// Beyond this many, the rest are only counted.
const MAX_DISKS_NAMED: usize = 8;
/// Every disk has a bad sector now and then, and the count is never reset. Fewer errors than this are only listed.
const WORRYING_ERRORS: u64 = 10;

impl Cell {
    pub(super) fn disk_warnings(&self) -> Vec<String> {
        let members = self.nodes.iter().filter(|(_, node)| !node.record.forgotten);
        let mut ailing: Vec<_> = members
            .flat_map(|(_, node)| node.disk_reports().into_iter().map(move |disk| (node, disk)))
            .filter_map(|(node, disk)| {
                Some((!disk.state.is_lost(), warning(node.name(), &disk, node.disks.refuses_new_data)?))
            })
            .collect();
        ailing.sort_by_key(|(is_working, _)| *is_working);
        let more = ailing.len().checked_sub(MAX_DISKS_NAMED).filter(|&more| more > 0);
        let more = more.map(|more| format!("{more} more disks need attention. `weir disk list` shows them."));
        ailing.into_iter().map(|(_, warning)| warning).take(MAX_DISKS_NAMED).chain(more).collect()
    }
}

fn warning(node: &str, disk: &DiskReport, refuses_new_data: bool) -> Option<String> {
    let path = &disk.path;
    let effect = if disk.tier == Tier::Flash && refuses_new_data {
        format!("{node} serves what is on its slow disks, but takes no new data")
    } else {
        "What it held is rebuilt elsewhere".into()
    };
    let remedy =
        format!("Replace it with `weir disk add`, or give it up with `weir disk remove {node} {path}`");
    match &disk.state {
        DiskState::Failed(why) => {
            Some(format!("Disk {path} of {node} has failed: {why}. {effect}. {remedy}."))
        }
        DiskState::Missing => Some(format!("Disk {path} of {node} is missing. {effect}. {remedy}.")),
        DiskState::Draining if disk.used_bytes == 0 => Some(format!(
            "Disk {path} of {node} has been drained. Finish with `weir disk remove {node} {path}`."
        )),
        DiskState::Active if disk.errors.sum() >= WORRYING_ERRORS => Some(format!(
            "Disk {path} of {node} has had errors ({}). `weir disk drain {node} {path}` would empty it.",
            disk.errors
        )),
        DiskState::Active | DiskState::Draining => None,
    }
}
