//! What a mirror's record must [agree on](super::super::checks) with the others.

use std::collections::BTreeSet;

use weir_commands::mirrors::MirrorId;
use weir_core::VolumeId;

use super::ControllerState;

impl ControllerState {
    pub(in crate::state::shipping) fn has_mirrors(&self) -> bool {
        !self.shipping.mirrors.all.is_empty()
    }

    /// Those of mirrors that have ended count too.
    pub(in crate::state::shipping) fn volumes_of_all_mirrors(&self) -> BTreeSet<VolumeId> {
        self.shipping
            .mirrors
            .all
            .values()
            .flat_map(|it| &it.record.members)
            .filter_map(|it| it.volume)
            .collect()
    }

    pub(in crate::state::shipping) fn faults_of_mirrors(
        &self,
    ) -> impl Iterator<Item = (MirrorId, &'static str)> {
        let all = self.shipping.mirrors.all.iter();
        let broken =
            all.filter(|(_, it)| it.record.points.iter().any(|point| self.is_broken(&it.record, point)));
        broken.map(|(&id, _)| (id, "a state lacks one of its snapshots"))
    }
}
