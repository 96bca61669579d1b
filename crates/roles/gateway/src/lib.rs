//! The gateway: it speaks NBD and NVMe/TCP, and owns the volumes that are written through it. It keeps nothing durable.
//!
//! It may touch clients, threads and cells, but no slot or key. Those are the engine's.
//!
//! The main thread carries out clients' handshakes and keeps the leases. Volumes are served by further threads, the
//! shards, and each client's connection is handed to the shard that has its volume.
//!
//! | Folder | Holds |
//! |---|---|
//! | `front` | Protocols, which turn what clients send into requests on a client session |
//! | `discovery` | Finding cells, and keeping a session in each |
//! | `dispatch` | Which shard has each volume, how many shards there are, and moving volumes between them |
//! | `shard` | One thread that serves volumes |
//! | `changes` | Which blocks differ between two snapshots |
//! | `route` | Client sessions; finding or becoming each volume's owner; which connection may write |
//!
//! Each imports only those below it, and a test keeps it so.

mod changes;
mod config;
mod discovery;
mod dispatch;
mod front;
mod route;
mod shard;

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use config::{BadThreads, Cluster, Config, NvmeConfig, Threads};
use futures::future::join_all;
use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics};
use weir_host::Host;
use weir_wire::types::Counters;
use weir_wire::types::latency::Latencies;

use crate::discovery::CellLocator;
use crate::dispatch::Dispatcher;
use crate::front::Front;
use crate::front::nvme::Nvme;

/// How long a gateway that is told to stop spends on handing its volumes back.
const SHUTDOWN_GRACE: Duration = Duration::from_millis(1800);
/// A gateway that has stopped serving spends this long on telling its cells so.
const FAREWELL_WITHIN: Duration = Duration::from_millis(100);
/// Clients are served for this long after the last has been accepted. Whoever restarts the gateway may bind its sockets
/// meanwhile, so that they are not refused when they connect again.
const SOCKETS_TAKEN_WITHIN: Duration = Duration::from_millis(30);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("a gateway needs the address of a controller or a directory")]
    NoController,
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// Serves until `shutdown`, and then hands its volumes back so that nobody has to wait out its lease.
pub async fn run(host: Host, config: Config, shutdown: impl Future<Output = ()>) -> Result<(), StartError> {
    run_monitored(host, config, shutdown, Monitor::default()).await
}

pub async fn run_monitored(
    host: Host,
    config: Config,
    shutdown: impl Future<Output = ()>,
    monitor: Monitor,
) -> Result<(), StartError> {
    let (Cluster::Controllers(addresses) | Cluster::Directory(addresses)) = &config.cluster;
    if addresses.is_empty() {
        return Err(StartError::NoController);
    }
    let listen = |address: &String| {
        host.listen(address).map_err(|source| StartError::Listen { address: address.clone(), source })
    };
    let peers = listen(&config.listen)?;
    let clients = config.nbd.iter().map(listen).collect::<Result<Vec<_>, _>>()?;
    let hosts = config.nvme.as_ref().map(|nvme| listen(&nvme.listen)).transpose()?;

    let config = Arc::new(config);
    let dispatcher = Dispatcher::start(&host, config.clone()).map_err(StartError::Thread)?;
    let locator = Rc::new(CellLocator::new(&host, config, dispatcher.clone()));
    let front = Rc::new(Front::new(&host, locator.clone()));
    let nvme = locator.config.nvme.clone().map(|config| Nvme::new(&front, config));
    let monitored = locator.clone();
    monitor.attach(move || health_report(&monitored));
    let called = dispatcher.clone();
    monitor.attach_threads(move || {
        let called = called.clone();
        Box::pin(async move { drop(called.call_all(async |_| ()).await) })
    });

    let _discovery = host.spawn_scoped(locator.clone().run());
    let _peers = host.spawn_scoped(dispatch::serve_peers(dispatcher.clone(), peers));
    let _forgetting = host.spawn_scoped(dispatcher.clone().forget_unused());
    let balancing = host.spawn_scoped(dispatch::keep_balanced(dispatcher.clone()));
    let accepting: Vec<_> = clients
        .into_iter()
        .map(|listener| host.spawn_scoped(front::nbd::serve(front.clone(), listener)))
        .chain(nvme.clone().zip(hosts).map(|(nvme, listener)| host.spawn_scoped(nvme.serve(listener))))
        .collect();
    shutdown.await;

    drop(balancing);
    let leave = async {
        dispatcher.prepare_to_leave().await;
        drop(accepting);
        if let Some(nvme) = &nvme {
            nvme.announce_leaving().await;
        }
        host.sleep(SOCKETS_TAKEN_WITHIN).await;
        tracing::info!("disconnecting clients, and handing volumes back");
        dispatcher.leave().await;
    };
    let _ = host.timeout(SHUTDOWN_GRACE, leave).await;
    let farewells = Vec::from_iter(locator.cells().iter().map(|cell| cell.farewell()));
    locator.leave();
    dispatcher.stop().await;
    let _ = host.timeout(FAREWELL_WITHIN, join_all(farewells)).await;
    Ok(())
}

/// Reports the gateway as ready if it has any lease. One cell that is down must not take a gateway away from the
/// volumes of all the others.
fn health_report(locator: &CellLocator) -> HealthReport {
    let (cells, mut counted, mut timed) = (locator.cells(), Counters::default(), Latencies::default());
    for (counters, latencies) in cells.iter().map(|cell| cell.shared.totals()) {
        (counted, timed) = (counted.plus(counters), timed.plus(&latencies));
    }
    let has_lease = cells.iter().any(|cell| cell.has_lease());
    let not_ready_reason = (!has_lease).then(|| match locator.last_error() {
        Some(error) => format!("it has no lease from a controller: {error}"),
        None => "it has no lease from a controller".into(),
    });
    HealthReport {
        not_ready_reason,
        figures: RoleMetrics::Gateway {
            counted,
            timed: Box::new(timed),
            threads: locator.dispatcher.threads() as u32,
            cells: locator.controllers_of_joined_cells(),
        },
    }
}
