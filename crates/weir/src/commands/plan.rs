//! `weir plan`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use weir_core::size::Size;
use weir_placement::{Plan, RepairModel};

use crate::terminal::phrase::{count, percent, share, within};
use crate::terminal::{BOLD, Output, Table, paint};

const MAX_NODES: usize = 10_000;

#[derive(clap::Args)]
pub struct Args {
    /// Each node's slow tier, like 48TB, or 10x4TB for ten alike
    #[arg(required = true, value_name = "SIZE|COUNTxSIZE", value_parser = group)]
    nodes: Vec<(u16, Size)>,
}

fn group(text: &str) -> Result<(u16, Size)> {
    let (count, size) = text.split_once('x').unwrap_or(("1", text));
    Ok((count.parse().ok().with_context(|| format!("'{count}' is not a number of nodes"))?, size.parse()?))
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        let each = self.nodes.iter().flat_map(|&(count, size)| std::iter::repeat_n(size.0, count.into()));
        let node_bytes: Vec<_> = each.take(MAX_NODES + 1).collect();
        ensure!((1..=MAX_NODES).contains(&node_bytes.len()), "a plan is for 1 to {MAX_NODES} nodes");
        let plan = Plan::for_sizes(&node_bytes, &RepairModel::default());
        output.show(&plan, || render(&plan))
    }
}

fn render(plan: &Plan) -> String {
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
        let policy = if scheme.contains('+') { scheme.clone() } else { format!("{scheme} copies") };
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
    if bytes < 100_000_000_000 { Size(bytes).to_string() } else { format!("{:.1} TB", bytes as f64 / 1e12) }
}
