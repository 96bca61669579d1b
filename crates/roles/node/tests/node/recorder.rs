//! The node's copy of the metadata, through crashes, damage and disks that fail.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::compat::{ClusterVersion, Gate};
use weir_core::{Heat, StoreId, TermNonce};
use weir_rpc::Pending;
use weir_wire::recorder::*;
use weir_wire::types::disk::DiskAction;
use weir_world::DiskFaults;

use crate::disks::{FLASH, OTHER_FLASH, command, with_two_flash_devices};
use crate::rig::*;

const KIB: u64 = 1 << 10;

fn gate() -> Gate<10> {
    Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap()
}

fn mandate(number: u64) -> Mandate {
    thread_local!(static SERIAL: Cell<u64> = const { Cell::new(0) });
    let ballot = Ballot { number, term_nonce: TermNonce(1) };
    let promise =
        Promise { store: StoreId(1), ballot, signature: vec![7; 64], unsaved_uses: Default::default() };
    Mandate { promise, serial: SERIAL.replace(SERIAL.get() + 1), pace: None }
}

/// What those bytes of that copy always are.
fn contents(copy: u64, bytes: Range<u64>) -> Bytes {
    bytes.map(|at| ((at + copy * 1000).pow(2) % 65_521) as u8).collect()
}

fn send(rig: &Rig, ballot: u64, copy: u64, bytes: Range<u64>, revision: Option<u64>) -> Pending<Record> {
    let mandate = mandate(ballot);
    let label = revision.map(|revision| Label {
        copy: CopyId(copy),
        bytes: bytes.end,
        ballot: mandate.promise.ballot,
        version: metadata_version(revision),
        note: vec![9; Label::MAX_NOTE_BYTES],
    });
    let call = Record { gate: gate(), mandate, copy: CopyId(copy), at: bytes.start, label };
    rig.link.call_with(&call, contents(copy, bytes))
}

/// Sends the bytes in parts, of which only the last has a label.
pub fn record(rig: &Rig, copy: u64, bytes: Range<u64>, revision: u64) -> Result<(), RecorderError> {
    bytes.clone().step_by(100_000).try_for_each(|at| {
        let end = bytes.end.min(at + 100_000);
        rig.wait(send(rig, 1, copy, at..end, (end == bytes.end).then_some(revision)))
    })
}

fn kept(rig: &Rig) -> Kept {
    rig.call(&Canvass { gate: gate(), mandate: None }).unwrap().kept
}

/// Returns the revision in the node's label, after checking every byte that it covers.
#[track_caller]
fn checked_revision(rig: &Rig) -> Option<u64> {
    let Label { copy, bytes, version, .. } = kept(rig).label?;
    for at in (0..bytes).step_by(300_000) {
        let fetch = FetchCopy { gate: gate(), copy, at, bytes: (bytes - at).min(300_000) as u32 };
        let (outcome, got) = rig.world.block_on(rig.link.call_with(&fetch, Bytes::new())).unwrap();
        assert_eq!(outcome, Ok(()));
        assert!(got == contents(copy.0, at..at + u64::from(fetch.bytes)), "the copy is wrong after {at}");
    }
    Some(version.revision)
}

fn without_flash(seed: u64) -> Rig {
    let rig = Rig::small(seed);
    command(&rig, FLASH, DiskAction::InjectFailure).unwrap();
    let _fails = rig.append(1, 1, 0..1);
    rig.world.run_for(5 * SECOND);
    rig.seal_and_delete(&[], &[1]);
    rig
}

#[test]
fn a_power_cut_at_any_moment_leaves_the_confirmed_copy_or_the_next_one_whole() {
    for seed in 0..16 {
        let mut rig = if seed % 2 == 0 { Rig::small(seed) } else { without_flash(seed) };
        let (mut rng, mut cut_short) = (SmallRng::seed_from_u64(seed), 0);
        record(&rig, 1, 0..10, 1).unwrap();
        for step in 2..40 {
            let old = kept(&rig).label.unwrap();
            let (copy, at) = if old.bytes > 30_000 { (step, 0) } else { (old.copy.0, old.bytes) };
            let ends = [0, 1].map(|nth| at + nth * 9000 + rng.random_range(0..9000));
            let _unlabelled = send(&rig, step, copy, at..ends[0], None);
            let labelled = send(&rig, step, copy, ends[0]..ends[1], Some(step));
            let reply = rig.world.try_block_on(Duration::from_micros(rng.random_range(0..1500)), labelled);
            rig.process.lose_power();
            rig.restart();
            let revision = checked_revision(&rig).expect("the copy is gone");
            assert!(revision == step || reply.is_none() && revision == old.version.revision, "seed {seed}");
            assert!(kept(&rig).promise.unwrap().ballot.number >= revision);
            cut_short += u32::from(reply.is_none());
        }
        assert!((1..38).contains(&cut_short), "{cut_short} of the calls were cut short");
    }
}

#[test]
fn a_damaged_page_costs_the_label_and_a_damaged_head_nothing() {
    let mut lost = Vec::new();
    for page in 0..24 {
        let mut rig = Rig::small(page);
        record(&rig, 1, 0..10 * KIB, 1).unwrap();
        record(&rig, 1, 10 * KIB..18 * KIB, 2).unwrap();
        rig.process.crash();
        // The last 18 pages are for twins and receipts.
        rig.flash().overwrite(rig.flash().size_bytes() - (19 + page) * 4096, &[0xee; 4096]);
        rig.restart();
        match checked_revision(&rig) {
            None => lost.push(page),
            revision => assert_eq!(revision, Some(2), "the copy has gone back"),
        }
        assert_eq!(kept(&rig).promise, Some(mandate(1).promise));
        record(&rig, 2, 0..18 * KIB, 3).unwrap();
        assert_eq!(checked_revision(&rig), Some(3));
    }
    assert_eq!(lost, [20, 21, 22, 23]);
}

#[test]
fn a_running_node_finds_that_its_copy_has_rotted() {
    let rig = Rig::small(1);
    record(&rig, 1, 0..100 * KIB, 1).unwrap();
    rig.flash().flip_bit(rig.flash().find(&contents(1, 9000..9100))[0]);
    rig.world.run_for(30 * SECOND);
    assert_eq!(kept(&rig).label, None);
}

#[test]
fn a_full_journal_does_not_hold_up_the_copy() {
    let rig = Rig::small(1);
    rig.drives("slow").iter().for_each(|spindle| spindle.hang_writes());
    let is_stuck = |piece| {
        let append = rig.send_append(piece, 8, 0..8, Heat::COLD);
        !matches!(rig.world.try_block_on(SECOND / 10, append), Some(Ok((Ok(_), _))))
    };
    assert!((1..100).any(is_stuck));
    let saved = rig.world.try_block_on(SECOND, send(&rig, 1, 1, 0..50 * KIB, Some(1)));
    assert!(matches!(saved, Some(Ok((Ok(()), _)))));
}

#[test]
fn a_busy_cache_gives_way_to_a_growing_copy_and_keeps_what_lies_elsewhere() {
    let mut rig = Rig::new(1, config(64, 2048, true));
    let promotion = Some(weir_core::Promotion { heat: Heat::of_reads(50), ..Default::default() });
    let read_all =
        |rig: &Rig, piece| (0..500).for_each(|at| rig.read_with(piece, at..at + 1, promotion).unwrap());
    (1..3).for_each(|piece| rig.put(piece, 500).unwrap());
    read_all(&rig, 1);
    rig.world.run_for(3 * SECOND);
    let cached_bytes = rig.next_heartbeat().load.cached_bytes;
    assert!(cached_bytes > 1500 * KIB, "the cache is not full");
    record(&rig, 1, 0..50 * KIB, 1).unwrap();
    assert!((cached_bytes / 2..cached_bytes).contains(&rig.next_heartbeat().load.cached_bytes));
    for step in 2..8 {
        record(&rig, 1, (step - 1) * 50 * KIB..step * 50 * KIB, step).unwrap();
        if step % 3 == 0 {
            rig.restart();
        }
        read_all(&rig, 1 + step % 2);
        assert_eq!(checked_revision(&rig), Some(step));
    }
}

#[test]
fn a_node_without_flash_keeps_its_copy_on_a_spindle_and_lists_no_piece_for_it() {
    let mut rig = without_flash(1);
    record(&rig, 1, 0..200 * KIB, 1).unwrap();
    let pieces = Vec::from_iter((2..).take_while(|&piece| rig.put(piece, 100).is_ok()));
    rig.process.lose_power();
    rig.restart();
    record(&rig, 1, 200 * KIB..201 * KIB, 2).unwrap();
    assert_eq!((checked_revision(&rig), rig.piece_list().len()), (Some(2), pieces.len()));
    pieces.into_iter().for_each(|piece| rig.read(piece, 0..100).unwrap());
}

#[test]
fn the_copy_goes_back_to_flash_that_works_again_and_frees_its_spindle() {
    let mut rig = Rig::small(1);
    record(&rig, 1, 0..20 * KIB, 1).unwrap();
    rig.flash().fail();
    assert_eq!(record(&rig, 1, 20 * KIB..30 * KIB, 2), Err(RecorderError::NoDisk));
    assert!(kept(&rig).label.is_some(), "the node no longer tells a new leader how far it had come");
    record(&rig, 2, 0..30 * KIB, 2).unwrap();
    rig.flash().revive();
    rig.world.run_for(30 * SECOND);
    rig.restart();
    assert_eq!(checked_revision(&rig), Some(2));
    let spindles = rig.next_heartbeat().disks.each.into_iter().filter(|disk| disk.path != FLASH);
    assert_eq!(spindles.map(|disk| disk.used_bytes).sum::<u64>(), 0);
}

#[test]
fn the_copy_leaves_flash_that_is_drained() {
    for path in [FLASH, OTHER_FLASH] {
        let mut rig = with_two_flash_devices();
        record(&rig, 1, 0..20 * KIB, 1).unwrap();
        command(&rig, path, DiskAction::Drain).unwrap();
        rig.world.run_for(SECOND);
        command(&rig, path, DiskAction::Remove).unwrap();
        rig.drives(path)[0].unplug();
        rig.restart();
        assert_eq!(checked_revision(&rig), Some(1));
    }
}

fn shows_copy(rig: &Rig, path: &str, copy: u64) -> bool {
    let pages = [0, 20, 40].map(|page| contents(copy, page * 4092..page * 4092 + 100));
    rig.drives(path).iter().any(|drive| pages.iter().any(|bytes| !drive.find(bytes).is_empty()))
}

#[test]
fn flash_that_has_been_drained_and_removed_shows_no_copy_that_it_has_ever_had() {
    for pause in [Duration::ZERO, SECOND] {
        let mut rig = with_two_flash_devices();
        record(&rig, 1, 0..200 * KIB, 1).unwrap();
        record(&rig, 2, 0..KIB, 2).unwrap();
        rig.restart();
        let path = [FLASH, OTHER_FLASH].into_iter().find(|path| shows_copy(&rig, path, 1)).unwrap();
        command(&rig, path, DiskAction::Drain).unwrap();
        rig.world.run_for(pause);
        while command(&rig, path, DiskAction::Remove).is_err() {
            rig.world.run_for(SECOND / 100);
        }
        rig.process.lose_power();
        assert!(!shows_copy(&rig, path, 1) && !shows_copy(&rig, path, 2), "the removed flash has names");
        rig.restart();
        assert_eq!(checked_revision(&rig), Some(2));
    }
}

#[test]
fn a_spindle_that_has_been_drained_and_removed_shows_no_copy() {
    let rig = without_flash(1);
    record(&rig, 1, 0..20 * KIB, 1).unwrap();
    let mut paths = rig.next_heartbeat().disks.each.into_iter().map(|disk| disk.path);
    let path = paths.find(|path| path != FLASH && shows_copy(&rig, path, 1)).unwrap();
    command(&rig, &path, DiskAction::Drain).unwrap();
    rig.world.run_for(30 * SECOND);
    command(&rig, &path, DiskAction::Remove).unwrap();
    assert!(!shows_copy(&rig, &path, 1), "the removed spindle has names");
}

#[test]
fn a_copy_that_outgrows_flash_moves_to_a_spindle_and_one_that_outgrows_that_is_refused() {
    let mut rig = Rig::new(1, config(96, 1024, false));
    record(&rig, 1, 0..100 * KIB, 1).unwrap();
    assert_eq!(record(&rig, 2, 0..900 * KIB, 2), Err(RecorderError::Full));
    assert_eq!(checked_revision(&rig), Some(1));
    record(&rig, 3, 0..900 * KIB, 2).unwrap();
    assert_eq!(record(&rig, 4, 0..9000 * KIB, 3), Err(RecorderError::Full));
    rig.process.lose_power();
    rig.restart();
    assert_eq!(checked_revision(&rig), Some(2));
}

#[test]
fn a_copy_that_is_small_again_returns_to_flash_and_gives_its_spindle_back() {
    let rig = Rig::new(1, config(96, 1024, false));
    let usable_bytes = || rig.next_heartbeat().profile.usable_bytes;
    record(&rig, 1, 0..20 * KIB, 1).unwrap();
    let before = usable_bytes();
    assert_eq!(record(&rig, 2, 0..900 * KIB, 2), Err(RecorderError::Full));
    rig.world.run_for(20 * SECOND);
    record(&rig, 3, 0..900 * KIB, 2).unwrap();
    rig.world.run_for(20 * SECOND);
    assert!(usable_bytes() < before);
    record(&rig, 4, 0..20 * KIB, 3).unwrap();
    rig.world.run_for(20 * SECOND);
    assert_eq!((usable_bytes(), checked_revision(&rig)), (before, Some(3)));
}

#[test]
fn a_copy_that_moves_to_a_spindle_takes_little_more_than_it_needs() {
    let rig = Rig::new(1, config(1536, 1024, false));
    record(&rig, 1, 0..100 * KIB, 1).unwrap();
    assert_eq!(record(&rig, 2, 0..900 * KIB, 2), Err(RecorderError::Full));
    rig.world.run_for(SECOND);
    let spindles = rig.next_heartbeat().disks.each.into_iter().filter(|disk| disk.path != FLASH);
    let home = spindles.max_by_key(|disk| disk.used_bytes).unwrap();
    assert!((1..home.size_bytes / 500).contains(&home.used_bytes), "it takes {}", home.used_bytes);
}

#[test]
fn flash_that_comes_late_brings_its_copy_back_under_the_promise_that_was_made_meanwhile() {
    let mut rig = with_two_flash_devices();
    record(&rig, 1, 0..20 * KIB, 1).unwrap();
    let holder =
        rig.drives("flash").into_iter().find(|it| !it.find(&contents(1, 0..100)).is_empty()).unwrap();
    rig.process.crash();
    holder.unplug();
    rig.restart();
    assert_eq!(rig.call(&Canvass { gate: gate(), mandate: Some(mandate(5)) }).unwrap().kept.label, None);
    holder.revive();
    rig.world.run_for(30 * SECOND);
    for _ in 0..2 {
        assert_eq!((checked_revision(&rig), kept(&rig).promise), (Some(1), Some(mandate(5).promise)));
        rig.restart();
    }
}

#[test]
fn a_controller_that_has_not_accepted_the_node_gets_no_promise() {
    let (rig, mut foreign) = (Rig::small(1), mandate(1));
    foreign.promise.store = StoreId(2);
    assert_eq!(rig.call(&Canvass { gate: gate(), mandate: Some(foreign) }), Err(RecorderError::OtherStore));
    assert_eq!(kept(&rig), Kept::default());
}

#[test]
fn full_flash_with_the_copy_stays_failed() {
    let rig = with_two_flash_devices();
    record(&rig, 1, 0..10 * KIB, 1).unwrap();
    rig.set_faults(FLASH, DiskFaults { capacity_bytes: Some(0), ..DiskFaults::default() });
    let _may_fail = record(&rig, 1, 10 * KIB..90 * KIB, 2);
    rig.world.run_for(20 * SECOND);
    let flash = || rig.next_heartbeat().disks.each.into_iter().find(|disk| disk.path == FLASH).unwrap();
    let before = flash().errors.write;
    rig.world.run_for(5 * SECOND);
    assert!(flash().state.is_lost() && flash().errors.write - before < 20, "{:?}", flash());
}
