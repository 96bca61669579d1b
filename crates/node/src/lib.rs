//! The node: keeps pieces of extents in two capped, throttled directories. It knows nothing of volumes.
//!
//! | Module | Holds |
//! |---|---|
//! | `format` | The bytes on disk |
//! | `device` | The stand-in disks and their schedulers |
//! | `catalog` | Pieces, their space and the journal's berths. Pure |
//! | `cache` | What is promoted to flash. Pure |
//! | `store` | The I/O around those two: commit, drain, read, recovery |

pub mod cache;
mod catalog;
mod config;
mod device;
mod format;
mod heartbeat;
mod jobs;
mod load;
mod serve;
mod stamps;
mod store;

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

pub use config::{Config, StartError, check_disks};
use weir_host::Host;
use weir_host::disk::Directory;
use weir_jobs::Jobs;
use weir_wire::rpc;
use weir_wire::vitals::Monitor;

use crate::device::Devices;
use crate::format::Sizes;
use crate::heartbeat::LastBeat;
use crate::jobs::JobQueue;
use crate::store::{Directories, OpenError, Store};

/// Long enough for a heartbeat or two to report the trouble.
const RECOVERY_PAUSE: Duration = Duration::from_secs(1);

struct Node {
    host: Host,
    config: Config,
    devices: Rc<Devices>,
    /// Replaced, under a new incarnation, after a disk has failed.
    store: RefCell<Rc<Store>>,
    jobs: Jobs,
    /// Apart from the other jobs, which get less of the disks and may hold their turns for long.
    repair_queue: JobQueue,
    job_queue: JobQueue,
    last_beat: RefCell<LastBeat>,
}

impl Node {
    fn store(&self) -> Rc<Store> {
        self.store.borrow().clone()
    }
}

/// Serves until the process ends.
pub async fn run(
    host: Host,
    config: Config,
    slow: Rc<dyn Directory>,
    flash: Rc<dyn Directory>,
) -> Result<Infallible, StartError> {
    run_monitored(host, config, slow, flash, Monitor::default()).await
}

pub async fn run_monitored(
    host: Host,
    config: Config,
    slow: Rc<dyn Directory>,
    flash: Rc<dyn Directory>,
    monitor: Monitor,
) -> Result<Infallible, StartError> {
    let sizes = Sizes::of(config.shape()?)?;
    let listener = host
        .listen(&config.listen)
        .map_err(|error| StartError::Listen { address: config.listen.clone(), error })?;
    let (directories, devices) = (Directories { slow, flash }, Rc::new(Devices::new(&host, &config)));
    let store = loop {
        match Store::open(&host, sizes, &directories, devices.clone()).await {
            Ok(store) => break RefCell::new(store),
            Err(OpenError::Refused(error)) => return Err(error),
            Err(error) => tracing::error!(%error, "cannot open the store yet"),
        }
        host.sleep(RECOVERY_PAUSE).await;
    };

    let node = Rc::new(Node {
        host: host.clone(),
        config,
        devices,
        store,
        jobs: Jobs::new(&host),
        repair_queue: JobQueue::new(&host),
        job_queue: JobQueue::new(&host),
        last_beat: RefCell::default(),
    });
    let monitored = node.clone();
    monitor.attach(move || heartbeat::vitals(&monitored));
    let serving = node.clone();
    let _server =
        host.spawn_scoped(rpc::serve(host.clone(), listener, move |call, slots| serving.handle(call, slots)));
    let _heartbeat = host.spawn_scoped(heartbeat::beat_for_ever(node.clone()));
    loop {
        let store = node.store();
        tracing::info!(disk = %store.disk, incarnation = %store.incarnation, "serving");
        let _background = store.start();
        store.stopped().await;
        node.store.replace(recover(&host, &store, &directories).await);
    }
}

async fn recover(host: &Host, failed: &Store, directories: &Directories) -> Rc<Store> {
    loop {
        host.sleep(RECOVERY_PAUSE).await;
        match failed.reopen(directories).await {
            Ok(store) => return store,
            Err(error) => tracing::debug!(%error, "the disks are still failing"),
        }
    }
}
