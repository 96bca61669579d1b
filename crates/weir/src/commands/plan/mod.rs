//! `weir plan`: what nodes can hold, as given on the command line or as a cluster has them, and what would change that.

mod live;
mod render;

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use weir_admin::Client;
use weir_commands::volumes::Compression;
use weir_core::size::{Size, usual_spindles};
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_core::{Policy, Scheme};
use weir_decisions::space::planned_less_indexes;
use weir_placement::{Availability, NodeSpec, Plan, RepairModel, SchemePlan};

use crate::terminal::Output;

const MAX_NODES: usize = 10_000;

#[derive(clap::Args)]
pub struct Args {
    /// Each node's slow tier, like 48TB, or 10x4TB for ten alike. 4TB@r1 puts it in failure domain r1 [default:
    /// the cluster's nodes]
    #[arg(value_name = "[COUNTx]SIZE[@DOMAIN]", value_parser = Group::parse)]
    nodes: Vec<Group>,
    /// Also show the plan with these nodes added
    #[arg(long, value_name = "[COUNTx]SIZE[@DOMAIN]", value_parser = Group::parse, value_delimiter = ',')]
    add: Vec<Group>,
    /// Also show the plan without this node, or without one of this size
    #[arg(long, value_name = "NAME|SIZE", value_delimiter = ',')]
    retire: Vec<String>,
    /// Which cell to plan for, in a cluster that has several
    #[arg(long, conflicts_with = "nodes")]
    cell: Option<usize>,
}

#[derive(Clone)]
struct Group {
    count: u16,
    size: Size,
    domain: Option<String>,
}

/// A node that is gone keeps its position, so that positions can stand for nodes before and after a change.
#[derive(Clone)]
struct Node {
    name: String,
    spec: NodeSpec,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    now: Forecast,
    /// The forecast after applying `--add` and `--retire`.
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<Forecast>,
    /// What it saves in a live cluster. No other figure counts on it.
    #[serde(skip_serializing_if = "Option::is_none")]
    compression: Option<Compression>,
}

#[derive(Serialize)]
struct Forecast {
    #[serde(flatten)]
    plan: Plan,
    /// For a live cluster, how much new data it would take beside what it holds, by number of copies.
    #[serde(skip_serializing_if = "Option::is_none")]
    free_bytes: Option<BTreeMap<String, u64>>,
    /// Why a live cluster could not do without the retired nodes.
    #[serde(skip_serializing_if = "Option::is_none")]
    refused_because: Option<String>,
}

impl Args {
    pub async fn run(self, client: impl FnOnce() -> Result<Client>, output: Output) -> Result<()> {
        let (nodes, contents) = if self.nodes.is_empty() {
            let client = client().context("give node sizes, or a cluster")?;
            let (nodes, contents) = live::read(&client, self.cell).await?;
            (nodes, Some(contents))
        } else {
            (with_added(Vec::new(), &self.nodes, "n")?, None)
        };
        let forecast = |nodes: &[Node], retired: &[usize]| {
            let mut specs: Vec<NodeSpec> = nodes.iter().map(|node| node.spec.clone()).collect();
            retired.iter().for_each(|&index| specs[index].availability = Availability::Gone);
            let (free_bytes, refused_because) = contents.as_ref().map(|held| held.on(nodes, retired)).unzip();
            Forecast {
                plan: with_indexes(Plan::new(&specs, &RepairModel::default())),
                free_bytes,
                refused_because: refused_because.flatten(),
            }
        };
        let compression = contents.as_ref().and_then(|held| held.compression);
        let mut report = Report { now: forecast(&nodes, &[]), after: None, compression };
        if !self.add.is_empty() || !self.retire.is_empty() {
            let retired = choose(&nodes, &self.retire)?;
            report.after = Some(forecast(&with_added(nodes, &self.add, "new")?, &retired));
        }
        output.show(&report, || render::render(&report))
    }
}

/// Counts what the indexes of cold extents will take as reserve.
fn with_indexes(mut plan: Plan) -> Plan {
    let extent_slots = slot::slots_in(plan.largest_extent_bytes, MAX_EXTENT_SLOTS) as u32;
    for policy in Policy::COPIES.into_iter().filter_map(|copies| Policy::with_usual_stripe(copies).ok()) {
        for scheme in [Scheme::Copies(policy.copies())].into_iter().chain(policy.stripe().map(Scheme::Stripe))
        {
            let Some(SchemePlan { space, .. }) = plan.schemes.get_mut(&scheme.to_string()) else { continue };
            let usable_bytes = planned_less_indexes(extent_slots, policy, scheme, space.usable_bytes);
            space.reserve_bytes += space.usable_bytes.saturating_sub(usable_bytes);
            space.usable_bytes = usable_bytes;
            plan.usable_bytes.insert(scheme.to_string(), usable_bytes);
        }
    }
    plan
}

impl Group {
    fn parse(text: &str) -> Result<Self> {
        let (sizes, domain) =
            text.split_once('@').map_or((text, None), |(sizes, domain)| (sizes, Some(domain.into())));
        let (count, size) = sizes.split_once('x').unwrap_or(("1", sizes));
        let count = count.parse().ok().with_context(|| format!("'{count}' is not a number of nodes"))?;
        Ok(Self { count, size: size.parse()?, domain })
    }
}

fn with_added(mut nodes: Vec<Node>, groups: &[Group], prefix: &str) -> Result<Vec<Node>> {
    let each = groups.iter().flat_map(|group| std::iter::repeat_n(group, group.count.into()));
    nodes.extend(each.take(MAX_NODES + 1).enumerate().map(|(index, group)| {
        let name = format!("{prefix}{index}");
        let spec = NodeSpec {
            capacity_bytes: group.size.0,
            // The leading space keeps this apart from every label that an operator can give.
            domain: group.domain.clone().unwrap_or_else(|| format!(" {name}")),
            spindles: usual_spindles(group.size.0),
            availability: Availability::Accepting,
        };
        Node { name, spec }
    }));
    ensure!((1..=MAX_NODES).contains(&nodes.len()), "a plan is for 1 to {MAX_NODES} nodes");
    Ok(nodes)
}

/// Returns the positions of distinct nodes, each of which is given by its name or by its size.
fn choose(nodes: &[Node], wanted: &[String]) -> Result<Vec<usize>> {
    let mut chosen = Vec::new();
    // Names are matched first, because a size might otherwise take a node that is named later.
    let (sizes, names): (Vec<_>, Vec<_>) = wanted.iter().partition(|text| text.parse::<Size>().is_ok());
    for text in names.into_iter().chain(sizes) {
        let left = || {
            (0..nodes.len())
                .filter(|at| nodes[*at].spec.availability != Availability::Gone && !chosen.contains(at))
        };
        let by_size = || left().find(|&at| text.parse() == Ok(Size(nodes[at].spec.capacity_bytes)));
        match left().find(|&at| nodes[at].name == *text).or_else(by_size) {
            Some(at) => chosen.push(at),
            None => bail!("no node that is left has the name or the size '{text}'"),
        }
    }
    Ok(chosen)
}
