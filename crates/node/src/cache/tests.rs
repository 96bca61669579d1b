use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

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
