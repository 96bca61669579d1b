//! A plan as tables.

use std::collections::BTreeMap;

use weir_core::size::{KIB, Size};
use weir_placement::Plan;

use super::{Outlook, Report};
use crate::terminal::phrase::{count, percent, share, within};
use crate::terminal::{BAD, BOLD, Table, paint};

pub(super) fn render(Report { now, after }: &Report) -> String {
    let Some(after) = after else { return outlook(now) };
    let refusal = after.refused_because.iter().map(|why| format!("\n{} {why}.\n", paint(BAD.bold(), "!")));
    format!(
        "{} {}\n{} {}\n{}{}",
        paint(BOLD, "Now:"),
        outlook(now),
        paint(BOLD, "After:"),
        outlook(after),
        changes(&now.plan, &after.plan),
        refusal.collect::<String>()
    )
}

fn outlook(Outlook { plan, free_bytes, .. }: &Outlook) -> String {
    let free = |(copies, &bytes): (&String, &u64)| format!("{} with {copies} copies", decimal(bytes));
    let free = free_bytes.iter().map(|by_copies| by_copies.iter().map(free).collect::<Vec<_>>().join(" or "));
    capacities(plan)
        + &free.map(|free| format!("Beside what is stored, there is room for {free}.\n")).collect::<String>()
}

fn changes(now: &Plan, after: &Plan) -> Table {
    let mut table = Table::new(["change", ">can hold", ">stranded", ">worst rebuild"]);
    for ((scheme, old), new) in now.schemes.iter().zip(after.schemes.values()) {
        let has_data = old.space.usable_bytes > 0 && new.space.usable_bytes > 0;
        table.row([
            policy_name(scheme),
            paint(BOLD, difference(old.space.usable_bytes, new.space.usable_bytes, decimal)),
            difference(old.space.stranded_bytes, new.space.stranded_bytes, decimal),
            if has_data {
                difference(old.worst_rebuild_seconds, new.worst_rebuild_seconds, within)
            } else {
                "-".into()
            },
        ]);
    }
    table
}

fn difference(old: u64, new: u64, show: fn(u64) -> String) -> String {
    match show(new.abs_diff(old)) {
        by if by == show(0) => "none".into(),
        by => format!("{}{by}", if new > old { '+' } else { '-' }),
    }
}

fn policy_name(scheme: &str) -> String {
    if scheme.contains('+') { scheme.into() } else { format!("{scheme} copies") }
}

fn capacities(plan: &Plan) -> String {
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
            paint(BOLD, decimal(space.usable_bytes)),
            percent(share(space.usable_bytes, plan.raw_bytes)),
            decimal(plan.bound_bytes[scheme]),
            decimal(space.redundancy_bytes),
            decimal(space.headroom_bytes),
            decimal(space.stranded_bytes),
            decimal(space.reserve_bytes),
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
    format!("{}, {} raw\n\n{table}\n{}", count(plan.nodes, "node"), decimal(plan.raw_bytes), remarks.concat())
}

/// Disks are sold in terabytes. Scaled-down ones are given in binary units.
fn decimal(bytes: u64) -> String {
    // A few bytes are what division by the width leaves over.
    let bytes = if bytes < KIB { 0 } else { bytes };
    if bytes < 100_000_000_000 { Size(bytes).to_string() } else { format!("{:.1} TB", bytes as f64 / 1e12) }
}
