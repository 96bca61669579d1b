//! Compares extents with a plain map from names to bytes.

use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

fn schemes() -> impl Strategy<Value = Scheme> {
    proptest::sample::select(vec![
        Scheme::Copies(2),
        stripe("2+1"),
        stripe("4+2"),
        stripe("8+2"),
        stripe("16+4"),
    ])
}

/// Makes stretches of all lengths, some of which overlap in their keys or lie at the very end of each range of numbers.
fn entries() -> impl Strategy<Value = Vec<Entry>> {
    let subjects = [Subject::Block, Subject::Block, Subject::Leaf, Subject::Index, Subject::Summary];
    let number = prop_oneof![0..300u64, 0..1u64 << 36, (1u64 << 36) - 3..1 << 36];
    let born =
        (prop_oneof![1..4u64, 1..1u64 << 43], prop_oneof![0..3u32, 0..1u32 << 20, (1u32 << 20) - 3..1 << 20]);
    let count = prop_oneof![30 => 1..3u32, 1 => 60..140u32];
    let length = prop_oneof![Just(BLOCK_BYTES), 0..3usize, 0..=BLOCK_BYTES];
    let stretch = (0..subjects.len(), number, born, count, length, any::<bool>());
    let stretches = prop_oneof![
        proptest::collection::vec(stretch.clone(), 1..6),
        proptest::collection::vec(stretch, 1..500)
    ];
    (stretches, 1..=subjects.len()).prop_map(move |(stretches, kinds)| {
        let mut entries = BTreeMap::new();
        for (kind, number, (extent, slot), count, length, is_even) in stretches {
            let first = Name { key: Key::of(subjects[kind % kinds](number)), born: at(extent, slot) };
            for (step, name) in (0..count).map_while(|step| first.plus(step)).enumerate() {
                entries.insert(
                    name,
                    noise(entries.len() as u64, if is_even { length } else { length >> (step % 3) }),
                );
            }
        }
        Vec::from_iter(entries)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_name_gives_its_own_bytes_and_any_other_name_an_error(entries in entries(), scheme in schemes()) {
        let (stored, model) = (Stored::pack(scheme, &entries), BTreeMap::from_iter(entries));
        prop_assert!(stored.extent.shape.is_safe_in(scheme));
        for name in model.keys().step_by(model.len() / 100 + 1) {
            let (key, born) = (name.key.to_bits(), name.born.to_bits());
            let near = [(key, born), (key + 1, born), (key + 1, born + 1), (key.wrapping_sub(1), born), (key, born - 1), (key, born + (1 << 20))];
            for name in near.into_iter().filter_map(|(key, born)| Name::from_bits(key, born)) {
                let expected = model.get(&name).cloned().ok_or(Unreadable::Absent);
                let expected = expected.and_then(|bytes| if bytes.is_empty() { Err(Unreadable::Lost) } else { Ok(bytes) });
                prop_assert_eq!(stored.get(name), expected, "{:?}", name);
            }
        }
    }

    #[test]
    fn a_range_of_keys_gives_all_its_entries_in_order(entries in entries(), ends in any::<[prop::sample::Index; 2]>()) {
        let stored = Stored::pack(Scheme::Copies(2), &entries);
        let [one, other] = ends.map(|end| end.get(&entries).0.key);
        for keys in [Key::FIRST..Key::END, Key::FIRST..one, one..Key::END, one.min(other)..one.max(other)] {
            let expected = Vec::from_iter(entries.iter().filter(|(name, _)| keys.contains(&name.key)).cloned());
            prop_assert!(stored.entries(keys.clone()) == expected, "{:?}", keys);
        }
    }

    #[test]
    fn entries_that_overflow_an_extent_go_on_in_the_next(entries in entries(), scheme in schemes(), spare in 0..100u32) {
        let most_versions = entries.chunk_by(|one, next| one.0.key == next.0.key).map(<[Entry]>::len).max().unwrap();
        let least = Packer::capacity_for(scheme, most_versions as u32, (2 * most_versions * BLOCK_BYTES) as u64);
        let (mut left, mut back) = (&entries[..], Vec::new());
        while let Some(stored) = Stored::pack_some(ID, scheme, least as u32 + spare, &mut left) {
            back.extend(stored.entries(Key::FIRST..Key::END));
        }
        prop_assert!(back == entries);
    }
}

#[test]
fn a_directory_of_several_slots_finds_every_page() {
    // Each entry is as unlike the one before it as can be, which makes the most pages.
    let name = |nth: u64| Name::block(nth << 19, at(1 + ((nth % 2) << 42), 1 << 19));
    let entries = Vec::from_iter((0..70_000).map(|nth| (name(nth), vec![nth as u8])));
    let stored = Stored::pack(stripe("8+2"), &entries);
    assert_eq!(stored.extent.shape.directory_slots().len(), 2);
    assert!(stored.entries(Key::FIRST..Key::END) == entries);
    entries.iter().step_by(97).for_each(|(name, bytes)| assert_eq!(stored.get(*name).as_ref(), Ok(bytes)));
}
