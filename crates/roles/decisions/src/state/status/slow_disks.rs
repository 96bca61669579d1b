//! The disks that answer far more slowly than their like. Gateways go around them, so no guest shows it, but a rebuild
//! that needs them takes many times as long.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::NodeId;
use weir_host::Instant;
use weir_wire::types::disk::{DiskState, Tier};
use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

/// Nodes measure over this long.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const WARN_AFTER: Duration = Duration::from_secs(30);
/// A slow disk takes this many times as long as the median of its tier.
const TIMES_THE_MEDIAN: f32 = 5.0;
/// A disk that takes this long is slow even if the others do too.
const SLOW_ANYWHERE_SECONDS: f32 = 0.9;
const MAX_NODES_NAMED: usize = 8;

/// A sound disk that is the only busy one may take this long, with all that it is given at once.
fn never_slow_below_seconds(tier: Tier) -> f32 {
    match tier {
        Tier::Slow => 0.25,
        Tier::Flash => 0.015,
    }
}

#[derive(Default)]
pub struct SlowDisks {
    next_look: Instant,
    by_node: BTreeMap<NodeId, BTreeMap<String, SlowDisk>>,
}

struct SlowDisk {
    since: Instant,
    seconds: f32,
    median_seconds: f32,
}

impl ControllerState {
    pub(in crate::state) fn watch_disk_latencies(&mut self) {
        let now = self.cx.now;
        if now < self.slow_disks.next_look {
            return;
        }
        let mut timed = Vec::new();
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.answers(now)) {
            let active = node.disk_reports().into_iter().filter(|disk| disk.state == DiskState::Active);
            timed.extend(active.filter_map(|disk| Some((*disk.latency_seconds.get()?, id, disk))));
        }
        timed.sort_by(|a, b| a.0.total_cmp(&b.0));
        let next = SlowDisks { next_look: now + LOOK_EVERY, by_node: BTreeMap::new() };
        let earlier = std::mem::replace(&mut self.slow_disks, next).by_node;
        for tier in [Tier::Slow, Tier::Flash] {
            let alike = Vec::from_iter(timed.iter().filter(|(.., disk)| disk.tier == tier));
            let Some(&&(median_seconds, ..)) = alike.get(alike.len().saturating_sub(1) / 2) else { continue };
            let limit = (TIMES_THE_MEDIAN * median_seconds)
                .clamp(never_slow_below_seconds(tier), SLOW_ANYWHERE_SECONDS);
            for &(seconds, id, ref disk) in alike.into_iter().filter(|(seconds, ..)| *seconds >= limit) {
                let since =
                    earlier.get(&id).and_then(|disks| disks.get(&disk.path)).map_or(now, |it| it.since);
                let slow = SlowDisk { since, seconds, median_seconds };
                self.slow_disks.by_node.entry(id).or_default().insert(disk.path.clone(), slow);
            }
        }
    }

    pub(super) fn slow_disk_warnings(&self) -> impl Iterator<Item = Warning> {
        let warn = |(&id, disks): (&NodeId, &BTreeMap<String, SlowDisk>)| {
            let lasting = || disks.iter().filter(|(_, disk)| self.cx.now - disk.since >= WARN_AFTER);
            let (path, worst) = lasting().max_by(|a, b| a.1.seconds.total_cmp(&b.1.seconds))?;
            let (node, paths) = (self.nodes[id].name(), list(lasting().map(|(path, _)| path.as_str())));
            let (others, drain) = match lasting().count() - 1 {
                0 => (String::new(), format!("weir disk drain {node} {path}")),
                more => {
                    (format!(", and {more} more of its disks are slow"), format!("weir node drain {node}"))
                }
            };
            let warning = warning!(
                DiskSlow,
                "Disk {path} of {node} takes {:.0} ms for a request, where its like take {:.1} ms{others}. A rebuild would \
                 wait for that. Mend it, or empty it with `{drain}`.",
                worst.seconds * 1e3,
                worst.median_seconds * 1e3,
            );
            Some(warning.node(node).naming(Subject::Disk, paths.iter()))
        };
        self.slow_disks.by_node.iter().filter_map(warn).take(MAX_NODES_NAMED)
    }
}
