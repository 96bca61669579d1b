//! The one place where a volume's requests wait before they begin. Each [rule](Hold) answers with a delay, and the reason
//! of the longest is reported, so that status can say why a volume is slow.
//!
//! Requests wait here and not at nodes, because here they delay nobody else, and cost nothing once their client has gone.
//! Each rule has a line, so that requests keep their order, and none waits for a rule that holds only others.
//!
//! | Rule | Holds | While |
//! |---|---|---|
//! | Recoveries | All but a few at a time | Other volumes are being recovered, and this one has only just been. Its first writes count as a part of its recovery, since each of their round trips would wait behind the others' backlogs |
//! | Cap | All | An operator has set [one](crate::ownership::VolumeLimits) |
//! | Flood | All | The volume [floods](crate::floods) the gateway at the expense of quiet ones |
//! | Room | Writes | It [takes room](super::backpressure) faster than it gives it back |
//! | Checkpoints | Writes | The maps' pages change faster than they are stored. A changed page cannot be evicted, so nothing else would bound their memory |
//! | Backlog | Reads | The nodes have as many of its reads as [they can answer soon](super::read_window) |

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use tokio::sync::RwLockReadGuard;
use weir_host::{Instant, Signal};
use weir_wire::forward::Operation;
use weir_wire::types::usage::Hold;

use super::Volume;
use super::read_window::ReadWindow;
use crate::caller::Caller;
use crate::error::IoError;
use crate::gc::FREE_CHANGED_PAGES;
use crate::ownership::Phase;
use crate::scheduler::Class;
use crate::wait_queue::WaitQueue;

/// A rule may lapse without notice, and a client may leave.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// A volume yields to recoveries for this long after it has begun to serve.
const CATCHING_UP_FOR: Duration = Duration::from_secs(5);
/// Among many volumes, this still keeps the network busy.
const REQUESTS_BESIDE_RECOVERIES: u32 = 8;
/// The requests ahead may be stuck, and the wait for recoveries must not make a client give up.
const LONGEST_YIELD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Admission {
    lines: [WaitQueue; Hold::ALL.len()],
    /// For how long each rule has held up its line since the last report.
    held_for: [Cell<Duration>; Hold::ALL.len()],
    read_ended: Signal,
    beside_recoveries: Cell<u32>,
    pub reads: ReadWindow,
    /// The volume has been taken over after a failure, and no write has been carried out since.
    pub awaits_first_write: Cell<bool>,
}

/// What a request asks for.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub operation: Operation,
    pub bytes: u64,
    /// The requests and bytes that count against the caps, unless it is exempt or has paid.
    pub capped: Option<(u64, u64)>,
}

/// What a request keeps from when it may begin until it has been carried out.
#[derive(Default)]
pub(super) struct Passage<'a> {
    pub capped_for: Duration,
    _early: Option<RwLockReadGuard<'a, ()>>,
    beside_recoveries: Option<&'a Volume>,
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        if let Some(volume) = self.beside_recoveries {
            volume.admission.beside_recoveries.update(|count| count - 1);
            volume.scheduler.eased.raise();
        }
    }
}

/// A request's turn at one rule.
struct Turn {
    arrived: Instant,
    since: Instant,
    /// The start that a rule has given it, which is asked for only once.
    booked: Option<Instant>,
}

impl Admission {
    /// Returns the rule that has held requests longest since the last call.
    pub fn take_chief_hold(&self) -> Option<Hold> {
        let held = Hold::ALL.map(|rule| (self.held_for[rule as usize].take(), rule));
        held.into_iter().filter(|(time, _)| !time.is_zero()).max().map(|(_, rule)| rule)
    }

    pub fn note_read_ended(&self, bytes: u64, took: Duration) {
        self.reads.end(bytes, took);
        self.read_ended.raise();
    }
}

fn rules_for(operation: Operation) -> &'static [Hold] {
    match operation {
        Operation::Read => &[Hold::Recoveries, Hold::Cap, Hold::Flood, Hold::Backlog],
        _ if operation.writes() => &[Hold::Recoveries, Hold::Cap, Hold::Flood, Hold::Room, Hold::Checkpoints],
        _ => &[Hold::Recoveries, Hold::Cap, Hold::Flood],
    }
}

impl Volume {
    /// Whether a request might have to wait before it begins, if only not to overtake those that do.
    pub(super) fn hinders(&self, operation: Operation) -> bool {
        self.ownership.phase() != Phase::Serving
            || rules_for(operation).iter().any(|&rule| self.has_line(rule))
    }

    fn has_line(&self, rule: Hold) -> bool {
        self.is_in_force(rule) || !self.admission.lines[rule as usize].is_empty()
    }

    fn is_in_force(&self, rule: Hold) -> bool {
        match rule {
            Hold::Recoveries => {
                self.scheduler.outranks_clients(Class::Recovery)
                    && self.ownership.host.now() < self.ownership.progressed_at() + CATCHING_UP_FOR
            }
            Hold::Cap => self.ownership.limits.is_capped(),
            Hold::Flood => self.meter.is_limited(),
            Hold::Room => self.outruns_cleaner(),
            // A write that the log would refuse changes no page, and must not wait for a checkpoint that cannot be stored.
            Hold::Checkpoints => {
                self.scheduler.outranks_clients(Class::Metadata)
                    && !self.log.has_nowhere_to_go()
                    && self.map.borrow().changed_pages() >= FREE_CHANGED_PAGES
            }
            Hold::Backlog => self.admission.reads.is_full(),
        }
    }

    /// Returns until when a rule that is in force holds a request, as things stand. If that is not after `now`, the request
    /// has passed and been charged.
    fn delay(&self, rule: Hold, charge: Charge, turn: &mut Turn, now: Instant) -> Instant {
        let until_eased = now + LOOK_AGAIN;
        match rule {
            Hold::Recoveries if self.admission.beside_recoveries.get() < REQUESTS_BESIDE_RECOVERIES => now,
            Hold::Recoveries => turn.arrived + LONGEST_YIELD,
            Hold::Cap => {
                charge.capped.map_or(now, |cost| self.ownership.limits.try_to_pay(cost, turn.since, now))
            }
            Hold::Flood => *turn.booked.get_or_insert_with(|| {
                self.meter.take_turn(self.network_bytes(charge.operation, charge.bytes), now)
            }),
            Hold::Room => *turn.booked.get_or_insert_with(|| self.take_cleaners_turn(charge.bytes, now)),
            // A volume waits only for its own checkpoint to begin, so one that is stuck stops no other.
            Hold::Checkpoints => {
                self.checkpointer.request();
                until_eased
            }
            Hold::Backlog => until_eased,
        }
    }

    /// Returns once a request may begin.
    pub(super) async fn admit(&self, charge: Charge, caller: &dyn Caller) -> Result<Passage<'_>, IoError> {
        match self.hinders(charge.operation) {
            true => Box::pin(self.wait_in_lines(charge, caller)).await,
            false => Ok(Passage::default()),
        }
    }

    async fn wait_in_lines(&self, charge: Charge, caller: &dyn Caller) -> Result<Passage<'_>, IoError> {
        let mut passage = Passage::default();
        if self.ownership.is_recovering() {
            passage._early = self.ownership.early_requests.try_read().ok();
            caller.while_waiting(&self.ownership.host, pin!(self.ownership.wait_for_recovery())).await??;
            caller.check_waiting()?;
        }
        for &rule in rules_for(charge.operation) {
            if !self.has_line(rule) || (rule == Hold::Cap && charge.capped.is_none()) {
                continue;
            }
            let waited = self.wait_in_line(rule, charge, caller).await?;
            if rule == Hold::Cap {
                passage.capped_for = waited;
            } else if rule == Hold::Recoveries && self.is_in_force(rule) {
                self.admission.beside_recoveries.update(|count| count + 1);
                passage.beside_recoveries = Some(self);
            }
        }
        self.ownership.takes_requests().then_some(passage).ok_or(IoError::Closed)
    }

    /// Returns for how long the request has waited.
    pub(super) async fn wait_in_line(
        &self,
        rule: Hold,
        charge: Charge,
        caller: &dyn Caller,
    ) -> Result<Duration, IoError> {
        let (host, line) = (&self.ownership.host, &self.admission.lines[rule as usize]);
        let (arrived, is_behind_others) = (host.now(), !line.is_empty());
        let turn = pin!(line.go_through(self.take_turn(rule, charge, arrived, caller)));
        let has_waited = caller.while_waiting(host, turn).await?? || is_behind_others;
        Ok(if has_waited { host.now() - arrived } else { Duration::ZERO })
    }

    /// Waits at the head of a line, and returns whether that was needed.
    async fn take_turn(
        &self,
        rule: Hold,
        charge: Charge,
        arrived: Instant,
        caller: &dyn Caller,
    ) -> Result<bool, IoError> {
        let (host, admission, limits) = (&self.ownership.host, &self.admission, &self.ownership.limits);
        let (mut turn, mut has_waited) = (Turn { arrived, since: host.now(), booked: None }, false);
        loop {
            caller.check_waiting()?;
            self.ownership.takes_requests().then_some(()).ok_or(IoError::Closed)?;
            let now = host.now();
            let until = if self.is_in_force(rule) { self.delay(rule, charge, &mut turn, now) } else { now };
            if until <= now {
                return Ok(has_waited);
            }
            let signal = match rule {
                Hold::Cap => &limits.changed,
                Hold::Backlog => &admission.read_ended,
                _ => &self.scheduler.eased,
            };
            let mut has_looked = false;
            let raised = pin!(signal.until(|| std::mem::replace(&mut has_looked, true)));
            select(host.sleep_until(until.min(now + LOOK_AGAIN)), raised).await;
            admission.held_for[rule as usize].update(|time| time + (host.now() - now));
            has_waited = true;
        }
    }
}
