//! Space for jobs that move or rewrite sealed extents, and whether a stripe would save any.

use std::cmp::Reverse;

use weir_core::{ExtentId, Layout, NodeId, Policy, Scheme, slot};
use weir_host::Instant;
use weir_placement::{Nodes, Refusal, Request, SpaceMap};

use super::Move;
use super::{Limits, SpaceAccounts};
use crate::Config;
use crate::context::Context;
use crate::extents::{Extents, piece_bytes, raw_bytes};
use crate::ownership::Volumes;
use crate::versions::Versions;

/// A smaller extent costs more in seeks and records than its stripe would save.
const MIN_SLOTS: u32 = 32;

/// Why an extent whose turn has come is not being encoded.
pub enum NotStarted {
    /// There is no room for any stripe, or no node is free for another job.
    NoRoom,
    /// Room is tight, and this extent's copies leave more of it than its stripe would.
    NoGain,
}

impl SpaceAccounts {
    /// Whether a move would cost no room. Where several nodes are equally full, no one move gains anything, so that is
    /// enough. If the headroom is broken anyway and trims lack room, it is only the bare room that counts.
    pub fn does_no_harm(
        &mut self,
        now: Instant,
        volumes: &Volumes,
        extents: &Extents,
        id: ExtentId,
        planned: Move,
    ) -> bool {
        let extent = &extents[&id];
        let (before, bytes): (Nodes, _) = (extent.layout.nodes().collect(), piece_bytes(extent));
        let after = before.iter().map(|&node| if node == planned.piece.node { planned.to } else { node });
        let widest = Scheme::Copies(volumes.copies_in_use().max().unwrap_or_default());
        let bare_room = |space_map: &SpaceMap| space_map.bare_room_bytes(widest, &[], 0).unwrap_or(0);
        let trims_lack_room = self.trims_lack_room(volumes);
        let space = |space_map: &SpaceMap| match trims_lack_room {
            true => (Reverse(0), bare_room(space_map)),
            false => (Reverse(space_map.deficit_bytes()), space_map.free_bytes(widest)),
        };

        let space_before = space(&self.map);
        self.map.remove(before.iter().copied(), bytes);
        self.map.add(after.clone(), bytes);
        let space_after = space(&self.map);
        // Until the old piece is deleted, it takes room twice.
        self.map.add_transient(planned.piece.node, bytes);
        let keeps_headroom = self.map.deficit_bytes() == 0;
        self.map.remove_transient(planned.piece.node, bytes);
        self.map.remove(after, bytes);
        self.map.add(before.iter().copied(), bytes);
        space_after >= space_before && (keeps_headroom || self.may_enter_headroom(now, volumes))
    }

    /// Whether the headroom is broken, and the bare room is too little for trims and cleaning to go on.
    pub fn trims_lack_room(&self, volumes: &Volumes) -> bool {
        let widest = Scheme::Copies(volumes.copies_in_use().max().unwrap_or_default());
        self.deficit_bytes > 0
            && self.map.bare_room_bytes(widest, &[], 0).unwrap_or(0) < self.bare_room_for_trims(volumes)
    }

    pub fn evaluate_stripes(&mut self, volumes: &Volumes, versions: &Versions) {
        let verdict =
            |policy: Policy| Some((policy, self.map.stripe_gain(policy.stripe()?, policy.copies()).err()?));
        self.useless_stripes =
            volumes.policies().chain(versions.shared_policies()).filter_map(verdict).collect();
    }

    /// Evaluates the stripe of a policy that no volume may have yet.
    pub fn evaluate_stripe_of(&mut self, policy: Policy) {
        let verdict = policy.stripe().and_then(|stripe| self.map.stripe_gain(stripe, policy.copies()).err());
        self.useless_stripes.extend(verdict.map(|why| (policy, why)));
    }

    /// Returns the stripe that cold data of this length should be written as, if any.
    pub fn stripe_for(&self, cx: &Context, policy: Policy, slots: u32) -> Option<Scheme> {
        let is_worthwhile = slots >= min_striped_slots(&cx.config) && gain_bytes(policy, slots) > 0;
        let stripe = policy.stripe().filter(|_| is_worthwhile && !self.useless_stripes.contains_key(&policy));
        stripe.map(Scheme::Stripe)
    }

    /// Chooses the nodes for pieces that will replace all of an extent's, and will hold `slots` slots between them.
    pub fn place_rewrite(
        &self,
        cx: &mut Context,
        extents: &Extents,
        limits: &Limits,
        id: ExtentId,
        scheme: Scheme,
        slots: u32,
    ) -> Result<Nodes, NotStarted> {
        let extent = &extents[&id];
        let old_nodes: Vec<NodeId> = extent.layout.nodes().collect();
        let request = Request {
            mode: limits.mode,
            protected: &limits.protected,
            ..Request::new(scheme, slot::piece_bytes(scheme.piece_slots(slots)))
        };
        let mut place = |avoid: &[NodeId]| {
            self.map.place_replacing(
                Request { avoid, ..request },
                &old_nodes,
                piece_bytes(extent),
                &mut cx.rng,
            )
        };
        let in_use = Vec::from_iter(limits.protected.iter().map(|it| it.scheme).chain([scheme]));
        match place(&[]) {
            Ok(nodes) => {
                Ok(self.going_round(&self.late_nodes, nodes, request.piece_bytes, &in_use, |late| {
                    place(late).ok()
                }))
            }
            Err(Refusal::UnderFloor) => Err(NotStarted::NoGain),
            Err(_) => Err(NotStarted::NoRoom),
        }
    }

    pub fn reserve_rewrite(&mut self, layout: &Layout, piece_bytes: u64) {
        let raw_bytes = piece_bytes * layout.pieces().len() as u64;
        self.map.add(layout.nodes(), piece_bytes);
        self.building_bytes += raw_bytes;
        self.note_change(raw_bytes);
    }

    pub fn unreserve_rewrite(&mut self, layout: &Layout, piece_bytes: u64) {
        let raw_bytes = piece_bytes * layout.pieces().len() as u64;
        self.map.remove(layout.nodes(), piece_bytes);
        self.building_bytes -= raw_bytes;
        self.note_change(raw_bytes);
    }

    /// On a full cell, any other nodes may be scarcer than those that the extent would leave. Shorter pieces on the
    /// same nodes give every one of them room.
    pub fn place_on_same_nodes(
        &self,
        volumes: &Volumes,
        extents: &Extents,
        policy: Policy,
        id: ExtentId,
        new_slots: u32,
    ) -> Option<(Scheme, Nodes)> {
        let layout = &extents[&id].layout;
        let (same, scheme): (Nodes, _) = (layout.nodes().collect(), layout.scheme());
        let piece_bytes = slot::piece_bytes(scheme.piece_slots(new_slots));
        self.map.admit(&same, piece_bytes, self.encoding_limits(volumes, policy).mode).ok()?;
        Some((scheme, same))
    }
}

/// Returns the raw bytes that a stripe saves over copies.
pub fn gain_bytes(policy: Policy, slots: u32) -> u64 {
    let copied_bytes = raw_bytes(Scheme::Copies(policy.copies()), slots);
    policy.stripe().map_or(0, |stripe| copied_bytes.saturating_sub(raw_bytes(Scheme::Stripe(stripe), slots)))
}

/// Returns the length below which an extent stays as copies.
pub fn min_striped_slots(config: &Config) -> u32 {
    config.max_extent_slots.map_or(MIN_SLOTS, |most| MIN_SLOTS.min(most / 2))
}
