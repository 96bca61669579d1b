//! The gateway: it speaks NBD, and owns the volumes that are attached through it. It keeps nothing durable.
//!
//! | Folder | Holds |
//! |---|---|
//! | `front` | Protocols, which turn what clients send into requests on a session |
//! | `discovery` | Finding cells, and keeping a session in each |
//! | `route` | Sessions, each volume's owner, and which connection may write |
//! | `volume` | One owned volume, which puts the parts below together: recovery, requests and writes |
//! | `gc` | Cleaning and checkpoints |
//! | `read` | Reading blocks, and reading ahead |
//! | `map` | Where each block lives |
//! | `log` | Records, getting them onto every copy, and ending a log that was left open |
//! | `fetch` | Reading slots from the nearest piece, or around it |
//! | `extents` | A volume's extents, and opening and sealing them |
//! | `ownership` | One volume's epoch, phase and limits |
//! | `scheduler` | When background work may run |
//! | `cell` | The client of one cell: the lease, and each node's health |
//!
//! Each imports only those below it, and a test keeps it so.

mod blocks;
mod caller;
mod cell;
mod discovery;
mod error;
mod extents;
mod fetch;
mod front;
mod gc;
mod housekeeping;
mod log;
mod map;
mod ownership;
mod packed;
mod read;
mod route;
mod scheduler;
mod single_flight;
mod volume;
mod wait_queue;
mod wakeup;

use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

pub use extents::Location;
use futures::future::join_all;
pub use log::{Record, end as log_end};
pub use map::{BlockMap, Root, Summary, page as map_page};
use weir_core::Labels;
use weir_host::Host;
use weir_wire::latency::Latencies;
use weir_wire::status::Counters;
use weir_wire::vitals::{Figures, Monitor, Vitals};

use crate::discovery::CellLocator;
use crate::front::Front;
use crate::route::Routes;
use crate::volume::Resources;

/// How long a gateway that is told to stop spends on handing its volumes back.
const FAREWELL: Duration = Duration::from_millis(1800);

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// TCP addresses and Unix socket paths for clients.
    pub nbd: Vec<String>,
    /// For other gateways.
    pub listen: String,
    pub advertise: String,
    pub cluster: Cluster,
    pub labels: Labels,
    /// For the pages of all block maps together.
    pub map_cache_bytes: u64,
}

impl Config {
    /// The address that the URIs of attachments name: the first for TCP, or else a Unix socket. A gateway that listens
    /// on all interfaces is reached under the name that it advertises.
    fn client_address(&self) -> String {
        let tcp = self.nbd.iter().find(|address| !address.contains('/'));
        let address = tcp.or(self.nbd.first()).cloned().unwrap_or_default();
        match (address.parse::<SocketAddr>(), self.advertise.rsplit_once(':')) {
            (Ok(any), Some((host, _))) if any.ip().is_unspecified() => format!("{host}:{}", any.port()),
            _ => address,
        }
    }
}

/// The addresses through which a gateway finds everything else.
#[derive(Clone, Debug)]
pub enum Cluster {
    /// Of the only cell.
    Controllers(Vec<String>),
    /// Of several cells.
    Directory(Vec<String>),
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("a gateway needs the address of a controller or a directory")]
    NoController,
}

/// What all of a gateway's volumes share.
struct Shared {
    host: Host,
    config: Config,
    resources: Resources,
}

struct Gateway {
    shared: Rc<Shared>,
    locator: CellLocator,
    routes: Routes,
}

impl Gateway {
    /// One cell that is down must not take a gateway away from the volumes of all the others.
    fn vitals(&self) -> Vitals {
        let cells = self.locator.cells();
        let has_lease = cells.iter().any(|cell| cell.leased_session().is_some());
        let counted = cells.iter().fold(Counters::default(), |sum, cell| sum.plus(*cell.counters.borrow()));
        let timed = cells.iter().fold(Latencies::default(), |sum, cell| sum.plus(&cell.latency.latencies()));
        let hindrance = (!has_lease).then(|| "it has no lease from a controller".into());
        Vitals { hindrance, figures: Figures::Gateway(counted, Box::new(timed)) }
    }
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

    let shared = Rc::new(Shared {
        host: host.clone(),
        resources: Resources::new(&host, config.map_cache_bytes),
        config,
    });
    let locator = CellLocator::new(&host, &shared.config.cluster);
    let gateway = Rc::new(Gateway { shared, locator, routes: Routes::default() });
    let front = Rc::new(Front::new(gateway.clone()));

    let monitored = gateway.clone();
    monitor.attach(move || monitored.vitals());

    let discoverer = gateway.clone();
    let _discovery = host.spawn_scoped(async move { discoverer.locator.discover(&discoverer).await });
    let _housekeeping = host.spawn_scoped(housekeeping::keep_house(gateway.clone()));
    let _peers = host.spawn_scoped(route::serve_peers(gateway.clone(), peers));
    let accepting: Vec<_> = clients
        .into_iter()
        .map(|listener| host.spawn_scoped(front::nbd::serve(front.clone(), listener)))
        .collect();
    shutdown.await;

    drop(accepting);
    let _ = host.timeout(FAREWELL, join_all(gateway.routes.all().iter().map(|route| route.leave()))).await;
    gateway.locator.leave();
    Ok(())
}
