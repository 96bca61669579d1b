//! What each volume and tenant uses, as metrics.

use std::cmp::Reverse;
use std::time::Duration;

use weir_commands::health_report::{UsageReport, Use};
use weir_wire::types::usage::Answered;

use super::metric_set::MetricSet;

/// Each has 16 series. Of more, only the busiest are listed, and their tenants' figures still count them all.
const MAX_VOLUMES: usize = 20_000;

pub fn render(report: &UsageReport) -> String {
    let (mut metrics, mut volumes) = (MetricSet::default(), Vec::from_iter(&report.volumes));
    if volumes.len() > MAX_VOLUMES {
        volumes.sort_by_key(|it| {
            Reverse(it.used.tally.reads.requests.saturating_add(it.used.tally.writes.requests))
        });
        volumes.truncate(MAX_VOLUMES);
    }
    let volumes =
        volumes.iter().map(|it| ([it.name.as_str(), it.tenant.as_deref().unwrap_or_default()], &it.used));
    add(&mut metrics, "volume", ["volume", "tenant"], &Vec::from_iter(volumes));
    let tenants = report.tenants.iter().map(|(name, used)| ([name.as_str()], used));
    add(&mut metrics, "tenant", ["tenant"], &Vec::from_iter(tenants));
    metrics.into_text()
}

fn add<const N: usize>(
    metrics: &mut MetricSet,
    scope: &str,
    keys: [&'static str; N],
    all: &[([&str; N], &Use)],
) {
    let each = |value: fn(&Use) -> u64| all.iter().map(move |&(labels, used)| (labels, value(used)));
    let in_time = |(labels, micros)| (labels, Duration::from_micros(micros));
    for (operation, is_read) in [("read", true), ("write", false)] {
        let each = |value: fn(Answered) -> u64| {
            let answered = move |used: &Use| if is_read { used.tally.reads } else { used.tally.writes };
            all.iter().map(move |&(labels, used)| (labels, value(answered(used))))
        };
        let name = |what| format!("{scope}_{operation}_{what}");
        metrics.counters(&name("requests"), "Requests that have succeeded.", keys, each(|it| it.requests));
        metrics.counters(&name("bytes"), "The bytes of those requests.", keys, each(|it| it.bytes));
        let help = "The time that they took at the volume's owner, without waiting for a cap.";
        metrics.timers(&name("seconds"), help, keys, each(|it| it.micros).map(in_time));
        let help = "Those that took 10 ms or more, without waiting for a cap.";
        metrics.counters(&name("slow_requests"), help, keys, each(|it| it.slow_requests));
    }
    let name = |what| format!("{scope}_{what}");
    let help = "The time that requests have waited for a cap.";
    metrics.timers(&name("capped_seconds"), help, keys, each(|it| it.tally.capped_micros).map(in_time));
    let help = "Writes that were refused for lack of space.";
    metrics.counters(&name("refused_writes"), help, keys, each(|it| it.tally.refused_writes));
    let help = "Requests that got an error because data is lost.";
    metrics.counters(&name("failed_requests"), help, keys, each(|it| it.tally.failed_requests));

    let mut gauge = |what, help, value| {
        metrics.gauges(&name(what), help, keys, each(value).map(|(labels, bytes)| (labels, bytes as f64)));
    };
    gauge("size_bytes", "The size that clients see.", |it| it.size_bytes);
    gauge("stored_bytes", "The blocks that have been written, as of the last checkpoint.", |it| {
        it.stored_bytes
    });
    gauge("reserved_bytes", "The space that is reserved, whether or not it is in use.", |it| {
        it.reserved_bytes
    });
    gauge("raw_bytes", "The space on the nodes, apart from what snapshots keep.", |it| it.raw_bytes);
    gauge("snapshot_raw_bytes", "The space on the nodes that snapshots keep.", |it| it.snapshot_raw_bytes);
    gauge("flash_bytes", "What the nodes have cached on flash, with that of snapshots.", |it| it.flash_bytes);
}
