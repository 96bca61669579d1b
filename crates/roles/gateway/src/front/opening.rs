//! Has a connection that may write [opened](crate::route::Opened) on its volume's thread, before its handshake ends.

use std::net::IpAddr;
use std::time::Duration;

use futures::channel::oneshot;
use weir_wire::control::Standing;
use weir_wire::types::writers::{Attachment, AttachmentId};

use super::Front;
use super::exports::Export;
use crate::route::{NotOpened, Opened};

/// This outlasts the lease of an owner that has died, with a controller's failover on top.
const OPENED_WITHIN: Duration = Duration::from_secs(15);
/// An owner that is well hands over far sooner.
const TAKEN_OVER_WITHIN: Duration = Duration::from_secs(3);
/// Together with the opening, this is less than Linux waits for a Connect.
const HELD_WITHIN: Duration = Duration::from_secs(40);
const BETWEEN_TRIES: Duration = Duration::from_millis(2);

pub type Hold = oneshot::Sender<()>;

/// This must be done before the client is told that it may send requests. If it fails or takes too long, the client is
/// let in all the same, since most take a failed handshake for a missing volume. It can read, and its first write closes
/// the connection.
pub async fn open_for_writes(front: &Front, export: &mut Export) {
    if !export.is_read_only {
        export.opened = front.host.timeout(OPENED_WITHIN, open(front, export)).await.ok().flatten();
    }
}

/// Has the client's use recorded, and returns false if that is refused. Without a session, that is left to its admission.
///
/// This comes first. The writer claims again once it hears of an opening, which shuts the connection out, so nothing slow may follow that.
pub async fn record_use(export: &mut Export, origin: Option<IpAddr>) -> bool {
    export.begin_use(origin);
    match &export.usage {
        Some(usage) => usage.is_recorded().await,
        None => true,
    }
}

/// Makes a new connection the writer before it has sent anything, if its attachment has the volume and another gateway writes.
/// No safety rests on this.
pub async fn take_over(front: &Front, export: &Export) {
    if export.is_holder && matches!(export.standing, Some(Standing::MayBeWrittenIn(_))) {
        let ((done, outcome), id) = (oneshot::channel::<()>(), export.connection);
        front.locator.dispatcher.with_route(export.guard.cell.shared.id, export.info.clone(), move |route| {
            route.host.clone().spawn(async move { _ = route.take_over(id, &done).await })
        });
        let _ = front.host.timeout(TAKEN_OVER_WITHIN, outcome).await;
    }
}

/// Has a shared volume's other writers wait until the result is dropped, but only for a moment.
pub async fn hold_volume(front: &Front, export: &mut Export, attachment: AttachmentId) -> Option<Hold> {
    // Others write until it is our turn, so the opening must ask the owner.
    export.standing = None;
    let (held, guard) = oneshot::channel();
    front.locator.dispatcher.with_route(export.guard.cell.shared.id, export.info.clone(), move |route| {
        route.host.clone().spawn(async move { route.hold_volume(attachment, held).await })
    });
    front.host.timeout(HELD_WITHIN, guard).await.ok()?.ok()
}

async fn open(front: &Front, export: &Export) -> Option<Opened> {
    let (cell, id, standing) = (export.guard.cell.shared.id, export.connection, export.standing);
    let accepts_late_writes = export.attachment.as_ref().is_some_and(Attachment::accepts_late_writes);
    loop {
        let (done, outcome) = oneshot::channel();
        front.locator.dispatcher.with_route(cell, export.info.clone(), move |route| {
            route.host.clone().spawn(async move {
                let opened = route.open_for_writes(id, accepts_late_writes, standing, &done).await;
                let _unless_abandoned = done.send(opened);
            })
        });
        match outcome.await {
            Ok(Ok(opened)) => return Some(opened),
            Ok(Err(NotOpened::Closed)) => return None,
            // A thread that stops drops its tasks, and has given its volumes to others first.
            Ok(Err(NotOpened::Moved)) | Err(oneshot::Canceled) => front.host.sleep(BETWEEN_TRIES).await,
        }
    }
}
