//! Holds the format to the bytes that `docs/reference/formats/node.md` describes.

use weir_core::size::{GIB, KIB, MIB};
use weir_core::{DiskId, PieceId, checksum, slot};
use weir_device::{PAGE_BYTES, Tier};

use super::*;

const FRAMES: Frames = Frames(DeviceId(0x0807_0605_0403_0201));

fn record(piece: u64) -> Change {
    Change::Set(Record {
        piece: PieceId(piece),
        version: 3,
        capacity_slots: 256,
        destaged_slots: 100,
        sealed: true,
        damaged: false,
        rewriting: true,
        spans: Spans::from_slice(&[Span { start: 5, pages: 257 }]),
        provenance: Default::default(),
        uncut: Default::default(),
    })
}

fn batch(generation: u64, is_snapshot: bool, piece: u64) -> TableBatch {
    let (metadata_versions, changes) = (SavedMetadataVersions::default(), vec![record(piece)]);
    TableBatch {
        overtaken_frames: Default::default(),
        generation,
        is_snapshot,
        covered_sequence: piece,
        metadata_versions,
        membership: None,
        changes,
    }
}

fn area(batches: &[Option<TableBatch>]) -> TableArea {
    let frame =
        |batch: &Option<_>| batch.as_ref().map_or(vec![0xee; PAGE_BYTES].into(), |it| FRAMES.encode(it));
    let (bytes, mut area) = (batches.iter().map(frame).collect::<Vec<_>>().concat(), TableArea::default());
    assert_eq!(area.scan(FRAMES, &bytes, bytes.len()), Ok(None));
    area
}

fn pieces_in(table: &Table) -> Vec<u64> {
    table.batches.iter().flat_map(|batch| &batch.changes).map(|change| change.piece().0).collect()
}

#[test]
fn a_label_has_these_bytes_and_survives_the_loss_of_a_page() {
    let label = Label {
        node: DiskId(1),
        device: DeviceId(2),
        tier: Tier::Flash,
        size_bytes: 3,
        has_long_journal: false,
        secret: None,
    };
    let mut bytes = label.encode().to_vec();
    let fields =
        [b"WEIRNODE".as_slice(), &6u32.to_le_bytes(), &[1u64, 2, 3, 1].map(u64::to_le_bytes).concat()];
    assert_eq!(bytes[..44], fields.concat());
    assert_eq!(bytes[508..512], checksum(&bytes[..508]).to_le_bytes());
    bytes[..PAGE_BYTES + 1].fill(0xee);
    assert_eq!(Label::decode(&bytes), Ok(label));
    let long = Label { has_long_journal: true, ..label };
    assert_eq!(Label::decode(&long.encode()), Ok(long));
    assert_eq!(Label::decode(&[0; LABEL_BYTES]), Err(LabelError::Missing));
}

#[test]
fn a_frame_of_a_table_has_these_bytes() {
    let header = [
        [9, 2, 1, 9].as_slice(),           // version, generation, snapshot, covered sequence
        &[0, 0, 0, 0, 0, 0, 9, 0],         // no metadata versions, the cluster's version, no deletions
        &[0, 1],                           // no membership, one change
        &[0, 9, 3, 0x80, 2, 100, 1, 0, 1], // a record
        &[1, 5, 0x81, 2],                  // its span
        &[0, 0],                           // no provenance, not known to be uncut
    ];
    let mut batch = batch(2, true, 9);
    batch.metadata_versions.metadata_versions.cluster_version = 9.try_into().unwrap();
    assert!(FRAMES.encode(&batch) == frame_with(&header.concat()));
}

#[test]
fn frames_of_version_8_are_read() {
    let mut metadata_versions = SavedMetadataVersions::default();
    metadata_versions.metadata_versions.cluster_version = 8.try_into().unwrap();
    let table =
        frame_with(&[8, 2, 1, 9, 0, 0, 0, 0, 0, 0, 8, 0, 1, 0, 9, 3, 0x80, 2, 100, 1, 0, 1, 1, 5, 0x81, 2]);
    assert_eq!(
        FRAMES.decode::<TableBatch>(&table).unwrap().unwrap().0,
        TableBatch { metadata_versions, ..batch(2, true, 9) }
    );
    let journal = frame_with(&[8, 6, 5, 0, 0, 0, 0, 0, 0, 8, 0, 1, 7, 1, 8, 1, 9, 4, 1]);
    assert_eq!(
        FRAMES.decode::<JournalHeader>(&journal).unwrap().unwrap().0,
        JournalHeader { metadata_versions, ..journal_header() }
    );
}

fn frame_with(header: &[u8]) -> Vec<u8> {
    let mut prefix = vec![1, 2, 3, 4, 5, 6, 7, 8];
    prefix.extend([header.len() as u32, checksum(header), 0].map(u32::to_le_bytes).concat());
    prefix.extend(checksum(&prefix).to_le_bytes());
    let mut expected = [prefix.repeat(2), header.repeat(2)].concat();
    expected.resize(PAGE_BYTES, 0);
    expected
}

fn journal_header() -> JournalHeader {
    let (changes, runs) = (
        vec![(DeviceId(7), Change::Delete(PieceId(8)))],
        vec![Run { piece: PieceId(9), first: 4, slots: 1 }],
    );
    JournalHeader { sequence: 6, first_unconfirmed: 5, changes, runs, ..JournalHeader::default() }
}

#[test]
fn a_frame_of_the_journal_has_these_bytes() {
    let start = FRAMES.encode_start(&journal_header(), 1);
    assert_eq!(start[48..68], [10, 6, 5, 0, 0, 0, 0, 0, 0, 10, 0, 0, 1, 7, 1, 8, 1, 9, 4, 1]);
    assert_eq!(start.len(), 96);
}

#[test]
fn no_single_damaged_byte_costs_a_frame_and_no_other_device_accepts_it() {
    let mut bytes = FRAMES.encode(&batch(1, true, 1)).to_vec();
    for at in 0..200 {
        bytes[at] ^= 0xff;
        assert_eq!(
            FRAMES.decode(&bytes).unwrap().map(|(header, _)| header),
            Some(batch(1, true, 1)),
            "byte {at}"
        );
        bytes[at] ^= 0xff;
    }
    assert!(Frames(DeviceId(1)).decode::<TableBatch>(&bytes).unwrap().is_none());
}

#[test]
fn a_table_is_its_newest_generation_with_the_one_before_in_place_of_a_lost_snapshot() {
    let older = || area(&[Some(batch(2, true, 1)), None, Some(batch(2, false, 2))]);
    let left_over = Some(batch(1, false, 99));
    let whole =
        Table::of([older(), area(&[Some(batch(3, true, 3)), Some(batch(3, false, 4)), left_over.clone()])]);
    assert_eq!((pieces_in(&whole), whole.area, whole.generation), (vec![3, 4], 1, 3));
    let damaged = Table::of([older(), area(&[None, Some(batch(3, false, 4)), left_over.clone()])]);
    assert_eq!((pieces_in(&damaged), damaged.area, damaged.generation), (vec![1, 2, 4], 0, 3));
    let torn = Table::of([older(), area(&[None, left_over])]);
    assert_eq!((pieces_in(&torn), torn.area, torn.generation), (vec![1, 2], 0, 2));
}

#[test]
fn a_salted_slot_passes_only_as_that_slot_of_that_piece_on_that_node() {
    let mut bytes = bytes::BytesMut::new();
    slot::push(&mut bytes, b"block", [1; slot::TAG_BYTES]);
    let plain = bytes.clone();
    Salt(DiskId(1)).toggle(PieceId(2), 3, &mut bytes);
    let passes = |node, piece, index| Salt(DiskId(node)).is_intact(PieceId(piece), index, &bytes);
    assert_eq!(
        [passes(1, 2, 3), passes(4, 2, 3), passes(1, 4, 3), passes(1, 2, 4)],
        [true, false, false, false]
    );
    let mask = |at: usize| bytes[at] ^ plain[at];
    assert_eq!(u32::from_le_bytes([4108, 4109, 4110, 4111].map(mask)), 0xe314_28f3);
}

#[test]
fn a_spare_page_has_these_bytes_and_no_other_device_accepts_it() {
    let saved = SavedPage { page: 7, start: vec![9; 32].into() };
    let bytes: [u8; PAGE_BYTES] = saved.encode(DeviceId(1))[..].try_into().unwrap();
    assert_eq!((bytes[31], bytes[32]), (9, 0));
    assert_eq!(bytes[4080..4092], [7, 0, 0, 0, 0, 0, 0, 0, 32, 0, 0, 0]);
    assert_eq!(bytes[4092..], (checksum(&bytes[..4092]) ^ 1).to_le_bytes());
    assert_eq!([1, 2].map(|id| SavedPage::decode(&bytes, DeviceId(id))), [Some(saved), None]);
    assert_eq!(SavedPage::decode(&[0; PAGE_BYTES], DeviceId(1)), None);
}

#[test]
fn every_part_fits_its_device_and_the_overhead_is_small_at_any_size() {
    for size_bytes in [
        512 * KIB,
        MIB + 1,
        13 * MIB,
        243 * MIB,
        3 * GIB,
        45 * GIB,
        800 * GIB,
        4_000_000_000_000,
        30_000_000_000_000,
    ] {
        let spindle = SpindleGeometry::of(size_bytes).unwrap();
        assert!(spindle.page_offset(spindle.data_pages) <= size_bytes);
        assert!(spindle.page_offset(0) <= 400 * KIB + size_bytes / 300, "{size_bytes}: {spindle:?}");

        let flash = FlashGeometry::of(size_bytes, FlashGeometry::needs_long_journal(size_bytes)).unwrap();
        let earlier_bytes = FlashGeometry::of(size_bytes, false).unwrap().journal_bytes();
        assert!(flash.journal_bytes() >= earlier_bytes.max((size_bytes / 40).min(63 * GIB)), "{size_bytes}");
        assert!(!flash.cache().is_empty() && flash.cache().end <= size_bytes);
        assert!(flash.journal_bytes() <= (size_bytes / 6).max(384 * KIB), "{size_bytes}: {flash:?}");
        let last_slot = flash.cache().start - slot::bytes_of(1);
        assert_eq!(Address::at(last_slot).offset(), last_slot);
    }
    assert_eq!(FlashGeometry::of(2_400_000_000_000, false).unwrap().journal_bytes() / GIB, 6);
}
