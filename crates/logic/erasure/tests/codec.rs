use bytes::{Bytes, BytesMut};
use proptest::prelude::*;
use rustfs_erasure_codec::galois_8::ReedSolomon;
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES, SLOT_BYTES, TAG_BYTES};
use weir_core::{Geometry, Stripe, checksum};
use weir_erasure::{RebuildError, cut_row, rebuild, rebuild_and_compare, rebuild_tags};

/// The golden vectors depend on this, so it uses no library's generator.
fn slots(count: usize, mut seed: u32) -> Bytes {
    let mut next = || {
        seed = seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        (seed >> 24) as u8
    };
    let mut slots = BytesMut::new();
    for _ in 0..count {
        let block: Vec<u8> = (0..BLOCK_BYTES).map(|_| next()).collect();
        slot::push(&mut slots, &block, [(); TAG_BYTES].map(|()| next()));
    }
    slots.freeze()
}

fn stripe(text: &str) -> Stripe {
    text.parse().unwrap()
}

fn bodies(unit: &Bytes) -> Vec<u8> {
    unit.chunks(SLOT_BYTES).flat_map(|slot| &slot[..BODY_BYTES]).copied().collect()
}

#[test]
fn the_tags_of_any_piece_come_back_from_the_tags_of_others() {
    for count in [1, 7, 200] {
        let units = cut_row(stripe("4+2"), slots(count, 1));
        let tags = |piece: usize| Bytes::from(slot::tags_of(&units[piece]).into_flattened());
        for (lost, unasked) in (0..6).flat_map(|lost| (0..6).map(move |unasked| (lost, unasked))) {
            let others = (0..6).filter(|piece| ![lost, unasked].contains(piece));
            let have: Vec<_> = others.map(|piece| (piece, tags(piece))).collect();
            assert_eq!(rebuild_tags(stripe("4+2"), &have, lost), Ok(tags(lost)));
        }
    }
}

/// If this fails, stripes already on disk cannot be decoded. Add a codec instead of changing the numbers.
#[test]
fn parity_is_what_it_has_always_been() {
    let golden: [(&str, usize, &[u32]); 5] = [
        ("2+1", 1, &[0xaa8d_4e3e]),
        ("4+1", 8, &[0xc614_85d1]),
        ("4+2", 7, &[0x9355_a982, 0x285a_3407]),
        ("8+3", 20, &[0xbd09_ead7, 0x68b7_cd5c, 0x29ac_5134]),
        ("16+4", 32, &[0xc4e8_2834, 0x25e0_2299, 0x4e45_fb83, 0xe2cb_ed46]),
    ];
    for (name, count, expected) in golden {
        let units = cut_row(stripe(name), slots(count, 1));
        let sums: Vec<u32> =
            units[stripe(name).data()..].iter().map(|unit| checksum(&bodies(unit))).collect();
        assert_eq!(sums, expected, "{name}");
    }
}

#[test]
fn whole_data_units_are_not_copied() {
    let row = slots(7, 1);
    let units = cut_row(stripe("4+2"), row.clone());
    for (piece, unit) in units[..3].iter().enumerate() {
        assert_eq!(unit.as_ptr(), row[piece * 2 * SLOT_BYTES..].as_ptr());
    }
}

#[test]
fn bad_input_is_refused_with_the_reason() {
    let stripe = stripe("2+1");
    let units = cut_row(stripe, slots(4, 1));
    let with = |piece, slots: &Bytes| rebuild(stripe, &[(0, units[0].clone()), (piece, slots.clone())], 1);
    let mut flipped = units[2].to_vec();
    flipped[SLOT_BYTES] ^= 1;

    assert_eq!(with(0, &units[0]), Err(RebuildError::TooFewPieces { have: 1, need: 2 }));
    assert_eq!(with(3, &units[2]), Err(RebuildError::NoSuchPiece { piece: 3 }));
    assert_eq!(with(2, &flipped.into()), Err(RebuildError::Damaged { piece: 2, at: 1 }));
    for bytes in [0, 1, SLOT_BYTES] {
        assert_eq!(with(2, &units[2].slice(..bytes)), Err(RebuildError::BadLength { piece: 2, bytes }));
    }
    assert_eq!(rebuild(stripe, &[], 3), Err(RebuildError::NoSuchPiece { piece: 3 }));
    assert_eq!(rebuild(stripe, &[], 0), Err(RebuildError::TooFewPieces { have: 0, need: 2 }));
}

fn any_stripe() -> impl Strategy<Value = Stripe> {
    (2..=16u8, 1..=4u8).prop_map(|(data, parity)| Stripe::new(data, parity).unwrap())
}

fn any_stripe_shuffled() -> impl Strategy<Value = (Stripe, Vec<usize>)> {
    any_stripe()
        .prop_flat_map(|stripe| (Just(stripe), Just(Vec::from_iter(0..stripe.width())).prop_shuffle()))
}

proptest! {
    #[test]
    fn any_k_pieces_give_back_every_piece((stripe, order) in any_stripe_shuffled(), count in 1..50usize, seed: u32) {
        let units = cut_row(stripe, slots(count, seed));
        let from = seed as usize % count.div_ceil(stripe.data()) * SLOT_BYTES;
        let have: Vec<_> = order[..stripe.data()].iter().map(|&piece| (piece, units[piece].slice(from..))).collect();
        for (piece, unit) in units.iter().enumerate() {
            prop_assert!(rebuild(stripe, &have, piece) == Ok(unit.slice(from..)), "piece {piece}");
        }
    }

    #[test]
    fn slots_lie_where_the_geometry_says_and_the_rest_is_padding(stripe in any_stripe(), count in 1..50usize) {
        let (row, geometry) = (slots(count, 1), Geometry::new(stripe, count as u32));
        for (piece, unit) in cut_row(stripe, row.clone()).iter().enumerate() {
            prop_assert_eq!((slot::count(unit), slot::first_damaged(unit)), (geometry.piece_slots(), None));
            for (at, found) in unit.chunks(SLOT_BYTES).enumerate().filter(|_| piece < stripe.data()) {
                match geometry.extent_slot(piece, at as u32) {
                    Some(slot) => prop_assert!(row[slot as usize * SLOT_BYTES..].starts_with(found)),
                    None => prop_assert!(found[..BODY_BYTES] == [0; BODY_BYTES]),
                }
            }
        }
    }

    #[test]
    fn interpolation_agrees_with_the_usual_vandermonde_matrix(stripe in any_stripe(), seed: u32) {
        let units: Vec<_> = cut_row(stripe, slots(stripe.data(), seed)).iter().map(bodies).collect();
        prop_assert!(ReedSolomon::new(stripe.data(), stripe.parity()).unwrap().verify(&units).unwrap());
    }
}

#[test]
fn one_pass_rebuilds_several_pieces_and_notices_any_that_is_false_or_damaged() {
    let units = Vec::from_iter(cut_row(stripe("4+3"), slots(12, 1)).into_iter().enumerate());
    let decode =
        |units: &[(usize, Bytes)]| rebuild_and_compare(stripe("4+3"), &units[2..6], &[1, 0], &units[6..]);
    assert_eq!(decode(&units), Ok(vec![units[1].1.clone(), units[0].1.clone()]));
    for (piece, has_good_checksum) in (2..7).flat_map(|piece| [(piece, true), (piece, false)]) {
        let (mut changed, mut unit) = (units.clone(), units[piece].1.to_vec());
        unit[2 * SLOT_BYTES + BODY_BYTES - 1] ^= 1;
        if has_good_checksum {
            slot::finish(&mut unit[2 * SLOT_BYTES..]);
        }
        changed[piece].1 = unit.into();
        let expected = match has_good_checksum || piece == 6 {
            true => RebuildError::Disagrees { piece: 6 },
            false => RebuildError::Damaged { piece, at: 2 },
        };
        assert_eq!(decode(&changed), Err(expected));
    }
}
