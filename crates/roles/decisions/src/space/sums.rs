//! Sums over all volumes, which cost only as much as has changed since the last tick.
//!
//! Each volume's part is remembered, and is worked out again when the table lists that volume as changed.

use rustc_hash::FxHashMap;
use weir_core::slot::SLOT_BYTES;
use weir_core::{FlashClass, Policy, Scheme, VolumeId};
use weir_placement::{NoGain, stripe_gain};

use super::SpaceAccounts;
use super::indexes::{lacking_index_bytes, lacking_map_bytes, unusual_checkpoint_bytes, with_share};
use super::overhead::lacking_overhead_bytes;
use super::shared_trims::{begun_bytes_of, trim_bytes_of};
use crate::ownership::{Volume, Volumes};

#[derive(Clone, Copy)]
pub enum Sum {
    /// The raw bytes for trims of shared blocks, and those that open extents may keep of them.
    SharedTrimBytes,
    BegunTrimBytes,
    /// The raw bytes that reservations have yet to use, before and after they have gone cold.
    ReservedBytes,
    ColdReservedBytes,
    /// What flattenings need beyond that.
    FlatteningBytes,
    /// The raw bytes that overwrites can add where stripes have become useless, so that nothing encodes them again.
    /// Those of a snapshot count too, since they pass to a volume when it is deleted. Stripes that have too few failure domains
    /// are left to [narrowing](super::narrowing).
    UnstripingBytes,
    /// The raw bytes that indexes and maps may yet take for the data that is stored.
    IndexBytes,
    /// The part of those that is for checkpoints, in one copy.
    CheckpointBytes,
    /// The raw bytes in the sealed logs of volumes whose data compresses. Their flushes may free any part of that.
    ShrinkingLogBytes,
    /// What listed volumes share with snapshots, what they have by themselves, and what they could still get.
    InheritedBytes,
    OwnBytes,
    UnwrittenBytes,
    SizeBytes,
    AlwaysOnFlashBytes,
    /// The live data of volumes and snapshots before compression, and what that has saved.
    PlainBytes,
    SavedBytes,
    /// What listed volumes may yet take [besides their blocks](super::overhead), in one copy, and what those that have extents may.
    OverheadBytes,
    OverheadOfWrittenBytes,
    /// The listed volumes that have extents, those that share no blocks, and those that are both.
    Written,
    Unshared,
    UnsharedAndWritten,
}

type Part = [u64; Sum::UnsharedAndWritten as usize + 1];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sums([u128; Sum::UnsharedAndWritten as usize + 1]);

impl Sums {
    pub fn get(&self, sum: Sum) -> u64 {
        self.0[sum as usize].try_into().unwrap_or(u64::MAX)
    }

    fn exchange(&mut self, old: Option<&Part>, new: Option<&Part>) {
        self.0.iter_mut().zip(old.into_iter().flatten()).for_each(|(sum, &part)| *sum -= u128::from(part));
        self.0.iter_mut().zip(new.into_iter().flatten()).for_each(|(sum, &part)| *sum += u128::from(part));
    }
}

/// All that a part depends on besides its volume. It changes only with the cell's members and settings.
#[derive(Clone, Copy, PartialEq)]
struct Terms {
    policy: Policy,
    cold_scheme: Scheme,
    is_too_skewed: bool,
    cold_index_share: f64,
    index_share_of_copies: f64,
}

#[derive(Default)]
pub(super) struct Parts {
    terms: Vec<Terms>,
    all: FxHashMap<VolumeId, Part>,
    sums: Sums,
}

fn part_of(volume: &Volume, terms: &[Terms]) -> Part {
    let Volume { record, kept, .. } = volume;
    let (info, copies) = (&record.info, record.info.policy.copies());
    let terms = terms.iter().find(|it| it.policy == info.policy).expect("each policy in use has terms");
    let mut part = Part::default();
    let mut set = |sum: Sum, value: u64| part[sum as usize] = value;

    set(Sum::UnstripingBytes, if terms.is_too_skewed { volume.unstriping_bytes(copies) } else { 0 });
    set(
        Sum::IndexBytes,
        lacking_index_bytes(volume, terms.cold_scheme, terms.cold_index_share)
            + lacking_map_bytes(volume, terms.cold_scheme),
    );
    set(Sum::CheckpointBytes, unusual_checkpoint_bytes(volume));
    if kept.plain_slots() > kept.slots {
        set(Sum::ShrinkingLogBytes, kept.sealed_log_slots() * SLOT_BYTES as u64 * u64::from(copies));
    }
    set(Sum::PlainBytes, volume.compression().plain_bytes);
    set(Sum::SavedBytes, volume.compression().saved_bytes);
    if volume.is_listed_or_kept_head() {
        set(Sum::SharedTrimBytes, trim_bytes_of(volume));
        set(Sum::BegunTrimBytes, if kept.open_extents > 0 { begun_bytes_of(volume) } else { 0 });
    }
    if volume.is_listed_head() {
        let [reserved_bytes, flattening_bytes] = [volume.unused_reserved_bytes(), volume.flattening_bytes()]
            .map(|bytes| with_share(bytes, terms.index_share_of_copies));
        let cold_bytes = reserved_bytes as f64 * terms.cold_scheme.expansion() / f64::from(copies);
        set(Sum::ReservedBytes, reserved_bytes);
        set(Sum::ColdReservedBytes, cold_bytes as u64);
        set(Sum::FlatteningBytes, flattening_bytes.saturating_sub(reserved_bytes));

        let inherited_bytes = record.holding.inherited_bytes;
        let own_bytes = record.stored_bytes.saturating_sub(inherited_bytes);
        set(Sum::InheritedBytes, inherited_bytes);
        set(Sum::OwnBytes, own_bytes);
        set(Sum::UnwrittenBytes, info.size_bytes.saturating_sub(own_bytes));
        set(Sum::SizeBytes, info.size_bytes);
        set(
            Sum::AlwaysOnFlashBytes,
            if info.flash_class() == FlashClass::Always { info.size_bytes } else { 0 },
        );
        set(Sum::OverheadBytes, lacking_overhead_bytes(volume));
        set(Sum::OverheadOfWrittenBytes, if kept.extents > 0 { lacking_overhead_bytes(volume) } else { 0 });
        set(Sum::Written, (kept.extents > 0).into());
        set(Sum::Unshared, (inherited_bytes == 0).into());
        set(Sum::UnsharedAndWritten, (inherited_bytes == 0 && kept.extents > 0).into());
    }
    part
}

fn sum_all(volumes: &Volumes, terms: &[Terms]) -> Sums {
    let mut sums = Sums::default();
    volumes.iter().for_each(|(_, volume)| sums.exchange(None, Some(&part_of(volume, terms))));
    sums
}

impl Parts {
    /// The parts of a policy that is not remembered can only be those of volumes that have changed.
    fn hold_under(&self, terms: &[Terms]) -> bool {
        terms.iter().all(|new| self.terms.iter().all(|old| old.policy != new.policy || old == new))
    }

    fn sums_under(&self, volumes: &Volumes, terms: &[Terms]) -> Sums {
        if !self.hold_under(terms) {
            return sum_all(volumes, terms);
        }
        let mut sums = self.sums;
        for id in volumes.changed() {
            sums.exchange(self.all.get(id), volumes.get(*id).map(|it| part_of(it, terms)).as_ref());
        }
        sums
    }

    fn update(&mut self, volumes: &Volumes, id: VolumeId) {
        let new = volumes.get(id).map(|it| part_of(it, &self.terms));
        let old = match new {
            Some(part) => self.all.insert(id, part),
            None => self.all.remove(&id),
        };
        self.sums.exchange(old.as_ref(), new.as_ref());
    }
}

impl SpaceAccounts {
    pub fn sums(&self, volumes: &Volumes) -> Sums {
        self.parts.sums_under(volumes, &self.present_terms(volumes))
    }

    /// Returns the sums as they would be on failure domains of these `capacities`.
    pub(super) fn sums_on(&self, volumes: &Volumes, capacities: &[u64]) -> Sums {
        let cold_scheme = |policy: Policy| {
            let stripe = policy.stripe().filter(|&it| stripe_gain(capacities, it, policy.copies()).is_ok());
            stripe.map_or(Scheme::Copies(policy.copies()), Scheme::Stripe)
        };
        self.parts.sums_under(volumes, &self.terms(volumes, capacities, cold_scheme))
    }

    /// Remembers the parts of the volumes that have changed, after which the table may forget which those are.
    pub(super) fn settle_sums(&mut self, volumes: &Volumes) -> Sums {
        let terms = self.present_terms(volumes);
        let do_parts_hold = self.parts.hold_under(&terms);
        self.parts.terms = terms;
        volumes.changed().iter().for_each(|&id| self.parts.update(volumes, id));
        if !do_parts_hold {
            volumes.iter().for_each(|(id, _)| self.parts.update(volumes, id));
        }
        debug_assert!(volumes.count() > 64 || self.parts.sums == sum_all(volumes, &self.parts.terms));
        self.parts.sums
    }

    fn present_terms(&self, volumes: &Volumes) -> Vec<Terms> {
        self.terms(volumes, &self.map.domain_capacities(), |policy| self.cold_scheme(policy))
    }

    fn terms(
        &self,
        volumes: &Volumes,
        capacities: &[u64],
        cold_scheme: impl Fn(Policy) -> Scheme,
    ) -> Vec<Terms> {
        let terms_of = |policy: Policy| {
            let gain = policy.stripe().map(|stripe| stripe_gain(capacities, stripe, policy.copies()));
            let cold_scheme = cold_scheme(policy);
            Terms {
                policy,
                cold_scheme,
                is_too_skewed: matches!(gain, Some(Err(NoGain::TooSkewed { .. }))),
                cold_index_share: self.index_share(policy, cold_scheme),
                index_share_of_copies: self.index_share_of_copies(policy.copies()),
            }
        };
        volumes.policies().map(terms_of).collect()
    }
}
