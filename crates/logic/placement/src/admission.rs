//! Chooses the nodes for a new extent, and checks that the choice leaves room to rebuild.

use std::cmp::Reverse;

use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_core::size::Size;
use weir_core::{NodeId, Scheme};

use crate::draw::Candidates;
use crate::headroom::{Headroom, WhatIf};
use crate::{Availability, Mode, Nodes, ProtectedScheme, Request, SpaceMap};

/// After this many random draws that would waste space, the domains with the most free space are taken.
const MAX_DRAWS: usize = 8;

/// A domain's share of writes is capped by its spindles until less than one part in this many of the capacity
/// is usable.
const AMPLE_ONE_IN: i128 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Only more nodes help.
    #[error("{needed} failure domains are needed, and the cluster has {members}")]
    TooFewDomains { needed: usize, members: usize },
    /// There are enough members, but some are paused or avoided, so it is worth waiting.
    #[error("{needed} failure domains are needed, and only {available} take new data just now")]
    TooFewAvailable { needed: usize, available: usize },
    #[error("{needed} failure domains with room are needed, and only {with_room} have any")]
    NoRoom { needed: usize, with_room: usize },
    #[error("there would be {} too little room to rebuild after a failure", Size(*short_bytes))]
    NoHeadroom { short_bytes: u64 },
    #[error("it would take room that is kept in reserve")]
    UnderFloor,
}

impl SpaceMap {
    /// Chooses the nodes for a new extent, in random order. It changes nothing, so follow it with
    /// [`Self::add`].
    pub fn place(&self, request: Request, rng: &mut impl Rng) -> Result<Nodes, Refusal> {
        self.choose(request, None, rng)
    }

    /// Chooses the nodes for a stripe that will replace the copies on `old_nodes`, which are in the space
    /// map.
    ///
    /// Headroom holds while the new pieces are transient bytes, after the switch when the old ones are, and so
    /// also once those are deleted. To keep later admissions from using the room that the switch needs,
    /// [`Self::add`] the stripe at once instead of counting it as transient.
    pub fn place_replacing(
        &self,
        request: Request,
        old_nodes: &[NodeId],
        old_piece_bytes: u64,
        rng: &mut impl Rng,
    ) -> Result<Nodes, Refusal> {
        self.choose(request, Some((old_nodes, old_piece_bytes)), rng)
    }

    /// Whether a new extent may go on exactly these nodes.
    pub fn admit(&self, nodes: &[NodeId], piece_bytes: u64, mode: Mode) -> Result<(), Refusal> {
        self.admit_change(
            &Headroom::new(self, WhatIf { taking: nodes, piece_bytes, ..WhatIf::default() }),
            mode,
        )
    }

    /// Returns a key for comparing placements. The greater leaves more of the headroom, and then more room
    /// for any of `schemes`.
    pub fn room_after(&self, nodes: &[NodeId], piece_bytes: u64, schemes: &[Scheme]) -> impl Ord + use<> {
        let after = Headroom::new(self, WhatIf { taking: nodes, piece_bytes, ..WhatIf::default() });
        (Reverse(after.deficit_bytes()), schemes.iter().map(|&scheme| after.free_bytes(scheme)).min())
    }

    fn admit_change(&self, after: &Headroom, mode: Mode) -> Result<(), Refusal> {
        let change @ WhatIf { taking, piece_bytes, .. } = after.change;
        let needed = taking.len();
        let count = |bytes| {
            (0..needed).filter(|&at| self.can_take_in(mode, taking[at], bytes, &taking[..at])).count()
        };
        match (count(0), count(piece_bytes)) {
            (available, _) if available < needed => {
                return Err(Refusal::TooFewAvailable { needed, available });
            }
            (_, with_room) if with_room < needed => return Err(Refusal::NoRoom { needed, with_room }),
            _ if mode != Mode::KeepHeadroom => return Ok(()),
            _ => {}
        }
        let before_switch = change.retired.map(|_| WhatIf { transient: true, retired: None, ..change });
        let short_before = before_switch.map_or(0, |stage| Headroom::new(self, stage).deficit_bytes());
        match short_before.max(after.deficit_bytes()) {
            0 => Ok(()),
            short_bytes => Err(Refusal::NoHeadroom { short_bytes }),
        }
    }

    fn check_floors(
        &self,
        now: &Headroom,
        after: &Headroom,
        protected: &[ProtectedScheme],
    ) -> Result<(), Refusal> {
        let deleted = Headroom::new(self, WhatIf { deleted: true, ..after.change });
        let is_breached = |&ProtectedScheme { scheme, floor_bytes }: &ProtectedScheme| {
            let free_bytes = match after.change.retired {
                Some(_) => deleted.free_bytes(scheme),
                None => after.free_bytes(scheme),
            };
            free_bytes < floor_bytes.into() && free_bytes < now.free_bytes(scheme)
        };
        if protected.iter().any(is_breached) { Err(Refusal::UnderFloor) } else { Ok(()) }
    }

    fn choose(
        &self,
        request: Request,
        retired: Option<(&[NodeId], u64)>,
        rng: &mut impl Rng,
    ) -> Result<Nodes, Refusal> {
        let Request { scheme, piece_bytes, mode, protected, .. } = request;
        let width = scheme.width();
        let candidates = Candidates::new(self, request);
        self.check_domains(request, candidates.len())?;

        let base = WhatIf { piece_bytes, retired, ..WhatIf::default() };
        let others =
            protected.iter().map(|protected| protected.scheme.width()).filter(|&other| other != width);
        let widths: SmallVec<[usize; 3]> = [width].into_iter().chain(others).collect();
        let now = Headroom::now(self);
        let admit = |after: &Headroom| {
            self.admit_change(after, mode).and_then(|()| self.check_floors(&now, after, protected))
        };

        let plain = candidates.freest();
        let after_plain = Headroom::new(self, WhatIf { taking: &plain, ..base });
        let sparing = self
            .sparing_stripes(request, &candidates, &after_plain)
            .filter(|taking| admit(&Headroom::new(self, WhatIf { taking, ..base })).is_ok());
        let (freest, after_freest) = match &sparing {
            Some(taking) => (taking, Headroom::new(self, WhatIf { taking, ..base })),
            None => (&plain, after_plain),
        };
        let capacity: i128 = self.members().map(|(_, account)| i128::from(account.capacity_bytes)).sum();
        let shares =
            candidates.shares(after_freest.bytes().level(width) * width as i128 * AMPLE_ONE_IN > capacity);

        let mut wasteful = Vec::new();
        let mut draws = (0..MAX_DRAWS).map_while(|_| candidates.draw(&shares, rng));
        let drawn = draws.find(|nodes| {
            let after = Headroom::new(self, WhatIf { taking: nodes, ..base });
            if widths.iter().any(|&width| after.bytes().level(width) < after_freest.bytes().level(width)) {
                wasteful.push(nodes.clone());
                return false;
            }
            admit(&after).is_ok()
        });
        let mut nodes = match drawn.map_or_else(|| admit(&after_freest).map(|()| freest.clone()), Ok) {
            Ok(nodes) => nodes,
            // On a nearly full cluster, the freest domains may be just those that too many extents already
            // share.
            Err(refusal) => {
                // Nodes that return after a repair are the freest, and yet wider extents may need all their room for a rebuild.
                let are_needed = matches!(refusal, Refusal::NoHeadroom { .. })
                    && now.deficit_bytes() == 0
                    && now.bytes().level(width) >= piece_bytes.into();
                let most_left_out = if are_needed { MAX_DRAWS } else { 0 };
                wasteful
                    .into_iter()
                    .chain((1..=most_left_out).map_while(|left_out| candidates.freest_but(left_out)))
                    .find(|taking| admit(&Headroom::new(self, WhatIf { taking, ..base })).is_ok())
                    .ok_or(refusal)?
            }
        };
        nodes.shuffle(rng);
        Ok(nodes)
    }

    /// Where most stripes share the same domains, the others are the freest and yet have no room to spare: it is all that those
    /// stripes can be rebuilt on. Returns a choice among the shared domains, if that leaves the scarcest scheme more room.
    fn sparing_stripes(&self, request: Request, candidates: &Candidates, after: &Headroom) -> Option<Nodes> {
        let schemes = || request.protected.iter().map(|it| it.scheme);
        let scarcest = schemes().min_by_key(|&it| after.free_bytes(it)).filter(|it| it.data_pieces() > 1)?;
        let taking = candidates.freest_within(&after.bytes().tightest(scarcest.width()));
        let other = Headroom::new(self, WhatIf { taking: &taking, ..after.change });
        let is_better = schemes().all(|it| other.free_bytes(it) > after.free_bytes(scarcest));
        is_better.then(|| taking.clone())
    }

    /// Tells apart the reasons for having too few domains to choose from.
    fn check_domains(&self, request: Request, with_room: usize) -> Result<(), Refusal> {
        let width = request.scheme.width();
        let needed = width + usize::from(request.mode == Mode::KeepHeadroom);
        if with_room >= needed {
            return Ok(());
        }
        let available = self.sum_by_domain(|node, account| {
            u64::from(account.availability == Availability::Accepting && !request.avoid.contains(&node))
        });
        let members = available.iter().flatten().count();
        let available = available.iter().flatten().filter(|&&nodes| nodes > 0).count();
        if members < needed {
            Err(Refusal::TooFewDomains { needed, members })
        } else if available < width {
            Err(Refusal::TooFewAvailable { needed: width, available })
        } else if with_room < width {
            Err(Refusal::NoRoom { needed: width, with_room })
        } else {
            Ok(())
        }
    }
}
