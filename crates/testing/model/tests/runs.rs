//! Run with `--nocapture` to see the sizes of the searches, and the steps that expose each planted bug.

use std::ops::Range;

use stateright::{Checker, HasDiscoveries, Model};
use weir_format::runs::Objection;
use weir_model::runs::Step::{
    Clean, Clone, Commit, Delete, FixCut, Merge, Replace, Rest, RollBack, Seal, Squeeze, StoreCheckpoint,
    Write,
};
use weir_model::runs::{
    Budget, Bug, CHECKPOINT_IS_WHOLE, Keys, READS_TRUE, Runs, STALE_READS_TRUE, Step, VersionId,
};

fn write(head: VersionId, block: u8) -> Step {
    Write { head, block }
}

fn merge(version: VersionId, births: Range<u64>) -> Vec<Step> {
    vec![Merge { version, births, keys: Keys::All, overlooks_nth: None }, Replace { nth: 0 }]
}

fn scene(history: &[&[Step]], budget: Budget) -> Runs {
    Runs { history: history.concat(), budget, bug: None }
}

fn none() -> Budget {
    Budget::default()
}

/// A volume begins empty.
fn new_volume() -> Runs {
    scene(&[], Budget { writes: 2, checkpoints: 2, merges: 2, takeovers: 1, ..none() })
}

/// A volume has two runs, and its map is in the second.
fn two_runs() -> Vec<Step> {
    [&[write(0, 0), Seal(0), write(0, 1), Rest(0), Commit(0)], &merge(0, 1..2)[..], &merge(0, 2..3)].concat()
}

fn merges_beside_writes() -> Runs {
    scene(&[&two_runs()], Budget { writes: 1, checkpoints: 1, merges: 2, takeovers: 1, ..none() })
}

fn rival_merges() -> Runs {
    scene(
        &[&two_runs()],
        Budget { writes: 1, checkpoints: 1, merges: 2, rival_merges: 1, stale_tables: 1, ..none() },
    )
}

fn many_outputs() -> Runs {
    scene(&[&two_runs()], Budget { merges: 4, rival_merges: 2, stale_tables: 1, ..none() })
}

fn cut_during_a_merge() -> Runs {
    let budget =
        Budget { writes: 1, checkpoints: 1, snapshots: 1, branches: 1, deletions: 1, merges: 1, ..none() };
    scene(&[&two_runs()], budget)
}

fn rolling_snapshots() -> Runs {
    let budget = Budget { writes: 1, snapshots: 1, deletions: 2, merges: 2, takeovers: 1, ..none() };
    scene(&[&two_runs(), &[FixCut(0), Commit(0)]], budget)
}

/// Volume 0 and its clone 2 have each overwritten a block of snapshot 1, and have the same births.
fn siblings() -> Vec<Step> {
    let template = [write(0, 0), write(0, 1), FixCut(0), Commit(0), Clone(1)];
    [template, [write(0, 0), Rest(0), Commit(0), write(2, 0), Rest(2)]]
        .concat()
        .into_iter()
        .chain([Commit(2)])
        .collect()
}

fn heirs() -> Runs {
    scene(&[&siblings()], Budget { branches: 1, deletions: 3, merges: 3, rival_merges: 1, ..none() })
}

fn stale_readers() -> Runs {
    scene(&[&siblings()], Budget { branches: 1, deletions: 2, merges: 2, reads: 1, ..none() })
}

fn reader_beside_writes() -> Runs {
    scene(&[&two_runs()], Budget { writes: 1, checkpoints: 1, merges: 2, reads: 1, ..none() })
}

fn flattening() -> Runs {
    let budget =
        Budget { writes: 1, checkpoints: 1, deletions: 1, merges: 1, rewrites: 1, takeovers: 1, ..none() };
    scene(&[&[write(0, 0), FixCut(0), Commit(0), Clone(1), Delete(0)]], budget)
}

/// Snapshot 5 keeps the births of three creators, since its volume was rolled back twice. Nothing is left of the second.
fn after_rollbacks() -> Runs {
    let roll_back = |head, block| {
        [write(head, block), FixCut(head), Commit(head), RollBack { head, to: head + 1 }, Delete(head + 1)]
    };
    let budget = Budget { snapshots: 1, branches: 2, deletions: 2, merges: 2, ..none() };
    scene(&[&roll_back(0, 0), &roll_back(2, 1), &[write(4, 1), FixCut(4), Commit(4)]], budget)
}

/// Version 10 has left a snapshot with a squeezed extent, and a cleaner's extent beyond the head's replay point.
fn conversion() -> Runs {
    let snapshot = [write(0, 0), write(0, 0), write(0, 1), FixCut(0), Commit(0), Squeeze(1)];
    let head = [
        write(0, 1),
        Seal(0),
        write(0, 0),
        Clean { head: 0, victim: 2 },
        StoreCheckpoint(0),
        Commit(0),
        Seal(0),
    ];
    scene(
        &[&snapshot, &head],
        Budget { writes: 1, checkpoints: 1, deletions: 1, merges: 2, takeovers: 1, ..none() },
    )
}

/// This has a little of everything, from the start.
fn whole_life() -> Runs {
    scene(
        &[],
        Budget {
            writes: 1,
            checkpoints: 1,
            snapshots: 1,
            branches: 1,
            deletions: 2,
            merges: 1,
            takeovers: 1,
            ..none()
        },
    )
}

fn search_all(model: Runs) {
    let budget = model.budget;
    let checker = model.checker().spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(model: Runs, bug: Bug, promise: &'static str) {
    let checker = Runs { bug: Some(bug), ..model }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
    println!("{bug:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
}

#[test]
fn a_flush_loses_nothing_whenever_its_owner_dies() {
    search_all(new_volume());
}

#[test]
fn no_order_of_snapshots_clones_rollbacks_and_deletions_around_a_flush_loses_a_block() {
    search_all(whole_life());
    let budget = Budget { writes: 2, snapshots: 2, branches: 1, deletions: 1, merges: 1, ..none() };
    search_all(scene(&[], budget));
}

#[test]
fn a_merge_in_several_outputs_loses_nothing_beside_writes_and_takeovers() {
    search_all(merges_beside_writes());
}

#[test]
fn rival_merges_and_stale_tables_lose_nothing() {
    search_all(rival_merges());
    search_all(many_outputs());
}

#[test]
fn a_snapshot_need_not_wait_for_a_merge() {
    search_all(cut_during_a_merge());
}

#[test]
fn heirs_merge_across_the_cuts_of_deleted_snapshots() {
    search_all(heirs());
    search_all(rolling_snapshots());
    search_all(after_rollbacks());
}

#[test]
fn a_stale_reader_never_gets_a_wrong_answer() {
    search_all(stale_readers());
    search_all(reader_beside_writes());
}

#[test]
fn flattening_through_the_log_loses_nothing() {
    search_all(flattening());
}

#[test]
fn the_extents_of_version_10_are_converted_like_log() {
    search_all(conversion());
}

#[test]
fn each_objection_prevents_a_loss() {
    for (objection, model) in [
        (Objection::NotKept, cut_during_a_merge()),
        (Objection::NotCheckpointed, new_volume()),
        (Objection::OtherSources, rival_merges()),
        (Objection::SplitsBirths, many_outputs()),
        (Objection::SkipsKeys, many_outputs()),
        (Objection::Unanchored, after_rollbacks()),
    ] {
        assert_breaks(model, Bug::Ignores(objection), READS_TRUE);
    }
}

#[test]
fn an_output_must_wait_for_a_checkpoint_that_began_after_it_asked_the_map() {
    assert_breaks(merges_beside_writes(), Bug::NoCheckpoint, CHECKPOINT_IS_WHOLE);
    assert_breaks(merges_beside_writes(), Bug::NoCheckpoint, READS_TRUE);
    assert_breaks(merges_beside_writes(), Bug::EarlierCheckpoint, CHECKPOINT_IS_WHOLE);
}

#[test]
fn deferred_blocks_pages_and_summaries_are_live() {
    for bug in [Bug::DeferredBlockLooksDead, Bug::PageLooksDead, Bug::SummaryLooksDead] {
        assert_breaks(new_volume(), bug, READS_TRUE);
    }
}

#[test]
fn a_source_stays_until_all_its_keys_have_been_passed() {
    assert_breaks(rival_merges(), Bug::SourceGoesEarly, READS_TRUE);
}

#[test]
fn lookups_follow_the_lineage_which_keeps_the_spans_of_cold_extents() {
    assert_breaks(heirs(), Bug::LookupIgnoresLineage, READS_TRUE);
    assert_breaks(heirs(), Bug::LineageForgetsColdExtents, READS_TRUE);
}

#[test]
fn a_missing_name_is_not_zeros() {
    assert_breaks(reader_beside_writes(), Bug::AbsentMeansZeros, STALE_READS_TRUE);
}

#[test]
fn an_index_of_addresses_alone_gives_a_stale_reader_another_version() {
    assert_breaks(reader_beside_writes(), Bug::IndexLacksBirths, STALE_READS_TRUE);
}

#[test]
fn an_anchor_at_the_first_birth_gives_the_reader_of_a_deleted_volume_its_siblings_block() {
    assert_breaks(stale_readers(), Bug::AnchoredAtFirstBirth, STALE_READS_TRUE);
}

#[test]
fn a_block_of_a_squeezed_extent_keeps_its_original_number() {
    assert_breaks(conversion(), Bug::NamedByPlace, READS_TRUE);
}

#[test]
fn flattening_must_not_append_a_block_that_has_been_written_since_it_was_read() {
    assert_breaks(flattening(), Bug::RewriteOvertakesWrite, READS_TRUE);
}
