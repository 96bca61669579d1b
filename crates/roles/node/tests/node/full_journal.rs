//! A node that starts with little or no room in its journal still recovers, and takes appends again.

use std::collections::VecDeque;

use rand::Rng;
use weir_core::{Heat, Incarnation, PieceId};
use weir_wire::node::Inventory;
use weir_world::Drive;

use crate::rig::*;

const PIECE_SLOTS: u32 = 64;
const LONG_PIECE_SLOTS: u32 = 256;
/// Each piece has this many slots on its spindle at first, so its next destage starts within a page.
const FIRST_SLOTS: u32 = 3;
const SPARE_OFFSET: u64 = 8192;
const SEEDS: u64 = 40;

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Nothing,
    LastTableBatches,
}

struct Crashed {
    rig: Rig,
    incarnation: Incarnation,
    acknowledged: Vec<u32>,
}

/// Appends to one piece after another until the journal has been written all over, and crashes the node.
fn crash_after_bursts(seed: u64, loss: Loss) -> Crashed {
    let (flash_kib, journal_slots) = [(2 << 10, 96), (13 << 10, 520)][seed as usize % 2];
    let rig = Rig::new(seed, config(256, flash_kib, seed % 4 < 2));
    let mut rng = rig.world.host().rng();
    let most_slots = rng.random_range(4..24);
    let mut acknowledged = vec![FIRST_SLOTS; (journal_slots * 5 / most_slots) as usize];
    (0..acknowledged.len() as u64).for_each(|piece| rig.append(piece, PIECE_SLOTS, 0..FIRST_SLOTS).unwrap());
    rig.world.run_for(20 * SECOND);
    let old_tables = tables_of(&rig);
    // The tables get another batch, and the journal will learn of it, so it will not be applied to the old ones.
    (0..3).for_each(|nth| rig.put(2000 + nth, PIECE_SLOTS).unwrap());
    rig.seal_and_delete(&[], &[2000, 2001, 2002]);
    rig.world.run_for(4 * SECOND);

    let mut calls = VecDeque::new();
    for (piece, slots) in (0..).zip(&mut acknowledged) {
        *slots += rng.random_range(1..=most_slots);
        calls.push_back(rig.send_append(piece, PIECE_SLOTS, FIRST_SLOTS..*slots, Heat::COLD));
        if calls.len() > 4 {
            rig.wait(calls.pop_front().unwrap()).unwrap();
        }
    }
    calls.into_iter().for_each(|call| _ = rig.wait(call).unwrap());
    rig.process.crash();
    if loss == Loss::LastTableBatches {
        old_tables.iter().for_each(|(table, spindle)| spindle.overwrite(0, table));
    }
    Crashed { incarnation: rig.incarnation(), rig, acknowledged }
}

/// Appends up to a journal's worth to a few pieces at random, and crashes the node.
fn crash_after_mixed_appends(seed: u64, loss: Loss) -> Crashed {
    let (flash_kib, journal_slots) = [(2 << 10, 96), (13 << 10, 520)][seed as usize % 2];
    let mut rig = Rig::new(seed, config(128, flash_kib, seed % 4 < 2));
    let mut rng = rig.world.host().rng();
    let mut acknowledged = vec![FIRST_SLOTS; rng.random_range(6..60)];
    (0..acknowledged.len() as u64)
        .for_each(|piece| rig.append(piece, LONG_PIECE_SLOTS, 0..FIRST_SLOTS).unwrap());
    rig.world.run_for(20 * SECOND);
    let old_tables = tables_of(&rig);

    let (mut calls, most_slots) = (VecDeque::new(), rng.random_range(1..8));
    let mut slots_left: u32 = rng.random_range(journal_slots / 2..journal_slots);
    while slots_left > 0 {
        let piece = rng.random_range(0..acknowledged.len());
        let (at, count) = (acknowledged[piece], rng.random_range(1..=most_slots).min(slots_left));
        calls.push_back(rig.send_append(piece as u64, LONG_PIECE_SLOTS, at..at + count, Heat::COLD));
        (acknowledged[piece], slots_left) = (at + count, slots_left - count);
        if calls.len() > 20 {
            rig.wait(calls.pop_front().unwrap()).unwrap();
        }
    }
    calls.into_iter().for_each(|call| _ = rig.wait(call).unwrap());
    let incarnation = rig.incarnation();
    rig.process.crash();
    if loss == Loss::LastTableBatches {
        // A start tells the journal how far the tables have come, so it will not be applied to older ones.
        rig.restart();
        rig.process.crash();
        old_tables.iter().for_each(|(table, spindle)| spindle.overwrite(0, table));
    }
    Crashed { rig, incarnation, acknowledged }
}

/// Seals one piece after another until every segment of the journal has held some of their records, and crashes the node.
fn crash_after_seals(seed: u64, loss: Loss) -> Crashed {
    let rig = Rig::new(seed, config(256, 2 << 10, false));
    let acknowledged = vec![FIRST_SLOTS; 200 + seed as usize];
    let pieces = 0..acknowledged.len() as u64;
    pieces.clone().for_each(|piece| rig.append(piece, PIECE_SLOTS, 0..FIRST_SLOTS).unwrap());
    rig.world.run_for(20 * SECOND);
    let old_tables = tables_of(&rig);
    for piece in pieces {
        rig.seal_and_delete(&[(piece, FIRST_SLOTS)], &[]);
        rig.world.run_for(SECOND / 5);
    }
    rig.process.crash();
    if loss == Loss::LastTableBatches {
        old_tables.iter().for_each(|(table, spindle)| spindle.overwrite(0, table));
    }
    Crashed { incarnation: rig.incarnation(), rig, acknowledged }
}

/// Returns each spindle with all that lies before its pieces.
fn tables_of(rig: &Rig) -> Vec<(Vec<u8>, Drive)> {
    let table = |spindle: Drive| {
        let first_slot = spindle.find(b"<slot 0 of").into_iter().min().unwrap();
        (spindle.read(0, first_slot as usize / 4096 * 4096), spindle)
    };
    rig.drives("slow").into_iter().map(table).collect()
}

fn assert_recovers(crash: fn(u64, Loss) -> Crashed, seed: u64, loss: Loss) {
    let Crashed { mut rig, incarnation, acknowledged } = crash(seed, loss);
    rig.restart();
    rig.world.run_for(5 * SECOND);
    assert!(
        rig.call(&Inventory { metadata_version: metadata_version(1), open_incarnations: Default::default() })
            .is_ok(),
        "seed {seed}: the node is still recovering"
    );
    let append = rig.world.try_block_on(5 * SECOND, rig.send_append(1000, PIECE_SLOTS, 0..50, Heat::COLD));
    assert!(matches!(append, Some(Ok((Ok(_), _)))), "seed {seed}: the node takes no appends: {append:?}");

    let held = rig.piece_list();
    for (piece, &slots) in (0..).zip(&acknowledged) {
        let (_, held_slots, _) = held[piece as usize];
        rig.read(piece, 0..held_slots).unwrap();
        if held_slots != slots {
            assert!(loss != Loss::Nothing, "seed {seed}: piece {piece} is short");
            assert!(
                !rig.fence(piece, incarnation).unwrap().intact,
                "seed {seed}: piece {piece} hides a loss"
            );
        }
    }
    rig.process.lose_power();
    rig.restart();
    assert_eq!(rig.piece_list(), held, "seed {seed}");
    held.into_iter().for_each(|(piece, slots, _)| rig.read(piece, 0..slots).unwrap());
}

#[test]
fn a_node_that_crashed_with_a_full_journal_recovers_everything() {
    (0..SEEDS).for_each(|seed| assert_recovers(crash_after_bursts, seed, Loss::Nothing));
}

/// The older tables make slots count again that had been destaged, in segments that had been freed.
#[test]
fn a_node_with_a_full_journal_recovers_even_if_its_tables_have_lost_their_last_batches() {
    (0..SEEDS).for_each(|seed| assert_recovers(crash_after_bursts, seed, Loss::LastTableBatches));
}

#[test]
fn a_node_whose_older_tables_fill_its_journal_takes_appends_again() {
    (0..60).for_each(|seed| assert_recovers(crash_after_mixed_appends, seed, Loss::LastTableBatches));
}

/// To the older tables the pieces are unsealed, so the journal needs their records again.
#[test]
fn a_node_takes_appends_again_even_if_records_keep_every_segment_in_use() {
    (0..150).for_each(|seed| assert_recovers(crash_after_seals, seed, Loss::LastTableBatches));
}

/// The power fails during a rewrite for whose copy the journal has no room, and again while
/// the next start repairs that page.
#[test]
fn a_page_that_is_torn_while_an_overfull_journal_has_no_copy_loses_no_slot() {
    let mut rewrites_without_copy = 0;
    for seed in 0..SEEDS {
        let Crashed { mut rig, acknowledged, .. } = crash_after_bursts(seed, Loss::LastTableBatches);
        // Hiding each piece's next slot on its spindle shows when its page is written again.
        let mut places = Vec::new();
        for spindle in rig.drives("slow") {
            for offset in spindle.find(format!("<slot {FIRST_SLOTS} of piece").as_bytes()) {
                let is_it = |piece: &u64| {
                    spindle.read(offset, 32).starts_with(needle(*piece, FIRST_SLOTS).as_bytes())
                };
                places.extend(
                    (0..acknowledged.len() as u64).find(is_it).map(|it| (it, spindle.clone(), offset)),
                );
                spindle.overwrite(offset, b"?");
            }
        }
        rig.start();
        let is_rewritten_without_copy = |(_, spindle, offset): &&(u64, Drive, u64)| {
            let shared_bytes = offset % 4096;
            let saved = spindle.read(SPARE_OFFSET, shared_bytes as usize);
            spindle.read(*offset, 1) == b"<" && saved == spindle.read(offset - shared_bytes, saved.len())
        };
        let rewritten = (0..10_000).find_map(|_| {
            rig.world.run_for(SECOND / 20_000);
            places.iter().find(is_rewritten_without_copy)
        });
        let Some((piece, spindle, offset)) = rewritten else { continue };
        rewrites_without_copy += 1;
        let page = offset - offset % 4096;
        let tear = |rig: &Rig| {
            rig.process.lose_power();
            spindle.overwrite(page, &[0xee; 4096]);
        };
        tear(&rig);
        // The copy from the first time that this page was rewritten may still be on flash, and would be used instead.
        let copies = rig.flash().find(needle(*piece, FIRST_SLOTS - 1).as_bytes());
        copies.into_iter().for_each(|offset| rig.flash().flip_bit(offset + 100));
        rig.start();
        for _ in 0..50_000 {
            rig.world.run_for(SECOND / 50_000);
            if spindle.read(page, 4096) != [0xee; 4096] {
                break;
            }
        }
        // Once the spare page is being cleared, the repair is durable and can no longer be torn.
        if spindle.read(SPARE_OFFSET, 4096) != [0; 4096] {
            tear(&rig);
        }
        rig.restart();
        rig.world.run_for(5 * SECOND);
        let is_damaged = |rig: &Rig| rig.next_heartbeat().damaged.contains(&PieceId(*piece));
        if is_damaged(&rig) {
            // The older tables may have cost the piece its end, but no more than they do without any tear.
            let mut untorn = crash_after_bursts(seed, Loss::LastTableBatches).rig;
            untorn.restart();
            untorn.world.run_for(5 * SECOND);
            let [held, held_untorn] = [&rig, &untorn].map(|rig| rig.piece_list()[*piece as usize].1);
            assert!(is_damaged(&untorn) && held == held_untorn, "seed {seed}");
            rig.read(*piece, 0..held).unwrap();
        }
        rig.read(*piece, 0..FIRST_SLOTS).unwrap();
    }
    assert!(rewrites_without_copy >= 5, "only {rewrites_without_copy} seeds show anything");
}
