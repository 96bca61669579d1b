//! Decides when lost slots are looked for again in the [former pieces](super::salvage) that have been read already.
//!
//! A sector can give read errors for a while and then its bytes, which nothing announces. So the salvage is repeated after
//! pauses that grow, with each scrub, and before such a piece is let go. A new leader begins with the shortest pause.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::ExtentId;
use weir_host::Instant;

use crate::context::Context;

const FIRST_PAUSE: Duration = Duration::from_secs(60);
/// Each salvage rewrites its extent, so the pauses grow quickly.
const GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// A salvage needs more room than a move, and must not hold up a drain for which there is enough.
const BEGUN_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rereading {
    turns: BTreeMap<ExtentId, Turn>,
    last_scrub: Option<u64>,
}

struct Turn {
    stage: Stage,
    pause: Duration,
    letting_go: LettingGo,
}

#[derive(Clone, Copy)]
enum Stage {
    Over,
    PausedUntil(Instant),
    DueSince(Instant),
}

#[derive(Clone, Copy, PartialEq)]
enum LettingGo {
    Unasked,
    WantedSince(Instant),
    AfterThisTurn,
    Allowed,
}

impl Turn {
    fn begin(&mut self, now: Instant) {
        self.stage = Stage::DueSince(now);
    }

    fn end(&mut self) {
        self.stage = Stage::Over;
        if self.letting_go == LettingGo::AfterThisTurn {
            self.letting_go = LettingGo::Allowed;
        }
    }
}

impl Rereading {
    /// Call this regularly for each extent that has former layouts.
    pub fn watch(&mut self, now: Instant, id: ExtentId, has_job: bool) {
        let first = Turn { stage: Stage::Over, pause: FIRST_PAUSE, letting_go: LettingGo::Unasked };
        let turn = self.turns.entry(id).or_insert(first);
        match turn.stage {
            Stage::Over => {
                turn.stage = Stage::PausedUntil(now + turn.pause);
                turn.pause = LONGEST_PAUSE.min(turn.pause * GROWTH);
            }
            Stage::PausedUntil(then) if now >= then => turn.begin(now),
            Stage::DueSince(then) if now - then >= BEGUN_WITHIN && !has_job => turn.end(),
            _ => {}
        }
    }

    pub(super) fn is_due(&self, id: ExtentId) -> bool {
        self.turns.get(&id).is_some_and(|turn| matches!(turn.stage, Stage::DueSince(_)))
    }

    pub fn note_scrub(&mut self, now: Instant, pass: Option<u64>) {
        if pass.is_some() && std::mem::replace(&mut self.last_scrub, pass) != pass {
            self.turns.values_mut().for_each(|turn| turn.begin(now));
        }
    }

    /// Whether former pieces may be dropped now. A sector gets as long to recover as a disk, and is then read once more.
    pub(super) fn ask_to_let_go(&mut self, cx: &Context, id: ExtentId) -> bool {
        let Some(turn) = self.turns.get_mut(&id) else { return false };
        let before = turn.letting_go;
        turn.letting_go = match before {
            LettingGo::Unasked => LettingGo::WantedSince(cx.now),
            LettingGo::WantedSince(then) if cx.now - then >= cx.config.rebuild_after => {
                turn.begin(cx.now);
                LettingGo::AfterThisTurn
            }
            LettingGo::Allowed => LettingGo::Unasked,
            waiting => waiting,
        };
        before == LettingGo::Allowed
    }

    pub(super) fn hold_on(&mut self, id: ExtentId) {
        self.turns.entry(id).and_modify(|turn| turn.letting_go = LettingGo::Unasked);
    }

    pub(super) fn note_rewritten(&mut self, id: ExtentId) {
        if self.is_due(id) {
            self.turns.entry(id).and_modify(Turn::end);
        }
    }

    pub(super) fn forget(&mut self, id: ExtentId) {
        self.turns.remove(&id);
    }
}
