//! Which releases may be part of the cell, and raising its version once all of them have the next.

use weir_commands::upgrade::{ProcessReport, SwitchOn, UpgradeReport};
use weir_core::compat::{Added, VERSION};
use weir_wire::types::ProcessRole;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{RecordError, check_readable_at};

impl ControllerState {
    /// Nodes count until they are forgotten, and gateways for as long as their leases may hold.
    pub(super) fn upgrade_report(&self) -> UpgradeReport {
        let nodes =
            self.nodes.iter().filter(|(_, node)| !node.record.forgotten).map(|(_, node)| ProcessReport {
                role: ProcessRole::Node,
                name: node.name().into(),
                software: node.record.profile.software.clone(),
                is_away: !node.answers(self.cx.now),
            });
        let leased = self.sessions.values().filter(|session| !session.lease.has_run_out(self.cx.now));
        let gateways = leased.map(|session| ProcessReport {
            role: ProcessRole::Gateway,
            name: session.record.name.clone(),
            software: session.record.software.clone(),
            is_away: session.steady_for(self.cx.now).is_none(),
        });
        let own = ProcessReport::of_this_process(ProcessRole::Controller, &self.cx.config.name);
        let processes = nodes.chain(gateways).chain([own]).collect();
        let cluster_version = self.cell.version_for_commands();
        // A backup from before the switch brings back the cell's old version, but not that of the nodes' disks.
        let on_disks = self.nodes.iter().map(|(_, node)| node.disks.cluster_version).max();
        let partly_switched_to =
            on_disks.filter(|&it| it > cluster_version.get()).map(Added::always).unwrap_or_default();
        let fragile_bytes = self.rewrites.refits.degraded_bytes(&self.cell);
        UpgradeReport { cluster_version, partly_switched_to, processes, fragile_bytes }.tidied()
    }

    /// All that a leader writes to its store passes through here.
    pub fn check_storable<'a>(
        &self,
        mut changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<(), RecordError> {
        let version = self.cell.cluster_version();
        changes.try_for_each(|(key, value)| check_readable_at(version, key, value))
    }

    pub fn switch_on(&mut self, SwitchOn { version, cell }: SwitchOn) -> Result<(), AdminError> {
        match cell {
            Some(cell) => self.cell.check_answers_as(&self.cx, cell)?,
            None => self.check_stands_alone().and(self.cell.check_store(self.cx.now))?,
        }
        if version <= self.cell.cluster_version().get() {
            return Ok(());
        }
        self.upgrade_report().check_all_have(version)?;
        if version != VERSION {
            return Err(refusal!(
                NeedsUpgrade,
                "this command has version {version}: run the one that has version {VERSION}"
            ));
        }
        // Their leases have run out, but a renewal would revive them.
        let outdated = self.sessions.iter().filter(|(_, session)| session.record.software.version < version);
        let outdated: Vec<_> = outdated.map(|(&id, _)| id).collect();
        outdated.into_iter().for_each(|id| self.sessions.end_session(&mut self.cx, &mut self.volumes, id));

        tracing::info!(version, "switching a new version on");
        let was_begun = self.knows_all_names();
        self.cell.raise_version(&mut self.cx);
        if was_begun {
            self.begin_cell()?;
        }
        self.sessions.uses.raise_version(&mut self.cx, self.cell.cluster_version());
        self.rewrites.flushes.is_switched_on = true;
        self.space.set_cluster_version(self.cell.version_of_slots(&self.cx));
        Ok(())
    }
}
