//! Placing a new extent: how large it may be, out of which reserve, and where it goes.

use rand::seq::IndexedRandom;
use weir_core::slot::SLOT_BYTES;
use weir_core::{ExtentNumber, Layout, NodeId, Piece, Policy, Scheme, slot};
use weir_placement::{Nodes, Refusal, Request};
use weir_wire::control::runs::OpenOutput;
use weir_wire::control::{Grade, Open, Purpose, WriteAdmission};
use weir_wire::types::{Extent, ExtentState, Origin};

use super::{Limits, SpaceAccounts};
use crate::context::Context;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::Volumes;

/// Where a caller's nodes cannot all be avoided, up to this many of them are tried, one more each time.
const MAX_WORST_AVOIDED: usize = 8;
/// Work that is cut into shorter outputs may take more room for their indexes than it frees.
const WORTHWHILE_OUTPUT_SLOTS: u32 = 48;
/// Extents shrink with the room that is left, down to this. Only those in the last reserve are smaller.
const MIN_SLOTS: u32 = 16;
/// Out of the GC reserve, a checkpoint or trim gets the size that it asks for up to this, and otherwise [`MIN_SLOTS`].
const SMALL_WISH_SLOTS: u32 = 64;
/// A checkpoint's index and the repeats of its summary follow the pages that are waiting.
const END_OF_CHECKPOINT_SLOTS: u32 = 4;
const QUIET_WAITING_SLOTS: u32 = 8;
/// With less flash than this many pieces, a node's journal cannot take two of them, and a busy log waits for its spindles.
const FLASH_PER_BUSY_PIECE: u64 = 16;

struct Placement {
    scheme: Scheme,
    slots: u32,
    nodes: Nodes,
}

impl Placement {
    fn piece_bytes(&self) -> u64 {
        slot::piece_bytes(self.scheme.piece_slots(self.slots))
    }
}

/// What is asked of a new extent. An output is placed as a cleaner's extent is.
pub(super) struct Wish<'a> {
    pub open: &'a Open,
    pub policy: Policy,
    /// No smaller extent is of any use.
    pub least_slots: u32,
}

fn least_grade(purpose: Purpose) -> Grade {
    match purpose {
        Purpose::Growth | Purpose::CopyingOut => Grade::NewBlocks,
        Purpose::Writes => Grade::Overwrites,
        Purpose::Trims => Grade::Trims,
        Purpose::Gc | Purpose::Cleaning { .. } => Grade::Gc,
    }
}

fn with_less_flash(nodes: &Membership, bytes: u64) -> Vec<NodeId> {
    nodes.iter().filter(|(_, node)| node.record.profile.flash_bytes < bytes).map(|(id, _)| id).collect()
}

fn mean_flash_bytes(nodes: &Membership) -> u64 {
    let bytes: u64 = nodes.iter().map(|(_, node)| node.record.profile.flash_bytes).sum();
    bytes / nodes.iter().count().max(1) as u64
}

impl SpaceAccounts {
    /// Chooses the size and the nodes of a new extent, and says which writes it may take, or why it must wait.
    pub fn allocate(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        policy: Policy,
        open: &Open,
    ) -> Result<(Extent, Grade), Refusal> {
        let grade = self.grade(volumes, policy, open);
        let Some(allowed) = self.allowed_slots(volumes, policy, grade, open) else {
            self.await_turn(cx.now, open);
            return Err(Refusal::UnderFloor);
        };
        if !self.take_turn(cx.now, volumes, open) {
            return Err(Refusal::UnderFloor);
        }
        let wish = Wish { open, policy, least_slots: 1 };
        let (placement, grade) = match self.find_placement(cx, nodes, volumes, allowed, &wish) {
            Ok(placement) => (placement, grade),
            Err(why) => (
                self.place_in_last_reserve(cx, nodes, volumes, extents, allowed, &wish).ok_or(why)?,
                Grade::Gc,
            ),
        };
        let origin = match open.purpose {
            Purpose::Cleaning { .. } | Purpose::CopyingOut => Origin::Cleaner,
            _ => Origin::Log,
        };
        let extent = self.new_extent(nodes, open.number, origin, placement);
        self.note_opening(&volumes[open.volume]);
        // A quiet writer is served even while the others wait.
        if grade >= Grade::Overwrites && open.purpose == Purpose::Writes && open.slots > SMALL_WISH_SLOTS {
            self.note_room_for_writer(cx.now);
        }
        self.note_placed(cx.now, policy, open.purpose, grade);
        Ok((extent, grade.max(least_grade(open.purpose))))
    }

    /// Chooses the size and the nodes of an output, out of the cleaners' reserve, or says why it must wait.
    ///
    /// Sources are freed only once they have been passed. So where room is short, what fits one output gets all of it or waits.
    /// One that `can_wait` is never cut short, and stays out of the last reserve.
    pub fn allocate_output(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        policy: Policy,
        (number, call, can_wait): (ExtentNumber, &OpenOutput, bool),
    ) -> Result<Extent, Refusal> {
        let least_slots = call.least_slots;
        let slots = call.slots.min(self.settings.max_output_slots(policy)).max(least_slots);
        let worthwhile_slots = WORTHWHILE_OUTPUT_SLOTS.clamp(least_slots, slots);
        let open = Open {
            volume: call.volume,
            epoch: call.epoch,
            number,
            purpose: Purpose::Cleaning { cold: true },
            slots,
            waiting_slots: match call.slots == slots {
                true => slots,
                false => {
                    self.merge_room_slots(volumes, policy).clamp(worthwhile_slots.into(), slots.into()) as u32
                }
            },
            avoid: call.avoid.clone(),
            lagging: Vec::new(),
            apart_from: Default::default(),
            checkpoint_slots: Default::default(),
            notes: Default::default(),
            garbage: call.garbage,
        };
        let allowed = self.allowed_slots(volumes, policy, Grade::Gc, &open).ok_or(Refusal::UnderFloor)?;
        let wish = Wish { open: &open, policy, least_slots: worthwhile_slots };
        let is_whole =
            |it: &Placement| it.slots >= open.waiting_slots || matches!(it.scheme, Scheme::Copies(_));
        let placement = self
            .find_placement(cx, nodes, volumes, allowed, &wish)
            .and_then(|it| if !can_wait || is_whole(&it) { Ok(it) } else { Err(Refusal::UnderFloor) });
        let mut placement = placement.or_else(|why| {
            if can_wait {
                return Err(why);
            }
            let is_any_use = self.stands_still(cx.now, extents, policy.copies());
            let wish =
                Wish { least_slots: if is_any_use { least_slots } else { open.waiting_slots }, ..wish };
            self.place_in_last_reserve(cx, nodes, volumes, extents, allowed, &wish).ok_or(why)
        })?;
        self.note_placed(cx.now, policy, open.purpose, Grade::Gc);
        match &mut placement.scheme {
            Scheme::Stripe(stripe) => *stripe = stripe.in_long_units(call.gate),
            Scheme::Copies(_) => {
                self.are_stripes_scarce |= self.stripe_for(cx, policy, placement.slots).is_some()
            }
        }
        Ok(self.new_extent(nodes, number, Origin::Cold(call.gate), placement))
    }

    fn new_extent(
        &mut self,
        nodes: &Membership,
        number: ExtentNumber,
        origin: Origin,
        placement: Placement,
    ) -> Extent {
        let incarnations = placement.nodes.iter().map(|&node| nodes[node].record.incarnation).collect();
        Extent {
            number,
            origin,
            state: ExtentState::Open { capacity_slots: placement.slots, incarnations },
            version: 0,
            layout: self.new_layout(placement.scheme, &placement.nodes),
            squeezed_from: None,
            key: Default::default(),
            bitmap_signature: Default::default(),
            losses: Default::default(),
            sealed_at: Default::default(),
            has_twin: Default::default(),
            rectangle: Default::default(),
            cold: Default::default(),
            repeats: Default::default(),
        }
    }

    /// Returns the grade for a repeated call. If the extent may have come out of the last reserve, it takes no more
    /// than it was asked for.
    pub fn grade_of_repeat(&self, volumes: &Volumes, policy: Policy, open: &Open) -> Grade {
        let grade = Some(self.grade(volumes, policy, open)).filter(|&grade| grade > Grade::Trims);
        grade.unwrap_or(Grade::Gc).max(least_grade(open.purpose))
    }

    /// Returns the best grade that a new log extent could have, unless it comes out of the last reserve.
    fn grade(&self, volumes: &Volumes, policy: Policy, open: &Open) -> Grade {
        let level = self.level(policy.copies());
        // While busy writers wait for the cleaners, a quiet one need not queue with them.
        let is_quiet = open.slots <= SMALL_WISH_SLOTS && open.waiting_slots <= QUIET_WAITING_SLOTS;
        let floor_bytes = level.gc_bytes - if is_quiet { level.gc_bytes / 8 } else { 0 };
        let is_flattening =
            open.purpose == Purpose::CopyingOut && volumes[open.volume].record.info.is_flattening;
        match level.write_admission {
            _ if level.free_bytes_for_writers() <= floor_bytes
                || self.is_held_up_by_swelling(open.volume) =>
            {
                Grade::Trims
            }
            WriteAdmission::Everything => Grade::NewBlocks,
            _ if self.may_draw_on_reservation(volumes, open.volume) => Grade::NewBlocks,
            WriteAdmission::Overwrites if is_flattening => Grade::NewBlocks,
            WriteAdmission::Overwrites => Grade::Overwrites,
            WriteAdmission::Paused | WriteAdmission::Nothing => Grade::Trims,
        }
    }

    pub(super) fn level_allows(&self, volumes: &Volumes, open: &Open) -> bool {
        let policy = volumes[open.volume].record.info.policy;
        self.allowed_slots(volumes, policy, self.grade(volumes, policy, open), open).is_some()
    }

    fn allowed_slots(&self, volumes: &Volumes, policy: Policy, grade: Grade, open: &Open) -> Option<u32> {
        let level = self.level(policy.copies()).for_opening(open);
        let wish = open.slots.min(match open.purpose {
            _ if open.number.is_cold() => open.slots,
            // A gateway that knows nothing of crowding asks for all of its survivors, and expects a largest extent.
            Purpose::Cleaning { .. } if self.summary.crowding.get().is_some() => {
                self.settings.max_cleaned_slots()
            }
            _ => self.settings.max_extent_slots,
        });
        let part_of = |bytes: u64, parts: u64| {
            (bytes / parts / SLOT_BYTES as u64).max(MIN_SLOTS.into()).min(wish.into()) as u32
        };
        match (open.purpose, grade) {
            (Purpose::Cleaning { .. }, _) if self.is_broken(policy) => Some(wish),
            (Purpose::Cleaning { .. }, _) => {
                let slots = part_of(level.free_bytes.saturating_sub(level.checkpoint_bytes()), 2);
                Some(slots.max(open.waiting_slots.min(wish)))
            }
            _ if grade < least_grade(open.purpose) => None,
            (Purpose::Writes, Grade::Overwrites) if self.would_hoard_reserved_room(volumes, open) => None,
            (Purpose::CopyingOut, _) => {
                let spare_bytes = self.room_to_copy_out(volumes, &volumes[open.volume]);
                (spare_bytes >= slot::bytes_of(MIN_SLOTS)).then(|| part_of(spare_bytes, 2))
            }
            (_, Grade::Trims) => Some(if wish <= SMALL_WISH_SLOTS { wish } else { MIN_SLOTS }),
            // If every volume opened one now, they would take no more than what is there for them.
            _ => {
                let writers = volumes.heads() as u64;
                // The share does not shrink when the cleaners are behind, since data would stay in those small extents
                // for good.
                let share_bytes = level.free_bytes.max(level.growth_bytes) - level.gc_bytes;
                Some(part_of(share_bytes, writers + 2).max(open.waiting_slots.min(wish)))
            }
        }
    }

    /// Looks for a placement. If there is none, it gives up the nodes to avoid, then the stripe, and then the size.
    fn find_placement(
        &self,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        most_slots: u32,
        wish @ &Wish { open, policy, least_slots }: &Wish,
    ) -> Result<Placement, Refusal> {
        let limits = self.common_limits(volumes, policy, open.purpose);
        // Only the holder of the last reserve can count on another extent for the rest of a victim.
        let is_for_a_victim = matches!(open.purpose, Purpose::Cleaning { .. })
            && self.is_tight()
            && (open.number.is_cold() || !self.is_broken(policy));
        let least_slots = if is_for_a_victim { open.waiting_slots } else { least_slots }.max(MIN_SLOTS);
        match self.best_placement(cx, nodes, volumes, most_slots, wish, &limits) {
            Err(_) if most_slots > least_slots => {
                self.best_placement(cx, nodes, volumes, least_slots, wish, &limits)
            }
            placed => placed,
        }
    }

    /// In the last reserve, any size is better than none.
    fn place_in_last_reserve(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        most_slots: u32,
        wish @ &Wish { open, policy, least_slots }: &Wish,
    ) -> Option<Placement> {
        // Room that a checkpoint leaves over would stay with its volume, when the reserve has passed to the next.
        let most_slots = match open.purpose {
            Purpose::Gc => most_slots.min(open.waiting_slots.saturating_add(END_OF_CHECKPOINT_SLOTS)),
            _ => most_slots,
        };
        let smaller = |&slots: &u32| {
            (slots > least_slots).then_some(if slots > open.waiting_slots {
                open.waiting_slots.max(slots / 2)
            } else {
                least_slots.max(slots / 2)
            })
        };
        let sizes = std::iter::successors(Some(most_slots), smaller);
        let placement = self
            .last_reserve_limits(cx.now, nodes, volumes, extents, policy, open)
            .iter()
            .find_map(|limits| {
                sizes
                    .clone()
                    .find_map(|slots| self.best_placement(cx, nodes, volumes, slots, wish, limits).ok())
            })?;
        self.grant_reserve(cx.now, volumes, open.volume);
        Some(placement)
    }

    /// Cold data goes into a stripe, unless room is tight and copies would leave more of it.
    fn best_placement(
        &self,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        slots: u32,
        wish @ &Wish { open, policy, .. }: &Wish,
        limits: &Limits,
    ) -> Result<Placement, Refusal> {
        let is_cold = matches!(open.purpose, Purpose::Cleaning { cold } if cold || self.is_tight())
            || open.purpose == Purpose::CopyingOut;
        let stripe = self.stripe_for(cx, policy, slots).filter(|&stripe| {
            is_cold && (self.is_tight() || !self.may_become_too_wide(cx.now, nodes, stripe))
        });
        let striped = stripe.and_then(|stripe| {
            // The padding takes its room anyway, and a victim's garbage that became padding would never come back.
            let with_padding = slots.next_multiple_of(stripe.data_pieces() as u32).min(open.slots);
            self.place(cx, (nodes, volumes), stripe, slots.max(with_padding), open, limits).ok()
        });
        let striped = match striped {
            Some(striped) if !self.is_tight() => return Ok(striped),
            striped => striped,
        };
        let mut copied =
            self.place(cx, (nodes, volumes), Scheme::Copies(policy.copies()), slots, open, limits);
        copied.iter_mut().for_each(|placement| self.choose_first_copy(cx, nodes, &mut placement.nodes));
        let in_use: Vec<Scheme> = volumes.copies_in_use().map(Scheme::Copies).collect();
        let room_after =
            |placement: &Placement| self.map.room_after(&placement.nodes, placement.piece_bytes(), &in_use);
        let striped = striped
            .filter(|it| copied.as_ref().ok().is_none_or(|copied| room_after(copied) <= room_after(it)));
        // Only a stripe may be longer than the largest extent, since no piece may.
        let most_copied_slots = match open.number.is_cold() {
            true => self.settings.max_piece_slots(),
            false => self.settings.max_extent_slots,
        };
        if striped.is_none() && slots > most_copied_slots {
            return self.best_placement(cx, nodes, volumes, most_copied_slots, wish, limits);
        }
        striped.map_or(copied, Ok)
    }

    fn place(
        &self,
        cx: &mut Context,
        cell: (&Membership, &Volumes),
        scheme: Scheme,
        slots: u32,
        open: &Open,
        limits: &Limits,
    ) -> Result<Placement, Refusal> {
        let wanted = (scheme, slot::piece_bytes(scheme.piece_slots(slots)), limits);
        self.vain_searches
            .unless_repeated(cx, wanted, |cx| self.search(cx, cell, scheme, slots, open, limits))
    }

    fn search(
        &self,
        cx: &mut Context,
        (nodes, volumes): (&Membership, &Volumes),
        scheme: Scheme,
        slots: u32,
        open: &Open,
        limits: &Limits,
    ) -> Result<Placement, Refusal> {
        let (piece_bytes, Limits { mode, protected, .. }) =
            (slot::piece_bytes(scheme.piece_slots(slots)), limits);
        let mut place = |avoid: &[NodeId]| {
            let chosen =
                self.map.place(Request { scheme, piece_bytes, avoid, mode: *mode, protected }, &mut cx.rng);
            chosen.and_then(|chosen| self.unless_under_bare_floor(volumes, limits, chosen, piece_bytes))
        };
        let chosen = match place(&open.avoid) {
            Err(_) if !open.avoid.is_empty() => {
                // The worst come first, and the caller may know of a death that the cell has yet to notice.
                let (any, counts) = (place(&[])?, (1..open.avoid.len()).take(MAX_WORST_AVOIDED));
                counts.map_while(|worst| place(&open.avoid[..worst]).ok()).last().unwrap_or(any)
            }
            placed => placed?,
        };
        let copies = volumes.copies_in_use().map(Scheme::Copies);
        let in_use = Vec::from_iter(copies.chain(protected.iter().map(|it| it.scheme)).chain([scheme]));
        // Only a busy log asks to be apart from its last nodes.
        let last_nodes = open.apart_from.get().map_or(&[][..], Vec::as_slice);
        let least_flash_bytes = if last_nodes.is_empty() { 0 } else { FLASH_PER_BUSY_PIECE * piece_bytes };
        let outrun = with_less_flash(nodes, least_flash_bytes);
        // The log would wait longer at one of these than at a larger node that lags.
        let swamped = with_less_flash(nodes, least_flash_bytes.min(mean_flash_bytes(nodes) * 3 / 5));
        // In a full cell cleaners would empty such a node within a minute, and fill the others until no piece fits in one run.
        let takes_slow_nodes = matches!(open.purpose, Purpose::Cleaning { .. }) && self.is_tight();
        let [lagging, late] =
            [&open.lagging, &self.late_nodes].map(|slow| if takes_slow_nodes { &[] } else { &slow[..] });
        // The last wishes are the first to be given up. A busy log's own gateway knows which nodes are late for it.
        let unwanted = [&swamped[..], lagging, last_nodes, &outrun, late];
        let mut left_out = Vec::from_iter(open.avoid.iter().copied().filter(|node| !chosen.contains(node)));
        let nodes = unwanted.into_iter().fold(chosen, |chosen, unwanted| {
            left_out.extend(unwanted);
            let chosen = self.going_round(&left_out, chosen, piece_bytes, &in_use, |avoid| place(avoid).ok());
            left_out.retain(|node| !chosen.contains(node));
            chosen
        });
        Ok(Placement { scheme, slots, nodes })
    }

    pub fn set_late_nodes(&mut self, nodes: Vec<NodeId>) {
        self.late_nodes = nodes;
    }

    /// Returns a choice that has none of the `unwanted` nodes, unless it would leave less room than the `chosen`.
    ///
    /// Where a few nodes are much larger than the rest, they must take a piece of every extent, and so they are the ones
    /// that lag. Going around them would use up the small nodes, and with them space that was offered.
    pub(super) fn going_round(
        &self,
        unwanted: &[NodeId],
        chosen: Nodes,
        piece_bytes: u64,
        in_use: &[Scheme],
        place_without: impl FnOnce(&[NodeId]) -> Option<Nodes>,
    ) -> Nodes {
        if !chosen.iter().any(|node| unwanted.contains(node)) {
            return chosen;
        }
        let room_after = |chosen: &Nodes| self.map.room_after(chosen, piece_bytes, in_use);
        place_without(unwanted).filter(|other| room_after(other) >= room_after(&chosen)).unwrap_or(chosen)
    }

    /// Equally near readers use the first copy, so hot data should fall on nodes in proportion to their flash,
    /// whatever share of the copies each has been given.
    fn choose_first_copy(&self, cx: &mut Context, nodes: &Membership, chosen: &mut Nodes) {
        let weight = |&node: &NodeId| {
            let profile = &nodes[node].record.profile;
            let placed_bytes = self.map.used_bytes(node) + profile.usable_bytes / 100;
            (profile.flash_bytes + 1) as f64 / (placed_bytes + 1) as f64
        };
        if let Ok(&first) = chosen.choose_weighted(&mut cx.rng, weight) {
            chosen.sort_by_key(|&node| node != first);
        }
    }

    /// Issues a piece on each of the nodes that admission has chosen.
    pub fn new_layout(&mut self, scheme: Scheme, nodes: &[NodeId]) -> Layout {
        let pieces: Vec<Piece> = nodes.iter().map(|&node| self.issue_piece(node)).collect();
        Layout::new(scheme, pieces).expect("admission chooses distinct nodes")
    }
}
