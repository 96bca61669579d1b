//! Asks the controller for a volume or for its owner, and for a connection's right to write.

use std::rc::Rc;
use std::time::Duration;

use weir_core::compat::Added;
use weir_core::{Epoch, SessionId};
use weir_engine::volume::{Caller, IoError, Volume};
use weir_wire::control::{Claim, Claimed, Refusal};
use weir_wire::types::writers::{AttachmentId, ConnectionId, WriteRefusal};

use super::claims::Claims;
use super::permit::{Openings, WritePermit};
use super::{Client, Owner, Route};

/// After the controller has said to wait, it is not asked again sooner, however many requests are waiting.
const BETWEEN_CLAIMS: Duration = Duration::from_millis(20);

pub(super) enum ClaimError {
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

impl Route {
    /// Asks the controller once, unless another request has just done so.
    pub(super) async fn find_owner(&self, client: &dyn Caller) -> Result<Owner, IoError> {
        let _claiming = self.claiming.lock().await;
        if self.may_ask_for(client, None)? && matches!(self.usable_owner(), Owner::Unknown) {
            self.claim_for_request(None).await?;
        }
        Ok(self.usable_owner())
    }

    /// Asks the controller once to make `client` the writer, unless it has been made that since these `openings`. It may
    /// have to ask again.
    pub(super) async fn claim_permit(
        &self,
        _claiming: tokio::sync::MutexGuard<'_, ()>,
        id: ConnectionId,
        client: &Rc<dyn Client>,
        openings: Openings,
    ) -> Result<(), ClaimError> {
        let claimed_after = self.permits.all_openings();
        if self.may_ask_for(&**client, id.attachment).map_err(|_| ClaimError::Closed)?
            && self.permit_of(id, openings).is_none()
            && self.is_there_once_leased(&**client).await
            && let Some(lease) = self.claim_for_request(Some(id)).await?
        {
            let epoch = self.writable_epoch().filter(|_| !client.has_hung_up());
            let permit = epoch.map(|epoch| WritePermit::new(client.clone(), epoch, lease, claimed_after));
            self.permits.replace(self.sharer_of(id), permit);
        }
        Ok(())
    }

    /// A session's end disconnects its clients. A claim for one under the next session would shut out its next connection.
    async fn is_there_once_leased(&self, client: &dyn Caller) -> bool {
        self.cell.lease_changed.until_some(|| self.cell.leased_session()).await;
        !client.has_hung_up()
    }

    /// A migration's source is told to wait so that its target can claim, so that word does not hold another attachment up.
    fn may_ask_for(&self, client: &dyn Caller, attachment: Option<AttachmentId>) -> Result<bool, IoError> {
        let is_another = attachment.zip(self.told_to_wait.get()).is_some_and(|(own, told)| own != told);
        Ok((self.routes()?.host.now() >= self.ask_again_at.get() || is_another) && !client.has_hung_up())
    }

    pub(super) async fn claim_for_request(
        &self,
        writer: Option<ConnectionId>,
    ) -> Result<Option<SessionId>, ClaimError> {
        let claimed = self.claim(writer).await?;
        if claimed.is_none() {
            self.ask_again_at.set(self.cell.latency.read_clock() + BETWEEN_CLAIMS);
            self.told_to_wait.set(writer.and_then(|it| it.attachment));
        }
        Ok(claimed)
    }

    /// Returns our session if the controller has named an owner, and None if it must be asked again. The caller holds
    /// the lock for claims.
    pub(super) async fn claim(&self, writer: Option<ConnectionId>) -> Result<Option<SessionId>, ClaimError> {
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
        self.claims_of_writers.update(|count| count + u64::from(writer.is_some()));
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
    pub(super) async fn catch_up_with(&self, epoch: Epoch) {
        let has_closed = matches!(&*self.owner.borrow(), Owner::Here(volume) if volume.ownership.is_closed());
        let known = self.owners_epoch();
        let is_behind = known < Some(epoch) || (known == Some(epoch) && has_closed);
        if (is_behind && self.released.get() < Some(epoch) || self.is_still_named_for(epoch))
            && let Ok(_claiming) = self.claiming.try_lock()
        {
            let _ = self.claim(None).await;
        }
    }
}
