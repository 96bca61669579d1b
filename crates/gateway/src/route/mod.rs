//! Who serves a volume's requests: this gateway, or its owner elsewhere.
//!
//! A connection's first write is cleared with the controller, which moves the ownership here, or says that a
//! newer connection has written elsewhere. Reads, and a shared volume's writes, go to whoever the owner is.

mod forwarding;
mod remote_clients;
mod routes;

use std::cell::{self, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use forwarding::Undelivered;
pub use forwarding::serve_peers;
pub use routes::{Routes, hand_over};
use weir_core::{Epoch, Ticket};
use weir_host::{Backoff, Host, Instant};
use weir_wire::control::{Claim, Claimed, Release, VolumeInfo};
use weir_wire::forward::{Mark, Rival, Writer};
use weir_wire::rpc::Link;

use crate::Gateway;
use crate::cell::CellClient;
use crate::front::client::Client;
use crate::front::doubt;
use crate::volume::{Arrivals, Caller, IoError, Reply, Request, Volume, VolumeLimits};

/// After being told to wait, however many requests are waiting.
const BETWEEN_CLAIMS: Duration = Duration::from_millis(20);
/// No machine restarts sooner.
const OWNER_TRUSTED_FOR: Duration = Duration::from_secs(1);
/// While an owner elsewhere is silent, the controller is asked this often whether it still is the owner.
const BETWEEN_INQUIRIES: Duration = Duration::from_millis(200);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(200) };

#[derive(Clone)]
enum Owner {
    Unknown,
    Here(Rc<Volume>),
    Elsewhere(Rc<Link>, Epoch),
}

pub struct Route {
    gateway: Weak<Gateway>,
    pub cell: Rc<CellClient>,
    info: VolumeInfo,
    pub limits: Rc<VolumeLimits>,
    owner: RefCell<Owner>,
    /// Held for each claim and release, so that we never give up an epoch that we are about to hear of.
    turn: tokio::sync::Mutex<()>,
    released: cell::Cell<Option<Epoch>>,
    ask_again_at: cell::Cell<Instant>,
    inquire_again_at: cell::Cell<Instant>,
    owner_trusted_until: cell::Cell<Instant>,
    /// The latest that we have heard of, from an owner elsewhere.
    mark: cell::Cell<Mark>,
    /// Of a volume that is not shared, while it has several clients here.
    arrivals: Arrivals,
    clients: RefCell<Vec<Rc<Client>>>,
    is_shut: cell::Cell<bool>,
}

impl Route {
    pub fn new(gateway: &Rc<Gateway>, cell: Rc<CellClient>, info: VolumeInfo) -> Self {
        let (limits, turn, ask_again_at, owner_trusted_until, mark, arrivals, clients, is_shut) =
            Default::default();
        Self {
            gateway: Rc::downgrade(gateway),
            cell,
            info,
            limits,
            owner: RefCell::new(Owner::Unknown),
            turn,
            released: None.into(),
            ask_again_at,
            inquire_again_at: cell::Cell::default(),
            owner_trusted_until,
            mark,
            arrivals,
            clients,
            is_shut,
        }
    }

    fn gateway(&self) -> Result<Rc<Gateway>, IoError> {
        self.gateway.upgrade().filter(|_| !self.is_shut.get()).ok_or(IoError::Closed)
    }

    pub fn owned(&self) -> Option<Rc<Volume>> {
        match &*self.owner.borrow() {
            Owner::Here(volume) if !volume.is_closed() => Some(volume.clone()),
            _ => None,
        }
    }

    pub fn has_clients(&self) -> bool {
        !self.clients.borrow().is_empty()
    }

    pub async fn welcome(&self, host: &Host, client: &Rc<Client>) {
        let older = self.clients.borrow().clone();
        self.clients.borrow_mut().push(client.clone());
        older.iter().for_each(|older| older.doubt.note_newcomer());
        for older in older {
            older.backlog_taken_in(host).await;
        }
    }

    pub fn see_off(&self, client: &Rc<Client>) {
        self.clients.borrow_mut().retain(|other| !Rc::ptr_eq(other, client));
        if !self.has_clients() {
            self.arrivals.clear();
        }
    }

    pub async fn execute(
        &self,
        client: &Rc<Client>,
        request: &Request,
        arrived: Instant,
    ) -> Result<Reply, IoError> {
        let mut writer = Writer { ticket: client.ticket, mark: client.note_request(arrived, self.mark()) };
        if request.operation.writes()
            && !self.info.shared
            && (self.has_rival_here(request, writer, arrived) || client.doubt.may_have_been_replaced())
        {
            Box::pin(client.wait_out_doubt(&self.gateway()?.shared.host, self.mark())).await;
        }
        loop {
            let rival = match self.deliver(client, writer, request).await? {
                Ok(reply) => return Ok(reply),
                Err(rival) => rival,
            };
            let gateway = self.gateway()?;
            if doubt::may_have_succeeded(&rival, gateway.shared.host.now() - arrived) {
                return Err(IoError::Closed);
            }
            writer.mark = rival.mark;
            Box::pin(client.wait_out_doubt(&gateway.shared.host, rival.mark)).await;
        }
    }

    /// Counts the write, unless it comes from the only client and nothing has been written since its mark.
    fn has_rival_here(&self, request: &Request, writer: Writer, now: Instant) -> bool {
        let is_alone = self.clients.borrow().len() == 1 && writer.mark == self.arrivals.mark();
        !is_alone && self.arrivals.enter(request.range(), writer, now).is_err()
    }

    /// Takes a request to the owner, whoever that comes to be.
    async fn deliver(
        &self,
        client: &Rc<Client>,
        writer: Writer,
        request: &Request,
    ) -> Result<Result<Reply, Rival>, IoError> {
        let (id, writes) = (self.info.id, request.operation.writes());
        let needs_ticket = writes && !self.info.shared;
        let mut pauses = 0;
        loop {
            let owner = match self.usable_owner(client, needs_ticket) {
                Owner::Unknown => Box::pin(self.find_owner(client, needs_ticket)).await?,
                usable => usable,
            };
            match owner {
                Owner::Here(volume) => match volume.execute(request, writer, client.clone()).await {
                    Ok(Err(IoError::Closed)) if !writes => {}
                    Ok(outcome) => return outcome.map(Ok),
                    Err(rival) => return Ok(Err(rival)),
                },
                // An idle link may be dead without knowing it, and a write lost in it costs the client its
                // connection. So the link is tried first.
                Owner::Elsewhere(link, epoch) if writes && !self.trusts_owner()? => {
                    let answers = forwarding::owner_answers(&link, id, epoch, writer, request.offset);
                    if Box::pin(self.while_owner(&link, epoch, answers)).await? == Some(true) {
                        self.trust_owner()?;
                        continue;
                    }
                    self.forget_owner(epoch);
                }
                Owner::Elsewhere(link, epoch) if !(writes && client.has_hung_up()) => {
                    let host = self.gateway()?.shared.host.clone();
                    let forwarded = forwarding::forward(&host, &link, id, epoch, writer, request, &**client);
                    let answer = Box::pin(self.while_owner(&link, epoch, forwarded)).await?;
                    match answer.unwrap_or(Err(Undelivered::Perhaps)) {
                        Ok(outcome) => {
                            // The lease was checked elsewhere, so nothing here has noted the time.
                            self.cell.latency.read_clock();
                            self.trust_owner()?;
                            let (reply, mark) = outcome?;
                            self.mark.update(|heard| heard.max(mark));
                            return Ok(Ok(reply));
                        }
                        // Sent again, it might be applied twice, with another client's write in between.
                        Err(Undelivered::Perhaps) if writes => return Err(IoError::Closed),
                        Err(Undelivered::TurnedBack(rival)) => return Ok(Err(rival)),
                        Err(_) => self.forget_owner(epoch),
                    }
                }
                Owner::Elsewhere(..) | Owner::Unknown => {}
            }
            if client.has_hung_up() {
                return Err(IoError::Closed);
            }
            self.gateway()?.shared.host.sleep(BACKOFF.after(pauses)).await;
            pauses = pauses.saturating_add(1);
        }
    }

    /// None if the owner has been replaced while it was silent. A link takes up to 6 s to give up on a dead peer, and
    /// may begin that count just before the lease ends.
    async fn while_owner<T>(
        &self,
        link: &Link,
        epoch: Epoch,
        answer: impl Future<Output = T>,
    ) -> Result<Option<T>, IoError> {
        let (host, mut answer) = (self.gateway()?.shared.host.clone(), pin!(answer));
        loop {
            let times_heard = link.times_heard();
            match host.timeout(BETWEEN_INQUIRIES, &mut answer).await {
                Ok(answer) => return Ok(Some(answer)),
                Err(_) if link.times_heard() != times_heard => {}
                Err(_) if self.owners_epoch() > Some(epoch) => return Ok(None),
                Err(_) => self.inquire(&host)?,
            }
        }
    }

    /// In a task of its own, since a grant must not be dropped with the request that led to it.
    fn inquire(&self, host: &Host) -> Result<(), IoError> {
        if let Some(route) = self.gateway()?.routes.get(self.info.id)
            && host.now() >= self.inquire_again_at.get()
        {
            self.inquire_again_at.set(host.now() + BETWEEN_INQUIRIES / 2);
            host.spawn(async move { route.adopt().await });
        }
        Ok(())
    }

    fn owners_epoch(&self) -> Option<Epoch> {
        match &*self.owner.borrow() {
            Owner::Here(volume) => Some(volume.epoch),
            Owner::Elsewhere(_, epoch) => Some(*epoch),
            Owner::Unknown => None,
        }
    }

    pub fn mark(&self) -> Mark {
        match &*self.owner.borrow() {
            _ if !self.info.shared => self.arrivals.mark(),
            Owner::Here(volume) => volume.turns.mark(),
            Owner::Elsewhere(..) | Owner::Unknown => self.mark.get(),
        }
    }

    fn trusts_owner(&self) -> Result<bool, IoError> {
        Ok(self.gateway()?.shared.host.now() < self.owner_trusted_until.get())
    }

    fn trust_owner(&self) -> Result<(), IoError> {
        self.owner_trusted_until.set(self.gateway()?.shared.host.now() + OWNER_TRUSTED_FOR);
        Ok(())
    }

    fn usable_owner(&self, client: &Client, needs_ticket: bool) -> Owner {
        match &*self.owner.borrow() {
            Owner::Here(volume) if !volume.takes_requests() => Owner::Unknown,
            Owner::Here(volume) if needs_ticket && client.writes_under.get() != Some(volume.epoch) => {
                Owner::Unknown
            }
            Owner::Elsewhere(..) if needs_ticket => Owner::Unknown,
            usable => usable.clone(),
        }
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
    async fn find_owner(&self, client: &Client, needs_ticket: bool) -> Result<Owner, IoError> {
        let _turn = self.turn.lock().await;
        let gateway = self.gateway()?;
        let may_ask = gateway.shared.host.now() >= self.ask_again_at.get() && !client.has_hung_up();
        if may_ask && matches!(self.usable_owner(client, needs_ticket), Owner::Unknown) {
            if !self.claim(needs_ticket.then_some(client.ticket)).await? {
                self.ask_again_at.set(gateway.shared.host.now() + BETWEEN_CLAIMS);
            } else if needs_ticket {
                client.writes_under.set(self.owned().map(|volume| volume.epoch));
            }
        }
        Ok(self.usable_owner(client, needs_ticket))
    }

    /// Returns whether the controller has named an owner. The caller has the turn.
    async fn claim(&self, writer: Option<Ticket>) -> Result<bool, IoError> {
        let gateway = self.gateway()?;
        let cell = &self.cell;
        // The answer lists the volume's extents, unless we have them already.
        let _permit = gateway
            .shared
            .resources
            .scheduler
            .admit_metadata(if self.owned().is_some() { 0 } else { self.info.size_bytes })
            .await;
        let session = cell.lease_changed.until_some(|| cell.leased_session()).await;
        let held = self.owned().map(|volume| volume.epoch);
        let claim = Claim { session, volume: self.info.id, held, writer, seen: cell.seen() };
        let claimed = cell.controllers.call(&claim).await;
        self.gateway()?;
        if let Ok(Claimed::Granted(attachment)) = &claimed {
            cell.see(attachment.stamp, claim.seen);
        }
        let owner = match claimed {
            _ if cell.session() != Some(session) => return Ok(false),
            Ok(Claimed::Wait) | Err(_) => return Ok(false),
            Ok(Claimed::Kept) => return Ok(true),
            Ok(Claimed::Superseded) => return Err(IoError::Closed),
            Ok(Claimed::NoSuchVolume) => {
                gateway.routes.remove(self.info.id);
                return Err(IoError::Closed);
            }
            Ok(Claimed::Elsewhere { address, epoch }) => {
                Owner::Elsewhere(gateway.routes.peer(&gateway, cell, address), epoch)
            }
            Ok(Claimed::Granted(attachment)) => Owner::Here(Volume::open(
                &gateway.shared.resources,
                cell.clone(),
                self.limits.clone(),
                session,
                attachment,
            )),
        };
        if let Owner::Here(old) = self.owner.replace(owner) {
            old.close();
        }
        Ok(true)
    }

    /// Takes on the volume if nobody owns it, and otherwise learns who does.
    pub async fn adopt(&self) {
        if let Ok(_turn) = self.turn.try_lock()
            && self.owned().is_none()
        {
            let _ = self.claim(None).await;
        }
    }

    /// Another gateway has been told that we own `epoch`. A claim of ours that the network held up may have been
    /// granted since we last asked, even after a hand-over. Or the volume has closed to be attached afresh, and its own
    /// clients have left. Nobody would serve it until we claimed it again.
    pub async fn catch_up_with(&self, epoch: Epoch) {
        let has_closed = matches!(&*self.owner.borrow(), Owner::Here(volume) if volume.is_closed());
        let known = self.owners_epoch();
        let is_lagging = known < Some(epoch) || (known == Some(epoch) && has_closed);
        if is_lagging
            && self.released.get() < Some(epoch)
            && let Ok(_turn) = self.turn.try_lock()
        {
            let _ = self.claim(None).await;
        }
    }

    /// Gives up `epoch`, and any earlier one that we hold.
    pub async fn hand_over(&self, epoch: Epoch) {
        let released_before = self.released.get();
        let _turn = self.turn.lock().await;
        match self.owned() {
            // However many asked while the volume was leaving, one release answers them all.
            _ if self.released.get() == Some(epoch) && released_before != Some(epoch) => return,
            Some(volume) if volume.epoch > epoch => return,
            Some(volume) => {
                self.clients
                    .borrow()
                    .iter()
                    .filter(|client| client.writes_under.get().is_some())
                    .for_each(|client| client.close());
                volume.leave().await;
                self.owner.replace(Owner::Unknown);
            }
            None => {}
        }
        self.cell.controllers.call(&Release { volume: self.info.id, epoch }).await;
        self.released.set(Some(epoch));
    }

    /// Gives up the epoch that we hold, if any.
    pub async fn give_back(&self) {
        if let Some(volume) = self.owned() {
            self.hand_over(volume.epoch).await;
        }
    }

    /// The gateway is stopping.
    pub async fn leave(&self) {
        self.is_shut.set(true);
        self.close_clients();
        if let Some(volume) = self.owned() {
            volume.leave_in_haste().await;
            self.hand_over(volume.epoch).await;
        }
    }

    /// The session has ended. What our clients had queued may have been overtaken elsewhere.
    pub fn depose(&self) {
        if let Owner::Here(volume) = self.owner.replace(Owner::Unknown) {
            volume.close();
        }
        self.close_clients();
    }

    pub fn shut(&self) {
        self.is_shut.set(true);
        self.depose();
    }

    fn close_clients(&self) {
        self.clients.borrow().iter().for_each(|client| client.close());
    }
}
