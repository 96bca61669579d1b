use std::collections::BTreeMap;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};

use super::*;

const GRANULE: u32 = 8;
const PIECE: PieceId = PieceId(1);
const START: Instant = Instant(0);

fn cache(granules: u32) -> Cache {
    Cache::new(granules * GRANULE, SmallRng::seed_from_u64(1))
}

fn offer(cache: &mut Cache, piece: PieceId, granule: u32, heat: Heat, motive: Motive, now: Instant) -> bool {
    let slots = granule * GRANULE..(granule + 1) * GRANULE;
    let reserved = cache.admit(piece, &[slots], heat, motive, now);
    reserved.iter().for_each(|&run| cache.filled(run, true));
    !reserved.is_empty()
}

fn full_of(heat: Heat, granules: u32) -> Cache {
    let mut cache = cache(granules);
    (0..granules).for_each(|granule| assert!(offer(&mut cache, PIECE, granule, heat, Motive::Miss, START)));
    cache
}

/// The hit ratio and the promotions for each read, once warm, with a working set of 1.3 times the cache.
/// Heat is counted as a gateway would, and a granule is read `reads_per_half_life` times on average.
fn replay(reads_per_half_life: u32, mut next: impl FnMut(u32) -> u32) -> (f32, f32) {
    const GRANULES: u32 = 1300;
    let (mut cache, mut heat) = (cache(1000), [0u8; GRANULES as usize]);
    let (period, mut hits, mut promotions) = (GRANULES * reads_per_half_life, 0, 0);
    for read in 0..12 * period {
        if read % period == 0 {
            heat.iter_mut().for_each(|heat| *heat /= 2);
        }
        if read == 6 * period {
            (hits, promotions) = (0, 0);
        }
        let (granule, now) = (next(read) % GRANULES, START + ASSUMED_HALF_LIFE / period * read);
        heat[granule as usize] = heat[granule as usize].saturating_add(1);
        let heat = Heat(heat[granule as usize]);
        cache.count_client_read();
        match cache.find(PIECE, granule * GRANULE, Some(heat), now) {
            Found::Nothing => {
                promotions += u32::from(offer(&mut cache, PIECE, granule, heat, Motive::Miss, now))
            }
            _ => hits += 1,
        }
    }
    let outcome = (hits as f32 / (6 * period) as f32, promotions as f32 / (6 * period) as f32);
    println!("{reads_per_half_life} reads a half-life: {outcome:?}");
    outcome
}

#[test]
fn a_working_set_larger_than_flash_does_not_churn() {
    let mut rng = SmallRng::seed_from_u64(2);
    for reads_per_half_life in [1, 3, 7, 15, 40] {
        for (hit_ratio, promotions) in
            [replay(reads_per_half_life, |_| rng.random()), replay(reads_per_half_life, |read| read)]
        {
            assert!(hit_ratio > 0.75 && promotions < 0.04, "{hit_ratio}, {promotions}");
        }
    }
}

#[test]
fn a_skewed_load_finds_its_way_to_flash() {
    let (mut rng, zipf) = (SmallRng::seed_from_u64(2), (1..=1300).map(|rank| f64::from(rank).powf(-0.99)));
    let zipf = WeightedIndex::new(zipf).unwrap();
    let (hit_ratio, promotions) = replay(15, |_| zipf.sample(&mut rng) as u32);
    assert!(hit_ratio > 0.955 && promotions < 0.01, "{hit_ratio}, {promotions}");
}

#[test]
fn a_miss_needs_twice_the_heat_and_a_budget_but_carried_heat_only_needs_more() {
    let mut cache = full_of(Heat(10), 100);
    let mut offer = |granule, heat, motive, reads| {
        (0..reads).for_each(|_| cache.count_client_read());
        offer(&mut cache, PieceId(2), granule, Heat(heat), motive, START)
    };
    assert!(!offer(0, 200, Motive::Miss, 9));
    assert!(!offer(0, 22, Motive::Miss, 1));
    assert!(offer(0, 23, Motive::Miss, 0));
    assert!(!offer(1, 10, Motive::Carried, 0));
    assert!(offer(1, 11, Motive::Carried, 0));
}

#[test]
fn heat_fades_until_a_newcomer_beats_it() {
    let mut cache = full_of(Heat(64), 10);
    let mut offer_after = |half_lives| {
        offer(&mut cache, PieceId(2), 0, Heat(9), Motive::Carried, START + ASSUMED_HALF_LIFE * half_lives)
    };
    assert!(!offer_after(2));
    assert!(offer_after(4));
}

#[test]
fn slots_whose_heat_was_taken_serve_on_and_go_first() {
    let mut cache = full_of(Heat(50), 100);
    cache.forget(PIECE, 0..GRANULE);
    offer(&mut cache, PieceId(2), 0, Heat(60), Motive::Carried, START);
    assert_eq!(
        cache.take_heat(PieceId(2), START),
        (0..GRANULE).map(|index| (index, Heat(60))).collect::<Vec<_>>()
    );
    assert_ne!(cache.find(PieceId(2), 0, None, START), Found::Nothing);
    assert!(offer(&mut cache, PieceId(3), 0, Heat(1), Motive::Carried, START));
    assert_eq!(cache.find(PieceId(2), 0, None, START), Found::Nothing);
}

#[test]
fn a_dead_slot_gives_up_its_berth_and_its_neighbours_keep_theirs() {
    let mut cache = full_of(Heat(5), 1);
    cache.forget(PIECE, 3..4);
    let found = [0, 3, 5].map(|index| cache.find(PIECE, index, None, START));
    assert_eq!(
        found,
        [Found::Ready { berth: 0, slots: 3 }, Found::Nothing, Found::Ready { berth: 5, slots: 3 }]
    );
    assert_eq!(cache.cached_slots(), GRANULE - 1);
}

#[test]
fn short_runs_stop_at_the_memory_of_the_index_though_berths_are_free() {
    let mut cache = Cache { index: Index::new(8000, 100), ..cache(1000) };
    for granule in 0..1000 {
        let (first, heat) = (granule * GRANULE, Heat((granule / 4) as u8));
        let scattered = [first..first + 3, first + 4..first + 5, first + 6..first + 7];
        let reserved = cache.admit(PIECE, &scattered, heat, Motive::Carried, START);
        reserved.iter().for_each(|&run| cache.filled(run, true));
        cache.forget(PIECE, first + 1..first + 2);
        assert!(cache.index.overlapping(PIECE, 0..u32::MAX).len() <= 100);
    }
    assert!(cache.cached_slots() > 50);
}

#[test]
fn the_index_agrees_with_a_map_of_single_slots() {
    const BERTHS: u32 = 700;
    let (mut index, mut rng) = (Index::new(BERTHS, u32::MAX), SmallRng::seed_from_u64(3));
    let mut model = BTreeMap::<Key, Run>::new();
    let singles = |run: Run| (run.first..run.end()).map(move |slot| run.within(slot..slot + 1));
    for step in 0..20_000 {
        let (piece, now) = (PieceId(rng.random_range(0..7)), step / 50);
        let first = run::WINDOW_SLOTS - 100 + rng.random_range(0..200);
        let (slots, heat) = (first..first + rng.random_range(0..40), Heat(rng.random()));
        match rng.random_range(0..100) {
            0 => {
                index.remove(piece, 0..u32::MAX);
                model.retain(|key, _| key.0 != piece);
            }
            1..20 => {
                index.remove(piece, slots.clone());
                model.retain(|key, _| key.0 != piece || !slots.contains(&key.1));
            }
            20..40 => {
                let run = index.update(piece, first, |run| (run.heat, run.heated_at) = (heat, now));
                assert_eq!(run.is_some(), model.contains_key(&(piece, first)));
                model.extend(run.into_iter().flat_map(singles).map(|slot| (slot.key(), slot)));
            }
            _ => {
                let slots = slots.take_while(|&slot| !model.contains_key(&(piece, slot))).count() as u8;
                if slots > 0 && index.free_berths() > 0 {
                    let like =
                        Run { piece, first, berth: 0, slots, filling: rng.random(), heat, heated_at: now };
                    model.extend(singles(index.place(like)).map(|slot| (slot.key(), slot)));
                }
            }
        }
        let seen = |slot: Run| (slot.key(), slot.berth, slot.filling, slot.heat_at(now));
        let expected = model.range((piece, 0)..(piece, u32::MAX)).map(|(_, &slot)| seen(slot));
        assert!(index.overlapping(piece, 0..u32::MAX).into_iter().flat_map(singles).map(seen).eq(expected));
        assert_eq!(index.free_berths() as usize, BERTHS as usize - model.len());
    }

    let mut drawn = BTreeMap::<Key, u32>::new();
    let runs: usize = (0..7).map(|piece| index.overlapping(PieceId(piece), 0..u32::MAX).len()).sum();
    (0..runs * 1000)
        .for_each(|_| *drawn.entry(index.draw::<1>(&mut rng).unwrap()[0].key()).or_default() += 1);
    assert!(drawn.len() == runs && drawn.values().all(|times| (850..1150).contains(times)), "{drawn:?}");
}
