//! The layer between the front end and the volumes. It decides who serves a volume's requests, and which connection
//! may write.
//!
//! The front opens a [`ClientSession`] for each client. All sessions of one volume share its [`Route`], which knows the
//! owner: this gateway, or one that requests are forwarded to. A connection's first write is cleared with the
//! controller, which moves the ownership here, or says why that connection may not write.

mod claiming;
mod claims;
mod client;
mod client_session;
mod clients;
mod doubt;
mod forwarding;
mod giving_way;
mod guest_errors;
mod hand_over;
mod holding;
mod inquiries;
mod layouts;
mod opening;
mod permit;
mod readiness;
mod routes;
mod shut_outs;
mod transfer;
mod writes_under_way;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use claims::Claims;
pub use client::{Client, Resume};
pub use client_session::ClientSession;
use giving_way::Bystanders;
pub use opening::{NotOpened, Opened};
use permit::{Openings, Permits, WritePermit};
use readiness::Readiness;
pub use routes::Routes;
use shut_outs::ShutOutLog;
pub use transfer::Transfer;
use weir_core::Epoch;
use weir_core::compat::Added;
use weir_engine::cell::CellClient;
use weir_engine::volume::{Caller, IoError, LastWriters, Request, Volume, VolumeLimits, WarmPages};
use weir_host::{Backoff, Host, Instant, Outage, Signal};
use weir_rpc::Link;
use weir_wire::forward::{Operation, WriteSequence};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::{AttachmentId, ConnectionId};
use writes_under_way::{AstrayWrites, WritesUnderWay};

const BETWEEN_TRIES: Backoff =
    Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(200) };
/// An owner that has answered is taken to be there for this long, since no machine restarts sooner.
const OWNER_TRUSTED_FOR: Duration = Duration::from_secs(1);
const BYTES_AS_COSTLY_AS_A_REQUEST: u32 = 32 << 10;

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
    /// How many claims have named a writer.
    claims_of_writers: Cell<u64>,
    released: Cell<Option<Epoch>>,
    /// See [`Self::is_still_named_for`].
    refusing: Cell<Option<(Epoch, Instant)>>,
    ask_again_at: Cell<Instant>,
    /// Whose claim was last told to wait, if it was an attachment's.
    told_to_wait: Cell<Option<AttachmentId>>,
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
    permits: Permits,
    readiness: Readiness,
    bystanders: Bystanders,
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
            claims_of_writers: Cell::default(),
            released: Cell::default(),
            refusing: Cell::default(),
            ask_again_at: Cell::default(),
            told_to_wait: Cell::default(),
            inquire_again_at: Cell::default(),
            owner_trusted_until: Cell::default(),
            log_position: Cell::default(),
            sequence: Cell::default(),
            last_write_number: Cell::default(),
            last_writers: Rc::default(),
            clients: RefCell::default(),
            writes_under_way: WritesUnderWay::default(),
            astray_writes: RefCell::default(),
            permits: Permits::default(),
            readiness: Readiness::default(),
            bystanders: Bystanders::default(),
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

    /// Whether nothing would be lost with this route.
    fn is_needless(&self) -> bool {
        self.owned().is_none()
            && self.clients.borrow().is_empty()
            && self.astray_writes.borrow().writers(self.host.now()).next().is_none()
            && self.shut_outs(self.host.now()).is_none()
            && self.shut_outs.borrow().awaits_nobody()
            && self.cell.session().is_none_or(|session| self.claims.get().are_over(session))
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

    /// Waits before the next try, unless the caller has gone.
    async fn pause(&self, caller: &dyn Caller, pauses: &mut u32) -> Result<(), IoError> {
        caller.check_waiting()?;
        self.host.sleep(BETWEEN_TRIES.after(*pauses)).await;
        *pauses = pauses.saturating_add(1);
        Ok(())
    }
}
