//! Moves between cells.

mod contents;
mod deletions;
mod drains;
mod faults;
mod handover;
mod identity;
mod movers;
mod room;
mod soundness;

use weir_core::CellId;
use weir_sim::Shape;
use weir_sim::backups::{Disk, Site};

const MIB: u64 = 1 << 20;
const FIRST: CellId = CellId(0);
const SECOND_CELL: CellId = CellId(1);

fn two_cells() -> Site {
    Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) })
}

/// It is in the first cell, and has no client.
fn written(site: &Site, name: &str) -> Disk {
    let disk = site.create_in(Some(FIRST), name, 40 * MIB + 512, false);
    write(site, &disk);
    disk
}

fn write(site: &Site, disk: &Disk) {
    site.scribble(disk, 8);
    disk.disconnect();
    site.cluster.world.run_for(crate::SECOND);
}

fn fill(site: &Site, disk: &Disk, mebibytes: u64) {
    let host = site.client.host();
    for at in (0..4 * mebibytes).map(|nth| nth * MIB / 4) {
        let mut data = vec![0; MIB as usize / 4];
        rand::RngCore::fill_bytes(&mut host.rng(), &mut data);
        site.cluster.wait("a write", disk.write(host, at..at + MIB / 4, data.into(), false));
    }
    disk.disconnect();
}

fn set_policy(site: &Site, name: &str, copies: u8, stripe: &str) {
    let volume = name.into();
    let change = site.client.change_policy(&volume, Some(copies), Some(stripe), Some(&|_| ()));
    site.cluster.wait("a policy", change).unwrap();
}

fn move_to(site: &Site, name: &str, to: CellId) {
    site.cluster.wait("a move", site.move_to(name, to));
}

fn start(site: &Site, name: &str) -> weir_admin::moves::Move {
    site.cluster.wait("an order", site.client.move_volume(&name.into(), SECOND_CELL)).unwrap().unwrap()
}

fn describe(site: &Site, name: &str) -> weir_admin::volumes::Volume {
    site.cluster.wait("a report", site.surely(async |_| site.client.volume(&name.into()).await)).unwrap()
}
