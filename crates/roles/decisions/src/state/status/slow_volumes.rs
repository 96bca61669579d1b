//! The volumes that keep missing the goal for their latency, and what their slow requests wait for.
//!
//! In a large cell some volume is always reading cold data. So volumes are named only while the cell as a whole misses the
//! goal, or while their gateway holds them back.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::types::slow::{SlowRequests, Stage};
use weir_wire::types::usage::{Hold, Traffic, Usage};
use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

/// Gateways report each volume's use about twice in this time.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The shares of reads and of writes that may take over 10 ms. The p99 of writes may be 20 ms.
const ALLOWED_SLOW_SHARES: [f32; 2] = [0.01, 0.05];
/// A cell or a volume is not judged by a few slow requests, but must be over the goal by this many.
const LEAST_EXCESS: f32 = 5.0;
/// Even an idle cell takes a few seeks for some reads, and nobody can mend that. So it takes eight times as many of those.
const A_FEW_SEEKS_MS: f32 = 50.0;
const WEIGHT_OF_SEEKS: f32 = 1.0 / 8.0;
/// A larger request takes long to transfer, and seldom comes from flash.
const MAX_JUDGED_BYTES: f32 = (128 << 10) as f32;
/// A look that finds the goal missed adds two marks, and any other takes one away. So a warning takes ten bad seconds to come,
/// and four good ones to go.
const MARKS_TO_WARN: u8 = 10;
const MOST_MARKS: u8 = 11;
/// The weight that a volume's earlier reports keep at each new one.
const MEMORY: f32 = 0.8;

#[derive(Default)]
pub struct SlowVolumes {
    next_look: Instant,
    /// By how many slow reads and writes the reports since the last look were over the goal together.
    excess: [f32; 2],
    cell_marks: u8,
    volumes: FxHashMap<VolumeId, SlowVolume>,
}

#[derive(Default)]
struct SlowVolume {
    marks: u8,
    has_missed: bool,
    /// By how many slow reads and writes its recent reports were over the goal together. One slow read can spoil a report.
    excess: [f32; 2],
    /// This is from its last report that missed the goal.
    p99_ms: f32,
    held_by: Option<Hold>,
    /// Each stage's share of the slow requests' time, added up over such reports. The older count for less.
    stages: [f64; Stage::ALL.len()],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Held(Hold),
    Queue,
    Misses,
    Detours,
    Flash,
    Network,
}

fn marks_after(marks: u8, has_missed: bool) -> u8 {
    if has_missed { MOST_MARKS.min(marks + 2) } else { marks.saturating_sub(1) }
}

fn excess_of(traffic: Traffic, allowed_share: f32) -> f32 {
    let is_judged = traffic.bytes_per_second <= traffic.ops_per_second * MAX_JUDGED_BYTES;
    if is_judged { traffic.ops_per_second * (traffic.slow_share - allowed_share) } else { 0.0 }
}

impl SlowVolumes {
    pub(in crate::state) fn note(&mut self, id: VolumeId, usage: &Usage) {
        // Whoever has set a cap wants requests to wait.
        if usage.capped_share > 0.0 {
            return;
        }
        let (mut slow, mut p99_ms, mut excesses) = (SlowRequests::default(), 0.0f32, [0.0; 2]);
        for (kind, traffic) in [usage.reads, usage.writes].into_iter().enumerate() {
            let excess = excess_of(traffic, ALLOWED_SLOW_SHARES[kind]);
            let are_mere_seeks = kind == 0 && excess > 0.0 && traffic.p99_ms < A_FEW_SEEKS_MS;
            self.excess[kind] += if are_mere_seeks { WEIGHT_OF_SEEKS * excess } else { excess };
            excesses[kind] = excess;
            if excess > 0.0 {
                (slow, p99_ms) = (slow.plus(&traffic.slow), p99_ms.max(traffic.p99_ms));
            }
        }
        if slow.count > 0 {
            let volume = self.volumes.entry(id).or_default();
            (volume.has_missed, volume.p99_ms) = (true, p99_ms);
            volume.held_by = usage.held_by.get().copied();
            volume.stages = volume.stages.map(|share| share * f64::from(MEMORY));
            slow.shares().into_iter().for_each(|(stage, share)| volume.stages[stage as usize] += share);
        }
        if let Some(volume) = self.volumes.get_mut(&id) {
            volume.excess = [0, 1].map(|kind| volume.excess[kind] * MEMORY + excesses[kind]);
        }
    }

    pub(in crate::state) fn tick(&mut self, now: Instant) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let has_missed = std::mem::take(&mut self.excess).iter().any(|&it| it >= LEAST_EXCESS);
        self.cell_marks = marks_after(self.cell_marks, has_missed);
        self.volumes.retain(|_, volume| {
            volume.marks = marks_after(volume.marks, std::mem::take(&mut volume.has_missed));
            volume.marks > 0
        });
    }
}

impl SlowVolume {
    fn cause(&self) -> Cause {
        let chief = Stage::ALL
            .into_iter()
            .max_by(|&a, &b| self.stages[a as usize].total_cmp(&self.stages[b as usize]));
        match chief.unwrap_or(Stage::Queue) {
            Stage::Queue => self.held_by.map_or(Cause::Queue, Cause::Held),
            Stage::Map | Stage::Spindle => Cause::Misses,
            Stage::Retry | Stage::Decode => Cause::Detours,
            Stage::Flash => Cause::Flash,
            Stage::Network => Cause::Network,
        }
    }
}

impl Cause {
    /// Returns its name, and the end of a sentence about requests.
    fn in_words(self) -> (&'static str, &'static str) {
        match self {
            Self::Held(Hold::Recoveries) => ("recoveries", "make way for volumes that are being recovered"),
            Self::Held(Hold::Cap) => ("cap", "wait for a cap"),
            Self::Held(Hold::Flood) => ("flood", "are held back, since they would delay quiet volumes"),
            Self::Held(Hold::Room) => {
                ("room", "wait for garbage to be freed. Add nodes, or trim or delete data")
            }
            Self::Held(Hold::Checkpoints) => ("checkpoints", "wait for block maps to be stored"),
            Self::Held(Hold::Backlog) => {
                ("backlog", "queue up, since they are more than the nodes can carry")
            }
            Self::Queue => ("queue", "wait in their gateway, for room in the journals or for the controller"),
            Self::Misses => ("misses", "miss flash, and wait for spindles"),
            Self::Detours => ("detours", "go around nodes that are away or late"),
            Self::Flash => ("flash", "wait for flash, or for journals that are full"),
            Self::Network => ("network", "wait for the network or for processors"),
        }
    }
}

impl ControllerState {
    /// There is one warning for each cause.
    pub(super) fn slow_volume_warnings(&self) -> impl Iterator<Item = Warning> {
        let SlowVolumes { cell_marks, volumes, .. } = &self.slow_volumes;
        let is_cell_slow = *cell_marks >= MARKS_TO_WARN;
        let mut by_cause = BTreeMap::<Cause, Vec<(&str, f32)>>::new();
        for (&id, slow) in volumes.iter().filter(|(_, slow)| slow.excess.iter().any(|&it| it >= LEAST_EXCESS))
        {
            let Some(volume) = self.volumes.get(id) else { continue };
            let is_held = slow.marks >= MARKS_TO_WARN && matches!(slow.cause(), Cause::Held(_));
            if is_held || (is_cell_slow && slow.marks >= MARKS_TO_WARN / 3) {
                by_cause.entry(slow.cause()).or_default().push((&volume.record.info.name, slow.p99_ms));
            }
        }
        by_cause.into_iter().map(|(cause, slow)| {
            let (volumes, worst_ms) =
                (list(slow.iter().map(|it| it.0)), slow.iter().fold(0.0, |ms, it| it.1.max(ms)));
            let may_be_a_node = matches!(cause, Cause::Detours | Cause::Flash | Cause::Network);
            let blamed = self.nodes.iter().map(|(_, node)| node).filter(|node| {
                let is_away = cause == Cause::Detours && !node.is_up() && !node.pieces.is_empty();
                is_away || (may_be_a_node && node.is_up() && node.late_for().next().is_some())
            });
            let nodes = list(blamed.map(|node| node.name()));
            let (cause, words) = cause.in_words();
            let advice = if nodes.is_empty() { String::new() } else { format!(" Look at {nodes}.") };
            warning!(
                VolumesSlow,
                "Requests to {volumes} are slow, with a p99 of up to {worst_ms:.0} ms. They {words}.{advice}"
            )
            .volumes(volumes.iter())
            .nodes(nodes.iter())
            .naming(Subject::Cause, [cause])
        })
    }
}
