//! The layer between the front end and the volumes. It decides who serves a volume's requests, and which connection
//! may write.
//!
//! The front opens a [`ClientSession`] for each client. All sessions of one volume share its [`Route`], which knows the
//! owner: this gateway, or one that requests are forwarded to. A connection's first write is cleared with the
//! controller, which moves the ownership here, or says why that connection may not write.

mod busy_poll;
mod claims;
mod client;
mod client_session;
mod doubt;
mod forwarding;
mod guest_errors;
mod inquiries;
mod layouts;
mod nvme_host;
mod opening;
mod permit;
mod routes;
mod shut_outs;
mod transfer;
mod writes_under_way;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use busy_poll::BusyPoll;
use claims::Claims;
pub use client::{Client, Resume};
pub use client_session::ClientSession;
pub use nvme_host::NvmeHost;
pub use opening::{NotOpened, Opened};
use permit::{Openings, Permits, WritePermit};
pub use routes::Routes;
use shut_outs::ShutOutLog;
pub use transfer::Transfer;
use weir_core::compat::Added;
use weir_core::{Epoch, FencingToken, SessionId, VolumeId};
use weir_host::{Backoff, Host, Instant, Outage, Signal};
use weir_wire::control::{Claim, Claimed, PollId, Refusal, Release, VolumeInfo};
use weir_wire::forward::{Operation, WriteSequence};
use weir_wire::rpc::Link;
use weir_wire::writers::{AttachmentId, ConnectionId, OpenClient, ShutOuts, Whom, WriteRefusal};
use writes_under_way::{AstrayWrites, WritesUnderWay};

use crate::cell::CellClient;
use crate::volume::{Caller, IoError, LastWriters, Request, Volume, VolumeLimits, WarmPages};

const BETWEEN_TRIES: Backoff =
    Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(200) };
/// After the controller has said to wait, it is not asked again sooner, however many requests are waiting.
const BETWEEN_CLAIMS: Duration = Duration::from_millis(20);
/// An owner that has answered is taken to be there for this long, since no machine restarts sooner.
const OWNER_TRUSTED_FOR: Duration = Duration::from_secs(1);
/// While an owner elsewhere is silent, the controller is asked this often whether it still is the owner.
const BETWEEN_INQUIRIES: Duration = Duration::from_millis(200);
const BYTES_AS_COSTLY_AS_A_REQUEST: u32 = 32 << 10;

enum ClaimError {
    /// The volume has been deleted or has moved to another thread, or the gateway is stopping.
    Closed,
    Refused(WriteRefusal),
    /// The controller gives the volume to nobody, since it may have lost writes.
    InDoubt,
    /// Too few nodes are left for a new writer.
    NoSpace,
}

impl From<ClaimError> for IoError {
    fn from(error: ClaimError) -> Self {
        match error {
            ClaimError::InDoubt => Self::InDoubt,
            ClaimError::NoSpace => Self::NoSpace,
            ClaimError::Closed | ClaimError::Refused(_) => Self::Closed,
        }
    }
}

#[derive(Clone)]
enum Owner {
    Unknown,
    Here(Rc<Volume>),
    Elsewhere(Rc<Link>, Epoch),
}

/// The way from one volume's clients at this gateway to its owner, which may be here or at another gateway.
pub struct Route {
    routes: Weak<Routes>,
    pub host: Host,
    pub busy_poll: Rc<BusyPoll>,
    pub cell: Rc<CellClient>,
    info: VolumeInfo,
    pub limits: Rc<VolumeLimits>,
    owner: RefCell<Owner>,
    /// This is raised when the controller has named an owner, or a doubt about one has ended.
    owner_named: Signal,
    doubts_owner: Cell<bool>,
    /// See [`Self::keep_owner_known`].
    unsure_since: Cell<Option<Instant>>,
    forwarding: Outage,
    log_errors_at: Cell<Instant>,
    /// This is held for each claim and release, so that we never give up an epoch that we are about to hear of.
    claiming: tokio::sync::Mutex<()>,
    claims: Cell<Claims>,
    released: Cell<Option<Epoch>>,
    /// See [`Self::is_still_named_for`].
    refusing: Cell<Option<(Epoch, Instant)>>,
    ask_again_at: Cell<Instant>,
    inquire_again_at: Cell<Instant>,
    owner_trusted_until: Cell<Instant>,
    /// The furthest that any owner elsewhere has said its log to be.
    log_position: Cell<Added<9, u64>>,
    /// Likewise its write sequence.
    sequence: Cell<WriteSequence>,
    /// It goes with the clients to another thread, so that no connection gives a number twice.
    last_write_number: Cell<u64>,
    /// This is kept here so that it outlasts an epoch, in case the next is ours too.
    last_writers: Rc<RefCell<LastWriters>>,
    clients: RefCell<Vec<Rc<dyn Client>>>,
    writes_under_way: WritesUnderWay,
    astray_writes: RefCell<AstrayWrites>,
    /// For each session that an eviction has named by a former token, that token. The eviction looks for it.
    evicted_as: RefCell<BTreeMap<FencingToken, FencingToken>>,
    permits: Permits,
    shut_outs: RefCell<ShutOutLog>,
    /// Each request that another gateway has forwarded holds this for reading.
    forwarded: tokio::sync::RwLock<()>,
    /// These came from another thread, and wait for the volume to be granted again.
    warm_pages: Cell<WarmPages>,
    /// See [`Self::count_work`].
    work: Cell<u64>,
    doubts_layouts: Cell<bool>,
    /// Whether news of a move has come, or been lost, since the last claim was sent.
    may_have_overtaken_grant: Cell<bool>,
    is_shut: Cell<bool>,
    /// It was shut because the volume goes to another thread.
    has_moved: Cell<bool>,
    /// See [`Routes::drop_unused`].
    was_unused: Cell<bool>,
}

impl Route {
    fn new(routes: &Rc<Routes>, cell: Rc<CellClient>, info: VolumeInfo) -> Self {
        Self {
            routes: Rc::downgrade(routes),
            host: routes.host.clone(),
            busy_poll: routes.busy_poll.clone(),
            cell,
            info,
            limits: Rc::default(),
            owner: RefCell::new(Owner::Unknown),
            owner_named: Signal::default(),
            doubts_owner: Cell::default(),
            unsure_since: Cell::default(),
            forwarding: Outage::default(),
            log_errors_at: Cell::default(),
            claiming: tokio::sync::Mutex::default(),
            claims: Cell::default(),
            released: Cell::default(),
            refusing: Cell::default(),
            ask_again_at: Cell::default(),
            inquire_again_at: Cell::default(),
            owner_trusted_until: Cell::default(),
            log_position: Cell::default(),
            sequence: Cell::default(),
            last_write_number: Cell::default(),
            last_writers: Rc::default(),
            clients: RefCell::default(),
            writes_under_way: WritesUnderWay::default(),
            astray_writes: RefCell::default(),
            evicted_as: RefCell::default(),
            permits: Permits::default(),
            shut_outs: RefCell::default(),
            forwarded: tokio::sync::RwLock::default(),
            warm_pages: Cell::default(),
            work: Cell::default(),
            doubts_layouts: Cell::default(),
            may_have_overtaken_grant: Cell::default(),
            is_shut: Cell::default(),
            has_moved: Cell::default(),
            was_unused: Cell::default(),
        }
    }

    /// Fails once the route has been shut.
    fn routes(&self) -> Result<Rc<Routes>, IoError> {
        self.routes.upgrade().filter(|_| !self.is_shut.get()).ok_or(IoError::Closed)
    }

    /// Adds a rough measure of the processor time that a request takes, by which volumes are shared among threads.
    pub fn count_work(&self, request: &Request) {
        let moved_bytes = match request.operation {
            Operation::Read | Operation::Write | Operation::Zero => request.bytes,
            Operation::Trim | Operation::BlockStatus | Operation::Outline(_) | Operation::Open(_) => 0,
        };
        self.work.update(|work| work + 1 + u64::from(moved_bytes / BYTES_AS_COSTLY_AS_A_REQUEST));
    }

    fn number_write(&self) -> u64 {
        self.last_write_number.update(|number| number + 1);
        self.last_write_number.get()
    }

    /// Returns the volume's size when the route was made. A snapshot's never changes.
    pub fn size_bytes(&self) -> u64 {
        self.info.size_bytes
    }

    pub fn owned(&self) -> Option<Rc<Volume>> {
        match &*self.owner.borrow() {
            Owner::Here(volume) if !volume.ownership.is_closed() => Some(volume.clone()),
            _ => None,
        }
    }

    pub fn find_client<T>(&self, look: impl Fn(&dyn Any) -> Option<T>) -> Option<T> {
        self.clients.borrow().iter().find_map(|client| look(&**client))
    }

    fn has_clients(&self) -> bool {
        self.clients.borrow().iter().any(|client| !client.is_disconnected())
    }

    /// Whether nothing would be lost with this route.
    fn is_needless(&self) -> bool {
        self.owned().is_none()
            && self.clients.borrow().is_empty()
            && self.astray_writes.borrow().writers(self.host.now()).next().is_none()
            && self.shut_outs(self.host.now()).is_none()
            && self.shut_outs.borrow().awaits_nobody()
            && self.cell.session().is_none_or(|session| self.claims.get().are_over(session))
    }

    /// Returns the volume if it has clients here.
    pub fn in_use(&self) -> Option<VolumeId> {
        self.has_clients().then_some(self.info.id)
    }

    pub fn open_clients(&self) -> Vec<OpenClient> {
        let clients = self.clients.borrow();
        clients.iter().filter(|client| !client.has_hung_up()).map(|client| self.describe(client)).collect()
    }

    fn describe(&self, client: &Rc<dyn Client>) -> OpenClient {
        OpenClient {
            volume: self.info.id,
            name: client.name(),
            is_writer: self.permits.is_held_by(client.fencing_token()),
            fencing_token: Some(client.fencing_token()),
            tenant: client.tenant(),
            open_for: client.opened_at().map(|at| self.host.now() - at),
            attachment: Added::if_switched_on(self.cell.settings().cluster_version, client.attachment()),
        }
    }

    /// Lists the clients, of any gateway, that have gone while a write of theirs may still land. Once the volume has closed
    /// its owner has none, since the next recovery settles every write before anything is read.
    ///
    /// Another gateway lists those whose writes may be on their way, unless they are among the `evicted`, whom the owner refuses.
    pub fn lingering_writers(&self, evicted: &Whom) -> Vec<OpenClient> {
        let describe = |fencing_token| OpenClient {
            volume: self.info.id,
            name: "a client that has gone".into(),
            is_writer: true,
            fencing_token: Some(fencing_token),
            tenant: None,
            open_for: None,
            attachment: Added::default(),
        };
        let mut writers = self.writes_under_way.abandoned_by();
        match (self.owned(), evicted) {
            // A gateway that has stopped names no client, and its link may not have been seen to close yet.
            (Some(_), Whom::Connections(none)) if self.info.shared && none.is_empty() => {
                writers = self.writes_under_way.writers()
            }
            (Some(_), _) => {}
            (None, Whom::Connections(barred)) if self.info.shared => {
                writers.extend(self.astray_writes.borrow().writers(self.host.now()));
                writers.retain(|writer| !barred.contains(writer));
            }
            (None, _) => writers.clear(),
        }
        let as_evicted = |writer| match (self.evicted_as.borrow().get(&writer), evicted) {
            (Some(former), Whom::Connections(named)) if named.contains(former) => *former,
            _ => writer,
        };
        writers.into_iter().map(as_evicted).map(describe).collect()
    }

    /// Disconnects some clients. What they have queued is dropped, as if they had hung up. What has been offered to the
    /// nodes [lingers](Self::lingering_writers).
    pub fn evict(&self, poll: PollId, whom: &Whom) {
        // That is how an eviction of all begins. A gateway that has stopped since cannot name the clients that it had.
        if self.info.shared && *whom == Whom::Connections(Vec::new()) {
            self.last_writers.borrow_mut().refuse_all(FencingToken(poll.0));
        }
        let clients = self.clients.borrow();
        let what = match whom {
            Whom::FormerHosts(..) => "disconnecting a client whose attachment has ended",
            _ => "an operator has evicted a client",
        };
        let (mut evicted_as, mut writers) = (self.evicted_as.take(), self.writes_under_way.writers());
        writers.extend(self.astray_writes.borrow().writers(self.host.now()));
        evicted_as.retain(|writer, _| writers.contains(writer));
        let named = if let Whom::Connections(named) = whom { &named[..] } else { &[] };
        for client in clients.iter() {
            if let Some(&former) = named.iter().find(|&&token| client.was_known_as(token)) {
                evicted_as.insert(client.fencing_token(), former);
            } else if !whom.includes(&self.describe(client), client.as_host()) {
                continue;
            }
            tracing::warn!(volume = self.info.name, client = client.name(), "{what}");
            client.disconnect();
        }
        self.evicted_as.replace(evicted_as);
    }

    /// A deleted volume that is still kept gets an owner for its background work. That gateway may have had a client of
    /// it, or may get one that looked the volume up before the deletion.
    pub fn disconnect_clients_if_deleted(&self) {
        if self.limits.is_deleted() {
            self.clients.borrow().iter().for_each(|client| client.disconnect());
        }
    }

    pub fn shut_outs(&self, now: Instant) -> Option<ShutOuts> {
        self.shut_outs.borrow_mut().report(self.info.id, now)
    }

    /// Waits for an answer from the owner. Returns `None` if the owner has been replaced while it was silent. A link
    /// takes up to 6 s to give up on a dead peer, and may begin that count just before the lease ends.
    async fn while_owner<T>(
        &self,
        link: &Link,
        epoch: Epoch,
        answer: impl Future<Output = T>,
    ) -> Result<Option<T>, IoError> {
        let (host, mut answer) = (self.routes()?.host.clone(), pin!(answer));
        loop {
            let times_heard = link.times_heard();
            match host.timeout(BETWEEN_INQUIRIES, &mut answer).await {
                Ok(answer) => return Ok(Some(answer)),
                Err(_) if link.times_heard() != times_heard => {}
                Err(_) if self.has_owner_other_than(epoch) => return Ok(None),
                Err(_) => self.inquire(&host)?,
            }
        }
    }

    /// Asks the controller who the owner is. That runs in a task of its own, since a grant must not be dropped with
    /// the request that led to it.
    fn inquire(&self, host: &Host) -> Result<(), IoError> {
        if let Some(route) = self.routes()?.get(self.info.id)
            && host.now() >= self.inquire_again_at.get()
        {
            self.inquire_again_at.set(host.now() + BETWEEN_INQUIRIES / 2);
            host.spawn(async move { route.adopt().await });
        }
        Ok(())
    }

    fn owners_epoch(&self) -> Option<Epoch> {
        match &*self.owner.borrow() {
            Owner::Here(volume) => Some(volume.ownership.epoch),
            Owner::Elsewhere(_, epoch) => Some(*epoch),
            Owner::Unknown => None,
        }
    }

    /// The next epoch is a lower one if this one has been lost with the store.
    fn has_owner_other_than(&self, epoch: Epoch) -> bool {
        self.owners_epoch().is_some_and(|known| known != epoch)
    }

    fn has_heard_from_owner(&self, now: Instant) -> bool {
        now < self.owner_trusted_until.get()
    }

    /// Notes that the owner at another gateway has answered.
    fn note_answer(&self, now: Instant) {
        self.owner_trusted_until.set(now + OWNER_TRUSTED_FOR);
    }

    fn usable_owner(&self) -> Owner {
        match &*self.owner.borrow() {
            Owner::Here(volume) if !volume.ownership.takes_requests() => Owner::Unknown,
            usable => usable.clone(),
        }
    }

    /// Returns the attachment under which a connection's permit is kept.
    fn sharer_of(&self, id: ConnectionId) -> Option<AttachmentId> {
        id.attachment.filter(|_| self.info.shared)
    }

    /// Returns the epoch of an owner that would take a write under a permit.
    fn writable_epoch(&self) -> Option<Epoch> {
        match self.usable_owner() {
            Owner::Here(volume) => Some(volume.ownership.epoch),
            Owner::Elsewhere(_, epoch) if self.info.shared => Some(epoch),
            Owner::Elsewhere(..) | Owner::Unknown => None,
        }
    }

    fn permit_of(&self, id: ConnectionId, openings: Openings) -> Option<Rc<WritePermit>> {
        self.permits.get(self.sharer_of(id), id.fencing_token, self.writable_epoch()?, openings)
    }

    fn is_owner_elsewhere(&self, under: Epoch) -> bool {
        matches!(*self.owner.borrow(), Owner::Elsewhere(_, epoch) if epoch == under)
    }

    fn forget_owner(&self, failed: Epoch) {
        if self.is_owner_elsewhere(failed) {
            self.owner.replace(Owner::Unknown);
        }
    }

    /// Asks the controller once, unless another request has just done so.
    async fn find_owner(&self, client: &dyn Caller) -> Result<Owner, IoError> {
        let _claiming = self.claiming.lock().await;
        if self.may_ask_for(client)? && matches!(self.usable_owner(), Owner::Unknown) {
            self.claim_for_request(None).await?;
        }
        Ok(self.usable_owner())
    }

    /// Asks the controller once to make `client` the writer, unless it has been made that since these `openings`. It may
    /// have to ask again.
    async fn claim_permit(
        &self,
        _claiming: tokio::sync::MutexGuard<'_, ()>,
        id: ConnectionId,
        client: &Rc<dyn Client>,
        openings: Openings,
    ) -> Result<(), ClaimError> {
        let claimed_after = self.permits.openings();
        if self.may_ask_for(&**client).map_err(|_| ClaimError::Closed)?
            && self.permit_of(id, openings).is_none()
            && let Some(lease) = self.claim_for_request(Some(id)).await?
        {
            let epoch = self.writable_epoch().filter(|_| !client.has_hung_up());
            let permit = epoch.map(|epoch| WritePermit::new(client.clone(), epoch, lease, claimed_after));
            self.permits.replace(self.sharer_of(id), permit);
        }
        Ok(())
    }

    /// Waits before the next try, unless the caller has gone.
    async fn pause(&self, caller: &dyn Caller, pauses: &mut u32) -> Result<(), IoError> {
        caller.check_waiting()?;
        self.host.sleep(BETWEEN_TRIES.after(*pauses)).await;
        *pauses = pauses.saturating_add(1);
        Ok(())
    }

    fn may_ask_for(&self, client: &dyn Caller) -> Result<bool, IoError> {
        Ok(self.routes()?.host.now() >= self.ask_again_at.get() && !client.has_hung_up())
    }

    async fn claim_for_request(&self, writer: Option<ConnectionId>) -> Result<Option<SessionId>, ClaimError> {
        let claimed = self.claim(writer).await?;
        if claimed.is_none() {
            self.ask_again_at.set(self.cell.latency.read_clock() + BETWEEN_CLAIMS);
        }
        Ok(claimed)
    }

    /// Returns our session if the controller has named an owner, and None if it must be asked again. The caller holds
    /// the lock for claims.
    async fn claim(&self, writer: Option<ConnectionId>) -> Result<Option<SessionId>, ClaimError> {
        let routes = self.routes().map_err(|_| ClaimError::Closed)?;
        let cell = &self.cell;
        // The answer lists the volume's extents, unless we have them already.
        let scheduler = routes.resources.scheduler_of(self.info.id.cell);
        let _permit =
            scheduler.admit_metadata(if self.owned().is_some() { 0 } else { self.info.size_bytes }).await;
        let session = cell.lease_changed.until_some(|| cell.leased_session()).await;
        let held = self.owned().map(|volume| volume.ownership.epoch);
        let claimant = match self.info.shared {
            true => Added::always(self.last_writers.borrow_mut().claimant(|| self.host.random())),
            false => Added::default(),
        };
        let claim = Claim { session, volume: self.info.id, held, writer, seen: cell.seen(), claimant };
        // It stays astray if nobody waits for the answer.
        let (earlier, asked_at) = (self.claims.replace(Claims::Astray(session)), self.host.now());
        let former = self.owned().map(|volume| (volume.extents.drawn(), volume));
        self.may_have_overtaken_grant.set(false);
        let mut claimed = cell.call_about(self.info.id, &claim).await;
        let waited = self.host.now() - asked_at;
        if let Ok(Claimed::Granted(grant)) = &mut claimed
            && let Err(refusal) = grant.complete(async |call| cell.controllers.call(&call).await).await
        {
            claimed = Err(refusal);
        }
        if let Ok(Claimed::Granted(grant)) = &claimed
            && let Some(&Some(version)) = grant.unsaved_version.get()
        {
            cell.rely_on(session, version).await;
        }
        self.claims.set(earlier.after_claim(session, waited));
        self.routes().map_err(|_| ClaimError::Closed)?;
        if let Ok(Claimed::Granted(grant)) = &claimed {
            cell.observe_version(grant.metadata_version, claim.seen);
            self.limits.learn_as_of(self.host.now(), &grant.info, asked_at);
            self.disconnect_clients_if_deleted();
        }
        // The grant may lack the extents that the former epoch has opened on credit since we asked.
        if let (Ok(Claimed::Granted(_)), Some((drawn, former))) = (&claimed, former)
            && former.extents.drawn() != drawn
        {
            former.ownership.close();
            return Ok(None);
        }
        let owner = match claimed {
            _ if cell.session() != Some(session) => return Ok(None),
            Err(refusal) if refusal == Refusal::in_doubt() => return Err(ClaimError::InDoubt),
            Ok(Claimed::Wait) | Err(_) => return Ok(None),
            Ok(Claimed::Kept) => return Ok(Some(session)),
            Ok(Claimed::Refused(reason)) => return Err(ClaimError::Refused(reason)),
            Ok(Claimed::Nowhere(_)) => return Err(ClaimError::NoSpace),
            Ok(Claimed::NoSuchVolume) => {
                routes.remove(self.info.id);
                return Err(ClaimError::Closed);
            }
            Ok(Claimed::Elsewhere { address, epoch }) => {
                self.last_writers.take();
                self.forget_progress_after(epoch);
                self.claims.update(Claims::after_loss);
                Owner::Elsewhere(routes.peer(cell, address), epoch)
            }
            Ok(Claimed::Granted(grant)) => Owner::Here(Volume::open(
                &routes.resources,
                cell.clone(),
                self.limits.clone(),
                session,
                grant,
                self.warm_pages.take(),
                self.last_writers.clone(),
            )),
        };
        self.warm_pages.take();
        if let Owner::Here(old) = self.owner.replace(owner) {
            old.ownership.close();
        }
        if self.may_have_overtaken_grant.get() {
            self.doubt_layouts();
        }
        self.owner_named.raise();
        Ok(Some(session))
    }

    /// Takes on the volume if nobody owns it, and otherwise learns who does.
    pub async fn adopt(&self) {
        if let Ok(_claiming) = self.claiming.try_lock()
            && self.owned().is_none()
        {
            let _ = self.claim(None).await;
        }
    }

    /// Adopts the volume, and returns it if it is owned here then.
    pub async fn adopted(&self) -> Option<Rc<Volume>> {
        self.adopt().await;
        self.owned()
    }

    /// Claims the volume if another gateway has been told that we own `epoch`, and we do not know it. A claim of
    /// ours that the network held up may have been granted since we last asked, even after a hand-over. Or the
    /// volume has closed to be attached afresh, and its own clients have left. Nobody would serve it until we
    /// claimed it again.
    async fn catch_up_with(&self, epoch: Epoch) {
        let has_closed = matches!(&*self.owner.borrow(), Owner::Here(volume) if volume.ownership.is_closed());
        let known = self.owners_epoch();
        let is_behind = known < Some(epoch) || (known == Some(epoch) && has_closed);
        if (is_behind && self.released.get() < Some(epoch) || self.is_still_named_for(epoch))
            && let Ok(_claiming) = self.claiming.try_lock()
        {
            let _ = self.claim(None).await;
        }
    }

    /// Gives up `epoch`, and any earlier one that we hold.
    pub async fn hand_over(&self, epoch: Epoch) {
        let released_before = self.released.get();
        let _claiming = self.claiming.lock().await;
        let holds_later =
            matches!(&*self.owner.borrow(), Owner::Here(volume) if volume.ownership.epoch > epoch);
        match self.owned() {
            // However many asked while the volume was leaving, one release answers them all.
            _ if self.released.get() == Some(epoch) && released_before != Some(epoch) => return,
            // Even if that volume has closed, the controller takes us for its owner, so its claim is not settled.
            _ if holds_later => return,
            Some(volume) => {
                self.permits.revoke_all();
                volume.leave().await;
                self.owner.replace(Owner::Unknown);
            }
            None => {}
        }
        self.cell.call_about(self.info.id, &Release { volume: self.info.id, epoch }).await;
        self.released.set(Some(epoch));
        self.claims.update(Claims::after_loss);
    }

    /// Gives up the epoch that we hold, if any.
    pub async fn give_back(&self) {
        if let Some(volume) = self.owned() {
            self.hand_over(volume.ownership.epoch).await;
        }
    }

    /// Disconnects the clients and hands the volume back, because the gateway is stopping.
    pub async fn leave(&self) {
        self.is_shut.set(true);
        self.disconnect_clients();
        if let Some(volume) = self.owned() {
            volume.leave_for_shutdown().await;
            self.hand_over(volume.ownership.epoch).await;
        }
    }

    /// Closes the volume and disconnects its clients, because the gateway's session has ended. What they had queued
    /// may have been overtaken elsewhere.
    pub fn revoke(&self) {
        if let Owner::Here(volume) = self.owner.replace(Owner::Unknown) {
            volume.ownership.close();
        }
        self.last_writers.borrow_mut().forget_eviction();
        self.released.take();
        self.disconnect_clients();
    }

    fn shut(&self) {
        self.is_shut.set(true);
        self.revoke();
    }

    fn disconnect_clients(&self) {
        self.clients.borrow().iter().for_each(|client| client.disconnect());
    }
}
