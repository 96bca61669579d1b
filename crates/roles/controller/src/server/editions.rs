//! Under which secret each node's copy is sealed, so that an old secret is retired.

use std::cell::RefCell;
use std::collections::BTreeMap;

use weir_decisions::state::ControllerState;
use weir_metastore::CopyEnd;
use weir_wire::recorder::Label;

use super::leader::Leader;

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
}
