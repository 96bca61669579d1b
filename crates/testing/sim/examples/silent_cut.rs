//! Prints the rows of `journal/silent-cut.md`: what a quarter of the main job feels when a largest node is cut off in silence.
//!
//! The network and the metadata store are as slow as between virtual machines, and five nodes keep pausing.
//! With 750 volumes it takes 24 GiB.
//!
//!     cargo run --release -p weir-sim --example silent_cut -- [SEED [VOLUMES]]

use std::time::Duration;

use weir_sim::{LateFigures, LateTrial, Lateness};
use weir_world::Latency;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MILLISECOND: Duration = Duration::from_millis(1);

fn main() {
    let mut arguments = std::env::args().skip(1).map(|word| word.parse::<u32>().expect("a number"));
    let (seed, volumes) = (arguments.next().unwrap_or(1), arguments.next().unwrap_or(750));
    let trial = LateTrial::with_long_tail(seed.into(), 15, volumes);
    let latency = Latency::between(MILLISECOND / 2, 2 * MILLISECOND);
    trial.cluster.world.adjust(|conditions| conditions.network_latency = latency);
    trial.cluster.stores[0].set_faults(|faults| faults.delay = 35 * MILLISECOND);
    let pauses = Lateness::Pauses { stopped: 12 * MILLISECOND, period: 80 * MILLISECOND };
    let _pauses = [6, 7, 8, 10, 11].map(|node| trial.make_late(node, pauses));
    println!(
        "Before the cut, and for 2 s after: % of reads and of writes over 10 ms, and the longest write in ms"
    );
    trial.load(Duration::from_secs(10));
    for node in 0..5 {
        trial.load(Duration::from_secs(2));
        let figures = trial.cut_off(node).map(|LateFigures { reads, writes, .. }| {
            format!(
                " | {:6.2} {:6.2} {:5}",
                reads.slow_percent(),
                writes.slow_percent(),
                writes.longest.as_millis()
            )
        });
        println!("n{node}{}", figures.concat());
    }
}
