//! Calls the recorders: asks what they have, ships the changes to them, shortens their copies, and says which leases they may extend.
//!
//! Each node has a task of its own, so a slow one holds up nobody. Whatever is committed while a call is under way goes
//! with the next.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, join3, select, try_join};
use futures::lock::Mutex;
use weir_core::compat::{Added, Gate};
use weir_core::{MetadataVersion, Roster};
use weir_decisions::membership::Membership;
use weir_decisions::recording::{DueRoll, Errand, Unverified};
use weir_decisions::state::{ControllerState, RecorderEvent};
use weir_host::{Backoff, Task};
use weir_metastore::{
    CopyEnd, MAX_FRAME_BYTES, ReadError, Unsealed, are_genuine_uses, is_genuine_promise, sign_promise,
    sign_uses,
};
use weir_rpc::{Addressee, Call, Link};
use weir_wire::recorder::{
    Ballot, Canvass, CopyId, Delegate, Label, Mandate, RecallAll, Record, RecorderError, UnsavedUses,
};

use super::leader::Leader;

/// A recorder is called this often, so that each side knows that the other is there.
const CALL_EVERY: Duration = Duration::from_secs(1);
const CALL_AGAIN: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_millis(200) };
const SHIP_AGAIN: Backoff = Backoff { first: Duration::from_millis(100), longest: Duration::from_secs(2) };
/// A link notices a dead node sooner. This is for one whose disk hangs.
const LIMIT: Duration = Duration::from_secs(10);
/// A copy grows by at least this much between two compactions.
const LEAST_GROWTH_BYTES: u64 = 256 << 10;
/// On a very small node it is only this part of the node's size. The copy may have to move to a spindle at any time, and
/// must then leave most of the cell's reserves.
const NODE_BYTES_PER_GROWTH: u64 = 128;

/// Keeps one task for each node that is to be called.
pub async fn attend_to_all(leader: Rc<Leader>) {
    let (mut tasks, compacting) = (BTreeMap::<String, Task>::new(), Rc::new(Mutex::new(())));
    loop {
        leader
            .wake
            .until(|| leader.look(|state| !state.nodes_to_canvass().into_iter().eq(tasks.keys())))
            .await;
        let names: Vec<String> = leader.look(|state| state.nodes_to_canvass().into_iter().cloned().collect());
        tasks.retain(|name, _| names.contains(name));
        for name in names {
            tasks.entry(name).or_insert_with_key(|name| {
                let (recorder, compacting) = (RecorderLink::new(&leader, name), compacting.clone());
                leader.host.spawn_scoped(async move {
                    join3(
                        recorder.keep_in_touch(),
                        recorder.keep_shipping(&compacting),
                        recorder.keep_delegating(),
                    )
                    .await;
                })
            });
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it does not answer")]
    Silent,
    #[error(transparent)]
    Refused(#[from] RecorderError),
    #[error(transparent)]
    Store(#[from] ReadError),
    #[error("the ballot is no longer in force")]
    Outdated,
}

pub struct RecorderLink {
    leader: Rc<Leader>,
    name: String,
    link: RefCell<Option<Link>>,
    shipping: weir_host::Outage,
    /// How many volumes and snapshots its copy began with, or more if another term began it.
    first_versions: Cell<usize>,
}

/// A copy or a draft, and the version whose whole state it holds.
type Shipped = (CopyEnd, MetadataVersion);

impl RecorderLink {
    pub fn new(leader: &Rc<Leader>, name: &str) -> Self {
        Self {
            leader: leader.clone(),
            name: name.into(),
            link: RefCell::default(),
            shipping: Default::default(),
            first_versions: Cell::new(usize::MAX),
        }
    }

    pub async fn call<C, T>(&self, call: &C, payload: Bytes) -> Result<(T, Bytes), Failure>
    where
        C: Call<Reply = Result<T, RecorderError>>,
    {
        let (leader, name) = (&self.leader, &self.name);
        let address = leader.look(|state| state.address_of_recorder(name).cloned()).ok_or(Failure::Silent)?;
        self.link.borrow_mut().take_if(|link| link.address() != address);
        let connect = || {
            Link::new(&leader.host, &address)
                .meant_for(Addressee::node_of_any_cell(name))
                .with_relays(leader.relays())
        };
        let pending = self.link.borrow_mut().get_or_insert_with(connect).call_with(call, payload);
        let reply = leader.host.timeout(LIMIT, pending).await.ok().and_then(Result::ok);
        let (reply, payload) = reply.ok_or(Failure::Silent)?;
        Ok((reply?, payload))
    }

    fn note(&self, event: RecorderEvent) {
        self.leader.decide(|state| state.note_recorder(&self.name, event));
        self.leader.recorded.raise();
    }

    fn note_if_outvoted(&self, errand: Errand, failure: &Failure) {
        if let Failure::Refused(RecorderError::Outvoted(promise)) = failure
            && Some(promise.ballot) > errand.ballot
            && is_genuine_promise(&*self.leader.seal, promise)
        {
            self.note(RecorderEvent::Outvoted(errand, promise.ballot));
        }
    }

    /// The call must follow at once, so that calls leave in the order of their serials.
    async fn errand(&self) -> Result<(Errand, Option<Mandate>), Failure> {
        let leader = &self.leader;
        leader.known_to_lead().await.map_err(|_| Failure::Outdated)?;
        leader.known_to_have_store().await.map_err(|_| Failure::Outdated)?;
        let mut errand = leader.decide(|state| state.errand_to(&self.name));
        // A leader that has lost its store serves nobody, and must not keep another from recovering the cell.
        errand.pace.take_if(|_| leader.leadership.is_absent());
        let Errand { serial, pace, .. } = errand;
        let store = leader.leadership.metadata_version().store;
        let promise = errand.ballot.map(|ballot| sign_promise(&*leader.seal, store, ballot));
        Ok((errand, promise.map(|promise| Mandate { promise, serial, pace })))
    }

    /// Returns the node's label, if it has one that a controller wrote.
    async fn canvass(&self) -> Result<Option<Label>, Failure> {
        self.canvass_with(Added::default).await
    }

    /// The recorder is to keep the `uses`, if there is anything to say of those.
    async fn canvass_with(
        &self,
        uses: impl FnOnce() -> Added<11, Option<UnsavedUses>>,
    ) -> Result<Option<Label>, Failure> {
        let ((errand, mut mandate), seal) = (self.errand().await?, &*self.leader.seal);
        if let Some(Mandate { promise, .. }) = &mut mandate {
            promise.unsaved_uses =
                uses().map(|uses| uses.map(|it| sign_uses(seal, promise.store, it).into()));
        }
        let reply = self.call(&Canvass { gate: Gate::ALWAYS, mandate }, Bytes::new()).await;
        let (mut standing, _) = reply.inspect_err(|failure| {
            self.note_if_outvoted(errand, failure);
            self.note(RecorderEvent::Silent);
        })?;
        standing.kept.promise.take_if(|promise| !is_genuine_promise(seal, promise));
        if let Some(promise) = &mut standing.kept.promise
            && let Some(uses) = promise.unsaved_uses.get_mut()
        {
            uses.take_if(|it| !are_genuine_uses(seal, promise.store, it));
        }
        self.leader.note_edition(&self.name, standing.kept.label.as_ref());
        let unverified = standing.kept.label.take_if(|label| CopyEnd::at(label, &self.name, seal).is_none());
        self.note(RecorderEvent::Verified(unverified.map(|label| {
            CopyEnd::at(&label, &self.name, &Unsealed)
                .map_or(Unverified::OtherSecret, |_| Unverified::Unsealed(label.version))
        })));
        let label = standing.kept.label.clone();
        self.note(RecorderEvent::Answered(errand, standing));
        Ok(label)
    }

    async fn keep_in_touch(&self) {
        let (leader, mut failures) = (&self.leader, 0);
        let due_uses = || leader.look(|state| state.uses_due_at(&self.name));
        let news = || (leader.look(|state| state.recording().news_for(&self.name)), due_uses());
        loop {
            let told = news();
            failures = if self.canvass().await.is_ok() { 0 } else { failures + 1 };
            // This takes a write, and a recorder that fails at that must stay in touch.
            if failures == 0 && due_uses().get().is_some() {
                let _repeated_anyway = self.canvass_with(due_uses).await;
            }
            if leader.look(ControllerState::must_recall_all) {
                let store = leader.leadership.metadata_version().store;
                let _repeated_anyway =
                    self.call(&RecallAll { gate: Gate::ALWAYS, store }, Bytes::new()).await;
            }
            let pause = if failures == 0 { CALL_EVERY } else { CALL_AGAIN.after(failures - 1) };
            let _ = leader.host.timeout(pause, leader.recorded.until(|| news() != told)).await;
        }
    }

    async fn delegate(
        &self,
        due: Option<DueRoll>,
        committed: &mut Option<Roster<String>>,
    ) -> Result<(), Failure> {
        // A new roster ends every lease of the old one. A leader that has lost its store could give none in their place.
        let roster = self.leader.look(|state| state.recording().roster().cloned());
        if roster != *committed {
            self.leader.leadership.durable().await.map_err(|_| Failure::Outdated)?;
            *committed = roster;
        }
        let (errand, mandate) = self.errand().await?;
        let orders = self.leader.look(|state| state.recording().orders_for(state.now(), &self.name, due));
        let orders = orders.filter(|orders| Some(&orders.roster) == committed.as_ref());
        let (mandate, orders) = mandate.zip(orders).ok_or(Failure::Outdated)?;
        let reply = self.call(&Delegate { gate: Gate::ALWAYS, mandate, orders }, Bytes::new()).await;
        let (answer, _) = reply.inspect_err(|failure| self.note_if_outvoted(errand, failure))?;
        self.note(RecorderEvent::Delegated(errand, answer));
        Ok(())
    }

    /// The orders are repeated now and then, since a recorder that has restarted has no roll.
    async fn keep_delegating(&self) {
        let (leader, mut failures, mut was_told) = (&self.leader, 0, None);
        let mut committed_roster = None;
        let edition = || leader.look(|state| state.recording().edition_of_orders(&self.name));
        let due = || leader.look(|state| state.recording().roll_due_at(&self.name));
        loop {
            let told = Some(leader.recorded.until_some(edition).await);
            let has_news = || leader.recorded.until(|| edition() != told);
            // New orders go at once, so that a recall waits for no store. The roll follows.
            let mut confirmed = None;
            if let Some(roll) = due().filter(|_| failures == 0 && was_told == told) {
                let may_give = try_join(leader.confirmed(()), leader.saved(()));
                confirmed =
                    matches!(select(pin!(may_give), pin!(has_news())).await, Either::Left((Ok(_), _)))
                        .then_some(roll);
            }
            was_told = told;
            failures =
                if self.delegate(confirmed, &mut committed_roster).await.is_ok() { 0 } else { failures + 1 };
            let pause = match failures {
                0 if due().is_some() => CALL_AGAIN.first,
                0 => CALL_EVERY,
                _ => CALL_AGAIN.after(failures - 1),
            };
            let _ = leader.host.timeout(pause, has_news()).await;
        }
    }

    fn ballot(&self) -> Option<Ballot> {
        self.leader.look(|state| state.recording().ships_to(state.now(), &self.name))
    }

    async fn keep_shipping(&self, compacting: &Mutex<()>) {
        let (host, mut refusals) = (&self.leader.host, 0);
        loop {
            let (ballot, began) = (self.leader.recorded.until_some(|| self.ballot()).await, host.now());
            let Err(failure) = self.ship(ballot, compacting).await;
            self.shipping.note_failure(
                host.now(),
                format_args!("cannot ship the metadata to {}", self.name),
                &failure,
            );
            if matches!(failure, Failure::Silent | Failure::Refused(_)) {
                self.note(RecorderEvent::FailedToRecord);
            }
            // A refusal may come only at the end of a whole draft, which is too much work to repeat at once.
            let is_refused_again = matches!(failure, Failure::Refused(_)) && host.now() - began < LIMIT;
            refusals = if is_refused_again { refusals + 1 } else { 0 };
            let has_ended = self.leader.recorded.until(|| self.ballot() != Some(ballot));
            let _ = host.timeout(SHIP_AGAIN.after(refusals), has_ended).await;
        }
    }

    async fn ship(&self, ballot: Ballot, compacting: &Mutex<()>) -> Result<Infallible, Failure> {
        let (leadership, seal) = (&self.leader.leadership, &*self.leader.seal);
        let label = self.canvass().await?.filter(|label| leadership.surely_follows(label.version));
        let mut resumed =
            label.and_then(|label| Some((CopyEnd::at(&label, &self.name, seal)?, label.version)));
        if let Some(copy) = &mut resumed {
            match self.catch_up(ballot, copy).await {
                Err(Failure::Store(ReadError::Damaged(_)) | Failure::Refused(RecorderError::Full)) => {
                    resumed = None
                }
                outcome => outcome?,
            }
        }
        let mut copy = match resumed {
            Some(copy) => copy,
            None => self.complete(ballot, self.draft(ballot).await?).await?,
        };
        self.shipping.note_success(self.leader.host.now());
        loop {
            while copy.0.edition() == seal.edition()
                && !copy.0.is_due_for_compaction(self.least_growth_bytes())
                && !self.is_cramped(&copy.0)
                && !self.leader.host.buggify()
            {
                self.ship_next(ballot, &mut copy).await?;
            }
            // Changes go on reaching the old copy while its draft waits for its turn and is written.
            let draft = {
                let draft = async {
                    let _turn = compacting.lock().await;
                    self.draft(ballot).await
                };
                let go_on = async {
                    loop {
                        self.ship_next(ballot, &mut copy).await?;
                    }
                };
                let (Either::Left((draft, _)) | Either::Right((draft, _))) =
                    select(pin!(draft), pin!(go_on)).await;
                draft?
            };
            copy = self.complete(ballot, draft).await?;
        }
    }

    fn is_cramped(&self, end: &CopyEnd) -> bool {
        let (first_bytes, first_versions) =
            (end.first_bytes().unwrap_or(end.bytes), self.first_versions.get());
        self.leader.look(|state| state.is_copy_cramped(&self.name, end.bytes, first_bytes, first_versions))
    }

    fn least_growth_bytes(&self) -> u64 {
        let size_in =
            |nodes: &Membership| Some(nodes[nodes.named(&self.name).ok()?].record.profile.capacity_bytes);
        let node_bytes = self.leader.look(|state| size_in(state.nodes())).unwrap_or(u64::MAX);
        LEAST_GROWTH_BYTES.min(node_bytes / NODE_BYTES_PER_GROWTH)
    }

    async fn ship_next(&self, ballot: Ballot, copy: &mut Shipped) -> Result<(), Failure> {
        let leader = &self.leader;
        let has_lost_it = || leader.look(|state| state.recording().reports.label_of(&self.name).is_none());
        let must_go_on = || has_lost_it() || copy.0.edition() != leader.seal.edition();
        select(pin!(leader.leadership.committed_beyond(copy.1)), pin!(leader.recorded.until(must_go_on)))
            .await;
        self.catch_up(ballot, copy).await
    }

    async fn draft(&self, ballot: Ballot) -> Result<Shipped, Failure> {
        let mut end = CopyEnd::of_draft(CopyId(self.leader.host.random()), &*self.leader.seal);
        let versions = self.leader.look(ControllerState::recorded_versions);
        let send = async |changes: Vec<u8>| self.send(ballot, &mut end, &changes, None).await;
        let version = self.leader.leadership.read_state(&*self.leader.seal, send).await?;
        self.first_versions.set(versions);
        Ok((end, version))
    }

    /// Gives a draft its first label, which makes it the copy.
    async fn complete(&self, ballot: Ballot, mut draft: Shipped) -> Result<Shipped, Failure> {
        self.catch_up(ballot, &mut draft).await.map(|()| draft)
    }

    async fn catch_up(&self, ballot: Ballot, (end, version): &mut Shipped) -> Result<(), Failure> {
        let (changes, latest) = self.leader.leadership.changes_since(*version, &*self.leader.seal).await?;
        let would_leave = |first_bytes| {
            let bytes = end.bytes + changes.len() as u64;
            self.leader.look(|state| state.would_copy_leave_home(&self.name, bytes, first_bytes))
        };
        if end.first_bytes().is_some_and(would_leave) {
            return Err(RecorderError::Full.into());
        }
        *version = latest;
        self.send(ballot, end, &changes, Some(latest)).await
    }

    /// With a version, the last frame has a label.
    async fn send(
        &self,
        ballot: Ballot,
        end: &mut CopyEnd,
        mut changes: &[u8],
        version: Option<MetadataVersion>,
    ) -> Result<(), Failure> {
        loop {
            let (errand, mandate) = self.errand().await?;
            let mandate = mandate.filter(|_| self.ballot() == Some(ballot)).ok_or(Failure::Outdated)?;
            let (first, rest) = changes.split_at(changes.len().min(MAX_FRAME_BYTES));
            let (at, frame) = (end.bytes, end.frame(first));
            let version = version.filter(|_| rest.is_empty());
            let label = version.map(|version| end.label(ballot, version, &self.name, &*self.leader.seal));
            let call = Record { gate: Gate::ALWAYS, mandate, copy: end.id, at, label };
            self.call(&call, frame).await.inspect_err(|failure| self.note_if_outvoted(errand, failure))?;
            call.label.into_iter().for_each(|label| self.note(RecorderEvent::Shipped(errand, label)));
            if rest.is_empty() {
                return Ok(());
            }
            changes = rest;
        }
    }
}
