//! A rename that has revisions. The records cannot hold those, so no later term may carry it out.
//!
//! The new name is only [held](VolumeIndex::hold_for_rename), and the cell is asked under one permit. The next volume list,
//! of this term or a later one, voids that permit. It then shows the name, or frees it.

use weir_commands::directory::{ChangeAdmitted, Checked};
use weir_commands::guarded::IfUnchanged;
use weir_wire::AdminError;

use super::Reconciler;
use crate::leader::Leader;
use crate::volume_index::VolumeIndex;

impl Reconciler {
    /// Calls `hold` to hold the name, and returns the cell's refusal if it gives one. Only the next list tells the outcome.
    pub async fn try_to_rename(
        &self,
        leader: &Leader,
        call: &IfUnchanged,
        checked: Checked,
        hold: impl FnOnce(&mut VolumeIndex) -> Result<(), AdminError>,
    ) -> Result<Option<AdminError>, AdminError> {
        let _permit_in_use = self.permit_in_use.lock().await;
        let permit = self.list(leader).await?.permit;
        let doubts = leader.change(|index| hold(index).map(|()| index.doubts)).await??;
        self.wake();
        leader.find_cosigner(self.cell).await?;
        // The name may have been given up meanwhile.
        if leader.look(|index| index.doubts) != doubts {
            return Ok(None);
        }
        let change = ChangeAdmitted { gate: call.gate, permit, call: call.clone(), checked };
        Ok(self.order_briefly(leader, &change).await.and_then(Result::err))
    }
}
