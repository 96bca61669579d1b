//! A cluster whose processes all run this release, before and after `weir upgrade finish`.

use weir_commands::upgrade::SwitchOn;
use weir_core::CellId;
use weir_core::compat::{ClusterVersion, VERSION};

use super::{Cluster, Shape};

impl Cluster {
    /// Starts a cluster at the last release's version, as in an upgrade from that.
    pub fn at_last_version(seed: u64, shape: Shape) -> Self {
        Self::new(seed, Shape { first_version: ClusterVersion::OF_LAST_RELEASE, ..shape })
    }

    /// Starts a cluster at the oldest version that this release runs.
    pub fn before_upgrade(seed: u64, shape: Shape) -> Self {
        Self::new(seed, Shape { first_version: ClusterVersion::default(), ..shape })
    }

    /// Does the same, but until the upgrade is finished gateways write their slots as release 0.2.0 did.
    pub fn with_old_data(seed: u64, shape: Shape) -> Self {
        Self::before_upgrade(seed, Shape { begins_with_old_data: true, ..shape })
    }

    /// Restarts the controllers as if they had been given credentials. What has been written so far has no signatures.
    pub fn begin_checking_jobs(&self) {
        self.checks_jobs.set(true);
        (0..self.shape.cells)
            .flat_map(|cell| self.shape.controllers_of(cell))
            .for_each(|it| self.restart(it));
    }

    /// Switches this release's version on. Nodes and gateways hear of it with their next heartbeats and renewals.
    pub fn finish_upgrade(&self) {
        for cell in (0..self.shape.cells).filter(|_| self.shape.cells > 1) {
            let call = SwitchOn { version: VERSION, cell: Some(CellId(cell as u16)) };
            self.ask_cell(cell, &call).expect("every process of the cell runs this release");
        }
        self.ask_front(&SwitchOn { version: VERSION, cell: None }).expect("every process runs this release");
        self.awaits_upgrade.set(false);
    }
}
