//! Tells a cell of each connection before its client is let in, and of how it has ended.
//!
//! One report is under way at a time, and the next has all that has happened meanwhile. So thousands of guests that connect at
//! once cost a few commits. Nothing that a connected client does waits for a report.
//!
//! While the recorders cannot save, clients are let in all the same, so that they can read. Their uses are reported again until a
//! report has been saved. Their first requests wait until recorders have a note of the volume, so a client that is forgotten with the
//! store has seen none of its bytes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, Shared, select};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{FencingToken, VolumeId};
use weir_host::{Host, Signal};
use weir_wire::Controllers;
use weir_wire::control::{Arrival, Departure, ReportGuestGone, ReportUses, UsesNoted};
use weir_wire::types::uses::Access;
use weir_wire::types::writers::Whom;

/// The controller takes a report in one step.
const MAX_EVENTS_PER_REPORT: usize = 512;
const REPEAT_UNSAVED_EVERY: Duration = Duration::from_millis(500);

enum Event {
    /// The sender is dropped if the client must not be served.
    Arrival(Arrival, oneshot::Sender<()>),
    Departure(Departure),
    RepeatUnsaved,
    /// The sender is dropped once all earlier events have been answered.
    Mark(oneshot::Sender<()>),
}

pub struct UseReports {
    host: Host,
    gateway: String,
    controllers: Rc<Controllers>,
    version: Cell<ClusterVersion>,
    /// The connections that were let in before version 11. They are reported once that is switched on.
    unreported: RefCell<BTreeMap<FencingToken, Arrival>>,
    /// The uses that only the store has, each with its end if the client may come back.
    unsaved: RefCell<BTreeMap<FencingToken, (Arrival, Option<Departure>)>>,
    /// The connections that may be served no request yet. A sender is dropped if its client must never be.
    unkept: RefCell<BTreeMap<FencingToken, oneshot::Sender<()>>>,
    will_repeat: Cell<bool>,
    waiting: RefCell<VecDeque<Event>>,
    serial: Cell<u64>,
    is_sending: Cell<bool>,
    all_sent: Signal,
    version_fell: Signal,
}

/// What a connection's thread finds out about its client.
#[derive(Default)]
pub struct Conduct {
    was_let_in: AtomicBool,
    has_left: AtomicBool,
    has_written: AtomicBool,
}

/// One connection's use of its volume. Its end is reported when this is dropped.
pub struct Use {
    reports: Rc<UseReports>,
    arrival: Arrival,
    /// This is `None` if there is nothing to wait for.
    recorded: Option<Shared<oneshot::Receiver<()>>>,
    kept: Option<Shared<oneshot::Receiver<()>>>,
    pub conduct: Arc<Conduct>,
}

impl Conduct {
    /// Call this when the client may have learned that it has the volume.
    pub fn note_let_in(&self) {
        self.was_let_in.store(true, Ordering::SeqCst);
    }

    /// Call this when the client has said goodbye, or has been evicted.
    pub fn note_final(&self) {
        self.has_left.store(true, Ordering::SeqCst);
    }

    pub fn note_write(&self) {
        self.has_written.store(true, Ordering::SeqCst);
    }
}

impl UseReports {
    pub fn new(host: &Host, gateway: &str, controllers: Rc<Controllers>) -> Rc<Self> {
        let (
            version,
            unreported,
            unsaved,
            unkept,
            will_repeat,
            waiting,
            serial,
            is_sending,
            all_sent,
            version_fell,
        ) = Default::default();
        let (host, gateway) = (host.clone(), gateway.into());
        Rc::new(Self {
            host,
            gateway,
            controllers,
            version,
            unreported,
            unsaved,
            unkept,
            will_repeat,
            waiting,
            serial,
            is_sending,
            all_sent,
            version_fell,
        })
    }

    /// Returns `None` until the cell is known to take reports.
    pub fn gate(&self) -> Option<Gate<11>> {
        Gate::open(self.version.get()).ok()
    }

    /// The version falls if the store goes back. That has ended the session, and with it the clients of all reports that are left.
    pub fn note_version(self: &Rc<Self>, version: ClusterVersion) {
        if self.version.replace(version) > version {
            drop((self.waiting.take(), self.unsaved.take(), self.unkept.take()));
            self.will_repeat.set(false);
            self.version_fell.raise();
        }
        if self.gate().is_some() {
            for arrival in self.unreported.take().into_values() {
                self.send(Event::Arrival(Arrival { is_served: true, ..arrival }, oneshot::channel().0));
            }
        }
    }

    pub fn begin(self: &Rc<Self>, arrival: Arrival) -> Use {
        let (answer, recorded) = oneshot::channel();
        match self.gate() {
            Some(_) => self.send(Event::Arrival(arrival.clone(), answer)),
            None => _ = self.unreported.borrow_mut().insert(arrival.user.id.fencing_token, arrival.clone()),
        }
        let recorded = self.gate().map(|_| recorded.shared());
        let kept = self.gate().map(|_| {
            let (answer, kept) = oneshot::channel();
            self.unkept.borrow_mut().insert(arrival.user.id.fencing_token, answer);
            kept.shared()
        });
        Use { reports: self.clone(), arrival, recorded, kept, conduct: Arc::default() }
    }

    pub async fn until_all_are_sent(&self) {
        self.all_sent.until(|| !self.is_sending.get()).await;
    }

    /// Returns once the cell has heard of every connection that has ended so far, and will not hear again of those to these
    /// `volumes` that are meant. An eviction can only give up the absent clients that are on record.
    pub async fn give_up_absent(self: &Rc<Self>, volumes: &[VolumeId], whom: &Whom) {
        let is_everybody = *whom == Whom::Connections(Vec::new());
        if !is_everybody && !matches!(whom, Whom::OtherTenants(_)) {
            return;
        }
        self.until_answered().await;
        let is_meant = |it: &Arrival| {
            volumes.contains(&it.volume) && (is_everybody || whom.includes_tenant(&it.user.tenant))
        };
        let ends =
            Vec::from_iter(self.unsaved.borrow().values().filter(|it| is_meant(&it.0)).filter_map(|it| it.1));
        if !ends.is_empty() {
            ends.into_iter().for_each(|end| self.send(Event::Departure(Departure { is_final: true, ..end })));
            self.until_answered().await;
        }
    }

    async fn until_answered(self: &Rc<Self>) {
        if self.is_sending.get() {
            let (mark, passed) = oneshot::channel();
            self.send(Event::Mark(mark));
            let _it_is_only_dropped = passed.await;
        }
    }

    fn send(self: &Rc<Self>, event: Event) {
        let Some(gate) = self.gate() else { return };
        self.waiting.borrow_mut().push_back(event);
        if !self.is_sending.replace(true) {
            self.host.spawn(self.clone().send_all(gate));
        }
    }

    async fn send_all(self: Rc<Self>, gate: Gate<11>) {
        while !self.waiting.borrow().is_empty() {
            self.serial.update(|serial| serial + 1);
            let (arrivals, departures, mut answers) = Default::default();
            let mut report = ReportUses {
                gate,
                gateway: self.gateway.clone(),
                serial: self.serial.get(),
                arrivals,
                departures,
            };
            let _marks = self.take_events(&mut report, &mut answers);
            if report.arrivals.is_empty() && report.departures.is_empty() {
                continue;
            }
            let sent_at = self.version.get();
            let is_void = self.version_fell.until(|| self.version.get() < sent_at);
            let noted = match select(pin!(self.controllers.call(&report)), pin!(is_void)).await {
                Either::Left((noted, _)) => noted,
                Either::Right(_) => continue,
            };
            self.keep_unsaved(report, &noted);
            for (token, answer) in answers {
                if !noted.refused.contains(&token) {
                    let _unless_gone = answer.send(());
                }
            }
        }
        self.is_sending.set(false);
        self.all_sent.raise();
    }

    fn keep_unsaved(self: &Rc<Self>, report: ReportUses, noted: &UsesNoted) {
        let mut unsaved = self.unsaved.borrow_mut();
        for arrival in report.arrivals {
            let token = arrival.user.id.fencing_token;
            let is_refused = noted.refused.contains(&token);
            if (is_refused || noted.is_kept)
                && let Some(answer) = self.unkept.borrow_mut().remove(&token).filter(|_| !is_refused)
            {
                let _unless_gone = answer.send(());
            }
            if noted.is_saved || is_refused {
                unsaved.remove(&token);
            } else {
                unsaved.entry(token).or_insert((arrival, None)).0.is_served |= noted.is_kept;
            }
        }
        for departure in report.departures {
            if departure.is_final {
                unsaved.remove(&departure.fencing_token);
            } else if let Some((_, end)) = unsaved.get_mut(&departure.fencing_token) {
                *end = Some(departure);
            }
        }
        if !unsaved.is_empty() && !self.will_repeat.replace(true) {
            let this = self.clone();
            self.host.spawn(async move {
                this.host.sleep(REPEAT_UNSAVED_EVERY).await;
                this.send(Event::RepeatUnsaved);
            });
        }
    }

    /// Returns the marks among them.
    fn take_events(
        &self,
        report: &mut ReportUses,
        answers: &mut Vec<(FencingToken, oneshot::Sender<()>)>,
    ) -> Vec<oneshot::Sender<()>> {
        let (mut waiting, mut marks) = (self.waiting.borrow_mut(), Vec::new());
        let count = waiting.len().min(MAX_EVENTS_PER_REPORT);
        for event in waiting.drain(..count) {
            match event {
                Event::Arrival(arrival, answer) => {
                    answers.push((arrival.user.id.fencing_token, answer));
                    report.arrivals.push(arrival);
                }
                Event::Departure(departure) => report.departures.push(departure),
                Event::Mark(mark) => marks.push(mark),
                // No other report is under way now, so this brings back no use whose end has been answered.
                Event::RepeatUnsaved => {
                    self.will_repeat.set(false);
                    let unsaved = self.unsaved.borrow();
                    let mut all = Vec::from_iter(unsaved.values());
                    // Those that still wait come first.
                    all.sort_by_key(|(arrival, _)| arrival.is_served);
                    for (arrival, end) in all.into_iter().take(MAX_EVENTS_PER_REPORT) {
                        report.arrivals.push(arrival.clone());
                        report.departures.extend(end);
                    }
                }
            }
        }
        marks
    }

    /// Before version 11, only the volume's record can note that an attachment's guest may come back. An NVMe host's
    /// [presence](crate::front::nvme) is reported by itself.
    fn report_guest_gone(&self, Arrival { volume, user, .. }: Arrival, fell_silent: bool) {
        if let Some(attachment) = user.id.attachment.filter(|_| user.access != Access::NvmePath) {
            let (gate, fencing_token, controllers) =
                (Gate::early(), user.id.fencing_token, self.controllers.clone());
            let call =
                ReportGuestGone { gate, volume, attachment, name: user.name, fencing_token, fell_silent };
            self.host.spawn(async move { _ = controllers.call_if_known(&call).await });
        }
    }
}

impl Use {
    /// Waits for the cell's answer. If it is false, the volume has gone or changed since the client's lookup.
    pub async fn is_recorded(&self) -> bool {
        match self.recorded.clone() {
            Some(recorded) => recorded.await.is_ok(),
            None => true,
        }
    }

    /// Does the same, and waits until the use would outlast the loss of the store.
    pub async fn is_kept(&self) -> bool {
        match self.kept.clone() {
            Some(kept) => kept.await.is_ok(),
            None => true,
        }
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let (volume, fencing_token) = (self.arrival.volume, self.arrival.user.id.fencing_token);
        let Conduct { was_let_in, has_left, has_written } = &*self.conduct;
        let [was_let_in, has_left, has_written] =
            [was_let_in, has_left, has_written].map(|it| it.load(Ordering::SeqCst));
        let was_never_let_in = match was_let_in || has_left {
            true => Added::default(),
            false => Added::if_switched_on(self.reports.version.get(), ()),
        };
        // Until version 12, the cell would take a path that was never let in for its host's goodbye.
        let may_pass_for_goodbye =
            self.arrival.user.access == Access::NvmePath && was_never_let_in.get().is_none();
        let is_final = has_left || !was_let_in && !may_pass_for_goodbye;
        self.reports.unkept.borrow_mut().remove(&fencing_token);
        let unreported = self.reports.unreported.borrow_mut().remove(&fencing_token);
        match unreported {
            Some(arrival) => self.reports.report_guest_gone(arrival, was_let_in && !has_left),
            None => self.reports.send(Event::Departure(Departure {
                volume,
                fencing_token,
                is_final,
                has_written,
                was_never_let_in,
            })),
        }
    }
}
