//! The check that a new policy has room.
//!
//! It visits every extent that the policy affects. If they are too many for one step, they are tallied in slices and then tried
//! on another thread, while the command's caller asks again. The tally misses what is written in those seconds. That
//! costs no data, since each conversion keeps the headroom by itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_commands::volumes::ChangePolicy;
use weir_core::size::Size;
use weir_core::{ExtentId, ExtentSpan, NodeId, Policy, VolumeId};
use weir_host::Instant;
use weir_wire::types::Extent;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::background::{NarrowedSizes, scheme_under};
use crate::space::Conversion;

const EXTENTS_PER_STEP: usize = 8192;
/// A caller that is still waiting has asked again by then.
const HOLDS_FOR: Duration = Duration::from_secs(3);

/// What must not have changed, if a long check's outcome is to hold.
#[derive(PartialEq)]
struct Premises {
    policy: Policy,
    affected: Vec<(VolumeId, Policy)>,
    member_capacities: Vec<(NodeId, u64)>,
    keeps_room_to_narrow: bool,
}

#[derive(Default)]
struct Tally {
    left: VecDeque<(VolumeId, ExtentSpan, Policy)>,
    growth_bytes: i64,
    /// The growth of the extents that are not too wide, by their keepers.
    other_growth_bytes: BTreeMap<VolumeId, i64>,
    /// The sizes of those that are, under the new policy.
    narrowed: Option<NarrowedSizes>,
    /// The room that is kept for them now.
    kept: NarrowedSizes,
    conversions: Vec<Conversion>,
}

/// There is one at a time, since each has a copy of the space map.
pub(super) struct LongCheck {
    premises: Premises,
    tally: Tally,
    stage: Stage,
}

enum Stage {
    /// These extents have been changed meanwhile, so the space map may not have them as the tally does.
    Tallying(BTreeSet<ExtentId>),
    Trying,
    Ended {
        at: Instant,
        has_room: bool,
    },
}

/// What has to happen before a change of policy can be decided in a short step.
#[derive(Debug, PartialEq, Eq)]
pub enum BeforePolicy {
    Nothing,
    /// The caller must [go on](ControllerState::go_on_checking_policy) with the check until it has ended.
    Check,
    AwaitCheck,
}

impl LongCheck {
    pub(super) fn note_change_of(&mut self, id: ExtentId) {
        if let Stage::Tallying(changed) = &mut self.stage {
            changed.insert(id);
        }
    }

    fn verdict(&self) -> Option<bool> {
        if let Stage::Ended { has_room, .. } = self.stage { Some(has_room) } else { None }
    }
}

impl ControllerState {
    pub fn prepare_policy_change(&mut self, call: &ChangePolicy) -> BeforePolicy {
        self.policy_check
            .take_if(|it| matches!(it.stage, Stage::Ended { at, .. } if self.cx.now - at >= HOLDS_FOR));
        let Ok(Some(change)) = self.versions.plan_policy_change(&self.volumes, &call.name, call.policy)
        else {
            return BeforePolicy::Nothing;
        };
        let extents: u64 = change.affected.iter().map(|&(keeper, _)| self.volumes[keeper].kept.extents).sum();
        let premises = self.premises(call.policy, &change.affected);
        match &self.policy_check {
            _ if extents <= EXTENTS_PER_STEP as u64 => BeforePolicy::Nothing,
            Some(check) if check.premises == premises && check.verdict().is_some() => BeforePolicy::Nothing,
            Some(_) => BeforePolicy::AwaitCheck,
            None => {
                let (tally, stage) = (self.begin_tally(&change.affected), Stage::Tallying(BTreeSet::new()));
                self.policy_check = Some(LongCheck { premises, tally, stage });
                BeforePolicy::Check
            }
        }
    }

    /// Tallies a slice. After the last one it returns the trial, whose outcome must be [noted](Self::note_policy_trial).
    pub fn go_on_checking_policy(&mut self) -> Option<impl FnOnce() -> bool + Send + use<>> {
        let mut check = self.policy_check.take().expect("a check is under way");
        let policies = BTreeSet::from_iter(check.premises.affected.iter().map(|&(_, policy)| policy));
        policies.into_iter().for_each(|it| self.space.evaluate_stripe_of(it));
        self.go_on_tallying(&mut check.tally, EXTENTS_PER_STEP);
        let trial = check.tally.left.is_empty().then(|| {
            let Stage::Tallying(changed) = std::mem::replace(&mut check.stage, Stage::Trying) else {
                unreachable!("a check is tried once")
            };
            let mut conversions = std::mem::take(&mut check.tally.conversions);
            conversions.retain_mut(|it| {
                if changed.contains(&it.id) {
                    let Some(extent) = self.extents.get(&it.id) else { return false };
                    *it = Conversion::of(it.id, extent, it.to);
                }
                self.is_counted_at_own_nodes(it.id)
            });
            self.space.trial_of_conversions(conversions, check.premises.policy.copies())
        });
        self.policy_check = Some(check);
        trial
    }

    pub fn note_policy_trial(&mut self, has_room: bool) {
        self.policy_check.as_mut().expect("a check is under way").stage =
            Stage::Ended { at: self.cx.now, has_room };
        self.cx.wake();
    }

    pub fn is_checking_a_policy(&self) -> bool {
        self.policy_check.as_ref().is_some_and(|check| check.verdict().is_none())
    }

    fn premises(&self, policy: Policy, affected: &[(VolumeId, Policy)]) -> Premises {
        Premises {
            policy,
            affected: affected.into(),
            member_capacities: self.space.map().member_capacities(),
            keeps_room_to_narrow: self.space.keeps_room_to_narrow(),
        }
    }

    fn begin_tally(&self, affected: &[(VolumeId, Policy)]) -> Tally {
        let spans_of = |&(keeper, policy): &(VolumeId, Policy)| {
            self.versions.tree()[keeper].kept_spans().map(move |span| (keeper, span, policy))
        };
        Tally { left: affected.iter().flat_map(spans_of).collect(), ..Tally::default() }
    }

    fn go_on_tallying(&self, tally: &mut Tally, mut most: usize) {
        while let Some((keeper, mut span, policy)) = tally.left.pop_front() {
            for id in self.extents.take_from(&mut span, most) {
                most = most.saturating_sub(1);
                self.add_to_tally(tally, keeper, id, &self.extents[&id], policy);
            }
            if span.from < span.until {
                return tally.left.push_front((keeper, span, policy));
            }
        }
    }

    fn add_to_tally(
        &self,
        tally: &mut Tally,
        keeper: VolumeId,
        id: ExtentId,
        extent: &Extent,
        policy: Policy,
    ) {
        let bytes = self.rewrites.further_growth_bytes(&self.cx, &self.space, id, extent, policy);
        tally.growth_bytes += bytes;
        let (from, to) = (extent.layout.scheme(), scheme_under(&self.cx, &self.space, extent, policy));
        match NarrowedSizes::of(&self.cx, &self.space, extent, policy) {
            Some(_) if !self.space.keeps_room_to_narrow() && policy.allows(from) => {}
            Some(new) => {
                tally.narrowed.get_or_insert_default().combine(new, u64::strict_add);
                tally.kept.combine(self.repairs.wide.sizes_of(id), u64::strict_add);
            }
            None => *tally.other_growth_bytes.entry(keeper).or_default() += bytes,
        }
        if from != to && self.is_counted_at_own_nodes(id) {
            tally.conversions.push(Conversion::of(id, extent, to));
        }
    }

    fn is_counted_at_own_nodes(&self, id: ExtentId) -> bool {
        !self.repairs.has_moves(id) && !self.repairs.wide.contains(id)
    }

    /// Returns how many more raw bytes the conversions will take.
    pub(super) fn check_has_room_to_convert(
        &mut self,
        name: &str,
        policy: Policy,
        affected: &[(VolumeId, Policy)],
    ) -> Result<i64, AdminError> {
        let premises = self.premises(policy, affected);
        let (has_room, mut tally) =
            match self.policy_check.take_if(|it| it.premises == premises && it.verdict().is_some()) {
                Some(check) => (check.verdict(), check.tally),
                None => (None, self.begin_tally(affected)),
            };
        self.go_on_tallying(&mut tally, usize::MAX);
        let Tally { growth_bytes, other_growth_bytes, narrowed, kept, conversions, .. } = tally;
        // Where room is kept for all that is too wide, the change must leave it to the other volumes.
        let is_kept = premises.keeps_room_to_narrow;
        let others = is_kept.then(|| {
            let mut all = self.repairs.wide.sizes();
            all.combine(kept, u64::saturating_sub);
            all
        });
        let copies = policy.copies();
        let id = self.volumes.find(name)?;
        let (volume, present) = (&self.volumes[id], self.volumes[id].record.info.policy);
        let promised_bytes = volume.raw_bytes_to_widen_promises(copies);
        let converted_bytes = other_growth_bytes.values().sum::<i64>().max(0).cast_unsigned();
        let mut needed = (converted_bytes + promised_bytes) / u64::from(copies);
        let free = self.writable_bytes(copies);
        let with_the_others = |mut sizes: NarrowedSizes| {
            sizes.combine(others.unwrap_or_default(), u64::strict_add);
            sizes.narrowing(&self.space)
        };
        // Extents that are too wide may be the very reason why nothing is free, so the room is measured without them.
        if let Some(mut narrowing) = narrowed.map(with_the_others) {
            narrowing.growth_bytes += std::mem::take(&mut needed) * u64::from(copies);
            narrowing.growth_bytes += if is_kept { 0 } else { self.rewrites.reserved_bytes() };
            let has_room =
                self.space.map().narrowing().is_some_and(|kept| kept.growth_bytes >= narrowing.growth_bytes);
            if !has_room
                && let Some(lacking @ 1..) = self.space.bytes_lacking_to_narrow(&self.volumes, narrowing, &[])
            {
                return Err(refusal!(
                    NoSpace,
                    "giving '{name}' {policy} takes {} more than is free",
                    Size(lacking)
                )
                .volume(name));
            }
        }
        // A volume that could not be overwritten in its new number of copies would be worse off than it is.
        let has_more_copies = copies > present.copies();
        // After a trim, its reservation may fit only thanks to its stripe.
        let reserves_more = volume.unused_reserved_bytes() > 0
            && self.space.cold_expansion(policy) > self.space.cold_expansion(present);
        if needed == 0 && free == 0 && (has_more_copies || reserves_more) {
            let why = refusal!(NoSpace, "the cell is too full for '{name}' to be written with {policy}");
            return Err(why.volume(name));
        }
        if needed > free {
            return Err(refusal!(NoSpace, "giving '{name}' {policy} takes {} of the space that is free with {copies} copies, and there is {}",
                Size(needed),
                Size(free)
            ).volume(name));
        }
        if !has_room.unwrap_or_else(|| self.space.has_room_to_convert(&conversions, copies)) {
            return Err(refusal!(NoSpace,
                "giving '{name}' {policy} takes more room on the smaller nodes than they have: delete something, or \
                 add a node"
            ).volume(name));
        }
        Ok(growth_bytes)
    }
}
