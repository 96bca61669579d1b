//! How far down each kind of work may take the free room. `journal/space-accounting.md` has the reasons.
//!
//! Freeing room takes room: a cleaner needs an extent for the live slots, and then a checkpoint. If volumes shared the
//! last of it, each could hold a part and none finish. So everybody stops at the **last reserve**, which is granted to
//! one volume at a time, until its checkpoint. Floors are checked by admission, against what would be left, and for
//! every number of copies in use. A cleaner gets the last reserve only if its first victim fits whole. Each opening says
//! how much its volume's next checkpoint can take, and what is placed in the last reserve must leave that. Only in a cell
//! that stands still may a cleaner take half of it.
//!
//! Nothing is placed in the headroom unless a fault has broken it already, or has taken the last reserve.
//! What is left then is **bare room**, which is all that the nodes which accept pieces could take. It has a last reserve too, of one largest
//! extent.

use std::time::Duration;

use smallvec::SmallVec;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Policy, Scheme, VolumeId};
use weir_host::Instant;
use weir_placement::{Mode, Nodes, OWN_MAP_BYTES, ProtectedScheme, Refusal};
use weir_wire::control::{Open, Purpose};

use super::SpaceAccounts;
use super::level::Level;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::Volumes;

/// A holder of the reserve that has had nothing open for this long is taken to have died, or to have nothing to commit.
const IDLE_GRANT: Duration = Duration::from_secs(1);
/// However many volumes there are, repair leaves no more than this for their checkpoints. Most of so many are idle.
const MOST_EXTENTS_FOR_MAPS: u64 = 4;

/// What a new extent may take.
#[derive(Clone, PartialEq, Eq)]
pub struct Limits {
    pub mode: Mode,
    pub protected: Vec<ProtectedScheme>,
    /// The bare room that it must leave.
    pub bare_floor_bytes: u64,
}

impl Limits {
    pub(super) fn above(mode: Mode, protected: Vec<ProtectedScheme>) -> Self {
        Self { mode, protected, bare_floor_bytes: 0 }
    }

    pub(super) fn in_bare_room(bare_floor_bytes: u64) -> Self {
        Self { mode: Mode::RoomOnly, protected: Vec::new(), bare_floor_bytes }
    }
}

impl SpaceAccounts {
    /// Returns the limits for a volume that has not been granted the last reserve.
    pub(super) fn common_limits(&self, volumes: &Volumes, policy: Policy, purpose: Purpose) -> Limits {
        let is_for_clients = matches!(purpose, Purpose::Writes | Purpose::Growth | Purpose::CopyingOut);
        if is_for_clients || !self.is_broken(policy) || self.may_free_nothing(purpose) {
            Limits::above(Mode::KeepHeadroom, self.floors(volumes, Level::last_bytes))
        } else if purpose == Purpose::Trims && self.has_garbage_to_merge(volumes) {
            Limits::in_bare_room(self.level(policy.copies()).bare_cleaning_bytes())
        } else {
            Limits::in_bare_room(self.level(policy.copies()).extent_bytes)
        }
    }

    /// Returns the limits to try in turn, for an extent that the common limits keep out. There are none if it must
    /// wait.
    pub(super) fn last_reserve_limits(
        &self,
        now: Instant,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        policy: Policy,
        open: &Open,
    ) -> SmallVec<[Limits; 2]> {
        let level = &self.level(policy.copies()).for_opening(open);
        if self.is_reserve_granted_to_another(now, volumes, open.volume)
            || self.may_free_nothing(open.purpose)
        {
            return SmallVec::new();
        }
        // Trims go first only once that has freed nothing. Their pages stay, and could leave no room for any output.
        let spares_cleaning =
            self.has_garbage_to_merge(volumes) && !self.have_trims_waited_in_vain(now, policy);
        let last_of_bare_room = || Self::last_of_bare_room(level, nodes, open.purpose, spares_cleaning);
        if self.is_broken(policy) {
            return last_of_bare_room().collect();
        }
        let victim_slots = match open.number.is_cold() {
            true => (f64::from(open.waiting_slots) / self.stripe_factor(policy)) as u32,
            false => open.waiting_slots,
        };
        let floor: fn(&Level) -> u64 = match open.purpose {
            _ if !self.is_tight() => return SmallVec::new(),
            // One that stopped halfway would keep all others out. Its size is a worst case, so it may try once they have stopped.
            Purpose::Gc
                if !level.can_checkpoint()
                    && self.reserve_grant != Some(open.volume)
                    && self.is_reserve_busy(now) =>
            {
                return SmallVec::new();
            }
            Purpose::Gc => |_| 0,
            // The room for a checkpoint is a worst case. To insist on it now would refuse overwrites for good.
            Purpose::Cleaning { .. }
                if self.stands_still(now, extents, policy.copies())
                    && level.can_barely_clean(victim_slots)
                    && !level.has_lost_its_reserve(now) =>
            {
                Level::least_checkpoint_bytes
            }
            // A victim that is left half moved has taken room, and gives none back.
            Purpose::Cleaning { .. }
                if !level.can_clean(victim_slots) && !level.has_lost_its_reserve(now) =>
            {
                return SmallVec::new();
            }
            Purpose::Cleaning { .. } => Level::checkpoint_bytes,
            // Otherwise they can wait, as overwrites do, for the room that is on its way.
            Purpose::Trims if level.is_short() || !self.is_room_on_its_way(volumes, extents) => {
                Level::checkpoint_bytes
            }
            Purpose::Trims if level.has_lost_its_reserve(now) && !spares_cleaning => Level::checkpoint_bytes,
            Purpose::Trims | Purpose::Writes | Purpose::Growth | Purpose::CopyingOut => {
                return SmallVec::new();
            }
        };
        let within =
            Limits::above(Mode::KeepHeadroom, self.floors(volumes, |level| floor(&level.for_opening(open))));
        let beyond = last_of_bare_room().filter(|_| level.has_lost_its_reserve(now));
        [within].into_iter().chain(beyond).collect()
    }

    /// A flush into copies adds an index, and the pieces that its log has lost. After a loss, trims and cleaning may need that room.
    pub fn has_room_for_flushes(&self, policy: Policy) -> bool {
        let level = self.level(policy.copies());
        (level.fault_at.is_none() && !self.is_broken(policy))
            || level.bare_room_bytes.is_some_and(|bytes| bytes >= level.growth_bytes)
            || matches!(self.cold_scheme(policy), Scheme::Stripe(_))
    }

    /// Whether the next output leaves the last reserve whole, or all that are left fit. After a fault the accounts cannot tell.
    pub fn has_room_to_go_on(&self, policy: Policy, next_slots: u32, all_slots: u32) -> bool {
        let level = self.level(policy.copies());
        let as_copies = |slots| (f64::from(slots) / self.stripe_factor(policy)) as u32;
        level.fault_at.is_some()
            || self.is_broken(policy)
            || level.free_bytes >= level.last_bytes() + slot::piece_bytes(as_copies(next_slots))
            || level.can_clean(as_copies(all_slots))
    }

    /// Whether no writer would wait because of an output of so many slots.
    pub fn can_afford_output(&self, policy: Policy, slots: u32) -> bool {
        let level = self.level(policy.copies());
        !self.is_broken(policy)
            && self.free_bytes_after_output(policy, slots) >= level.gc_bytes + level.extent_bytes
    }

    /// Whether writers would still be far from waiting after an output of so many slots.
    pub fn has_room_to_spare_for(&self, policy: Policy, slots: u32) -> bool {
        self.free_bytes_after_output(policy, slots) >= self.level(policy.copies()).growth_bytes
    }

    fn free_bytes_after_output(&self, policy: Policy, slots: u32) -> u64 {
        let as_copies =
            f64::from(slots.min(self.settings.max_output_slots(policy))) / self.stripe_factor(policy);
        self.level(policy.copies()).free_bytes.saturating_sub(slot::piece_bytes(as_copies as u32))
    }

    fn has_garbage_to_merge(&self, volumes: &Volumes) -> bool {
        self.has_runs() && volumes.garbage_bytes() > 0
    }

    /// Returns how many slots one flush or merge may write before it frees any. It can have the last reserve in its turn,
    /// so merges that began together cannot hold each other up for good. Beyond that it gets a share of the rest.
    pub(super) fn merge_room_slots(&self, volumes: &Volumes, policy: Policy) -> u64 {
        let level = self.level(policy.copies());
        let above_floor = |bare_bytes: u64| bare_bytes.saturating_sub(level.bare_cleaning_floor_bytes());
        let bytes = match level.bare_room_bytes {
            Some(bytes) if self.is_broken(policy) => {
                above_floor(bytes.min(2 * level.extent_bytes).midpoint(bytes))
            }
            // Only merges can bring back the reserve, and they may use bare room for that.
            Some(bytes) if level.fault_at.is_some() => above_floor(bytes.min(2 * level.extent_bytes)),
            _ => {
                let sure_bytes =
                    level.free_bytes.min(level.last_bytes()).saturating_sub(level.checkpoint_bytes());
                sure_bytes
                    + level.reachable_bytes.saturating_sub(level.last_bytes()) / (volumes.heads() as u64 + 2)
            }
        };
        // Each piece takes a page besides its slots.
        ((bytes / SLOT_BYTES as u64).saturating_sub(1) as f64 * self.stripe_factor(policy)) as u64
    }

    /// Returns how many slots of cold data fit into the room of one that is copied.
    fn stripe_factor(&self, policy: Policy) -> f64 {
        let stripe = policy
            .stripe()
            .filter(|_| !self.useless_stripes.contains_key(&policy) && !self.is_broken(policy));
        stripe
            .map(Scheme::Stripe)
            .map_or(1.0, |it| (usize::from(policy.copies()) * it.data_pieces()) as f64 / it.width() as f64)
    }

    /// While a restore keeps pieces, the cleaner's victims may stay. It then gets neither the last reserve nor the headroom.
    fn may_free_nothing(&self, purpose: Purpose) -> bool {
        matches!(purpose, Purpose::Cleaning { .. }) && self.keeps_pieces_for_restore()
    }

    /// Returns the room that repair must leave on each node. Where it cannot finish anyway, only trims and cleaning can
    /// make room for the rest, and they need some first.
    pub fn bytes_left_by_repair(&self, volumes: &Volumes) -> u64 {
        if self.is_overfilled() { self.bare_room_for_trims(volumes) } else { 0 }
    }

    /// Returns the room on each node before which repair uses a node that takes only repairs, since no trim can use that one.
    pub fn bytes_spared_by_repair(&self, volumes: &Volumes) -> u64 {
        if self.deficit_bytes > 0 && !self.is_overfilled() { self.bare_room_for_trims(volumes) } else { 0 }
    }

    /// Whether not all pieces fit on the nodes that repair can use. One that is away may be the next to be lost.
    pub(super) fn is_overfilled(&self) -> bool {
        self.map.is_overfilled_without(&self.map.paused_nodes())
    }

    /// Returns the bare room that trims, their checkpoints and cleaning need in order to go on.
    pub(super) fn bare_room_for_trims(&self, volumes: &Volumes) -> u64 {
        let extent_bytes = self.levels[0].extent_bytes;
        2 * extent_bytes + (volumes.heads() as u64 * OWN_MAP_BYTES).min(MOST_EXTENTS_FOR_MAPS * extent_bytes)
    }

    /// A node in maintenance gets back the room of what is cleaned, so the others would run out if it took none of the
    /// output. Only one such node gets a piece, since all of them may stop.
    fn last_of_bare_room(
        level: &Level,
        nodes: &Membership,
        purpose: Purpose,
        spares_cleaning: bool,
    ) -> impl Iterator<Item = Limits> {
        let floor_bytes = match purpose {
            Purpose::Gc => Some(0),
            Purpose::Trims if spares_cleaning => Some(level.bare_cleaning_bytes()),
            Purpose::Trims => Some(level.bare_checkpoint_bytes()),
            Purpose::Cleaning { .. } => Some(level.bare_cleaning_floor_bytes()),
            Purpose::Writes | Purpose::Growth | Purpose::CopyingOut => None,
        };
        let in_maintenance =
            nodes.iter().filter(|(_, node)| node.could_take_pieces() && !node.takes_pieces());
        let modes = in_maintenance.map(|(id, _)| Mode::RoomOnlyWith(id)).chain([Mode::RoomOnly]);
        modes.filter_map(move |mode| Some(Limits { mode, ..Limits::in_bare_room(floor_bytes?) }))
    }

    /// Checks that a placement leaves the bare room that `limits` ask for, to the most copies that can still be written.
    pub(super) fn unless_under_bare_floor(
        &self,
        volumes: &Volumes,
        limits: &Limits,
        nodes: Nodes,
        piece_bytes: u64,
    ) -> Result<Nodes, Refusal> {
        let room_for = |copies| self.map.bare_room_bytes(Scheme::Copies(copies), &nodes, piece_bytes);
        let keeps_floor = limits.bare_floor_bytes == 0
            || volumes.copies_in_use().filter_map(room_for).all(|bytes| bytes >= limits.bare_floor_bytes);
        if keeps_floor { Ok(nodes) } else { Err(Refusal::UnderFloor) }
    }

    /// A stripe is built in the last reserve too, since it needs no checkpoint to give it back. But where room is
    /// tight, it must give back all that it takes.
    pub fn encoding_limits(&self, volumes: &Volumes, policy: Policy) -> Limits {
        let mode = if self.is_broken(policy) { Mode::RoomOnly } else { Mode::KeepHeadroom };
        Limits::above(mode, self.floors(volumes, Level::tight_bytes))
    }

    /// A conversion that `grows` never takes the headroom.
    pub fn conversion_limits(&self, volumes: &Volumes, policy: Policy, grows: bool) -> Limits {
        let mode = if grows { Mode::KeepHeadroom } else { self.encoding_limits(volumes, policy).mode };
        // Reservations may put the floor far above where room gets tight.
        let floors = if grows { Self::placeable_schemes } else { Self::floors };
        Limits::above(mode, floors(self, volumes, Level::conversion_floor_bytes))
    }

    pub(super) fn grant_reserve(&mut self, now: Instant, volumes: &Volumes, to: VolumeId) {
        (self.reserve_grant, self.reserve_drawn_at) = (Some(to), now);
        // No reserve is sized for what a log must write again.
        if volumes[to].is_recovering_log {
            self.note_fault(now);
        }
    }

    pub fn end_reserve_grant(&mut self, volume: VolumeId) {
        self.reserve_grant.take_if(|to| *to == volume);
    }

    fn is_reserve_granted_to_another(&self, now: Instant, volumes: &Volumes, asker: VolumeId) -> bool {
        let holder = self.reserve_grant.filter(|&to| to != asker).and_then(|to| volumes.get(to));
        holder.is_some_and(|volume| {
            volume.kept.open_extents + volume.kept.outputs > 0 || self.is_reserve_busy(now)
        })
    }

    fn is_reserve_busy(&self, now: Instant) -> bool {
        now - self.reserve_drawn_at < IDLE_GRANT
    }

    /// Whether the headroom is broken. Refusing background work would then only keep it broken.
    pub(super) fn is_broken(&self, policy: Policy) -> bool {
        self.deficit_bytes > 0 || self.domains <= policy.copies().into()
    }

    /// Whether pieces may be placed in the headroom, which only a fault allows.
    pub(super) fn may_enter_headroom(&self, now: Instant, volumes: &Volumes) -> bool {
        let has_lost_its_reserve = |copies| self.level(copies).has_lost_its_reserve(now);
        self.deficit_bytes > 0 || volumes.copies_in_use().any(has_lost_its_reserve)
    }

    /// Returns the floors that a placement must keep. There are none while room is ample, since each costs a search and
    /// no one extent could reach it. But the room of stripes can run out long before that of copies.
    fn floors(&self, volumes: &Volumes, floor: impl Fn(&Level) -> u64) -> Vec<ProtectedScheme> {
        match (self.is_tight(), self.are_stripes_scarce) {
            (true, _) => self.placeable_schemes(volumes, floor),
            (false, true) => self.placeable_schemes(volumes, |_| 0),
            (false, false) => Vec::new(),
        }
    }

    pub(super) fn watch_stripes(&mut self, volumes: &Volumes) {
        let is_scarce = |policy: Policy| match self.cold_scheme(policy) {
            Scheme::Copies(_) => false,
            stripe => self.map.free_bytes(stripe) < self.level(policy.copies()).free_bytes,
        };
        self.are_stripes_scarce = self.are_stripes_scarce && volumes.policies().any(is_scarce);
    }

    pub(super) fn placeable_schemes(
        &self,
        volumes: &Volumes,
        floor: impl Fn(&Level) -> u64,
    ) -> Vec<ProtectedScheme> {
        let mut protected = self.schemes_in_use(volumes, floor);
        protected.retain(|protected| self.domains > protected.scheme.width());
        protected
    }

    /// Returns the schemes in use with their floors. Copies come first, since new writes need them. Stripes have no
    /// reserve, but their room must not be wasted.
    pub fn schemes_in_use(&self, volumes: &Volumes, floor: impl Fn(&Level) -> u64) -> Vec<ProtectedScheme> {
        let copies = volumes.copies_in_use().map(|copies| ProtectedScheme {
            scheme: Scheme::Copies(copies),
            floor_bytes: floor(self.level(copies)),
        });
        let encoded = volumes.policies().filter(|policy| !self.useless_stripes.contains_key(policy));
        let stripes = encoded.filter_map(|policy| policy.stripe()).map(Scheme::Stripe);
        copies.chain(stripes.map(|scheme| ProtectedScheme { scheme, floor_bytes: 0 })).collect()
    }
}
