//! Prints the tables in `journal/late-nodes.md`: what a hot volume feels of each kind of late node, in simulated time.
//!
//!     cargo run --release -p weir-sim --example late_nodes -- [SEED [KIND]]

use std::time::Duration;

use weir_sim::{LateFigures, LateTrial, Lateness};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MILLISECOND: Duration = Duration::from_millis(1);
/// The figures are for so many seconds, one stretch after another from the fault on.
const STRETCHES: [u64; 3] = [2, 2, 8];

fn main() {
    let pauses =
        |stopped, period| Lateness::Pauses { stopped: MILLISECOND * stopped, period: MILLISECOND * period };
    let (one, all) = (2..3, 0..16);
    let kinds = [
        ("none", 0..0, pauses(0, 0)),
        ("one-45-in-50", one.clone(), pauses(45, 50)),
        ("one-20-in-200", one.clone(), pauses(20, 200)),
        ("two-45-in-50", 2..4, pauses(45, 50)),
        ("one-disks-20", one.clone(), Lateness::SlowDisks(20 * MILLISECOND)),
        ("one-disks-3", one.clone(), Lateness::SlowDisks(3 * MILLISECOND)),
        ("one-link", one, Lateness::SlowLink { bytes_per_second: 2 << 20 }),
        ("all-30-in-5000", all.clone(), pauses(30, 5000)),
        ("all-5-in-100", all.clone(), pauses(5, 100)),
        ("all-disks-1", all, Lateness::SlowDisks(MILLISECOND)),
    ];
    let mut arguments = std::env::args().skip(1);
    let seed = arguments.next().map_or(1, |seed| seed.parse().expect("a number"));
    let wanted = arguments.next().unwrap_or_default();
    println!(
        "For each of {STRETCHES:?} s: % of reads and of writes over 10 ms, longest ms, extents/s, decodes/s"
    );
    std::thread::scope(|scope| {
        let kinds = kinds.into_iter().filter(|(name, ..)| name.contains(&wanted));
        let rows = Vec::from_iter(
            kinds.map(|(name, nodes, lateness)| (name, scope.spawn(move || row(seed, nodes, lateness)))),
        );
        for (name, row) in rows {
            println!("{name:15}{}", row.join().expect("the trial ends"));
        }
    });
}

fn row(seed: u64, nodes: std::ops::Range<usize>, lateness: Lateness) -> String {
    let trial = LateTrial::new(seed, 1);
    trial.load(Duration::from_secs(5));
    let _pauses = Vec::from_iter(nodes.map(|node| trial.make_late(node, lateness)));
    let mut before = trial.cluster.status().counters;
    let figures = STRETCHES.map(|seconds| {
        let LateFigures { reads, writes, .. } = trial.load(Duration::from_secs(seconds));
        let now = trial.cluster.status().counters;
        let counted = now.since(std::mem::replace(&mut before, now));
        format!(
            " | {:6.2} {:6.2} {:5} {:3} {:4}",
            reads.slow_percent(),
            writes.slow_percent(),
            reads.longest.max(writes.longest).as_millis(),
            counted.extents_opened / seconds,
            counted.decoded_reads / seconds,
        )
    });
    figures.concat()
}
