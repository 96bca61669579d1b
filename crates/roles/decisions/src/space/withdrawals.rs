//! Whether the cell can do without a node or a disk that an operator wants to drain.

use std::collections::BTreeSet;

use weir_core::size::Size;
use weir_core::{NodeId, Scheme};
use weir_host::Instant;
use weir_placement::{Reserves, SpaceMap};
use weir_wire::{AdminError, refusal};

use super::SpaceAccounts;
use super::shared_trims::with_code;
use crate::membership::{Membership, Withdrawal};
use crate::ownership::Volumes;

/// The cell as a dry run has left it.
pub(super) struct RoomLeft {
    free_bytes_by_copies: Vec<(u8, u64)>,
    reserves: Reserves,
}

impl RoomLeft {
    pub fn in_map(map: &SpaceMap, copies_in_use: impl IntoIterator<Item = u8>) -> Self {
        let free_with = |copies| (copies, map.free_bytes(Scheme::Copies(copies)));
        Self {
            free_bytes_by_copies: copies_in_use.into_iter().map(free_with).collect(),
            reserves: map.reserves(),
        }
    }
}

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
        if nodes[id].takes_pieces() {
            nodes.check_others_take_writes(volumes.copies_in_use(), id)?;
        }
        self.check_can_drain(now, volumes, id)
    }

    fn check_can_shrink(&self, volumes: &Volumes, node: NodeId, bytes: u64) -> Result<(), AdminError> {
        let afterwards = self.map.after_shrinking(node, bytes).map_err(with_code)?;
        self.check_keeps_promises(volumes, node, &RoomLeft::in_map(&afterwards, volumes.copies_in_use()))
    }

    /// The node's pieces cost at most their own size, and as much again in headroom.
    pub(super) fn drain_plainly_keeps_promises(&self, volumes: &Volumes, node: NodeId) -> bool {
        let most_lost_bytes = 2 * self.map.capacity_bytes_of(node);
        let capacities = self.map.domain_capacities_without(&[node]);
        let mut levels = volumes.copies_in_use().map(|copies| self.level_on(volumes, copies, &capacities));
        levels.all(|level| level.free_bytes >= level.promised_floor_bytes().saturating_add(most_lost_bytes))
    }

    /// A node that counts as no room has none to take away.
    pub(super) fn check_keeps_promises(
        &self,
        volumes: &Volumes,
        node: NodeId,
        left: &RoomLeft,
    ) -> Result<(), AdminError> {
        let reserves = left.reserves.clone().with_largest_extent(self.settings.max_piece_slots());
        let short_bytes = |&(copies, free_bytes): &(u8, u64)| {
            let mut level = self.level_on(volumes, copies, reserves.domain_capacities());
            level.set_reserves(&reserves, copies);
            level
                .promised_floor_bytes()
                .saturating_sub(free_bytes + self.sure_bytes(volumes) / u64::from(copies))
        };
        let writable = left.free_bytes_by_copies.iter().filter(|&&(copies, _)| self.domains > copies.into());
        match writable.map(short_bytes).max() {
            Some(bytes @ 1..) if self.map.is_member(node) => Err(refusal!(
                NoSpace,
                "the cell would lack {} of the room that is kept for overwrites, reservations, conversions, flattening and the block maps \
                 of volumes that share blocks with snapshots: delete something, reserve less, or add a node",
                Size(bytes)
            )),
            _ => Ok(()),
        }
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
