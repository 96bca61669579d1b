//! Classes of flash: which volumes may be always on it, and what each volume has of it.
//!
//! A volume's owner brings its blocks to flash or takes them off, so it is given one even if it has no client. Nothing here is
//! stored but the class itself.
//!
//! A promise can end without any owner hearing of it, as at a deletion or a rollback. So nodes say which pieces they keep slots
//! of, and are told to release those that no volume with such a promise can read.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_commands::volumes::{OnFlash, SetFlashClass};
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_core::slot::bytes_of;
use weir_core::{ExtentId, ExtentSpan, FlashClass, NodeId, PieceId, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{CachedPieces, FlashProgress, Notification};
use weir_wire::types::{NodeState, VolumeInfo};
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::extents::anchor_of;
use crate::space::Sum;

/// A node's journal leaves its cache at least this share of its flash.
const CACHE_SHARE: f64 = 5.0 / 6.0;
/// A volume takes this much flash for each of its bytes, with its map, its indexes and the outputs of its merges.
const FLASH_PER_BYTE: f64 = 17.0 / 16.0;
const PROGRESS_BELIEVED_FOR: Duration = Duration::from_secs(3);
const STUCK_AFTER: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each gateway in turn is asked to adopt a volume for this long.
const TURN: Duration = Duration::from_secs(10);
const MAX_ASKED_AT_ONCE: usize = 256;
/// A node's heartbeats name fewer between two looks.
const MAX_JUDGED_PIECES: usize = 4 * CachedPieces::MAX_PIECES;

type ByVolume = FxHashMap<VolumeId, u64>;

#[derive(Default)]
pub(super) struct FlashUse {
    by_node: BTreeMap<NodeId, Counts>,
    /// The sums of the nodes' last whole rounds, by the version that keeps the extent.
    cached_bytes: ByVolume,
    progress: BTreeMap<VolumeId, (Instant, FlashProgress)>,
    /// The least that each volume has had left to do since it last had nothing, and when it got there.
    least_left: BTreeMap<VolumeId, (u64, Instant)>,
    next_look: Instant,
    /// The last volume for which an owner was asked, if others had to wait.
    asked_until: Option<VolumeId>,
}

#[derive(Default)]
struct Counts {
    last_round: ByVolume,
    /// The round that is under way, and where it goes on.
    so_far: ByVolume,
    next: PieceId,
    /// The pieces that it has said it keeps since the last look, with their extents' anchors.
    kept: Vec<(PieceId, ExtentId)>,
    released: Vec<PieceId>,
}

impl FlashUse {
    pub(super) fn take_released(&mut self, node: NodeId) -> Vec<PieceId> {
        self.by_node.get_mut(&node).map(|counts| std::mem::take(&mut counts.released)).unwrap_or_default()
    }

    fn end_round(&mut self, node: NodeId, round: ByVolume) {
        round.iter().for_each(|(&id, bytes)| *self.cached_bytes.entry(id).or_default() += bytes);
        for (id, bytes) in std::mem::replace(&mut self.by_node.entry(node).or_default().last_round, round) {
            if let Entry::Occupied(mut sum) = self.cached_bytes.entry(id) {
                *sum.get_mut() -= bytes;
                if *sum.get() == 0 {
                    sum.remove();
                }
            }
        }
    }
}

impl ControllerState {
    pub fn set_flash_class(
        &mut self,
        SetFlashClass { gate, name, class }: SetFlashClass,
    ) -> Result<(), AdminError> {
        Gate::<11>::open(self.cell.cluster_version())?;
        let id = self.volumes.find(&name)?;
        let info = &self.volumes[id].record.info;
        if class == FlashClass::Always && info.flash_class() != class {
            self.check_flash_for(info.size_bytes).map_err(|why| why.volume(&name))?;
        }
        self.volumes.alter_volume(&mut self.cx, &self.cell, &mut self.sessions, &name, |info| {
            info.flash = if class == FlashClass::Auto { Added::default() } else { Added::new(gate, class) };
            Ok(())
        })?;
        let flash = self.volumes[id].record.info.flash_handed_down();
        for id in Vec::from_iter(self.volumes.snapshots_of(&name)) {
            if self.volumes[id].record.info.flash != flash {
                self.volumes.revise(&mut self.cx, &mut self.sessions, id, |info| info.flash = flash);
            }
        }
        self.flash.next_look = self.cx.now;
        Ok(())
    }

    /// Refuses to give a volume that is always on flash a size for which the cell has too little.
    pub(super) fn check_flash_to_resize(&self, info: &VolumeInfo, size_bytes: u64) -> Result<(), AdminError> {
        match size_bytes.saturating_sub(info.size_bytes) {
            more @ 1.. if info.flash_class() == FlashClass::Always => {
                self.check_flash_for(more).map_err(|why| why.volume(&info.name))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn flash_left_to_promise(&self) -> u64 {
        self.most_always_bytes().saturating_sub(self.space.sums(&self.volumes).get(Sum::AlwaysOnFlashBytes))
    }

    /// Checks that so many more bytes of volumes can be always on flash. A volume counts by its size, since it may be filled.
    pub(super) fn check_flash_for(&self, more_bytes: u64) -> Result<(), AdminError> {
        let left_bytes = self.flash_left_to_promise();
        if more_bytes <= left_bytes {
            return Ok(());
        }
        Err(refusal!(
            NoFlash,
            "the cell can keep {} more always on flash, and not {}: such volumes must fit after the loss of a node, and \
             leave half of the flash to the others",
            Size(left_bytes),
            Size(more_bytes)
        ))
    }

    fn always_on_flash(&self) -> impl Iterator<Item = &VolumeInfo> {
        let records = self.volumes.unusual().map(|(_, volume)| &volume.record);
        let heads = records.filter(|it| it.is_listed && !it.info.is_snapshot).map(|it| &it.info);
        heads.filter(|it| it.flash_class() == FlashClass::Always)
    }

    fn most_always_bytes(&self) -> u64 {
        let nodes = self.nodes.iter().map(|(_, node)| node).filter(|node| !node.is_leaving());
        let sizes =
            nodes.map(|it| (it.record.profile.capacity_bytes as f64, it.record.profile.flash_bytes as f64));
        let sizes = Vec::from_iter(sizes.filter(|&(capacity, _)| capacity > 0.0));
        // Data is spread by capacity, so the node with the least flash for its size is the first to be full.
        let least_ratio =
            sizes.iter().map(|(capacity, flash)| flash / capacity).reduce(f64::min).unwrap_or(0.0);
        let capacities = sizes.iter().map(|&(capacity, _)| capacity);
        let after_a_loss = least_ratio * (capacities.clone().sum::<f64>() - capacities.fold(0.0, f64::max));
        let half = sizes.iter().map(|&(_, flash)| flash).sum::<f64>() / 2.0;
        (after_a_loss.min(half) * CACHE_SHARE / FLASH_PER_BYTE) as u64
    }

    /// A volume that has been undeleted loses its class if others have taken the flash. To refuse it would let its data expire.
    pub(super) fn readmit_to_flash(&mut self, id: VolumeId) {
        let info = &self.volumes[id].record.info;
        if info.flash_class() == FlashClass::Always && self.check_flash_for(0).is_err() {
            tracing::warn!(volume = %info.name, "undeleted as no longer always on flash, for lack of that");
            self.volumes.revise(&mut self.cx, &mut self.sessions, id, |info| info.flash = Added::default());
        }
    }

    pub(super) fn note_cached_pieces(
        &mut self,
        node: NodeId,
        CachedPieces { from, until, slots, kept }: &CachedPieces,
    ) {
        let counts = self.flash.by_node.entry(node).or_default();
        if *from == PieceId(0) {
            counts.so_far.clear();
        } else if *from != counts.next {
            return;
        }
        let extent_of = |piece| {
            // A substitute has slots of other nodes' pieces.
            let held = |holder| self.nodes[holder].pieces.get(&piece).copied();
            held(node).or_else(|| held(self.nodes.holder_of(piece)?))
        };
        let anchor_of = |id| self.extents.get(&id).map(|extent| anchor_of(id, extent));
        let tree = self.versions.tree();
        // To look an extent up takes longer than all the rest, and most volumes have no snapshot.
        let keeper_of =
            |id: ExtentId| tree.keeper_of_all(id.volume).or_else(|| tree.keeper_of(anchor_of(id)?));
        let kept = kept.iter().take(MAX_JUDGED_PIECES.saturating_sub(counts.kept.len()));
        counts.kept.extend(kept.filter_map(|&piece| Some((piece, anchor_of(extent_of(piece)?)?))));
        for &(piece, slots) in slots.iter().take(CachedPieces::MAX_PIECES) {
            if let Some(keeper) = extent_of(piece).and_then(keeper_of) {
                let sum = counts.so_far.entry(keeper).or_default();
                *sum = (*sum + bytes_of(slots)).min(bytes_of(u32::MAX));
            }
        }
        counts.next = until.unwrap_or_default();
        if until.is_none() {
            let round = std::mem::take(&mut counts.so_far);
            self.flash.end_round(node, round);
        }
    }

    pub(super) fn note_flash_progress(&mut self, session: SessionId, progress: FlashProgress) {
        if self.volumes.owner_of(&self.sessions, progress.volume) == Some(session) {
            self.flash.progress.insert(progress.volume, (self.cx.now, progress));
            let latest = (progress.left_bytes, self.cx.now);
            self.flash
                .least_left
                .entry(progress.volume)
                .and_modify(|it| *it = latest.min(*it))
                .or_insert(latest);
            if progress.left_bytes == 0 {
                self.flash.least_left.remove(&progress.volume);
            }
        }
    }

    pub(super) fn off_flash_warning(&self) -> Option<Warning> {
        let stuck =
            self.flash.least_left.iter().filter(|(_, (_, since))| self.cx.now - *since >= STUCK_AFTER);
        let stuck = stuck.filter_map(|(&id, _)| Some(&self.volumes.get(id)?.record.info));
        let mut stuck = stuck.filter(|info| info.flash_class() == FlashClass::Always);
        let (name, others) = (&stuck.next()?.name, stuck.count());
        let more = if others == 0 { String::new() } else { format!(", and so it is with {others} more") };
        let warning = warning!(
            VolumeOffFlash,
            "Volume '{name}' should be always on flash, but a part of it is read from spindles{more}. Mend or add flash."
        );
        Some(warning.volume(name))
    }

    fn reported_left_bytes(&self, info: &VolumeInfo) -> Option<u64> {
        let (at, progress) = self.flash.progress.get(&info.id)?;
        (self.cx.now - *at < PROGRESS_BELIEVED_FOR && progress.revision == info.revision)
            .then_some(progress.left_bytes)
    }

    pub(super) fn on_flash(&self, id: VolumeId) -> OnFlash {
        let info = &self.volumes[id].record.info;
        let versions = self.volumes.snapshots_of(&info.name).chain([id]);
        let cached_bytes: u64 = versions.filter_map(|id| self.flash.cached_bytes.get(&id)).sum();
        let left_bytes = match (info.flash_class(), self.reported_left_bytes(info)) {
            (FlashClass::Auto, _) => 0,
            (FlashClass::Always, reported) => reported.unwrap_or(info.size_bytes),
            // The nodes' counts may be older than the latest reads.
            (FlashClass::Never, Some(1..)) => cached_bytes.max(1),
            (FlashClass::Never, None) => {
                cached_bytes.max(self.volumes.owner_of(&self.sessions, id).is_some().into())
            }
            (FlashClass::Never, Some(0)) => 0,
        };
        OnFlash { cached_bytes, left_bytes }
    }

    fn release_what_is_not_promised(&mut self) {
        if self.flash.by_node.values().all(|counts| counts.kept.is_empty()) {
            return;
        }
        let lineages = self.always_on_flash().map(|it| self.versions.tree()[it.id].lineage());
        let mut promised = Vec::from_iter(lineages.flat_map(|it| it.spans()).map(ExtentSpan::ids));
        promised.sort_unstable_by_key(|ids| ids.start);
        promised.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            last.end = if overlaps { last.end.max(next.end) } else { last.end };
            overlaps
        });
        let is_promised = |anchor: &ExtentId| {
            promised
                .get(promised.partition_point(|ids| ids.end <= *anchor))
                .is_some_and(|it| it.contains(anchor))
        };
        for Counts { kept, released, .. } in self.flash.by_node.values_mut() {
            *released = kept.drain(..).filter(|(_, anchor)| !is_promised(anchor)).map(|it| it.0).collect();
        }
    }

    /// Asks for an owner wherever a class has yet to be seen to. That also tells an owner which has missed the news of it.
    pub(super) fn watch_flash_classes(&mut self) {
        let now = self.cx.now;
        if now < self.flash.next_look {
            return;
        }
        self.flash.next_look = now + LOOK_EVERY;
        self.flash.progress.retain(|_, (at, _)| now - *at < PROGRESS_BELIEVED_FOR);
        self.flash.least_left.retain(|id, _| self.flash.progress.contains_key(id));
        let is_gone =
            |id: &NodeId| !self.nodes.iter().any(|(it, node)| it == *id && node.state != NodeState::Lost);
        for node in Vec::from_iter(self.flash.by_node.keys().copied().filter(is_gone)) {
            self.flash.end_round(node, ByVolume::default());
            self.flash.by_node.remove(&node);
        }
        self.release_what_is_not_promised();
        let records = self
            .volumes
            .unusual()
            .filter(|&(id, _)| Some(id) > self.flash.asked_until)
            .map(|(_, it)| &it.record);
        let heads =
            records.filter(|it| it.is_listed && !it.info.is_snapshot && it.info.flash.get().is_some());
        let unseen = heads.map(|it| &it.info).filter(|it| self.reported_left_bytes(it).is_none());
        let due = Vec::from_iter(
            unseen.filter(|it| self.on_flash(it.id).left_bytes > 0).take(MAX_ASKED_AT_ONCE).cloned(),
        );
        self.flash.asked_until = due.get(MAX_ASKED_AT_ONCE - 1).map(|info| info.id);
        for info in due {
            let (id, turn) = (info.id, now.0 / TURN.as_nanos() as u64);
            self.volumes.tell_owner_or_adopter(
                &mut self.cx,
                &mut self.sessions,
                id,
                turn,
                Notification::Adopt(info),
            );
        }
    }
}
