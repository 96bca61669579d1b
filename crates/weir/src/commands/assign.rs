//! `weir assign` divides nodes among cells.

use std::num::NonZeroU16;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use weir_core::CellId;
use weir_core::size::{GIB, Size};
use weir_placement::{Candidate, assign_cells};

use crate::terminal::Output;

#[derive(clap::Args)]
#[command(
    after_help = "Each line of standard input is a node: NAME CAPACITY [DOMAIN [CELL]], like `n7 48TB rack2`.\n\
    The output has the same form, with every cell filled in. To add nodes later, append them to it."
)]
pub struct Args {
    /// How many cells there are. One holds up to about 128 nodes
    #[arg(long)]
    cells: NonZeroU16,
}

#[derive(Serialize)]
struct Row<'a> {
    name: &'a str,
    capacity_bytes: u64,
    domain: &'a str,
    cell: CellId,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        let text = std::io::read_to_string(std::io::stdin()).context("cannot read standard input")?;
        let lines =
            text.trim_start_matches('\u{feff}').lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
        let parsed = lines.map(|(line, number)| parse(line).with_context(|| format!("line {number}")));
        let (names, nodes): (Vec<_>, Vec<_>) = parsed.collect::<Result<_>>()?;
        let assigned = names.into_iter().zip(&nodes).zip(assign_cells(&nodes, self.cells)?);
        let rows: Vec<_> = assigned
            .map(|((name, node), cell)| Row {
                name,
                capacity_bytes: node.capacity_bytes,
                domain: node.domain,
                cell,
            })
            .collect();
        let line = |row: &Row| format!("{} {} {} {}\n", row.name, row.capacity_bytes, row.domain, row.cell);
        output.show(&rows, || rows.iter().map(line).collect())
    }
}

fn parse(line: &str) -> Result<(&str, Candidate<'_>)> {
    let (name, capacity, domain, cell) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [name, capacity] => (name, capacity, name, None),
        [name, capacity, domain] => (name, capacity, domain, None),
        [name, capacity, domain, cell] => (
            name,
            capacity,
            domain,
            Some(cell.parse().ok().with_context(|| format!("'{cell}' is not a cell"))?),
        ),
        _ => bail!("expected NAME CAPACITY [DOMAIN [CELL]]"),
    };
    let Size(capacity_bytes) = capacity.parse()?;
    // The output has whole nodes' sizes in bytes, and a rack may well be called `b` or `g`.
    if capacity_bytes < GIB && format!("{capacity} {domain}").parse::<Size>().is_ok() {
        bail!(
            "write '{capacity} {domain}' without the space, or it is {capacity} bytes in the domain '{domain}'"
        );
    }
    Ok((name, Candidate { domain, capacity_bytes, cell: cell.map(CellId) }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_is_not_taken_for_a_domain() {
        assert!(parse("n0 48 TB").is_err() && parse("n0 48 T 1").is_err());
        for line in ["n0 48TB b", "n0 48000000000000 b 1"] {
            let (_, node) = parse(line).unwrap();
            assert_eq!((node.capacity_bytes, node.domain), (48_000_000_000_000, "b"));
        }
    }
}
