//! Works out how much can really be written, and where the rest of the free space goes.

use serde::{Deserialize, Serialize};
use weir_core::{NodeId, Scheme, Stripe};

use crate::bound::{bound_without_headroom_bytes, water_level};
use crate::headroom::{Headroom, WhatIf, clamp};
use crate::space_map::Account;
use crate::{Availability, NoGain, Reserves, SpaceMap, less_block_maps, stripe_gain};

/// The members' raw free space, if all of it were offered to one scheme. The parts add up to `raw_bytes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    pub raw_bytes: u64,
    /// The user bytes that will be accepted.
    pub usable_bytes: u64,
    /// The further copies or parity of those bytes, and all checksums.
    pub redundancy_bytes: u64,
    /// The space that is kept for overwrites and garbage collection.
    pub reserve_bytes: u64,
    /// The space that is kept to rebuild any one domain.
    pub headroom_bytes: u64,
    /// The space on domains that are so much freer than the rest that an extent's other pieces would find no
    /// room.
    pub stranded_bytes: u64,
}

impl Breakdown {
    /// Counts what block maps will take as reserve.
    pub fn with_block_maps(self) -> Self {
        let usable_bytes = less_block_maps(self.usable_bytes);
        Self { usable_bytes, reserve_bytes: self.reserve_bytes + (self.usable_bytes - usable_bytes), ..self }
    }
}

impl SpaceMap {
    /// A proven ceiling on the data that new extents of `scheme` can hold, which [`Self::place`] reaches.
    /// Reserves are not taken off: see [`Reserves::user_bytes`].
    pub fn free_bytes(&self, scheme: Scheme) -> u64 {
        self.free_bytes_without(&[], scheme)
    }

    /// What [`Self::free_bytes`] would be if these members were lost.
    pub fn free_bytes_without(&self, without: &[NodeId], scheme: Scheme) -> u64 {
        Headroom::new(self, WhatIf { without, ..WhatIf::default() }).offered_bytes(scheme)
    }

    /// Returns [`Self::deficit_bytes`], and for each scheme [`Self::free_bytes`] and what that would be if only the entries of
    /// the nodes' tables counted. They share their searches.
    pub fn deficit_and_levels<const N: usize>(&self, schemes: [Scheme; N]) -> (u64, [(u64, u64); N]) {
        let now = Headroom::now(self);
        let levels =
            |scheme| (now.offered_bytes(scheme), now.free_entry_bytes(scheme).map_or(u64::MAX, clamp));
        (now.deficit_bytes(), schemes.map(levels))
    }

    /// Returns the part of [`Self::free_bytes`] that can be had while the members that take no new pieces go on taking
    /// none. It is None if all take them.
    pub fn reachable_bytes(&self, scheme: Scheme) -> Option<u64> {
        let is_idle = |account: &Account| account.availability != Availability::Accepting;
        let idle = || self.members().filter(|(_, account)| is_idle(account));
        // The level allows for a new extent that has no piece in one domain of a set, but not in two.
        let roomiest = idle().max_by_key(|(_, account)| account.free_bytes())?.1.domain;
        let full = Vec::from_iter(idle().filter(|(_, it)| it.domain != roomiest).map(|(node, _)| node));
        let level = Headroom::new(self, WhatIf { full: &full, ..WhatIf::default() }).free_bytes(scheme);
        let room = |_, account: &Account| match is_idle(account) {
            true => 0,
            false => account.free_bytes().saturating_sub(self.held_back_bytes()),
        };
        let rooms = Vec::from_iter(self.sum_by_domain(room).into_iter().flatten());
        // Nodes are chosen as if the idle ones would take their share later, which strands room if there are several.
        let bound = match full.is_empty() {
            true => bound_without_headroom_bytes(&rooms, scheme),
            false => bytes_however_placed(rooms, scheme),
        };
        Some(clamp(level).min(bound))
    }

    /// Returns what the nodes that accept pieces could take if no room were kept for a rebuild, once each of `taking`
    /// had been given `piece_bytes`. Those count as accepting. Returns None if they are in too few domains for the scheme.
    pub fn bare_room_bytes(&self, scheme: Scheme, taking: &[NodeId], piece_bytes: u64) -> Option<u64> {
        let mut frees = vec![None; self.domain_count()];
        let accepting = self.members().filter(|(node, account)| {
            account.availability == Availability::Accepting || taking.contains(node)
        });
        for (node, account) in accepting {
            let taken_bytes = if taking.contains(&node) { piece_bytes } else { 0 };
            let sum: &mut u64 = frees[account.domain].get_or_insert(0);
            *sum = sum.saturating_add(account.free_bytes().saturating_sub(taken_bytes));
        }
        let frees = Vec::from_iter(frees.into_iter().flatten());
        (frees.len() >= scheme.width()).then(|| bound_without_headroom_bytes(&frees, scheme))
    }

    /// Whether new extents of `scheme` will run out of entries in the nodes' tables while most of the bytes that
    /// they could have are still free.
    pub fn is_short_of_entries(&self, scheme: Scheme) -> bool {
        let headroom = Headroom::now(self);
        headroom.free_bytes(scheme).max(0) * 2
            < headroom.bytes().level(scheme.width()) * scheme.data_pieces() as i128
    }

    /// Returns how much room is missing for the worst rebuild, which is zero while the headroom holds.
    ///
    /// Pieces on nodes that are gone count as if they were rebuilt in the worst places.
    pub fn deficit_bytes(&self) -> u64 {
        Headroom::now(self).deficit_bytes()
    }

    /// Returns the room that the tightest rebuild would leave over. A deficit is exact and negative. Any
    /// other result is between half of the true value and all of it.
    pub fn least_slack_bytes(&self) -> i64 {
        Headroom::now(self).bytes().least_slack().clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    /// Whether headroom is sure to hold again once the largest domain has been lost and rebuilt. If not, that
    /// loss may stop writes, though it loses no data.
    pub fn keeps_headroom_after_largest_loss(&self) -> bool {
        Headroom::new(self, WhatIf { without: &self.largest_domain(), ..WhatIf::default() }).deficit_bytes()
            == 0
    }

    /// Returns the members of the domain with the most capacity.
    pub fn largest_domain(&self) -> Vec<NodeId> {
        let capacities = self.sum_by_domain(|_, account| account.capacity_bytes);
        let largest = (0..capacities.len()).max_by_key(|&domain| capacities[domain]);
        let members = self.members().filter(|(_, account)| Some(account.domain) == largest);
        members.map(|(node, _)| node).collect()
    }

    /// The reserves for the present members.
    pub fn reserves(&self) -> Reserves {
        let smallest = self.members().map(|(_, account)| account.spindle_bytes).min();
        Reserves::new(self.domain_capacities(), smallest.unwrap_or(0))
    }

    /// How many more bytes the present members hold as stripes than as copies.
    pub fn stripe_gain(&self, stripe: Stripe, copies: u8) -> Result<u64, NoGain> {
        stripe_gain(&self.domain_capacities(), stripe, copies)
    }

    pub fn breakdown(&self, scheme: Scheme) -> Breakdown {
        let frees: Vec<u64> =
            self.sum_by_domain(|_, account| account.eventual_free_bytes()).into_iter().flatten().collect();
        let raw_bytes = frees.iter().copied().fold(0, u64::saturating_add);
        let width = scheme.width();
        let reachable = water_level(&frees, 0, width).saturating_mul(width as u64).min(raw_bytes);
        let raw =
            |data: u64| (data / scheme.data_pieces() as u64).saturating_mul(width as u64).min(reachable);

        let reserves = self.reserves();
        let free_bytes = self.free_bytes(scheme);
        let offered = raw(free_bytes.saturating_sub(reserves.growth_bytes(scheme)));
        let usable_bytes = reserves.user_bytes(scheme, free_bytes).min(offered);
        Breakdown {
            raw_bytes,
            usable_bytes,
            redundancy_bytes: offered - usable_bytes,
            reserve_bytes: raw(free_bytes) - offered,
            headroom_bytes: reachable - raw(free_bytes),
            stranded_bytes: raw_bytes - reachable,
        }
    }
}

/// Returns the data that domains with these `rooms` take even if the worst are chosen. Nothing more fits once all but
/// `width - 1` are full, and each extent brings only one piece to each.
fn bytes_however_placed(mut rooms: Vec<u64>, scheme: Scheme) -> u64 {
    rooms.sort_unstable_by(|a, b| b.cmp(a));
    let filled = rooms.iter().skip(scheme.width() - 1).scan(0, |sum, room| {
        *sum += room;
        Some(*sum)
    });
    let levels = filled.zip(1..).map(|(sum, count)| sum / count.min(scheme.width() as u64));
    levels.max().unwrap_or(0) * scheme.data_pieces() as u64
}
