//! Gives the space accounts what they need of the other parts of the state.

use weir_commands::volumes::ReserveSpace;
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_core::{NodeId, VolumeId};
use weir_wire::{AdminError, refusal};

use super::ControllerState;

impl ControllerState {
    pub(super) fn measure_members(&mut self) {
        self.space.measure_members(&self.cx, &self.cell, &self.nodes, &self.volumes, &self.versions)
    }

    pub(super) fn update_admission(&mut self) {
        self.with_repairs(|repairs, env| repairs.review_wide_extents(env));
        self.space.update_admission(self.backlog(), &mut self.cx, &self.nodes, &self.volumes, &self.extents)
    }

    /// A volume that has been undeleted loses its reservation if others have taken the room. To refuse it would let its
    /// data expire. The levels must not count the reservation yet.
    pub(super) fn readmit_reservation(&mut self, id: VolumeId) {
        self.space.read_levels();
        let volume = &self.volumes[id];
        if !self.space.has_room_to_reserve(&self.volumes, volume.unused_reserved_bytes()) {
            tracing::warn!(volume = %volume.record.info.name, "undeleted without its reservation, for lack of room");
            self.volumes
                .revise(&mut self.cx, &mut self.sessions, id, |info| info.reserved_bytes = Added::default());
        }
        self.space.count_promises(&self.volumes);
    }

    pub fn reserve_space(
        &mut self,
        ReserveSpace { name, bytes, seen, .. }: ReserveSpace,
    ) -> Result<(), AdminError> {
        let gate = Gate::ALWAYS;
        self.volumes.check_seen(&seen, [&*name])?;
        let id = self.volumes.find(&name)?;
        self.space.count_promises(&self.volumes);
        self.space.read_levels();
        let (volume, size_bytes) = (&self.volumes[id], self.volumes[id].record.info.size_bytes);
        if bytes > size_bytes {
            return Err(
                refusal!(InvalidRequest, "volume '{name}' has only {}", Size(size_bytes)).volume(&name)
            );
        }
        let more_bytes = volume.lacking_raw_bytes(bytes).saturating_sub(volume.unused_reserved_bytes());
        if !self.space.has_room_to_reserve(&self.volumes, more_bytes) {
            let why = refusal!(
                NoSpace,
                "that would take {} more of raw space, which the cell lacks: see `weir status`",
                Size(more_bytes)
            );
            return Err(why.volume(&name));
        }
        self.volumes.alter_volume(&mut self.cx, &self.cell, &mut self.sessions, &name, |info| {
            info.reserved_bytes = if bytes == 0 { Added::default() } else { Added::new(gate, bytes) };
            Ok(())
        })?;
        self.space.count_promises(&self.volumes);
        self.update_admission();
        Ok(())
    }

    pub(super) fn writable_bytes(&self, copies: u8) -> u64 {
        self.writable_bytes_without(&[], copies)
    }

    /// What status offers is a promise, so it does not count on a suspect node's return.
    pub(super) fn offered_bytes(&self, copies: u8) -> u64 {
        let suspects = self.nodes.iter().filter(|(_, node)| !node.is_up() && !node.is_leaving());
        self.writable_bytes_without(&Vec::from_iter(suspects.map(|(id, _)| id)), copies)
    }

    pub(super) fn takes_no_data(&self, copies: u8) -> bool {
        self.space.has_given_up(self.cx.now, copies) || self.space.is_metadata_full
    }

    pub(super) fn writable_bytes_without(&self, suspects: &[NodeId], copies: u8) -> u64 {
        if self.takes_no_data(copies) {
            return 0;
        }
        self.space.writable_bytes(self.backlog(), &self.volumes, copies, Some((suspects, &self.extents)))
    }
}
