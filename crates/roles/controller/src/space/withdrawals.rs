//! Whether the cell can do without a node or a disk that an operator wants to drain.

use std::collections::BTreeSet;

use weir_core::NodeId;
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::SpaceAccounts;
use crate::membership::{Membership, Withdrawal};
use crate::ownership::Volumes;

impl SpaceAccounts {
    pub fn check_can_withdraw(
        &self,
        now: Instant,
        volumes: &Volumes,
        nodes: &Membership,
        withdrawal: Withdrawal,
    ) -> Result<(), AdminError> {
        match withdrawal {
            Withdrawal::Node(id) => self.check_can_do_without(now, volumes, nodes, id),
            Withdrawal::Spindle(id, bytes) => self.check_can_shrink(volumes, id, bytes),
            Withdrawal::LastFlash(id) => self.can_spare_a_journal(volumes, nodes, id),
        }
    }

    /// Fails unless the other nodes could hold everything, with headroom.
    fn check_can_do_without(
        &self,
        now: Instant,
        volumes: &Volumes,
        nodes: &Membership,
        id: NodeId,
    ) -> Result<(), AdminError> {
        let staying = nodes.iter().filter(|&(other, node)| other != id && node.counts_as_room());
        let domains = staying.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = volumes.copies_in_use().find(|&copies| domains <= copies.into()) {
            let needed = copies + 1;
            return Err(refusal!(
                TooFewFailureDomains,
                "{copies} copies need {needed} failure domains, and {domains} would be left"
            ));
        }
        self.check_can_drain(now, volumes, id)
    }

    /// A node without flash takes no appends. After the losses that a policy survives, a takeover must still find
    /// enough other nodes to bring a log's tail to its full count, or the volume could not even be read.
    fn can_spare_a_journal(
        &self,
        volumes: &Volumes,
        nodes: &Membership,
        id: NodeId,
    ) -> Result<(), AdminError> {
        let Some(copies) = volumes.copies_in_use().map(usize::from).max() else { return Ok(()) };
        let paused = nodes
            .iter()
            .filter(|&(other, node)| {
                other != id && node.counts_as_room() && (!node.takes_pieces() || node.is_unchecked())
            })
            .count();
        let (needed, others) = (2 * copies - 1, self.domains().saturating_sub(paused + 1));
        if others >= needed {
            return Ok(());
        }
        Err(refusal!(
            TooFewFailureDomains,
            "it is the node's only flash, and volumes with {copies} copies need {needed} other failure domains \
             that take writes, where there are {others}. Add the new flash device first"
        ))
    }
}
