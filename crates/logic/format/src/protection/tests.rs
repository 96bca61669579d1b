use bytes::{Bytes, BytesMut};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};

use super::{ExtentKey, Protection, SigningMethod};
use crate::record::Record;

const RECORDS: [Record; 5] =
    [Record::Block(3), Record::Trim(4..9), Record::Pages, Record::Summary, Record::Partial(5..9)];

fn volume(serial: u32) -> VolumeId {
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

#[test]
fn what_is_revealed_is_what_was_protected_and_neither_step_copies_it() {
    for protection in [Protection::of(None), signing()] {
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
