//! A cold extent's shape, directory, index pages and compressed blocks: what decodes lists rising names, and finds each again.
#![no_main]

use bytes::Bytes;
use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};
use weir_core::{ExtentId, ExtentNumber, Location, Scheme, VolumeId};
use weir_format::extent::{
    ColdExtent, Compressor, Decompressor, Directory, Finished, IndexPage, Key, Name, Packer, Shape,
    Unreadable,
};
use weir_format::protection::Protection;
use weir_format::runs::FIRST_COLD_NUMBER;

#[derive(Debug, arbitrary::Arbitrary)]
struct Input<'a> {
    /// Each block has a distance from the one before, a birth, and bytes that it repeats.
    blocks: Vec<(u16, u8, u8, &'a [u8])>,
    /// These bytes are put at an offset in a slot, whose checksum is then forged.
    forgeries: Vec<(u8, u16, &'a [u8])>,
    forged_shape: Option<[u32; 4]>,
}

fuzz_target!(|input: Input| {
    let id = ExtentId { volume: VolumeId::default(), number: FIRST_COLD_NUMBER };
    let (mut packer, mut compressor) =
        (Packer::new(id, Scheme::Copies(2), 200, Protection::of(None)), Compressor::default());
    let (mut address, mut written) = (0, Vec::new());
    for &(distance, extent, slot, bytes) in input.blocks.iter().take(100) {
        address += 1 + u64::from(distance);
        let name = Name::block(address, Location::new(ExtentNumber(1 + u64::from(extent)), slot.into()));
        let block = std::array::from_fn(|at| bytes.get(at % bytes.len().max(1)).copied().unwrap_or(0));
        packer.push(name, if slot % 2 == 0 { &block } else { compressor.compress(&block) });
        written.push((name, block));
    }
    let Some(Finished { shape, rest, .. }) = packer.finish() else { return };
    let mut slots = BytesMut::from(&rest[..]);
    for &(number, at, bytes) in &input.forgeries {
        let slot = &mut slots[usize::from(number) % shape.slots() as usize * SLOT_BYTES..][..SLOT_BYTES];
        slot[usize::from(at) % BLOCK_BYTES..BLOCK_BYTES]
            .iter_mut()
            .zip(bytes)
            .for_each(|(old, new)| *old = *new);
        slot::finish(slot);
    }
    let extent =
        ColdExtent { id, shape: input.forged_shape.and_then(|it| Shape::try_from(it).ok()).unwrap_or(shape) };
    let read = read_all(extent, slots.freeze());
    assert!(read == Ok(written) || !input.forgeries.is_empty() || extent.shape != shape);
});

fn read_all(extent: ColdExtent, slots: Bytes) -> Result<Vec<(Name, [u8; BLOCK_BYTES])>, Unreadable> {
    let from = |slot: u32| {
        let rest = slots.slice(slots.len().min(slot as usize * SLOT_BYTES)..);
        Protection::of(None).reveal(extent.id.volume, [], rest).unwrap()
    };
    let directory = Directory::decode(extent, &from(extent.shape.directory_slots().start))?;
    let (mut decompressor, mut read) = (Decompressor::default(), Vec::new());
    for number in directory.pages_over(Key::FIRST..Key::END) {
        let page = IndexPage::decode(extent, &directory, number, &from(number))?;
        for (name, place) in page.entries() {
            assert!(read.last().is_none_or(|&(last, _)| last < name));
            assert_eq!((directory.page_of(name), page.find(name)), (Ok(number), Ok(place)));
            read.push((name, (*extent.read(place, 0, &from(0), &mut decompressor)?).try_into().unwrap()));
        }
    }
    Ok(read)
}
