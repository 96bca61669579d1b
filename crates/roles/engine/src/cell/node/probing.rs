//! Probes a node from which an answer is late, for its [`Verdict`]. A probe of reads needs only flash, and one of appends
//! only the journal, so neither waits for a spindle.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use weir_host::{Instant, Outage};
use weir_wire::node::Probe;

use super::verdict::{SILENT_AFTER, SURELY_BEHIND_AFTER, Wait};
use super::{Node, Verdict};
use crate::cell::yardstick::LATE_AFTER;

/// A probe is sent again after this long. If no other node has answered either, lateness is not the reason.
pub const LONGEST_PROBE: Duration = Duration::from_secs(2);
/// A node that is heard from, or refuses its probes, is probed no more often than this.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Nor is one that the controller does not list as up.
const PROBE_INTERVAL_WHILE_DOWN: Duration = Duration::from_millis(500);
/// A node that is unresponsive for less than this may only have been paused, as by its hypervisor or a full link.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const RELAPSE_WITHIN: Duration = Duration::from_secs(1);
/// A slow probe is remembered for this long, and for as long again as it took, since the next is put off by that.
const SLOWNESS_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A journal that has been behind must pass this many probes in a row.
const PROBES_TO_CATCH_UP: u32 = 3;

#[derive(Default)]
pub struct Probes {
    of_reads: Cell<Verdict>,
    /// When that verdict last changed.
    concluded_at: Cell<Instant>,
    /// Whether probes of each kind are under way.
    are_running: [Cell<bool>; 2],
    /// Until then the last probe of each kind still holds, unless the node falls silent.
    hold_until: [Cell<Instant>; 2],
    /// When the newest small read that the node has answered was sent.
    pub(super) newest_served: Cell<Instant>,
    was_slow_until: Cell<Instant>,
    /// When it last answered a probe that had been given up on.
    pub(super) false_alarm_at: Cell<Option<Instant>>,
    /// When the probe of reads was sent, while it has neither been answered nor failed.
    pub(super) owed_since: Cell<Option<Instant>>,
    pub(super) appends_fail_since: Cell<Option<Instant>>,
}

impl Probes {
    pub fn verdict_on_reads(&self) -> Verdict {
        self.of_reads.get()
    }
}

impl Node {
    /// Waits for `answer` as long as the node passes its probes. A busy disk is no reason to give up.
    pub async fn while_responsive<T>(self: &Rc<Self>, answer: impl Future<Output = T>) -> Option<T> {
        let watch = async {
            self.host.sleep(self.yardstick.deadline()).await;
            self.found_unresponsive().await;
        };
        match select(pin!(answer), pin!(watch)).await {
            Either::Left((answer, _)) => Some(answer),
            Either::Right(_) => None,
        }
    }

    /// Waits for `answer` unless the node [has stopped](Self::has_stopped). This is for work that no client waits for, and
    /// that costs far more to do again than a pause does.
    pub async fn unless_stopped<T>(self: &Rc<Self>, answer: impl Future<Output = T>) -> Option<T> {
        let mut answer = pin!(answer);
        loop {
            let answered = self.while_responsive(&mut answer).await;
            if answered.is_some() || self.has_stopped() {
                return answered;
            }
        }
    }

    /// Whether it has been ejected for longer than a pause, or the controller misses it too.
    pub fn has_stopped(&self) -> bool {
        self.is_ejected()
            && (!self.is_up() || self.host.now() - self.probes.concluded_at.get() >= LONGEST_PAUSE)
    }

    /// Returns once the node is [unresponsive](Self::is_unresponsive). Call it when an answer is late already.
    pub async fn found_unresponsive(self: &Rc<Self>) {
        let mut pause = LATE_AFTER;
        loop {
            self.suspect(Probe::Read);
            if self.host.timeout(pause, self.yardstick.changed.until(|| self.is_unresponsive())).await.is_ok()
            {
                return;
            }
            pause = PROBE_INTERVAL.min(2 * pause);
        }
    }

    /// Notes that an answer of this kind is late. This is unrelated to the controller's state of a suspect node.
    pub fn suspect(self: &Rc<Self>, kind: Probe) {
        if kind == Probe::Append {
            self.suspect(Probe::Read);
        }
        let now = self.host.now();
        if now >= self.probes.hold_until[kind as usize].get() || now - self.heard_at() >= LATE_AFTER {
            self.start_probing(kind);
        }
    }

    pub fn lost_contact(self: &Rc<Self>) {
        self.probes.owed_since.set(None);
        self.conclude(Verdict::Away);
        self.start_probing(Probe::Read);
    }

    fn start_probing(self: &Rc<Self>, kind: Probe) {
        if self.probes.are_running[kind as usize].replace(true) {
            return;
        }
        let node = self.clone();
        self.host.spawn(async move {
            while !node.is_dismissed.get() {
                // What the node's last process did says nothing about the next.
                let incarnation = node.last_up_as.get();
                let restarted = pin!(node.restarted.until(|| node.last_up_as.get() != incarnation));
                let probing = pin!(async {
                    if kind == Probe::Read { node.probe_reads().await } else { node.probe_appends().await }
                });
                if let Either::Left((holds_for, _)) = select(probing, restarted).await {
                    node.probes.hold_until[kind as usize].set(node.host.now() + holds_for);
                    break;
                }
            }
            node.probes.are_running[kind as usize].set(false);
        });
    }

    /// This is the only place where the verdict of the probes of reads changes.
    fn conclude(&self, verdict: Verdict) {
        let before = self.probes.of_reads.replace(verdict);
        if verdict == Verdict::Away {
            self.yardstick.changed.raise();
        }
        if verdict == before {
            return;
        }
        self.probes.concluded_at.set(self.host.now());
        if verdict == Verdict::Away {
            tracing::info!(node = self.name(), "going around a node that does not answer in time");
        } else if before == Verdict::Away {
            self.note_responsive_again();
        }
        if verdict >= Verdict::Behind {
            self.watch();
        }
        self.yardstick.count_busy_nodes();
    }

    /// A node is behind no longer, once nothing has been late enough to have it probed again.
    pub(in crate::cell) fn let_verdict_lapse(&self) {
        let (probes, kind) = (&self.probes, Probe::Read as usize);
        if !probes.are_running[kind].get()
            && self.host.now() >= probes.hold_until[kind].get() + PROBE_INTERVAL
        {
            self.conclude(Verdict::Prompt);
        }
    }

    /// Probes until the node answers, and returns for how long that holds. A node that was gone around meanwhile has had no load,
    /// so its answer says nothing about the next.
    async fn probe_reads(&self) -> Duration {
        let outage = Outage::default();
        while !self.is_dismissed.get() {
            let (sent_at, was_away) = (self.host.now(), self.is_unresponsive());
            let mut answer = self.call(&Probe::Read);
            let (mut worst, was_slow) = (Verdict::Prompt, self.shows_overload());
            let mut has_trickled = false;
            let has_passed = loop {
                let waited = self.host.now() - sent_at;
                let step = if was_away { LONGEST_PROBE } else { (waited / 8).max(SILENT_AFTER / 3) };
                match self.host.timeout(step, &mut answer).await {
                    Ok(answer) => break matches!(answer, Ok((Ok(()), _))),
                    Err(_) if was_away || (waited >= LONGEST_PROBE && self.is_unresponsive()) => break false,
                    Err(_) => {
                        self.probes.owed_since.set(Some(sent_at));
                        self.conclude(self.judge_wait(sent_at, was_slow));
                    }
                }
                if self.is_unresponsive() && worst != Verdict::Away {
                    has_trickled = self.heard_at() > sent_at;
                }
                worst = worst.max(self.probes.verdict_on_reads());
            };
            self.probes.owed_since.set(None);
            let (took, deadline) = (self.host.now() - sent_at, self.yardstick.deadline());
            if has_passed {
                outage.note_success(self.host.now());
                self.yardstick.note_answered(sent_at);
                self.note_probe_answered(sent_at);
                if worst == Verdict::Away && (!self.is_late() || self.yardstick.detours.is_unsteady()) {
                    self.note_false_alarm(sent_at, has_trickled);
                }
                let is_busy = took >= deadline.min(SURELY_BEHIND_AFTER) && worst != Verdict::Away;
                self.conclude(if is_busy { Verdict::Behind } else { Verdict::Prompt });
                let has_had_no_load = worst == Verdict::Away && !self.yardstick.is_overloaded();
                return if has_had_no_load {
                    Duration::ZERO
                } else {
                    took.clamp(PROBE_INTERVAL, LONGEST_PROBE)
                };
            }
            self.conclude(Verdict::Away);
            // Status says enough of a node that the controller misses too.
            if self.is_up() {
                let problem =
                    format!("{} at {} fails its probes", self.name(), self.address().unwrap_or_default());
                outage.note_failure(self.host.now(), problem, "it does not answer, or cannot read");
            }
            self.pause_between_probes().await;
        }
        Duration::ZERO
    }

    pub(super) fn note_probe_answered(&self, sent_at: Instant) {
        let now = self.host.now();
        if now - sent_at >= LATE_AFTER {
            self.probes
                .was_slow_until
                .update(|until| until.max(now + SLOWNESS_REMEMBERED_FOR + (now - sent_at)));
            self.yardstick.count_slow_nodes();
        }
    }

    /// Whether it has lately answered a probe late, or is late with one now although it is heard from.
    pub(in crate::cell) fn was_lately_slow(&self) -> bool {
        self.host.now() < self.probes.was_slow_until.get() || self.is_busy()
    }

    /// Notes the answer to a probe that had been given up on. If that keeps happening to this node alone, it is at fault. Its
    /// lags would take seconds to show that, since it is seldom asked.
    fn note_false_alarm(&self, sent_at: Instant, has_trickled: bool) {
        let last = self.probes.false_alarm_at.replace(Some(self.host.now()));
        let is_relapse = last.is_some_and(|at| sent_at - at < RELAPSE_WITHIN);
        if is_relapse && self.is_alone_in_trouble() && self.yardstick.count(Node::is_late) == 0 {
            self.probes.false_alarm_at.set(None);
            self.make_late();
        } else if !has_trickled || self.yardstick.detours.is_unsteady() {
            self.yardstick.note_false_alarm();
        }
    }

    fn is_alone_in_trouble(&self) -> bool {
        !self.yardstick.detours.is_unsteady()
            && self.yardstick.are_few(|it| {
                it.id != self.id
                    && it.is_up()
                    && (it.shows_overload() || it.probes.of_reads.get() != Verdict::Prompt)
            })
    }

    fn judge_wait(&self, sent_at: Instant, was_slow: bool) -> Verdict {
        let (now, heard_at, yardstick) = (self.host.now(), self.heard_at(), &self.yardstick);
        // The answer for which the node is probed was owed before that.
        let late_since = Instant(sent_at.0.saturating_sub(LATE_AFTER.as_nanos() as u64));
        let quiet_since = heard_at.max(sent_at);
        let from = quiet_since + SILENT_AFTER / 2;
        let is_overtaken = now >= from && yardstick.has_answer_sent_since(from, self.id);
        Wait {
            waited: now - sent_at,
            silent_for: now - heard_at.max(late_since),
            is_overtaken: is_overtaken && now - quiet_since >= SILENT_AFTER,
            is_passed_over: self.probes.newest_served.get() > sent_at,
            is_alone: now - sent_at >= yardstick.deadline()
                && self.is_alone_in_trouble()
                && yardstick.has_answer_sent_since(sent_at + SILENT_AFTER, self.id),
            is_overloaded: yardstick.is_overloaded() && (was_slow || heard_at > sent_at),
        }
        .verdict(yardstick.deadline())
    }

    /// Probes until the node's journal keeps up. This needs no comparison, because no log leaves a node for being behind
    /// unless most keep up.
    async fn probe_appends(&self) -> Duration {
        let (fail_since, mut passes_owed) = (&self.probes.appends_fail_since, 1);
        while !self.is_dismissed.get() {
            let (sent_at, mut answer) = (self.host.now(), self.call(&Probe::Append));
            let in_time =
                self.host.timeout(self.yardstick.deadline().min(SURELY_BEHIND_AFTER), &mut answer).await;
            if matches!(in_time, Ok(Ok((Ok(()), _)))) {
                self.appended_at.set(self.host.now());
                passes_owed -= 1;
                if passes_owed == 0 {
                    break;
                }
            } else {
                fail_since.set(fail_since.get().or(Some(sent_at)));
                passes_owed = PROBES_TO_CATCH_UP;
                // Another probe would only queue behind this one.
                if in_time.is_err() {
                    let _ = self.host.timeout(LONGEST_PROBE, answer).await;
                }
            }
            self.pause_between_probes().await;
        }
        fail_since.set(None);
        PROBE_INTERVAL
    }

    async fn pause_between_probes(&self) {
        self.host.sleep(if self.is_up() { PROBE_INTERVAL } else { PROBE_INTERVAL_WHILE_DOWN }).await;
    }
}
