//! What must be done before the handshake of a connection that may write ends.
//!
//! Its client sends nothing sooner. So if the client gives up on a write, and writes again over another connection,
//! that second write comes after all of this, however long the first is held up. `docs/design/abandoned-writes.md` has the
//! argument.

use std::pin::pin;

use futures::future::{Either, select};
use weir_core::compat::Gate;
use weir_core::{Epoch, FencingToken};
use weir_engine::volume::{Caller, IoError};
use weir_wire::control::{AskForHandOver, Standing};
use weir_wire::forward::{Operation, WithdrawOpening, WriteSequence, Writer};
use weir_wire::types::writers::ConnectionId;

use super::forwarding::{self, ProbeError};
use super::{Owner, Route};

/// An owner that cannot be called this many times is asked to hand over, if that is all that the connection needs.
/// That may cost its writer the connection, so a gateway that reaches no node either takes the fault for its own.
const FAILURES_BEFORE_HAND_OVER: u32 = 2;

/// Shows that a connection was opened in the proper way. Without it a connection cannot write.
#[derive(Clone, Copy)]
pub struct Opened {
    /// Only a connection to a shared volume has one, unless its attachment accepts late writes.
    pub(super) sequence: Option<WriteSequence>,
    /// The epoch of the writer that was told of it, on a volume that is not shared.
    pub(super) writers_epoch: Option<Epoch>,
    /// Whether the writer's next claim would shut it out. See [`giving_way`](super::giving_way).
    pub(super) may_give_way: bool,
}

pub enum NotOpened {
    /// The volume has moved to another thread, where it can be tried again.
    Moved,
    /// The volume has been deleted, the gateway is stopping, or the caller has gone.
    Closed,
}

impl Route {
    /// Learns the write sequence of a shared volume, and makes sure that the writer that the connection might take over
    /// from claims again before its next write. The `standing` is from the connection's lookup.
    pub async fn open_for_writes(
        &self,
        id: ConnectionId,
        accepts_late_writes: bool,
        standing: Option<Standing>,
        caller: &dyn Caller,
    ) -> Result<Opened, NotOpened> {
        let opened = self.try_to_open(id, accepts_late_writes, standing, caller).await;
        opened.map_err(|_| if self.has_moved.get() { NotOpened::Moved } else { NotOpened::Closed })
    }

    /// Claims for a connection that has yet to be opened, unless the volume is owned here or no node is in reach.
    pub async fn take_over(&self, id: ConnectionId, caller: &dyn Caller) -> Result<(), IoError> {
        let mut pauses = 0;
        while !matches!(self.find_owner(caller).await?, Owner::Here(_))
            && self.cell.nodes.is_any_in_reach().await
        {
            let claiming = self.claiming.lock().await;
            if caller.has_hung_up() || self.claim_for_request(Some(id)).await?.is_some() {
                break;
            }
            drop(claiming);
            self.pause(caller, &mut pauses).await?;
        }
        Ok(())
    }

    /// Spares the writer its claim, since that connection has ended without a write. Nothing relies on the owner's hearing this.
    pub(super) fn withdraw_opening(&self, fencing_token: FencingToken, opened: Opened) {
        self.permits.withdraw_opening(fencing_token);
        if let Owner::Elsewhere(link, epoch) = self.usable_owner()
            && opened.writers_epoch == Some(epoch)
        {
            // An earlier release closes the link at this call.
            let (link, volume) = (link.another(), self.info.id);
            let call = WithdrawOpening { gate: Gate::early(), volume, epoch, fencing_token };
            self.host.spawn(async move { _ = link.call(&call).await });
        }
    }

    pub fn note_withdrawal(&self, epoch: Epoch, fencing_token: FencingToken) {
        if self.owners_epoch() == Some(epoch) {
            self.permits.withdraw_opening(fencing_token);
        }
    }

    async fn try_to_open(
        &self,
        id: ConnectionId,
        accepts_late_writes: bool,
        standing: Option<Standing>,
        caller: &dyn Caller,
    ) -> Result<Opened, IoError> {
        // An attachment of a shared volume has all its connections here, or else refuses late writes, which the owner then stops.
        if !self.info.shared || id.attachment.is_some() {
            self.routes()?;
            self.permits.note_opening(id.fencing_token);
        }
        let may_give_way = !self.info.shared && !accepts_late_writes;
        let sequence = match standing {
            Some(Standing::MayBeWrittenIn(epoch)) if !self.info.shared => {
                self.tell_owner(id, Some(epoch), caller).await?;
                return Ok(Opened { sequence: None, writers_epoch: Some(epoch), may_give_way });
            }
            _ if !self.info.shared || accepts_late_writes => None,
            Some(Standing::NoWriterBefore(epoch)) => Some(WriteSequence { epoch, writes: 0 }),
            Some(Standing::MayBeWrittenIn(_)) | None => Some(self.tell_owner(id, None, caller).await?),
        };
        Ok(Opened { sequence, writers_epoch: None, may_give_way })
    }

    /// Returns the owner's write sequence. Given a `writers_epoch`, it is enough to learn that this epoch is over, since
    /// the writer in a later one was made after the lookup.
    async fn tell_owner(
        &self,
        id: ConnectionId,
        writers_epoch: Option<Epoch>,
        caller: &dyn Caller,
    ) -> Result<WriteSequence, IoError> {
        // A later epoch that we knew before may have been lost with the store, so the controller must name it again.
        if let Some(known) = self.owners_epoch().filter(|&known| writers_epoch.is_some_and(|it| known > it)) {
            self.forget_owner(known);
        }
        let (mut pauses, mut failures, mut inquiries) = (0, 0, 0);
        loop {
            let owner = match self.usable_owner() {
                Owner::Unknown => self.find_owner(caller).await?,
                usable => usable,
            };
            // The first answer may be older than the lookup. If the second names an earlier epoch too, the writer's is lost.
            let is_outdated = |epoch| Some(epoch) < writers_epoch && inquiries < 2;
            match owner {
                _ if writers_epoch.is_some() && self.owners_epoch() > writers_epoch => {
                    return Ok(Default::default());
                }
                // The volume has been taken from us, or granted to us again, and we have not heard.
                Owner::Here(volume) if is_outdated(volume.ownership.epoch) => {
                    let _claiming = self.claiming.lock().await;
                    inquiries += u32::from(self.claim(None).await.map_err(|_| IoError::Closed)?.is_some());
                }
                Owner::Here(volume) => return Ok(volume.write_serializer.sequence()),
                Owner::Elsewhere(_, epoch) if is_outdated(epoch) => {
                    self.forget_owner(epoch);
                    inquiries += 1;
                }
                Owner::Elsewhere(link, epoch) => {
                    let operation = Operation::Open(Gate::ALWAYS);
                    let writer = Writer::reading(id.fencing_token);
                    let probe = forwarding::probe(self, &link, epoch, writer, operation, 0);
                    // After a takeover the client's first write has yet to claim, and should not find the network full.
                    let is_replaced = pin!(self.owner_named.until(|| self.has_owner_other_than(epoch)));
                    let answer = pin!(self.while_owner(&link, epoch, probe));
                    let Either::Left((answer, _)) = select(answer, is_replaced).await else { continue };
                    match answer? {
                        Some(Ok(sequence)) => return Ok(sequence),
                        Some(Err(ProbeError::Unreachable)) => failures += 1,
                        Some(Err(ProbeError::NotOwner)) | None => {}
                    }
                    if writers_epoch.is_some() && failures >= FAILURES_BEFORE_HAND_OVER {
                        if self.cell.nodes.is_any_in_reach().await {
                            let call = AskForHandOver { gate: Gate::ALWAYS, volume: self.info.id, epoch };
                            self.cell.controllers.call(&call).await;
                        } else {
                            failures = 0;
                        }
                    }
                    self.forget_owner(epoch);
                }
                Owner::Unknown => {}
            }
            self.pause(caller, &mut pauses).await?;
        }
    }
}
