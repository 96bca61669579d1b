//! Finds a node in a status, and says why a name is not found.

use weir_commands::status::{NodeReport, Status};
use weir_wire::{AdminError, WarningCode, refusal};

use crate::Result;

pub fn find_node<'a>(status: &'a Status, name: &str) -> Result<&'a NodeReport> {
    let found = status.nodes.iter().find(|node| node.name == name);
    found.ok_or_else(|| unknown_node([status], name))
}

/// A store that is not trusted may have lost the node, and a recovery may bring back one whose forgetting is not saved.
pub(crate) fn unknown_node<'a>(statuses: impl IntoIterator<Item = &'a Status>, name: &str) -> AdminError {
    let doubts = [
        WarningCode::StoreRecovering,
        WarningCode::StoreRolledBack,
        WarningCode::WrongStore,
        WarningCode::StoreUnvalidated,
        WarningCode::ChangesUnsaved,
    ];
    match statuses.into_iter().flat_map(|status| &status.warnings).find(|it| doubts.contains(&it.code)) {
        Some(why) => refusal!(StoreRefused, "{why}"),
        None => refusal!(NoSuchNode, "there is no node '{name}'").node(name),
    }
}

pub(crate) fn no_such_volume(name: &str) -> AdminError {
    refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name)
}

#[cfg(test)]
mod tests {
    use weir_wire::{ErrorCode, warning};

    use super::*;

    #[test]
    fn a_status_that_is_not_saved_denies_no_node() {
        let unsaved =
            Status { warnings: vec![warning!(ChangesUnsaved, "Nothing is saved.")], ..Status::default() };
        let code_in = |status: &Status| find_node(status, "n0").unwrap_err().code;
        assert_eq!(code_in(&Status::default()), ErrorCode::NoSuchNode);
        assert_eq!(code_in(&unsaved), ErrorCode::StoreRefused);
    }
}
