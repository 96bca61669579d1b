//! Decides which writes are admitted, from the [levels](super::level) and the room that is on its way back.
//! `journal/space-accounting.md` has the reasons.

use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{PieceId, Policy, Scheme, slot};
use weir_host::Instant;
use weir_wire::control::{Space, WriteAdmission};
use weir_wire::{AdminError, refusal};

use super::SpaceAccounts;
use super::level::Level;
use super::settings::derive_settings;
use super::sums::Sum;
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::{Volume, Volumes};
use crate::versions::Versions;

/// Writes wait this long before they are refused, in case the shortage is only brief.
pub(super) const TIMEOUT: Duration = Duration::from_secs(3);
/// They wait this long after the last progress, if cleaning, encoding or a path's return could make up the shortage.
pub(super) const TIMEOUT_WHILE_RECOVERING: Duration = Duration::from_secs(60);
/// A writer that was told to wait is taken to be waiting for this long.
const WAITING_FOR: Duration = Duration::from_millis(300);
/// An extent that is larger takes much longer to read than to seek to, even as a stripe.
const SEEK_BOUND_SLOTS: u32 = 4096;
/// A controller holds this many extents in under 2 GiB, and a standby loads them in seconds.
const AMPLE_EXTENTS: usize = 2 << 20;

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

    /// A stripe that the cell cannot hold would leave the data as copies, or even turn its stripes into copies.
    /// The usual stripe may wait for the cell to grow, as that of a new volume does.
    pub fn check_can_change_stripe(&self, present: Policy, wanted: Policy) -> Result<(), AdminError> {
        let gain =
            |policy: Policy| policy.stripe().map(|stripe| self.map.stripe_gain(stripe, policy.copies()));
        let Some(Err(why)) = gain(wanted) else { return Ok(()) };
        let only_loses_stripes = wanted.copies() == present.copies() && matches!(gain(present), Some(Ok(_)));
        let is_usual = Policy::with_usual_stripe(wanted.copies()).is_ok_and(|usual| usual == wanted);
        if wanted.stripe() == present.stripe() || is_usual && !only_loses_stripes {
            return Ok(());
        }
        Err(refusal!(TooFewFailureDomains, "{why}: add nodes, or choose a narrower stripe or none"))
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
        let reserves = reserves.with_largest_extent(self.settings.max_piece_slots());
        self.map.set_largest_piece(slot::piece_bytes(self.settings.max_piece_slots()));
        self.domains = self.map.domain_capacities().len();
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
            level.set_reserves(&reserves, copies);
            level.extent_bytes = reserves.largest_extent_bytes();
            level.victim_bytes =
                slot::piece_bytes(self.settings.max_cleaned_slots().max(self.settings.max_piece_slots()));
            level.capacity_after_losses =
                [1, 2].map(|losses| reserves.capacity_after_losses(Scheme::Copies(copies), losses));
        }
        self.note_change(u64::MAX);
        self.evaluate_stripes(volumes, versions);
        self.count_promises(volumes);
    }

    pub fn watch_room(&mut self, now: Instant, volumes: &mut Volumes) {
        self.watch_garbage(now, volumes, self.has_waiting_writers(now));
        volumes.measure_snapshots();
        let sums = self.settle_sums(volumes);
        self.keep_room_for_trims(&sums);
        self.keep_room_for_overheads(&sums, volumes);
        self.shrinking_log_bytes = sums.get(Sum::ShrinkingLogBytes);
        let written = sums.get(Sum::Written) as usize;
        for level in &mut self.levels {
            level.keep_entries_for(written, self.map.bytes_per_entry().unwrap_or(0));
        }
        self.keep_room_for_promises(&sums);
        self.read_levels();
        self.watch_stripes(volumes);
        self.watch_swellings(now, volumes);
        volumes.forget_changes();
    }

    /// Reads the free bytes from the space map if it has changed. That takes a search.
    pub fn read_levels(&mut self) {
        if std::mem::take(&mut self.changed_bytes) > 0 {
            let (deficit_bytes, free) = self.map.deficit_and_levels(Policy::COPIES.map(Scheme::Copies));
            self.deficit_bytes = deficit_bytes;
            for ((level, copies), free) in self.levels.iter_mut().zip(Policy::COPIES).zip(free) {
                (level.free_bytes, level.free_entry_bytes) = free;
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
        self.write_off_absent_nodes(cx.now, nodes);
        self.forget_waits_if_unsettled(backlog, nodes);
        self.note_awaited_nodes(cx.now, backlog, nodes);
        let in_use = volumes.copies_in_use().map(|copies| self.level(copies));
        let margin_bytes =
            in_use.map(|level| level.free_bytes.saturating_sub(level.new_data_floor_bytes())).min();
        if self.changed_bytes > margin_bytes.unwrap_or(0) / 4 {
            self.read_levels();
        }
        let is_ample = |level: &Level| level.free_bytes > level.new_data_floor_bytes();
        self.unhelpful_free_bytes = match self.pending_free_bytes == 0 || self.levels.iter().all(is_ample) {
            true => 0,
            false => self.pending_frees_that_may_not_help(nodes),
        };
        for (index, copies) in Policy::COPIES.into_iter().enumerate() {
            self.levels[index] = self.updated_level(backlog, cx.now, volumes, extents, copies);
        }

        if let Some(&wider) = self.wider_level(volumes, Policy::COPIES[0]) {
            let narrow = &mut self.levels[0];
            narrow.could_grow &= wider.could_grow;
            narrow.awaits_rewrites = narrow.may_grow_soon() && wider.may_grow_soon();
            if wider.write_admission != WriteAdmission::Everything
                && narrow.write_admission == WriteAdmission::Everything
            {
                narrow.write_admission = WriteAdmission::Overwrites;
            }
        }
        for level in
            self.levels.iter_mut().filter(|level| level.write_admission == WriteAdmission::Everything)
        {
            level.growth_wanted_since = None;
            level.growth_was_in_sight &= level.is_about_to_refuse();
        }

        let levels_in_use = || volumes.copies_in_use().map(|copies| self.level(copies));
        let is_tight = levels_in_use().any(Level::is_tight);
        let is_scarce = levels_in_use().any(|level| level.is_scarce);
        // A controller that hears few nodes sees little room. Cleaning by that view would rewrite the cell's stripes
        // as copies on those few nodes, so it leaves the cleaners as they are.
        let (under_pressure, garbage_allowance) = if nodes.misses_most_domains(cx.now) {
            (false, self.summary.garbage_allowance)
        } else {
            // What trims have taken is known only once their extents have been sealed.
            let under_pressure = cx.now < self.waiting_until
                || levels_in_use().any(Level::is_under_pressure)
                || (is_scarce && self.begun_trim_bytes > 0);
            (
                under_pressure,
                self.decide_garbage_allowance(backlog, cx.now, nodes, volumes, extents, under_pressure)
                    as f32,
            )
        };
        let small_extent_slots = self.small_extent_slots(extents);
        let lacks_entries = !nodes.misses_most_domains(cx.now)
            && volumes
                .copies_in_use()
                .any(|copies| self.domains > copies.into() && self.level(copies).are_entries_scarce());
        let short_extent_slots = match self.map.bytes_per_entry().filter(|_| lacks_entries) {
            Some(bytes) => {
                let slots = (bytes / BLOCK_BYTES as u64).min(small_extent_slots.into()) as u32;
                Added::if_switched_on(self.settings.cluster_version, slots)
            }
            None => Added::default(),
        };

        let is_overfilled = self.deficit_bytes > 0 && self.is_overfilled();
        let merge_room_slots = volumes.policies().map(|policy| self.merge_room_slots(volumes, policy)).min();
        let summary = Space {
            write_admission: self.levels.map(|level| level.write_admission),
            garbage_allowance,
            small_extent_slots,
            short_extent_slots,
            merge_room_bytes: Added::if_switched_on(
                self.settings.cluster_version,
                merge_room_slots.unwrap_or(0) * BLOCK_BYTES as u64,
            ),
            lacks_room_to_flatten: match self.lacks_room_to_flatten(volumes) {
                true => Added::if_switched_on(self.settings.cluster_version, ()),
                false => Added::default(),
            },
            kept_below: match self.kept_below {
                PieceId(0) => Added::default(),
                below => Added::if_switched_on(self.settings.cluster_version, below),
            },
            under_pressure,
            refuses_shared_trims: Added::always(is_scarce),
            is_overfilled: Added::always(is_overfilled),
            useless_stripes: Added::always(self.useless_stripes.keys().copied().collect()),
            crowding: Added::always(self.crowding(volumes)),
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
    pub(super) fn wider_level(&self, volumes: &Volumes, copies: u8) -> Option<&Level> {
        let wider = volumes.copies_in_use().find(|&wider| wider > copies && self.domains > wider.into());
        wider.map(|wider| self.level(wider))
    }

    /// Returns the raw bytes that are in use, and will be free without any data being given up or encoded.
    pub(super) fn returning_bytes(&self, volumes: &Volumes) -> u64 {
        volumes.garbage_bytes() + self.pending_free_bytes - self.written_off_bytes + self.building_bytes
    }

    /// Returns the part of those that will be free whoever is away. Before version 11, nothing is sure to free the
    /// garbage of a snapshot.
    pub(super) fn sure_bytes(&self, volumes: &Volumes) -> u64 {
        self.returning_bytes(volumes) - if self.has_runs() { 0 } else { volumes.frozen_garbage_bytes() }
    }

    /// Returns what a level's free bytes are sure to rise to. Writes are admitted and room is promised against this alone.
    pub(super) fn sure_room_bytes(&self, volumes: &Volumes, copies: u8) -> u64 {
        self.level(copies).free_bytes
            + (self.sure_bytes(volumes) - self.unhelpful_bytes()) / u64::from(copies)
    }

    /// Some of the frees may have been confirmed since they were looked at.
    fn unhelpful_bytes(&self) -> u64 {
        self.unhelpful_free_bytes.min(self.pending_free_bytes - self.written_off_bytes)
    }

    pub(super) fn has_runs(&self) -> bool {
        Gate::<11>::open(self.settings.cluster_version).is_ok()
    }

    /// What encoding might gain does not count: its stripes may never find a place.
    pub(super) fn is_room_on_its_way(&self, volumes: &Volumes, extents: &Extents) -> bool {
        self.returning_bytes(volumes) + extents.open_raw_bytes() > 0
    }

    /// Returns the room that is about to be free on nodes that have plenty. It does not help, since the other nodes set
    /// the level.
    fn pending_frees_that_may_not_help(&self, nodes: &Membership) -> u64 {
        let free_bytes = |id| nodes[id].record.profile.usable_bytes.saturating_sub(self.map.used_bytes(id));
        let mut frees: Vec<u64> = nodes.ids().map(free_bytes).collect();
        let middle = frees.len() / 2;
        let ample_bytes = 2 * *frees.select_nth_unstable(middle).1;
        nodes.ids().filter(|&id| free_bytes(id) > ample_bytes).map(|id| self.awaited_bytes_on(id)).sum()
    }

    fn updated_level(
        &self,
        backlog: Backlog,
        now: Instant,
        volumes: &Volumes,
        extents: &Extents,
        copies: u8,
    ) -> Level {
        let mut level = *self.level(copies);
        level.conversion_bytes = backlog.conversion_bytes / u64::from(copies);
        level.building_bytes = if self.has_runs() { self.building_bytes / u64::from(copies) } else { 0 };
        let deficit_bytes = self.deficit_bytes;
        let is_harmed = deficit_bytes > 0 || backlog.degraded_bytes > 0;
        let fault_at = level.fault_at.or(is_harmed.then_some(now));
        level.fault_at = fault_at.filter(|_| level.free_bytes < level.last_bytes());

        let sure_bytes = self.sure_bytes(volumes);
        let returning_bytes =
            if backlog.degraded_bytes > 0 { sure_bytes } else { self.returning_bytes(volumes) };
        let likely_bytes = returning_bytes + extents.open_raw_bytes();
        // Garbage that is in doubt admits no write. But none is refused before its owners have been pressed to count it.
        let doubtful_bytes = volumes.doubtful_garbage_bytes();
        let hoped_for_bytes = self.returning_bytes(volumes)
            + doubtful_bytes
            + extents.open_raw_bytes()
            + backlog.encoding_gain_bytes;
        let with = |raw_bytes: u64| level.free_bytes + raw_bytes / u64::from(copies);
        let sure_room_bytes = self.sure_room_bytes(volumes, copies);
        level.has_room_to_overwrite = sure_room_bytes > level.overwrite_floor_bytes();
        level.is_down_to_promises =
            with(hoped_for_bytes - extents.open_raw_bytes()) <= level.promised_floor_bytes();
        level.reserved_room_wanted_since.take_if(|_| level.has_room_to_overwrite);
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
            let will_have_room =
                with(returning_bytes - self.unhelpful_bytes()) > level.new_data_floor_bytes();
            let may_grow = will_have_room && sure_room_bytes > level.sure_floor_bytes();
            let fits_once_striped = backlog.encoding_gain_bytes > 0
                && with(likely_bytes + backlog.encoding_gain_bytes) > level.new_data_floor_bytes();
            let fits_once_moved = self.rebalancing_gain_bytes > 0
                && with(likely_bytes) + self.rebalancing_gain_bytes > level.new_data_floor_bytes();
            let possible_bytes = doubtful_bytes + self.shrinking_log_bytes;
            let may_fit = possible_bytes > 0
                && with(likely_bytes + backlog.encoding_gain_bytes + possible_bytes)
                    > level.new_data_floor_bytes();
            level.is_being_striped = backlog.encoding_gain_bytes > 0 && backlog.is_encoding_likely;
            level.awaits_rewrites = !may_grow
                && (will_have_room
                    || may_fit
                    || fits_once_moved
                    || (fits_once_striped && level.is_being_striped));
            level.write_admission =
                if may_grow { WriteAdmission::Everything } else { WriteAdmission::Overwrites };
            level.could_grow = fits_once_striped
                || may_fit
                || fits_once_moved
                || with(likely_bytes) > level.new_data_floor_bytes();
            if self.is_metadata_full {
                level.write_admission = WriteAdmission::Overwrites;
                (level.could_grow, level.awaits_rewrites) = (false, false);
            }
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
        let awaits_nodes = backlog.awaits_nodes || self.awaits_rest_of_mass_failure(now);
        let must_wait = may_wait || awaits_nodes || backlog.is_listing_wide_extents || backlog.is_halted;
        level.write_admission = if must_wait { WriteAdmission::Paused } else { WriteAdmission::Nothing };
        level.shortage = Some((since, least_bytes));
        (level.could_grow, level.awaits_rewrites) = (false, false);
        level
    }

    /// Decides whether new blocks must be refused now. Open extents count at their full size, and
    /// may have taken room that status had just offered. So their owners are first told to seal the idle ones.
    pub fn check_growth(&mut self, now: Instant, volume: &Volume) -> Growth {
        let level = &mut self.levels[Self::index_of(volume.record.info.policy.copies())];
        match level.write_admission {
            WriteAdmission::Everything | WriteAdmission::Paused => Growth::NotRefused,
            WriteAdmission::Nothing => Growth::Refused,
            WriteAdmission::Overwrites => {
                let since = *level.growth_wanted_since.get_or_insert(now);
                level.growth_was_in_sight |= level.could_grow;
                let timeout = if level.awaits_rewrites { TIMEOUT_WHILE_RECOVERING } else { TIMEOUT };
                // They may have taken reserved room too, however long others have been refused.
                let own_timeout = if level.is_being_striped { TIMEOUT_WHILE_RECOVERING } else { TIMEOUT };
                let awaits_its_own = volume.is_within_reservation()
                    && now - *level.reserved_room_wanted_since.get_or_insert(now) < own_timeout;
                if !awaits_its_own && (!level.growth_was_in_sight || now - since >= timeout) {
                    return Growth::Refused;
                }
                self.waiting_until = now + WAITING_FOR;
                Growth::AwaitsCleaning
            }
        }
    }

    /// Whether some volume's new blocks are refused, or soon will be.
    pub fn is_about_to_refuse(&self, volumes: &Volumes) -> bool {
        volumes.copies_in_use().any(|copies| self.level(copies).is_about_to_refuse())
    }

    pub fn has_waiting_writers(&self, now: Instant) -> bool {
        now < self.waiting_until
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
