//! Accepts NVMe/TCP connections. Each attachment is a subsystem, and each of its controllers is one session.
//!
//! A [`controller`]'s admin queue stays on the main thread, so that a keep-alive never waits behind I/O. Its I/O [`queue`]s
//! are served on the volume's shard, where an [`association`] stands for the controller.

mod access;
mod arrears;
mod association;
mod binding;
mod commands;
mod controller;
mod former_hosts;
mod ledger;
mod presence;
mod queue;
mod refusal;
mod size;
mod tickets;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

use access::{Proof, Secrets};
use controller::Controller;
use former_hosts::{FormerHosts, SHOWN_EMPTY_FOR};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use refusal::Refusal;
use weir_host::net::{Listener, Stream};
use weir_host::{ConnectionPermit, ConnectionQuota, Signal};
use weir_nvme::Broken;
use weir_nvme::target::{self, Connect, Greeted, PathState, Replies};
use weir_tls::Doorway;
use weir_wire::types::nvme_hosts::Sighting;
use weir_wire::types::writers::{Anchor, Attachment, AttachmentId};

use super::exports::{self, Export, OpenError};
use super::quota::MAX_CONNECTIONS;
use super::{Front, opening};
use crate::config::NvmeConfig;
use crate::discovery::Turns;

/// Linux refuses a path whose controller has the number of another of the subsystem. So each of an attachment's gateways
/// has a range of its own, which is larger than the number of connections that a volume may have.
const IDS_PER_GATEWAY: u16 = 4096;
const _: () = assert!(Attachment::MAX_GATEWAYS * (IDS_PER_GATEWAY as usize) < 0xffef);
/// An attachment has one host, which needs one controller here. Those that it has given up may linger for a while.
const MAX_CONTROLLERS_PER_ATTACHMENT: usize = 16;
/// Linux connects no other disk while a Connect waits, so it is told to come back if no cell has named the attachment's volume by
/// then. It does not repeat its first Connect, so this outlasts a controller's failover.
const NAMED_WITHIN: Duration = Duration::from_secs(12);

pub struct Nvme {
    front: Rc<Front>,
    config: NvmeConfig,
    controllers: RefCell<BTreeMap<(AttachmentId, u16), Rc<Controller>>>,
    controller_quota: Rc<ConnectionQuota<AttachmentId, ()>>,
    controller_ended: Signal,
    former_hosts: FormerHosts,
    is_leaving: Cell<bool>,
    doorway: Doorway,
    /// The hosts that have yet to prove a key take turns to have it looked up, as the clients of one tenant would.
    strangers: Turns,
}

/// Where a new queue belongs.
enum Place {
    Admin(Box<Path>),
    Io(Rc<Controller>),
}

/// What an admin queue has been let in to.
struct Path {
    export: Export,
    attachment: AttachmentId,
    /// This gateway's place among the attachment's.
    rank: usize,
    /// Whether the attachment names another gateway after this one.
    has_standby: bool,
    seen: Sighting,
    /// This ends if the attachment turns out to be another host's.
    is_anothers: LocalBoxFuture<'static, ()>,
    /// It keeps others from writing until the host's old commands have ended.
    hold: Option<opening::Hold>,
    permit: ConnectionPermit<AttachmentId, ()>,
}

impl Nvme {
    pub fn new(front: &Rc<Front>, config: NvmeConfig) -> Rc<Self> {
        Rc::new(Self {
            front: front.clone(),
            config,
            controllers: Default::default(),
            controller_quota: ConnectionQuota::new(MAX_CONNECTIONS),
            controller_ended: Signal::default(),
            former_hosts: FormerHosts::default(),
            is_leaving: false.into(),
            doorway: Doorway::default(),
            strangers: Turns::default(),
        })
    }

    pub async fn serve(self: Rc<Self>, listener: Box<dyn Listener>) {
        loop {
            let stream = self.front.accept(&*listener).await;
            // One that has no origin has been reset already, or is the Unix socket that stands in for loopback.
            let is_local = || (!stream.peer_has_closed()).then_some(Ipv4Addr::LOCALHOST.into());
            let Some(origin) = stream.origin().or_else(is_local) else { continue };
            self.front.host.spawn(self.clone().serve_connection(stream, origin));
        }
    }

    /// Tells the hosts to use their other paths, since the gateway is about to stop. Returns once those without any have gone.
    pub async fn announce_leaving(&self) {
        self.is_leaving.set(true);
        self.controllers.borrow().values().for_each(|controller| controller.report_path(self));
        self.controller_ended.until(|| self.controllers.borrow().values().all(|it| it.has_multipath())).await;
    }

    async fn serve_connection(self: Rc<Self>, stream: Rc<dyn Stream>, origin: IpAddr) {
        let over_ip = stream.origin();
        let handshake = Box::pin(async {
            let admitted = self.admit(stream, origin).await;
            let (stream, received, proof) =
                admitted.inspect_err(|error| self.doorway.note_failure(Some(origin), error))?;
            let greeted = target::greet(stream.clone(), received).await?;
            let Some(greeted) = greeted else { return Ok::<_, Broken>(None) };
            let seen = self.sighting_of(&greeted.connect, origin);
            let place = match greeted.dialect.queue {
                0 => self.open(&greeted.connect, &proof, seen).await.map(|path| Place::Admin(path.into())),
                _ => self.controller_for(&greeted, &proof, &seen).map(Place::Io).ok_or(Refusal::NoController),
            };
            Ok(Some((stream, greeted, place, proof)))
        });
        let (stream, greeted, place, proof) = match self.front.within_handshake(over_ip, handshake).await {
            Some(Ok(Some(done))) => done,
            Some(Err(error)) => {
                return tracing::debug!(%error, "an NVMe connection ended before it had a queue");
            }
            Some(Ok(None)) | None => return,
        };
        let refusal = match place {
            Ok(Place::Admin(path)) => return controller::serve(&self, stream, greeted, *path).await,
            Ok(Place::Io(controller)) => return controller.add_queue(&self.front, stream, greeted),
            Err(refusal) => refusal,
        };
        if matches!(refusal, Refusal::NoSuchAttachment | Refusal::NoController)
            && let Some(empty) = self.former_hosts.let_in(&greeted, &proof)
        {
            let shown = self.front.host.timeout(SHOWN_EMPTY_FOR, Box::pin(empty.serve(&*stream, greeted)));
            self.front.within_handshake(over_ip, shown).await;
            return;
        }
        let Greeted { dialect, connect, .. } = greeted;
        let replies = Replies::new(dialect);
        connect.refuse(&replies, refusal.status());
        let why = format!("NVMe host {:?}: {refusal}", connect.host);
        // A host that only knocks expects its refusal.
        if connect.password != Some(weir_core::NvmePassword::HIDDEN) {
            self.doorway.note_failure(Some(origin), &io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        self.front.within_handshake(stream.origin(), replies.flush(&*stream)).await;
    }

    /// Only an attachment that is known to have ended, or to be another gateway's, is refused for good.
    async fn open(&self, connect: &Connect, proof: &Proof, seen: Sighting) -> Result<Path, Refusal> {
        let front = &*self.front;
        let attachment = AttachmentId::from_nqn(&connect.subsystem).ok_or(Refusal::NoSuchAttachment)?;
        let named =
            front.host.timeout(NAMED_WITHIN, front.locator.name_at(Anchor::Attachment(attachment), None));
        let volume = named.await.map_err(|_| Refusal::CellOutOfReach)??;
        let mut export = look_up(front, &volume, attachment).await?;
        // One that was made while NVMe was off is for NBD, where its client may need credentials too.
        let made = export.attachment.as_ref().filter(|made| made.serves_nvme());
        let rank =
            made.and_then(|made| made.rank_of(&front.locator.config.name)).ok_or(Refusal::NotServedHere)?;
        let has_standby = made.is_some_and(|made| rank + 1 < made.gateways().count());
        if !made.is_some_and(|made| Secrets::of(made).are_shown_by(proof, connect)) {
            return Err(Refusal::WrongKey);
        }
        let is_anothers = binding::bind(&front.host, &export, attachment, &seen).await?.boxed_local();
        let permit = self
            .controller_quota
            .take(attachment, MAX_CONTROLLERS_PER_ATTACHMENT)
            .map_err(OpenError::from)?;
        export.nvme_host = Some(seen.name());
        // If that is refused, the host is not admitted, and learns why when it connects again.
        opening::record_use(&mut export, None).await;
        // A host turns to its preferred path at once. If it were still writing through a standby, the new path would be closed
        // at its first write, again and again.
        if rank == 0 && has_standby && !self.is_leaving.get() {
            opening::take_over(front, &export).await;
        }
        // Each conflict closes the path, and a host without multipath fails a write at the sixth time.
        let may_conflict =
            export.info.shared && !export.attachment.as_ref().is_some_and(Attachment::accepts_late_writes);
        let hold = match may_conflict && self.former_hosts.lacks_multipath(attachment, &connect.host) {
            true => opening::hold_volume(front, &mut export, attachment).await,
            false => None,
        };
        opening::open_for_writes(front, &mut export).await;
        Ok(Path { export, attachment, rank, has_standby, seen, is_anothers, hold, permit })
    }

    fn controller_for(
        &self,
        Greeted { connect, dialect, .. }: &Greeted,
        proof: &Proof,
        seen: &Sighting,
    ) -> Option<Rc<Controller>> {
        let key = (AttachmentId::from_nqn(&connect.subsystem)?, connect.controller);
        let controller = self.controllers.borrow().get(&key).cloned();
        controller.filter(|it| it.secrets.are_shown_by(proof, connect) && it.take_place(seen, dialect.queue))
    }

    /// It is drawn at random, so that a queue which was meant for an earlier controller does not take a place in this one.
    fn free_id(&self, attachment: AttachmentId, rank: usize) -> u16 {
        loop {
            let id = 1 + rank as u16 * IDS_PER_GATEWAY + self.front.host.random() as u16 % IDS_PER_GATEWAY;
            if !self.controllers.borrow().contains_key(&(attachment, id)) {
                return id;
            }
        }
    }

    /// With two optimized paths a host might use them in turn, and the volume's ownership would move at nearly every write.
    fn state_of(&self, rank: usize, is_cut_off: bool) -> PathState {
        match rank {
            _ if self.is_leaving.get() || is_cut_off => PathState::Inaccessible,
            0 => PathState::Optimized,
            _ => PathState::NonOptimized,
        }
    }
}

/// The attachment's token is all the right that a host has.
async fn look_up(front: &Front, volume: &str, attachment: AttachmentId) -> Result<Export, OpenError> {
    let mut export = exports::open(front, None, &format!("{volume}/{attachment}")).await?;
    export.needs_attachment = true;
    Ok(export)
}
