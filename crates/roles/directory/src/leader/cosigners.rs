//! Has a second cell record the store's version before a cell is changed, so that a later term can do without either.

use std::time::Duration;

use futures::future::select_ok;
use weir_core::CellId;
use weir_wire::AdminError;

use super::Leader;
use crate::leader::reconciler::Reconciler;

const NEXT_COSIGNER_AFTER: Duration = Duration::from_millis(200);

impl Leader {
    /// Returns once a cell other than `changed` has cosigned all that is committed, if the cluster has cosigners.
    pub async fn find_cosigner(&self, changed: CellId) -> Result<(), AdminError> {
        if !self.look(|index| index.needs_cosigner(self.cells())) {
            return Ok(());
        }
        let (before, after) = self.reconcilers.split_at(usize::from(changed.0));
        let mut others = Vec::from_iter(after[1..].iter().chain(before));
        others.sort_by_key(|other| other.is_failing());
        let ask = async |(other, nth): (&Reconciler, u32)| {
            self.host.sleep(NEXT_COSIGNER_AFTER * nth).await;
            other.cosign(self).await
        };
        let found = select_ok(others.into_iter().zip(0..).map(|other| Box::pin(ask(other)))).await;
        found.map(drop).map_err(|why| {
            why.reworded(|why| format!("no other cell has cosigned the change, such as {why}"))
        })
    }
}
