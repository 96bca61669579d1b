//! Has owners [say](weir_wire::types::lost_slots::Survey) which blocks their volumes and snapshots have lost.
//!
//! The answers are not recorded, so each term asks again. A version is asked again only while its answer can change.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_core::compat::Gate;
use weir_core::{ExtentId, Piece, VolumeId};
use weir_host::Instant;
use weir_wire::control::Notification;
use weir_wire::types::Extent;
use weir_wire::types::lost_slots::{Harm, Survey, Surveyed};

use super::{Repairs, Resources, formers_of};
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::{Sessions, Volumes};
use crate::records::VersionKind;
use crate::versions::Versions;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// Each gateway in turn is asked to adopt a version for this long. Status speaks of one that has not answered by then.
const ADOPTER_TURN: Duration = Duration::from_secs(30);
/// Only so many of the extents with too few pieces are looked at. Another warning names the volumes of the others.
const MAX_CRITICAL_EXTENTS: usize = 1024;

#[derive(Default)]
pub struct Surveys {
    by_version: BTreeMap<VolumeId, Inquiry>,
    next_round: Instant,
}

struct Inquiry {
    harms: Vec<Harm>,
    stamp: u64,
    since: Instant,
    /// The last answer, which may be for an earlier stamp, and the version's checkpoint at the time.
    answer: Option<(Surveyed, Vec<u8>)>,
}

impl Inquiry {
    fn current_answer(&self) -> Option<&(Surveyed, Vec<u8>)> {
        self.answer.as_ref().filter(|(answer, _)| answer.stamp == self.stamp)
    }
}

/// Returns the versions that may refer to an extent.
fn readers_of<'a>(
    versions: &'a Versions,
    volumes: &'a Volumes,
    anchor: ExtentId,
) -> impl Iterator<Item = VolumeId> + 'a {
    versions
        .tree()
        .subtree(versions.keeper_of_anchor(anchor))
        .filter(|&version| can_be_read(versions, volumes, version))
}

fn can_be_read(versions: &Versions, volumes: &Volumes, id: VolumeId) -> bool {
    versions.tree()[id].kind() != VersionKind::Hidden && !volumes[id].record.is_remains()
}

fn harm_to(env: &Resources, id: ExtentId) -> Option<Harm> {
    let extent = &env.extents[&id];
    let losses = extent.losses.get().filter(|losses| !losses.are_garbage);
    // Until a restore is finished, another backup may show that nothing is lost.
    let is_gone = |piece: &&Piece| {
        (env.nodes[piece.node].record.forgotten || env.jobs.salvages.has_vanished(env.nodes, **piece))
            && !env.space.must_keep(piece.id)
    };
    let (scheme, gone) = (extent.layout.scheme(), extent.layout.pieces().iter().filter(is_gone));
    let are_too_many = gone.clone().count() > scheme.width() - scheme.data_pieces();
    let mut slots = losses.map(|losses| losses.slots.clone()).unwrap_or_default();
    let unsigned = env.jobs.salvages.verifications.unsigned(id);
    if let Some(unsigned) = unsigned.get() {
        slots = slots.with(unsigned);
    }
    // An operator may yet have the unsigned slots signed.
    let has_hope = are_too_many || unsigned.get().is_some() || !formers_of(extent).is_empty();
    (losses.is_some() || has_hope).then(|| Harm {
        extent: id.number,
        slots,
        pieces: gone.filter(|_| are_too_many).map(|piece| piece.id).collect(),
        has_hope,
    })
}

/// Returns each version that may have lost blocks, with the harms to the extents that it can refer to.
pub fn harms_by_version(env: &Resources, repairs: &Repairs) -> BTreeMap<VolumeId, Vec<Harm>> {
    let has_lost_blocks = |&id: &VolumeId| {
        env.volumes[id].record.holding.has_lost_blocks.get().is_some()
            && can_be_read(env.versions, env.volumes, id)
    };
    let all = env.volumes.unusual().map(|(id, _)| id);
    let mut harms = BTreeMap::from_iter(all.filter(has_lost_blocks).map(|id| (id, Vec::new())));
    let mut extents = env.jobs.salvages.harmed_or_in_doubt();
    extents.extend(repairs.critical().iter().take(MAX_CRITICAL_EXTENTS));
    for (id, harm) in extents.into_iter().filter_map(|id| Some((id, harm_to(env, id)?))) {
        readers_of(env.versions, env.volumes, env.extents.anchor_of(id))
            .for_each(|it| harms.entry(it).or_default().push(harm.clone()));
    }
    harms
}

impl Surveys {
    pub fn is_round_due(&self, now: Instant) -> bool {
        now >= self.next_round
    }

    pub fn ask(
        &mut self,
        cx: &mut Context,
        gate: Gate<10>,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        harms_by_version: BTreeMap<VolumeId, Vec<Harm>>,
    ) {
        self.next_round = cx.now + ASK_EVERY;
        let mut earlier = std::mem::take(&mut self.by_version);
        for (id, harms) in harms_by_version {
            let inquiry = match earlier.remove(&id) {
                Some(same) if same.harms == harms => same,
                other => Inquiry {
                    harms,
                    stamp: cx.rng.random(),
                    since: cx.now,
                    answer: other.and_then(|it| it.answer),
                },
            };
            let (record, is_owned) =
                (&volumes[id].record, volumes.live_owner_of(cx.now, sessions, id).is_some());
            let may_have_changed = |(answer, checkpoint): &(Surveyed, Vec<u8>)| {
                let has_losses = answer.lost_bytes > 0 || record.holding.has_lost_blocks.get().is_some();
                has_losses && !record.info.is_snapshot && (is_owned || record.checkpoint != *checkpoint)
            };
            if inquiry.current_answer().is_none_or(may_have_changed) {
                let (info, harms) = (record.info.clone(), inquiry.harms.clone());
                let order = Notification::Survey(Survey { gate, info, stamp: inquiry.stamp, harms });
                volumes.tell_owner_or_adopter(
                    cx,
                    sessions,
                    id,
                    cx.now.0 / ADOPTER_TURN.as_nanos() as u64,
                    order,
                );
            }
            self.by_version.insert(id, inquiry);
        }
    }

    pub fn note_answer(&mut self, volumes: &Volumes, mut answer: Surveyed) {
        answer.ranges.truncate(Surveyed::MAX_RANGES);
        let checkpoint = volumes[answer.volume].record.checkpoint.clone();
        if let Some(inquiry) = self.by_version.get_mut(&answer.volume).filter(|it| it.stamp == answer.stamp) {
            inquiry.answer = Some((answer, checkpoint));
        }
    }

    /// Whether every version that may refer to the extent has said that it needs none of its lost slots. Call this only
    /// right after [`Self::ask`], since the answers may otherwise be about fewer slots.
    pub fn finds_garbage(
        &self,
        versions: &Versions,
        volumes: &Volumes,
        extents: &Extents,
        id: ExtentId,
    ) -> bool {
        readers_of(versions, volumes, extents.anchor_of(id)).all(|version| {
            let answer = self.by_version.get(&version).and_then(Inquiry::current_answer);
            answer.is_some_and(|(answer, _)| !answer.needed.contains(&id.number))
        })
    }

    /// Returns `None` until the version has answered about all that these extents lack. One that gives no answer in
    /// good time counts as having lost blocks.
    pub fn has_lost_blocks<'a>(
        &self,
        now: Instant,
        version: VolumeId,
        mut harmed: impl Iterator<Item = &'a Extent>,
    ) -> Option<bool> {
        let inquiry = self.by_version.get(&version)?;
        let is_asked_about = |extent: &Extent| {
            let harm = inquiry.harms.iter().find(|it| it.extent == extent.number);
            harm.is_some_and(|harm| extent.losses.get().is_none_or(|it| harm.slots.covers(&it.slots)))
        };
        match inquiry.current_answer() {
            Some((answer, _)) if answer.lost_bytes > 0 => Some(true),
            Some(_) => harmed.all(is_asked_about).then_some(false),
            None => (now - inquiry.since >= ADOPTER_TURN).then_some(true),
        }
    }

    /// Returns the last answer of each version that has lost blocks.
    pub fn losses(&self) -> impl Iterator<Item = &Surveyed> {
        let answers = self.by_version.values().filter_map(|inquiry| inquiry.answer.as_ref());
        answers.map(|(answer, _)| answer).filter(|answer| answer.lost_bytes > 0)
    }

    pub fn unanswered(&self, now: Instant) -> impl Iterator<Item = VolumeId> {
        let is_overdue = move |it: &Inquiry| it.current_answer().is_none() && now - it.since >= ADOPTER_TURN;
        self.by_version.iter().filter(move |(_, inquiry)| is_overdue(inquiry)).map(|(&id, _)| id)
    }
}
