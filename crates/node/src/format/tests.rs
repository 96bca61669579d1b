//! The hexadecimal here was written by the first release. If it must change, so must the format's version.

use bytes::BytesMut;
use weir_core::size::usable_bytes;
use weir_core::slot::{self, BODY_BYTES, bytes_of};
use weir_core::{DiskId, PieceId, ReignId, Stamp, StoreId};

use super::*;
use crate::stamps::Stamps;

const DISK: DiskId = DiskId(0x0123_4567_89ab_cdef);
const SHAPE: Shape = Shape { format: 1, capacity_bytes: 243 << 20, flash_bytes: 13 << 20, spindles: 2 };

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_label_has_its_released_bytes_and_survives_damage_to_one_copy() {
    let seen = Some(Stamp { store: StoreId(5), revision: 6, reign: ReignId(7) });
    let label =
        Label { disk: DISK, shape: SHAPE, spindle: None, stamps: Stamps { seen, ..Stamps::default() } };
    let mut bytes = label.encode().to_vec();
    assert_eq!(
        hex(&bytes[..69]),
        "574549524e4f444501000000efcdab89674523010000300f000000000000d0000000000002000000ffffffff\
         01050000000000000006000000000000000700000000000000"
    );
    assert_eq!(hex(&bytes[508..512]), "10bdb474");
    for at in 0..LABEL_BYTES {
        bytes[at] ^= 0xff;
        assert_eq!(Label::decode(&bytes).unwrap(), Some(label));
        bytes[at] ^= 0xff;
    }
}

#[test]
fn a_label_keeps_the_stamps_that_came_with_appends() {
    let stamp = |revision| Some(Stamp { store: StoreId(5), revision, reign: ReignId(revision) });
    let stamps = Stamps { seen: None, relayed: [stamp(1), None, stamp(2), stamp(3)] };
    let label = Label { disk: DISK, shape: SHAPE, spindle: None, stamps };
    assert_eq!(Label::decode(&label.encode()).unwrap(), Some(label));
}

#[test]
fn a_row_has_its_released_bytes_and_belongs_to_one_disk() {
    let (piece, ends_sealed_piece, damaged) = (PieceId(1), true, false);
    let row =
        Row { piece, first: 2, slots: 4, drained_slots: 3, start: 5, spindle: 6, ends_sealed_piece, damaged };
    let bytes = row.encode(DISK);
    assert_eq!(hex(&bytes), "01000000000000000200000004000000030000000500000006000100534aec82".repeat(2));
    assert_eq!(Row::decode(&bytes, DISK), Some(row));
    assert_eq!(Row::decode(&bytes, DiskId(1)), None);
}

#[test]
fn a_berth_has_its_released_bytes_and_passes_only_in_its_own_place() {
    let mut plain = BytesMut::new();
    slot::push(&mut plain, b"weir", [1; 12]);
    let plain = plain.freeze();
    let berth: Vec<u8> = Binding(DISK).berths(PieceId(2), 3, &plain).flatten().collect();
    assert_eq!(Binding(DISK).bound(PieceId(2), 3, &plain).concat(), berth[..slot::SLOT_BYTES]);
    assert_eq!(berth[..BODY_BYTES], plain[..BODY_BYTES]);
    assert_eq!(hex(&berth[BODY_BYTES..]), "fb44a232020000000000000003000000");
    assert!(Binding(DISK).berth_is_intact(&berth) && !Binding(DiskId(1)).berth_is_intact(&berth));
    for (piece, index) in [(2, 4), (3, 3)] {
        assert!(!Binding(DISK).is_intact(PieceId(piece), index, &berth));
    }
}

#[test]
fn everything_lies_at_its_released_offset() {
    let sizes = Sizes::of(SHAPE).unwrap();
    let found = [sizes.rows, sizes.journal_berths, sizes.slots_on(0), sizes.slots_on(1)];
    assert_eq!(found, [8192, 396, 30944, 30945]);
    assert_eq!([sizes.row_offset(1), sizes.berth_offset(1), sizes.slot_offset(1)], [4160, 532_508, 8208]);
    let second = Sizes::of(Shape { format: 2, capacity_bytes: 3 << 30, ..SHAPE }).unwrap();
    assert_eq!([second.rows, second.journal_berths], [26624, 495]);
}

#[test]
fn the_files_fit_their_caps_and_little_is_held_back() {
    for (capacity_bytes, flash_bytes, spindles) in [
        (8 << 20, 128 << 10, 2),
        (60 << 20, 4 << 20, 1),
        (729 << 20, 39 << 20, 12),
        (45_600_000_000_000, 2_400_000_000_000, 12),
    ] {
        let sizes = Sizes::of(Shape { format: FORMAT, capacity_bytes, flash_bytes, spindles }).unwrap();
        let pages = |bytes: u64| bytes.next_multiple_of(PAGE_BYTES as u64);
        let slots = || (0..spindles).map(|spindle| sizes.slots_on(spindle));
        assert!(slots().map(|slots| pages(sizes.slot_offset(slots))).sum::<u64>() <= capacity_bytes);
        assert_eq!(slots().map(bytes_of).sum::<u64>(), usable_bytes(capacity_bytes));
        assert!(usable_bytes(capacity_bytes) > capacity_bytes / 100 * 99);
        assert!(
            pages(sizes.berth_offset(sizes.journal_berths)) + pages(bytes_of(sizes.cache_berths))
                <= flash_bytes
        );
    }
}
