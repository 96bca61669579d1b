//! Under which secret each node's copy is sealed, so that an old secret is retired and a missing one is named.

use std::cell::RefCell;
use std::collections::BTreeMap;

use weir_metastore::CopyEnd;
use weir_wire::recorder::{Label, Recovery};

use super::leader::Leader;
use crate::state::ControllerState;

/// A node has no edition if no secret verifies its label.
#[derive(Default)]
pub struct Editions(RefCell<BTreeMap<String, Option<u64>>>);

impl Leader {
    pub fn note_edition(&self, node: &str, label: Option<&Label>) {
        let (mut editions, present) = (self.editions.0.borrow_mut(), self.seal.edition());
        match label {
            Some(label) => {
                editions.insert(node.into(), CopyEnd::at(label, node, &*self.seal).map(|it| it.edition()))
            }
            None => editions.remove(node),
        };
        let are_all_resealed = |state: &ControllerState| {
            let members = state.recording().members();
            state.is_validated() && members.into_iter().all(|name| editions.get(name) == Some(&Some(present)))
        };
        if self.look(are_all_resealed) {
            self.seal.note_resealed(present);
        }
    }

    /// A copy that cannot be verified counts as none, but starting its node again would not help.
    pub fn explain_wait(&self, recovery: Recovery) -> Recovery {
        let Recovery::WaitingFor(awaited) = &recovery else { return recovery };
        let editions = self.editions.0.borrow();
        let unverified = editions.iter().filter(|(_, edition)| edition.is_none()).map(|(name, _)| name);
        let needed = unverified.filter(|name| awaited.is_empty() || awaited.contains(name));
        let names = Vec::from_iter(
            needed.filter(|name| !self.look(|state| state.left_out().contains(name))).cloned(),
        );
        match names.is_empty() {
            true => recovery,
            false => Recovery::Impossible(format!(
                "{recovery}, but those on {} are sealed under a secret that no controller has. Renew a controller's \
                 credentials, or start one that the cell has had before",
                names.join(", ")
            )),
        }
    }
}
