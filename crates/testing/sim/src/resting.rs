//! One seed of a cell with small tables and many volumes, each of which rests between small writes. Each rest seals an
//! extent, so the tables would fill long before the disks. New blocks may be refused, but no overwrite and no trim.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::spindle::entries_on_equal_spindles;

use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine, Outcome, Shape};

/// For its size, a spindle of 96 MiB has the smallest table of all that are small enough to simulate.
const NODE_BYTES: u64 = 96 * MIB;
const NODES: usize = 4;
const BLOCKS: u32 = 12;
const ROUNDS: u32 = 20;
const REST_AFTER: Duration = Duration::from_millis(300);

/// Runs one seed, and panics if a promise is broken.
pub fn run_resting(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let shape = Shape {
        capacities: vec![NODE_BYTES; NODES],
        max_extent_slots: rng.one_of([64, 256]),
        encode_after: REST_AFTER,
        throttle: false,
        ..Shape::roomy(NODES)
    };
    let cluster = Cluster::new(rng.random(), shape);
    let policy = Policy::new(3, None).expect("three copies are allowed");
    let entries_per_volume = [8, 5, 3][seed as usize % 3];
    let count = entries_on_equal_spindles(NODE_BYTES, 1) / entries_per_volume;
    let volumes = Vec::from_iter(
        (0..count).map(|nth| cluster.create_volume(&format!("v{nth}"), BLOCKS, policy, false)),
    );
    let (growing_share, restart_in) = (rng.one_of([0.0, 0.3]), rng.random_range(0..2 * ROUNDS));
    let mut attach = |volume| (cluster.attach(volume, rng.random_range(0..cluster.shape.gateways)), 0);
    // Each guest has written the blocks below its number.
    let mut guests = Vec::from_iter(volumes.iter().map(&mut attach));

    for round in 0..ROUNDS {
        if round == restart_in {
            cluster.restart(Machine::Controller(0));
        }
        // The guests begin a few at a time, as their hosts would start them.
        let writers = guests.iter_mut().take((count * (u64::from(round) + 1)).div_ceil(8) as usize);
        let writes = writers.map(|(guest, written)| {
            let is_new = *written == 0 || (*written < BLOCKS && rng.random_bool(growing_share));
            let block = if is_new { *written } else { rng.random_range(0..*written) };
            async move {
                let outcome = guest.begin_write(block..block + 1).await;
                let is_right = outcome == Outcome::Done || (is_new && outcome == Outcome::NoSpace);
                assert!(is_right, "a write of round {round} ended with {outcome:?}");
                *written += u32::from(is_new && outcome == Outcome::Done);
            }
        });
        cluster.wait("the writes", join_all(writes));
        cluster.world.run_for(4 * REST_AFTER);
        cluster.check_headroom();
    }

    guests.retain(|&(_, written)| written > 0);
    let is_any_refused = guests.len() < volumes.len();
    assert!(!is_any_refused || entries_per_volume < 8, "only {} of {count} volumes were taken", guests.len());
    let names_the_cause = cluster.status().warnings.iter().any(|it| it.message.contains("their tables"));
    assert!(!is_any_refused || names_the_cause, "status does not say why writes are refused");
    guests.iter().for_each(|(guest, written)| guest.verify(0..*written));
    let trims = join_all(guests.iter().map(|(guest, _)| guest.begin_trim(0..BLOCKS)));
    assert!(cluster.wait("the trims", trims).iter().all(|it| *it == Outcome::Done), "a trim was refused");
    drop(guests);
    volumes.iter().for_each(|volume| cluster.delete_volume(volume));
    cluster.check_nothing_is_left();
}
