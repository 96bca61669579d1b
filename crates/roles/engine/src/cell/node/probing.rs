//! Probes a suspect node, and updates its [`Health`](super::health::Health) with the results.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join, select};
use weir_rpc::Pending;
use weir_wire::node::Probe;

use super::Node;
use super::health::{Event, PROBE_INTERVAL, ReadProbe, WHILE_SLOW};

const LONGEST_PROBE: Duration = Duration::from_millis(100);
/// A node that the controller does not list as up is probed no more often than this.
const PROBE_INTERVAL_WHILE_DOWN: Duration = Duration::from_millis(500);

impl Node {
    /// Waits for `answer` as long as the node passes its probes. A busy disk is no reason to give up.
    pub async fn while_responsive<T>(self: &Rc<Self>, answer: impl Future<Output = T>) -> Option<T> {
        let watch = async {
            self.host.sleep(self.rtt.timeout()).await;
            self.found_unresponsive().await;
        };
        match select(pin!(answer), pin!(watch)).await {
            Either::Left((answer, _)) => Some(answer),
            Either::Right(_) => None,
        }
    }

    /// Returns once the node has failed a probe of its reads, or is silent. Call it when an answer is late already.
    pub async fn found_unresponsive(self: &Rc<Self>) {
        self.probe_until(Self::is_unresponsive).await;
    }

    /// Like [`Self::found_unresponsive`], but it returns as soon as the node seems frozen, which may be a mere pause.
    pub async fn found_frozen_or_unresponsive(self: &Rc<Self>) {
        self.probe_until(|node| node.is_unresponsive() || node.seems_frozen()).await;
    }

    async fn probe_until(self: &Rc<Self>, holds: impl Fn(&Self) -> bool) {
        loop {
            self.suspect();
            let found = self.ejections.until(|| holds(self));
            if self.host.timeout(PROBE_INTERVAL, found).await.is_ok() {
                return;
            }
        }
    }

    /// Notes that an answer from the node is late. This is unrelated to the controller's state of a suspect node.
    pub fn suspect(self: &Rc<Self>) {
        self.times_late.update(|times| times + 1);
        self.observe_trouble(Event::Late);
    }

    pub fn lost_contact(self: &Rc<Self>) {
        self.observe_trouble(Event::Disconnected);
    }

    fn observe_trouble(self: &Rc<Self>, event: Event) {
        let was_healthy = self.health().is_healthy();
        self.observe(event);
        if was_healthy && !self.health().is_healthy() {
            let node = self.clone();
            self.host.spawn(async move {
                select(pin!(node.probe_until_healthy()), pin!(node.watch_for_silence())).await;
            });
        }
    }

    /// This is the only place where the node's health changes.
    pub(super) fn observe(&self, event: Event) {
        let (before, after) = (self.health(), self.health().after(event, self.host.now()));
        self.health.set(after);
        if after.is_slow() && after.is_unresponsive() {
            self.ejected_while_slow_at.set(Some(self.host.now()));
        }
        if before.avoided_since().is_none() && after.avoided_since().is_some() {
            tracing::debug!(node = self.name(), "opening no extents on a node that is late with appends");
        }
        if !before.is_unresponsive() && after.is_unresponsive() {
            tracing::info!(node = self.name(), ?event, "going around a node that does not answer in time");
            self.ejections.raise();
        } else if before.is_unresponsive() && !after.is_unresponsive() {
            self.note_responsive_again();
        }
    }

    async fn probe_until_healthy(&self) {
        loop {
            let incarnation = self.last_up_as.get();
            let restarted = self.restarted.until(|| self.last_up_as.get() != incarnation);
            match select(pin!(self.probe_in_rounds()), pin!(restarted)).await {
                Either::Left(_) => return,
                Either::Right(_) => {
                    self.times_heard_when_frozen.set(None);
                    self.observe(Event::Restarted);
                }
            }
        }
    }

    async fn probe_in_rounds(&self) {
        let outage = weir_host::Outage::default();
        while !self.is_dismissed.get() {
            let (limit, heard_before) = (self.rtt.timeout().min(LONGEST_PROBE), self.times_heard());
            let ((reads, unanswered), appends_passed) =
                self.watch_for_freeze(join(self.probe_reads(limit), self.probe_appends(limit))).await;
            self.observe(Event::Probed {
                reads,
                appends_passed,
                in_panic_mode: self.reference.is_panic_mode(),
            });
            if self.health().is_healthy() {
                outage.note_success(self.host.now());
                return;
            }
            // Status says enough of a node that the controller misses too.
            if self.is_up() {
                let problem =
                    format!("{} at {} fails its probes", self.name(), self.address().unwrap_or_default());
                outage.note_failure(
                    self.host.now(),
                    problem,
                    format_args!("reads: {reads:?}, appends pass: {appends_passed:?}"),
                );
            }
            if let Some(answer) = unanswered {
                // Another probe would only queue behind this one.
                let _ = self.host.timeout(WHILE_SLOW.longest, answer).await;
            }
            let was_late = matches!(reads, ReadProbe::AsLateAsOthers | ReadProbe::LaterThanOthers);
            self.observe(Event::Timed { is_slow: was_late && self.times_heard() > heard_before });
            if self.reference.is_panic_mode() {
                self.observe(Event::PanicMode);
            }
            let pause = self.health().pause_before_next_probe();
            self.host.sleep(if self.is_up() { pause } else { pause.max(PROBE_INTERVAL_WHILE_DOWN) }).await;
        }
    }

    /// Sends one read probe, and returns its outcome. It also returns the call if that is still unanswered.
    async fn probe_reads(&self, limit: Duration) -> (ReadProbe, Option<Pending<Probe>>) {
        let mut answer = self.call(&Probe::Read);
        let (answer, if_sound) = match self.host.timeout(limit, &mut answer).await {
            Ok(answer) => (answer, ReadProbe::Prompt),
            Err(_) => {
                self.observe(Event::ReadProbeLate);
                match select(answer, pin!(self.reference.answered(&self.host))).await {
                    Either::Left((answer, _)) => (answer, ReadProbe::AsLateAsOthers),
                    Either::Right(((), answer)) => return (ReadProbe::LaterThanOthers, Some(answer)),
                }
            }
        };
        (if matches!(answer, Ok((Ok(()), _))) { if_sound } else { ReadProbe::Refused }, None)
    }

    /// Sends one append probe, and returns whether it passed. This needs no reference probe, because no log leaves a
    /// lagging node unless [most keep up](crate::cell::Nodes::most_keep_up).
    async fn probe_appends(&self, limit: Duration) -> bool {
        let answer = self.host.timeout(limit, self.call(&Probe::Append)).await;
        let passed = matches!(answer, Ok(Ok((Ok(()), _))));
        if passed {
            self.appended_at.set(self.host.now());
        }
        passed
    }
}
