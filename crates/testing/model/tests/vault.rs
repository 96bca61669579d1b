use stateright::{Checker, HasDiscoveries, Model};
use weir_model::vault::{BASE, Flaw, NEW, NOTHING_NEEDED_IS_LOST, SIBLING, Vault};

fn scenes(has_old_writers: bool, flaw: Option<Flaw>) -> [Vault; 2] {
    [[BASE, SIBLING], [BASE, NEW]].map(|deleted| Vault { deleted, has_old_writers, flaw })
}

#[test]
fn no_deletion_and_no_late_mover_harms_a_backup_whatever_lists_and_reads_miss() {
    scenes(false, None).into_iter().for_each(|scene| scene.checker().spawn_bfs().join().assert_properties());
}

#[test]
fn a_writer_that_knows_no_roll_is_safe_in_a_bucket_whose_answers_are_true() {
    scenes(true, None).into_iter().for_each(|scene| scene.checker().spawn_bfs().join().assert_properties());
}

#[test]
fn every_planted_flaw_harms_one() {
    use Flaw::*;
    for flaw in [
        BaseIsNotLookedAtAfterJoining,
        PinKeepsOnlyWhatIsInherited,
        TableIsOverwritten,
        NameIsFreedAtOnce,
        TablesAreListedBeforePins,
        StampIsIgnored,
        ListsAreTrusted,
        MemberThatIsNotFoundHasEnded,
        RollIsNotChangedBeforeRemoving,
        AnyPinWillDo,
        EntryOfTheEndedStays,
        BackupThatIsNotFoundIsCleared,
    ] {
        let harms = |scene: Vault| {
            let checker = scene.checker().finish_when(HasDiscoveries::AnyFailures);
            checker.spawn_bfs().join().discovery(NOTHING_NEEDED_IS_LOST).is_some()
        };
        let has_old_writers = matches!(flaw, TablesAreListedBeforePins | StampIsIgnored);
        assert!(scenes(has_old_writers, Some(flaw)).into_iter().any(harms), "{flaw:?} does no harm");
    }
}
