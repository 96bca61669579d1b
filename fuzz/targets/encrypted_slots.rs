//! An encrypted slot, its tag alone, a sealed record and a wrapped key come back as they were written, or not at all.
#![no_main]

use bytes::{Bytes, BytesMut};
use libfuzzer_sys::fuzz_target;
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES};
use weir_format::protection::{ExtentKey, Protection, RootKey, VolumeKey};
use weir_format::record::Record;
use weir_fuzz::Splice;

#[derive(Debug, arbitrary::Arbitrary)]
struct Input<'a> {
    salt: [u8; 16],
    key: [u8; 32],
    number: u32,
    /// With this, the slot is a trim up to that block.
    trimmed: Option<u16>,
    block: &'a [u8],
    /// The stored byte at this offset is XORed with the change.
    at: u16,
    change: u8,
    splice: Splice<'a>,
}

fuzz_target!(|input: Input| {
    let Input { salt, key, number, trimmed, block, at, change, splice } = input;
    let (key, volume, number) = (VolumeKey(key), VolumeId::default(), number % slot::MAX_STORED_SLOTS);
    let protection = Protection::of(Some(ExtentKey(salt, Default::default()).encrypting(key)));
    let mut plain = BytesMut::new();
    match trimmed {
        Some(last) => Record::Trim(0..u64::from(last) + 1).push(&mut plain, volume, &[]),
        None => Record::Block(7).push(&mut plain, volume, &block[..block.len().min(BLOCK_BYTES)]),
    }
    let plain = plain.freeze();
    let mut stored = protection.protect(number, plain.clone()).to_vec();
    stored[usize::from(at) % BODY_BYTES] ^= change;
    slot::finish(&mut stored);
    let tag = protection.reveal_tag(volume, number, *slot::tag_of(&stored).unwrap());
    assert!(tag.as_ref() == slot::tag_of(&plain) || (tag.is_none() && change != 0));
    let revealed = protection.reveal(volume, [number], Bytes::from(stored)).ok();
    assert_eq!(revealed.map(|it| it.copy_for(0, volume)), (change == 0).then_some(plain));

    let sealed = key.seal_record(block.to_vec());
    let mut changed = sealed.clone();
    splice.apply(&mut changed);
    assert_eq!(key.open_record(&changed).as_deref(), (changed == sealed).then_some(block));

    let root = RootKey::derived_from(&salt);
    let mut wrapped = root.wrap(&key);
    splice.apply(&mut wrapped.bytes);
    assert_eq!(root.unwrap(&wrapped), (wrapped == root.wrap(&key)).then_some(key));
});
