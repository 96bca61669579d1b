//! Holds each width that this processor has to what the library computes.

use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Algorithm, CHACHA20_POLY1305};
use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

const ALGORITHMS: [&Algorithm; 3] = [&AES_128_GCM, &AES_256_GCM, &CHACHA20_POLY1305];

fn ways() -> impl Iterator<Item = Option<Width>> {
    Width::all().map(Some).chain([None])
}

fn key_of(algorithm: &'static Algorithm, secret: &[u8; 32], width: Option<Width>) -> AeadKey {
    AeadKey::new(algorithm, &secret[..algorithm.key_len()], width).unwrap()
}

fn sealed(key: &AeadKey, nonce: Nonce, associated: &[u8], parts: &[&[u8]]) -> BytesMut {
    let mut out = BytesMut::from("before");
    key.seal(nonce, associated, parts, &mut out);
    assert_eq!(out.split_to(6), "before");
    out
}

fn opened(
    key: &AeadKey,
    nonce: Nonce,
    associated: &[u8],
    mut body: BytesMut,
    room: usize,
) -> Option<Vec<u8>> {
    let mut into = BytesMut::with_capacity(room + 1);
    into.extend_from_slice(b"!");
    let outcome = key.open(nonce, associated, &mut body, &mut into);
    assert_eq!((into[0], into.len(), into.capacity()), (b'!', 1 + *outcome.as_ref().unwrap_or(&0), room + 1));
    let rest = &body[outcome.ok()?..body.len() - TAG_BYTES];
    assert!(!rest.is_empty() || body.len() == TAG_BYTES, "the last byte stays");
    Some([&into[1..], rest].concat())
}

#[test]
fn records_and_tags_of_every_short_length_are_the_librarys() {
    let text = Vec::from_iter((0..1100u32).map(|nth| (nth * nth / 3) as u8));
    for (width, text) in Width::all()
        .flat_map(|width| (0..text.len()).map(move |end| (width, end)))
        .map(|(it, end)| (it, &text[..end]))
    {
        let [ours, theirs] = [Some(width), None].map(|width| key_of(&AES_128_GCM, &[5; 32], width));
        let body = sealed(&theirs, [3; 12], b"head", &[text]);
        assert_eq!(sealed(&ours, [3; 12], b"head", &[text]), body);
        assert_eq!(opened(&ours, [3; 12], b"head", body, 600).as_deref(), Some(text));
        let tag = |width| SivKey::new(&[5; 16], width).for_nonce([3; 12]).tag(text);
        assert_eq!(tag(Some(width)), tag(None));
    }
}

#[test]
fn no_record_opens_with_any_bit_changed_or_with_less_than_a_tag() {
    for key in ways().map(|width| key_of(&AES_128_GCM, &[5; 32], width)) {
        let body = sealed(&key, [3; 12], b"head", &[&[9; 600]]);
        for bit in 0..8 * body.len() {
            let mut changed = body.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opened(&key, [3; 12], b"head", changed, 300), None);
        }
        assert_eq!(opened(&key, [4; 12], b"head", body.clone(), 300), None);
        assert_eq!(opened(&key, [3; 12], b"head\0", body.clone(), 300), None);
        assert_eq!(opened(&key, [3; 12], b"head", body[..TAG_BYTES - 1].into(), 300), None);
    }
}

#[test]
fn a_secret_of_the_wrong_length_gives_no_key() {
    assert!(ways().all(|width| AeadKey::new(&AES_256_GCM, &[1; 16], width).is_none()));
}

proptest! {
    #[test]
    fn records_are_the_librarys_however_they_are_cut_up(
        secret: [u8; 32], nonce: Nonce, associated in vec(any::<u8>(), 0..40), room in 0..20_000usize,
        parts in vec(prop_oneof![vec(any::<u8>(), 0..40), vec(any::<u8>(), 200..300), vec(any::<u8>(), 4000..4200)], 0..10),
    ) {
        let (parts, whole) = (Vec::from_iter(parts.iter().map(Vec::as_slice)), parts.concat());
        for algorithm in ALGORITHMS {
            let body = sealed(&key_of(algorithm, &secret, None), nonce, &associated, &[&whole]);
            for key in ways().map(|width| key_of(algorithm, &secret, width)) {
                prop_assert_eq!(&sealed(&key, nonce, &associated, &parts), &body);
                prop_assert_eq!(opened(&key, nonce, &associated, body.clone(), room), Some(whole.clone()));
            }
        }
    }

    #[test]
    fn tags_are_the_librarys(secret: [u8; 16], nonce: Nonce, bytes in vec(any::<u8>(), 0..9000)) {
        let tag = |width| SivKey::new(&secret, width).for_nonce(nonce).tag(&bytes);
        prop_assert!(ways().all(|width| tag(width) == tag(None)));
    }

    #[test]
    fn blocks_are_the_librarys_in_place_and_appended(secret: [u8; 64], number: u32, block in vec(any::<u8>(), 4096)) {
        let plain = <[u8; 4096]>::try_from(block).unwrap();
        let mut stored = plain;
        XtsKey::new(&secret, None).encrypt(number, &mut stored);
        for mut key in ways().map(|width| XtsKey::new(&secret, width)) {
            let (mut block, mut both) = (plain, BytesMut::from("!"));
            key.encrypt(number, &mut block);
            prop_assert_eq!(block, stored);
            key.decrypt(number, &mut block);
            prop_assert_eq!(block, plain);
            key.encrypt_to(number, &plain, &mut both);
            key.decrypt_to(number, &stored, &mut both);
            prop_assert_eq!(both, [b"!", &stored[..], &plain].concat());
        }
    }
}
