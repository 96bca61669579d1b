//! Forming an opinion of a node.
//!
//! The controller takes a second or more to suspect a node, so each gateway has its own opinion too. A node
//! that is late is doubted and probed. If it fails the probe it is shunned until it has passed a few. A node that
//! is only behind with its journal is shunned for writes alone: reading around it would add to everyone's load.
//! For the same reason, a node fails no probe of its reads while the [witnesses](crate::cell::reference_probe) are as late.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, join, select};
use weir_host::Backoff;
use weir_wire::node::Probe;
use weir_wire::rpc::Pending;

use super::{Node, Opinion};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_PROBE: Duration = Duration::from_millis(100);
/// Between probes that are answered, but late. In an overload, every gateway is probing every node that it uses.
const WHILE_SLOW: Backoff = Backoff { first: PROBE_INTERVAL, longest: Duration::from_secs(2) };
const PROBES_TO_RETURN: u32 = 3;
/// A node that has just passed a probe is not probed again for this long.
const TRUSTED_FOR: Duration = Duration::from_millis(20);

/// What came of a probe of reads.
enum Reading {
    Prompt,
    NoSlowerThanOthers,
    /// By a witness. It is still unanswered.
    Overtaken(Pending<Probe>),
    Refused,
}

impl Node {
    /// Waits for `answer` as long as the node passes its probes. A busy disk is no reason to give up.
    pub async fn while_responsive<T>(self: &Rc<Self>, answer: impl Future<Output = T>) -> Option<T> {
        let watch = async {
            self.host.sleep(self.timing.patience()).await;
            self.found_unresponsive().await;
        };
        match select(pin!(answer), pin!(watch)).await {
            Either::Left((answer, _)) => Some(answer),
            Either::Right(_) => None,
        }
    }

    /// Resolves once the node has failed a probe of its reads, or is mute. Call it when an answer is late already.
    pub async fn found_unresponsive(self: &Rc<Self>) {
        loop {
            self.doubt();
            if self.host.timeout(PROBE_INTERVAL, self.fell.until(|| self.is_unresponsive())).await.is_ok() {
                return;
            }
        }
    }

    pub fn doubt(self: &Rc<Self>) {
        self.is_awaited.set(true);
        if matches!(self.opinion.get(), Opinion::Trusted { since } if self.host.now() - since > TRUSTED_FOR) {
            self.opinion.set(Opinion::Doubted);
            self.host.spawn(self.clone().examine());
        }
    }

    pub fn lost_contact(self: &Rc<Self>) {
        if self.is_trusted() {
            self.host.spawn(self.clone().examine());
        }
        self.has_lost_contact.set(true);
        self.shun();
        self.stop_reading();
    }

    fn stop_reading(&self) {
        if !self.fails_reads.replace(true) {
            tracing::info!(node = self.name(), "going around a node that does not answer in time");
            self.fell.raise();
        }
    }

    fn resume_reading(&self) {
        self.fails_reads.set(false);
        self.has_lost_contact.set(false);
        self.is_fall_told.set(false);
    }

    fn shun(&self) {
        if !self.is_shunned() {
            self.opinion.set(Opinion::Shunned { since: self.host.now() });
            tracing::debug!(node = self.name(), "opening no extents on a node that is late with appends");
        }
    }

    async fn examine(self: Rc<Self>) {
        select(pin!(self.probe_until_trusted()), pin!(self.watch_for_silence())).await;
        self.is_mute.set(false);
    }

    async fn probe_until_trusted(&self) {
        let (mut reads_passed, mut both_passed, mut times_slow) = (0, 0, 0);
        while !self.is_dismissed.get() {
            let (limit, heard_before) = (self.timing.patience().min(LONGEST_PROBE), self.times_heard());
            let (reads, appends) = join(self.probe_reads(limit), self.probe_appends(limit)).await;
            let (passed, is_late) = match reads {
                Reading::Prompt => (true, false),
                Reading::NoSlowerThanOthers => (true, true),
                Reading::Overtaken(_) => (self.is_excused(), true),
                Reading::Refused => (false, false),
            };
            reads_passed = if passed { reads_passed + 1 } else { 0 };
            both_passed = if passed && appends { both_passed + 1 } else { 0 };
            match reads_passed {
                0 => self.stop_reading(),
                PROBES_TO_RETURN.. => self.resume_reading(),
                _ => {}
            }
            if both_passed == 0 {
                self.shun();
            } else if !self.is_shunned() || both_passed >= PROBES_TO_RETURN {
                self.is_slow.set(false);
                return self.opinion.set(Opinion::Trusted { since: self.host.now() });
            }
            if let Reading::Overtaken(answer) = reads {
                // Another probe would only queue behind this one.
                let _ = self.host.timeout(WHILE_SLOW.longest, answer).await;
            }
            self.is_slow.set(is_late && self.times_heard() > heard_before);
            if self.is_excused() {
                self.resume_reading();
            }
            times_slow = if self.is_slow() { times_slow + 1 } else { 0 };
            let pause = WHILE_SLOW.after(times_slow);
            self.host.sleep(if self.is_up() { pause } else { pause.max(5 * PROBE_INTERVAL) }).await;
        }
    }

    async fn probe_reads(&self, limit: Duration) -> Reading {
        let mut answer = self.call(&Probe::Read, Bytes::new());
        let (answer, if_sound) = match self.host.timeout(limit, &mut answer).await {
            Ok(answer) => (answer, Reading::Prompt),
            Err(_) => match select(answer, pin!(self.witnesses.hear(&self.host))).await {
                Either::Left((answer, _)) => (answer, Reading::NoSlowerThanOthers),
                Either::Right(((), answer)) => return Reading::Overtaken(answer),
            },
        };
        if matches!(answer, Ok((Ok(()), _))) { if_sound } else { Reading::Refused }
    }

    /// It needs no witness: when most nodes are late with appends, [none is left](crate::cell::Nodes::most_keep_up) for that.
    async fn probe_appends(&self, limit: Duration) -> bool {
        let answer = self.host.timeout(limit, self.call(&Probe::Append, Bytes::new())).await;
        let passed = matches!(answer, Ok(Ok((Ok(()), _))));
        if passed {
            self.appended_at.set(self.host.now());
        }
        passed
    }
}
