//! Each disk of a cell, as metrics.

use weir_commands::status::NodeReport;
use weir_wire::types::disk::DiskReport;

use super::metric_set::MetricSet;

pub fn report(metrics: &mut MetricSet, nodes: &[NodeReport]) {
    let disks =
        || nodes.iter().flat_map(|node| node.disks.iter().map(move |disk| (node.name.as_str(), disk)));

    let states = disks().map(|(node, disk)| ([node, &disk.path, disk.tier.name(), disk.state.name()], 1.0));
    metrics.gauges(
        "cell_disk_state",
        "1 for the state that the disk is in.",
        ["node", "disk", "tier", "state"],
        states,
    );

    let errors = disks().flat_map(|(node, disk)| {
        disk.errors.by_kind().map(|(kind, count)| ([node, disk.path.as_str(), kind], count))
    });
    metrics.counters(
        "cell_disk_errors",
        "Errors since the disk was formatted.",
        ["node", "disk", "kind"],
        errors,
    );

    let transferred = disks().flat_map(|(node, disk)| {
        [
            ([node, disk.path.as_str(), "read"], disk.read_bytes),
            ([node, &disk.path, "write"], disk.written_bytes),
        ]
    });
    metrics.counters(
        "cell_disk_transferred_bytes",
        "Bytes read and written.",
        ["node", "disk", "direction"],
        transferred,
    );

    let mut each = |name, help, value: fn(&DiskReport) -> f64| {
        metrics.gauges(
            name,
            help,
            ["node", "disk"],
            disks().map(|(node, disk)| ([node, disk.path.as_str()], value(disk))),
        );
    };
    each("cell_disk_size_bytes", "The disk's size.", |disk| disk.size_bytes as f64);
    each("cell_disk_used_bytes", "What would have to be moved off the disk.", |disk| disk.used_bytes as f64);
    each("cell_disk_busy_ratio", "The share of the time for which the disk has a request.", |disk| {
        disk.busy_share.into()
    });
    each("cell_disk_latency_seconds", "The mean time at the disk of its latest requests.", |disk| {
        disk.latency_seconds.get().map_or(f64::NAN, |&seconds| seconds.into())
    });
}
