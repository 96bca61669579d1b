//! Run with `--nocapture` to see the size of each search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::recorders::{Flaw, KEEPS_SAVED, RECOVERS_ALL, Recording, SAVES_ONE_HISTORY};

fn among(recorders: usize) -> Recording {
    let panels = ((0..recorders).collect(), None);
    Recording {
        panels,
        is_new: false,
        may_call_off: false,
        commits: 3,
        replaced_stores: 2,
        has_two_stores: false,
        old_disks: 0,
        blank_disks: 0,
        has_blackout: false,
        has_word: false,
        flaw: None,
    }
}

/// Two of three recorders are replaced, so that neither panel needs a member of the other.
fn changing() -> Recording {
    Recording { panels: (vec![0, 1, 2], Some(vec![2, 3, 4])), commits: 2, replaced_stores: 1, ..among(3) }
}

fn shrinking() -> Recording {
    Recording { panels: (vec![0, 1, 2], Some(vec![2])), may_call_off: true, ..changing() }
}

fn new_cell() -> Recording {
    Recording { is_new: true, replaced_stores: 1, ..among(3) }
}

fn with_two_stores(recorders: usize) -> Recording {
    Recording { has_two_stores: true, replaced_stores: 1, ..among(recorders) }
}

fn in_a_blackout(recorders: usize) -> Recording {
    Recording { commits: 2, replaced_stores: 1, has_blackout: true, ..among(recorders) }
}

fn at_a_word(recorders: usize) -> Recording {
    Recording { has_word: true, ..in_a_blackout(recorders) }
}

fn assert_holds(model: Recording) {
    let checker = model.clone().checker().threads(4).spawn_bfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn three_recorders_keep_what_was_saved_with_an_old_or_a_blank_disk() {
    assert_holds(Recording { old_disks: 1, ..among(3) });
    assert_holds(Recording { blank_disks: 1, ..among(3) });
}

/// If a leader also outlived a rollback, these two could forget all the promises that its quorum shares with another.
#[test]
fn four_recorders_keep_what_was_saved_with_an_old_and_a_blank_disk() {
    assert_holds(Recording { commits: 2, replaced_stores: 0, old_disks: 1, blank_disks: 1, ..among(4) });
}

#[test]
fn a_cold_start_finds_what_was_saved_however_many_disks_have_gone_back() {
    assert_holds(in_a_blackout(4));
}

#[test]
fn a_word_loses_nothing_with_the_store_or_without_it_if_no_disk_has_gone_back() {
    assert_holds(Recording { blank_disks: 1, ..at_a_word(3) });
    assert_holds(at_a_word(4));
}

#[test]
fn a_cell_that_begins_without_recorders_keeps_what_was_saved() {
    assert_holds(new_cell());
    assert_holds(Recording { commits: 2, old_disks: 1, ..new_cell() });
    assert_holds(Recording { commits: 2, blank_disks: 1, ..new_cell() });
    assert_holds(Recording { has_two_stores: true, ..new_cell() });
}

#[test]
fn a_change_of_recorders_keeps_what_was_saved() {
    assert_holds(changing());
    assert_holds(Recording { old_disks: 1, replaced_stores: 0, ..changing() });
}

#[test]
fn a_change_of_recorders_that_is_called_off_keeps_what_was_saved() {
    assert_holds(shrinking());
    assert_holds(Recording { panels: (vec![0, 1], Some(vec![1])), ..shrinking() });
    assert_holds(Recording { has_two_stores: true, ..shrinking() });
}

#[test]
fn while_disks_are_sound_no_leader_need_notice_its_absence() {
    assert_holds(Recording { flaw: Some(Flaw::AbsenceIsIgnored), ..among(3) });
}

/// The second store may be a trial of a backup, or be recovered while the first one's leader is paused or cut off.
#[test]
fn of_two_live_stores_only_one_history_is_saved() {
    assert_holds(Recording { blank_disks: 1, ..with_two_stores(3) });
    assert_holds(Recording { commits: 2, old_disks: 1, ..with_two_stores(4) });
    assert_holds(Recording { has_two_stores: true, ..changing() });
}

#[test]
fn each_planted_flaw_loses_what_was_saved() {
    let with_old_disk = |recorders| Recording { old_disks: 1, ..among(recorders) };
    for (flaw, model, promise) in [
        (Flaw::RecordersTakeLowerBallots, among(3), SAVES_ONE_HISTORY),
        (Flaw::BlankRecordersCount, Recording { blank_disks: 1, ..among(3) }, KEEPS_SAVED),
        (Flaw::RestartsAreIgnored, with_old_disk(3), KEEPS_SAVED),
        (Flaw::AnyLeaderVouches, Recording { commits: 2, old_disks: 1, ..with_two_stores(4) }, RECOVERS_ALL),
        (Flaw::TheLongestCopyWins, among(3), KEEPS_SAVED),
        (Flaw::ShipsOnFewPromises, Recording { commits: 2, ..with_old_disk(4) }, RECOVERS_ALL),
        (
            Flaw::LatePromisesGoUnexamined,
            Recording { commits: 2, old_disks: 1, ..with_two_stores(4) },
            SAVES_ONE_HISTORY,
        ),
        (Flaw::ConfirmsWithoutRecorders, new_cell(), KEEPS_SAVED),
        (Flaw::HearsOnlyMostFounders, Recording { commits: 2, blank_disks: 1, ..new_cell() }, KEEPS_SAVED),
        (Flaw::FoundersPromiseNothing, Recording { has_two_stores: true, ..new_cell() }, SAVES_ONE_HISTORY),
        (Flaw::ChangesPanelsAtOnce, changing(), KEEPS_SAVED),
        (Flaw::DropsTheOldPanelEarly, changing(), KEEPS_SAVED),
        (Flaw::CallsOffEarly, shrinking(), RECOVERS_ALL),
        (
            Flaw::FinishesAnInheritedChange,
            Recording { panels: (vec![0, 1], Some(vec![1])), ..shrinking() },
            KEEPS_SAVED,
        ),
        (Flaw::GoesOnAfterABlackout, in_a_blackout(4), KEEPS_SAVED),
        (Flaw::HearsRecordersWithoutDisks, in_a_blackout(4), RECOVERS_ALL),
        (Flaw::AWordExcusesAQuorum, at_a_word(3), RECOVERS_ALL),
        (Flaw::RecoversByTheFirstRoster, changing(), RECOVERS_ALL),
        (Flaw::AbsenceIsIgnored, with_old_disk(3), SAVES_ONE_HISTORY),
        (Flaw::FillsAnyBlankRecorder, Recording { blank_disks: 1, ..with_two_stores(3) }, SAVES_ONE_HISTORY),
    ] {
        let model = Recording { flaw: Some(flaw), ..model };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        println!("{flaw:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
    }
}
