//! A VM goes back and forth between two sites, while every process of both dies.

mod forty_days;
mod pair;

pub use forty_days::run_for_forty_days;
pub use pair::{EAST, Pair, State, WEST};
use rand::Rng;
use weir_core::CellId;

use crate::Shape;
use crate::backups::under_faults;
use crate::random_choices::RandomChoices;

const ROUNDS: usize = 6;

/// Every promoted group of volumes, and every drill, must be the VM's disks as they were at one instant.
pub fn run_with_mirrors(seed: u64) {
    let shape =
        |cells: usize, controllers| Shape { cells, controllers, movers: 2, ..Shape::roomy(5 * cells) };
    let (cells, controllers) = (1 + usize::from(seed % 4 == 3), 1 + 2 * (seed % 2) as usize);
    let sites =
        Pair::sites(seed, [shape(cells, controllers), shape(1 + usize::from(seed % 8 > 5), controllers)]);
    let (east, mut rng) = (&sites[EAST], sites[EAST].client.host().rng());
    let (cell, sizes) = (Some(CellId(cells as u16 - 1)), [40 << 20, (48 << 20) + 512, 1 << 31]);
    let disks = Vec::from(["a", "b"].map(|name| east.create_in(cell, name, rng.one_of(sizes), false)));
    disks.iter().for_each(|disk| east.scribble(disk, 10));
    let pair = Pair::new(sites, disks);
    let clusters = pair.sites.each_ref().map(|it| &it.cluster);
    under_faults(&clusters, pair.under_load(pair.catch_up()));
    for _ in 0..ROUNDS {
        pair.wait("writes", pair.scribble(rng.one_of([0, 3, 20])));
        if rng.random_bool(0.2) {
            pair.sites[pair.primary.get()].grow(&pair.disks[0], rng.one_of([512, 20 << 20]));
            pair.note_state();
        }
        clusters[EAST].world.run_for(Pair::RPO.mul_f64(rng.random::<f64>() / 2.0));
        match rng.random_range(0..3) {
            0 => under_faults(&clusters, pair.under_load(pair.catch_up())),
            1 => under_faults(&clusters, pair.switch_over()),
            _ => {
                let unsent = under_faults(&clusters, pair.fail_over());
                under_faults(&clusters, pair.under_load(pair.fail_back(&unsent)));
            }
        }
        pair.wait("a drill", pair.drill());
    }
    pair.wait("the last round", pair.catch_up());
    assert!(pair.wait("a drill", pair.drill()) == pair.present_state(), "the standby stays behind");
    for site in [EAST, WEST] {
        let own = || {
            pair.wait("a list", pair.snapshots(site)).into_iter().filter(|it| it.contains("@mirror-")).count()
        };
        clusters[site].wait_until("older states to go", || own() == pair.disks.len());
    }
}
