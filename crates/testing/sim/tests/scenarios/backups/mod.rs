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
mod proof;
mod requests;
mod schedules;
mod targets;

use weir_admin::backups::Shipment;
use weir_sim::Shape;
use weir_sim::backups::{Disk, Made, Site};

const MIB: u64 = 1 << 20;

/// The disk has data in three sections, the last of which ends within a block.
fn with_disk(movers: usize) -> (Site, Disk) {
    let site = Site::new(0, Shape { movers, ..Shape::roomy(5) });
    let disk = site.create("disk", 40 * MIB + 512);
    site.scribble(&disk, 20);
    (site, disk)
}

fn back_up(site: &Site, disk: &Disk) -> Made {
    site.cluster.wait("a backup", site.back_up(disk))
}

fn start_backup(Site { cluster, client }: &Site, volume: &str) -> Shipment {
    cluster.wait("a start", client.back_up(&client.new_request(), &volume.into(), Site::TARGET)).unwrap()
}

fn write(site: &Site, disk: &Disk, offset: u64, bytes: u64) {
    let (host, mut data) = (site.cluster.world.host(), vec![0; bytes as usize]);
    rand::RngCore::fill_bytes(&mut host.rng(), &mut data);
    site.cluster.wait("a write", disk.write(&host, offset..offset + bytes, data.into(), false));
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
