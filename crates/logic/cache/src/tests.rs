use std::collections::BTreeMap;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use weir_core::{Heat, PieceId, Promotion, VolumeId};
use weir_host::Instant;

use crate::index::Index;
use crate::priority::Priority;
use crate::run::{Key, Origin, WINDOW_SLOTS};
use crate::volume::{Locality, ReadCounts};
use crate::{Cache, Reserved, Run, SAVED_PAGE_BYTES, SavedPosition, Wanted};

const GRANULE: u32 = 8;
const PIECE: PieceId = PieceId(1);

fn cache(granules: u32) -> Cache {
    Cache::new(granules * GRANULE, SmallRng::seed_from_u64(1))
}

fn fill(cache: &mut Cache, reserved: Reserved) -> bool {
    reserved.iter().for_each(|&run| cache.filled(run, true));
    !reserved.is_empty()
}

fn offer(cache: &mut Cache, piece: PieceId, granule: u32, heat: Heat) -> bool {
    let reserved = cache.offer(piece, granule * GRANULE, &[heat; GRANULE as usize]);
    fill(cache, reserved)
}

fn full_of(heat: Heat, granules: u32) -> Cache {
    let mut cache = cache(granules);
    (0..granules).for_each(|granule| assert!(offer(&mut cache, PIECE, granule, heat)));
    cache
}

/// Reads a granule through a gateway that remembers nothing. Returns whether it hit, and whether it was promoted.
fn read(cache: &mut Cache, piece: PieceId, granule: u32) -> (bool, bool) {
    read_with(cache, piece, granule, Heat::of_reads(1))
}

fn read_with(cache: &mut Cache, piece: PieceId, granule: u32, heat: Heat) -> (bool, bool) {
    let (slots, promotion) = (granule * GRANULE..(granule + 1) * GRANULE, Promotion::alone(heat));
    if !cache.read(piece, slots.clone(), &promotion).is_empty() {
        return (true, false);
    }
    let reserved = cache.promote(piece, &Wanted::new(&slots, &promotion, &slots), promotion.heat);
    (false, fill(cache, reserved))
}

/// The hit ratio and the promotions for each read, once a cache of 1,000 granules is warm.
fn replay(mut step: impl FnMut(&mut Cache, u32) -> u32) -> (f32, f32) {
    const READS: u32 = 30_000;
    let (mut cache, mut hits, mut promotions) = (cache(1000), 0, 0);
    for nth in 0..2 * READS {
        let granule = step(&mut cache, nth);
        let (is_hit, is_promoted) = read(&mut cache, PIECE, granule);
        hits += u32::from(is_hit && nth >= READS);
        promotions += u32::from(is_promoted && nth >= READS);
    }
    (hits as f32 / READS as f32, promotions as f32 / READS as f32)
}

fn zipf() -> WeightedIndex<f64> {
    WeightedIndex::new((1..=1300).map(|rank| f64::from(rank).powf(-0.99))).unwrap()
}

#[test]
fn a_flat_load_or_a_loop_that_is_larger_than_flash_does_not_churn() {
    let mut rng = SmallRng::seed_from_u64(2);
    for (hit_ratio, promotions) in [replay(|_, _| rng.random_range(0..1300)), replay(|_, nth| nth % 1300)] {
        assert!(hit_ratio > 0.75 && promotions < 0.04, "{hit_ratio}, {promotions}");
    }
}

/// The same through a gateway's counts, where each of 1,300 granules is read so often in a half-life on average.
fn replay_counted(reads_per_half_life: u32, mut next: impl FnMut(u32) -> u32) -> (f32, f32) {
    let (mut cache, mut counts, volume) = (cache(1000), ReadCounts::new(1 << 16), VolumeId::default());
    let (period, mut hits, mut promotions) = (1300 * reads_per_half_life, 0, 0);
    for nth in 0..12 * period {
        if nth % period == 0 {
            counts.age(1.0);
        }
        let granule = next(nth) % 1300;
        counts.count_read(volume, granule.into()..u64::from(granule) + 1);
        let (is_hit, is_promoted) =
            read_with(&mut cache, PIECE, granule, counts.heat_of(volume, (granule * GRANULE).into()));
        hits += u32::from(is_hit && nth >= 6 * period);
        promotions += u32::from(is_promoted && nth >= 6 * period);
    }
    (hits as f32 / (6 * period) as f32, promotions as f32 / (6 * period) as f32)
}

#[test]
fn a_skewed_load_finds_its_way_to_flash() {
    let (mut rng, zipf) = (SmallRng::seed_from_u64(2), zipf());
    let (hit_ratio, promotions) = replay_counted(15, |_| zipf.sample(&mut rng) as u32);
    assert!(hit_ratio > 0.955 && promotions < 0.01, "{hit_ratio}, {promotions}");
}

#[test]
fn a_skewed_load_finds_its_way_to_flash_even_if_its_gateway_remembers_nothing() {
    let (mut rng, zipf) = (SmallRng::seed_from_u64(2), zipf());
    let (hit_ratio, promotions) = replay(|_, _| zipf.sample(&mut rng) as u32);
    assert!(hit_ratio > 0.945 && promotions < 0.01, "{hit_ratio}, {promotions}");
}

#[test]
fn a_guest_that_returns_to_what_it_has_just_read_finds_it_on_flash_even_after_a_flat_load() {
    let mut rng = SmallRng::seed_from_u64(2);
    // Each new granule is read twice, 200 reads apart.
    let twice = |nth: u32| 2000 + nth / 2 - nth % 2 * 100;
    let (hit_ratio, _) = replay(|_, nth| if nth < 20_000 { rng.random_range(0..1300) } else { twice(nth) });
    assert!(hit_ratio > 0.49, "{hit_ratio}");
}

#[test]
fn writes_are_kept_if_they_are_read_back() {
    let (hit_ratio, _) = replay(|cache, nth| {
        offer(cache, PIECE, nth + 200, Heat::UNREAD);
        nth
    });
    assert!(hit_ratio > 0.95, "{hit_ratio}");
}

#[test]
fn writes_that_nobody_reads_do_not_push_out_what_is_being_read() {
    let (mut rng, zipf, mut kept) = (SmallRng::seed_from_u64(2), zipf(), 0);
    let (hit_ratio, _) = replay(|cache, nth| {
        kept += u32::from(offer(cache, PieceId(2), nth, Heat::UNREAD));
        zipf.sample(&mut rng) as u32
    });
    assert!(hit_ratio > 0.945 && kept < 3000, "{hit_ratio}, {kept}");
}

#[test]
fn without_reads_writes_fill_the_cache_only_once() {
    let mut cache = cache(100);
    let rewrite = |cache: &mut Cache| {
        cache.forget(PieceId(9), 0..u32::MAX);
        offer(cache, PieceId(9), 0, Heat::UNREAD)
    };
    assert_eq!((0..300).filter(|_| rewrite(&mut cache)).count(), 100);
    read(&mut cache, PieceId(8), 0);
    assert!(rewrite(&mut cache));
}

#[test]
fn a_burst_of_writes_that_is_larger_than_the_cache_leaves_what_is_hot() {
    let mut cache = cache(8);
    assert!(offer(&mut cache, PIECE, 0, Heat::of_reads(16)));
    let reserved = cache.offer(PieceId(9), 0, &[Heat::UNREAD; 16 * GRANULE as usize]);
    assert!(fill(&mut cache, reserved));
    assert_eq!(cache.find(PIECE, 0..GRANULE).len(), 1);
}

#[test]
fn writes_replace_what_was_read_once_but_not_what_was_read_often_even_if_nothing_is_colder() {
    let is_kept_beside = |reads| offer(&mut full_of(Heat::of_reads(reads), 100), PieceId(2), 0, Heat::UNREAD);
    assert_eq!([1, 2, 16].map(is_kept_beside), [true, false, false]);
}

#[test]
fn a_large_write_takes_free_room_but_evicts_nothing() {
    let mut cache = cache(100);
    assert_eq!((0..200).filter(|&granule| offer(&mut cache, PIECE, granule, Heat::BULK)).count(), 96);
}

#[test]
fn misses_replace_what_a_large_write_left_even_while_they_are_out_of_favour() {
    let mut cache = cache(1000);
    (0..1000).for_each(|granule| _ = offer(&mut cache, PieceId(2), granule, Heat::BULK));
    (0..1300).for_each(|granule| _ = read(&mut cache, PIECE, granule));
    assert!(cache.find(PieceId(2), 0..u32::MAX).len() < 50);
}

#[test]
fn carried_heat_only_needs_to_be_higher_than_the_victims() {
    let mut cache = full_of(Heat::of_reads(5), 100);
    assert!(!offer(&mut cache, PieceId(2), 0, Heat::of_reads(5)));
    assert!(offer(&mut cache, PieceId(2), 0, Heat::of_reads(6)));
}

#[test]
fn a_read_counts_for_all_of_its_granule_but_not_for_unrelated_slots_in_between() {
    let mut cache = full_of(Heat::of_reads(1), 1);
    [1, 3, 5].into_iter().for_each(|index| _ = cache.forget(PIECE, index..index + 1));
    let promotion =
        Promotion { after: 0b10_0000, granule_reach: (0, 6), ..Promotion::alone(Heat::of_reads(9)) };
    assert_eq!(cache.read(PIECE, 0..1, &promotion).len(), 1);
    let reads: Vec<_> = cache.list_heat(PIECE).iter().map(|(index, heat)| (*index, heat.reads())).collect();
    assert_eq!(reads, [(0, 9), (2, 1), (4, 1), (6, 9), (7, 9)]);
}

#[test]
fn under_a_flat_load_nothing_is_taken_over_from_another_node_unless_it_is_far_hotter() {
    let (mut cache, mut rng) = (cache(1000), SmallRng::seed_from_u64(2));
    (0..30_000).for_each(|_| _ = read(&mut cache, PIECE, rng.random_range(0..1300)));
    assert!(cache.take_over(PieceId(2), 0..GRANULE, Heat::of_reads(8)).is_empty());
    assert!(!cache.take_over(PieceId(2), 0..GRANULE, Heat::HOTTEST).is_empty());
}

#[test]
fn granules_are_grouped_as_far_as_a_volume_reads_them_together() {
    let group_blocks_for = |granules: u64| {
        let (mut locality, mut counts) = (Locality::default(), ReadCounts::new(1 << 20));
        let mut rng = SmallRng::seed_from_u64(1);
        let popular: Vec<u64> = (0..2000).map(|_| rng.random_range(0..8000) * granules).collect();
        for _ in 0..3000 * granules {
            let block = (popular[rng.random_range(0..2000)] + rng.random_range(0..granules)) * 8;
            locality.count_read(&mut counts, VolumeId::default(), &(block..block + 1), Instant(0));
        }
        locality.group_blocks()
    };
    assert_eq!([1, 2, 4, 8].map(group_blocks_for), [8, 16, 32, 32]);
}

#[test]
fn groups_are_found_even_if_most_are_read_only_once_and_much_of_the_volume_has_been() {
    let group_blocks_for = |granules: u64| {
        let (mut locality, mut counts) = (Locality::default(), ReadCounts::new(1 << 20));
        let (mut rng, groups) = (SmallRng::seed_from_u64(1), 16_384 / granules);
        let mut by_rank = Vec::from_iter(0..groups);
        by_rank.shuffle(&mut rng);
        let ranks = WeightedIndex::new((1..=groups / 2).map(|rank| (rank as f64).powf(-1.5))).unwrap();
        for _ in 0..200_000 {
            let group = by_rank[ranks.sample(&mut rng)];
            let block = (group * granules + rng.random_range(0..granules)) * 8;
            locality.count_read(&mut counts, VolumeId::default(), &(block..block + 1), Instant(0));
        }
        locality.group_blocks()
    };
    assert_eq!([1, 2, 4].map(group_blocks_for), [8, 16, 32]);
}

#[test]
fn a_read_of_some_slots_that_were_written_together_makes_only_those_hot() {
    let mut cache = cache(1000);
    assert!(offer(&mut cache, PIECE, 0, Heat::UNREAD));
    let found = cache.read(PIECE, 2..4, &Promotion::alone(Heat::of_reads(3)));
    assert_eq!(Vec::from_iter(found.iter().map(|run| (run.indices(), run.address))), [(2..4, 2)]);
    let reads = Vec::from_iter(cache.list_heat(PIECE).into_iter().map(|(_, heat)| heat.reads()));
    assert_eq!(reads, [0, 0, 3, 3, 0, 0, 0, 0]);
}

#[test]
fn kept_slots_evict_the_hottest_and_are_evicted_by_nothing_until_nobody_asks_for_them() {
    let (mut cache, kept, rival) = (full_of(Heat::HOTTEST, 1000), PieceId(2), PieceId(3));
    assert!((0..400).all(|granule| offer(&mut cache, kept, granule, Heat::KEPT)));
    let mut next = 0;
    let mut left_after_rivals = |cache: &mut Cache| {
        for granule in next..next + 5000 {
            (0..2).for_each(|_| _ = read_with(cache, rival, granule, Heat::HOTTEST));
        }
        next += 5000;
        cache.count_pieces(kept).next().filter(|it| it.0 == kept).map_or(0, |it| it.1 / GRANULE)
    };
    (0..3).for_each(|_| cache.begin_period());
    assert_eq!(left_after_rivals(&mut cache), 400);
    assert_eq!(cache.keep(kept, 300 * GRANULE..401 * GRANULE).pop(), Some(400 * GRANULE..401 * GRANULE));
    cache.begin_period();
    assert_eq!(left_after_rivals(&mut cache), 100);
    cache.demote(kept);
    assert_eq!(left_after_rivals(&mut cache), 0);
}

#[test]
fn doubted_slots_stay_until_their_release_which_spares_exactly_those_that_have_been_asked_for() {
    let (mut cache, mut next) = (full_of(Heat::KEPT, 100), 0);
    let mut left_after_rivals = |cache: &mut Cache| {
        for granule in next..next + 1000 {
            (0..2).for_each(|_| _ = read_with(cache, PieceId(2), granule, Heat::HOTTEST));
        }
        next += 1000;
        cache.count_pieces(PIECE).next().filter(|it| it.0 == PIECE).map_or(0, |it| it.1)
    };
    cache.doubt(PIECE);
    cache.begin_period();
    assert_eq!(left_after_rivals(&mut cache), 100 * GRANULE);
    (0..100).map(|granule| granule * GRANULE + 3).for_each(|slot| _ = cache.keep(PIECE, slot..slot + 2));
    cache.release_doubted(PIECE);
    assert_eq!(left_after_rivals(&mut cache), 200);
}

#[test]
fn a_group_of_granules_seems_no_hotter_than_its_granules_once_a_node_could_not_count_so_high() {
    let (mut locality, mut counts, volume) =
        (Locality::default(), ReadCounts::new(1 << 20), VolumeId::default());
    for nth in 0..20 * 4000 {
        let block = (nth % 4000 / 4 * 1001 * 4 + nth % 4) * 8;
        locality.count_read(&mut counts, volume, &(block..block + 1), Instant(0));
    }
    assert_eq!((locality.group_blocks(), locality.heat_of(&counts, volume, 0).reads()), (32, 20));
}

#[test]
fn slots_that_are_demoted_serve_on_and_go_first() {
    let mut cache = full_of(Heat::of_reads(9), 100);
    cache.forget(PIECE, 0..GRANULE);
    offer(&mut cache, PieceId(2), 0, Heat::of_reads(12));
    assert_eq!(
        cache.list_heat(PieceId(2)),
        Vec::from_iter((0..GRANULE).map(|index| (index, Heat::of_reads(12))))
    );
    cache.demote(PieceId(2));
    assert_eq!(cache.find(PieceId(2), 0..1).len(), 1);
    assert!(offer(&mut cache, PieceId(3), 0, Heat::of_reads(1)));
    assert_eq!(cache.find(PieceId(2), 0..1).len(), 0);
}

#[test]
fn a_dead_slot_gives_up_its_room_and_its_neighbours_keep_theirs() {
    let mut cache = full_of(Heat::of_reads(5), 1);
    assert_eq!(cache.forget(PIECE, 3..4), Heat::of_reads(5));
    let found: Vec<_> =
        cache.find(PIECE, 0..GRANULE).iter().map(|run| (run.indices(), run.address)).collect();
    assert_eq!((found, cache.cached_slots()), (vec![(0..3, 0), (4..8, 4)], GRANULE - 1));
}

#[test]
fn a_run_that_was_forgotten_while_it_was_filling_is_not_written_over_its_successor() {
    let mut cache = cache(1);
    let first = cache.offer(PIECE, 0, &[Heat::HOTTEST; 8])[0];
    cache.forget(PIECE, 0..4);
    let second = cache.offer(PIECE, 20, &[Heat::HOTTEST; 4])[0];
    assert_eq!((second.address, &cache.still_reserved(first)[..]), (0, &[first.within(4..8)][..]));
    cache.filled(first, true);
    assert!(cache.find(PIECE, 20..24)[0].is_filling && !cache.find(PIECE, 4..8)[0].is_filling);
}

#[test]
fn short_runs_stop_at_the_memory_of_the_index_though_flash_is_free() {
    let mut cache = Cache::with_index_of(100, 8000, SmallRng::seed_from_u64(1));
    for granule in 0..1000 {
        let heat = [1, 1, 1, 0, 1, 0, 1, 0].map(|is_hot| if is_hot == 1 { Heat::UNREAD } else { Heat::COLD });
        let reserved = cache.offer(PIECE, granule * GRANULE, &heat);
        fill(&mut cache, reserved);
        cache.forget(PIECE, granule * GRANULE + 1..granule * GRANULE + 2);
        assert!(cache.find(PIECE, 0..u32::MAX).len() <= 100);
    }
    assert!(cache.cached_slots() > 50);
}

fn save(cache: &Cache) -> Vec<Vec<u8>> {
    let (mut pages, mut next) = (Vec::new(), Some(SavedPosition::default()));
    while let Some(position) = next {
        let mut page = vec![0xff; SAVED_PAGE_BYTES];
        next = cache.save_page(position, 7, &mut page);
        pages.push(page);
    }
    pages
}

fn restore<'a>(granules: u32, salt: u32, pages: impl IntoIterator<Item = &'a Vec<u8>>) -> Cache {
    let mut cache = cache(granules);
    cache.begin_restoring();
    let restore = |position, page: &Vec<u8>| cache.restore_page(position, salt, page, |_| u32::MAX);
    pages.into_iter().try_fold(SavedPosition::default(), restore);
    cache.end_restoring();
    cache
}

fn churn(cache: &mut Cache, rng: &mut SmallRng, granules: u32) {
    for _ in 0..granules {
        // This pays for the write.
        cache.read(PieceId(99), 0..1, &Promotion::default());
        offer(cache, PieceId(rng.random_range(0..40)), rng.random_range(0..20_000), Heat::UNREAD);
    }
}

#[test]
fn a_saved_index_comes_back_as_it_was_unless_it_is_foreign() {
    let mut cache = cache(5000);
    churn(&mut cache, &mut SmallRng::seed_from_u64(3), 8000);
    let (pages, everything) =
        (save(&cache), |cache: &Cache| Vec::from_iter(cache.index.runs_from(Key::default())));
    assert!((2..=Cache::saved_pages(5000 * GRANULE) as usize).contains(&pages.len()));
    assert_eq!(everything(&restore(5000, 7, &pages)), everything(&cache));
    assert_eq!(restore(5000, 8, &pages).cached_slots(), 0);
}

#[test]
fn a_pass_that_was_cut_short_restores_most_runs_and_gives_no_address_twice() {
    let (mut cache, mut rng) = (cache(5000), SmallRng::seed_from_u64(3));
    churn(&mut cache, &mut rng, 8000);
    let older = save(&cache);
    churn(&mut cache, &mut rng, 500);
    let newer = save(&cache);
    let mut restored = restore(5000, 7, newer[..5].iter().chain(&older[5..]));
    let runs = Vec::from_iter(restored.index.runs_from(Key::default()));
    assert!(runs.len() > 4500 && runs.is_sorted_by(|one, next| (one.piece, one.end()) <= next.key()));
    assert_eq!(restored.cached_slots(), runs.iter().map(|run| run.slots).sum());
    churn(&mut restored, &mut rng, 8000);
}

#[test]
fn prefetching_grows_while_a_volume_reads_neighbours_and_stops_when_it_does_not() {
    let (mut locality, mut counts, mut rng) =
        (Locality::default(), ReadCounts::new(1 << 16), SmallRng::seed_from_u64(1));
    let mut prefetch_after_runs_of = |granules: u64| {
        for _ in 0..600 {
            let first = rng.random_range(0..1 << 30);
            for granule in first..first + granules {
                locality.count_read(
                    &mut counts,
                    VolumeId::default(),
                    &(granule * 8..granule * 8 + 8),
                    Instant(0),
                );
            }
        }
        locality.prefetch().after
    };
    assert_eq!([1, 3, 9, 40, 1].map(&mut prefetch_after_runs_of), [0, 16, 64, 128, 0]);
}

#[test]
fn the_index_agrees_with_a_map_of_single_slots_and_draws_fairly() {
    const SLOTS: u32 = 700;
    let (mut index, mut rng) = (Index::new(SLOTS, u32::MAX), SmallRng::seed_from_u64(1));
    let mut model = BTreeMap::<Key, Run>::new();
    let singles = |run: Run| run.indices().map(move |index| run.within(index..index + 1));
    for _ in 0..30_000 {
        let (piece, first) = (PieceId(rng.random_range(0..7)), WINDOW_SLOTS - 100 + rng.random_range(0..200));
        let (slots, priority) = (first..first + rng.random_range(1..20), Priority(rng.random_range(0..1024)));
        match rng.random_range(0..6) {
            0 => {
                index.remove(piece, slots.clone());
                model.retain(|&(other, index), _| other != piece || !slots.contains(&index));
            }
            1 => {
                index.update(piece, slots, |run| {
                    run.priority = priority;
                    model.extend(singles(*run).map(|slot| (slot.key(), slot)));
                });
            }
            _ => {
                let slots = slots.take_while(|&slot| !model.contains_key(&(piece, slot))).count() as u32;
                if slots > 0 && index.free_slots() > 0 {
                    let (is_filling, origin) = (rng.random(), Origin::ALL[rng.random_range(0..3)]);
                    let like = Run { piece, first, address: 0, slots, is_filling, origin, priority };
                    model.extend(singles(index.place(like)).map(|slot| (slot.key(), slot)));
                }
            }
        }
        let expected = model.range((piece, 0)..(piece, u32::MAX)).map(|(_, &slot)| slot);
        assert!(index.overlapping(piece, 0..u32::MAX).into_iter().flat_map(singles).eq(expected));
        assert_eq!(index.free_slots() as usize, SLOTS as usize - model.len());
    }

    let (mut drawn, runs) = (BTreeMap::<Key, u32>::new(), index.runs_from(Key::default()).count());
    (0..runs * 1000)
        .for_each(|_| *drawn.entry(index.draw::<1>(&mut rng).unwrap()[0].key()).or_default() += 1);
    assert!(drawn.len() == runs && drawn.values().all(|times| (850..1150).contains(times)), "{drawn:?}");
}
