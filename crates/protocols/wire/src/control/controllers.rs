//! Sends calls to whichever of a cell's controllers is active.
//!
//! A controller that does not answer in time is either dead or slow, and only what arrives from it afterwards tells
//! which. A dead one is skipped, so that its successor is found at once. A slow one gets more time, or no call to it
//! would ever succeed.
//!
//! The controllers relay for one another, so one dead link to the active one does not cut a caller off.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{Either, LocalBoxFuture, join, select};
use futures::stream::{self, FuturesUnordered};
use tokio::sync::Semaphore;
use weir_core::StoreId;
use weir_host::{Host, Instant, Outage, TimedOut};
use weir_rpc::{AnyPending, Call, Link, LinkError, Pending, Relays, Role};

use super::rounds::{PAUSE_BETWEEN_ROUNDS, Rounds};
use super::{Question, ReplyTo};
use crate::types::{NotActive, Outcome};
use crate::{AdminError, ErrorCode};

/// The timeout of one attempt. It is longer than a controller holds any call of a gateway or node.
const ATTEMPT: Duration = Duration::from_millis(1500);
/// An operator's change waits for up to three commits, and a slow store takes a second for each.
const ATTEMPT_AT_CHANGE: Duration = Duration::from_secs(4);
/// An answer that took longer has waited for something else, such as a slow store, and so will the next.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
const ASK_OTHERS_EVERY: Duration = Duration::from_millis(200);
/// A silent controller is skipped for long enough for a failover. After that it may be back on a new connection.
const SKIPPED_FOR: Duration = Duration::from_secs(2);
/// A controller that has just missed a call is dead or busy, and so is not asked to relay. This outlasts a round of calls.
const NO_RELAY_FOR: Duration = Duration::from_secs(10);
/// Only an operator can end a mismatch of versions, so it is logged only this often, and retried slowly.
const MISMATCH_LOGGED_EVERY: Duration = Duration::from_secs(10);
const PAUSE_AFTER_MISMATCH: Duration = Duration::from_secs(1);
/// Further calls of one kind wait here for their turn. In a controller's queue they would time out and be repeated, and it would
/// never catch up. Each kind counts by itself, so claims that are being held keep no extent or lease waiting.
const MAX_CALLS_OF_A_KIND: usize = 512;

#[derive(Clone, Debug, thiserror::Error)]
#[error("no active controller: {address}: {why}")]
pub struct Unreachable {
    address: String,
    why: String,
    is_mismatch: bool,
    lacks_call: bool,
}

impl From<Unreachable> for AdminError {
    fn from(why: Unreachable) -> Self {
        Self::new(ErrorCode::CellUnavailable, why)
    }
}

/// A client of all of a cell's controllers.
pub struct Controllers {
    host: Host,
    controllers: RefCell<Rc<[Controller]>>,
    preferred: Cell<usize>,
    quiet_until: Cell<Instant>,
    outage: Outage,
    rounds: Rounds,
    /// A controller that lacks a call closes the connection, so recent calls have connections of their own.
    for_recent_calls: RefCell<Option<Rc<Controllers>>>,
    /// The key is the calls' method.
    turns: RefCell<BTreeMap<u16, Rc<Semaphore>>>,
}

type Asked<'a> = LocalBoxFuture<'a, Result<(), Unreachable>>;

struct Controller {
    link: Link,
    /// The controller's last timeout. It is cleared when the controller answers within the usual time.
    last_miss: Cell<Option<Miss>>,
    /// Why its last call has failed, unless a call has succeeded since.
    last_error: RefCell<Option<String>>,
}

#[derive(Clone, Copy)]
struct Miss {
    at: Instant,
    times_heard: u64,
}

impl Controller {
    fn new(link: Link) -> Self {
        Self { link, last_miss: Cell::default(), last_error: RefCell::default() }
    }

    fn is_slow(&self) -> bool {
        // A new connection counts from zero.
        self.last_miss.get().is_some_and(|miss| ![0, miss.times_heard].contains(&self.link.times_heard()))
    }

    fn is_skipped(&self, now: Instant) -> bool {
        self.has_missed_within(SKIPPED_FOR, now) && !self.is_slow()
    }

    fn has_missed_within(&self, time: Duration, now: Instant) -> bool {
        self.last_miss.get().is_some_and(|miss| now - miss.at < time)
    }

    async fn wait_for<F: Future + Unpin>(
        &self,
        host: &Host,
        reply: &mut F,
        limit: Duration,
    ) -> Result<F::Output, TimedOut> {
        let asked = host.now();
        let mut outcome = host.timeout(limit, &mut *reply).await;
        if outcome.is_err() && self.is_slow() {
            outcome = host.timeout(limit, reply).await;
        }
        if outcome.is_err() {
            self.last_miss.set(Some(Miss { at: host.now(), times_heard: self.link.times_heard() }));
        } else if host.now() - asked < limit.min(LONGEST_HOLD) {
            self.last_miss.set(None);
        }
        outcome
    }
}

impl Controllers {
    pub fn new(host: &Host, addresses: &[String]) -> Self {
        Self::of(host, Self::link_to(host, addresses))
    }

    fn of(host: &Host, all: Rc<[Controller]>) -> Self {
        let (preferred, quiet_until, outage, rounds, for_recent_calls, turns) = Default::default();
        Self {
            host: host.clone(),
            controllers: all.into(),
            preferred,
            quiet_until,
            outage,
            rounds,
            for_recent_calls,
            turns,
        }
    }

    /// Returns what each address has said, if the last call has failed.
    pub fn last_error(&self) -> Option<String> {
        self.outage.last_error()
    }

    fn note_success(&self, all: &[Controller]) {
        all.iter().for_each(|controller| drop(controller.last_error.take()));
        self.outage.note_success(self.host.now());
        self.rounds.note_answer();
    }

    fn note_failure(&self, all: &[Controller], asked: usize, why: &str) {
        all[asked].last_error.replace(Some(why.into()));
        let explain =
            |it: &Controller| Some(format!("{}: {}", it.link.address(), it.last_error.borrow().as_ref()?));
        let errors = Vec::from_iter(all.iter().filter_map(explain)).join("; ");
        self.outage.note_failure(self.host.now(), "no active controller answers", errors);
    }

    /// Sends all further attempts, including those of calls that are under way, to other addresses. They may have any store.
    pub fn readdress(&self, addresses: &[String]) {
        self.controllers.replace(Self::link_to(&self.host, addresses));
        self.for_recent_calls.take();
    }

    pub fn addresses(&self) -> Vec<String> {
        self.all().iter().map(|controller| controller.link.address().into()).collect()
    }

    fn all(&self) -> Rc<[Controller]> {
        self.controllers.borrow().clone()
    }

    fn link_to(host: &Host, addresses: &[String]) -> Rc<[Controller]> {
        assert!(!addresses.is_empty(), "a cell has a controller");
        let (all, clock) = (Rc::<OnceCell<Weak<[Controller]>>>::default(), host.clone());
        let others = all.clone();
        let relays = Relays::new(Role::Controller, move || {
            let all = others.get().and_then(Weak::upgrade).unwrap_or_default();
            let answering = all.iter().filter(|it| !it.has_missed_within(NO_RELAY_FOR, clock.now()));
            answering.map(|it| it.link.address().into()).collect()
        });
        let controller = |address: &String| {
            let link = Link::new(host, address);
            Controller::new(if addresses.len() > 1 { link.with_relays(relays.clone()) } else { link })
        };
        let controllers = addresses.iter().map(controller).collect();
        all.get_or_init(|| Rc::downgrade(&controllers));
        controllers
    }

    /// From now on, a controller of any other store answers as one that is not active.
    pub fn keep_to_cell_of(&self, store: StoreId) {
        self.all().iter().for_each(|controller| controller.link.keep_to_cell_of(store));
        self.for_recent_calls.borrow().iter().for_each(|apart| apart.keep_to_cell_of(store));
    }

    /// Has the next call go to another controller. The one that has just refused the caller's store may belong to
    /// another cell, while ours is active at another address.
    pub fn pass_over_last(&self) {
        self.preferred.set((self.preferred.get() + 1) % self.all().len());
    }

    /// See [`Link::close_if_idle`].
    pub fn close_idle_links(&self) {
        self.all().iter().for_each(|controller| controller.link.close_if_idle());
        self.for_recent_calls.borrow().iter().for_each(|apart| apart.close_idle_links());
    }

    /// Asks until a controller answers, however long that takes. The call may take effect more than once.
    pub async fn call<C: Call<Reply = Result<T, NotActive>>, T>(&self, call: &C) -> T {
        let reply = ReplyTo::default();
        self.ask_until_answered(Question::of(call, &reply), ATTEMPT).await;
        reply.answered()
    }

    fn ask_until_answered<'a>(&'a self, question: Question<'a>, limit: Duration) -> LocalBoxFuture<'a, ()> {
        Box::pin(async move {
            let began = self.host.now();
            while let Err(unreachable) = self.ask_each(question, limit).await {
                if unreachable.is_mismatch {
                    self.host.sleep(PAUSE_AFTER_MISMATCH).await;
                } else {
                    self.rounds.wait_for_turn(&self.host, began).await;
                }
            }
        })
    }

    /// Works like [`Self::call`] for a call that an earlier release lacks. Returns `None` if the leader may be of one.
    pub async fn call_if_known<C: Call<Reply = Result<T, NotActive>>, T>(&self, call: &C) -> Option<T> {
        let reply = ReplyTo::default();
        self.ask_if_known(Question::of(call, &reply)).await;
        reply.take()
    }

    fn ask_if_known<'a>(&'a self, question: Question<'a>) -> LocalBoxFuture<'a, ()> {
        Box::pin(async move {
            let began = self.host.now();
            loop {
                let copy = || self.all().iter().map(|it| Controller::new(it.link.another())).collect();
                let apart = self
                    .for_recent_calls
                    .borrow_mut()
                    .get_or_insert_with(|| Self::of(&self.host, copy()).into())
                    .clone();
                apart.preferred.set(self.preferred.get());
                let mut is_lacked = false;
                for _ in apart.all().iter() {
                    match apart.ask_once(question, ATTEMPT, &drop).await {
                        Ok(()) => return,
                        Err(why) => is_lacked |= why.lacks_call,
                    }
                }
                if is_lacked {
                    return;
                }
                self.rounds.wait_for_turn(&self.host, began).await;
            }
        })
    }

    /// Works like [`Self::call`] for a change, just after the leader has answered another call. A refusal that follows an
    /// earlier try says that something may have been changed.
    pub async fn order<C: Call<Reply = Outcome<T>>, T>(&self, call: &C) -> Result<T, AdminError> {
        let reply = ReplyTo::default();
        let is_first_try = self.ask_for_change(Question::of(call, &reply)).await?;
        reply.answered().map_err(|why| if is_first_try { why } else { why.in_part() })
    }

    /// Returns whether the answer is surely that of the first try.
    fn ask_for_change<'a>(&'a self, question: Question<'a>) -> LocalBoxFuture<'a, Result<bool, AdminError>> {
        Box::pin(async move {
            let began = self.host.now();
            match self.ask_once(question, ATTEMPT_AT_CHANGE, &drop).await {
                // A late one may be a successor's.
                Ok(()) => return Ok(self.host.now() - began < ATTEMPT),
                Err(why) if why.lacks_call => return Err(AdminError::of_older_leader(&why.address)),
                Err(_) => self.ask_until_answered(question, ATTEMPT_AT_CHANGE).await,
            }
            Ok(false)
        })
    }

    /// Asks as often as there are controllers, and gives each `limit` to answer, or twice that if it is slow.
    pub async fn try_each<C, T>(&self, call: &C, limit: Duration) -> Result<T, Unreachable>
    where
        C: Call<Reply = Result<T, NotActive>>,
    {
        let reply = ReplyTo::default();
        self.ask_each(Question::of(call, &reply), limit).await?;
        Ok(reply.answered())
    }

    fn ask_each<'a>(&'a self, question: Question<'a>, limit: Duration) -> Asked<'a> {
        Box::pin(async move {
            let mut outcome = self.ask_once(question, limit, &drop).await;
            for _ in 1..self.all().len() {
                if outcome.is_err() {
                    outcome = self.ask_once(question, limit, &drop).await;
                }
            }
            outcome
        })
    }

    /// Asks the controller that is most likely to be active. After a failure, the next call goes to the next one.
    pub async fn try_once<C, T>(&self, call: &C, limit: Duration) -> Result<T, Unreachable>
    where
        C: Call<Reply = Result<T, NotActive>>,
    {
        let reply = ReplyTo::default();
        self.ask_once(Question::of(call, &reply), limit, &drop).await?;
        Ok(reply.answered())
    }

    /// Works like [`Self::try_once`], for an answer that is worth having even when it is late. `later` is given the
    /// call if it times out.
    pub async fn try_once_or_later<C, T>(
        &self,
        call: &C,
        limit: Duration,
        later: impl FnOnce(Pending<C>),
    ) -> Result<T, Unreachable>
    where
        C: Call<Reply = Result<T, NotActive>>,
    {
        let (reply, later) = (ReplyTo::default(), Cell::new(Some(later)));
        let later = |pending: AnyPending| _ = later.take().map(|later| later(pending.of_type()));
        self.ask_once(Question::of(call, &reply), limit, &later).await?;
        Ok(reply.answered())
    }

    fn ask_once<'a>(
        &'a self,
        question: Question<'a>,
        limit: Duration,
        later: &'a dyn Fn(AnyPending),
    ) -> Asked<'a> {
        Box::pin(self.ask_preferred(question, limit, later))
    }

    async fn ask_preferred(
        &self,
        question: Question<'_>,
        limit: Duration,
        later: &dyn Fn(AnyPending),
    ) -> Result<(), Unreachable> {
        let new_turns = || Rc::new(Semaphore::new(MAX_CALLS_OF_A_KIND));
        let turns = self.turns.borrow_mut().entry(question.call.method).or_insert_with(new_turns).clone();
        let _turn = turns.acquire().await;
        let (all, asked) = (self.all(), self.choose());
        let controller = &all[asked];
        let (link, mut pending) = (&controller.link, controller.link.call_any(question.call, Bytes::new()));
        let outcome = {
            let answer = pin!(controller.wait_for(&self.host, &mut pending, limit));
            match select(answer, Box::pin(self.ask_successor_of(&all, asked, question, limit))).await {
                Either::Left((outcome, _)) => outcome.map(|reply| question.take(reply)),
                Either::Right(_) => {
                    self.note_success(&all);
                    return Ok(());
                }
            }
        };
        let is_mismatch = matches!(outcome, Ok(Err(LinkError::Incompatible(_) | LinkError::Misfit(_))));
        let is_rejected = matches!(outcome, Ok(Err(LinkError::Rejected(_))));
        let lacks_call = matches!(&outcome, Ok(Err(why)) if why.shows_lack_of_method(question.call.method));
        let is_rerouted = matches!(outcome, Ok(Err(LinkError::Rerouted)));
        let why = match outcome {
            Ok(Ok(Ok(()))) => {
                self.preferred.set(asked);
                self.note_success(&all);
                return Ok(());
            }
            Ok(Ok(Err(standing_by))) => standing_by.to_string(),
            Ok(Err(broken)) => broken.to_string(),
            Err(silent) => {
                later(pending);
                silent.to_string()
            }
        };
        self.note_failure(&all, asked, &why);
        if (is_mismatch || is_rejected && !lacks_call) && self.host.now() >= self.quiet_until.get() {
            self.quiet_until.set(self.host.now() + MISMATCH_LOGGED_EVERY);
            tracing::error!(
                controller = link.address(),
                why,
                "this process cannot work with that controller"
            );
        }
        if self.preferred.get() == asked && !is_rerouted {
            self.preferred.set((asked + 1) % self.all().len());
        }
        Err(Unreachable { address: link.address().into(), why, is_mismatch, lacks_call })
    }

    /// Sends `call` to the controller that was asked last. Whatever comes of it has no bearing on who is asked next.
    pub fn send_again<C: Call>(&self, call: &C) -> Pending<C> {
        let all = self.all();
        all[self.preferred.get() % all.len()].link.call_with(call, Bytes::new())
    }

    /// A slow controller may be replaced during the extra time that it is given. So after `limit` the others are asked
    /// too, until one of them is active.
    async fn ask_successor_of(
        &self,
        all: &[Controller],
        slow: usize,
        question: Question<'_>,
        limit: Duration,
    ) {
        let began = self.host.now();
        self.host.sleep(limit + PAUSE_BETWEEN_ROUNDS).await;
        let keep_asking = async |nth: usize| loop {
            if let Ok(Ok(())) = question.take(all[nth].link.call_any(question.call, Bytes::new()).await) {
                return self.preferred.set(nth);
            }
            join(self.host.sleep(ASK_OTHERS_EVERY), self.rounds.wait_for_turn(&self.host, began)).await;
        };
        let others: FuturesUnordered<_> =
            (0..all.len()).filter(|&nth| nth != slow).map(keep_asking).collect();
        others.chain(stream::pending()).next().await.expect("the stream never ends")
    }

    fn choose(&self) -> usize {
        let all = self.all();
        let (first, count, now) = (self.preferred.get() % all.len(), all.len(), self.host.now());
        let mut in_turn = (first..count).chain(0..first);
        self.preferred.set(in_turn.find(|&nth| !all[nth].is_skipped(now)).unwrap_or(first));
        self.preferred.get()
    }
}
