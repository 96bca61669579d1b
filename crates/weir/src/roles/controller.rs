//! `weir controller` runs a controller. All that it has told anyone is in its store, so any signal may simply end it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use weir_controller::{Config, FailureDomain, Memory, Secrets};
use weir_core::{AfterBlackout, CellId, Role};
use weir_host::Host;
use weir_observe::Dashboard;
use weir_wire::types::ProcessRole;

use super::expiries::{self, WarningTarget};
use super::spares::{Cells, Watch};
use super::state_directory::memory_in;
use super::{CommonFlags, CredentialPaths};
use crate::signals;
use crate::store::{Location, StoreFlags};
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Controller {
    #[command(flatten)]
    common: CommonFlags,
    #[command(flatten)]
    store: StoreFlags,
    /// Which cell this is, from 0, in a cluster that has a directory
    #[arg(long, value_name = "NUMBER")]
    cell: Option<u16>,
    // It keeps blank nodes from making a new cell of an erased store, which would turn the former cell's nodes away. Without
    // credentials it is off, because no place is known that outlives the store and belongs to this cluster alone. Turn it
    // on for any cell whose data matters, as the package and `weir up` do. See journal/bugs/erased-store-denies-hosts.md.
    /// Where to remember which store has the cell's volumes and how far it has come, so that an erased or older one is never believed. Keep it apart from the store
    /// [default: where revocations are kept. Without credentials, nothing is remembered]
    #[arg(long, env = "STATE_DIRECTORY", value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// How long a node may be away before its pieces are rebuilt [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse)]
    rebuild_after: Option<Duration>,
    // With go-on, a blackout from which a node does not return needs no operator. It is off because the cell then serves older
    // bytes if the disks of two other nodes have gone back too. Turn it on where disks are never put back from images, and nobody is
    // on call. See journal/cold-starts.md.
    /// Whether to wait for `weir go-on` if a node that may know of later writes is still away after a blackout
    #[arg(long, env = "WEIR_AFTER_BLACKOUT", default_value = "wait", value_name = "wait|go-on")]
    after_blackout: AfterBlackout,
    /// How long data stays replicated after its last write [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse)]
    encode_after: Option<Duration>,
    /// How long a deleted volume can be brought back, and takes its space. The last one given counts [default: 1d]
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse, overrides_with = "keep_deleted")]
    keep_deleted: Option<Duration>,
    /// What no two pieces of an extent may share. The cell records it, and keeps a wider one that it has
    /// [default: what the cell has. In a new cell it is machine, and a node with no --machine is one by itself]
    #[arg(long, value_name = "node|machine|rack")]
    failure_domain: Option<FailureDomain>,
    // It lets pieces share a rack or a machine again, a gain in usable nodes that has not been measured. It is off
    // because a controller with a forgotten flag once lowered the level in silence. Turn it on only for the start
    // that is meant to lower it. See journal/bugs/forgotten-failure-domain.md.
    /// Give the cell this --failure-domain although it has a wider one. Take the flag away again afterwards
    #[arg(long, requires = "failure_domain")]
    lower_failure_domain: bool,
}

impl Controller {
    pub async fn run(mut self, host: Host, paths: Option<CredentialPaths>, output: Output) -> Result<()> {
        let cell = CellId(self.cell.unwrap_or(0));
        let location = self.store.location(Location::prefix_of(cell));
        let location = location.context("a controller needs a store: give --dir or --etcd")?;
        self.common.check_exposure(&host, Role::Controller, &[])?;
        super::begin("controller", &self.common, output)?;
        signals::exit_on_stop_request()?;
        let monitor =
            self.common.observed(&host, "controller", Dashboard::OwnCell(self.common.advertised()?))?;
        let audience = WarningTarget::OwnCell(monitor.clone(), self.common.advertised()?);
        expiries::keep_reporting(&host, &self.common.name, audience);
        expiries::keep_visiting_etcd(&host, location.etcd_members());
        let (name, cells) = (self.common.name.clone(), Cells::Own(self.common.advertised()?));
        let etcd = location.open_to_examine(&host).await?;
        Watch { role: ProcessRole::Controller, name, cells, directory: Vec::new(), etcd }.start(&host);
        let usual = Config::new(&self.common.name, &self.common.listen);
        let config = Config {
            advertise: self.common.advertised()?,
            rebuild_after: self.rebuild_after.unwrap_or(usual.rebuild_after),
            after_blackout: self.after_blackout,
            encode_after: self.encode_after.unwrap_or(usual.encode_after),
            keep_deleted: self.keep_deleted.unwrap_or(usual.keep_deleted),
            failure_domain: self.failure_domain,
            may_lower_failure_domain: self.lower_failure_domain,
            cell,
            has_directory: self.cell.is_some(),
            checks_jobs: host.tls().is_some(),
            ..usual
        };
        let store = location.open(&host).await?;
        let root_keys = super::root_keys::start(&host, paths.as_ref(), cell)?;
        let kept_in = paths.map(|paths| paths.kept_in);
        let seal = super::kept_secrets::start(&host, store.clone(), kept_in.clone(), cell)?;
        let state_dir = self.state_dir.or(kept_in);
        let memory = state_dir
            .as_ref()
            .map_or(Ok(Memory::passing()), |directory| memory_in(&host, directory, cell))?;
        state_dir.iter().for_each(|directory| crate::log::keep_changes_in(directory, &self.common.name));
        match weir_controller::run_monitored(
            host,
            config,
            store,
            Secrets { seal, root_keys },
            memory,
            monitor,
        )
        .await? {}
    }
}
