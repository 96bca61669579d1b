//! The mover, which copies snapshots to buckets and back, and to other cells and clusters. It stores nothing, so it may be killed at any time.
//!
//! It may touch controllers, gateways, buckets and the disks that are imported. It sees plain blocks and the keys of backups, but no node,
//! slot or key of a volume.
//!
//! [`leases`] asks each cell for work, and [`shipment`] does one piece of it. That [copies](copy) from a source to a sink. Each is
//! a [`volume`] or a backup in a [`vault`]. [`replica`] copies between volumes, and [`remotes`] reaches other clusters.
//! [`hydration`] supplies a volume that is in use. All share the memory of a few [`budget`]s.

mod budget;
mod cells;
mod copy;
mod gateway;
mod hydration;
mod job;
mod leases;
mod mover;
mod pace;
mod remotes;
mod replica;
pub mod section;
mod sharing;
mod shipment;
mod silence;
pub mod vault;
mod volume;

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{select, select_all};
use weir_admin::Client;
use weir_commands::health_report::{HealthReport, Monitor, RoleMetrics};
use weir_host::Host;
use weir_host::bucket::OpenBucket;

use crate::budget::Budget;
pub use crate::mover::Config;
use crate::mover::{BETWEEN_TRIES, Mover};

/// Each byte of these may be in memory three times, in its several forms.
const BYTES_FOR_SECTIONS: u64 = 256 << 20;
const BYTES_FOR_GUESTS: u64 = 48 << 20;
const BYTES_FOR_SURVEYS: u64 = 32 << 20;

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
    let (remotes, answering_cells, shipments, copied_bytes) = Default::default();
    let mover = Rc::new(Mover {
        host,
        client: client.clone(),
        remotes,
        config,
        open_bucket,
        places: Default::default(),
        for_sections: Budget::new(BYTES_FOR_SECTIONS),
        for_guests: Budget::new(BYTES_FOR_GUESTS),
        for_surveys: Budget::new(BYTES_FOR_SURVEYS),
        gateway_trouble: Default::default(),
        hydrations: Default::default(),
        answering_cells,
        shipments,
        copied_bytes,
    });
    let checked = mover.clone();
    let _checking = mover.host.spawn_scoped(async move { match gateway::keep_checking(&checked).await {} });
    let watched = mover.clone();
    monitor.attach(move || HealthReport {
        not_ready_reason: (watched.answering_cells.get() == 0)
            .then(|| "no controller takes its calls".into())
            .or_else(|| watched.gateway_trouble.borrow().clone()),
        figures: RoleMetrics::Mover {
            shipments: watched.shipments.get(),
            copied_bytes: watched.copied_bytes.get(),
        },
    });
    let growth = cells::until_one_is_added(&client, &mover.config.cluster, cells.len());
    select(select_all(cells.iter().map(|cell| Box::pin(leases::serve(&mover, cell)))), pin!(growth)).await;
}
