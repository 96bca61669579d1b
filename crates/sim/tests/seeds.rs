use std::ops::Range;

use weir_sim::{replay_command, run, run_cells};

fn keep_every_promise(seeds: Range<u64>) {
    for seed in seeds {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "replay with: {}", replay_command(seed));
    }
}

#[test]
fn the_same_seed_gives_the_same_run() {
    for seed in 0..5 {
        assert_eq!(run(seed), run(seed));
    }
    assert_ne!(run(0).digest, run(1).digest);
}

#[test]
fn clusters_of_several_cells_keep_every_promise() {
    for seed in 0..20 {
        assert!(std::panic::catch_unwind(|| run_cells(seed)).is_ok(), "seed {seed} of `run_cells`");
    }
}

/// A test for each range, so that they share the cores.
macro_rules! ranges {
    ($($name:ident: $seeds:expr,)*) => {
        $(#[test]
        fn $name() {
            keep_every_promise($seeds);
        })*
    };
}

ranges! {
    seeds_from_0_keep_every_promise: 0..25,
    seeds_from_25_keep_every_promise: 25..50,
    seeds_from_50_keep_every_promise: 50..75,
    seeds_from_75_keep_every_promise: 75..100,
    seeds_from_100_keep_every_promise: 100..125,
    seeds_from_125_keep_every_promise: 125..150,
    seeds_from_150_keep_every_promise: 150..175,
    seeds_from_175_keep_every_promise: 175..200,
}
