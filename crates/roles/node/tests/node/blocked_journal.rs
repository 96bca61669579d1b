//! A journal that is full of slots for a spindle that is out of service does not stop its node.

use std::collections::BTreeMap;

use rand::Rng;
use weir_core::Heat;
use weir_wire::node::NodeError;

use crate::rig::*;

const SPINDLE: &str = "slow/spindle-1";
const PIECE_SLOTS: u32 = 200;
const SEEDS: u64 = 60;
/// From this seed on, the spindle disappears when its slots take about half of the largest journal.
const FIRST_HALF_FULL_SEED: u64 = 48;

struct Stranded {
    rig: Rig,
    /// The acknowledged length of each piece.
    lengths: BTreeMap<u64, u32>,
    /// The pieces that lie on the spindle.
    out_of_reach: Vec<u64>,
}

/// A spindle hangs while appends go on, until the journal has no more room or for a while less. Then it disappears,
/// and with some seeds the node loses its power too.
fn strand_slots(seed: u64) -> Stranded {
    let (flash_kib, mut slots_left) = match seed {
        ..FIRST_HALF_FULL_SEED => ([512, 2 << 10, 13 << 10][seed as usize % 3], u32::MAX),
        _ => (13 << 10, 650),
    };
    let mut rig = Rig::new(seed, config(512, flash_kib, false));
    let mut rng = rig.world.host().rng();
    let mut lengths: BTreeMap<u64, u32> = (0..rng.random_range(24..150)).map(|piece| (piece, 3)).collect();
    lengths.keys().for_each(|&piece| rig.append(piece, PIECE_SLOTS, 0..3).unwrap());
    rig.world.run_for(20 * SECOND);

    rig.drives(SPINDLE)[0].hang();
    let most_slots = [1, 4, 12][rng.random_range(0..3)];
    for _ in 0..if seed % 4 == 3 { rng.random_range(20..400) } else { 4000 } {
        let piece = rng.random_range(0..lengths.len() as u64);
        let indices = lengths[&piece]..PIECE_SLOTS.min(lengths[&piece] + rng.random_range(1..=most_slots));
        let append = rig.send_append(piece, PIECE_SLOTS, indices.clone(), Heat::COLD);
        let Some(Ok((Ok(_), _))) = rig.world.try_block_on(2 * SECOND, append) else { break };
        lengths.insert(piece, indices.end);
        let Some(left) = slots_left.checked_sub(indices.len() as u32) else { break };
        slots_left = left;
    }
    rig.drives(SPINDLE)[0].unplug();
    for _ in 0..seed / 4 % 3 {
        rig.process.lose_power();
        rig.restart();
    }
    rig.world.run_for(40 * SECOND);
    let held: BTreeMap<_, _> = rig.piece_list().into_iter().map(|(piece, slots, _)| (piece, slots)).collect();
    let out_of_reach: Vec<_> = lengths.keys().copied().filter(|piece| held[piece] == 0).collect();
    assert!(out_of_reach.len().abs_diff(lengths.len() / 3) <= 1, "seed {seed}: {held:?}");
    Stranded { rig, lengths, out_of_reach }
}

/// The answer must come soon, whatever it is.
fn append_promptly(rig: &Rig, piece: u64, seed: u64) -> Result<(), NodeError> {
    let reply = rig.world.try_block_on(2 * SECOND, rig.send_append(piece, PIECE_SLOTS, 0..150, Heat::COLD));
    reply.unwrap_or_else(|| panic!("seed {seed}: an append gets no answer")).unwrap().0.map(drop)
}

#[test]
fn the_node_serves_its_other_spindles_and_either_takes_appends_or_says_that_it_does_not() {
    let mut refusals = 0;
    for seed in 0..SEEDS {
        let Stranded { rig, lengths, out_of_reach } = strand_slots(seed);
        let refuses = rig.next_heartbeat().disks.refuses_new_data;
        refusals += u64::from(refuses);
        for piece in 1000..1010 {
            assert_eq!(append_promptly(&rig, piece, seed).is_err(), refuses, "seed {seed}");
            rig.put(piece + 1000, 20).unwrap();
        }
        for (&piece, &length) in lengths.iter().filter(|(piece, _)| !out_of_reach.contains(piece)) {
            assert!(rig.seal_and_delete(&[(piece, length)], &[]).is_empty(), "seed {seed}");
            rig.read(piece, 0..length).unwrap();
        }
    }
    assert!((5..SEEDS - 5).contains(&refusals), "{refusals} seeds have filled the journal");
}

#[test]
fn the_node_takes_appends_once_the_pieces_have_been_rebuilt_elsewhere_and_deleted() {
    for seed in 0..SEEDS {
        let Stranded { mut rig, out_of_reach, .. } = strand_slots(seed);
        rig.seal_and_delete(&[], &out_of_reach);
        for round in 0..2 {
            assert!(!rig.next_heartbeat().disks.refuses_new_data, "seed {seed}");
            (0..10).for_each(|nth| append_promptly(&rig, 1000 + 10 * round + nth, seed).unwrap());
            rig.process.lose_power();
            rig.restart();
        }
    }
}

#[test]
fn nothing_is_lost_if_the_spindle_comes_back() {
    for seed in 0..SEEDS {
        let Stranded { rig, lengths, .. } = strand_slots(seed);
        (1000..1010).for_each(|piece| _ = append_promptly(&rig, piece, seed));
        rig.drives(SPINDLE)[0].revive();
        rig.world.run_for(15 * SECOND);
        assert!(!rig.next_heartbeat().disks.refuses_new_data, "seed {seed}");
        lengths.into_iter().for_each(|(piece, length)| rig.read(piece, 0..length).unwrap());
        (2000..2010).for_each(|piece| append_promptly(&rig, piece, seed).unwrap());
    }
}
