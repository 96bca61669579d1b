//! Mirrors between two clusters.

mod contents;
mod kills;
mod limits;
mod parts;
mod slow_links;
mod soundness;

use weir_commands::mirrors::MirrorChange;
use weir_sim::Shape;
use weir_sim::backups::Disk;
use weir_sim::mirrors::{EAST, Pair};
use weir_wire::ErrorCode;

const MIB: u64 = 1 << 20;

fn shape() -> Shape {
    Shape { movers: 1, ..Shape::roomy(5) }
}

/// It has two disks, of which one ends within a block. Their first copy is under way.
fn new_pair() -> Pair {
    let sites = Pair::sites(0, [shape(), shape()]);
    let disks = vec![sites[EAST].create("a", 40 * MIB + 512), sites[EAST].create("b", 8 * MIB)];
    disks.iter().for_each(|disk| sites[EAST].scribble(disk, 10));
    Pair::new(sites, disks)
}

fn mirrored() -> Pair {
    let pair = new_pair();
    pair.wait("the first copy", pair.catch_up());
    pair
}

fn write(pair: &Pair, disk: &Disk, offset: u64, bytes: u64) {
    let (host, mut data) = (pair.host(pair.primary.get()), vec![0; bytes as usize]);
    rand::RngCore::fill_bytes(&mut host.rng(), &mut data);
    pair.wait("a write", disk.write(host, offset..offset + bytes, data.into(), false));
    pair.note_state();
}

#[track_caller]
fn check_is_exact(pair: &Pair) {
    pair.wait("a round", pair.catch_up());
    assert!(pair.wait("a drill", pair.drill()) == pair.present_state(), "the standby differs");
}

fn shipped_bytes(pair: &Pair) -> u64 {
    pair.wait("a report", pair.report(pair.standby())).volumes.iter().map(|it| it.shipped_bytes).sum()
}

/// Gives the command once.
fn try_change(pair: &Pair, site: usize, change: MirrorChange) -> Result<(), ErrorCode> {
    let client = &pair.sites[site].client;
    pair.wait("a command", client.changing(client.change_mirror(pair.id, change, None)))
        .map_err(|why| why.code)
}
