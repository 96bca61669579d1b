//! Shows the nodes as bars whose lengths follow their capacities. A large cluster is grouped by size, and only its
//! unhealthy nodes are named.

use std::cmp::Reverse;

use weir_commands::status::NodeReport;
use weir_core::size::Size;
use weir_wire::types::disk::DiskState;
use weir_wire::types::{ByCause, NodeLoad, NodeState};

use super::Args;
use crate::terminal::phrase::{count, percent, share};
use crate::terminal::{BAD, DIM, GOOD, Table, USED_SPACE, WARNING, paint};

const MAX_LISTED: usize = 24;
const MAX_GROUPS: usize = 10;
const MAX_UNHEALTHY: usize = 10;
const BAR_CELLS: f64 = 20.0;

pub fn render(nodes: &[NodeReport], &Args { all_nodes, details }: &Args) -> String {
    let Some(largest_bytes) = nodes.iter().map(|node| node.capacity_bytes).max() else {
        return "No node has joined yet.\n".into();
    };
    let cache = [">reads/s", ">hits", ">promoted/s", ">cached", ">wear"].into_iter().filter(|_| details);
    let mut table = Table::new(
        ["node", "state", "█ copies ▓ stripes", ">size", ">used"].into_iter().chain(cache).chain([
            ">flash",
            ">spindles",
            "disks",
        ]),
    );
    let wear = if details { "wear: writes of the whole flash a day, at this rate. " } else { "" };
    let mut footnote = format!("{wear}flash, spindles: the share of the time that they are busy");
    let mut add = |name: String, nodes: &[&NodeReport]| table.row(row(name, nodes, largest_bytes, details));
    if all_nodes || nodes.len() <= MAX_LISTED {
        nodes.iter().for_each(|node| add(name(node), &[node]));
    } else {
        let (mut sound, unhealthy): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| {
            node.state == NodeState::Up
                && !node.draining
                && node.maintenance_seconds.is_none()
                && unhealthy_disks(node).is_empty()
        });
        unhealthy.iter().take(MAX_UNHEALTHY).for_each(|node| add(name(node), &[node]));
        sound.sort_by_key(|node| Reverse(node.capacity_bytes));
        groups(&sound).into_iter().for_each(|group| add(count(group.len(), "node"), group));
        if unhealthy.len() > MAX_UNHEALTHY {
            footnote += &format!(
                "\n{} more are suspect, lost, draining, in maintenance or short of a disk",
                unhealthy.len() - MAX_UNHEALTHY
            );
        }
        footnote += "\nA group shows its average node. --all-nodes lists each.";
    }
    let spindle_time = if details { spindle_time(nodes) } else { String::new() };
    format!("{table}{spindle_time}{}\n", paint(DIM, footnote))
}

/// Returns a line on what keeps the average node's spindles busy, unless they are idle.
fn spindle_time(nodes: &[NodeReport]) -> String {
    let up = nodes.iter().filter(|node| node.state == NodeState::Up);
    let shares = up.filter_map(|node| node.load.spindle_shares.get().copied());
    let count = shares.clone().count() as f32;
    let means =
        shares.fold(ByCause::default(), |sum: ByCause<f32>, it| sum.combined(it, |sum, it| sum + it / count));
    let causes = means.by_name().into_iter().filter(|&(_, share)| share >= 0.01);
    let causes = Vec::from_iter(causes.map(|(cause, share)| format!("{cause} {}", percent(share.into()))));
    if causes.is_empty() { String::new() } else { format!("Spindle time: {}\n", causes.join(", ")) }
}

/// Groups the nodes by size, or by rank if there are too many sizes.
fn groups<'a>(largest_first: &'a [&'a NodeReport]) -> Vec<&'a [&'a NodeReport]> {
    let alike: Vec<_> = largest_first.chunk_by(|a, b| a.capacity_bytes == b.capacity_bytes).collect();
    if alike.len() <= MAX_GROUPS {
        return alike;
    }
    largest_first.chunks(largest_first.len().div_ceil(MAX_GROUPS)).collect()
}

fn name(node: &NodeReport) -> String {
    if node.domain == node.name {
        return node.name.clone();
    }
    format!("{} {}", node.name, paint(DIM, &node.domain))
}

/// Returns a row with the average of `nodes`, which are all in one state.
fn row(name: String, nodes: &[&NodeReport], largest_bytes: u64, details: bool) -> Vec<String> {
    let mean =
        |of: &dyn Fn(&NodeReport) -> f64| nodes.iter().map(|n| of(n)).sum::<f64>() / nodes.len() as f64;
    let bytes = |of: fn(&NodeReport) -> u64| mean(&|node| of(node) as f64) as u64;
    let load = |of: fn(&NodeLoad) -> f32| mean(&|node| of(&node.load).into());

    let (capacity, used) = (bytes(|node| node.capacity_bytes), bytes(|node| node.used_bytes));
    let mut cells = vec![
        name,
        state(nodes[0]),
        usage_bar(capacity, used, bytes(|node| node.striped_bytes), largest_bytes),
        Size(capacity).to_string(),
        percent(share(used, capacity)),
    ];
    if nodes[0].state == NodeState::Up && details {
        let reads = load(|load| load.reads_per_second);
        let hits = load(|load| load.reads_per_second * load.flash_hit_ratio);
        cells.extend([
            format!("{reads:.0}"),
            if reads >= 0.5 { format!("{:.1}%", 100.0 * hits / reads) } else { "-".into() },
            Size(load(|load| load.promoted_bytes_per_second) as u64).to_string(),
            Size(bytes(|node| node.load.cached_bytes)).to_string(),
            format!("{:.1}", load(|load| load.flash_writes_per_day.get().copied().unwrap_or(0.0))),
        ]);
    }
    if nodes[0].state == NodeState::Up {
        cells.extend([
            percent(load(|load| load.flash_busy_share)),
            percent(load(|load| load.spindle_busy_share)),
            format!(
                "{:.0}{}",
                mean(&|node| node.disks.len() as f64),
                paint(WARNING, unhealthy_disks(nodes[0]))
            ),
        ]);
    }
    cells
}

/// Returns text such as ", 1 failed", or nothing if all disks are healthy.
fn unhealthy_disks(node: &NodeReport) -> String {
    let mut states: Vec<_> = node
        .disks
        .iter()
        .filter(|disk| disk.state != DiskState::Active)
        .map(|disk| disk.state.name())
        .collect();
    states.sort_unstable();
    states.chunk_by(|a, b| a == b).map(|alike| format!(", {} {}", alike.len(), alike[0])).collect()
}

fn state(node: &NodeReport) -> String {
    match node.state {
        NodeState::Up if node.maintenance_seconds.is_some() => paint(WARNING, "maintenance"),
        NodeState::Suspect if node.maintenance_seconds.is_some() => paint(WARNING, "away"),
        NodeState::Up if node.draining && node.used_bytes == 0 => paint(WARNING, "drained"),
        NodeState::Up if node.draining => paint(WARNING, "draining"),
        NodeState::Up => paint(GOOD, "up"),
        NodeState::Suspect => paint(WARNING, "suspect"),
        NodeState::Lost => paint(BAD, "lost"),
    }
}

/// All bars are drawn to one scale, so that differences in size can be seen.
fn usage_bar(capacity_bytes: u64, used_bytes: u64, striped_bytes: u64, largest_bytes: u64) -> String {
    let cells = |bytes| (share(bytes, largest_bytes) * BAR_CELLS).round() as usize;
    let length = cells(capacity_bytes).max(1);
    let used = cells(used_bytes).min(length);
    let striped = cells(striped_bytes).min(used);
    paint(USED_SPACE, "█".repeat(used - striped) + &"▓".repeat(striped))
        + &paint(DIM, "░".repeat(length - used))
}
