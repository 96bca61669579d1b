//! Tells a deleted volume that was the last to have its name from one that a namesake has outlived.
//!
//! A purge by a name that nobody has may mean the first. It cannot mean the second, and is then the repeat of the namesake's purge.

use std::collections::BTreeSet;

use weir_commands::names::DeletedVolume;
use weir_core::VolumeId;
use weir_wire::AdminError;

use super::ControllerState;

impl ControllerState {
    pub fn find_last_bearers(&self, names: &[String]) -> Vec<DeletedVolume> {
        let names = BTreeSet::from_iter(names);
        let named = self.trash.ids().filter(|&id| names.contains(&self.volumes[id].record.info.name));
        named
            .filter(|&id| !self.volumes.is_outlived(id))
            .filter_map(|id| self.report_on_deleted(id))
            .collect()
    }

    pub fn note_outlived(&mut self, ids: &[VolumeId]) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        ids.iter().for_each(|&id| self.volumes.note_outlived(&mut self.cx, id));
        Ok(())
    }
}
