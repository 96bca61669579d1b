//! `weir top`: the volumes that are in use, busiest first.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use weir_admin::Client;
use weir_commands::volumes::VolumeReport;
use weir_core::size::Size;
use weir_wire::types::usage::{Caps, Traffic, Usage};

use super::caps::in_words;
use crate::terminal::phrase::{count, percent};
use crate::terminal::{self, BOLD, DIM, Output, Table, WARNING, paint};

/// Gateways report no more often than this.
const REFRESH: Duration = Duration::from_secs(1);
const LEGEND: &str =
    "Latencies are in ms, at the owner. `slow` has the requests of 10 ms or more, and where their time went.";
/// A stage with a smaller share of the slow requests' time is not shown.
const LEAST_SHARE_SHOWN: f64 = 0.15;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    /// Only these volumes, even while they are idle
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    #[arg(long, value_enum, default_value = "ops")]
    sort: Order,
    /// How many volumes the table lists. JSON has them all
    #[arg(long, default_value_t = 20)]
    rows: usize,
    /// Stop after this many samples [default: never on a terminal, otherwise 1]
    #[arg(long, short = 'n', value_name = "COUNT")]
    samples: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    Ops,
    Bytes,
    Latency,
}

#[derive(Serialize)]
struct Row {
    name: String,
    owner: Option<String>,
    size_bytes: u64,
    stored_bytes: u64,
    caps: Caps,
    #[serde(flatten)]
    usage: Usage,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let is_watched = io::stdout().is_terminal();
        for sample in 0..self.samples.unwrap_or(if is_watched { u64::MAX } else { 1 }) {
            if sample > 0 {
                client.host().sleep(REFRESH).await;
            }
            let volumes = client.of_each_cell(Client::volumes_in_cell).await?;
            let volumes = volumes.into_iter().collect::<weir_admin::Result<Vec<_>>>()?.concat();
            let rows = self.choose(&volumes)?;
            if is_watched && !output.json && self.samples != Some(1) {
                terminal::print(CLEAR_SCREEN)?;
            }
            output.show(&rows, || render(&volumes, &rows[..rows.len().min(self.rows)]))?;
        }
        Ok(())
    }

    fn choose(&self, volumes: &[VolumeReport]) -> Result<Vec<Row>> {
        let named = |name: &String| {
            let found = volumes.iter().find(|volume| volume.info.name == *name);
            found.with_context(|| format!("there is no volume '{name}'"))
        };
        let chosen: Vec<_> = match self.names.is_empty() {
            true => volumes.iter().filter(|volume| volume.usage.is_some()).collect(),
            false => self.names.iter().map(named).collect::<Result<_>>()?,
        };
        let row = |volume: &VolumeReport| Row {
            name: volume.info.name.clone(),
            owner: volume.owner.clone(),
            size_bytes: volume.info.size_bytes,
            stored_bytes: volume.stored_bytes,
            caps: volume.info.caps_in_force(),
            usage: volume.usage.unwrap_or_default(),
        };
        let mut rows: Vec<Row> = chosen.into_iter().map(row).collect();
        rows.sort_by(|a, b| self.sort.sort_key(&b.usage).total_cmp(&self.sort.sort_key(&a.usage)));
        Ok(rows)
    }
}

impl Order {
    fn sort_key(self, Usage { reads, writes, .. }: &Usage) -> f32 {
        match self {
            Self::Ops => reads.ops_per_second + writes.ops_per_second,
            Self::Bytes => reads.bytes_per_second + writes.bytes_per_second,
            Self::Latency => reads.p99_ms.max(writes.p99_ms),
        }
    }
}

fn render(volumes: &[VolumeReport], rows: &[Row]) -> String {
    let active = || volumes.iter().filter_map(|volume| volume.usage);
    let total = |of: Order| active().fold(0.0, |sum, usage| sum + of.sort_key(&usage));
    let headline = format!(
        "{} of {} in use: {:.0} op/s, {}/s",
        active().count(),
        count(volumes.len(), "volume"),
        total(Order::Ops),
        Size(total(Order::Bytes) as u64),
    );
    if rows.is_empty() {
        return headline;
    }
    let mut table = Table::new([
        "volume",
        "owner",
        ">stored",
        ">reads/s",
        ">bytes/s",
        ">p50",
        ">p99",
        ">writes/s",
        ">bytes/s",
        ">p50",
        ">p99",
        "slow",
        "caps",
    ]);
    for row in rows {
        let owner = row.owner.clone().unwrap_or_else(|| "-".into());
        let about = [row.name.clone(), owner, Size(row.stored_bytes).to_string()];
        let figures = [row.usage.reads, row.usage.writes].into_iter().flat_map(figures);
        table.row(about.into_iter().chain(figures).chain([slow_requests(&row.usage), caps(row)]));
    }
    format!("{}\n\n{table}{}", paint(BOLD, headline), paint(DIM, LEGEND))
}

fn figures(traffic: Traffic) -> [String; 4] {
    let latency = |ms: f32| if traffic.ops_per_second > 0.0 { format!("{ms:.2}") } else { "-".into() };
    [
        format!("{:.0}", traffic.ops_per_second),
        Size(traffic.bytes_per_second as u64).to_string(),
        latency(traffic.p50_ms),
        latency(traffic.p99_ms),
    ]
}

/// Returns text such as `reads 4.0% (spindle 81%, map 16%)`.
fn slow_requests(usage: &Usage) -> String {
    let describe = |(kind, traffic): (&str, Traffic)| {
        let shares = traffic.slow.shares().into_iter().filter(|&(_, share)| share >= LEAST_SHARE_SHOWN);
        let stages: Vec<_> =
            shares.map(|(stage, share)| format!("{} {}", stage.name(), percent(share))).collect();
        (traffic.slow.count > 0)
            .then(|| format!("{kind} {:.1}% ({})", traffic.slow_share * 100.0, stages.join(", ")))
    };
    [("reads", usage.reads), ("writes", usage.writes)]
        .into_iter()
        .filter_map(describe)
        .collect::<Vec<_>>()
        .join(", ")
}

fn caps(row: &Row) -> String {
    match row.usage.capped_share {
        _ if row.caps == Caps::default() => String::new(),
        0.0 => in_words(row.caps),
        share => paint(WARNING, format_args!("{}: {} wait", in_words(row.caps), percent(share.into()))),
    }
}
