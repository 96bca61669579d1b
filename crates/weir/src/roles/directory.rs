//! `weir directory` runs a directory process. All that it has told anyone is in its store, so any signal may simply end
//! it.

use anyhow::{Context, Result};
use weir_core::Role;
use weir_directory::Config;
use weir_host::Host;
use weir_observe::Dashboard;
use weir_wire::types::ProcessRole;

use super::CommonFlags;
use super::expiries::{self, WarningTarget};
use super::spares::{Cells, Watch};
use crate::address;
use crate::store::{Location, StoreFlags};
use crate::terminal::Output;

type Controllers = Vec<String>;

#[derive(clap::Args)]
pub struct Directory {
    #[command(flatten)]
    common: CommonFlags,
    #[command(flatten)]
    store: StoreFlags,
    /// Every controller of one cell. Repeat it for each cell, in order from cell 0
    #[arg(long = "controllers", required = true, value_name = "HOST:PORT,...", value_parser = address::list)]
    cells: Vec<Controllers>,
}

impl Directory {
    pub async fn run(mut self, host: Host, output: Output) -> Result<()> {
        let location = self.store.location(Location::DIRECTORY_PREFIX.into());
        let location = location.context("a directory needs a store: give --dir or --etcd")?;
        self.common.check_exposure(&host, Role::Controller, &[])?;
        super::begin("directory", &self.common, output)?;
        if let Some(state_dir) = std::env::var_os("STATE_DIRECTORY") {
            crate::log::keep_changes_in(state_dir.as_ref(), &self.common.name);
        }
        let cells = self.cells;
        let monitor = self.common.observed(&host, "directory", Dashboard::Cells(cells.clone()))?;
        expiries::keep_reporting(&host, &self.common.name, WarningTarget::Cell(cells[0].clone()));
        expiries::keep_visiting_etcd(&host, location.etcd_members());
        let (name, etcd) = (self.common.name.clone(), location.open_to_examine(&host).await?);
        Watch {
            role: ProcessRole::Directory,
            name,
            cells: Cells::Given(cells.clone()),
            directory: Vec::new(),
            etcd,
        }
        .start(&host);
        let config = Config { advertise: self.common.advertised()?, listen: self.common.listen, cells };
        let store = location.open(&host).await?;
        match weir_directory::run_monitored(host, config, store, monitor).await? {}
    }
}
