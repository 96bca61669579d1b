//! Backups, and the movers that make and restore them.

mod cuts;
mod damage;
mod erasure;
mod hydration;
mod imports;
mod increments;
mod keys;
mod kills;
mod pace;
mod placement;
mod proof;
mod requests;
mod schedules;
mod setbacks;
mod targets;
mod turns;

use std::time::Duration;

use bytes::Bytes;
use weir_admin::backups::Shipment;
use weir_host::bucket::OpenBucket;
use weir_sim::backups::{Disk, Made, Site};
use weir_sim::{Cluster, Machine, Shape};

const MIB: u64 = 1 << 20;

/// The disk has data in three sections, the last of which ends within a block.
fn with_disk(movers: usize) -> (Site, Disk) {
    let site = Site::new(0, Shape { movers, ..Shape::roomy(5) });
    let disk = site.create("disk", 40 * MIB + 512);
    site.scribble(&disk, 20);
    // A part of a block is merged with the rest later, after which that block counts as changed.
    [(0, 4096), (16 * MIB, 4096), (40 * MIB, 512)]
        .into_iter()
        .for_each(|(at, bytes)| write(&site, &disk, at, bytes));
    (site, disk)
}

fn back_up(site: &Site, disk: &Disk) -> Made {
    site.cluster.wait("a backup", site.back_up(disk))
}

fn start_backup(Site { cluster, client }: &Site, volume: &str) -> Shipment {
    cluster.wait("a start", client.back_up(&client.new_request(), &volume.into(), Site::TARGET)).unwrap()
}

fn write(site: &Site, disk: &Disk, offset: u64, bytes: u64) {
    let (host, data) = (site.cluster.world.host(), noise(site, bytes));
    site.cluster.wait("a write", disk.write(&host, offset..offset + bytes, data, false));
}

fn paths_with(site: &Site, part: &str) -> Vec<String> {
    site.cluster.bucket.objects().into_keys().filter(|path| path.contains(part)).collect()
}

fn stored_bytes(site: &Site) -> usize {
    site.cluster.bucket.objects().values().map(|it| it.len()).sum()
}

fn snapshots(site: &Site) -> Vec<String> {
    let listed = site.cluster.ask(&weir_commands::snapshots::ListSnapshots { volumes: Vec::new() });
    listed.unwrap().into_iter().map(|it| it.info.name).collect()
}

fn noise(site: &Site, bytes: u64) -> Bytes {
    let mut data = vec![0; bytes as usize];
    rand::RngCore::fill_bytes(&mut site.cluster.world.host().rng(), &mut data);
    data.into()
}

fn look_at(site: &Site, shipment: &Shipment) -> Shipment {
    site.cluster.wait("a look", site.client.shipment(shipment.id)).unwrap()
}

/// It must not fail.
fn is_done_within(site: &Site, shipment: &Shipment, limit: Duration) -> bool {
    let end = site.client.await_shipments(vec![shipment.clone()], &|_, _| ());
    site.cluster.world.try_block_on(limit, end).map(Result::unwrap).is_some()
}

/// Starts a further mover, which finds its own buckets at the targets' addresses.
fn start_mover(cluster: &Cluster, open_bucket: OpenBucket) {
    let (name, gateway) = (Machine::Mover(cluster.shape.movers).to_string(), Machine::Gateway(0));
    let (process, cluster) = (cluster.world.start(&name), cluster.shape.front_addresses());
    let config =
        weir_mover::Config { name, cluster, gateway: gateway.to_string(), nbd: gateway.nbd_address() };
    let running = weir_mover::run(process.host(), config, open_bucket, Default::default());
    process.spawn(async { match running.await {} });
}
