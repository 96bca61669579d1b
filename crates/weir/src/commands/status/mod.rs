//! `weir status`: first what needs attention, then where the space goes, then the nodes.

mod cells;
mod credit;
mod nodes;
mod space;

use anyhow::Result;
use weir_admin::Client;
use weir_admin::status::CellStatus;
use weir_commands::admin::Unready;
use weir_commands::status::Status;
use weir_core::size::Size;
use weir_wire::types::NodeState;

use crate::terminal::phrase::{count, percent, share, within};
use crate::terminal::{BAD, BOLD, DIM, GOOD, Output, WARNING, paint};

#[derive(clap::Args, Default)]
pub struct Args {
    /// List every node, however many there are
    #[arg(long)]
    all_nodes: bool,
    /// Also show each node's cache, what the spindles' time goes to, and what could be written without a controller
    #[arg(long)]
    details: bool,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let report = client.cluster_status().await?;
        output.show(&report, || render(&report.status, &report.cells, report.unready.as_ref(), &self))?;
        // A script must not take the sums of some cells for those of all.
        let silence = report.cells.into_iter().find_map(|cell| cell.error);
        silence.map_or(Ok(()), |why| Err(why.context("this leaves out a cell").into()))
    }
}

fn render(status: &Status, cells: &[CellStatus], unready: Option<&Unready>, args: &Args) -> String {
    let sections = [
        summary(status, cells.len(), args.details),
        cells::render(cells),
        space::render(status),
        if args.details { credit::render(status, unready) } else { String::new() },
        nodes::render(&status.nodes, args),
    ];
    sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n")
}

fn summary(status: &Status, cells: usize, details: bool) -> String {
    let up = status.nodes.iter().filter(|node| node.state == NodeState::Up).count();
    let verdict = if status.degraded_bytes > 0 {
        paint(BAD.bold(), "Degraded")
    } else if up < status.nodes.len() || !status.warnings.is_empty() {
        paint(WARNING.bold(), "Needs attention")
    } else {
        paint(GOOD.bold(), "Healthy")
    };
    let extents = if details { format!(" in {}", count(status.extents, "extent")) } else { String::new() };
    let facts = [
        format!("{up} of {} up", count(status.nodes.len(), "node")),
        count(status.gateways.len(), "gateway"),
        count(status.volumes, "volume") + &extents,
        if cells > 1 { count(cells, "cell") } else { format!("controller {}", status.active_controller) },
    ];
    let mut text = format!("{verdict}  {}\n", facts.join(&paint(DIM, " · ")));
    if status.degraded_bytes > 0 {
        let what_is_next = match &status.no_bound_reason {
            Some(reason) => format!("No time can be promised: {reason}."),
            None => format!(
                "If nothing else fails, all is whole in about {}, and certainly within {}.",
                within(status.redundancy_estimate_seconds.unwrap_or(status.redundancy_bound_seconds)),
                within(status.redundancy_bound_seconds)
            ),
        };
        let whole = status.repaired_bytes.saturating_add(status.degraded_bytes);
        text += &format!(
            "\n{}  {} lacks its full redundancy; {} ({}) has been repaired.\n        {what_is_next}\n",
            paint(BOLD, "Repair"),
            Size(status.degraded_bytes),
            Size(status.repaired_bytes),
            percent(share(status.repaired_bytes, whole)),
        );
    }
    if !status.warnings.is_empty() {
        text.push('\n');
        text.extend(
            status.warnings.iter().map(|warning| format!("{} {warning}\n", paint(WARNING.bold(), "!"))),
        );
    }
    let snapshots = status.snapshots;
    if snapshots.count + snapshots.hidden > 0 {
        let hidden = format!(" and {} deleted but still shared", snapshots.hidden);
        text += &format!(
            "\n{}  {}{}, in {} of raw space that volumes may share; {} is held by one snapshot alone.\n",
            paint(BOLD, "Snapshots"),
            snapshots.count,
            if snapshots.hidden > 0 { &hidden } else { "" },
            Size(snapshots.raw_bytes),
            Size(snapshots.frees_raw_bytes),
        );
    }
    if let Some(backups) = status.backups.get().filter(|it| it.shipments + it.schedules > 0) {
        text += &format!(
            "\n{}  {}, {} overdue. {} under way, with {}.\n",
            paint(BOLD, "Backups"),
            count(backups.schedules, "schedule"),
            backups.overdue_schedules,
            count(backups.shipments, "shipment"),
            count(backups.movers, "mover"),
        );
    }
    if let Some(it) = status.mirrors.get().filter(|it| it.mirrors > 0) {
        text += &format!(
            "\n{}  {}, {} of them standbys here, {} overdue. The longest lag is {}.\n",
            paint(BOLD, "Mirrors"),
            it.mirrors,
            it.standbys,
            it.overdue,
            crate::terminal::phrase::age(it.longest_lag_seconds),
        );
    }
    if let Some(it) = status.moves.get().filter(|it| it.leaving + it.draining_cells > 0) {
        let (volumes, cells) = (count(it.leaving, "volume"), count(it.draining_cells, "cell"));
        text += &format!("\n{}  {volumes} under way, {cells} being drained.\n", paint(BOLD, "Moves"));
    }
    if status.deleted.volumes > 0 {
        text += &format!(
            "\n{}  {} can still be brought back, and {} of raw space counts as used until `weir volume purge`.\n",
            paint(BOLD, "Deleted"),
            count(status.deleted.volumes, "volume"),
            Size(status.deleted.raw_bytes),
        );
    }
    if status.converting_bytes > 0 {
        let left = Size(status.converting_bytes);
        text +=
            &format!("\n{}  {left} has yet to get its new copies or stripe.\n", paint(BOLD, "Converting"));
    }
    if let Some(line) = status.encryption.get().and_then(encryption) {
        text += &format!("\n{}  {line}\n", paint(BOLD, "Encryption"));
    }
    if let Some(&bytes) = status.unsorted_bytes.get().filter(|&&bytes| bytes > 0) {
        text += &format!(
            "\n{}  {} of older data has yet to be sorted and compressed.\n",
            paint(BOLD, "Sorting"),
            Size(bytes)
        );
    }
    if let Some(compression) = status.compression.get().filter(|it| it.saved_bytes > 0) {
        text += &format!(
            "\n{}  {} of {} is saved. Free space assumes that new data will not compress.\n",
            paint(BOLD, "Compression"),
            Size(compression.saved_bytes),
            Size(compression.plain_bytes),
        );
    }
    if status.rebalance.gain_bytes > 0 {
        text += &format!(
            "\n{}  {} has been moved to free stranded space; room for up to {} more is to be gained.\n",
            paint(BOLD, "Rebalancing"),
            Size(status.rebalance.moved_bytes),
            Size(status.rebalance.gain_bytes),
        );
    }
    let is_version_known = weir_admin::upgrade::doubt_in(&status.warnings).is_none();
    if let Some(lines) = super::upgrade::under_way(&status.upgrade).filter(|_| is_version_known) {
        text += &format!("\n{}  {}\n", paint(BOLD, "Upgrade"), lines.join("\n         "));
    }
    let scrub = status.scrub;
    if scrub.checked_bytes > 0 && scrub.checked_bytes < scrub.total_bytes {
        text += &format!(
            "\n{}   {} of {} checked; {} found.\n",
            paint(BOLD, "Scrub"),
            Size(scrub.checked_bytes),
            Size(scrub.total_bytes),
            count(scrub.damaged_pieces, "damaged piece"),
        );
    }
    text
}

fn encryption(report: &weir_commands::status::EncryptionReport) -> Option<String> {
    let ids = Vec::from_iter(report.root_keys.iter().map(|key| key.id.as_str())).join(" and ");
    let keys = (!ids.is_empty()).then(|| match report.is_root_key_settled {
        true => format!("The volumes' keys are under root key {ids}."),
        false => format!("The root key is not settled. Keep {ids}, and any before it."),
    });
    let clear = (report.clear_bytes > 0)
        .then(|| format!("{} of older data is still in the clear.", Size(report.clear_bytes)));
    let heirs = report.heirs_of_keys.get().filter(|it| !it.is_empty()).map(|names| {
        format!(
            "The keys of purged volumes remain for clones that have their data, such as {}.",
            names.join(", ")
        )
    });
    Some(Vec::from_iter(keys.into_iter().chain(clear).chain(heirs)).join(" ")).filter(|line| !line.is_empty())
}

#[cfg(test)]
mod tests {
    use weir_commands::status::{NodeReport, SpaceReport};
    use weir_core::compat::Added;
    use weir_core::size::TIB;
    use weir_wire::types::NodeLoad;
    use weir_wire::warning;

    use super::*;

    fn cluster(nodes: u64) -> Status {
        let node = |index: u64| NodeReport {
            name: format!("n{index}"),
            domain: format!("n{index}"),
            state: if index == 5 { NodeState::Lost } else { NodeState::Up },
            draining: false,
            maintenance_seconds: None,
            incarnation: Default::default(),
            spindles: 1,
            capacity_bytes: (4 + index % 50) * TIB,
            used_bytes: 3 * TIB,
            striped_bytes: TIB,
            flash_bytes: TIB / 5,
            disks: Vec::new(),
            load: NodeLoad { reads_per_second: 900.0, flash_hit_ratio: 0.98, ..NodeLoad::default() },
            space: Default::default(),
        };
        let space = SpaceReport { stored_bytes: 24 * TIB, writable_bytes: 9 * TIB, ..SpaceReport::default() };
        Status {
            nodes: (0..nodes).map(node).collect(),
            space: [("2".into(), space), ("3".into(), space)].into(),
            degraded_bytes: 3 * TIB,
            repaired_bytes: TIB,
            credit_bytes: Default::default(),
            unrepairable_bytes: Default::default(),
            redundancy_bound_seconds: 2881,
            ..Status::default()
        }
    }

    fn plain(status: &Status) -> String {
        anstream::adapter::strip_str(&render(status, &[], None, &Args::default())).to_string()
    }

    #[test]
    fn internals_are_shown_only_with_the_details() {
        let status = Status { credit_bytes: Added::always(TIB), ..cluster(8) };
        let unready = Unready { gateways_without_credit: vec!["g7".into()], ..Unready::default() };
        let text = |details| render(&status, &[], Some(&unready), &Args { details, ..Args::default() });
        for internal in ["credit to write 1.0 TiB", "g7", "extents", "promoted/s"] {
            assert!(text(true).contains(internal) && !text(false).contains(internal), "{internal}");
        }
    }

    #[test]
    fn warnings_come_before_what_needs_no_attention() {
        let mut status = Status { warnings: vec![warning!(DiskFailed, "A disk has failed.")], ..cluster(8) };
        status.snapshots.count = 1;
        let text = plain(&status);
        assert!(
            text.split_once("A disk has failed.").is_some_and(|(_, rest)| rest.contains("Snapshots")),
            "{text}"
        );
    }

    #[test]
    fn a_repair_is_shown_with_its_progress_and_a_bound_that_is_not_rounded_down() {
        let text = plain(&cluster(8));
        assert!(text.starts_with("Degraded  7 of 8 nodes up"), "{text}");
        assert!(text.contains("1.0 TiB (25%) has been repaired") && text.contains("within 49m."), "{text}");
    }

    #[test]
    fn a_withdrawn_bound_is_shown_as_its_reason() {
        let text = plain(&Status { no_bound_reason: Some("there is no room".into()), ..cluster(8) });
        assert!(
            text.contains("No time can be promised: there is no room.") && !text.contains("within"),
            "{text}"
        );
    }

    #[test]
    fn a_thousand_nodes_fit_on_a_screen_and_the_lost_one_is_named() {
        let text = plain(&cluster(1000));
        assert!(text.lines().count() < 50 && text.lines().all(|line| line.chars().count() <= 120), "{text}");
        assert!(text.lines().any(|line| line.starts_with("n5 ") && line.contains("lost")), "{text}");
    }
}
