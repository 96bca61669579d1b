//! Prints a plan as tables.

use std::collections::BTreeMap;

use weir_commands::volumes::Compression;
use weir_core::size::{GIB, MIB, Size};
use weir_placement::Plan;

use super::{Forecast, Report};
use crate::terminal::phrase::{count, percent, share, within};
use crate::terminal::{BAD, BOLD, Table, paint};

pub(super) fn render(report: &Report) -> String {
    forecasts(report) + &report.compression.filter(|it| it.saved_bytes > 0).map(savings).unwrap_or_default()
}

fn savings(Compression { plain_bytes, saved_bytes }: Compression) -> String {
    let factor = plain_bytes as f64 / plain_bytes.saturating_sub(saved_bytes).max(1) as f64;
    format!(
        "Compression saves {} of {}. These figures do not count on it: of such data, {factor:.1} times as much fits.\n",
        Size(saved_bytes),
        Size(plain_bytes)
    )
}

fn forecasts(Report { now, after, .. }: &Report) -> String {
    let raw_bytes = after.as_ref().map_or(0, |after| after.plan.raw_bytes).max(now.plan.raw_bytes);
    let unit = Unit::for_raw(raw_bytes);
    let Some(after) = after else { return forecast(now, unit) };
    let refusal = after.refused_because.iter().map(|why| format!("\n{} {why}.\n", paint(BAD.bold(), "!")));
    format!(
        "{} {}\n{} {}\n{}{}",
        paint(BOLD, "Now:"),
        forecast(now, unit),
        paint(BOLD, "After:"),
        forecast(after, unit),
        changes(&now.plan, &after.plan, unit),
        refusal.collect::<String>()
    )
}

fn forecast(Forecast { plan, free_bytes, .. }: &Forecast, unit: Unit) -> String {
    let free = |(copies, &bytes): (&String, &u64)| format!("{} with {copies} copies", unit.show(bytes));
    let free = free_bytes.iter().map(|by_copies| by_copies.iter().map(free).collect::<Vec<_>>().join(" or "));
    capacities(plan, unit)
        + &free.map(|free| format!("Beside what is stored, there is room for {free}.\n")).collect::<String>()
}

fn changes(now: &Plan, after: &Plan, unit: Unit) -> Table {
    let mut table = Table::new(["change", ">can hold", ">stranded", ">worst rebuild"]);
    for ((scheme, old), new) in now.schemes.iter().zip(after.schemes.values()) {
        let has_data = old.space.usable_bytes > 0 && new.space.usable_bytes > 0;
        table.row([
            policy_name(scheme),
            paint(BOLD, difference(old.space.usable_bytes, new.space.usable_bytes, |bytes| unit.show(bytes))),
            difference(old.space.stranded_bytes, new.space.stranded_bytes, |bytes| unit.show(bytes)),
            if has_data {
                difference(old.worst_rebuild_seconds, new.worst_rebuild_seconds, within)
            } else {
                "-".into()
            },
        ]);
    }
    table
}

fn difference(old: u64, new: u64, show: impl Fn(u64) -> String) -> String {
    match show(new.abs_diff(old)) {
        by if by == show(0) => "none".into(),
        by => format!("{}{by}", if new > old { '+' } else { '-' }),
    }
}

fn policy_name(scheme: &str) -> String {
    if scheme.contains('+') { scheme.into() } else { format!("{scheme} copies") }
}

fn capacities(plan: &Plan, unit: Unit) -> String {
    let mut table = Table::new([
        "policy",
        ">can hold",
        ">of raw",
        ">bound",
        ">redundancy",
        ">headroom",
        ">stranded",
        ">reserves",
        ">worst rebuild",
    ]);
    let mut policies_by_remark = BTreeMap::<_, Vec<_>>::new();
    for (scheme, details) in &plan.schemes {
        let policy = policy_name(scheme);
        let space = details.space;
        table.row([
            policy.clone(),
            paint(BOLD, unit.show(space.usable_bytes)),
            percent(share(space.usable_bytes, plan.raw_bytes)),
            unit.show(plan.bound_bytes[scheme]),
            unit.show(space.redundancy_bytes),
            unit.show(space.headroom_bytes),
            unit.show(space.stranded_bytes),
            unit.show(space.reserve_bytes),
            if space.usable_bytes == 0 { "-".into() } else { within(details.worst_rebuild_seconds) },
        ]);
        let stranded = details.stranded_because.iter().map(|why| format!("space is stranded: {why}"));
        let unencoded = details.not_encoded_because.iter().map(|why| format!("data stays as copies: {why}"));
        for remark in stranded.chain(unencoded) {
            policies_by_remark.entry(remark).or_default().push(policy.clone());
        }
    }
    let mut remarks: Vec<_> = policies_by_remark
        .iter()
        .map(|(remark, with)| format!("With {}, {remark}.\n", with.join(" or ")))
        .collect();
    remarks.sort();
    format!(
        "{}, {} raw\n\n{table}\n{}",
        count(plan.nodes, "node"),
        unit.show(plan.raw_bytes),
        remarks.concat()
    )
}

/// The one unit in which all sizes of a report are given, so that they can be compared at a glance.
#[derive(Clone, Copy)]
struct Unit {
    name: &'static str,
    bytes: u64,
    decimals: usize,
}

impl Unit {
    /// Disks are sold in terabytes. Scaled-down ones are given in binary units.
    fn for_raw(raw_bytes: u64) -> Self {
        let units = [("TB", 10u64.pow(12)), ("GiB", GIB), ("MiB", MIB)];
        let (name, bytes) = units.into_iter().find(|&(_, bytes)| raw_bytes >= 2 * bytes).unwrap_or(units[2]);
        Self { name, bytes, decimals: if raw_bytes < 20 * bytes { 2 } else { 1 } }
    }

    fn show(self, bytes: u64) -> String {
        format!("{:.*} {}", self.decimals, bytes as f64 / self.bytes as f64, self.name)
    }
}
