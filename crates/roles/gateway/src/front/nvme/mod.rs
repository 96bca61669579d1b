//! Accepts NVMe/TCP connections. Each attachment is a subsystem, and each of its controllers is one session.
//!
//! A [`controller`]'s admin queue stays on the main thread, so that a keep-alive never waits behind I/O. Its I/O [`queue`]s
//! are served on the volume's shard, where an [`association`] stands for the controller.

mod association;
mod commands;
mod controller;
mod queue;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::rc::Rc;

use controller::Controller;
use weir_host::net::{Listener, Stream};
use weir_nvme::target::{self, Connect, Greeted, PathState, Replies};
use weir_nvme::{Broken, Status};
use weir_wire::writers::{Attachment, AttachmentId};

use super::exports::{self, Export, OpenError};
use super::{Front, opening};
use crate::config::NvmeConfig;

/// Linux refuses a path whose controller has the number of another of the subsystem. So each of an attachment's gateways
/// has a range of its own, which is larger than the number of connections that a volume may have.
const IDS_PER_GATEWAY: u16 = 4096;
const _: () = assert!(Attachment::MAX_GATEWAYS * (IDS_PER_GATEWAY as usize) < 0xffef);

pub struct Nvme {
    front: Rc<Front>,
    config: NvmeConfig,
    controllers: RefCell<BTreeMap<(AttachmentId, u16), Rc<Controller>>>,
    is_leaving: Cell<bool>,
}

/// What an admin queue has been let in to.
struct Path {
    export: Export,
    attachment: AttachmentId,
    /// This gateway's place among the attachment's.
    rank: usize,
}

impl Nvme {
    pub fn new(front: &Rc<Front>, config: NvmeConfig) -> Rc<Self> {
        Rc::new(Self {
            front: front.clone(),
            config,
            controllers: Default::default(),
            is_leaving: false.into(),
        })
    }

    pub async fn serve(self: Rc<Self>, listener: Box<dyn Listener>) {
        loop {
            let stream = self.front.accept(&*listener).await;
            // One that has no origin has been reset already, or is the Unix socket that stands in for loopback.
            let is_local = || (!stream.peer_has_closed()).then_some(Ipv4Addr::LOCALHOST.into());
            let Some(origin) = stream.origin().or_else(is_local) else { continue };
            match self.config.networks.iter().any(|network| network.contains(&origin)) {
                true => self.front.host.spawn(self.clone().serve_connection(stream)),
                false => tracing::warn!(%origin, "refusing an NVMe host that is outside --nvme-from"),
            }
        }
    }

    /// Tells the hosts to use their other paths, since the gateway is about to stop.
    pub fn announce_leaving(&self) {
        self.is_leaving.set(true);
        self.controllers
            .borrow()
            .values()
            .for_each(|controller| controller.set_path(PathState::Inaccessible));
    }

    async fn serve_connection(self: Rc<Self>, stream: Rc<dyn Stream>) {
        let handshake = Box::pin(async {
            let greeted = target::greet(stream.clone()).await?;
            let Some(greeted) = greeted else { return Ok::<_, Broken>(None) };
            let path =
                if greeted.dialect.queue == 0 { Some(self.open(&greeted.connect).await) } else { None };
            Ok(Some((greeted, path)))
        });
        let refused = match self.front.within_handshake(stream.origin(), handshake).await {
            Some(Ok(Some((greeted, Some(Ok(path)))))) => {
                return controller::serve(&self, stream, greeted, path).await;
            }
            Some(Ok(Some((greeted, Some(Err(status)))))) => (greeted, status),
            Some(Ok(Some((greeted, None)))) => match self.controller_for(&greeted) {
                Some(controller) => return controller.add_queue(&self.front, stream, greeted),
                // The controller may just have ended. The attachment has not, as far as this shows.
                None => (greeted, Status::BUSY),
            },
            Some(Err(error)) => {
                return tracing::debug!(%error, "an NVMe connection ended before it had a queue");
            }
            Some(Ok(None)) | None => return,
        };
        let (Greeted { dialect, connect, .. }, status) = refused;
        let replies = Replies::new(dialect);
        connect.refuse(&replies, status);
        self.front.within_handshake(stream.origin(), replies.flush(&*stream)).await;
    }

    /// Waits for as long as the attachment's cell is out of reach. Only an attachment that is known to have ended, or to be
    /// another gateway's, is refused for good.
    async fn open(&self, connect: &Connect) -> Result<Path, Status> {
        let (front, for_good) = (&*self.front, Status::INVALID_CONNECTION);
        let attachment = AttachmentId::from_nqn(&connect.subsystem).ok_or(for_good)?;
        let volume = front.locator.name_of_attached(attachment, None).await.ok_or(for_good)?;
        let mut export = match look_up(front, &volume, attachment).await {
            Ok(export) => export,
            Err(OpenError::Attachment(_)) => return Err(for_good),
            Err(_) => return Err(Status::BUSY),
        };
        // One that was made while NVMe was off is for NBD, where its client may need credentials too.
        let made = export.attachment.as_ref().filter(|made| made.portals.get().is_some());
        let rank = made.and_then(|made| made.rank_of(&front.locator.config.name)).ok_or(for_good)?;
        opening::open_for_writes(front, &mut export).await;
        Ok(Path { export, attachment, rank })
    }

    fn controller_for(&self, Greeted { connect, dialect, .. }: &Greeted) -> Option<Rc<Controller>> {
        let key = (AttachmentId::from_nqn(&connect.subsystem)?, connect.controller);
        self.controllers.borrow().get(&key).filter(|it| it.take_place(&connect.host, dialect.queue)).cloned()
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
    fn state_of(&self, rank: usize) -> PathState {
        match rank {
            _ if self.is_leaving.get() => PathState::Inaccessible,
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
