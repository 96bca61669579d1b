//! How full the cell is, and who must therefore stop. `journal/space-accounting.md` has the reasons.
//!
//! ```text
//!   free bytes
//!     |  everything
//!     +- growth reserve    new blocks get ENOSPC, once garbage and idle extents could not lift us above this
//!     |  overwrites
//!     +- halfway       nothing else is admitted, unless room that is sure to come back would lift us above this
//!     |  overwrites
//!     +- GC reserve    client writes wait
//!     |  GC and trims
//!     +- half of it        the last reserve, which `reserve.rs` grants to one volume at a time
//!     0
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::compat::Added;
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{NodeId, PieceId, Policy, Scheme, Stripe, VolumeId, slot};
use weir_host::Instant;
use weir_placement::{OWN_MAP_BYTES, less_block_maps, less_copied_leaves};
use weir_wire::control::{Garbage, Space, WriteAdmission};
use weir_wire::{AdminError, refusal};

use super::SpaceAccounts;
use super::settings::derive_settings;
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::Volumes;
use crate::versions::Versions;

/// Writes wait this long before they are refused, in case the shortage is only brief.
pub(super) const TIMEOUT: Duration = Duration::from_secs(3);
/// They wait this long after the last progress, if cleaning, encoding or a path's return could make up the shortage.
pub(super) const TIMEOUT_WHILE_RECOVERING: Duration = Duration::from_secs(60);
/// This is longer than it takes for idle extents to be sealed, and for nodes to confirm it.
const RESERVE_LOST_AFTER: Duration = Duration::from_secs(2);
/// A writer that was told to wait is taken to be waiting for this long.
const WAITING_FOR: Duration = Duration::from_millis(300);
/// An extent that is larger takes much longer to read than to seek to, even as a stripe.
const SEEK_BOUND_SLOTS: u32 = 4096;
/// A controller holds this many extents in under 2 GiB, and a standby loads them in seconds.
const AMPLE_EXTENTS: usize = 2 << 20;
/// A volume may hold this much garbage that is too little to clean or to report.
const GC_FLOOR_SLOTS: u32 = 16;

/// The background work that is outstanding, as far as it bears on which writes can be admitted.
#[derive(Clone, Copy)]
pub struct Backlog {
    /// Whether all of it has stopped, because the store is not trusted.
    pub is_halted: bool,
    pub degraded_bytes: u64,
    /// Whether a shortage may be no more than the absence of nodes that are expected back.
    pub awaits_nodes: bool,
    /// Whether it is not known yet if the extents that are too wide can be narrowed.
    pub is_listing_wide_extents: bool,
    /// Whether so many nodes have failed at once that even those which count as lost are expected back.
    pub is_mass_failure: bool,
    /// The raw bytes that encoding everything now would free.
    pub encoding_gain_bytes: u64,
    /// Whether stripes are being built, or may lack only a node that is expected back.
    pub is_encoding_likely: bool,
    /// The raw bytes that conversions to a new policy will take.
    pub conversion_bytes: u64,
}

/// The answer to a volume that wants to write new blocks.
#[derive(PartialEq, Eq)]
pub enum Growth {
    NotRefused,
    /// It would be refused, but space may be about to come back, so the cleaners have been told to hurry.
    AwaitsCleaning,
    Refused,
}

/// The state of the cell for one number of copies. Bytes are those of one copy.
#[derive(Clone, Copy, Debug)]
pub struct Level {
    pub free_bytes: u64,
    /// The part of those that lies on nodes which take new pieces.
    reachable_bytes: u64,
    /// What the nodes could take if no room were kept for a rebuild, unless too few of them take anything.
    bare_room_bytes: Option<u64>,
    pub growth_bytes: u64,
    pub gc_bytes: u64,
    /// The size of a largest extent.
    pub(super) extent_bytes: u64,
    /// The room that has been promised to the conversions that a change of policy has begun.
    conversion_bytes: u64,
    /// The room that is kept for [trims of shared blocks](super::shared_trims).
    pub(super) shared_trim_bytes: u64,
    /// Whether that is gone, and what is left is needed for overwrites or for other trims.
    is_scarce: bool,
    /// What the cell could hold above its growth reserve after losing its largest failure domain, and its two largest.
    pub(super) capacity_after_losses: [u64; 2],
    pub write_admission: WriteAdmission,
    /// Since when headroom has been short without getting better, and by how much.
    shortage: Option<(Instant, u64)>,
    /// Since when only encoding could make room for overwrites, and has made no progress.
    stalled_at: Option<Instant>,
    /// When there was a fault, if the last reserve has not been whole since.
    fault_at: Option<Instant>,
    /// Whether new blocks would be admitted if all the room in open extents turned out to be unwritten.
    could_grow: bool,
    /// Whether they will be admitted once the garbage of snapshots has been freed.
    awaits_squeezing: bool,
    /// Since when new blocks have been asked for, without the write admission ever allowing them.
    growth_wanted_since: Option<Instant>,
    /// Whether `could_grow` has held at some time since then. The estimate dips while the extents that a cleaner is
    /// emptying are not yet garbage.
    growth_was_in_sight: bool,
}

impl Default for Level {
    fn default() -> Self {
        Self {
            free_bytes: 0,
            reachable_bytes: 0,
            bare_room_bytes: None,
            growth_bytes: 0,
            gc_bytes: 0,
            extent_bytes: 0,
            conversion_bytes: 0,
            shared_trim_bytes: 0,
            is_scarce: false,
            capacity_after_losses: [0; 2],
            write_admission: WriteAdmission::Paused,
            shortage: None,
            stalled_at: None,
            fault_at: None,
            could_grow: false,
            awaits_squeezing: false,
            growth_wanted_since: None,
            growth_was_in_sight: false,
        }
    }
}

impl Level {
    pub(super) fn note_fault(&mut self, now: Instant) {
        self.fault_at.get_or_insert(now);
    }

    /// Returns the last reserve. In a small cell it takes more than half to clean a largest extent.
    pub fn last_bytes(&self) -> u64 {
        (self.extent_bytes + self.checkpoint_bytes()).clamp(self.gc_bytes / 2, self.gc_bytes)
    }

    /// Returns the part of the last reserve that is kept for the checkpoint, without which nothing is ever freed. Its
    /// leaves grow with the cell, but its indexes and its summary take some slots however small that is.
    pub(super) fn checkpoint_bytes(&self) -> u64 {
        (self.gc_bytes / 8 + OWN_MAP_BYTES).min(self.gc_bytes / 4)
    }

    pub(super) fn can_clean(&self, live_slots: u32) -> bool {
        self.free_bytes >= slot::piece_bytes(live_slots) + self.checkpoint_bytes()
    }

    /// Whether a fault has taken the last reserve, and what was under way has not brought it back.
    pub(super) fn has_lost_its_reserve(&self, now: Instant) -> bool {
        self.fault_at.is_some_and(|at| now - at >= RESERVE_LOST_AFTER)
    }

    pub(super) fn is_open(&self) -> bool {
        self.write_admission == WriteAdmission::Everything
    }

    fn may_grow_soon(&self) -> bool {
        self.write_admission == WriteAdmission::Everything || self.awaits_squeezing
    }

    fn has_stalled_for(&self, time: Duration, now: Instant) -> bool {
        self.stalled_at.is_some_and(|at| now - at >= time)
    }

    /// Whether nothing that is under way or could be done is sure to make room for overwrites.
    pub(super) fn is_short(&self) -> bool {
        self.shortage.is_some()
    }

    fn writable_bytes(&self, volumes: usize, extent_slots: u32) -> u64 {
        let gc_floor_bytes = (volumes as u64 * slot::bytes_of(GC_FLOOR_SLOTS)).min(self.growth_bytes / 8);
        let slots = slot::slots_in(
            self.reachable_bytes
                .saturating_sub(self.growth_bytes + gc_floor_bytes)
                .saturating_sub(self.shared_trim_bytes),
            extent_slots,
        );
        if self.shortage.is_some() { 0 } else { less_block_maps(slots * BLOCK_BYTES as u64) }
    }

    /// Returns the free bytes that new data must leave.
    pub(super) fn new_data_floor_bytes(&self) -> u64 {
        (self.growth_bytes + self.conversion_bytes).saturating_add(self.shared_trim_bytes)
    }

    /// Returns the free bytes that conversions, snapshots and clones must leave to overwrites. New data
    /// may have gone somewhat below its own floor, since it is admitted a whole extent at a time, so this lies lower.
    pub(super) fn overwrite_floor_bytes(&self) -> u64 {
        self.gc_bytes.midpoint(self.growth_bytes)
    }

    /// Returns the free bytes that trims of shared blocks must leave. They need room below where new data may have stopped.
    fn shared_trim_floor_bytes(&self) -> u64 {
        self.gc_bytes.midpoint(self.overwrite_floor_bytes())
    }

    pub(super) fn tight_bytes(&self) -> u64 {
        (self.growth_bytes + self.growth_bytes / 2).saturating_add(self.shared_trim_bytes)
    }

    /// Whether new blocks are about to be refused, so that all that can be encoded should be.
    pub fn is_tight(&self) -> bool {
        self.free_bytes < self.tight_bytes()
    }

    fn is_under_pressure(&self) -> bool {
        self.free_bytes <= self.gc_bytes + (self.growth_bytes - self.gc_bytes) / 8
    }
}

impl SpaceAccounts {
    pub fn check_has_domains_for(&self, policy: Policy) -> Result<(), AdminError> {
        let (copies, domains) = (policy.copies(), self.domains);
        if domains <= copies.into() {
            return Err(refusal!(
                TooFewFailureDomains,
                "{copies} copies need {} failure domains, one of them to rebuild on, and there are {domains}",
                copies + 1
            ));
        }
        Ok(())
    }

    /// Sharing makes the next write to each block need new space. On a full cell, overwrites would begin to fail.
    pub fn check_has_room_to_share(&self, volumes: &Volumes, id: VolumeId) -> Result<(), AdminError> {
        let info = &volumes[id].record.info;
        match self.level(info.policy.copies()).write_admission {
            WriteAdmission::Everything | WriteAdmission::Paused => Ok(()),
            WriteAdmission::Overwrites | WriteAdmission::Nothing => Err(refusal!(NoSpace, "the cell is full, and data shared with '{}' could not be overwritten: delete something, or add a node",
                info.name
            ).volume(&info.name)),
        }
    }

    /// New blocks may have been admitted against the garbage of these `heads`. A snapshot keeps that, unless it is worth
    /// a squeeze, so overwrites must have their room without it.
    pub fn check_can_spare_garbage_of(
        &self,
        volumes: &Volumes,
        heads: &BTreeSet<VolumeId>,
    ) -> Result<(), AdminError> {
        let own_bytes: u64 = heads.iter().map(|&head| volumes.sure_garbage_of(head)).sum();
        self.check_can_spare(volumes, own_bytes, self.sure_bytes(volumes) - own_bytes, Level::is_open)
    }

    /// A volume is overwritten until its log is cut, so its garbage is known only then. It counts as frozen already.
    pub fn check_can_spare_garbage_at_cut(
        &self,
        volumes: &Volumes,
        garbage: Garbage,
    ) -> Result<(), AdminError> {
        self.check_can_spare(volumes, garbage.0, self.sure_bytes(volumes), |level| !level.is_short())
    }

    fn check_can_spare(
        &self,
        volumes: &Volumes,
        own_bytes: u64,
        other_bytes: u64,
        matters: fn(&Level) -> bool,
    ) -> Result<(), AdminError> {
        let is_short = |copies: u8| {
            let level = self.level(copies);
            matters(level)
                && level.free_bytes + other_bytes / u64::from(copies) <= level.overwrite_floor_bytes()
        };
        if own_bytes > 0 && volumes.copies_in_use().any(is_short) {
            return Err(refusal!(
                NoSpace,
                "the cell is full but for garbage that a snapshot would keep: try again once that has been \
                        cleaned, or delete something, or add a node"
            ));
        }
        Ok(())
    }

    /// Works out what follows from the members' sizes alone.
    pub fn measure_members(
        &mut self,
        cx: &Context,
        cell: &CellInfo,
        nodes: &Membership,
        volumes: &Volumes,
        versions: &Versions,
    ) {
        let reserves = self.map.reserves();
        let max_slots = cx.config.max_extent_slots.unwrap_or(reserves.largest_extent_slots());
        self.settings = derive_settings(cx, cell, nodes, max_slots.clamp(1, MAX_EXTENT_SLOTS));
        let reserves = reserves.with_largest_extent(self.settings.max_extent_slots);
        self.map.set_largest_piece(slot::piece_bytes(self.settings.max_extent_slots));
        self.domains = self.map.domain_capacities().len();
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
            level.growth_bytes = reserves.growth_bytes(Scheme::Copies(copies));
            level.gc_bytes = reserves.gc_bytes(Scheme::Copies(copies)).min(level.growth_bytes);
            level.extent_bytes = reserves.largest_extent_bytes();
            level.capacity_after_losses =
                [1, 2].map(|losses| reserves.capacity_after_losses(Scheme::Copies(copies), losses));
        }
        self.note_change(u64::MAX);
        self.evaluate_stripes(volumes, versions);
    }

    pub fn watch_room(&mut self, now: Instant, volumes: &mut Volumes) {
        self.watch_garbage(now, volumes, now < self.waiting_until);
        self.keep_room_for_shared_trims(volumes);
        self.read_levels();
    }

    /// Reads the free bytes from the space map if it has changed. That takes a search.
    pub fn read_levels(&mut self) {
        if std::mem::take(&mut self.changed_bytes) > 0 {
            self.deficit_bytes = self.map.deficit_bytes();
            for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
                level.free_bytes = self.map.free_bytes(Scheme::Copies(copies));
                level.reachable_bytes = self
                    .map
                    .reachable_bytes(Scheme::Copies(copies))
                    .unwrap_or(u64::MAX)
                    .min(level.free_bytes);
                level.bare_room_bytes = self.map.bare_room_bytes(Scheme::Copies(copies), &[], 0);
            }
        }
    }

    /// Decides which writes are admitted. Far from the reserves, levels that are a tick old will do.
    pub fn update_admission(
        &mut self,
        backlog: Backlog,
        cx: &mut Context,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
    ) {
        self.write_off_absent_nodes(nodes);
        self.forget_waits_if_unsettled(backlog, nodes);
        let in_use = volumes.copies_in_use().map(|copies| self.level(copies));
        let margin_bytes =
            in_use.map(|level| level.free_bytes.saturating_sub(level.new_data_floor_bytes())).min();
        if self.changed_bytes > margin_bytes.unwrap_or(0) / 4 {
            self.read_levels();
        }
        for (index, copies) in Policy::COPIES.into_iter().enumerate() {
            self.levels[index] = self.updated_level(backlog, cx.now, nodes, volumes, extents, copies);
        }

        if let Some(&wider) = self.wider_level(volumes, Policy::COPIES[0]) {
            let narrow = &mut self.levels[0];
            narrow.could_grow &= wider.could_grow;
            narrow.awaits_squeezing = narrow.may_grow_soon() && wider.may_grow_soon();
            if wider.write_admission != WriteAdmission::Everything
                && narrow.write_admission == WriteAdmission::Everything
            {
                narrow.write_admission = WriteAdmission::Overwrites;
            }
        }
        for level in
            self.levels.iter_mut().filter(|level| level.write_admission == WriteAdmission::Everything)
        {
            (level.growth_wanted_since, level.growth_was_in_sight) = (None, false);
        }

        let levels_in_use = || volumes.copies_in_use().map(|copies| self.level(copies));
        let is_tight = levels_in_use().any(Level::is_tight);
        let is_scarce = levels_in_use().any(|level| level.is_scarce);
        // A controller that hears few nodes sees little room. Cleaning by that view would rewrite the cell's stripes
        // as copies on those few nodes, so it leaves the cleaners as they are.
        let (under_pressure, garbage_allowance) = if nodes.misses_most_nodes(cx.now) {
            (false, self.summary.garbage_allowance)
        } else {
            // What trims have taken is known only once their extents have been sealed.
            let under_pressure = cx.now < self.waiting_until
                || levels_in_use().any(Level::is_under_pressure)
                || (is_scarce && self.begun_trim_bytes > 0);
            (
                under_pressure,
                self.decide_garbage_allowance(
                    backlog,
                    cx.now,
                    nodes,
                    volumes,
                    extents,
                    under_pressure || is_tight,
                ) as f32,
            )
        };
        let small_extent_slots = self.small_extent_slots(extents);

        let is_overfilled = self.deficit_bytes > 0 && self.is_overfilled();
        let summary = Space {
            write_admission: self.levels.map(|level| level.write_admission),
            garbage_allowance,
            small_extent_slots,
            under_pressure,
            refuses_shared_trims: Added::always(is_scarce),
            is_overfilled: Added::always(is_overfilled),
            useless_stripes: Added::always(self.useless_stripes.keys().copied().collect()),
            crowding: Added::if_switched_on(self.settings.cluster_version, self.crowding(volumes)),
        };
        cx.wake_if(summary.urgent_part() != self.summary.urgent_part());
        self.summary = summary;
        self.is_tight = is_tight;
        let is_broken = volumes.policies().any(|policy| self.is_broken(policy));
        self.reserve_grant = self.reserve_grant.filter(|_| is_tight || is_broken);
    }

    /// Merging extents moves data that may never be written again, so it is done only where it saves seeks, or as
    /// far as the number of extents has become a burden to the controller.
    fn small_extent_slots(&self, extents: &Extents) -> u32 {
        let most = self.settings.max_extent_slots / 4;
        let for_the_controller = most as usize * extents.len() / AMPLE_EXTENTS;
        (for_the_controller as u32).max(SEEK_BOUND_SLOTS).min(most)
    }

    /// The level of the volumes that have more copies, if any can be written. On unequal nodes their room runs
    /// out first, and their reserves are not for others to grow into.
    fn wider_level(&self, volumes: &Volumes, copies: u8) -> Option<&Level> {
        let wider = volumes.copies_in_use().find(|&wider| wider > copies && self.domains > wider.into());
        wider.map(|wider| self.level(wider))
    }

    /// Returns how many bytes of new user data will be accepted, even if the `suspects` are lost.
    pub fn writable_bytes(
        &self,
        backlog: Backlog,
        volumes: &Volumes,
        copies: u8,
        suspects: &[NodeId],
    ) -> u64 {
        let shared_bytes = volumes.inherited_bytes();
        let converting_bytes = backlog.conversion_bytes / u64::from(copies);
        let writable = |copies: u8| {
            let mut level = *self.level(copies);
            if !suspects.is_empty() {
                let left_bytes = self.map.free_bytes_without(suspects, Scheme::Copies(copies));
                level.reachable_bytes = level.reachable_bytes.min(left_bytes);
            }
            let bytes = level.writable_bytes(volumes.heads(), self.settings.max_extent_slots);
            less_copied_leaves(bytes, shared_bytes).saturating_sub(converting_bytes)
        };
        let level = self.level(copies);
        let Some(wider) = self.wider_level(volumes, copies) else { return writable(copies) };
        // While the same raw bytes set both levels, three for two, they fall in step. Otherwise all that is sure
        // is that a new extent lowers the wider level by no more than its two pieces.
        let are_in_step = level.free_bytes / 16 * 10 <= wider.free_bytes;
        writable(copies).min(writable(copies + 1) / 2 * if are_in_step { 3 } else { 1 })
    }

    /// An estimate of the new user data that will fit, if it and all that is stored already is striped as it goes cold.
    /// It is for the most compact stripe that a volume with these copies has, or else for the usual one.
    pub fn writable_once_striped_bytes(&self, backlog: Backlog, volumes: &Volumes, copies: u8) -> u64 {
        let in_use = volumes.policies().filter(|policy| policy.copies() == copies).filter_map(Policy::stripe);
        let usual = || Policy::with_usual_stripe(copies).ok()?.stripe();
        let stripe = in_use.min_by_key(|stripe| 1000 * stripe.width() / stripe.data()).or_else(usual);
        let (level, promised_bytes) =
            (self.level(copies), self.writable_bytes(backlog, volumes, copies, &[]));
        let is_useful = |&stripe: &Stripe| self.map.stripe_gain(stripe, copies).is_ok() && !level.is_short();
        let Some(scheme) = stripe.filter(is_useful).map(Scheme::Stripe) else { return promised_bytes };
        // New data arrives as copies, so it is their reserve that stays free.
        let kept_bytes = level.growth_bytes * u64::from(copies) + backlog.conversion_bytes;
        let gained_bytes = backlog.encoding_gain_bytes as f64 - kept_bytes as f64;
        let room_bytes = self.map.free_bytes(scheme) as f64 + gained_bytes / scheme.expansion();
        let piece_slots = scheme.piece_slots(self.settings.max_extent_slots);
        let block_bytes = slot::slots_in(room_bytes as u64, piece_slots) * BLOCK_BYTES as u64;
        less_block_maps(block_bytes).max(promised_bytes)
    }

    /// Returns the raw bytes that are in use, and will be free without any data being given up or encoded.
    pub(super) fn returning_bytes(&self, volumes: &Volumes) -> u64 {
        volumes.garbage_bytes() + self.pending_free_bytes - self.written_off_bytes + self.building_bytes
    }

    /// Returns the part of those that will be free whoever is away. The garbage of a snapshot is freed only if it is
    /// thick enough, and only while its extent has all its pieces.
    fn sure_bytes(&self, volumes: &Volumes) -> u64 {
        self.returning_bytes(volumes) - volumes.frozen_garbage_bytes()
    }

    /// What encoding might gain does not count: its stripes may never find a place.
    pub(super) fn is_room_on_its_way(&self, volumes: &Volumes, extents: &Extents) -> bool {
        self.returning_bytes(volumes) + extents.open_raw_bytes() > 0
    }

    /// Returns the room that is about to be free on nodes that have plenty. It does not help, since the other nodes set
    /// the level. Nor is a node in maintenance counted on. If it has stopped, only its room piles up.
    fn pending_frees_that_may_not_help(&self, nodes: &Membership) -> u64 {
        let free_bytes = |id| nodes[id].record.profile.usable_bytes.saturating_sub(self.map.used_bytes(id));
        let mut frees: Vec<u64> = nodes.ids().map(free_bytes).collect();
        let middle = frees.len() / 2;
        let ample_bytes = 2 * *frees.select_nth_unstable(middle).1;
        nodes
            .iter()
            .filter(|&(id, node)| free_bytes(id) > ample_bytes || node.record.maintenance.is_some())
            .map(|(id, _)| self.awaited_bytes_on(id))
            .sum()
    }

    fn updated_level(
        &self,
        backlog: Backlog,
        now: Instant,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        copies: u8,
    ) -> Level {
        let mut level = *self.level(copies);
        level.conversion_bytes = backlog.conversion_bytes / u64::from(copies);
        let deficit_bytes = self.deficit_bytes;
        let is_harmed = deficit_bytes > 0 || backlog.degraded_bytes > 0;
        let fault_at = level.fault_at.or(is_harmed.then_some(now));
        level.fault_at = fault_at.filter(|_| level.free_bytes < level.last_bytes());

        let sure_bytes = self.sure_bytes(volumes);
        let returning_bytes =
            if backlog.degraded_bytes > 0 { sure_bytes } else { self.returning_bytes(volumes) };
        let likely_bytes = returning_bytes + extents.open_raw_bytes();
        let hoped_for_bytes =
            self.returning_bytes(volumes) + extents.open_raw_bytes() + backlog.encoding_gain_bytes;
        let with = |raw_bytes: u64| level.free_bytes + raw_bytes / u64::from(copies);
        let is_ample = level.free_bytes > level.new_data_floor_bytes();
        let useless_bytes = if is_ample || self.pending_free_bytes == 0 {
            0
        } else {
            self.pending_frees_that_may_not_help(nodes)
        };
        let has_room_to_overwrite = with(sure_bytes - useless_bytes) > level.overwrite_floor_bytes();
        let has_domains = self.domains > copies.into();
        let has_headroom = has_domains && deficit_bytes == 0;
        let open_bytes = extents.open_raw_bytes().saturating_sub(self.begun_trim_bytes);
        let under_way_bytes = (sure_bytes + open_bytes) / u64::from(copies);
        level.is_scarce = if !has_headroom || level.has_lost_its_reserve(now) {
            level.bare_room_bytes.is_some_and(|bytes| bytes + under_way_bytes < level.extent_bytes)
        } else {
            level.free_bytes + under_way_bytes <= level.shared_trim_floor_bytes()
        };
        // Until a restore is finished, any garbage may lie in pieces that are kept.
        let kept_bytes = if self.kept_below > PieceId(0) { volumes.garbage_bytes() } else { 0 };
        let is_stalled = has_headroom
            && with(likely_bytes.saturating_sub(kept_bytes)) <= level.gc_bytes
            && !backlog.is_encoding_likely;
        level.stalled_at = is_stalled.then(|| level.stalled_at.unwrap_or(now));
        let has_given_up = level.has_stalled_for(TIMEOUT_WHILE_RECOVERING, now);
        // If nothing could lift us out of the GC reserve, overwrites would wait for ever.
        if has_headroom && with(hoped_for_bytes) > level.gc_bytes && !has_given_up {
            let will_have_room = with(returning_bytes - useless_bytes) > level.new_data_floor_bytes();
            let may_grow = will_have_room && has_room_to_overwrite;
            level.awaits_squeezing = will_have_room && !may_grow;
            level.write_admission =
                if may_grow { WriteAdmission::Everything } else { WriteAdmission::Overwrites };
            level.could_grow = with(likely_bytes) > level.new_data_floor_bytes();
            level.shortage = None;
            return level;
        }

        let (since, least_bytes) = match level.shortage {
            Some((_, least_bytes))
                if deficit_bytes < least_bytes && level.write_admission == WriteAdmission::Paused =>
            {
                (now, deficit_bytes)
            }
            shortage => shortage.unwrap_or((now, deficit_bytes)),
        };
        let is_recoverable = has_domains && (1..=hoped_for_bytes).contains(&deficit_bytes);
        let may_wait = now - since < if is_recoverable { TIMEOUT_WHILE_RECOVERING } else { TIMEOUT };
        let must_wait =
            may_wait || backlog.awaits_nodes || backlog.is_listing_wide_extents || backlog.is_halted;
        level.write_admission = if must_wait { WriteAdmission::Paused } else { WriteAdmission::Nothing };
        level.shortage = Some((since, least_bytes));
        (level.could_grow, level.awaits_squeezing) = (false, false);
        level
    }

    /// Decides whether new blocks must be refused now. Open extents count at their full size, and
    /// may have taken room that status had just offered. So their owners are first told to seal the idle ones.
    pub fn check_growth(&mut self, now: Instant, policy: Policy) -> Growth {
        let level = &mut self.levels[Self::index_of(policy.copies())];
        match level.write_admission {
            WriteAdmission::Everything | WriteAdmission::Paused => Growth::NotRefused,
            WriteAdmission::Nothing => Growth::Refused,
            WriteAdmission::Overwrites => {
                let since = *level.growth_wanted_since.get_or_insert(now);
                level.growth_was_in_sight |= level.could_grow;
                let timeout = if level.awaits_squeezing { TIMEOUT_WHILE_RECOVERING } else { TIMEOUT };
                if !level.growth_was_in_sight || now - since >= timeout {
                    return Growth::Refused;
                }
                self.waiting_until = now + WAITING_FOR;
                Growth::AwaitsCleaning
            }
        }
    }

    /// Notes that an extent could not be opened. Returns whether it was space that was lacking, and not nodes, in
    /// which case the cleaners are told to hurry.
    pub fn note_waiting(&mut self, now: Instant, policy: Policy) -> bool {
        let is_tight = self.level(policy.copies()).is_tight();
        if is_tight {
            self.waiting_until = now + WAITING_FOR;
        }
        is_tight
    }

    /// Whether, for some policy that a volume has, writes are refused or wait in vain, or a fault has taken the last
    /// reserve.
    pub fn is_stuck(&self, now: Instant, volumes: &Volumes) -> bool {
        let is_stuck = |level: &Level| {
            level.write_admission == WriteAdmission::Nothing
                || level.has_stalled_for(TIMEOUT, now)
                || level.has_lost_its_reserve(now)
        };
        volumes.copies_in_use().any(|copies| is_stuck(self.level(copies)) || self.has_given_up(now, copies))
    }
}
