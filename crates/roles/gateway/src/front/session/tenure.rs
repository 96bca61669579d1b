//! Disconnects a client whose only right is its attachment, once that has ended. A fence stops only its writes, and a
//! hypervisor or an NVMe host would otherwise go on reading what the volume's later users write.
//!
//! A controller has most such clients evicted before it confirms a detach. Asking finds the others, whose attachments have ended
//! before `weir upgrade finish` or together with their volumes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use weir_core::{CellId, FencingToken};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::AttachmentId;

use super::Session;
use crate::discovery::{CellLocator, Membership};
use crate::front::exports::Export;
use crate::route::Client;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// One session is watched for as long as this is kept.
pub struct Tenure {
    cell: Rc<Membership>,
    volume: VolumeInfo,
    attachment: AttachmentId,
    fencing_token: FencingToken,
}

/// A cell is listed for as long as it has a task that asks it.
#[derive(Clone, Default)]
pub struct Tenures(Rc<RefCell<BTreeMap<CellId, Vec<Weak<Tenure>>>>>);

impl Tenures {
    /// Returns `None` for a client that may read the volume without its attachment too.
    pub fn watch(&self, locator: &Rc<CellLocator>, export: &Export) -> Option<Rc<Tenure>> {
        let tenure = Rc::new(Tenure {
            attachment: export.connection.attachment.filter(|_| export.needs_attachment)?,
            cell: export.guard.cell.clone(),
            volume: export.info.clone(),
            fencing_token: export.connection.fencing_token,
        });
        let (cell, mut by_cell) = (tenure.cell.shared.id, self.0.borrow_mut());
        if !by_cell.contains_key(&cell) {
            locator.host.spawn(self.clone().keep_asking(locator.clone(), cell));
        }
        by_cell.entry(cell).or_default().push(Rc::downgrade(&tenure));
        Some(tenure)
    }

    fn living_in(&self, cell: CellId) -> Vec<Rc<Tenure>> {
        let mut by_cell = self.0.borrow_mut();
        let all = by_cell.remove(&cell).unwrap_or_default();
        let living = Vec::from_iter(all.iter().filter_map(Weak::upgrade));
        if !living.is_empty() {
            by_cell.insert(cell, living.iter().map(Rc::downgrade).collect());
        }
        living
    }

    async fn keep_asking(self, locator: Rc<CellLocator>, cell: CellId) {
        loop {
            locator.host.sleep(ASK_EVERY).await;
            let living = self.living_in(cell);
            let Some(latest) = living.last() else { return };
            let among = living.iter().map(|it| (it.volume.id, it.attachment)).collect();
            let ended = BTreeSet::from_iter(latest.cell.ended_among(among).await);
            // A session that is between two threads just now is found the next time.
            for tenure in
                living.iter().filter(|it| ended.contains(&it.attachment) && Rc::strong_count(it) > 1)
            {
                let token = tenure.fencing_token;
                tracing::info!(
                    volume = tenure.volume.name,
                    "disconnecting a client whose attachment has ended"
                );
                locator.dispatcher.with_route(cell, tenure.volume.clone(), move |route| {
                    Session::find(&route, token).inspect(|session| session.peer.disconnect());
                });
            }
        }
    }
}
