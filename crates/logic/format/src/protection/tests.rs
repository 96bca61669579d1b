use bytes::{Bytes, BytesMut};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};

use super::{ExtentKey, ProtectedRow, Protection, RootKey, SigningMethod, VolumeKey};
use crate::record::Record;

const RECORDS: [Record; 5] =
    [Record::Block(3), Record::Trim(4..9), Record::Pages, Record::Summary, Record::Partial(5..9)];

fn volume(serial: u64) -> VolumeId {
    VolumeId { serial, ..Default::default() }
}

fn plain_slots(volume: VolumeId) -> Bytes {
    let mut slots = BytesMut::new();
    RECORDS.iter().for_each(|record| record.push(&mut slots, volume, b"data"));
    slots.freeze()
}

fn signing() -> Protection {
    Protection::of(Some(ExtentKey([1; 16], Added::new(Gate::early(), SigningMethod::AesGcmSiv))))
}

fn encrypting(volume_key: u8) -> Protection {
    let key = ExtentKey([1; 16], Added::default());
    Protection::of(Some(key.encrypting(VolumeKey([volume_key; 32]))))
}

#[test]
fn what_is_revealed_is_what_was_protected_and_neither_step_copies_it() {
    for protection in [Protection::of(None), signing(), encrypting(2)] {
        let (plain, [ours, heir]) = (plain_slots(volume(7)), [7, 8].map(volume));
        let address = plain.as_ptr();
        let revealed = protection.reveal(ours, 9.., protection.protect(9, plain).into()).unwrap();
        assert_eq!((revealed.count(), revealed.block(0).as_ptr()), (5, address));
        for (nth, record) in (0..).zip(RECORDS) {
            assert_eq!(
                (revealed.only(nth).record(0, ours), revealed.record(nth, heir)),
                (Some(record), None)
            );
            assert_eq!(revealed.block(nth)[..], plain_slots(ours)[..BLOCK_BYTES]);
            for to in [ours, heir] {
                assert_eq!(revealed.copy_for(nth, to), slot::slice(&plain_slots(to), nth, 1));
            }
        }
    }
}

#[test]
fn protecting_leaves_the_plain_slots_to_whoever_shares_them() {
    let plain = plain_slots(volume(7));
    assert_ne!(signing().protect(0, plain.clone())[..], plain[..]);
    assert_eq!(plain, plain_slots(volume(7)));
}

#[test]
fn a_slot_that_is_plain_misplaced_or_a_mark_is_neither_revealed_nor_passed_on() {
    let (signing, plain) = (signing(), plain_slots(volume(7)));
    let stored = Bytes::from(signing.protect(9, plain.clone()));
    let false_among = |numbers: [u32; 5], slots: &Bytes| {
        signing.reveal(volume(7), numbers, slots.clone()).err().map(|why| why.positions)
    };
    let mut marked = BytesMut::from(&stored[..4 * SLOT_BYTES]);
    slot::push(&mut marked, &[], slot::LOST);
    assert_eq!(false_among([9, 10, 11, 12, 13], &stored), None);
    assert_eq!(false_among([9, 11, 10, 12, 13], &stored), Some(vec![1, 2]));
    assert_eq!(false_among([9, 10, 11, 12, 13], &marked.freeze()), Some(vec![4]));
    assert_eq!(false_among([9, 10, 11, 12, 13], &plain), Some(vec![0, 1, 2, 3, 4]));
    let is_passed_on = |first, slots: &Bytes| signing.confirm(first, slots.clone()).is_some();
    assert!(is_passed_on(9, &stored) && !is_passed_on(8, &stored) && !is_passed_on(9, &plain));
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The values are from Python's `cryptography` package, by the steps in `docs/reference/formats/volume.md`.
#[test]
fn encrypted_slots_and_wrapped_keys_are_those_that_the_format_describes() {
    let stored = encrypting(2).protect(9, plain_slots(volume(7)));
    assert_eq!(hex(&stored[..8]), "93c69dafa5b68065");
    assert_eq!(hex(&stored[BLOCK_BYTES - 4..slot::BODY_BYTES]), "cf10c580e7aa40fa6ff574b43d4448c8");
    let (root, key) = (RootKey::derived_from(b"material"), VolumeKey([2; 32]));
    assert_eq!([root.id(), key.id()].map(|id| id.to_string()), ["71318febc2a09e07", "be02695086af2515"]);
    assert_eq!(
        hex(&root.wrap(&key).bytes),
        "6180c4906de529c07849561585a9a044a5567b00072588c92b3c5cdf7aada73a8e7ec068229338bb"
    );
}

#[test]
fn a_wrapped_key_comes_back_only_unchanged_and_under_its_own_root() {
    let ([root, other], key) = ([b"a", b"b"].map(|it| RootKey::derived_from(it)), VolumeKey([2; 32]));
    let wrapped = root.wrap(&key);
    assert_eq!((root.unwrap(&wrapped), other.unwrap(&wrapped)), (Some(key), None));
    for at in 0..wrapped.bytes.len() {
        let (mut changed, mut short) = (wrapped.clone(), wrapped.clone());
        changed.bytes[at] ^= 1;
        short.bytes.truncate(at);
        assert_eq!((root.unwrap(&changed), root.unwrap(&short)), (None, None));
    }
}

#[test]
fn another_volumes_key_gives_an_error_and_never_other_bytes() {
    let stored = Bytes::from(encrypting(2).protect(9, plain_slots(volume(7))));
    for wrong in [encrypting(3), signing()] {
        assert_eq!(wrong.reveal(volume(7), 9.., stored.clone()).err().unwrap().positions, [0, 1, 2, 3, 4]);
    }
}

#[test]
fn decrypting_leaves_the_stored_slots_to_whoever_shares_them() {
    let plain = plain_slots(volume(7));
    let stored = Bytes::from(encrypting(2).protect(9, plain.clone()));
    let revealed = encrypting(2).reveal(volume(7), 9.., stored.clone()).unwrap();
    (0..5).for_each(|nth| assert_eq!(revealed.copy_for(nth, volume(7)), slot::slice(&plain, nth, 1)));
    assert!(slot::are_intact(&stored, 5) && encrypting(2).has_signed(9, &stored));
}

#[test]
fn slots_come_back_as_they_were_stored_if_any_is_false_and_are_protected_alike_whether_shared_or_not() {
    let (protection, plain) = (encrypting(2), plain_slots(volume(7)));
    let stored = protection.protect(9, plain.clone()).to_vec();
    assert_eq!(protection.protect(9, plain)[..], stored);
    for nth in 0..5 {
        let mut changed = stored.clone();
        changed[nth * SLOT_BYTES] ^= 1;
        let shared = Bytes::from(changed.clone());
        for given in [shared.clone(), changed.into()] {
            let refused = protection.reveal(volume(7), 9.., given).err().unwrap();
            assert_eq!((refused.positions, &refused.stored), (vec![nth], &shared));
        }
    }
}

#[test]
fn a_row_gets_the_slots_that_protecting_makes() {
    for protection in [Protection::of(None), signing(), encrypting(2)] {
        let (plain, mut row) = (plain_slots(volume(7)), ProtectedRow::default());
        for (number, slot) in (9..).zip(plain.chunks(SLOT_BYTES)) {
            let length = if number % 2 == 0 { BLOCK_BYTES } else { b"data".len() };
            protection.push(&mut row, number, &slot[..length], *slot::tag_of(slot).unwrap());
        }
        assert_eq!(row.take()[..], protection.protect(9, plain)[..]);
    }
}

#[test]
fn equal_records_have_nothing_in_common_once_they_are_encrypted() {
    let mut plain = BytesMut::new();
    (0..64).for_each(|_| Record::Block(3).push(&mut plain, volume(7), &[]));
    let stored = encrypting(2).protect(0, plain.freeze());
    let words = stored.chunks(SLOT_BYTES).flat_map(|slot| slot.chunks(8));
    assert_eq!(std::collections::BTreeSet::from_iter(words).len(), stored.len() / 8);
}
