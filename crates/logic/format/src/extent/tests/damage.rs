//! Whatever happens to an extent's slots, an entry is read right or gives an error.

use bytes::BytesMut;

use super::*;

/// Returns an extent with two index pages and a summary, and a sample of its entries.
fn example() -> (Stored, Vec<Entry>) {
    let blocks = (0..500).map(|nth| Name::block(nth * 300, at(1 + nth % 2 * 99, 200 + nth as u32)));
    let names = blocks.chain([Name { key: Key::of(Subject::Leaf(0)), born: at(100, 0) }]);
    let mut entries =
        Vec::from_iter(names.zip(0..).map(|(name, nth)| (name, noise(nth, 1 + nth as usize % 150))));
    entries.extend([1, 2].map(|slot| (Name::summary(at(100, slot)), noise(slot.into(), 3000))));
    let stored = Stored::pack(stripe("4+2"), &entries);
    assert_eq!(stored.extent.shape.index_slots().len(), 2);
    entries.retain(|(name, _)| name.born.slot() % 10 < 3);
    (stored, entries)
}

/// Returns the ways in which a slot can go wrong without being forged.
fn damages(stored: &Stored, number: u32) -> [Vec<u8>; 5] {
    let slot_with = |block, tag| {
        let mut slot = BytesMut::new();
        slot::push(&mut slot, block, tag);
        slot.to_vec()
    };
    let (mut flipped, other) =
        (stored.slot(number).to_vec(), ExtentId { number: ExtentNumber(ID.number.0 + 1), ..ID });
    flipped[7] ^= 1;
    let neighbour = stored.slot(number.checked_sub(1).unwrap_or(1)).to_vec();
    [
        flipped,
        vec![0; SLOT_BYTES],
        slot_with(&[], slot::LOST),
        neighbour,
        slot_with(&[], reader::tag(other, number)),
    ]
}

#[test]
fn a_bad_slot_costs_only_the_blocks_in_it_and_never_the_index_or_a_summary() {
    let (sound, entries) = example();
    check_bad_slots(&sound, &entries);
    check_bad_slots(&sound.protected(), &entries);
}

fn check_bad_slots(sound: &Stored, entries: &[Entry]) {
    let mut failures = 0;
    for number in 0..sound.extent.shape.slots() {
        for damage in damages(sound, number) {
            let mut stored = sound.clone();
            stored.slot_mut(number).copy_from_slice(&damage);
            for (name, bytes) in entries {
                let is_hit = sound.place_of(*name).unwrap().slots().contains(&number)
                    && sound.extent.shape.twin_of(number).is_none();
                assert!(!(is_hit && name.key.is_of_summary()));
                assert_eq!(
                    stored.get(*name),
                    if is_hit { Err(Unreadable::BadSlot(number)) } else { Ok(bytes.clone()) }
                );
                failures += u32::from(is_hit);
            }
        }
    }
    assert!(failures > 0);
}

#[test]
fn an_index_page_that_is_lost_twice_gives_errors_for_its_own_entries_only() {
    let (mut stored, entries) = example();
    let (directory, page) = (stored.directory().unwrap(), stored.extent.shape.index_slots().start);
    [page, stored.extent.shape.twin_of(page).unwrap()]
        .into_iter()
        .for_each(|number| stored.slot_mut(number).fill(0));
    for (name, bytes) in entries {
        let is_hit = directory.page_of(name) == Ok(page);
        assert_eq!(stored.get(name), if is_hit { Err(Unreadable::BadSlot(page)) } else { Ok(bytes) });
    }
}

#[test]
fn an_index_that_is_intact_but_all_zeros_is_malformed_and_not_empty() {
    let (sound, entries) = example();
    for number in [sound.extent.shape.index_slots().start, sound.extent.shape.directory_slots().start] {
        let mut stored = sound.clone();
        stored.slot_mut(number)[..BLOCK_BYTES].fill(0);
        slot::finish(stored.slot_mut(number));
        assert_eq!(stored.get(entries[0].0), Err(Unreadable::Malformed));
    }
}

#[test]
fn a_forged_page_that_decodes_has_rising_names_and_places_within_the_extent() {
    let (mut stored, _) = example();
    let (directory, number) = (stored.directory().unwrap(), stored.extent.shape.index_slots().start);
    let mut refused = 0;
    for (byte, change) in (0..300).flat_map(|byte| [1, 0x40, 0x80].map(|change| (byte, change))) {
        stored.slot_mut(number)[byte] ^= change;
        slot::finish(stored.slot_mut(number));
        match stored.page(&directory, number) {
            Ok(page) => {
                assert!(page.entries().is_sorted_by(|one, next| one.0 < next.0));
                assert!(page.entries().all(|(_, place)| place.slots().end <= number));
            }
            Err(error) => refused += u32::from(error == Unreadable::Malformed),
        }
        stored.slot_mut(number)[byte] ^= change;
    }
    assert!(refused > 0);
}

#[test]
fn slots_that_end_too_soon_or_bytes_that_are_no_frame_give_an_error() {
    let (stored, entries) = example();
    let place = stored.place_of(entries[0].0).unwrap();
    assert_eq!(stored.extent.stored(place, 0, &Revealed::default()).err(), Some(Unreadable::BadSlot(0)));
    assert_eq!(stored.block(entries[0].0).err(), Some(Unreadable::Malformed));
}

#[test]
fn a_shape_whose_parts_overlap_or_overflow_is_refused() {
    assert!(Shape::try_from([5, 5, 1, 7]).is_ok());
    for numbers in [[6, 5, 1, 7], [5, 5, 0, 7], [5, 5, 1, 6], [5, 5, 1, (1 << 18) - 1], [0, u32::MAX, 1, 7]] {
        assert!(Shape::try_from(numbers).is_err(), "{numbers:?}");
    }
}
