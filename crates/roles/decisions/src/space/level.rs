//! How full the cell is for one number of copies, and where each kind of work must stop.
//!
//! ```text
//!   free bytes
//!     |  everything
//!     +- reservations      new blocks get ENOSPC as they do below, unless their volume has reserved room
//!     +- growth reserve    new blocks get ENOSPC, once garbage and idle extents could not lift us above this
//!     |  overwrites
//!     +- halfway       nothing else is admitted, unless room that is sure to come back would lift us above this
//!     |  overwrites
//!     +- GC reserve    client writes wait
//!     |  GC and trims
//!     +- half of it        the last reserve, which `reserve.rs` grants to one volume at a time
//!     0
//! ```

use std::time::Duration;

use weir_core::Scheme;
use weir_core::slot::{self, BLOCK_BYTES};
use weir_host::Instant;
use weir_placement::{OWN_MAP_BYTES, Reserves, less_block_maps};
use weir_wire::control::{ENTRIES_TO_OVERWRITE, Open, WriteAdmission};

use super::overhead::Overheads;

/// This is longer than it takes for idle extents to be sealed, and for nodes to confirm it.
const RESERVE_LOST_AFTER: Duration = Duration::from_secs(2);
/// A volume may hold this much garbage that is too little to clean or to report.
const GC_FLOOR_SLOTS: u32 = 16;
const MOST_UNCLEANED_EXTENTS: u64 = 8;
/// With its map and the headers of its shortest extents, a volume is taken to hold this much while nothing more is known.
const OVERHEAD_BYTES: u64 = slot::bytes_of(32);

/// The state of the cell for one number of copies. Bytes are those of one copy.
#[derive(Clone, Copy, Debug)]
pub struct Level {
    pub free_bytes: u64,
    /// What open outputs and rewrites have taken, and will give back.
    pub(super) building_bytes: u64,
    /// The part of the free bytes that lies on nodes which take new pieces.
    pub(super) reachable_bytes: u64,
    /// What the free entries of the nodes' tables are worth. The free bytes are never more.
    pub(super) free_entry_bytes: u64,
    /// What the entries are worth that volumes need in order to be overwritten.
    kept_entry_bytes: u64,
    /// What the nodes could take if no room were kept for a rebuild, unless too few of them take anything.
    pub(super) bare_room_bytes: Option<u64>,
    pub growth_bytes: u64,
    pub gc_bytes: u64,
    /// The part of the GC reserve that has been added for unusually long checkpoints.
    long_checkpoint_bytes: u64,
    /// The size of a largest extent.
    pub(super) extent_bytes: u64,
    /// The size of the largest victim that a cleaner can have.
    pub(super) victim_bytes: u64,
    /// The room for the checkpoint of the volume that is [asking](Self::for_opening) for an extent, if it has said.
    asked_checkpoint_bytes: u64,
    /// The room that has been promised to the conversions that a change of policy has begun.
    pub(super) conversion_bytes: u64,
    /// The room that is [reserved](super::reservations) for volumes, and that they have yet to use.
    pub(super) reserved_bytes: u64,
    /// The room that is promised to flattenings, beyond what their volumes have reserved.
    pub(super) flattening_bytes: u64,
    /// The room that overwrites will take as they turn useless stripes into copies.
    pub(super) unstriping_bytes: u64,
    /// The room that the [indexes](super::indexes) of what is stored may yet take.
    pub(super) index_bytes: u64,
    /// Whether copies are being turned into stripes, which will make room.
    pub(super) is_being_striped: bool,
    /// Whether room that is sure to come back would lift us above the floor for overwrites.
    pub(super) has_room_to_overwrite: bool,
    /// Whether nothing that is on its way back would lift us above the [promises](Self::promised_floor_bytes).
    pub(super) is_down_to_promises: bool,
    /// The room that is kept for [trims of shared blocks](super::shared_trims).
    pub(super) shared_trim_bytes: u64,
    /// Whether that is gone, and what is left is needed for overwrites or for other trims.
    pub(super) is_scarce: bool,
    /// The room that is kept for garbage that is too little to clean, beyond what the growth reserve allows for.
    uncleaned_bytes: u64,
    /// The same for the volumes that are too many for that.
    own_map_bytes: u64,
    /// What new data has yet to lose until all volumes have been written and overwritten: more of that room, and what they
    /// hold by then.
    overhead_bytes: u64,
    /// What the cell could hold above its growth reserve after losing its largest failure domain, and its two largest.
    pub(super) capacity_after_losses: [u64; 2],
    pub write_admission: WriteAdmission,
    /// Since when headroom has been short without getting better, and by how much.
    pub(super) shortage: Option<(Instant, u64)>,
    /// Since when only encoding could make room for overwrites, and has made no progress.
    pub(super) stalled_at: Option<Instant>,
    /// When there was a fault, if the last reserve has not been whole since.
    pub(super) fault_at: Option<Instant>,
    /// Whether new blocks would be admitted if all the room in open extents turned out to be unwritten.
    pub(super) could_grow: bool,
    /// Whether they will be admitted once the garbage of snapshots has been freed, or extents have been counted, compressed, striped or moved.
    pub(super) awaits_rewrites: bool,
    /// Since when new blocks have been asked for, without the write admission ever allowing them.
    pub(super) growth_wanted_since: Option<Instant>,
    /// Since when a volume that is within its reservation has asked for it in vain.
    pub(super) reserved_room_wanted_since: Option<Instant>,
    /// Whether `could_grow` has held while they were asked for, since the cell last had room to spare. The estimate dips while the
    /// extents that a cleaner is emptying are not yet garbage.
    pub(super) growth_was_in_sight: bool,
}

impl Default for Level {
    fn default() -> Self {
        Self {
            free_bytes: 0,
            building_bytes: 0,
            reachable_bytes: 0,
            free_entry_bytes: 0,
            kept_entry_bytes: 0,
            bare_room_bytes: None,
            growth_bytes: 0,
            gc_bytes: 0,
            long_checkpoint_bytes: 0,
            extent_bytes: 0,
            victim_bytes: 0,
            asked_checkpoint_bytes: 0,
            conversion_bytes: 0,
            reserved_bytes: 0,
            flattening_bytes: 0,
            unstriping_bytes: 0,
            index_bytes: 0,
            is_being_striped: false,
            has_room_to_overwrite: false,
            is_down_to_promises: false,
            shared_trim_bytes: 0,
            is_scarce: false,
            uncleaned_bytes: 0,
            own_map_bytes: 0,
            overhead_bytes: 0,
            capacity_after_losses: [0; 2],
            write_admission: WriteAdmission::Paused,
            shortage: None,
            stalled_at: None,
            fault_at: None,
            could_grow: false,
            awaits_rewrites: false,
            growth_wanted_since: None,
            reserved_room_wanted_since: None,
            growth_was_in_sight: false,
        }
    }
}

impl Level {
    pub(super) fn note_fault(&mut self, now: Instant) {
        self.fault_at.get_or_insert(now);
    }

    /// Once the cell is full, each volume may still gain some garbage that it neither reports nor cleans. That may take a
    /// quarter of the room for overwrites, which is plenty unless the cell is very small.
    ///
    /// Beyond that, room is promised to each volume that has something to overwrite. One that shares blocks with a
    /// snapshot has it among the room for its trims.
    pub(super) fn keep_room_for_uncleaned(&mut self, volumes: usize, overheads: Overheads) {
        let overwrite_bytes = self.growth_bytes - self.gc_bytes;
        let common_bytes = overwrite_bytes.min(MOST_UNCLEANED_EXTENTS * self.extent_bytes);
        let within = |bytes: u64| bytes.min(common_bytes).saturating_sub(overwrite_bytes / 4);
        let beyond = |bytes: u64| bytes.saturating_sub(common_bytes.max(overwrite_bytes / 4));
        (self.uncleaned_bytes, self.own_map_bytes, self.overhead_bytes) = match overheads {
            Overheads::Reported { written_bytes, all_bytes } => {
                // Volumes that are far too many for the common part get no share of the room for overwrites.
                let uncleaned_bytes = within(written_bytes);
                let own_map_bytes = (2 * beyond(written_bytes)).min(written_bytes - uncleaned_bytes);
                let later_bytes = all_bytes - uncleaned_bytes - own_map_bytes;
                (uncleaned_bytes, own_map_bytes, later_bytes.saturating_sub(self.growth_bytes / 8))
            }
            Overheads::Unknown { written, all } => {
                let own_map_bytes = beyond(written * OWN_MAP_BYTES);
                let held_bytes = (volumes as u64 * OVERHEAD_BYTES).saturating_sub(self.growth_bytes / 8);
                let later_bytes = beyond(all * OWN_MAP_BYTES) - own_map_bytes + held_bytes;
                (within(volumes as u64 * OWN_MAP_BYTES), own_map_bytes, later_bytes)
            }
        };
    }

    /// Nothing is freed without a checkpoint, so overwrites must leave that room too. New data has left it, unless the
    /// cell was filled by an earlier release. So overwrites keep half of their own in any case.
    pub(super) fn keep_room_for_checkpoints(&mut self, bytes: u64) {
        let usual_bytes = self.usual_gc_bytes();
        self.long_checkpoint_bytes = bytes.min((self.growth_bytes - usual_bytes) / 2);
        self.gc_bytes = usual_bytes + self.long_checkpoint_bytes;
    }

    fn usual_gc_bytes(&self) -> u64 {
        self.gc_bytes - self.long_checkpoint_bytes
    }

    pub(super) fn keep_entries_for(&mut self, written_volumes: usize, bytes_per_entry: u64) {
        self.kept_entry_bytes = written_volumes as u64 * ENTRIES_TO_OVERWRITE * bytes_per_entry;
    }

    /// Returns what the kept entries take of the free bytes. That is nothing while long extents leave entries to spare, and
    /// the bytes that are kept for each volume come with their entries too.
    fn table_bytes(&self) -> u64 {
        let spare_bytes = self.free_entry_bytes.saturating_sub(self.free_bytes);
        self.kept_entry_bytes
            .saturating_sub(spare_bytes)
            .saturating_sub(self.uncleaned_bytes + self.own_map_bytes)
    }

    /// Whether new blocks will soon be refused for want of entries, so that volumes should give back all that they can.
    pub(super) fn are_entries_scarce(&self) -> bool {
        self.free_entry_bytes.saturating_sub(self.kept_entry_bytes)
            < self.growth_bytes + self.growth_bytes / 2
    }

    /// Whether most of the entries that new data could have are kept for overwrites.
    pub fn is_spent_on_entries(&self) -> bool {
        self.kept_entry_bytes > self.free_entry_bytes.saturating_sub(self.growth_bytes) / 2
    }

    /// Returns the last reserve. In a small cell it takes more than half to clean a largest extent.
    pub fn last_bytes(&self) -> u64 {
        (self.victim_bytes + self.checkpoint_bytes()).clamp(self.usual_gc_bytes() / 2, self.usual_gc_bytes())
    }

    /// Returns the free bytes by which writers go. The GC reserve is there for outputs, so those that fit above the last reserve
    /// count as lying in it.
    pub(super) fn free_bytes_for_writers(&self) -> u64 {
        self.free_bytes + self.building_bytes.min((self.usual_gc_bytes() - self.last_bytes()) / 4 * 3)
    }

    /// Returns the level as it is for one opening, which gets an extent only if the room for its checkpoint is left too.
    /// A gateway asks for the worst case, and that must not keep all cleaning out of the last reserve.
    pub(super) fn for_opening(self, open: &Open) -> Self {
        // A checkpoint may take two extents, and each piece takes a page besides its slots.
        let asked_bytes =
            open.checkpoint_slots.get().map_or(0, |&slots| slot::bytes_of(slots.saturating_add(2)));
        Self { asked_checkpoint_bytes: asked_bytes.min(self.usual_gc_bytes() / 2), ..self }
    }

    /// Returns the part of the last reserve that is kept for the checkpoint, without which nothing is ever freed. It is
    /// never less than a share of the reserve, for other volumes and for gateways that do not say what they need.
    pub(super) fn checkpoint_bytes(&self) -> u64 {
        let gc_bytes = self.usual_gc_bytes();
        (gc_bytes / 8 + OWN_MAP_BYTES).min(gc_bytes / 4).max(self.asked_checkpoint_bytes)
    }

    /// Returns the same for a cell whose headroom is broken.
    pub(super) fn bare_checkpoint_bytes(&self) -> u64 {
        (self.extent_bytes / 4).max(self.asked_checkpoint_bytes.min(self.extent_bytes * 3 / 4))
    }

    /// Cleaning leaves some bare room to trims, since a victim may give its room back on other nodes than those that have run out.
    pub(super) fn bare_cleaning_floor_bytes(&self) -> u64 {
        self.bare_checkpoint_bytes() + self.extent_bytes / 4
    }

    /// Returns the bare room that it takes to clean a largest extent.
    pub(super) fn bare_cleaning_bytes(&self) -> u64 {
        self.bare_cleaning_floor_bytes() + self.extent_bytes
    }

    pub(super) fn can_checkpoint(&self) -> bool {
        self.free_bytes >= self.asked_checkpoint_bytes
    }

    pub(super) fn can_clean(&self, live_slots: u32) -> bool {
        self.free_bytes >= slot::piece_bytes(live_slots) + self.checkpoint_bytes()
    }

    /// Returns what a cleaner leaves for its checkpoint when the cell would otherwise stand still.
    pub(super) fn least_checkpoint_bytes(&self) -> u64 {
        self.checkpoint_bytes() / 2
    }

    pub(super) fn can_barely_clean(&self, live_slots: u32) -> bool {
        self.free_bytes >= slot::piece_bytes(live_slots) + self.least_checkpoint_bytes()
    }

    /// Whether a fault has taken the last reserve, and what was under way has not brought it back.
    pub(super) fn has_lost_its_reserve(&self, now: Instant) -> bool {
        self.fault_at.is_some_and(|at| now - at >= RESERVE_LOST_AFTER)
    }

    pub(super) fn is_open(&self) -> bool {
        self.write_admission == WriteAdmission::Everything
    }

    pub(super) fn may_grow_soon(&self) -> bool {
        self.write_admission == WriteAdmission::Everything || self.awaits_rewrites
    }

    pub(super) fn has_stalled_for(&self, time: Duration, now: Instant) -> bool {
        self.stalled_at.is_some_and(|at| now - at >= time)
    }

    /// Whether nothing that is under way or could be done is sure to make room for overwrites.
    pub(super) fn is_short(&self) -> bool {
        self.shortage.is_some()
    }

    pub(super) fn writable_bytes(&self, volumes: usize, extent_slots: u32) -> u64 {
        let gc_floor_bytes = (volumes as u64 * slot::bytes_of(GC_FLOOR_SLOTS)).min(self.growth_bytes / 8);
        let slots = slot::slots_in(
            self.reachable_bytes
                .saturating_sub(self.growth_bytes + gc_floor_bytes)
                .saturating_sub(self.uncleaned_bytes + self.overhead_bytes)
                .saturating_sub(self.promised_bytes()),
            extent_slots,
        );
        if self.shortage.is_some() { 0 } else { less_block_maps(slots * BLOCK_BYTES as u64) }
    }

    /// Returns the free bytes that new data must leave.
    pub(super) fn new_data_floor_bytes(&self) -> u64 {
        (self.growth_bytes + self.uncleaned_bytes).saturating_add(self.promised_bytes())
    }

    /// Returns all the room that has been promised, beyond the headroom and the reserves.
    fn promised_bytes(&self) -> u64 {
        [
            self.conversion_bytes,
            self.shared_trim_bytes,
            self.reserved_bytes,
            self.flattening_bytes,
            self.unstriping_bytes,
            self.index_bytes,
            self.own_map_bytes,
            self.table_bytes(),
        ]
        .into_iter()
        .fold(0, u64::saturating_add)
    }

    /// Returns the free bytes that it takes to keep every promise and still overwrite. Drains, snapshots and clones leave them.
    pub(super) fn promised_floor_bytes(&self) -> u64 {
        self.overwrite_floor_bytes().saturating_add(self.promised_bytes())
    }

    /// Conversions leave what is promised to others. Not all have been admitted: deleting a version can begin one.
    pub(super) fn conversion_floor_bytes(&self) -> u64 {
        self.promised_floor_bytes() - self.conversion_bytes
    }

    pub(super) fn set_reserves(&mut self, reserves: &Reserves, copies: u8) {
        self.growth_bytes = reserves.growth_bytes(Scheme::Copies(copies));
        self.gc_bytes = reserves.gc_bytes(Scheme::Copies(copies)).min(self.growth_bytes);
        self.long_checkpoint_bytes = 0;
    }

    /// Returns the free bytes that new data and snapshots must leave even if no snapshot's garbage is ever freed.
    pub(super) fn sure_floor_bytes(&self) -> u64 {
        [self.reserved_bytes, self.flattening_bytes, self.unstriping_bytes, self.index_bytes]
            .into_iter()
            .fold(self.overwrite_floor_bytes(), u64::saturating_add)
    }

    /// Returns the free bytes that conversions, snapshots and clones must leave to overwrites. New data
    /// may have gone somewhat below its own floor, since it is admitted a whole extent at a time, so this lies lower.
    pub(super) fn overwrite_floor_bytes(&self) -> u64 {
        self.gc_bytes.midpoint(self.growth_bytes)
    }

    /// Returns the free bytes that trims of shared blocks must leave. They need room below where new data may have stopped.
    pub(super) fn shared_trim_floor_bytes(&self) -> u64 {
        self.gc_bytes.midpoint(self.overwrite_floor_bytes())
    }

    pub(super) fn tight_bytes(&self) -> u64 {
        (self.growth_bytes + self.growth_bytes / 2 + self.uncleaned_bytes)
            .saturating_add(self.shared_trim_bytes)
    }

    /// Whether new blocks are about to be refused, so that all that can be encoded should be.
    pub fn is_tight(&self) -> bool {
        self.free_bytes < self.tight_bytes()
    }

    /// Unlike [`Self::is_tight`], this counts what has been promised.
    pub(super) fn is_about_to_refuse(&self) -> bool {
        self.write_admission != WriteAdmission::Everything
            || self.free_bytes < self.new_data_floor_bytes().saturating_add(self.growth_bytes / 2)
    }

    /// Whether new blocks are waiting for room that may yet be made. With much promised, that begins before room is tight.
    pub fn is_awaited(&self) -> bool {
        self.could_grow && self.growth_wanted_since.is_some()
    }

    pub(super) fn is_under_pressure(&self) -> bool {
        self.free_bytes_for_writers() <= self.gc_bytes + (self.growth_bytes - self.gc_bytes) / 8
    }
}
