//! The names and meanings of the metrics.
//!
//! Every process reports itself. The active controller also reports its cell, under `weir_cell_`, so that no sum
//! over processes counts anything twice.

mod cell;
mod disks;
mod metric_set;
pub mod usage;

use std::time::Duration;

use weir_commands::health_report::{HealthReport, RoleMetrics};
use weir_core::compat::VERSION;
use weir_core::{CellId, Expiry};
use weir_wire::WarningCode;
use weir_wire::types::codes::Code;
use weir_wire::types::latency::Latencies;
use weir_wire::types::slow::Stage;
use weir_wire::types::{Counters, NodeLoad};

use self::metric_set::MetricSet;
use crate::Subject;

/// Each counter, the role that counts it, and what it means.
const COUNTERS: &[(&str, &str, &str)] = &[
    ("client_reads", "gateway", "Reads of volumes."),
    ("client_writes", "gateway", "Writes to volumes."),
    ("client_read_bytes", "gateway", "Bytes read from volumes."),
    ("client_written_bytes", "gateway", "Bytes written to volumes."),
    ("cleaned_bytes", "gateway", "Live bytes that merges have moved."),
    ("flushed_bytes", "gateway", "Live bytes that flushes have moved out of the log."),
    (
        "counted_entries",
        "gateway",
        "Compressed blocks and pages that were looked up only to measure garbage.",
    ),
    ("counted_index_bytes", "gateway", "Bytes of the indexes that were gone through for that."),
    ("decoded_reads", "gateway", "Reads that were decoded from other pieces of a stripe."),
    ("filled_out_blocks", "gateway", "Partly written blocks that were completed in the background."),
    (
        "read_modify_writes",
        "gateway",
        "Unaligned writes that waited for a read, because too many were pending.",
    ),
    (
        "broken_invariants",
        "gateway",
        "Times that a block map was found to be wrong. Any is a bug or faulty memory.",
    ),
    ("slow_written_bytes", "node", "Bytes written to the slow tier."),
    ("flash_written_bytes", "node", "Bytes written to flash."),
    ("promoted_bytes", "node", "Bytes promoted to flash."),
    ("flash_hits", "node", "Reads that flash served."),
    ("flash_misses", "node", "Reads that went to the slow tier."),
    ("appended_bytes", "node", "Bytes received for logs, with their copies and repeats."),
    ("rewritten_bytes", "node", "Bytes received from flushes, merges and moves, with their redundancy."),
    ("rebuilt_bytes", "node", "Bytes received from repairs on other nodes."),
    ("asked_for_clients_bytes", "node", "Bytes asked for on behalf of clients, with hedges and decodes."),
    ("asked_for_rewriting_bytes", "node", "Bytes asked for by flushes, merges, moves and checks."),
    ("asked_for_repair_bytes", "node", "Bytes asked for by repairs."),
    ("asked_for_warming_bytes", "node", "Bytes asked for to bring hot blocks back to flash."),
    ("extents_opened", "controller", "Extents placed."),
    ("extents_encoded", "controller", "Extents turned into stripes."),
    ("extents_squeezed", "controller", "Extents of snapshots that were rewritten without their dead slots."),
    ("squeezed_bytes", "controller", "Live bytes that squeezing has moved."),
    (
        "extents_opened_on_credit",
        "controller",
        "Extents that gateways have opened while no controller answered.",
    ),
    ("pieces_rebuilt", "controller", "Pieces that repair has written."),
    ("refused_writes", "gateway", "Writes that were refused for lack of space."),
    ("reads_from_memory", "gateway", "Reads that were answered from the hot blocks in memory."),
];

pub fn render(subject: &Subject, health_report: &HealthReport, expiries: &[Expiry]) -> String {
    let mut metrics = MetricSet::default();
    let who = [subject.role, &subject.name, env!("CARGO_PKG_VERSION")];
    metrics.gauges("process_info", "Which process this is.", ["role", "name", "version"], [(who, 1.0)]);
    metrics.gauge("process_version", "The newest version of the formats that this process has.", VERSION);
    metrics.gauge("ready", "Whether /ready says yes.", health_report.not_ready_reason.is_none());
    credentials(&mut metrics, expiries);
    match &health_report.figures {
        RoleMetrics::Starting => {}
        RoleMetrics::Node(counted, load) => {
            counters(&mut metrics, "node", *counted);
            node_load(&mut metrics, load);
        }
        RoleMetrics::Gateway { counted, timed, threads, .. } => {
            metrics.gauge("gateway_threads", "Threads that are serving volumes.", *threads);
            counters(&mut metrics, "gateway", *counted);
            latencies(&mut metrics, "gateway", timed);
        }
        RoleMetrics::Active(status) => {
            activity(&mut metrics, "controller", true);
            cell::report(&mut metrics, status);
        }
        RoleMetrics::Standby(_) => activity(&mut metrics, "controller", false),
        RoleMetrics::Directory { is_active } => activity(&mut metrics, "directory", *is_active),
        RoleMetrics::Mover { shipments, copied_bytes } => {
            metrics.gauge("mover_shipments", "Shipments that this mover is carrying out.", *shipments as f64);
            metrics.counter(
                "mover_copied_bytes",
                "Bytes read from snapshots and backups, before compression.",
                *copied_bytes,
            );
        }
    }
    metrics.into_text()
}

pub fn render_unusable_cells(cells: &[(CellId, WarningCode)]) -> String {
    let named = Vec::from_iter(cells.iter().map(|(cell, code)| (code.name(), cell.0.to_string())));
    let series = named.iter().map(|(code, cell)| ([code, cell.as_str()], 1.0));
    let (mut metrics, help) =
        (MetricSet::default(), "1 for each cell that this process cannot use, with the reason.");
    metrics.gauges("directory_warning", help, ["code", "about"], series);
    metrics.into_text()
}

fn credentials(metrics: &mut MetricSet, expiries: &[Expiry]) {
    let each = |value: fn(&Expiry) -> f64| expiries.iter().map(move |it| ([it.holder.as_str()], value(it)));
    let help = "How long a certificate that this process depends on is still good for.";
    metrics.gauges("credential_left_seconds", help, ["holder"], each(|it| it.seconds_left as f64));
    let help = "Whether it is time to renew that certificate.";
    metrics.gauges("credential_due", help, ["holder"], each(|it| it.is_due.into()));
}

fn activity(metrics: &mut MetricSet, role: &str, is_active: bool) {
    metrics.gauge(&format!("{role}_active"), "Whether this process is the active one.", is_active);
}

fn counters(metrics: &mut MetricSet, scope: &str, counted: Counters) {
    for (name, value) in counted.by_name() {
        let row = COUNTERS.iter().find(|&&(known, role, _)| known == name && [role, "cell"].contains(&scope));
        row.inspect(|(_, _, help)| metrics.counter(&format!("{scope}_{name}"), help, value));
    }
}

fn latencies(metrics: &mut MetricSet, scope: &str, timed: &Latencies) {
    for (operation, histogram) in [("read", &timed.reads), ("write", &timed.writes)] {
        let help = format!("From taking in a client's {operation} to having its reply ready.");
        metrics.histogram(&format!("{scope}_{operation}_duration_seconds"), &help, histogram);
    }
    let slow = [("read", &timed.slow_reads), ("write", &timed.slow_writes)];
    let counts = slow.map(|(operation, slow)| ([operation], slow.count));
    metrics.counters(
        &format!("{scope}_slow_requests"),
        "Requests that took 10 ms or more.",
        ["operation"],
        counts,
    );
    let stages = slow.into_iter().flat_map(|(operation, slow)| {
        Stage::ALL.map(|stage| ([operation, stage.name()], Duration::from_micros(slow.micros.of(stage))))
    });
    let help = "Where the time of the slow requests went.";
    metrics.timers(&format!("{scope}_slow_request_seconds"), help, ["operation", "stage"], stages);
}

fn node_load(metrics: &mut MetricSet, load: &NodeLoad) {
    let busy = [(["flash"], load.flash_busy_share.into()), (["slow"], load.spindle_busy_share.into())];
    metrics.gauges(
        "node_busy_ratio",
        "The share of the last seconds in which a tier was busy.",
        ["tier"],
        busy,
    );
    let causes = load.spindle_shares.get().into_iter().flat_map(|shares| shares.by_name());
    metrics.gauges(
        "node_spindle_busy_ratio",
        "The share of the last seconds in which the spindles were busy, by cause.",
        ["cause"],
        causes.map(|(cause, share)| ([cause], share.into())),
    );
    metrics.gauge("node_cached_bytes", "Promoted data on flash.", load.cached_bytes as f64);
    metrics.gauge(
        "node_undestaged_bytes",
        "Data in the journal that has not reached the slow tier.",
        load.undestaged_bytes as f64,
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_counter_is_a_metric() {
        for (name, _) in Counters::default().by_name() {
            assert!(COUNTERS.iter().any(|&(known, ..)| known == name), "describe {name} in COUNTERS");
        }
    }
}
