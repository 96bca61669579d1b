//! `weir node`. Everything that it has acknowledged is on disk, so any signal may simply end it.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use weir_core::Role;
use weir_core::size::{Size, usual_spindles};
use weir_device::{LocalDisks, StandInModel};
use weir_host::Host;
use weir_linux::IoEngine;
use weir_node::Config;
use weir_observe::Dashboard;

use super::{CommonFlags, LabelFlags};
use crate::files;
use crate::terminal::Output;

#[derive(clap::Args)]
#[group(id = "role", args = ["dir"])]
pub struct Node {
    #[command(flatten)]
    common: CommonFlags,
    /// Every controller of the cell
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    controllers: Vec<String>,
    #[command(flatten)]
    place: LabelFlags,
    /// Holds slow/ and flash/, and in them all that the node stores
    #[arg(long)]
    dir: PathBuf,
    /// The cap of slow/
    #[arg(long, value_name = "SIZE")]
    capacity: Size,
    /// The cap of flash/
    #[arg(long, value_name = "SIZE")]
    flash: Size,
    /// How many disks the slow tier has [default: one for each 4TB]
    #[arg(long)]
    spindles: Option<u32>,
    /// Requests a second that the flash can take
    #[arg(long, default_value_t = 80_000)]
    flash_iops: u64,
    /// Bytes a second that the flash can take
    #[arg(long, default_value = "500MB", value_name = "SIZE")]
    flash_bandwidth: Size,
    /// Make the directories as slow as the disks that they stand in for
    #[arg(long)]
    throttle: bool,
}

impl Node {
    pub async fn run(self, host: Host, output: Output) -> Result<()> {
        self.common.check_exposure(&host, Role::Node, &[])?;
        super::begin("node", &self.common, output)?;
        let monitor = self.common.observed(&host, "node", Dashboard::None)?;
        let directory = std::path::absolute(&self.dir)?;
        let _claim = claim(&directory)?;
        let disks = LocalDisks {
            capacity_bytes: self.capacity.0,
            spindles: self.spindles.unwrap_or(usual_spindles(self.capacity.0)),
            flash_bytes: self.flash.0,
        };
        weir_node::check_disks(disks.capacity_bytes, disks.flash_bytes, disks.spindles)?;
        ensure!(
            self.flash_iops > 0 && self.flash_bandwidth.0 > 0,
            "flash needs a request rate and a bandwidth above zero"
        );
        let flash_model =
            StandInModel::Flash { iops: self.flash_iops, bytes_per_second: self.flash_bandwidth.0 };
        let config = Config {
            advertise: self.common.advertised()?,
            name: self.common.name,
            listen: self.common.listen,
            labels: self.place.labels(),
            controllers: self.controllers,
            disks: disks.files_in(&format!("{}/", directory.display()), self.throttle.then_some(flash_model)),
            format_foreign: true,
        };
        match weir_node::run_monitored(host, config, weir_linux::devices(IoEngine::Auto), monitor).await? {}
    }
}

/// Two nodes on one directory would overwrite each other's pieces.
fn claim(directory: &Path) -> Result<File> {
    files::create_directory(directory)?;
    let handle = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another node is using {}", directory.display()),
        locked => locked.map(|()| handle).with_context(|| format!("cannot lock {}", directory.display())),
    }
}
