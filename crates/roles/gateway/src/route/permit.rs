//! The right of one connection to write to a volume that is not shared, or for one attachment of a shared volume.
//!
//! A route has at most one permit for each, and revokes it before it issues the next. On a volume that is not shared,
//! a write carries its permit to the log, which drops it if the permit has been revoked by the time it would be sent.
//! So each write of an earlier connection is either in the log ahead of all writes of a later one, or never gets there.
//! A shared volume's owner sees to the same.
//!
//! A write also needs a permit that was claimed after every [opening](super::opening) that came before the write.
//! That is how the controller knows which connections have had another write since they were opened.
//! A connection that has ended or [given way](super::giving_way) without a write can take nothing over, so its opening no longer counts.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Epoch, FencingToken, SessionId};
use weir_engine::volume::Caller;
use weir_host::Host;
use weir_wire::forward::Rivalry;
use weir_wire::types::writers::AttachmentId;

use super::Client;

/// An older opening cannot be withdrawn.
const MOST_RIVALS: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// How many connections a route has heard of that might take over the writing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Openings(u64);

/// A route's permits. A volume that is not shared keeps its one under no attachment.
#[derive(Default)]
pub struct Permits {
    held: RefCell<BTreeMap<Option<AttachmentId>, Rc<WritePermit>>>,
    openings: Cell<Openings>,
    /// The latest openings that have not been withdrawn, oldest first.
    rivals: RefCell<VecDeque<(FencingToken, Openings)>>,
    /// The last opening for which there was no more room among those.
    forgotten_rival: Cell<Openings>,
    /// The holder of a permit has sent a write after these.
    awaited: Cell<Openings>,
}

impl Permits {
    /// Returns the openings that a claim would come after, if it were sent now.
    pub fn all_openings(&self) -> Openings {
        self.openings.get()
    }

    /// Returns the openings that count for a write which comes now.
    pub fn openings(&self) -> Openings {
        self.rivals.borrow().back().map_or(self.forgotten_rival.get(), |&(_, opening)| opening)
    }

    pub fn note_opening(&self, fencing_token: FencingToken) {
        self.openings.update(|Openings(count)| Openings(count + 1));
        let mut rivals = self.rivals.borrow_mut();
        if rivals.len() == MOST_RIVALS {
            rivals.pop_front().inspect(|&(_, opening)| self.forgotten_rival.set(opening));
        }
        rivals.push_back((fencing_token, self.all_openings()));
    }

    pub fn withdraw_opening(&self, fencing_token: FencingToken) {
        let mut rivals = self.rivals.borrow_mut();
        if let Some(place) = rivals.iter().position(|&(rival, _)| rival == fencing_token) {
            rivals.remove(place);
        }
    }

    /// Returns the last of these `openings` that has not been withdrawn since.
    fn still_counting(&self, openings: Openings) -> Openings {
        let last = self.rivals.borrow().iter().map(|&(_, it)| it).rfind(|&it| it <= openings);
        last.unwrap_or(openings.min(self.forgotten_rival.get()))
    }

    /// Notes that a write which came after these `openings` must claim. Returns whether its connection has an earlier permit.
    pub fn note_waiting(&self, fencing_token: FencingToken, openings: Openings) -> bool {
        let is_holder = self.is_held_by(fencing_token);
        if is_holder {
            self.awaited.update(|awaited| awaited.max(openings));
        }
        is_holder
    }

    /// The volume must not be shared.
    pub fn rivalry_of(&self, fencing_token: FencingToken) -> Rivalry {
        let claimed_after = self.held.borrow().get(&None).map(|permit| permit.claimed_after.get());
        let opening = self.rivals.borrow().iter().rfind(|it| it.0 == fencing_token).map(|it| it.1);
        match opening.filter(|&opening| claimed_after.is_some_and(|it| it < opening)) {
            None => Rivalry::Over,
            Some(opening) if opening <= self.awaited.get() => Rivalry::WriterWaits,
            Some(_) => Rivalry::WriterRests,
        }
    }

    /// Returns a connection's permit, if that is good under `epoch` for a write that came after these `openings`.
    pub fn get(
        &self,
        sharer: Option<AttachmentId>,
        fencing_token: FencingToken,
        epoch: Epoch,
        openings: Openings,
    ) -> Option<Rc<WritePermit>> {
        let permit = self.held.borrow().get(&sharer)?.clone();
        let claimed_after = permit.claimed_after.get();
        (permit.fencing_token == fencing_token
            && permit.epoch == epoch
            && (claimed_after >= openings || claimed_after >= self.still_counting(openings)))
        .then_some(permit)
    }

    /// Replaces a permit. If the new one only renews it, what its connection has queued is left alone.
    pub fn replace(&self, sharer: Option<AttachmentId>, new: Option<WritePermit>) {
        let mut held = self.held.borrow_mut();
        let terms = |permit: &WritePermit| (permit.fencing_token, permit.epoch, permit.lease);
        if let Some((old, new)) = held.get(&sharer).zip(new.as_ref())
            && terms(old) == terms(new)
        {
            return old.claimed_after.set(new.claimed_after.get());
        }
        held.remove(&sharer).inspect(|old| old.revoke());
        held.extend(new.map(|new| (sharer, Rc::new(new))));
    }

    pub fn is_held_by(&self, fencing_token: FencingToken) -> bool {
        self.held.borrow().values().any(|permit| permit.fencing_token == fencing_token)
    }

    /// Forgets the permit of a connection that has ended.
    pub fn forget(&self, fencing_token: FencingToken) {
        self.held.borrow_mut().retain(|_, permit| permit.fencing_token != fencing_token);
    }

    /// No further write gets any of the permits. They are revoked once those that have one have ended, or after `patience`.
    pub async fn let_run_out(&self, host: &Host, patience: Duration) {
        let (held, deadline) = (self.held.take(), host.now() + patience);
        while held.values().any(|permit| Rc::strong_count(permit) > 1) && host.now() < deadline {
            host.sleep(LOOK_EVERY).await;
        }
        held.values().for_each(|permit| permit.revoke());
    }

    pub fn revoke_all(&self) {
        self.held.take().values().for_each(|permit| permit.revoke());
    }
}

pub struct WritePermit {
    fencing_token: FencingToken,
    /// The controller has admitted the connection for this ownership only.
    epoch: Epoch,
    pub lease: SessionId,
    client: Rc<dyn Client>,
    claimed_after: Cell<Openings>,
    is_revoked: Cell<bool>,
}

impl WritePermit {
    pub fn new(client: Rc<dyn Client>, epoch: Epoch, lease: SessionId, claimed_after: Openings) -> Self {
        let (fencing_token, claimed_after) = (client.fencing_token(), claimed_after.into());
        Self { fencing_token, epoch, lease, client, claimed_after, is_revoked: Cell::new(false) }
    }

    fn revoke(&self) {
        self.is_revoked.set(true);
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.get()
    }
}

impl Caller for WritePermit {
    fn has_hung_up(&self) -> bool {
        self.is_revoked() || self.client.is_disconnected()
    }
}
