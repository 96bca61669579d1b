//! The status of a cluster of several cells, with one row for each.

use weir_admin::status::CellStatus;
use weir_core::size::Size;
use weir_wire::types::NodeState;

use crate::terminal::{BAD, BOLD, GOOD, Table, WARNING, paint};

pub fn render(cells: &[CellStatus]) -> String {
    if cells.is_empty() {
        return String::new();
    }
    let mut table = Table::new([
        "cell",
        "state",
        "controller",
        ">nodes up",
        ">volumes",
        ">free, 2 copies",
        ">free, 3 copies",
        ">degraded",
    ]);
    for CellStatus { cell, status, .. } in cells {
        let Some(status) = status else {
            table.row([cell.to_string(), paint(BAD, "no answer")]);
            continue;
        };
        let up = status.nodes.iter().filter(|node| node.state == NodeState::Up).count();
        let state = match status.degraded_bytes {
            0 if up == status.nodes.len() && status.warnings.is_empty() => paint(GOOD, "healthy"),
            0 => paint(WARNING, "needs attention"),
            _ => paint(BAD, "degraded"),
        };
        let facts = [
            cell.to_string(),
            state,
            status.active_controller.clone(),
            format!("{up} of {}", status.nodes.len()),
            status.volumes.to_string(),
        ];
        let sizes = status.free_bytes.values().chain([&status.degraded_bytes]);
        table.row(facts.into_iter().chain(sizes.map(|&bytes| Size(bytes).to_string())));
    }
    let rule = paint(BOLD, "A volume can use only its own cell's space.");
    format!("{table}{rule} The figures below are sums over the cells.\n")
}
