//! A small commit takes one durable step, and damage in one place still hides no loss.

use std::time::Duration;

use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::Heat;
use weir_world::DiskFaults;

use crate::rig::*;

const STEP: Duration = Duration::from_millis(50);

fn durable_steps(rig: &Rig, piece: u64, slots: u32) -> u128 {
    rig.set_faults("flash", DiskFaults { added_write_time: STEP, ..DiskFaults::default() });
    rig.wait(rig.send_append(piece, 100, 0..slots, Heat::COLD)).unwrap().took.as_millis() / STEP.as_millis()
}

#[test]
fn a_small_append_waits_for_flash_once_and_a_large_one_twice() {
    let rig = Rig::new(1, config(16, 52 << 10, false));
    assert_eq!([1, 8, 9].map(|slots| durable_steps(&rig, slots.into(), slots)), [1, 1, 2]);
}

#[test]
fn the_last_small_append_survives_damage_to_any_sector_of_its_frame_or_its_twin() {
    for (copy, sector) in (0..2).flat_map(|copy| (0..9).map(move |sector| (copy, sector))) {
        let mut rig = Rig::small(1);
        let opened = rig.incarnation();
        (0..2).for_each(|index| rig.append(1, 20, index..index + 1).unwrap());
        rig.process.lose_power();
        let frame = rig.flash().find(needle(1, 1).as_bytes())[copy] / 4096 * 4096;
        rig.flash().overwrite(frame + 512 * sector, &[0xee; 512]);
        for _ in 0..3 {
            rig.restart();
            assert_eq!(
                rig.fence(1, opened).map(|it| (it.slots, it.intact)),
                Ok((2, true)),
                "{copy}, {sector}"
            );
            rig.read(1, 0..2).unwrap();
            rig.process.lose_power();
        }
    }
}

/// Appends overlap, and some are too large for a twin, so the cut finds every mixture of twins and receipts.
#[test]
fn a_power_cut_and_damage_in_one_place_never_hide_the_loss_of_an_acknowledged_append() {
    let (mut mended, mut noticed) = (0, 0);
    for seed in 0..1500 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut rig = Rig::new(seed, config(16, [2 << 10, 16 << 10, 52 << 10][seed as usize % 3], false));
        let (opened, mut calls) = (rig.incarnation(), Vec::new());
        for piece in 0..rng.random_range(2..24) {
            let slots = [1, 1, 1, 3, 10][rng.random_range(0..5)];
            calls.push((piece, slots, rig.send_append(piece, 20, 0..slots, Heat::COLD)));
            rig.world.run_for(Duration::from_micros(rng.random_range(0..1200)));
        }
        rig.process.lose_power();
        rig.world.run_for(SECOND);
        calls.retain_mut(|(.., call)| matches!(call.now_or_never(), Some(Ok((Ok(_), _)))));
        let Some((piece, slots, _)) = calls.iter().rev().nth(rng.random_range(0..4) / 3) else { continue };
        let copies = rig.flash().find(needle(*piece, rng.random_range(0..*slots)).as_bytes());
        if copies.is_empty() {
            continue;
        }
        let page =
            copies[rng.random_range(0..3 * copies.len()).saturating_sub(2 * copies.len())] / 4096 * 4096;
        let (start, bytes) =
            (page + 512 * rng.random_range(0..2), [512, 8192, 65_536][rng.random_range(0..3)]);
        rig.flash().overwrite(start, &vec![0xee; bytes.min(rig.flash().size_bytes() - start) as usize]);
        for _ in 0..2 {
            rig.restart();
            for &(other, slots, _) in &calls {
                let copy = rig.fence(other, opened).unwrap();
                assert!(copy.slots == slots || !copy.intact, "seed {seed}: piece {other} is {copy:?}");
                mended += usize::from(other == *piece && copy.slots == slots);
                noticed += usize::from(other == *piece && copy.slots < slots);
            }
        }
    }
    assert!(mended > 100 && noticed > 100, "only {mended} and {noticed} show anything");
}
