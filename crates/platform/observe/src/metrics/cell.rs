//! A cell's status, as metrics.

use std::collections::BTreeSet;

use weir_commands::status::{NodeReport, Status};
use weir_commands::upgrade::UpgradeReport;
use weir_wire::types::NodeState;
use weir_wire::{Subject, Warning, WarningCode};

use super::metric_set::MetricSet;

const STATES: [(NodeState, &str); 3] =
    [(NodeState::Up, "up"), (NodeState::Suspect, "suspect"), (NodeState::Lost, "lost")];

pub fn report(metrics: &mut MetricSet, status: &Status) {
    let backups = status.backups.get().copied().unwrap_or_default();
    let mirrors = status.mirrors.get().copied().unwrap_or_default();
    let moves = status.moves.get().cloned().unwrap_or_default();
    let plain = [
        ("degraded_bytes", "Data that lacks its full redundancy.", status.degraded_bytes),
        (
            "redundancy_bound_seconds",
            "If nothing else fails, nothing is degraded by then. 4294967295 while no time can be promised.",
            status.redundancy_bound_seconds,
        ),
        (
            "redundancy_estimate_seconds",
            "When nothing will be degraded, at the present pace of repair.",
            status.redundancy_estimate_seconds.unwrap_or(status.redundancy_bound_seconds),
        ),
        ("repaired_bytes", "Data repaired since nothing was last degraded.", status.repaired_bytes),
        (
            "scrub_damaged_pieces",
            "Damaged pieces that the latest scrub has found.",
            status.scrub.damaged_pieces,
        ),
        (
            "blocks_lost",
            "1 while status says that blocks are lost, or may be.",
            (status.warns(WarningCode::BlocksLost) || status.warns(WarningCode::BlocksMayBeLost)).into(),
        ),
        ("warnings", "Warnings that weir status shows.", status.warnings.len() as u64),
        ("volumes", "Volumes.", status.volumes),
        ("snapshots", "Snapshots.", status.snapshots.count),
        ("hidden_snapshots", "Deleted snapshots whose data several others share.", status.snapshots.hidden),
        (
            "snapshot_raw_bytes",
            "The raw space of the extents that snapshots keep, which volumes may share.",
            status.snapshots.raw_bytes,
        ),
        (
            "snapshot_exclusive_raw_bytes",
            "The sum of the raw space that deleting each snapshot alone would free.",
            status.snapshots.frees_raw_bytes,
        ),
        ("deleted_volumes", "Deleted volumes that can still be brought back.", status.deleted.volumes),
        ("deleted_raw_bytes", "The raw space that deleted volumes still take.", status.deleted.raw_bytes),
        ("movers", "Movers that are asking for work.", backups.movers),
        (
            "shipments",
            "Backups, restores, verifications, deletions and copies that have not ended.",
            backups.shipments,
        ),
        ("backup_schedules", "Schedules of backups.", backups.schedules),
        ("overdue_backup_schedules", "Schedules whose newest backup is too old.", backups.overdue_schedules),
        (
            "oldest_backup_age_seconds",
            "The highest age of any schedule's newest backup.",
            backups.oldest_seconds,
        ),
        ("mirrors", "Mirrors, whichever site is their primary.", mirrors.mirrors),
        ("overdue_mirrors", "Mirrors whose lag is above their RPO.", mirrors.overdue),
        (
            "longest_mirror_lag_seconds",
            "The highest age of any mirror's newest whole state.",
            mirrors.longest_lag_seconds,
        ),
        ("leaving_volumes", "Volumes that are moving to another cell.", moves.leaving),
        ("draining", "1 while the cell is being drained.", moves.draining_cells),
        ("extents", "Extents.", status.extents),
        ("gateways", "Gateways that are renewing their leases.", status.gateways.len() as u64),
    ];
    for (name, help, value) in plain {
        metrics.gauge(&format!("cell_{name}"), help, value as f64);
    }
    warnings(metrics, &status.warnings);
    space(metrics, status);
    upgrade(metrics, &status.upgrade);
    nodes(metrics, &status.nodes);
    super::disks::report(metrics, &status.nodes);
    super::counters(metrics, "cell", status.counters);
    super::latencies(metrics, "cell", &status.latencies);
}

/// A warning has a series for each process that it is chiefly about. So an alert's clock runs on while the others that it
/// names come and go.
fn warnings(metrics: &mut MetricSet, warnings: &[Warning]) {
    let mut series = BTreeSet::new();
    for warning in warnings {
        let kinds = [Subject::EtcdMember, Subject::Controller, Subject::Node, Subject::Gateway];
        let names =
            kinds.into_iter().map(|kind| Vec::from_iter(warning.names(kind))).find(|it| !it.is_empty());
        series.extend(names.unwrap_or(vec![""]).into_iter().map(|name| [warning.code_name(), name]));
    }
    let help = "1 for each warning that weir status shows, by its code and whom it is about.";
    metrics.gauges("cell_warning", help, ["code", "about"], series.into_iter().map(|labels| (labels, 1.0)));

    let slow =
        warnings.iter().filter(|warning| warning.code == WarningCode::VolumesSlow).flat_map(|warning| {
            let cause = warning.names(Subject::Cause).next().unwrap_or_default();
            warning.names(Subject::Volume).map(move |volume| ([volume, cause], 1.0))
        });
    let help = "1 for each volume that weir status names as slow, with the cause.";
    metrics.gauges("cell_slow_volume", help, ["volume", "cause"], slow);
}

fn space(metrics: &mut MetricSet, status: &Status) {
    let free = status.free_bytes.iter().map(|(copies, &bytes)| ([copies.as_str()], bytes as f64));
    metrics.gauges("cell_free_bytes", "New user data that will really be accepted.", ["copies"], free);
    let striped =
        status.free_once_striped_bytes.iter().map(|(copies, &bytes)| ([copies.as_str()], bytes as f64));
    let help = "About how much new user data will fit, once cold data has been striped.";
    metrics.gauges("cell_free_once_striped_bytes", help, ["copies"], striped);
    let help = "What clients could write if the controllers went away.";
    metrics.gauge("cell_credit_bytes", help, *status.credit_bytes.get().unwrap_or(&0) as f64);
    let help = "Data that has yet to get its volume's new copies or stripe.";
    metrics.gauge("cell_converting_bytes", help, status.converting_bytes as f64);
    if let Some(encryption) = status.encryption.get() {
        metrics.gauge(
            "cell_clear_bytes",
            "Older data that is not encrypted yet.",
            encryption.clear_bytes as f64,
        );
    }
    let help = "Data of an earlier release that has yet to be rewritten as sorted runs.";
    metrics.gauge("cell_unsorted_bytes", help, *status.unsorted_bytes.get().unwrap_or(&0) as f64);
    let help = "What compression saves of the live data, before redundancy.";
    metrics.gauge("cell_saved_bytes", help, status.compression.get().map_or(0, |it| it.saved_bytes) as f64);

    let parts = status.space.iter().flat_map(|(copies, space)| {
        let parts = [
            ("stored", space.stored_bytes),
            ("garbage", space.garbage_bytes),
            ("free", space.writable_bytes + space.redundancy_bytes),
            ("reserve", space.reserve_bytes),
            ("headroom", space.headroom_bytes),
            ("stranded", space.stranded_bytes),
        ];
        parts.map(|(part, bytes)| ([copies.as_str(), part], bytes as f64))
    });
    metrics.gauges("cell_raw_bytes", "Where the members' raw capacity goes.", ["copies", "part"], parts);
}

fn upgrade(metrics: &mut MetricSet, report: &UpgradeReport) {
    metrics.gauge("cell_version", "The version that is switched on.", report.cluster_version.get());
    let each = report.processes.iter().map(|process| {
        ([process.role.name(), &process.name, &process.software.release], process.software.version.into())
    });
    let help = "The version of each node and gateway, as last heard, and of the active controller.";
    metrics.gauges("cell_process_version", help, ["role", "process", "release"], each);
}

fn nodes(metrics: &mut MetricSet, nodes: &[NodeReport]) {
    let states = nodes.iter().flat_map(|node| {
        STATES.map(|(state, word)| ([node.name.as_str(), word], f64::from(node.state == state)))
    });
    metrics.gauges("cell_node_state", "1 for the state that the node is in.", ["node", "state"], states);

    let mut each = |name, help, value: fn(&NodeReport) -> u64| {
        metrics.gauges(
            name,
            help,
            ["node"],
            nodes.iter().map(|node| ([node.name.as_str()], value(node) as f64)),
        );
    };
    each("cell_node_draining", "Whether the node is being emptied.", |node| node.draining.into());
    each("cell_node_in_maintenance", "Whether the node may be away without a rebuild.", |node| {
        node.maintenance_seconds.is_some().into()
    });
    each("cell_node_capacity_bytes", "The cap of the node's slow tier.", |node| node.capacity_bytes);
    each("cell_node_used_bytes", "Slow-tier space that is taken or reserved.", |node| node.used_bytes);
}
