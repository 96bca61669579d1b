//! Tests of what the store holds, through unknown outcomes, snapshots, rollbacks, damage and restores.

use std::time::Duration;

use bytes::Bytes;
use weir_metastore::store::Image;
use weir_metastore::{Backup, Damage, Deposed, MemoryStore, Overwrite, ReadError, backup, restore};

use crate::cell::{Cell, SECOND, records};

#[test]
fn a_batch_whose_outcome_is_unknown_commits_exactly_once() {
    let cell = Cell::new(1, 1);
    let first = cell.leadership().metadata_version().revision;
    cell.store.set_faults(|faults| faults.unknown_percent = 40);
    (0..200).for_each(|count| cell.commit("count", &count.to_string()));
    assert_eq!(
        (cell.leader_and_term(), cell.leadership().metadata_version().revision),
        (Some((0, 1)), first + 200)
    );
    assert_eq!(cell.stored(), records([("count", "199")]));
}

#[test]
fn a_large_batch_that_was_cut_short_leaves_no_trace() {
    let mut cell = Cell::new(2, 1);
    let leader = cell.leadership();
    (0..20).for_each(|key| leader.write(&[key], Some(&[key; 100_000])));
    while !cell.store.image().keys().any(|key| key.ends_with("/00000003")) {
        cell.world.run_for(Duration::from_micros(100));
    }
    assert_eq!(leader.metadata_version().revision, 1);
    cell.restart(0);
    cell.controllers[0].process.pause();
    assert_eq!(cell.stored(), records([]));

    cell.controllers[0].process.resume();
    cell.world.run_for(SECOND);
    cell.commit("after", "wards");
    assert_eq!(cell.stored(), records([("after", "wards")]));
}

#[test]
fn a_standby_that_slept_through_a_trim_starts_over_and_one_that_kept_up_does_not() {
    let cell = Cell::new(3, 3);
    cell.commit("gone", "soon");
    cell.compact();
    cell.controllers[2].process.pause();
    cell.leadership().write(b"gone", None);
    cell.commit("kept", "value");
    cell.compact();
    cell.controllers[2].process.resume();
    cell.world.run_for(SECOND);

    for (standby, resets) in [(1, 1), (2, 2)] {
        let state = &cell.controllers[standby].state;
        assert_eq!((state.resets.take(), state.records.take()), (resets, records([("kept", "value")])));
    }
}

#[test]
fn the_store_stays_small_however_much_is_overwritten() {
    let cell = Cell::new(4, 1);
    let value = "x".repeat(50_000);
    for round in 0..2000 {
        cell.commit(&(round % 10).to_string(), &value);
        cell.world.run_for(SECOND / 20);
    }
    assert!(cell.store.image().values().map(Bytes::len).sum::<usize>() < 10 << 20);
}

#[test]
fn a_store_that_was_rolled_back_never_passes_for_what_peers_have_seen() {
    let cell = Cell::new(5, 2);
    cell.commit("before", "1");
    let (old, image) = (cell.leadership(), cell.store.image());
    let shared = old.metadata_version();
    cell.commit("lost", "2");
    cell.world.run_for(SECOND);
    let lost = old.metadata_version();

    cell.store.replace(image);
    old.write(b"beyond", Some(b"a gap"));
    assert_eq!(cell.world.block_on(old.durable()), Err(Deposed));
    cell.world.run_for(SECOND);
    (0..10).for_each(|_| cell.commit("after", "3"));
    cell.world.run_for(SECOND);

    let new = cell.leadership();
    assert!(new.metadata_version().follows(lost), "its revision has caught up");
    assert!(new.follows(shared) && new.follows(new.metadata_version()) && !new.follows(lost));
    let standby = &cell.controllers[1 - cell.leader_and_term().unwrap().0];
    assert_eq!(standby.state.records.take(), records([("before", "1"), ("after", "3")]));
}

#[test]
fn a_standby_that_slept_through_a_rollback_does_not_mix_two_histories() {
    let cell = Cell::new(6, 2);
    let image = cell.store.image();
    cell.commit("lost", "1");
    cell.world.run_for(SECOND);
    cell.controllers[1].process.pause();
    cell.store.replace(image);
    cell.world.run_for(SECOND);
    (0..3).for_each(|_| cell.commit("after", "2"));
    cell.controllers[1].process.resume();
    cell.world.run_for(SECOND);
    assert_eq!(cell.controllers[1].state.records.take(), records([("after", "2")]));
}

#[test]
fn an_emptied_store_is_another_store() {
    let cell = Cell::new(7, 2);
    let seen = cell.leadership().metadata_version();
    cell.store.replace(Image::new());
    cell.world.run_for(SECOND);
    assert!(!cell.leadership().follows(seen));
}

#[test]
fn any_value_that_is_missing_or_corrupt_is_reported_and_nobody_leads() {
    let mut cell = Cell::new(8, 1);
    cell.commit("large", &"x".repeat(400_000));
    cell.compact();
    cell.commit("small", "x");
    cell.commit("larger", &"x".repeat(600_000));
    cell.controllers[0].process.crash();
    let whole = cell.store.image();

    // The compaction lock is only ever compared, and a takeover replaces it.
    for (key, value) in whole.iter().filter(|(key, _)| *key != "turn") {
        let (mut missing, mut corrupt, mut flipped) = (whole.clone(), whole.clone(), value.to_vec());
        missing.remove(key);
        flipped[value.len() / 2] ^= 1;
        corrupt.insert(key.clone(), flipped.into());
        let absence = if key == "head" { Damage::Headless } else { Damage::Missing(key.clone()) };
        for (image, damage) in [(missing, absence), (corrupt, Damage::Corrupt(key.clone()))] {
            cell.store.replace(image.clone());
            cell.restart(0);
            cell.world.run_for(3 * SECOND);
            assert_eq!(cell.controllers[0].replica.last_error(), Some(ReadError::Damaged(damage)));
            assert!(cell.leader_and_term().is_none() && cell.store.image() == image);
        }
    }
}

#[test]
fn a_store_that_has_lost_both_head_and_turn_is_not_taken_for_a_new_one() {
    let mut cell = Cell::new(12, 1);
    cell.commit("key", "value");
    let mut image = cell.store.image();
    image.retain(|key, _| key != "head" && key != "turn");
    cell.store.replace(image.clone());
    cell.restart(0);
    cell.world.run_for(3 * SECOND);
    assert_eq!(cell.controllers[0].replica.last_error(), Some(Damage::Headless.into()));
    assert!(cell.store.image() == image);
}

#[test]
fn peers_accept_a_restore_even_if_it_is_the_second_from_one_backup() {
    let cell = Cell::new(9, 2);
    let host = cell.world.host();
    let store = cell.store.connect(&host, "operator");
    cell.commit("saved", "1");
    let saved = cell.world.block_on(backup(&host, store.clone())).unwrap().unwrap();

    for unix_seconds in [1_800_000_000, 1_800_000_060] {
        cell.commit("lost", "2");
        let (seen, term) = (cell.leadership().metadata_version(), cell.leadership().term());
        let now = Duration::from_secs(unix_seconds);
        let restoring = restore(&host, store.clone(), saved.clone(), Overwrite::Anything, now);
        cell.world.block_on(restoring).unwrap();
        cell.world.run_for(3 * SECOND);
        assert!(cell.leadership().follows(seen) && cell.leadership().term() > term);
        cell.compact();
        assert_eq!(cell.stored(), records([("saved", "1")]));
    }
}

#[test]
fn peers_accept_any_restore_after_that_of_a_backup_of_a_restored_store() {
    let cell = Cell::new(9, 2);
    let host = cell.world.host();
    let store = cell.store.connect(&host, "operator");
    let mut saved = Vec::new();
    for (minute, nth) in (0..).zip([0, 1, 1, 0]) {
        cell.commit("key", "value");
        saved.push(cell.world.block_on(backup(&host, store.clone())).unwrap().unwrap());
        let (seen, term) = (cell.leadership().metadata_version(), cell.leadership().term());
        let now = Duration::from_secs(1_800_000_000 + 60 * minute);
        let restoring = restore(&host, store.clone(), saved[nth].clone(), Overwrite::Anything, now);
        // It is not ahead of the clock, so the next restore passes it even if this store is lost.
        assert_eq!(cell.world.block_on(restoring).unwrap().revision, now.as_micros() as u64);
        cell.world.run_for(3 * SECOND);
        assert!(cell.leadership().follows(seen) && cell.leadership().term() > term);
    }
}

#[test]
fn nobody_leads_a_store_whose_restore_was_interrupted() {
    let cell = Cell::new(10, 2);
    let host = cell.world.host();
    let store = cell.store.connect(&host, "operator");
    cell.commit("large", &"x".repeat(4 << 20));
    let saved = cell.world.block_on(backup(&host, store.clone())).unwrap().unwrap();

    let restoring = restore(&host, store, saved, Overwrite::Anything, Duration::ZERO);
    assert_eq!(cell.world.try_block_on(Duration::from_millis(10), restoring), None);
    cell.world.run_for(10 * SECOND);
    assert_eq!(cell.leader_and_term(), None);
    assert_eq!(cell.controllers[1].replica.last_error(), Some(Damage::Headless.into()));
}

/// A store in format 1, with a snapshot and a log, and then a backup of it: lines of a key and hexadecimal.
const FORMAT_1: &str = include_str!("format-1.txt");

#[test]
fn format_1_is_still_read() {
    let byte = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    let lines = FORMAT_1.lines().map(|line| line.split_once(' ').unwrap());
    let mut image: Image =
        lines.map(|(key, hex)| (key.into(), hex.as_bytes().chunks(2).map(byte).collect())).collect();
    let expected = records([("in the snapshot", "1"), ("in the log", "2")]);
    assert_eq!(Backup::from_bytes(&image.remove("backup").unwrap()).unwrap().records, expected);

    let mut cell = Cell::new(11, 1);
    cell.store = MemoryStore::default();
    cell.store.replace(image);
    cell.restart(0);
    cell.world.run_for(SECOND);
    assert_eq!((cell.leader_and_term(), cell.stored()), (Some((0, 2)), expected));
}
