//! Leader election: a standby follows the store, watches the leader, and takes over when it should.

mod failure_detector;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{MetadataVersion, StoreId, Term, TermNonce};
use weir_host::{Host, Instant, Task};
use weir_rpc::{Addressee, Link, LinkError};
use weir_wire::control::Ping;
use weir_wire::control::spares::Duty;
use weir_wire::types::NotActive;

use self::failure_detector::{FailureDetector, PingResult};
use crate::history::snapshot::Manifest;
use crate::history::{
    self, COMPACTION_LOCK, CompactionLock, Damage, Follower, HEAD, Head, ReadError, Reader, SNAPSHOT,
    TERM_HISTORY, TermHistory, codec, log,
};
use crate::leadership::{Leadership, TakeoverState};
use crate::store::{RetryingStore, Store};
use crate::{Fitness, cluster_name};

/// How often a standby reads the head and pings the leader.
const POLL: Duration = Duration::from_millis(100);
const OBSERVATION_LASTS: Duration = Duration::from_secs(3);
/// A leader may be slow because of its work rather than its machine, and then its successor will be slow too. So a
/// controller that has led waits this long before it replaces another for slowness.
const MIN_TERM_IF_SLOW: Duration = Duration::from_secs(300);
/// A busy leader hears fewer nodes in time than an idle standby does. So one that has led also waits this long before it takes
/// itself for fitter. Otherwise all would take turns, and none would ever work off the backlog.
const MIN_TERM_IF_LESS_FIT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

/// One controller's part in the election among those that share a store.
pub struct Replica {
    store: RetryingStore,
    address: String,
    /// How many terms this controller has led since it last heard from another leader.
    lone_terms: Cell<u32>,
    has_led: Cell<bool>,
    led_until: Cell<Option<Instant>>,
    last_error: RefCell<Option<ReadError>>,
    /// The leader's address when the head was last read, and the time of that read.
    sighting: RefCell<Option<(String, Instant)>>,
}

/// What a standby knows of one term.
struct TermObservation {
    term_nonce: TermNonce,
    failure_detector: FailureDetector,
    ping_result: Rc<Cell<Option<PingResult>>>,
    _pings: Task,
}

impl TermObservation {
    fn is_of(&self, head: &Head) -> bool {
        self.term_nonce == head.metadata_version.term_nonce
    }
}

impl Replica {
    /// `own_address` is where the other controllers ping this one. No two may give the same.
    pub fn new(host: &Host, store: Rc<dyn Store>, own_address: impl Into<String>) -> Self {
        let store = RetryingStore::new(host, store);
        let (lone_terms, has_led, led_until, last_error, sighting) = Default::default();
        Self { store, address: own_address.into(), lone_terms, has_led, led_until, last_error, sighting }
    }

    /// Resets `follower` and keeps it up to date until this controller leads, however long that takes. It
    /// then holds all that was ever committed. A store that is damaged is never led: see [`Self::last_error`].
    pub async fn campaign(&self, follower: &mut impl Follower) -> Leadership {
        let Ok(leadership) = self.campaign_while(follower, |_| Ok::<(), Infallible>(())).await;
        leadership
    }

    /// Campaigns as [`Self::campaign`] does, but checks the follower each time that it has caught up. If the check
    /// fails, the campaign ends without having written anything.
    pub async fn campaign_while<F: Follower, E>(
        &self,
        follower: &mut F,
        check: impl Fn(&F) -> Result<(), E>,
    ) -> Result<Leadership, E> {
        let (mut reader, mut watch) = (Reader::new(&self.store), None);
        self.led_until.set(self.has_led.replace(true).then(|| self.store.host.now()));
        loop {
            let caught_up = async {
                // A process without a name is stopped when it takes over, which spares it a read in every poll.
                if self.store.host.cluster_name().is_some() {
                    cluster_name::check(&self.store).await?;
                }
                reader.catch_up(follower).await
            };
            let round = match caught_up.await {
                Ok(head) => {
                    check(follower)?;
                    head.iter().for_each(|head| follower.has_caught_up(head.metadata_version.store));
                    self.round(head, &reader, &mut watch, follower).await
                }
                Err(error) => Err(error),
            };
            let earlier = self.last_error.replace(round.as_ref().err().cloned());
            match round {
                Ok(Some(leadership)) => return Ok(leadership),
                Ok(None) => self.store.host.sleep(POLL).await,
                Err(error) => {
                    if earlier.as_ref() != Some(&error) {
                        tracing::error!(%error, "cannot follow the metadata store");
                    }
                    self.store.host.sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }

    /// Returns the error that keeps the campaign from making progress, if there is one.
    pub fn last_error(&self) -> Option<ReadError> {
        self.last_error.borrow().clone()
    }

    /// Returns the leader's address, while this controller stands by and keeps up with the store.
    pub fn leader(&self) -> Option<String> {
        let (leader, at) = self.sighting.borrow().clone()?;
        (self.store.host.now() - at < OBSERVATION_LASTS).then_some(leader)
    }

    /// Returns why a standby could not take over now, in plain words.
    pub fn not_ready_reason(&self) -> Option<String> {
        match self.duty() {
            Duty::Unfit(why) => Some(why),
            Duty::Active | Duty::StandingBy(_) => None,
        }
    }

    /// Returns the duty of a controller that does not lead.
    pub fn duty(&self) -> Duty {
        match (self.last_error(), self.leader(), self.store.last_error()) {
            (Some(error), ..) => Duty::Unfit(format!("it cannot follow the metadata store: {error}")),
            (None, Some(leader), _) => Duty::StandingBy(leader),
            (None, None, Some(error)) => Duty::Unfit(format!("it cannot use the metadata store: {error}")),
            (None, None, None) => Duty::Unfit("it has not heard from the metadata store lately".into()),
        }
    }

    async fn round(
        &self,
        head: Option<Head>,
        reader: &Reader,
        watch: &mut Option<TermObservation>,
        follower: &impl Follower,
    ) -> Result<Option<Leadership>, ReadError> {
        let reason =
            head.as_ref().map(|head| self.reason_to_succeed(head, follower.fitness(head.term), watch));
        match reason.unwrap_or(Some("the store is new")) {
            Some(reason) => {
                let watched =
                    watch.as_ref().filter(|watch| head.as_ref().is_some_and(|head| watch.is_of(head)));
                let leaderless_interval =
                    watched.map_or(Duration::ZERO, |watch| watch.failure_detector.still_for());
                self.take_over(head, reader, reason, leaderless_interval).await
            }
            None => Ok(None),
        }
    }

    fn reason_to_succeed(
        &self,
        head: &Head,
        fitness: Fitness,
        watch: &mut Option<TermObservation>,
    ) -> Option<&'static str> {
        let host = &self.store.host;
        let Some(leader) = &head.leader else { return Some("the store has been restored") };
        if *leader == self.address || !self.store.is_shared() {
            return Some("the last leader was this controller");
        }
        self.sighting.replace(Some((leader.clone(), host.now())));
        watch.take_if(|watch| !watch.is_of(head));
        let watch = watch.get_or_insert_with(|| {
            let ping_result = Rc::default();
            let link = Link::new(host, leader).meant_for(Addressee::in_cell_of(head.metadata_version.store));
            let _pings = host.spawn_scoped(ping(host.clone(), link, Rc::clone(&ping_result)));
            TermObservation {
                term_nonce: head.metadata_version.term_nonce,
                failure_detector: FailureDetector::new(host.now(), self.lone_terms.get()),
                ping_result,
                _pings,
            }
        });
        let ping_result = watch.ping_result.take();
        if ping_result == Some(PingResult::Active) {
            self.lone_terms.set(0);
        }
        let has_rested = |time| self.led_until.get().is_none_or(|at| host.now() - at >= time);
        let is_hasty = fitness == Fitness::Better && !has_rested(MIN_TERM_IF_LESS_FIT);
        let fitness = if is_hasty { Fitness::Equal } else { fitness };
        let failure = watch.failure_detector.observe(host.now(), head, ping_result, fitness);
        failure.or((has_rested(MIN_TERM_IF_SLOW) && watch.failure_detector.finds_leader_slow())
            .then_some("the leader keeps stalling"))
    }

    /// Tries to become the leader. It succeeds only if the head is still `old`, so the follower has missed nothing.
    async fn take_over(
        &self,
        old: Option<Head>,
        reader: &Reader,
        reason: &str,
        leaderless_interval: Duration,
    ) -> Result<Option<Leadership>, ReadError> {
        let (store, host) = (&self.store, &self.store.host);
        let (from, term, mut term_history, snapshot) = match &old {
            Some(old) => {
                let term_history = history::read(store, TERM_HISTORY).await?;
                let term_history = term_history.ok_or_else(|| Damage::Missing(TERM_HISTORY.into()))?;
                (old.metadata_version, old.term, term_history, Manifest::read(store).await?)
            }
            None => {
                let origin =
                    MetadataVersion { store: StoreId(host.random()), revision: 0, term_nonce: TermNonce(0) };
                (origin, Term(0), TermHistory::default(), Manifest::empty(origin))
            }
        };
        let metadata_version =
            MetadataVersion { revision: from.revision + 1, term_nonce: TermNonce(host.random()), ..from };
        let leader = Some(self.address.clone());
        let head = Head { metadata_version, term: Term(term.0 + 1), leader, heartbeat: 0, served: 0 };
        let compaction_lock = CompactionLock::new(store, metadata_version.term_nonce);
        let inherited = codec::seal(TERM_HISTORY, &term_history);
        term_history.begin(metadata_version);

        let (_, entry) = log::entry(from, metadata_version, &[]).next().expect("an empty batch has one part");
        let entry = entry.delete(log::leftovers(metadata_version.revision));
        let entry = entry
            .put(TERM_HISTORY, codec::seal(TERM_HISTORY, &term_history))
            .put(COMPACTION_LOCK, compaction_lock.value());
        let manifest = codec::seal(SNAPSHOT, &snapshot);
        let entry = match old {
            // These were read apart from the head, and the old leader may be finishing a snapshot.
            Some(_) => entry.when(SNAPSHOT, Some(manifest)).when(TERM_HISTORY, Some(inherited)),
            None => entry.when(COMPACTION_LOCK, None).put(SNAPSHOT, manifest),
        };
        let entry = cluster_name::claim(store, entry).await?;
        let seal = |head: &Head| codec::seal(HEAD, head);
        if !store.swap(HEAD, old.as_ref().map(seal), seal(&head), entry).await? {
            return Ok(None);
        }
        tracing::info!(term = %head.term, revision = metadata_version.revision, "leading, because {reason}");
        self.lone_terms.set(self.lone_terms.get().saturating_add(1));
        let log_weight = reader.log_weight(&snapshot);
        Ok(Some(Leadership::begin(
            store,
            TakeoverState { head, term_history, compaction_lock, snapshot, log_weight, leaderless_interval },
        )))
    }
}

async fn ping(host: Host, link: Link, ping_result: Rc<Cell<Option<PingResult>>>) {
    loop {
        match link.call(&Ping).await {
            Ok(Ok(())) => ping_result.set(Some(PingResult::Active)),
            Ok(Err(NotActive)) => ping_result.set(Some(PingResult::NotActive)),
            Err(LinkError::Unreachable(_) | LinkError::NoHandshake) => {
                ping_result.set(Some(PingResult::Refused))
            }
            // The cause of the failure shows only at the next attempt to connect.
            Err(_) => {}
        }
        host.sleep(POLL).await;
    }
}
