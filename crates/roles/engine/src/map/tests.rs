use std::collections::BTreeMap;

use proptest::prelude::*;
use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::Subject;

use super::*;

/// A map with a fake log under it.
#[derive(Default)]
struct Backed {
    map: BlockMap,
    blocks: BTreeMap<Location, Vec<u8>>,
    appended: u32,
    /// What the pages that have been stored would have taken, had they been packed together.
    page_slots: usize,
}

impl Backed {
    fn next_location(&mut self) -> Location {
        self.appended += 1;
        Location::new(ExtentNumber(1 + u64::from(self.appended / 16)), self.appended % 16)
    }

    fn locate(&mut self, block: u64) -> Option<Location> {
        loop {
            let Missing { location, .. } = match self.map.locate(block) {
                Ok(found) => return found,
                Err(missing) => missing,
            };
            for page in page::unpack(&self.blocks[&location]).unwrap() {
                self.map.install(&page, location).unwrap();
            }
        }
    }

    fn set(&mut self, block: u64, mapped: bool) -> Option<Location> {
        self.locate(block);
        let location = mapped.then(|| self.next_location());
        self.map.set(block, location);
        location
    }

    fn store(&mut self, image: &mut Image, changes: Vec<Change>) {
        self.page_slots += page::pack(changes.iter().map(|page| (page.key, &*page.entries))).blocks.len();
        for Change { key, entries } in changes {
            let mut packed = page::pack([(key, &*entries)]);
            let location = packed.blocks.pop().map(|block| {
                let location = self.next_location();
                self.blocks.insert(location, block);
                location
            });
            self.map.stored(image, key, packed.pages[0].stored_bytes, location);
        }
    }

    fn checkpoint_around(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Summary {
        let mut image = self.map.image();
        let mut leaves = self.map.take_unstored(2);
        meanwhile(self);
        leaves.extend(self.map.take_unstored(usize::MAX));
        self.store(&mut image, leaves);
        self.map.add_indexes(&mut image);
        self.forget();
        let indexes = self.map.take_unstored(usize::MAX);
        self.store(&mut image, indexes);
        Summary::decode(&image.summary.encode()).unwrap()
    }

    fn read(&mut self, block: u64) -> Option<Location> {
        let found = self.map.recall(block).unwrap_or_else(|_| self.locate(block));
        self.map.mark_read(&(block..block + 1));
        found
    }

    fn run_clock(&mut self, part: Part, rounds: usize) {
        (0..rounds * STEPS_PER_ROUND).for_each(|_| self.map.step_clock(part));
    }

    fn forget(&mut self) {
        self.run_clock(Part::Leaves, 2);
        self.run_clock(Part::Indexes, 2);
    }
}

fn changes() -> impl Strategy<Value = Vec<(u64, bool)>> {
    let block = (0..3u64, 0..3u64, 0..6u64).prop_map(|(index, leaf, block)| index << 16 | leaf << 8 | block);
    prop::collection::vec((block, prop::bool::weighted(0.7)), 0..40)
}

proptest! {
    #[test]
    fn a_checkpoint_holds_the_map_as_it_was_when_it_began(rounds in prop::collection::vec((changes(), changes()), 1..5)) {
        let (mut backed, mut model) = (Backed::default(), BTreeMap::new());
        for (before, during) in rounds {
            model.extend(before.iter().map(|&(block, mapped)| (block, backed.set(block, mapped))));
            let expected = model.clone();
            let summary = backed.checkpoint_around(|backed| {
                model.extend(during.iter().map(|&(block, mapped)| (block, backed.set(block, mapped))));
                backed.forget();
            });
            let mut reopened = Backed { map: BlockMap::new(summary), blocks: backed.blocks.clone(), appended: 1 << 20, page_slots: 0 };
            for (&block, &location) in &expected {
                prop_assert_eq!(reopened.locate(block), location);
                reopened.set(block, false);
            }
            prop_assert_eq!(reopened.checkpoint_around(|_| {}), Summary::default(), "usage has leaked");
        }
        backed.forget();
        for (block, location) in model {
            prop_assert_eq!(backed.locate(block), location);
        }
    }
}

proptest! {
    #[test]
    fn deferred_blocks_are_found_by_each_later_owner_and_leak_no_usage(
        owners in prop::collection::vec((changes(), changes()), 1..6),
    ) {
        let (mut backed, mut model) = (Backed::default(), BTreeMap::new());
        for (replayed, read) in owners {
            for (block, is_write) in replayed {
                let location = is_write.then(|| backed.next_location());
                match location {
                    Some(location) => drop(backed.map.set_or_defer(block, location)),
                    None => drop(backed.set(block, false)),
                }
                model.insert(block, location);
            }
            let summary = backed.checkpoint_around(|backed| {
                for (block, _) in read.iter().take(3) {
                    assert_eq!(backed.locate(*block), model.get(block).copied().flatten());
                }
            });
            prop_assert!(model.values().flatten().all(|at| summary.usage.live_bytes(at.extent()) > 0));
            backed.map = BlockMap::new(summary);
        }
        for (block, location) in model {
            prop_assert_eq!(backed.locate(block), location);
            backed.set(block, false);
        }
        prop_assert_eq!(backed.checkpoint_around(|_| {}), Summary::default(), "usage has leaked");
    }
}

proptest! {
    #[test]
    fn blocks_that_are_deferred_during_checkpoints_are_found_and_leak_no_usage(
        rounds in prop::collection::vec(changes(), 1..6),
    ) {
        let (mut backed, mut model) = (Backed::default(), BTreeMap::new());
        for changes in rounds {
            backed.checkpoint_around(|backed| {
                for (block, is_write) in changes {
                    if is_write {
                        let location = backed.next_location();
                        backed.map.set_or_defer(block, location);
                        model.insert(block, location);
                    } else {
                        assert_eq!(backed.locate(block), model.get(&block).copied());
                        backed.forget();
                    }
                }
            });
        }
        for (block, location) in model {
            prop_assert_eq!(backed.locate(block), Some(location));
            backed.set(block, false);
        }
        prop_assert_eq!(backed.checkpoint_around(|_| {}), Summary::default(), "usage has leaked");
        prop_assert_eq!(backed.map.check(), Ok(()));
    }
}

#[test]
fn a_deferred_block_is_moved_and_has_its_room_without_its_leaf() {
    let mut backed = Backed::default();
    let old = backed.set(0, true).unwrap();
    backed.map = BlockMap::new(backed.checkpoint_around(|_| {}));
    let [from, to] = [7, 8].map(|extent| Location::new(ExtentNumber(extent), 0));
    backed.map.set_or_defer(0, from);
    assert_eq!(backed.map.has_own_room(0, |_| true), Ok(true));
    assert!(!backed.map.adopt(Move { block: 0, from: old, to }));
    assert!(backed.map.adopt(Move { block: 0, from, to }));
    assert_eq!(backed.locate(0), Some(to));
    backed.set(0, false);
    assert_eq!(backed.checkpoint_around(|_| {}), Summary::default(), "usage has leaked");
}

#[test]
fn a_root_and_a_summary_are_read_as_they_were_first_written_and_an_older_root_is_refused() {
    let at = Location::new(ExtentNumber(1), 2);
    let root = Root::decode(&[8, 0x80, 0x80, 0x40, 1, 0x82, 0x80, 0x40, 2]);
    assert_eq!(root, Some(Root { summary: vec![at, at.plus(1)], ..Root::default() }));
    assert_eq!(Root::decode(&[1, 0x80, 0x80, 0x40, 1, 0x82, 0x80, 0x40, 0]), None);
    let map = BlockMap::new(
        Summary::decode(&[8, 1, 3, 0x82, 0x80, 0x40, 1, 1, 9, 7, 0, 1, 5, 2, 8, 8, 0]).unwrap(),
    );
    assert_eq!(map.stored_at(PageKey::Index(3)), Ok(Some(at)));
    assert_eq!((map.summary().usage.live_bytes(at.extent()), map.summary().stored_blocks), (9, 7));
    assert_eq!(map.partial().overlay(4..8).lay_over_hole().concat(), [0, 8, 8, 0]);
}

/// Returns a map that has blocks 0 and 1 in extent 1, but counts one of them in extent 9.
fn undercounting() -> Backed {
    let mut backed = Backed::default();
    let counted = [0, 1].map(|block| backed.set(block, true))[1];
    let elsewhere = Some(Location::new(ExtentNumber(9), 0));
    backed.map.count_move(counted, elsewhere);
    backed
}

#[test]
fn an_extent_whose_count_reaches_zero_too_early_is_not_named_as_unused() {
    let mut backed = undercounting();
    backed.set(0, false);
    assert_eq!(backed.map.check(), Ok(()));
    let image = backed.map.image();
    let unused = backed.map.unused_extents(&image, vec![ExtentNumber(1)]);
    assert_eq!(unused, Err(BrokenInvariant::ExtentUndercounted(ExtentNumber(1))));
}

#[test]
fn after_a_count_has_gone_below_zero_no_extent_is_named_as_unused() {
    let mut backed = undercounting();
    backed.set(0, false);
    backed.set(1, false);
    let image = backed.map.image();
    assert!(backed.map.check().is_err());
    assert!(backed.map.unused_extents(&image, vec![ExtentNumber(2)]).is_err());
}

#[test]
fn a_moved_block_is_not_adopted_after_a_rewrite() {
    let mut backed = Backed::default();
    let from = backed.set(7, true).unwrap();
    let rewritten = backed.set(7, true);
    let to = backed.next_location();
    assert!(!backed.map.adopt(Move { block: 7, from, to }));
    assert_eq!(backed.locate(7), rewritten);
}

#[test]
fn the_worst_page_fits_in_a_slot() {
    let far = |index: usize| {
        Location::new(ExtentNumber(if index.is_multiple_of(2) { 1 } else { (1 << 44) - 2 }), 1 << 18)
    };
    let entries: Entries = std::array::from_fn(|index| Some(far(index)));
    let encoded = page::encode(PageKey::Leaf(u64::MAX), &entries).unwrap();
    assert!(encoded.len() < BLOCK_BYTES);
    let packed = page::pack([(PageKey::Leaf(u64::MAX), &entries)]);
    assert_eq!(*page::unpack(&packed.blocks[0]).unwrap()[0].entries().unwrap(), entries);
}

#[test]
fn pages_of_the_first_format_are_still_read() {
    let entries = page::unpack(&[1, 0, 9, 2, 3, 1, 10, 7, 0, 0, 1, 0]).unwrap()[0].entries().unwrap();
    let at = |extent, slot| Some(Location::new(ExtentNumber(extent), slot));
    assert_eq!(entries[2..7], [None, at(5, 7), at(5, 8), at(4, 0), None]);
}

#[test]
fn a_run_that_goes_past_the_last_slot_of_its_extent_is_malformed() {
    let with_more = |more| page::unpack(&[1, 0, 0, 1, 0, more, 2, 0xff, 0xff, 0x3f]).unwrap()[0].entries();
    assert!(with_more(0).is_ok());
    assert_eq!(with_more(1), Err(Malformed));
}

#[test]
fn neighbours_on_either_side_of_an_extents_end_are_not_stored_as_one_run() {
    let mut entries = [None; page::FANOUT as usize];
    entries[0] = Some(Location::new(ExtentNumber(1), (1 << 20) - 1));
    entries[1] = Some(Location::new(ExtentNumber(2), 0));
    let packed = page::pack([(PageKey::Leaf(0), &entries)]);
    assert_eq!(page::unpack(&packed.blocks[0]).unwrap()[0].entries(), Ok(Box::new(entries)));
}

proptest! {
    #[test]
    fn no_change_leaves_an_excerpt_stale(steps in prop::collection::vec((0..12u8, 0..2u64, 0..2u64, 6..10u64), 1..200)) {
        let (mut backed, mut model) = (Backed::default(), BTreeMap::new());
        for (action, index, leaf, nth) in steps {
            let (block, to) = (index << 16 | leaf << 8 | nth, backed.next_location());
            let entry: &mut Option<Location> = model.entry(block).or_default();
            match (action, *entry) {
                (0, _) => {
                    backed.map.set_or_defer(block, to);
                    *entry = Some(to);
                }
                (1, _) => *entry = backed.set(block, false),
                (2, _) => {
                    backed.map.defer_trim(&(block..block + 1)).iter().for_each(|_| _ = backed.set(block, false));
                    *entry = None;
                }
                (3, Some(from)) => {
                    if !backed.map.is_deferred(block) {
                        backed.locate(block);
                    }
                    prop_assert!(backed.map.adopt(Move { block, from, to }), "the block has not been rewritten");
                    *entry = Some(to);
                }
                (4 | 5, _) => {
                    backed.checkpoint_around(Backed::forget);
                    backed.forget();
                }
                (6, _) => backed.run_clock(Part::Excerpts, 1),
                // Another owner has the volume between two threads of this one.
                (7, _) => {
                    let summary = backed.checkpoint_around(|_| {});
                    let warm = std::mem::replace(&mut backed.map, BlockMap::new(summary)).take_warm_pages();
                    *entry = backed.set(block, true);
                    backed.map = BlockMap::new(backed.checkpoint_around(|_| {}));
                    backed.map.warm_up(warm);
                }
                _ => prop_assert_eq!(backed.read(block), *entry),
            }
            for (&block, &location) in &model {
                prop_assert_eq!(backed.map.recall(block).unwrap_or(location), location);
            }
            prop_assert_eq!(backed.map.check(), Ok(()));
        }
    }
}

/// Returns a map of so many full leaves, none of which is in memory. Block 9 of each has been read.
fn with_excerpts(leaves: u64) -> Backed {
    let mut backed = Backed::default();
    (0..leaves * FANOUT).rev().for_each(|block| _ = backed.set(block, true));
    backed.checkpoint_around(|_| {});
    (0..leaves).for_each(|leaf| _ = backed.read(leaf * FANOUT + 9));
    backed.forget();
    backed
}

#[test]
fn a_hot_granule_of_a_full_and_fragmented_leaf_stays_in_a_fourteenth_of_its_memory() {
    let map = with_excerpts(64).map;
    assert!((0..64 * FANOUT).all(|block| map.recall(block).is_ok() == (8..16).contains(&within(block))));
    assert!(map.memory().total() <= 64 * PAGE_MEMORY_BYTES / 14);
}

#[test]
fn a_granule_that_is_read_again_outlasts_those_that_were_read_once() {
    let mut backed = with_excerpts(3);
    backed.read(FANOUT + 9);
    backed.run_clock(Part::Excerpts, 1);
    assert_eq!(backed.map.known_leaves(), [1]);
    backed.run_clock(Part::Excerpts, 1);
    assert_eq!(backed.map.memory().total(), 0);
}

#[test]
fn excerpts_go_with_a_volume_to_another_thread() {
    let mut old = with_excerpts(2).map;
    let (mut new, expected) = (BlockMap::new(old.summary().clone()), old.recall(9).unwrap());
    new.warm_up(old.take_warm_pages());
    assert_eq!(new.recall(9), Ok(expected));
}

#[test]
fn an_excerpt_that_differs_from_its_leaf_is_a_broken_invariant() {
    let mut backed = with_excerpts(1);
    backed.locate(9);
    backed.map.pages.get_mut(&PageKey::Leaf(0)).unwrap().entries[9] = None;
    backed.forget();
    backed.locate(9);
    assert_eq!(backed.map.check(), Err(BrokenInvariant::StaleExcerpt(0)));
}

#[test]
fn a_checkpoint_fits_in_what_was_asked_for_before_blocks_were_moved_or_trimmed() {
    const BLOCKS: u64 = 6000;
    for (stride, more) in
        [1, 7, FANOUT, 16 * FANOUT].into_iter().flat_map(|it| [(it, 1), (it, 30), (it, 3000)])
    {
        let (mut backed, block) = (Backed::default(), |nth: u64| nth * 997 % BLOCKS * stride);
        (0..BLOCKS).for_each(|nth| _ = backed.set(block(nth), true));
        backed.checkpoint_around(|_| ());
        (0..3).for_each(|nth| _ = backed.set(block(nth), true));

        let asked = backed.map.most_checkpoint_slots(more) as usize;
        (0..more).for_each(|nth| _ = backed.set(block(BLOCKS - 1 - 2 * nth), nth % 2 == 0));
        backed.page_slots = 0;
        let summary_slots = backed.checkpoint_around(|_| ()).encode().len().div_ceil(BLOCK_BYTES);
        let taken = backed.page_slots + summary_slots * usize::from(Root::repeats_for(summary_slots));
        assert!(taken <= asked, "{taken} slots were taken of {asked}, for {more} blocks {stride} apart");
    }
}

proptest! {
    #[test]
    fn folded_births_are_counted_together_by_each_later_owner_and_are_never_unused(
        rounds in prop::collection::vec((changes(), changes(), 1..8u64, 1..6u64), 1..6),
    ) {
        let gate = Gate::open(weir_core::compat::ClusterVersion::OF_THIS_RELEASE).unwrap();
        let (mut folded, mut plain, mut blocks) = (Backed::default(), Backed::default(), BTreeSet::new());
        for (before, during, first, count) in rounds {
            blocks.extend(before.iter().chain(&during).map(|&(block, _)| block));
            let births = ExtentNumber(first)..ExtentNumber(first + count);
            let summaries = [(&mut folded, true), (&mut plain, false)].map(|(backed, folds)| {
                before.iter().for_each(|&(block, mapped)| _ = backed.set(block, mapped));
                backed.checkpoint_around(|backed| {
                    if folds {
                        backed.map.fold(gate, births.clone());
                    }
                    during.iter().for_each(|&(block, mapped)| _ = backed.set(block, mapped));
                });
                backed.map = BlockMap::new(backed.checkpoint_around(|_| {}));
                backed.map.summary().clone()
            });
            let [usage, exact] = summaries.each_ref().map(|summary| &summary.usage);
            prop_assert!(usage.live_bytes_among(births.clone()) >= exact.live_bytes_among(births));
            let image = folded.map.image();
            for fold in usage.folds() {
                prop_assert_eq!(usage.live_bytes_among(fold.clone()), exact.live_bytes_among(fold.clone()));
                prop_assert!(usage.extents().filter(|birth| fold.contains(birth)).count() <= 1);
                prop_assert_eq!(folded.map.unused_extents(&image, vec![fold.start]), Ok(Vec::new()));
            }
        }
        blocks.into_iter().for_each(|block| _ = folded.set(block, false));
        prop_assert_eq!(folded.checkpoint_around(|_| {}).usage.extents().count(), 0, "usage has leaked");
        prop_assert_eq!(folded.map.check(), Ok(()));
    }
}

proptest! {
    #[test]
    fn the_next_checkpoint_needs_only_what_was_live_and_no_overwritten_block_is(
        stored in changes(), unsaved in changes(), deferred in changes(), later in changes(),
    ) {
        let (mut backed, mut model, mut born) = (Backed::default(), BTreeMap::new(), Vec::new());
        let mut write = |backed: &mut Backed, changes: Vec<(u64, bool)>, may_defer: bool| {
            for (block, mapped) in changes {
                let at = if may_defer { Some(backed.next_location()) } else { backed.set(block, mapped) };
                at.filter(|_| may_defer).inspect(|&at| _ = backed.map.set_or_defer(block, at));
                born.extend(at.map(|at| Name::block(block, at)));
                model.insert(block, at);
            }
        };
        write(&mut backed, stored, false);
        backed.checkpoint_around(|_| {});
        backed.forget();
        write(&mut backed, unsaved, false);
        write(&mut backed, deferred, true);

        // A flush keeps only these.
        let is_live = |map: &BlockMap, name| map.liveness(name, true) == Liveness::Live;
        let live = BTreeSet::from_iter(born.iter().copied().filter(|&name| is_live(&backed.map, name)));
        let page_name = |born, block: &[u8]| Name { key: page::unpack(block).unwrap()[0].key.to_key(), born };
        backed.blocks.retain(|&born, block| is_live(&backed.map, page_name(born, block)));

        for (block, mapped) in later {
            backed.set(block, mapped);
            model.remove(&block);
        }
        backed.map = BlockMap::new(backed.checkpoint_around(|_| {}));
        for (&block, &at) in &model {
            prop_assert_eq!(backed.locate(block), at);
            prop_assert!(at.is_none_or(|at| live.contains(&Name::block(block, at))));
        }
        for name in born {
            let Subject::Block(block) = name.key.subject() else { unreachable!() };
            let is_current = backed.locate(block) == Some(name.born);
            prop_assert_eq!(is_live(&backed.map, name), is_current);
        }
    }
}

#[test]
fn under_a_lost_page_every_version_of_a_block_is_live_until_it_is_overwritten() {
    let mut backed = Backed::default();
    let versions = [0; 2].map(|_| Name::block(5, backed.set(5, true).unwrap()));
    backed.checkpoint_around(|_| {});
    backed.forget();
    let missing = backed.map.locate(5).unwrap_err();
    assert!(backed.map.put_placeholder(Gate::ALWAYS, missing, 1 << 16));
    backed.map.install_lost_leaf(backed.map.locate(5).unwrap_err());
    let liveness = |backed: &Backed| versions.map(|name| backed.map.liveness(name, true));
    assert_eq!(liveness(&backed), [Liveness::Live; 2]);
    backed.set(5, true);
    assert_eq!(liveness(&backed), [Liveness::Superseded; 2]);
    assert_eq!(backed.map.liveness(missing.name(), true), Liveness::Live);
}

#[test]
fn a_snapshot_goes_on_needing_the_lost_pages_that_have_returned() {
    let mut backed = Backed::default();
    let block = backed.set(5, true);
    backed.checkpoint_around(|_| {});
    let stored = |key| Missing { key, location: backed.map.stored_at(key).unwrap().unwrap() };
    let pages = [PageKey::Index(0), PageKey::Leaf(0)].map(stored);
    backed.forget();
    assert!(backed.map.put_placeholder(Gate::ALWAYS, pages[0], FANOUT));
    backed.map = BlockMap::new(backed.checkpoint_around(|_| {}));
    assert!(backed.locate(5).unwrap().is_lost());
    for Missing { key, location } in pages {
        let page = page::unpack(&backed.blocks[&location]).unwrap().remove(0);
        backed.map.bring_back(key, Some((location, &page))).unwrap();
    }
    assert_eq!(backed.locate(5), block);
    let liveness = |is_head| pages.map(|page| backed.map.liveness(page.name(), is_head));
    assert_eq!([liveness(false), liveness(true)], [[Liveness::Live; 2], [Liveness::Dead; 2]]);
}
