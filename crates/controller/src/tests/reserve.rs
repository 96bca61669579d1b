use weir_core::{ExtentNumber, Policy};
use weir_wire::control::{Garbage, Grade, Purpose};

use super::rig::*;
use crate::extents::slots;

const CLEANING: Purpose = Purpose::Cleaning { cold: false };

fn another_volume(rig: &mut Rig, name: &str, policy: Policy) -> Owned {
    let (session, volume) = (rig.join(name), rig.create(name, policy).unwrap());
    rig.take_over(session, volume, None)
}

/// Writes and seals extents for as long as they are given.
fn take_all(rig: &mut Rig, owned: Owned, purpose: Purpose) -> Vec<ExtentNumber> {
    let take = || {
        let (extent, _) = rig.open(owned, purpose)?;
        rig.seal(owned, extent.number, slots(&extent)).unwrap();
        Some(extent.number)
    };
    std::iter::from_fn(take).collect()
}

/// Two volumes, whose overwrites wait for the cleaners.
fn overwritten() -> (Rig, [Owned; 2]) {
    let mut rig = Rig::new(&[256; 4]);
    let volumes = ["first", "second"].map(|name| another_volume(&mut rig, name, copies(2)));
    rig.fill(volumes[0]);
    rig.cell.set_garbage(volumes[0].volume, Garbage(u64::MAX));
    take_all(&mut rig, volumes[0], Purpose::Writes);
    (rig, volumes)
}

#[test]
fn without_a_fault_upkeep_never_enters_the_headroom_however_long_it_waits() {
    let (mut rig, volumes) = overwritten();
    for _ in 0..3 {
        for (owned, purpose) in volumes.into_iter().flat_map(|v| [(v, CLEANING), (v, Purpose::Upkeep)]) {
            take_all(&mut rig, owned, purpose);
            assert_eq!(rig.cell.ledger.deficit_bytes(), 0);
        }
        rig.run(5.0);
    }
}

#[test]
fn the_last_reserve_is_lent_to_one_volume_until_its_checkpoint_for_which_cleaning_leaves_room() {
    let (mut rig, [first, second]) = overwritten();
    let cleaned = take_all(&mut rig, first, CLEANING);
    assert!([CLEANING, Purpose::Upkeep].into_iter().all(|purpose| rig.open(second, purpose).is_none()));
    assert_eq!(rig.open(first, Purpose::Upkeep).unwrap().1, Grade::Upkeep);

    rig.delete(first, cleaned[cleaned.len() - 1..].into());
    assert!(rig.open(second, Purpose::Upkeep).is_some());
    assert!(rig.open(first, Purpose::Upkeep).is_none());
}

#[test]
fn a_borrower_that_never_commits_does_not_keep_the_last_reserve() {
    let (mut rig, [first, second]) = overwritten();
    take_all(&mut rig, first, CLEANING);
    rig.run(2.0);
    assert!(rig.open(second, Purpose::Upkeep).is_some());
}

#[test]
fn a_flood_of_trims_leaves_room_to_clean_an_extent_and_to_commit() {
    let (mut rig, [first, _]) = overwritten();
    assert!(!take_all(&mut rig, first, Purpose::Trims).is_empty());
    let (output, _) = rig.open(first, CLEANING).unwrap();
    assert_eq!(slots(&output), SLOTS);
    assert!(rig.open(first, Purpose::Upkeep).is_some());
}

#[test]
fn once_a_fault_has_left_no_reserve_a_checkpoint_may_enter_the_headroom() {
    let (mut rig, [first, _]) = overwritten();
    take_all(&mut rig, first, Purpose::Upkeep);
    rig.kill(0);
    rig.restart(0);
    rig.run(3.0);
    assert!(rig.open(first, Purpose::Upkeep).is_some());
}
