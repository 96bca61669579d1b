//! Divides a cluster's nodes among its cells.
//!
//! Failure domains are assigned in rounds, largest first, and in each round the largest goes to the cell with
//! the least capacity. Every cell then has the same mix of sizes. Balancing bytes alone could leave a very
//! large node in a cell with too few others to hold its stripes or to rebuild it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU16;

use weir_core::CellId;

#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub domain: &'a str,
    pub capacity_bytes: u64,
    /// A node that is in a cell stays there, and the rest of its domain joins it.
    pub cell: Option<CellId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AssignError {
    #[error("failure domain {0} is in two cells")]
    Split(String),
    #[error("there is no cell {0}")]
    NoSuchCell(CellId),
}

/// Returns the cell of each node. No failure domain is split.
pub fn assign_cells(nodes: &[Candidate<'_>], cells: NonZeroU16) -> Result<Vec<CellId>, AssignError> {
    let mut domains = BTreeMap::<&str, (u64, Option<CellId>)>::new();
    for node in nodes {
        let (bytes, cell) = domains.entry(node.domain).or_default();
        *bytes = bytes.saturating_add(node.capacity_bytes);
        match node.cell {
            Some(given) if given.0 >= cells.get() => return Err(AssignError::NoSuchCell(given)),
            Some(given) if *cell.get_or_insert(given) != given => {
                return Err(AssignError::Split(node.domain.into()));
            }
            _ => {}
        }
    }

    let mut largest_first: Vec<_> = domains.into_iter().collect();
    largest_first.sort_by_key(|&(_, (bytes, cell))| (cell.is_none(), Reverse(bytes)));
    let mut cell_totals: Vec<_> = (0..cells.get()).map(|cell| (0_usize, 0_u64, CellId(cell))).collect();
    let mut assigned = BTreeMap::new();
    for (domain, (bytes, cell)) in largest_first {
        let chosen = cell.unwrap_or_else(|| cell_totals.iter().min().expect("there is a cell").2);
        let (count, held_bytes, _) = &mut cell_totals[usize::from(chosen.0)];
        (*count, *held_bytes) = (*count + 1, held_bytes.saturating_add(bytes));
        assigned.insert(domain, chosen);
    }
    Ok(nodes.iter().map(|node| assigned[node.domain]).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign(nodes: &[(String, u64, Option<u16>)], cells: u16) -> Result<Vec<CellId>, AssignError> {
        let candidates = nodes.iter().map(|(domain, bytes, cell)| Candidate {
            domain,
            capacity_bytes: *bytes,
            cell: cell.map(CellId),
        });
        assign_cells(&candidates.collect::<Vec<_>>(), NonZeroU16::new(cells).unwrap())
    }

    #[test]
    fn a_thousand_unequal_nodes_make_cells_that_differ_by_less_than_one_node() {
        let groups = [(328, 48), (63, 32), (109, 24), (94, 16), (125, 12), (125, 8), (156, 4)];
        let sizes = groups.into_iter().flat_map(|(count, size)| std::iter::repeat_n(size, count));
        let nodes: Vec<_> = sizes.enumerate().map(|(index, size)| (index.to_string(), size, None)).collect();
        let mut cells = [(0, 0); 8];
        for (node, cell) in nodes.iter().zip(assign(&nodes, 8).unwrap()) {
            let (count, bytes) = &mut cells[usize::from(cell.0)];
            (*count, *bytes) = (*count + 1, *bytes + node.1);
        }
        assert!(
            cells.iter().all(|&(count, bytes)| count == 125 && bytes.abs_diff(cells[0].1) < 48),
            "{cells:?}"
        );
    }

    #[test]
    fn a_domain_stays_whole_and_a_node_stays_where_it_is() {
        let nodes = [("a", Some(1)), ("b", None), ("a", None), ("b", None)];
        let mut nodes = nodes.map(|(domain, cell)| (domain.to_owned(), 4, cell));
        assert_eq!(assign(&nodes, 2), Ok([1, 0, 1, 0].map(CellId).into()));
        assert_eq!(assign(&nodes, 1), Err(AssignError::NoSuchCell(CellId(1))));
        nodes[2].2 = Some(0);
        assert_eq!(assign(&nodes, 2), Err(AssignError::Split("a".into())));
    }
}
