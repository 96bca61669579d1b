//! Runs fixed ranges of random seeds, each of which checks every promise.

use std::ops::Range;

use weir_sim::{
    replay_command, run, run_cells, run_cells_with_snapshots, run_full, run_with_checked_jobs,
    run_with_late_signatures, run_with_snapshots, run_with_upgrade,
};
use weir_wire::types::Counters;

/// `make test DRAW=new` moves every range.
fn drawn(seeds: Range<u64>) -> Range<u64> {
    let first =
        std::env::var("WEIR_FIRST_SEED").map_or(0, |first| first.parse().expect("a seed is a number"));
    first + seeds.start..first + seeds.end
}

fn keep_every_promise(seeds: Range<u64>) {
    let counters = outcomes_of("", seeds, run).fold(Counters::default(), |sum, it| sum.plus(it.counters));
    assert!(counters.flushed_bytes > 0 && counters.cleaned_bytes > 0, "no seed has both flushed and merged");
}

#[test]
fn the_same_seed_gives_the_same_run() {
    for seed in 0..5 {
        assert_eq!(run(seed), run(seed));
    }
    assert_ne!(run(0).digest, run(1).digest);
}

#[test]
fn a_node_that_logs_wait_for_takes_its_blank_flash() {
    run(71_100_011);
}

#[test]
fn a_node_in_doubt_takes_its_blank_disk() {
    run_with_checked_jobs(71_400_116);
}

#[test]
fn clusters_of_several_cells_keep_every_promise() {
    for seed in drawn(0..20) {
        assert!(std::panic::catch_unwind(|| run_cells(seed)).is_ok(), "seed {seed} of `run_cells`");
    }
}

#[test]
fn every_restored_volume_is_one_snapshot_of_its_source() {
    for seed in drawn(0..12) {
        let outcome = std::panic::catch_unwind(|| weir_sim::backups::run_with_backups(seed));
        assert!(outcome.is_ok(), "replay with: {} --backups", replay_command(seed));
    }
}

#[test]
fn every_listed_backup_restores_whatever_the_bucket_has_hidden_or_lost() {
    for seed in drawn(0..12) {
        let outcome = std::panic::catch_unwind(|| weir_sim::backups::run_with_bucket_faults(seed));
        assert!(outcome.is_ok(), "replay with: {} --buckets", replay_command(seed));
    }
}

#[test]
fn a_hydrating_volume_reads_as_its_source_and_its_writes() {
    for seed in drawn(0..8) {
        let outcome = std::panic::catch_unwind(|| weir_sim::backups::run_with_hydration(seed));
        assert!(outcome.is_ok(), "replay with: {} --hydration", replay_command(seed));
    }
}

#[test]
fn for_forty_days_every_shipment_ends_once_its_fault_has_and_a_mirror_keeps_its_rpo() {
    for seed in drawn(0..1) {
        let outcome = std::panic::catch_unwind(|| weir_sim::mirrors::run_for_forty_days(seed));
        assert!(outcome.is_ok(), "replay with: {} --forty-days", replay_command(seed));
    }
}

#[test]
fn volumes_that_move_between_cells_lose_nothing() {
    for seed in drawn(0..8) {
        let outcome = std::panic::catch_unwind(|| weir_sim::moves::run_with_moves(seed));
        assert!(outcome.is_ok(), "replay with: {} --moves", replay_command(seed));
    }
}

#[test]
fn every_block_keeps_the_copies_that_were_confirmed_for_it() {
    for seed in drawn(0..12) {
        let outcome = std::panic::catch_unwind(|| weir_sim::run_mixed(seed));
        assert!(outcome.is_ok(), "replay with: {} --mixed", replay_command(seed));
    }
}

#[test]
fn no_call_about_a_shipment_stops_a_leader() {
    for seed in drawn(0..12) {
        let outcome = std::panic::catch_unwind(|| weir_sim::run_with_nonsense(seed));
        assert!(outcome.is_ok(), "replay with: {} --nonsense", replay_command(seed));
    }
}

#[test]
fn every_promoted_mirror_is_its_source_at_one_instant() {
    for seed in drawn(0..8) {
        let outcome = std::panic::catch_unwind(|| weir_sim::mirrors::run_with_mirrors(seed));
        assert!(outcome.is_ok(), "replay with: {} --mirrors", replay_command(seed));
    }
}

#[test]
fn clusters_with_sectors_that_give_read_errors_keep_every_promise() {
    for seed in drawn(0..10) {
        let report = std::panic::catch_unwind(|| weir_sim::run_with_bad_sectors(seed));
        assert!(report.is_ok(), "replay with: {} --bad-sectors", replay_command(seed));
    }
}

#[test]
fn clusters_with_tiny_blocks_holds_and_schedules_keep_every_promise() {
    for seed in drawn(0..6) {
        let report = std::panic::catch_unwind(|| weir_sim::run_with_tiny_blocks(seed));
        assert!(report.is_ok(), "replay with: {} --tiny-blocks", replay_command(seed));
    }
}

#[test]
fn clusters_that_replace_their_root_key_and_lose_their_store_keep_every_promise() {
    for seed in drawn(0..6) {
        let report = std::panic::catch_unwind(|| weir_sim::run_with_keys(seed));
        assert!(report.is_ok(), "replay with: {} --keys", replay_command(seed));
    }
}

#[test]
fn damage_beyond_the_policy_costs_only_the_blocks_that_are_gone() {
    let run = |seed| {
        let lost = std::panic::catch_unwind(|| weir_sim::run_beyond_tolerance(seed));
        lost.unwrap_or_else(|_| panic!("replay with: {} --beyond", replay_command(seed)))
    };
    assert!(drawn(0..20).map(run).sum::<usize>() > 0, "no seed has lost a block");
}

/// Every kind of command must have been carried out, or the seeds would prove nothing about it.
fn keep_every_promise_with_snapshots(seeds: Range<u64>) {
    let mut totals = [0; 7];
    for seed in drawn(seeds) {
        let report = std::panic::catch_unwind(|| run_with_snapshots(seed));
        let tally =
            report.unwrap_or_else(|_| panic!("replay with: {} --snapshots", replay_command(seed))).snapshots;
        let counts = [
            tally.snapshots,
            tally.taken_together,
            tally.comparisons,
            tally.clones,
            tally.flattens,
            tally.rollbacks,
            tally.deletions,
        ];
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    assert!(!totals.contains(&0), "{totals:?}");
}

#[test]
fn seeds_from_0_keep_every_promise_with_snapshots() {
    keep_every_promise_with_snapshots(0..20);
}

#[test]
fn seeds_from_20_keep_every_promise_with_snapshots() {
    keep_every_promise_with_snapshots(20..40);
}

#[test]
fn seeds_from_40_keep_every_promise_with_snapshots() {
    keep_every_promise_with_snapshots(40..60);
}

#[test]
fn the_same_seed_gives_the_same_run_with_snapshots() {
    for seed in 0..3 {
        assert_eq!(run_with_snapshots(seed), run_with_snapshots(seed));
    }
}

#[test]
fn clusters_of_several_cells_keep_every_promise_with_snapshots() {
    for seed in drawn(0..10) {
        let outcome = std::panic::catch_unwind(|| run_cells_with_snapshots(seed));
        assert!(outcome.is_ok(), "replay with: {} --cells --snapshots", replay_command(seed));
    }
}

#[test]
fn full_cells_end_every_request_and_take_overwrites() {
    for seed in drawn(0..20) {
        assert!(
            std::panic::catch_unwind(|| run_full(seed)).is_ok(),
            "replay with: {} --full",
            replay_command(seed)
        );
    }
}

#[test]
fn many_resting_volumes_leave_room_in_small_tables() {
    for seed in drawn(0..3) {
        let outcome = std::panic::catch_unwind(|| weir_sim::run_resting(seed));
        assert!(outcome.is_ok(), "replay with: {} --resting", replay_command(seed));
    }
}

#[test]
fn clusters_that_check_their_jobs_keep_every_promise() {
    for seed in drawn(0..20) {
        let outcome = std::panic::catch_unwind(|| run_with_checked_jobs(seed));
        assert!(outcome.is_ok(), "replay with: {} --checked", replay_command(seed));
    }
}

#[test]
fn clusters_that_are_upgraded_from_the_last_release_keep_every_promise() {
    for seed in drawn(10..20) {
        let outcome = std::panic::catch_unwind(|| run_with_upgrade(seed));
        assert!(outcome.is_ok(), "replay with: {} --upgraded", replay_command(seed));
    }
}

#[test]
fn clusters_that_convert_what_version_9_wrote_keep_every_promise() {
    for seed in drawn(0..10) {
        let outcome = std::panic::catch_unwind(|| run_with_upgrade(seed));
        assert!(outcome.is_ok(), "replay with: {} --upgraded", replay_command(seed));
    }
}

#[test]
fn clusters_that_sign_their_older_data_keep_every_promise() {
    for seed in drawn(0..20) {
        let outcome = std::panic::catch_unwind(|| run_with_late_signatures(seed));
        assert!(outcome.is_ok(), "replay with: {} --signed-late", replay_command(seed));
    }
}

#[test]
fn nvme_hosts_with_several_paths_are_kept_every_promise() {
    let shut_out = |seed| {
        let report = std::panic::catch_unwind(|| weir_sim::run_with_nvme_hosts(seed));
        let report = report.unwrap_or_else(|_| panic!("replay with: {} --nvme", replay_command(seed)));
        report.volumes.iter().map(|tally| tally.shut_out).sum::<u64>()
    };
    assert!(drawn(0..25).map(shut_out).sum::<u64>() > 0, "no path has been closed for being too old");
}

#[test]
fn crowded_cells_keep_every_promise_through_faults_that_strike_their_cleaners() {
    let struck = |seed| {
        let report = std::panic::catch_unwind(|| weir_sim::run_crowded(seed));
        report
            .unwrap_or_else(|_| panic!("replay with: {} --crowded", replay_command(seed)))
            .long_stripes_struck
    };
    // About one seed in ten strikes none, so more are run if the first three are such.
    let has_struck = drawn(0..3).map(struck).sum::<u32>() > 0 || drawn(3..10).any(|seed| struck(seed) > 0);
    assert!(has_struck, "no fault has met a long stripe");
}

fn outcomes_of<T>(flag: &str, seeds: Range<u64>, run: fn(u64) -> T) -> impl Iterator<Item = T> {
    drawn(seeds).map(move |seed| {
        let outcome = std::panic::catch_unwind(|| run(seed));
        outcome.unwrap_or_else(|_| panic!("replay with: {} {flag}", replay_command(seed)))
    })
}

#[test]
fn confirmed_commands_hold_although_stores_are_lost() {
    let reports = outcomes_of("--commands", 0..10, weir_sim::run_with_commands);
    assert!(reports.map(|report| report.confirmations).sum::<u32>() > 100);
}

#[test]
fn lifelike_clusters_keep_every_promise() {
    assert!(outcomes_of("--lifelike", 0..6, weir_sim::run_lifelike).all(|report| report.confirmations > 0));
}

#[test]
fn connected_clients_go_on_whenever_the_controllers_are_lost() {
    let tallies = Vec::from_iter(outcomes_of("--outages", 0..6, weir_sim::run_with_outages));
    let [went_on, waited] =
        tallies.iter().fold([0, 0], |[on, off], it| [on + it.went_on, off + it.waited_within_limits]);
    assert!(went_on > 2 * waited, "the limits cover too much: {tallies:?}");
}

/// These seeds are never drawn anew, since a real move may make a request wait.
#[test]
fn no_wait_in_the_first_outages_is_put_down_to_a_move_between_threads() {
    for seed in [0, 1, 2, 3, 5] {
        println!("seed {seed}");
        weir_sim::run_with_outages_excusing_no_move(seed);
    }
}

#[test]
#[should_panic(expected = "waits for the controllers")]
fn no_read_waits_in_the_seed_whose_volume_moves_just_before_an_outage() {
    weir_sim::run_with_outages_excusing_no_move(4);
}

#[test]
fn clients_go_on_in_outages_where_no_wait_can_be_put_down_to_a_move_between_threads() {
    for seed in drawn(0..6) {
        println!("seed {seed}");
        weir_sim::run_with_outages_and_no_moves(seed);
    }
}

#[test]
fn reads_go_on_in_an_outage_although_their_extent_has_just_been_moved() {
    for seed in [84_000_015, 84_000_066, 84_000_388] {
        weir_sim::run_with_outages(seed);
    }
}

#[test]
fn no_accepted_command_takes_promised_room() {
    let tallies = outcomes_of("--promised-room", 0..32, weir_sim::run_with_promised_room);
    assert!(tallies.map(|tally| tally.reservations_used).sum::<u32>() > 0, "no reservation has been tried");
}

/// This makes a test for each range, so that they share the cores.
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

#[test]
fn a_small_full_cell_always_keeps_room_for_a_checkpoint() {
    run_full_of_noise(83500010);
}

#[test]
fn no_new_blocks_are_admitted_against_garbage_that_has_passed_to_a_snapshot() {
    [83500699, 83502552].into_iter().for_each(run_full_of_noise);
}

#[test]
fn no_new_blocks_are_admitted_against_room_that_a_node_has_yet_to_give_back_when_it_stops_for_maintenance() {
    [83501416, 83502317].into_iter().for_each(run_full_of_noise);
}

// These two seeds no longer reach what they once found. A flattening waits in a full cell by design, and for the trim see
// `journal/bugs/no-room-for-a-checkpoint.md`.
#[test]
fn a_clone_is_flattened_in_the_end() {
    weir_sim::run_with_snapshots_on_sound_disks(95000211);
    run_with_snapshots(95000211);
}

#[test]
fn a_small_full_cell_with_clones_takes_every_trim() {
    run_full_of_noise(93001352);
}

/// The map's cache of this seed is so small that it asks for one checkpoint after another.
#[test]
fn checkpoints_that_free_nothing_do_not_use_up_the_last_reserve() {
    (1..=8).for_each(|timing| weir_sim::run_full_with_other_timing(1896, timing));
}

#[test]
fn fragments_do_not_make_checkpoints_take_more_than_cleaning_frees() {
    [7, 150, 161, 167, 177].into_iter().for_each(|timing| weir_sim::run_full_with_other_timing(15, timing));
}

#[test]
fn the_copies_of_the_metadata_leave_a_very_small_full_cell_its_reserves() {
    run_full_of_noise(2086);
}

#[test]
fn a_very_small_full_cell_takes_trims_of_shared_blocks() {
    (0..4).for_each(|timing| weir_sim::run_full_with_other_timing(4170, timing));
}

#[test]
fn a_very_small_full_cell_with_clones_and_a_node_away_takes_overwrites_in_any_timing() {
    (1..200).for_each(|timing| weir_sim::run_full_with_other_timing(93001352, timing));
}

#[test]
fn full_cells_of_unequally_compressed_data_keep_their_offers_and_take_overwrites() {
    let outcomes = outcomes_of("--unequal-blocks", 0..8, weir_sim::unequal::run_with_unequal_blocks);
    assert!(outcomes.map(|it| it.cleaned_bytes).sum::<u64>() > 0, "no seed has merged");
}

fn run_full_of_noise(seed: u64) {
    weir_sim::run_full_with_other_timing(seed, 0);
}
