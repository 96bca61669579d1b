//! Lists a volume's clients at this gateway, and disconnects those that must go.

use std::any::Any;
use std::rc::Rc;

use weir_core::compat::Added;
use weir_core::{FencingToken, VolumeId};
use weir_host::Instant;
use weir_wire::control::PollId;
use weir_wire::types::writers::{OpenClient, ShutOuts, Whom};

use super::{Client, Route};

impl Route {
    pub fn find_client<T>(&self, look: impl Fn(&dyn Any) -> Option<T>) -> Option<T> {
        self.clients.borrow().iter().find_map(|client| look(&**client))
    }

    pub(super) fn has_clients(&self) -> bool {
        self.clients.borrow().iter().any(|client| !client.is_disconnected())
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
            is_writer: self.permits.is_held_by(client.fencing_token())
                && self.readiness.has_written(client.fencing_token()),
            fencing_token: Some(client.fencing_token()),
            tenant: client.tenant(),
            open_for: client.opened_at().map(|at| self.host.now() - at),
            attachment: Added::always(client.attachment()),
        }
    }

    /// Lists the clients, of any gateway, that have gone while a write of theirs may still land. Once the volume has closed
    /// its owner has none, and [leaves the log to the controller](Self::release_if_closed).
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
        writers.into_iter().map(describe).collect()
    }

    /// Disconnects some clients. What they have queued is dropped, as if they had hung up. What has been offered to the
    /// nodes [lingers](Self::lingering_writers).
    pub fn evict(&self, poll: PollId, whom: &Whom) {
        // That is how an eviction of all begins. A gateway that has stopped since cannot name the clients that it had.
        let (clients, is_everybody) = (self.clients.borrow(), *whom == Whom::Connections(Vec::new()));
        if self.info.shared && is_everybody {
            self.last_writers.borrow_mut().refuse_all(FencingToken(poll.0));
        }
        // These are not listed, and their ends have yet to be reported.
        clients.iter().filter(|it| is_everybody && it.has_hung_up()).for_each(|it| it.end_use());
        let what = match whom {
            Whom::FormerHosts(..) => "disconnecting a client whose attachment has ended",
            _ => "an operator has evicted a client",
        };
        for client in clients.iter().filter(|it| whom.includes(&self.describe(it), it.as_host())) {
            tracing::warn!(volume = self.info.name, client = client.name(), "{what}");
            client.end_use();
            client.disconnect();
        }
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

    pub(super) fn disconnect_clients(&self) {
        self.clients.borrow().iter().for_each(|client| client.disconnect());
    }
}
