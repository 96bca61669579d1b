//! The mover, which copies snapshots to buckets and back, and to other cells and clusters. It stores nothing, so it may be killed at any time.
//!
//! It may touch controllers, gateways, buckets and the disks that are imported. It sees plain blocks and the keys of backups, but no node,
//! slot or key of a volume.
//!
//! [`leases`] asks each cell for work, and [`shipment`] does one piece of it. That [copies](copy) from a source to a sink. Each is
//! a [`volume`] or a backup in a [`vault`]. [`replica`] copies between volumes, and [`remotes`] reaches other clusters.
//! [`hydration`] supplies a volume that is in use.

mod cells;
mod copy;
mod hydration;
mod leases;
mod mover;
mod pace;
mod remotes;
mod replica;
pub mod section;
mod shipment;
pub mod vault;
mod volume;

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{select, select_all};
use tokio::sync::Semaphore;
use weir_admin::Client;
use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics};
use weir_host::Host;
use weir_host::bucket::OpenBucket;

pub use crate::mover::Config;
use crate::mover::{BETWEEN_TRIES, Mover};

/// All shipments together have this many sections in memory, each at most three times.
const SECTIONS_IN_MEMORY: usize = 16;
/// The other hydrations only fetch what guests wait for, so that some volumes are whole soon.
const HYDRATIONS_AT_ONCE: usize = 4;

/// It stores nothing, so it simply begins again when a cell has been added.
pub async fn run(host: Host, config: Config, open_bucket: OpenBucket, monitor: Monitor) -> Infallible {
    loop {
        serve_known_cells(host.clone(), config.clone(), open_bucket.clone(), &monitor).await;
        tracing::info!("a cell has been added");
    }
}

async fn serve_known_cells(host: Host, config: Config, open_bucket: OpenBucket, monitor: &Monitor) {
    let client = Rc::new(Client::at(&host, &config.cluster));
    let cells = loop {
        match client.cells().await {
            Ok(cells) => break cells,
            Err(why) => tracing::warn!(%why, "waiting for the cluster"),
        }
        host.sleep(BETWEEN_TRIES).await;
    };
    let (sections, (remotes, answering_cells, shipments, copied_bytes)) =
        (Semaphore::new(SECTIONS_IN_MEMORY), Default::default());
    let mover = Rc::new(Mover {
        host,
        client: client.clone(),
        remotes,
        config,
        open_bucket,
        places: Default::default(),
        sections,
        hydrations: Semaphore::new(HYDRATIONS_AT_ONCE),
        answering_cells,
        shipments,
        copied_bytes,
    });
    let watched = mover.clone();
    monitor.attach(move || HealthReport {
        not_ready_reason: (watched.answering_cells.get() == 0)
            .then(|| "no controller takes its calls".into()),
        figures: RoleMetrics::Mover {
            shipments: watched.shipments.get(),
            copied_bytes: watched.copied_bytes.get(),
        },
    });
    let growth = cells::until_one_is_added(&client, &mover.config.cluster, cells.len());
    select(select_all(cells.iter().map(|cell| Box::pin(leases::serve(&mover, cell)))), pin!(growth)).await;
}
