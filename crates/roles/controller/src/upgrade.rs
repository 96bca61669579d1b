//! Which releases may be part of the cell, and raising its version once all of them have the next.

use weir_core::compat::{ClusterVersion, Software, VERSION};
use weir_wire::upgrade::{ProcessReport, ProcessRole, SwitchOn, UpgradeReport};

use crate::state::ControllerState;

const MAX_RELEASE_BYTES: usize = 64;

impl ControllerState {
    /// Since nobody who is behind gets in, all have the cell's version from when it is switched on.
    pub fn admit_software(&self, software: &Software) -> Result<(), String> {
        if software.release.len() > MAX_RELEASE_BYTES {
            return Err(format!("the name of a release has at most {MAX_RELEASE_BYTES} bytes"));
        }
        self.record.cluster_version.admit(software.version).map_err(|mismatch| mismatch.to_string())
    }

    /// Nodes count until they are forgotten, and gateways for as long as their leases may hold.
    pub fn upgrade_report(&self) -> UpgradeReport {
        let nodes =
            self.nodes.iter().filter(|(_, node)| !node.record.forgotten).map(|(_, node)| ProcessReport {
                role: ProcessRole::Node,
                name: node.name().into(),
                software: node.record.profile.software.clone(),
                is_away: !node.answers(self.now),
            });
        let leased = self.sessions.values().filter(|session| !session.lease.has_run_out(self.now));
        let gateways = leased.map(|session| ProcessReport {
            role: ProcessRole::Gateway,
            name: session.record.name.clone(),
            software: session.record.software.clone(),
            is_away: session.steady_for(self.now).is_none(),
        });
        let own = ProcessReport::of_this_process(ProcessRole::Controller, &self.config.name);
        let processes = nodes.chain(gateways).chain([own]).collect();
        UpgradeReport { cluster_version: self.record.cluster_version, processes }.tidied()
    }

    pub fn switch_on(&mut self, SwitchOn { version, cell }: SwitchOn) -> Result<(), String> {
        match cell {
            Some(cell) => self.check_answers_as(cell)?,
            None => self.check_stands_alone().and(self.stale_store().map_or(Ok(()), Err))?,
        }
        if version <= self.record.cluster_version.get() {
            return Ok(());
        }
        self.upgrade_report().check_all_have(version)?;
        assert_eq!(version, VERSION, "a controller is never two versions ahead of its cell");
        // Their leases have run out, but a renewal would revive them.
        let outdated = self.sessions.iter().filter(|(_, session)| session.record.software.version < version);
        let outdated: Vec<_> = outdated.map(|(&id, _)| id).collect();
        outdated.into_iter().for_each(|id| self.end_session(id));

        tracing::info!(version, "switching a new version on");
        self.record.cluster_version = ClusterVersion::OF_THIS_RELEASE;
        self.room.settings.cluster_version = self.record.cluster_version;
        self.save_cell();
        Ok(())
    }
}
