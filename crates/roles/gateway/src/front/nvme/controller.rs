//! One controller on the main thread, with its admin queue.
//!
//! A controller that is too old to write is closed, as an NBD connection is. Nothing that a host could say over it would prove
//! that it has not repeated a write elsewhere. `docs/design/abandoned-writes.md` has the argument.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{pending, select_all};
use futures::{FutureExt, StreamExt};
use weir_host::net::Stream;
use weir_host::{Host, Inbox, Signal};
use weir_nvme::target::{Admin, Greeted, MAX_ADMIN_DATA_BYTES, Replies, Subsystem};
use weir_nvme::{Broken, Command, Kind, Violation};
use weir_wire::types::nvme_hosts::Sighting;

use super::access::Secrets;
use super::association::{self, Event};
use super::presence::Presence;
use super::size::SizeQuestions;
use super::{Nvme, Path, queue};
use crate::front::session::{self, Admitted};
use crate::front::{Front, exports};
use crate::route::Client;

/// A host gets this long beyond its own keep-alive timeout. To drop it frees memory, and no safety rests on it.
const KEEP_ALIVE_GRACE: Duration = Duration::from_secs(10);
const HANGS_UP_WITHIN: Duration = Duration::from_millis(700);
/// A host that disconnects closes its I/O queues first, and then shuts the controller down through the admin queue.
const OUTLASTS_SESSION_BY: Duration = Duration::from_secs(5);

pub struct Controller {
    host: Host,
    pub id: u16,
    /// This gateway's place among the attachment's.
    rank: usize,
    is_cut_off: Cell<bool>,
    seen: Sighting,
    pub secrets: Secrets,
    admin: RefCell<Admin>,
    /// This is raised after each command, and when the path changes.
    commanded: Signal,
    size_questions: SizeQuestions,
    replies: Replies,
    /// This is taken out once the session is to end.
    admitted: RefCell<Option<Admitted>>,
    presence: Cell<Option<Presence>>,
    /// There is a bit for each I/O queue that has joined.
    queues: Cell<u32>,
}

/// Serves an admin queue, and returns when its session has ended too.
pub async fn serve(nvme: &Nvme, stream: Rc<dyn Stream>, greeted: Greeted, path: Path) {
    // A host that has given up its Connect must not count as an absent client.
    if stream.peer_has_closed() {
        return;
    }
    let (front, Greeted { inbox, dialect, connect }) = (&*nvme.front, greeted);
    let (
        Path { export, attachment, rank, has_standby, seen, is_anothers, hold, permit: _permit },
        (events, news),
    ) = (path, mpsc::unbounded());
    let volume = export.info.clone();
    let secrets = export.attachment.as_ref().map(Secrets::of).unwrap_or_default();
    let is_unreported = export.guard.cell.uses.gate().is_none();
    let presence = is_unreported.then(|| Presence::report(&front.host, &export, attachment, &connect.host));
    let Some(mut admitted) = Box::pin(session::admit(front, export, Vec::new(), &*stream)).await else {
        return;
    };
    admitted.add_queue(front, association::join(events, has_standby, seen.clone()));

    let id = nvme.free_id(attachment, rank);
    let subsystem =
        Subsystem { nqn: attachment.nqn(), uuid: attachment.namespace_uuid(), size_bytes: volume.size_bytes };
    let controller = Rc::new(Controller {
        host: front.host.clone(),
        id,
        rank,
        is_cut_off: false.into(),
        admin: Admin::new(id, subsystem, nvme.state_of(rank, false), &connect).into(),
        seen,
        secrets,
        commanded: Signal::default(),
        size_questions: SizeQuestions::default(),
        replies: Replies::new(dialect),
        admitted: Some(admitted).into(),
        presence: presence.into(),
        queues: Cell::new(0),
    });
    connect.accept(&controller.replies, id);
    nvme.controllers.borrow_mut().insert((attachment, id), controller.clone());
    let present_size = async || exports::present_size(front, &volume, attachment).await;
    let is_sent_away = || nvme.is_leaving.get() && !controller.has_multipath();
    // After a reconnect, Linux asks for no event until its old commands have ended.
    let end_hold = async {
        controller.commanded.until(|| controller.admin.borrow().has_asked_for_events()).await;
        drop(hold);
        pending().await
    };
    // Whichever ends first ends the controller. The pump comes last, so that it sends what the others have just queued.
    let ((), _, unfinished) = select_all([
        controller.take_commands(front, inbox).boxed_local(),
        controller.follow_session(nvme, news).boxed_local(),
        controller
            .size_questions
            .answer(&front.host, &controller.admin, &controller.replies, present_size)
            .boxed_local(),
        controller.commanded.until(is_sent_away).boxed_local(),
        is_anothers,
        end_hold.boxed_local(),
        controller.replies.outbox.pump(&*stream).map(drop).boxed_local(),
    ])
    .await;
    let mut admitted = controller.admitted.take();
    if let Some(admitted) = admitted.as_mut().filter(|_| is_sent_away()) {
        // Linux would use up a command's retries on an I/O queue that has been closed, so it is left to close those itself.
        stream.close();
        let _ = front.host.timeout(HANGS_UP_WITHIN, admitted.ended()).await;
    }
    drop(unfinished);
    nvme.controllers.borrow_mut().remove(&(attachment, id));
    nvme.controller_ended.raise();
    match controller.admin.borrow().has_stopped() {
        true => nvme.former_hosts.forget(attachment, &connect.host),
        false => nvme.former_hosts.note(attachment, &connect.host, &controller, front.host.now()),
    }
    drop(stream);
    if let Some(mut admitted) = admitted {
        admitted.add_queue(front, Box::new(|session| session.peer.disconnect()));
        admitted.ended().await;
    }
}

impl Controller {
    pub fn report_path(&self, nvme: &Nvme) {
        let state = nvme.state_of(self.rank, self.is_cut_off.get());
        self.admin.borrow_mut().set_path(state, &self.replies);
        self.commanded.raise();
    }

    pub fn has_multipath(&self) -> bool {
        self.admin.borrow().has_multipath()
    }

    /// Whether the host may add the I/O queue of this number, which it then must.
    pub fn take_place(&self, seen: &Sighting, queue: u16) -> bool {
        let is_own = *seen == self.seen && self.admin.borrow().is_ready();
        is_own && self.queues.replace(self.queues.get() | 1 << queue) & 1 << queue == 0
    }

    pub fn add_queue(&self, front: &Front, stream: Rc<dyn Stream>, greeted: Greeted) {
        let Greeted { inbox, dialect, connect } = greeted;
        let unread = queue::Unread { bytes: inbox.into_buffer(), backlog: Default::default() };
        match (stream.detach(), &mut *self.admitted.borrow_mut()) {
            (Ok(stream), Some(admitted)) => admitted.add_queue(
                front,
                queue::join(stream, unread, dialect, self.has_multipath(), Some((connect, self.id))),
            ),
            (Err(error), _) => tracing::warn!(%error, "dropping a queue that cannot be handed to its thread"),
            (_, None) => {}
        }
    }

    fn end_session(&self, front: &Front) {
        if let Some(admitted) = &mut *self.admitted.borrow_mut() {
            admitted.add_queue(front, Box::new(|session| session.peer.disconnect()));
        }
    }

    async fn take_commands(&self, front: &Front, mut inbox: Inbox) {
        loop {
            let limit = self.admin.borrow().keep_alive().map(|limit| limit + KEEP_ALIVE_GRACE);
            let command = self.take_command(front, &mut inbox);
            let taken = match limit {
                Some(limit) => self.host.timeout(limit, command).await,
                None => Ok(command.await),
            };
            match taken {
                Ok(Ok(())) => self.commanded.raise(),
                Ok(Err(Broken::Violation(violation))) => {
                    return queue::terminate(&self.host, &self.replies, violation).await;
                }
                Ok(Err(Broken::Io(_))) => return,
                Err(_) => {
                    return tracing::warn!(host = %self.seen, "dropping an NVMe host that sends no keep-alives");
                }
            }
            self.host.yield_now().await;
        }
    }

    /// A host that does not read its answers is not read either.
    async fn take_command(&self, front: &Front, inbox: &mut Inbox) -> Result<(), Broken> {
        self.replies.outbox.flushed().await;
        let pdu = self.replies.dialect().digests.receive(inbox, MAX_ADMIN_DATA_BYTES).await?;
        match pdu.kind {
            Kind::Command => match Command(pdu.header) {
                command if Admin::tells_size(&command) => self.size_questions.add_command(command)?,
                command => {
                    if Admin::asks_for_shutdown(&command) {
                        self.admitted.borrow_mut().iter_mut().for_each(Admitted::note_goodbye);
                        self.end_session(front);
                        if let Some(presence) = self.presence.take() {
                            presence.end(&self.host).await;
                        }
                    }
                    self.admin.borrow_mut().execute(&command, &self.replies)
                }
            },
            Kind::HostTermination => return Err(Broken::Io(std::io::ErrorKind::ConnectionAborted.into())),
            other => return Err(Violation::OutOfSequence(other).into()),
        }
        Ok(())
    }

    async fn follow_session(&self, nvme: &Nvme, mut news: mpsc::UnboundedReceiver<Event>) {
        let front = &*nvme.front;
        let follow = async {
            while let Some(event) = news.next().await {
                match event {
                    Event::Size(bytes) => self.admin.borrow_mut().grow_to(bytes, &self.replies),
                    Event::CheckSize(answer) => self.size_questions.add_check(answer),
                    Event::CutOff(is_cut_off) => {
                        if self.is_cut_off.replace(is_cut_off) != is_cut_off {
                            self.report_path(nvme);
                        }
                    }
                }
            }
        };
        futures::future::select(
            pin!(follow),
            pin!(self.commanded.until(|| self.admin.borrow().has_stopped())),
        )
        .await;
        self.end_session(front);
        self.host.sleep(OUTLASTS_SESSION_BY).await;
    }
}
