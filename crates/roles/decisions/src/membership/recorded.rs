//! What saving a change means in a cell that has [recorders](crate::recording).

use weir_core::compat::Added;

use super::witnesses::{Seat, count_domains};
use super::{Membership, Node};
use crate::context::{Context, SaveTicket};

impl Membership {
    pub fn has_recorders(&self) -> bool {
        self.recording.roster().is_some()
    }

    pub fn is_named_and(&self, name: &str, holds: impl Fn(&Node) -> bool) -> bool {
        self.by_name.get(name).is_some_and(|&id| holds(&self[id]))
    }

    /// Whether the recorders for which this holds could save a change, if the cell has any.
    pub(super) fn could_save(&self, holds: impl Fn(&Node) -> bool) -> Option<bool> {
        Some(self.recording.roster()?.is_saved(|name| self.is_named_and(name, &holds)))
    }

    /// Counts the domains of these recorders, and of the nodes that may have come back from maintenance to record again. A node
    /// that has been drained takes no writes.
    pub fn count_unheard_domains(&self, recorders: &[String]) -> usize {
        count_domains(self.all.iter().filter(|node| match node.record.maintenance {
            Some(_) => !self.recording.reports.has_answered(node.name()),
            None => {
                recorders.contains(&node.record.profile.name)
                    && !(node.record.draining && node.pieces.is_empty())
            }
        }))
    }

    pub fn take_new_ticket(&mut self) -> Option<SaveTicket> {
        let is_due = self.has_recorders() && self.handed_over < self.last_ticket;
        is_due.then_some(self.last_ticket).inspect(|&ticket| self.handed_over = ticket)
    }

    pub fn note_saved_by_recorders(&mut self, cx: &mut Context, ticket: SaveTicket) {
        cx.wake_if(ticket > self.saved_by_quorum);
        self.saved_by_quorum = self.saved_by_quorum.max(ticket);
    }

    /// Drops what the records say of witnesses, since nothing keeps that up to date any more.
    pub fn dismiss_witnesses(&mut self, cx: &mut Context) {
        for id in self.ids() {
            let node = self.node_mut(id);
            let had_standing = std::mem::take(&mut node.record.standing) != Added::default();
            (node.seat, node.is_awaited) = (Seat::of(&node.record), false);
            if had_standing {
                self.save_node(cx, id);
            }
        }
    }
}
