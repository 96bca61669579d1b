//! `weir node` runs a storage node. Everything that it has acknowledged is on disk, so any signal may simply end it.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use weir_core::Role;
use weir_core::size::{Size, usual_spindles};
use weir_device::{DeviceConfig, LocalDisks, StandInModel, Tier};
use weir_host::Host;
use weir_linux::IoEngine;
use weir_node::Config;
use weir_observe::Dashboard;
use weir_wire::types::ProcessRole;

use super::expiries::{self, WarningTarget};
use super::spares::{Cells, Watch};
use super::{CommonFlags, LabelFlags};
use crate::terminal::Output;
use crate::{address, files, signals};

#[derive(clap::Args)]
#[group(id = "role", args = ["controllers"])]
pub struct Node {
    #[command(flatten)]
    common: CommonFlags,
    /// Every controller of the cell
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = address::to_connect_to)]
    controllers: Vec<String>,
    #[command(flatten)]
    place: LabelFlags,

    /// Each spindle: a block device, a file or a mount point. With =SIZE, a file that is missing is created
    #[arg(
        long,
        required_unless_present = "dir",
        requires = "flash_disk",
        value_delimiter = ',',
        value_name = "PATH[=SIZE],..."
    )]
    slow_disk: Vec<DiskFlag>,
    /// Each flash device, likewise
    #[arg(long, value_delimiter = ',', value_name = "PATH[=SIZE],...")]
    flash_disk: Vec<DiskFlag>,
    // It saves erasing a used disk by hand, a gain that has not been measured. It is off because a wrong path would
    // then destroy somebody's data. Turn it on for the first start of a node with such disks. See
    // journal/bugs/two-paths.md.
    /// When joining with none of its own disks, erase those that hold something else too
    #[arg(long)]
    overwrite: bool,
    // It gains a way around a kernel whose io_uring is allowed but faulty. The pool has not been measured against the
    // ring. It is off because the ring submits a turn's requests in one system call, and a kernel that refuses it
    // gets the pool anyway. Turn it on if the ring is suspected. See journal/direct-io.md.
    /// Use a pool of threads for the disks, even if the kernel allows io_uring
    #[arg(long, env = "WEIR_NO_IO_URING", value_parser = clap::builder::FalseyValueParser::new())]
    no_io_uring: bool,
    /// The most threads that serve connections and their reads when the node's own is short of time [default: three quarters of the cores, up to 12]
    #[arg(long, env = "WEIR_IO_THREADS", value_name = "N")]
    io_threads: Option<usize>,

    /// In place of disks: keep everything in files, in slow/ and flash/ under this directory
    #[arg(long, help_heading = STAND_INS, requires_all = ["capacity", "flash"], conflicts_with_all = ["slow_disk", "flash_disk"])]
    dir: Option<PathBuf>,
    /// The cap of slow/
    #[arg(long, help_heading = STAND_INS, requires = "dir", value_name = "SIZE")]
    capacity: Option<Size>,
    /// The cap of flash/
    #[arg(long, help_heading = STAND_INS, requires = "dir", value_name = "SIZE")]
    flash: Option<Size>,
    /// How many files slow/ has [default: one for each 4TB]
    #[arg(long, help_heading = STAND_INS, requires = "dir")]
    spindles: Option<u32>,
    // It makes files behave like spindles and flash, so that a trial shows what those would. It gains no speed, and
    // its likeness to real spindles has not been measured. It is off because it would only slow real disks. Turn it
    // on for trials on files. See journal/device-scheduler.md.
    /// Make the disks as slow as the spindles and the flash that they stand in for
    #[arg(long, help_heading = STAND_INS)]
    throttle: bool,
    /// Requests a second that throttled flash can take
    #[arg(long, help_heading = STAND_INS, default_value = "80000")]
    flash_iops: NonZeroU64,
    /// Bytes a second that throttled flash can take
    #[arg(long, help_heading = STAND_INS, default_value = "500MB", value_name = "SIZE")]
    flash_bandwidth: Size,
}

/// The node's own thread cannot keep more busy.
const USUAL_MAX_IO_THREADS: usize = 12;
const STAND_INS: &str = "Stand-in disks";

#[derive(Clone)]
struct DiskFlag {
    path: String,
    file_bytes: Option<u64>,
}

impl FromStr for DiskFlag {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, size) = text.rsplit_once('=').map_or((text, None), |(path, size)| (path, Some(size)));
        let file_bytes = size.map(str::parse::<Size>).transpose()?.map(|size| size.0);
        Ok(Self { path: std::path::absolute(path)?.display().to_string(), file_bytes })
    }
}

impl Node {
    pub async fn run(mut self, host: Host, output: Output) -> Result<()> {
        self.common.check_exposure(&host, Role::Node, &[])?;
        let disks = self.disks()?;
        super::begin("node", &self.common, output)?;
        signals::exit_on_stop_request()?;
        let monitor = self.common.observed(&host, "node", Dashboard::None)?;
        expiries::keep_reporting(&host, &self.common.name, WarningTarget::Cell(self.controllers.clone()));
        let (name, cells) = (self.common.name.clone(), Cells::Given(vec![self.controllers.clone()]));
        Watch { role: ProcessRole::Node, name, cells, directory: Vec::new(), etcd: None }.start(&host);
        let _claim = self.dir.as_deref().map(claim).transpose()?;
        let io_threads = self.io_threads.unwrap_or((host.cores() * 3 / 4).min(USUAL_MAX_IO_THREADS));
        let config = Config {
            advertise: self.common.advertised()?,
            name: self.common.name,
            listen: self.common.listen,
            labels: self.place.labels(),
            controllers: self.controllers,
            disks,
            connection_threads: io_threads,
            // The files in its own directory are the node's, however they have been damaged.
            format_foreign: self.overwrite || self.dir.is_some(),
        };
        let engine = if self.no_io_uring { IoEngine::ThreadPool } else { IoEngine::Uring };
        let devices = weir_linux::devices(engine);
        match weir_node::run_monitored(host, config, devices, monitor).await? {}
    }

    fn disks(&self) -> Result<Vec<DeviceConfig>> {
        ensure!(self.flash_bandwidth.0 > 0, "flash needs a bandwidth above zero");
        let flash_model =
            StandInModel::Flash { iops: self.flash_iops.get(), bytes_per_second: self.flash_bandwidth.0 };
        if let (Some(directory), Some(Size(capacity_bytes)), Some(Size(flash_bytes))) =
            (&self.dir, self.capacity, self.flash)
        {
            let spindles = self.spindles.unwrap_or(usual_spindles(capacity_bytes));
            weir_node::check_disks(capacity_bytes, flash_bytes, spindles)?;
            let directory = format!("{}/", std::path::absolute(directory)?.display());
            let disks = LocalDisks { capacity_bytes, spindles, flash_bytes };
            return Ok(disks.files_in(&directory, self.throttle.then_some(flash_model)));
        }
        let (mut disks, mut paths) = (Vec::new(), BTreeSet::new());
        for (flags, tier, model) in [
            (&self.slow_disk, Tier::Slow, StandInModel::Spindle),
            (&self.flash_disk, Tier::Flash, flash_model),
        ] {
            for DiskFlag { path, file_bytes } in flags.iter().cloned() {
                ensure!(paths.insert(path.clone()), "{path} is given twice");
                disks.push(DeviceConfig { path, tier, file_bytes, stand_in: self.throttle.then_some(model) });
            }
        }
        Ok(disks)
    }
}

/// Locks the directory, since two nodes on one directory would each take some of its files.
fn claim(directory: &Path) -> Result<File> {
    files::create_directory(&std::path::absolute(directory)?)?;
    let handle = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another node is using {}", directory.display()),
        locked => locked.map(|()| handle).with_context(|| format!("cannot lock {}", directory.display())),
    }
}
