//! `weir assign` divides nodes among cells.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use weir_core::CellId;
use weir_core::size::{GIB, Size};
use weir_placement::{Candidate, assign_cells};

use crate::terminal::Output;

#[derive(clap::Args)]
#[command(
    after_help = "Each line of standard input is a node: NAME CAPACITY [DOMAIN [CELL]], like `n7 48TB rack2`. A comment begins with #.\n\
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
        let (names, nodes) = parse_list(&text)?;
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

fn parse_list(text: &str) -> Result<(Vec<&str>, Vec<Candidate<'_>>)> {
    let (mut names, mut domains) = (BTreeMap::new(), BTreeMap::new());
    let lines =
        text.trim_start_matches('\u{feff}').lines().map(|line| line.split_once('#').map_or(line, |it| it.0));
    let parse_line = |(line, number)| {
        let (name, node) = parse(line).with_context(|| format!("line {number}"))?;
        if let Some(first) = names.insert(name.to_lowercase(), number) {
            bail!("line {number}: '{name}' is on line {first} already");
        }
        let (spelling, first) = *domains.entry(node.domain.to_lowercase()).or_insert((node.domain, number));
        ensure!(
            spelling == node.domain,
            "line {number}: the domain '{}' is written '{spelling}' on line {first}",
            node.domain
        );
        Ok((name, node))
    };
    lines.zip(1usize..).filter(|(line, _)| !line.trim().is_empty()).map(parse_line).collect()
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
    fn a_comment_is_no_node_and_a_name_or_a_domain_is_not_taken_twice() {
        let (names, nodes) =
            parse_list("# 48TB each\n#n0 48TB rack1\nn1 48TB #new\nn2 48TB rack1 # old").unwrap();
        assert_eq!((names, nodes[0].domain), (vec!["n1", "n2"], "n1"));
        for (list, words) in [
            ("n1 48TB a\nn1 48TB b", "on line 1 already"),
            ("n1 48TB rack1\nn2 48TB Rack1", "'rack1' on line 1"),
        ] {
            assert!(parse_list(list).err().unwrap().to_string().contains(words));
        }
    }

    #[test]
    fn a_unit_is_not_taken_for_a_domain() {
        assert!(parse("n0 48 TB").is_err() && parse("n0 48 T 1").is_err());
        for line in ["n0 48TB b", "n0 48000000000000 b 1"] {
            let (_, node) = parse(line).unwrap();
            assert_eq!((node.capacity_bytes, node.domain), (48_000_000_000_000, "b"));
        }
    }
}
