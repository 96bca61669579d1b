//! Whether the extents that have no failure domain to spare fit in narrower schemes. `journal/narrowing.md` has the
//! reasons.
//!
//! If all of them do, their room is kept and they break no headroom, so writes go on. Otherwise the headroom is broken.

use weir_core::{ExtentId, NodeId, Scheme, slot};
use weir_host::Instant;
use weir_placement::{Mode, Narrowing, Nodes};

use super::level::Level;
use super::{Limits, SpaceAccounts};
use crate::context::Context;
use crate::extents::{Extents, slots};
use crate::membership::Membership;
use crate::ownership::Volumes;

impl SpaceAccounts {
    /// Whether a lost piece of such an extent would have no failure domain to go to.
    pub fn is_too_wide(&self, scheme: Scheme) -> bool {
        scheme.width() >= self.domains
    }

    /// Whether a new extent of this scheme would have to be narrowed if the silent nodes were lost. The bound that status has
    /// stated does not allow for that work, so no such stripe is made unless its room is needed.
    pub fn may_become_too_wide(&self, now: Instant, nodes: &Membership, scheme: Scheme) -> bool {
        let silent = nodes.silent(now);
        !silent.is_empty() && scheme.width() >= self.map.domains_without(&silent)
    }

    /// Whether room is kept to narrow all the extents that are too wide.
    pub fn keeps_room_to_narrow(&self) -> bool {
        self.map.narrowing().is_some()
    }

    /// Decides whether room is kept for the `wanted` narrowing. That begins only if overwrites would have theirs too, and
    /// ends only once the room is gone, so that the load of the moment does not turn it on and off.
    pub fn review_narrowing(&mut self, volumes: &Volumes, extents: &Extents, wanted: Option<Narrowing>) {
        let fits = |&wanted: &Narrowing| match self.map.narrowing() {
            Some(kept) if kept.from_width == wanted.from_width => {
                let under_way_bytes = self.returning_bytes(volumes) + extents.open_raw_bytes();
                self.lacking_bytes(volumes, wanted, &[], under_way_bytes, |level| level.gc_bytes) == Some(0)
            }
            _ => self.bytes_lacking_to_narrow(volumes, wanted, &[]) == Some(0),
        };
        let narrowing = wanted.filter(fits);
        if self.map.set_narrowing(narrowing) != narrowing {
            self.note_change(u64::MAX);
        }
    }

    /// Returns how many more free bytes it would take to keep room for a narrowing, if these members were lost. Returns
    /// None if there would be too few failure domains even for copies.
    pub fn bytes_lacking_to_narrow(
        &self,
        volumes: &Volumes,
        narrowing: Narrowing,
        without: &[NodeId],
    ) -> Option<u64> {
        let under_way_bytes = self.returning_bytes(volumes) - volumes.garbage_bytes();
        self.lacking_bytes(volumes, narrowing, without, under_way_bytes, Level::overwrite_floor_bytes)
    }

    fn lacking_bytes(
        &self,
        volumes: &Volumes,
        narrowing: Narrowing,
        without: &[NodeId],
        under_way_bytes: u64,
        floor: fn(&Level) -> u64,
    ) -> Option<u64> {
        volumes.copies_in_use().try_fold(0, |most: u64, copies| {
            let free_bytes = self.map.free_bytes_if_narrowed(narrowing, without, Scheme::Copies(copies))
                + i128::from(under_way_bytes / u64::from(copies));
            let lacking_bytes =
                u64::try_from(i128::from(floor(self.level(copies))) - free_bytes).unwrap_or(0);
            (narrowing.from_width > copies.into()).then_some(most.max(lacking_bytes))
        })
    }

    /// Whether some extents would be too wide if these members were lost, and are sure to fit as copies.
    pub fn could_narrow_without(&self, volumes: &Volumes, extents: &Extents, without: &[NodeId]) -> bool {
        self.sure_narrowing_without(volumes, extents, without).is_some()
    }

    /// Returns the free bytes that the loss of these members would leave, with the room kept that it takes to narrow.
    pub(super) fn free_bytes_after_losing(
        &self,
        volumes: &Volumes,
        extents: &Extents,
        lost: &[NodeId],
        scheme: Scheme,
    ) -> u64 {
        match self.sure_narrowing_without(volumes, extents, lost) {
            Some(narrowing) => {
                u64::try_from(self.map.free_bytes_if_narrowed(narrowing, lost, scheme)).unwrap_or(0)
            }
            None => self.map.free_bytes_without(lost, scheme),
        }
    }

    fn sure_narrowing_without(
        &self,
        volumes: &Volumes,
        extents: &Extents,
        without: &[NodeId],
    ) -> Option<Narrowing> {
        let domains = self.map.domains_without(without);
        let copies = u64::from(volumes.copies_in_use().max().unwrap_or_default());
        let (mut new_raw_bytes, mut old_piece_bytes) = (0, 0);
        for (scheme, totals) in extents.schemes_from_width(domains) {
            new_raw_bytes += totals.piece_bytes * scheme.data_pieces() as u64 * copies;
            old_piece_bytes += if self.keeps_pieces_for_restore() { 0 } else { totals.piece_bytes };
        }
        let mut narrowing = Narrowing::new(domains, new_raw_bytes, old_piece_bytes);
        // That counts on a piece in every domain, but those on the lost members free no room for the others.
        narrowing.growth_bytes += without.iter().map(|&node| self.map.held_from(domains, node)).sum::<u64>();
        (new_raw_bytes > 0 && self.bytes_lacking_to_narrow(volumes, narrowing, without) == Some(0))
            .then_some(narrowing)
    }

    /// Chooses the nodes for an extent's narrower scheme. Where not all fit, it takes no more than new data could, so the
    /// cell is no worse than full when the nodes come back. Copies in every domain have no headroom to keep, and leave what repair does.
    pub fn place_narrowed(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        extents: &Extents,
        id: ExtentId,
        scheme: Scheme,
    ) -> Option<Nodes> {
        let floor =
            if self.keeps_room_to_narrow() { Level::checkpoint_bytes } else { Level::overwrite_floor_bytes };
        let limits = match self.is_too_wide(scheme) {
            true => Limits::in_bare_room(self.bare_room_for_trims(volumes)),
            false => Limits::above(Mode::KeepHeadroom, self.placeable_schemes(volumes, floor)),
        };
        let slots = slots(&extents[&id]);
        self.apart_from_wide_extents(|space| {
            let nodes = space.place_rewrite(cx, extents, &limits, id, scheme, slots).ok()?;
            space
                .unless_under_bare_floor(
                    volumes,
                    &limits,
                    nodes,
                    slot::piece_bytes(scheme.piece_slots(slots)),
                )
                .ok()
        })
    }

    /// Looks at the space as if the extents that are too wide needed neither headroom nor more room.
    pub fn apart_from_wide_extents<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        let kept = self.map.set_narrowing(Some(Narrowing::new(self.domains, 0, 0)));
        let seen = look(self);
        self.map.set_narrowing(kept);
        seen
    }
}
